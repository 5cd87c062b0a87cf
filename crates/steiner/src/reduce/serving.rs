//! Makes plain terminals of the sites that surely pay.
//!
//! A site earns its prize for its *place*, the end of its cheapest edge. If two places can each pay for the way between
//! them, a tree that has one may as well have both, and they are a *cluster* with what is left of their prizes. That is
//! the merging test of Rehfeldt, Koch and Maher (2019), for paths instead of edges, so it changes nothing until a cluster
//! meets a terminal. A surplus only grows, so one that cannot pay for the shortest path that is left is done with.

use super::Run;
use super::network::Network;
use crate::disjoint_sets::DisjointSets;
use crate::frontier::Frontier;
use crate::graph::{TOO_DEAR, Vertex};
use proof::format::Step;
use search::Cost;

/// The surplus of a cluster that holds a terminal.
const SURE: Cost = Cost::MAX;

pub(super) fn reduce(network: &mut Network, run: Run) {
    let mut clusters = Clusters::new(network);
    // Each round looks half as far again, past the clusters that could not pay for the last.
    let mut radius = network.edges().map(|(_, wire)| wire.cost).min().unwrap_or(0);
    while clusters.keep_those_with(radius) && radius < TOO_DEAR && !run.stopped() {
        radius += radius.div_ceil(2);
        clusters.join_within(radius);
    }
    run.count(clusters.work);
    let mut paths = std::mem::take(&mut clusters.paths);
    paths.retain(|path| clusters.surplus(path[0]) == SURE);
    let ends: Vec<_> = paths.iter().flat_map(|path| [path[0], path[path.len() - 1]]).collect();
    let sites = clusters.sites;
    if !paths.is_empty() && network.trail.attempt(|| Some(Step::Serve { sites, paths })) {
        ends.into_iter().for_each(|end| network.make_terminal(end));
    }
}

struct Clusters<'a> {
    network: &'a Network,
    sites: Vec<Vertex>,
    /// The places and the plain terminals whose clusters may still grow.
    members: Vec<Vertex>,
    sets: DisjointSets,
    /// By the name of its set, what a cluster earns beyond the cost of its paths.
    surpluses: Vec<Cost>,
    paths: Vec<Vec<Vertex>>,
    labels: Vec<Label>,
    work: u64,
}

/// The way to the nearest member.
#[derive(Clone, Copy)]
struct Label {
    distance: Cost,
    member: Vertex,
    onward: Vertex,
}

const UNREACHED: Label = Label { distance: Cost::MAX, member: 0, onward: 0 };

impl<'a> Clusters<'a> {
    fn new(network: &'a Network) -> Self {
        let (mut surpluses, mut sites) = (vec![0; network.vertex_limit()], Vec::new());
        for terminal in network.terminals() {
            if !network.role(terminal).is_site() {
                surpluses[terminal as usize] = SURE;
            } else if let Some((place, prize)) = offer(network, terminal) {
                surpluses[place as usize] = (surpluses[place as usize] + prize).min(TOO_DEAR);
                sites.push(terminal);
            }
        }
        let members = network.vertices().filter(|&vertex| surpluses[vertex as usize] > 0).collect();
        let (sets, labels) = (DisjointSets::new(surpluses.len()), vec![UNREACHED; surpluses.len()]);
        Self { network, sites, members, sets, surpluses, paths: Vec::new(), labels, work: 0 }
    }

    fn surplus(&mut self, member: Vertex) -> Cost {
        self.surpluses[self.sets.find(member) as usize]
    }

    /// Returns whether any is left that is not yet sure.
    fn keep_those_with(&mut self, least: Cost) -> bool {
        let mut members = std::mem::take(&mut self.members);
        members.retain(|&member| self.surplus(member) >= least);
        let is_open = members.iter().any(|&member| self.surplus(member) < SURE);
        self.members = members;
        is_open
    }

