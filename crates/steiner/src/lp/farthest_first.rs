//! A tree that follows the LP's values, grown on the junctions alone.
//!
//! With a reach the nearest site is always a few metres away, so joining that first creeps into every side street.
//! The way to the farthest serves the sites that it passes for nothing.

use super::chains::Chains;
use super::digraph::Digraph;
use super::rims::{Chain, Inlet};
use crate::effort::Effort;
use crate::graph::Vertex;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Its vertices. Each `turn` gives another. `None` if the live arcs do not reach every sink.
pub(super) fn grow(
    digraph: &Digraph,
    chains: &Chains,
    values: &[f64],
    turn: usize,
    effort: &mut Effort,
) -> Option<Vec<bool>> {
    let mut growth = Growth::new(digraph, chains, values, turn);
    growth.start()?;
    let wait = |&sink: &Vertex| Some((growth.nearest(sink)?.0, sink));
    let mut waiting = digraph.sinks.iter().map(wait).collect::<Option<BinaryHeap<_>>>()?;
    let mut drops = vec![];
    while let Some((earlier, sink)) = waiting.pop() {
        if growth.covers[sink as usize] > 0 {
            continue;
        }
        let (distance, inlet) = growth.nearest(sink)?;
        effort.spend(100);
        if effort.has_stopped() {
            return None;
        } else if distance < earlier - earlier / 5 {
            waiting.push((distance, sink));
        } else {
            growth.join(inlet);
            drops.extend((inlet.chain.is_none() && inlet.arc.is_some()).then_some((sink, inlet.junction)));
        }
    }
    for (sink, junction) in drops {
        growth.junctions[junction as usize].uses -= u32::from(growth.covers[sink as usize] > 0);
    }
    growth.trim();
    Some(growth.vertices())
}

#[derive(Clone, Copy)]
struct Junction {
    /// From the tree, and by which chain.
    distance: u64,
    via: Option<Chain>,
    is_inside: bool,
    /// The chains and the drops that start here.
    uses: u32,
}

struct Growth<'a> {
    digraph: &'a Digraph,
    chains: &'a Chains,
    values: &'a [f64],
    /// For each arc of a chain, from that chain's tail.
    lengths: Vec<u64>,
    junctions: Vec<Junction>,
    queue: BinaryHeap<Reverse<(u64, Vertex)>>,
    /// How many arcs of each chain the tree has.
    laid: Vec<u32>,
    /// For each sink, how many of those serve it for nothing.
    covers: Vec<u32>,
    power: i32,
}

impl<'a> Growth<'a> {
    fn new(digraph: &'a Digraph, chains: &'a Chains, values: &'a [f64], turn: usize) -> Self {
        let outside = Junction { distance: u64::MAX, via: None, is_inside: false, uses: 0 };
        let mut own = Self {
            digraph,
            chains,
            values,
            lengths: vec![0; values.len()],
            junctions: vec![outside; chains.junctions.vertex_count()],
            queue: BinaryHeap::new(),
            laid: vec![0; chains.count()],
            covers: vec![0; digraph.vertex_count()],
            power: 1 + turn as i32 % 3,
        };
        let (random, back) = (&mut Pcg64Mcg::seed_from_u64(turn as u64), (turn % 2) as f64);
        for chain in 0..chains.count() as Chain {
            let (noise, mut length) = (random.random_range(1.0..1.2), 0.0);
            for arc in chains.arcs_of(chain).iter().map(|&arc| arc as usize) {
                length += noise * own.length(arc, values[arc] + back * values[arc ^ 1]);
                own.lengths[arc] = length as u64;
            }
        }
        own
    }

    fn length(&self, arc: usize, used: f64) -> f64 {
        self.digraph.costs[arc / 2] as f64 * (1.0 + 1000.0 * (1.0 - used).max(0.0).powi(self.power))
    }

