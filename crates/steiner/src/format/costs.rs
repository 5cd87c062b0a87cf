//! From a file's decimals to the solver's integers. Only a tree's cost has to fit, and nothing is rounded unasked.
//!
//! Rounding is always down, so a lower bound on the rounded costs holds for the file's own.

use super::decimal::{Amount, Amounts, Decimal, MAX_PLACES};
use super::{Fault, LazyModel, Model, ParseError, Prize, Scale, Sites};
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR, Vertex, capped_sum};
use crate::heuristic::Tree;
use rayon::prelude::*;
use search::Cost;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What [`Rounding::Auto`] lets a tree cost: all the digits that a float holds. The next quick tree may be
/// twice as dear, and must still fit.
const AUTO_LIMIT: Cost = 10u64.pow(17);
/// No release that had only ample tolls read a larger file.
const MOST_VERTICES_BEFORE_LEAN_TOLLS: usize = 5_000_000;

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
#[derive(Clone, Debug)]
pub struct Costs {
    pub scale: Scale,
    /// The finest place that any of the file's costs needs.
    pub finest: Scale,
    /// The file's cost of each edge that was rounded or capped.
    changed: Amounts,
}

impl Costs {
    /// What the file says that the edge costs.
    pub fn stated(&self, graph: &Graph, edge: EdgeId) -> Amount {
        self.changed.get(edge).unwrap_or_else(|| self.scale.amount(graph.edges()[edge as usize].cost))
    }
}

pub(super) struct StatedEdge<'a> {
    pub line: usize,
    pub ends: [Vertex; 2],
    pub cost: Decimal<'a>,
}

pub(super) struct StatedPrize<'a> {
    pub line: usize,
    pub site: Vertex,
    pub prize: Decimal<'a>,
}

pub(super) enum StatedEdges<'a> {
    Lines(Vec<StatedEdge<'a>>),
    /// Of a file in pieces. Its prizes count in this place too.
    Units(Vec<Edge>, Scale),
}

impl<'a> StatedEdges<'a> {
    pub fn len(&self) -> usize {
        match self {
            Self::Lines(edges) => edges.len(),
            Self::Units(edges, _) => edges.len(),
        }
    }

    /// Its line and its cost.
    fn number(&self, edge: usize) -> (usize, Decimal<'a>) {
        match self {
            Self::Lines(edges) => (edges[edge].line, edges[edge].cost),
            Self::Units(edges, scale) => (0, Decimal::short(edges[edge].cost, scale.places as i32)),
        }
    }

    /// If they count in this place as they are.
    fn already_in(&self, places: u32) -> Option<&[Edge]> {
        match self {
            Self::Units(edges, scale) if scale.places == places => Some(edges),
            _ => None,
        }
    }

    fn counted_in(&self, places: u32) -> Vec<Edge> {
        match self {
            Self::Lines(edges) => {
                edges.iter().map(|edge| Edge { ends: edge.ends, cost: units(edge.cost, places) }).collect()
            }
            Self::Units(edges, scale) => {
                let unit = 10u64.checked_pow(scale.places - places).unwrap_or(Cost::MAX);
                let edge =
                    |&Edge { ends, cost }| Edge { ends, cost: if unit == 1 { cost } else { cost / unit } };
                edges.par_iter().map(edge).collect()
            }
        }
    }
}

/// A graph whose costs are still the file's.
pub(super) struct StatedGraph<'a> {
    pub vertices: usize,
    pub edges: StatedEdges<'a>,
    pub terminals: Vec<Vertex>,
    /// These three are sorted by vertex.
    pub roots: Vec<Vertex>,
    pub prizes: Vec<StatedPrize<'a>>,
    pub groups: Vec<Vertex>,
    /// A large file with a longest route is seldom solved without it, and the model is half of its time and its memory.
    pub has_routes: bool,
}

impl StatedGraph<'_> {
    /// Its roots, its terminals and the vertices with a prize, sorted.
    pub fn sites(&self) -> Vec<Vertex> {
        let prized = self.prizes.iter().map(|prize| &prize.site);
        let mut all = Vec::from_iter(self.roots.iter().chain(&self.terminals).chain(prized).copied());
        all.sort_unstable();
        all
    }
}

