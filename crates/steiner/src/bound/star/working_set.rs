//! The few edges that the star relaxation is working on, and its solution on them.
//! Prices are in units of the penalty.

use super::sweep::stiffness;
use crate::bound::relaxation::Hint;
use crate::bound::subgraph::{Status, Subgraph};
use crate::graph::{EdgeId, Graph, Vertex};

#[derive(Clone, Copy, Default)]
pub struct Centre {
    /// How much of the vertex is used.
    pub share: f32,
    /// The multiplier of its being entered as much as it is used, or of the root's being left.
    pub toll: f32,
    /// The toll plus the penalty on the excess of that.
    pub pressure: f32,
    /// The sweeps visit it.
    pub is_busy: bool,
    pub is_terminal: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Ray {
    pub terminal: Vertex,
    pub edge: EdgeId,
    pub cost: f32,
    /// Towards the centre, and towards the terminal.
    pub capacity: [f32; 2],
}

#[derive(Clone, Copy)]
pub struct Bridge {
    pub ends: [Vertex; 2],
    pub edge: EdgeId,
    pub cost: f32,
    /// Towards each end.
    pub capacity: [f32; 2],
    /// The multipliers of its being used no more than each end.
    pub feeds: [f32; 2],
}

/// An edge that is nearly worth using. If it is a ray, `centre` is its star's.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub centre: Vertex,
    pub other: Vertex,
    pub edge: EdgeId,
}

/// A packed copy of a working set.
#[derive(Default)]
pub struct State {
    penalty: f32,
    stride: f32,
    centres: Vec<Centre>,
    /// The busy vertices, each with the number of its rays.
    stars: Vec<(Vertex, u32)>,
    rays: Vec<Ray>,
    bridges: Vec<Bridge>,
}

impl Hint for State {
    fn bytes(&self) -> usize {
        size_of_val(&self.centres[..]) + size_of_val(&self.rays[..]) + size_of_val(&self.bridges[..])
    }
}

pub struct WorkingSet {
    pub root: Vertex,
    pub penalty: f32,
    pub stride: f32,
    pub centres: Vec<Centre>,
    /// The vertices that have stars: hubs that are busy, and terminals that have rays.
    pub busy: Vec<Vertex>,
    pub terminals: Vec<Vertex>,
    /// Each vertex has room for all its edges here. `spans` has where that starts, and how much is filled.
    pub slots: Vec<Ray>,
    pub spans: Vec<(u32, u32)>,
    pub bridges: Vec<Bridge>,
    /// For each edge, whether it is among the rays or the bridges.
    pub holds: Vec<bool>,
    costs: Vec<f32>,
    /// The last renewal at which each edge was a candidate.
    wanted_at: Vec<u8>,
    renewals: u8,
    /// For the sweeps: what a hub's bridges ask of its share and how stiffly, and what a star's rays wish for.
    pub pulls: Vec<(f32, f32)>,
    pub wishes: Vec<[f32; 2]>,
}

impl WorkingSet {
    pub fn new(graph: &Graph, root: Vertex) -> Self {
        let vertices = 0..graph.vertex_count() as Vertex;
        let centre = |vertex| {
            let cheapest = graph.neighbours(vertex).iter().map(|next| next.cost).min().unwrap_or(0);
            let is_terminal = graph.is_terminal(vertex);
            let toll = if vertex == root { 0.0 } else { -(cheapest as f32) };
            Centre { share: f32::from(is_terminal), toll, pressure: toll, is_busy: false, is_terminal }
        };
        let degrees = vertices.clone().map(|vertex| graph.neighbours(vertex).len() as u32);
        Self {
            root,
            penalty: 1.0,
            stride: 1.0,
            centres: vertices.map(centre).collect(),
            busy: Vec::new(),
            terminals: graph.terminals().to_vec(),
            slots: vec![Ray::default(); 2 * graph.edges().len()],
            spans: degrees
                .clone()
                .scan(0, |end, degree| Some((std::mem::replace(end, *end + degree), 0)))
                .collect(),
            bridges: Vec::new(),
            holds: vec![false; graph.edges().len()],
            costs: graph.edges().iter().map(|edge| edge.cost as f32).collect(),
            wanted_at: vec![0; graph.edges().len()],
            renewals: 0,
            pulls: vec![(0.0, 0.0); graph.vertex_count()],
            wishes: vec![[0.0; 2]; degrees.max().unwrap_or(0) as usize],
        }
    }

    #[inline]
    pub fn rays(&self, centre: Vertex) -> &[Ray] {
        let (start, count) = self.spans[centre as usize];
        &self.slots[start as usize..(start + count) as usize]
    }

    pub fn all_rays(&self) -> impl Iterator<Item = &Ray> {
        self.busy.iter().flat_map(|&centre| self.rays(centre))
    }

    /// The work of a sweep.
    pub fn size(&self) -> u64 {
        let rays: usize = self.busy.iter().map(|&centre| self.rays(centre).len()).sum();
        (3 * rays + 5 * self.bridges.len() + 8 * self.busy.len() + self.terminals.len()) as u64
    }

    pub fn save(&self, state: &mut State) {
        (state.penalty, state.stride) = (self.penalty, self.stride);
        state.centres.clone_from(&self.centres);
        state.bridges.clone_from(&self.bridges);
        state.stars.clear();
        state.rays.clear();
        for &centre in &self.busy {
            state.stars.push((centre, self.spans[centre as usize].1));
            state.rays.extend_from_slice(self.rays(centre));
        }
    }

