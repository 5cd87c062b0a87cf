//! Finds violated cuts by carrying one unit of flow from sink to sink.
//!
//! A leaf that has been served cannot become a source, as other sinks do in [`super::separate`], since nothing
//! flows out of it. A maximum flow for each would then have to come all the way from the root. But any preflow is as
//! good a start as none. So the unit that reached one leaf is left at its neighbours, and the next sink, which is
//! close by, draws on that.

use super::digraph::{Arc, Digraph};
use super::row::{Kind, Row};
use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{TOUR_MOST_CUTS_PER_SINK, TOUR_STRETCHES_PER_THREAD};
use std::ops::Range;

/// Flows are integers, in units of this share of a tree.
const WHOLE: i32 = 1 << 20;
/// A neighbour that sent a leaf this much becomes a source, which spares long hauls when the walk turns back.
/// It can hide only cuts that are violated by less than the rest.
const NEARLY_WHOLE: i32 = WHOLE / 10 * 9;

/// An arc into a vertex. Leaves have none, and are in none.
#[derive(Clone, Copy)]
struct Link {
    tail: Vertex,
    arc: Arc,
    residual: i32,
    /// Where its reverse is.
    twin: u32,
}

/// A vertex from which flow enters the present sink.
#[derive(Clone)]
struct Inlet {
    vertex: Vertex,
    /// `None` if it is the sink itself.
    arc: Option<Arc>,
    capacity: i32,
}

#[derive(Clone, Copy, Default)]
struct State {
    /// Its place in the latest search that reached it. Places are never used twice.
    place: u64,
    excess: i32,
    /// What it may still send to the present sink.
    room: i32,
    is_source: bool,
}

#[derive(Clone)]
struct Flow<'a> {
    digraph: &'a Digraph,
    first: Vec<u32>,
    links: Vec<Link>,
    states: Vec<State>,
    /// The vertices that can still send flow to the sink, nearest first.
    reached: Vec<Vertex>,
    first_place: u64,
    inlets: Vec<Inlet>,
    arrived: i32,
    /// The links that were given more capacity to find the next nested cut.
    widened: Vec<usize>,
    work: u64,
}

/// The sinks in the order of a walk round a tree of shortest paths.
pub fn order(digraph: &Digraph, lengths: &[u64]) -> Vec<Vertex> {
    let depth = digraph.distances(&[digraph.root], Direction::Along, lengths, u64::MAX);
    let (mut stack, mut seen, mut sinks) = (vec![digraph.root], vec![false; depth.len()], vec![]);
    while let Some(tail) = stack.pop() {
        sinks.extend((digraph.required[tail as usize] && tail != digraph.root).then_some(tail));
        for (head, arc) in digraph.outgoing(tail) {
            let is_shortest = depth[tail as usize] + lengths[arc as usize] == depth[head as usize];
            if is_shortest && !std::mem::replace(&mut seen[head as usize], true) {
                if digraph.is_leaf(head) { &mut sinks } else { &mut stack }.push(head);
            }
        }
    }
    sinks.extend(digraph.sinks.iter().filter(|&&sink| !seen[sink as usize]));
    sinks
}

/// Shares so many sinks among threads.
fn stretches(sinks: usize, threads: usize) -> impl Iterator<Item = Range<usize>> {
    let count = if threads == 1 { 1 } else { sinks.min(TOUR_STRETCHES_PER_THREAD * threads) };
    (0..count).map(move |index| index * sinks / count..(index + 1) * sinks / count)
}

