//! No case may rule out a part of an optimal tree.
//!
//! Blind steps seldom have all their cases right. So this takes one case by itself, about edges that brute force
//! has found in an optimum, and tries hard to have it accepted.

use gridwise_proof::Graph;
use gridwise_proof::format::{Case, Cases, Ends, Ground, Layer, Step, Walk};
use gridwise_proof::reduce::Piece;
use gridwise_proof::{Cost, Vertex};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;

/// Most terminals have one edge that is cheaper than their others, which is what earns a profit.
fn tiny_graph(random: &mut Random) -> Graph {
    let (streets, count) = (random.random_range(4..8u32), random.random_range(2..5));
    let mut edges = Vec::new();
    for index in 1..random.random_range(streets + 1..2 * streets + 1) {
        let from = if index < streets { index } else { random.random_range(1..streets) };
        edges.push(([from, random.random_range(0..from)], random.random_range(1..8)));
    }
    for terminal in streets..streets + count {
        edges.push(([terminal, random.random_range(0..streets)], random.random_range(1..6)));
        for _ in 0..random.random_range(1..3) {
            edges.push(([terminal, random.random_range(0..streets + count)], random.random_range(4..12)));
        }
    }
    Graph::simplified((streets + count) as usize, edges.into_iter(), streets..streets + count)
}

/// Prim's algorithm on each set of vertices.
fn optimal_tree(graph: &Graph) -> (Cost, Vec<Ends>) {
    let terminals: u32 = graph.terminals().map(|terminal| 1 << terminal).sum();
    let arcs: Vec<_> = graph.edges().flat_map(|([a, b], cost)| [(cost, [a, b]), (cost, [b, a])]).collect();
    let span = |set: u32| {
        let (mut reached, mut total, mut tree) = (1 << set.trailing_zeros(), 0, Vec::new());
        while reached != set {
            let leaves = |&&(_, [a, b]): &&(Cost, Ends)| reached >> a & (set & !reached) >> b & 1 == 1;
            let &(cost, edge) = arcs.iter().filter(leaves).min()?;
            (reached, total) = (reached | 1 << edge[1], total + cost);
            tree.push(edge);
        }
        Some((total, tree))
    };
    (0..1 << graph.vertex_count()).filter(|set| set & terminals == terminals).filter_map(span).min().unwrap()
}

/// Each edge leads on from an earlier one.
fn subtree(tree: &[Ends], random: &mut Random) -> Vec<Ends> {
    let mut edges = vec![*tree.choose(random).unwrap()];
    for _ in 0..*[0, 0, 1, 2, 3, 8].choose(random).unwrap() {
        let has = |vertex: &Vertex| edges.as_flattened().contains(vertex);
        let arcs = tree.iter().flat_map(|&[a, b]| [[a, b], [b, a]]);
        edges.extend(arcs.filter(|[a, b]| has(a) && !has(b)).choose(random));
    }
    edges
}

/// It goes on until it meets one of `ends`, and mostly to new vertices.
fn walk(graph: &Graph, ends: &[Vertex], random: &mut Random) -> Vec<Vertex> {
    let mut walk = vec![*ends.choose(random).unwrap()];
    while walk.len() < 8 && (walk.len() < 2 || !ends.contains(&walk[walk.len() - 1])) {
        let (last, may_return) = (walk[walk.len() - 1], random.random_ratio(1, 5));
        let neighbours = graph.links(last).iter().map(|&(next, _)| next);
        let next = neighbours.filter(|next| may_return || !walk.contains(next)).choose(random);
        let hop = graph.terminals().choose(random).unwrap();
        walk.push(next.filter(|_| !graph.is_terminal(last) || random.random_ratio(3, 4)).unwrap_or(hop));
    }
    walk
}

/// Like a dual ascent that raises each sink in one go: its potential falls with the distance in what is left.
fn layers(graph: &Graph, root: Vertex, random: &mut Random) -> Vec<Layer> {
    let mut arcs: Vec<_> = graph.edges().flat_map(|([a, b], cost)| [(a, b, cost), (b, a, cost)]).collect();
    let mut sinks: Vec<_> = graph.terminals().filter(|&sink| sink != root).collect();
    sinks.shuffle(random);
    let layer = |sink: Vertex| {
        let mut distances = vec![1000; graph.vertex_count()];
        distances[sink as usize] = 0;
        for &(tail, head, left) in arcs.iter().cycle().take(arcs.len() * distances.len()) {
            distances[tail as usize] = distances[tail as usize].min(distances[head as usize] + left);
        }
        let potential = |vertex: Vertex| distances[root as usize].saturating_sub(distances[vertex as usize]);
        arcs.iter_mut()
            .for_each(|(tail, head, left)| *left -= potential(*head).saturating_sub(potential(*tail)));
        let vertices: Vec<_> = (0..distances.len() as Vertex).collect();
        Layer { sink, levels: vertices.iter().map(|&vertex| (potential(vertex), 1)).collect(), vertices }
    };
    sinks.into_iter().map(layer).collect()
}

