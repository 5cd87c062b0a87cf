//! Whom a planner asks for help. The longer its tasks wait, the more peers are asked.

use crate::base::message::{Body, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{GATEWAYS, OFFERS_PER_TASK};
use crate::overlay::Overlay;
use crate::schedule::machines::idle_machines;
use crate::truth::Jobs;
use crate::{JobId, PeerId, Time};
use rand::seq::IteratorRandom;
use search::mix;

/// For so many tasks, of a batch that `began` then. Other sites make up what this one lacks.
pub(super) fn offer(
    job: JobId,
    (tasks, began): (usize, Time),
    helps: impl Fn(PeerId) -> bool,
    jobs: &Jobs,
    overlay: &Overlay,
    out: &mut Outbox,
) {
    let waited = 1 + out.since(began).div_duration_f64(out.timing.beat) as usize;
    let (wanted, planner) = (tasks.saturating_mul(OFFERS_PER_TASK * waited), out.me());
    let lacking = wanted - offer_at_home(job, planner, wanted, helps, jobs, overlay, out);
    let abroad = Vec::from_iter(out.config().sites_in_use().filter(|&site| site != planner.site));
    for &site in abroad.iter().filter(|_| lacking > 0) {
        // Either may be dead.
        if let Some(gateway) = overlay.usable(site).iter().take(GATEWAYS).choose(&mut out.rng) {
            let more = u32::try_from(lacking.div_ceil(abroad.len()) - 1).unwrap_or(u32::MAX);
            out.send(*gateway, Body::Tasks(job, Tasks::Offer { planner, more }));
        }
    }
}

/// To so many peers of this site: the same ones each time, which have the blocks. Returns how many of them seem free.
pub fn offer_at_home(
    job: JobId,
    planner: PeerId,
    count: usize,
    helps: impl Fn(PeerId) -> bool,
    jobs: &Jobs,
    overlay: &Overlay,
    out: &mut Outbox,
) -> usize {
    let is_idle = idle_machines(jobs, overlay, out);
    let is_free = |peer| helps(peer) || is_idle(peer);
    let others = overlay.usable(out.me().site).iter().copied().filter(|&peer| count > 0 && peer != out.me());
    let mut peers = Vec::from_iter(others);
    peers.sort_by_cached_key(|&peer| (!is_free(peer), mix(job.short() ^ peer.rank())));
    peers.truncate(count);
    out.send_to_all(&peers, Body::Tasks(job, Tasks::Offer { planner, more: 0 }));
    peers.into_iter().filter(|&peer| is_free(peer)).count()
}
