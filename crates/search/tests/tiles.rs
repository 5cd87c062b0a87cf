//! Rounds of tiles on one machine. The synthetic presolver answers wrongly after a result that is wrong, repeated or missing.

use gridwise_search::local::{Options, Outcome, Run, solve};
use gridwise_search::synthetic::Synthetic;
use gridwise_search::{Context, Cost, Failure, Instance, Plan, Presolver, Round, Seat, Slice, Tiler};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Counts the tiles that are run, of whichever of the traits it wraps.
struct Counted<T>(T, Arc<AtomicU32>);

impl Instance for Counted<Synthetic> {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Instance::cost_of(&self.0, solution)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        Box::new(Counted(self.0.presolver(seed), self.1.clone()))
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        self.0.open(plan)
    }
}

impl Presolver for Counted<Box<dyn Presolver>> {
    fn run(&mut self, seat: Seat, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        Ok(match self.0.run(seat, threads, context)? {
            Slice::Round(round) => Slice::Round(Arc::new(Counted(round, self.1.clone()))),
            other => other,
        })
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        self.0.follow(draft)
    }

    fn merge(&mut self, tile: u32, result: &[u8]) -> Result<(), Failure> {
        self.0.merge(tile, result)
    }
}

impl Round for Counted<Arc<dyn Round>> {
    fn tiles(&self) -> u32 {
        self.0.tiles()
    }

    fn draft(&self) -> Vec<u8> {
        self.0.draft()
    }

    fn tiler(self: Arc<Self>) -> Box<dyn Tiler> {
        Box::new(Counted(self.0.clone().tiler(), self.1.clone()))
    }
}

impl Tiler for Counted<Box<dyn Tiler>> {
    fn run(&mut self, tile: u32, context: &mut dyn Context) -> Result<Option<Vec<u8>>, Failure> {
        self.0.run(tile, context).inspect(|result| _ = self.1.fetch_add(result.is_some().into(), Relaxed))
    }
}

fn tiled(tile_us: u64) -> Counted<Synthetic> {
    Counted(Synthetic { tiles: 100, rounds: 3, tile_us, ..Synthetic::new(1, 7) }, Arc::default())
}

#[test]
fn every_tile_is_run_and_merged_once_on_any_number_of_threads() {
    for threads in [1, 4] {
        let instance = tiled(0);
        let outcome = solve(&instance, &Options { threads, ..Options::default() }, |_| true);
        assert!(matches!(outcome, Ok(Outcome::Optimal { .. })), "{outcome:?}");
        assert_eq!(instance.1.load(Relaxed), 300);
    }
}

#[test]
fn a_run_that_is_stopped_within_a_round_keeps_its_results() {
    for threads in [1, 2] {
        let (instance, options) = (tiled(4000), Options { threads, ..Options::default() });
        let mut stopped = Run::new(&instance, None);
        stopped.finish(&options, |_| instance.1.load(Relaxed) < 20).unwrap();
        stopped = Run::new(&instance, None).restore(stopped.checkpoint()).unwrap();
        let (outcome, _) = stopped.finish(&Options { seed: 1, ..options }, |_| true).unwrap();
        assert!(matches!(outcome, Outcome::Optimal { .. }));
        assert_eq!(instance.1.load(Relaxed), 300);
    }
}