    pub fn restore(&mut self, state: &State) {
        (self.penalty, self.stride) = (state.penalty, state.stride);
        self.centres.clone_from(&state.centres);
        self.bridges.clone_from(&state.bridges);
        self.busy.drain(..).for_each(|centre| self.spans[centre as usize].1 = 0);
        let mut rays = &state.rays[..];
        for &(centre, count) in &state.stars {
            let (own, rest) = rays.split_at(count as usize);
            self.slots[self.spans[centre as usize].0 as usize..][..own.len()].copy_from_slice(own);
            self.spans[centre as usize].1 = count;
            self.busy.push(centre);
            rays = rest;
        }
        self.holds.fill(false);
        let edges =
            state.rays.iter().map(|ray| ray.edge).chain(state.bridges.iter().map(|bridge| bridge.edge));
        edges.for_each(|edge| self.holds[edge as usize] = true);
    }

    /// Drops all that is `Out`, makes sure of what is `In`, and works the pressures out afresh.
    pub fn adopt(&mut self, node: &Subgraph) {
        for (centre, &status) in self.centres.iter_mut().zip(node.statuses()) {
            centre.share = match status {
                Status::Free => centre.share,
                Status::In => 1.0,
                Status::Out => 0.0,
            };
            centre.is_busy &= status != Status::Out;
            centre.pressure = centre.toll - stiffness(centre) * centre.share;
        }
        self.bridges.retain(|bridge| {
            let stays = bridge.ends.iter().all(|&end| node.status(end) != Status::Out);
            self.holds[bridge.edge as usize] = stays;
            for arc in (0..2).filter(|_| stays) {
                let head = &mut self.centres[bridge.ends[arc] as usize];
                head.pressure += stiffness(head) * bridge.capacity[arc];
            }
            stays
        });
        self.retain_rays(|_, _| true);
        for &centre in &self.busy {
            let (start, count) = self.spans[centre as usize];
            let mut entering = 0.0;
            for ray in &self.slots[start as usize..(start + count) as usize] {
                entering += ray.capacity[0];
                self.centres[ray.terminal as usize].pressure +=
                    ray.capacity[usize::from(ray.terminal != self.root)];
            }
            let centre = &mut self.centres[centre as usize];
            centre.pressure += stiffness(centre) * entering;
        }
    }

    /// Keeps the edges that are in use, and the candidates of busy centres. Pricing has said which are busy.
    pub fn renew(&mut self, node: &Subgraph, candidates: &[Candidate]) {
        self.renewals = self.renewals.wrapping_add(1);
        for bridge in self.bridges.iter().filter(|bridge| bridge.capacity != [0.0; 2]) {
            bridge.ends.iter().for_each(|&end| self.centres[end as usize].is_busy = true);
        }
        for &candidate in candidates {
            let centre = &self.centres[candidate.centre as usize];
            if centre.is_terminal || centre.is_busy {
                self.wanted_at[candidate.edge as usize] = self.renewals;
                if !std::mem::replace(&mut self.holds[candidate.edge as usize], true) {
                    self.add(candidate);
                }
            }
        }
        self.bridges.retain(|bridge| {
            let stays =
                (bridge.capacity != [0.0; 2]) | (self.wanted_at[bridge.edge as usize] == self.renewals);
            self.holds[bridge.edge as usize] = stays;
            stays
        });
        self.retain_rays(|this, ray| {
            (ray.capacity != [0.0; 2]) | (this.wanted_at[ray.edge as usize] == this.renewals)
        });
        self.busy.clear();
        self.busy.extend(
            (0..node.statuses().len() as Vertex).filter(|&vertex| self.centres[vertex as usize].is_busy),
        );
        self.pulls.fill((0.0, 0.0));
    }

    fn add(&mut self, Candidate { centre, other, edge }: Candidate) {
        let cost = self.costs[edge as usize];
        if self.centres[other as usize].is_terminal {
            let (start, count) = &mut self.spans[centre as usize];
            self.slots[(*start + *count) as usize] = Ray { terminal: other, edge, cost, capacity: [0.0; 2] };
            *count += 1;
            self.centres[centre as usize].is_busy = true;
        } else {
            // It starts with the multipliers that pricing gave it while it was outside.
            let feed = |head: Vertex| {
                let head = self.centres[head as usize];
                if head.share > 0.0 { (-head.toll - cost / self.penalty).max(0.0) } else { 0.0 }
            };
            let feeds = [feed(other), feed(centre)];
            self.bridges.push(Bridge { ends: [centre, other], edge, cost, capacity: [0.0; 2], feeds });
        }
    }

    /// Centres that are no longer busy lose all their rays, and so do the busy list's terminals that have none.
    fn retain_rays(&mut self, stays: impl Fn(&Self, &Ray) -> bool) {
        for index in 0..self.busy.len() {
            let centre = self.busy[index] as usize;
            let (start, count) = (self.spans[centre].0 as usize, self.spans[centre].1 as usize);
            let mut end = start;
            for slot in start..start + count {
                let ray = self.slots[slot];
                let stays = self.centres[centre].is_busy & stays(self, &ray);
                self.holds[ray.edge as usize] = stays;
                self.slots[end] = ray;
                end += usize::from(stays);
            }
            self.spans[centre].1 = (end - start) as u32;
            self.centres[centre].is_busy &= end > start || !self.centres[centre].is_terminal;
        }
        self.busy.retain(|&centre| self.centres[centre as usize].is_busy);
    }
}
