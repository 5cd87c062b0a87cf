//! Union-find with path halving (Tarjan and van Leeuwen 1984).

pub(crate) struct DisjointSets(Vec<u32>);

impl DisjointSets {
    pub fn new(size: usize) -> Self {
        Self((0..size as u32).collect())
    }

    pub fn find(&mut self, mut item: u32) -> u32 {
        while self.0[item as usize] != item {
            self.0[item as usize] = self.0[self.0[item as usize] as usize];
            item = self.0[item as usize];
        }
        item
    }

    /// Merges the second set into the first, whose representative stays. False if they were one already.
    pub fn join(&mut self, items: [u32; 2]) -> bool {
        let (a, b) = (self.find(items[0]), self.find(items[1]));
        self.0[b as usize] = a;
        a != b
    }
}
