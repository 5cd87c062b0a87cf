//! The search below the root, its bounds and its heuristics, against brute force.

use crate::common;
use gridwise_steiner::bare_search;
use gridwise_steiner::bound::{dual_ascent::dual_ascent, reduced_cost::Detours};
use gridwise_steiner::branch::SharedSearch;
use gridwise_steiner::graph::{Edge, Graph};
use gridwise_steiner::heuristic::{self, Tree};
use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use oracle::Case;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Code, Context, Cost, Cursor, Decision, Expansion, Problem, Solution, Step, Walk};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

fn case(seed: u64) -> (Graph, Cost) {
    let case = if seed.is_multiple_of(3) { Case::sparse(seed) } else { Case::tied(seed) };
    (graph_of(&case), case.optimum().unwrap())
}

fn graph_of(case: &Case) -> Graph {
    let edge = |&(from, to, cost): &(_, _, _)| Edge { ends: [from, to], cost };
    Graph::new(case.vertices, case.edges.iter().map(edge).collect(), case.terminals.clone())
}

/// One machine's view: it hears of no other's solutions.
struct Machine {
    part: Arc<SharedSearch>,
    best: Arc<Solution>,
    highest_bound: Cost,
    /// It asks for a stop once it has been polled this often.
    polls_left: Cell<u64>,
}

impl Machine {
    fn new(part: &Arc<SharedSearch>) -> Self {
        Self {
            part: part.clone(),
            best: part.first_solution().into(),
            highest_bound: 0,
            polls_left: u64::MAX.into(),
        }
    }
}

impl Context for Machine {
    fn cutoff(&self) -> Cost {
        self.best.cost
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(self.best.clone())
    }

