//! The exact bound that the star relaxation's multipliers give.
//!
//! Each vertex *bids* for being entered. A hub *gains* from each edge by which it could be left what the other
//! end bids above the cost, or for a bridge in the working set, that bridge's multiplier. It *pays* for the edge
//! that it is entered by: the cost, and what either end gains from it. Whatever the bids, a tree costs at least
//! the terminals' bids, plus what its hubs pay less what they gain. The root bids for being left.
//!
//! Only edges that cost less than a bid matter, so each vertex's edges are scanned cheapest first.

use super::working_set::{Candidate, WorkingSet};
use crate::bound::prices::{CLOSED, Scale};
use crate::bound::relaxation::larger;
use crate::bound::subgraph::{Link, Status, Subgraph};
use crate::graph::{EdgeId, Graph, Vertex};
use search::{Cost, Decision};

/// The bits of the largest bid.
const BID_BITS: u32 = 28;
/// An edge or a hub is worked on if it costs less than this many penalties too much.
const NEAR: f32 = 0.1;

#[derive(Clone, Copy)]
pub(super) struct Next {
    pub vertex: Vertex,
    pub edge: EdgeId,
    /// Scaled.
    pub cost: i64,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Account {
    pub bid: i64,
    gains: i64,
    /// The least that it pays. For a hub that is far from worth using, only a lower bound.
    pays: i64,
    pub is_terminal: bool,
    pub is_out: bool,
}

pub struct Pricing {
    /// Each vertex's edges, cheapest first.
    first: Vec<u32>,
    neighbours: Vec<Next>,
    costs: Vec<Cost>,
    pub(super) scale: Scale,
    pub(super) accounts: Vec<Account>,
    /// The bridges that were in the working set: their ends, edges, and what each end gains.
    pub(super) bridges: Vec<([Vertex; 2], EdgeId, [i64; 2])>,
    hubs: Vec<Vertex>,
    bound: i64,
    margin: i64,
    pub candidates: Vec<Candidate>,
}

impl Pricing {
    pub fn new(graph: &Graph) -> Self {
        let scale = Scale::default();
        let (mut first, mut neighbours) = (vec![0], Vec::with_capacity(2 * graph.edges().len()));
        for vertex in 0..graph.vertex_count() as Vertex {
            let mut own = graph.neighbours(vertex).to_vec();
            own.sort_unstable_by_key(|next| next.cost);
            neighbours.extend(own.iter().map(|next| Next {
                vertex: next.vertex,
                edge: next.edge,
                cost: scale.apply(next.cost),
            }));
            first.push(neighbours.len() as u32);
        }
        Self {
            first,
            neighbours,
            costs: graph.edges().iter().map(|edge| edge.cost).collect(),
            scale,
            accounts: vec![Account::default(); graph.vertex_count()],
            bridges: Vec::new(),
            hubs: Vec::new(),
            bound: 0,
            margin: 0,
            candidates: Vec::new(),
        }
    }

    /// Rounded up, and not.
    pub fn bound(&self) -> (Cost, f64) {
        (self.scale.undo(self.bound), self.bound as f64 / f64::from(self.scale.factor()))
    }

    /// Bounds the node, lists candidates, and tells `set` which hubs are worth working on. Returns the work.
    pub fn price(&mut self, node: &Subgraph, set: &mut WorkingSet) -> u64 {
        let unit = self.choose_scale(set);
        self.margin = (NEAR * unit) as i64;
        self.candidates.clear();
        self.take_bids(node, set, unit);
        self.charge_bridges(set, unit);
        self.leave_root(node.root);
        set.terminals
            .iter()
            .filter(|&&terminal| terminal != node.root)
            .for_each(|&terminal| self.enter_terminal(terminal, node.root));
        for index in 0..self.hubs.len() {
            self.enter_hub(self.hubs[index], node.root, &set.holds);
        }
        for index in 0..self.hubs.len() {
            let hub = self.hubs[index];
            self.settle_hub(hub, node, set, unit);
        }
        (4 * (self.candidates.len() + self.bridges.len() + self.accounts.len()) + 2 * set.size() as usize / 3)
            as u64
    }

    pub(super) fn neighbours(&self, vertex: Vertex) -> &[Next] {
        &self.neighbours[self.range(vertex)]
    }

