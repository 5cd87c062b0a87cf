//! A sparse matrix of ones and minus ones, laid out for fast products (SELL-C-σ; Kreutzer and others 2014).
//!
//! Lines are sorted by length and stored in blocks, entry by entry, so that a product is one long run of
//! independent loads, with no branch to mispredict at the end of each short line.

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
    /// Where each block's entries start, and where the last one's end.
    starts: Vec<u32>,
    entries: Vec<[u32; LANES]>,
    /// Where each line's next entry goes.
    ends: Vec<u32>,
    /// The padded length of the vectors that it multiplies.
    width: u32,
}

impl Matrix {
    /// An empty matrix with room for lines of these lengths, which should be sorted.
    pub fn new(lengths: &[u32], width: usize) -> Self {
        let (mut starts, mut ends, mut end) = (vec![0], vec![], 0);
        for block in lengths.chunks(LANES) {
            ends.extend([end; LANES]);
            end += block.iter().copied().max().unwrap_or(0);
            starts.push(end);
        }
        let width = width.next_multiple_of(LANES) as u32;
        Self { starts, entries: vec![[2 * width; LANES]; end as usize], ends, width }
    }

    #[inline]
    pub fn push(&mut self, line: u32, index: u32, negative: bool) {
        let end = &mut self.ends[line as usize];
        self.entries[*end as usize][line as usize % LANES] = index + u32::from(negative) * self.width;
        *end += 1;
    }

    pub fn operand(&self) -> SignedVector {
        SignedVector::new(self.width as usize)
    }

    pub fn size(&self) -> usize {
        LANES * self.entries.len()
    }

    #[inline(never)]
    pub fn multiply(&self, vector: &SignedVector, product: &mut [f32]) {
        let Some(mask) = vector.values.len().checked_sub(1) else { return };
        for (block, product) in self.starts.windows(2).zip(product.as_chunks_mut().0) {
            let mut sums = [0.0; LANES];
            for indices in &self.entries[block[0] as usize..block[1] as usize] {
                for lane in 0..LANES {
                    sums[lane] += vector.values[indices[lane] as usize & mask];
                }
            }
            *product = sums;
        }
    }
}
