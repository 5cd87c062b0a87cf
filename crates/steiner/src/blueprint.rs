//! A plan as it is stored and sent: the edges that presolve fixed, and the parts that it left.

use crate::branch::Engine;
use crate::disjoint_sets::DisjointSets;
use crate::evidence::Evidence;
use crate::graph::{Edge, EdgeId, Graph, Role, TOO_DEAR, Vertex};
use crate::heuristic::{self, Tree};
use crate::lift::{Fold, Settled};
use crate::origins::Origins;
use crate::tuning::MOST_PARTS;
use crate::{Assurance, Settings};
use proof::format::PieceId;
use search::{Cost, Failure};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::hash::Hash;

/// The first byte of a plan. It also covers what a solution's bytes and a code mean, which `formats` holds it to.
pub(crate) const FORMAT: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct Blueprint {
    pub fixed_cost: Cost,
    pub fixed: Vec<EdgeId>,
    pub parts: Vec<PartBlueprint>,
    pub evidence: Option<Evidence>,
    /// They follow the roles. A plan of format 1 has none.
    #[serde(skip)]
    pub folds: Vec<Fold>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PartBlueprint {
    pub vertex_count: u32,
    pub edges: Vec<Edge>,
    pub terminals: Vec<Vertex>,
    /// Those of all the parts follow the plan. One that 0.2 stored has `None`.
    #[serde(skip)]
    pub roles: Option<Vec<(Vertex, Role)>>,
    pub first_tree: Vec<EdgeId>,
    /// The instance's edges that each edge stands for. That of a kernel's site may have none.
    pub origins: Origins,
    /// Its name in the proof, if there is one.
    pub piece: Option<PieceId>,
    /// The bound to begin with, if the bounds have raced on it.
    pub engine: Option<Engine>,
    /// On its optimum, by the solver's word. What the checker has passed is in the evidence.
    pub bound: Cost,
    /// Whether presolve has left it to the search.
    pub is_handed_over: bool,
    /// What presolve has learnt of its methods. It is a hint, which another release may be unable to read.
    #[serde(with = "serde_bytes")]
    pub forecasts: Vec<u8>,
}

impl Blueprint {
    pub fn new(
        Settled { cost: fixed_cost, edges: fixed, folds }: Settled,
        mut parts: Vec<PartBlueprint>,
        evidence: Option<Evidence>,
    ) -> Self {
        parts.sort_by_key(|part| Reverse(part.edges.len()));
        Self { fixed_cost, fixed, parts, evidence, folds }
    }

    /// For a plan that is to be searched. The checker has no rule for gluing, so one with evidence stays as it is.
    pub fn with_few_parts(mut self) -> Self {
        let most = if self.evidence.is_some() { usize::MAX } else { MOST_PARTS };
        for (index, part) in self.parts.split_off(self.parts.len().min(most)).into_iter().enumerate() {
            self.parts[MOST_PARTS - 1 - index % MOST_PARTS].glue(part);
        }
        self
    }

    pub fn decode(graph: &Graph, bytes: &[u8], settings: Settings) -> Result<Self, Failure> {
        let [format @ 1..=FORMAT, bytes @ ..] = bytes else {
            return Err(Failure(format!(
                "the plan is in none of the formats 1 to {FORMAT}, which this release reads"
            )));
        };
        let damaged = |error| Failure(format!("cannot decode the plan: {error}"));
        let (mut plan, mut rest): (Self, _) = postcard::take_from_bytes(bytes).map_err(damaged)?;
        for part in &mut plan.parts {
            if !rest.is_empty() {
                (part.roles, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            }
        }
        if *format > 1 {
            plan.folds = postcard::from_bytes(rest).map_err(damaged)?;
        }
        let fits = |Fold { rivals, edges }: &Fold| {
            are_edges_of(graph, edges) && rivals.iter().all(|&rival| (rival as usize) < graph.vertex_count())
        };
        if !are_edges_of(graph, &plan.fixed)
            || !plan.folds.iter().all(fits)
            || !plan.parts.iter().all(|part| part.fits(graph))
        {
            return Err(Failure("the plan is not for this instance".to_owned()));
        }
        let has_evidence = plan.evidence.is_some() && plan.parts.iter().all(|part| part.piece.is_some());
        if has_evidence || settings.assurance == Assurance::Plain { Ok(plan) } else { Err(no_evidence()) }
    }

    pub fn encode(&self) -> Result<Vec<u8>, Failure> {
        let plan = postcard::to_stdvec(&(FORMAT, self));
        (self.parts.iter().fold(plan, |plan, part| postcard::to_extend(&part.roles, plan?)))
            .and_then(|plan| postcard::to_extend(&self.folds, plan))
            .map_err(|error| Failure(format!("cannot encode the plan: {error}")))
    }
}

impl PartBlueprint {
    pub fn graph(&self) -> Graph {
        Graph::new(self.vertex_count as usize, self.edges.clone(), self.terminals.clone())
            .with_roles(self.roles.iter().flatten().copied())
    }

    /// The same for two parts only if whatever is shown of one holds for the other.
    pub fn identity(&self) -> impl Hash + Eq + use<'_> {
        (self.vertex_count, &self.edges, &self.terminals, &self.roles, &self.origins)
    }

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
        let roles = self.roles.get_or_insert_default();
        roles.extend(other.roles.iter().flatten().map(|&(vertex, role)| (place(vertex), role)));
        roles.retain(|&(vertex, role)| vertex != hinge || role.is_hub());
        other.origins.iter().for_each(|own| self.origins.push_with(|edges| edges.extend(own)));
        self.bound += other.bound;
        self.is_handed_over &= other.is_handed_over;
    }

    /// Whether it can be opened for `graph` without a panic.
    fn fits(&self, graph: &Graph) -> bool {
        let vertices = self.edges.iter().flat_map(|edge| &edge.ends).chain(&self.terminals);
        self.vertex_count as usize <= graph.vertex_count()
            && vertices.into_iter().all(|&vertex| vertex < self.vertex_count)
            && self.first_tree.iter().all(|&edge| (edge as usize) < self.edges.len())
            && self.origins.iter().len() == self.edges.len()
            && self.origins.iter().all(|edges| are_edges_of(graph, edges))
            && self.is_searchable()
    }

    /// What a part relies on.
    fn is_searchable(&self) -> bool {
        let is_proper = |edge: &Edge| (1..=TOO_DEAR).contains(&edge.cost) && edge.ends[0] != edge.ends[1];
        self.edges.iter().all(is_proper) && !self.terminals.is_empty() && {
            let mut sets = DisjointSets::new(self.vertex_count as usize);
            self.edges.iter().for_each(|edge| _ = sets.splice(edge.ends));
            self.terminals.iter().all(|&terminal| sets.find(terminal) == sets.find(self.terminals[0]))
        }
    }
}

/// The tree of a part that is nearest to a tree of the `instance`, which has the vertices that are `inside`.
pub(crate) fn project(instance: &Graph, inside: &[bool], part: &Graph, origins: &Origins) -> Option<Tree> {
    let is_inside =
        |&edge: &EdgeId| instance.edges()[edge as usize].ends.iter().all(|&end| inside[end as usize]);
    let mut chosen = vec![false; part.vertex_count()];
    let is_used = |own: &[EdgeId]| !own.is_empty() && own.iter().all(is_inside);
    for (edge, _) in part.edges().iter().zip(origins.iter()).filter(|(_, own)| is_used(own)) {
        edge.ends.iter().for_each(|&end| chosen[end as usize] = true);
    }
    heuristic::mended(part, &chosen)
}

fn are_edges_of(graph: &Graph, edges: &[EdgeId]) -> bool {
    edges.iter().all(|&edge| (edge as usize) < graph.edges().len())
}

pub(crate) fn no_evidence() -> Failure {
    Failure("the job was presolved without a proof".into())
}