    fn range(&self, vertex: Vertex) -> std::ops::Range<usize> {
        self.first[vertex as usize] as usize..self.first[vertex as usize + 1] as usize
    }

    /// Returns what one penalty is in scaled units.
    fn choose_scale(&mut self, set: &WorkingSet) -> f32 {
        let tolls =
            set.terminals.iter().chain(&set.busy).map(|&vertex| set.centres[vertex as usize].toll.abs());
        let fitting = Scale::fitting((tolls.fold(0.0, larger) * set.penalty) as Cost, BID_BITS);
        if !self.scale.serves_for(fitting) {
            self.scale = fitting;
            self.neighbours
                .iter_mut()
                .for_each(|next| next.cost = fitting.apply(self.costs[next.edge as usize]));
        }
        set.penalty * self.scale.factor()
    }

    fn take_bids(&mut self, node: &Subgraph, set: &WorkingSet, unit: f32) {
        self.hubs.clear();
        self.bound = 0;
        let vertices = self.accounts.iter_mut().zip(set.centres.iter().zip(node.statuses()));
        for (vertex, (account, (centre, &status))) in (0..).zip(vertices) {
            let (is_terminal, is_out) = (centre.is_terminal, status == Status::Out);
            let bid = if centre.share > 0.0 { whole(-centre.toll * unit) } else { 0 };
            *account = Account { bid, gains: 0, pays: CLOSED, is_terminal, is_out };
            self.bound += if is_terminal { bid } else { 0 };
            self.hubs.extend((!is_terminal & !is_out).then_some(vertex));
        }
    }

    fn charge_bridges(&mut self, set: &mut WorkingSet, unit: f32) {
        self.bridges.clear();
        let inverse_penalty = 1.0 / set.penalty;
        for bridge in &mut set.bridges {
            let [first, second] = bridge.ends.map(|end| set.centres[end as usize]);
            if (first.share > 0.0) != (second.share > 0.0) {
                // An unused hub is paid just enough to keep it from undercutting the other's bid.
                let (used, toll) = if first.share > 0.0 { (0, first.toll) } else { (1, second.toll) };
                bridge.feeds[1 - used] =
                    larger(-toll - bridge.cost * inverse_penalty - bridge.feeds[used], 0.0);
            }
            let gains = bridge.feeds.map(|feed| whole(feed * unit));
            let price = self.scale.apply(self.costs[bridge.edge as usize]) + gains[0] + gains[1];
            for (end, gain) in bridge.ends.into_iter().zip(gains) {
                let account = &mut self.accounts[end as usize];
                (account.gains, account.pays) = (account.gains + gain, account.pays.min(price));
            }
            self.bridges.push((bridge.ends, bridge.edge, gains));
        }
    }

    fn leave_root(&mut self, root: Vertex) {
        let reward = self.accounts[root as usize].bid;
        for next in &self.neighbours[self.range(root)] {
            let account = &mut self.accounts[next.vertex as usize];
            if account.is_terminal {
                self.bound -= (account.bid + reward - next.cost).max(0);
            } else {
                account.pays = account.pays.min(next.cost - reward);
            }
            if !account.is_terminal || next.cost < account.bid + reward + self.margin {
                self.candidates.push(Candidate { centre: next.vertex, other: root, edge: next.edge });
            }
        }
    }

    fn enter_terminal(&mut self, terminal: Vertex, root: Vertex) {
        let bid = self.accounts[terminal as usize].bid;
        for next in
            self.neighbours[self.range(terminal)].iter().take_while(|next| next.cost < bid + self.margin)
        {
            let (account, gain) = (&mut self.accounts[next.vertex as usize], (bid - next.cost).max(0));
            if !account.is_terminal {
                account.gains += gain;
            } else if next.vertex != root && (bid, terminal) > (account.bid, next.vertex) {
                // An edge between terminals is used in one direction at most.
                self.bound -= gain;
            } else {
                continue;
            }
            self.candidates.push(Candidate { centre: next.vertex, other: terminal, edge: next.edge });
        }
    }

