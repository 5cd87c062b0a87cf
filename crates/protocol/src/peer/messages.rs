//! Takes each message to the layer that it is for.

use super::{Peer, digests};
use crate::PeerId;
use crate::base::message::{Body, Change, Envelope};
use crate::spread::{Spread, patches, send_solution, send_verdict, takes_ends_on_trust};

impl Peer {
    pub(super) fn receive_envelope(&mut self, envelope: Option<Envelope>) {
        match envelope {
            Some(Envelope { from, body }) if from.site < self.out.config().sites && from != self.out.me() => {
                // A site that does not hear this one still sends some parcels straight.
                if !matches!(body, Body::Forward(_)) {
                    self.overlay.detours.on_message(from.site, &self.out);
                }
                // These pass between peers that have no link, and would keep alive one that an end has given up.
                if !matches!(body, Body::Change(_)) {
                    self.overlay.heard_from(from, &self.out);
                }
                self.receive(from, body);
            }
            // One of its seeds is another of its own addresses.
            Some(Envelope {
                from,
                body: body @ (Body::IsDiskEmpty(_) | Body::Change(Change::WhoKeeps(_))),
            }) if from == self.out.me() => self.receive(from, body),
            _ => self.out.stats.messages_refused += 1,
        }
    }

    pub(super) fn receive(&mut self, from: PeerId, body: Body) {
        if matches!(body, Body::Change(Change::Ping(_))) {
            self.judge_own_disk();
        }
        let Self { out, overlay, jobs, spread, answers, passes, readiness, debts, .. } = self;
        match body {
            Body::Beat(_) | Body::Change(Change::Ping(_)) if self.has_left => {}
            Body::Beat(beat) => {
                overlay.on_beat(from, &beat, digests(spread, answers), out);
                answers.keepers.tell_if_different(from, beat.digests.epochs, out);
                // A stranger learns of the jobs from the parents that it is about to find.
                if overlay.is_linked(from) {
                    let is_alike = beat.digests.catalog == spread.catalog.digest();
                    let has_searches = debts.on_beat(from, is_alike, jobs, out);
                    if has_searches || !is_alike || readiness.is_comparing() {
                        passes.begin(from, has_searches, out);
                    }
                }
            }
            Body::Forward(parcel) => {
                if let Some(Envelope { from, body }) = out.on_forward(from, parcel) {
                    self.receive(from, body);
                }
            }
            Body::Comparison(_) if self.scrub.hides_progress(jobs) => {}
            Body::Comparison(comparison) => {
                let completeness = readiness.completeness(passes.is_refilling());
                passes.on_comparison(from, *comparison, completeness, &spread.catalog, jobs, out);
            }
            Body::Differences(answer) => {
                if let Some(outcome) = passes.on_differences(from, *answer, spread, jobs, overlay, out) {
                    readiness.on_outcome(from, outcome.clone());
                    debts.on_outcome(from, outcome, jobs, out);
                }
            }
            Body::IsDiskEmpty(asked) => readiness.on_is_disk_empty(from, asked, out),
            Body::DiskIsEmpty(asked) => overlay.seeds.on_empty(asked),
            Body::Summaries(summaries) => {
                summaries
                    .into_iter()
                    .for_each(|summary| spread.on_summary(from, summary, jobs, overlay, out));
            }
            Body::Placed(placed) => {
                let (job, generation) = (placed.summary.job, placed.generation);
                let file_at = placed.summary.state.has_file.then_some(from).or(placed.file_at);
                spread.on_summary(from, placed.summary, jobs, overlay, out);
                let is_wanted = !placed.is_running || !self.schedule.has_presolve(jobs, out);
                if let Some(job) = jobs.wake(job).filter(|_| is_wanted) {
                    job.hints.file_at = file_at;
                    placed
                        .file_at
                        .into_iter()
                        .for_each(|source| spread.files.on_file_offer(source, job, out));
                    self.schedule.on_placed(from, job, generation, overlay, out);
                }
            }
            Body::WantChunk { job, blob, index } => {
                self.is_mere_chunk = !spread.files.serve_chunk(from, (job, blob), index, jobs, out)
            }
            Body::Chunk { job, blob, index, bytes } => {
                self.is_mere_chunk = !spread.files.on_chunk((job, blob), index, bytes.into_vec(), jobs, out)
            }
            Body::WantSummary(job) => spread.catalog.send_summary(from, job, jobs, out),
            Body::Gossip(batch) => spread.gossip.on_gossip(from, batch, jobs, overlay, out),
            Body::Keep(keep) => {
                if let Some(job) = jobs.learn(keep.spec.clone(), out) {
                    answers.on_keep(from, *keep, job, &mut spread.files, out);
                }
            }
            Body::Change(change) => answers.on_change(from, change, overlay, out),
            Body::Canvass(question) => answers.on_canvass(from, question, jobs, out),
            Body::Canvassed(page) => answers.on_canvassed(from, &page, out),
            Body::Solution(..)
            | Body::Steal(_)
            | Body::CancelSteal
            | Body::Gift(_)
            | Body::NothingToGive
            | Body::Taken(_)
            | Body::RollCall(_)
            | Body::Tasks(..)
            | Body::Setbacks(_)
            | Body::SetAside(_)
            | Body::Agreed(..) => self.schedule.receive(from, body, jobs, answers, overlay, out),
            body => self.receive_about_job(from, body),
        }
    }

    fn receive_about_job(&mut self, from: PeerId, body: Body) {
        let Self { out, jobs, overlay, spread: Spread { files, stopped, .. }, .. } = self;
        let Some(job) = body.job().and_then(|job| jobs.wake(job)) else { return };
        match body {
            Body::WantSolution(id) => send_solution(from, id, job, out),
            Body::Kept(_, ledgers) if job.is_running() => {
                job.plans.add_ledgers(ledgers);
                self.debts.on_ledgers(from, job.id);
            }
            Body::Kept(_, ledgers) => stopped.on_ledgers(from, ledgers, job, files, out),
            Body::WantKept(_, held) => stopped.on_asked(from, held, job, out),
            Body::Verdict(_, mut verdict) => {
                let is_trusted = verdict.end.is_some() && takes_ends_on_trust(overlay);
                self.answers.screen(from, &mut verdict, job, out);
                if is_trusted { job.merge_on_trust(&verdict, out) } else { _ = job.merge(&verdict, out) }
            }
            Body::WantPatch(want) => patches::on_want(from, want, job, out),
            Body::Patched(patched) => {
                if let Some(verdict) = patches::on_patched(*patched, job, out) {
                    let id = job.id;
                    self.receive_about_job(from, Body::Verdict(id, verdict));
                }
            }
            Body::WantVerdict(_) => send_verdict(from, job, out),
            Body::WantTree(_, mark) => {
                job.assemble_if_short_of(mark, out);
                send_verdict(from, job, out);
            }
            Body::Acknowledged(_, mark) => job.acknowledged.raise(mark),
            Body::Vote(vote) => self.answers.on_vote(from, *vote, job, out),
            _ => {}
        }
    }
}
