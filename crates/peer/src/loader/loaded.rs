//! A file that has been read, whichever problem it states, and its answers.

use super::problem::{Problem, Recall};
use super::registry;
use super::units::{Units, json_number};
use api::{Answer, Assurance, Decimal, Rounded, Start, Status};
use rayon::prelude::*;
use search::{Failure, Instance, Solution};
use std::sync::Arc;
use steiner::format::Amount;
use steiner::{Settings, StatedEdge};

/// Fewer are listed on the caller's own.
const EDGES_FOR_A_THREAD: usize = 1 << 18;

#[derive(Clone)]
pub struct Loaded {
    pub(super) problem: Arc<dyn Problem>,
}

/// It keeps no file in memory.
pub struct WeakLoaded(Recall);

impl WeakLoaded {
    pub fn upgrade(&self) -> Option<Loaded> {
        self.0().map(|problem| Loaded { problem })
    }
}

impl Loaded {
    /// A failure names the line and the fault.
    pub fn parse(file: &[u8], settings: Settings) -> Result<Self, Failure> {
        let loaded = Self::parse_accepted(file, settings)?;
        loaded.ensure_solvable(&maps::Forced::of(file)).map(|()| loaded)
    }

    /// For a new job. `forced` is of its file.
    pub fn ensure_solvable(&self, forced: &maps::Forced) -> Result<(), Failure> {
        self.ensure_whole()?;
        self.file().map_or(Ok(()), |file| forced.ensure_tied(file)).map_err(|why| Failure(why.to_string()))
    }

    /// For a job's file. What an earlier release has accepted stays readable.
    pub fn parse_accepted(file: &[u8], settings: Settings) -> Result<Self, Failure> {
        Self::parse_without_copy(file, settings, None)
    }

    pub fn parse_without_copy(
        file: &[u8],
        settings: Settings,
        again: Option<steiner::Text>,
    ) -> Result<Self, Failure> {
        registry::parse(file, settings, again).map(|problem| Self { problem })
    }

    pub fn downgrade(&self) -> WeakLoaded {
        WeakLoaded(self.problem.downgrade())
    }

    /// Its numbers and its map. As a problem it may lack the file's rule. `None` for a synthetic tree.
    pub fn file(&self) -> Option<&Arc<steiner::Instance>> {
        self.problem.file()
    }

    pub fn into_file(self) -> Option<Arc<steiner::Instance>> {
        self.file().cloned()
    }

    /// For the edges of a job's trees, and not to be solved.
    pub fn parse_for_trees(file: &[u8], settings: Settings) -> Result<Self, Failure> {
        registry::parse_for_trees(file, settings).map(|problem| Self { problem })
    }

    /// See [`steiner::Instance::read`].
    pub fn read(file: &[u8]) -> Result<Self, Failure> {
        let loaded = Self { problem: registry::read(file)? };
        loaded.ensure_whole().map(|()| loaded)
    }

    pub fn ensure_whole(&self) -> Result<(), Failure> {
        let Some(instance) = self.file() else { return Ok(()) };
        instance.ensure_whole().map_err(|error| Failure(error.to_string()))
    }

    pub fn instance(&self) -> Arc<dyn Instance> {
        self.problem.solver()
    }

    /// What will stand behind the answer.
    pub fn assurance(&self, wanted: Assurance) -> Assurance {
        self.problem.assurance(wanted)
    }

    pub fn name(&self) -> Option<&str> {
        self.file().map_or(Some("synthetic"), |instance| instance.name())
    }

    /// It is not among a job's settings: they go into its id, which must be the same in every release.
    pub fn hash(&self) -> Option<String> {
        Some(self.file()?.hash().into())
    }

    /// The memory that a worker takes before it can first be stopped.
    pub fn bytes_to_start(&self) -> u64 {
        self.problem.bytes_to_start()
    }

    /// The same for the planner of a fleet, where the map is divided into areas and never presolved whole.
    pub fn bytes_to_plan(&self, to_read: u64) -> u64 {
        self.problem.bytes_to_plan(to_read)
    }

    pub fn units(&self) -> Units {
        Units { places: self.file().map_or(0, |file| file.scale().places), offset: self.instance().offset() }
    }

    /// How many decimals were kept, if any cost had more.
    pub fn rounded_to(&self) -> Option<u32> {
        self.file()?.rounded_to()
    }

    /// `file` is what this was parsed from.
    pub fn atlas(&self, file: &[u8]) -> Result<maps::Atlas, Failure> {
        let instance = self.file().ok_or_else(|| Failure("a synthetic tree has no map".into()))?;
        maps::ensure_legend_fits(file, instance).map_err(|fault| Failure(fault.to_string()))?;
        Ok(maps::Atlas::new(file, instance.clone()))
    }

    pub fn start(&self) -> Option<Start> {
        let (instance, start) = self.file().zip(self.problem.start())?;
        Some(Start {
            cost: json_number(start.cost.clone().less(instance.tolls().total())),
            missing_edges: start.missing,
            added_edges: start.added,
        })
    }

    pub fn solution_of_start(&self) -> Option<Solution> {
        self.problem.start()?.solution.clone()
    }

