//! Ways to find good trees quickly. They prove nothing.

mod branches;
mod closure;
pub(crate) mod fusion;
pub(crate) mod gaps;
mod homes;
mod insertion;
mod key_moves;
mod mergeable_heap;
pub(crate) mod shortest_paths;
mod spanning_forest;
mod tree;
mod voronoi;
pub mod weighting;

use crate::effort::Effort;
use crate::graph::{Graph, Neighbour, TOO_DEAR, Vertex};
use crate::hub::Hub;
use crate::tuning::{GAPS_WIDEST_SITE, LOCAL_SEARCH_MOST_EDGES};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::Cost;
pub use tree::Tree;
pub(crate) use voronoi::Voronoi;

#[derive(Clone, Copy)]
enum Moves {
    Branches,
    KeyPaths,
    /// The same, on the streets alone.
    BetweenHomes,
    Insertions,
    Gaps,
}

const MOVES: [Moves; 3] = [Moves::Branches, Moves::KeyPaths, Moves::Insertions];

/// About the work of a search for shortest paths, which counts none itself.
pub(crate) fn pass_work(graph: &Graph) -> u64 {
    (120 * graph.vertex_count() + 12 * graph.edges().len()) as u64
}

/// About the work of [`local_search`].
pub(crate) fn local_search_work(graph: &Graph) -> u64 {
    12 * pass_work(graph)
}

/// Applies vertex insertion, key-path exchange and key-vertex elimination until none helps.
///
/// A round reads the whole map, and on a large one some move always helps. So that gets only a few rounds.
pub fn local_search(graph: &Graph, mut tree: Tree, stop: &dyn Fn() -> bool) -> Tree {
    let (mut failures, rounds) = (0, LOCAL_SEARCH_MOST_EDGES.div_ceil(graph.edges().len().max(1)));
    for moves in MOVES.iter().cycle().take(rounds * MOVES.len()) {
        if failures == MOVES.len() || stop() {
            break;
        }
        match improve(graph, &tree, *moves, stop) {
            Some(better) => (tree, failures) = (better, 0),
            None => failures += 1,
        }
    }
    tree
}

/// One pass of each kind of move. Among groups, those that gain most on a rough tree.
pub fn one_round(graph: &Graph, tree: Tree, stop: &dyn Fn() -> bool) -> Tree {
    let has_groups = 2 * graph.leaves().count() > graph.terminals().len() && Hub::of(graph).is_none();
    let moves = match (has_drops(graph), has_groups) {
        (true, true) => &[Moves::BetweenHomes, Moves::Gaps][..],
        (true, false) => &[Moves::Branches, Moves::KeyPaths, Moves::Gaps],
        (false, true) => &[Moves::BetweenHomes, Moves::Branches],
        (false, false) => &MOVES,
    };
    moves
        .iter()
        .take_while(|_| !stop())
        .fold(tree, |tree, &moves| improve(graph, &tree, moves, stop).unwrap_or(tree))
}

/// Whether most terminals are sites with a few edges each.
fn has_drops(graph: &Graph) -> bool {
    let is_narrow = |&site: &Vertex| graph.neighbours(site).len() <= GAPS_WIDEST_SITE;
    2 * graph.leaves().filter(is_narrow).count() > graph.terminals().len()
}

/// The same tree, unless there are sites.
pub(crate) fn with_branches_that_pay(graph: &Graph, tree: Tree) -> Tree {
    improve(graph, &tree, Moves::Branches, &|| false).unwrap_or(tree)
}

fn improve(graph: &Graph, tree: &Tree, moves: Moves, stop: &dyn Fn() -> bool) -> Option<Tree> {
    let changed = match moves {
        _ if tree.edges.is_empty() || tree.cost == TOO_DEAR => None,
        Moves::Branches => match Hub::of(graph) {
            Some(hub) => branches::improve(graph, hub, tree),
            None => branches::prune_for_groups(graph, tree),
        },
        Moves::KeyPaths => key_moves::improve(graph, tree, stop),
        Moves::BetweenHomes => homes::improve(graph, tree, stop),
        Moves::Gaps => gaps::improve(graph, tree, &mut Effort::new(u64::MAX, stop)),
        Moves::Insertions => insertion::improve(graph, tree),
    };
    changed.filter(|better| better.cost < tree.cost)
}

/// Always the same tree, at about twice the optimum or less. `None` if the terminals are not connected.
pub fn quick_tree(graph: &Graph) -> Option<Tree> {
    let Some(&start) = graph.terminals().first() else { return Some(Tree::default()) };
    shortest_paths::construct(graph, start, |_, next| next.cost)
}

/// The best tree on the `chosen` vertices and the terminals, or else one that keeps close to them.
/// `None` if the terminals are not connected.
pub(crate) fn mended(graph: &Graph, chosen: &[bool]) -> Option<Tree> {
    let mut inside = chosen.to_vec();
    graph.terminals().iter().for_each(|&terminal| inside[terminal as usize] = true);
    Tree::spanning(graph, &inside).or_else(|| follow_vertices(graph, &inside))
}

/// A shortest-path tree that prefers the edges between these vertices.
pub(crate) fn follow_vertices(graph: &Graph, inside: &[bool]) -> Option<Tree> {
    let tolls = shortest_paths::tolls(graph);
    // A toll on the way out of a terminal is as dear as ever.
    let has_tolls = Hub::of(graph).is_some();
    grow(graph, graph.terminals()[0], |tail, next| {
        let length = next.cost - tolls[next.vertex as usize];
        let toll = if has_tolls { tolls[tail as usize].min(length) } else { 0 };
        if inside[tail as usize] && inside[next.vertex as usize] {
            toll + (length - toll) / 16
        } else {
            length
        }
    })
}

/// A shortest-path tree under these lengths. If there is a hub, it grows from that, and keeps only what pays.
pub(crate) fn grow(
    graph: &Graph,
    start: Vertex,
    length: impl Fn(Vertex, &Neighbour) -> Cost,
) -> Option<Tree> {
    match Hub::of(graph) {
        Some(hub) => branches::grow(graph, hub, length),
        None => shortest_paths::construct(graph, start, length),
    }
}

/// One locally optimal tree, grown from a random terminal under randomly perturbed costs.
/// Returns `None` if the terminals are not connected.
pub fn random_start(graph: &Graph, seed: u64, stop: &dyn Fn() -> bool) -> Option<Tree> {
    if graph.terminals().is_empty() {
        return Some(Tree::default());
    }
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let start = graph.terminals()[random.random_range(0..graph.terminals().len())];
    let noise = random.random_range(0.02..0.6f32);
    let factors: Vec<f32> = (0..graph.vertex_count()).map(|_| 1.0 + noise * random.random::<f32>()).collect();

    let tree = shortest_paths::construct(graph, start, |tail, next| {
        let factor = factors[tail as usize] + factors[next.vertex as usize];
        (next.cost as f32 * factor * 64.0) as u64
    })?;
    Some(local_search(graph, tree, stop))
}
