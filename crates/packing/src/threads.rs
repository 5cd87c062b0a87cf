//! The pieces of a large file are shared among the cores.

use std::sync::Mutex;

/// Memory is the limit beyond that.
const MOST_THREADS: usize = 8;
/// So that the threads hold little beside the text.
const LEAST_PIECES_EACH: usize = 3;

/// The results come in order. A thread that the machine refuses is done without.
pub fn map<Task: Send, Done: Send>(tasks: Vec<Task>, run: impl Fn(Task) -> Done + Sync) -> Vec<Done> {
    let threads = match tasks.len() / LEAST_PIECES_EACH {
        0 | 1 => 1,
        most => std::thread::available_parallelism().map_or(1, usize::from).min(most).min(MOST_THREADS),
    };
    let mut results = Vec::from_iter(tasks.iter().map(|_| None));
    let queue = Mutex::new(tasks.into_iter().zip(&mut results));
    let work = || {
        for (task, result) in std::iter::from_fn(|| queue.lock().ok()?.next()) {
            *result = Some(run(task));
        }
    };
    std::thread::scope(|scope| {
        (1..threads).for_each(|_| _ = std::thread::Builder::new().spawn_scoped(scope, work));
        work();
    });
    drop(queue);
    results.into_iter().flatten().collect()
}

/// Both at once, for a file of enough `pieces`.
pub fn beside<A, B: Send>(pieces: usize, one: impl FnOnce() -> A, other: impl Fn() -> B + Sync) -> (A, B) {
    std::thread::scope(|scope| {
        let spawn = || std::thread::Builder::new().spawn_scoped(scope, &other).ok();
        let (thread, first) = ((pieces > LEAST_PIECES_EACH).then(spawn).flatten(), one());
        (first, thread.and_then(|thread| thread.join().ok()).unwrap_or_else(&other))
    })
}
