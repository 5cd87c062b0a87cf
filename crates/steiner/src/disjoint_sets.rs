//! Union-find with path halving (Tarjan and van Leeuwen 1984).

pub struct DisjointSets(Vec<u32>);

impl DisjointSets {
    pub fn new(size: usize) -> Self {
        Self((0..size as u32).collect())
    }

    #[inline]
    pub fn find(&mut self, mut item: u32) -> u32 {
        while self.0[item as usize] != item {
            self.0[item as usize] = self.0[self.0[item as usize] as usize];
            item = self.0[item as usize];
        }
        item
    }

    /// As [`DisjointSets::join`], by Rem's algorithm (Patwary, Blair and Manne 2010), which seldom climbs to the top.
    /// Each item must point to a lower one, so the two cannot be mixed.
    #[inline]
    pub fn splice(&mut self, [mut a, mut b]: [u32; 2]) -> bool {
        loop {
            let (above_a, above_b) = (self.0[a as usize], self.0[b as usize]);
            if above_a == above_b {
                return false;
            }
            (a, b) = if above_a > above_b { (a, b) } else { (b, a) };
            self.0[a as usize] = above_a.min(above_b);
            if std::mem::replace(&mut a, above_a.max(above_b)) == a {
                return true;
            }
        }
    }

    /// Merges the second set into the first, whose representative stays. False if they were one already.
    #[inline]
    pub fn join(&mut self, items: [u32; 2]) -> bool {
        let (a, b) = (self.find(items[0]), self.find(items[1]));
        self.0[b as usize] = a;
        a != b
    }
}
