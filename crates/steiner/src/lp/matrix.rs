//! A sparse matrix of ones and minus ones, laid out for fast products (SELL-C-σ; Kreutzer and others 2014).
//!
//! Lines are sorted by length and stored in blocks, entry by entry, so that a product is one long run of
//! independent loads, with no branch to mispredict at the end of each short line.

use crate::tuning::MATRIX_LONG_LINE_COST;

pub const LANES: usize = 8;
pub type Block = [f32; LANES];

/// A vector, its negation, and then zeros. An entry of a matrix is an index into it.
pub struct SignedVector {
    /// A power of two, so that a mask can stand in for the bounds check.
    values: Vec<f32>,
    length: usize,
}

impl SignedVector {
    pub fn new(length: usize) -> Self {
        Self { values: vec![0.0; (2 * length + 1).next_power_of_two()], length }
    }

    /// Call [`SignedVector::negate`] after a change.
    #[inline(always)]
    pub fn values(&mut self) -> &mut [f32] {
        &mut self.values[..self.length]
    }

    #[inline(always)]
    pub fn negate(&mut self) {
        let (values, negated) = self.values.split_at_mut(self.length);
        negated.iter_mut().zip(values).for_each(|(negated, value)| *negated = -*value);
    }
}

pub struct Matrix {
    /// Where each block's entries start, and where the last one's end. The blocks of `long_lines` come last.
    starts: Vec<u32>,
    entries: Vec<[u32; LANES]>,
    /// In their place, if each fits in 16 bits. One load then brings four.
    packed: Vec<[u64; 2]>,
    /// The lines that are much longer than the others of their block, by the length of what it has no room for.
    long_lines: Vec<u32>,
    /// For each line, where its next entry goes, and where once its block is full. Both count single entries.
    ends: Vec<[u32; 2]>,
    /// The padded length of the vectors that it multiplies.
    width: u32,
}

impl Matrix {
    /// An empty matrix with room for lines of these lengths. It is quickest if they are sorted.
    pub fn new(lengths: &[u32], width: usize) -> Self {
        let (mut starts, mut ends, mut end) = (vec![0], Vec::with_capacity(lengths.len()), 0);
        let (mut rests, mut long_lines) = (vec![0; lengths.len()], vec![]);
        let are_sorted = lengths.iter().filter(|&&length| length > 0).is_sorted();
        for block in lengths.chunks(LANES) {
            let depth = depth(block, are_sorted);
            for (lane, &length) in (0..).zip(block) {
                if length > depth {
                    rests[ends.len()] = length - depth;
                    long_lines.push(ends.len() as u32);
                }
                ends.push([end * LANES as u32 + lane, 0]);
            }
            end += depth;
            starts.push(end);
        }
        let (rests, long_lines) = by_length(&long_lines, |line| rests[line as usize]);
        for (rests, lines) in rests.chunks(LANES).zip(long_lines.chunks(LANES)) {
            (0..).zip(lines).for_each(|(lane, &line)| ends[line as usize][1] = end * LANES as u32 + lane);
            end += rests[rests.len() - 1];
            starts.push(end);
        }
        let width = width.next_multiple_of(LANES) as u32;
        Self {
            starts,
            entries: vec![[2 * width; LANES]; end as usize],
            packed: vec![],
            long_lines,
            ends,
            width,
        }
    }

    #[inline]
    pub fn push(&mut self, line: u32, index: u32, negative: bool) {
        let ends = &mut self.ends[line as usize];
        let end = &mut ends[usize::from(ends[0] / LANES as u32 == self.starts[line as usize / LANES + 1])];
        self.entries.as_flattened_mut()[*end as usize] = index + u32::from(negative) * self.width;
        *end += LANES as u32;
    }

    pub fn operand(&self) -> SignedVector {
        SignedVector::new(self.width as usize)
    }

    pub fn size(&self) -> usize {
        LANES * (self.entries.len() + self.packed.len())
            + MATRIX_LONG_LINE_COST as usize * self.long_lines.len()
    }

    /// Halves its entries, if they fit. No more can be pushed.
    pub fn pack(&mut self) {
        if 2 * self.width <= u16::MAX.into() && self.packed.is_empty() {
            let word = |four: &[u32]| four.iter().rev().fold(0, |word, &index| word << 16 | u64::from(index));
            let entries = std::mem::take(&mut self.entries);
            self.packed = entries.iter().map(|it| [word(&it[..4]), word(&it[4..])]).collect();
        }
    }

