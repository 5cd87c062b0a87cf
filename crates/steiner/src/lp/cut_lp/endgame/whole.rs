//! The whole map's LP beside the searches of its hard places.

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::lp::cases::{Case, Cases};
use crate::lp::cut_lp::CutLp;
use crate::lp::digraph::Arc;
use crate::lp::place::{Ground, Ledger, Set, tails};
use crate::lp::row::{Row, reduced_costs};
use crate::tuning::{ENDGAME_FLOW_CREEP, LP_SMALL_CREEP, PLACE_TOLERANCE};

pub(super) struct Whole {
    /// Its costs are what the searches leave.
    pub relaxation: CutLp,
    pub searches: Vec<Search>,
    /// For each place that its last visit left with no search and most of its gap, where it differed from the best tree.
    pub stuck: Vec<Vec<u32>>,
    /// The edges of the last pass's rivals, unless the best tree has changed there since.
    pub ripe: Set,
    rivals: Vec<Vec<Arc>>,
    /// The vertices on which a place has been split in vain.
    pub ties: Set,
    tails: Vec<Vertex>,
}

/// One place's search, as it is kept between visits.
pub(super) struct Search {
    pub cases: Cases,
    /// Every tree pays at least this, at the charges of the cases.
    pub bound: f64,
    pub starts: Case<Start>,
    pub core: Vec<u32>,
    pub doubt: Doubt,
}

/// The edges whose use is in doubt, and others whose direction is. Those only pass the doubt on.
pub(super) struct Doubt {
    pub used: Vec<u32>,
    pub turned: Vec<u32>,
}

/// Where a leaf goes on from.
pub(super) struct Start {
    /// One for each arc of the cases.
    pub values: Vec<f32>,
    pub tried: Vec<Vertex>,
    /// Its gap, if more rounds would not have closed it.
    pub settled_at: Option<f64>,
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
            rivals: vec![],
            ties: Set::new(original.digraph.vertex_count()),
            ripe: Set::new(original.digraph.costs.len()),
        }
    }

    pub fn ground(&self) -> Ground<'_> {
        Ground {
            digraph: &self.relaxation.digraph,
            chains: self.relaxation.chains.as_deref(),
            tails: &self.tails,
        }
    }

    pub fn aim_at(&mut self, graph: &Graph, tree: &Tree) {
        let old = self.relaxation.aim.clone();
        self.relaxation.aim_at(graph, tree);
        let CutLp { digraph, aim, .. } = &mut self.relaxation;
        // The LP holds all free arcs at 1.
        *aim =
            (0..aim.len()).map(|arc| aim[arc] || digraph.alive[arc] && digraph.costs[arc / 2] == 0).collect();
        self.rivals.retain(|arcs| arcs.iter().all(|&arc| old[arc as usize] == aim[arc as usize]));
        self.ripen();
        self.ties = Set::new(graph.vertex_count());
    }

    fn ripen(&mut self) {
        self.ripe = self.ground().no_edges();
        self.rivals.iter().flatten().for_each(|arc| _ = self.ripe.insert(arc / 2));
    }

    pub fn gap(&self) -> f64 {
        let of_searches = self.searches.iter().map(|search| search.gap(&self.relaxation.aim));
        self.relaxation.ledger().gap() + of_searches.sum::<f64>()
    }

    /// Returns an LP with the rivals' values, if there are any.
    pub fn take_in(&mut self, outcomes: impl Iterator<Item = Outcome>, effort: &mut Effort) -> Option<CutLp> {
        (self.stuck, self.rivals) = (vec![], vec![]);
        let (relaxation, searches, mut rivals) = (&mut self.relaxation, &mut self.searches, vec![]);
        for Outcome { changes, new_rows, values, search, rival, stuck, ties } in outcomes {
            for (row, change) in changes {
                let dual = &mut relaxation.rows[row as usize].dual;
                *dual = (*dual + change).max(0.0);
            }
            relaxation.rows.extend(new_rows);
            values.into_iter().for_each(|(arc, value)| relaxation.values[arc as usize] = value);
            match search {
                Some((Some(index), search)) => searches[index] = search,
                new => searches.extend(new.map(|new| new.1)),
            }
            ties.into_iter().for_each(|vertex| _ = self.ties.insert(vertex));
            self.stuck.push(stuck);
            self.rivals.push(rival.iter().map(|it| it.0).collect());
            rivals.extend(rival);
        }
        let mut paid = vec![0.0; relaxation.values.len()];
        searches
            .iter()
            .flat_map(|search| search.cases.charges())
            .for_each(|(arc, charge)| paid[arc] += charge);
        relaxation.steps = relaxation.steps.beside(paid, relaxation.chains.as_deref());
        relaxation.purge(effort);
        self.ripen();
        (!rivals.is_empty()).then(|| self.cut_off(&rivals, effort))
    }

    /// A place takes all that lies around it for the root. So only the whole map can show which cuts round districts
    /// its values violate.
    fn cut_off(&mut self, rivals: &[(Arc, f64)], effort: &mut Effort) -> CutLp {
        let (ground, all) = (self.ground(), &self.relaxation);
        let near = ground.around(rivals.iter().map(|rival| rival.0 / 2), 1);
        let mut values = all.values_of_aim();
        rivals.iter().for_each(|&(arc, value)| values[arc as usize] = value);
        let mut own = CutLp { values, creep: ENDGAME_FLOW_CREEP, ..all.without_rows() };
        let sinks =
            std::mem::replace(&mut own.digraph.sinks, ground.sinks(&ground.vertices(&near.list).list));
        let known = all.rows.len();
        own.rows = std::mem::take(&mut self.relaxation.rows);
        if let Some(violated) = own.take_violated() {
            let violated = own.seek(violated, effort);
            own.add(violated);
        }
        let new =
            own.rows.split_off(known).into_iter().filter(|row| row.slack(&own.values) < -PLACE_TOLERANCE);
        own.rows.extend(new);
        (self.relaxation.rows, self.relaxation.random) = (std::mem::take(&mut own.rows), own.random.clone());
        own.digraph.sinks = sinks;
        own
    }
}
