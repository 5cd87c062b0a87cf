//! What is neither finished nor under a lease that stands is an orphan, whatever the cause.
//!
//! A lease stands until it runs out, or until its holder misses a [roll call](super::roll_call). Gateways have the
//! freshest ledgers, so they rescue. The first gateway of the last holder's site acts as the lease runs out, and every
//! other gateway a few beats later, in a fixed order. Since any peer becomes a gateway when those before it are gone,
//! one survivor is enough. A double rescue ends when one of the two yields.

use super::Pool;
use crate::base::claims::{Claims, Lease};
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::spread::tell_all;
use crate::truth::{Job, Jobs};
use crate::{Note, Site};
use search::{Code, Trie};
use std::collections::BTreeSet;
use std::time::Duration;

/// Once a beat.
pub fn rescue(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let turns: Vec<Duration> = (0..out.config().sites).map(|site| turn(site, overlay, out)).collect();
    let (now, lease_time) = (out.now(), out.timing.lease());
    // Only a gateway must remember whose an orphan was.
    let memory =
        overlay.gateway_since().and(turns.iter().max()).map_or(Duration::ZERO, |&last| lease_time + last);
    let on_duty = overlay.gateway_since().filter(|_| !pool.is_leaving() && !overlay.doubts_itself(out));
    jobs.for_each_running(|job| {
        // A live holder's claim may take a whole lease to reach a peer that has only begun to watch.
        let watched = on_duty.map(|since| since.max(job.hints.watched_since()) + lease_time);
        if let Some(watched) = watched.filter(|&watched| watched + turns[usize::from(out.me().site)] <= now) {
            // Work that nobody is known to have claimed is one site's duty, chosen by the job's hash.
            let unclaimed = (watched, usize::from(job.id.0[1]) % turns.len());
            let is_due = |last: Option<Lease>| {
                let (since, site) = last.map_or(unclaimed, |lease| (lease.expires, lease.holder.site.into()));
                since + turns[site] <= now
            };
            rescue_job(job, &|_, lease| lease.expires > now, is_due, pool, overlay, out);
        }
        job.hints.drop_claims_expired_before(now - memory);
    });
}

/// How long after the lease of a peer in `site` has run out it is this gateway's turn.
fn turn(site: Site, overlay: &Overlay, out: &Outbox) -> Duration {
    let order = (site..out.config().sites).chain(0..site).take_while(|&site| site != out.me().site);
    let sites_before = order.filter(|&site| !overlay.usable(site).is_empty()).count() as u32;
    out.timing.next_site_turn() * sites_before
        + out.timing.second_gateway_turn() * u32::from(overlay.place() > 0)
}

