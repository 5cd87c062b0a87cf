//! Representative sets (Bodlaender, Cygan, Kratsch and Nederlof 2015).
//!
//! Whether two forests make a tree is a determinant, which is linear in the minors of either's incidence matrix. So if a
//! partition's minors are the sum, modulo two, of those of partitions that cost no more, whatever completes it to a tree
//! completes one of those too.

use super::{MOST_PLACES, Partition, Places, members};

const NO_ROW: u32 = u32::MAX;

/// The partitions that have been kept, in echelon form.
pub struct Basis {
    /// For each minor, where the row starts that has it as its first.
    starts: Vec<u32>,
    /// The last is that of the partition in hand.
    rows: Vec<u64>,
    /// For each number of links, how many more partitions can be independent.
    room: [usize; MOST_PLACES],
    pub work: u64,
}

impl Basis {
    /// No more partitions of these places are ever needed.
    pub fn most(used: Places) -> usize {
        (1usize << used.count_ones()).div_ceil(2)
    }

    pub fn new(used: Places) -> Self {
        let (others, mut room) = (used.count_ones().saturating_sub(1) as usize, [1; MOST_PLACES]);
        (1..=others).for_each(|links| room[links] = room[links - 1] * (others + 1 - links) / links);
        Self { starts: vec![NO_ROW; Self::most(used)], rows: Vec::new(), room, work: 0 }
    }

    /// Whether the partition is independent of those before it, which must cost no more.
    pub fn admits(&mut self, partition: Partition) -> bool {
        let (links, start, words) =
            (partition.link_count() as usize, self.rows.len(), self.starts.len().div_ceil(64));
        if self.room[links] == 0 {
            return false;
        }
        self.rows.resize(start + words, 0);
        let (earlier, row) = self.rows.split_at_mut(start);
        write_minors(partition, row);
        self.work += 30 + 4 * words as u64;
        for word in 0..words {
            while row[word] != 0 {
                let other = &mut self.starts[64 * word + row[word].trailing_zeros() as usize];
                if *other == NO_ROW {
                    (*other, self.room[links]) = (start as u32, self.room[links] - 1);
                    return true;
                }
                let other = &earlier[*other as usize..][word..words];
                row[word..].iter_mut().zip(other).for_each(|(bits, other)| *bits ^= other);
                self.work += 4 + (words - word) as u64 / 2;
            }
        }
        self.rows.truncate(start);
        false
    }
}

/// The odd minors are the ways to take one place from each block but the first. Each is named by a bit for each of
/// its places, among those that are used after the first. The row starts out as zeros.
fn write_minors(partition: Partition, row: &mut [u64]) {
    let used = partition.used();
    let bit = |place: u8| 1usize << ((used & ((1 << (4 * place)) - 1)).count_ones() - 1);
    row[0] = 1;
    for leader in partition.leaders().skip(1) {
        let block: usize = members(partition.block(leader)).map(bit).sum();
        // No name has a place of this block yet, and one only ever moves up.
        for word in (0..row.len()).rev() {
            let names = std::mem::take(&mut row[word]);
            let mut left = if names == 0 { 0 } else { block };
            while left != 0 {
                let place = left & left.wrapping_neg();
                row[word + place / 64] |= names << (place % 64);
                left ^= place;
            }
        }
    }
}
