//! A large job's tree is megabytes long, and changes little from one to the next (journal/large-jobs.md).
//!
//! So no poll or vote carries it. Whoever hears of a mark that it lacks asks for the verdict, and names the trees that it
//! has. What is abroad is asked of the site's first gateway, so that it crosses once.

use crate::base::message::{Body, Patch, Patched, WantPatch};
use crate::base::outbox::Outbox;
use crate::base::tuning::{FILE_BYTES_PER_TREE_BYTE, MOST_ASKERS};
use crate::base::verdict::Verdict;
use crate::overlay::Overlay;
use crate::truth::{Job, Need, Pull};
use crate::{Digest, JobId, PeerId};
use rand::seq::IteratorRandom;

/// `None` unless the job's trees have travelled so.
pub fn bases(job: &Job) -> Option<Vec<Digest>> {
    job.tree.pull.as_ref().map(|pull| pull.bases.names())
}

/// For a peer's verdict as it is now.
pub fn request(job: JobId, bases: Option<Vec<Digest>>) -> Body {
    bases.map_or(Body::WantVerdict(job), |bases| Body::WantPatch(WantPatch { job, bases, relayed: None }))
}

pub fn on_want(from: PeerId, want: WantPatch, job: &mut Job, out: &Outbox) {
    // A gateway that could not take it would have nothing to pass on.
    if let Some((mark, source)) = want.relayed.filter(|_| job.does_without_file()) {
        job.tree.fetch(mark, source, out);
    }
    let askers = &mut job.tree.pull(out).askers;
    askers.extend((askers.len() < MOST_ASKERS).then_some((from, (want, out.now()))));
}

pub fn on_patched(patched: Patched, job: &mut Job, out: &Outbox) -> Option<Verdict> {
    let pull = job.tree.pull(out);
    // There may be a later one by now, and the source has shown that it answers.
    (pull.source, pull.next_ask) = (None, pull.next_ask.min(out.now() + out.timing.moment()));
    pull.bases.apply(patched)
}

/// In each of the job's turns. Returns whether there is more to wait for.
pub(super) fn exchange(job: &mut Job, overlay: &Overlay, out: &mut Outbox) -> bool {
    let Some(mut pull) = job.tree.pull.take() else { return false };
    ask(&mut pull, job, overlay, out);
    answer(&mut pull, job, out);
    let is_needed = job.is_running() || out.since(pull.used) < out.timing.linger();
    job.tree.pull = is_needed.then_some(pull);
    is_needed
}

fn ask(pull: &mut Pull, job: &Job, overlay: &Overlay, out: &mut Outbox) {
    let own = job.verdict().mark();
    pull.sources.retain(|_, &mut (mark, heard)| {
        own.needs_verdict_of(mark) && out.since(heard) < out.timing.silence()
    });
    if pull.sources.is_empty() {
        (pull.source, pull.next_ask) = Default::default();
        return;
    } else if !out.is_due(pull.next_ask) {
        return;
    }
    pull.bases.add(job.verdict());
    let whole = if pull.bases.is_empty() { job.spec.file.length / FILE_BYTES_PER_TREE_BYTE } else { 0 };
    let patience = out.timing.patch() + out.timing.transfer(whole);
    // The gateway has its turn, then the source itself, and then another.
    pull.source
        .take_if(|(source, since)| !pull.sources.contains_key(source) || out.since(*since) > 2 * patience);
    let all = || pull.sources.keys().copied();
    let at_home = Vec::from_iter(all().filter(|&peer| !out.is_abroad(peer)));
    let next = at_home.into_iter().choose(&mut out.rng).or_else(|| all().choose(&mut out.rng));
    pull.source = pull.source.or(next.map(|source| (source, out.now())));
    let Some((source, since)) = pull.source else { return };
    let gateway = overlay.usable(out.me().site).first().copied();
    let gateway =
        gateway.filter(|&it| it != out.me() && out.is_abroad(source) && out.since(since) < patience);
    let relayed = gateway.map(|_| (pull.sources[&source].0, source));
    out.send(
        gateway.unwrap_or(source),
        Body::WantPatch(WantPatch { job: job.id, bases: pull.bases.names(), relayed }),
    );
    pull.next_ask = out.timer(out.timing.retry());
}

fn answer(pull: &mut Pull, job: &mut Job, out: &mut Outbox) {
    let Pull { bases, askers, answered, .. } = pull;
    answered.retain(|_, (_, until)| out.now() < *until);
    askers.retain(|peer, (want, asked)| {
        let is_on_its_way = answered.get(peer).is_some_and(|(theirs, _)| *theirs == want.bases);
        !is_on_its_way && out.since(*asked) < out.timing.silence()
    });
    if !askers.is_empty() && job.verdict().is_abridged() {
        return job.tree.need(Need::Now);
    }
    let own = job.verdict().mark();
    for (to, (want, _)) in
        askers.extract_if(.., |_, (want, _)| want.relayed.is_none_or(|(mark, _)| !own.needs_verdict_of(mark)))
    {
        let patched = bases.patch(job.id, job.verdict(), &want.bases);
        let bytes = patched.patches.iter().map(Patch::bytes).sum::<usize>();
        answered.insert(to, (want.bases, out.now() + out.timing.transfer(bytes as u32)));
        out.send(to, Body::Patched(Box::new(patched)));
    }
}
