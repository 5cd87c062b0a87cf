//! Who the next keepers should be. It is a hint: any choice is safe, and a good one keeps a quorum at hand.
//!
//! A keeper that a quorum misses gives way at once to a spare of its site. If there is none, its weight can go to those
//! that are left, and they then survive more losses. But they are no longer a majority of the machines, so the fleet may
//! refuse if it is they who die as the absent return. So the weight stays for one grace, whatever the margin.

use super::attendance::candidates;
use super::handover::has_disk;
use super::word::Words;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::outbox::Outbox;
use crate::base::tuning::KEEPERS_PER_SITE;
use crate::overlay::Overlay;
use crate::{Founding, PeerId, Process, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// What one round of probes found.
#[derive(Default)]
pub struct Round {
    pub started: Time,
    /// Those that answered, and could sync a change of keepers.
    pub present: Vec<Process>,
    /// Those of them that can store every job.
    pub able: Vec<Process>,
    pub words: Words,
}

pub struct Succession {
    /// The epoch to hand over to, unless the keepers are as they should be.
    pub next: Option<Epoch>,
    /// Those that can be keepers only while a quorum hears them.
    pub newcomers: Vec<PeerId>,
    /// How long after the round began an absence will have lasted long enough to act on.
    pub due_in: Option<Duration>,
}

pub fn plan(
    foundings: BTreeSet<Founding>,
    round: &Round,
    epochs: &Epochs,
    overlay: &Overlay,
    out: &Outbox,
) -> Option<Succession> {
    let newest = foundings.iter().filter_map(|&founding| epochs.chain(founding).pop()).max()?;
    let (is_pending, is_present) = (epochs.is_pending(newest), |one: &Process| round.present.contains(one));
    let last = newest.clone().without_sites(&out.config().retired);
    let (seated, mut others, newcomers) = take_seats(&last, newest, round);
    // Each pending epoch is one more that polls need a quorum of, so one that can be finished is. More may fall due meanwhile.
    if is_pending && *newest.foundings() == foundings && newest.is_quorum(is_present) {
        return Some(Succession {
            next: Some(newest.clone()),
            newcomers,
            due_in: Some(out.timing.hurried_ping_gap()),
        });
    }
    // What the others say is up to a beat old, so an answer in this round overrules it.
    let missed_for = |one: &Process| match round.able.contains(one) {
        true => Duration::ZERO,
        false => round.words.missed_for(one.peer, newest, out),
    };
    let (probe, grace) = (out.timing.probe(), out.timing.grace());
    let staying: Vec<Process> = seated.iter().copied().filter(|one| missed_for(one) < probe).collect();
    // A site does not grow while one of its keepers is in doubt, since the newcomer may be there to replace that one.
    let in_doubt: Vec<Process> = staying.iter().copied().filter(|one| !round.able.contains(one)).collect();
    others.retain(|one| count_at(&in_doubt, one) == 0 || count_at(&seated, one) == KEEPERS_PER_SITE);
    // A gateway answers its own probes, but would give way again. The next round asks a leaf in place of the missing keeper.
    let (wanted, above) =
        (candidates(KEEPERS_PER_SITE, overlay, out), overlay.upper_half(out.me().site, out));
    others.retain(|one| wanted.contains(&one.peer) || !above.contains(&one.peer));
    let chosen = choose([staying, others].concat(), &last, overlay, out);
    let sparing = |is_spared: &dyn Fn(&Process) -> bool| {
        let mut chosen = chosen.clone();
        for old in seated.iter().filter(|old| is_spared(old)) {
            if !has_disk(&chosen, old) && count_at(&chosen, old) < last.count_at(old.peer.site) {
                chosen.push(*old);
            }
        }
        let next = last.next(foundings.clone(), chosen);
        (next.spans_enough_sites(out.config()) && next.is_quorum(is_present)).then_some(next)
    };
    // A file may be too large for nearly every disk, and the keepers must still follow restarts and deaths.
    let next = sparing(&|old| missed_for(old) < grace)
        .or_else(|| sparing(&|old| missed_for(old) < grace || is_present(old)));
    // No grace is owed where the weight can move and leave every majority a quorum, as that of a site's last keeper can.
    let at_once = |with_grace: &Epoch, site| {
        let is_spared = |old: &Process| {
            (old.peer.site != site || is_present(old)) && with_grace.weighty_keepers().any(|one| one == old)
        };
        sparing(&is_spared).filter(|lean| {
            lean != with_grace
                && lean.is_content_with_any(in_any_majority(with_grace, overlay, out), with_grace)
        })
    };
    let next = next.map(|next| (0..out.config().sites).find_map(|site| at_once(&next, site)).unwrap_or(next));
    let absences = seated.iter().filter(|one| !round.able.contains(one)).map(missed_for);
    let due_in = absences.flat_map(|age| [probe, grace].map(|wait| wait.saturating_sub(age)));
    let due_in = due_in.filter(|wait| !wait.is_zero()).min();
    Some(Succession { next: next.filter(|next| is_pending || !next.is_like(newest)), newcomers, due_in })
}

/// The keepers in their present boots, the other peers that may join them, and those that a quorum must hear first.
fn take_seats(last: &Epoch, newest: &Epoch, round: &Round) -> (Vec<Process>, Vec<Process>, Vec<PeerId>) {
    let keepers: Vec<Process> = last.weighty_keepers().copied().collect();
    let (mut seated, mut others, mut newcomers) = (Vec::new(), Vec::new(), Vec::new());
    for &one in &round.present {
        let has_moved = keepers.iter().any(|keeper| round.words.has_disk_of(&one, keeper));
        let is_able = round.able.contains(&one);
        // A spare takes no weight from anybody who is well.
        let is_spare = !has_moved && count_at(&keepers, &one) == KEEPERS_PER_SITE;
        if keepers.iter().any(|keeper| keeper.peer == one.peer) {
            seated.push(one);
            continue;
        }
        if is_spare || round.words.quorum_hears(one.peer, newest) {
            seated.extend(has_moved.then_some(one));
            others.extend((!has_moved && is_able).then_some(one));
        }
        // Even one that was heard, or two that are both needed could be heard in turn for ever.
        newcomers.extend((!is_spare && (has_moved || is_able)).then_some(one.peer));
    }
    let is_absent =
        |old: &&Process| seated.iter().all(|one| one.peer != old.peer && !round.words.has_disk_of(one, old));
    let absent: Vec<Process> = keepers.iter().filter(is_absent).copied().collect();
    ([seated, absent].concat(), others, newcomers)
}

/// The fewest of these keepers that a majority of the machines can have. In a fleet that is dying off, the dead of the
/// last moments still count among the machines, and those that are past their grace are in no majority.
fn in_any_majority(epoch: &Epoch, overlay: &Overlay, out: &Outbox) -> usize {
    let others = overlay.roster.all().filter(|one| {
        !one.is_lost(out)
            && epoch.count_at(one.peer.site) < KEEPERS_PER_SITE
            && epoch.keepers().iter().all(|keeper| keeper.peer != one.peer)
    });
    let (gone, away): (Vec<Duration>, Vec<Duration>) =
        others.map(|one| one.age(out)).partition(|&age| age >= out.timing.grace());
    let is_dying_off = out.since(overlay.roster.last_arrival) > out.timing.lost();
    let machines = epoch.keepers().len() + away.len() + if is_dying_off { gone.len() } else { 0 };
    (machines / 2 + 1).saturating_sub(away.len())
}

/// Of the same site as this one.
fn count_at(all: &[Process], one: &Process) -> usize {
    all.iter().filter(|other| other.peer.site == one.peer.site).count()
}

/// The keepers that there should be. As few change as may.
pub fn choose(mut present: Vec<Process>, current: &Epoch, overlay: &Overlay, out: &Outbox) -> Vec<Process> {
    let above = BTreeSet::from_iter((0..out.config().sites).flat_map(|site| overlay.upper_half(site, out)));
    present.sort_by_key(|one| {
        let is_backbone = overlay.backbone(one.peer.site).contains(&one.peer);
        (is_backbone, !has_disk(current.keepers(), one), above.contains(&one.peer), one.peer.rank())
    });
    let mut chosen: Vec<Process> = Vec::new();
    for one in present {
        if count_at(&chosen, &one) < KEEPERS_PER_SITE && !has_disk(&chosen, &one) {
            chosen.push(one);
        }
    }
    chosen
}
