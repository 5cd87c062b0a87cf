//! A sparse matrix, line by line.

/// Each entry is an index and a factor.
#[derive(Clone)]
pub struct Lists<T> {
    starts: Vec<u32>,
    pub(crate) entries: Vec<(u32, T)>,
}

impl<T> Default for Lists<T> {
    fn default() -> Self {
        Self { starts: vec![0], entries: Vec::new() }
    }
}

impl<T: Copy + Default> Lists<T> {
    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get(&self, line: usize) -> &[(u32, T)] {
        &self.entries[self.starts[line] as usize..self.starts[line + 1] as usize]
    }

    pub fn push(&mut self, entries: impl IntoIterator<Item = (u32, T)>) {
        self.entries.extend(entries);
        self.starts.push(self.entries.len() as u32);
    }

    pub fn truncate(&mut self, count: usize) {
        self.starts.truncate(count + 1);
        self.entries.truncate(self.starts[count] as usize);
    }

    /// All indices are below `width`.
    pub fn transposed(&self, width: usize) -> Self {
        let (mut starts, mut entries) = (vec![0; width + 2], vec![(0, T::default()); self.entries.len()]);
        self.entries.iter().for_each(|entry| starts[entry.0 as usize + 2] += 1);
        (2..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        for line in 0..self.count() {
            for &(index, factor) in self.get(line) {
                let next = &mut starts[index as usize + 1];
                entries[*next as usize] = (line as u32, factor);
                *next += 1;
            }
        }
        starts.pop();
        Self { starts, entries }
    }
}