    fn offer(&mut self, solution: Solution) {
        assert_eq!(self.part.cost_of(&solution.bytes), Some(solution.cost));
        if solution.cost < self.best.cost {
            self.best = Arc::new(solution);
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.highest_bound = self.highest_bound.max(bound.min(self.best.cost));
    }

    fn interrupted(&self) -> bool {
        self.polls_left.replace(self.polls_left.get().saturating_sub(1)) == 0
    }
}

/// Searches below the cursor, but leaves a random share of the children in `given` for other machines.
fn search(
    cursor: &mut dyn Cursor,
    code: &mut Code,
    machine: &mut Machine,
    given: &mut Vec<Code>,
    random: &mut Pcg64Mcg,
) {
    let Expansion::Split(decision) = cursor.expand(machine).unwrap() else { return };
    assert!(code.iter().all(|earlier| earlier.variable() != decision.variable()));
    for child in [decision, decision.complement()] {
        code.push(child);
        if random.random_bool(0.3) {
            given.push(code.clone());
        } else {
            cursor.descend(child);
            search(cursor, code, machine, given, random);
            cursor.ascend();
        }
        code.pop();
    }
}

/// The best cost that three machines find between them. None hears of the others' solutions.
fn shared_optimum(graph: Graph, settings: Settings, random: &mut Pcg64Mcg) -> Cost {
    let part = Arc::new(bare_search(graph, settings));
    let machine = |_| (part.clone().cursor(), Machine::new(&part));
    let mut machines: Vec<_> = (0..3).map(machine).collect();
    let mut open = vec![Code::new()];
    while !open.is_empty() {
        let mut code = open.swap_remove(random.random_range(0..open.len()));
        let (cursor, machine) = &mut machines[random.random_range(0..3)];
        cursor.jump(&code);
        search(&mut **cursor, &mut code, machine, &mut open, random);
    }
    machines.iter().map(|(_, machine)| machine.best.cost).min().unwrap()
}

/// Settings under which each bound in turn is the one that is used.
fn each_bound() -> [Settings; 6] {
    use Technique::{CoverBound, CutLp, FlowBound, ParentBound, StarBound};
    let bounds = [CutLp, FlowBound, ParentBound, StarBound, CoverBound];
    let only = |kept| Settings::default().without(bounds.into_iter().filter(|&bound| Some(bound) != kept));
    let [cuts, flow, stars, cover, none] =
        [Some(CutLp), Some(FlowBound), Some(StarBound), Some(CoverBound), None].map(only);
    // This one gives way to the flow bound where cycles matter.
    [cuts, flow, stars, cover, none, Settings::default().without([CutLp, StarBound, CoverBound])]
}

#[test]
fn machines_that_share_a_search_find_the_optimum_with_any_techniques() {
    for seed in 0..3000 {
        let (graph, optimum) = case(seed);
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut settings = each_bound()[random.random_range(0..6)];
        settings = settings.without(random.random_bool(0.8).then_some(Technique::Heuristics));
        if graph.vertex_count() <= 16 {
            settings = settings.without(Technique::ALL.iter().copied().filter(|_| random.random_bool(0.2)));
        }
        assert_eq!(shared_optimum(graph, settings, &mut random), optimum, "seed {seed}");
    }
}

/// Walks the whole tree, and now and then leaves a subtree to a later walk. Returns the optimum and the nodes.
fn walked_optimum(graph: Graph, settings: Settings, random: &mut Pcg64Mcg) -> (Cost, u64) {
    let part = Arc::new(bare_search(graph, settings));
    let (mut cursor, mut machine) = (part.clone().cursor(), Machine::new(&part));
    let (mut open, mut nodes) = (vec![Code::new()], 0);
    while let Some(code) = open.pop() {
        let mut walk = Walk::new(code);
        while walk.step(&mut *cursor, &mut machine).unwrap() == Step::Expanded {
            nodes += 1;
            open.extend(random.random_ratio(1, 3000).then(|| walk.give_away()).flatten());
        }
    }
    (machine.best.cost, nodes)
}

/// The vertex sets of all optimal trees of a small graph.
fn optima(graph: &Graph, optimum: Cost) -> Vec<Vec<bool>> {
    let others: Vec<_> =
        (0..graph.vertex_count()).filter(|&vertex| !graph.is_terminal(vertex as u32)).collect();
    let trees = (0..1u32 << others.len()).filter_map(|left_out| {
        let mut chosen = vec![true; graph.vertex_count()];
        (0..).zip(&others).for_each(|(bit, &vertex)| chosen[vertex] = left_out >> bit & 1 == 0);
        Tree::spanning(graph, &chosen).filter(|tree| tree.cost == optimum)
    });
    trees.map(|tree| tree.vertices(graph)).collect::<BTreeSet<_>>().into_iter().collect()
}

/// Runs are merged, so no run may lose any optimum unless it holds one as good, wherever its cursor has been.
#[test]
fn every_optimum_survives_on_its_own_path() {
    for seed in (0..3000).filter(|seed| seed % 3 != 0) {
        let (graph, optimum) = case(seed);
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let (vertices, optima) = (graph.vertex_count() as u32, optima(&graph, optimum));
        let settings = each_bound()[random.random_range(1..6)].without([Technique::Heuristics]);
        let part = Arc::new(bare_search(graph, settings));
        let mut cursor = part.clone().cursor();
        for tree in optima.choose_multiple(&mut random, 4) {
            // Any code at all, which may well contradict itself, and a search that may be cut short.
            let stray = |_| Decision::new(random.random_range(0..2 * vertices + 1), random.random());
            cursor.jump(&(0..3).map(stray).collect::<Code>());
            cursor.expand(&mut Machine { polls_left: (seed % 7).into(), ..Machine::new(&part) }).unwrap();

            // The variables after the vertices ask for so many edges or more.
            let edges = tree.iter().filter(|&&inside| inside).count() as u32 - 1;
            let holds = |variable: u32| {
                tree.get(variable as usize).copied().unwrap_or_else(|| edges >= variable - vertices)
            };
            let towards = |variable| Decision::new(variable, holds(variable));
            cursor
                .jump(&(0..2 * vertices).filter(|_| random.random_bool(0.2)).map(towards).collect::<Code>());
            let mut machine = Machine::new(&part);
            while let Expansion::Split(decision) = cursor.expand(&mut machine).unwrap() {
                cursor.descend(towards(decision.variable()));
            }
            assert_eq!(machine.best.cost, optimum, "seed {seed}");
            assert!(machine.highest_bound <= optimum, "seed {seed}");
        }
    }
}

fn verifies(case: &Case, settings: Settings) {
    let settings = settings.without([Technique::Presolve]).with_assurance(Assurance::Verify);
    let instance = Arc::new(Instance::parse(case.stp().as_bytes(), settings).unwrap());
    local::solve(instance.clone(), &local::Options::default()).unwrap();
}

#[test]
fn the_bounds_agree_on_larger_graphs_with_any_size_of_costs() {
    for seed in 0..120 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let case = common::priced_cover(&mut random);
        let graph = graph_of(&case);
        let off = random.random_bool(0.5).then_some(Technique::Heuristics);
        // The checker follows every node of a verified run.
        if seed % 2 == 0 {
            verifies(&case, each_bound()[1 + seed as usize / 2 % 3].without(off));
        }
        let optima =
            each_bound().map(|settings| shared_optimum(graph.clone(), settings.without(off), &mut random));
        assert!(optima.iter().all(|&optimum| optimum == optima[0]), "seed {seed}: {optima:?}");
    }
}

