//! A user's file as the engine sees it, and the way from a solution back to the file's own numbers.

use crate::disjoint_sets::DisjointSets;
use crate::evidence::Dossier;
use crate::format::{self, ParseError, Scale};
use crate::graph::{Graph, Vertex};
use crate::{Assurance, Settings, bitmap, plan, reduce};
use search::{Context, Cost, Failure, Presolved};
use std::sync::Arc;

/// An edge in the file's own vertex numbers: from, to and cost.
pub type FileEdge = (u32, u32, Cost);

/// Costs count in the file's finest decimal place. Its solutions do not depend on any plan.
pub struct Instance {
    name: Option<String>,
    graph: Arc<Graph>,
    scale: Scale,
    coordinates: Vec<(Vertex, [f64; 2])>,
    settings: Settings,
    /// Kept only for the checker, which reads it for itself.
    file: Option<Vec<u8>>,
}

/// Why a list of edges is not a tree of the stated cost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongAnswer {
    #[error("the file has no edge between {from} and {to} that costs {cost}")]
    NoSuchEdge { from: u32, to: u32, cost: String },
    #[error("the edge between {from} and {to} closes a cycle")]
    Cycle { from: u32, to: u32 },
    #[error("vertex {0} is not connected to the rest of the tree")]
    Disconnected(u32),
    #[error("the edges cost {actual}, not {stated}")]
    WrongCost { stated: String, actual: String },
}

impl Instance {
    /// Reads a SteinLib `.stp` or PACE `.gr` file.
    pub fn parse(bytes: &[u8], settings: Settings) -> Result<Self, ParseError> {
        let format::File { name, graph, scale, coordinates } = format::parse(bytes)?;
        let file = (settings.assurance != Assurance::Plain).then(|| bytes.to_vec());
        Ok(Self { name, graph: Arc::new(graph), scale, coordinates, settings, file })
    }

    /// The name in the file's comment.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    /// Vertex `n` of the file is its vertex `n - 1`, and its edges are in the file's order.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// The first two coordinates of a vertex, which is in the file's own numbers.
    pub fn coordinates(&self, vertex: u32) -> Option<[f64; 2]> {
        let found = self.coordinates.binary_search_by_key(&vertex, |&(known, _)| known + 1);
        found.ok().map(|index| self.coordinates[index].1)
    }

    /// A solution's edges in the file's order, or `None` if the bytes are not a solution.
    pub fn edges_of(&self, solution: &[u8]) -> Option<Vec<FileEdge>> {
        let mut edges = bitmap::tree_of(&self.graph, solution)?.edges;
        edges.sort_unstable();
        let edges = edges.into_iter().map(|edge| self.graph.edges()[edge as usize]);
        Some(edges.map(|edge| (edge.ends[0] + 1, edge.ends[1] + 1, edge.cost)).collect())
    }

    pub fn scale(&self) -> Scale {
        self.scale
    }

    /// In the file's units, exactly, and valid as a JSON number.
    pub fn format_cost(&self, cost: Cost) -> String {
        self.scale.format(cost)
    }

    /// The inverse of [`Instance::format_cost`]. `None` for a number that no tree of this file could cost.
    pub fn parse_cost(&self, text: &str) -> Option<Cost> {
        self.scale.parse(text)
    }

    /// Checks that the edges are the file's, form one tree that holds every terminal, and add up to `cost`.
    pub fn check(&self, edges: &[FileEdge], cost: Cost) -> Result<(), WrongAnswer> {
        let mut sets = DisjointSets::new(self.graph.vertex_count());
        for &(from, to, cost) in edges {
            if !self.has_edge((from, to, cost)) {
                return Err(WrongAnswer::NoSuchEdge { from, to, cost: self.format_cost(cost) });
            }
            if !sets.join([from - 1, to - 1]) {
                return Err(WrongAnswer::Cycle { from, to });
            }
        }
        let members = self.graph.terminals().iter().copied().chain(edges.iter().map(|&(from, ..)| from - 1));
        if let Some(stray) = first_stray(&mut sets, members) {
            return Err(WrongAnswer::Disconnected(stray + 1));
        }
        match edges.iter().map(|&(.., cost)| cost).sum() {
            actual if actual == cost => Ok(()),
            actual => Err(WrongAnswer::WrongCost {
                stated: self.format_cost(cost),
                actual: self.format_cost(actual),
            }),
        }
    }

    /// Whether any tree joins the terminals.
    pub fn is_feasible(&self) -> bool {
        let mut sets = DisjointSets::new(self.graph.vertex_count());
        for edge in self.graph.edges() {
            sets.join(edge.ends);
        }
        first_stray(&mut sets, self.graph.terminals().iter().copied()).is_none()
    }

    fn dossier(&self) -> Result<Option<Arc<Dossier>>, Failure> {
        self.file.as_ref().map(|file| Dossier::open(file, self.settings.assurance)).transpose()
    }

    fn has_edge(&self, (from, to, cost): FileEdge) -> bool {
        let known = |vertex: u32| (1..=self.graph.vertex_count()).contains(&(vertex as usize));
        if !known(from) || !known(to) {
            return false;
        }
        let mut ends = [from - 1, to - 1];
        ends.sort_by_key(|&end| self.graph.neighbours(end).len());
        self.graph.neighbours(ends[0]).iter().any(|next| next.vertex == ends[1] && next.cost == cost)
    }
}

/// The first vertex that is not in one set with those before it.
fn first_stray(sets: &mut DisjointSets, mut vertices: impl Iterator<Item = Vertex>) -> Option<Vertex> {
    let home = sets.find(vertices.next()?);
    vertices.find(|&vertex| sets.find(vertex) != home)
}

impl search::Instance for Instance {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        bitmap::tree_of(&self.graph, solution).map(|tree| tree.cost)
    }

    fn presolve(&self, threads: usize, seed: u64, context: &mut dyn Context) -> Result<Presolved, Failure> {
        let dossier = self.dossier()?;
        if !self.is_feasible() {
            dossier.map_or(Ok(()), |dossier| dossier.confirm_infeasible())?;
            return Ok(Presolved::Infeasible);
        }
        let blueprint =
            reduce::presolve(&self.graph, self.settings, dossier.as_ref(), threads, seed, context)?;
        Ok(Presolved::Plan(blueprint.encode()?))
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn search::Plan>, Failure> {
        Ok(Arc::new(plan::Plan::open(self.graph.clone(), plan, &self.settings)?))
    }

    fn certify_infeasible(&self) -> Result<Vec<u8>, Failure> {
        let dossier = self.dossier()?.ok_or_else(plan::no_evidence)?;
        dossier.conclude()?.preamble(None, Vec::new())
    }
}