/// The cuts that are violated even with `creep` added to every arc, which favours cuts of few arcs.
pub fn violated_cuts(
    digraph: &Digraph,
    values: &[f64],
    sinks: impl FnOnce(&mut Effort) -> Vec<Vertex>,
    creep: f64,
    effort: &mut Effort,
) -> Vec<Row> {
    let units = |share: f64| (share * f64::from(WHOLE)) as i32;
    let capacity =
        |arc: Arc| if digraph.alive[arc as usize] { units(values[arc as usize] + creep) } else { 0 };
    let (sinks, empty) = effort.beside(sinks, |_| Flow::new(digraph, capacity));
    effort.spend(20 * digraph.edge_count() as u64);
    let found = effort.share(stretches(sinks.len(), effort.threads()), |stretch, effort| {
        let (mut flow, mut rows) = (empty.clone(), vec![]);
        flow.pass_over(&sinks[..stretch.start], values);
        for &sink in &sinks[stretch] {
            if digraph.is_leaf(sink) {
                let inlet = |(vertex, arc)| Inlet { vertex, arc: Some(arc), capacity: capacity(arc) };
                flow.inlets.extend(digraph.incoming(sink).map(inlet));
            } else {
                flow.inlets.push(Inlet { vertex: sink, arc: None, capacity: WHOLE });
            }
            rows.extend(flow.serve(sink, units(1.0 - creep.max(1e-5))));
            if !effort.spend(std::mem::take(&mut flow.work)) {
                break;
            }
        }
        rows
    });
    found.into_iter().flatten().collect()
}

impl<'a> Flow<'a> {
    fn new(digraph: &'a Digraph, capacity: impl Fn(Arc) -> i32) -> Self {
        let (mut first, mut links, mut slots) = (vec![0], Vec::new(), vec![0; digraph.alive.len()]);
        for head in digraph.vertices() {
            for &(tail, arc) in digraph.links(head) {
                if !digraph.is_leaf(head) && !digraph.is_leaf(tail) {
                    slots[arc as usize] = links.len() as u32;
                    links.push(Link { tail, arc, residual: capacity(arc), twin: 0 });
                }
            }
            first.push(links.len() as u32);
        }
        links.iter_mut().for_each(|link| link.twin = slots[link.arc as usize ^ 1]);
        let mut states = vec![State::default(); digraph.vertex_count()];
        states[digraph.root as usize].is_source = true;
        let (reached, inlets, widened) = Default::default();
        Self { digraph, first, links, states, reached, first_place: 1, inlets, arrived: 0, widened, work: 0 }
    }

    /// Makes the sources that serving the `earlier` sinks is likely to have left, as far as the next flow can tell.
    fn pass_over(&mut self, earlier: &[Vertex], values: &[f64]) {
        let (digraph, mut found) = (self.digraph, 0);
        earlier.iter().for_each(|&sink| self.states[sink as usize].is_source = true);
        for &leaf in earlier.iter().rev().filter(|&&sink| digraph.is_leaf(sink)) {
            let inflow = |vertex| digraph.incoming(vertex).map(|link| values[link.1 as usize]).sum::<f64>();
            let sends_all = |&(vertex, arc): &(Vertex, Arc)| {
                inflow(vertex).min(values[arc as usize]) * f64::from(WHOLE) >= NEARLY_WHOLE.into()
            };
            if let Some((vertex, _)) = digraph.incoming(leaf).find(sends_all) {
                (self.states[vertex as usize].is_source, found) = (true, found + 1);
            }
        }
        self.work += 100 * found;
    }

    fn slots(&self, head: Vertex) -> Range<usize> {
        self.first[head as usize] as usize..self.first[head as usize + 1] as usize
    }

    fn is_reached(&self, vertex: Vertex) -> bool {
        self.states[vertex as usize].place >= self.first_place
    }

    fn serve(&mut self, sink: Vertex, enough: i32) -> Vec<Row> {
        self.inlets.iter().for_each(|inlet| self.states[inlet.vertex as usize].room = inlet.capacity);
        self.arrived = 0;
        let mut rows = vec![];
        while self.arrived < enough && rows.len() < TOUR_MOST_CUTS_PER_SINK {
            if self.search() {
                self.sweep();
            } else {
                rows.push(Row::new(Kind::Cut(sink), self.widen_cut(), []));
            }
        }
        // A widened arc keeps what its flow needs, so that later sinks do not find the same cut.
        for slot in self.widened.drain(..) {
            self.links[slot].residual = (self.links[slot].residual - WHOLE).max(0);
        }
        let mut missing = if self.arrived < enough { WHOLE - self.arrived } else { 0 };
        for inlet in self.inlets.drain(..) {
            let state = &mut self.states[inlet.vertex as usize];
            let taken = inlet.capacity - std::mem::take(&mut state.room);
            state.excess = state.excess.saturating_add(taken + std::mem::take(&mut missing));
            state.is_source |= taken >= NEARLY_WHOLE && rows.is_empty();
        }
        self.states[sink as usize].is_source = true;
        rows
    }