    /// A root with a toll has just one way out.
    fn start(&mut self) -> Option<()> {
        let Self { chains, values, .. } = *self;
        let root = chains.junctions.root;
        self.junctions[root as usize] = Junction { distance: 0, via: None, is_inside: true, uses: 0 };
        if self.digraph.root_toll == 0 {
            self.queue.push(Reverse((0, root)));
            return Some(());
        }
        let value = |chain: Chain| values[chains.last(chain) as usize];
        let (head, way) = chains.junctions.outgoing(root).max_by(|a, b| value(a.1).total_cmp(&value(b.1)))?;
        self.lay(way, chains.arcs_of(way).len());
        self.junctions[head as usize].uses += 1;
        Some(())
    }

    fn spread(&mut self) {
        while let Some(Reverse((distance, tail))) = self.queue.pop() {
            if distance > self.junctions[tail as usize].distance {
                continue;
            }
            for (head, chain) in self.chains.junctions.outgoing(tail) {
                let through = distance.saturating_add(self.lengths[self.chains.last(chain) as usize]);
                let known = &mut self.junctions[head as usize];
                if through < known.distance {
                    (known.distance, known.via) = (through, Some(chain));
                    self.queue.push(Reverse((through, head)));
                }
            }
        }
    }

    fn nearest(&mut self, sink: Vertex) -> Option<(u64, Inlet)> {
        self.spread();
        let distance = |inlet: &Inlet| {
            let is_prize = inlet.junction == self.chains.junctions.root && self.digraph.with_prizes.is_some();
            let rest = match (inlet.chain, inlet.arc.map(|arc| arc as usize)) {
                (_, None) => 0,
                (Some(_), Some(arc)) => self.lengths[arc],
                // The way to a district may be dearer than any one prize in it. Pruning drops what does not pay.
                (None, Some(arc)) if is_prize && self.values[arc] < 0.5 => u64::MAX - 1,
                (None, Some(arc)) => self.length(arc, self.values[arc]) as u64,
            };
            (self.junctions[inlet.junction as usize].distance.saturating_add(rest), *inlet)
        };
        let inlets = self.chains.inlets(self.digraph, sink);
        inlets.iter().map(distance).min_by_key(|way| way.0).filter(|way| way.0 < u64::MAX)
    }

    fn join(&mut self, inlet: Inlet) {
        let mut head = inlet.junction;
        while let Junction { is_inside: false, via: Some(chain), .. } = self.junctions[head as usize] {
            self.lay(chain, self.chains.arcs_of(chain).len());
            head = self.chains.tail(chain);
        }
        match inlet.chain.zip(inlet.arc) {
            Some((chain, arc)) => self.lay(chain, self.chains.around(arc).0.len()),
            None => self.junctions[inlet.junction as usize].uses += 1,
        }
    }

    /// So many arcs of the chain, at least.
    fn lay(&mut self, chain: Chain, count: usize) {
        let (chains, laid) = (self.chains, self.laid[chain as usize] as usize);
        self.junctions[chains.tail(chain) as usize].uses += u32::from(laid == 0);
        self.laid[chain as usize] = laid.max(count) as u32;
        for &point in chains.vertices_of(chain).iter().take(count + 1).skip(laid + 1) {
            served_at(self.digraph, point).for_each(|sink| self.covers[sink as usize] += 1);
        }
        if count == chains.arcs_of(chain).len() {
            let head = chains.tail(chain ^ 1);
            let junction = &mut self.junctions[head as usize];
            *junction = Junction { distance: 0, via: Some(chain), is_inside: true, ..*junction };
            self.queue.push(Reverse((0, head)));
        }
    }

    /// Shortens the tips that no sink needs, first those that the LP uses least.
    fn trim(&mut self) {
        let Self { digraph, chains, .. } = *self;
        let mut tips =
            BinaryHeap::from_iter((0..chains.count() as Chain).filter_map(|chain| self.tip(chain)));
        while let Some((_, chain)) = tips.pop() {
            let point = chains.vertices_of(chain).get(self.laid[chain as usize] as usize);
            let sinks = || point.into_iter().flat_map(|&point| served_at(digraph, point));
            if sinks().any(|sink| self.covers[sink as usize] == 1) {
                continue;
            }
            sinks().for_each(|sink| self.covers[sink as usize] -= 1);
            self.laid[chain as usize] -= 1;
            let tail = &mut self.junctions[chains.tail(chain) as usize];
            let is_gone = self.laid[chain as usize] == 0;
            tail.uses -= u32::from(is_gone);
            let next = if is_gone { tail.via } else { Some(chain) };
            tips.extend(next.and_then(|chain| self.tip(chain)));
        }
    }

