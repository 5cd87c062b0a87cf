//! Dual ascent on the directed-cut relaxation (Wong 1984), with the lazy choice of the smallest cut of
//! Pajor, Uchoa and Werneck (2018).

use super::arc;
use super::ascent::Ascent;
pub use super::ascent::Dual;
use super::sites::{self, Sites};
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{EdgeId, Graph, Vertex};
use crate::heuristic::{self, Tree, shortest_paths};
use crate::hub::Hub;
use crate::share::workers_for;
use crate::tuning::ASCENT_ROOTS_TRIED;
use search::Cost;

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
        let mut ascent = Ascent::new(&ways, root, costs, notes);
        let (sites, tolls) =
            Sites::new(graph, &ways, hub, &mut ascent.dual.reduced, &mut ascent.raises, stop);
        (ascent.sites, ascent.dual.bound, ascent.budget) = (Some(sites), tolls, budget);
        // It fails if it needs an arc that it has left out.
        if let Some(dual) = ascent.run(stop, notes) {
            return Some(dual);
        }
    }
    plain_ascent(costs, graph, root, stop, notes)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Edge;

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

    /// Nearly every house must give all of its prize.
    #[test]
    fn a_town_that_only_just_pays_for_its_trunk_is_not_grown_again_for_each_house() {
        use crate::graph::Role;
        let [small, large] = [500, 4_000].map(|houses: u32| {
            let (toll, trunk, sites) = (1 << 30, 8 * Cost::from(houses), houses + 2..2 * houses + 2);
            let line = |to| Edge { ends: [to - 1, to], cost: if to == 2 { trunk } else { 1 } };
            let ways = |site| {
                [(site - houses, 0), (0, 10)].map(|(at, cost)| Edge { ends: [site, at], cost: toll + cost })
            };
            let edges = (1..houses + 2).map(line).chain(sites.clone().flat_map(ways)).collect();
            let graph = Graph::new(sites.end as usize, edges, sites.clone().chain([0]).collect())
                .with_roles(sites.map(|site| (site, Role::Prize)).chain([(0, Role::Hub)]));
            let dual = dual_ascent(&graph, 0, &|| false).unwrap();
            assert_eq!(dual.bound, Cost::from(houses) * (toll + 1) + trunk);
            dual.work / u64::from(houses)
        });
        assert!(large < 2 * small, "{small}, then {large}");
    }
}