pub(super) type Count<'a> = &'a dyn Fn(&StatedGraph) -> Result<(Counted, Costs), ParseError>;

/// The same, counted in some decimal place.
pub(super) struct Counted {
    pub graph: Arc<Graph>,
    pub sites: Arc<Sites>,
    pub model: LazyModel,
}

impl Counted {
    /// A solution, at what it would cost with ample tolls.
    fn ample_tree(&self) -> Option<Tree> {
        let tree = self.model.fallback()?;
        let overflows = self.model.has_lean_tolls || self.model.lacks_penalties;
        Some(if overflows { Tree { cost: TOO_DEAR, ..tree } } else { tree })
    }
}

impl StatedGraph<'_> {
    /// Each time that a line names a vertex.
    pub fn named(&mut self) -> impl Iterator<Item = &mut Vertex> {
        let (lines, units) = match &mut self.edges {
            StatedEdges::Lines(edges) => (&mut edges[..], &mut [][..]),
            StatedEdges::Units(edges, _) => (&mut [][..], &mut edges[..]),
        };
        let ends =
            lines.iter_mut().map(|edge| &mut edge.ends).chain(units.iter_mut().map(|edge| &mut edge.ends));
        let prized = self.prizes.iter_mut().map(|prize| &mut prize.site);
        ends.flatten().chain(&mut self.terminals).chain(&mut self.roots).chain(prized).chain(&mut self.groups)
    }

    /// Each cost and prize, with its line.
    fn numbers(&self) -> impl Iterator<Item = (usize, Decimal<'_>)> {
        let prizes = self.prizes.iter().map(|prize| (prize.line, prize.prize));
        (0..self.edges.len()).map(|edge| self.edges.number(edge)).chain(prizes)
    }

    /// With no look at the model, whose tolls may overflow, unless the file's own numbers do.
    pub fn without_a_model(&self) -> Result<(Counted, Costs), ParseError> {
        let scale = Scale { places: self.finest() };
        if capped_sum(self.numbers().map(|(_, number)| units(number, scale.places))) > AUTO_LIMIT {
            return self.in_integers(Some(Rounding::Auto));
        }
        Ok((
            self.counted_in(scale.places),
            Costs { scale, finest: scale, changed: Amounts::new([].into_iter()) },
        ))
    }

    fn finest(&self) -> u32 {
        match self.edges {
            StatedEdges::Lines(_) => self.numbers().map(|(_, number)| number.places()).max().unwrap_or(0),
            StatedEdges::Units(_, scale) => scale.places,
        }
    }

    pub fn in_integers(&self, rounding: Option<Rounding>) -> Result<(Counted, Costs), ParseError> {
        let finest = self.finest();
        let mut places = match rounding {
            Some(Rounding::Decimals(decimals)) => decimals.min(finest),
            Some(Rounding::Auto) | None => finest,
        };
        let mut counted = self.counted_in(places);
        let wants_ample =
            rounding == Some(Rounding::Auto) && self.vertices <= MOST_VERTICES_BEFORE_LEAN_TOLLS;
        let surely_fits = self.has_routes
            && Graph::is_large(counted.graph.edges())
            && Model::surely_fits(&counted.graph, &counted.sites)
                .is_some_and(|is_lean| !(is_lean && wants_ample));
        let may_overflow = !surely_fits
            && (counted.model.lacks_penalties
                || capped_sum(counted.model.graph.edges().iter().map(|edge| edge.cost)) == TOO_DEAR);
        // A stored job's decimals are found anew, so `auto` must round wherever it always has.
        let overflows = |tree: Tree| tree.cost == TOO_DEAR;
        let must_round = may_overflow
            && (counted.model.fallback().is_some_and(overflows)
                || rounding == Some(Rounding::Auto)
                    && counted.model.lacks_penalties
                    && !self.counted_in(0).model.lacks_penalties
                || wants_ample
                    && counted.ample_tree().is_some_and(overflows)
                    && !self.counted_in(0).ample_tree().is_some_and(overflows));
        if must_round {
            drop(counted);
            let fitting;
            (fitting, counted) = self.coarser_than(places)?;
            if rounding != Some(Rounding::Auto) {
                let culprit = self.numbers().find(|(_, number)| number.places() >= places);
                let line = culprit.map_or(1, |(line, _)| line);
                return Err(ParseError { line, fault: Fault::TooFine { places, fitting } });
            }
            places = fitting;
            LazyModel::force(&counted.model);
        }
        let may_differ = 0..self.edges.already_in(places).map_or(self.edges.len(), |_| 0);
        let changed = may_differ.map(|edge| (edge as EdgeId, self.edges.number(edge).1));
        let is_capped = |edge: EdgeId| counted.graph.edges()[edge as usize].cost == TOO_DEAR;
        let changed = Amounts::new(changed.filter(|&(edge, cost)| cost.places() > places || is_capped(edge)));
        Ok((counted, Costs { scale: Scale { places }, finest: Scale { places: finest }, changed }))
    }

    fn counted_in(&self, places: u32) -> Counted {
        let terminals = [&self.terminals[..], &self.roots].concat();
        let graph = Arc::new(Graph::of_file(self.vertices, self.edges.counted_in(places), terminals));
        let prize = |&StatedPrize { site, prize, .. }: &StatedPrize| Prize {
            site,
            cost: units(prize, places),
            stated: prize.amount(),
        };
        let prizes = self.prizes.iter().filter(|prize| !graph.is_terminal(prize.site)).map(prize).collect();
        let mut sites = Sites { roots: self.roots.clone(), prizes, groups: self.groups.clone() };
        sites.roots.dedup();
        sites.groups.dedup();
        let sites = Arc::new(sites);
        Counted { model: Model::lazy(&graph, &sites), graph, sites }
    }

    /// Starts from whole numbers, and adds as many places as the tree in hand leaves room for.
    fn coarser_than(&self, too_fine: u32) -> Result<(u32, Counted), ParseError> {
        let mut places = 0;
        loop {
            let counted = self.counted_in(places);
            let Tree { cost, edges } = counted.ample_tree().unwrap_or_default();
            if cost == TOO_DEAR && places > 0 {
                drop(counted);
                // Prizes that were 0 have come to have leaves, whose tolls no coarser tree showed.
                let fits = |(_, counted): &(_, Counted)| {
                    counted.ample_tree().is_none_or(|tree| tree.cost <= AUTO_LIMIT)
                };
                let coarser = (1..places).rev().map(|places| (places, self.counted_in(places))).find(fits);
                return Ok(coarser.unwrap_or_else(|| (0, self.counted_in(0))));
            } else if cost == TOO_DEAR && counted.model.fallback().is_some_and(|lean| lean.cost < TOO_DEAR) {
                return Ok((0, counted));
            } else if cost == TOO_DEAR {
                let own = edges.iter().map(|&edge| edge as usize).filter(|&edge| edge < self.edges.len());
                let dearest = |&(_, number): &(usize, Decimal)| units(number, places);
                let (culprit, fault) = match counted.sites.are_plain() {
                    true => (own.map(|edge| self.edges.number(edge)).max_by_key(dearest), Fault::Overflow),
                    false => (self.numbers().max_by_key(dearest), Fault::TollsOverflow),
                };
                return Err(ParseError { line: culprit.map_or(1, |(line, _)| line), fault });
            }
            // Each number has lost less than a unit, and a toll is a sum of up to twenty times all the numbers.
            let tolls =
                (self.prizes.len() + self.groups.len()) as Cost + 2 * Cost::from(!counted.sites.are_plain());
            let lost = edges.len() as Cost + 20 * tolls * self.numbers().count() as Cost;
            let room = AUTO_LIMIT / (cost + lost + 1);
            match room.checked_ilog10().unwrap_or(0).min(too_fine.saturating_sub(places + 1)) {
                0 => return Ok((places, counted)),
                more => places += more,
            }
        }
    }
}

fn units(number: Decimal, places: u32) -> Cost {
    number.units(Scale { places }).map_or(TOO_DEAR, |cost| cost.min(TOO_DEAR))
}
