//! The provers that are at work on one snapshot of a piece, and what each has measured. It makes no choice.

use super::forecasts::LastRace;
use super::held::Held;
use super::leader::{self, Estimate};
use super::pace::Pace;
use super::prover::Prover;
use super::search::Search;
use super::showing::Showing;
use super::weighting::Weighting;
use crate::bound::dual_ascent::dual_ascent;
use crate::branch::Engine;
use crate::evidence::{Notes, Trail};
use crate::exact::{AllSubsets, Subsets, Treewidth};
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lp::threads_for;
use crate::method::{Gap, Method, Pruning, Turn};
use crate::part::{Part, Size};
use crate::separator::Regions;
use crate::tuning::{
    ASCENT_WORK_PER_EDGE, HEAVY_PROGRAM_WORK, MOST_LAG, SLICE_WORK, TRAILING_UNBEGUN, TURN_SHARE,
    UNFINISHED_ROOT_FACTOR, UNPAID_RATIO,
};
use crate::virtual_edges::VirtualEdges;
use search::{Context, Cost};
use std::sync::Arc;

pub(super) enum State {
    Waiting { forecast: f64 },
    Program(Box<dyn Method>),
    Search(Box<Search>),
    Out { work: u64 },
}

impl State {
    fn start(prover: Prover, part: &Arc<Part>, notes: Notes) -> Self {
        let part = part.clone();
        match prover {
            Prover::AllSubsets => Self::Program(Box::new(AllSubsets::new(part))),
            Prover::Subsets => Self::Program(Box::new(Subsets::new(part))),
            Prover::Treewidth => Self::Program(Box::new(Treewidth::new(part))),
            Prover::VirtualEdges => Self::Program(Box::new(VirtualEdges::new(part))),
            Prover::Regions => {
                Regions::new(part).map_or(Self::Out { work: 0 }, |own| Self::Program(Box::new(own)))
            }
            Prover::Search(engine) => Self::Search(Box::new(Search::new(engine, part, notes))),
        }
    }

    fn method(&self) -> Option<&dyn Method> {
        match self {
            Self::Program(program) => Some(&**program),
            Self::Search(search) => Some(&**search),
            Self::Waiting { .. } | Self::Out { .. } => None,
        }
    }
}

pub(super) struct Race {
    part: Arc<Part>,
    pub size: Size,
    held: Held,
    /// In the order of [`Prover::ALL`].
    states: [State; Prover::ALL.len()],
    paces: [Pace; Prover::ALL.len()],
    weighting: Weighting,
    showing: Showing,
    last: LastRace,
    wants_notes: bool,
    has_ascended: bool,
}

impl Race {
    /// No tree costs less than `bound`.
    pub fn new(part: Part, bound: Cost, last: LastRace, wants_notes: bool) -> Self {
        let size = Size::of(&part.graph);
        Self {
            size,
            held: Held::new(&part, bound),
            states: Prover::ALL
                .map(|prover| State::Waiting { forecast: last.forecast(prover, size, part.settings) }),
            paces: Default::default(),
            weighting: Weighting::new(),
            showing: Showing::default(),
            part: Arc::new(part),
            last,
            wants_notes,
            has_ascended: bound > 0,
        }
    }

    pub fn graph(&self) -> &Graph {
        self.part.graph()
    }

    pub fn tree(&self) -> Tree {
        Tree::new(self.graph(), self.part.edges_of(&self.held.best().bytes))
    }

    pub fn gap(&self) -> Gap {
        self.held.gap()
    }

    pub fn offer(&mut self, tree: &Tree) {
        self.part.offer(&tree.vertices(self.part.graph()), &mut self.held.context(&|| false));
    }

    /// From now on, only trees that cost less than this are wanted.
    pub fn lower_cutoff(&mut self, cutoff: Cost) {
        self.held.lower_cutoff(cutoff);
    }

    /// The work that ending it would throw away.
    pub fn work(&self) -> u64 {
        self.methods().map(Method::work).sum()
    }

    pub fn work_of(&self, prover: Prover) -> u64 {
        self.states[prover.index()].method().map_or(0, Method::work)
    }

    /// Whether a dynamic program may hold much memory by now. Such a race should end before another's goes on.
    pub fn is_heavy(&self) -> bool {
        self.states
            .iter()
            .any(|state| matches!(state, State::Program(own) if own.work() > HEAVY_PROGRAM_WORK))
    }

