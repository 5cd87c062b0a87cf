//! Chooses a fleet's first keepers, among the peers that answer a ping.
//!
//! A founding beside another is safe, but its jobs depend on its own few keepers until the two have met. So it waits
//! until the founders can be taken for the fleet: none of them awaits a seed, they are most of the machines that this
//! peer has met, and no more are coming.
//!
//! Each seat that is left empty is a death fewer that the keepers outlive. So a spare takes that of a silent candidate,
//! and a site with no spare waits for those that may only be standing still.
//!
//! The roster alone will not do. It names a peer before its identity is on its disk, and a founder that lost its
//! identity in a restart would be missed for good, though no disk was lost.

use super::attendance::{Attendance, candidates};
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::Pong;
use crate::base::outbox::Outbox;
use crate::base::tuning::{KEEPERS_PER_SITE, SURVIVORS_PER_SITE};
use crate::overlay::Overlay;
use crate::{PeerId, Time};
use std::collections::BTreeMap;

const IF_NEW: &str = "If the fleet is new and has no more machines, run `gridwise recover`";

/// Why no fleet can be founded yet.
#[derive(Clone, Debug, Default, thiserror::Error)]
pub enum Hindrance {
    #[default]
    #[error("this peer is still joining the fleet")]
    Joining,
    #[error("a job must be stored at two sites, and no second site can be reached")]
    OneSite,
    #[error("too few sites have a peer that answers and can store a job. Are their disks full?")]
    NoDisks,
    #[error("the fleet has no keepers that this peer knows of, and it waits for `{0}` of --join. {IF_NEW}")]
    Seed(String),
    #[error(
        "the fleet has no keepers that this peer knows of, and most of its machines are silent. {IF_NEW}"
    )]
    Minority,
}

#[derive(Default)]
pub struct Founders {
    round: Option<Attendance>,
    last_asked: Time,
    /// What each peer of this round has said that it waits for.
    awaited_seeds: BTreeMap<PeerId, String>,
    /// The most candidates that a round has had, and since when. Peers that join a full site change nothing.
    most: Option<(usize, Time)>,
    /// What the last round found.
    hindrance: Hindrance,
}

impl Founders {
    pub fn on_pong(&mut self, from: PeerId, pong: &Pong) {
        match pong.awaited_seed.clone().filter(|_| self.round.is_some()) {
            Some(seed) => self.awaited_seeds.insert(from, seed),
            None => self.awaited_seeds.remove(&from),
        };
    }

    /// Whether a round is waiting for those that have missed a probe.
    pub fn await_stragglers(&self, out: &Outbox) -> bool {
        self.round.as_ref().is_some_and(|round| {
            (out.timing.probe()..=out.timing.stragglers()).contains(&out.since(round.started()))
        })
    }

    /// The first epoch. If an operator has said that the fleet `is_new`, nobody who is silent is waited for.
    pub fn choose(
        &mut self,
        is_new: bool,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) -> Result<Epoch, Hindrance> {
        // Left over from a client that has given up.
        let longest = out.timing.probe() + out.timing.retry();
        if out.since(self.last_asked) > longest {
            *self = Self { most: self.most, ..Self::default() };
        }
        self.last_asked = out.now();
        let round = self.round.take();
        let mut round =
            round.unwrap_or_else(|| Attendance::new(KEEPERS_PER_SITE, &Epochs::default(), overlay, out));
        if has_heard_enough(&mut round, is_new, overlay, out) {
            match self.judge(&round, is_new, overlay, out) {
                Ok(first) => {
                    *self = Self::default();
                    return Ok(first);
                }
                Err(hindrance) => self.hindrance = hindrance,
            }
            if out.is_due(round.started() + out.timing.hurried_ping_gap()) {
                self.awaited_seeds.clear();
                return self.choose(is_new, overlay, out);
            }
        }
        self.round = Some(round);
        let sites = (0..out.config().sites).filter(|&site| !overlay.usable(site).is_empty()).count();
        Err(match self.hindrance.clone() {
            _ if sites < out.config().sites_to_store() => Hindrance::OneSite,
            Hindrance::Seed(_) | Hindrance::Minority if is_new => Hindrance::Joining,
            hindrance => hindrance,
        })
    }

