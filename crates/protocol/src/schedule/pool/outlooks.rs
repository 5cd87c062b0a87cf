//! Who raises a job's lower bound, and who forecasts its end.
//!
//! Both take the whole ledger, so leaves do neither. The peers that have it share the deepening, and one of them makes the
//! survey, whose forecast goes round with the gossip. None of it is claimed, since nobody waits for it.

use super::workers::Workers;
use crate::base::outbox::Outbox;
use crate::base::task::OutlookTurn;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{Digest, JobId, Order, PeerId, Site};
use rand::Rng;
use rand::seq::IteratorRandom;
use search::mix;
use search::outlook::{Allowance, Outlook};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// A worker holds a copy for as long as it gives the outlook a turn.
type Shared = Arc<Mutex<Outlook>>;

#[derive(Default)]
pub struct Outlooks {
    outlooks: BTreeMap<(JobId, Digest), (Shared, Allowance)>,
    /// Their cursors take memory, so there are none while any job runs that this peer was short of memory with.
    crowded_by: Vec<JobId>,
}

impl Outlooks {
    /// Returns whether that frees anything.
    pub fn give_up(&mut self, jobs: &Jobs) -> bool {
        self.crowded_by = jobs.running().map(|job| job.id).collect();
        !std::mem::take(&mut self.outlooks).is_empty()
    }

    /// Once a beat, one worker gives one outlook a turn.
    pub fn beat(
        &mut self,
        holds: impl Fn(JobId) -> bool,
        workers: &Workers,
        jobs: &Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let mut known = std::mem::take(&mut self.outlooks);
        self.crowded_by.retain(|&job| jobs.get(job).is_some_and(Job::is_running));
        // A death in an outlook's turn would be laid to the worker's own job.
        let has_suspects = jobs.running().any(|job| job.hints.restrictions.alone);
        if overlay.is_leaf() || has_suspects || !self.crowded_by.is_empty() {
            return;
        }
        for job in jobs.running().filter(|job| job.is_ready()) {
            let surveys = surveyor(job, overlay, out) == Some(out.me());
            let Some(plan) = job.plan().filter(|_| surveys || holds(job.id)) else { continue };
            let new = || (Arc::new(Mutex::new(Outlook::new(out.rng.random()))), Allowance::default());
            let (outlook, mut earned) = known
                .remove(&(job.id, plan))
                .filter(|(outlook, _)| !outlook.is_poisoned())
                .unwrap_or_else(new);
            // The job's other holders are taken to be like this one.
            let share =
                out.timing.beat.mul_f64((job.holders(out) * out.threads()) as f64 * out.timing.outlook_share);
            let sharers: usize = (0..out.config().sites).map(|site| with_ledgers(site, overlay).len()).sum();
            earned.deepening += share / sharers.max(1) as u32;
            earned.survey = if surveys { earned.survey + share } else { Default::default() };
            self.outlooks.insert((job.id, plan), (outlook, earned));
        }
        let is_any_out = self.outlooks.values().any(|(outlook, _)| Arc::strong_count(outlook) > 1);
        // The worker with the smallest subtree is the least likely to keep a thief waiting.
        let searching = workers.iter().filter(|slot| slot.searching().is_some());
        if let Some(slot) = searching.max_by_key(|slot| slot.depth()).filter(|_| !is_any_out)
            && let Some((&(job, plan), (outlook, earned))) = self.outlooks.iter().choose(&mut out.rng)
            && let Some(search) = jobs.get(job).and_then(Job::search)
        {
            let (ledgers, longest) = (search.ledgers().cloned().collect(), out.timing.longest_outlook_turn());
            let turn = OutlookTurn { job, plan, outlook: outlook.clone(), ledgers, earned: *earned, longest };
            slot.order(Order::LookAhead(turn), out);
        }
    }
}

/// The peers of a site that hold whole ledgers.
fn with_ledgers(site: Site, overlay: &Overlay) -> &[PeerId] {
    Some(overlay.backbone(site)).filter(|backbone| !backbone.is_empty()).unwrap_or(overlay.usable(site))
}

/// A peer with whole ledgers. It is drawn by the job's hash, so that it seldom changes.
fn surveyor(job: &Job, overlay: &Overlay, out: &Outbox) -> Option<PeerId> {
    let draw = |number: u64| mix(number ^ u128::from_le_bytes(job.id.0) as u64);
    let sites = (0..out.config().sites).filter(|&site| !overlay.usable(site).is_empty());
    let site = sites.min_by_key(|&site| draw(site.into()))?;
    with_ledgers(site, overlay).iter().copied().min_by_key(|peer| draw(peer.rank()))
}
