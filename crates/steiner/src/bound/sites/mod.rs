//! What a dual ascent needs to know of sites: terminals that pass nothing on.
//!
//! Without it the ascent is as sound, but slow and weak. It would rescan the arcs out of the sites, which it can never
//! pay for, and no site would ever end another's growth.

mod hanging;
mod inside;
mod waiting;

use super::arc;
use crate::evidence::Raises;
use crate::graph::{Graph, Neighbour, TOO_DEAR, Vertex};
use crate::hub::Hub;
use hanging::Hanging;
use inside::Insides;
use proof::format::Layer;
use search::Cost;
use waiting::Waiting;

pub(super) struct Sites<'a> {
    graph: &'a Graph,
    hub: Hub<'a>,
    /// For each vertex, the sites that are looked at when a component takes it in. Each is at one of its paid ways.
    watchers: Vec<Vec<Vertex>>,
    insides: Vec<Vec<Vertex>>,
    waiting: Waiting,
    hanging: Option<Hanging>,
    /// For each vertex, the duals of the cuts round it. The arcs that are out of sight owe that much.
    pub loads: Vec<Cost>,
    /// The bound when stragglers were last sought.
    last_bound: Option<Cost>,
    pub work: u64,
}

/// What the ascent from `root` should know of, if the graph has prizes or most of its terminals are groups.
pub(super) fn hub_at(graph: &Graph, root: Vertex) -> Option<Hub<'_>> {
    // Where all is decided, the plain ascent is exact.
    graph.edges().iter().find(|edge| !edge.ends.into_iter().any(|end| graph.is_terminal(end)))?;
    match Hub::of(graph) {
        Some(hub) => (hub.vertex == root).then_some(hub),
        None => (2 * graph.leaves().count() > graph.terminals().len()).then(|| Hub::at(graph, root)),
    }
}

/// Closes the arcs out of the leaves, and returns the graph without any that are closed. Each vertex's neighbours there
/// are the tails of its arcs.
pub(super) fn ways(graph: &Graph, root: Vertex, mut costs: Vec<Cost>) -> (Graph, Vec<Cost>) {
    for leaf in graph.leaves().filter(|&leaf| leaf != root) {
        graph.neighbours(leaf).iter().for_each(|link| costs[arc(link.edge, leaf, link.vertex)] = TOO_DEAR);
    }
    (graph.with_links(|head, link| costs[arc(link.edge, link.vertex, head)] < TOO_DEAR), costs)
}

impl<'a> Sites<'a> {
    /// Raises the cuts that pay the tolls, and returns their total too.
    pub fn new(
        graph: &'a Graph,
        ways: &Graph,
        hub: Hub<'a>,
        reduced: &mut [Cost],
        raises: &mut Option<Raises>,
        stop: &dyn Fn() -> bool,
    ) -> (Self, Cost) {
        let vertices = graph.vertex_count();
        let mut hanging = Hanging::new(graph, hub, reduced);
        let mut paid = hanging.as_mut().map_or(0, |hanging| hanging.raise(reduced));
        let (mut watchers, mut insides) = (vec![Vec::new(); vertices], vec![Vec::new(); vertices]);
        let mut enclosed = Insides::new(ways, depths(ways, hub.vertex));
        for &site in graph.terminals().iter().filter(|&&terminal| is_site(graph, hub, terminal)) {
            let arcs = || graph.neighbours(site).iter().map(|link| arc(link.edge, link.vertex, site));
            let toll = arcs().map(|arc| reduced[arc]).min().unwrap_or(0);
            arcs().for_each(|arc| reduced[arc] -= toll);
            paid += toll;
            if let Some(raises) = raises {
                raises.start_turn();
                raises.absorb(site);
                raises.raise(site, toll);
            }
            let rim = Vec::from_iter(paid_ways(graph, reduced, site));
            rim.iter().take(1).for_each(|&way| watchers[way as usize].push(site));
            if rim.len() > 1 && !rim.contains(&hub.vertex) && !stop() {
                insides[site as usize] = enclosed.of(site, &rim);
            }
        }
        let (waiting, loads) = (Waiting::new(vertices), vec![0; vertices]);
        let work = enclosed.work + 30 * graph.edges().len() as u64;
        (Self { graph, hub, watchers, insides, waiting, hanging, loads, last_bound: None, work }, paid)
    }

    /// What a terminal's component has from the start.
    pub fn inside(&self, terminal: Vertex) -> &[Vertex] {
        &self.insides[terminal as usize]
    }

    /// Whether `terminal` now waits for a growing site, since its component has taken in `head` and so holds that one's.
    pub fn waits(&mut self, terminal: Vertex, head: Vertex, component: Component) -> bool {
        let mut place =
            self.watchers[head as usize].len() * usize::from(is_site(self.graph, self.hub, terminal));
        while let Some(next) = place.checked_sub(1) {
            let site = self.watchers[head as usize][next];
            place = next;
            if site == terminal || !component.active[site as usize] {
                continue;
            }
            self.work += 20 + 2 * self.graph.neighbours(site).len() as u64;
            let Some(way) = component.missing_way(self.graph, site) else {
                self.waiting.join(terminal, site);
                return true;
            };
            self.watchers[head as usize].swap_remove(place);
            self.watchers[way as usize].push(site);
        }
        false
    }

