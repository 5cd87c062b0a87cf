//! Finishes a small piece with a short run of the ordinary search, which saves the fleet a part.

use super::Run;
use super::piece::Piece;
use crate::branch::Part;
use crate::evidence::Notes;
use crate::heuristic::Tree;
use search::{Context, Cost, Cursor, Expansion, Problem, Solution};
use std::sync::Arc;

const MAX_EDGES: usize = 100;
const MAX_NODES: u32 = 100;

pub(super) fn finish(piece: &mut Piece, run: Run) {
    if piece.network.edge_count() > MAX_EDGES {
        return;
    }
    let Some((graph, tree)) = piece.snapshot() else { return };
    let part = Arc::new(Part::new(graph, tree.edges, &run.settings));
    let notes = piece.network.trail.notes();
    let mut search =
        ShortSearch { best: Arc::new(part.first_solution()), nodes_left: MAX_NODES, notes: &notes, run };
    let mut cursor = part.clone().noting_cursor(notes.clone());
    cursor.jump(&[]);
    let proved = search.close(&mut *cursor);
    let tree = Tree::new(part.graph(), part.edges_of(&search.best.bytes));
    piece.adopt(part.graph(), &tree);
    if proved {
        piece.settle(&tree, &notes);
    }
}

struct ShortSearch<'a> {
    best: Arc<Solution>,
    nodes_left: u32,
    notes: &'a Notes,
    run: Run<'a>,
}

impl ShortSearch<'_> {
    /// Whether the cursor's whole subtree was searched.
    fn close(&mut self, cursor: &mut dyn Cursor) -> bool {
        let Some(nodes_left) = self.nodes_left.checked_sub(1) else { return false };
        self.nodes_left = nodes_left;
        match cursor.expand(self) {
            Ok(Expansion::Closed) => true,
            Ok(Expansion::Split(decision)) => [decision, decision.complement()].into_iter().all(|side| {
                self.notes.assume(side);
                cursor.descend(side);
                self.close(cursor) && {
                    cursor.ascend();
                    self.notes.retract();
                    true
                }
            }),
            // The piece stays open, so the real search meets any failure again and reports it.
            Ok(Expansion::Interrupted) | Err(_) => false,
        }
    }
}

impl Context for ShortSearch<'_> {
    fn cutoff(&self) -> Cost {
        self.best.cost
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(self.best.clone())
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.best.cost {
            self.best = Arc::new(solution);
        }
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        self.run.stopped()
    }
}
