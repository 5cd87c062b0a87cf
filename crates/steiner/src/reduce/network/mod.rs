//! The working graph. Every reduction acts through its few primitives: delete an edge, contract an edge,
//! replace a vertex by edges between its neighbours, and extract a piece.
//!
//! It is always simple and its costs are positive. The optimum of the network plus its fixed cost never changes.
//! Each local change is put to the checker first, and is left out if that rejects it (rule 13).

mod compact;
mod dominated;
mod gather;
mod kernel;
mod snapshot;
mod ties;

use super::Run;
use super::history::{History, Origin};
use crate::evidence::{Notes, Trail};
use crate::graph::{EdgeId, Graph, Neighbour, Role, Vertex, capped_sum};
use crate::lift::Fold;
use crate::part::{Size, narrow_sites};
use proof::format::{Cases, Step};
use search::{Cost, Failure};
use std::collections::VecDeque;
use std::sync::Arc;

const NOWHERE: u32 = u32::MAX;

#[derive(Clone)]
pub(crate) struct Wire {
    pub ends: [Vertex; 2],
    pub cost: Cost,
    pub origin: Origin,
    /// Where it sits in each end's links.
    slots: [u32; 2],
}

#[derive(Clone, Default)]
struct Node {
    links: Vec<Neighbour>,
    /// Its number in the instance.
    source: Vertex,
    role: Role,
    /// Whether the best known tree has it. Only a hint.
    in_tree: bool,
    is_touched: bool,
}

#[derive(Clone)]
pub(crate) struct Network {
    nodes: Vec<Node>,
    wires: Vec<Option<Wire>>,
    edge_count: usize,
    terminal_count: usize,
    /// Vertices whose edges have changed since the degree tests last saw them.
    touched: VecDeque<Vertex>,
    pub history: Arc<History>,
    /// No reduction has touched it yet.
    pub is_the_instance: bool,
    /// As its model says, for as long as it is the instance.
    pub has_lean_tolls: bool,
    /// Contracted edges, which every solution gets that reaches them.
    pub fixed: Vec<Origin>,
    pub folds: Arc<[Fold]>,
    pub fixed_cost: Cost,
    /// Hears of every change, if evidence is wanted.
    pub trail: Trail,
}

impl Network {
    /// Drops loops, keeps the cheapest of parallel edges, and contracts every edge that costs nothing.
    pub fn new(graph: &Graph, history: Arc<History>, mut trail: Trail) -> Self {
        let (network, free) = Self::without_trail(graph, history);
        trail.contract_free(free);
        Self { trail, ..network }
    }

    /// For a snapshot, whose edges keep their numbers. They have these origins.
    pub fn of_snapshot(graph: &Graph, history: Arc<History>, origin: impl Fn(EdgeId) -> Origin) -> Self {
        let mut network = Self::empty(history);
        for vertex in 0..graph.vertex_count() as Vertex {
            let links = Vec::with_capacity(graph.neighbours(vertex).len());
            network.add_node(Node { links, role: graph.role(vertex), source: vertex, ..Node::default() });
        }
        for (id, edge) in (0..).zip(graph.edges()) {
            network.add_edge(edge.ends, edge.cost, origin(id));
        }
        network
    }

    /// Also returns the edges that it has contracted, each with the end that stays first.
    pub fn without_trail(graph: &Graph, history: Arc<History>) -> (Self, Vec<[Vertex; 2]>) {
        let (mut network, mut free) = (Self::empty(history), Vec::new());
        let mut cheapest = vec![NOWHERE; graph.vertex_count()];
        for vertex in 0..graph.vertex_count() as Vertex {
            let links = Vec::with_capacity(graph.neighbours(vertex).len());
            network.add_node(Node { links, role: graph.role(vertex), source: vertex, ..Node::default() });
            let earlier = || graph.neighbours(vertex).iter().filter(|next| next.vertex < vertex);
            for next in earlier() {
                let best = &mut cheapest[next.vertex as usize];
                if *best == NOWHERE || next.cost < graph.edges()[*best as usize].cost {
                    *best = next.edge;
                }
            }
            for next in earlier() {
                if cheapest[next.vertex as usize] == next.edge {
                    cheapest[next.vertex as usize] = NOWHERE;
                    network.add_edge([next.vertex, vertex], next.cost, next.edge);
                }
            }
        }
        for edge in 0..network.edge_limit() as EdgeId {
            if let Some(&Wire { ends: [a, b], cost: 0, .. }) = network.edge(edge) {
                free.extend(network.merge_ends(edge).map(|kept| [kept, a ^ b ^ kept]));
            }
        }
        (network, free)
    }

