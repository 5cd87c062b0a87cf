//! A sparse matrix of small whole numbers, laid out for products (SELL-C-σ; Kreutzer and others 2014). Lines of like
//! length are stored side by side, so that no branch is mispredicted at the end of each short one.

pub const LANES: usize = 8;
/// An entry has its index above so many bits, and its factor in them.
const FACTOR_BITS: u32 = 5;
pub const FACTORS: std::ops::RangeInclusive<i32> = -(1 << (FACTOR_BITS - 1))..=(1 << (FACTOR_BITS - 1)) - 1;

pub struct Sliced {
    /// Where each block's entries start, and where the last one's end.
    starts: Vec<u32>,
    entries: Vec<[u32; LANES]>,
}

impl Sliced {
    /// The lines' factors are in [`FACTORS`]. `rename` gives each index its place in the vectors to be multiplied.
    pub fn new<'a>(lines: impl Iterator<Item = &'a [(u32, i8)]>, rename: &[u32]) -> Self {
        let (mut starts, mut entries) = (vec![0], Vec::new());
        for block in Vec::from_iter(lines).chunks(LANES) {
            let first = entries.len();
            entries.resize(first + block.iter().map(|line| line.len()).max().unwrap_or(0), [0; LANES]);
            for (lane, line) in block.iter().enumerate() {
                for (entry, &(index, factor)) in entries[first..].iter_mut().zip(*line) {
                    entry[lane] =
                        rename[index as usize] << FACTOR_BITS | factor as u32 & ((1 << FACTOR_BITS) - 1);
                }
            }
            starts.push(entries.len() as u32);
        }
        Self { starts, entries }
    }

    /// The vector's length is a power of two, so that a mask can stand in for the bounds check.
    #[inline(never)]
    pub fn multiply(&self, vector: &[f32], product: &mut [f32]) {
        let Some(mask) = vector.len().checked_sub(1) else { return };
        for (block, product) in self.starts.windows(2).zip(product.as_chunks_mut().0) {
            let mut sums = [0.0; LANES];
            for entries in &self.entries[block[0] as usize..block[1] as usize] {
                let values = entries.map(|entry| vector[(entry >> FACTOR_BITS) as usize & mask]);
                for lane in 0..LANES {
                    let factor = (entries[lane] << (32 - FACTOR_BITS)) as i32 >> (32 - FACTOR_BITS);
                    sums[lane] += factor as f32 * values[lane];
                }
            }
            *product = sums;
        }
    }
}
