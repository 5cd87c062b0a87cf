//! A stored plan keeps its meaning. `formats/plan-N/` has what the build of format N wrote: once released it never changes.

use crate::common::divided;
use crate::districts::country;
use search::{Cheapest, Decision, Instance as _, Presolved, Slice, Solution};
use std::fmt::Write;
use std::fs;
use std::path::Path;
use steiner::{Assurance, Ruled};

const STAGES: [&str; 2] = ["districts", "root"];

fn record(folder: &Path) {
    let text = country(1, 8).text();
    let (mut presolver, mut found) =
        (divided(&text, Assurance::Verify, 40).presolver(0), Cheapest::default());
    let mut stages = Vec::new();
    while stages.len() < 2 {
        match presolver.run(1, &mut found).unwrap() {
            Slice::Draft(plan) if stages.is_empty() => stages.push(plan),
            Slice::Done(Presolved::Plan(plan)) => stages.push(plan),
            _ => {}
        }
    }
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join("map.stp"), text).unwrap();
    STAGES.iter().zip(stages).for_each(|(stage, plan)| fs::write(folder.join(stage), plan).unwrap());
    fs::write(folder.join("meaning.txt"), meaning(folder)).unwrap();
}

fn meaning(folder: &Path) -> String {
    let instance = divided(&fs::read_to_string(folder.join("map.stp")).unwrap(), Assurance::Verify, 40);
    let mut text = String::new();
    for stage in STAGES {
        let bytes = fs::read(folder.join(stage)).unwrap();
        instance.presolver(0).follow(&bytes).unwrap();
        let plan = instance.open(&bytes).unwrap();
        let (part, bound) = (&plan.parts()[0], plan.lower_bound(&[0]));
        let (first, mut cursor) = (part.first_solution(), part.clone().cursor());
        let edges = instance.edges_of(&first.bytes).unwrap();
        writeln!(text, "{stage}: a bound of {bound}, and a plan of {} with {edges:?}", first.cost).unwrap();
        // The stored duals alone close these nodes, so the checker's bound shows what they and a code mean.
        let used = 2 * edges[0];
        for code in [vec![], vec![Decision::new(used, false), Decision::new(used + 1, false)]] {
            cursor.jump(&code);
            let best = Some(Solution { cost: 0, ..first.clone() }.into());
            cursor.expand(&mut Cheapest { best, ..Cheapest::default() }).unwrap();
            writeln!(
                text,
                "below {} decisions the duals show {}",
                code.len(),
                cursor.receipt().unwrap().1.claim()
            )
            .unwrap();
        }
    }
    text
}

#[test]
fn stored_plans_open_and_mean_what_they_did() {
    let folder = |format: u8| Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("formats/plan-{format}"));
    if std::env::var_os("GRIDWISE_RECORD_FORMATS").is_some() {
        record(&folder(2));
    }
    for folder in [1, 2].map(folder) {
        let recorded = fs::read_to_string(folder.join("meaning.txt")).unwrap();
        assert_eq!(meaning(&folder), recorded, "see \"A format\" in CONTRIBUTING.md");
    }
}
