//! Places, found from the graph alone, since a file may have no coordinates. A *cell* is what lies nearest to one terminal.

use crate::disjoint_sets::DisjointSets;
use crate::graph::{EdgeId, Graph, Vertex, capped_sum};
use crate::heuristic::{Tree, Voronoi};
use crate::part::Size;
use crate::share::lock;
use crate::virtual_edges::VirtualEdges;
use std::sync::{Arc, Mutex};

/// Its terminal's place in the graph's list.
pub(super) type Cell = u32;

pub(super) struct Cells {
    /// By vertex.
    pub of: Vec<Cell>,
    members: Vec<Vec<Vertex>>,
    neighbours: Vec<Vec<Cell>>,
    /// About the work of each.
    weights: Vec<usize>,
    /// The last that were asked for, and how many.
    homes: Mutex<(u8, Arc<[u8]>)>,
}

impl Cells {
    /// The graph is connected. The shortest ways between cells also give a tree (Mehlhorn 1988).
    pub fn new(graph: &Graph) -> (Self, Tree) {
        let (voronoi, count) = (Voronoi::new(graph, graph.terminals()), graph.terminals().len());
        let mut of = vec![0; graph.vertex_count()];
        (0..).zip(graph.terminals()).for_each(|(cell, &terminal)| of[terminal as usize] = cell);
        let of: Vec<Cell> = voronoi.labels.iter().map(|label| of[label.base as usize]).collect();
        let mut members = vec![Vec::new(); count];
        (0..).zip(&of).for_each(|(vertex, &cell)| members[cell as usize].push(vertex));
        let weight = |own: &Vec<Vertex>| {
            let links: usize = own.iter().map(|&vertex| graph.neighbours(vertex).len()).sum();
            VirtualEdges::guess(Size {
                vertices: own.len(),
                edges: links / 2,
                terminals: 1,
                sites: 0,
                narrow_sites: 0,
                drops: 0,
                rim_points: 0,
            }) as usize
        };
        let weights = members.iter().map(weight).collect();
        let mut ways = vec![Vec::<(Cell, u64, EdgeId)>::new(); count];
        for (number, edge) in (0..).zip(graph.edges()) {
            let [a, b] = edge.ends.map(|end| of[end as usize]);
            if a != b {
                let [near, far] = edge.ends.map(|end| voronoi.labels[end as usize].distance);
                let (way, own) =
                    ((a.max(b), capped_sum([near, edge.cost, far]), number), &mut ways[a.min(b) as usize]);
                // A long list is sorted out below.
                match own.iter_mut().rev().take(8).find(|known| known.0 == way.0) {
                    Some(known) => *known = way.min(*known),
                    None => own.push(way),
                }
            }
        }
        let (mut neighbours, mut joins) = (vec![Vec::new(); count], Vec::new());
        for (cell, mut own) in (0..).zip(ways) {
            own.sort_unstable();
            own.dedup_by_key(|way| way.0);
            for (other, length, edge) in own {
                neighbours[cell as usize].push(other);
                neighbours[other as usize].push(cell);
                joins.push((length, edge, [cell, other]));
            }
        }
        joins.sort_unstable();
        let (mut sets, mut inside) = (DisjointSets::new(count), vec![false; graph.vertex_count()]);
        for (_, edge, _) in joins.into_iter().filter(|join| sets.join(join.2)) {
            let path = graph.edges()[edge as usize].ends.into_iter().flat_map(|end| voronoi.path(end));
            path.for_each(|vertex| inside[vertex as usize] = true);
        }
        let tree = Tree::spanning(graph, &inside).expect("the cells are connected");
        (Self { of, members, neighbours, weights, homes: Mutex::default() }, tree)
    }

    pub fn count(&self) -> usize {
        self.members.len()
    }

    pub fn vertices(&self, cells: &[Cell]) -> Vec<Vertex> {
        cells.iter().flat_map(|&cell| &self.members[cell as usize]).copied().collect()
    }