/// A piece with profits and reduced costs, in which some vertices have since been bypassed, and the graph before that.
fn prepared(random: &mut Random) -> (Piece, Graph) {
    let graph = tiny_graph(random);
    let (mut piece, terminals) = (Piece::first(graph.clone()), graph.terminals().collect::<Vec<_>>());
    let (cap, root) = (optimal_tree(&graph).0 + 1, *terminals.choose(random).unwrap());
    assert!(piece.apply(Step::Survey).is_ok());
    assert!(piece.apply(Step::Price { cap, root, layers: layers(&graph, root, random) }).is_ok());
    let mut shortcuts = Vec::new();
    for _ in 0..6 {
        shortcuts.push(walk(&graph, &terminals, random));
        if piece.clone().apply(Step::Profits(shortcuts.clone())).is_err() {
            shortcuts.pop();
        }
    }
    assert!(piece.apply(Step::Profits(shortcuts)).is_ok());
    for vertex in (0..graph.vertex_count() as Vertex).filter(|_| random.random_ratio(1, 3)) {
        if let [(a, _), (b, _)] = *piece.graph().links(vertex) {
            let _ = piece.apply(Step::Bypass {
                vertex,
                pairs: vec![[a.min(b), a.max(b)]],
                cases: Cases::passes(),
            });
        }
    }
    (piece, graph)
}

/// Whether the checker gets past the case in which the tree has all the edges.
fn rules_out(piece: &mut Piece, edges: &[Ends], walks: &[Walk], case: Case) -> bool {
    let mends = (0..walks.len() as u32).map(Case::Mend);
    let list = edges.iter().copied().map(Case::Split).chain(mends).chain([case]).collect();
    let vertex = piece.graph().vertex_count() as Vertex;
    let step = Step::Bypass { vertex, pairs: Vec::new(), cases: Cases { walks: walks.to_vec(), list } };
    piece.apply(step).is_err_and(|why| why.0.ends_with("a case is missing"))
}

/// How many cases passed: by reduced costs, by plain walks, and only thanks to profits.
fn attack(piece: &mut Piece, surveyed: &Graph, tree: &[Ends], random: &mut Random) -> [u32; 3] {
    let mut passed = [0; 3];
    for _ in 0..10 {
        let edges = subtree(tree, random);
        passed[0] += u32::from(rules_out(piece, &edges, &[], Case::Dear));
        for _ in 0..20 {
            let draw = |_| Walk {
                ground: Ground::Profitable,
                vertices: walk(surveyed, edges.as_flattened(), random),
            };
            let mut walks: Vec<_> = (0..3).map(draw).collect();
            walks.truncate(random.random_range(1..=edges.len()));
            let removed = (0..edges.len()).choose_multiple(random, walks.len() + 1);
            let removed =
                removed[random.random_range(0..2).min(removed.len() - 1)..].iter().map(|index| 1 << index);
            let case = Case::Exchange(removed.sum());
            let with_profits = rules_out(piece, &edges, &walks, case);
            walks.iter_mut().for_each(|walk| walk.ground = Ground::Surveyed);
            let without = rules_out(piece, &edges, &walks, case);
            passed[1] += u32::from(without);
            passed[2] += u32::from(with_profits && !without);
        }
    }
    passed
}

#[test]
fn no_case_rules_out_a_part_of_an_optimal_tree() {
    let mut elsewhere = [0; 3];
    for seed in 0..10_000 {
        let random = &mut Random::seed_from_u64(seed);
        let (mut piece, surveyed) = prepared(random);
        let (_, tree) = optimal_tree(piece.graph());
        assert_eq!(
            attack(&mut piece, &surveyed, &tree, random),
            [0; 3],
            "seed {seed}: {tree:?} in {surveyed:?}"
        );
        if seed % 8 == 0 {
            let others: Vec<_> = piece.graph().edges().map(|(ends, _)| ends).collect();
            let passed = attack(&mut piece, &surveyed, &others, random);
            elsewhere.iter_mut().zip(passed).for_each(|(sum, passed)| *sum += passed);
        }
    }
    assert!(
        elsewhere.iter().all(|&count| count > 100),
        "other subtrees were hardly ever ruled out: {elsewhere:?}"
    );
}

/// The attack above does not notice if this condition is dropped.
#[test]
fn only_one_walk_may_both_earn_and_reach_a_terminal() {
    for (second, holds) in [(Ground::Surveyed, true), (Ground::Profitable, false)] {
        let edges = [([0, 1], 10), ([0, 2], 10), ([0, 3], 10), ([1, 2], 1), ([2, 3], 1)];
        let mut piece = Piece::first(Graph::simplified(4, edges.into_iter(), 1..4));
        [Step::Survey, Step::Profits(Vec::new())].into_iter().for_each(|step| _ = piece.apply(step).unwrap());
        let walks =
            [(Ground::Profitable, vec![1, 2]), (second, vec![2, 3]), (Ground::Present, vec![1, 2, 3])];
        let walks = walks.map(|(ground, vertices)| Walk { ground, vertices }).to_vec();
        let list = [
            &[Case::Split([0, 2]), Case::Split([0, 3]), Case::Mend(0), Case::Mend(1), Case::Exchange(7)][..],
            &[Case::Mend(0), Case::Exchange(3)],
            &[Case::Split([0, 3]), Case::Mend(2), Case::Exchange(3), Case::Exchange(1)],
        ];
        let step = Step::Delete { edge: [0, 1], cases: Cases { walks, list: list.concat() } };
        assert_eq!(piece.apply(step).is_ok(), holds);
    }
}