    /// `None` unless the tree ends with this chain.
    fn tip(&self, chain: Chain) -> Option<(Reverse<u64>, Chain)> {
        let (arcs, laid) = (self.chains.arcs_of(chain), self.laid[chain as usize] as usize);
        let value = self.values[arcs[laid.checked_sub(1)?] as usize];
        let goes_on = laid == arcs.len() && self.junctions[self.chains.tail(chain ^ 1) as usize].uses > 0;
        (!goes_on).then_some((Reverse(value.to_bits()), chain))
    }

    fn vertices(&self) -> Vec<bool> {
        let mut inside = self.digraph.required.clone();
        for (chain, &laid) in (0..).zip(&self.laid).filter(|pair| *pair.1 > 0) {
            let along = self.chains.vertices_of(chain).iter().chain(&self.chains.vertices_of(chain ^ 1)[..1]);
            along.take(laid as usize + 1).for_each(|&vertex| inside[vertex as usize] = true);
        }
        inside
    }
}

/// The sinks that a point within a chain serves, which may be one itself.
fn served_at(digraph: &Digraph, point: Vertex) -> impl Iterator<Item = Vertex> {
    let leaves = digraph.links(point).iter().map(|link| link.0).filter(|&next| digraph.is_leaf(next));
    leaves.chain(digraph.required[point as usize].then_some(point))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::graph::{Edge, Graph, Role};
    use crate::heuristic::{self, Tree};

    const TOLL: u64 = 1 << 30;

    /// A grid of streets with a point every metre, and sites that each have a square rim.
    pub fn town(random: &mut Pcg64Mcg) -> Graph {
        let (side, sites, reach) = (61, 300, 7);
        let at = |[x, y]: [u32; 2]| (x % 6 == 0 || y % 6 == 0).then_some(x * side + y);
        let places = || (0..side * side).map(|place| [place / side, place % side]);
        let steps = places().flat_map(|[x, y]| [[x + 1, y], [x, y + 1]].map(|next| ([x, y], next)));
        let streets =
            steps.filter(|(_, next)| !next.contains(&side)).filter_map(|(a, b)| Some([at(a)?, at(b)?]));
        let mut edges = Vec::from_iter(streets.map(|ends| Edge { ends, cost: random.random_range(50..150) }));
        let groups = side * side..side * side + sites;
        for site in groups.clone() {
            let [x, y] = [(); 2].map(|_| random.random_range(reach + 1..side));
            let rim = places().filter(|place| place[0].abs_diff(x).max(place[1].abs_diff(y)) == reach);
            edges.extend(rim.filter_map(at).map(|point| Edge { ends: [point, site], cost: TOLL }));
        }
        Graph::new(groups.end as usize, edges, groups.clone().chain([0]).collect())
            .with_roles(groups.map(|site| (site, Role::Group)))
    }

    #[test]
    fn it_serves_every_site_whatever_the_values_and_with_none_it_beats_joining_the_nearest() {
        let (mut own, mut nearest) = (0, 0);
        for turn in 0..6 {
            let random = &mut Pcg64Mcg::seed_from_u64(turn as u64);
            let graph = town(random);
            let digraph = Digraph::new(&graph, 0).with_leaves(&graph);
            let (chains, tolls) = (Chains::new(&digraph, true), TOLL * digraph.sinks.len() as u64);
            let [unguided, _] = [0.0, 1.0].map(|most| {
                let values = Vec::from_iter(digraph.alive.iter().map(|_| most * random.random::<f64>()));
                let inside = grow(&digraph, &chains, &values, turn, &mut Effort::new(u64::MAX, &|| false));
                Tree::spanning(&graph, &inside.unwrap()).expect("a site is not served")
            });
            own += unguided.cost - tolls;
            nearest += heuristic::quick_tree(&graph).unwrap().cost - tolls;
        }
        assert!(own < nearest, "{own} against {nearest}");
    }
}