    fn empty(history: Arc<History>) -> Self {
        Self {
            nodes: Vec::new(),
            wires: Vec::new(),
            edge_count: 0,
            terminal_count: 0,
            touched: VecDeque::new(),
            history,
            is_the_instance: false,
            has_lean_tolls: false,
            fixed: Vec::new(),
            folds: [].into(),
            fixed_cost: 0,
            trail: Trail::default(),
        }
    }

    /// The notes show that no tree below `cap` has any of these edges. If the checker disagrees, they stay.
    pub fn prune(&mut self, edges: &[EdgeId], cap: Cost, notes: &Notes, run: Run) -> Result<(), Failure> {
        if !edges.is_empty() {
            let ends = edges.iter().filter_map(|&edge| Some(self.wires[edge as usize].as_ref()?.ends));
            self.trail.prune(ends, cap, notes, &|| run.stopped())?;
            edges.iter().for_each(|&edge| _ = self.detach(edge));
        }
        Ok(())
    }

    /// All vertices are below this. Those that are gone have no links, and are not terminals.
    pub fn vertex_limit(&self) -> usize {
        self.nodes.len()
    }

    pub fn vertices(&self) -> std::ops::Range<Vertex> {
        0..self.nodes.len() as Vertex
    }

    pub fn edge_limit(&self) -> usize {
        self.wires.len()
    }

    pub fn edge_count(&self) -> usize {
        self.edge_count
    }

    pub fn terminal_count(&self) -> usize {
        self.terminal_count
    }

    /// The count of vertices may include some that are gone.
    pub fn size(&self) -> Size {
        let vertices = self.nodes.len().min(self.edge_count + 1);
        let rim_points =
            crate::part::rim_points(self.terminals(), |vertex| self.links(vertex), |site| self.is_leaf(site));
        let (narrow_sites, drops) = narrow_sites(self.terminals().map(|at| (self.role(at), self.links(at))));
        Size {
            vertices,
            edges: self.edge_count,
            terminals: self.terminal_count,
            sites: self.terminals().filter(|&at| self.role(at).is_site()).count(),
            narrow_sites,
            drops,
            rim_points,
        }
    }

    pub fn terminals(&self) -> impl Iterator<Item = Vertex> {
        self.vertices().filter(|&vertex| self.is_terminal(vertex))
    }

    pub fn is_terminal(&self, vertex: Vertex) -> bool {
        self.role(vertex) != Role::Junction
    }

    pub fn is_leaf(&self, vertex: Vertex) -> bool {
        self.role(vertex).is_leaf()
    }

    pub fn role(&self, vertex: Vertex) -> Role {
        self.nodes[vertex as usize].role
    }

    pub fn links(&self, vertex: Vertex) -> &[Neighbour] {
        &self.nodes[vertex as usize].links
    }

    /// `None` once it is gone.
    pub fn edge(&self, edge: EdgeId) -> Option<&Wire> {
        self.wires[edge as usize].as_ref()
    }

    pub fn edges(&self) -> impl Iterator<Item = (EdgeId, &Wire)> {
        (0..).zip(&self.wires).filter_map(|(edge, wire)| Some((edge, wire.as_ref()?)))
    }

    pub fn link_between(&self, a: Vertex, b: Vertex) -> Option<Neighbour> {
        let (from, to) = if self.links(a).len() <= self.links(b).len() { (a, b) } else { (b, a) };
        self.links(from).iter().find(|link| link.vertex == to).map(|&link| Neighbour { vertex: b, ..link })
    }

    pub fn next_touched(&mut self) -> Option<Vertex> {
        let vertex = self.touched.pop_front()?;
        self.nodes[vertex as usize].is_touched = false;
        Some(vertex)
    }

    /// Some optimum must do without the edge.
    pub fn delete_edge(&mut self, edge: EdgeId) {
        if let Some(&Wire { ends, .. }) = self.edge(edge)
            && self.trail.delete(ends)
        {
            self.detach(edge);
        }
    }

    /// The same, for a test that has its own cases.
    pub fn delete_edge_by(&mut self, edge: EdgeId, cases: impl FnOnce() -> Option<Cases>) {
        if let Some(&Wire { ends, .. }) = self.edge(edge)
            && self.trail.attempt(|| Some(Step::Delete { edge: ends, cases: cases()? }))
        {
            self.detach(edge);
        }
    }

