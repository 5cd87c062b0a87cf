//! What the fleet is asked to solve, and the truth about it.

mod census;
#[cfg(test)]
mod plans;
pub(crate) mod reference;
mod slices;
mod table;
mod watched;

pub(crate) use slices::run_task;
pub(crate) use watched::{Meter, WatchedPart, unrounded};

use crate::dice::Dice;
use local::Outcome;
use oracle::Case;
use protocol::{Bytes, Loader};
use search::synthetic::Synthetic;
use search::{Cost, Failure, Instance, Problem, Solution};
use slices::Pacing;
use std::sync::Arc;
use steiner::{Assurance, Settings, Technique};
use table::Tables;
use watched::WatchedInstance;

/// A Steiner instance with a larger tree is drawn again, to keep seeds cheap.
const MOST_STEINER_NODES: u64 = 300;

/// With no bound, a search may try every set of vertices. Past this many nodes its clients give up.
const MOST_NODES_WITHOUT_BOUND: u64 = 100_000;

/// One instance, with its answer from a source that shares no code with the solver.
#[derive(Clone)]
pub(crate) struct Subject {
    pub file: Bytes,
    /// `None` if it is infeasible.
    pub optimum: Option<Cost>,
    /// About how many nodes one thread needs.
    pub nodes: u64,
    pub worker_memory: protocol::Mib,
    /// Its solutions then have a second cost, [`unrounded`].
    pub is_rounded: bool,
    presolve: Pacing,
    instance: Arc<dyn Instance>,
    kind: Kind,
}

#[derive(Clone)]
enum Kind {
    Steiner(Case, Arc<steiner::Instance>, Settings),
    /// The instance prices its own solutions.
    Plain,
    /// Subtrees of up to `grain` nodes are skipped through in one step.
    Synthetic {
        tree: Synthetic,
        grain: u64,
    },
}

impl Subject {
    pub fn steiner(dice: &mut Dice) -> Self {
        Self::steiner_with(weak_settings, dice)
    }

    /// A Steiner instance with a tree that is worth sharing.
    #[cfg(test)]
    pub fn searched(assurance: Assurance, dice: &mut Dice) -> Self {
        let draw = || Self::steiner_with(|dice| weak_settings(dice).with_assurance(assurance), dice);
        std::iter::repeat_with(draw).find(|subject| subject.nodes >= 20).expect("the draws never end")
    }

    /// The gaps in the proof of such an instance.
    #[cfg(test)]
    pub fn gaps(dice: &mut Dice) -> Self {
        let whole = Self::searched(Assurance::Certify, dice);
        Self {
            instance: reference::gaps(&*whole.instance, dice).in_place_of(whole.instance.clone()),
            ..whole
        }
    }

    fn steiner_with(settings: impl Fn(&mut Dice) -> Settings, dice: &mut Dice) -> Self {
        loop {
            let case =
                dice.pick(&[Case::tied, Case::tied, Case::tied, Case::small, Case::sparse])(dice.number());
            let file = case.stp().into_bytes();
            let settings = settings(dice);
            let solver = steiner::Instance::parse(&file, settings).expect("the oracle's files load");
            let solver = Arc::new(solver);
            if let Some(nodes) = reference::tree_size(&*solver, MOST_STEINER_NODES) {
                let (optimum, instance) = (case.optimum(), solver.clone());
                return Self {
                    file: file.into(),
                    worker_memory: 0,
                    is_rounded: false,
                    presolve: Pacing::AtOnce,
                    optimum,
                    nodes,
                    instance,
                    kind: Kind::Steiner(case, solver, settings),
                };
            }
        }
    }

    /// A map that a fleet divides into tiles. Its optimum is what one thread finds without listing any components.
    #[cfg(test)]
    pub fn map(dice: &mut Dice) -> Self {
        let case = Case::map(dice.number());
        let parse = |settings| {
            steiner::Instance::parse(case.stp().as_bytes(), settings).expect("the oracle's files load")
        };
        let unlisted = parse(Settings::default().without([Technique::Components, Technique::VirtualEdges]));
        let alone =
            Self::solved_alone(case.stp().into_bytes(), Arc::new(unlisted)).expect("a map is connected");
        let settings = Settings::default().with_assurance(dice.pick(&[Assurance::Plain, Assurance::Verify]));
        // Any slice has the solver divide small maps too. This one is too long for any other draft.
        let solver = Arc::new(parse(settings).with_slice(1 << 40));
        Self { instance: solver.clone(), kind: Kind::Steiner(case, solver, settings), ..alone }
    }

    pub fn tables(dice: &mut Dice) -> Self {
        let (seed, parts, variables) = (dice.number(), dice.pick(&[1, 1, 2, 3]), dice.within(3..=7) as u32);
        let tables = Tables::new(seed, parts, variables);
        Self {
            file: format!("TABLES seed={seed} parts={parts} variables={variables}").into_bytes().into(),
            worker_memory: 0,
            is_rounded: false,
            presolve: Pacing::AtOnce,
            optimum: Some(tables.optimum()),
            nodes: reference::tree_size(&tables, u64::MAX).unwrap_or(1),
            instance: Arc::new(tables),
            kind: Kind::Plain,
        }
    }

