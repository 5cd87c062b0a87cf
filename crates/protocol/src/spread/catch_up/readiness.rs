//! Whether this peer has caught up with the fleet's jobs since its boot.
//!
//! It has once its disk holds all that one of these held:
//!
//! - a neighbour that had caught up;
//! - after a blackout, when none has: all of a gateway's neighbours, in two sites, if its disk or one of theirs was
//!   filled before, or an operator has recovered the fleet there;
//! - at a fleet's first start: all of a gateway's neighbours, in every site, if its [`Seeds`](crate::overlay::Seeds) are empty too.

use super::passes::Outcome;
use crate::base::message::{Body, Completeness};
use crate::base::outbox::Outbox;
use crate::base::record::seal;
use crate::overlay::Overlay;
use crate::truth::{Jobs, SavePoint};
use crate::{JobId, Key, PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("{0}")]
    Disk(String),
    #[error("the peer is leaving")]
    Leaving,
    #[error("no live peer is known in a second site")]
    OneSite,
    #[error("catching up: it is comparing its jobs with its neighbours'")]
    Comparing,
    #[error("catching up: it is fetching jobs from its neighbours, and knows of {0} so far")]
    Fetching(usize),
    #[error("catching up: it lacks part of job {first}, and of {others} others")]
    Lacking { first: JobId, others: usize },
    #[error("catching up: it has yet to write {0} jobs to its disk")]
    Saving(usize),
    #[error("it is checking the files on its disk")]
    Checking,
    #[error("only one peer has the memory for job {0}, and this one has no room for a copy")]
    NoRoom(JobId),
    #[error("catching up: none of its neighbours has caught up yet")]
    NoSource,
    #[error(
        "its disk and its neighbours' are empty, and a site that may hold jobs is silent. If the fleet is new, \
         start a peer in every site"
    )]
    SilentSite,
    #[error(
        "its disk and its neighbours' are empty, but `{0}` may hold jobs. If the fleet is new, start that peer \
         or take it out of --join"
    )]
    SilentSeed(String),
    #[error("{0}")]
    Keepers(String),
}

pub struct Readiness {
    stage: Stage,
    /// As in [`Completeness::Filled`].
    is_filled: bool,
    /// When to write [`Key::Filled`] if this peer has caught up. `None` once that is done.
    record_at: Option<Time>,
    /// Whether some neighbour was, which rules out a first start.
    has_met_filled: bool,
}

enum Stage {
    /// With what is still to come from each neighbour.
    Comparing(BTreeMap<PeerId, Outcome>),
    /// It is done when no job is left. A leaf holds less, and so begins again if it is promoted.
    Saving { jobs: Vec<(JobId, SavePoint)>, as_leaf: bool },
}

impl Readiness {
    pub fn new(is_filled: bool, out: &Outbox) -> Self {
        let stage = Stage::Comparing(BTreeMap::new());
        Self { stage, is_filled, record_at: (!is_filled).then_some(out.now()), has_met_filled: false }
    }

    /// No disk that is away is a source any more, so those that answer are as full as any will be.
    /// A recovery that was not needed ends only a wait for the silent, and never a refill.
    pub fn on_recovery(&mut self, was_needed: bool, lacks_a_site: bool, overlay: &Overlay) {
        let Stage::Comparing(outcomes) = &self.stage else { return };
        // In a whole fleet, any other peer waits for its gateways' refill.
        let may_await_the_silent = lacks_a_site || overlay.gateway_since().is_some();
        self.is_filled |=
            was_needed || (may_await_the_silent && holds_what_all_had(outcomes, overlay).is_ok());
    }

    pub fn is_comparing(&self) -> bool {
        matches!(self.stage, Stage::Comparing(_))
    }

    pub fn completeness(&self, is_refilling: bool) -> Completeness {
        match &self.stage {
            Stage::Saving { jobs, as_leaf: false } if jobs.is_empty() && !is_refilling => {
                Completeness::CaughtUp
            }
            _ if self.is_filled => Completeness::Filled,
            _ => Completeness::Empty,
        }
    }

    pub fn check(&self, overlay: &Overlay, out: &Outbox) -> Result<(), NotReady> {
        match &self.stage {
            Stage::Comparing(outcomes) => {
                self.has_enough(outcomes, overlay, out).and(Err(NotReady::Comparing))
            }
            Stage::Saving { jobs, .. } if jobs.is_empty() => Ok(()),
            Stage::Saving { jobs, .. } => Err(NotReady::Saving(jobs.len())),
        }
    }

