//! An order of the graph in which any stretch is a compact region. It comes from halving it again and again.

use super::digraph::Digraph;
use super::row::{Kind, Row};
use crate::graph::{Edge, Graph, Vertex};
use crate::tuning::{PLACE_HALVINGS, PLACE_LEAST_PATCH, PLACE_PATCHES};

/// How many places there are.
pub const PLACES: usize = 1024;
const NOWHERE: Vertex = Vertex::MAX;

pub(super) struct Places {
    of_vertex: Vec<u16>,
    of_edge: Vec<u16>,
}

impl Places {
    pub fn new(digraph: &Digraph) -> Self {
        let order = order_by_patches(digraph);
        let mut places = Self { of_vertex: vec![0; order.len()], of_edge: vec![0; digraph.costs.len()] };
        for (rank, &vertex) in order.iter().enumerate() {
            let place = (rank * PLACES / order.len()) as u16;
            places.of_vertex[vertex as usize] = place;
            digraph.links(vertex).iter().for_each(|link| places.of_edge[link.1 as usize / 2] = place);
        }
        places
    }

    /// The cuts of one sink share a place, since they have much in common.
    pub fn of(&self, row: &Row) -> usize {
        usize::from(match row.kind {
            Kind::Cut(vertex) | Kind::Balance(vertex) | Kind::Single(vertex) => {
                self.of_vertex[vertex as usize]
            }
            Kind::Feed(arc) => self.of_edge[arc as usize / 2],
            _ => {
                let place = |fifth: usize| row.arcs().get(fifth * row.arcs().len() / 5);
                let mut some =
                    [0, 1, 2, 3, 4].map(|it| place(it).map_or(0, |&arc| self.of_edge[arc as usize / 2]));
                some.sort_unstable();
                some[2]
            }
        })
    }
}

/// A large map is first gathered into patches, so that the halving need not pass over it a dozen times.
fn order_by_patches(digraph: &Digraph) -> Vec<Vertex> {
    let halved = |digraph: &Digraph, halvings| {
        let mut order = Vec::from_iter(digraph.vertices());
        halve(digraph, &mut order, halvings, &mut vec![false; digraph.vertex_count()]);
        order
    };
    let size = digraph.vertex_count() / PLACE_PATCHES;
    if size < PLACE_LEAST_PATCH {
        return halved(digraph, PLACE_HALVINGS);
    }
    // The root has a patch of its own with no neighbours, since a hub is next to all.
    let (mut patch_of, mut members, mut starts) =
        (vec![NOWHERE; digraph.vertex_count()], vec![digraph.root], vec![0, 1]);
    patch_of[digraph.root as usize] = 0;
    let (mut borders, mut last_met) = (vec![], vec![0]);
    for seed in digraph.vertices() {
        if patch_of[seed as usize] != NOWHERE {
            continue;
        }
        let (patch, start) = (last_met.len() as Vertex, members.len());
        patch_of[seed as usize] = patch;
        members.push(seed);
        last_met.push(patch);
        let mut scanned = start;
        while let Some(&vertex) = members.get(scanned) {
            for &(next, _) in digraph.links(vertex) {
                match patch_of[next as usize] {
                    NOWHERE if members.len() < start + size || digraph.is_leaf(next) => {
                        patch_of[next as usize] = patch;
                        members.push(next);
                    }
                    NOWHERE | 0 => {}
                    other if std::mem::replace(&mut last_met[other as usize], patch) == patch => {}
                    other => borders.push(Edge { ends: [other, patch], cost: 1 }),
                }
            }
            scanned += 1;
        }
        starts.push(members.len());
    }
    let patches = Digraph::new(&Graph::new(last_met.len(), borders, vec![0]), 0);
    let of_patch = |patch: Vertex| &members[starts[patch as usize]..starts[patch as usize + 1]];
    halved(&patches, PLACES.ilog2()).into_iter().flat_map(of_patch).copied().collect()
}

pub(super) fn halve(digraph: &Digraph, region: &mut [Vertex], halvings: u32, is_unseen: &mut [bool]) {
    // The first search finds a far end for the second.
    for _ in 0..2 {
        region.iter().for_each(|&vertex| is_unseen[vertex as usize] = true);
        let (mut order, mut scanned) = (Vec::with_capacity(region.len()), 0);
        let mut is_new = |vertex: &Vertex| std::mem::take(&mut is_unseen[*vertex as usize]);
        for start in region.iter().rev() {
            order.extend(is_new(start).then_some(*start));
            while let Some(&vertex) = order.get(scanned) {
                order.extend(digraph.links(vertex).iter().map(|link| link.0).filter(&mut is_new));
                scanned += 1;
            }
        }
        region.copy_from_slice(&order);
    }
    if halvings > 1 {
        let (near, far) = region.split_at_mut(region.len() / 2);
        halve(digraph, near, halvings - 1, is_unseen);
        halve(digraph, far, halvings - 1, is_unseen);
    }
}

#[test]
fn stretches_of_a_large_map_are_compact_though_a_hub_is_next_to_all() {
    let (side, hub) = (200, 40_000);
    let streets = (0..hub).flat_map(|at| [[at, at + 1], [at, at + side]]);
    let streets = Vec::from_iter(streets.filter(|&[a, b]| b < hub && (b % side > 0 || b > a + 1)));
    let edges =
        streets.iter().copied().chain((0..hub).map(|at| [at, hub])).map(|ends| Edge { ends, cost: 1 });
    let digraph = Digraph::new(&Graph::new(hub as usize + 1, edges.collect(), vec![hub]), hub);
    let mut order = order_by_patches(&digraph);
    order.sort_unstable();
    assert!(order.into_iter().eq(digraph.vertices()));
    let places = Places::new(&digraph);
    let crossing = streets
        .iter()
        .filter(|ends| places.of_vertex[ends[0] as usize] / 64 != places.of_vertex[ends[1] as usize] / 64)
        .count();
    assert!(crossing < 20 * side as usize, "{crossing}");
}