    /// For measurements. Its optimum and its size are what one thread finds, so they check only the fleet.
    pub fn solved_alone(file: Vec<u8>, instance: Arc<dyn Instance>) -> Result<Self, Failure> {
        let Outcome::Optimal { best, nodes } = local::solve(instance.clone(), &Default::default())? else {
            return Err(Failure("it has no solution".into()));
        };
        let (file, optimum) = (file.into(), Some(best.cost));
        Ok(Self {
            file,
            worker_memory: 0,
            is_rounded: false,
            presolve: Pacing::AtOnce,
            optimum,
            nodes,
            instance,
            kind: Kind::Plain,
        })
    }

    pub fn synthetic(tree: Synthetic, grain: u64, file_bytes: usize) -> Self {
        let mut file = tree.to_string().into_bytes();
        file.resize(file.len().max(file_bytes), b'#');
        Self {
            file: file.into(),
            worker_memory: 0,
            is_rounded: false,
            presolve: Pacing::AtOnce,
            optimum: Some(Synthetic::OPTIMUM),
            nodes: tree.nodes,
            instance: Arc::new(tree),
            kind: Kind::Synthetic { tree, grain },
        }
    }

    /// A tree of so many nodes, of which no two presolves make the same plan.
    #[cfg(test)]
    pub fn with_rival_plans(nodes: u64) -> Self {
        let tree = Synthetic::new(nodes, 2);
        Self { instance: Arc::new(plans::Seeded(tree)), kind: Kind::Plain, ..Self::synthetic(tree, 1, 0) }
    }

    /// Has presolve take so many steps, with a draft after each `slice` of them. The real solver makes its own drafts.
    pub fn slow_presolve(&mut self, steps: u32, slice: u32) {
        if self.tiles() > 0 {
            return;
        }
        let is_real = matches!(self.kind, Kind::Steiner(..));
        self.presolve = if is_real {
            Pacing::Stepwise { stride: slices::count_steps(&*self.instance).div_ceil(steps) }
        } else {
            Pacing::Delayed { steps, slice, rise: 0, is_parallel: false, padding: 0 }
        };
    }

    /// A presolve of so many steps and no draft, each of which raises the lower bound by 1.
    #[cfg(test)]
    pub fn with_rising_bound(self, steps: u32) -> Self {
        Self {
            presolve: Pacing::Delayed { steps, slice: steps, rise: 1, is_parallel: false, padding: 0 },
            ..self
        }
    }

    /// A presolve of so many steps, which all its threads share, with a draft after each `slice` of them.
    #[cfg(test)]
    pub fn with_parallel_presolve(self, steps: u32, slice: u32) -> Self {
        Self { presolve: Pacing::Delayed { steps, slice, rise: 0, is_parallel: true, padding: 0 }, ..self }
    }

    #[cfg(test)]
    pub fn with_drafts_of(mut self, bytes: usize) -> Self {
        if let Pacing::Delayed { padding, .. } = &mut self.presolve {
            *padding = bytes;
        }
        self
    }

    /// For a synthetic tree: presolve finds the optimum, as it does on most maps.
    #[cfg(test)]
    pub fn without_parts(self) -> Self {
        let Kind::Synthetic { tree, .. } = self.kind else { return self };
        let instance = Arc::new(plans::SolvedByPresolve(tree));
        Self { instance, kind: Kind::Plain, ..self }
    }

    /// Its file ends in bytes that do not repeat. They are the same for all subjects, as a variant's mostly are.
    pub fn with_ballast(self, bytes: usize) -> Self {
        let ballast = (0..).flat_map(|word| search::mix(word).to_le_bytes()).take(bytes);
        Self { file: self.file.iter().copied().chain(ballast).collect(), ..self }
    }

    /// Each takes as long as a node.
    pub fn presolve_steps(&self) -> u64 {
        if let Pacing::Delayed { steps, .. } = self.presolve { steps.into() } else { self.tiles() }
    }

    /// Only a synthetic tree can be given any.
    pub fn with_tiles(self, tiles: u64, rounds: u64) -> Self {
        let Kind::Synthetic { tree, grain } = self.kind else { return self };
        Self::synthetic(Synthetic { tiles, rounds, ..tree }, grain, self.file.len())
    }

    /// In all its rounds.
    fn tiles(&self) -> u64 {
        if let Kind::Synthetic { tree, .. } = self.kind { tree.tiles * tree.rounds } else { 0 }
    }

    /// Lets workers skip through a synthetic tree's subtrees of up to so many nodes.
    pub fn skip_up_to(&mut self, nodes: u64) {
        if let Kind::Synthetic { tree, grain } = &mut self.kind {
            // The tree's luck is by the step, so a step must be short of the stretch between two improvements.
            *grain = nodes.min(tree.nodes / (4 * tree.improvements + 1)).max(1);
        }
    }

    /// A fleet's tree can be larger than the one searched alone, unless it is synthetic.
    pub fn tree_size(&self, nodes_in_ledger: u64) -> u64 {
        if self.has_known_size() { self.nodes } else { self.nodes.max(nodes_in_ledger) }
    }

