//! The edges that the LP uses nearly always hold an optimum, and presolve finds it far more easily there than in the
//! whole graph (as in Danna, Rothberg and Le Pape 2005).

use super::{Heuristic, Incumbent, Input};
use crate::effort::Effort;
use crate::graph::{Graph, TOO_DEAR, Vertex};
use crate::heuristic::Tree;
use crate::lp::CutLp;
use crate::nested::NewSolver;
use crate::tuning::{SUPPORT_FIRST_PAUSE, SUPPORT_LEAST_VALUE, SUPPORT_SHARE, WORK_PER_VISIT};
use crate::{Assurance, Settings, Technique, bitmap};
use search::Cost;

#[derive(Clone, Copy)]
pub(super) struct Support {
    settings: Settings,
    solver: NewSolver,
    pause: u64,
}

impl Support {
    pub fn new(settings: Settings, solver: NewSolver) -> Self {
        Self { settings, solver, pause: SUPPORT_FIRST_PAUSE }
    }
}

impl Heuristic for Support {
    fn is_due(&self, Input { graph, relaxation, earned, .. }: Input, cutoff: Cost) -> bool {
        self.settings.uses(Technique::Heuristics)
            && self.settings.uses(Technique::LpSupport)
            && earned / graph.terminals().len() as u64 > self.pause
            && relaxation.is_nearly_feasible()
            && relaxation.saddle_value + 0.5 < cutoff as f64
    }

    /// Solves ever wider neighbourhoods, for as long as that gains and the budget lasts.
    fn run(
        &mut self,
        Input { graph, relaxation, earned, stop }: Input,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        let settings = self.settings.without([Technique::LpSupport]).with_assurance(Assurance::Plain);
        let (mut left, cutoff) =
            (if stop.is_some() { earned } else { (SUPPORT_SHARE * earned as f64) as u64 }, held.cutoff());
        for radius in 0.. {
            let best = held.tree();
            // Presolve needs a graph whose optimum fits.
            if best.cost == TOO_DEAR {
                break;
            }
            let support = neighbourhood(graph, relaxation, &best, radius);
            let mut solver = (self.solver)(&support, Cost::MAX, settings, relaxation.rounds.into());
            solver.start_from(&best.vertices(graph));
            match stop {
                Some(stop) => solver.run_in_pool(left, stop),
                None => solver.run(left, &|| effort.interrupted()),
            }
            let work = solver.work() + WORK_PER_VISIT * graph.edges().len() as u64;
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
    graph.restricted(edges.collect(), digraph.vertices().filter(is_agreed).collect())
}
