//! Presolve's output: the edges that it fixed, the parts that are left, and the way back to the instance.

use crate::branch::{Engine, Part};
use crate::evidence::{Auditor, Evidence};
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR, Vertex, capped_sum};
use crate::heuristic::{self, Tree};
use crate::{Assurance, Settings, bitmap};
use proof::format::PieceId;
use search::{Cost, Failure, Problem};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::sync::Arc;

/// Each part costs every peer a ledger.
const MAX_PARTS: usize = 256;

/// The first byte of a plan. It also covers what a solution's bytes and a code mean, which `formats` holds it to.
pub(crate) const FORMAT: u8 = 1;

/// A plan as it is stored and sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct Blueprint {
    fixed_cost: Cost,
    fixed: Vec<EdgeId>,
    parts: Vec<PartBlueprint>,
    evidence: Option<Evidence>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PartBlueprint {
    pub vertex_count: u32,
    pub edges: Vec<Edge>,
    pub terminals: Vec<Vertex>,
    pub first_tree: Vec<EdgeId>,
    /// The instance's edges that each edge stands for.
    pub origins: Vec<Vec<EdgeId>>,
    /// Its name in the proof, if there is one.
    pub piece: Option<PieceId>,
    /// The bound to begin with, if the bounds have raced on it.
    pub engine: Option<Engine>,
    /// On its optimum.
    pub bound: Cost,
}

impl Blueprint {
    pub fn new(
        graph: &Graph,
        fixed: Vec<EdgeId>,
        mut parts: Vec<PartBlueprint>,
        evidence: Option<Evidence>,
    ) -> Self {
        parts.sort_by_key(|part| Reverse(part.edges.len()));
        // The checker has no rule for gluing.
        let surplus =
            parts.split_off(if evidence.is_some() { parts.len() } else { parts.len().min(MAX_PARTS) });
        for (index, part) in surplus.into_iter().enumerate() {
            parts[MAX_PARTS - 1 - index % MAX_PARTS].glue(part);
        }
        let Tree { cost: fixed_cost, edges: fixed } = Tree::new(graph, fixed);
        Self { fixed_cost, fixed, parts, evidence }
    }

    pub fn encode(&self) -> Result<Vec<u8>, Failure> {
        postcard::to_stdvec(&(FORMAT, self))
            .map_err(|error| Failure(format!("cannot encode the plan: {error}")))
    }
}

impl PartBlueprint {
    /// Two graphs that share just one terminal have the sum of their optima.
    fn glue(&mut self, other: Self) {
        let (hinge, other_hinge, offset) = (self.terminals[0], other.terminals[0], self.vertex_count);
        let place = |vertex| {
            if vertex == other_hinge { hinge } else { offset + vertex - u32::from(vertex > other_hinge) }
        };
        self.vertex_count += other.vertex_count - 1;
        self.first_tree.extend(other.first_tree.iter().map(|edge| edge + self.edges.len() as EdgeId));
        self.edges.extend(other.edges.iter().map(|edge| Edge { ends: edge.ends.map(place), ..*edge }));
        self.terminals.extend(other.terminals[1..].iter().copied().map(place));
        self.origins.extend(other.origins);
        self.bound += other.bound;
    }

    /// Whether it can be opened for `graph` without a panic.
    fn fits(&self, graph: &Graph) -> bool {
        let vertices = self.edges.iter().flat_map(|edge| &edge.ends).chain(&self.terminals);
        self.vertex_count as usize <= graph.vertex_count()
            && vertices.into_iter().all(|&vertex| vertex < self.vertex_count)
            && self.first_tree.iter().all(|&edge| (edge as usize) < self.edges.len())
            && self.origins.len() == self.edges.len()
            && self.origins.iter().all(|edges| are_edges_of(graph, edges))
            && self.is_searchable()
    }

    /// What [`Part`] relies on.
    fn is_searchable(&self) -> bool {
        let is_proper = |edge: &Edge| (1..=TOO_DEAR).contains(&edge.cost) && edge.ends[0] != edge.ends[1];
        self.edges.iter().all(is_proper) && !self.terminals.is_empty() && {
            let graph = Graph::new(self.vertex_count as usize, self.edges.clone(), self.terminals.clone());
            Tree::spanning(&graph, &vec![true; graph.vertex_count()]).is_some()
        }
    }
}

