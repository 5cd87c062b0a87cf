//! The methods that could prove a graph's optimum, run by turns until one does.
//!
//! Each can be stopped and continued, counts its work, and forecasts the work that it has left. The least
//! forecast gets the next turn, and turns grow with it, so a wrong forecast costs a small factor.

mod entrant;
mod held;
mod pace;
mod prospect;
mod search;
mod showing;
mod weighting;

pub(crate) use entrant::Size;
pub(crate) use showing::Witness;

use crate::bound::dual_ascent::dual_ascent;
use crate::branch::{Engine, Part};
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lp::threads_for;
use crate::tuning::{
    ASCENT_WORK_PER_EDGE, GAVE_UP_FACTOR, HEAVY_PROGRAM_WORK, LEAST_TRY_PER_EDGE, LONGEST_TURN,
    TRAILING_AT_ROOT, TRAILING_BELOW_ROOT, TRAILING_UNBEGUN, TURN_SHARE, UNFINISHED_ROOT_FACTOR,
};
use crate::{Settings, Technique};
use ::search::{Context, Cost};
use entrant::Entrant;
use held::Held;
use pace::Pace;
use prospect::Prospect;
use showing::Showing;
use std::sync::Arc;
use weighting::Weighting;

pub(crate) trait Method: Send {
    /// Works for about `budget`, and offers the trees and bounds that it finds.
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn;

    /// All its work so far, in the units of [`crate::effort::Effort`].
    fn work(&self) -> u64;

    /// The work that it has left. Before the first turn nobody asks.
    fn forecast(&self, gap: Gap) -> f64;

    /// What it knows of a search that all workers could share.
    fn prospect(&self, _: Gap) -> Option<Prospect> {
        None
    }

    fn pruning(&self) -> Option<&Pruning> {
        None
    }

    /// For its bound on the whole graph, if the checker can be shown one.
    fn witness(&self) -> Option<Witness<'_>> {
        None
    }

    /// The part of its work that it would need to do again on a changed graph.
    fn root_work(&self) -> u64 {
        self.work()
    }
}

pub(crate) enum Turn {
    Paused,
    /// Nothing beats the cutoff, as the notes show.
    Proved(Notes),
    /// It cannot finish on this graph, whatever the budget.
    GaveUp,
}

/// The best that any method has shown.
#[derive(Clone, Copy)]
pub(crate) struct Gap {
    pub bound: Cost,
    pub cutoff: Cost,
}

/// What a bound on the whole graph has ruled out.
#[derive(Clone)]
pub(crate) struct Pruning {
    /// For each edge, whether a tree below the cutoff may use it.
    pub useful: Vec<bool>,
    /// The share of the edges that are not.
    pub share: f64,
    /// What it would cost to get that bound again.
    pub work: u64,
    pub notes: Notes,
    pub technique: Technique,
}

/// What the last race has shown. It counts for less the more the graph has shrunk since.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Form {
    edges: usize,
    forecasts: [Option<f64>; Entrant::ALL.len()],
    /// How far each search's root fell short of the best bound. A new race inherits that bound, and a root that is
    /// still on its way back there must not be taken for a weak one.
    shortfalls: [Option<Cost>; Entrant::ALL.len()],
}

impl Form {
    /// The least forecast for a race that has not begun.
    pub fn forecast(&self, size: Size, settings: Settings) -> f64 {
        (0..Entrant::ALL.len()).map(|lane| self.of(lane, size, settings)).fold(f64::INFINITY, f64::min)
    }

    fn of(&self, lane: usize, size: Size, settings: Settings) -> f64 {
        let guess = Entrant::ALL[lane].guess(size, settings);
        let kept = (size.edges as f64 / self.edges as f64).min(1.0);
        match self.forecasts[lane] {
            Some(last) if guess.is_finite() => guess.powf(1.0 - kept) * (last * kept).powf(kept),
            _ => guess,
        }
    }
}

enum Lane {
    Waiting { forecast: f64 },
    Running(Box<dyn Method>),
    Out { work: u64 },
}

pub(crate) struct Race {
    part: Arc<Part>,
    held: Held,
    lanes: Vec<Lane>,
    paces: [Pace; Entrant::ALL.len()],
    weighting: Weighting,
    showing: Showing,
    form: Form,
    wants_notes: bool,
    has_ascended: bool,
}

