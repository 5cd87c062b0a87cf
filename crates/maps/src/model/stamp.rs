//! A digest of an instance's graph and sites, in a comment before them. It shows whether they are still those that its legend
//! tells of, or were edited by hand.

use super::form::Form;
use super::text;
use rayon::prelude::*;

const PREFIX: &str = "#stamp ";
const BLOCKS_AT_ONCE: usize = 256;
const END_OF_COMMENTS: &str = "END\n";

/// The last of the comments. `graph` is all that follows them, in blocks of whole lines.
pub fn line(graph: &[String]) -> String {
    let batches = graph.chunks(BLOCKS_AT_ONCE);
    let blocks =
        batches.flat_map(|some| Vec::from_par_iter(some.par_iter().map(|block| plain(block.as_bytes()))));
    format!("{PREFIX}{}\n", digest(blocks))
}

/// `None` for a text that has none. Pieces have their hashes instead.
pub fn fits(file: &[u8]) -> Option<bool> {
    if Form::of(file) == Form::Pieces {
        return Some(true);
    }
    let mut rest = text::lines_that_begin(file, PREFIX).next()?;
    let mut lines =
        rest.split_inclusive(|byte| b"\r\n".contains(byte)).inspect(|line| rest = &rest[line.len()..]);
    let stated = &lines.next()?[PREFIX.len()..];
    _ = lines.find(|line| line.trim_ascii() == END_OF_COMMENTS.trim().as_bytes());
    Some(stated.trim_ascii() == digest(text::in_blocks(rest, plain)).as_bytes())
}

/// It is the same with any line endings and comments.
fn plain(block: &[u8]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(block.len());
    for line in text::lines(block).filter(|line| line.first().is_some_and(|&first| first != b'#')) {
        plain.extend_from_slice(line);
        plain.push(b'\n');
    }
    plain
}

fn digest(blocks: impl Iterator<Item = Vec<u8>>) -> String {
    let mut hasher = blake3::Hasher::new();
    blocks.for_each(|plain| _ = hasher.update(&plain));
    hasher.finalize().to_hex()[..32].to_owned()
}