    /// The cells and so many rings of their neighbours, sorted.
    pub fn widened(&self, cells: impl IntoIterator<Item = Cell>, rings: u32) -> Vec<Cell> {
        let steps = self.steps(cells, rings, |_| true);
        (0..).zip(steps).filter_map(|(cell, steps)| (steps <= rings).then_some(cell)).collect()
    }

    /// Those that can be reached from `start` without leaving the sorted `cells`.
    pub fn connected(&self, cells: &[Cell], start: Cell) -> Vec<Cell> {
        let steps = self.steps([start], u32::MAX, |cell| cells.binary_search(&cell).is_ok());
        cells.iter().copied().filter(|&cell| steps[cell as usize] < u32::MAX).collect()
    }

    /// For each cell, one of so many homes. They have about the same weight, and short borders.
    pub fn homes(&self, count: u8) -> Arc<[u8]> {
        let mut known = lock(&self.homes);
        if known.0 != count {
            let mut homes = vec![0; self.count()];
            self.halve(&mut Vec::from_iter(0..self.count() as Cell), 0..count, &mut homes);
            *known = (count, homes.into());
        }
        known.1.clone()
    }

    /// A straight border lies where the difference of the distances from two far cells is the same. It takes the
    /// shortest of several.
    fn halve(&self, cells: &mut [Cell], numbers: std::ops::Range<u8>, homes: &mut [u8]) {
        cells.iter().for_each(|&cell| homes[cell as usize] = numbers.start);
        if numbers.len() < 2 || cells.len() < 2 {
            return;
        }
        let is_inside = |cell: Cell| homes[cell as usize] == numbers.start;
        let mut poles = vec![self.steps([cells[0]], u32::MAX, |_| true)];
        for _ in 0..6 {
            let nearest = |cell: &&Cell| poles.iter().map(|steps| steps[**cell as usize]).min();
            poles.push(self.steps(cells.iter().max_by_key(nearest).copied(), u32::MAX, |_| true));
        }
        let middle = numbers.start + numbers.len() as u8 / 2;
        let weight = cells.iter().map(|&cell| self.weights[cell as usize]).sum::<usize>();
        let wanted = weight * usize::from(middle - numbers.start) / numbers.len();
        let cut = |[a, b]: [&Vec<u32>; 2]| {
            let key = |cell: &Cell| {
                (i64::from(a[*cell as usize]) - i64::from(b[*cell as usize]), a[*cell as usize], *cell)
            };
            let mut order = cells.to_vec();
            order.sort_by_cached_key(key);
            let mut sum = 0;
            let first = order
                .iter()
                .take_while(|&&cell| (sum += self.weights[cell as usize], sum <= wanted).1)
                .count();
            let first = first.clamp(1, order.len() - 1);
            let beyond = order[..first].iter().flat_map(|&cell| &self.neighbours[cell as usize]);
            (
                beyond.filter(|&&next| is_inside(next) && key(&next) >= key(&order[first])).count(),
                first,
                order,
            )
        };
        let pairs = (1..poles.len()).flat_map(|a| (a + 1..poles.len()).map(move |b| [a, b]));
        let Some((_, first, order)) = pairs.map(|pair| cut(pair.map(|pole| &poles[pole]))).min() else {
            return;
        };
        cells.copy_from_slice(&order);
        let (low, high) = cells.split_at_mut(first);
        self.halve(high, middle..numbers.end, homes);
        self.halve(low, numbers.start..middle, homes);
    }

    /// From the nearest of the `sources` to each cell, up to the `most`.
    fn steps(
        &self,
        sources: impl IntoIterator<Item = Cell>,
        most: u32,
        may_enter: impl Fn(Cell) -> bool,
    ) -> Vec<u32> {
        let (mut steps, mut queue) =
            (vec![u32::MAX; self.count()], std::collections::VecDeque::from_iter(sources));
        queue.iter().for_each(|&cell| steps[cell as usize] = 0);
        while let Some(cell) = queue.pop_front().filter(|&cell| steps[cell as usize] < most) {
            for &next in &self.neighbours[cell as usize] {
                if steps[next as usize] == u32::MAX && may_enter(next) {
                    steps[next as usize] = steps[cell as usize] + 1;
                    queue.push_back(next);
                }
            }
        }
        steps
    }
}
