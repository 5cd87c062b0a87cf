//! Dual ascent on the directed-cut relaxation (Wong 1984), with the lazy choice of the smallest cut of
//! Pajor, Uchoa and Werneck (2018).

use super::arc;
use super::sites::{self, Component, Sites};
use crate::effort::Effort;
use crate::evidence::{Notes, Raises};
use crate::graph::{EdgeId, Graph, TOO_DEAR, Vertex};
use crate::heuristic::{self, Tree, shortest_paths};
use crate::hub::Hub;
use crate::share::workers_for;
use crate::tuning::{ASCENT_ROOTS_TRIED, ASCENT_WIDE_ARCS, WIDE_SITES_ASCENT_WORK, WIDE_SITES_MEAN_EDGES};
use crate::tuning::{ASCENT_SCANS_PER_ARC, ITEMS_PER_TASK, WORK_PER_POLL};
use rustc_hash::{FxHashMap, FxHashSet};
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

/// Raises cuts until arcs of no reduced cost lead from `root`, a terminal, to all the others.
/// Returns `None` if the terminals are not connected. If `stop` cuts it short, the dual is still valid.
pub fn dual_ascent(graph: &Graph, root: Vertex, stop: &dyn Fn() -> bool) -> Option<Dual> {
    noted_dual_ascent(graph, root, stop, &Notes::default())
}

/// The same, for a dual that something will be deduced from.
pub fn noted_dual_ascent(
    graph: &Graph,
    root: Vertex,
    stop: &dyn Fn() -> bool,
    notes: &Notes,
) -> Option<Dual> {
    ascend_from(arc_costs(graph), graph, root, u64::MAX, stop, notes)
}

/// A shortest-path tree that prefers the arcs which `dual` has paid for.
pub fn follow_dual(graph: &Graph, dual: &Dual) -> Option<Tree> {
    let tolls = shortest_paths::tolls(graph);
    // What has not been paid for leads to sites that do not pay, which must not bend the ways to those that do.
    let weight = if Hub::of(graph).is_some() { 1 << 12 } else { 16 };
    heuristic::grow(graph, dual.root, |tail, next| {
        (next.cost - tolls[next.vertex as usize])
            .saturating_add(dual.reduced[arc(next.edge, tail, next.vertex)].saturating_mul(weight))
    })
}

/// Notes that the node is closed because only required vertices have edges left. An ascent is exact then.
pub(crate) fn note_spanning_tree(
    notes: &Notes,
    graph: &Graph,
    is_alive: impl Fn(EdgeId) -> bool,
    required: &[bool],
    root: Vertex,
) {
    if notes.are_wanted() {
        let edges = (0..).zip(graph.edges()).filter(|&(id, _)| is_alive(id)).map(|(_, &edge)| edge).collect();
        let terminals =
            (0..).zip(required).filter(|&(_, &wanted)| wanted).map(|(vertex, _)| vertex).collect();
        noted_dual_ascent(&Graph::new(graph.vertex_count(), edges, terminals), root, &|| false, notes);
    }
}

/// The best dual ascent from a few of these terminals.
pub(crate) fn best_dual(graph: &Graph, terminals: &[Vertex], effort: &mut Effort) -> Dual {
    let roots = terminals.iter().step_by(terminals.len().div_ceil(ASCENT_ROOTS_TRIED));
    let ascend = |&root: &Vertex, effort: &mut Effort| {
        dual_ascent(graph, root, &|| effort.interrupted()).inspect(|dual| _ = effort.spend(dual.work))
    };
    let duals = effort.on_at_most(workers_for(graph.vertex_count()), |effort| effort.share(roots, ascend));
    duals.into_iter().flatten().max_by_key(|dual| dual.bound).expect("a part is connected")
}

fn arc_costs(graph: &Graph) -> Vec<Cost> {
    graph.edges().iter().flat_map(|edge| [edge.cost; 2]).collect()
}

