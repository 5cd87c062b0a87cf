//! The one place where a dual solution is turned into a bound and into eliminations, in exact integers.
//!
//! Whatever suggested the dual has shown that every tree of the node costs at least `base` plus the reduced
//! costs of its arcs, which may be negative. A tree has one arc into each of its vertices but the root, so
//! each vertex is charged its cheapest arc in. What remains is never negative, and adds up along the paths
//! from the root to an arc and from there to a leaf (Duin 1993; Polzin and Vahdati Daneshmand 2001).

use super::subgraph::{Link, Status, Subgraph};
use crate::graph::Vertex;
use crate::tuning::ELIMINATION_SAMPLE;
use search::{Cost, Decision};

/// The reduced cost of a closed arc. Real ones are far smaller, and a few of these add without overflow.
pub const CLOSED: i64 = 1 << 60;

/// A bound adds up at most one cost for each vertex, so it stays far below [`CLOSED`].
const LARGEST_SCALED: Cost = 1 << 36;

/// Costs are multiplied by two to this power, and rounded down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scale(i32);

impl Scale {
    /// The scale at which `magnitude` takes this many bits, within reason.
    pub fn fitting(magnitude: f32, bits: u32) -> Self {
        Self((bits as f32 - 1.0 - magnitude.log2().floor()).clamp(-31.0, 27.0) as i32)
    }

    pub fn less(self, bits: u32) -> Self {
        Self((self.0 - bits as i32).max(-31))
    }

    /// The bits that a cost is shifted up by.
    pub fn up(self) -> u32 {
        self.0.max(0).unsigned_abs()
    }

    /// The bits that a cost is shifted down by.
    pub fn down(self) -> u32 {
        self.0.min(0).unsigned_abs()
    }

    /// Whether this scale is `other`, or only a little coarser.
    pub fn serves_for(self, other: Self) -> bool {
        (other.0 - 2..=other.0).contains(&self.0)
    }

    pub fn factor(self) -> f32 {
        2f32.powi(self.0)
    }

    /// Never more than the exact value, and small enough that any graph's costs can be added up.
    #[inline]
    pub fn apply(self, cost: Cost) -> i64 {
        ((cost >> self.down()).min(LARGEST_SCALED >> self.up()) << self.up()) as i64
    }

    /// The least whole cost that a scaled lower bound allows.
    pub fn undo(self, bound: i64) -> Cost {
        let cost = ((bound.max(0) as u128) << self.down()).div_ceil(1 << self.up());
        cost.min(Cost::MAX.into()) as Cost
    }

    /// The least scaled bound that rules out all costs below `closing`, unless that is beyond all bounds.
    pub fn threshold(self, closing: Cost) -> i64 {
        let scaled = (u128::from(closing.saturating_sub(1)) << self.up()) >> self.down();
        scaled.min(CLOSED as u128) as i64 + 1
    }
}

#[derive(Default)]
pub struct Prices {
    pub scale: Scale,
    pub base: i64,
    /// For both arcs of each link, in the subgraph's order. [`CLOSED`] for a closed arc.
    pub reduced: Vec<[i64; 2]>,
    /// The least reduced cost of an arc into each vertex.
    entry: Vec<i64>,
    bound: i64,
    from_root: Vec<i64>,
    to_leaf: Vec<i64>,
    /// Tail, head and length of the arcs that are shorter than the gap.
    short_arcs: Vec<(Vertex, Vertex, i64)>,
}

impl Prices {
    /// Works out the bound from `base` and `reduced`. It is `Cost::MAX` if the node holds no tree.
    pub fn settle(&mut self, node: &Subgraph) -> Cost {
        self.entry.clear();
        self.entry.resize(node.statuses().len(), CLOSED);
        for (link, reduced) in node.links().iter().zip(&self.reduced) {
            for (&head, &reduced) in link.ends.iter().zip(reduced) {
                self.entry[head as usize] = self.entry[head as usize].min(reduced);
            }
        }
        self.entry[node.root as usize] = 0;
        self.bound = self.base;
        for (entry, &status) in self.entry.iter_mut().zip(node.statuses()) {
            if status != Status::In {
                *entry = (*entry).min(0);
            } else if *entry == CLOSED {
                self.bound = CLOSED;
                return Cost::MAX;
            }
            self.bound += *entry;
        }
        self.scale.undo(self.bound)
    }

    /// The bound, not rounded.
    pub fn value(&self) -> f64 {
        self.bound as f64 / f64::from(self.scale.factor())
    }

