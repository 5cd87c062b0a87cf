//! Work on all threads, for a reader that needs it in order.

use crate::hashing::{HashMap, Hasher};
use rayon::prelude::*;
use std::hash::{BuildHasher, Hash};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const ITEMS_AHEAD_PER_THREAD: usize = 1024;
const ITEMS_PER_CHUNK: usize = 1024;
const CHUNKS_AHEAD_PER_THREAD: usize = 8;

/// Few are made ahead of their turn, so they take little memory, and a reader may stop early.
pub fn in_order<'a, I: Sync, T: Send>(
    items: &'a [I],
    work: impl Fn(&'a I) -> T + Sync,
) -> impl Iterator<Item = T> {
    batches(items).flat_map(move |batch| Vec::from_par_iter(batch.par_iter().map(&work)))
}

/// The same, but the next batch is made while `take` has this one.
pub fn pipe<'a, I: Sync, T: Send, E>(
    items: &'a [I],
    work: impl Fn(&'a I) -> T + Sync,
    take: impl FnMut(&'a I, T) -> Result<(), E>,
) -> Result<(), E> {
    pipe_within(batch_size(), items, work, take)
}

/// The same for the [ranges](in_ranges) of so many items.
pub fn pipe_ranges<T: Send, E>(
    count: usize,
    work: impl Fn(Range<usize>) -> T + Sync,
    mut take: impl FnMut(T) -> Result<(), E>,
) -> Result<(), E> {
    let firsts = Vec::from_iter((0..count).step_by(ITEMS_PER_CHUNK));
    let work = |&first: &usize| work(first..count.min(first + ITEMS_PER_CHUNK));
    pipe_within(ahead(CHUNKS_AHEAD_PER_THREAD), &firsts, work, |_, own| take(own))
}

/// The `most` are held at once.
fn pipe_within<'a, I: Sync, T: Send, E>(
    most: usize,
    items: &'a [I],
    work: impl Fn(&'a I) -> T + Sync,
    mut take: impl FnMut(&'a I, T) -> Result<(), E>,
) -> Result<(), E> {
    if rayon::current_num_threads() == 1 || items.len() == 1 {
        return items.iter().try_for_each(|item| take(item, work(item)));
    }
    let mut last: (&[I], Vec<T>) = Default::default();
    // Two are held at once, and no budget counts what is made ahead.
    for batch in items.chunks(most.div_ceil(2)).chain([&items[..0]]) {
        let mut made = Vec::new();
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| made.par_extend(batch.par_iter().map(&work)));
            last.0.iter().zip(last.1).try_for_each(|(item, own)| take(item, own))
        })?;
        last = (batch, made);
    }
    Ok(())
}

/// An error may come before its turn, since each one can take long.
pub fn try_in_order<'a, I: Sync, T: Send, E: Send>(
    items: &'a [I],
    work: impl Fn(&'a I) -> Result<T, E> + Sync,
) -> impl Iterator<Item = Result<T, E>> {
    batches(items).flat_map(move |batch| {
        let has_failed = AtomicBool::new(false);
        let make = |item| {
            (!has_failed.load(Relaxed)).then(|| work(item).inspect_err(|_| has_failed.store(true, Relaxed)))
        };
        let all = Vec::from_par_iter(batch.par_iter().map(make));
        let has_failed = has_failed.into_inner();
        all.into_iter().flatten().filter(move |own| own.is_err() == has_failed).take(if has_failed {
            1
        } else {
            usize::MAX
        })
    })
}

/// The same as [`in_order`], for items so small that the reader should see only what is made of many.
pub fn in_chunks<'a, I: Sync, T: Send>(
    items: &'a [I],
    work: impl Fn(&'a [I]) -> T + Sync,
) -> impl Iterator<Item = T> {
    in_ranges(items.len(), move |range| work(&items[range]))
}

