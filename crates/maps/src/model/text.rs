//! The lines of a file of hundreds of megabytes.

use crate::parallel::batch_size;
use rayon::prelude::*;

const BLOCK_BYTES: usize = 1 << 15;
/// About, for the size of a batch.
const LINE_BYTES: usize = 512;

/// Without their ends or any indentation, which an editor may have changed. Some are empty.
pub fn lines(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take_lines(&mut text, 0)).map(<[u8]>::trim_ascii)
}

/// The rest of the text, from each line that begins so.
pub fn lines_that_begin<'a>(text: &'a [u8], prefix: &'a str) -> impl Iterator<Item = &'a [u8]> {
    memchr::memmem::find_iter(text, prefix)
        .filter(|&at| {
            text[..at].iter().rfind(|byte| !b" \t".contains(byte)).is_none_or(|byte| b"\r\n".contains(byte))
        })
        .map(|at| &text[at..])
}

/// What `work` makes of each block of whole lines, on all threads and in order.
pub fn in_blocks<'a, T: Send>(
    mut text: &'a [u8],
    work: impl Fn(&'a [u8]) -> T + Sync,
) -> impl Iterator<Item = T> {
    let batches =
        std::iter::from_fn(move || take_lines(&mut text, BLOCK_BYTES.max(LINE_BYTES * batch_size())));
    batches.flat_map(move |mut batch| {
        let blocks = Vec::from_iter(std::iter::from_fn(|| take_lines(&mut batch, BLOCK_BYTES)));
        Vec::from_par_iter(blocks.into_par_iter().map(&work))
    })
}

/// So many bytes, and the rest of that line.
fn take_lines<'a>(text: &mut &'a [u8], bytes: usize) -> Option<&'a [u8]> {
    let end = text.get(bytes..).and_then(|rest| memchr::memchr2(b'\n', b'\r', rest));
    text.split_off(..end.map_or(text.len(), |end| bytes + end + 1)).filter(|lines| !lines.is_empty())
}

#[test]
fn blocks_have_all_lines_whole_and_in_order() {
    let line = |number: usize| {
        number.to_string().repeat(if number.is_multiple_of(997) { BLOCK_BYTES / 2 } else { number % 7 })
    };
    let all = Vec::from_iter((0..30_000).map(line));
    for text in [all.join("\n"), all.join("\n") + "\n"] {
        let read = in_blocks(text.as_bytes(), |block| Vec::from_iter(lines(block)));
        assert!(read.flatten().eq(all.iter().map(String::as_bytes)));
    }
}
