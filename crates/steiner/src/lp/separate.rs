//! Finds violated cuts by maximum flows, several disjoint ones for each sink (after Koch and Martin 1998).
//!
//! A sink that has been served becomes a source, and the flow stays for the next one (Hao and Orlin 1994), which
//! need only divert it. The LP's values are spread thin over many arcs, where augmenting paths crawl. So flow moves
//! in waves: a search outwards from the sink orders the vertices, and one sweep pushes excess back along that order.

use super::digraph::{Arc, Digraph};
use super::row::{Kind, Row};
use super::visits::Visits;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::MOST_CUTS_PER_SINK;

/// Flows are integers, in units of this share of a tree.
const WHOLE: i32 = 1 << 20;
/// The place of a vertex that an earlier cut has put on the sink's side.
const ENCLOSED: u32 = u32::MAX;

#[derive(Clone, Copy, Default)]
struct State {
    /// Its place in the latest search that reached it. Later searches use higher places.
    place: u32,
    excess: i32,
    /// How much it can pass on to the vertices before it in that search.
    outlet: i32,
    is_source: bool,
}

/// A set that counts as the sink. Only its border has arcs from outside.
#[derive(Clone)]
struct Target {
    border: Vec<Vertex>,
    inner_excess: i64,
}

struct Flow<'a> {
    digraph: &'a Digraph,
    residual: Vec<i32>,
    states: Vec<State>,
    /// A cut of less than this is violated.
    enough: i32,
    /// The vertices that can still send flow to the target, nearest first.
    reached: Vec<Vertex>,
    first_place: u32,
    work: u64,
}

/// Finds the cuts whose `capacities` add up to less than `enough`. Sinks that follow each other should lie close together.
pub(super) fn seek_cuts(
    digraph: &Digraph,
    capacities: impl Iterator<Item = f64>,
    enough: f64,
    sinks: &[Vertex],
    (visits, quota): (&mut Visits, u64),
    effort: &mut Effort,
) {
    let units = |share: f64| (share * f64::from(WHOLE)) as i32;
    let capacity = |(capacity, &alive): (f64, &bool)| if alive { units(capacity) } else { 0 };
    let capacities: Vec<i32> = capacities.zip(&digraph.alive).map(capacity).collect();
    // A sink's cuts depend only on which sinks come before it, and not on the flow that those have left.
    visits.go_on(sinks.len(), quota, effort, || {
        let mut flow = Flow::new(digraph, &capacities, units(enough));
        move |passed, place, found| {
            let (sink, mut own) = (sinks[place], vec![]);
            flow.set_sources(&sinks[passed], true);
            flow.serve(sink, Target { border: vec![sink], inner_excess: 0 }, &mut own);
            flow.set_sources(&[sink], true);
            found.cuts.append(&mut own);
            std::mem::take(&mut flow.work)
        }
    });
}

impl<'a> Flow<'a> {
    fn new(digraph: &'a Digraph, capacities: &[i32], enough: i32) -> Self {
        let mut states = vec![State::default(); digraph.vertex_count()];
        states[digraph.root as usize].is_source = true;
        let (residual, work) = (capacities.to_vec(), capacities.len() as u64);
        Self { digraph, residual, states, enough, reached: vec![], first_place: 1, work }
    }

    /// Finds the least cut nearest to the target, and then those on either side of it.
    fn serve(&mut self, sink: Vertex, mut target: Target, rows: &mut Vec<Row>) {
        let mut enclosed = vec![];
        while rows.len() < MOST_CUTS_PER_SINK
            && let Some(arrived) = self.fill(&target)
        {
            let (mut arcs, mut tails, mut heads) = (vec![], vec![], vec![]);
            for &head in &self.reached {
                let is_outside = |link: &(Vertex, Arc)| self.states[link.0 as usize].place < self.first_place;
                for (tail, arc) in self.digraph.incoming(head).filter(is_outside) {
                    arcs.push(arc);
                    tails.push(tail);
                    heads.push(head);
                }
            }
            self.work += 20 * (self.reached.len() + arcs.len()) as u64;
            rows.push(Row::new(Kind::Cut(sink), arcs, []));
            let inside = self.reached.clone();
            // The border comes first in a search. If the cut enters it, there is no room for another before it.
            let is_on_border = |&head: &Vertex| {
                self.states[head as usize].place - self.first_place < target.border.len() as u32
            };
            if !heads.first().is_none_or(is_on_border) {
                self.serve_from(&heads, &inside, sink, target, rows);
            }
            tails.sort_unstable();
            tails.dedup();
            if tails.is_empty() || tails.iter().any(|&tail| self.states[tail as usize].is_source) {
                break;
            }
            inside.iter().for_each(|&vertex| self.states[vertex as usize].place = ENCLOSED);
            enclosed.extend(inside);
            target = Target { border: tails, inner_excess: arrived };
        }
        enclosed.iter().for_each(|&vertex| self.states[vertex as usize].place = 0);
    }

