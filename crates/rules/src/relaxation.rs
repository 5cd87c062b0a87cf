//! Runs the plain solver, which knows no rule. Its bounds hold as they are, and its trees are mended on the side.

use crate::crew::{Crew, Stop};
use crate::forest::Forest;
use crate::heuristic::{guide_of_edges, improved, repaired};
use crate::model::Model;
use crate::network::{NONE, Network, Vertex};
use crate::tuning::{NEARLY_PLAIN_OPTIMUM, QUICK_MOVES, SAMPLED_SITES, SURELY_LATE};
use rustc_hash::FxHashMap;
use search::tasks::Board;
use search::{Context, Cost, Failure, Presolver, Slice, Solution};
use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

pub struct Relaxation {
    pub presolver: Box<dyn Presolver>,
    /// The plain solver's best tree, and its bound.
    tree: Option<Arc<Solution>>,
    bound: Cost,
    /// It is there while that tree breaks the rule.
    mender: Option<Mender>,
}

/// Whether the plain optimum is far from keeping the rule, to judge by some sites' routes in a minimum spanning forest.
pub fn surely_binds(network: &Network) -> bool {
    let mut routes = FxHashMap::from_iter((0..network.roots).map(|root| (root, 0)));
    let vertices = network.vertices();
    let from = |first: Vertex| (first..vertices.end).find(|&own| network.point(own).is_site());
    let sites = vertices.clone().step_by(vertices.len().div_ceil(SAMPLED_SITES).max(1)).filter_map(from);
    let mut late = sites.filter(|&site| invade(network, &mut routes, site) > Some(network.point(site).limit));
    late.nth((SURELY_LATE * SAMPLED_SITES as f64) as usize).is_some()
}

/// Prim's algorithm from a site backwards, until it meets a known route. Returns the site's, and notes all on the way.
fn invade(network: &Network, routes: &mut FxHashMap<Vertex, i64>, site: Vertex) -> Option<i64> {
    let (mut onward, mut heap, mut vertex) = (FxHashMap::from_iter([(site, NONE)]), BinaryHeap::new(), site);
    let mut order = Vec::new();
    while !routes.contains_key(&vertex) {
        order.push(vertex);
        heap.extend(network.ways_in(vertex).map(|link| Reverse((network.link(link).cost, link))));
        let mut links = std::iter::from_fn(|| Some(heap.pop()?.0.1));
        let link = links.find(|&link| !onward.contains_key(&network.link(link).tail))?;
        vertex = network.link(link).tail;
        onward.insert(vertex, link);
    }
    while vertex != site {
        let link = network.link(onward[&vertex]);
        routes.insert(link.head, routes[&vertex] + i64::from(link.length));
        vertex = link.head;
    }
    for vertex in order.into_iter().skip(1) {
        let link = network.link(onward[&vertex]);
        let route = routes[&link.head] + i64::from(link.length);
        routes.entry(vertex).or_insert(route);
    }
    Some(routes[&site])
}

impl Relaxation {
    pub fn new(presolver: Box<dyn Presolver>) -> Self {
        Self { presolver, tree: None, bound: 0, mender: None }
    }

    pub fn run(
        &mut self,
        model: &Arc<Model>,
        threads: usize,
        outer: &mut dyn Context,
    ) -> Result<Slice, Failure> {
        let Self { presolver, tree, bound, mender } = self;
        presolver.run(threads, &mut Relaxed { model, threads, outer: outer.into(), tree, bound, mender })
    }

    /// Whether it has little more to gain, and its tree still breaks the rule.
    pub fn is_spent(&self, model: &Model) -> bool {
        let Some(tree) = self.tree.as_ref().filter(|_| self.mender.is_some()) else { return false };
        (tree.cost.saturating_sub(self.bound) as f64) < NEARLY_PLAIN_OPTIMUM * model.net(tree.cost) as f64
    }
}

/// It outlasts the plain solver's slices, which may be far shorter than one mending.
struct Mender {
    trees: Sender<Vec<u32>>,
    mended: Receiver<Solution>,
    stop: Arc<Stop>,
}

impl Mender {
    fn new(model: Arc<Model>, threads: usize) -> Result<Self, Failure> {
        let ((trees, to_mend), (done, mended), stop) = (channel(), channel(), Arc::new(Stop::default()));
        let own = Self { trees, mended, stop: stop.clone() };
        // A panic there would end the process, and the root mends the last tree anyway.
        Crew::new(threads)?
            .start(move || _ = search::catching(|| mend(&model.network, &to_mend, &done, &stop)));
        Ok(own)
    }
}

impl Drop for Mender {
    fn drop(&mut self) {
        self.stop.set();
    }
}

/// Only ever the latest tree.
fn mend(network: &Network, trees: &Receiver<Vec<u32>>, done: &Sender<Solution>, stop: &Stop) {
    for edges in trees.iter().take_while(|_| !stop.is_set()) {
        let guide = guide_of_edges(network, &trees.try_iter().last().unwrap_or(edges));
        let forest = repaired(network, &guide, stop);
        _ = done.send(forest.solution(network));
        let (forest, _) = improved(network, (forest.clone(), forest), &guide, QUICK_MOVES, 0, stop);
        _ = done.send(forest.solution(network));
    }
}

/// The plain solver's window on the engine.
struct Relaxed<'a, 'b> {
    model: &'a Arc<Model>,
    threads: usize,
    outer: RefCell<&'b mut dyn Context>,
    tree: &'a mut Option<Arc<Solution>>,
    bound: &'a mut Cost,
    mender: &'a mut Option<Mender>,
}

impl Context for Relaxed<'_, '_> {
    fn cutoff(&self) -> Cost {
        self.tree.as_ref().map_or(Cost::MAX, |tree| tree.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.tree.clone()
    }

    fn offer(&mut self, tree: Solution) {
        let is_news = tree.cost < self.cutoff();
        let Some(edges) = is_news.then(|| self.model.file.edge_ids_of(&tree.bytes)).flatten() else { return };
        *self.tree = Some(Arc::new(tree));
        if let Some(forest) = Forest::of_edges(&self.model.network, &edges) {
            *self.mender = None;
            return self.outer.get_mut().offer(forest.solution(&self.model.network));
        } else if self.mender.is_none() {
            *self.mender = Mender::new(self.model.clone(), self.threads.div_ceil(4)).ok();
        }
        self.mender.iter().for_each(|mender| _ = mender.trees.send(edges.clone()));
    }

    fn raise_bound(&mut self, bound: Cost) {
        *self.bound = bound.max(*self.bound);
        self.outer.get_mut().raise_bound(self.model.net(bound));
    }

    fn interrupted(&self) -> bool {
        let mended = self.mender.iter().flat_map(|mender| mender.mended.try_iter());
        mended.for_each(|solution| self.outer.borrow_mut().offer(solution));
        self.outer.borrow().interrupted()
    }

    fn wants_pause(&self) -> bool {
        self.outer.borrow().wants_pause()
    }

    fn threads(&self) -> RangeInclusive<usize> {
        self.outer.borrow().threads()
    }

    fn helpers(&self) -> usize {
        self.outer.borrow().helpers()
    }

    fn gap_ppm(&self) -> u32 {
        self.outer.borrow().gap_ppm()
    }

    fn board(&self) -> Arc<Board> {
        self.outer.borrow().board()
    }
}