    /// What [`Self::settle`] charged for entering each vertex, in the units of a witness. The checker could find
    /// these itself, but on its smaller graph it might find others, and then miss an elimination.
    pub fn tolls(&self) -> Vec<(Vertex, i64)> {
        let charged = (0..).zip(&self.entry).filter(|&(_, &entry)| entry != 0);
        charged.map(|(vertex, entry)| (vertex, entry.saturating_mul(1 << self.scale.down()))).collect()
    }

    /// What an arc adds to the bound, in scaled units.
    fn excess(&self, link: usize, arc: usize, head: Vertex) -> i64 {
        self.reduced[link][arc] - self.entry[head as usize]
    }

    /// After [`Self::settle`]: removes from `node` what no tree cheaper than `closing` uses, and marks `In`
    /// what all of them use. False if there is no such tree. The prices are stale afterwards.
    pub fn eliminate(&mut self, node: &mut Subgraph, closing: Cost) -> bool {
        let gap = (self.scale.threshold(closing) - self.bound).min(CLOSED / 2);
        if gap <= 0 {
            return false;
        }
        if !self.has_many_long_arcs(node, gap) {
            return true;
        }
        self.measure_paths(node, gap);
        for vertex in 0..self.entry.len() {
            let is_useless = self.from_root[vertex] + self.to_leaf[vertex] >= gap;
            let is_needed = node.statuses()[vertex] == Status::In || -self.entry[vertex] >= gap;
            if is_useless && is_needed {
                return false;
            } else if is_useless || is_needed {
                node.decide(Decision::new(vertex as Vertex, is_needed));
            }
        }
        node.close_arcs(|index, link, arc| {
            let (head, tail) = (link.ends[arc], link.ends[1 - arc]);
            self.from_root[tail as usize] + self.excess(index, arc, head) + self.to_leaf[head as usize] >= gap
        });
        true
    }

    /// Whether a sample of the arcs shows enough that take up much of the `gap` to repay the search for paths.
    fn has_many_long_arcs(&self, node: &Subgraph, gap: i64) -> bool {
        let links = node.links().iter().enumerate().step_by(node.links().len() / ELIMINATION_SAMPLE + 1);
        let is_long = |&(index, link): &(usize, &Link)| {
            let excess = |arc: usize| self.excess(index, arc, link.ends[arc]);
            excess(0).min(excess(1)) >= gap / 2
        };
        node.links().len() <= ELIMINATION_SAMPLE || links.filter(is_long).count() >= ELIMINATION_SAMPLE / 32
    }

    /// Distances from the root and to the `In` vertices, capped at `gap`.
    fn measure_paths(&mut self, node: &Subgraph, gap: i64) {
        self.short_arcs.clear();
        for (index, link) in node.links().iter().enumerate() {
            for arc in 0..2 {
                let length = self.excess(index, arc, link.ends[arc]);
                if length < gap && self.reduced[index][arc] != CLOSED {
                    self.short_arcs.push((link.ends[1 - arc], link.ends[arc], length));
                }
            }
        }
        self.from_root.clear();
        self.from_root.resize(self.entry.len(), gap);
        self.from_root[node.root as usize] = 0;
        self.to_leaf.clear();
        self.to_leaf.extend(node.statuses().iter().map(|&status| if status == Status::In { 0 } else { gap }));
        relax(&mut self.from_root, self.short_arcs.iter().copied());
        relax(&mut self.to_leaf, self.short_arcs.iter().map(|&(tail, head, length)| (head, tail, length)));
    }
}

/// The Bellman-Ford algorithm, which beats a heap on the shallow graphs that need much branching.
fn relax(distance: &mut [i64], arcs: impl Iterator<Item = (Vertex, Vertex, i64)> + Clone) {
    let mut changed = true;
    while std::mem::take(&mut changed) {
        for (from, to, length) in arcs.clone() {
            let (through, known) = (distance[from as usize] + length, &mut distance[to as usize]);
            changed |= through < *known;
            *known = through.min(*known);
        }
    }
}

/// The nearest integer, or in any case one from 0 to `most`. A cast would not be vectorised.
#[inline(always)]
pub(super) fn whole(value: f32, most: i64) -> i64 {
    // Adding a float whose last bit stands for 1 leaves the rounded number in the low bits.
    const SHIFT: f64 = (1u64 << 52) as f64;
    (f64::from(value) + SHIFT).to_bits().wrapping_sub(SHIFT.to_bits()).min(most as u64) as i64
}
