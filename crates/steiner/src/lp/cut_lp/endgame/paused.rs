//! An endgame as it is saved, with any pass that is under way.

use super::Endgame;
use super::deepen::Deepening;
use super::pass::{Pass, Tips, Visit};
use super::paused_tips::PausedTips;
use super::survey::Core;
use super::tips::Goal;
use super::whole::{Doubt, Outcome, Rivals, Search, Start, Whole, lemma};
use crate::graph::Vertex;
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
    lemmas: Vec<PausedSearch>,
    has_passed: bool,
    stuck: Vec<Vec<u32>>,
    /// What was sought, what has changed, and the ties.
    sets: [Vec<u32>; 3],
    cost: Cost,
    gaps: Vec<f64>,
    has_split: bool,
    pass: Option<(Vec<Core>, Goal, Vec<PausedVisit>)>,
    /// All, and the likeliest.
    rivals: Option<(PausedLp, Option<PausedLp>)>,
    work: u64,
}

#[derive(Serialize, Deserialize)]
enum PausedVisit {
    Due,
    Begun(u64, Deepening, Box<PausedTips>),
    Ended(Box<PausedOutcome>),
}

#[derive(Serialize, Deserialize)]
struct PausedOutcome {
    changes: Vec<(u32, f64)>,
    new_rows: RowList,
    values: Vec<(Arc, f64)>,
    search: Option<(Option<usize>, PausedSearch)>,
    rival: Vec<(Arc, f64)>,
    blocked: Option<Vec<(Arc, f64)>>,
    gap: f64,
    stuck: Vec<u32>,
    ties: Vec<Vertex>,
}

#[derive(Serialize, Deserialize)]
struct PausedSearch {
    arcs: Vec<Arc>,
    charges: Vec<f64>,
    /// Each with its dead arcs and its lemmas.
    leaves: Case<(RowList, Vec<Arc>, Vec<usize>)>,
    bound: f64,
    starts: Case<Start>,
    core: Vec<u32>,
    doubt: Doubt,
    idle_visits: u32,
    last_gap: f64,
    earned_size: usize,
}

impl PausedEndgame {
    pub fn new(
        Endgame { whole, cost, gaps, has_split, pass, rivals, work }: &Endgame,
        table: &mut RowTable,
    ) -> Self {
        Self {
            relaxation: PausedLp::new(&whole.relaxation, table),
            searches: whole.searches.iter().map(|search| PausedSearch::new(search, table)).collect(),
            has_passed: whole.relaxation.steps.frozen_duals().next().is_some(),
            stuck: whole.stuck.clone(),
            sets: [&whole.sought, &whole.changed, &whole.ties].map(|set| set.list.clone()),
            lemmas: whole.lemmas.iter().map(|lemma| PausedSearch::new(lemma, table)).collect(),
            cost: *cost,
            gaps: gaps.clone(),
            has_split: *has_split,
            pass: pass.as_ref().map(|Pass { cores, goal, visits }| {
                (cores.clone(), *goal, visits.iter().map(|visit| PausedVisit::new(visit, table)).collect())
            }),
            rivals: rivals.as_ref().map(|Rivals { all, likeliest }| {
                (PausedLp::new(all, table), likeliest.as_ref().map(|it| PausedLp::new(it, table)))
            }),
            work: *work,
        }
    }

