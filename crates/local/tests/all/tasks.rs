//! Batches of tasks on one machine, from a planner that makes no draft.

use crate::{assert_proved, begin, finish};
use search::synthetic::Synthetic;
use search::tasks::{Batch, Block, Output, Runner, Task};
use search::{Context, Cost, Failure, Instance, Plan, Presolver, Slice};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

type Log = Vec<Vec<u8>>;

/// By test: how long a task takes, and those that were run to their ends.
static LOGS: Mutex<BTreeMap<u8, (Duration, Log)>> = Mutex::new(BTreeMap::new());

/// Three batches of a hundred tasks, each of which gives its input, come before a tree of one node.
#[derive(Clone, Copy)]
struct Batched {
    test: u8,
}

impl Batched {
    fn tree() -> Synthetic {
        Synthetic::new(1, 7)
    }

    fn paced(self, micros: u64) -> Self {
        LOGS.lock().unwrap().entry(self.test).or_default().0 = Duration::from_micros(micros);
        self
    }

    fn log(self) -> Log {
        LOGS.lock().unwrap()[&self.test].1.clone()
    }

    /// The planner runs tasks from one end and the other threads from the other. Where they meet, some are run twice.
    #[track_caller]
    fn assert_run_once(self, threads: usize) {
        let run = self.log().len();
        assert!((300..=300 + 10 * (threads - 1)).contains(&run), "{run} on {threads}");
    }
}

fn run(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let input = task.inputs()[0].bytes();
    if interrupted() {
        return Ok(None);
    }
    let pace = LOGS.lock().unwrap()[&input[0]].0;
    std::thread::sleep(pace);
    LOGS.lock().unwrap().entry(input[0]).or_default().1.push(input.to_vec());
    Ok(Some(input.into()))
}

impl Instance for Batched {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Instance::cost_of(&Self::tree(), solution)
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Planner { test: self.test, done: 0, batch: None })
    }

    fn runner(&self) -> Runner {
        run
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Self::tree().open(plan)
    }
}

struct Planner {
    test: u8,
    done: u8,
    batch: Option<Batch>,
}

impl Presolver for Planner {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        if self.done == 3 {
            return Batched::tree().presolver(0).run(threads, context);
        }
        let inputs = (0..100).map(|task| vec![self.test, self.done, task]);
        let tasks = inputs.clone().map(|input| Task::new("echo", vec![Block::new(input)]));
        let batch = self.batch.get_or_insert_with(|| context.board().post(tasks.collect()));
        if let Some(outputs) = batch.advance(run, &|| context.interrupted())? {
            assert!(outputs.iter().map(|output| output.to_vec()).eq(inputs));
            (self.done, self.batch) = (self.done + 1, None);
        }
        Ok(Slice::Paused)
    }

    fn follow(&mut self, _: &[u8]) -> Result<(), Failure> {
        Ok(())
    }
}

#[test]
fn every_task_is_run_once_on_any_number_of_threads() {
    for threads in [1, 4] {
        let instance = Batched { test: threads as u8 }.paced(1000);
        assert_proved(finish(&begin(&instance, threads, None), |_| true), 1);
        instance.assert_run_once(threads);
    }
}

#[test]
fn a_run_that_is_stopped_within_a_batch_keeps_its_outputs() {
    for threads in [1, 2] {
        let instance = Batched { test: 10 + threads as u8 }.paced(100_000);
        let stopped = begin(&instance, threads, None);
        // With any patience it would wait for a first solution, which comes after the last batch.
        stopped.finish(Duration::ZERO, || instance.log().len() < 6).unwrap();
        finish(&stopped, |_| true);
        let before = instance.log();
        assert!(before.len() < 100, "it was not stopped within the batch");
        assert_proved(
            finish(&begin(&instance.paced(4000), threads, Some(stopped.checkpoint())), |_| true),
            1,
        );
        assert!(instance.log()[before.len()..].iter().all(|task| !before.contains(task)));
        instance.assert_run_once(threads);
    }
}
