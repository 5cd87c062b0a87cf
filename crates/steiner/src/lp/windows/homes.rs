//! Cuts a graph into compact windows, found from its edges alone.

use crate::graph::Vertex;
use crate::lp::digraph::Digraph;
use search::mix;

pub(super) type Home = u32;
pub(super) const NO_HOME: Home = Home::MAX;

/// Each vertex's window, and how many there are. The root has none, since a hub is next to every place.
///
/// A vertex becomes a seed unless it is among the nearest `reach` of an earlier one, and each goes with its nearest seed.
/// Another `draw` puts the rims elsewhere, and the vertices that are to come `first` well inside.
pub(super) fn homes(digraph: &Digraph, reach: usize, draw: u64, first: &[Vertex]) -> (Vec<Home>, usize) {
    let mut homes = vec![NO_HOME; digraph.vertex_count()];
    let shuffled = |mut vertices: Vec<Vertex>| {
        vertices.sort_by_cached_key(|&vertex| mix(draw << 32 | u64::from(vertex)));
        vertices
    };
    let some = digraph.vertices().step_by(reach.div_ceil(64)).collect();
    let (mut seeds, mut queue) = (vec![], vec![]);
    for seed in shuffled(first.to_vec()).into_iter().chain(shuffled(some)) {
        if homes[seed as usize] == NO_HOME && seed != digraph.root && !digraph.links(seed).is_empty() {
            homes[seed as usize] = seeds.len() as Home;
            seeds.push(seed);
            queue.clear();
            queue.push(seed);
            spread(digraph, &mut homes, &mut queue, reach, |theirs, own| theirs != own);
        }
    }
    homes.fill(NO_HOME);
    (0..).zip(&seeds).for_each(|(home, &seed)| homes[seed as usize] = home);
    let count = seeds.len();
    spread(digraph, &mut homes, &mut seeds, usize::MAX, |theirs, _| theirs == NO_HOME);
    (homes, count)
}

/// Breadth first, until the queue has held `most`.
fn spread(
    digraph: &Digraph,
    homes: &mut [Home],
    queue: &mut Vec<Vertex>,
    most: usize,
    yields: impl Fn(Home, Home) -> bool,
) {
    let mut scanned = 0;
    while let Some(&vertex) = queue.get(scanned).filter(|_| queue.len() < most) {
        let home = homes[vertex as usize];
        for &(next, _) in digraph.links(vertex) {
            if next != digraph.root && yields(homes[next as usize], home) {
                homes[next as usize] = home;
                queue.push(next);
            }
        }
        scanned += 1;
    }
}
