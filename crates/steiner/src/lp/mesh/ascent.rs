//! The first cuts: a rough dual ascent (Wong 1984), on all threads at once.
//!
//! It is only a start for the sweeps, so it may overpay an arc. Threads then need no lock on the costs, and a long cut
//! takes in many vertices with each step. A site *waits* for another as in `bound/sites`.

use super::cut::Cut;
use super::graph::{Mesh, Slot};
use super::levels::{Levels, cells};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::digraph::Digraph;
use crate::share::lock;
use crate::tuning::{MESH_ASCENT_GRAIN, MESH_ASCENT_TURN_GROWTH, MESH_ASCENT_WORK_PER_EDGE};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

struct Ascent<'a> {
    mesh: &'a Mesh,
    unpaid: Levels<'a>,
    is_site: Vec<bool>,
    /// The root, and the sinks that are still growing.
    is_active: Vec<AtomicBool>,
}

#[derive(Default)]
struct Turns {
    /// By the lengths of their cuts.
    queue: BinaryHeap<Reverse<(usize, Vertex)>>,
    waiting_for: FxHashMap<Vertex, Vec<Vertex>>,
    work: u64,
}

enum Outcome {
    Joined,
    Waits(Vertex),
    Paused,
}

/// What reaches a sink by arcs that are paid for.
struct Component {
    /// For each vertex, the last turn in which it was inside.
    turns: Vec<u32>,
    turn: u32,
    pending: Vec<Vertex>,
    border: Vec<Slot>,
    cuts: Vec<Cut>,
    work: u64,
}

pub(super) fn first_cuts(mesh: &Mesh, digraph: &Digraph, effort: &mut Effort) -> Vec<Vec<Cut>> {
    let (cells, count) = (cells(mesh.ways.len()), mesh.vertices.len());
    let is_site = |&vertex: &Vertex| {
        digraph.is_leaf(vertex) || digraph.with_prizes.as_ref().is_some_and(|it| it.role(vertex).is_site())
    };
    let ascent = Ascent {
        mesh,
        unpaid: Levels::new(&cells),
        is_site: mesh.vertices.iter().map(is_site).collect(),
        is_active: mesh.vertices.iter().map(|&vertex| digraph.required[vertex as usize].into()).collect(),
    };
    (0..).zip(&mesh.costs).for_each(|(slot, &cost)| ascent.unpaid.set(slot, cost as f32));
    let queue = mesh.sinks.iter().map(|&sink| Reverse((0, sink))).collect();
    let turns = Mutex::new(Turns { queue, ..Turns::default() });
    let budget = MESH_ASCENT_WORK_PER_EDGE * mesh.ways.len() as u64 / 2;
    let next = || Some(lock(&turns)).filter(|turns| turns.work < budget)?.queue.pop();
    effort.share(0..effort.threads(), |_, effort| {
        let (pending, border, cuts) = Default::default();
        let mut own = Component { turns: vec![0; count], turn: 0, pending, border, cuts, work: 0 };
        while effort.spend(std::mem::take(&mut own.work))
            && let Some(Reverse((length, sink))) = next()
        {
            let ways = ascent.paid_ways(sink).count();
            let outcome = ascent.turn(sink, 4 + (MESH_ASCENT_TURN_GROWTH * length as f64) as usize, &mut own);
            lock(&turns).end(&ascent, (sink, ways), outcome, &own);
        }
        own.cuts
    })
}

impl Turns {
    /// The sink had paid for so many `ways` before its turn. With a new one, those that waited for it must go on.
    fn end(&mut self, ascent: &Ascent, (sink, ways): (Vertex, usize), outcome: Outcome, own: &Component) {
        let is_active = |vertex: Vertex| &ascent.is_active[vertex as usize];
        self.work += own.work;
        if ascent.is_site[sink as usize] && ascent.paid_ways(sink).count() > ways {
            let mut woken = self.waiting_for.remove(&sink).unwrap_or_default();
            // If one has had the same component, the others can wait for that.
            if let Some(place) = woken.iter().rposition(|&other| ascent.holds(own, other)) {
                let successor = woken.swap_remove(place);
                self.waiting_for.insert(successor, std::mem::replace(&mut woken, vec![successor]));
            }
            woken.iter().for_each(|&site| is_active(site).store(true, Relaxed));
            self.queue.extend(woken.into_iter().map(|site| Reverse((own.border.len() * 3 / 4, site))));
        }
        match outcome {
            Outcome::Joined => is_active(sink).store(false, Relaxed),
            Outcome::Waits(site) if is_active(site).load(Relaxed) => {
                is_active(sink).store(false, Relaxed);
                let others = self.waiting_for.remove(&sink).unwrap_or_default();
                self.waiting_for.entry(site).or_default().extend(others.into_iter().chain([sink]));
            }
            _ => self.queue.push(Reverse((own.border.len(), sink))),
        }
    }
}

