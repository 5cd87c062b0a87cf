//! Growths and mending, on random values.

use super::growth::Growth;
use super::relaxation::MeshLp;
use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::{Edge, Graph, Role};
use crate::lp::digraph::Digraph;
use crate::lp::tests::grid;
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

pub const TOLL: u64 = 1 << 24;

/// A grid with a root in its corner, and sites that have three drops. On odd seeds they have prizes too.
pub fn mesh(side: u32, sites: u32, seed: u64) -> (Case, Graph) {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let (mut edges, sites) = (grid(side, random).edges().to_vec(), side * side..side * side + sites);
    for site in sites.clone() {
        let corner = random.random_range(1..side * side - side - 2);
        let drops = [0, 2, side + 1].map(|step| (corner + step, random.random_range(0..400)));
        let ways = drops.into_iter().chain((seed % 2 == 1).then(|| (0, random.random_range(500..6000))));
        edges.extend(ways.map(|(place, cost)| Edge { ends: [place, site], cost: TOLL + cost }));
    }
    let [root, site] = [[Role::Terminal, Role::Group], [Role::Hub, Role::Prize]][seed as usize % 2];
    let (vertices, terminals) = (sites.end as usize, Vec::from_iter(sites.clone().chain([0])));
    let triples = edges.iter().map(|edge| (edge.ends[0], edge.ends[1], edge.cost)).collect();
    let roles = sites.map(|vertex| (vertex, site)).chain([(0, root)]);
    let graph = Graph::new(vertices, edges, terminals.clone()).with_roles(roles);
    (Case { vertices, edges: triples, terminals, decimals: 0 }, graph)
}

#[test]
fn every_grown_or_mended_cut_parts_its_sink_from_the_root_and_is_violated() {
    let mut counts = [0; 4];
    for seed in 0..40 {
        let ((_, graph), random) = (mesh(20, 25, seed), &mut Pcg64Mcg::seed_from_u64(seed));
        let (mut digraph, effort) = (
            Digraph::new(&graph, 0).with_leaves(&graph),
            &mut Effort::new(u64::MAX, &|| false).on_threads(1),
        );
        let mut own = MeshLp::new(&digraph, true, (&[], 0), &vec![0.0; digraph.alive.len()], effort);
        own.growths.push(Growth::default());
        for (generation, count) in counts.iter_mut().enumerate() {
            digraph.alive.iter_mut().for_each(|is_alive| *is_alive &= random.random_bool(0.95));
            digraph.compact();
            own.keep_up_with(&digraph, true, effort);
            let values = Vec::from_iter(digraph.alive.iter().map(|_| 0.7 * random.random::<f64>().powi(8)));
            own.values = own.mesh.arcs.iter().map(|&arc| values[arc as usize] as f32).collect();
            own.widths.measure(&own.mesh, |slot| own.values[slot], effort);
            let mut cuts = Vec::from_iter(own.mend(0.99, random, effort).into_iter().flatten());
            for &sink in own.mesh.sinks.iter().filter(|_| generation == 0) {
                own.growths[0].narrow_cuts((&own.mesh, &own.widths), sink, 0.99, &mut cuts);
            }
            for cut in &mut cuts {
                let (row, mut lengths) = (cut.row(&own.mesh), vec![0; values.len()]);
                row.arcs().iter().for_each(|&arc| lengths[arc as usize] += 1);
                let crossings = digraph.distances(&[row.sink().unwrap()], Direction::Against, &lengths, 0)[0];
                assert!(
                    crossings > 0 && !lengths.contains(&2) && row.slack(&values) < 0.0,
                    "seed {seed}: {row:?}"
                );
                (cut.dual, *count) = (1.0, *count + 1);
            }
            own.tiles.iter_mut().for_each(|tile| tile.cuts.clear());
            own.add_cuts(vec![cuts]);
        }
    }
    assert!(counts.iter().all(|&count| count > 50), "{counts:?}");
}
