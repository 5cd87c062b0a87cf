//! Representative sets (Bodlaender, Cygan, Kratsch and Nederlof 2015).
//!
//! Write a partition as the set of cuts that split none of its blocks. If it is the sum, modulo two, of
//! partitions that cost no more, then whatever completes it to a tree completes one of those too.

use super::{MOST_PLACES, Partition, Places, members};

/// The partitions that have been kept, in echelon form.
pub struct Basis {
    used: Places,
    /// By their lowest cut.
    rows: Vec<Option<Vec<u64>>>,
    rank: usize,
    /// For each number of links.
    ranks: [usize; MOST_PLACES],
    pub work: u64,
}

impl Basis {
    /// No more partitions of these places are ever needed.
    pub fn most(used: Places) -> usize {
        (1 << used.count_ones()) / 2
    }

    pub fn new(used: Places) -> Self {
        Self { used, rows: vec![None; Self::most(used).max(1)], rank: 0, ranks: [0; MOST_PLACES], work: 0 }
    }

    /// Whether the partition is independent of those before it, which must cost no more.
    pub fn admits(&mut self, partition: Partition) -> bool {
        self.rank < self.rows.len() && self.is_independent(self.cuts(partition))
    }

    /// The same, if a completion must also close no cycle. One basis serves for only one of the two.
    pub fn admits_for_trees(&mut self, partition: Partition) -> bool {
        let links = partition.link_count() as usize;
        let others = self.used.count_ones().saturating_sub(1) as usize;
        let most = (0..links).fold(1, |ways, link| ways * (others - link) / (link + 1));
        let is_new = self.ranks[links] < most && self.is_independent(self.transversals(partition));
        self.ranks[links] += usize::from(is_new);
        is_new
    }

    fn is_independent(&mut self, sets: Vec<usize>) -> bool {
        self.work += 60 + 2 * sets.len() as u64;
        let mut row = vec![0u64; self.rows.len().div_ceil(64)];
        sets.into_iter().for_each(|set| row[set / 64] |= 1 << (set % 64));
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
    fn cuts(&self, partition: Partition) -> Vec<usize> {
        let mut cuts = vec![0];
        for leader in partition.leaders().skip(1) {
            let block: usize = self.bits(partition.block(leader)).sum();
            (0..cuts.len()).for_each(|index| cuts.push(cuts[index] | block));
        }
        cuts
    }

    /// The ways to take one place from each block but the first. They are the nonzero minors of a forest's incidence
    /// matrix, and whether two forests make a tree is a determinant, which is linear in those.
    fn transversals(&self, partition: Partition) -> Vec<usize> {
        let mut sets = vec![0];
        for leader in partition.leaders().skip(1) {
            let (before, mut bits) = (sets.len(), self.bits(partition.block(leader)));
            let first = bits.next().unwrap_or(0);
            bits.for_each(|bit| (0..before).for_each(|index| sets.push(sets[index] | bit)));
            sets[..before].iter_mut().for_each(|set| *set |= first);
        }
        sets
    }

    fn bits(&self, block: Places) -> impl Iterator<Item = usize> {
        members(block).map(|place| 1 << ((self.used & ((1 << (4 * place)) - 1)).count_ones() - 1))
    }
}
