//! The whole map's LP beside the searches of its hard places.

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::lp::cases::{Case, Cases, Lemma};
use crate::lp::cut_lp::CutLp;
use crate::lp::digraph::Arc;
use crate::lp::place::{Ground, Ledger, Set, tails};
use crate::lp::row::{Row, reduced_costs};
use crate::tuning::{
    CASES_IDLE_VISITS, CASES_MANY_LEAVES, CELL_MOST_ROWS, LP_SMALL_CREEP, RIVAL_FURTHER_ARCS, RIVAL_RANGE,
};

pub(super) struct Whole {
    /// Its costs are what the searches leave.
    pub relaxation: CutLp,
    pub searches: Vec<Search>,
    /// Those that have been merged into others, by their numbers as lemmas.
    pub lemmas: Vec<Search>,
    /// For each place that its last visit left with no search and most of its gap, where it differed from the best tree.
    pub stuck: Vec<Vec<u32>>,
    /// The edges among which a better tree was sought after the last pass, and those that it has changed.
    pub sought: Set,
    pub changed: Set,
    /// The vertices on which a place has been split in vain.
    pub ties: Set,
    pub tails: Vec<Vertex>,
}

/// One place's search, as it is kept between visits.
pub(super) struct Search {
    pub cases: std::sync::Arc<Cases>,
    /// Every tree pays at least this, at the charges of the cases.
    pub bound: f64,
    pub starts: Case<Start>,
    /// In order.
    pub core: Vec<u32>,
    pub doubt: Doubt,
    /// How many of its last visits have each left it most of its gap, and that gap.
    pub idle_visits: u32,
    pub last_gap: f64,
    /// The edges of its core when it last gained a leaf, times the leaves that it had.
    pub earned_size: usize,
}

/// The edges whose use is in doubt, and others whose direction is. Those only pass the doubt on.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct Doubt {
    pub used: Vec<u32>,
    pub turned: Vec<u32>,
}

/// Where a leaf goes on from.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct Start {
    /// One for each arc of the cases.
    pub values: Vec<f32>,
    pub tried: Vec<Vertex>,
    /// Its gap, if more rounds would not have closed it.
    pub settled_at: Option<f64>,
    pub was_rival: bool,
    /// Whether it waits to be given the splits of a lemma.
    pub is_blocked: bool,
}

/// LPs with no rows, whose values are those of a cheap case in places that are still open, and else the best tree's.
pub struct Rivals {
    pub all: CutLp,
    /// With drops, only the places with much to gain for their size, if the others would drown them.
    pub likeliest: Option<CutLp>,
}

/// Of one visit.
#[derive(Default)]
pub(super) struct Outcome {
    /// What is to be added to the duals of the whole's rows.
    pub changes: Vec<(u32, f64)>,
    pub new_rows: Vec<Row>,
    pub values: Vec<(Arc, f64)>,
    /// With the number of the one that it replaces.
    pub search: Option<(Option<usize>, Search)>,
    /// If it is still open, the values of its cheapest case where they differ from the best tree.
    pub rival: Vec<(Arc, f64)>,
    /// The same for its worst leaf, if another search blocks that.
    pub blocked: Option<Vec<(Arc, f64)>>,
    pub gap: f64,
    pub stuck: Vec<u32>,
    pub ties: Vec<Vertex>,
}

impl CutLp {
    pub(super) fn values_of_aim(&self) -> Vec<f64> {
        self.aim.iter().zip(&self.digraph.alive).map(|(&has, &alive)| f64::from(has && alive)).collect()
    }

    pub(super) fn ledger(&self) -> Ledger<'_> {
        let mut reduced = reduced_costs(&self.digraph.costs, &self.rows);
        reduced.iter_mut().zip(self.steps.frozen_duals()).for_each(|(reduced, paid)| *reduced -= paid);
        let Self { digraph, rows, aim, values, .. } = self;
        Ledger { chains: self.chains.as_deref(), rows, alive: &digraph.alive, aim, values, reduced }
    }
}

impl Search {
    /// Its own term of the gap.
    pub fn gap(&self, aim: &[bool]) -> f64 {
        self.cases.charges().filter(|&(arc, _)| aim[arc]).map(|pair| pair.1).sum::<f64>() - self.bound
    }
}

pub(super) fn lemma(lemmas: &[Search], number: usize) -> Lemma {
    Lemma { number, cases: lemmas[number].cases.clone() }
}

impl Whole {
    pub fn new(original: &CutLp) -> Self {
        let relaxation = CutLp {
            rows: original.rows.clone(),
            sweeping: None,
            spell: None,
            quota: u64::MAX,
            wants_zero_half: false,
            creep: original.creep.min(LP_SMALL_CREEP),
            ..original.without_rows()
        };
        Self {
            tails: tails(&original.digraph, original.chains.as_deref()),
            relaxation,
            searches: vec![],
            stuck: vec![],
            lemmas: vec![],
            changed: Set::new(original.digraph.costs.len()),
            ties: Set::new(original.digraph.vertex_count()),
            sought: Set::new(original.digraph.costs.len()),
        }
    }

