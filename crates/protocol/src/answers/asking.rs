//! The one way to ask a quorum. Every question begins with a `Call`, and every answer with an `Echo`, which
//! `Keepers::heed` takes in before the answer may count. A poll, a canvass or a handover says whose answers it lacks, and
//! this says who is asked now. It goes by how late the keepers answer, and so does the giving up of a request.
//!
//! A busy peer answers late, and answers every copy. So a question that is repeated before its answer can be back
//! lengthens the very queues that it waits in, and a fleet that has once fallen behind stays so.

use crate::base::outbox::Outbox;
use crate::base::tuning::{ANSWERS_PER_LAG, LAGS_PER_REPEAT};
use crate::{PeerId, Site, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// One question, which is repeated ever more seldom until it is dropped.
pub struct Asking {
    began: Time,
    due: Time,
    is_repeat: bool,
}

impl Asking {
    pub fn new(out: &Outbox) -> Self {
        Self::from(out.now())
    }

    /// It is first put at that moment.
    pub fn from(began: Time) -> Self {
        Self { began, due: began, is_repeat: false }
    }

    pub fn began(&self) -> Time {
        self.began
    }

    fn age(&self, out: &Outbox) -> Duration {
        out.since(self.began)
    }

    pub fn is_repeat(&self) -> bool {
        self.is_repeat
    }

    pub fn is_due(&self, out: &mut Outbox) -> bool {
        out.is_due(self.due)
    }

    /// The question has changed, so it is put to all at once. It keeps its age.
    pub fn renew(&mut self, out: &Outbox) {
        (self.due, self.is_repeat) = (out.now(), false);
    }

    /// Which of the `unheard` to ask now. The next turn comes after `least_gap` or more.
    pub fn choose(
        &mut self,
        round: u64,
        mut unheard: Vec<PeerId>,
        least_gap: Duration,
        pace: &mut Pace,
        out: &mut Outbox,
    ) -> Vec<PeerId> {
        self.due = self.next_turn(least_gap, out);
        if std::mem::replace(&mut self.is_repeat, true) {
            unheard.retain(|&peer| pace.is_overdue(round, peer, out));
        }
        pace.asked.extend(unheard.iter().map(|peer| ((round, peer.site), out.now())));
        unheard
    }

    pub fn next_turn(&self, least_gap: Duration, out: &mut Outbox) -> Time {
        out.timer((self.age(out) / 4).min(out.timing.beat).max(least_gap))
    }
}

#[derive(Default)]
pub struct Pace {
    /// When each round was last put to a site. Those that are over stay, for their late answers.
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
    pub fn on_answer(&mut self, round: u64, from: PeerId, out: &Outbox) {
        if let Some(&asked) = self.asked.get(&(round, from.site)) {
            let lag = self.lags.entry(from.site).or_default();
            lag.mean = (lag.mean * (ANSWERS_PER_LAG - 1) + out.since(asked)) / ANSWERS_PER_LAG;
            lag.measured = out.now();
        }
    }

    /// Whether that peer's answer is more likely lost than on its way.
    fn is_overdue(&self, round: u64, peer: PeerId, out: &Outbox) -> bool {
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
