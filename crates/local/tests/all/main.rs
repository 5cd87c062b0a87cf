mod checkpoint;
mod knapsack;
mod tasks;
mod threads;

use gridwise_local::{Checkpoint, Options, Run};
use protocol::{JobView, Status};
use search::Instance;
use search::synthetic::Synthetic;
use std::sync::Arc;
use std::time::Duration;

fn on(threads: usize) -> Options {
    Options { threads, ..Options::default() }
}

fn begin(
    instance: &(impl Instance + Clone + 'static),
    threads: usize,
    checkpoint: Option<Checkpoint>,
) -> Run {
    Run::new(Arc::new(instance.clone()), &on(threads), None, None, checkpoint).unwrap()
}

fn finish(run: &Run, mut is_wanted: impl FnMut(JobView) -> bool) -> JobView {
    run.finish(Duration::MAX, || is_wanted(run.view())).unwrap();
    run.view()
}

#[track_caller]
fn assert_proved(JobView { status, best, nodes, .. }: JobView, tree_nodes: u64) {
    assert_eq!((status, best.unwrap().cost, nodes), (Status::Optimal, Synthetic::OPTIMUM, tree_nodes));
}
