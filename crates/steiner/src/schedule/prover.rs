//! The methods that can prove an optimum, and a guess at the work of each before it has been measured.
//!
//! A guess only decides who starts first.

use crate::branch::Engine;
use crate::exact::{AllSubsets, Subsets};
use crate::part::{Part, Size};
use crate::tuning::{GUESS_SUBSETS, GUESS_VIRTUAL_START, SITES_MOST_ORDERED_EDGES};
use crate::virtual_edges::VirtualEdges;
use crate::{Settings, Technique, ladder};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Prover {
    AllSubsets,
    Subsets,
    Treewidth,
    Regions,
    Search(Engine),
    VirtualEdges,
}

impl Prover {
    pub const ALL: [Self; 11] = [
        Self::AllSubsets,
        Self::Subsets,
        Self::Treewidth,
        Self::Regions,
        Self::Search(Engine::Parents),
        Self::Search(Engine::Cover),
        Self::Search(Engine::Stars),
        Self::Search(Engine::Flow),
        Self::Search(Engine::Cuts),
        Self::Search(Engine::Ascent),
        Self::VirtualEdges,
    ];

    /// Infinite if it is switched off, or would not fit in memory.
    pub fn guess(self, size: Size, settings: Settings) -> f64 {
        let (edges, terminals, plain) = (size.edges as f64, size.terminals as f64, size.plain_share());
        let is_on = settings.uses(self.technique());
        let (is_allowed, work) = match self {
            Self::AllSubsets => (is_on && AllSubsets::fits(size), AllSubsets::work(size)),
            // Dense graphs have too many near ties for its pruning.
            Self::Subsets => (
                is_on && Subsets::fits(size),
                (GUESS_SUBSETS[0] + GUESS_SUBSETS[1] * terminals.powi(3))
                    * edges
                    * (edges / size.vertices as f64 / 2.0).max(1.0).powi(2),
            ),
            Self::Treewidth | Self::Regions => {
                (is_on, ladder::work_per_edge(self.technique()) * edges / plain)
            }
            Self::VirtualEdges => (is_on, (GUESS_VIRTUAL_START + VirtualEdges::guess(size)) / plain.powi(2)),
            Self::Search(engine) => (engine.is_allowed(size, settings), engine.guess(size)),
        };
        if is_allowed { work } else { f64::INFINITY }
    }

    pub fn technique(self) -> Technique {
        match self {
            Self::AllSubsets => Technique::AllSubsets,
            Self::Subsets => Technique::Subsets,
            Self::Treewidth => Technique::Treewidth,
            Self::Regions => Technique::Regions,
            Self::VirtualEdges => Technique::VirtualEdges,
            Self::Search(engine) => engine.technique(),
        }
    }

    pub fn may_win(self, part: &Part, stop: &dyn Fn() -> bool) -> bool {
        let graph = &part.graph;
        match self {
            Self::Search(engine) => engine.may_win(part, stop),
            Self::Treewidth if Size::of(graph).is_town_with_drops() => false,
            Self::Treewidth if graph.edges().len() > SITES_MOST_ORDERED_EDGES => {
                2 * graph.leaves().count() <= graph.terminals().len()
            }
            _ => true,
        }
    }

    /// Its place in [`Prover::ALL`].
    pub fn index(self) -> usize {
        Self::ALL.iter().position(|&other| other == self).expect("all are listed")
    }
}