    /// The one that rules out most.
    pub fn pruning(&self) -> Option<&Pruning> {
        self.methods().filter_map(|method| method.pruning()).max_by(|a, b| a.share.total_cmp(&b.share))
    }

    /// The work that a prover has left.
    pub fn forecast(&self, prover: Prover) -> f64 {
        let state = &self.states[prover.index()];
        let Some(method) = state.method() else {
            return if let State::Waiting { forecast } = *state { forecast } else { f64::INFINITY };
        };
        let lags = !matches!(state, State::Search(search) if search.will_catch_up);
        let (gap, shortfall) = (self.gap(), self.shortfall(prover).filter(|_| lags).unwrap_or(0));
        let lag = (1.0 + shortfall as f64 / (gap.cutoff - gap.bound).max(1) as f64).min(MOST_LAG);
        // One that is always nearly done must not keep the others waiting.
        (lag * method.forecast(gap)).max(method.work() as f64 / 2.0).min(f64::MAX)
    }

    /// Whether it may run, and has not in this race or the last.
    pub fn is_untried(&self, prover: Prover) -> bool {
        matches!(self.states[prover.index()], State::Waiting { forecast } if forecast.is_finite())
            && self.last.forecasts[prover.index()].is_none()
    }

    /// The time of a unit of its work, against one thread's.
    pub fn pace(&self, prover: Prover) -> f64 {
        self.paces[prover.index()].factor()
    }

    /// `None` unless it is a search that has begun.
    pub fn estimate(&self, prover: Prover) -> Option<Estimate> {
        let State::Search(search) = &self.states[prover.index()] else { return None };
        Some(search.estimate(self.gap()))
    }

    /// The bound to search with, if the race must end now.
    pub fn leader(&self) -> Option<Engine> {
        let (gap, edges) = (self.gap(), self.graph().edges().len());
        let may_start = |engine| matches!(self.states[Prover::Search(engine).index()], State::Waiting { forecast } if forecast.is_finite());
        // A search that has yet to start can be expected to reach the best bound that is known.
        let known_gap =
            if Engine::ALL.into_iter().any(may_start) { gap.cutoff - gap.bound } else { Cost::MAX };
        let estimates: Vec<_> = self.estimates().collect();
        leader::best(&estimates, known_gap.max(1) as f64, ASCENT_WORK_PER_EDGE * edges as f64)
    }

    /// The search with the cut LP, if it has begun.
    pub fn cuts(&self) -> Option<&Search> {
        match &self.states[Prover::Search(Engine::Cuts).index()] {
            State::Search(search) => Some(search),
            _ => None,
        }
    }

    pub fn save_root(&self) -> Option<Vec<u8>> {
        self.cuts()?.save_root()
    }

    /// That search, with the cutoff for which to pause its root.
    pub fn cuts_to_pause(&mut self) -> Option<(&mut Search, Cost)> {
        let State::Search(search) = &mut self.states[Prover::Search(Engine::Cuts).index()] else {
            return None;
        };
        Some((search, self.held.gap().cutoff))
    }

    /// What the next race should know.
    pub fn summary(&self) -> LastRace {
        let (size, leader) = (self.size, self.leader());
        let least_gap = self.estimates().map(|own| own.gap).fold(f64::MAX, f64::min);
        let forecast = |prover: Prover| match &self.states[prover.index()] {
            State::Waiting { forecast } => self.last.forecasts[prover.index()].and(Some(*forecast)),
            State::Program(_) => Some(self.forecast(prover)),
            State::Search(search) => Some(match search.estimate(self.gap()) {
                // The roots of the leader and of the strongest are the first things to do again.
                own if Some(own.engine) == leader || own.gap <= least_gap => {
                    UNFINISHED_ROOT_FACTOR * search.root_work() as f64
                }
                _ => TRAILING_UNBEGUN * self.forecast(prover),
            }),
            State::Out { work } => {
                Some(UNPAID_RATIO as f64 * (*work as f64 + prover.guess(size, self.part.settings)))
            }
        };
        let shortfalls = Prover::ALL.map(|prover| self.shortfall(prover));
        LastRace { edges: size.edges, forecasts: Prover::ALL.map(forecast), shortfalls }
    }

