//! The LP of one node, and the decisions that narrow it.

mod abroad;
mod endgame;
mod evaluation;
mod invariants;
mod paused;
mod resuming;
mod round;
mod separation;
mod start;
mod state;
mod stretches;
mod sweeping;

pub(crate) use endgame::Tightening;
pub use endgame::{Endgame, Rivals, Standing};
pub use resuming::Paused;
pub(crate) use stretches::Stretch;

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::lp::chains::Chains;
use crate::lp::digraph::{Arc, Digraph};
use crate::lp::focus::Spell;
use crate::lp::gradient::Steps;
use crate::lp::inequalities::Inequalities;
use crate::lp::row::{Kind, Row};
use crate::lp::windows::{Extent, Survey, Window};
use crate::tuning::{LP_EDGES_PER_THREAD, LP_SMALL_CREEP, LP_SMALL_SHORTFALL, STREETS_LEAST_POINT_SHARE};
use state::{Round, Sweeping};

/// How many of these threads a round has work for.
pub fn threads_for(edges: usize, threads: usize) -> usize {
    threads.min(edges / LP_EDGES_PER_THREAD).max(1)
}

/// It holds every tree that obeys the decisions, beats the cutoffs that it was shown, and has no needless leaf.
#[derive(Clone)]
pub struct CutLp {
    pub digraph: Digraph,
    /// If most sinks are sites, which pass little or nothing on.
    chains: Option<std::sync::Arc<Chains>>,
    pub rows: Vec<Row>,
    /// One for each arc.
    pub values: Vec<f64>,
    pub rounds: u32,
    /// By how much the last cuts were violated, for each sink.
    pub shortfall: f64,
    /// A guess at the LP's optimum. Errors in the values and in the duals multiply in it, so it settles long
    /// before the bound does.
    pub saddle_value: f64,
    /// Whether the next search for violated rows is to include zero-half cuts.
    pub wants_zero_half: bool,
    /// Whether the searches between focused runs do. There they cost little.
    pub allows_zero_half: bool,
    /// After about so much work, [`CutLp::go_on`] and [`CutLp::evaluate`] pause the search for cuts, or the steps.
    pub quota: u64,
    /// Whether it has yet to take a step since it was resumed. A run is not saved, so the first must not pause.
    is_resumed: bool,
    round: Round,
    /// While sweeps stand in for the steps.
    sweeping: Option<Sweeping>,
    pub(super) steps: Steps,
    /// Those of the focused runs, once there have been any, and how far this round has come with them.
    focused_steps: Option<Steps>,
    spell: Option<Spell>,
    abroad: Option<std::sync::Arc<state::Abroad>>,
    /// For each arc, whether the best tree has it. Empty if none has been shown.
    aim: std::sync::Arc<[bool]>,
    /// Whether it is one place of another LP.
    is_place: bool,
    origin: Option<std::sync::Arc<state::Origin>>,
    inequalities: Inequalities,
    feeds: bool,
    /// The gap when it last looked for arcs to rule out.
    last_gap: f64,
    /// The last round whose dual went into the notes.
    noted: Option<u32>,
    creep: f64,
    seed: u64,
}

impl CutLp {
    /// A copy that is good only for its values.
    pub fn without_rows(&self) -> Self {
        let (digraph, values) = (self.digraph.clone(), self.values.clone());
        Self {
            digraph,
            chains: self.chains.clone(),
            abroad: None,
            origin: None,
            rows: vec![],
            values,
            round: Round::Due,
            sweeping: self.sweeping.clone(),
            steps: self.steps.clone(),
            focused_steps: None,
            aim: self.aim.clone(),
            inequalities: Inequalities::default(),
            ..*self
        }
    }

    /// Keeps only the trees with, or without, a vertex.
    pub fn decide(&mut self, vertex: Vertex, included: bool) {
        if vertex as usize >= self.digraph.required.len() {
            // This bound does without decisions on the number of edges.
            return;
        } else if !included {
            let arcs = self.digraph.links(vertex).iter().flat_map(|link| [link.1, link.1 ^ 1]).collect();
            self.kill(arcs, &mut Effort::new(u64::MAX, &|| false).on_threads(1));
        } else if !std::mem::replace(&mut self.digraph.required[vertex as usize], true) {
            self.digraph.sinks.push(vertex);
            self.rows.push(Row::new(Kind::Cut(vertex), self.digraph.incoming(vertex).map(|link| link.1), []));
        }
        (self.wants_zero_half, self.round) = (false, Round::Due);
        self.focused_steps.iter_mut().for_each(Steps::loosen);
        self.spell = self.focused_steps.as_ref().map(|_| Spell::after_decision());
        self.last_gap = f64::INFINITY;
        self.steps.loosen();
    }