    /// Deletes all but these sorted edges, which hold an optimum. The trail has been told.
    pub fn keep_edges(&mut self, kept: &[EdgeId]) {
        let kept: Vec<_> =
            kept.iter().filter_map(|&edge| Some((edge, self.wires[edge as usize].take()?))).collect();
        self.wires.fill_with(|| None);
        self.edge_count = 0;
        for vertex in 0..self.nodes.len() as Vertex {
            self.nodes[vertex as usize].links.clear();
            self.touch(vertex);
        }
        kept.into_iter().for_each(|(edge, wire)| self.attach(edge, wire));
    }

    /// Deletes edges that lead to no terminal, and meet the rest only at `gate`.
    pub fn delete_block(&mut self, gate: Vertex, edges: &[EdgeId]) {
        self.trail.detach(gate, ends_of(&self.wires, edges));
        for &edge in edges {
            self.detach(edge);
        }
    }

    /// Like [`Network::extract`], for edges that meet the rest only at `gate`, or in blocks copied before.
    pub fn copy_block(&mut self, gate: Vertex, edges: &[EdgeId], numbering: &mut Vec<Vertex>) -> Self {
        Self { trail: self.trail.detach(gate, ends_of(&self.wires, edges)), ..self.extract(edges, numbering) }
    }

    /// Takes out what [`Network::copy_block`] has copied, but for the gate.
    pub fn forget_block(&mut self, gate: Vertex, edges: &[EdgeId]) {
        for &edge in edges {
            for end in self.detach(edge).into_iter().flat_map(|wire| wire.ends).filter(|&end| end != gate) {
                self.set_role(end, Role::Junction);
            }
        }
    }

    /// Some optimum must have the edge. Its ends become one terminal.
    pub fn contract_edge(&mut self, edge: EdgeId) {
        if let Some(vertex) = self.merge_ends(edge) {
            self.make_terminal(vertex);
        }
    }

    /// Some optimum must either do without the vertex, or pass through it along one of these pairs of its links.
    /// Returns false, and leaves it, if the cases are wanted and fail.
    pub fn replace_vertex(
        &mut self,
        vertex: Vertex,
        pairs: &[[Neighbour; 2]],
        cases: impl FnOnce() -> Option<Cases>,
    ) -> bool {
        let step = || {
            let mut pairs: Vec<_> =
                pairs.iter().map(|[a, b]| [a.vertex.min(b.vertex), a.vertex.max(b.vertex)]).collect();
            pairs.sort_unstable();
            Some(Step::Bypass { vertex, pairs, cases: cases()? })
        };
        if !self.trail.attempt(step) {
            return false;
        }
        for &[first, second] in pairs {
            let (ends, cost) = ([first.vertex, second.vertex], capped_sum([first.cost, second.cost]));
            if self.make_room(ends, cost)
                && let (Some(a), Some(b)) = (self.edge(first.edge), self.edge(second.edge))
            {
                let origin = self.history.join([a.origin, b.origin]);
                self.add_edge(ends, cost, origin);
            }
        }
        self.isolate(vertex);
        true
    }

    /// Fixes these edges and drops all else, once the rest is proved needless or handed to other networks.
    pub fn keep_only(&mut self, edges: &[EdgeId]) {
        let (mut fixed, mut fixed_cost) = (std::mem::take(&mut self.fixed), self.fixed_cost);
        for wire in edges.iter().filter_map(|&edge| self.edge(edge)) {
            fixed.push(wire.origin);
            fixed_cost += wire.cost;
        }
        *self = Self { fixed, folds: self.folds.clone(), fixed_cost, ..Self::empty(self.history.clone()) };
    }

    /// A network of just these edges, numbered afresh in their order, with nothing fixed.
    /// `numbering` is scratch space that is reused between calls, and starts out empty.
    fn extract(&self, edges: &[EdgeId], numbering: &mut Vec<Vertex>) -> Self {
        numbering.resize(self.nodes.len(), NOWHERE);
        let mut piece = Self::empty(self.history.clone());
        let wires = || edges.iter().filter_map(|&edge| self.edge(edge));
        for wire in wires() {
            let ends = wire.ends.map(|end| {
                if numbering[end as usize] == NOWHERE {
                    numbering[end as usize] = piece.nodes.len() as Vertex;
                    let node = &self.nodes[end as usize];
                    let links = Vec::with_capacity(node.links.len().min(edges.len()));
                    piece.add_node(Node { links, is_touched: false, ..*node });
                }
                numbering[end as usize]
            });
            piece.add_edge(ends, wire.cost, wire.origin);
        }
        for end in wires().flat_map(|wire| wire.ends) {
            numbering[end as usize] = NOWHERE;
        }
        piece
    }

