//! Who the next keepers should be. It is a hint: any choice is safe, and a good one keeps a quorum at hand.
//!
//! An absent keeper gives way at once to a spare of its site. If there is none, its weight can go to those that are
//! left, and they then survive more losses. But they are no longer a majority of the machines, so the fleet may
//! refuse if it is they who die as the absent return. Most absences are short, so the weight moves as late as it can.

use super::handover::has_disk;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::outbox::Outbox;
use crate::base::tuning::KEEPERS_PER_SITE;
use crate::overlay::Overlay;
use crate::{Founding, Process, Time};
use std::collections::BTreeSet;
use std::ops::Range;

/// The epoch to hand over to, unless the keepers are as they should be. This peer has heard a quorum throughout
/// `in_touch`. Before that it may have been the one that was cut off.
pub fn next_epoch(
    foundings: BTreeSet<Founding>,
    present: Vec<Process>,
    in_touch: Range<Time>,
    epochs: &Epochs,
    overlay: &Overlay,
    out: &Outbox,
) -> Option<Epoch> {
    let newest = foundings.iter().filter_map(|&founding| epochs.chain(founding).pop()).max()?;
    let is_pending = epochs.is_pending(newest);
    // Each pending epoch is one more that polls need a quorum of, so one that can be finished is.
    if is_pending && *newest.foundings() == foundings && newest.is_quorum(|keeper| present.contains(keeper)) {
        return Some(newest.clone());
    }
    let chosen = choose(present, newest, overlay);
    let is_chosen = |keeper: &Process| chosen.contains(keeper);
    let last = newest.clone().without_sites(&out.config().retired);
    let whole = last.next_sparing(foundings.clone(), &chosen, |_| true);
    let grace = match whole.spare(is_chosen) {
        None | Some(0) => out.timing.probe(),
        // The keepers are then only a sample of the machines, and an unlucky few could take the quorum.
        Some(margin) if margin < margin_of_machines(&chosen, overlay, out) => out.timing.fresh(),
        Some(_) => out.timing.short_absence(),
    };
    // This peer may have only just come on duty or found a quorum. What came before counts once its probes bear it out.
    let is_spared = |old: &Process| {
        let Some(last) = overlay.probes.last_able(old.peer) else { return true };
        let is_long_gone = overlay.roster.get(old.peer).is_some_and(|one| one.is_useless_for(grace, out));
        let wait = match (is_long_gone, last + grace <= in_touch.end) {
            (true, _) => out.timing.probe(),
            (false, true) => out.timing.patience().min(grace),
            (false, false) => return true,
        };
        last.max(in_touch.start) + wait > in_touch.end
    };
    let lean = last.next_sparing(foundings, &chosen, is_spared);
    let is_better = lean != whole && lean.quorums_among(is_chosen) > whole.quorums_among(is_chosen);
    Some(if is_better { lean } else { whole }).filter(|next| is_pending || !next.is_like(newest))
}

/// How many more could be lost, and leave a majority of those that were lately there.
fn margin_of_machines(chosen: &[Process], overlay: &Overlay, out: &Outbox) -> usize {
    let left_at = |site| match chosen.iter().filter(|keeper| keeper.peer.site == site).count() {
        KEEPERS_PER_SITE => overlay.usable(site).len(),
        all_there_are => all_there_are,
    };
    let lately = overlay.roster.all().filter(|member| !member.is_lost(out)).count();
    (0..out.config().sites).map(left_at).sum::<usize>().saturating_sub(lately / 2 + 1)
}

/// The keepers that there should be. As few change as may.
pub fn choose(mut present: Vec<Process>, current: &Epoch, overlay: &Overlay) -> Vec<Process> {
    present.sort_by_key(|one| {
        let is_backbone = overlay.backbone(one.peer.site).contains(&one.peer);
        (is_backbone, !has_disk(current.keepers(), one), one.peer.rank())
    });
    let mut chosen: Vec<Process> = Vec::new();
    for one in present {
        let beside = chosen.iter().filter(|other| other.peer.site == one.peer.site).count();
        if beside < KEEPERS_PER_SITE && !has_disk(&chosen, &one) {
            chosen.push(one);
        }
    }
    chosen
}
