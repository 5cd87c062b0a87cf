//! The reductions that the schedule can choose from, and what each is expected to yield on a piece.

use super::extension::{self, Reach, ReducedCosts};
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, degree, dominance, root_bounds, short_links, sides};
use crate::separator::SideSize;
use crate::tuning::{FRESH_REDUCTION_RATE, NEXT_SCALE_LEAST_HOPE, NEXT_SCALE_WORK, PASS_WORK_PER_EDGE};
use crate::{Settings, Technique};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reduction {
    /// Tests that take about one pass over the edges.
    Cheap,
    /// Comparing the neighbourhoods of vertices.
    Dominance,
    /// Short extensions. While a piece is large, the gap between its bounds is too wide to be of use.
    Light,
    Shallow,
    /// Bounds, heuristics and longer extensions.
    Deep,
    /// Sides behind ever wider separators.
    SmallSides,
    MediumSides,
    LargeSides,
}

const LIGHT: Reach = Reach { width: 8, depth: 1, all_leaves_depth: 0, ways_on: 4 };
const SHALLOW: Reach = Reach { width: 32, depth: 3, all_leaves_depth: 0, ways_on: 6 };
const DEEP: Reach = Reach { width: 64, depth: 4, all_leaves_depth: 3, ways_on: 9 };

/// Behind four, five and six terminals.
const SMALL_SIDES: SideSize = SideSize { least_edges: 16, edges: 128, cases: 15 };
const MEDIUM_SIDES: SideSize = SideSize { least_edges: 48, edges: 512, cases: 52 };
const LARGE_SIDES: SideSize = SideSize { least_edges: 128, edges: 1024, cases: 203 };

impl Reduction {
    pub const ALL: [Self; 8] = [
        Self::Cheap,
        Self::Dominance,
        Self::Light,
        Self::Shallow,
        Self::Deep,
        Self::SmallSides,
        Self::MediumSides,
        Self::LargeSides,
    ];

    /// A guess at its work for each edge and at the share that it removes. It only decides which is tried first.
    fn guess(self) -> (f64, f64) {
        match self {
            Self::Cheap => (300.0, 0.5),
            Self::Dominance => (1_500.0, 0.05),
            Self::Light => (1_500.0, 0.1),
            Self::Shallow => (5_000.0, 0.1),
            Self::Deep => (15_000.0, 0.1),
            Self::SmallSides => (15_500.0, 0.1),
            Self::MediumSides | Self::LargeSides => (f64::INFINITY, NEXT_SCALE_LEAST_HOPE),
        }
    }

    /// Whether it runs beside a race, and ends that only if it finds enough.
    pub fn looks_first(self) -> bool {
        matches!(self, Self::SmallSides | Self::MediumSides | Self::LargeSides)
    }

    /// The one that does the same at a larger scale.
    pub fn larger(self) -> Option<Self> {
        match self {
            Self::SmallSides => Some(Self::MediumSides),
            Self::MediumSides => Some(Self::LargeSides),
            _ => None,
        }
    }

    pub fn is_allowed(self, settings: Settings) -> bool {
        match self {
            Self::Cheap => true,
            Self::Dominance => settings.uses(Technique::Dominance),
            Self::Light | Self::Shallow => settings.uses(Technique::Distances),
            Self::Deep => settings.uses(Technique::Distances) || settings.uses(Technique::RootBounds),
            Self::SmallSides | Self::MediumSides | Self::LargeSides => settings.uses(Technique::Sides),
        }
    }

    pub fn run(self, piece: &mut Piece, run: Run) {
        let edges = piece.network.edge_count();
        match self {
            Self::Cheap => apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce),
            Self::Dominance => apply(&mut piece.network, run, Technique::Dominance, dominance::reduce),
            Self::Light => extend(piece, None, LIGHT, run),
            Self::Shallow => extend(piece, None, SHALLOW, run),
            Self::Deep => {
                let dual = run.settings.uses(Technique::RootBounds).then(|| root_bounds::reduce(piece, run));
                extend(piece, dual.flatten(), DEEP, run);
                apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce);
            }
            Self::SmallSides => sides::reduce(piece, SMALL_SIDES.within(piece.network.edge_count()), run),
            Self::MediumSides => sides::reduce(piece, MEDIUM_SIDES.within(piece.network.edge_count()), run),
            Self::LargeSides => sides::reduce(piece, LARGE_SIDES.within(piece.network.edge_count()), run),
        }
        // A race that goes on needs the network to stay as it is. The first pass is always followed by these tests.
        if piece.race.is_none() && (piece.network.edge_count() < edges || self == Self::Cheap) {
            tidy(&mut piece.network, run);
        }
    }
}

