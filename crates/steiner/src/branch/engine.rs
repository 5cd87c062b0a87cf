//! The bounds that a search can use. All branch on vertices, so each subtree may have its own. Only the flow bound
//! also branches on the number of edges, and the others search such a node as if it had any number.

use super::ascent_cursor::AscentCursor;
use super::cover::CoverCursor;
use super::cuts::CutCursor;
use super::parent_cursor::ParentCursor;
use super::relaxed_cursor::RelaxedCursor;
use super::searcher::Searcher;
use crate::bound::{cover, flow::Flow, parents, star::Stars};
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::part::{Part, Size};
use crate::tuning::{FLOW_MOST_POTENTIALS, GUESS_FLOW, GUESS_PARENTS_DENSITY, GUESS_SWEEPS_PER_EDGE, GUESS_VIRTUAL_PER_TERMINAL, GUESS_VIRTUAL_START};
use crate::{Settings, Technique, ladder};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Engine {
    Stars,
    Flow,
    Cuts,
    Ascent,
    Cover,
    Parents,
}

impl Engine {
    pub const ALL: [Self; 6] =
        [Self::Parents, Self::Cover, Self::Stars, Self::Flow, Self::Cuts, Self::Ascent];

    /// A guess at the work of its root.
    pub fn guess(self, size: Size) -> f64 {
        if self == Self::Cuts && size.is_fine_mesh() {
            return GUESS_SWEEPS_PER_EDGE * size.edges as f64;
        } else if self == Self::Cuts && size.is_plain_mesh() {
            // Just behind the virtual edges.
            let virtual_lp = GUESS_VIRTUAL_START + GUESS_VIRTUAL_PER_TERMINAL * size.terminals as f64;
            return virtual_lp + k!("PGUESS", 1) * GUESS_SWEEPS_PER_EDGE * size.edges as f64;
        }
        let work = ladder::work_per_edge(self.technique()) * size.edges as f64;
        if self == Self::Cuts { work * size.plain_share() } else { work + self.guess_for_sinks(size) }
    }

    /// The part of that which goes into a flow for each terminal.
    pub fn guess_for_sinks(self, size: Size) -> f64 {
        let [vertices, edges, terminals] =
            [size.vertices, size.edges, size.terminals].map(|count| count as f64);
        let flows = GUESS_FLOW[0] * (terminals + GUESS_FLOW[1]) * (vertices + edges / GUESS_FLOW[2]);
        match self {
            Self::Flow => flows,
            Self::Parents => flows * (GUESS_PARENTS_DENSITY * vertices / edges).powi(2),
            _ => 0.0,
        }
    }

    /// For a part on which the bounds have not raced.
    pub fn fallback(part: &Part) -> Self {
        let (graph, settings) = (&part.graph, part.settings);
        let suits = |engine: Self| {
            if engine == Self::Parents {
                parents::Model::is_close(graph, &part.first_tree())
            } else {
                engine.suits(graph)
            }
        };
        let fits = |&engine: &Self| engine.is_allowed(Size::of(graph), settings) && suits(engine);
        [Self::Cuts, Self::Parents, Self::Flow, Self::Stars, Self::Cover]
            .into_iter()
            .find(fits)
            .unwrap_or(Self::Ascent)
    }

    /// Whether it is switched on, and fits in memory.
    pub fn is_allowed(self, size: Size, settings: Settings) -> bool {
        match self {
            Self::Ascent => true,
            _ if size.terminals < 2 => false,
            Self::Cover => settings.uses(Technique::CoverBound),
            Self::Parents => settings.uses(Technique::FlowBound) && settings.uses(Technique::ParentBound),
            Self::Stars => settings.uses(Technique::StarBound),
            Self::Cuts => settings.uses(Technique::CutLp),
            Self::Flow => {
                settings.uses(Technique::FlowBound)
                    && size.terminals <= Flow::MOST_TERMINALS
                    && size.terminals * size.vertices <= FLOW_MOST_POTENTIALS
            }
        }
    }

    /// The switch for its bound.
    pub fn technique(self) -> Technique {
        match self {
            Self::Stars => Technique::StarBound,
            Self::Flow => Technique::FlowBound,
            Self::Cuts => Technique::CutLp,
            Self::Ascent => Technique::DualAscent,
            Self::Cover => Technique::CoverBound,
            Self::Parents => Technique::ParentBound,
        }
    }

    pub fn can_search(self, part: &Part) -> bool {
        self.is_allowed(Size::of(&part.graph), part.settings) && self.suits(&part.graph)
    }

    /// Whether its bound holds on this graph.
    pub fn suits(self, graph: &Graph) -> bool {
        self != Self::Stars || Stars::suit(graph)
    }

    /// Whether it suits the part, and a quick look leaves it a chance there.
    pub fn may_win(self, part: &Part, stop: &dyn Fn() -> bool) -> bool {
        match self {
            Self::Cover => cover::Model::is_close(&part.graph, &part.first_tree(), stop),
            Self::Parents => parents::Model::is_close(&part.graph, &part.first_tree()),
            _ => self.suits(&part.graph),
        }
    }

    pub fn searcher(self, part: Arc<Part>, notes: Notes) -> Box<dyn Searcher> {
        match self {
            Self::Cover => Box::new(CoverCursor::new(part, notes)),
            Self::Parents => Box::new(ParentCursor::new(part, notes)),
            Self::Stars => Box::new(RelaxedCursor::<Stars>::new(part, notes)),
            Self::Flow => Box::new(RelaxedCursor::<Flow>::new(part, notes)),
            Self::Cuts => Box::new(CutCursor::new(part, notes)),
            Self::Ascent => Box::new(AscentCursor::new(part, notes)),
        }
    }
}
