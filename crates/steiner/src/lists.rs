//! Lists of a country's length, which one thread would take seconds to write.

use rayon::prelude::*;
use std::ops::Range;

const CHUNK: usize = 1 << 14;

/// What `list` adds for each part of `0..count`, in order. Unless the map `is_large`, no other thread is started.
pub fn listed<T: Copy + Send + Sync>(
    is_large: bool,
    count: usize,
    list: impl Fn(Range<usize>, &mut Vec<T>) + Sync,
) -> Vec<T> {
    let of = |range| {
        let mut own = Vec::new();
        list(range, &mut own);
        own
    };
    if !is_large || count <= CHUNK {
        return of(0..count);
    }
    let (mut all, chunks) = (Vec::new(), Vec::from_iter((0..count).step_by(CHUNK)));
    for wave in chunks.chunks(16 * rayon::current_num_threads()) {
        let parts = Vec::from_par_iter(wave.par_iter().map(|&first| of(first..count.min(first + CHUNK))));
        append(&mut all, &parts);
    }
    all
}

/// Rayon would copy them on one thread.
pub fn append<T: Copy + Send + Sync>(all: &mut Vec<T>, parts: &[Vec<T>]) {
    let (Some(&any), before) = (parts.iter().flatten().next(), all.len()) else { return };
    all.par_extend(rayon::iter::repeat_n(any, parts.iter().map(Vec::len).sum()).with_min_len(CHUNK));
    let mut rest = &mut all[before..];
    let places = Vec::from_iter(parts.iter().filter_map(|part| rest.split_off_mut(..part.len())));
    places.into_par_iter().zip(parts).for_each(|(place, part)| place.copy_from_slice(part));
}

/// One item for each of `0..count`.
pub fn mapped<T: Send>(is_large: bool, count: usize, item: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    match is_large {
        true => (0..count).into_par_iter().with_min_len(CHUNK).map(item).collect(),
        false => (0..count).map(item).collect(),
    }
}

#[test]
fn a_list_is_the_same_on_any_threads() {
    for count in [0, 1, CHUNK, 40 * CHUNK + 7] {
        let some = |own: Range<usize>, list: &mut Vec<_>| list.extend(own.filter(|own| own / 20_000 % 3 > 0));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        assert!(pool.install(|| listed(true, count, some)) == listed(false, count, some));
    }
}
