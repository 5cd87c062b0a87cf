//! The columns of a map's integer program. Choices that every plan makes alike share one.

use super::condense::condensed;
use crate::sets::Sets;
use crate::trenches::Trenches;
use crate::{Cost, MAX_COST, Vertex};
use receipt::Place;

/// Its value is 0 or 1.
#[derive(Clone, Copy)]
pub struct Column {
    pub cost: Cost,
    pub least: u8,
    pub most: u8,
}

/// With `m` edges and `n` vertices in the condensed map, the choices are: `a` for arc `a` in a tree, `2m + e` for edge
/// `e` in the core, `3m + v` for vertex `v` in the core, and `3m + n + v` for leaving it out.
pub struct Model {
    map: Trenches,
    chains: Vec<Vec<u32>>,
    /// In the order of their first choices. The first is for all choices that no plan makes.
    columns: Vec<Column>,
    /// For each choice.
    numbers: Vec<u32>,
    grain: Cost,
    pub(super) fingerprint: u64,
}

impl Model {
    pub fn new(whole: &Trenches) -> Self {
        let (map, chains) = condensed(whole);
        let (choices, mut alike) = (choices(&map), Sets::new(3 * map.edges().len() + 2 * map.points().len()));
        let edge_count = map.edges().len() as u32;
        for vertex in (0..map.points().len() as Vertex).filter(|&own| own != map.root()) {
            let roads = || map.arcs_from(vertex).iter().filter(|&&arc| !map.is_drop(arc as usize / 2));
            let ways_in = Vec::from_iter(roads().filter(|&&arc| map.strength(arc ^ 1) > 0));
            let bridge = ways_in.iter().copied().find(|&&arc| map.strength(arc ^ 1) == 2);
            // It is in the core just if the bridge to it is. Failing one, just if both of its two roads are.
            let needed =
                bridge.map_or(if ways_in.len() == 2 { ways_in } else { Vec::new() }, |own| vec![own]);
            for arc in needed {
                alike.join(3 * edge_count + vertex, 2 * edge_count + arc / 2, 0);
            }
        }
        let (mut columns, mut numbers) =
            (vec![Column { cost: 0, least: 0, most: 0 }], vec![0; choices.len()]);
        for (own, choice) in choices.iter().enumerate().filter(|(_, choice)| choice.most > 0) {
            let first = alike.root(own as u32) as usize;
            if numbers[first] == 0 {
                numbers[first] = columns.len() as u32;
                columns.push(Column { cost: 0, least: 0, most: 1 });
            }
            numbers[own] = numbers[first];
            let column = &mut columns[numbers[own] as usize];
            (column.cost, column.least) =
                (MAX_COST.min(column.cost + choice.cost), column.least.max(choice.least));
        }
        let grain = columns.iter().map(|column| column.cost).fold(0, common_divisor).max(1);
        Self { map, chains, columns, numbers, grain, fingerprint: whole.fingerprint() }
    }

    /// Condensed.
    pub fn map(&self) -> &Trenches {
        &self.map
    }

    /// The edges of the whole map that one of its own stands for.
    pub fn chain(&self, edge: usize) -> &[u32] {
        &self.chains[edge]
    }

    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// Every cost is a multiple of it.
    pub fn grain(&self) -> Cost {
        self.grain
    }

    pub fn tree_arc(&self, arc: u32) -> u32 {
        self.numbers[arc as usize]
    }

    pub fn core_edge(&self, edge: u32) -> u32 {
        self.numbers[2 * self.chains.len() + edge as usize]
    }

    pub fn core_vertex(&self, vertex: Vertex) -> u32 {
        self.numbers[3 * self.chains.len() + vertex as usize]
    }

    pub fn left_out(&self, vertex: Vertex) -> u32 {
        self.core_vertex(self.map.points().len() as u32 + vertex)
    }

    pub fn place(&self) -> Place {
        Place::root(self.fingerprint)
    }
}

fn common_divisor(one: Cost, other: Cost) -> Cost {
    if other == 0 { one } else { common_divisor(other, one % other) }
}

fn choices(map: &Trenches) -> Vec<Column> {
    let choice =
        |cost, is_sure: bool, is_open: bool| Column { cost, least: is_sure.into(), most: is_open.into() };
    let has_trees = map.has_trees();
    let arcs = (0..2 * map.edges().len() as u32).map(|arc| {
        let (tail, head) = (map.point(map.tail(arc)), map.point(map.head(arc)));
        let is_fed = head.is_group || has_trees && !head.is_protected;
        choice(map.edges()[arc as usize / 2].1, false, is_fed && !tail.is_group && map.strength(arc) > 0)
    });
    let edges = map.edges().iter().enumerate().map(|(edge, own)| choice(own.1, false, !map.is_drop(edge)));
    let in_core =
        map.points().iter().map(|own| choice(0, own.is_protected && own.absence.is_none(), !own.is_group));
    let left_out =
        map.points().iter().map(|own| choice(own.absence.unwrap_or(0), false, own.absence.is_some()));
    arcs.chain(edges).chain(in_core).chain(left_out).collect()
}
