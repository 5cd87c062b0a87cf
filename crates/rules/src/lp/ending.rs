//! What an LP does after its last round: once for its bound, and then for a plan.

use super::Lp;
use crate::crew::Stop;
use crate::network::Network;
use crate::tuning::{SETTLING, SETTLING_STEPS, SHARPENING_AGE, SHARPENING_TOLERANCE, Sharpening, UNDECIDED};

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

    /// Values that are nearly whole, and the work. What is used becomes ever cheaper, and what is not dearer, with a
    /// little luck for the halves.
    pub fn sharpened(
        mut self,
        network: &Network,
        pace: Sharpening,
        seed: u64,
        stop: &Stop,
    ) -> (Vec<f64>, u64) {
        (self.age, self.tolerance, self.work) = (SHARPENING_AGE, self.tolerance.max(SHARPENING_TOLERANCE), 0);
        let mut before = usize::MAX;
        for run in (1..=pace.runs).take_while(|_| !stop.is_set()) {
            let bias = |(link, value): (usize, &f64)| {
                let luck = (search::mix(seed ^ link as u64) % 1024) as f64 / 1024.0 - 0.5;
                pace.pull * f64::from(run) * network.links[link].cost as f64 * (0.5 - value + luck / 5.0)
            };
            self.biases = self.values.iter().enumerate().map(bias).collect();
            self.price(network);
            if run % pace.runs_to_cuts == 0 {
                self.renew_cuts(network, seed ^ u64::from(run), stop);
            }
            self.step(network, pace.steps, self.bound, stop);
            // Some values cannot go the way that they lean.
            let undecided = self.values.iter().filter(|own| UNDECIDED.contains(own)).count();
            if undecided == 0 || run > pace.runs / 2 && 20 * undecided.abs_diff(before) < before {
                break;
            }
            before = undecided;
        }
        (self.values, self.work)
    }
}
