//! The reductions that the schedule can choose from.

use super::extension::{self, Reach, ReducedCosts};
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, components, degree, dominance, prizes, root_bounds, short_links, sides};
use crate::part::Size;
use crate::separator::SideSize;
use crate::tuning::{LISTING_EDGES_PER_VERTEX, PASS_WORK_PER_EDGE};
use crate::{Settings, Technique};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reduction {
    /// Tests that take about one pass over the edges.
    Cheap,
    /// Bounds and heuristics, where there is a hub. No test by distances can tell what does not pay.
    Prizes,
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
    /// Listing the full components.
    Components,
}

const LIGHT: Reach = Reach { width: 8, depth: 1, all_leaves_depth: 0, ways_on: 4 };
const SHALLOW: Reach = Reach { width: 32, depth: 3, all_leaves_depth: 0, ways_on: 6 };
const DEEP: Reach = Reach { width: 64, depth: 4, all_leaves_depth: 3, ways_on: 9 };

/// Behind four, five and six terminals.
const SMALL_SIDES: SideSize = SideSize { least_edges: 16, edges: 128, cases: 15 };
const MEDIUM_SIDES: SideSize = SideSize { least_edges: 48, edges: 512, cases: 52 };
pub(super) const LARGE_SIDES: SideSize = SideSize { least_edges: 128, edges: 1024, cases: 203 };

impl Reduction {
    pub const ALL: [Self; 10] = [
        Self::Cheap,
        Self::Prizes,
        Self::Dominance,
        Self::Light,
        Self::Shallow,
        Self::Deep,
        Self::SmallSides,
        Self::MediumSides,
        Self::LargeSides,
        Self::Components,
    ];

    /// What its work goes by, in edges.
    pub fn load(self, size: Size) -> usize {
        size.edges + if self == Self::Components { LISTING_EDGES_PER_VERTEX * size.vertices } else { 0 }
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
            Self::Prizes => settings.uses(Technique::RootBounds),
            Self::Components => settings.uses(Technique::Components),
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
            Self::Prizes => {
                if prizes::reduce(piece, run).is_some() {
                    apply(&mut piece.network, run, Technique::Degree, degree::reduce);
                }
            }
            Self::Components => apply(&mut piece.network, run, Technique::Components, components::reduce),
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
        if piece.network.edge_count() < edges || self == Self::Cheap {
            tidy(&mut piece.network, run);
        }
    }
}

/// The degree tests alone, for a piece that is new.
pub(crate) fn first_pass(network: &mut Network, run: Run) {
    apply(network, run, Technique::Degree, degree::reduce);
}

/// The tests that follow every change.
pub(crate) fn tidy(network: &mut Network, run: Run) {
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
