//! Good trees from the LP's values.
//!
//! A shortest-path tree that follows them is close, but with many terminals it is wrong somewhere. The edges
//! that the LP uses nearly always hold an optimum, and presolve finds it far more easily there than in the
//! whole graph (as in Danna, Rothberg and Le Pape 2005).

use super::Incumbent;
use crate::effort::Effort;
use crate::graph::{Graph, TOO_DEAR, Vertex};
use crate::heuristic::{self, Tree, shortest_paths};
use crate::lp::CutLp;
use crate::nested::{NestedSolver, NewSolver};
use crate::share::{Background, lock};
use crate::tuning::{
    LOCAL_SEARCH_WORK_PER_EDGE, SHORTEST_PATHS_WORK_PER_EDGE, SUPPORT_FIRST_PAUSE, SUPPORT_LEAST_VALUE,
    SUPPORT_SHARE,
};
use crate::{Assurance, Settings, Technique, bitmap};
use search::Cost;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

pub struct Rounding {
    paths: Paths,
    support: Support,
    work_since_search: u64,
    beside: Option<Beside>,
}

/// Shortest paths, and now and then local search.
#[derive(Clone, Copy)]
struct Paths {
    settings: Settings,
    calls: usize,
    next_local_search: usize,
    /// The local searches in a row that ended far from the best tree.
    misses: usize,
}

#[derive(Clone, Copy)]
struct Support {
    settings: Settings,
    solver: NewSolver,
    pause: u64,
}

/// With threads to spare, the LP does not wait for either. One that is still busy misses a round.
struct Beside {
    graph: Arc<Graph>,
    found: Found,
    paths: Option<Background<Paths>>,
    support: Option<Background<Support>>,
}

/// The best tree and the cutoff.
#[derive(Clone)]
struct Found(Arc<Mutex<(Tree, Cost)>>);

impl Rounding {
    pub fn new(settings: Settings, solver: NewSolver) -> Self {
        let paths = Paths { settings, calls: 0, next_local_search: 2, misses: 0 };
        Self {
            paths,
            support: Support { settings, solver, pause: SUPPORT_FIRST_PAUSE },
            work_since_search: 0,
            beside: None,
        }
    }

    /// To be called after each round of the LP, with the work that it took.
    pub fn run(
        &mut self,
        graph: &Graph,
        relaxation: &CutLp,
        work: u64,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        self.work_since_search += work;
        if relaxation.threads(effort) > 1 || self.beside.is_some() {
            return self.run_beside(graph, relaxation, held);
        }
        self.paths.run(graph, relaxation, held, effort);
        if self.support.is_due(graph, relaxation, self.work_since_search, held.cutoff()) {
            let budget = (SUPPORT_SHARE * std::mem::take(&mut self.work_since_search) as f64) as u64;
            let solve = |solver: &mut dyn NestedSolver, budget, effort: &Effort| {
                solver.run(budget, &|| effort.interrupted())
            };
            self.support.run(graph, relaxation, budget, held, effort, solve);
        }
    }

    fn run_beside(&mut self, graph: &Graph, relaxation: &CutLp, held: &mut dyn Incumbent) {
        let beside = self.beside.get_or_insert_with(|| {
            let found = Found(Arc::new(Mutex::new((held.tree(), held.cutoff()))));
            Beside { graph: Arc::new(graph.clone()), found, paths: None, support: None }
        });
        beside.found.exchange(held);
        let inputs = || (beside.graph.clone(), relaxation.without_rows(), beside.found.clone());
        if Background::is_over(&mut beside.paths, &mut self.paths) {
            let (mut paths, (graph, relaxation, mut found)) = (self.paths, inputs());
            beside.paths = Some(Background::start(move |stop| {
                with_effort(stop, |effort| paths.run(&graph, &relaxation, &mut found, effort));
                paths
            }));
        }
        if Background::is_over(&mut beside.support, &mut self.support)
            && self.support.is_due(graph, relaxation, self.work_since_search, held.cutoff())
        {
            let (mut support, (graph, relaxation, mut found)) = (self.support, inputs());
            let budget = std::mem::take(&mut self.work_since_search);
            beside.support = Some(Background::start(move |stop| {
                let solve =
                    |solver: &mut dyn NestedSolver, budget, _: &Effort| solver.run_in_pool(budget, stop);
                with_effort(stop, |effort| {
                    support.run(&graph, &relaxation, budget, &mut found, effort, solve)
                });
                support
            }));
        }
    }
}

fn with_effort(stop: &AtomicBool, task: impl FnOnce(&mut Effort)) {
    task(&mut Effort::new(u64::MAX, &|| stop.load(Ordering::Relaxed)));
}

impl Found {
    fn exchange(&self, held: &mut dyn Incumbent) {
        let (tree, cutoff) = &mut *lock(&self.0);
        if *cutoff < held.cutoff() {
            held.offer(tree.clone());
        } else if held.cutoff() < *cutoff {
            (*tree, *cutoff) = (held.tree(), held.cutoff());
        }
    }
}

impl Incumbent for Found {
    fn cutoff(&self) -> Cost {
        lock(&self.0).1
    }

    fn tree(&self) -> Tree {
        lock(&self.0).0.clone()
    }

    fn offer(&mut self, tree: Tree) {
        let (best, cutoff) = &mut *lock(&self.0);
        if tree.cost < *cutoff {
            (*cutoff, *best) = (tree.cost, tree);
        }
    }

    fn raise_bound(&mut self, _: Cost) {}
}