    /// Kruskal's algorithm on the members' Voronoi regions (Mehlhorn 1988).
    fn join_within(&mut self, radius: Cost) {
        let (reached, mut crossings) = (self.spread(radius / 2), Vec::new());
        for &vertex in &reached {
            let near = self.labels[vertex as usize];
            for link in self.network.links(vertex) {
                let far = self.labels[link.vertex as usize];
                let length = far.distance.saturating_add(near.distance + link.cost);
                if near.member < far.member && length <= radius {
                    crossings.push((length, [vertex, link.vertex]));
                }
            }
        }
        crossings.sort_unstable();
        for (length, ends) in crossings {
            let members = ends.map(|end| self.labels[end as usize].member);
            let [less, more] = members.map(|member| self.surplus(member));
            let (less, more) = (less.min(more), less.max(more));
            if length <= less && less < SURE && self.sets.join(members) {
                self.surpluses[self.sets.find(members[0]) as usize] =
                    if more == SURE { SURE } else { (more + less - length).min(TOO_DEAR) };
                let [mut path, rest] = ends.map(|end| self.way_from(end));
                path.reverse();
                self.paths.push([path, rest].concat());
            }
        }
        reached.into_iter().for_each(|vertex| self.labels[vertex as usize] = UNREACHED);
    }

    /// Labels all that is within this distance of a member, by ways that meet no site.
    fn spread(&mut self, limit: Cost) -> Vec<Vertex> {
        let (mut reached, mut queue) = (self.members.clone(), Frontier::new(self.members.iter().copied()));
        for &member in &reached {
            self.labels[member as usize] = Label { distance: 0, member, onward: member };
        }
        while let Some((at, vertex)) = queue.pop() {
            let Label { distance, member, .. } = self.labels[vertex as usize];
            for link in self.network.links(vertex).iter().take_while(|_| distance == at) {
                let (label, distance) = (&mut self.labels[link.vertex as usize], distance + link.cost);
                self.work += 25;
                if distance <= limit && distance < label.distance && !self.network.is_terminal(link.vertex) {
                    reached.extend((label.distance == Cost::MAX).then_some(link.vertex));
                    *label = Label { distance, member, onward: vertex };
                    queue.push(distance, link.vertex);
                }
            }
        }
        reached
    }

    fn way_from(&self, start: Vertex) -> Vec<Vertex> {
        let onward =
            |&vertex: &Vertex| Some(self.labels[vertex as usize].onward).filter(|&next| next != vertex);
        std::iter::successors(Some(start), onward).collect()
    }
}

/// A site's place, if that is no terminal, and what it saves there.
fn offer(network: &Network, site: Vertex) -> Option<(Vertex, Cost)> {
    let cheapest = network.links(site).iter().min_by_key(|link| link.cost)?;
    let others = network.links(site).iter().filter(|link| link.edge != cheapest.edge);
    let saving = others.map(|link| link.cost).min()? - cheapest.cost;
    (saving > 0 && !network.is_terminal(cheapest.vertex)).then_some((cheapest.vertex, saving))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use crate::evidence::Trail;
    use crate::graph::{Edge, Graph, Role};
    use crate::reduce::History;

    /// Two places lie 3 apart and 10 from the root, so neither pays alone.
    #[test]
    fn sites_that_pay_together_are_served() {
        for (prizes, is_served) in [([6, 7], true), ([6, 6], false), ([2, 9], false)] {
            let lines = [([0, 1], 10), ([1, 2], 3), ([1, 3], 50), ([2, 4], 50)];
            let edges = lines.into_iter().chain([([0, 3], 50 + prizes[0]), ([0, 4], 50 + prizes[1])]);
            let graph = Graph::new(5, edges.map(|(ends, cost)| Edge { ends, cost }).collect(), vec![0, 3, 4])
                .with_roles([(0, Role::Hub), (3, Role::Prize), (4, Role::Prize)]);
            let mut network = Network::new(&graph, History::new(6).into(), Trail::default());
            reduce(&mut network, Run::new(Settings::default(), &false.into(), &0.into()));
            assert_eq!([1, 2].map(|place| network.is_terminal(place)), [is_served; 2], "{prizes:?}");
        }
    }
}
