//! Splits off clusters of terminals that are nearer to each other than any way round outside, such as a district with a
//! flat rate among dear roads. However many roads it has, it then meets them at one vertex.
//!
//! An optimal tree needs no edge as dear as the cluster's bottleneck distance on a path between two of its terminals.
//! So unless cheaper edges lead out of it and back, the tree is whole inside, and the roads may all start at one gate.

use super::Run;
use super::network::Network;
use crate::bottlenecks::{Bottlenecks, Cluster};
use crate::disjoint_sets::DisjointSets;
use crate::graph::Vertex;
use crate::tuning::CLUSTER_LEAST_MARGIN;
use std::collections::VecDeque;

/// The `bottlenecks` are those between the network's terminals. Splitting is left to [`super::split`].
pub(super) fn reduce(network: &mut Network, bottlenecks: &Bottlenecks, run: Run) {
    let mut search = Search::new(network, bottlenecks);
    let stands_out =
        |cluster: &Cluster| cluster.next_level - cluster.level > cluster.level / CLUSTER_LEAST_MARGIN;
    for cluster in bottlenecks.clusters().into_iter().filter(stands_out).take_while(|_| !run.stopped()) {
        if let Some(gate) = search.gate(network, &cluster) {
            network.gather(&search.members(network, &cluster, gate));
        }
    }
    run.count(search.work);
}

struct Search {
    /// The terminals, lined up so that each cluster is a run of them.
    line: Vec<Vertex>,
    /// For each vertex, the first and last place in the line of the terminals that it reaches without passing one.
    spans: Vec<[u32; 2]>,
    /// For each vertex, the last visit that reached it, and from which terminal of the rim.
    marks: Vec<(u32, u32)>,
    visit: u32,
    work: u64,
}

impl Search {
    fn new(network: &Network, bottlenecks: &Bottlenecks) -> Self {
        let mut sets = DisjointSets::new(network.vertex_limit());
        for (_, wire) in
            network.edges().filter(|(_, wire)| !wire.ends.iter().any(|&end| network.is_terminal(end)))
        {
            sets.join(wire.ends);
        }
        let (mut line, mut spans) =
            (vec![0; network.terminal_count()], vec![[u32::MAX, 0]; network.vertex_limit()]);
        for terminal in network.terminals() {
            let place = bottlenecks.place(terminal);
            line[place as usize] = terminal;
            let around = network.links(terminal).iter().map(|link| link.vertex);
            for vertex in around.filter(|&next| !network.is_terminal(next)).chain([terminal]) {
                let [first, last] = &mut spans[sets.find(vertex) as usize];
                (*first, *last) = (place.min(*first), place.max(*last));
            }
        }
        let spans = network.vertices().map(|vertex| spans[sets.find(vertex) as usize]).collect();
        let (marks, work) = (vec![(0, 0); network.vertex_limit()], 30 * network.edge_count() as u64);
        Self { line, spans, marks, visit: 0, work }
    }

    fn is_inside(&self, vertex: Vertex, cluster: &Cluster) -> bool {
        self.spans[vertex as usize].iter().all(|place| cluster.places.contains(place))
    }

    fn terminals(&self, cluster: &Cluster) -> &[Vertex] {
        &self.line[cluster.places.start as usize..cluster.places.end as usize]
    }

    /// Floods the cheap edges outside from each terminal of the rim, until two floods meet or at most one goes on.
    /// That one may lead far, so it is the gate. `None` if two meet, or there is nothing to gather.
    fn gate(&mut self, network: &Network, cluster: &Cluster) -> Option<Vertex> {
        let leaves = |terminal: &Vertex| {
            network.links(*terminal).iter().any(|link| !self.is_inside(link.vertex, cluster))
        };
        let rim: Vec<Vertex> = self.terminals(cluster).iter().copied().filter(leaves).collect();
        (self.visit, self.work) = (self.visit + 1, self.work + 50 * cluster.places.len() as u64);
        let mut queue: VecDeque<(u32, Vertex)> = (0..).zip(rim.iter().copied()).collect();
        queue.iter().for_each(|&(flood, start)| self.marks[start as usize] = (self.visit, flood));
        let (mut waiting, mut floods) = (vec![1; rim.len()], rim.len());
        while floods > 1 {
            let (flood, vertex) = queue.pop_front()?;
            self.work += 10 * network.links(vertex).len() as u64;
            for link in network.links(vertex).iter().filter(|link| link.cost < cluster.level) {
                if self.is_inside(vertex, cluster) && self.is_inside(link.vertex, cluster) {
                    continue;
                }
                let (visit, other) =
                    std::mem::replace(&mut self.marks[link.vertex as usize], (self.visit, flood));
                if visit != self.visit {
                    waiting[flood as usize] += 1;
                    queue.push_back((flood, link.vertex));
                } else if other != flood {
                    return None;
                }
            }
            waiting[flood as usize] -= 1;
            floods -= usize::from(waiting[flood as usize] == 0);
        }
        queue.front().filter(|_| rim.len() > 1).map(|&(flood, _)| rim[flood as usize])
    }

    /// All vertices inside, with the gate first.
    fn members(&mut self, network: &Network, cluster: &Cluster, gate: Vertex) -> Vec<Vertex> {
        let others = self.terminals(cluster).iter().copied().filter(|&terminal| terminal != gate);
        let mut members: Vec<Vertex> = [gate].into_iter().chain(others).collect();
        self.visit += 1;
        let mut next = 0;
        while let Some(&member) = members.get(next) {
            for link in network.links(member) {
                if !network.is_terminal(link.vertex)
                    && self.is_inside(link.vertex, cluster)
                    && std::mem::replace(&mut self.marks[link.vertex as usize].0, self.visit) != self.visit
                {
                    members.push(link.vertex);
                }
            }
            next += 1;
        }
        members
    }
}
