//! The methods that can race, and a guess at the work of each before it has been measured.
//!
//! A guess only decides who starts first.

use super::Method;
use super::search::Search;
use crate::branch::{Engine, Part};
use crate::evidence::Notes;
use crate::exact::{AllSubsets, Subsets, Treewidth};
use crate::graph::Graph;
use crate::separator::Regions;
use crate::tuning::SEARCH_WAIT_PER_EDGE;
use crate::{Settings, Technique};
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Size {
    pub vertices: usize,
    pub edges: usize,
    pub terminals: usize,
}

impl Size {
    pub fn of(graph: &Graph) -> Self {
        Self {
            vertices: graph.vertex_count(),
            edges: graph.edges().len(),
            terminals: graph.terminals().len(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Entrant {
    AllSubsets,
    Subsets,
    Treewidth,
    Regions,
    Search(Engine),
}

impl Entrant {
    pub const ALL: [Self; 10] = [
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
    ];

    /// Infinite if it is switched off, or would not fit in memory.
    pub fn guess(self, size: Size, settings: Settings) -> f64 {
        let (edges, terminals) = (size.edges as f64, size.terminals as f64);
        let (is_allowed, work) = match self {
            Self::AllSubsets => {
                (settings.uses(Technique::AllSubsets) && AllSubsets::fits(size), AllSubsets::work(size))
            }
            // Dense graphs have too many near ties for its pruning.
            Self::Subsets => (
                settings.uses(Technique::Subsets) && Subsets::fits(size),
                (2_000.0 + 0.3 * terminals.powi(3))
                    * edges
                    * (edges / size.vertices as f64 / 2.0).max(1.0).powi(2),
            ),
            Self::Treewidth => (settings.uses(Technique::Treewidth), 70_000.0 * edges),
            // Each case costs a root of its own, so it waits until the roots have failed.
            Self::Regions => (settings.uses(Technique::Regions), 300_000.0 * edges),
            Self::Search(engine) => {
                (engine.is_allowed(size, settings), engine.guess(size) + SEARCH_WAIT_PER_EDGE * edges)
            }
        };
        if is_allowed { work } else { f64::INFINITY }
    }

    pub fn technique(self) -> Technique {
        match self {
            Self::AllSubsets => Technique::AllSubsets,
            Self::Subsets => Technique::Subsets,
            Self::Treewidth => Technique::Treewidth,
            Self::Regions => Technique::Regions,
            Self::Search(engine) => engine.technique(),
        }
    }

    pub fn may_win(self, part: &Part, stop: &dyn Fn() -> bool) -> bool {
        !matches!(self, Self::Search(engine) if !engine.may_win(part, stop))
    }

    /// `None` if it cannot work on this graph.
    pub fn start(self, part: &Arc<Part>, notes: Notes) -> Option<Box<dyn Method>> {
        let part = part.clone();
        Some(match self {
            Self::AllSubsets => Box::new(AllSubsets::new(part)),
            Self::Subsets => Box::new(Subsets::new(part)),
            Self::Treewidth => Box::new(Treewidth::new(part)),
            Self::Regions => Box::new(Regions::new(part)?),
            Self::Search(engine) => Box::new(Search::new(engine, part, notes)),
        })
    }
}