    /// Every solution must pass through the vertex.
    pub fn make_terminal(&mut self, vertex: Vertex) {
        self.set_role(vertex, self.role(vertex).max(Role::Terminal));
    }

    fn set_role(&mut self, vertex: Vertex, role: Role) {
        self.terminal_count += usize::from(role != Role::Junction);
        self.terminal_count -= usize::from(self.is_terminal(vertex));
        self.nodes[vertex as usize].role = role;
        self.touch(vertex);
    }

    fn add_node(&mut self, node: Node) {
        self.terminal_count += usize::from(node.role != Role::Junction);
        self.nodes.push(node);
    }

    fn touch(&mut self, vertex: Vertex) {
        if !std::mem::replace(&mut self.nodes[vertex as usize].is_touched, true) {
            self.touched.push_back(vertex);
        }
    }

    fn add_edge(&mut self, ends: [Vertex; 2], cost: Cost, origin: Origin) {
        self.wires.push(None);
        self.attach(self.wires.len() as EdgeId - 1, Wire { ends, cost, origin, slots: [0; 2] });
    }

    fn attach(&mut self, edge: EdgeId, mut wire: Wire) {
        for side in 0..2 {
            let links = &mut self.nodes[wire.ends[side] as usize].links;
            wire.slots[side] = links.len() as u32;
            links.push(Neighbour { vertex: wire.ends[1 - side], edge, cost: wire.cost });
            self.touch(wire.ends[side]);
        }
        self.wires[edge as usize] = Some(wire);
        self.edge_count += 1;
    }

    fn detach(&mut self, edge: EdgeId) -> Option<Wire> {
        let wire = self.wires[edge as usize].take()?;
        for (end, slot) in wire.ends.into_iter().zip(wire.slots) {
            self.nodes[end as usize].links.swap_remove(slot as usize);
            self.note_slot(end, slot);
            self.touch(end);
        }
        self.edge_count -= 1;
        Some(wire)
    }

    fn isolate(&mut self, vertex: Vertex) {
        while let Some(link) = self.links(vertex).last() {
            self.detach(link.edge);
        }
    }

    /// Whether an edge of this cost is wanted between the two. If so, a dearer one there is deleted.
    fn make_room(&mut self, [a, b]: [Vertex; 2], cost: Cost) -> bool {
        match self.link_between(a, b) {
            Some(rival) if rival.cost <= cost => {
                self.move_to_front(rival.edge);
                return false;
            }
            Some(rival) => _ = self.detach(rival.edge),
            None => {}
        }
        true
    }

    /// Two hubs with many neighbours in common are asked for their edge again and again.
    fn move_to_front(&mut self, edge: EdgeId) {
        let Some(&Wire { ends, slots, .. }) = self.edge(edge) else { return };
        for (end, slot) in ends.into_iter().zip(slots) {
            self.nodes[end as usize].links.swap(0, slot as usize);
            self.note_slot(end, 0);
            self.note_slot(end, slot);
        }
    }

    /// Tells the edge in this slot of a vertex's links, if there is one, where it now sits.
    fn note_slot(&mut self, vertex: Vertex, slot: u32) {
        if let Some(link) = self.nodes[vertex as usize].links.get(slot as usize)
            && let Some(wire) = &mut self.wires[link.edge as usize]
        {
            wire.slots[usize::from(wire.ends[1] == vertex)] = slot;
        }
    }

    /// Fixes the edge, and returns the end that survives.
    fn merge_ends(&mut self, edge: EdgeId) -> Option<Vertex> {
        let &Wire { ends: [a, b], cost, origin, .. } = self.edge(edge)?;
        let (kept, gone) = if self.links(a).len() >= self.links(b).len() { (a, b) } else { (b, a) };
        self.trail.contract([kept, gone]).then(|| self.detach(edge))?;
        self.fixed.push(origin);
        self.fixed_cost += cost;
        while let Some(&link) = self.links(gone).last() {
            let wire = self.detach(link.edge)?;
            let ends = [kept, link.vertex];
            if self.make_room(ends, wire.cost) {
                self.attach(link.edge, Wire { ends, ..wire });
            }
        }
        self.nodes[kept as usize].in_tree |= self.nodes[gone as usize].in_tree;
        self.set_role(kept, self.role(kept).merged(self.role(gone)));
        self.set_role(gone, Role::Junction);
        Some(kept)
    }
}

fn ends_of(wires: &[Option<Wire>], edges: &[EdgeId]) -> impl Iterator<Item = [Vertex; 2]> {
    edges.iter().filter_map(|&edge| Some(wires[edge as usize].as_ref()?.ends))
}