/// The same, with these costs for the arcs. Among sites it is cut short after the `budget`.
pub(crate) fn ascend_from(
    costs: Vec<Cost>,
    graph: &Graph,
    root: Vertex,
    budget: u64,
    stop: &dyn Fn() -> bool,
    notes: &Notes,
) -> Option<Dual> {
    if let Some(hub) = sites::hub_at(graph, root) {
        let (ways, costs) = sites::ways(graph, root, costs.clone());
        let mut ascent =
            Ascent { budget: budget.min(most_work(graph)), ..Ascent::new(&ways, root, costs, notes) };
        let (sites, tolls) =
            Sites::new(graph, &ways, hub, &mut ascent.dual.reduced, &mut ascent.raises, stop);
        (ascent.sites, ascent.dual.bound) = (Some(sites), tolls);
        // It fails if it needs an arc that it has left out.
        if let Some(dual) = ascent.run(stop, notes) {
            return Some(dual);
        }
    }
    plain_ascent(costs, graph, root, stop, notes)
}

/// Among wide sites each turn reads thousands of arcs, and the last tenths of the work gain a hundredth of the bound.
fn most_work(graph: &Graph) -> u64 {
    let drops: usize = graph.leaves().map(|leaf| graph.neighbours(leaf).len()).sum();
    match drops > WIDE_SITES_MEAN_EDGES * graph.leaves().count() {
        true => WIDE_SITES_ASCENT_WORK[0] + WIDE_SITES_ASCENT_WORK[1] * graph.edges().len() as u64,
        false => u64::MAX,
    }
}

/// The same, and it takes no terminal for a leaf.
pub(crate) fn plain_ascent(
    costs: Vec<Cost>,
    graph: &Graph,
    root: Vertex,
    stop: &dyn Fn() -> bool,
    notes: &Notes,
) -> Option<Dual> {
    let dual = Ascent::new(graph, root, costs, notes).run(stop, notes);
    if dual.is_none() {
        notes.cut_off(root);
    }
    dual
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

struct Ascent<'a> {
    graph: &'a Graph,
    dual: Dual,
    budget: u64,
    /// The root, and the terminals that still have cuts to raise.
    active: Vec<bool>,
    sites: Option<Sites<'a>>,
    /// The component, if there are sites.
    members: Vec<Vertex>,
    /// Its first junction with very many arcs. Once the root reaches that it is active, or each site would pass them all.
    wide: Option<Vertex>,
    /// By such junction, the size of the cut that last paused beyond it. Its other sites need not pass it to learn that.
    paused_beyond: FxHashMap<Vertex, usize>,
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
    raises: Option<Raises>,
}

impl<'a> Ascent<'a> {
    fn new(graph: &'a Graph, root: Vertex, reduced: Vec<Cost>, notes: &Notes) -> Self {
        let vertices = graph.vertex_count();
        Self {
            graph,
            dual: Dual { root, bound: 0, reduced, work: 0 },
            active: (0..vertices as Vertex).map(|vertex| graph.is_terminal(vertex)).collect(),
            budget: u64::MAX,
            sites: None,
            members: Vec::new(),
            wide: None,
            paused_beyond: FxHashMap::default(),
            level: 0,
            sightings: vec![Sighting::default(); vertices],
            frontier: Vec::new(),
            visit: 0,
            pending: Vec::new(),
            cut: Vec::new(),
            cut_size: 0,
            heap: BinaryHeap::new(),
            queued: 0,
            raises: notes.are_wanted().then(Raises::default),
        }
    }

