//! The leaves of a visit that is under way, as they are saved. They are in their place's own numbers.

use super::tips::{State, Tip};
use crate::graph::Vertex;
use crate::lp::cases::Case;
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::paused::PausedLp;
use crate::lp::row_table::RowTable;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PausedTips {
    table: RowTable,
    tips: Case<PausedTip>,
}

#[derive(Clone, Serialize, Deserialize)]
struct PausedTip {
    relaxation: PausedLp,
    gap: f64,
    guess: f64,
    tried: Vec<Vertex>,
    state: State,
    was_rival: bool,
}

impl PausedTips {
    pub fn new(tips: &Case<Tip>) -> Self {
        let mut table = RowTable::with_names();
        let tips = tips.map(&mut vec![], &mut |tip, _| {
            let Tip { gap, guess, state, was_rival, .. } = *tip;
            let (relaxation, tried) =
                (PausedLp::new(&tip.relaxation, &mut table), tip.tried.iter().copied().collect());
            PausedTip { relaxation, gap, guess, tried, state, was_rival }
        });
        Self { table, tips }
    }

    /// `blank` is the place's LP with no rows and no decisions. Only decisions rule out a leaf's arcs.
    pub fn resume(self, blank: &CutLp) -> Case<Tip> {
        let table = self.table.into_rows();
        self.tips.map(&mut vec![], &mut |tip, decisions| {
            let (PausedTip { relaxation, gap, guess, tried, state, was_rival }, mut own) =
                (tip.clone(), blank.clone());
            decisions.iter().for_each(|&(vertex, included)| own.decide(vertex, included));
            let (relaxation, depth) = (relaxation.resume(own, &table), decisions.len() as u32);
            Tip { relaxation, gap, guess, tried: tried.into_iter().collect(), depth, state, was_rival }
        })
    }
}