/// What a reduction did when it last ran on a piece.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Yield {
    work_per_edge: f64,
    /// The share of the edges that it removed, for each share that had changed before it.
    rate: f64,
    /// The share of the piece that has not changed since it began.
    unchanged: f64,
    has_run: bool,
}

impl Yield {
    pub fn guess(reduction: Reduction) -> Self {
        let (work_per_edge, rate) = reduction.guess();
        Self { work_per_edge, rate, unchanged: 0.0, has_run: false }
    }

    pub fn work(&self, edges: usize) -> f64 {
        self.work_per_edge * edges as f64
    }

    /// The share of the edges that it is expected to remove, once a further share has changed.
    /// It finds something new only where something has changed, by its own doing or another's.
    pub fn share(&self, changed: f64) -> f64 {
        let changed = 1.0 - self.unchanged * (1.0 - changed);
        // The more has changed, the less its last rate says.
        let unknown = if self.has_run { changed * changed } else { 0.0 };
        (self.rate + (1.0 - self.rate) * unknown * FRESH_REDUCTION_RATE) * changed
    }

    pub fn record(&mut self, work: u64, edges: usize, removed: f64) {
        let rate = (removed / (1.0 - self.unchanged)).min(1.0);
        *self = Self { work_per_edge: work as f64 / edges as f64, rate, unchanged: 1.0, has_run: true };
    }

    /// Until it has run, it is judged by the passes at the scale below.
    pub fn expect_like(&mut self, smaller: Self) {
        if !self.has_run {
            self.work_per_edge = NEXT_SCALE_WORK * smaller.work_per_edge;
            self.rate = self.rate.max(smaller.rate);
        }
    }

    /// Until it has run, it is not expected to rule out more than a bound of the race just has.
    pub fn after_stronger_bound(self, pruned: f64) -> Self {
        if self.has_run {
            self
        } else {
            Self { rate: self.rate.min(pruned.max(NEXT_SCALE_LEAST_HOPE)), ..self }
        }
    }

    pub fn notice_change(&mut self, share: f64) {
        self.unchanged *= 1.0 - share;
    }
}

/// The tests that follow every change.
pub(super) fn tidy(network: &mut Network, run: Run) {
    apply(network, run, Technique::ShortLinks, short_links::reduce);
}

/// Runs one technique, and then the degree tests on what it changed.
pub(super) fn apply(
    network: &mut Network,
    run: Run,
    technique: Technique,
    reduce: impl FnOnce(&mut Network, Run),
) {
    if run.settings.uses(technique) && network.terminal_count() > 1 && !run.stopped() {
        run.count(PASS_WORK_PER_EDGE * network.edge_count() as u64);
        network.trail.follow(technique);
        reduce(network, run);
        #[cfg(test)]
        super::flaws::in_reduction(network, technique, run);
        if run.settings.uses(Technique::Degree) {
            network.trail.follow(Technique::Degree);
            degree::reduce(network, run);
        }
    }
}

fn extend(piece: &mut Piece, dual: Option<ReducedCosts>, reach: Reach, run: Run) {
    apply(&mut piece.network, run, Technique::Distances, |network, run| {
        // Reduced costs go by the present numbers.
        if dual.is_none() {
            network.compact();
        }
        let dual = dual.filter(|_| run.settings.uses(Technique::ExtensionBounds));
        let reduce = |network: &mut Network| extension::reduce(network, dual, reach, run);
        if run.settings.uses(Technique::TieBreaking) {
            network.with_ties_broken(&mut piece.random, reduce);
        } else {
            reduce(network);
        }
    });
}