    /// `None` if a terminal is out of reach.
    fn run(mut self, stop: &dyn Fn() -> bool, notes: &Notes) -> Option<Dual> {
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
            let Some(Reverse((_, terminal))) = queue.pop().filter(|_| goes_on()) else {
                break;
            };
            // A little slack saves rebuilding the component for every raise.
            let limit = queue.peek().map_or(usize::MAX, |&Reverse((size, _))| size + size / 4);
            let standing = self.standing(terminal);
            match self.grow(terminal, limit) {
                Growth::Joined => self.active[terminal as usize] = false,
                Growth::Paused(size) => queue.push(Reverse((size, terminal))),
                Growth::TooDear => break,
                Growth::Isolated => return None,
            }
            if self.standing(terminal) > standing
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

    /// Raises the cuts around `terminal` for as long as they have at most `limit` arcs.
    fn grow(&mut self, terminal: Vertex, limit: usize) -> Growth {
        self.start_turn(terminal);
        let mut scanned = 0;
        let growth = loop {
            if let Some(growth) = self.absorb_pending(terminal, limit) {
                break growth;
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
            self.raises.iter_mut().for_each(|raises| raises.raise(terminal, level - self.level));
            self.level = level;
        };
        self.dual.work += 50 + 2 * scanned as u64;
        self.charge_cut();
        match (self.wide.take(), &growth) {
            (Some(wide), &Growth::Paused(size)) => _ = self.paused_beyond.insert(wide, size),
            (Some(wide), _) => self.active[wide as usize] |= self.is_reached(wide),
            (None, _) => {}
        }
        growth
    }

    /// Whether arcs of no reduced cost lead there from the root.
    fn is_reached(&mut self, vertex: Vertex) -> bool {
        let (mut seen, mut heads) = (FxHashSet::from_iter([vertex]), vec![vertex]);
        while let Some(head) = heads.pop().filter(|_| !seen.contains(&self.dual.root)) {
            let ways = self.graph.neighbours(head);
            self.dual.work += 10 + 5 * ways.len() as u64;
            let paid = ways.iter().filter(|way| self.dual.reduced[arc(way.edge, way.vertex, head)] == 0);
            heads.extend(paid.map(|way| way.vertex).filter(|&tail| seen.insert(tail)));
        }
        seen.contains(&self.dual.root)
    }

    fn start_turn(&mut self, terminal: Vertex) {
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

    /// Adds all that reaches the pending vertices at no cost. Says so if that ends the turn.
    fn absorb_pending(&mut self, terminal: Vertex, limit: usize) -> Option<Growth> {
        while let Some(head) = self.pending.pop() {
            if head != terminal && self.active[head as usize] {
                return Some(Growth::Joined);
            }
            if let Some(sites) = &mut self.sites {
                let arcs = self.graph.neighbours(head).len();
                if arcs > ASCENT_WIDE_ARCS && !self.graph.is_terminal(head) {
                    let size = self.paused_beyond.get(&head).map_or(arcs, |&size| size.max(arcs));
                    if size > limit {
                        return Some(Growth::Paused(size));
                    }
                    self.wide.get_or_insert(head);
                }
                let has = &|vertex: Vertex| self.sightings[vertex as usize].is_inside(self.visit);
                // Past a wide junction it would wait for the next site, which would pass all those arcs to do the same.
                if self.wide.is_none()
                    && sites.waits(
                        terminal,
                        head,
                        Component { reduced: &self.dual.reduced, active: &self.active, has },
                    )
                {
                    return Some(Growth::Joined);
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
                        return Some(Growth::Joined);
                    }
                }
            }
        }
        None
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

    #[test]
    fn a_stopped_ascent_does_not_look_for_what_each_group_encloses() {
        let (road, groups) = (5_000, 5_000..5_500);
        let lines = (1..road).map(|to| Edge { ends: [to - 1, to], cost: 1 });
        let drops = |group| [1, 4_000].map(|at| Edge { ends: [group, at + group % 900], cost: 1 << 20 });
        let edges = lines.chain(groups.clone().flat_map(drops)).collect();
        let graph = Graph::new(5_500, edges, groups.clone().chain([0]).collect())
            .with_roles(groups.map(|group| (group, crate::graph::Role::Group)));
        let [stopped, whole] =
            [true, false].map(|is_stopped| dual_ascent(&graph, 0, &|| is_stopped).unwrap().work);
        assert!(10 * stopped < whole, "{stopped} of {whole}");
    }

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
            let mut ascent = Ascent::new(&graph, 0, arc_costs(&graph), &Notes::default());
            assert!(matches!(ascent.grow(5_050, usize::MAX), Growth::Joined));
            assert!(ascent.queued > 0);
            let free = |tail, next: &crate::graph::Neighbour| {
                ascent.dual.reduced[arc(next.edge, tail, next.vertex)] << 20
            };
            assert_eq!(shortest_paths::construct(&graph, 0, free).unwrap().cost, ascent.dual.bound);
        }
    }
}
