//! An endgame between two passes, as it is saved.

use super::Endgame;
use super::whole::{Doubt, Search, Start, Whole};
use crate::lp::cases::{Case, Cases, Leaf};
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::paused::PausedLp;
use crate::lp::digraph::Arc;
use crate::lp::row::Row;
use crate::lp::row_table::{RowList, RowTable};
use search::Cost;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(in crate::lp::cut_lp) struct PausedEndgame {
    relaxation: PausedLp,
    searches: Vec<PausedSearch>,
    has_passed: bool,
    stuck: Vec<Vec<u32>>,
    /// What was sought, what has changed, and the ties.
    sets: [Vec<u32>; 3],
    merges: u32,
    cost: Cost,
    gaps: Vec<f64>,
}

#[derive(Serialize, Deserialize)]
struct PausedSearch {
    arcs: Vec<Arc>,
    charges: Vec<f64>,
    /// Each with its dead arcs.
    leaves: Case<(RowList, Vec<Arc>)>,
    bound: f64,
    starts: Case<Start>,
    core: Vec<u32>,
    doubt: Doubt,
    remains: RowList,
    idle_visits: u32,
    last_gap: f64,
    earned_size: usize,
}

impl PausedEndgame {
    pub fn new(Endgame { whole, cost, gaps }: &Endgame, table: &mut RowTable) -> Self {
        Self {
            relaxation: PausedLp::new(&whole.relaxation, table),
            searches: whole.searches.iter().map(|search| PausedSearch::new(search, table)).collect(),
            has_passed: whole.relaxation.steps.frozen_duals().next().is_some(),
            stuck: whole.stuck.clone(),
            sets: [&whole.sought, &whole.changed, &whole.ties].map(|set| set.list.clone()),
            merges: whole.merges,
            cost: *cost,
            gaps: gaps.clone(),
        }
    }

    pub fn resume(self, original: &CutLp, table: &[Row]) -> Endgame {
        let Self { relaxation, searches, has_passed, stuck, sets, merges, cost, gaps } = self;
        let blank = Whole::new(original);
        let searches = searches.into_iter().map(|search| search.resume(table)).collect();
        let mut whole = Whole {
            relaxation: relaxation.resume(blank.relaxation, table),
            searches,
            stuck,
            merges,
            ..blank
        };
        for (set, members) in [&mut whole.sought, &mut whole.changed, &mut whole.ties].into_iter().zip(sets) {
            members.into_iter().for_each(|member| _ = set.insert(member));
        }
        if has_passed {
            whole.pay_searches();
        }
        Endgame { whole, cost, gaps }
    }
}

impl PausedSearch {
    fn new(search: &Search, table: &mut RowTable) -> Self {
        let Search { bound, idle_visits, last_gap, earned_size, .. } = *search;
        Self {
            arcs: search.cases.arcs.clone(),
            charges: search.cases.charges.clone(),
            leaves: search
                .cases
                .search
                .map(&mut vec![], &mut |leaf, _| (table.list(&leaf.rows), leaf.dead.clone())),
            bound,
            starts: search.starts.clone(),
            core: search.core.clone(),
            doubt: search.doubt.clone(),
            remains: table.list(&search.remains),
            idle_visits,
            last_gap,
            earned_size,
        }
    }

    fn resume(self, table: &[Row]) -> Search {
        let Self {
            arcs,
            charges,
            leaves,
            bound,
            starts,
            core,
            doubt,
            remains,
            idle_visits,
            last_gap,
            earned_size,
        } = self;
        let search = leaves
            .map(&mut vec![], &mut |(rows, dead), _| Leaf { rows: rows.rows(table), dead: dead.clone() });
        let (cases, remains) = (Cases { arcs, charges, search }, remains.rows(table));
        Search { cases, bound, starts, core, doubt, remains, idle_visits, last_gap, earned_size }
    }
}
