//! Simulated annealing over spanning forests of clusters. A move lays one link, and gives up the best one above its far end.
//!
//! Overload has a price for each exchange, which rises for as long as that is overloaded. So load flows on through full ones.
//! No price ever falls, or a large branch is passed round for good, and never split.

use super::clusters::Clusters;
use super::skeleton::{Load, add};
use crate::map::{Map, NONE};
use crate::tuning::{COOLING, FORCED_RUNS, HEAT, MOST_PRICE, PRICE_RISE, STAGES};
use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rules::Stop;
use steiner::graph::EdgeId;

#[derive(Clone, Copy, Default)]
struct Node {
    parent: u32,
    link: u32,
    /// Of that link.
    cost: f64,
    /// With all beyond it.
    load: Load,
    mark: u64,
}

#[derive(Clone, Copy)]
struct Terms {
    capacity: i64,
    opening: f64,
    /// Of a premise that must be served and has no room, and of an optional one.
    prices: [f64; 2],
}

impl Terms {
    fn overload(&self, load: Load, part: usize) -> f64 {
        (load[part] - self.capacity).max(0) as f64
    }

    fn charge(&self, load: Load) -> f64 {
        let opening = if load[1] > 0 { self.opening } else { 0.0 };
        opening + self.prices[0] * self.overload(load, 0) + self.prices[1] * self.overload(load, 1)
    }
}

struct State<'a> {
    clusters: &'a Clusters,
    nodes: Vec<Node>,
    terms: Vec<Terms>,
    mark: u64,
}

/// The edges of the links of its best forest: the cheapest of those that are least overloaded.
pub fn anneal(
    map: &Map,
    clusters: &Clusters,
    moves_per_link: u64,
    random: &mut Pcg64Mcg,
    stop: &Stop,
) -> Vec<EdgeId> {
    let laid = Vec::from_iter(clusters.links.iter().filter(|own| own.1).map(|own| own.0.cost as f64));
    let mean = (laid.iter().sum::<f64>() + 1.0) / (laid.len() + 1) as f64;
    let heat = mean * random.random_range(HEAT.start.ln()..HEAT.end.ln()).exp();
    let forgone = clusters.prize * random.random_range(-4f64..0.0).exp();
    let terms = map.exchanges.iter().map(|own| Terms {
        capacity: own.capacity.map_or(i64::MAX, i64::from),
        opening: own.gate.map_or(0.0, |gate| map.cost(gate) as f64),
        prices: [heat / f64::from(own.capacity.unwrap_or(0) / 8 + 1), forgone],
    });
    let real = Vec::from_iter(terms);
    let mut state = State::new(clusters, real.clone());
    let mut best = (state.score(&real), state.nodes.clone());
    if random.random_ratio(1, FORCED_RUNS) {
        state.force(map, random);
    }
    let rise = random.random_range(PRICE_RISE);
    let moves = (moves_per_link * clusters.links.len() as u64).div_ceil(STAGES.into());
    for stage in (0..STAGES).take_while(|_| !stop.is_set()) {
        let temperature =
            if stage + 4 < STAGES { heat * COOLING.powf(f64::from(stage) / f64::from(STAGES)) } else { 0.0 };
        for _ in 0..moves {
            let way = random.random_range(0..2 * clusters.links.len() as u32);
            state.try_move(way, || -temperature * (1.0 - random.random::<f64>()).ln());
        }
        for (terms, root) in state.terms.iter_mut().zip(&state.nodes) {
            if root.load[0] > terms.capacity {
                terms.prices[0] = (terms.prices[0] * rise).min(MOST_PRICE * mean);
            }
        }
        let score = state.score(&real);
        if score < best.0 {
            best = (score, state.nodes.clone());
        }
    }
    best.1.iter().filter_map(|node| Some(clusters.links.get(node.link as usize)?.0.edge)).collect()
}