    /// Makes this a heuristic's LP, on the edges that have at least this value.
    pub fn keep_support(&mut self, least: f64, effort: &mut Effort) {
        let Self { digraph, values, .. } = &*self;
        // Even a thin arc of the root's bears a share of its toll that dwarfs all other costs.
        let ways =
            digraph.vertices().flat_map(|head| digraph.incoming(head)).filter(|way| way.0 != digraph.root);
        let is_idle = |&arc: &Arc| values[arc as usize] + values[arc as usize ^ 1] < least;
        self.kill(ways.map(|way| way.1).filter(is_idle).collect(), effort);
        self.allows_zero_half = false;
    }

    fn kill(&mut self, arcs: Vec<Arc>, effort: &mut Effort) {
        if arcs.is_empty() {
            return;
        }
        if !matches!(self.round, Round::Separated(_)) {
            self.round = Round::Due;
        }
        let after = |arc: Arc| self.chains.as_ref().map_or(&[][..], |chains| chains.around(arc).1);
        for arc in arcs.iter().flat_map(|&arc| [arc].into_iter().chain(after(arc).iter().copied())) {
            if !self.digraph.alive[arc as usize] {
                continue;
            }
            (self.digraph.alive[arc as usize], self.values[arc as usize]) = (false, 0.0);
        }
        let (alive, digraph, rows) = (&self.digraph.alive.clone(), &mut self.digraph, &mut self.rows);
        let stretch = effort.stretch(rows.len());
        let drop_dead =
            |rows: &mut [Row], _: &mut Effort| rows.iter_mut().for_each(|row| row.drop_dead_arcs(alive));
        effort.beside(|effort| effort.share(rows.chunks_mut(stretch), drop_dead), |_| digraph.compact());
    }

    fn next_seed(&mut self) -> u64 {
        self.seed = self.seed.wrapping_add(1);
        search::mix(self.seed)
    }

    pub fn threads(&self, effort: &Effort) -> usize {
        threads_for(self.digraph.edge_count(), effort.threads())
    }

    /// For each edge, the duals of the zero-half cuts that hold it.
    pub fn zero_half_duals(&self) -> Vec<f64> {
        let mut duals = vec![0.0; self.digraph.costs.len()];
        for row in self.rows.iter().filter(|row| matches!(row.kind, Kind::Rounded(_))) {
            row.arcs().iter().for_each(|&arc| duals[arc as usize / 2] += row.dual);
        }
        duals
    }

    /// Whether the values say much about the optimum.
    pub fn is_nearly_feasible(&self) -> bool {
        self.shortfall < LP_SMALL_SHORTFALL
    }

    /// Whether further cuts are unlikely to raise the bound much.
    pub fn has_its_cuts(&self) -> bool {
        !self.is_sweeping() && self.is_nearly_feasible() && self.creep < LP_SMALL_CREEP
    }

    /// Whether its sites have drops, and many of its vertices are the points along streets at which those start.
    pub fn is_along_streets(&self) -> bool {
        let corners = self.digraph.vertex_count() - self.digraph.sinks.len();
        let has_points =
            |chains: &Chains| chains.point_count() as f64 > STREETS_LEAST_POINT_SHARE * corners as f64;
        self.chains.as_ref().is_some_and(|chains| chains.has_taps() && has_points(chains))
    }

    pub fn has_taps(&self) -> bool {
        self.chains.as_ref().is_some_and(|chains| chains.has_taps())
    }

    pub fn has_long_chains(&self) -> bool {
        self.chains.as_ref().is_some_and(|chains| chains.are_long())
    }

    /// The vertices of a tree that follows the values. `None` unless chains are long.
    pub fn grow_tree(&self, turn: usize, effort: &mut Effort) -> Option<Vec<bool>> {
        let chains = self.chains.as_deref().filter(|chains| chains.are_long())?;
        crate::lp::farthest_first::grow(&self.digraph, chains, &self.values, turn, effort)
    }

    /// Those in which the values and the tree differ. There are none without chains.
    pub(crate) fn windows(&self, graph: &Graph, tree: &Tree, extent: Extent, seed: u64) -> Vec<Window> {
        let Self { digraph, chains: Some(chains), values, .. } = self else { return vec![] };
        Survey { digraph, chains, values, tree: &self.arcs_of(graph, tree) }.windows(extent, seed)
    }

    /// A number that the edges of one street share. All drops share another.
    pub fn street_of(&self, edge: u32) -> u32 {
        self.chains.as_ref().and_then(|chains| chains.chain_of(2 * edge)).map_or(u32::MAX, |chain| chain / 2)
    }

    /// The number of nonzeros.
    pub fn size(&self) -> usize {
        self.rows.iter().map(|row| row.arcs().len()).sum()
    }

    /// How much of a tree enters the vertex.
    pub fn inflow(&self, vertex: Vertex) -> f64 {
        self.digraph.incoming(vertex).map(|link| self.values[link.1 as usize]).sum()
    }
}
