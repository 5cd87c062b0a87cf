//! A graph that no longer changes, as every method of proof sees it.

use crate::aside::held_cost;
use crate::bound::dual_ascent::{dual_ascent, follow_dual, noted_dual_ascent};
use crate::bound::subgraph::Status;
use crate::evidence::Notes;
use crate::graph::{Edge, EdgeId, Graph, Neighbour, Role, Vertex};
use crate::heuristic::{self, Tree};
use crate::nested::NewSolver;
use crate::tuning::{
    MESH_FEWEST_EDGES, MESH_FEWEST_PLAIN_TERMINALS, MESH_LARGE_EDGES, MESH_MOST_EDGES_PER_VERTEX, MESH_VERTICES_PER_TERMINAL, MESH_WIDEST_SITE, MOST_RIM_SHARE,
    REACH_MOST_REDUCED_EDGES, SITES_MOST_EDGES_EACH, SITES_MOST_REDUCED_EDGES, TOWN_FEWEST_EDGES,
    TOWN_MOST_EDGES_PER_CORNER,
};
use crate::{Settings, bitmap};
use search::{Context, Cost, Solution};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Size {
    pub vertices: usize,
    pub edges: usize,
    pub terminals: usize,
    /// The groups and prizes among them that have few edges.
    pub narrow_sites: usize,
    /// The edges of those.
    pub drops: usize,
    /// The vertices that only mark where a street comes within reach of a site.
    pub rim_points: usize,
}

impl Size {
    pub fn of(graph: &Graph) -> Self {
        let (narrow_sites, drops) =
            narrow_sites(graph.roles().map(|(at, role)| (role, graph.neighbours(at))));
        Self {
            vertices: graph.vertex_count(),
            edges: graph.edges().len(),
            terminals: graph.terminals().len(),
            narrow_sites,
            drops,
            rim_points: rim_points(
                graph.terminals().iter().copied(),
                |vertex| graph.neighbours(vertex),
                |site| graph.is_leaf(site),
            ),
        }
    }

    /// Whether it is a large map whose sites lie far apart, so that most of it is idle.
    pub fn is_fine_mesh(self) -> bool {
        self.edges >= MESH_FEWEST_EDGES
            && self.vertices as f64 >= MESH_VERTICES_PER_TERMINAL * self.terminals as f64
            && 2 * self.narrow_sites > self.terminals
            && self.plain_share() > 0.5
    }

    /// The same with plain terminals. Its LP is needed only where their full components are too large to be listed.
    pub fn is_plain_mesh(self) -> bool {
        self.edges > MESH_LARGE_EDGES && k!("PLAIN", 1) > 0.0
            && self.edges < MESH_MOST_EDGES_PER_VERTEX * self.vertices
            && self.vertices as f64 >= MESH_VERTICES_PER_TERMINAL * self.terminals as f64
            && self.terminals >= MESH_FEWEST_PLAIN_TERMINALS
            && self.narrow_sites + self.rim_points == 0
    }

    /// Whether sweeps move its LP's root.
    pub fn is_swept(self) -> bool {
        self.is_fine_mesh() || self.is_plain_mesh()
    }

    /// The share of the edges that rim points do not account for. The LP works on those alone, and each of the
    /// others blinds the tests by distances, and ties far streets together.
    pub fn plain_share(self) -> f64 {
        if self.is_left_to_the_lp() { 1.0 - MOST_RIM_SHARE } else { self.counted_plain_share() }
    }

    /// The same, as counted, even for a map that is left to the LP.
    pub fn counted_plain_share(self) -> f64 {
        1.0 - (2.0 * self.rim_points as f64 / (self.edges + 1) as f64).min(MOST_RIM_SHARE)
    }

    /// Whether it is a large map with a site every few streets. The tests by distances take a seventh of that, for as much
    /// work as they save the LP, and half of theirs is on one thread (journal/a-million-premises.md).
    pub fn is_full_of_sites(self) -> bool {
        self.edges > SITES_MOST_REDUCED_EDGES && self.has_many_sites() || self.is_town_with_drops()
    }

    fn has_many_sites(self) -> bool {
        self.edges < SITES_MOST_EDGES_EACH * self.narrow_sites && !self.is_fine_mesh()
    }

    /// Whether it has many sites, on streets that seldom fork. Its LP works on whole streets, and is then the quickest
    /// method at any size (journal/streets.md).
    pub fn is_town_with_drops(self) -> bool {
        let [corners, streets, drops] = [
            self.vertices.saturating_sub(self.narrow_sites),
            self.edges.saturating_sub(self.drops),
            self.drops,
        ]
        .map(|it| it as f64);
        self.edges > TOWN_FEWEST_EDGES
            && self.has_many_sites()
            && streets < TOWN_MOST_EDGES_PER_CORNER[0] * corners
            && drops < TOWN_MOST_EDGES_PER_CORNER[1] * corners
    }

    /// Whether it is a large map whose sites have a reach. Tests by distances take longer there than they save the LP.
    pub fn is_left_to_the_lp(self) -> bool {
        self.edges > REACH_MOST_REDUCED_EDGES && self.rim_points > 2 * self.terminals
    }
}

pub(crate) fn is_narrow_site(role: Role, links: &[Neighbour]) -> bool {
    role.is_site() && links.len() <= MESH_WIDEST_SITE
}

