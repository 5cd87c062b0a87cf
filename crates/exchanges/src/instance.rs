//! A file with an Exchanges section, as the engine sees it.

use crate::blueprint;
use crate::forest::Forest;
use crate::heuristic::mended;
use crate::map::Map;
use crate::plan::{self, Plan};
use crate::presolve::Presolver;
use crate::tuning::{BYTES_PER_EDGE, LONG_NODE, TREES_PER_TOLL};
use rules::Stop;
use search::{Cheapest, Cost, Failure, Presolved, Solution, Unrounded};
use std::sync::Arc;
use std::time::Duration;
use steiner::Start;
use steiner::graph::{EdgeId, TOO_DEAR};

/// Its costs are those of plans, with no tolls. Its solutions do not depend on any plan.
pub struct Instance {
    map: Arc<Map>,
    start: Option<Start>,
}

impl Instance {
    /// It can be solved only if the file was parsed to be verified or certified. It fails if the capacities are too few.
    pub fn new(file: Arc<steiner::Instance>) -> Result<Self, Failure> {
        Self::with_long_node(file, LONG_NODE)
    }

    /// A node that takes so long is searched within presolve. So a test needs no large map.
    pub fn with_long_node(file: Arc<steiner::Instance>, long_node: Duration) -> Result<Self, Failure> {
        let terms = file.exchanges().ok_or_else(|| Failure("the file has no Exchanges section".into()))?;
        let (map, graph) = (Map::new(file.clone(), terms, long_node), file.graph());
        let edges = (graph.vertex_count(), graph.edges().iter().map(|edge| edge.ends));
        if let Some(first) =
            terms.shortfalls(edges, &file.sites().roots, graph.terminals().iter().copied()).first()
        {
            return Err(Failure(first.in_words(|vertices| map.names(vertices))));
        }
        let start = file.start().and_then(|given| {
            let joined =
                || mended(&map, &Forest::of_edges(&map, given.edges.iter().copied()), 0, &Stop::default());
            // This leaves out an edge that joins two exchanges, and any that none leads to.
            let as_given =
                Some(Forest::of_edges(&map, given.given.iter().copied())).filter(|own| own.is_plan(&map));
            let is_amiss = as_given.as_ref().is_none_or(|own| own.edges().count() < given.given.len());
            let joined = is_amiss.then(joined).and_then(Result::ok);
            let forest = as_given.into_iter().chain(joined).min_by_key(|own| own.cost(&map))?;
            let edges = forest.sorted_edges();
            Some(Start {
                solution: Some(forest.solution(&map)),
                cost: file.total(&file.stated_edges(&edges)),
                missing: given.missing,
                added: edges.iter().filter(|edge| given.given.binary_search(edge).is_err()).count(),
                given: given.given.clone(),
                edges,
            })
        });
        Ok(Self { map: map.into(), start })
    }
}

impl steiner::Ruled for Instance {
    fn file(&self) -> &Arc<steiner::Instance> {
        &self.map.file
    }

    fn edges_of(&self, solution: &[u8]) -> Option<Vec<EdgeId>> {
        Forest::decode(&self.map, solution).map(|forest| forest.sorted_edges())
    }

    fn start(&self) -> Option<&Start> {
        self.start.as_ref()
    }

    /// The file's own, with the gates of all the grounds that it touches. It may break a capacity.
    fn simplest_solution(&self) -> Option<Solution> {
        let (map, file) = (&*self.map, &self.map.file);
        let edges = file.edge_ids_of(&file.simplest_solution()?.bytes)?;
        let plain = Forest::of_edges(map, edges.iter().copied());
        let used = map.candidates.iter().filter(|&&own| plain.trespasses(map, own));
        let forest = Forest::of_edges(map, used.filter_map(|&own| map.exchanges[own].gate).chain(edges));
        forest.is_plan(map).then(|| forest.solution(map))
    }

    fn admits(&self, edges: &[EdgeId]) -> bool {
        Forest::of_plan(&self.map, edges).is_some()
    }

    /// A node with capacities makes a group of each site, and that has a toll.
    fn has_room(&self) -> bool {
        let (map, file) = (&self.map, &self.map.file);
        let tolls = (map.site_count() + 2).saturating_sub(file.sites().groups.len()) as Cost;
        let tree = file
            .simplest_solution()
            .map_or(0, |own| own.cost.saturating_sub(search::Instance::offset(&**file)));
        map.limited.is_empty() || tree.saturating_mul(TREES_PER_TOLL * tolls) < TOO_DEAR
    }

    fn bytes_to_start(&self) -> u64 {
        BYTES_PER_EDGE * self.map.graph().edges().len() as u64
    }
}

impl search::Instance for Instance {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Forest::decode(&self.map, solution).map(|forest| forest.cost(&self.map))
    }

    fn offset(&self) -> Cost {
        let file = &self.map.file;
        file.tolls().total().saturating_mul(10u64.saturating_pow(file.scale().places))
    }

    fn has_solution(&self) -> bool {
        self.map.file.is_feasible() && (self.map.limited.is_empty() || self.start.is_some())
    }

    fn unrounded_cost_of(&self, solution: &[u8]) -> Option<Unrounded> {
        let file = &self.map.file;
        file.rounded_to()?;
        file.unrounded(&file.stated_edges(&steiner::Ruled::edges_of(self, solution)?))
    }

    fn presolver(&self, seed: u64) -> Box<dyn search::Presolver> {
        let start = self.start.as_ref().and_then(|start| Forest::of_plan(&self.map, &start.edges));
        match self.map.file.is_feasible() {
            true => Box::new(Presolver::new(self.map.clone(), start, seed)),
            false => Box::new(Presolved::Infeasible),
        }
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn search::Plan>, Failure> {
        Ok(Arc::new(Plan::open(self.map.clone(), plan)?))
    }

    fn without_proof(&self, plan: &[u8]) -> Option<Vec<u8>> {
        blueprint::without_proof(plan).ok()
    }

    fn certify_infeasible(&self) -> Result<Vec<u8>, Failure> {
        // Another machine may have made the search.
        if self.map.file.is_feasible() && self.map.refutation.get().is_none() {
            self.presolve(1, 0, &mut Cheapest::default())?;
        }
        Ok([&plan::claim(&self.map)?[..], self.map.refutation.get().map_or(&[], Vec::as_slice)].concat())
    }
}
