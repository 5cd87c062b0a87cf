//! The search below the root, its bounds and its heuristics, against brute force.

use gridwise_steiner::bound::{dual_ascent::dual_ascent, reduced_cost::Detours};
use gridwise_steiner::branch::Part;
use gridwise_steiner::graph::{Edge, Graph};
use gridwise_steiner::heuristic::{self, Tree};
use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use oracle::Case;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Code, Context, Cost, Cursor, Decision, Expansion, Problem, Solution, local};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

fn case(seed: u64) -> (Graph, Cost) {
    let case = if seed.is_multiple_of(3) { Case::sparse(seed) } else { Case::tied(seed) };
    let edge = |&(from, to, cost): &(_, _, _)| Edge { ends: [from, to], cost };
    let graph = Graph::new(case.vertices, case.edges.iter().map(edge).collect(), case.terminals.clone());
    (graph, case.optimum().unwrap())
}

/// One machine's view: it hears of no other's solutions.
struct Machine {
    part: Arc<Part>,
    best: Arc<Solution>,
    highest_bound: Cost,
    /// It asks for a stop once it has been polled this often.
    polls_left: Cell<u64>,
}

impl Machine {
    fn new(part: &Arc<Part>) -> Self {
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
    let part = Arc::new(Part::new(graph, Vec::new(), &settings));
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
fn each_bound() -> [Settings; 4] {
    use Technique::{CutLp, FlowBound, StarBound};
    [&[StarBound][..], &[StarBound, CutLp], &[CutLp, FlowBound], &[StarBound, CutLp, FlowBound]]
        .map(|off| Settings::default().without(off.iter().copied()))
}

#[test]
fn machines_that_share_a_search_find_the_optimum_with_any_techniques() {
    for seed in 0..3000 {
        let (graph, optimum) = case(seed);
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut settings = each_bound()[random.random_range(0..4)];
        settings = settings.without(random.random_bool(0.8).then_some(Technique::Heuristics));
        if graph.vertex_count() <= 16 {
            settings = settings.without(Technique::ALL.iter().copied().filter(|_| random.random_bool(0.2)));
        }
        assert_eq!(shared_optimum(graph, settings, &mut random), optimum, "seed {seed}");
    }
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
        let settings = each_bound()[random.random_range(1..4)].without([Technique::Heuristics]);
        let part = Arc::new(Part::new(graph, Vec::new(), &settings));
        let mut cursor = part.clone().cursor();
        for tree in optima.choose_multiple(&mut random, 4) {
            // Any code at all, which may well contradict itself, and a search that may be cut short.
            let stray = |_| Decision::new(random.random_range(0..vertices + 1), random.random());
            cursor.jump(&(0..3).map(stray).collect::<Code>());
            cursor.expand(&mut Machine { polls_left: (seed % 7).into(), ..Machine::new(&part) }).unwrap();

            let towards = |vertex: u32| Decision::new(vertex, tree[vertex as usize]);
            cursor.jump(&(0..vertices).filter(|_| random.random_bool(0.2)).map(towards).collect::<Code>());
            let mut machine = Machine::new(&part);
            while let Expansion::Split(decision) = cursor.expand(&mut machine).unwrap() {
                cursor.descend(towards(decision.variable()));
            }
            assert_eq!(machine.best.cost, optimum, "seed {seed}");
            assert!(machine.highest_bound <= optimum, "seed {seed}");
        }
    }
}

/// Too large for brute force, and with a real gap: terminals must be covered, at nearly equal costs.
fn covering_graph(random: &mut Pcg64Mcg) -> Graph {
    let costs = [(1, 1, 18), (3, 2, 20), (100, 10, 20), (1 << 45, 1 << 41, 20), (1 << 45, 3, 8)];
    // No float tells the last kind of costs apart, so that search is close to an enumeration.
    let (unit, spread, others) = *costs.choose(random).unwrap();
    let terminals = random.random_range(others..2 * others);
    let is_quasi_bipartite = random.random_bool(0.5);
    let terminal_range = others..others + terminals;
    let mut ends = BTreeSet::new();
    for terminal in terminal_range.clone() {
        // The first two keep the graph connected.
        let chosen = (0..others).choose_multiple(random, 2);
        ends.extend(
            [terminal % others, (terminal + 1) % others]
                .iter()
                .chain(&chosen)
                .map(|&other| [other, terminal]),
        );
    }
    for _ in 0..random.random_range(0..20) {
        let mut pair =
            if is_quasi_bipartite { terminal_range.clone() } else { 0..others }.choose_multiple(random, 2);
        pair.sort_unstable();
        ends.insert([pair[0], pair[1]]);
    }
    // Some terminals may lie far outside, like towns around a city.
    let first_remote =
        others + if unit < 1000 { random.random_range(terminals / 2..2 * terminals) } else { terminals };
    let edge = |ends: [u32; 2]| {
        let distance = if ends[1] >= first_remote { 1000 } else { 1 };
        Edge { ends, cost: distance * unit + random.random_range(0..distance * spread) }
    };
    let edges = ends.into_iter().map(edge).collect();
    Graph::new((others + terminals) as usize, edges, (others..others + terminals).collect())
}

fn verifies(graph: &Graph, settings: Settings) {
    let edges = graph.edges().iter().map(|edge| (edge.ends[0], edge.ends[1], edge.cost)).collect();
    let case =
        Case { vertices: graph.vertex_count(), edges, terminals: graph.terminals().to_vec(), decimals: 0 };
    let settings = settings.without([Technique::Presolve]).with_assurance(Assurance::Verify);
    let instance = Instance::parse(case.stp().as_bytes(), settings).unwrap();
    local::solve(&instance, &local::Options::default(), |_| true).unwrap();
}

#[test]
fn the_bounds_agree_on_larger_graphs_with_any_size_of_costs() {
    for seed in 0..120 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let graph = covering_graph(&mut random);
        let off = random.random_bool(0.5).then_some(Technique::Heuristics);
        // The checker follows every node of a verified run.
        if seed % 2 == 0 {
            verifies(&graph, each_bound()[1 + seed as usize / 2 % 2].without(off));
        }
        let optima =
            each_bound().map(|settings| shared_optimum(graph.clone(), settings.without(off), &mut random));
        assert!(optima.iter().all(|&optimum| optimum == optima[0]), "seed {seed}: {optima:?}");
    }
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