    /// Gives a prover a turn. Returns the work, and the notes if they show that nothing beats the cutoff.
    ///
    /// Turns grow with the forecast, so a wrong one costs a small factor.
    pub fn run(&mut self, prover: Prover, stop: &dyn Fn() -> bool) -> (u64, Option<Notes>) {
        let (index, forecast) = (prover.index(), self.forecast(prover));
        let is_waiting = matches!(self.states[index], State::Waiting { .. });
        if is_waiting && !prover.may_win(&self.part, stop) {
            self.states[index] = State::Out { work: 0 };
        } else if matches!(prover, Prover::Search(_))
            && let work @ 1.. = self.improve_cutoff(prover, stop) + self.ascend(prover, stop)
        {
            return (work, None);
        } else if is_waiting {
            self.states[index] = State::start(prover, &self.part, Notes::new(self.wants_notes));
        }
        let method: &mut dyn Method = match &mut self.states[index] {
            State::Program(program) => &mut **program,
            State::Search(search) => &mut **search,
            State::Waiting { .. } | State::Out { .. } => return (0, None),
        };
        let before = method.work();
        let budget = (TURN_SHARE * forecast).min(SLICE_WORK as f64).min(if before > 0 {
            before as f64
        } else {
            f64::MAX
        });
        let turn = self.paces[index].measure(|| {
            let turn = method.run((budget as u64).saturating_add(1), &mut self.held.context(stop));
            (turn, method.work() - before)
        });
        let (work, Gap { bound, cutoff }) = (method.work() - before, self.gap());
        let estimate = self.estimate(prover).map(tracing::field::debug);
        tracing::trace!(method = ?prover, forecast, work, bound, cutoff, estimate);
        match turn {
            Turn::Paused => {}
            Turn::Proved(notes) => return (work, Some(notes)),
            Turn::GaveUp => self.states[index] = State::Out { work: before + work },
        }
        (work, None)
    }

    /// Has the checker pass the bound, if so much more `work` has earned that. The most work asks for it at once.
    pub fn show_bound(&mut self, trail: &mut Trail, work: u64, stop: &(dyn Fn() -> bool + Sync)) {
        let witnesses = self.states.iter().filter_map(State::method).filter_map(|method| method.witness());
        self.showing.show(trail, work, (self.part.graph(), self.held.gap()), witnesses, stop);
    }

    /// Bounds are judged by their gaps, so a better tree is sought before each of their turns. Returns the work.
    fn improve_cutoff(&mut self, next: Prover, stop: &dyn Fn() -> bool) -> u64 {
        let proving = self.work();
        // The cut LP rounds its own values, and loses nothing by a tree that comes late.
        if matches!(next, Prover::Search(Engine::Cuts))
            && threads_for(self.graph().edges().len(), crate::share::threads()) > 1
        {
            self.weighting.keep_up_beside(&self.part, proving, &mut self.held);
            return 0;
        }
        let work = self.weighting.keep_up(&self.part, proving, &mut self.held, stop);
        if work > 0 {
            tracing::trace!(work, cutoff = self.held.gap().cutoff, "weighting");
        }
        work
    }

    /// A search is judged against the best bound, and this one shows up a bound that does not suit the graph.
    /// The cut LP needs no such help.
    fn ascend(&mut self, next: Prover, stop: &dyn Fn() -> bool) -> u64 {
        if next == Prover::Search(Engine::Cuts) || std::mem::replace(&mut self.has_ascended, true) {
            return 0;
        }
        let graph = self.part.graph();
        let dual = dual_ascent(graph, crate::hub::roots(graph)[0], stop).expect("a piece is connected");
        self.held.context(stop).raise_bound(dual.bound);
        dual.work
    }

    fn methods(&self) -> impl Iterator<Item = &dyn Method> {
        self.states.iter().filter_map(State::method)
    }

    fn estimates(&self) -> impl Iterator<Item = Estimate> {
        Prover::ALL.into_iter().filter_map(|prover| self.estimate(prover))
    }

    /// How far a search's root is expected to stay below the best bound.
    fn shortfall(&self, prover: Prover) -> Option<Cost> {
        let (gap, last) = (self.gap(), self.last.shortfalls[prover.index()]);
        let Some(own) = self.estimate(prover) else { return last };
        let now = (own.gap as Cost).saturating_sub((gap.cutoff - gap.bound).max(1));
        Some(last.filter(|_| own.nodes == 0).map_or(now, |last| last.min(now)))
    }
}
