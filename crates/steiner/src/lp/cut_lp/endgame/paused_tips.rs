//! The leaves of a visit that is under way, as they are saved. They are in their place's own numbers.

use super::tips::{Lemmas, Rounds, State, Tip};
use crate::graph::Vertex;
use crate::lp::cases::Case;
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::paused::PausedLp;
use crate::lp::row::Row;
use crate::lp::row_table::RowTable;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PausedTips {
    table: RowTable,
    tips: Case<PausedTip>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PausedTip {
    relaxation: PausedLp,
    lemmas: Option<std::sync::Arc<Lemmas>>,
    gap: f64,
    guess: f64,
    tried: Vec<Vertex>,
    state: State,
    was_rival: bool,
    tightening: Option<(PausedLp, Rounds)>,
    trials: Vec<(Vertex, [PausedTip; 2])>,
    is_screening: bool,
}

impl PausedTips {
    pub fn new(tips: &Case<Tip>) -> Self {
        let mut table = RowTable::with_names();
        let tips = tips.map(&mut vec![], &mut |tip, _| PausedTip::new(tip, &mut table));
        Self { table, tips }
    }

    /// `blank` is the place's LP with no rows and no decisions. Only decisions rule out a leaf's arcs.
    pub fn resume(self, blank: &CutLp) -> Case<Tip> {
        let table = self.table.into_rows();
        self.tips.map(&mut vec![], &mut |tip, decisions| {
            let mut own = blank.clone();
            decisions.iter().for_each(|&(vertex, included)| own.decide(vertex, included));
            tip.clone().resume(own, decisions.len() as u32, &table)
        })
    }
}

impl PausedTip {
    pub fn new(tip: &Tip, table: &mut RowTable) -> Self {
        let Tip { gap, guess, state, was_rival, is_screening, .. } = *tip;
        let (relaxation, tried) =
            (PausedLp::new(&tip.relaxation, table), tip.tried.iter().copied().collect());
        let tightening = tip.tightening.as_deref().map(|(own, rounds)| (PausedLp::new(own, table), *rounds));
        let trial =
            |(vertex, sides): &(Vertex, [Tip; 2])| (*vertex, sides.each_ref().map(|it| Self::new(it, table)));
        let trials = tip.trials.iter().map(trial).collect();
        Self {
            relaxation,
            lemmas: tip.lemmas.clone(),
            gap,
            guess,
            tried,
            state,
            was_rival,
            tightening,
            trials,
            is_screening,
        }
    }

    /// `blank` has this leaf's decisions, and has yet to pay for its lemmas.
    pub fn resume(self, mut blank: CutLp, depth: u32, table: &[Row]) -> Tip {
        let Self {
            relaxation,
            lemmas,
            gap,
            guess,
            tried,
            state,
            was_rival,
            tightening,
            trials,
            is_screening,
        } = self;
        let trial = |(vertex, [without, with]): (Vertex, [Self; 2])| {
            let side = |(side, included): (Self, bool)| {
                let mut blank = blank.clone();
                blank.decide(vertex, included);
                side.resume(blank, depth + 1, table)
            };
            (vertex, [(without, false), (with, true)].map(side))
        };
        let trials = trials.into_iter().map(trial).collect();
        lemmas.iter().for_each(|lemmas| blank.pay_for(lemmas));
        let tightening = tightening.map(|(own, rounds)| (own.resume(blank.clone(), table), rounds).into());
        let (relaxation, tried) = (relaxation.resume(blank, table), tried.into_iter().collect());
        Tip {
            relaxation,
            lemmas,
            gap,
            guess,
            tried,
            depth,
            state,
            was_rival,
            tightening,
            trials,
            is_screening,
        }
    }
}