/// The same, for items that go by their numbers. The ranges do not depend on the threads.
pub fn in_ranges<T: Send>(count: usize, work: impl Fn(Range<usize>) -> T + Sync) -> impl Iterator<Item = T> {
    let (chunks, step) = (count.div_ceil(ITEMS_PER_CHUNK), ahead(CHUNKS_AHEAD_PER_THREAD));
    let of_chunk =
        move |chunk: usize| work(chunk * ITEMS_PER_CHUNK..count.min((chunk + 1) * ITEMS_PER_CHUNK));
    let batch = move |first: usize| {
        Vec::from_par_iter((first..chunks.min(first + step)).into_par_iter().map(&of_chunk))
    };
    (0..chunks).step_by(step).flat_map(batch)
}

/// For each of so many items, the first that has its key, which is itself if it has none. A table would miss the cache for each
/// of them, on one thread.
pub fn firsts<K: Hash + Eq>(count: usize, key: impl Fn(usize) -> Option<K> + Sync) -> Vec<usize> {
    let hasher = Hasher::default();
    let mut hashed = Vec::from_par_iter(
        (0..count).into_par_iter().map(|item| (key(item).map(|own| hasher.hash_one(own)), item)),
    );
    hashed.par_sort_unstable();
    let repeats = |alike: &[(Option<u64>, usize)]| {
        let mut seen = HashMap::default();
        Vec::from_iter(
            alike.iter().filter_map(|&(_, item)| Some((item, *seen.entry(key(item)?).or_insert(item)))),
        )
    };
    let groups = hashed.par_chunk_by(|one, other| one.0 == other.0).filter(|alike| alike.len() > 1);
    let mut firsts = Vec::from_par_iter(0..count);
    Vec::from_par_iter(groups.flat_map_iter(repeats))
        .into_iter()
        .for_each(|(item, first)| firsts[item] = first);
    firsts
}

pub fn retain<T: Sync>(items: &mut Vec<T>, keep: impl Fn(&T) -> bool + Sync) {
    let mut are_kept = Vec::from_par_iter(items.par_iter().map(&keep)).into_iter();
    items.retain(|_| are_kept.next() == Some(true));
}

/// Makes room for so many more. All threads touch it first, since the kernel takes longer over a fresh page than one thread does to fill it.
pub fn make_room<T: Send>(items: &mut Vec<T>, more: usize) {
    const PAGE_BYTES: usize = 4096;
    items.reserve_exact(more);
    let each = (PAGE_BYTES / size_of::<T>()).max(1);
    let pages = items.spare_capacity_mut()[..more].par_chunks_mut(each).with_min_len(ITEMS_PER_CHUNK / 2);
    pages.for_each(|page| page[0] = MaybeUninit::zeroed());
}

pub fn reverse<T: Send>(items: &mut [T]) {
    let (front, back) = items.split_at_mut(items.len() / 2);
    let pairs = front.par_iter_mut().zip(back.par_iter_mut().rev()).with_min_len(ITEMS_PER_CHUNK);
    pairs.for_each(|(one, other)| std::mem::swap(one, other));
}

/// For what must be gone before more memory is taken.
pub fn drop_all<T: Send>(items: Vec<T>) {
    items.into_par_iter().with_min_len(ITEMS_PER_CHUNK).for_each(drop);
}

/// Freeing millions of small blocks takes a good part of a second, and nobody need wait for it.
pub fn drop_aside(value: impl Send + 'static) {
    if rayon::current_num_threads() > 1 {
        rayon::spawn(move || drop(value));
    }
}

/// So many items are made at once.
pub fn batch_size() -> usize {
    ahead(ITEMS_AHEAD_PER_THREAD)
}

fn ahead(per_thread: usize) -> usize {
    1 + per_thread * (rayon::current_num_threads() - 1)
}

fn batches<I>(items: &[I]) -> impl Iterator<Item = &[I]> {
    items.chunks(batch_size())
}