impl<'a> State<'a> {
    fn new(clusters: &'a Clusters, terms: Vec<Terms>) -> Self {
        let node = |&load: &Load| Node { parent: NONE, link: NONE, load, ..Node::default() };
        let (mut nodes, mut laid) =
            (Vec::from_iter(clusters.loads.iter().map(node)), vec![Vec::new(); clusters.loads.len()]);
        for ((link, _), number) in clusters.links.iter().zip(0..).filter(|own| own.0.1) {
            link.ends.iter().for_each(|&end| laid[end as usize].push((number, link)));
        }
        let mut order = Vec::from_iter(0..terms.len() as u32);
        for index in 0.. {
            let Some(&parent) = order.get(index) else { break };
            let back = nodes[parent as usize].link;
            for &(link, own) in laid[parent as usize].iter().filter(|own| own.0 != back) {
                let child = own.ends[0] ^ own.ends[1] ^ parent;
                nodes[child as usize] = Node { parent, link, cost: own.cost as f64, ..nodes[child as usize] };
                order.push(child);
            }
        }
        for &child in order[terms.len()..].iter().rev() {
            let Node { parent, load, .. } = nodes[child as usize];
            add(&mut nodes[parent as usize].load, load, 1);
        }
        Self { clusters, nodes, terms, mark: 0 }
    }

    /// No move pays for an opening or wins one back by itself. So a closed candidate becomes free, or an open one loses its room, or both.
    fn force(&mut self, map: &Map, random: &mut Pcg64Mcg) {
        let is_here = |own: &usize| {
            self.clusters.links.binary_search_by_key(own, |link| link.0.ends[0] as usize).is_ok()
        };
        let (open, closed): (Vec<_>, Vec<_>) =
            map.candidates.iter().copied().filter(is_here).partition(|&own| self.nodes[own].load[1] > 0);
        let mut any = |all: &[usize]| all.get(random.random_range(0..=all.len() + all.len() / 3)).copied();
        any(&closed).into_iter().for_each(|own| self.terms[own].opening = 0.0);
        any(&open).into_iter().for_each(|own| self.terms[own].capacity = 0);
    }

    /// Its overload, and then its cost.
    fn score(&self, terms: &[Terms]) -> (f64, f64) {
        let roots = || terms.iter().zip(&self.nodes);
        let charges =
            roots().map(|(own, root)| Terms { prices: [0.0, own.prices[1]], ..*own }.charge(root.load));
        let cost = self.nodes.iter().map(|node| node.cost).chain(charges).sum();
        (roots().map(|(own, root)| own.overload(root.load, 0)).sum(), cost)
    }

    fn try_move(&mut self, way: u32, tolerance: impl FnOnce() -> f64) {
        let (number, link) = (way / 2, self.clusters.links[way as usize / 2].0);
        let [from, to] = [way % 2, 1 - way % 2].map(|side| link.ends[side as usize] as usize);
        let (nodes, roots) = (&mut self.nodes, self.terms.len());
        if to < roots || nodes[to].link == number || nodes[from].link == number {
            return;
        }
        self.mark += 1;
        let mut new = from;
        while {
            nodes[new].mark = self.mark;
            new >= roots
        } {
            new = nodes[new].parent as usize;
        }
        let mut old = to;
        while old >= roots && nodes[old].mark != self.mark {
            old = nodes[old].parent as usize;
        }
        // Within one tree `old` is where the two ways meet, and no load moves.
        let is_across = nodes[old].mark != self.mark;
        let charges = |moved: Load| {
            let (mut gains, mut loses) = (nodes[new].load, nodes[old].load);
            add(&mut gains, moved, 1);
            add(&mut loses, moved, -1);
            self.terms[new].charge(gains) + self.terms[old].charge(loses)
        };
        let (mut best, mut node) = ((f64::INFINITY, to), to);
        while node != old {
            let change = if is_across { charges(nodes[node].load) } else { 0.0 } - nodes[node].cost;
            best = if change < best.0 { (change, node) } else { best };
            node = nodes[node].parent as usize;
        }
        let change = best.0 + link.cost as f64 - if is_across { charges(Load::default()) } else { 0.0 };
        if change < 0.0 || change < tolerance() {
            self.hang(
                Node { parent: from as u32, link: number, cost: link.cost as f64, ..Node::default() },
                to,
                best.1,
            );
        }
    }

    /// Gives up the link of `cut`, and turns the way from there to `end` round. That is then entered by `entry`.
    fn hang(&mut self, mut entry: Node, mut end: usize, cut: usize) {
        let Node { parent, load, .. } = self.nodes[cut];
        for (mut node, sign) in [(parent, -1), (entry.parent, 1)] {
            while let Some(own) = self.nodes.get_mut(node as usize) {
                add(&mut own.load, load, sign);
                node = own.parent;
            }
        }
        entry.load = load;
        loop {
            let old = std::mem::replace(&mut self.nodes[end], entry);
            if end == cut {
                break;
            }
            entry = Node { parent: end as u32, load, ..old };
            add(&mut entry.load, old.load, -1);
            end = old.parent as usize;
        }
    }
}
