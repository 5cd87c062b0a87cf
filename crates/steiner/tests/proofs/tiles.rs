//! A map's root in rounds of tiles, against the solver without any listing.

use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::Outcome;
use oracle::Case;
use proof::Proved;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::tasks::{Block, Board, Notice, Task};
use search::{Context, Cost, Instance as _, Presolved, Slice, Solution};
use std::sync::Arc;

/// Asks for a pause after every step.
#[derive(Default)]
struct Stepwise(search::Cheapest);

impl Context for Stepwise {
    fn cutoff(&self) -> Cost {
        self.0.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.0.best()
    }

    fn offer(&mut self, solution: Solution) {
        self.0.offer(solution);
    }

    fn raise_bound(&mut self, _: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }

    fn wants_pause(&self) -> bool {
        true
    }

    fn helpers(&self) -> usize {
        5
    }

    fn board(&self) -> Arc<Board> {
        self.0.board()
    }
}

/// The tiles are run from their bytes alone, in any order, and the holder often dies. Returns the cost, the
/// certificate if no search was left, and how many rounds there were.
fn presolve(file: &str, assurance: Assurance, seed: u64) -> (Cost, Option<Vec<u8>>, usize) {
    let open = || {
        Instance::parse(file.as_bytes(), Settings::default().with_assurance(assurance))
            .unwrap()
            .with_slice(u64::MAX / 2)
    };
    let (holder, random) = (open(), &mut Pcg64Mcg::seed_from_u64(seed));
    let (mut presolver, context, mut rounds) = (holder.presolver(seed), &mut Stepwise::default(), 0);
    let board = context.board();
    board.attend();
    let plan = loop {
        for notice in board.take_notices() {
            assert!(!matches!(notice, Notice::Began(_)), "no output is missing");
            let Notice::Posted(mut tiles) = notice else { continue };
            tiles.shuffle(random);
            for tile in tiles {
                let copies = tile.inputs().iter().map(|block| Block::new(block.bytes().to_vec()));
                let output = gridwise_steiner::run_task(&Task::new(tile.kind(), copies.collect()), &|| false);
                board.deliver(tile.name(), output.unwrap().unwrap());
            }
            rounds += 1;
        }
        match presolver.run(1, context).unwrap() {
            Slice::Bookmark(place) if random.random_ratio(1, 3) => {
                presolver = open().presolver(random.random());
                presolver.follow(&place).unwrap();
            }
            Slice::Done(Presolved::Plan(plan)) => break holder.open(&plan).unwrap(),
            Slice::Done(Presolved::Infeasible) => panic!("it has a tree"),
            Slice::Paused | Slice::Draft(_) | Slice::Bookmark(_) => {}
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