    /// For a run that is stopped before it has found any.
    pub fn simplest_solution(&self) -> Option<Solution> {
        self.problem.simplest_solution()
    }

    pub fn edges_of_start(&self) -> Option<Vec<api::Edge>> {
        let (instance, start) = self.file().zip(self.problem.start())?;
        Some(shown_edges(instance, instance.stated_edges(&start.edges)))
    }

    /// `None` unless the solution is valid, and costs what it says.
    pub fn stated_edges(&self, solution: &Solution) -> Option<Vec<StatedEdge>> {
        Some(self.file()?.stated_edges(&self.edge_numbers(solution)?))
    }

    /// The same by their places in the file.
    pub fn edge_numbers(&self, solution: &Solution) -> Option<Vec<u32>> {
        self.problem.edges(solution)
    }

    /// A fleet tells which of two trees is cheaper by a number of fixed length.
    pub fn check_for_fleet(&self) -> Result<(), Failure> {
        let most = steiner::Instance::MOST_DROPPED_DECIMALS;
        match self.file() {
            Some(instance) if instance.dropped_decimals() > most => Err(Failure(format!(
                "a fleet cannot round away more than {most} decimals: shorten the file's finest costs, or use `solve`"
            ))),
            _ => Ok(()),
        }
    }

    /// Gives an answer its tree, in the file's own numbers. After rounding, that decides its cost, its gap and
    /// whether it is optimal (rule 12). `None` unless the solution is valid, and costs what it says.
    pub fn with_tree(&self, mut answer: Answer, solution: &Solution) -> Option<Answer> {
        let Some(instance) = self.file() else {
            let is_valid = self.instance().cost_of(&solution.bytes) == Some(solution.cost);
            return is_valid.then(|| Answer { edges: Some(Vec::new()), ..answer });
        };
        let edges = self.stated_edges(solution)?;
        if let Some(decimals) = instance.rounded_to() {
            let cost = shown_cost(instance, &edges);
            let bound = Amount::parse(answer.lower_bound.as_ref()?.as_str())?;
            if answer.status == Status::Optimal && cost != bound {
                answer.status = Status::OptimalRounded;
            }
            answer.rounded =
                Some(Rounded { decimals, cost: answer.cost.replace(json_number(&cost)), tree: None });
            answer.gap = Some(cost.share_above(&bound));
        }
        Some(Answer { edges: Some(shown_edges(instance, edges)), ..answer })
    }
}

fn shown_cost(instance: &steiner::Instance, stated: &[(u32, u32, Amount)]) -> Amount {
    instance.total(stated).less(instance.tolls().total())
}

pub(crate) fn shown_edges(instance: &steiner::Instance, stated: Vec<(u32, u32, Amount)>) -> Vec<api::Edge> {
    let edges =
        stated.into_par_iter().with_min_len(EDGES_FOR_A_THREAD).map(|edge| instance.tolls().net(edge));
    edges.map(|(from, to, cost)| (from, to, json_number(cost))).collect()
}

/// Gives an answer its start's cost if it has no better tree, and says whether it did. Its edges must then follow.
///
/// That happens before the first worker has begun, and where a tree is better only after rounding. The start is
/// stored with the file, so it is as safe as the job.
pub fn fall_back_on_start(answer: &mut Answer) -> bool {
    let amount = |cost: Option<&Decimal>| Amount::parse(cost?.as_str());
    let Some(start) = amount(answer.start.as_ref().map(|start| &start.cost)) else { return false };
    if amount(answer.cost.as_ref()).is_some_and(|cost| cost <= start) {
        return false;
    }
    let bound = amount(answer.lower_bound.as_ref());
    match answer.status {
        Status::Queued => answer.status = Status::Running,
        Status::OptimalRounded if bound.as_ref() == Some(&start) => answer.status = Status::Optimal,
        _ => {}
    }
    (answer.cost, answer.gap) = (Some(json_number(&start)), bound.map(|bound| start.share_above(&bound)));
    true
}

/// In whole millionths, and never more than was asked for. A gap of nothing asks for the proof.
pub fn gap_ppm(gap: f64) -> Option<u32> {
    // The product itself may fall just short of a whole number.
    let nearest = (gap * 1e6).round();
    Some(nearest as u32 - u32::from(nearest / 1e6 > gap)).filter(|&ppm| ppm > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_shows_its_start_is_not_queued() {
        let start = Some(api::Start { cost: json_number(9), missing_edges: 0, added_edges: 0 });
        let mut answer = Answer { status: Status::Queued, start, ..Answer::default() };
        assert!(fall_back_on_start(&mut answer));
        assert_eq!((answer.status, answer.cost), (Status::Running, Some(json_number(9))));
    }

    #[test]
    fn a_gap_is_never_rounded_up_and_a_whole_millionth_is_kept() {
        assert_eq!([0.0, 0.0000006, 0.0000019, 1.0].map(gap_ppm), [None, None, Some(1), Some(1_000_000)]);
        assert!((1..=20_000).all(|ppm| gap_ppm(format!("{ppm}e-6").parse().unwrap()) == Some(ppm)));
    }
}
