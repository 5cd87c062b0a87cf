//! Turns the nested cuts of a dual ascent into potentials, which take a number for each vertex of a sink's
//! last component rather than one for each arc of each cut.

use crate::graph::Vertex;
use proof::format::{Dual, Layer};
use search::Cost;

/// The history of an ascent. A sink's component is built afresh at each of its turns.
#[derive(Default)]
pub(crate) struct Raises {
    members: Vec<Vertex>,
    /// The sink, the range of `members` that was inside the cut, and by how much the cut was raised.
    raises: Vec<(Vertex, [usize; 2], Cost)>,
    turn_start: usize,
}

impl Raises {
    pub fn start_turn(&mut self) {
        self.turn_start = self.raises.last().map_or(0, |&(_, [_, end], _)| end);
        self.members.truncate(self.turn_start);
    }

    pub fn absorb(&mut self, vertex: Vertex) {
        self.members.push(vertex);
    }

    pub fn raise(&mut self, sink: Vertex, step: Cost) {
        self.raises.push((sink, [self.turn_start, self.members.len()], step));
    }

    pub fn into_dual(mut self, root: Vertex, vertex_count: usize) -> Dual {
        self.raises.sort_by_key(|&(sink, ..)| sink);
        let mut listed_for = vec![root; vertex_count];
        let by_sink = self.raises.chunk_by(|a, b| a.0 == b.0);
        let layers = by_sink.map(|raises| self.layer(raises, &mut listed_for)).collect();
        Dual { root, scale: 1, layers, ..Dual::default() }
    }

    /// A vertex's potential is all that was raised after it joined.
    fn layer(&self, raises: &[(Vertex, [usize; 2], Cost)], listed_for: &mut [Vertex]) -> Layer {
        let sink = raises[0].0;
        let mut layer = Layer { sink, levels: Vec::new(), vertices: Vec::new() };
        let (mut potential, mut seen) = (raises.iter().map(|&(.., step)| step).sum(), 0);
        for &(_, [start, end], step) in raises {
            let before = layer.vertices.len();
            let is_new = |&vertex: &Vertex| std::mem::replace(&mut listed_for[vertex as usize], sink) != sink;
            layer.vertices.extend(self.members[seen.max(start)..end].iter().copied().filter(is_new));
            layer.levels.push((potential, (layer.vertices.len() - before) as u32));
            (potential, seen) = (potential - step, end);
        }
        layer
    }
}