/// How many of these terminals are, and their edges.
pub(crate) fn narrow_sites<'a>(terminals: impl Iterator<Item = (Role, &'a [Neighbour])>) -> (usize, usize) {
    let narrow = terminals.filter(|&(role, links)| is_narrow_site(role, links));
    narrow.fold((0, 0), |(sites, drops), (_, links)| (sites + 1, drops + links.len()))
}

/// One that several sites share counts for each.
pub(crate) fn rim_points<'a>(
    terminals: impl Iterator<Item = Vertex>,
    links: impl Fn(Vertex) -> &'a [Neighbour],
    is_leaf: impl Fn(Vertex) -> bool,
) -> usize {
    // A point may lie within reach of thousands of sites, so it is looked at only once.
    let mut known = rustc_hash::FxHashMap::default();
    let of_site = |site| {
        let toll = links(site).iter().map(|link| link.cost).min().unwrap_or(0);
        let is_between = |point: Vertex| links(point).iter().filter(|way| way.cost < toll).count() == 2;
        let is_on_rim = |link: &&Neighbour| match links(link.vertex).len() {
            0..3 => false,
            3 => is_between(link.vertex),
            _ => is_leaf(site) && *known.entry(link.vertex).or_insert_with(|| is_between(link.vertex)),
        };
        let nearest = || links(site).iter().filter(|link| link.cost == toll);
        nearest().nth(1).map_or(0, |_| nearest().filter(is_on_rim).count().saturating_sub(1))
    };
    terminals.map(of_site).sum()
}

/// A connected graph with positive costs and no parallel edges.
///
/// A solution is a bitmap of vertices. It stands for their minimum spanning tree, pruned.
#[derive(Clone)]
pub(crate) struct Part {
    pub graph: Graph,
    pub first: Solution,
    pub settings: Settings,
    /// Every tree costs a multiple of this.
    pub divisor: Cost,
    pub solver: NewSolver,
    /// The cut LP that an earlier root has left. It is a hint, and may be empty or about another graph.
    pub saved_root: std::sync::Arc<[u8]>,
}

impl Part {
    /// If `first_tree` does not join the terminals, a tree that spans the whole graph is taken.
    pub fn new(graph: Graph, first_tree: Vec<EdgeId>, settings: Settings, solver: NewSolver) -> Self {
        let first = solution(&graph, &Tree::new(&graph, first_tree).vertices(&graph))
            .or_else(|| solution(&graph, &vec![true; graph.vertex_count()]))
            .expect("a part is connected");
        Self { divisor: graph.cost_divisor(), graph, first, settings, solver, saved_root: [].into() }
    }

    /// Offers a tree that follows a dual ascent, and returns the work.
    pub fn follow_ascent(&self, seed: u64, context: &mut dyn Context) -> u64 {
        let (graph, terminals) = (&self.graph, crate::hub::roots(&self.graph));
        let stop = || context.interrupted();
        let dual = dual_ascent(graph, terminals[seed as usize % terminals.len()], &stop);
        let Some(guided) = dual.and_then(|dual| follow_dual(graph, &dual)) else { return 0 };
        self.offer(&heuristic::local_search(graph, guided, &stop).vertices(graph), context);
        2 * heuristic::local_search_work(graph)
    }

    /// The bound of dual ascent on a node, which is exact once all is decided, and its work.
    pub fn ascend(
        &self,
        statuses: &[Status],
        root: Vertex,
        stop: &dyn Fn() -> bool,
        notes: &Notes,
    ) -> (Cost, u64) {
        let is_left = |edge: &Edge| edge.ends.iter().all(|&end| statuses[end as usize] != Status::Out);
        let required =
            (0..).zip(statuses).filter(|&(_, &status)| status == Status::In).map(|(vertex, _)| vertex);
        let edges = self.graph.edges().iter().copied().filter(is_left).collect();
        let dual = noted_dual_ascent(&self.graph.restricted(edges, required.collect()), root, stop, notes);
        let (bound, work) = dual.map_or((Cost::MAX, 0), |dual| (dual.bound, dual.work));
        (bound, work + 30 * self.graph.edges().len() as u64)
    }

    pub fn settings(&self) -> Settings {
        self.settings
    }

    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// The edges of a solution. Empty if the bytes are not one.
    pub fn edges_of(&self, solution: &[u8]) -> Vec<EdgeId> {
        self.tree_of(solution).unwrap_or_default().edges
    }

    pub fn first_tree(&self) -> Tree {
        self.tree_of(&self.first.bytes).unwrap_or_default()
    }

    pub fn tree_of(&self, solution: &[u8]) -> Option<Tree> {
        bitmap::tree_of(&self.graph, solution)
    }

    /// Offers the best tree on the `chosen` vertices, if it beats the held one.
    pub fn offer(&self, chosen: &[bool], context: &mut dyn Context) {
        if let Some(found) = solution(&self.graph, chosen).filter(|found| found.cost < held_cost(context)) {
            context.offer(found);
        }
    }

    /// The least bound that shows that nothing beats `cutoff`.
    pub fn closing_bound(&self, cutoff: Cost) -> Cost {
        cutoff.checked_sub(1).map_or(0, |below| below - below % self.divisor + 1)
    }
}

fn solution(graph: &Graph, chosen: &[bool]) -> Option<Solution> {
    let cost = Tree::spanning(graph, chosen)?.cost;
    Some(Solution { cost, bytes: bitmap::pack(chosen) })
}