    /// If any wait for the site, how many ways into it are paid for.
    pub fn standing(&self, site: Vertex, reduced: &[Cost]) -> Option<usize> {
        self.waiting.is_awaited(site).then(|| paid_ways(self.graph, reduced, site).count())
    }

    /// Those that must grow again, after a turn in which the site has paid for a new way.
    pub fn release(&mut self, site: Vertex, component: Component) -> Vec<Vertex> {
        let successor =
            self.waiting.succeed(site, |other| component.missing_way(self.graph, other).is_none());
        successor.map_or_else(|| self.waiting.release(site), |successor| vec![successor])
    }

    /// One of those that can go on with the component as it is. The others then wait for that.
    pub fn heir(&mut self, site: Vertex, component: Component) -> Option<Vertex> {
        let is_heir = |other| self.graph.is_leaf(other) && component.missing_way(self.graph, other).is_none();
        self.waiting.succeed(site, is_heir)
    }

    /// Once none grows: the terminals that have waited in vain, or whose place has just become dearer. These become
    /// active, and so does all that the root reaches, since that ends a component as well.
    pub fn stragglers(&mut self, bound: &mut Cost, reduced: &mut [Cost], active: &mut [bool]) -> Vec<Vertex> {
        if let Some(hanging) = &mut self.hanging {
            *bound += hanging.raise(reduced);
            *bound -= hanging.lower(*bound, reduced);
        }
        if self.last_bound.replace(*bound) == Some(*bound) {
            return Vec::new();
        }
        active.fill(false);
        active[self.hub.vertex as usize] = true;
        let mut reached = vec![self.hub.vertex];
        while let Some(tail) = reached.pop() {
            let paid = self
                .graph
                .neighbours(tail)
                .iter()
                .filter(|link| reduced[arc(link.edge, tail, link.vertex)] == 0);
            reached.extend(
                paid.map(|link| link.vertex)
                    .filter(|&head| !std::mem::replace(&mut active[head as usize], true)),
            );
        }
        self.work += 10 * self.graph.edges().len() as u64;
        self.waiting = Waiting::new(self.graph.vertex_count());
        let is_left = |&terminal: &Vertex| !std::mem::replace(&mut active[terminal as usize], true);
        self.graph.terminals().iter().copied().filter(is_left).collect()
    }

    /// Charges the arcs that were out of sight, and returns the hub's own layer.
    pub fn finish(mut self, ways: &Graph, bound: &mut Cost, reduced: &mut [Cost]) -> Option<Layer> {
        for (head, &load) in (0..).zip(&self.loads).filter(|&(_, &load)| load > 0) {
            let mut seen = ways.neighbours(head).iter().peekable();
            for link in self
                .graph
                .neighbours(head)
                .iter()
                .filter(|link| seen.next_if(|way| way.edge == link.edge).is_none())
            {
                let left = &mut reduced[arc(link.edge, link.vertex, head)];
                *left = left.saturating_sub(load);
            }
        }
        *bound += self.hanging.as_mut().map_or(0, |hanging| hanging.raise(reduced));
        self.hanging.map(Hanging::into_layer)
    }
}

/// What the ascent knows during a turn, or just after it.
#[derive(Clone, Copy)]
pub(super) struct Component<'a> {
    pub reduced: &'a [Cost],
    pub active: &'a [bool],
    pub has: &'a dyn Fn(Vertex) -> bool,
}

impl Component<'_> {
    fn missing_way(&self, graph: &Graph, site: Vertex) -> Option<Vertex> {
        paid_ways(graph, self.reduced, site).find(|&way| !(self.has)(way))
    }
}

fn is_site(graph: &Graph, hub: Hub, vertex: Vertex) -> bool {
    vertex != hub.vertex && graph.role(vertex).is_site()
}

/// The tails of the arcs into a vertex that have no reduced cost.
fn paid_ways(graph: &Graph, reduced: &[Cost], head: Vertex) -> impl Iterator<Item = Vertex> {
    let is_paid = move |link: &&Neighbour| reduced[arc(link.edge, link.vertex, head)] == 0;
    graph.neighbours(head).iter().filter(is_paid).map(|link| link.vertex)
}

/// How many arcs in sight each vertex is from the root.
fn depths(ways: &Graph, root: Vertex) -> Vec<u32> {
    let mut heads = vec![Vec::new(); ways.vertex_count()];
    for head in 0..ways.vertex_count() as Vertex {
        ways.neighbours(head).iter().for_each(|link| heads[link.vertex as usize].push(head));
    }
    let (mut depths, mut queue) =
        (vec![u32::MAX; heads.len()], std::collections::VecDeque::from([(root, 0)]));
    while let Some((vertex, depth)) = queue.pop_front() {
        if depths[vertex as usize] == u32::MAX {
            depths[vertex as usize] = depth;
            queue.extend(heads[vertex as usize].iter().map(|&head| (head, depth + 1)));
        }
    }
    depths
}
