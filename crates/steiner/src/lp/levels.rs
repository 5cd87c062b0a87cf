//! The cuts round the levels of a sink's potential. They are valid whatever the potential is.

use super::digraph::{Arc, Digraph};
use super::row::{Kind, Row};
use crate::graph::Vertex;
use crate::tuning::FIRST_CUT_FREE_ARCS;
use proof::format::Layer;

pub(super) struct Levels<'a> {
    digraph: &'a Digraph,
    /// For each vertex, the number of the last layer that it was in. A sink would not do, since it may have several.
    inside: Vec<u32>,
    layers: u32,
    pub rows: Vec<Row>,
    /// How many more arcs the rows may hold.
    room: usize,
    /// A long cut that adds fewer vertices for each of its arcs leaves its dual to the next.
    pub grain: f64,
}

impl<'a> Levels<'a> {
    pub fn new(digraph: &'a Digraph, room: usize) -> Self {
        Self { digraph, inside: vec![0; digraph.vertex_count()], layers: 0, rows: vec![], room, grain: 0.0 }
    }

    /// A potential is in so many units of cost. That of the sink alone includes the `toll`, which the LP takes off.
    pub fn add(&mut self, Layer { sink, levels, vertices }: &Layer, unit: f64, toll: u64) {
        self.layers += 1;
        let (mut cut, mut left) = (vec![], &vertices[..]);
        let (mut passed, mut owed) = (0, 0);
        for (level, &(potential, count)) in levels.iter().enumerate() {
            let rise = potential - levels.get(level + 1).map_or(0, |next| next.0);
            let new = left.split_off(..count as usize).unwrap_or_default();
            new.iter().for_each(|&vertex| self.inside[vertex as usize] = self.layers);
            cut.retain(|link: &(Vertex, Arc)| self.inside[link.0 as usize] != self.layers);
            let ways = new.iter().flat_map(|&vertex| self.digraph.incoming(vertex));
            cut.extend(ways.filter(|link| self.inside[link.0 as usize] != self.layers));
            // No step would ever climb to the root's toll, so its cut is kept whatever room is left.
            let is_toll =
                |amount: u64| (1.0..=2.0 * amount as f64 * unit).contains(&(self.digraph.root_toll as f64));
            let is_full = cut.len() > self.room;
            if new.contains(&self.digraph.root) || is_full && !is_toll(owed + potential) {
                return;
            } else if is_full && !is_toll(rise) {
                continue;
            }
            (passed, owed) = (passed + count, owed + rise);
            let is_near =
                f64::from(passed) < self.grain * cut.len().saturating_sub(FIRST_CUT_FREE_ARCS) as f64;
            let pays_toll = level == 0 || is_toll(owed);
            if is_near && !pays_toll && level + 1 < levels.len() {
                continue;
            }
            let rise = std::mem::take(&mut owed);
            (passed, self.room) = (0, self.room.saturating_sub(cut.len()));
            let dual = rise.saturating_sub(if level == 0 && count == 1 { toll } else { 0 }) as f64 * unit;
            if dual > 0.0 {
                self.rows.push(Row::new(Kind::Cut(*sink), cut.iter().map(|link| link.1), []).with_dual(dual));
            }
        }
    }
}

#[test]
fn the_cut_that_pays_the_roots_toll_is_kept_when_there_is_no_room() {
    use crate::graph::{Edge, Graph, Role};
    let edges = [([0, 1], 1000), ([1, 2], 3), ([2, 3], 2)].map(|(ends, cost)| Edge { ends, cost });
    let graph = Graph::new(4, edges.into(), vec![0, 3]).with_roles([(0, Role::HangingHub)]);
    let digraph = Digraph::new(&graph, 0).with_leaves(&graph);
    for (room, paid) in [(0, 1000.0), (1, 1002.0), (9, 1005.0)] {
        let mut levels = Levels::new(&digraph, room);
        levels.add(
            &Layer { sink: 3, levels: vec![(1005, 1), (1003, 1), (1000, 1)], vertices: vec![3, 2, 1] },
            1.0,
            0,
        );
        assert_eq!(levels.rows.iter().map(|row| row.dual).sum::<f64>(), paid);
    }
}
