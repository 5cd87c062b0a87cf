//! Sparse storage: many short lists in one allocation, and a vector that is swept in order.

/// Magnitudes below this are rounding noise.
pub const NOISE: f64 = 1e-11;

pub type Entry = (u32, f64);

#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
    limit: u32,
}

/// The rows or the columns of a sparse matrix.
#[derive(Default)]
pub struct Lists {
    spans: Vec<Span>,
    entries: Vec<Entry>,
}

impl Lists {
    pub fn clear(&mut self) {
        self.spans.clear();
        self.entries.clear();
    }

    pub fn count(&self) -> usize {
        self.spans.len()
    }

    pub fn size(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get(&self, list: usize) -> &[Entry] {
        let span = self.spans[list];
        &self.entries[span.start as usize..span.end as usize]
    }

    pub fn add_list(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let start = self.entries.len() as u32;
        self.entries.extend(entries);
        let end = self.entries.len() as u32;
        self.spans.push(Span { start, end, limit: end });
    }

    /// A full list moves to the end, with room to double.
    pub fn push(&mut self, list: usize, entry: Entry) {
        let span = &mut self.spans[list];
        if span.end == span.limit {
            let (start, length) = (self.entries.len() as u32, span.end - span.start);
            self.entries.extend_from_within(span.start as usize..span.end as usize);
            *span = Span { start, end: start + length, limit: start + 2 * length + 2 };
            self.entries.resize(span.limit as usize, (0, 0.0));
        }
        self.entries[span.end as usize] = entry;
        span.end += 1;
    }

    pub fn rename(&mut self, names: &[u32]) {
        for entry in &mut self.entries {
            entry.0 = names[entry.0 as usize];
        }
    }

    /// Becomes the transpose of `other`, which must not have been pushed to.
    pub fn transpose(&mut self, other: &Lists, count: usize) {
        self.spans.clear();
        self.spans.resize(count, Span::default());
        for entry in &other.entries {
            self.spans[entry.0 as usize].limit += 1;
        }
        let mut start = 0;
        for span in &mut self.spans {
            *span = Span { start, end: start, limit: start + span.limit };
            start = span.limit;
        }
        self.entries.resize(start as usize, (0, 0.0));
        for list in 0..other.count() {
            for &(index, value) in other.get(list) {
                let span = &mut self.spans[index as usize];
                self.entries[span.end as usize] = (list as u32, value);
                span.end += 1;
            }
        }
    }
}

/// A dense vector with one mark bit for each entry, so that a sweep skips 64 zeros at a time.
/// It is all zero between sweeps.
#[derive(Default)]
pub struct Accumulator {
    values: Vec<f64>,
    marks: Vec<u64>,
    /// Entries touched so far.
    pub work: u64,
}

impl Accumulator {
    pub fn resize(&mut self, length: usize) {
        self.values.resize(length, 0.0);
        self.marks.resize(length.div_ceil(64), 0);
    }

    #[inline]
    pub fn add(&mut self, index: u32, value: f64) {
        self.values[index as usize] += value;
        self.marks[index as usize / 64] |= 1 << (index % 64);
    }

    #[inline]
    pub fn add_all(&mut self, entries: &[Entry], factor: f64) {
        self.work += 4 + entries.len() as u64;
        let (values, marks) = (&mut self.values[..], &mut self.marks[..]);
        for &(index, value) in entries {
            values[index as usize] += factor * value;
            marks[index as usize / 64] |= 1 << (index % 64);
        }
    }

    /// Takes out each nonzero, lowest first. `visit` may add to higher ones.
    #[inline]
    pub fn sweep_up(&mut self, mut visit: impl FnMut(&mut Self, u32, f64)) {
        self.work += self.marks.len() as u64 / 4;
        for word in 0..self.marks.len() {
            while self.marks[word] != 0 {
                self.take(word, self.marks[word].trailing_zeros(), &mut visit);
            }
        }
    }

    /// Takes out each nonzero, highest first. `visit` may add to lower ones.
    #[inline]
    pub fn sweep_down(&mut self, mut visit: impl FnMut(&mut Self, u32, f64)) {
        self.work += self.marks.len() as u64 / 4;
        for word in (0..self.marks.len()).rev() {
            while self.marks[word] != 0 {
                self.take(word, self.marks[word].ilog2(), &mut visit);
            }
        }
    }

    #[inline]
    fn take(&mut self, word: usize, bit: u32, visit: &mut impl FnMut(&mut Self, u32, f64)) {
        self.marks[word] ^= 1 << bit;
        let index = 64 * word as u32 + bit;
        let value = std::mem::take(&mut self.values[index as usize]);
        if value.abs() > NOISE {
            visit(self, index, value);
        }
    }
}