    pub fn has_known_size(&self) -> bool {
        matches!(self.kind, Kind::Synthetic { .. })
    }

    /// Every other job must reach its proof, however large its tree grows.
    pub fn is_hopeless(&self, nodes_in_ledger: u64) -> bool {
        let bounds = [
            Technique::DualAscent,
            Technique::FlowBound,
            Technique::ParentBound,
            Technique::StarBound,
            Technique::CoverBound,
            Technique::CutLp,
        ];
        matches!(&self.kind, Kind::Steiner(.., settings) if !bounds.iter().any(|&bound| settings.uses(bound)))
            && nodes_in_ledger > MOST_NODES_WITHOUT_BOUND
    }

    /// What a solution really costs. For a Steiner tree the oracle says so.
    pub fn price(&self, solution: &Solution) -> Result<Cost, String> {
        let Kind::Steiner(case, solver, _) = &self.kind else {
            return self.instance.cost_of(&solution.bytes).ok_or_else(|| "it is no solution".into());
        };
        let in_oracle_units =
            |(from, to, cost)| Some((from, to, case.parse_cost(&solver.format_cost(cost))?));
        let edges = solver
            .edges_of(&solution.bytes)
            .and_then(|edges| edges.into_iter().map(in_oracle_units).collect());
        case.check_tree(&edges.unwrap_or_else(|| vec![(0, 0, 0)]))
    }

    /// The solver drops decimals that no cost uses, and the oracle does not.
    pub fn in_true_units(&self, cost: Cost) -> Cost {
        let Kind::Steiner(case, solver, _) = &self.kind else { return cost };
        case.parse_cost(&solver.format_cost(cost)).unwrap_or(Cost::MAX)
    }
}

/// Mostly few techniques and no heuristics: a strong solver closes these instances at the root.
pub(crate) fn weak_settings(dice: &mut Dice) -> Settings {
    let chance = dice.pick(&[0, 0, 15, 30, 50, 90]);
    let heuristics = dice.percent(10);
    let assurance = if dice.percent(5) { Assurance::Verify } else { Assurance::Plain };
    let mut is_on = |technique| match technique {
        Technique::Heuristics => heuristics,
        Technique::DualAscent | Technique::Split => dice.percent(60),
        _ => dice.percent(chance),
    };
    Settings::default()
        .without(Technique::ALL.iter().copied().filter(|&technique| !is_on(technique)))
        .with_assurance(assurance)
}

/// Every subject of a run. All peers load from it, so an instance is parsed once and not once a boot.
pub(crate) struct Library {
    pub subjects: Vec<Subject>,
    pub meter: Arc<Meter>,
    instances: Vec<Arc<WatchedInstance>>,
}

impl Library {
    pub fn new(subjects: Vec<Subject>) -> Self {
        let meter = Arc::new(Meter::default());
        let watch = |subject: &Subject| {
            let synthetic =
                if let Kind::Synthetic { tree, grain } = subject.kind { Some((tree, grain)) } else { None };
            let instance = match (&subject.kind, subject.presolve) {
                (&Kind::Steiner(.., settings), Pacing::Stepwise { .. }) => {
                    let solver = steiner::Instance::parse(&subject.file, settings);
                    Arc::new(solver.expect("it has loaded before").with_slice(1))
                }
                _ => subject.instance.clone(),
            };
            Arc::new(WatchedInstance::new(
                instance,
                synthetic,
                subject.is_rounded,
                subject.presolve,
                meter.clone(),
            ))
        };
        let mut instances: Vec<Arc<WatchedInstance>> = Vec::new();
        for subject in &subjects {
            // A job that resumes another has a clone of its subject, and searches the very same tree.
            let original = subjects.iter().position(|other| Arc::ptr_eq(&other.instance, &subject.instance));
            let shared = original.and_then(|index| instances.get(index).cloned());
            instances.push(shared.unwrap_or_else(|| watch(subject)));
        }
        Self { instances, subjects, meter }
    }

    /// What was searched before now no longer counts as repeated if it is searched once more.
    pub fn excuse_repeats(&self) {
        self.instances.iter().for_each(|instance| instance.excuse_repeats());
    }

    pub fn is_searched(&self, subject: usize) -> bool {
        self.instances[subject].is_searched()
    }

    /// What is known about a problem that a peer opened for this subject.
    pub fn part(&self, subject: usize, problem: &Arc<dyn Problem>) -> Option<Arc<WatchedPart>> {
        self.instances[subject].part(problem)
    }
}

/// A job's settings are the number of its subject.
impl Loader for Library {
    fn load(
        &self,
        file: &[u8],
        settings: &str,
        _: protocol::Needs,
    ) -> Result<Option<Arc<dyn Instance>>, Failure> {
        let is_intact =
            |&subject: &usize| self.subjects.get(subject).is_some_and(|known| *known.file == *file);
        let subject = settings.parse().ok().filter(is_intact);
        let subject = subject.ok_or_else(|| Failure("a damaged file was loaded".into()))?;
        Ok(Some(self.instances[subject].clone()))
    }
}