    pub fn ground(&self) -> Ground<'_> {
        Ground {
            digraph: &self.relaxation.digraph,
            chains: self.relaxation.chains.as_deref(),
            tails: &self.tails,
        }
    }

    pub fn leaf_count(&self) -> usize {
        self.searches.iter().map(|search| search.starts.leaves().len()).sum()
    }

    pub fn has_cells(&self) -> bool {
        self.searches.iter().any(|search| 3 * search.core.len() > 2 * CELL_MOST_ROWS)
    }

    /// Whether a city's doubt is still getting its cuts as a whole.
    pub fn is_cutting_a_city(&self) -> bool {
        self.relaxation.has_taps() && 2 * self.sought.list.len() > CELL_MOST_ROWS && !self.has_cells()
    }

    pub fn aim_at(&mut self, graph: &Graph, tree: &Tree) {
        let old = self.relaxation.aim.clone();
        self.relaxation.aim_at(graph, tree);
        let CutLp { digraph, aim, .. } = &mut self.relaxation;
        // The LP holds all free arcs at 1.
        *aim =
            (0..aim.len()).map(|arc| aim[arc] || digraph.alive[arc] && digraph.costs[arc / 2] == 0).collect();
        for (arc, _) in old.iter().zip(aim.iter()).enumerate().filter(|(_, (old, new))| old != new) {
            // An edge that is only turned is no sign of a better tree here.
            if (old[arc] || old[arc ^ 1]) != (aim[arc] || aim[arc ^ 1]) {
                self.changed.insert(arc as u32 / 2);
            }
        }
        self.ties = Set::new(graph.vertex_count());
    }

    pub fn gap(&self) -> f64 {
        let of_searches = self.searches.iter().map(|search| search.gap(&self.relaxation.aim));
        self.relaxation.ledger().gap() + of_searches.sum::<f64>()
    }

    pub fn take_in(
        &mut self,
        outcomes: impl Iterator<Item = Outcome>,
        effort: &mut Effort,
    ) -> Option<Rivals> {
        (self.stuck, self.sought, self.changed) =
            (vec![], self.ground().no_edges(), self.ground().no_edges());
        let (relaxation, searches, mut rivals) = (&mut self.relaxation, &mut self.searches, vec![]);
        let mut idle = vec![];
        for Outcome { changes, new_rows, values, search, rival, blocked, gap, stuck, ties } in outcomes {
            for (row, change) in changes {
                let dual = &mut relaxation.rows[row as usize].dual;
                *dual = (*dual + change).max(0.0);
            }
            relaxation.rows.extend(new_rows);
            values.into_iter().for_each(|(arc, value)| relaxation.values[arc as usize] = value);
            if let Some((old, search)) = search {
                let index = old.unwrap_or(searches.len());
                let values =
                    blocked.or_else(|| (search.idle_visits >= CASES_IDLE_VISITS).then(|| rival.clone()));
                idle.extend(values.map(|values| (index, values)));
                match old {
                    Some(index) => searches[index] = search,
                    None => searches.push(search),
                }
            }
            ties.into_iter().for_each(|vertex| _ = self.ties.insert(vertex));
            self.stuck.push(stuck);
            rival.iter().for_each(|it| _ = self.sought.insert(it.0 / 2));
            rivals.extend(
                (!rival.is_empty()).then(|| (gap / (rival.len() + RIVAL_FURTHER_ARCS) as f64, rival)),
            );
        }
        self.merge(&idle);
        self.unfold();
        let Self { relaxation, searches, .. } = self;
        // Splits that were cheap in a small place would now multiply the work on a large one.
        let is_outgrown = |search: &mut Search| {
            let leaves = search.starts.leaves().len();
            search.idle_visits > 0
                && leaves >= CASES_MANY_LEAVES
                && leaves * search.core.len() > 3 * search.earned_size
        };
        for search in searches.extract_if(.., is_outgrown) {
            relaxation.rows.extend(search.cases.remains(&relaxation.digraph));
        }
        self.pay_searches();
        self.relaxation.purge(effort);
        let best = rivals.iter().map(|rival| rival.0).max_by(f64::total_cmp)?;
        let from = |least: f64| {
            Vec::from_iter(rivals.iter().filter(|it| it.0 >= least).flat_map(|it| it.1.iter().copied()))
        };
        let (all, likeliest) = (from(0.0), from(best / RIVAL_RANGE));
        let likeliest = (self.relaxation.has_taps() && 2 * likeliest.len() < all.len())
            .then(|| self.with_values(&likeliest));
        Some(Rivals { all: self.cut_off(&all, effort), likeliest })
    }

    /// Takes their charges off the costs.
    pub fn pay_searches(&mut self) {
        let Self { relaxation, searches, .. } = self;
        let mut paid = vec![0.0; relaxation.values.len()];
        searches
            .iter()
            .flat_map(|search| search.cases.charges())
            .for_each(|(arc, charge)| paid[arc] += charge);
        relaxation.steps = relaxation.steps.beside(paid, relaxation.chains.as_deref());
    }
}