enum Choice {
    Turn(usize),
    /// A search that is fit to be shared.
    Share(usize),
}

pub(crate) enum Outcome {
    Undecided,
    /// Nothing beats the cutoff, as the notes show.
    Proved(Notes, Technique),
    /// The best that is left is a long search with the leader's bound.
    Share,
}

/// What becomes of a long search.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sharing {
    /// It runs here, to its end.
    Refused,
    Offered,
    /// All workers are at it already. Any other method goes on if its forecast is below the horizon.
    UnderWay {
        horizon: f64,
    },
}

/// What the leader's root has shown of a long search.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Promise {
    /// How far it is below the best bound.
    pub shortfall: Cost,
    pub node_work: f64,
}

impl Race {
    /// No tree costs less than `bound`.
    pub fn new(graph: Graph, tree: Tree, bound: Cost, form: Form, settings: Settings, notes: &Notes) -> Self {
        let size = Size::of(&graph);
        let lanes =
            (0..Entrant::ALL.len()).map(|lane| Lane::Waiting { forecast: form.of(lane, size, settings) });
        let part = Arc::new(Part::new(graph, tree.edges, &settings));
        Self {
            held: Held::new(&part, bound),
            lanes: lanes.collect(),
            paces: Default::default(),
            weighting: Weighting::new(),
            showing: Showing::default(),
            part,
            form,
            wants_notes: notes.are_wanted(),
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

    /// What a reduction has to beat.
    pub fn forecast(&self, sharing: Sharing) -> f64 {
        match sharing {
            Sharing::UnderWay { horizon } if self.promise().is_some() => {
                self.favourite().1.max(self.runner_up().1.min(horizon))
            }
            _ => self.favourite().1,
        }
    }

    /// `None` unless the leader's search is long.
    pub fn promise(&self) -> Option<Promise> {
        let leader = self.leader()?;
        let long =
            |lane| self.prospect(lane).filter(|own| own.engine == leader && own.is_long && own.nodes > 0);
        (0..self.lanes.len()).find_map(|lane| {
            Some(Promise { node_work: long(lane)?.node_work, shortfall: self.shortfall(lane)? })
        })
    }

    /// The work that ending the race would throw away.
    pub fn stake(&self) -> u64 {
        self.methods().map(|method| method.work()).sum()
    }

    /// Whether a dynamic program may hold much memory by now. Such a race should end before another's goes on.
    pub fn is_heavy(&self) -> bool {
        self.methods()
            .any(|method| method.prospect(self.gap()).is_none() && method.work() > HEAVY_PROGRAM_WORK)
    }

    /// The one that rules out most.
    pub fn pruning(&self) -> Option<&Pruning> {
        self.methods().filter_map(|method| method.pruning()).max_by(|a, b| a.share.total_cmp(&b.share))
    }

    /// The bound to search with, if the race must end now.
    pub fn leader(&self) -> Option<Engine> {
        let (gap, edges) = (self.gap(), self.graph().edges().len());
        let prospects: Vec<_> = self.methods().filter_map(|method| method.prospect(gap)).collect();
        let may_start = |(entrant, lane): (&Entrant, &Lane)| matches!((entrant, lane), (Entrant::Search(_), Lane::Waiting { forecast }) if forecast.is_finite());
        // A search that has yet to start can be expected to reach the best bound that is known.
        let known_gap = if Entrant::ALL.iter().zip(&self.lanes).any(may_start) {
            gap.cutoff - gap.bound
        } else {
            Cost::MAX
        };
        prospect::best(&prospects, known_gap.max(1) as f64, ASCENT_WORK_PER_EDGE * edges as f64)
    }

    pub fn form(&self) -> Form {
        let size = Size::of(self.graph());
        let mut form = Form { edges: size.edges, ..Form::default() };
        let leader = self.leader();
        let least_gap = (0..self.lanes.len())
            .filter_map(|lane| self.prospect(lane))
            .map(|own| own.gap)
            .fold(f64::MAX, f64::min);
        for (lane, forecast) in form.forecasts.iter_mut().enumerate() {
            form.shortfalls[lane] = self.shortfall(lane);
            *forecast = match &self.lanes[lane] {
                Lane::Waiting { forecast } => self.form.forecasts[lane].and(Some(*forecast)),
                Lane::Running(method) => Some(match method.prospect(self.gap()) {
                    // The roots of the leader and of the strongest are the first things to do again.
                    Some(own) if Some(own.engine) == leader || own.gap <= least_gap => {
                        UNFINISHED_ROOT_FACTOR * method.root_work() as f64
                    }
                    Some(_) => TRAILING_UNBEGUN * self.forecast_of(lane),
                    None => self.forecast_of(lane),
                }),
                Lane::Out { work } => {
                    Some(GAVE_UP_FACTOR * (*work).max(LEAST_TRY_PER_EDGE * size.edges as u64) as f64)
                }
            };
        }
        form
    }

    /// Gives the favourite a turn, and returns the work that it did.
    pub fn step(&mut self, sharing: Sharing, stop: &dyn Fn() -> bool) -> (u64, Outcome) {
        let is_outdated = |lane| self.prospect(lane).is_some_and(|own| own.is_outdated);
        let lane = match (self.choose(), sharing) {
            (Choice::Turn(lane), _) | (Choice::Share(lane), Sharing::Refused) => lane,
            (Choice::Share(lane), Sharing::UnderWay { .. }) if is_outdated(lane) => lane,
            (_, Sharing::UnderWay { horizon }) if self.runner_up().1 < horizon => self.runner_up().0,
            _ => return (0, Outcome::Share),
        };
        let (entrant, forecast) = (Entrant::ALL[lane], self.forecast_of(lane));
        if matches!(self.lanes[lane], Lane::Waiting { .. }) && !entrant.may_win(&self.part, stop) {
            self.lanes[lane] = Lane::Out { work: 0 };
        } else if matches!(entrant, Entrant::Search(_))
            && let work @ 1.. = self.improve_cutoff(entrant, stop) + self.ascend(stop)
        {
            return (work, Outcome::Undecided);
        } else if let Lane::Waiting { .. } = self.lanes[lane] {
            let method = entrant.start(&self.part, Notes::new(self.wants_notes));
            self.lanes[lane] = method.map_or(Lane::Out { work: 0 }, Lane::Running);
        }
        let Lane::Running(method) = &mut self.lanes[lane] else { return (0, Outcome::Undecided) };
        let before = method.work();
        let budget =
            (TURN_SHARE * forecast).min(LONGEST_TURN).min(if before > 0 { before as f64 } else { f64::MAX });
        let turn = self.paces[lane].measure(|| {
            (
                method.run((budget as u64).saturating_add(1), &mut self.held.context(stop)),
                method.work() - before,
            )
        });
        let work = method.work();
        tracing::trace!(method = ?entrant, forecast, work = work - before, bound = self.held.gap().bound, cutoff = self.held.gap().cutoff, prospect = method.prospect(self.held.gap()).map(tracing::field::debug));
        let outcome = match turn {
            Turn::Paused => Outcome::Undecided,
            Turn::Proved(notes) => Outcome::Proved(notes, entrant.technique()),
            Turn::GaveUp => {
                self.lanes[lane] = Lane::Out { work };
                Outcome::Undecided
            }
        };
        (work - before, outcome)
    }

    /// After a step of so much `work`: notes that show more than the `checked` bound, if it is time to have some checked.
    pub fn witness(
        &mut self,
        checked: Cost,
        work: u64,
        outcome: &Outcome,
        stop: &dyn Fn() -> bool,
    ) -> Option<Notes> {
        if matches!(outcome, Outcome::Proved(..)) || stop() {
            return None;
        }
        let mut showing = self.showing;
        showing.earn(if matches!(outcome, Outcome::Share) { u64::MAX } else { work });
        let witnesses = self.methods().filter_map(|method| method.witness());
        let notes = showing.choose(self.graph(), checked, self.gap(), witnesses, stop);
        self.showing = showing;
        notes
    }

    fn choose(&self) -> Choice {
        let lane = self.favourite().0;
        let Some(search) = self.prospect(lane).filter(|own| own.is_long && Some(own.engine) == self.leader())
        else {
            return Choice::Turn(lane);
        };
        // The shared search can take up nobody's work on the root, so the longer it looks, the more they may do.
        match self.runner_up() {
            (other, forecast) if forecast < (search.work * self.forecast_of(lane)).sqrt() => {
                Choice::Turn(other)
            }
            (_, forecast) if forecast.is_finite() && search.is_diving => Choice::Turn(lane),
            _ => Choice::Share(lane),
        }
    }

    /// Of the methods that a shared search cannot try on its subtrees.
    fn runner_up(&self) -> (usize, f64) {
        let doubted = |lane| match Entrant::ALL[lane] {
            Entrant::Search(_) => (lane, TRAILING_AT_ROOT * self.forecast_of(lane)),
            _ => (lane, self.forecast_of(lane)),
        };
        least((0..self.lanes.len()).filter(|&lane| self.is_at_root(lane)).map(doubted))
    }

    /// Bounds are judged by their gaps, so a better tree is sought before each of their turns. Returns the work.
    fn improve_cutoff(&mut self, next: Entrant, stop: &dyn Fn() -> bool) -> u64 {
        let proving = self.methods().map(|method| method.work()).sum();
        // The cut LP rounds its own values, and loses nothing by a tree that comes late.
        if matches!(next, Entrant::Search(Engine::Cuts))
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
    fn ascend(&mut self, stop: &dyn Fn() -> bool) -> u64 {
        if std::mem::replace(&mut self.has_ascended, true) {
            return 0;
        }
        let graph = self.part.graph();
        let dual = dual_ascent(graph, graph.terminals()[0], stop).expect("a piece is connected");
        self.held.context(stop).raise_bound(dual.bound);
        dual.work
    }

    fn methods(&self) -> impl Iterator<Item = &dyn Method> {
        self.lanes.iter().filter_map(|lane| match lane {
            Lane::Running(method) => Some(&**method),
            _ => None,
        })
    }

    /// It is chosen by time, but its forecast is in work, since the reductions use all the threads too.
    fn favourite(&self) -> (usize, f64) {
        let leader = self.leader();
        let work = |lane| self.handicap(lane, leader) * self.forecast_of(lane);
        let lane = least((0..self.lanes.len()).map(|lane| (lane, self.paces[lane].factor() * work(lane)))).0;
        (lane, work(lane))
    }

    /// Dual ascent is not counted, since the race has its bound from the start.
    fn is_at_root(&self, lane: usize) -> bool {
        !matches!(Entrant::ALL[lane], Entrant::Search(Engine::Ascent))
            && self.prospect(lane).is_none_or(|own| own.nodes == 0)
    }

    fn prospect(&self, lane: usize) -> Option<Prospect> {
        let Lane::Running(method) = &self.lanes[lane] else { return None };
        method.prospect(self.gap())
    }

    /// A search that trails goes on slowly. At its root its bound may yet win, and below it its tree may prove small.
    /// One that has not begun trails too, once there is a leader.
    fn handicap(&self, lane: usize, leader: Option<Engine>) -> f64 {
        match (Entrant::ALL[lane], self.prospect(lane)) {
            (Entrant::Search(engine), _) if Some(engine) == leader => 1.0,
            (_, Some(own)) if own.nodes > 0 => TRAILING_BELOW_ROOT,
            (_, Some(_)) => TRAILING_AT_ROOT,
            (Entrant::Search(_), None) if leader.is_some() => TRAILING_UNBEGUN,
            _ => 1.0,
        }
    }

    /// How far a search's root is expected to stay below the best bound.
    fn shortfall(&self, lane: usize) -> Option<Cost> {
        let (gap, last) = (self.gap(), self.form.shortfalls[lane]);
        let Some(own) = self.prospect(lane) else { return last };
        let now = (own.gap as Cost).saturating_sub((gap.cutoff - gap.bound).max(1));
        Some(last.filter(|_| own.nodes == 0).map_or(now, |last| last.min(now)))
    }

    fn forecast_of(&self, lane: usize) -> f64 {
        match &self.lanes[lane] {
            Lane::Waiting { forecast } => *forecast,
            // One that is always nearly done must not keep the others waiting.
            Lane::Running(method) => {
                let (gap, shortfall) = (self.gap(), self.shortfall(lane).unwrap_or(0));
                let lag = 1.0 + shortfall as f64 / (gap.cutoff - gap.bound).max(1) as f64;
                (lag * method.forecast(gap)).max(method.work() as f64 / 2.0).min(f64::MAX)
            }
            Lane::Out { .. } => f64::INFINITY,
        }
    }
}

fn least(forecasts: impl Iterator<Item = (usize, f64)>) -> (usize, f64) {
    forecasts.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are entrants of each kind")
}
