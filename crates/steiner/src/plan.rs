//! Presolve's output: the edges that it fixed, the parts that are left, and the way back to the instance.

use crate::branch::{Engine, Part};
use crate::evidence::{Auditor, Evidence, Reading};
use crate::format::Model;
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR, Vertex, capped_sum};
use crate::heuristic::{self, Tree};
use crate::tuning::MOST_PARTS;
use crate::{Assurance, Settings, bitmap};
use proof::Fingerprint;
use proof::format::{Ends, PieceId};
use search::flaws::{Flaw, is_planted};
use search::{Cost, Failure, Problem, Receipt, Solution};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::hash::Hash;
use std::sync::Arc;

/// The first byte of a plan. It also covers what a solution's bytes and a code mean, which `formats` holds it to.
pub(crate) const FORMAT: u8 = 1;

/// A plan as it is stored and sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct Blueprint {
    pub fixed_cost: Cost,
    pub fixed: Vec<EdgeId>,
    pub parts: Vec<PartBlueprint>,
    pub evidence: Option<Evidence>,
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
    /// On its optimum, by the solver's word. What the checker has passed is in the evidence.
    pub bound: Cost,
    /// Whether presolve has left it to the search.
    pub is_ripe: bool,
    /// What presolve has learnt of its methods. It is a hint, which another release may be unable to read.
    #[serde(with = "serde_bytes")]
    pub course: Vec<u8>,
}

impl Blueprint {
    pub fn new(
        graph: &Graph,
        fixed: Vec<EdgeId>,
        mut parts: Vec<PartBlueprint>,
        evidence: Option<Evidence>,
    ) -> Self {
        parts.sort_by_key(|part| Reverse(part.edges.len()));
        let Tree { cost: fixed_cost, edges: fixed } = Tree::new(graph, fixed);
        Self { fixed_cost, fixed, parts, evidence }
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
        let [FORMAT, bytes @ ..] = bytes else {
            return Err(Failure(format!("the plan is not in format {FORMAT}, which this release reads")));
        };
        let plan: Self = postcard::from_bytes(bytes)
            .map_err(|error| Failure(format!("cannot decode the plan: {error}")))?;
        if !are_edges_of(graph, &plan.fixed) || !plan.parts.iter().all(|part| part.fits(graph)) {
            return Err(Failure("the plan is not for this instance".to_owned()));
        }
        let has_evidence = plan.evidence.is_some() && plan.parts.iter().all(|part| part.piece.is_some());
        if has_evidence || settings.assurance == Assurance::Plain { Ok(plan) } else { Err(no_evidence()) }
    }

    pub fn encode(&self) -> Result<Vec<u8>, Failure> {
        postcard::to_stdvec(&(FORMAT, self))
            .map_err(|error| Failure(format!("cannot encode the plan: {error}")))
    }
}

impl PartBlueprint {
    pub fn graph(&self) -> Graph {
        Graph::new(self.vertex_count as usize, self.edges.clone(), self.terminals.clone())
    }

    /// The same for two parts only if whatever is shown of one holds for the other.
    pub fn identity(&self) -> impl Hash + Eq + use<'_> {
        (self.vertex_count, &self.edges, &self.terminals, &self.origins)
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
        self.origins.extend(other.origins);
        self.bound += other.bound;
        self.is_ripe &= other.is_ripe;
    }

    /// Whether it can be opened for `graph` without a panic.
    fn fits(&self, graph: &Graph) -> bool {
        let vertices = self.edges.iter().flat_map(|edge| &edge.ends).chain(&self.terminals);
        self.vertex_count as usize <= graph.vertex_count()
            && vertices.into_iter().all(|&vertex| vertex < self.vertex_count)
            && self.first_tree.iter().all(|&edge| (edge as usize) < self.edges.len())
            && self.origins.len() == self.edges.len()
            && self.origins.iter().all(|edges| !edges.is_empty() && are_edges_of(graph, edges))
            && self.is_searchable()
    }

    /// What [`Part`] relies on.
    fn is_searchable(&self) -> bool {
        let is_proper = |edge: &Edge| (1..=TOO_DEAR).contains(&edge.cost) && edge.ends[0] != edge.ends[1];
        self.edges.iter().all(is_proper) && !self.terminals.is_empty() && {
            let graph = self.graph();
            Tree::spanning(&graph, &vec![true; graph.vertex_count()]).is_some()
        }
    }
}

/// The tree of a part that is nearest to a tree of the `instance`, which has the vertices that are `inside`.
pub(crate) fn project(
    instance: &Graph,
    inside: &[bool],
    part: &Graph,
    origins: impl Iterator<Item = impl AsRef<[EdgeId]>>,
) -> Option<Tree> {
    let is_inside =
        |&edge: &EdgeId| instance.edges()[edge as usize].ends.iter().all(|&end| inside[end as usize]);
    let mut chosen = vec![false; part.vertex_count()];
    for (edge, _) in part.edges().iter().zip(origins).filter(|(_, own)| own.as_ref().iter().all(is_inside)) {
        edge.ends.iter().for_each(|&end| chosen[end as usize] = true);
    }
    heuristic::mended(part, &chosen)
}

