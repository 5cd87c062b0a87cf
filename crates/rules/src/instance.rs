//! A file with a longest route, as the engine sees it.

use crate::blueprint::Blueprint;
use crate::crew::Crew;
use crate::forest::Forest;
use crate::heuristic::{guide_of_edges, repaired_at_once};
use crate::model::Model;
use crate::network::Network;
use crate::plan::{self, Plan};
use crate::presolve::Presolver;
use crate::tuning::{BYTES_PER_LINK, COUNTRY_EDGES, DISTRICT_LINKS};
use search::{Cost, Failure, Presolved, Unrounded, WORKER_STACK_BYTES};
use std::sync::Arc;
use std::thread;
use steiner::Start;
use steiner::graph::{EdgeId, TOO_DEAR};

/// Its costs are those of plans, with no tolls. Its solutions do not depend on any plan.
pub struct Instance {
    model: Arc<Model>,
    /// The start, or else the shortest routes. `None` if there is no plan.
    first: Option<Forest>,
    start: Option<Start>,
}

impl Instance {
    /// It can be solved only if the file was parsed to be verified or certified.
    pub fn new(file: Arc<steiner::Instance>) -> Result<Self, Failure> {
        let wanted = std::env::var("GRIDWISE_TEST_DISTRICTS").ok().and_then(|links| links.parse().ok());
        Self::with_districts(file, wanted.unwrap_or(DISTRICT_LINKS))
    }

    /// Of so many links at first, so that a test needs no country.
    pub fn with_districts(file: Arc<steiner::Instance>, district_links: usize) -> Result<Self, Failure> {
        Self::with_steps(file, district_links, false)
    }

    /// The same, and its steps are as many as those of a map with huge trees.
    pub fn in_miniature(file: Arc<steiner::Instance>, district_links: usize) -> Result<Self, Failure> {
        Self::with_steps(file, district_links, true)
    }

    fn with_steps(
        file: Arc<steiner::Instance>,
        district_links: usize,
        is_hasty: bool,
    ) -> Result<Self, Failure> {
        let routes = file.routes().ok_or_else(|| Failure("the file has no longest route".into()))?;
        let is_country = file.graph().edges().len() >= COUNTRY_EDGES;
        if is_country {
            // The checker takes as long to read it. If there is no thread for that, its first use does.
            let (file, thread) = (file.clone(), thread::Builder::new().stack_size(WORKER_STACK_BYTES));
            _ = thread.spawn(move || drop(file.checkers_reading()));
        }
        let threads = thread::available_parallelism().ok().filter(|_| is_country).map_or(1, usize::from);
        let network = Crew::new(threads)?.run(|| Network::new(&file, routes));
        let fits = |forest: &Forest| forest.cost(&network) < TOO_DEAR;
        // The shortest routes may take an edge with a penalty, which cheap ones avoid.
        let cheap = || Some(repaired_at_once(&network, &vec![0.0; network.links.len()])).filter(fits);
        let shortest = network.is_feasible.then(|| Forest::of_shortest_routes(&network)).filter(fits);
        let shortest = shortest.or_else(|| network.is_feasible.then(cheap)?);
        if network.is_feasible && shortest.is_none() {
            return Err(Failure(
                "cost overflow: the shortest routes cost 2^60 or more. Use a larger unit".into(),
            ));
        }
        let given = file.start().filter(|_| network.is_feasible);
        let mended =
            given.map(|given| mend(&network, given)).filter(|forest| forest.cost(&network) < TOO_DEAR);
        let first = mended.or(shortest);
        let start = given.zip(first.as_ref()).map(|(given, forest)| {
            let edges = forest.edges(&network);
            Start {
                solution: Some(forest.solution(&network)),
                cost: file.total(&file.stated_edges(&edges)),
                missing: given.missing,
                added: edges.iter().filter(|edge| given.given.binary_search(edge).is_err()).count(),
                given: given.given.clone(),
                edges,
            }
        });
        Ok(Self {
            model: Arc::new(Model {
                relaxed: areas::Divisible::new(file.clone()),
                file,
                network,
                district_links,
                is_hasty,
            }),
            first,
            start,
        })
    }
}

/// Edges that keep the rule stay as they are. Otherwise they come first, and then those that the plain solver added.
/// They may also hold a plan, among others or with a shorter one of some parallel edges.
fn mend(network: &Network, start: &Start) -> Forest {
    Forest::of_edges(network, &start.given).unwrap_or_else(|| {
        let [given, joined] = [&start.given, &start.edges].map(|edges| guide_of_edges(network, edges));
        let guide =
            Vec::from_iter(given.iter().zip(joined).map(|(given, joined)| 0.4 * given + 0.6 * joined));
        let held = [false, true]
            .into_iter()
            .filter_map(|or_parallel| Forest::within(network, &start.given, or_parallel));
        held.fold(repaired_at_once(network, &guide), |best, other| {
            std::cmp::min_by_key(best, other, |own| own.cost(network))
        })
    })
}

impl steiner::Ruled for Instance {
    fn file(&self) -> &Arc<steiner::Instance> {
        &self.model.file
    }

    fn edges_of(&self, solution: &[u8]) -> Option<Vec<EdgeId>> {
        Forest::decode(&self.model.network, solution).map(|forest| forest.edges(&self.model.network))
    }

    fn start(&self) -> Option<&Start> {
        self.start.as_ref()
    }

    fn simplest_solution(&self) -> Option<search::Solution> {
        Some(self.first.as_ref()?.solution(&self.model.network))
    }

    fn admits(&self, edges: &[EdgeId]) -> bool {
        Forest::of_edges(&self.model.network, edges).is_some()
    }

    /// Or it would have been refused.
    fn has_room(&self) -> bool {
        true
    }

    fn bytes_to_start(&self) -> u64 {
        BYTES_PER_LINK[usize::from(self.model.is_divided())] * self.model.network.links.len() as u64
    }
}

impl search::Instance for Instance {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.model.cost_of(solution)
    }

    fn offset(&self) -> Cost {
        self.model.tolls()
    }

    fn has_solution(&self) -> bool {
        self.first.is_some()
    }

    fn unrounded_cost_of(&self, solution: &[u8]) -> Option<Unrounded> {
        let file = &self.model.file;
        file.rounded_to()?;
        file.unrounded(&file.stated_edges(&steiner::Ruled::edges_of(self, solution)?))
    }

    fn presolver(&self, seed: u64) -> Box<dyn search::Presolver> {
        match &self.first {
            Some(first) => Box::new(Presolver::new(self.model.clone(), first.clone(), seed)),
            None => Box::new(Presolved::Infeasible),
        }
    }

    fn runner(&self) -> search::tasks::Runner {
        crate::districts::run_task
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn search::Plan>, Failure> {
        Ok(Arc::new(Plan::open(self.model.clone(), plan)?))
    }

    fn without_proof(&self, plan: &[u8]) -> Option<Vec<u8>> {
        let plan = Blueprint::decode(plan).ok()?;
        Blueprint { relaxed: Some(self.model.relaxed.without_proof(plan.relaxed.as_ref()?)?), ..plan }
            .encode()
            .ok()
    }

    fn certify_infeasible(&self) -> Result<Vec<u8>, Failure> {
        plan::preamble(&self.model, None)
    }
}
