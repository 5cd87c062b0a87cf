//! What the windows' sheets mean for each other, and which of them outlast a change of prices.

use super::atlas::Atlas;
use super::cells::Cell;
use super::task::Sheet;
use crate::components::noisy_edges;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, EdgeId};
use search::flaws::{Flaw, is_planted};

/// Of all sheets, sorted.
pub(super) fn edges(sheets: &[Option<Sheet>]) -> Vec<EdgeId> {
    let mut edges: Vec<_> = sheets.iter().flatten().flat_map(|sheet| &sheet.edges).copied().collect();
    edges.sort_unstable();
    edges.dedup();
    edges
}

/// Whether the terminals are connected, as a trial needs. Guesses may leave them apart.
pub(super) fn join_all(atlas: &Atlas, edges: &[EdgeId], added: &[Edge]) -> bool {
    let (graph, mut sets) = (atlas.graph(), DisjointSets::new(atlas.graph().vertex_count()));
    edges
        .iter()
        .map(|&edge| &graph.edges()[edge as usize])
        .chain(added)
        .for_each(|edge| _ = sets.join(edge.ends));
    graph.terminals().windows(2).all(|pair| sets.find(pair[0]) == sets.find(pair[1]))
}

/// Gives each window that lacks a cell that others share with it all of those, and rings to spare. Returns their numbers.
pub(super) fn widen(
    atlas: &Atlas,
    windows: &mut [Vec<Cell>],
    sheets: &[Option<Sheet>],
    spare: u32,
) -> Vec<usize> {
    let mut widened = Vec::new();
    for (number, window) in windows.iter_mut().enumerate() {
        let shared = sheets.iter().flatten().flat_map(|sheet| &sheet.shared);
        let needed =
            || shared.clone().filter(|(_, windows)| windows >> number & 1 == 1).map(|&(cell, _)| cell);
        let lacking = needed().filter(|cell| window.binary_search(cell).is_err()).count();
        if lacking > 0 && !is_planted(Flaw::WindowsStayNarrow) {
            tracing::trace!(number, lacking);
            window.extend(atlas.cells.widened(needed(), spare));
            window.sort_unstable();
            window.dedup();
            widened.push(number);
        }
    }
    widened
}

/// With no virtual edges, listing the windows would only find the advice's `edges` again. So each is taken to keep
/// those that it has.
pub(super) fn deal_out(atlas: &Atlas, windows: &[Vec<Cell>], edges: &[EdgeId], advice: &mut [Option<Sheet>]) {
    let holders = holders(atlas, windows);
    let holders_of = |&edge: &EdgeId| {
        let [a, b] = atlas.graph().edges()[edge as usize].ends.map(|end| atlas.cells.of[end as usize]);
        (edge, holders[a as usize] & holders[b as usize])
    };
    let edges = Vec::from_iter(edges.iter().map(holders_of));
    for (number, sheet) in advice.iter_mut().flatten().enumerate() {
        sheet.edges = edges.iter().filter(|edge| edge.1 >> number & 1 == 1).map(|edge| edge.0).collect();
        stretch(atlas, windows, number, sheet);
    }
}

/// Guesses that the sheet of a narrower window holds for this one, if it shares all that it can.
pub(super) fn stretch(atlas: &Atlas, windows: &[Vec<Cell>], number: usize, sheet: &mut Sheet) {
    let holders = holders(atlas, windows);
    sheet.shared =
        windows[number].iter().map(|&cell| (cell, holders[cell as usize] & !(1 << number))).collect();
    (sheet.is_guess, sheet.check) = (true, None);
}

/// The windows whose listings differ with these two lists of added edges.
pub(super) fn outdated(atlas: &Atlas, windows: &[Vec<Cell>], added: [&[Edge]; 2]) -> Vec<usize> {
    let (holders, [old, new]) =
        (holders(atlas, windows), added.map(|added| noisy_edges(atlas.graph(), added)));
    let differs = |&number: &usize| {
        let is_inside = |cell: Cell| holders[cell as usize] >> number & 1 == 1;
        old.0 != new.0 || joins(atlas, &old.1, is_inside) != joins(atlas, &new.1, is_inside)
    };
    (0..windows.len()).filter(differs).collect()
}

/// The `sorted` edges at which Kruskal's algorithm joins terminals of a window, each with the first of either set.
fn joins(atlas: &Atlas, sorted: &[Edge], is_inside: impl Fn(Cell) -> bool) -> Vec<(Edge, [Cell; 2])> {
    let mut sets = DisjointSets::new(atlas.cells.count());
    let join = |&edge: &Edge| {
        let mut firsts = edge.ends.map(|end| sets.find(atlas.cells.of[end as usize]));
        firsts.sort_unstable_by_key(|&cell| (!is_inside(cell), cell));
        (sets.join(firsts) && is_inside(firsts[1])).then_some((edge, firsts))
    };
    sorted.iter().filter_map(join).collect()
}

/// By cell, the set of windows that have it.
fn holders(atlas: &Atlas, windows: &[Vec<Cell>]) -> Vec<u64> {
    let mut holders = vec![0; atlas.cells.count()];
    for (number, cells) in windows.iter().enumerate() {
        cells.iter().for_each(|&cell| holders[cell as usize] |= 1 << number);
    }
    holders
}
