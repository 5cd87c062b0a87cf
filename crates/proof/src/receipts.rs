//! The verdict without a certificate. The checker gives a receipt for each piece and node that it has seen, on whatever
//! machine, and here they are put together. Graphs are named by fingerprints, so no receipt can stand in for another's.
//!
//! Receipts guard against bugs and damage. They are easy to forge, so a certificate holds none.

use crate::rejection::ensure;
use crate::units::Ends;
use crate::{Checked, Cost, Fingerprint, Instance};
use receipt::{Receipt, hash};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The optimum of the `whole` is at least `min(cap, fixed + the optima of the rest)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceReceipt {
    whole: Fingerprint,
    cap: Cost,
    fixed: Cost,
    rest: Vec<Fingerprint>,
    check: u32,
}

impl PieceReceipt {
    pub(crate) fn issue(whole: Fingerprint, cap: Cost, fixed: Cost, rest: Vec<Fingerprint>) -> Self {
        let unchecked = Self { whole, cap, fixed, rest, check: 0 };
        Self { check: unchecked.checksum(), ..unchecked }
    }

    fn checksum(&self) -> u32 {
        let numbers = [self.cap, self.fixed].into_iter().chain(self.rest.iter().map(|graph| graph.number()));
        numbers.fold(self.whole.number(), hash) as u32
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    /// For the roots of the graphs that were searched.
    pub roots: Vec<(Fingerprint, Receipt)>,
    /// Each counts only on what comes before it.
    pub pieces: Vec<PieceReceipt>,
}

impl Receipts {
    /// Checks that the tree is one of the file's, costs what is claimed, and is optimal.
    pub fn confirm(&self, file: &Instance, tree: &[Ends], claimed: Cost) -> Checked {
        let (cost, bound) = (file.cost_of(tree)?, self.lower_bound(file.fingerprint()));
        ensure!(cost == claimed, "the tree costs {cost}, and not {claimed}");
        ensure!(bound >= cost, "the tree costs {cost}, but the receipts show only {bound}");
        Ok(())
    }

    /// Checks that the pieces lead from the file to these parts, so that a damaged plan is refused before it is searched.
    pub fn check_plan(pieces: &[PieceReceipt], file: &Instance, parts: &[Fingerprint]) -> Checked {
        let mut reached = rustc_hash::FxHashSet::from_iter([file.fingerprint()]);
        for piece in pieces.iter().rev() {
            ensure!(piece.check == piece.checksum(), "a receipt for presolve is damaged");
            ensure!(reached.contains(&piece.whole), "a piece does not come from this file");
            reached.extend(&piece.rest);
        }
        ensure!(parts.iter().all(|part| reached.contains(part)), "a part is not what presolve left");
        Ok(())
    }

    /// What the pieces show of the file's optimum, given bounds that the checker has passed on some other graphs.
    pub fn bound_on_file(pieces: &[PieceReceipt], file: &Instance, given: &[(Fingerprint, Cost)]) -> Cost {
        add_up(given.iter().copied(), pieces, file.fingerprint())
    }

    pub(crate) fn lower_bound(&self, graph: Fingerprint) -> Cost {
        let roots = self.roots.iter().map(|&(graph, receipt)| (graph, receipt.bound_at(graph.root())));
        add_up(roots, &self.pieces, graph)
    }
}

fn add_up(
    given: impl Iterator<Item = (Fingerprint, Cost)>,
    pieces: &[PieceReceipt],
    graph: Fingerprint,
) -> Cost {
    let mut known = FxHashMap::<Fingerprint, Cost>::default();
    let raise = |known: &mut FxHashMap<_, Cost>, graph, bound: Cost| {
        let own = known.entry(graph).or_default();
        *own = bound.max(*own);
    };
    given.for_each(|(graph, bound)| raise(&mut known, graph, bound));
    for piece in pieces.iter().filter(|piece| piece.check == piece.checksum()) {
        let rest = piece.rest.iter().filter_map(|graph| known.get(graph).copied());
        let bound = rest.fold(piece.fixed, Cost::saturating_add).min(piece.cap);
        raise(&mut known, piece.whole, bound);
    }
    known.get(&graph).copied().unwrap_or(0)
}
