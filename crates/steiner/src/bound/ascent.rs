//! The turns of a [dual ascent](super::dual_ascent). In each, one terminal's component grows, and its cuts are raised.

use super::arc;
use super::sites::{Component, Sites};
use crate::evidence::{Notes, Raises};
use crate::graph::{Graph, TOO_DEAR, Vertex};
use crate::tuning::{ASCENT_SCANS_PER_ARC, ITEMS_PER_TASK, WORK_PER_POLL};
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A tree directed away from `root` costs at least `bound` plus the reduced costs of its arcs.
#[derive(Clone, Debug)]
pub struct Dual {
    pub root: Vertex,
    pub bound: Cost,
    /// Indexed by [`arc`].
    pub reduced: Vec<Cost>,
    /// What it took, in the units of [`crate::effort::Effort`].
    pub work: u64,
}

enum Growth {
    /// The root or another active terminal reaches this one, or it waits for a site.
    Joined,
    /// The cut has this many arcs, which is over the limit.
    Paused(usize),
    Isolated,
    /// The bound has passed every cutoff, and to go on might overflow.
    TooDear,
}

/// What the current turn knows of a vertex. Reduced costs are only brought up to date when the turn ends.
#[derive(Clone, Copy, Default)]
struct Sighting {
    /// The rest holds if this is the current visit.
    visit: u32,
    /// Its arcs into the component. It is inside once it has none.
    arcs: u32,
    /// The level at which it joins, or joined.
    level: Cost,
}

impl Sighting {
    fn is_inside(&self, visit: u32) -> bool {
        self.visit == visit && self.arcs == 0
    }

    /// Puts the vertex inside, and returns how many arcs that takes out of the cut.
    fn take_arcs(&mut self) -> usize {
        std::mem::take(&mut self.arcs) as usize
    }
}

pub(super) struct Ascent<'a> {
    graph: &'a Graph,
    pub dual: Dual,
    pub budget: u64,
    /// The root, and the terminals that still have cuts to raise.
    active: Vec<bool>,
    pub sites: Option<Sites<'a>>,
    /// The component, if there are sites.
    members: Vec<Vertex>,
    /// How much the current turn has raised.
    level: Cost,
    visit: u32,
    sightings: Vec<Sighting>,
    pending: Vec<Vertex>,
    /// The tails of the arcs into the component.
    frontier: Vec<Vertex>,
    /// Each arc that has been in the cut during this turn, with its tail and the level at which it came in.
    cut: Vec<(u32, Vertex, Cost)>,
    /// How many of them are in it still.
    cut_size: usize,
    /// In a long turn: the tails of the first `queued` of those arcs, by level. Some entries are stale.
    heap: BinaryHeap<Reverse<(Cost, Vertex)>>,
    queued: usize,
    /// Where the growing terminal is among the members, and where its own arcs begin in the cut.
    own: (usize, usize),
    /// [Its standing](Sites::standing) as it began to grow.
    standing: Option<usize>,
    pub raises: Option<Raises>,
}

impl<'a> Ascent<'a> {
    pub fn new(graph: &'a Graph, root: Vertex, reduced: Vec<Cost>, notes: &Notes) -> Self {
        let vertices = graph.vertex_count();
        Self {
            graph,
            dual: Dual { root, bound: 0, reduced, work: 0 },
            active: (0..vertices as Vertex).map(|vertex| graph.is_terminal(vertex)).collect(),
            budget: u64::MAX,
            sites: None,
            members: Vec::new(),
            level: 0,
            sightings: vec![Sighting::default(); vertices],
            frontier: Vec::new(),
            visit: 0,
            pending: Vec::new(),
            cut: Vec::new(),
            cut_size: 0,
            heap: BinaryHeap::new(),
            queued: 0,
            own: (0, 0),
            standing: None,
            raises: notes.are_wanted().then(Raises::default),
        }
    }

