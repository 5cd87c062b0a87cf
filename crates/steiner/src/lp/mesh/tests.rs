//! Growths and mending, on random values.

use super::graph::Mesh;
use super::growth::{Growth, Widths};
use super::mending::Mender;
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
fn grown_cuts_are_violated_and_mending_finds_violated_ones_and_all_part_their_sinks_from_the_root() {
    let mut counts = [0; 4];
    for seed in 0..40 {
        let ((_, graph), random) = (mesh(20, 25, seed), &mut Pcg64Mcg::seed_from_u64(seed));
        let (digraph, effort) = (
            Digraph::new(&graph, 0).with_leaves(&graph),
            &mut Effort::new(u64::MAX, &|| false).on_threads(1),
        );
        let (mesh, mut growth, mut widths, mut cuts) =
            (Mesh::new(&digraph), Growth::default(), Widths::default(), vec![]);
        for (generation, count) in counts.iter_mut().enumerate() {
            let mut value =
                |slot| if mesh.is_alive(slot) { 0.7 * random.random::<f32>().powi(8) } else { 0.0 };
            let values = Vec::from_iter((0..mesh.ways.len()).map(&mut value));
            widths.measure(&mesh, |slot| values[slot], effort);
            if generation == 0 {
                mesh.sinks
                    .iter()
                    .for_each(|&sink| growth.narrow_cuts((&mesh, &widths), sink, 0.99, &mut cuts));
                assert!(cuts.iter().all(|cut| cut.value(&values) < 1.0), "seed {seed}");
            } else {
                let mut mender = Mender::new(&mesh, &widths, &mut growth);
                cuts = cuts.iter().map(|cut| mender.mend(cut, &values)).collect();
            }
            for row in cuts.iter().map(|cut| cut.row(&mesh)) {
                let mut lengths = vec![0; digraph.alive.len()];
                row.arcs().iter().for_each(|&arc| lengths[arc as usize] += 1);
                let crossings = digraph.distances(&[row.sink().unwrap()], Direction::Against, &lengths, 0)[0];
                assert!(crossings > 0 && !lengths.contains(&2), "seed {seed}: {row:?}");
            }
            cuts.retain(|cut| cut.value(&values) < 0.99);
            *count += cuts.len();
        }
    }
    assert!(counts.iter().all(|&count| count > 50), "{counts:?}");
}