    fn enter_hub(&mut self, hub: Vertex, root: Vertex, holds: &[bool]) {
        let bid = self.accounts[hub as usize].bid;
        let limit = if bid > 0 { bid + self.margin } else { 0 };
        for next in self.neighbours[self.range(hub)].iter().take_while(|next| next.cost < limit) {
            let account = &mut self.accounts[next.vertex as usize];
            if !account.is_out && next.vertex != root {
                account.gains += if holds[next.edge as usize] { 0 } else { (bid - next.cost).max(0) };
                self.candidates.push(Candidate { centre: hub, other: next.vertex, edge: next.edge });
            }
        }
    }

    /// Finds what the hub pays, and adds it to the bound.
    fn settle_hub(&mut self, hub: Vertex, node: &Subgraph, set: &mut WorkingSet, unit: f32) {
        let Account { bid, gains, mut pays, .. } = self.accounts[hub as usize];
        let (centre, is_in) = (&mut set.centres[hub as usize], node.status(hub) == Status::In);
        let neighbours = &self.neighbours[self.range(hub)];
        let at_least = neighbours.first().map_or(pays, |cheapest| cheapest.cost.min(pays));
        centre.is_busy = is_in || centre.share > 0.0;
        if !centre.is_busy && at_least - gains >= self.margin {
            self.accounts[hub as usize].pays = at_least;
            return;
        }
        let mut way_in = None;
        for next in neighbours {
            if next.cost >= pays {
                break;
            }
            let other = &self.accounts[next.vertex as usize];
            let is_priced = if other.is_terminal {
                next.vertex == node.root
            } else {
                other.is_out | set.holds[next.edge as usize]
            };
            let price =
                next.cost.max(other.bid) + if other.is_terminal { 0 } else { (bid - next.cost).max(0) };
            if !is_priced && price < pays {
                (pays, way_in) = (price, Some(next));
            }
        }
        self.accounts[hub as usize].pays = pays;
        self.bound = (self.bound + if is_in { pays - gains } else { (pays - gains).min(0) }).min(CLOSED);
        centre.is_busy |= pays - gains < self.margin;
        if centre.share == 0.0 && centre.is_busy {
            // The sweeps do not keep an unused hub's toll up to date.
            let toll = -pays as f32 / unit;
            (centre.toll, centre.pressure) = (toll, centre.pressure + (toll - centre.toll));
        }
        self.candidates.extend(way_in.map(|next| Candidate {
            centre: hub,
            other: next.vertex,
            edge: next.edge,
        }));
        if centre.share == 0.0 && centre.is_busy {
            let held = neighbours
                .iter()
                .take_while(|next| next.cost <= pays)
                .filter(|next| set.holds[next.edge as usize]);
            self.candidates.extend(held.map(|next| Candidate {
                centre: hub,
                other: next.vertex,
                edge: next.edge,
            }));
        }
    }

    /// Decides the hubs whose being in, or out, would close the gap. False if it is closed already.
    pub fn fix_hubs(&self, node: &mut Subgraph, closing: Cost) -> bool {
        let gap = self.scale.threshold(closing) - self.bound;
        for &hub in &self.hubs {
            let Account { gains, pays, .. } = self.accounts[hub as usize];
            if (pays - gains).abs() >= gap {
                node.decide(Decision::new(hub, gains > pays));
            }
        }
        gap > 0
    }

    /// The edges of the `count` links that add least to the bound.
    pub fn most_promising(&self, node: &Subgraph, count: usize) -> Vec<EdgeId> {
        let price = |link: &Link| {
            let ends = link.ends.map(|end| self.accounts[end as usize]);
            let worth = ends.map(|end| if end.is_terminal { end.bid } else { end.pays });
            let opening = ends.map(|end| if end.is_terminal { 0 } else { (end.pays - end.gains).max(0) });
            (
                (self.scale.apply(link.cost) - worth[0].max(worth[1])).max(0) + opening[0] + opening[1],
                link.edge,
            )
        };
        let mut ranked: Vec<_> = node.links().iter().map(price).collect();
        ranked.sort_unstable();
        ranked.into_iter().take(count).map(|(_, edge)| edge).collect()
    }
}

/// Whatever the float, a price that is not negative and cannot overflow a sum.
#[inline]
fn whole(price: f32) -> i64 {
    (price as i64).clamp(0, 1 << (BID_BITS + 2))
}