/// Most pairs are joined, and an edge costs more for each terminal that it has.
fn dense(random: &mut Pcg64Mcg) -> Case {
    let (vertices, density) = (random.random_range(20..48), random.random_range(0.3..1.0));
    let terminals = vertices / random.random_range(2..4);
    let (base, spread) = *[(2, 2), (100, 30), (100, 300), (1 << 52, 1 << 50)].choose(random).unwrap();
    let edge = |(from, to): (u32, u32)| {
        let cost = base * (1 + u64::from(from < terminals) + u64::from(to < terminals));
        (from + 1 == to || random.random_bool(density))
            .then(|| (from, to, cost + random.random_range(0..spread)))
    };
    let edges = (0..vertices).flat_map(|to| (0..to).map(move |from| (from, to))).filter_map(edge).collect();
    Case { vertices: vertices as usize, edges, terminals: (0..terminals).collect(), decimals: 0 }
}

#[test]
fn the_bound_by_parents_agrees_with_the_flow_bound_on_dense_graphs_and_is_verified() {
    let [_, flow, .., parents] = each_bound();
    let mut differences = 0;
    for seed in 0..60 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let (case, off) = (dense(&mut random), [Technique::Heuristics]);
        verifies(&case, parents.without(off));
        let graph = graph_of(&case);
        let [first, second] =
            [flow, parents].map(|bound| walked_optimum(graph.clone(), bound.without(off), &mut random));
        assert_eq!(first.0, second.0, "seed {seed}");
        assert_eq!(shared_optimum(graph, parents.without(off), &mut random), first.0, "seed {seed}");
        differences += usize::from(first.1 != second.1);
    }
    assert!(differences > 15, "the bound ran on only {differences}");
}

#[test]
fn dual_ascent_bounds_every_tree_through_every_edge() {
    for seed in 0..1000 {
        let (graph, optimum) = case(seed);
        let tree = heuristic::random_start(&graph, seed, &|| false).unwrap();
        for &root in graph.terminals() {
            let dual = dual_ascent(&graph, root, &|| false).unwrap();
            assert!(dual.bound <= optimum, "seed {seed}");
            let detours = Detours::new(&graph, &dual, Cost::MAX);
            assert!(tree.edges.iter().all(|&edge| detours.through_edge(edge) <= tree.cost), "seed {seed}");
        }
    }
}

#[test]
fn local_search_ends_where_no_single_vertex_helps() {
    for seed in 0..2000 {
        let (graph, optimum) = case(seed);
        let start = Tree::spanning(&graph, &vec![true; graph.vertex_count()]).unwrap();
        let tree = heuristic::local_search(&graph, start.clone(), &|| false);
        assert!((optimum..=start.cost).contains(&tree.cost), "seed {seed}");
        let edges = tree.edges.iter().map(|&edge| graph.edges()[edge as usize]).collect();
        let links = Graph::new(graph.vertex_count(), edges, Vec::new());
        let is_crucial = |vertex| graph.is_terminal(vertex) || links.neighbours(vertex).len() > 2;
        for vertex in (0..graph.vertex_count() as u32).filter(|&vertex| !graph.is_terminal(vertex)) {
            // Elimination takes a vertex's key paths with it, so it is exact only if they are single edges.
            if links.neighbours(vertex).iter().all(|next| is_crucial(next.vertex)) {
                let mut chosen = tree.vertices(&graph);
                chosen[vertex as usize] ^= true;
                let all = (0..graph.vertex_count() as u32).filter(|&other| chosen[other as usize]).collect();
                let spanned = Tree::spanning(&Graph::new(chosen.len(), graph.edges().to_vec(), all), &chosen);
                assert!(spanned.is_none_or(|other| other.cost >= tree.cost), "seed {seed}");
            }
        }
    }
}
