//! A region that is not divided: how hard its cases have been, and whether to cut it after all.

use crate::effort::Effort;
use crate::separator::halves::{Extent, Halves, better};
use crate::separator::table::Table;
use crate::tuning::{SWITCH_MARGIN, UNPAID_RATIO};
use rand::Rng;

pub(super) struct Leaf {
    pub table: Table,
    /// The searches that have begun, and their work.
    pub searches: u64,
    search_work: u64,
    /// The best way that is known to cut it, and the work of looking.
    halves: Option<Halves>,
    look_work: u64,
}

impl Leaf {
    pub fn new(table: Table) -> Self {
        Self { table, searches: 0, search_work: 0, halves: None, look_work: 0 }
    }

    /// Counts the work of a search, and returns halves if those now look cheaper than going on.
    pub fn reconsider(&mut self, work: u64, random: &mut impl Rng, effort: &mut Effort) -> Option<Halves> {
        self.search_work += work;
        let (growth, before) = (self.growth(), self.look_work);
        while growth > 0.0 && UNPAID_RATIO * self.look_work < self.search_work && !effort.interrupted() {
            self.halves = better(self.halves.take(), &self.table.region, growth, random, &mut self.look_work);
        }
        effort.spend(self.look_work - before);
        let left = self.work_left();
        self.halves.take_if(|halves| SWITCH_MARGIN as f64 * halves.work(growth) < left)
    }

    fn extent(&self) -> Extent {
        Extent::of(&self.table.region)
    }

    /// The mean, or a guess.
    pub fn work_of_search(&self) -> f64 {
        (self.search_work as f64 + self.extent().easy_work() / 2.0) / (self.searches as f64).max(1.0)
    }

    /// As for [`Extent::work`].
    fn growth(&self) -> f64 {
        (self.work_of_search() / self.extent().easy_work()).max(1.0).ln() / self.extent().edges as f64
    }

    pub fn forecast(&self) -> f64 {
        self.work_left().min(self.halves.as_ref().map_or(f64::MAX, |halves| halves.work(self.growth())))
    }

    /// If it is not cut.
    fn work_left(&self) -> f64 {
        let begun = self.searches as f64;
        let most = self.extent().cases as f64 - begun + 1.0;
        (self.extent().searches() - begun).max(begun / 2.0).min(most)
            * (self.work_of_search() + self.extent().table_work())
    }
}