    /// Only what the first pass with a neighbour found is owed. A busy fleet always has something newer.
    pub fn on_outcome(&mut self, from: PeerId, mut outcome: Outcome) {
        self.has_met_filled |= outcome.source.completeness > Completeness::Empty;
        let Stage::Comparing(outcomes) = &mut self.stage else { return };
        if let Some(first) = outcomes.get(&from).filter(|first| first.source == outcome.source) {
            outcome.narrow_to(first);
        }
        outcomes.insert(from, outcome);
    }

    pub fn on_is_disk_empty(&self, from: PeerId, asked: SocketAddr, out: &mut Outbox) {
        if !self.is_filled {
            out.send(from, Body::DiskIsEmpty(asked));
        }
    }

    pub fn on_written(&mut self, synced: bool, out: &Outbox) {
        self.record_at = (!synced).then_some(out.now() + out.timing.back_off());
    }

    pub fn advance(&mut self, on_beat: bool, jobs: &mut Jobs, overlay: &mut Overlay, out: &mut Outbox) {
        overlay.seeds.are_moot = self.is_filled || self.has_met_filled;
        if let Stage::Comparing(outcomes) = &mut self.stage {
            outcomes.retain(|&peer, _| overlay.is_linked(peer));
            // The only filled disks may be far from the gateways.
            self.is_filled |=
                outcomes.values().any(|outcome| outcome.source.completeness > Completeness::Empty)
                    && holds_what_all_had(outcomes, overlay).is_ok();
        }
        match &self.stage {
            Stage::Comparing(outcomes) => match self.has_enough(outcomes, overlay, out) {
                Ok(()) => {
                    let as_leaf = overlay.is_leaf();
                    self.stage = Stage::Saving { jobs: jobs.save_now(as_leaf, out), as_leaf };
                }
                Err(NotReady::SilentSeed(_)) if on_beat => overlay.seeds.ask(out),
                Err(_) => {}
            },
            Stage::Saving { as_leaf: true, .. } if !overlay.is_leaf() => {
                self.stage = Stage::Comparing(BTreeMap::new());
            }
            Stage::Saving { .. } => {}
        }
        if let Stage::Saving { jobs: unsaved, .. } = &mut self.stage {
            while unsaved
                .pop_if(|(job, point)| jobs.get(*job).is_none_or(|job| job.has_saved(*point)))
                .is_some()
            {}
            self.is_filled |= unsaved.is_empty();
            if unsaved.is_empty() && self.record_at.take_if(|time| out.now() >= *time).is_some() {
                out.write(Key::Filled, seal(&()));
            }
        }
    }

    /// Whether this peer has in memory all that it must.
    fn has_enough(
        &self,
        outcomes: &BTreeMap<PeerId, Outcome>,
        overlay: &Overlay,
        out: &Outbox,
    ) -> Result<(), NotReady> {
        let caught_up =
            outcomes.values().filter(|outcome| outcome.source.completeness == Completeness::CaughtUp);
        if let Some(best) = caught_up.map(holds_what_it_had).reduce(Result::or) {
            return best;
        }
        if overlay.gateway_since().is_none() {
            return Err(if outcomes.is_empty() { NotReady::Comparing } else { NotReady::NoSource });
        }
        holds_what_all_had(outcomes, overlay)?;
        // Those that still count this peer among their neighbours are heard within a beat.
        if out.since(overlay.roster.last_arrival) <= out.timing.beat {
            return Err(NotReady::Comparing);
        }
        let sites = overlay.links().chain([out.me()]).map(|peer| peer.site).collect::<BTreeSet<_>>().len();
        if self.is_filled {
            if sites >= out.config().sites_to_store() { Ok(()) } else { Err(NotReady::OneSite) }
        } else if self.has_met_filled {
            Err(NotReady::NoSource)
        } else if sites < out.config().sites_in_use().count() {
            Err(NotReady::SilentSite)
        } else {
            overlay.seeds.in_doubt().map_or(Ok(()), |seed| Err(NotReady::SilentSeed(seed.into())))
        }
    }
}

fn holds_what_all_had(outcomes: &BTreeMap<PeerId, Outcome>, overlay: &Overlay) -> Result<(), NotReady> {
    overlay.links().try_for_each(|peer| holds_what_it_had(outcomes.get(&peer).ok_or(NotReady::Comparing)?))
}

fn holds_what_it_had(outcome: &Outcome) -> Result<(), NotReady> {
    let others = outcome.lacking.len().saturating_sub(1);
    outcome.lacking.first().map_or(Ok(()), |&first| Err(NotReady::Lacking { first, others }))
}
