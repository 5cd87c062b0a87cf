//! Runs are independent, so threads simply take them in turn.

use std::sync::Mutex;

/// Does the `work` for every item, and hands each result to `collect`, one at a time and in any order.
pub(crate) fn in_parallel<Item, Done>(
    items: impl Iterator<Item = Item> + Send,
    threads: usize,
    work: impl Fn(Item) -> Done + Sync,
    collect: impl FnMut(Done) + Send,
) {
    let shared = Mutex::new((items, collect));
    let lock = || shared.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
    let next = || lock().0.next();
    std::thread::scope(|scope| {
        for _ in 0..threads.clamp(1, 1024) {
            scope.spawn(|| std::iter::from_fn(next).map(&work).for_each(|done| lock().1(done)));
        }
    });
}
