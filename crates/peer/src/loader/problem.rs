//! What the host asks of a problem, beside the search itself.

use api::Assurance;
use search::synthetic::Synthetic;
use search::{Instance, Solution};
use std::sync::Arc;
use steiner::{Ruled, Start};

/// A map that is divided into areas is never presolved whole, and its planner can be stopped at any time. So any peer that
/// can read it may plan it, with several threads and with helpers.
const READING_PER_PLANNING: u64 = 3;

/// Gives the problem again for as long as its solver is in use.
pub type Recall = Box<dyn Fn() -> Option<Arc<dyn Problem>> + Send>;

pub trait Problem: Send + Sync {
    fn solver(&self) -> Arc<dyn Instance>;

    fn downgrade(&self) -> Recall;

    /// What will stand behind the answer.
    fn assurance(&self, wanted: Assurance) -> Assurance;

    /// Whether release 0.2 could not have read the file.
    fn is_new_kind(&self) -> bool;

    /// Its numbers and its map, if it has any.
    fn file(&self) -> Option<&Arc<steiner::Instance>> {
        None
    }

    /// The given start, mended to be a solution.
    fn start(&self) -> Option<&Start> {
        None
    }

    /// One that takes no search at all.
    fn simplest_solution(&self) -> Option<Solution> {
        None
    }

    /// See [`Ruled::has_room`].
    fn has_room(&self) -> bool {
        true
    }

    /// By their places in the file. `None` unless the solution is valid, and costs what it says.
    fn edges(&self, _: &Solution) -> Option<Vec<u32>> {
        None
    }

    fn bytes_to_start(&self) -> u64 {
        0
    }

    fn bytes_to_plan(&self, _to_read: u64) -> u64 {
        self.bytes_to_start()
    }
}

fn is_divided(file: &Arc<steiner::Instance>) -> bool {
    areas::Divisible::new(file.clone()).is_worth_dividing()
}

/// A Steiner file with no rule.
pub struct Plain(pub Arc<steiner::Instance>);

impl Problem for Plain {
    fn solver(&self) -> Arc<dyn Instance> {
        Arc::new(areas::Divisible::new(self.0.clone()))
    }

    fn downgrade(&self) -> Recall {
        let file = Arc::downgrade(&self.0);
        Box::new(move || Some(Arc::new(Self(file.upgrade()?))))
    }

    fn assurance(&self, wanted: Assurance) -> Assurance {
        wanted
    }

    fn is_new_kind(&self) -> bool {
        self.0.is_new_kind()
    }

    fn file(&self) -> Option<&Arc<steiner::Instance>> {
        Some(&self.0)
    }

    fn start(&self) -> Option<&Start> {
        self.0.start()
    }

    fn simplest_solution(&self) -> Option<Solution> {
        self.0.simplest_solution()
    }

    fn edges(&self, solution: &Solution) -> Option<Vec<u32>> {
        self.0.edges_if_valid(solution)
    }

    fn bytes_to_start(&self) -> u64 {
        self.0.bytes_to_start()
    }

    fn bytes_to_plan(&self, to_read: u64) -> u64 {
        if is_divided(&self.0) { to_read / READING_PER_PLANNING } else { self.bytes_to_start() }
    }
}

pub struct WithRule {
    pub ruled: Arc<dyn Ruled>,
    pub divides: bool,
}

impl Problem for WithRule {
    fn solver(&self) -> Arc<dyn Instance> {
        self.ruled.clone()
    }

    fn downgrade(&self) -> Recall {
        let (ruled, divides) = (Arc::downgrade(&self.ruled), self.divides);
        Box::new(move || Some(Arc::new(Self { ruled: ruled.upgrade()?, divides })))
    }

    fn assurance(&self, wanted: Assurance) -> Assurance {
        if wanted == Assurance::Plain { Assurance::Verify } else { wanted }
    }

    fn is_new_kind(&self) -> bool {
        true
    }

    fn file(&self) -> Option<&Arc<steiner::Instance>> {
        Some(self.ruled.file())
    }

    fn start(&self) -> Option<&Start> {
        self.ruled.start()
    }

    fn simplest_solution(&self) -> Option<Solution> {
        self.ruled.simplest_solution()
    }

    fn has_room(&self) -> bool {
        self.ruled.has_room()
    }

    fn edges(&self, solution: &Solution) -> Option<Vec<u32>> {
        (self.ruled.cost_of(&solution.bytes)? == solution.cost).then_some(())?;
        self.ruled.edges_of(&solution.bytes)
    }

    fn bytes_to_start(&self) -> u64 {
        self.ruled.file().bytes_to_start() + self.ruled.bytes_to_start()
    }

    fn bytes_to_plan(&self, to_read: u64) -> u64 {
        let is_divided = self.divides && is_divided(self.ruled.file());
        if is_divided { to_read / READING_PER_PLANNING } else { self.bytes_to_start() }
    }
}

impl Problem for Synthetic {
    fn solver(&self) -> Arc<dyn Instance> {
        Arc::new(*self)
    }

    fn downgrade(&self) -> Recall {
        let tree = *self;
        Box::new(move || Some(Arc::new(tree)))
    }

    /// It has no steps to check.
    fn assurance(&self, _: Assurance) -> Assurance {
        Assurance::Plain
    }

    fn is_new_kind(&self) -> bool {
        self.tiles > 0
    }
}