    fn judge(
        &mut self,
        round: &Attendance,
        is_new: bool,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) -> Result<Epoch, Hindrance> {
        let wanted = candidates(KEEPERS_PER_SITE, overlay, out);
        let first = seat(round, overlay, out);
        self.most.take_if(|(most, _)| *most < wanted.len());
        let (_, grew) = *self.most.get_or_insert((wanted.len(), out.now()));
        let is_whole = first.keepers().len() == wanted.len()
            && out.config().sites_in_use().all(|site| first.count_at(site) > 0);
        let calm =
            if is_whole { out.timing.founding_calm() } else { out.timing.founding_calm_with_absentees() };
        let awaited = overlay.awaited_seed(out).or_else(|| self.awaited_seeds.values().next().cloned());
        if let Some(seed) = awaited.filter(|_| !is_new) {
            Err(Hindrance::Seed(seed))
        } else if !first.spans_enough_sites(out.config()) {
            // The first answers may be to pings from before the operator spoke.
            Err(if is_new && !out.is_due(grew + calm) { Hindrance::Joining } else { Hindrance::NoDisks })
        } else if !out.is_due(grew.min(overlay.roster.last_arrival) + calm)
            || !out.is_due(overlay.roster.booted + out.timing.time_to_be_found())
        {
            Err(Hindrance::Joining)
        } else if !is_new && !are_most(round, overlay, out) {
            Err(Hindrance::Minority)
        } else {
            Ok(first)
        }
    }
}

/// The best candidates of each site that have answered.
fn seat(round: &Attendance, overlay: &Overlay, out: &Outbox) -> Epoch {
    let (mut able, wanted) = (round.present(overlay), candidates(SURVIVORS_PER_SITE, overlay, out));
    able.sort_by_key(|one| (one.peer.site, wanted.iter().take_while(|&&peer| peer != one.peer).count()));
    let sites = able.chunk_by(|one, next| one.peer.site == next.peer.site);
    Epoch::first(sites.flat_map(|site| site.iter().take(KEEPERS_PER_SITE)).copied().collect())
}

/// Also asks the spares, once a candidate is late.
fn has_heard_enough(round: &mut Attendance, is_new: bool, overlay: &mut Overlay, out: &mut Outbox) -> bool {
    if !round.is_over(overlay, out) && !out.is_due(round.started() + out.timing.retry()) {
        return false;
    }
    let first = seat(round, overlay, out);
    let has_a_seat = |peer: &PeerId| first.count_at(peer.site) < KEEPERS_PER_SITE;
    round.ask_too(candidates(SURVIVORS_PER_SITE, overlay, out).into_iter().filter(has_a_seat), overlay, out);
    let detector = overlay.detector(out);
    let needed = overlay.roster.all().filter(|one| has_a_seat(&one.peer) && detector.is_alive(one));
    let patience = if is_new { out.timing.probe() } else { out.timing.stragglers() };
    let last_asked = needed.filter_map(|one| round.awaited_since(one.peer, overlay)).max();
    last_asked.is_none_or(|since| out.is_due(since + patience))
}

/// Whether those that are there would be a quorum, had all that were ever met been keepers.
fn are_most(round: &Attendance, overlay: &Overlay, out: &Outbox) -> bool {
    let share = |site| {
        let (heard, known) = overlay.roster.heard_and_known(site, out.now() - out.timing.probe());
        let answered = round.answers(overlay).filter(|answer| answer.process.peer.site == site).count();
        let there = heard.max(answered) as f64 / known.min(KEEPERS_PER_SITE) as f64;
        (known > 0).then_some(there.min(1.0) - 0.5)
    };
    out.config().sites_in_use().filter_map(share).sum::<f64>() > f64::EPSILON
}