    pub fn resume(self, original: &CutLp, table: &[Row]) -> Endgame {
        let Self {
            relaxation,
            searches,
            has_passed,
            stuck,
            sets,
            cost,
            gaps,
            has_split,
            pass,
            rivals,
            work,
            ..
        } = self;
        let (blank, mut lemmas) = (Whole::new(original), vec![]);
        for lemma in self.lemmas {
            lemmas.push(lemma.resume(table, &lemmas));
        }
        let searches = searches.into_iter().map(|search| search.resume(table, &lemmas)).collect();
        let mut whole = Whole {
            relaxation: relaxation.resume(blank.relaxation, table),
            searches,
            stuck,
            lemmas,
            ..blank
        };
        for (set, members) in [&mut whole.sought, &mut whole.changed, &mut whole.ties].into_iter().zip(sets) {
            members.into_iter().for_each(|member| _ = set.insert(member));
        }
        if has_passed {
            whole.pay_searches();
        }
        let pass = pass.map(|(cores, goal, visits)| Pass {
            cores,
            goal,
            visits: visits.into_iter().map(|visit| visit.resume(table, &whole.lemmas)).collect(),
        });
        let rival = |paused: PausedLp| paused.resume(whole.relaxation.without_rows(), table);
        let rivals =
            rivals.map(|(all, likeliest)| Rivals { all: rival(all), likeliest: likeliest.map(rival) });
        Endgame { whole, cost, gaps, has_split, pass, rivals, work }
    }
}

impl PausedVisit {
    fn new(visit: &Visit, table: &mut RowTable) -> Self {
        match visit {
            Visit::Due => Self::Due,
            Visit::Begun(place, deepening, Tips::Own(tips)) => {
                Self::Begun(*place, *deepening, PausedTips::new(tips).into())
            }
            Visit::Begun(place, deepening, Tips::Saved(tips)) => {
                Self::Begun(*place, *deepening, tips.clone())
            }
            Visit::Ended(outcome) => Self::Ended(Box::new(PausedOutcome {
                changes: outcome.changes.clone(),
                new_rows: table.list(&outcome.new_rows),
                values: outcome.values.clone(),
                search: outcome.search.as_ref().map(|(old, search)| (*old, PausedSearch::new(search, table))),
                rival: outcome.rival.clone(),
                blocked: outcome.blocked.clone(),
                gap: outcome.gap,
                stuck: outcome.stuck.clone(),
                ties: outcome.ties.clone(),
            })),
        }
    }

    fn resume(self, table: &[Row], lemmas: &[Search]) -> Visit {
        match self {
            Self::Due => Visit::Due,
            Self::Begun(place, deepening, tips) => Visit::Begun(place, deepening, Tips::Saved(tips)),
            Self::Ended(outcome) => {
                let PausedOutcome { changes, new_rows, values, search, rival, blocked, gap, stuck, ties } =
                    *outcome;
                let (new_rows, search) =
                    (new_rows.rows(table), search.map(|(old, search)| (old, search.resume(table, lemmas))));
                Visit::Ended(
                    Outcome { changes, new_rows, values, search, rival, blocked, gap, stuck, ties }.into(),
                )
            }
        }
    }
}

impl PausedSearch {
    fn new(search: &Search, table: &mut RowTable) -> Self {
        let Search { bound, idle_visits, last_gap, earned_size, .. } = *search;
        Self {
            arcs: search.cases.arcs.clone(),
            charges: search.cases.charges.clone(),
            leaves: search.cases.search.map(&mut vec![], &mut |leaf, _| {
                (table.list(&leaf.rows), leaf.dead.clone(), leaf.lemmas.iter().map(|it| it.number).collect())
            }),
            bound,
            starts: search.starts.clone(),
            core: search.core.clone(),
            doubt: search.doubt.clone(),
            idle_visits,
            last_gap,
            earned_size,
        }
    }

    fn resume(self, table: &[Row], lemmas: &[Search]) -> Search {
        let Self { arcs, charges, leaves, bound, starts, core, doubt, idle_visits, last_gap, earned_size } =
            self;
        let search = leaves.map(&mut vec![], &mut |(rows, dead, numbers), _| Leaf {
            rows: rows.rows(table),
            dead: dead.clone(),
            lemmas: numbers.iter().map(|&number| lemma(lemmas, number)).collect(),
        });
        let cases = Cases { arcs, charges, search }.into();
        Search { cases, bound, starts, core, doubt, idle_visits, last_gap, earned_size }
    }
}
