//! How late the keepers answer, and so when a question is worth repeating, and a request worth giving up.
//!
//! A busy peer answers late, and answers every copy. So a question that is repeated before its answer can be back
//! lengthens the very queues that it waits in, and a fleet that has once fallen behind stays so.

use crate::base::outbox::Outbox;
use crate::base::tuning::{ANSWERS_PER_LAG, LAGS_PER_REPEAT};
use crate::{PeerId, Site, Time};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Pace {
    /// When each round of a poll or a canvass was last put to a site. Those that are over stay, for their late answers.
    asked: BTreeMap<(u64, Site), Time>,
    /// Only of the sites that have lately answered.
    lags: BTreeMap<Site, Lag>,
}

#[derive(Default)]
struct Lag {
    /// Each answer is timed from the last copy of its question, so a loss does not pass for a delay.
    mean: Duration,
    measured: Time,
}

impl Pace {
    pub fn on_asked<'a>(&mut self, round: u64, peers: impl IntoIterator<Item = &'a PeerId>, out: &Outbox) {
        self.asked.extend(peers.into_iter().map(|peer| ((round, peer.site), out.now())));
    }

    pub fn on_answer(&mut self, round: u64, from: PeerId, out: &Outbox) {
        if let Some(&asked) = self.asked.get(&(round, from.site)) {
            let lag = self.lags.entry(from.site).or_default();
            lag.mean = (lag.mean * (ANSWERS_PER_LAG - 1) + out.since(asked)) / ANSWERS_PER_LAG;
            lag.measured = out.now();
        }
    }

    /// Whether that peer's answer is more likely lost than on its way.
    pub fn is_overdue(&self, round: u64, peer: PeerId, out: &Outbox) -> bool {
        let lag = self.lags.get(&peer.site).map_or(Duration::ZERO, |lag| lag.mean);
        let patience = (lag * LAGS_PER_REPEAT).min(out.timing.silence());
        self.asked.get(&(round, peer.site)).is_none_or(|&asked| out.since(asked) >= patience)
    }

    /// A request waits longer while answers are coming, but late. If it gave up, it would only be made again.
    pub fn grace(&self, out: &Outbox) -> Duration {
        let is_slow = self.lags.values().any(|lag| lag.mean > out.timing.retry());
        if is_slow { out.timing.slow_quorum() } else { Duration::ZERO }
    }

    pub fn beat(&mut self, out: &Outbox) {
        self.asked.retain(|_, asked| out.since(*asked) < out.timing.lag_memory());
        self.lags.retain(|_, lag| out.since(lag.measured) < out.timing.lag_memory());
    }
}
