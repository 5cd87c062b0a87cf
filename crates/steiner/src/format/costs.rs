//! From a file's decimals to the solver's integers. Only a tree's cost has to fit, and nothing is rounded unasked.
//!
//! Rounding is always down, so a lower bound on the rounded costs holds for the file's own.

use super::decimal::{Amount, Decimal, MAX_PLACES};
use super::{Fault, ParseError, Scale};
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR, Vertex, capped_sum};
use crate::heuristic::{Tree, quick_tree};
use search::Cost;
use serde::{Deserialize, Serialize};

/// What [`Rounding::Auto`] lets a tree cost: all the digits that a float holds. The next quick tree may be
/// twice as dear, and must still fit.
const AUTO_LIMIT: Cost = 10u64.pow(17);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rounding {
    Decimals(u32),
    /// Only if a tree's exact cost does not fit.
    Auto,
}

impl std::str::FromStr for Rounding {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            Ok(decimals @ ..=MAX_PLACES) => Ok(Self::Decimals(decimals)),
            _ if text == "auto" => Ok(Self::Auto),
            _ => Err(format!("`round` is a number of decimals from 0 to {MAX_PLACES}, or `auto`")),
        }
    }
}

/// How the graph's costs stand to the file's.
#[derive(Debug)]
pub struct Costs {
    pub scale: Scale,
    /// The finest place that any of the file's costs needs.
    pub finest: Scale,
    /// The file's cost of each edge that was rounded or capped, in order.
    changed: Vec<(EdgeId, Amount)>,
}

impl Costs {
    /// What the file says that the edge costs.
    pub fn stated(&self, graph: &Graph, edge: EdgeId) -> Amount {
        match self.changed.binary_search_by_key(&edge, |&(changed, _)| changed) {
            Ok(index) => self.changed[index].1.clone(),
            Err(_) => self.scale.amount(graph.edges()[edge as usize].cost),
        }
    }
}

pub(super) struct StatedEdge<'a> {
    pub line: usize,
    pub ends: [Vertex; 2],
    pub cost: Decimal<'a>,
}

/// A graph whose costs are still the file's.
pub(super) struct StatedGraph<'a> {
    pub vertices: usize,
    pub edges: Vec<StatedEdge<'a>>,
    pub terminals: Vec<Vertex>,
}

impl StatedGraph<'_> {
    pub fn in_integers(&self, rounding: Option<Rounding>) -> Result<(Graph, Costs), ParseError> {
        let finest = self.edges.iter().map(|edge| edge.cost.places()).max().unwrap_or(0);
        let mut places = match rounding {
            Some(Rounding::Decimals(decimals)) => decimals.min(finest),
            Some(Rounding::Auto) | None => finest,
        };
        let mut graph = self.counted_in(places);
        let may_overflow = capped_sum(graph.edges().iter().map(|edge| edge.cost)) == TOO_DEAR;
        if may_overflow && quick_tree(&graph).is_some_and(|tree| tree.cost == TOO_DEAR) {
            drop(graph);
            let fitting;
            (fitting, graph) = self.coarser_than(places)?;
            if rounding != Some(Rounding::Auto) {
                let culprit = self.edges.iter().find(|edge| edge.cost.places() >= places);
                let line = culprit.map_or(1, |edge| edge.line);
                return Err(ParseError { line, fault: Fault::TooFine { places, fitting } });
            }
            places = fitting;
        }
        let changed = (0..).zip(&self.edges).zip(graph.edges());
        let changed =
            changed.filter(|((_, stated), edge)| stated.cost.places() > places || edge.cost == TOO_DEAR);
        let changed = changed.map(|((edge, stated), _)| (edge, stated.cost.amount())).collect();
        Ok((graph, Costs { scale: Scale { places }, finest: Scale { places: finest }, changed }))
    }

    fn counted_in(&self, places: u32) -> Graph {
        let edge = |&StatedEdge { ends, cost, .. }: &StatedEdge| Edge {
            ends,
            cost: cost.units(Scale { places }).map_or(TOO_DEAR, |cost| cost.min(TOO_DEAR)),
        };
        Graph::new(self.vertices, self.edges.iter().map(edge).collect(), self.terminals.clone())
    }

    /// Starts from whole numbers, and adds as many places as the tree in hand leaves room for.
    fn coarser_than(&self, too_fine: u32) -> Result<(u32, Graph), ParseError> {
        let mut places = 0;
        loop {
            let graph = self.counted_in(places);
            let Tree { cost, edges } = quick_tree(&graph).unwrap_or_default();
            if cost == TOO_DEAR {
                let dearest = edges.into_iter().max_by_key(|&edge| graph.edges()[edge as usize].cost);
                let line = dearest.map_or(1, |edge| self.edges[edge as usize].line);
                return Err(ParseError { line, fault: Fault::Overflow });
            }
            // Each edge has lost less than a unit.
            let room = AUTO_LIMIT / (cost + edges.len() as Cost + 1);
            match room.checked_ilog10().unwrap_or(0).min(too_fine.saturating_sub(places + 1)) {
                0 => return Ok((places, graph)),
                more => places += more,
            }
        }
    }
}
