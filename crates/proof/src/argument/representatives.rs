//! Drops the entries of a table that no cheapest choice needs (Bodlaender, Cygan, Kratsch and Nederlof 2015).
//!
//! Two forests on the same places make a tree just if their joint incidence matrix, less the row of the first place, has
//! an odd determinant. That is linear in the minors of either. So if a crossing's minors are the sum, modulo 2, of those
//! of crossings that cost no more, whatever completes it to a tree also completes one of them.

use super::bits::ones;
use super::crossing::{Crossing, Entry};
use crate::Checked;
use crate::meter::Meter;

/// The result does not depend on the order of the entries, whose crossings are distinct.
pub(super) fn thin(entries: Vec<Entry>, meter: &mut Meter) -> Checked<Vec<Entry>> {
    let mut sorted: Vec<_> =
        entries.into_iter().map(|(own, cost)| ((own.used(), own.links()), cost, own)).collect();
    sorted.sort_unstable();
    let mut kept = Vec::new();
    for group in sorted.chunk_by(|a, b| a.0 == b.0) {
        let (used, links) = group[0].0;
        let rows = used.count_ones().saturating_sub(1);
        let minors = (0..links as usize).fold(1, |ways, link| ways * (rows as usize - link) / (link + 1));
        if group.len() <= minors {
            kept.extend(group.iter().map(|&(_, cost, crossing)| (crossing, cost)));
            continue;
        }
        // In echelon form: for each minor, where the vector starts that has it as its first.
        let words = (1usize << rows).div_ceil(64);
        let (mut starts, mut basis) = (vec![None; 1 << rows], Vec::<u64>::new());
        meter.spend(1 << rows)?;
        for &(_, cost, crossing) in group {
            if basis.len() == minors * words {
                break;
            }
            let (mut vector, mut work) = odd_minors(crossing, words);
            let mut word = 0;
            while word < words {
                let first = 64 * word + vector[word].trailing_zeros() as usize;
                if vector[word] == 0 {
                    word += 1;
                } else if let Some(start) = starts[first] {
                    vector.iter_mut().zip(&basis[start..]).skip(word).for_each(|(own, other)| *own ^= other);
                    work += 4 + words / 2;
                } else {
                    starts[first] = Some(basis.len());
                    basis.extend(&vector);
                    kept.push((crossing, cost));
                    break;
                }
            }
            meter.spend(work + 4 * words)?;
        }
    }
    Ok(kept)
}

/// A minor is named by the rows that it leaves out, and is odd if they are one from each block but the first.
/// Also returns the work.
fn odd_minors(crossing: Crossing, words: usize) -> (Vec<u64>, usize) {
    let used = crossing.used();
    let row = |place: usize| 1 << ((used & ((1 << place) - 1)).count_ones() - 1);
    let mut names = vec![0];
    for block in crossing.blocks().skip(1) {
        let before = names.len();
        for row in ones(block.into()).map(row) {
            (0..before).for_each(|index| names.push(names[index] | row));
        }
        names.drain(..before);
    }
    let mut vector = vec![0; words];
    names.iter().for_each(|name: &usize| vector[name / 64] |= 1 << (name % 64));
    (vector, 100 + 4 * names.len())
}
