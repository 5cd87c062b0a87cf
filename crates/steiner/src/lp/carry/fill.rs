//! The maximum flow to one sink.
//!
//! A search outwards from the sink labels the junctions until enough excess is in reach. That is then pushed in, and
//! relabelled where it is held up (Goldberg and Tarjan 1988).

use super::{Flow, Link, State, WHOLE, units};
use crate::graph::Vertex;
use crate::tuning::{
    TOUR_LINKS_PER_RELABEL, TOUR_NARROWING, TOUR_RELABELS_PER_JUNCTION, TOUR_SOUGHT_SHARES, TOUR_WIDE_SHARE,
};

impl Flow<'_> {
    /// Whether less than `enough` can arrive, as a search of at most so many junctions shows. That has stopped at a cut.
    pub(super) fn fill(&mut self, enough: f64, most: usize) -> bool {
        while self.arrived < units(enough) && self.search(most) {
            self.discharge(units(enough));
        }
        self.arrived < units(enough) && self.reached.len() <= most
    }

    /// Searches against the residual arcs until much of the missing flow is in reach. False if none is.
    ///
    /// Narrow links wait until the wide ones are used up. Creep opens every street, and the shortest ways carry little.
    fn search(&mut self, most: usize) -> bool {
        self.search += 1;
        self.reached.clear();
        let (wanted, mut scanned, mut found) =
            ((TOUR_SOUGHT_SHARES[usize::from(self.chains.are_long())] * self.missing()) as i64, 0, 0);
        for index in 0..self.inlets.len() {
            let vertex = self.inlets[index].vertex;
            let state = &mut self.states[vertex as usize];
            if state.room > 0 && state.search != self.search {
                state.excess = if state.is_source { WHOLE } else { state.excess };
                found += state.room.min(state.excess.into());
                self.reach(vertex, 0);
            }
        }
        self.work += 5 * self.inlets.len() as u64;
        let mut wide = (TOUR_WIDE_SHARE * self.missing()) as i32;
        self.narrow.clear();
        while found < wanted && self.reached.len() <= most {
            let Some(&head) = self.reached.get(scanned) else {
                if self.narrow.is_empty() || found > wide.into() {
                    break;
                }
                wide /= TOUR_NARROWING;
                let mut narrow = std::mem::take(&mut self.narrow);
                self.work += 3 * narrow.len() as u64;
                narrow.retain(|&(slot, head)| {
                    let Link { tail, residual, .. } = self.links[slot as usize];
                    if !self.is_reached(tail) && residual >= wide {
                        found += self.follow(slot as usize, head);
                    }
                    !self.is_reached(tail) && residual < wide
                });
                self.narrow = narrow;
                continue;
            };
            scanned += 1;
            self.work += 10 + 5 * self.slots(head).len() as u64;
            for slot in self.slots(head) {
                let Link { tail, residual, .. } = self.links[slot];
                if residual == 0 || self.is_reached(tail) {
                    continue;
                } else if residual < wide {
                    self.narrow.push((slot as u32, head));
                } else {
                    found += self.follow(slot, head);
                }
            }
        }
        found > 0
    }

    /// Returns the excess that this link brings in reach.
    #[inline]
    fn follow(&mut self, slot: usize, head: Vertex) -> i64 {
        let Link { tail, residual, .. } = self.links[slot];
        let State { is_source, excess, .. } = self.states[tail as usize];
        if is_source {
            self.push(slot, head, residual.min(WHOLE));
            return residual.into();
        }
        self.reach(tail, self.states[head as usize].label + 1);
        excess.min(residual).into()
    }

    fn reach(&mut self, vertex: Vertex, label: u32) {
        let state = &mut self.states[vertex as usize];
        (state.search, state.label) = (self.search, label);
        self.reached.push(vertex);
    }

    /// Pushes the excess that the search has reached to the sink, until a new search would do better than more relabels.
    fn discharge(&mut self, enough: i32) {
        let mut relabels = (TOUR_RELABELS_PER_JUNCTION * self.reached.len() as f64).ceil() as usize;
        self.active.clear();
        self.active
            .extend(self.reached.iter().rev().filter(|&&vertex| self.states[vertex as usize].excess > 0));
        while let Some(tail) = self.active.pop_front().filter(|_| self.arrived < enough) {
            let State { label, excess, room, .. } = self.states[tail as usize];
            let taken = room.min(excess.into()) as i32;
            self.states[tail as usize].room -= i64::from(taken);
            self.arrived = self.arrived.saturating_add(taken);
            let degree = self.slots(tail).len();
            self.work += 5 * degree as u64;
            let (mut excess, mut lowest) = (excess - taken, u32::MAX);
            for slot in self.slots(tail) {
                let Link { tail: head, twin, .. } = self.links[slot];
                let (amount, next) =
                    (excess.min(self.links[twin as usize].residual), self.states[head as usize]);
                if amount == 0 || next.search != self.search {
                    continue;
                } else if next.label >= label {
                    lowest = lowest.min(next.label);
                    continue;
                } else if next.excess == 0 {
                    self.active.push_back(head);
                }
                self.push(twin as usize, head, amount);
                excess -= amount;
            }
            let state = &mut self.states[tail as usize];
            state.excess = excess;
            if excess > 0 && lowest < u32::MAX && relabels > 0 {
                // A whole network of built cable is one junction, with thousands of links.
                (state.label, relabels) =
                    (lowest + 1, relabels.saturating_sub(1 + degree / TOUR_LINKS_PER_RELABEL));
                self.active.push_back(tail);
            }
        }
    }

    fn push(&mut self, slot: usize, head: Vertex, amount: i32) {
        let twin = self.links[slot].twin as usize;
        self.links[slot].residual -= amount;
        self.links[twin].residual += amount;
        self.links[slot].flow += amount;
        self.links[twin].flow -= amount;
        let excess = &mut self.states[head as usize].excess;
        *excess = excess.saturating_add(amount);
    }
}