    /// `None` if a terminal is out of reach.
    pub fn run(mut self, stop: &dyn Fn() -> bool, notes: &Notes) -> Option<Dual> {
        let (graph, root) = (self.graph, self.dual.root);
        let entry = |terminal: Vertex| Reverse((graph.neighbours(terminal).len(), terminal));
        let mut queue: BinaryHeap<_> =
            graph.terminals().iter().copied().filter(|&terminal| terminal != root).map(entry).collect();
        // A turn may visit every edge.
        let turns_per_poll = (WORK_PER_POLL as usize / (graph.edges().len() + 1)).clamp(1, ITEMS_PER_TASK);
        for turn in 1.. {
            if let Some(sites) = self.sites.as_mut().filter(|_| queue.is_empty()) {
                let Dual { bound, reduced, .. } = &mut self.dual;
                queue.extend(sites.stragglers(bound, reduced, &mut self.active).into_iter().map(entry));
            }
            let goes_on = || self.dual.work < self.budget && (turn % turns_per_poll > 0 || !stop());
            let Some(Reverse((_, mut terminal))) = queue.pop().filter(|_| goes_on()) else {
                break;
            };
            // A little slack saves rebuilding the component for every raise.
            let limit = queue.peek().map_or(usize::MAX, |&Reverse((size, _))| size + size / 4);
            match self.grow(&mut terminal, limit) {
                Growth::Joined => self.active[terminal as usize] = false,
                Growth::Paused(size) => queue.push(Reverse((size, terminal))),
                Growth::TooDear => break,
                Growth::Isolated => return None,
            }
            if self.standing(terminal) > self.standing
                && let Some(sites) = &mut self.sites
            {
                let has = &|vertex: Vertex| self.sightings[vertex as usize].is_inside(self.visit);
                let woken = sites
                    .release(terminal, Component { reduced: &self.dual.reduced, active: &self.active, has });
                woken.iter().for_each(|&site| self.active[site as usize] = true);
                queue.extend(woken.into_iter().map(entry));
            }
        }
        self.dual.work += self.sites.as_ref().map_or(0, |sites| sites.work);
        let finish = |sites: Sites| sites.finish(graph, &mut self.dual.bound, &mut self.dual.reduced);
        let hanging = self.sites.and_then(finish);
        if let Some(raises) = self.raises {
            notes.dual(|| {
                let mut dual = raises.into_dual(root, graph.vertex_count());
                dual.layers.extend(hanging);
                dual
            });
        }
        Some(self.dual)
    }

    fn standing(&self, terminal: Vertex) -> Option<usize> {
        self.sites.as_ref()?.standing(terminal, &self.dual.reduced)
    }

    /// Raises the cuts around `terminal` for as long as they have at most `limit` arcs. Another may take over meanwhile.
    fn grow(&mut self, terminal: &mut Vertex, limit: usize) -> Growth {
        self.start_turn(*terminal);
        let mut scanned = 0;
        let growth = loop {
            if self.absorb_pending(*terminal) {
                break Growth::Joined;
            } else if self.cut_size == 0 {
                break Growth::Isolated;
            } else if self.dual.bound + self.level >= TOO_DEAR {
                break Growth::TooDear;
            } else if self.cut_size > limit {
                break Growth::Paused(self.cut_size);
            }
            // Scans are fastest where many vertices tie, but where few do they take quadratic time.
            scanned += self.frontier.len();
            let is_long = self.queued > 0 || scanned > ASCENT_SCANS_PER_ARC * self.cut.len();
            let level = if is_long { self.admit_from_heap() } else { self.admit_by_scan() };
            self.raises.iter_mut().for_each(|raises| raises.raise(*terminal, level - self.level));
            self.level = level;
            if let Some(heir) = self.heir(*terminal) {
                self.hand_over(std::mem::replace(terminal, heir), heir);
            }
        };
        self.dual.work += 50 + 2 * scanned as u64;
        self.charge_cut();
        growth
    }

