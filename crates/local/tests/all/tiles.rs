//! Rounds of tiles on one machine. The synthetic presolver answers wrongly after a result that is wrong, repeated or missing.

use crate::{assert_proved, begin, finish};
use search::synthetic::Synthetic;
use search::{Context, Cost, Failure, Instance, Plan, Presolver, Racer, Round, Slice, Tiler};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Each tile that was run to its end, with its round's draft.
type Log = Arc<Mutex<Vec<(Vec<u8>, u32)>>>;

/// Logs the tiles that are run, of whichever of the traits it wraps.
#[derive(Clone)]
struct Counted<T>(T, Log);

impl Instance for Counted<Synthetic> {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Instance::cost_of(&self.0, solution)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        Box::new(Counted(self.0.presolver(seed), self.1.clone()))
    }

    fn round(&self, draft: &[u8]) -> Result<Arc<dyn Round>, Failure> {
        Ok(Arc::new(Counted(self.0.round(draft)?, self.1.clone())))
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        self.0.open(plan)
    }
}

impl Presolver for Counted<Box<dyn Presolver>> {
    fn run(&mut self, racer: Racer, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        Ok(match self.0.run(racer, threads, context)? {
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
        Box::new(Counted((self.0.clone().tiler(), self.draft()), self.1.clone()))
    }
}

impl Tiler for Counted<(Box<dyn Tiler>, Vec<u8>)> {
    fn run(&mut self, tile: u32, context: &mut dyn Context) -> Result<Option<Vec<u8>>, Failure> {
        let Self((tiler, draft), log) = self;
        let result = tiler.run(tile, context)?;
        log.lock().unwrap().extend(result.is_some().then(|| (draft.clone(), tile)));
        Ok(result)
    }
}

fn tiled(tile_us: u64) -> Counted<Synthetic> {
    Counted(Synthetic { tiles: 100, rounds: 3, tile_us, ..Synthetic::new(1, 7) }, Arc::default())
}

/// The presolve runs tiles from one end and the other threads from the other. Where they meet, some are run twice.
#[track_caller]
fn assert_run_once(instance: &Counted<Synthetic>, threads: usize) {
    let run = instance.1.lock().unwrap().len();
    assert!((300..=300 + 10 * (threads - 1)).contains(&run), "{run} on {threads}");
}

#[test]
fn every_tile_is_merged_once_on_any_number_of_threads() {
    for threads in [1, 4] {
        let instance = tiled(1000);
        assert_proved(finish(&begin(&instance, threads, None), |_| true), 1);
        assert_run_once(&instance, threads);
    }
}

#[test]
fn a_run_that_is_stopped_within_a_round_keeps_its_results() {
    for threads in [1, 2] {
        let instance = tiled(4000);
        let slow = Counted(tiled(100_000).0, instance.1.clone());
        let stopped = begin(&slow, threads, None);
        // With any patience it would wait for a first solution, which comes after the last round.
        stopped.finish(Duration::ZERO, || instance.1.lock().unwrap().len() < 6).unwrap();
        finish(&stopped, |_| true);
        let before = instance.1.lock().unwrap().clone();
        assert!(before.len() < 100, "it was not stopped within the round");
        assert_proved(finish(&begin(&instance, threads, Some(stopped.checkpoint())), |_| true), 1);
        assert!(instance.1.lock().unwrap()[before.len()..].iter().all(|tile| !before.contains(tile)));
        assert_run_once(&instance, threads);
    }
}
