//! Work on all threads, for a reader that needs it in order.

use rayon::prelude::*;

const ITEMS_AHEAD_PER_THREAD: usize = 256;

/// Few are made ahead of their turn, so they take little memory, and a reader may stop early.
pub fn in_order<'a, I: Sync, T: Send>(
    items: &'a [I],
    work: impl Fn(&'a I) -> T + Sync,
) -> impl Iterator<Item = T> {
    batches(items).flat_map(move |batch| Vec::from_par_iter(batch.par_iter().map(&work)))
}

/// An error may come before its turn, since each one can take long.
pub fn try_in_order<'a, I: Sync, T: Send, E: Send>(
    items: &'a [I],
    work: impl Fn(&'a I) -> Result<T, E> + Sync,
) -> impl Iterator<Item = Result<T, E>> {
    batches(items).flat_map(move |batch| match batch.par_iter().map(&work).collect::<Result<Vec<_>, _>>() {
        Ok(all) => all.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

fn batches<I>(items: &[I]) -> impl Iterator<Item = &[I]> {
    items.chunks(1 + ITEMS_AHEAD_PER_THREAD * (rayon::current_num_threads() - 1))
}
