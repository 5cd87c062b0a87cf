//! What an LP does after its last round: once for its bound, and then for a plan.

use super::Lp;
use crate::crew::Stop;
use crate::network::Network;
use crate::tuning::{
    SETTLING, SETTLING_STEPS, SHARPENING_AGE, SHARPENING_PULL, SHARPENING_RUNS, SHARPENING_STEPS,
};

impl Lp {
    /// Brings the duals to rest on the rows that it has, by ever shorter steps. The values come nearer to keeping those.
    pub fn settle(&mut self, network: &Network, cutoff: f64, stop: &Stop) {
        let age = self.age;
        for factor in SETTLING {
            self.age = age.max(1) * factor;
            self.step(network, SETTLING_STEPS, cutoff, stop);
        }
        self.age = age;
    }

    /// Values that are nearly whole. What is used becomes ever cheaper, and what is not dearer, with a little luck for the halves.
    pub fn sharpened(mut self, network: &Network, seed: u64, stop: &Stop) -> Vec<f64> {
        self.age = SHARPENING_AGE;
        for run in (1..=SHARPENING_RUNS).take_while(|_| !stop.is_set()) {
            let bias = |(link, value): (usize, &f64)| {
                let luck = (search::mix(seed ^ link as u64) % 1024) as f64 / 1024.0 - 0.5;
                SHARPENING_PULL
                    * f64::from(run)
                    * network.links[link].cost as f64
                    * (0.5 - value + luck / 5.0)
            };
            self.biases = self.values.iter().enumerate().map(bias).collect();
            self.price(network);
            if run % (SHARPENING_RUNS / 2) == 0 {
                self.renew_cuts(network, seed, stop);
            }
            self.step(network, SHARPENING_STEPS, self.bound, stop);
        }
        self.values
    }
}
