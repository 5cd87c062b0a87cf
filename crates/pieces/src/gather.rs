//! From pieces back to one list, on all threads.

use rayon::prelude::*;

/// So many pieces for each thread are held beside the list.
const PIECES_EACH: usize = 4;
const ITEMS_PER_CHUNK: usize = 1 << 15;

/// Puts what `read` gives for each piece into the list, by its numbers. Those must rise within a piece, and any beyond the list are dropped.
pub fn gather<T: Send, E: Send>(
    list: &mut [T],
    pieces: usize,
    read: impl Fn(usize) -> Result<Vec<(u32, T)>, E> + Sync,
) -> Result<(), E> {
    let step = PIECES_EACH * rayon::current_num_threads();
    for first in (0..pieces).step_by(step) {
        let wave = (first..pieces.min(first + step)).into_par_iter().with_max_len(1);
        let mut wave = wave.map(&read).collect::<Result<Vec<_>, E>>()?;
        let mut shares = Vec::from_iter(list.chunks(ITEMS_PER_CHUNK).map(|_| Vec::new()));
        for mut items in wave.iter_mut().map(Vec::as_mut_slice) {
            while let Some(chunk) = items.first().map(|item| item.0 as usize / ITEMS_PER_CHUNK) {
                let own;
                let count = items.partition_point(|item| item.0 as usize / ITEMS_PER_CHUNK == chunk);
                (own, items) = items.split_at_mut(count);
                shares.get_mut(chunk).into_iter().zip([own]).for_each(|(share, own)| share.push(own));
            }
        }
        list.par_chunks_mut(ITEMS_PER_CHUNK).zip(shares).for_each(|(chunk, share)| {
            for (number, item) in share.into_iter().flatten() {
                if let Some(slot) = chunk.get_mut(*number as usize % ITEMS_PER_CHUNK) {
                    std::mem::swap(slot, item);
                }
            }
        });
    }
    Ok(())
}
