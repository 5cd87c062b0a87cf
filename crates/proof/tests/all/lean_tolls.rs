//! The graph that stands for roots, prizes and groups, against brute force, from where its tolls turn lean to past the limit.

use gridwise_proof::reduce::Piece;
use gridwise_proof::{Cost, Graph, Instance, MAX_COST};
use oracle::{Case, Request};
use rand::{Rng, SeedableRng};

/// With each edge's cost doubled, and `rebate` less for each end that is marked as a leaf.
fn doubled_optimum(graph: &Graph, rebate: Cost) -> Cost {
    let rebate = |end| rebate * Cost::from(graph.is_leaf(end));
    let edges = graph.edges().map(|([a, b], cost)| (a, b, 2 * cost - rebate(a) - rebate(b))).collect();
    let case =
        Case { vertices: graph.vertex_count(), edges, terminals: graph.terminals().collect(), decimals: 0 };
    case.optimum().unwrap_or(Cost::MAX)
}

/// One street, and groups that would join its ends for nothing. That leaves the tolls nothing to spare.
fn bridged(seed: u64) -> Request {
    let random = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
    let vertices = random.random_range(3..5);
    let drops = (2..vertices).flat_map(|group| [(0, group, 0), (1, group, 0)]);
    let edges = drops.chain([(0, 1, random.random_range(1..9))]).collect();
    let [terminals, roots, prized] = [(vertices, 0.6), (2, 0.2), (vertices, 0.5)]
        .map(|(count, odds)| Vec::from_iter((0..count).filter(|_| random.random_bool(odds))));
    let prizes = prized.into_iter().map(|site| (site, random.random_range(1..9))).collect();
    let case = Case { vertices: vertices as usize, edges, terminals, decimals: 0 };
    Request { case, roots, prizes, groups: (2..vertices).collect() }
}

/// Its costs and prizes add up to about `total`.
fn scaled(mut request: Request, total: Cost) -> Request {
    let prizes = request.prizes.iter_mut().map(|prize| &mut prize.1);
    let costs = Vec::from_iter(request.case.edges.iter_mut().map(|edge| &mut edge.2).chain(prizes));
    let factor = total / costs.iter().map(|cost| **cost).sum::<Cost>().max(1);
    costs.into_iter().for_each(|cost| *cost *= factor);
    request
}

/// Where nothing must be served, lean tolls are then as small as the prizes, and a unit decides.
fn with_dear_spur(mut request: Request, cost: Cost) -> Request {
    request.case.edges.push((0, request.case.vertices as u32, cost));
    request.case.vertices += 1;
    request
}

/// Two islands with a hub that hangs, where a second toll would win the poorer one's prizes.
fn islands(seed: u64) -> Request {
    let random = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
    let edges = [0, 2].map(|from| (from, from + 1, random.random_range(0..3))).into();
    let prizes = (0..4).map(|site| (site, random.random_range(1..200))).collect();
    let case = Case { vertices: 4, edges, terminals: vec![], decimals: 0 };
    Request { case, roots: vec![], prizes, groups: vec![] }
}

#[test]
fn the_graph_has_the_optimum_of_the_plans_and_no_optimum_passes_a_leaf() {
    let (mut lean, mut refused) = (0, 0);
    for seed in 0..640 {
        let kind = if seed < 600 { seed as usize / 2 % 2 } else { 2 };
        let mut small = [Request::small, bridged, islands][kind](seed);
        small.case.decimals = 0;
        small.prizes.truncate(6);
        if small.case.vertices > 12 || small.optimum().is_none() {
            continue;
        }
        let mut highest = 0;
        for total in (52..61).flat_map(|power| [(1 << power) - 1, 3 << (power - 1)]) {
            let request = [scaled, with_dear_spur][seed as usize % 2](small.clone(), total);
            let file = Instance::parse(request.stp().as_bytes()).unwrap();
            let (piece, offset) = (Piece::whole(&file), file.parse_cost("0").unwrap_or(MAX_COST));
            if offset == 0 {
                break;
            }
            let (truth, graph) = (MAX_COST.min(offset + request.optimum().unwrap()), piece.graph());
            assert_eq!(MAX_COST.min(doubled_optimum(graph, 0) / 2), truth, "seed {seed}, total {total}");
            if truth == MAX_COST {
                refused += 1;
                continue;
            }
            let leaves = graph.leaves().count() as Cost;
            assert_eq!(doubled_optimum(graph, 1), 2 * truth - leaves, "seed {seed}, total {total}");
            lean += usize::from(offset < highest);
            highest = highest.max(offset);
        }
    }
    assert!(lean > 500 && refused > 200, "{lean} {refused}");
}
