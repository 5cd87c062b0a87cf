//! Representative sets (Bodlaender, Cygan, Kratsch and Nederlof 2015).
//!
//! Write a partition as the set of cuts that split none of its blocks. If it is the sum, modulo two, of
//! partitions that cost no more, then whatever completes it to a tree completes one of those too.

use super::{Partition, Places, members};

/// The partitions that have been kept, in echelon form.
pub struct Basis {
    used: Places,
    /// By their lowest cut.
    rows: Vec<Option<Vec<u64>>>,
    rank: usize,
    pub work: u64,
}

impl Basis {
    /// No more partitions of these places are ever needed.
    pub fn most(used: Places) -> usize {
        (1 << used.count_ones()) / 2
    }

    pub fn new(used: Places) -> Self {
        Self { used, rows: vec![None; Self::most(used).max(1)], rank: 0, work: 0 }
    }

    /// Whether the partition is independent of those before it, which must cost no more.
    pub fn admits(&mut self, partition: Partition) -> bool {
        if self.rank == self.rows.len() {
            return false;
        }
        let mut row = self.cuts(partition);
        for word in 0..row.len() {
            while row[word] != 0 {
                let slot = &mut self.rows[64 * word + row[word].trailing_zeros() as usize];
                let Some(earlier) = slot else {
                    *slot = Some(row);
                    self.rank += 1;
                    return true;
                };
                row.iter_mut().zip(earlier).for_each(|(bits, earlier)| *bits ^= *earlier);
                self.work += 4 + row.len() as u64 / 2;
            }
        }
        false
    }

    /// A cut is the set of places, but for the first, that are not on the first one's side.
    fn cuts(&mut self, partition: Partition) -> Vec<u64> {
        let bit = |place: u8| 1 << ((self.used & ((1 << (4 * place)) - 1)).count_ones() - 1);
        let mut cuts = vec![0usize];
        for leader in members(self.used).skip(1).filter(|&place| partition.leader(place) == place) {
            let block: usize = members(partition.block(leader)).map(bit).sum();
            (0..cuts.len()).for_each(|index| cuts.push(cuts[index] | block));
        }
        self.work += 60 + 2 * cuts.len() as u64;
        let mut row = vec![0; self.rows.len().div_ceil(64)];
        cuts.into_iter().for_each(|cut| row[cut / 64] |= 1 << (cut % 64));
        row
    }
}