fn are_edges_of(graph: &Graph, edges: &[EdgeId]) -> bool {
    edges.iter().all(|&edge| (edge as usize) < graph.edges().len())
}

pub(crate) struct Plan {
    graph: Arc<Graph>,
    fixed_cost: Cost,
    fixed: Vec<EdgeId>,
    parts: Vec<(Arc<Part>, Vec<Vec<EdgeId>>)>,
    problems: Vec<Arc<dyn Problem>>,
    evidence: Option<Evidence>,
    pieces: Vec<PieceId>,
    assurance: Assurance,
}

impl Plan {
    pub fn open(graph: Arc<Graph>, bytes: &[u8], settings: &Settings) -> Result<Self, Failure> {
        let [FORMAT, bytes @ ..] = bytes else {
            return Err(Failure(format!("the plan is not in format {FORMAT}, which this release reads")));
        };
        let Blueprint { fixed_cost, fixed, parts, evidence } = postcard::from_bytes(bytes)
            .map_err(|error| Failure(format!("cannot decode the plan: {error}")))?;
        if !are_edges_of(&graph, &fixed) || !parts.iter().all(|part| part.fits(&graph)) {
            return Err(Failure("the plan is not for this instance".to_owned()));
        }
        let pieces: Vec<PieceId> = parts.iter().filter_map(|part| part.piece).collect();
        if (evidence.is_none() || pieces.len() < parts.len()) && settings.assurance != Assurance::Plain {
            return Err(no_evidence());
        }
        let open = |part: PartBlueprint| {
            let graph = Graph::new(part.vertex_count as usize, part.edges, part.terminals);
            let auditor = part.piece.map(|piece| Auditor::new(&graph, piece, settings));
            (
                Arc::new(
                    Part::new(graph, part.first_tree, settings)
                        .after_race(part.engine, part.bound)
                        .audited_by(auditor),
                ),
                part.origins,
            )
        };
        let parts: Vec<_> = parts.into_iter().map(open).collect();
        let problems = parts.iter().map(|(part, _)| part.clone() as Arc<dyn Problem>).collect();
        Ok(Self {
            graph,
            fixed_cost,
            fixed,
            parts,
            problems,
            evidence,
            pieces,
            assurance: settings.assurance,
        })
    }

    fn targets(&self, optima: &[Cost]) -> Vec<(PieceId, Cost)> {
        self.pieces.iter().copied().zip(optima.iter().copied()).collect()
    }
}

pub(crate) fn no_evidence() -> Failure {
    Failure("the job was presolved without a proof".into())
}

impl search::Plan for Plan {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.problems
    }

    fn fixed_cost(&self) -> Cost {
        self.fixed_cost
    }

    fn assemble(&self, solutions: &[&[u8]]) -> Vec<u8> {
        let (mut edges, mut cost) = (self.fixed.clone(), self.fixed_cost);
        for ((part, origins), solution) in self.parts.iter().zip(solutions) {
            let tree = Tree::new(part.graph(), part.edges_of(solution));
            cost = capped_sum([cost, tree.cost]);
            edges.extend(tree.edges.into_iter().flat_map(|edge| &origins[edge as usize]));
        }
        // The parts' first trees may be too dear to be counted. The tree that the file was accepted for is not.
        let quick = (cost == TOO_DEAR).then(|| heuristic::quick_tree(&self.graph)).flatten();
        bitmap::pack(&bitmap::reached(&self.graph, &quick.map_or(edges, |tree| tree.edges)))
    }

    fn confirm(&self, optima: &[Cost], cost: Cost) -> Result<(), Failure> {
        self.evidence.as_ref().map_or(Ok(()), |evidence| evidence.confirm(&self.targets(optima), cost))
    }

    fn is_certifying(&self) -> bool {
        self.assurance == Assurance::Certify
    }

    fn preamble(&self, optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        let tree = bitmap::tree_of(&self.graph, solution).unwrap_or_default().edges;
        let tree = tree.iter().map(|&edge| self.graph.edges()[edge as usize].ends).collect();
        self.evidence.as_ref().ok_or_else(no_evidence)?.preamble(Some(tree), self.targets(optima))
    }
}
