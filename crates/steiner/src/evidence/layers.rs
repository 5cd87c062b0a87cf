//! Turns the nested cuts of a dual ascent into potentials, which take a number for each vertex of a sink's
//! last component rather than one for each arc of each cut.

use crate::graph::Vertex;
use proof::format::{Dual, Layer};
use search::Cost;

/// The history of an ascent. A sink's component is built afresh at each of its turns, unless it inherits one.
#[derive(Default)]
pub(crate) struct Raises {
    members: Vec<Vertex>,
    raises: Vec<Raise>,
    turn_start: usize,
    /// The leaves that have handed a component over. They are in no cuts but their own.
    retired: Vec<Vertex>,
    /// Which hand-over the present sink has come by, or 0. Those cuts need not nest with its others.
    reign: usize,
}

/// The sink and its reign, the range of the members that was inside the cut, and by how much the cut was raised.
type Raise = ((Vertex, usize), [usize; 2], Cost);

impl Raises {
    pub fn start_turn(&mut self) {
        self.turn_start = self.raises.last().map_or(0, |&(_, [_, end], _)| end);
        self.members.truncate(self.turn_start);
        self.reign = 0;
    }

    pub fn hand_over(&mut self, leaf: Vertex) {
        self.retired.push(leaf);
        self.reign = self.retired.len();
    }

    pub fn absorb(&mut self, vertex: Vertex) {
        self.members.push(vertex);
    }

    pub fn raise(&mut self, sink: Vertex, step: Cost) {
        self.raises.push(((sink, self.reign), [self.turn_start, self.members.len()], step));
    }

    pub fn into_dual(mut self, root: Vertex, vertex_count: usize) -> Dual {
        self.raises.sort_by_key(|&(sink, ..)| sink);
        let mut listed_for = vec![0; vertex_count];
        let mut is_retired = vec![false; vertex_count];
        self.retired.iter().for_each(|&leaf| is_retired[leaf as usize] = true);
        let by_sink = self.raises.chunk_by(|a, b| a.0 == b.0);
        let layers = (1u32..).zip(by_sink).map(|(number, raises)| {
            self.layer(raises, |vertex| {
                (vertex == raises[0].0.0 || !is_retired[vertex as usize])
                    && std::mem::replace(&mut listed_for[vertex as usize], number) != number
            })
        });
        Dual { root, scale: 1, layers: layers.collect(), ..Dual::default() }
    }

    /// A vertex's potential is all that was raised after it joined.
    fn layer(&self, raises: &[Raise], mut is_new: impl FnMut(Vertex) -> bool) -> Layer {
        let sink = raises[0].0.0;
        let mut layer = Layer { sink, levels: Vec::new(), vertices: Vec::new() };
        let (mut potential, mut seen) = (raises.iter().map(|&(.., step)| step).sum(), 0);
        for &(_, [start, end], step) in raises {
            let before = layer.vertices.len();
            layer
                .vertices
                .extend(self.members[seen.max(start)..end].iter().copied().filter(|&it| is_new(it)));
            layer.levels.push((potential, (layer.vertices.len() - before) as u32));
            (potential, seen) = (potential - step, end);
        }
        layer
    }
}
