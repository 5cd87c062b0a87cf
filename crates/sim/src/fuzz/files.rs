//! Mutants of what the solver decodes.

use super::mutate::{VARINTS, mutate};
use crate::dice::Dice;
use crate::workload::reference::{part_size, presolve};
use crate::workload::weak_settings;
use oracle::Case;
use search::Instance;
use search::synthetic::Synthetic;

const INPUTS: u64 = 500;

const WORDS: &str = "0|1|-1|2|0.5|1e9|.|4294967295|4294967296|2147483648|18446744073709551615|9223372036854775807|\
    99999999999999999999999|0.00000000000000000001|1000000000|NaN|inf|\n|\r\n| |\t|#|\"|\u{feff}|\u{e9}|=|E|A|T|DD|TP|Root|\
    END|EOF|Nodes|Edges|Arcs|Terminals|SECTION|Graph|Comment|Name|Coordinates|\nSECTION Coordinates\nDD 1 2 3\nEND\n|\
    \nSECTION Comment\nName \"x\"\nEND\n|\nE 1 1 0\n|\nT 1\n|nodes|seed|plan_bytes|solution_bytes";

/// Steiner files in both formats, and synthetic ones. Some of those that load are also presolved.
pub(super) fn instances(dice: &mut Dice) -> u64 {
    let words: Vec<&[u8]> = WORDS.split('|').map(str::as_bytes).collect();
    let (case, synthetic) = (Case::any(dice.number()), Synthetic::new(99, dice.number()).to_string());
    let files = [case.stp(), case.gr(), Case::small(dice.number()).stp(), synthetic];
    let settings = weak_settings(dice);
    for _ in 0..INPUTS {
        let file = mutate(files[dice.below(4)].as_bytes(), files[dice.below(4)].as_bytes(), &words, dice);
        if Synthetic::is_synthetic(&file) {
            _ = Synthetic::parse(&file);
        } else if let Ok(instance) = steiner::Instance::parse(&file, settings)
            && dice.percent(5)
        {
            presolve(&instance);
        }
    }
    INPUTS
}

/// Plans and solutions come from other peers and from disks.
pub(super) fn plans(dice: &mut Dice) -> u64 {
    let file = Case::any(dice.number()).stp();
    let instance =
        steiner::Instance::parse(file.as_bytes(), weak_settings(dice)).expect("the oracle's files load");
    let Some(good) = presolve(&instance) else { return 0 };
    for _ in 0..INPUTS {
        let Ok(plan) = instance.open(&mutate(&good, &good, VARINTS, dice)) else { continue };
        let solutions: Vec<_> = plan.parts().iter().map(|part| part.first_solution().bytes).collect();
        for (part, solution) in plan.parts().iter().zip(&solutions) {
            part.cost_of(&mutate(solution, &good, VARINTS, dice));
            if dice.percent(10) {
                part_size(part, 5);
            }
        }
        let whole = plan.assemble(&solutions.iter().map(Vec::as_slice).collect::<Vec<_>>());
        let whole = mutate(&whole, &good, VARINTS, dice);
        _ = (instance.cost_of(&whole), instance.edges_of(&whole));
    }
    INPUTS
}
