//! One LP between two turns, as it is saved.

use super::CutLp;
use super::state::{Round, Sweeping};
use crate::lp::focus::Spell;
use crate::lp::gradient::Steps;
use crate::lp::row::Row;
use crate::lp::row_table::{RowList, RowTable};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PausedLp {
    rows: RowList,
    values: Values,
    aim: std::sync::Arc<[bool]>,
    rounds: u32,
    /// Otherwise each short life would seek the same cuts.
    seed: u64,
    shortfall: f64,
    saddle_value: f64,
    last_gap: f64,
    creep: f64,
    allows_zero_half: bool,
    /// The work of this round's cuts, if it has them.
    separated: Option<u64>,
    spell: Option<Spell>,
    /// Each with its typical dual and the duals' share.
    steps: [f64; 2],
    focused_steps: Option<[f64; 2]>,
    sweeping: Option<PausedSweeps>,
}

#[derive(Clone, Serialize, Deserialize)]
struct PausedSweeps {
    runs: u32,
    known: usize,
    widths: Option<Values>,
}

/// In single precision, with the bits reversed, so that 0 and 1 are small numbers.
#[derive(Clone, Serialize, Deserialize)]
struct Values(Vec<u32>);

impl Values {
    fn of(values: &[f64]) -> Self {
        Self(values.iter().map(|&value| (value as f32).to_bits().reverse_bits()).collect())
    }

    fn read(self) -> Vec<f64> {
        self.0.into_iter().map(|bits| f32::from_bits(bits.reverse_bits()).into()).collect()
    }
}

impl CutLp {
    /// To what they are when saved, so that whoever takes over goes on in the same way.
    pub(super) fn round_values(&mut self) {
        self.values.iter_mut().for_each(|value| *value = f64::from(*value as f32));
    }
}

impl PausedLp {
    pub fn new(own: &CutLp, table: &mut RowTable) -> Self {
        // In the middle of a round of sweeps, only the mesh is up to date.
        let mesh = own.sweeping.as_ref().and_then(|sweeping| Some((sweeping.mesh.as_ref()?, sweeping.known)));
        let (swept, later, values) = match mesh {
            Some((mesh, known)) => {
                (mesh.borders(&own.digraph), &own.rows[known..], Values::of(&mesh.widths(1.0, 0.0)))
            }
            None => (vec![], &own.rows[..], Values::of(&own.values)),
        };
        // A search for cuts ends with those that it has, and a run of steps begins again.
        let (found, separated) = match &own.round {
            Round::Seeking(violated) if !violated.visits.found.cuts.is_empty() => {
                (&violated.visits.found.cuts[..], Some(violated.work))
            }
            Round::Due | Round::Seeking(_) => (&[][..], None),
            Round::Separated(work) => (&[][..], Some(*work)),
            Round::Stepping(_) => (&[][..], Some(own.spell.map_or(0, |spell| spell.work_of_cuts / 2))),
        };
        let sweeping = own.sweeping.as_ref().map(|sweeping| PausedSweeps {
            runs: sweeping.runs,
            known: if mesh.is_some() { swept.len() } else { sweeping.known },
            widths: sweeping.widths.as_deref().filter(|_| separated.is_none()).map(Values::of),
        });
        let pace = |steps: &Steps| [steps.typical_dual, steps.dual_share];
        let CutLp { rounds, shortfall, saddle_value, last_gap, creep, allows_zero_half, spell, .. } = *own;
        Self {
            rows: table.keep(swept.into_iter().chain(later.iter().chain(found).cloned())),
            values,
            aim: own.aim.clone(),
            rounds,
            seed: own.seed,
            shortfall,
            saddle_value,
            last_gap,
            creep,
            allows_zero_half,
            separated,
            spell,
            steps: pace(&own.steps),
            focused_steps: own.focused_steps.as_ref().map(pace),
            sweeping,
        }
    }

    /// `blank` gives the digraph and its chains.
    pub fn resume(self, blank: CutLp, table: &[Row]) -> CutLp {
        let steps = |[typical_dual, dual_share]: [f64; 2]| {
            let mut steps = blank.steps.clone();
            (steps.typical_dual, steps.dual_share) = (typical_dual, dual_share);
            steps
        };
        let sweeping = self.sweeping.map(|PausedSweeps { runs, known, widths }| Sweeping {
            runs,
            known,
            widths: widths.map(Values::read),
            ..Sweeping::default()
        });
        let Self { aim, rounds, shortfall, saddle_value, last_gap, creep, allows_zero_half, spell, .. } =
            self;
        CutLp {
            rows: self.rows.rows(table),
            values: self.values.read(),
            seed: self.seed,
            aim,
            rounds,
            shortfall,
            saddle_value,
            last_gap,
            creep,
            allows_zero_half,
            round: self.separated.map_or(Round::Due, Round::Separated),
            spell,
            steps: steps(self.steps),
            focused_steps: self.focused_steps.map(steps),
            sweeping,
            ..blank
        }
    }
}
