//! A set of small numbers that is emptied at once.

pub(super) struct Marks {
    stamps: Vec<u32>,
    now: u32,
}

impl Default for Marks {
    fn default() -> Self {
        Self { stamps: Vec::new(), now: 1 }
    }
}

impl Marks {
    /// Afterwards it can hold the numbers below `limit`.
    #[inline]
    pub fn clear(&mut self, limit: usize) {
        if self.now == u32::MAX {
            *self = Self::default();
        }
        self.now += 1;
        if self.stamps.len() < limit {
            self.stamps.resize(limit, 0);
        }
    }

    #[inline]
    pub fn has(&self, number: u32) -> bool {
        self.stamps[number as usize] == self.now
    }

    #[inline]
    pub fn remove(&mut self, number: u32) {
        self.stamps[number as usize] = 0;
    }

    /// Says whether it is new.
    #[inline]
    pub fn add(&mut self, number: u32) -> bool {
        std::mem::replace(&mut self.stamps[number as usize], self.now) != self.now
    }
}
