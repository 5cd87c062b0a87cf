//! Clusters of terminals at every scale, which presolve splits off.

use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Instance as _, Presolved, Unheeded};
use std::sync::Arc;

/// Districts of a few vertices with cheap edges, and roads between them that are mostly dearer, and often tie.
fn districts(seed: u64) -> Case {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let (vertices, size) = (random.random_range(8..15u32), random.random_range(2..7));
    let edge = |index: u32| {
        let from = if index < vertices { index } else { random.random_range(1..vertices) };
        let to = if random.random() { from - 1 } else { random.random_range(0..from) };
        (
            from,
            to,
            if from / size == to / size { random.random_range(1..4) } else { random.random_range(2..12) },
        )
    };
    let edges = (1..3 * vertices).map(edge).collect();
    let terminals = (0..vertices).filter(|&vertex| vertex < 2 || random.random_bool(0.6)).collect();
    Case { vertices: vertices as usize, edges, terminals, decimals: 0 }
}

fn only(techniques: &[Technique]) -> Settings {
    let needed = [Technique::Presolve, Technique::Bottleneck, Technique::Split, Technique::DualAscent];
    let others =
        Technique::ALL.iter().copied().filter(|other| !needed.contains(other) && !techniques.contains(other));
    Settings::default().without(others).with_assurance(Assurance::Verify)
}

#[test]
fn splitting_them_off_keeps_the_optimum() {
    for (seed, case) in (0..3000).map(|seed| (seed, districts(seed))) {
        let instance =
            Arc::new(Instance::parse(case.stp().as_bytes(), only(&[Technique::Clusters])).unwrap());
        let outcome = local::solve(instance.clone(), &Options { threads: 1, ..Options::default() });
        let Ok(Outcome::Optimal { best, .. }) = outcome else { panic!("seed {seed}: {outcome:?}") };
        assert_eq!(Some(best.cost), case.optimum(), "seed {seed}");
    }
}

/// Two copies of a cube whose every other corner is a terminal. The second is a hundred times as dear, and shares
/// six of its terminals with the first, so no few vertices part them.
#[test]
fn a_flat_rate_district_is_searched_without_the_roads_around_it() {
    let (corners, is_even) = (0..256u32, |corner: u32| corner.count_ones().is_multiple_of(2));
    let shared = [0, 15, 51, 85, 240, 255];
    let road = |corner: u32| if shared.contains(&corner) { corner } else { corner + 256 };
    let ends = corners.clone().flat_map(|from| (0..8).map(move |bit| (from, from | 1 << bit)));
    let edges =
        ends.filter(|(a, b)| a != b).flat_map(|(a, b)| [(a, b, 1), (road(a), road(b), 100)]).collect();
    let mut terminals: Vec<_> =
        corners.filter(|&corner| is_even(corner)).flat_map(|corner| [corner, road(corner)]).collect();
    terminals.dedup();
    let file = Case { vertices: 512, edges, terminals, decimals: 0 }.stp();
    for (techniques, parts) in [(&[][..], 1), (&[Technique::Clusters], 2)] {
        let instance = Instance::parse(file.as_bytes(), only(techniques)).unwrap();
        let Ok(Presolved::Plan(plan)) = instance.presolve(1, 0, &mut Unheeded(|| false)) else { panic!() };
        assert_eq!(instance.open(&plan).unwrap().parts().len(), parts);
    }
}
