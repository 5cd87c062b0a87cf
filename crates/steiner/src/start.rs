//! A tree that the user starts from. It may have been made for another version of the file, so its edges are sought by their ends.

use crate::bitmap;
use crate::format::{Amount, Model};
use crate::graph::{EdgeId, Graph, Neighbour, Vertex};
use crate::heuristic::{Tree, shortest_paths};
use search::Solution;

/// What became of the given edges.
pub struct Start {
    /// For the search, unless it is too dear to be counted.
    pub solution: Option<Solution>,
    /// The tree to show, in the file's order. If the given edges join the terminals, it costs no more than they do,
    /// even where rounding hides the difference.
    pub edges: Vec<EdgeId>,
    /// The given edges that the file has, in its order.
    pub given: Vec<EdgeId>,
    /// In the file's own numbers.
    pub cost: Amount,
    /// The given edges that the file does not have.
    pub missing: usize,
    /// The edges of the tree that were not given.
    pub added: usize,
}

impl Start {
    /// `price` gives what edges cost in the file's own numbers, if they are a plan. `None` if no tree joins the terminals.
    pub(crate) fn mend(
        file: &Graph,
        model: &Model,
        (kept, missing): (Vec<EdgeId>, usize),
        price: &dyn Fn(&[EdgeId]) -> Option<Amount>,
    ) -> Option<Self> {
        let (graph, own) = (&*model.graph, file.edges().len() as EdgeId);
        let mut is_kept = vec![false; graph.edges().len()];
        kept.iter().for_each(|&edge| is_kept[edge as usize] = true);
        let is_kept = |&edge: &EdgeId| is_kept[edge as usize];

        let mut chosen = vec![false; graph.vertex_count()];
        let ends = kept.iter().flat_map(|&edge| file.edges()[edge as usize].ends);
        ends.chain(graph.terminals().iter().copied()).for_each(|vertex| chosen[vertex as usize] = true);
        let usable: Vec<_> = kept.iter().copied().chain(own..graph.edges().len() as EdgeId).collect();
        let as_given = Tree::spanning(&graph.with_edges(usable.iter().copied()), &chosen)
            .map(|tree| Tree::new(graph, tree.edges.iter().map(|&edge| usable[edge as usize]).collect()));

        // What is laid costs nothing more, but a toll is still to be paid.
        let length = |next: &Neighbour| match is_kept(&next.edge) {
            true => next.cost.saturating_sub(file.edges()[next.edge as usize].cost),
            false => next.cost,
        };
        // A toll that all terminals share orders none. Left in, it has the whole graph searched before each one is joined.
        let others = graph.terminals().iter().filter(|&&terminal| Some(terminal) != model.root);
        let least = |&terminal: &Vertex| graph.neighbours(terminal).iter().map(length).min();
        let toll = others.filter_map(least).min().filter(|_| model.offset > 0).unwrap_or(0);
        let length = |next: &Neighbour| {
            length(next).saturating_sub(if graph.is_terminal(next.vertex) { toll } else { 0 })
        };
        let mended = match model.root {
            Some(root) => shortest_paths::construct(graph, root, |_, next| length(next))?,
            None => Tree::default(),
        };
        let is_plan = |tree: &Tree| model.offset == 0 || model.admits(tree);
        let mut trees: Vec<_> = as_given.into_iter().chain([mended]).filter(is_plan).collect();
        trees.extend(trees.is_empty().then(|| model.fallback()).flatten());
        let solutions = trees.iter().filter_map(|tree| Tree::spanning(graph, &tree.vertices(graph)));
        let best = solutions.filter(|tree| model.admits(tree)).min_by_key(|tree| tree.cost);
        // The model has lost the sites whose prizes were rounded to 0, so the given edges themselves may be cheaper.
        let plans = trees.into_iter().map(|tree| tree.edges.into_iter().filter(|&edge| edge < own).collect());
        let priced = |edges: Vec<EdgeId>| Some((price(&edges)?, edges));
        let (cost, mut edges) =
            plans.chain([kept.clone()]).filter_map(priced).min_by(|a, b| a.0.cmp(&b.0))?;
        edges.sort_unstable();
        Some(Self {
            solution: best.and_then(|tree| bitmap::solution(graph, &tree)),
            cost,
            missing,
            added: edges.iter().filter(|edge| !is_kept(edge)).count(),
            edges,
            given: kept,
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::format::Rounding;
    use crate::{Instance, Settings, Technique};
    use search::{Cheapest, Instance as _, Presolved};

    #[test]
    fn a_start_keeps_the_sites_whose_prizes_are_rounded_to_nothing() {
        let file = "SECTION Start\nE 1 2\nEND\nSECTION Graph\nNodes 2\nEdges 1\nE 1 2 0.1\nEND\n\
                    SECTION Terminals\nTerminals 1\nRootP 1\nTP 2 0.9\nEND\n";
        for groups in ["", "SECTION Groups\nGroups 1\nG 2\nEND\n"] {
            let mut settings = Settings::default();
            settings.rounding = Some(Rounding::Decimals(0));
            let instance = Instance::parse([file, groups].concat().as_bytes(), settings).unwrap();
            assert_eq!(instance.start().unwrap().cost.to_string(), "0.1");
        }
    }

    #[test]
    fn the_search_begins_with_the_start_for_its_cutoff() {
        let file = "SECTION Graph\nNodes 4\nEdges 6\nE 1 2 5\nE 2 3 5\nE 1 3 5\nE 1 4 3\nE 2 4 3\nE 3 4 3\nEND\n\
                    SECTION Terminals\nTerminals 3\nT 1\nT 2\nT 3\nEND\n";
        for (start, cutoff) in [("", 10), ("SECTION Start\nE 1 4\nE 2 4\nE 3 4\nEND\n", 9)] {
            let settings = Settings::default().without([Technique::Presolve]);
            let instance = Instance::parse([start, file].concat().as_bytes(), settings).unwrap();
            let stopped = &mut Cheapest { is_interrupted: true, ..Cheapest::default() };
            let Ok(Presolved::Plan(plan)) = instance.presolve(1, 0, stopped) else { panic!() };
            assert_eq!(instance.open(&plan).unwrap().parts()[0].first_solution().cost, cutoff);
        }
    }

    #[test]
    fn a_file_that_is_only_read_has_the_same_numbers() {
        for cost in ["2.25", "1e30", "0.1234567890123456789012345"] {
            let file = format!(
                "SECTION Start\nE 1 2\nEND\nSECTION Graph\nNodes 3\nEdges 2\nE 1 2 7\nE 2 3 {cost}\nEND\n\
             SECTION Terminals\nTerminals 2\nT 1\nTP 2 9.5\nEND\nEOF\n"
            );
            let mut settings = Settings::default();
            settings.rounding = Some(Rounding::Auto);
            let both = [Instance::read(file.as_bytes()), Instance::parse(file.as_bytes(), settings)];
            let [read, parsed] = both.map(Result::unwrap).map(|own| {
                (
                    own.hash().to_owned(),
                    [0, 1].map(|edge| own.stated_cost(edge)),
                    own.total(&[]),
                    own.is_feasible(),
                )
            });
            assert_eq!(read, parsed);
        }
    }
}
