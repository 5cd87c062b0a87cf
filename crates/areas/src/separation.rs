//! Finds subtour inequalities that the incumbent meets with equality, and that a mixture of moves would break.

use crate::forest::Forest;
use crate::map::{NONE, Vertex};
use crate::subtours::{Move, distinct, is_tight};
use crate::tuning::{MOST_NEW_SUBTOURS, MOST_SINKS};
use proof::format::Subtour;
use rustc_hash::{FxHashMap, FxHashSet};

const EPSILON: f64 = 1e-8;

pub fn violated(forest: &Forest, mixture: &[(&Move, f64)]) -> Vec<Subtour> {
    let (network, mut found, mut covered) = (Network::new(forest, mixture), Vec::new(), FxHashSet::default());
    for sink in sinks(forest, mixture).into_iter().take(MOST_SINKS) {
        if covered.contains(&sink) || found.len() >= MOST_NEW_SUBTOURS {
            continue;
        }
        let Some(inside) = network.starved_side(sink) else { continue };
        let subtour = Subtour { inside, sink, price: 0 };
        let paid: f64 = mixture.iter().map(|(own, weight)| weight * own.term(&subtour) as f64).sum();
        if paid > 1e-6 && is_tight(&subtour, forest) {
            covered.extend(subtour.inside.iter().filter(|_| forest.is_laid(sink)).copied());
            found.push(subtour);
        }
    }
    found
}

/// The heads of new edges. Those that cross a border come first.
fn sinks(forest: &Forest, mixture: &[(&Move, f64)]) -> Vec<Vertex> {
    let mut ranks = FxHashMap::<Vertex, f64>::default();
    for &(own, weight) in mixture {
        for change in own.changes.iter().filter(|it| it.new != NONE && forest.parent(it.new) != it.head) {
            let is_likely = own.entries.contains(change) || change.old != NONE && !forest.is_laid(change.new);
            *ranks.entry(change.head).or_default() += if is_likely { weight } else { 1e-6 };
        }
    }
    let mut sinks = distinct(ranks.keys().copied());
    sinks.sort_by(|a, b| ranks[b].total_cmp(&ranks[a]));
    sinks
}

/// The incumbent, half way to the mixture, as far as it feeds what the moves touch.
#[derive(Default)]
struct Network {
    vertices: Vec<Vertex>,
    places: FxHashMap<Vertex, usize>,
    is_source: Vec<bool>,
    /// Of the arcs into each vertex. Arc `a ^ 1` is the reverse of `a`.
    arcs_into: Vec<Vec<usize>>,
    tails: Vec<usize>,
    capacities: Vec<f64>,
}

impl Network {
    fn new(forest: &Forest, mixture: &[(&Move, f64)]) -> Self {
        let mut capacities = FxHashMap::<[Vertex; 2], f64>::default();
        let mut climbed = FxHashSet::default();
        for &(own, weight) in mixture {
            for change in &own.changes {
                *capacities.entry([change.new, change.head]).or_default() += weight / 2.0;
                *capacities.entry([change.old, change.head]).or_default() -= weight / 2.0;
            }
            for mut vertex in own.vertices() {
                while forest.is_laid(vertex) && !forest.is_exchange(vertex) && climbed.insert(vertex) {
                    *capacities.entry([forest.parent(vertex), vertex]).or_default() += 1.0;
                    vertex = forest.parent(vertex);
                }
            }
        }
        let mut network = Self::default();
        for (ends, capacity) in capacities.into_iter().filter(|(ends, _)| ends[0] != NONE) {
            let [tail, head] = ends.map(|end| network.place(forest, end));
            for (from, to, capacity) in [(tail, head, capacity), (head, tail, 0.0)] {
                network.arcs_into[to].push(network.tails.len());
                network.tails.push(from);
                network.capacities.push(capacity);
            }
        }
        network
    }

    fn place(&mut self, forest: &Forest, vertex: Vertex) -> usize {
        *self.places.entry(vertex).or_insert_with(|| {
            self.vertices.push(vertex);
            self.is_source.push(forest.is_exchange(vertex));
            self.arcs_into.push(Vec::new());
            self.vertices.len() - 1
        })
    }

    /// The sink's side of a minimum cut, if less reaches it from the exchanges than its own arcs bring.
    fn starved_side(&self, sink: Vertex) -> Option<Vec<Vertex>> {
        let (sink, mut left) = (*self.places.get(&sink)?, self.capacities.clone());
        let mut wanted: f64 = self.arcs_into[sink].iter().map(|&arc| left[arc]).sum();
        while wanted > 10.0 * EPSILON {
            // Backwards from the sink, so that a small side is found without a look at the rest.
            let (mut onward, mut side) = (vec![usize::MAX; self.vertices.len()], vec![sink]);
            let mut next = 0;
            while next < side.len() && !self.is_source[side[next]] {
                for &arc in self.arcs_into[side[next]].iter().filter(|&&arc| left[arc] > EPSILON) {
                    let tail = self.tails[arc];
                    if tail != sink && onward[tail] == usize::MAX {
                        onward[tail] = arc;
                        side.push(tail);
                    }
                }
                next += 1;
            }
            let Some(&source) = side.get(next) else {
                return Some(distinct(side.into_iter().map(|place| self.vertices[place])));
            };
            let step = |&arc: &usize| {
                Some(self.tails[arc ^ 1]).filter(|&head| head != sink).map(|head| onward[head])
            };
            let way = Vec::from_iter(std::iter::successors(Some(onward[source]), step));
            let flow = way.iter().map(|&arc| left[arc]).fold(f64::MAX, f64::min);
            for arc in way {
                left[arc] -= flow;
                left[arc ^ 1] += flow;
            }
            wanted -= flow;
        }
        None
    }
}
