//! One round of a request: which peers are asked, and when one is given up on.

use crate::connection::{Call, Connections};
use crate::favourite::Favourite;
use crate::pulse::{Pulse, Stage};
use crate::{Error, ErrorKind};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Method;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// How late a peer may be before the next is asked as well.
const RACE_AFTER: Duration = Duration::from_secs(1);
/// The same once all have been. It doubles each time, since each may be reading a large file.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// During a long call a peer is asked this often whether it is there, since a power cut closes no connection.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// It is given up on once neither the call nor a probe has shown a sign of life for this long.
const SILENCE: Duration = Duration::from_secs(5);
/// Most calls end sooner than this, and need no probe.
const UNPROBED: Duration = Duration::from_secs(3);
/// Probes may reach another peer behind the same address, so even they do not keep a call for ever.
const LONGEST_WORK: Duration = Duration::from_secs(600);
/// A peer hangs up on a reply that has not moved for this long.
pub const STALLED_REPLY: Duration = Duration::from_secs(30);

pub struct Race<'a> {
    pub peers: &'a [String],
    pub connections: &'a Connections,
    pub favourite: &'a Favourite,
    pub expected: Duration,
}

impl<'a> Race<'a> {
    /// Fails once each peer has. While one is alive but quiet they are asked again, since an address may lead to several.
    /// `moved` is raised to when a request that failed had last moved.
    pub async fn round<T, Sending: Future<Output = Result<T, Error>>>(
        &self,
        send: impl Fn(&'a str, Pulse) -> Sending,
        moved: &mut Instant,
    ) -> Result<T, Error> {
        let (first, all) = (self.favourite.get(), self.peers.len());
        let (mut racing, mut pulses, mut failures) = (FuturesUnordered::new(), BTreeMap::new(), Vec::new());
        let (mut asked, mut is_due) = (0, all > 0);
        loop {
            if is_due {
                let (peer, pulse) = (&*self.peers[(first + asked) % all], Pulse::new());
                pulses.insert(asked, pulse.clone());
                racing.push(self.attempt(asked, peer, pulse.clone(), send(peer, pulse)));
                asked += 1;
            }
            let Ok(ended) = timeout(LOOK_EVERY, racing.next()).await else {
                let again = asked.checked_sub(all).map(|times| ASK_AGAIN_AFTER * (1 << times.min(8)));
                let late = self.expected + again.unwrap_or(RACE_AFTER);
                is_due = pulses
                    .values()
                    .map(Pulse::stage)
                    .all(|(stage, quiet)| stage != Stage::Queued && quiet >= late);
                continue;
            };
            let Some((number, outcome)) = ended else { return Err(summarise(&failures)) };
            let index = (first + number) % all;
            match outcome {
                Err(error) if is_one_peers_fault(error.kind) => failures.push((&*self.peers[index], error)),
                outcome => {
                    self.favourite.on_answer(first, index, Instant::now());
                    return outcome;
                }
            }
            *moved = pulses.remove(&number).map_or(*moved, |pulse| pulse.moved().max(*moved));
            is_due = asked < all;
        }
    }

    async fn attempt<T>(
        &self,
        number: usize,
        peer: &str,
        pulse: Pulse,
        sending: impl Future<Output = Result<T, Error>>,
    ) -> (usize, Result<T, Error>) {
        tokio::select! {
            biased;
            reply = sending => (number, reply),
            () = self.until_silent(peer, &pulse) => (number, Err(too_late())),
        }
    }

    async fn until_silent(&self, peer: &str, pulse: &Pulse) {
        let probe = Call::new(Method::GET, "/healthz".into());
        if self.expected <= ASK_AGAIN_AFTER {
            sleep(self.expected + UNPROBED).await;
        }
        let Connections { answered, probed, .. } = self.connections;
        let mut unanswered = Duration::ZERO;
        loop {
            let began = Instant::now();
            sleep(PROBE_EVERY).await;
            // Not by the clock, since this process may have been suspended.
            unanswered += PROBE_EVERY;
            if pulse.stage().1 >= PROBE_EVERY && !probed.is_within(peer, PROBE_EVERY) {
                probed.note(peer);
                let asked = Instant::now();
                let _ =
                    timeout(SILENCE - PROBE_EVERY, self.connections.send(peer, &probe, Pulse::new())).await;
                unanswered += asked.elapsed();
            }
            if answered.is_within(peer, began.elapsed()) {
                unanswered = Duration::ZERO;
            }
            let (stage, quiet) = pulse.stage();
            let longest = match stage {
                Stage::Queued => Duration::MAX,
                Stage::Asking => self.expected + LONGEST_WORK,
                Stage::Replying => STALLED_REPLY,
            };
            if quiet.min(unanswered) >= SILENCE || quiet > longest {
                return;
            }
        }
    }
}

pub fn too_late() -> Error {
    ErrorKind::Unavailable.because("no reply in time")
}

fn is_one_peers_fault(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::Unavailable | ErrorKind::TooSlow | ErrorKind::Unauthorized)
}

fn summarise(failures: &[(&str, Error)]) -> Error {
    // A peer that lacks other peers says what to do, so those come first, and each text once.
    let mut shown: Vec<_> = failures.iter().collect();
    shown.sort_by_key(|(_, error)| error.reason.is_none());
    shown.dedup_by(|(_, one), (_, other)| one.reason.is_some() && one.message == other.message);
    let reason = shown.first().and_then(|(_, error)| error.reason);
    let shown = shown.iter().take(4).map(|(peer, error)| format!("{peer}: {error}"));
    let reasons = shown.collect::<Vec<_>>().join("; ");
    match failures.iter().all(|(_, error)| error.kind == ErrorKind::Unauthorized) {
        true => ErrorKind::Unauthorized.because(format!("refused ({reasons})")),
        false => Error { reason, ..ErrorKind::Unavailable.because(format!("unavailable ({reasons})")) },
    }
}