fn are_edges_of(graph: &Graph, edges: &[EdgeId]) -> bool {
    edges.iter().all(|&edge| (edge as usize) < graph.edges().len())
}

pub(crate) struct Plan {
    model: Model,
    fixed_cost: Cost,
    fixed: Vec<EdgeId>,
    parts: Vec<(Arc<Part>, Vec<Vec<EdgeId>>)>,
    problems: Vec<Arc<dyn Problem>>,
    evidence: Option<(Evidence, Arc<Reading>)>,
    pieces: Vec<(PieceId, Fingerprint)>,
    assurance: Assurance,
}

impl Plan {
    pub fn open(
        model: Model,
        file: Option<Arc<Reading>>,
        bytes: &[u8],
        settings: &Settings,
    ) -> Result<Self, Failure> {
        let Blueprint { fixed_cost, fixed, parts, evidence } =
            Blueprint::decode(&model.graph, bytes, *settings)?;
        let mut pieces = Vec::new();
        let open = |mut part: PartBlueprint| {
            if is_planted(Flaw::DamagedPlan) {
                part.edges.iter_mut().step_by(2).for_each(|edge| edge.cost += 1);
            }
            let graph = Graph::new(part.vertex_count as usize, part.edges, part.terminals);
            let auditor = part.piece.map(|piece| Auditor::new(&graph, piece, settings));
            pieces.extend(part.piece.zip(auditor.as_ref().map(Auditor::fingerprint)));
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
        let (evidence, graphs) = (evidence.zip(file), pieces.iter().map(|piece| piece.1).collect::<Vec<_>>());
        evidence.iter().try_for_each(|(evidence, file)| evidence.check(file, &graphs))?;
        let problems = parts.iter().map(|(part, _)| part.clone() as Arc<dyn Problem>).collect();
        Ok(Self {
            model,
            fixed_cost,
            fixed,
            parts,
            problems,
            evidence,
            pieces,
            assurance: settings.assurance,
        })
    }

    fn tree_of(&self, solution: &[u8]) -> Vec<Ends> {
        let tree = bitmap::tree_of(&self.model.graph, solution).unwrap_or_default().edges;
        tree.iter().map(|&edge| self.model.graph.edges()[edge as usize].ends).collect()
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

    fn lower_bound(&self, searched: &[Cost]) -> Cost {
        let Some((evidence, file)) = &self.evidence else {
            return search::sum_of_bounds(self.fixed_cost, &self.problems, searched);
        };
        let parts: Vec<_> = self.pieces.iter().map(|piece| piece.1).zip(searched.iter().copied()).collect();
        evidence.lower_bound(file, &parts)
    }

    fn assemble(&self, solutions: &[&[u8]]) -> Vec<u8> {
        let (mut edges, mut cost) = (self.fixed.clone(), self.fixed_cost);
        for ((part, origins), solution) in self.parts.iter().zip(solutions) {
            let tree = Tree::new(part.graph(), part.edges_of(solution));
            cost = capped_sum([cost, tree.cost]);
            edges.extend(tree.edges.into_iter().flat_map(|edge| &origins[edge as usize]));
        }
        // The parts' first trees may be too dear to be a solution. The tree that the file was accepted for is not.
        let quick = (!self.model.admits(cost)).then(|| self.model.fallback()).flatten();
        bitmap::pack(&bitmap::reached(&self.model.graph, &quick.map_or(edges, |tree| tree.edges)))
    }

    fn project(&self, whole: &[u8]) -> Vec<Option<Solution>> {
        let Some(tree) = bitmap::tree_of(&self.model.graph, whole) else { return Vec::new() };
        let inside = tree.vertices(&self.model.graph);
        let nearest = |(part, origins): &(Arc<Part>, Vec<Vec<EdgeId>>)| {
            let tree = project(&self.model.graph, &inside, part.graph(), origins.iter())?;
            let bytes = bitmap::pack(&tree.vertices(part.graph()));
            Some(Solution { cost: part.cost_of(&bytes)?, bytes })
        };
        self.parts.iter().map(nearest).collect()
    }

    fn confirm(&self, roots: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        let Some((evidence, file)) = &self.evidence else { return Ok(()) };
        let roots = self.pieces.iter().map(|piece| piece.1).zip(roots.iter().copied()).collect();
        evidence.confirm(file, roots, &self.tree_of(&solution.bytes), solution.cost)
    }

    fn is_certifying(&self) -> bool {
        self.assurance == Assurance::Certify
    }

    fn preamble(&self, optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        let targets = self.pieces.iter().map(|piece| piece.0).zip(optima.iter().copied()).collect();
        self.evidence.as_ref().ok_or_else(no_evidence)?.0.preamble(Some(self.tree_of(solution)), targets)
    }
}