    /// Looks for cuts `inside` another, whose `heads` act as sources. Their flow is not real, so it is taken back.
    fn serve_from(
        &mut self,
        heads: &[Vertex],
        inside: &[Vertex],
        sink: Vertex,
        target: Target,
        rows: &mut Vec<Row>,
    ) {
        let arcs =
            || inside.iter().flat_map(|&vertex| self.digraph.links(vertex)).map(|link| link.1 as usize);
        let residuals: Vec<(usize, i32)> = arcs().map(|arc| (arc, self.residual[arc])).collect();
        let excesses: Vec<i32> = inside.iter().map(|&vertex| self.states[vertex as usize].excess).collect();
        self.work += 8 * residuals.len() as u64;
        self.set_sources(heads, true);
        self.serve(sink, target, rows);
        self.set_sources(heads, false);
        residuals.into_iter().for_each(|(arc, residual)| self.residual[arc] = residual);
        inside
            .iter()
            .zip(excesses)
            .for_each(|(&vertex, excess)| self.states[vertex as usize].excess = excess);
    }

    fn set_sources(&mut self, vertices: &[Vertex], is_source: bool) {
        vertices.iter().for_each(|&vertex| self.states[vertex as usize].is_source = is_source);
    }

    /// Returns the most that can arrive, if that is not enough. The last search has then stopped at a cut.
    fn fill(&mut self, target: &Target) -> Option<i64> {
        loop {
            let excess = |&vertex: &Vertex| i64::from(self.states[vertex as usize].excess);
            let arrived = target.inner_excess + target.border.iter().map(excess).sum::<i64>();
            if arrived >= self.enough.into() {
                return None;
            }
            if !self.search(&target.border, (i64::from(WHOLE) - arrived) / 2 + 1) {
                return Some(arrived);
            }
            self.sweep(target.border.len());
        }
    }

    /// Searches against the residual arcs until `wanted` excess is in reach. False if none is.
    fn search(&mut self, border: &[Vertex], wanted: i64) -> bool {
        self.first_place += self.reached.len() as u32;
        if self.first_place > u32::MAX / 2 {
            self.states.iter_mut().filter(|state| state.place != ENCLOSED).for_each(|state| state.place = 0);
            self.first_place = 1;
        }
        self.reached.clear();
        border.iter().for_each(|&vertex| self.reach(vertex, WHOLE));
        let (mut scanned, mut found) = (0, 0);
        while scanned < self.reached.len() && found < wanted {
            let head = self.reached[scanned];
            let State { place, excess, outlet, .. } = self.states[head as usize];
            let mut excess = if scanned < border.len() { 0 } else { i64::from(excess) };
            scanned += 1;
            let links = self.digraph.links(head);
            self.work += 10 + 5 * links.len() as u64;
            for &(tail, arc) in links {
                let (state, residual) = (&mut self.states[tail as usize], self.residual[arc as usize]);
                if residual == 0 {
                    continue;
                }
                if state.place >= self.first_place {
                    state.outlet = WHOLE.min(state.outlet + if state.place > place { residual } else { 0 });
                } else if state.is_source {
                    self.push(arc, head, residual);
                    excess += i64::from(residual);
                } else {
                    self.reach(tail, residual);
                }
            }
            found += excess.min(outlet.into());
        }
        found > 0
    }

    fn reach(&mut self, vertex: Vertex, outlet: i32) {
        let state = &mut self.states[vertex as usize];
        (state.place, state.outlet) = (self.first_place + self.reached.len() as u32, outlet);
        self.reached.push(vertex);
    }

    /// Excess goes first where it can go on from, and then wherever there is room.
    fn sweep(&mut self, border: usize) {
        for index in (border..self.reached.len()).rev() {
            let tail = self.reached[index];
            let State { place, mut excess, .. } = self.states[tail as usize];
            for is_choosy in [true, false] {
                if excess == 0 {
                    break;
                }
                for &(head, reverse) in self.digraph.links(tail) {
                    let state = self.states[head as usize];
                    if (self.first_place..place).contains(&state.place) {
                        let offered =
                            if is_choosy { excess.min(state.outlet - state.excess).max(0) } else { excess };
                        let amount = offered.min(self.residual[reverse as usize ^ 1]);
                        self.push(reverse ^ 1, head, amount);
                        excess -= amount;
                    }
                }
            }
            self.states[tail as usize].excess = excess;
        }
    }

    fn push(&mut self, arc: Arc, head: Vertex, amount: i32) {
        self.residual[arc as usize] -= amount;
        self.residual[arc as usize ^ 1] += amount;
        let excess = &mut self.states[head as usize].excess;
        *excess = excess.saturating_add(amount);
    }
}