/// Queues what lies under no lease that `stands`, if the latest lease on it says that it `is_due`.
/// Returns whether there was any.
pub(super) fn rescue_job(
    job: &mut Job,
    stands: &dyn Fn(&Code, &Lease) -> bool,
    is_due: impl Fn(Option<Lease>) -> bool,
    pool: &mut Pool,
    overlay: &Overlay,
    out: &mut Outbox,
) -> bool {
    if !job.is_up_to_date() {
        return false;
    }
    let (mut subtrees, mut holders) = (0, BTreeSet::new());
    for part in job.parts() {
        let Some((trie, claims)) = job.trie(part).zip(job.hints.claims(part)) else { continue };
        let mut scan = Scan { claims, trie, stands, orphans: Vec::new() };
        scan.visit(trie, &mut Code::new(), None);
        let due = scan.orphans.into_iter().filter(|&(_, lease)| is_due(lease));
        let with_rivals = |(code, lease): (Code, _)| {
            (Vec::from_iter(claims.rivals(&code, trie, out).cloned()), code, lease)
        };
        for (rivals, code, lease) in Vec::from_iter(due.map(with_rivals)) {
            subtrees += 1;
            holders.extend(lease.map(|lease| lease.holder));
            if lease.is_some_and(|lease| overlay.usable(lease.holder.site).is_empty()) {
                // Of the first generation, so that a holder that turns up again keeps its subtree.
                pool.reserve.push(job, Subtree { part, code }, 0, out);
            } else {
                let generation = lease.map_or(0, |lease| lease.generation.saturating_add(1));
                // A lease that missed a roll call has yet to run out. If the splits that lead to it died with its
                // giver, the queue cannot go round it, and would drop the orphan.
                if let Some(claims) = job.hints.claims_mut(part) {
                    rivals.iter().for_each(|rival| claims.claim(rival, generation, out));
                }
                pool.queue.push(job, Subtree { part, code }, generation, out);
            }
        }
    }
    if subtrees > 0 {
        job.hints.hurry();
        pool.to_place.insert(job.id);
        // News comes down slowly, and the site's other gateway is next in turn.
        let others: Vec<_> =
            overlay.gateways().filter(|&peer| !out.is_abroad(peer) && peer != out.me()).collect();
        others.into_iter().for_each(|gateway| tell_all(gateway, job, overlay, out));
        out.stats.rescued += subtrees as u64;
        let boots = holders.iter().map(|holder| holder.boot()).collect();
        let holders = holders.into_iter().filter_map(|holder| overlay.roster.peer_of(holder)).collect();
        out.note(Note::Rescued { job: job.id.to_string(), subtrees, holders, boots });
    }
    subtrees > 0
}

struct Scan<'a> {
    claims: &'a Claims,
    trie: &'a Trie,
    stands: &'a dyn Fn(&Code, &Lease) -> bool,
    /// Each with the lease on it that was renewed last.
    orphans: Vec<(Code, Option<Lease>)>,
}

impl Scan<'_> {
    fn visit(&mut self, node: &Trie, code: &mut Code, mut last: Option<Lease>) {
        if node.is_finished() {
            return;
        }
        let mut leases =
            self.claims.under(code).filter(|(under, _)| self.trie.wanted(under).is_some()).peekable();
        if let Some((at, lease)) = leases.next_if(|(under, _)| under.len() == code.len()) {
            if (self.stands)(at, lease) {
                return;
            }
            last = latest(last, lease);
        }
        let deeper = leases.peek().is_some();
        match node.split() {
            Some(split) if deeper => {
                drop(leases);
                for (decision, child) in split.branches() {
                    code.push(decision);
                    self.visit(child, code, last);
                    code.pop();
                }
            }
            // A claim may be known a moment before the splits that lead to it.
            _ => {
                for (at, lease) in leases {
                    if (self.stands)(at, lease) {
                        return;
                    }
                    last = latest(last, lease);
                }
                self.orphans.push((code.clone(), last));
            }
        }
    }
}

/// With the greater generation of the two, since a rescuer's claim must beat both.
fn latest(so_far: Option<Lease>, lease: &Lease) -> Option<Lease> {
    let so_far = so_far.unwrap_or(*lease);
    let mut latest = if so_far.expires > lease.expires { so_far } else { *lease };
    latest.generation = so_far.generation.max(lease.generation);
    Some(latest)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::claims::Claims;
    use search::Decision;

    #[test]
    fn an_orphan_has_the_date_of_its_latest_lease_and_the_generation_of_its_greatest() {
        let (mut claims, mut out) = (Claims::default(), Outbox::for_test(0, 1));
        claims.claim(&[], 5, &out);
        out.set_time(out.now() + out.timing.beat);
        claims.claim(&[Decision::new(7, true)], 0, &out);
        let mut scan =
            Scan { claims: &claims, trie: Trie::blank(), stands: &|_, _| false, orphans: Vec::new() };
        scan.visit(Trie::blank(), &mut Code::new(), None);
        let [(_, Some(lease))] = scan.orphans[..] else { panic!("not one orphan") };
        assert_eq!((lease.expires, lease.generation), (out.now() + out.timing.lease(), 5));
    }
}
