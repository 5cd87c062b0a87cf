//! The only source of chance in a run.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::mix;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Which set of draws the tests play. 0 is the usual one.
#[cfg(test)]
pub(crate) fn test_draws() -> u64 {
    std::env::var("GRIDWISE_TEST_DRAWS").map_or(0, |draws| draws.parse().expect("a number"))
}

pub(crate) struct Dice(Pcg64Mcg);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Pcg64Mcg::seed_from_u64(mix(seed)))
    }

    /// An independent stream, so that a change in one part of a run does not reshuffle the others.
    pub fn fork(&mut self) -> Self {
        Self::new(self.number())
    }

    /// Other draws, such as any change to the protocol brings, if [`test_draws`] asks for them.
    #[cfg(test)]
    pub fn redrawn(mut self) -> Self {
        match test_draws() {
            0 => self,
            draws => Self::new(self.number() ^ mix(draws)),
        }
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn within(&mut self, range: RangeInclusive<usize>) -> usize {
        self.0.random_range(range)
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.0.random_range(0..100) < chance
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn one_of<T: Clone>(&mut self, choices: impl Iterator<Item = T>) -> Option<T> {
        let choices: Vec<T> = choices.collect();
        (!choices.is_empty()).then(|| self.pick(&choices))
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.0.random_range(0..=most.as_nanos() as u64))
    }

    /// Between the two numbers of milliseconds, with every order of magnitude as likely as the next.
    pub fn millis(&mut self, least: f64, most: f64) -> Duration {
        // Doubling avoids `powf`, whose last digit may differ between machines.
        let doublings = ((most / least) as u64).ilog2();
        let floor = least * f64::from(1u32 << self.0.random_range(0..=doublings));
        Duration::from_secs_f64((floor * self.0.random_range(1.0..2.0)).min(most) / 1e3)
    }
}
