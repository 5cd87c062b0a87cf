//! A map's root in rounds of tiles, against the solver without any listing.

use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::Outcome;
use oracle::Case;
use proof::Proved;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Cheapest, Cost, Instance as _, Presolved, Racer, Slice, Solution};
use std::sync::Arc;

/// Another instance runs the tiles from the drafts, in any order, and the holder often dies. Returns the cost, the
/// certificate if no search was left, and how many rounds there were.
fn presolve(file: &str, assurance: Assurance, seed: u64) -> (Cost, Option<Vec<u8>>, usize) {
    let open = || {
        Instance::parse(file.as_bytes(), Settings::default().with_assurance(assurance))
            .unwrap()
            .with_slice(u64::MAX / 2)
    };
    let (holder, helper, random) = (open(), open(), &mut Pcg64Mcg::seed_from_u64(seed));
    let (mut presolver, context, mut rounds) =
        (holder.presolver(seed), &mut Cheapest { helpers: 5, ..Cheapest::default() }, 0);
    let plan = loop {
        match presolver.run(Racer::FIRST, 1, context).unwrap() {
            Slice::Round(round) if random.random_ratio(1, 3) => {
                presolver = holder.presolver(random.random());
                presolver.follow(&round.draft()).unwrap();
                let again = presolver.run(Racer::FIRST, 1, context).unwrap();
                assert!(matches!(again, Slice::Round(again) if again.draft() == round.draft()));
                presolver.follow(&round.draft()).unwrap();
            }
            Slice::Round(round) => {
                let (mut tiler, mut tiles) =
                    (helper.round(&round.draft()).unwrap().tiler(), Vec::from_iter(0..round.tiles()));
                tiles.shuffle(random);
                for tile in tiles {
                    presolver.merge(tile, &tiler.run(tile, context).unwrap().unwrap()).unwrap();
                }
                rounds += 1;
            }
            Slice::Done(Presolved::Plan(plan)) => break holder.open(&plan).unwrap(),
            Slice::Done(Presolved::Infeasible) => panic!("it has a tree"),
            Slice::Paused | Slice::Draft(_) => {}
        }
    };
    assert!(plan.parts().is_empty(), "seed {seed} was left to a search");
    let bytes = plan.assemble(&[]);
    let cost = holder.cost_of(&bytes).unwrap();
    let certificate = plan.is_certifying().then(|| plan.preamble(&[], &bytes).unwrap());
    plan.confirm(&[], &Solution { cost, bytes }).unwrap();
    (cost, certificate, rounds)
}

#[test]
fn tiles_prove_the_optimum_in_any_order_and_through_deaths() {
    let mut listed = 0;
    for seed in 0..36 {
        let (file, assurance) = (
            Case::map(seed).stp(),
            [Assurance::Plain, Assurance::Verify, Assurance::Certify][seed as usize % 3],
        );
        let (cost, certificate, rounds) = presolve(&file, assurance, seed);
        let unlisted = Settings::default().without([Technique::Components, Technique::VirtualEdges]);
        let alone =
            local::solve(Arc::new(Instance::parse(file.as_bytes(), unlisted).unwrap()), &Default::default());
        assert!(matches!(alone, Ok(Outcome::Optimal { best, .. }) if best.cost == cost), "seed {seed}");
        if let Some(certificate) = certificate {
            let file = proof::Instance::parse(file.as_bytes()).unwrap();
            assert_eq!(
                proof::check(&file, &mut &certificate[..], 1),
                Ok(Proved::Optimum(cost)),
                "seed {seed}"
            );
        }
        listed += usize::from(rounds > 1);
    }
    assert!(listed >= 20, "only {listed} were listed in tiles");
}