    /// A site that waits for this one, if this has just spent its prize, and has paid for no other way.
    fn heir(&mut self, site: Vertex) -> Option<Vertex> {
        let (sites, Dual { root, reduced, .. }) = (self.sites.as_mut()?, &self.dual);
        let is_inside = |vertex: Vertex| self.sightings[vertex as usize].is_inside(self.visit);
        (self.standing.is_some() && is_inside(*root) && self.graph.is_leaf(site)).then_some(())?;
        let is_own = |way: &&(u32, _, _)| self.graph.edges()[way.0 as usize / 2].ends.contains(&site);
        let paid = self.cut[self.own.1..].iter().take_while(is_own).filter(|&&(arc, tail, since)| {
            is_inside(tail) && self.sightings[tail as usize].level == since + reduced[arc as usize]
        });
        paid.map(|way| way.1).eq([*root]).then_some(())?;
        let has = &|vertex: Vertex| vertex != *root && is_inside(vertex);
        sites.heir(site, Component { reduced, active: &self.active, has })
    }

    /// Puts the heir in the site's place. To grow the same component again would take its size for each prize.
    fn hand_over(&mut self, site: Vertex, heir: Vertex) {
        let Self { level, visit, dual: Dual { root, ref mut reduced, .. }, ref mut sightings, .. } = *self;
        self.dual.work += 50 + 10 * self.cut.len() as u64;
        self.cut.retain(|&(arc, tail, since)| {
            reduced[arc as usize] -= sightings[tail as usize].level.min(level) - since;
            tail == root || sightings[tail as usize].arcs > 0
        });
        self.cut.iter().for_each(|&(_, tail, _)| sightings[tail as usize].visit = 0);
        self.cut.retain(|&(arc, ..)| !self.graph.edges()[arc as usize / 2].ends.contains(&site));
        self.frontier.clear();
        for (arc, tail, since) in &mut self.cut {
            let sighting = &mut sightings[*tail as usize];
            if sighting.visit != visit {
                *sighting = Sighting { visit, arcs: 0, level: Cost::MAX };
                self.frontier.push(*tail);
            }
            (sighting.level, *since) = (sighting.level.min(level + reduced[*arc as usize]), level);
            sighting.arcs += 1;
        }
        let load = level - std::mem::take(&mut sightings[site as usize]).level;
        sightings[heir as usize] = Sighting { visit, arcs: 0, level };
        self.sites.iter_mut().for_each(|sites| sites.loads[site as usize] += load);
        self.raises.iter_mut().for_each(|raises| raises.hand_over(site));
        self.members.swap_remove(self.own.0);
        self.pending.retain(|&vertex| vertex != root);
        self.pending.push(heir);
        self.heap.clear();
        (self.cut_size, self.queued, self.own) = (self.cut.len(), 0, (self.members.len(), self.cut.len()));
        (self.active[site as usize], self.active[heir as usize], self.standing) =
            (false, true, self.standing(heir));
    }

    fn start_turn(&mut self, terminal: Vertex) {
        (self.own, self.standing) = ((0, 0), self.standing(terminal));
        self.raises.iter_mut().for_each(Raises::start_turn);
        self.visit += 1;
        (self.level, self.cut_size, self.queued) = (0, 0, 0);
        self.frontier.clear();
        self.heap.clear();
        self.pending.clear();
        self.pending.extend(self.sites.iter().flat_map(|sites| sites.inside(terminal)).chain([&terminal]));
        for &vertex in &self.pending {
            self.sightings[vertex as usize] = Sighting { visit: self.visit, arcs: 0, level: 0 };
        }
    }

    /// Adds all that reaches the pending vertices at no cost. True if that includes another active vertex.
    fn absorb_pending(&mut self, terminal: Vertex) -> bool {
        while let Some(head) = self.pending.pop() {
            if head != terminal && self.active[head as usize] {
                return true;
            }
            if let Some(sites) = &mut self.sites {
                let has = &|vertex: Vertex| self.sightings[vertex as usize].is_inside(self.visit);
                if sites.waits(
                    terminal,
                    head,
                    Component { reduced: &self.dual.reduced, active: &self.active, has },
                ) {
                    return true;
                }
                self.members.push(head);
            }
            self.raises.iter_mut().for_each(|raises| raises.absorb(head));
            self.dual.work += 10 + 5 * self.graph.neighbours(head).len() as u64;
            for neighbour in self.graph.neighbours(head) {
                let (tail, sighting) = (neighbour.vertex, &mut self.sightings[neighbour.vertex as usize]);
                if sighting.visit != self.visit {
                    *sighting = Sighting { visit: self.visit, arcs: 0, level: Cost::MAX };
                    self.frontier.push(tail);
                } else if sighting.arcs == 0 {
                    continue;
                }
                let arc = arc(neighbour.edge, tail, head);
                sighting.level = sighting.level.min(self.level + self.dual.reduced[arc]);
                if sighting.level == self.level {
                    self.cut_size -= sighting.take_arcs();
                    self.pending.push(tail);
                } else {
                    sighting.arcs += 1;
                    self.cut_size += 1;
                    self.cut.push((arc as u32, tail, self.level));
                    // Whatever comes to reach another terminal passes one of its neighbours.
                    let is_enclosed = || sighting.arcs as usize == self.graph.neighbours(tail).len();
                    if self.active[tail as usize]
                        && is_enclosed()
                        && tail != self.dual.root
                        && self.sites.is_none()
                    {
                        return true;
                    }
                }
            }
        }
        false
    }

