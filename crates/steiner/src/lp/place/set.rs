//! Sets of edges or vertices, at a bit for each that the whole map has.

/// Numbers below some limit, in the order in which they came.
#[derive(Default)]
pub(in crate::lp) struct Set {
    bits: Vec<u64>,
    pub list: Vec<u32>,
}

impl Set {
    pub fn new(limit: usize) -> Self {
        Self { bits: vec![0; limit.div_ceil(64)], list: vec![] }
    }

    #[inline]
    pub fn has(&self, number: u32) -> bool {
        self.bits[number as usize / 64] >> (number % 64) & 1 == 1
    }

    /// Whether it is new.
    #[inline]
    pub fn insert(&mut self, number: u32) -> bool {
        let is_new = !self.has(number);
        if is_new {
            self.bits[number as usize / 64] |= 1 << (number % 64);
            self.list.push(number);
        }
        is_new
    }
}

/// Tells how many members of a set are less than a given one.
pub(in crate::lp) struct Ranks(Vec<(u64, u32)>);

impl Ranks {
    pub fn new(set: &Set) -> Self {
        let word = |before: &mut u32, &bits: &u64| {
            Some((bits, std::mem::replace(before, *before + bits.count_ones())))
        };
        Self(set.bits.iter().scan(0, word).collect())
    }

    #[inline]
    pub fn of(&self, number: u32) -> Option<u32> {
        let ((bits, before), bit) = (self.0[number as usize / 64], 1 << (number % 64));
        (bits & bit != 0).then(|| before + (bits & (bit - 1)).count_ones())
    }

    /// Among the arcs of a set of edges.
    #[inline]
    pub fn of_arc(&self, arc: u32) -> usize {
        self.of(arc / 2).map_or(0, |rank| 2 * rank + arc % 2) as usize
    }
}
