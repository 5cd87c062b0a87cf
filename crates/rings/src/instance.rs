//! A file with protected sites, as the engine sees it.

use crate::heuristic;
use crate::layout::Layout;
use crate::lp::Program;
use crate::plan::{self, Plan};
use crate::presolve::Presolver;
use crate::trees::Trees;
use crate::tuning::BYTES_PER_EDGE;
use proof::rings::{Point, Trenches};
use search::{Context, Cost, Failure, Presolved, Slice, Unrounded};
use std::sync::{Arc, OnceLock};
use steiner::Start;
use steiner::graph::EdgeId;

/// Its costs are those of plans. Its solutions do not depend on any plan.
#[derive(Clone)]
pub struct Instance {
    file: Arc<steiner::Instance>,
    map: Arc<Trenches>,
    start: Option<Arc<Start>>,
    /// Most peers only verify solutions, and never need it.
    program: Arc<OnceLock<Result<Arc<Program>, Failure>>>,
}

impl Instance {
    pub fn new(file: Arc<steiner::Instance>) -> Result<Self, Failure> {
        let (graph, sites) = (file.graph(), file.sites());
        let mut points = vec![Point::JUNCTION; graph.vertex_count()];
        sites.prizes.iter().for_each(|prize| points[prize.site as usize].absence = Some(prize.cost));
        graph.terminals().iter().for_each(|&site| points[site as usize].absence = None);
        sites.groups.iter().for_each(|&site| points[site as usize].is_group = true);
        file.protected().iter().for_each(|&site| points[site as usize].is_protected = true);
        file.shared_trenches().iter().for_each(|&(own, trench)| points[own as usize].trench = Some(trench));
        let edges = graph.edges().iter().map(|edge| (edge.ends, edge.cost)).collect();
        let map = Arc::new(Trenches::new(edges, points, &sites.roots).map_err(|why| Failure(why.0))?);
        let start = file.start().and_then(|given| mend(&file, &map, given)).map(Arc::new);
        Ok(Self { file, map, start, program: Arc::default() })
    }

    /// Only if the checker reads the same map from the file.
    fn program(&self) -> Result<Arc<Program>, Failure> {
        let make = || match self.file.checkers_reading().transpose()? {
            Some(reading) if reading.rings().map(|own| own.fingerprint()) != Some(self.map.fingerprint()) => {
                Err(Failure("the checker reads the file otherwise than the solver, which is a bug".into()))
            }
            _ => Ok(Arc::new(Program::new(self.map.clone()))),
        };
        self.program.get_or_init(make).clone()
    }
}

/// Edges that keep the rule stay as they are.
fn mend(file: &steiner::Instance, map: &Trenches, given: &Start) -> Option<Start> {
    let guide = || heuristic::guide_of(map, &[&given.given[..], &given.edges].concat());
    let layout =
        Layout::of_edges(map, &given.given).or_else(|| heuristic::guided(map, &guide(), &|| false))?;
    let edges = layout.edges();
    Some(Start {
        solution: Some(layout.solution()),
        cost: file.total(&file.stated_edges(&edges)),
        missing: given.missing,
        added: edges.iter().filter(|edge| given.given.binary_search(edge).is_err()).count(),
        given: given.given.clone(),
        edges,
    })
}

impl steiner::Ruled for Instance {
    fn file(&self) -> &Arc<steiner::Instance> {
        &self.file
    }

    fn edges_of(&self, solution: &[u8]) -> Option<Vec<EdgeId>> {
        Layout::decode(&self.map, solution).map(|layout| layout.edges())
    }

    fn start(&self) -> Option<&Start> {
        self.start.as_deref()
    }

    fn simplest_solution(&self) -> Option<search::Solution> {
        heuristic::simplest(&self.map).map(|layout| layout.solution())
    }

    fn admits(&self, edges: &[EdgeId]) -> bool {
        Layout::of_edges(&self.map, edges).is_some()
    }

    fn has_room(&self) -> bool {
        let map = &self.map;
        !map.is_feasible() || heuristic::simplest(map).or_else(|| heuristic::first(map, &|| false)).is_some()
    }

    fn bytes_to_start(&self) -> u64 {
        BYTES_PER_EDGE * self.map.edges().len() as u64
    }
}

/// It does no work until it is run.
struct Waiting {
    instance: Instance,
    seed: u64,
    begun: Option<Presolver>,
    /// They come before the root, unless another has made a draft of that.
    trees: Option<Trees>,
}

impl Waiting {
    fn begin(&mut self, stop: crate::Stop) -> Result<&mut Presolver, Failure> {
        let Self { instance, seed, begun, .. } = self;
        if let Some(presolver) = begun {
            return Ok(presolver);
        }
        let start = instance.start.as_ref().and_then(|start| Layout::of_edges(&instance.map, &start.edges));
        let program = instance.program()?;
        let start = start.and_then(|start| program.condensed(&start));
        let first = start.into_iter().chain(heuristic::first(program.map(), stop)).min_by_key(|own| own.cost);
        let first = first
            .ok_or_else(|| Failure("cost overflow: a plan costs 2^60 or more. Use a larger unit".into()))?;
        Ok(begun.insert(Presolver::new(program, first, *seed)))
    }
}

impl search::Presolver for Waiting {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        if let Some(trees) = self.trees.take() {
            self.begin(&|| context.interrupted())?.exchange(context);
            let slice;
            (self.trees, slice) = trees.run(&self.instance.map, threads, context)?;
            if !context.interrupted() {
                return Ok(slice);
            }
        }
        self.begin(&|| context.interrupted())?.run(threads, context)
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        if Trees::is_draft(draft) {
            self.begin(&|| true)?;
            let trees = self.trees.take().map(|own| own.follow(&self.instance.map, draft));
            return trees.transpose().map(|own| self.trees = own);
        }
        self.trees = None;
        self.begin(&|| true)?.follow(draft)
    }
}

impl search::Instance for Instance {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Layout::decode(&self.map, solution).map(|layout| layout.cost)
    }

    fn offset(&self) -> Cost {
        self.file.tolls().total().saturating_mul(10u64.saturating_pow(self.file.scale().places))
    }

    fn has_solution(&self) -> bool {
        self.map.is_feasible()
    }

    fn unrounded_cost_of(&self, solution: &[u8]) -> Option<Unrounded> {
        self.file.rounded_to()?;
        self.file.unrounded(&self.file.stated_edges(&steiner::Ruled::edges_of(self, solution)?))
    }

    fn presolver(&self, seed: u64) -> Box<dyn search::Presolver> {
        match self.has_solution() {
            true => {
                let trees = Trees::new(self.file.clone(), self.file.offset().saturating_sub(self.offset()));
                let trees = trees.filter(|_| self.map.has_trees());
                Box::new(Waiting { instance: self.clone(), seed, begun: None, trees })
            }
            false => Box::new(Presolved::Infeasible),
        }
    }

    fn runner(&self) -> search::tasks::Runner {
        crate::abroad::run_task
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn search::Plan>, Failure> {
        Ok(Arc::new(Plan::open(self.file.clone(), self.program()?, plan)?))
    }

    /// Its drafts are small beside the map, but for the plain solver's, which goes whole or not at all.
    fn without_proof(&self, _plan: &[u8]) -> Option<Vec<u8>> {
        None
    }

    fn certify_infeasible(&self) -> Result<Vec<u8>, Failure> {
        plan::preamble(&self.file, None)
    }
}
