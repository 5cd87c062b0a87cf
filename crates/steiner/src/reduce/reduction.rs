//! The reductions that the schedule can choose from.

use super::apply::apply;
use super::extension::{self, Reach};
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, components, degree, dominance, insides, prizes, root_bounds, short_links};
use crate::tuning::{CHEAP_MOST_BLIND_EDGES, MESH_LARGE_EDGES, SITES_MOST_LISTED_EDGES};
use crate::{Settings, Technique};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reduction {
    /// Bounds and heuristics, where there is a hub. No test by distances can tell what does not pay.
    Prizes,
    /// Tests that take about one pass over the edges.
    Cheap,
    /// Comparing the neighbourhoods of vertices.
    Dominance,
    /// Short extensions. While a piece is large, the gap between its bounds is too wide to be of use.
    Light,
    Shallow,
    /// Bounds, heuristics and longer extensions.
    Deep,
    /// Listing the full components.
    Components,
}

const LIGHT: Reach = Reach { width: 8, depth: 1, all_leaves_depth: 0, ways_on: 4 };
const SHALLOW: Reach = Reach { width: 32, depth: 3, all_leaves_depth: 0, ways_on: 6 };
const DEEP: Reach = Reach { width: 64, depth: 4, all_leaves_depth: 3, ways_on: 9 };

impl Reduction {
    pub const ALL: [Self; 7] = [
        Self::Prizes,
        Self::Cheap,
        Self::Dominance,
        Self::Light,
        Self::Shallow,
        Self::Deep,
        Self::Components,
    ];

    /// The one that it is first tried for.
    pub fn technique(self) -> Technique {
        match self {
            Self::Cheap => Technique::Bottleneck,
            Self::Prizes => Technique::Rooting,
            Self::Dominance => Technique::Dominance,
            Self::Light => Technique::Distances,
            Self::Shallow => Technique::Extension,
            Self::Deep => Technique::RootBounds,
            Self::Components => Technique::Components,
        }
    }

    pub fn is_allowed(self, settings: Settings) -> bool {
        match self {
            Self::Cheap => true,
            Self::Prizes => settings.uses(Technique::RootBounds),
            Self::Components | Self::Dominance => settings.uses(self.technique()),
            Self::Light | Self::Shallow => settings.uses(Technique::Distances),
            Self::Deep => settings.uses(Technique::Distances) || settings.uses(Technique::RootBounds),
        }
    }

    pub fn run(self, piece: &mut Piece, run: Run) {
        let edges = piece.network.edge_count();
        match self {
            // Rim points blind the tests by distances, and on a large map even these two passes take seconds.
            Self::Cheap if edges > CHEAP_MOST_BLIND_EDGES && piece.network.size().plain_share() < 0.5 => {
                return;
            }
            // The short extensions follow, and remove the same.
            Self::Cheap if edges > MESH_LARGE_EDGES && piece.network.size().is_fine_mesh() => return,
            Self::Cheap if piece.network.size().is_full_of_sites() => {
                // Until a bound has thinned it out, even the short links remove only a hundredth.
                if piece.lower_bound() == piece.network.fixed_cost {
                    return;
                }
            }
            Self::Cheap => apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce),
            Self::Dominance => apply(&mut piece.network, run, Technique::Dominance, dominance::reduce),
            Self::Prizes => {
                if prizes::reduce(piece, run).is_some() {
                    insides::trim_if_many(&mut piece.network, run);
                    apply(&mut piece.network, run, Technique::Degree, degree::reduce);
                }
            }
            Self::Components if edges > SITES_MOST_LISTED_EDGES && has_mostly_leaves(&piece.network) => {
                return;
            }
            Self::Components => apply(&mut piece.network, run, Technique::Components, components::reduce),
            Self::Light => extend(piece, LIGHT, run),
            Self::Shallow => extend(piece, SHALLOW, run),
            Self::Deep => {
                if run.settings.uses(Technique::RootBounds) {
                    root_bounds::reduce(piece, run);
                }
                extend(piece, DEEP, run);
                apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce);
            }
        }
        // The first pass is always followed by these tests.
        if piece.network.edge_count() < edges || self == Self::Cheap {
            tidy(&mut piece.network, run);
        }
    }
}

fn has_mostly_leaves(network: &Network) -> bool {
    2 * network.terminals().filter(|&terminal| network.role(terminal).is_site()).count()
        > network.terminal_count()
}

/// Little but the degree tests, for a piece that is new.
pub(crate) fn first_pass(network: &mut Network, run: Run) {
    network.is_the_instance = false;
    apply(network, run, Technique::Degree, degree::reduce);
}

/// The tests that follow every change.
pub(crate) fn tidy(network: &mut Network, run: Run) {
    apply(network, run, Technique::ShortLinks, short_links::reduce);
}

fn extend(piece: &mut Piece, reach: Reach, run: Run) {
    apply(&mut piece.network, run, Technique::Distances, |network, run| {
        network.compact();
        let reduce = |network: &mut Network| extension::reduce(network, reach, run);
        if run.settings.uses(Technique::TieBreaking) {
            network.with_ties_broken(&mut piece.random, reduce);
        } else {
            reduce(network);
        }
    });
}