impl Paths {
    fn run(&mut self, graph: &Graph, relaxation: &CutLp, held: &mut dyn Incumbent, effort: &mut Effort) {
        self.calls += 1;
        let Some(mut tree) = follow_values(graph, relaxation, self.calls) else { return };
        effort.spend(SHORTEST_PATHS_WORK_PER_EDGE * graph.edges().len() as u64);
        if self.settings.uses(Technique::Heuristics) && self.calls >= self.next_local_search {
            effort.spend(LOCAL_SEARCH_WORK_PER_EDGE * graph.edges().len() as u64);
            tree = heuristic::local_search(graph, tree, &|| effort.interrupted());
            // A tree that is twice as far from the LP as the best one says that the next will be no good either.
            let is_far = tree.cost as f64 + relaxation.saddle_value > 2.0 * held.cutoff() as f64;
            self.misses = if is_far { self.misses + 1 } else { 0 };
            self.next_local_search = self.calls + 2 + self.misses;
        }
        held.offer(tree);
    }
}

impl Support {
    fn is_due(&self, graph: &Graph, relaxation: &CutLp, other_work: u64, cutoff: Cost) -> bool {
        self.settings.uses(Technique::Heuristics)
            && self.settings.uses(Technique::LpSupport)
            && other_work / graph.terminals().len() as u64 > self.pause
            && relaxation.is_nearly_feasible()
            && relaxation.saddle_value + 0.5 < cutoff as f64
    }

    /// Solves ever wider neighbourhoods, for as long as that gains and the budget lasts.
    fn run(
        &mut self,
        graph: &Graph,
        relaxation: &CutLp,
        budget: u64,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
        solve: impl Fn(&mut dyn NestedSolver, u64, &Effort),
    ) {
        let (settings, mut left, cutoff) = (
            self.settings.without([Technique::LpSupport]).with_assurance(Assurance::Plain),
            budget,
            held.cutoff(),
        );
        for radius in 0.. {
            let best = held.tree();
            // Presolve needs a graph whose optimum fits.
            if best.cost == TOO_DEAR {
                break;
            }
            let support = neighbourhood(graph, relaxation, &best, radius);
            let mut solver = (self.solver)(&support, Cost::MAX, settings, relaxation.rounds.into());
            solver.start_from(&best.vertices(graph));
            solve(&mut *solver, left, effort);
            let work = solver.work() + SHORTEST_PATHS_WORK_PER_EDGE * graph.edges().len() as u64;
            effort.spend(work);
            let tree = Tree::spanning(graph, &bitmap::reached(&support, &solver.best_edges()));
            tree.into_iter().for_each(|tree| held.offer(tree));
            left = left.saturating_sub(work);
            let has_gained = held.tree().cost < best.cost;
            if left <= 2 * work || radius > 0 && !has_gained || effort.interrupted() {
                break;
            }
        }
        self.pause = if held.cutoff() < cutoff { SUPPORT_FIRST_PAUSE } else { 2 * self.pause };
    }
}

/// The edges of the LP and the tree, and all within `radius` edges of where the two disagree. Further off than
/// that, the vertices that they agree on are terminals.
fn neighbourhood(graph: &Graph, relaxation: &CutLp, best: &Tree, radius: u32) -> Graph {
    let CutLp { digraph, values, .. } = relaxation;
    let inside = best.vertices(graph);
    let is_disputed = |&vertex: &Vertex| {
        !graph.is_terminal(vertex)
            && (relaxation.inflow(vertex) - f64::from(inside[vertex as usize])).abs() > SUPPORT_LEAST_VALUE
    };
    let mut frontier: Vec<Vertex> = digraph.vertices().filter(is_disputed).collect();
    let mut is_free = vec![false; graph.vertex_count()];
    frontier.iter().for_each(|&vertex| is_free[vertex as usize] = true);
    let mut kept: Vec<bool> = values.chunks(2).map(|arcs| arcs[0] + arcs[1] > SUPPORT_LEAST_VALUE).collect();
    best.edges.iter().for_each(|&edge| kept[edge as usize] = true);
    for _ in 0..radius {
        for vertex in std::mem::take(&mut frontier) {
            for &(next, arc) in digraph.links(vertex) {
                kept[arc as usize / 2] = true;
                if !digraph.is_leaf(next) && !std::mem::replace(&mut is_free[next as usize], true) {
                    frontier.push(next);
                }
            }
        }
    }
    let edges = graph.edges().iter().zip(kept).filter_map(|(&edge, kept)| kept.then_some(edge));
    let is_agreed =
        |&vertex: &Vertex| graph.is_terminal(vertex) || inside[vertex as usize] && !is_free[vertex as usize];
    Graph::new(graph.vertex_count(), edges.collect(), digraph.vertices().filter(is_agreed).collect())
}

/// A shortest-path tree in which an edge is the cheaper the more the LP uses it.
fn follow_values(graph: &Graph, relaxation: &CutLp, turn: usize) -> Option<Tree> {
    let CutLp { values, digraph, .. } = relaxation;
    let start = graph.terminals()[turn.wrapping_mul(0x9e37_79b1) % graph.terminals().len()];
    shortest_paths::construct(graph, start, |tail, next| {
        if digraph.is_leaf(tail) {
            return next.cost.saturating_mul(1024);
        }
        let used = values[2 * next.edge as usize] + values[2 * next.edge as usize + 1];
        (digraph.costs[next.edge as usize] as f64 * 1024.0 * (1.01 - used.min(1.0))) as u64
    })
}
