//! A plan as it is searched, and the way from its parts' trees back to the instance.

use crate::blueprint::{Blueprint, PartBlueprint, no_evidence, project};
use crate::branch::SharedSearch;
use crate::evidence::{Auditor, Evidence, Reading};
use crate::format::Model;
use crate::graph::{EdgeId, Graph, capped_sum};
use crate::heuristic::Tree;
use crate::lift::{self, Fold};
use crate::origins::Origins;
use crate::part::Part;
use crate::schedule::{new_solver, saved_root};
use crate::share::lock;
use crate::{Assurance, Settings, bitmap};
use proof::Fingerprint;
use proof::format::{Ends, PieceId};
use search::flaws::{Flaw, is_planted};
use search::{Cost, Failure, Problem, Receipt, Solution};
use std::sync::{Arc, Mutex};

/// The search of a connected graph with positive costs and no parallel edges, with no presolve and no evidence.
pub fn bare_search(graph: Graph, settings: Settings) -> SharedSearch {
    SharedSearch::new(Part::new(graph, Vec::new(), settings, new_solver), None, 0, None)
}

pub(crate) struct Plan {
    model: Model,
    fixed_cost: Cost,
    fixed: Vec<EdgeId>,
    folds: Vec<Fold>,
    parts: Vec<(Arc<SharedSearch>, Origins)>,
    problems: Vec<Arc<dyn Problem>>,
    evidence: Option<(Evidence, Arc<Reading>)>,
    pieces: Vec<(PieceId, Fingerprint)>,
    assurance: Assurance,
    /// What the checker last passed. A job asks twice as it ends, and a region takes seconds.
    confirmed: Mutex<Option<(Vec<Receipt>, Solution)>>,
}

impl Plan {
    pub fn open(
        model: Model,
        file: Option<Arc<Reading>>,
        bytes: &[u8],
        settings: &Settings,
    ) -> Result<Self, Failure> {
        let Blueprint { fixed_cost, fixed, parts, evidence, folds } =
            Blueprint::decode(&model.graph, bytes, *settings)?;
        let (mut pieces, mut names) = (Vec::new(), Vec::new());
        let open = |mut part: PartBlueprint| {
            if is_planted(Flaw::DamagedPlan) {
                part.edges.iter_mut().step_by(2).for_each(|edge| edge.cost += 1);
            }
            let graph = part.graph();
            let auditor = part.piece.map(|piece| Auditor::new(&graph, piece, settings));
            pieces.extend(part.piece.zip(auditor.as_ref().map(Auditor::fingerprint)));
            names.extend(auditor.as_ref().map(Auditor::name));
            let saved_root = saved_root(&part.forecasts).into();
            let own = Part { saved_root, ..Part::new(graph, part.first_tree, *settings, new_solver) };
            (Arc::new(SharedSearch::new(own, part.engine, part.bound, auditor)), part.origins)
        };
        let parts: Vec<_> = parts.into_iter().map(open).collect();
        let evidence = evidence.zip(file);
        evidence.iter().try_for_each(|(evidence, file)| evidence.check(file, &names))?;
        let problems = parts.iter().map(|(part, _)| part.clone() as Arc<dyn Problem>).collect();
        Ok(Self {
            model,
            fixed_cost,
            fixed,
            folds,
            parts,
            problems,
            evidence,
            pieces,
            confirmed: Mutex::default(),
            assurance: settings.assurance,
        })
    }

    fn tree_of(&self, solution: &[u8]) -> Vec<Ends> {
        let tree = self.model.tree_of(solution).unwrap_or_default().edges;
        tree.iter().map(|&edge| self.model.graph.edges()[edge as usize].ends).collect()
    }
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
            edges.extend(tree.edges.into_iter().flat_map(|edge| origins.of(edge)));
        }
        // The parts' first trees may be too dear to be a solution. The tree that the file was accepted for is not.
        let quick = (!self.model.affords(cost)).then(|| self.model.fallback()).flatten();
        let graph = &self.model.graph;
        let lifted = || lift::vertices_within(graph, edges, &self.folds, cost);
        let bytes = bitmap::pack(&quick.map_or_else(lifted, |it| it.vertices(graph)));
        let simplest = self.model.ceiling.as_ref().filter(|_| self.model.is_shortcut(&bytes));
        simplest.map_or(bytes, |it| bitmap::pack(&it.vertices(graph)))
    }

    fn is_relaxed(&self) -> bool {
        self.model.has_lean_tolls
    }

    fn project(&self, whole: &[u8]) -> Vec<Option<Solution>> {
        let Some(tree) = self.model.tree_of(whole) else { return Vec::new() };
        let inside = tree.vertices(&self.model.graph);
        let nearest = |(part, origins): &(Arc<SharedSearch>, Origins)| {
            let tree = project(&self.model.graph, &inside, part.graph(), origins)?;
            let bytes = bitmap::pack(&tree.vertices(part.graph()));
            Some(Solution { cost: part.cost_of(&bytes)?, bytes })
        };
        self.parts.iter().map(nearest).collect()
    }

    fn confirm(&self, roots: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        let Some((evidence, file)) = &self.evidence else { return Ok(()) };
        let claim = Some((roots.to_vec(), solution.clone()));
        if *lock(&self.confirmed) == claim {
            return Ok(());
        }
        let roots = self.pieces.iter().map(|piece| piece.1).zip(roots.iter().copied()).collect();
        // The checker looks each up among its own, which are in this order.
        let mut tree = self.tree_of(&solution.bytes);
        tree.sort_unstable_by_key(|&[a, b]| a.min(b));
        evidence.confirm(file, roots, &tree, solution.cost).map(|()| *lock(&self.confirmed) = claim)
    }

    fn is_certifying(&self) -> bool {
        self.assurance == Assurance::Certify
    }

    fn lacks_proof(&self) -> bool {
        self.evidence.as_ref().is_some_and(|(evidence, _)| evidence.lacks_steps())
    }

    fn preamble(&self, optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        let targets = self.pieces.iter().map(|piece| piece.0).zip(optima.iter().copied()).collect();
        self.evidence.as_ref().ok_or_else(no_evidence)?.0.preamble(Some(self.tree_of(solution)), targets)
    }
}