    /// Returns the arcs into the sink and what the last search reached.
    fn widen_cut(&mut self) -> Vec<Arc> {
        let mut arcs = Vec::new();
        for index in 0..self.reached.len() {
            for slot in self.slots(self.reached[index]) {
                let Link { tail, arc, .. } = self.links[slot];
                if !self.is_reached(tail) && self.digraph.alive[arc as usize] {
                    self.links[slot].residual += WHOLE;
                    self.widened.push(slot);
                    arcs.push(arc);
                }
            }
        }
        for inlet in &mut self.inlets {
            let state = &mut self.states[inlet.vertex as usize];
            if state.place < self.first_place {
                (inlet.capacity, state.room) = (inlet.capacity + WHOLE, state.room + WHOLE);
                arcs.extend(inlet.arc);
            }
        }
        arcs
    }

    /// Searches against the residual arcs until half the missing flow is in reach. False if none is.
    fn search(&mut self) -> bool {
        self.first_place += self.reached.len() as u64;
        self.reached.clear();
        let (wanted, mut scanned, mut found) = (i64::from(WHOLE - self.arrived) / 2, 0, 0);
        for index in 0..self.inlets.len() {
            let vertex = self.inlets[index].vertex;
            let state = &mut self.states[vertex as usize];
            if state.room > 0 {
                state.excess = if state.is_source { WHOLE } else { state.excess };
                found += i64::from(state.excess.min(state.room));
                self.reach(vertex);
            }
        }
        self.work += 5 * self.inlets.len() as u64;
        while scanned < self.reached.len() && found < wanted {
            let head = self.reached[scanned];
            scanned += 1;
            self.work += 10 + 5 * self.slots(head).len() as u64;
            for slot in self.slots(head) {
                let Link { tail, residual, .. } = self.links[slot];
                if residual == 0 || self.is_reached(tail) {
                    continue;
                }
                let State { is_source, excess, .. } = self.states[tail as usize];
                if is_source {
                    self.push(slot, head, residual.min(WHOLE));
                    found += i64::from(residual);
                } else {
                    self.reach(tail);
                    found += i64::from(excess.min(residual));
                }
            }
        }
        found > 0
    }

    fn reach(&mut self, vertex: Vertex) {
        self.states[vertex as usize].place = self.first_place + self.reached.len() as u64;
        self.reached.push(vertex);
    }

    /// Pushes all excess back along the order of the search.
    fn sweep(&mut self) {
        for index in (0..self.reached.len()).rev() {
            let tail = self.reached[index];
            let State { place, mut excess, room, .. } = self.states[tail as usize];
            if excess == 0 {
                continue;
            }
            let taken = excess.min(room);
            self.states[tail as usize].room -= taken;
            self.arrived = self.arrived.saturating_add(taken);
            excess -= taken;
            for slot in self.slots(tail) {
                let Link { tail: head, twin, .. } = self.links[slot];
                if (self.first_place..place).contains(&self.states[head as usize].place) {
                    let amount = excess.min(self.links[twin as usize].residual);
                    self.push(twin as usize, head, amount);
                    excess -= amount;
                }
            }
            self.states[tail as usize].excess = excess;
        }
    }

    fn push(&mut self, slot: usize, head: Vertex, amount: i32) {
        let twin = self.links[slot].twin as usize;
        self.links[slot].residual -= amount;
        self.links[twin].residual += amount;
        let excess = &mut self.states[head as usize].excess;
        *excess = excess.saturating_add(amount);
    }
}
