//! How long a run may take, and on what.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Options {
    pub threads: usize,
    pub seed: u64,
    pub time_limit: Option<Duration>,
}

impl Default for Options {
    fn default() -> Self {
        Self { threads: 1, seed: 0, time_limit: None }
    }
}
