//! Steps on only the rows that are still in doubt.
//!
//! On a large map the values soon settle nearly everywhere, and what is left takes ten times the steps. So a round's
//! run on all rows is followed by some on the few that are not settled. All other duals stay as they are, so the
//! result is an ordinary dual. Whatever such a run upsets at its rim is in doubt for the next.

use super::row::Row;
use crate::effort::Effort;
use crate::tuning::{FOCUS_LONGEST_LINK, FOCUS_RUNS};

/// Rows, by their places in the LP.
pub(super) struct Focus {
    pub awake: Vec<u32>,
    pub asleep: Vec<u32>,
}

/// The focused runs of one round.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Spell {
    pub runs: u32,
    pub has_stepped: bool,
    /// That of the last search for rows, and of the steps since.
    pub work_of_cuts: u64,
    pub work_of_steps: u64,
}

impl Spell {
    /// A decision upsets one place, so its first round has only the last two runs.
    pub fn after_decision() -> Self {
        Self { runs: FOCUS_RUNS - 1, ..Self::default() }
    }
}

impl Focus {
    /// The rows near a value or a slack that is off by more than `tolerance`. `None` if there are none, or over some share.
    pub fn new(
        rows: &[Row],
        values: &[f64],
        [tolerance, most_share]: [f64; 2],
        effort: &mut Effort,
    ) -> Option<Self> {
        let is_off = |row: &Row| {
            let slack = row.slack(values);
            slack < -tolerance || row.dual > 0.0 && slack > tolerance
        };
        let mut is_near = Vec::from_iter(values.iter().map(|&value| value.min(1.0 - value) > tolerance));
        let mut seeds = choose(rows, is_off, effort);
        for hop in 0..=1 {
            // A long cut passes many places that are settled.
            let links = seeds.iter().map(|&row| rows[row as usize].arcs());
            let links = links.filter(|arcs| hop == 0 || arcs.len() <= FOCUS_LONGEST_LINK);
            links.flatten().for_each(|&arc| is_near[arc as usize] = true);
            seeds = choose(rows, |row| row.arcs().iter().any(|&arc| is_near[arc as usize]), effort);
        }
        let mut awake = seeds.iter().copied().peekable();
        let asleep = (0..rows.len() as u32).filter(|row| awake.next_if_eq(row).is_none()).collect();
        let is_few = seeds.len() as f64 <= most_share * rows.len() as f64;
        (is_few && !seeds.is_empty()).then_some(Self { awake: seeds, asleep })
    }
}

fn choose(rows: &[Row], is_chosen: impl Fn(&Row) -> bool + Sync, effort: &mut Effort) -> Vec<u32> {
    let stretch = effort.stretch(rows.len());
    let chosen = effort.share(rows.chunks(stretch).enumerate(), |(index, rows), effort| {
        effort.spend(rows.iter().map(|row| 8 + row.arcs().len() as u64).sum());
        let places = ((index * stretch) as u32..).zip(rows);
        Vec::from_iter(places.filter_map(|(place, row)| is_chosen(row).then_some(place)))
    });
    chosen.concat()
}
