//! A Steiner instance that is divided into areas where that pays, and is otherwise left to the plain solver.

use crate::bookmark::{Bookmark, Nested};
use crate::plan::{Made, Plan, Proved};
use crate::planner::{Limits, Planner};
use crate::showing::Showing;
use crate::task::run_task;
use crate::tuning::{
    FIRST_MARK, LEAST_SITES, LEAST_SITES_TO_CLUSTER, MANY_EDGES, MARK_EVERY, MOST_SHARE_OF_ONE_AREA,
    MOST_TOTAL_COST,
};
use rayon::{ThreadPool, ThreadPoolBuilder};
use search::tasks::Runner;
use search::{Context, Cost, Failure, Presolver, Slice, Unrounded};
use std::sync::Arc;
use std::time::Duration;
use steiner::Technique;

const LIMITS: Limits = Limits {
    most_share: MOST_SHARE_OF_ONE_AREA,
    first_mark: FIRST_MARK,
    mark_every: MARK_EVERY,
    most_sites: None,
    haste: 1,
};

#[derive(Clone)]
pub struct Divisible {
    whole: Arc<steiner::Instance>,
    is_forced: bool,
    limits: Limits,
    made: Made,
}

impl Divisible {
    /// With `GRIDWISE_TEST_AREAS` set, it is [forced](Self::forced).
    pub fn new(whole: Arc<steiner::Instance>) -> Self {
        if std::env::var_os("GRIDWISE_TEST_AREAS").is_some() {
            return Self::forced(whole);
        }
        Self { whole, is_forced: false, limits: LIMITS, made: Made::default() }
    }

    /// It is divided however small or lopsided it is, so that a test needs no country. A small one keeps all its borders.
    pub fn forced(whole: Arc<steiner::Instance>) -> Self {
        let most_sites = (whole.sites().groups.len() < LEAST_SITES_TO_CLUSTER).then_some(0);
        let limits = Limits { most_share: 1.0, most_sites, ..LIMITS };
        Self { whole, is_forced: true, limits, made: Made::default() }
    }

    /// A town is then treated as a country is: its areas merge up to so many sites, they run out of time,
    /// and bookmarks come between their attempts.
    pub fn in_miniature(whole: Arc<steiner::Instance>, most_sites: usize) -> Self {
        Self {
            whole,
            is_forced: true,
            made: Made::default(),
            limits: Limits {
                most_share: 1.0,
                most_sites: Some(most_sites),
                haste: 100,
                // What the first bookmark holds must not depend on how busy the machine is.
                first_mark: Duration::MAX,
                mark_every: Duration::ZERO,
            },
        }
    }

    pub fn is_worth_dividing(&self) -> bool {
        let (graph, sites, settings) = (self.whole.graph(), self.whole.sites(), self.whole.settings());
        let costs = graph.edges().iter().map(|edge| edge.cost).chain(sites.prizes.iter().map(|it| it.cost));
        let is_large = sites.groups.len() >= if graph.edges().len() < MANY_EDGES { LEAST_SITES } else { 1 };
        sites.roots.len() > 1
            && (self.is_forced || is_large)
            && (self.is_forced || settings.uses(Technique::Tiles) && settings.uses(Technique::Presolve))
            && costs.fold(0, Cost::saturating_add) < MOST_TOTAL_COST
    }
}

impl search::Instance for Divisible {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.whole.cost_of(solution)
    }

    fn offset(&self) -> Cost {
        self.whole.offset()
    }

    fn has_solution(&self) -> bool {
        self.whole.has_solution()
    }

    fn unrounded_cost_of(&self, solution: &[u8]) -> Option<Unrounded> {
        self.whole.unrounded_cost_of(solution)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        Box::new(Either { instance: self.clone(), seed, way: Way::Undecided, pool: None })
    }

    fn runner(&self) -> Runner {
        run_task
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn search::Plan>, Failure> {
        match Proved::decode(plan) {
            Some(proved) => Ok(Arc::new(Plan::open(self.whole.clone(), proved?, &self.made)?)),
            None => self.whole.open(plan),
        }
    }

    fn without_proof(&self, plan: &[u8]) -> Option<Vec<u8>> {
        match Proved::decode(plan) {
            Some(proved) => Some(Proved { records: Vec::new(), ..proved.ok()? }.encode()),
            None => self.whole.without_proof(plan),
        }
    }

    fn certify_infeasible(&self) -> Result<Vec<u8>, Failure> {
        self.whole.certify_infeasible()
    }
}

struct Either {
    instance: Divisible,
    seed: u64,
    way: Way,
    /// For the planner's own work between rounds.
    pool: Option<ThreadPool>,
}

enum Way {
    Undecided,
    /// Another planner's, which is taken up at the next run.
    Marked(Box<(Bookmark, Nested)>),
    Divided(Box<Planner>),
    Whole(Box<dyn Presolver>),
    /// Another planner has finished.
    Done(Vec<u8>),
}

impl Either {
    fn whole(&self) -> Way {
        Way::Whole(search::Instance::presolver(&*self.instance.whole, self.seed))
    }
}

impl Presolver for Either {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        if matches!(self.way, Way::Undecided) && !self.instance.is_worth_dividing() {
            self.way = self.whole();
        }
        match &mut self.way {
            Way::Whole(presolver) => return presolver.run(threads, context),
            Way::Done(plan) => return Ok(Slice::Done(search::Presolved::Plan(plan.clone()))),
            _ => {}
        }
        let pool = match self.pool.take().filter(|pool| pool.current_num_threads() == threads.max(1)) {
            Some(pool) => pool,
            None => ThreadPoolBuilder::new()
                .thread_name(|_| "planner".into())
                .num_threads(threads.max(1))
                .build()
                .map_err(Failure::of_thread)?,
        };
        let (whole, limits) = (self.instance.whole.clone(), self.instance.limits);
        let showing = || Showing::new(whole.clone(), self.instance.made.clone());
        let planner = match std::mem::replace(&mut self.way, Way::Undecided) {
            Way::Divided(planner) => Some(planner),
            Way::Marked(bookmark) => Some(Planner::resume(showing(), *bookmark, &pool, limits)?.into()),
            _ => {
                whole
                    .start()
                    .and_then(|start| start.solution.clone())
                    .into_iter()
                    .for_each(|it| context.offer(it));
                Planner::begin(showing(), context, &pool, limits)?.map(Box::new)
            }
        };
        if let Some(mut planner) = planner
            && let Some(slice) = planner.step(context, &pool)?
        {
            (self.way, self.pool) = (Way::Divided(planner), Some(pool));
            return Ok(slice);
        }
        self.way = self.whole();
        Ok(Slice::Paused)
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        if let Some(bookmark) = Bookmark::read(draft) {
            self.way = Way::Marked(bookmark?.into());
        } else if Proved::decode(draft).is_some() {
            self.way = Way::Done(draft.to_vec());
        } else if !matches!(self.way, Way::Whole(_)) {
            self.way = self.whole();
        }
        if let Way::Whole(presolver) = &mut self.way { presolver.follow(draft) } else { Ok(()) }
    }
}