impl Ascent<'_> {
    /// Raises the cuts round the sink for as long as they have at most so many arcs.
    fn turn(&self, sink: Vertex, longest: usize, own: &mut Component) -> Outcome {
        own.turn += 1;
        own.pending.clear();
        own.border.clear();
        own.take_in(sink);
        let mut costs = vec![];
        loop {
            if let Some(outcome) = self.flood(sink, own) {
                return outcome;
            } else if own.border.len() > longest {
                return Outcome::Paused;
            }
            costs.clear();
            costs.extend(own.border.iter().map(|&slot| self.unpaid.of(slot)).filter(|cost| cost.is_finite()));
            if costs.is_empty() {
                return Outcome::Joined;
            }
            let rank = (MESH_ASCENT_GRAIN * costs.len() as f64) as usize;
            let (cheaper, &mut dearest, _) = costs.select_nth_unstable_by(rank, f32::total_cmp);
            // No site overpays its prize, or a whole district would.
            let prizes = self.mesh.entering(sink).filter(|&slot| self.mesh.ways[slot].tail == self.mesh.root);
            let mean = (cheaper.iter().sum::<f32>() + dearest) / (rank + 1) as f32;
            let dual = prizes.map(|slot| self.unpaid.of(slot as Slot)).fold(mean, f32::min);
            for place in 0..own.border.len() {
                let (slot, cost) = (own.border[place], self.unpaid.of(own.border[place]));
                let is_paid = cost <= dearest.min(2.0 * dual);
                self.unpaid.set(slot, if is_paid { 0.0 } else { cost - dual });
                if is_paid {
                    own.take_in(self.mesh.ways[slot as usize].tail);
                }
            }
            own.work += 100 + 12 * own.border.len() as u64;
            own.cuts.push(Cut::new(sink, &own.border, dual.into()));
        }
    }

    /// Takes in all that reaches the pending vertices for nothing, unless that ends the turn.
    fn flood(&self, sink: Vertex, own: &mut Component) -> Option<Outcome> {
        let mesh = self.mesh;
        let is_rival = |vertex: Vertex| vertex != sink && self.is_active[vertex as usize].load(Relaxed);
        while let Some(head) = own.pending.pop() {
            if is_rival(head) {
                return Some(if head == mesh.root { Outcome::Joined } else { Outcome::Waits(head) });
            }
            own.work += 30;
            for slot in mesh.entering(head) {
                let tail = mesh.ways[slot].tail;
                if self.is_site[tail as usize] {
                    if is_rival(tail) && self.is_site[sink as usize] && self.holds(own, tail) {
                        return Some(Outcome::Waits(tail));
                    } else if mesh.is_leaf[tail as usize] {
                        continue;
                    }
                }
                if self.unpaid.of(slot as Slot) <= 0.0 {
                    own.take_in(tail);
                } else if own.turns[tail as usize] != own.turn {
                    own.border.push(slot as Slot);
                }
            }
        }
        own.border.retain(|&slot| own.turns[mesh.ways[slot as usize].tail as usize] != own.turn);
        None
    }

    fn paid_ways(&self, site: Vertex) -> impl Iterator<Item = Vertex> {
        let paid = self.mesh.entering(site).filter(|&slot| self.unpaid.of(slot as Slot) <= 0.0);
        paid.map(|slot| self.mesh.ways[slot].tail)
    }

    /// Whether the site has paid for some ways, and the component has them all.
    fn holds(&self, own: &Component, site: Vertex) -> bool {
        self.paid_ways(site).map(|way| own.turns[way as usize] == own.turn).min() == Some(true)
    }
}

impl Component {
    #[inline]
    fn take_in(&mut self, vertex: Vertex) {
        if std::mem::replace(&mut self.turns[vertex as usize], self.turn) != self.turn {
            self.pending.push(vertex);
        }
    }
}
