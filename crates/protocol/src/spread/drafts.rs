//! Who takes a large draft, and when (journal/who-gets-drafts.md).
//!
//! Together a batch's drafts are larger than its files, and nearly all are never read. So only those take one at once
//! who work on its job, or would rescue it if its planner died. The rest put it off, for as much work as they could
//! afford to repeat after losing all of those.

use crate::base::holder::Holder;
use crate::base::outbox::Outbox;
use crate::base::tuning::{GATEWAYS, SMALL_DRAFT_BYTES};
use crate::overlay::Overlay;
use crate::truth::Job;

/// Whether this peer plans the job or stands by for it, or is about to.
pub fn is_used_here(job: &Job, out: &Outbox) -> bool {
    job.is_in_work() || job.hints.presolver(out) == Some(Holder::me(out))
}

/// Whether the draft that is on offer can.
pub fn can_wait(job: &Job, overlay: &Overlay, out: &Outbox) -> bool {
    let Some(draft) = job.plans.offered_draft().filter(|draft| draft.length > SMALL_DRAFT_BYTES) else {
        return false;
    };
    let (planner, is_gateway) = (job.hints.presolver(out), overlay.gateway_since().is_some());
    let has_two_copies = |site| {
        let gateways = overlay.usable(site).iter().take(GATEWAYS).filter_map(|&it| overlay.roster.get(it));
        gateways.filter(|member| job.fit.suits(member.capacity())).count() == GATEWAYS
    };
    let is_near = planner.is_some_and(|planner| planner.site == out.me().site);
    let gap = match planner {
        _ if is_used_here(job, out) => return false,
        // It would be of no use yet, and would take the file's place on the link.
        _ if job.fit.is_large() && !job.file.is_held() => return true,
        // It is on the way between the gateways and a leaf.
        _ if is_near && overlay.has_relays(out) && !overlay.is_leaf() => return false,
        _ if !is_gateway => out.timing.draft_gap(),
        Some(planner) if !is_near && has_two_copies(planner.site) => {
            (out.timing.checkpoint() + out.timing.transfer(draft.length)).min(out.timing.draft_gap())
        }
        _ => return false,
    };
    out.since(job.submitted().max(job.hints.took_plan)) < gap
}