    #[inline(never)]
    pub fn multiply(&self, vector: &SignedVector, product: &mut [f32]) {
        let Some(mask) = vector.values.len().checked_sub(1) else { return };
        let values = &vector.values[..=mask];
        match self.packed.is_empty() {
            true => {
                self.add_up(&self.entries, product, |indices, lane| values[indices[lane] as usize & mask])
            }
            false => self.add_up(&self.packed, product, |words, lane| {
                values[(words[lane / 4] >> (lane % 4 * 16)) as usize & mask]
            }),
        }
    }

    #[inline(always)]
    fn add_up<Entries>(&self, all: &[Entries], product: &mut [f32], term: impl Fn(&Entries, usize) -> f32) {
        let count = self.ends.len().div_ceil(LANES);
        for (block, product) in self.starts[..=count].windows(2).zip(product.as_chunks_mut().0) {
            *product = sums(&all[block[0] as usize..block[1] as usize], &term);
        }
        for (block, lines) in self.starts[count..].windows(2).zip(self.long_lines.chunks(LANES)) {
            let sums = sums(&all[block[0] as usize..block[1] as usize], &term);
            (0..lines.len()).for_each(|lane| product[lines[lane] as usize] += sums[lane]);
        }
    }
}

#[inline(always)]
fn sums<Entries>(block: &[Entries], term: impl Fn(&Entries, usize) -> f32) -> Block {
    let mut sums = [0.0; LANES];
    for entries in block {
        for (lane, sum) in sums.iter_mut().enumerate() {
            *sum += term(entries, lane);
        }
    }
    sums
}

/// How many entries of each of these lines their block should have room for.
fn depth(lengths: &[u32], are_sorted: bool) -> u32 {
    let longest = lengths.iter().copied().max().unwrap_or(0);
    let cost = |depth: u32| {
        let rests = lengths.iter().filter(|&&it| it > depth).map(|it| it - depth + MATRIX_LONG_LINE_COST);
        LANES as u32 * depth + rests.sum::<u32>()
    };
    match are_sorted || lengths.iter().all(|&length| length == longest) {
        true => longest,
        false => lengths.iter().copied().min_by_key(|&depth| cost(depth)).unwrap_or(0),
    }
}

/// A counting sort. Returns the lengths too.
pub fn by_length(items: &[u32], length: impl Fn(u32) -> u32) -> (Vec<u32>, Vec<u32>) {
    let lengths: Vec<u32> = items.iter().map(|&item| length(item)).collect();
    let mut starts = vec![0; lengths.iter().max().map_or(0, |&most| most as usize + 2)];
    lengths.iter().for_each(|&length| starts[length as usize + 1] += 1);
    (1..starts.len()).for_each(|length| starts[length] += starts[length - 1]);
    let (mut sorted_lengths, mut sorted) = (vec![0; items.len()], vec![0; items.len()]);
    for (&item, length) in items.iter().zip(lengths) {
        let start = &mut starts[length as usize];
        (sorted_lengths[*start], sorted[*start]) = (length, item);
        *start += 1;
    }
    (sorted_lengths, sorted)
}

#[test]
fn a_product_is_the_same_however_unlike_the_lines_of_a_block_are() {
    use rand::{Rng, SeedableRng};
    let random = &mut rand_pcg::Pcg64Mcg::seed_from_u64(0);
    let lengths = Vec::from_iter((0..43).map(|_| random.random_range(0..4u32).pow(3)));
    let (mut matrix, mut expected) = (Matrix::new(&lengths, 20), vec![0.0; 48]);
    for (line, &length) in (0..).zip(&lengths) {
        for _ in 0..length {
            let (index, negative) = (random.random_range(0..20), random.random());
            matrix.push(line, index, negative);
            expected[line as usize] += if negative { -1.0 } else { 1.0 } * index as f32;
        }
    }
    let mut vector = matrix.operand();
    (0..20).for_each(|index| vector.values()[index] = index as f32);
    vector.negate();
    for _ in ["as pushed", "packed"] {
        let mut product = vec![7.0; 48];
        matrix.multiply(&vector, &mut product);
        assert_eq!(product, expected);
        matrix.pack();
    }
    assert!(!matrix.long_lines.is_empty());
}