    /// Makes the outside vertices of the lowest level pending, and returns that level. The cut must have an arc.
    fn admit_by_scan(&mut self) -> Cost {
        let mut least = Cost::MAX;
        self.frontier.retain(|&tail| {
            let Sighting { arcs, level, .. } = self.sightings[tail as usize];
            least = least.min(if arcs > 0 { level } else { Cost::MAX });
            arcs > 0
        });
        for &tail in &self.frontier {
            let sighting = &mut self.sightings[tail as usize];
            if sighting.level == least {
                self.cut_size -= sighting.take_arcs();
                self.pending.push(tail);
            }
        }
        least
    }

    /// The same, without a look at the whole frontier.
    #[inline(never)]
    fn admit_from_heap(&mut self) -> Cost {
        for &(arc, tail, since) in &self.cut[self.queued..] {
            let Sighting { arcs, level, .. } = self.sightings[tail as usize];
            if arcs > 0 && level == since + self.dual.reduced[arc as usize] {
                self.heap.push(Reverse((level, tail)));
            }
        }
        self.queued = self.cut.len();
        let mut least = Cost::MAX;
        while let Some(&Reverse((level, tail))) = self.heap.peek().filter(|next| next.0.0 <= least) {
            self.heap.pop();
            let sighting = &mut self.sightings[tail as usize];
            if sighting.arcs > 0 {
                least = level;
                self.cut_size -= sighting.take_arcs();
                self.pending.push(tail);
            }
        }
        least
    }

    /// Takes from each arc all that was raised while it was in the cut.
    fn charge_cut(&mut self) {
        self.dual.bound += self.level;
        if self.level > 0 {
            for &(arc, tail, since) in &self.cut {
                self.dual.reduced[arc as usize] -=
                    self.sightings[tail as usize].level.min(self.level) - since;
            }
        }
        self.cut.clear();
        if let Some(sites) = &mut self.sites {
            for member in self.members.drain(..) {
                sites.loads[member as usize] += self.level - self.sightings[member as usize].level;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Edge;
    use crate::heuristic::shortest_paths;
    use rand::{Rng, SeedableRng};

    /// Between two terminals one long turn raises every cut, and the bound is their distance.
    #[test]
    fn a_turn_that_goes_over_to_the_heap_is_still_exact() {
        for seed in 0..20 {
            let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
            let steps = (0..10_000).flat_map(|from| [[from, from + 1], [from, from + 100]]);
            let edges = steps
                .filter(|ends| ends[1] < 10_000)
                .map(|ends| Edge { ends, cost: random.random_range(1..3_000) });
            let graph = Graph::new(10_000, edges.collect(), vec![0, 5_050]);
            let costs = graph.edges().iter().flat_map(|edge| [edge.cost; 2]).collect();
            let mut ascent = Ascent::new(&graph, 0, costs, &Notes::default());
            assert!(matches!(ascent.grow(&mut 5_050, usize::MAX), Growth::Joined));
            assert!(ascent.queued > 0);
            let free = |tail, next: &crate::graph::Neighbour| {
                ascent.dual.reduced[arc(next.edge, tail, next.vertex)] << 20
            };
            assert_eq!(shortest_paths::construct(&graph, 0, free).unwrap().cost, ascent.dual.bound);
        }
    }
}
