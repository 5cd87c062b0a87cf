//! Everything that a peer holds of one job.

use super::{Restrictions, Search, file, fit, kept, lineage, plan, save};
use crate::base::activity::Activity;
use crate::base::claims::Claims;
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::tuning::CLOCK_OFFSET;
use crate::base::verdict::{End, EndKind, Mark, Verdict};
use crate::base::version::Since;
use crate::overlay::Overlay;
use crate::spread::{Downloads, catalog, gossip};
use crate::{Acknowledged, Assignment, Digest, JobId, JobSample, JobView, Note, Spec, Status, Time};
use search::{Cost, Failure, Instance, Solution, Standing, Trie};
use std::sync::Arc;
use std::time::Duration;

pub struct Job {
    pub id: JobId,
    pub spec: Spec,
    pub file: file::File,
    pub fit: fit::Fit,
    pub verdict: Verdict,
    pub search: Option<Search>,
    /// What is left of the search once the job has stopped unproved.
    pub kept: kept::Kept,
    pub presolve_claims: Claims,
    pub presolve_bound: Cost,
    /// When this peer first could have seen claims on the job's present stage.
    pub watched_since: Time,
    /// When a worker here last started on it. Zero if none has.
    pub last_served: Time,
    /// Whether other peers' ledgers or claims have come in since this peer's workers were last reviewed.
    pub disturbed: bool,
    pub submitted: Time,
    pub restrictions: Restrictions,
    pub failures: Vec<(Assignment, Failure)>,
    /// The verdict should reach the keepers though no client is waiting.
    pub write_through: bool,
    /// A client, or a peer that polls for one, waits for the verdict to be stored here.
    pub is_awaited: bool,
    /// The greatest verdict known to be acknowledged.
    pub(crate) acknowledged: Option<Mark>,
    pub(crate) adoption: plan::Adoption,
    pub(crate) handover: lineage::Handover,
    pub(crate) cadence: gossip::Cadence,
    pub(crate) disk: save::Disk,
    pub(crate) announcements: catalog::Announcements,
}

/// How a peer came to know of a job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// From a client or another peer.
    Told,
    Disk,
}

impl Job {
    pub(crate) fn new(spec: Spec, origin: Origin, out: &mut Outbox) -> Self {
        Self {
            id: spec.id(),
            file: file::File::new(origin != Origin::Told),
            fit: fit::Fit::new(spec.options.needs, out.config()),
            verdict: Verdict::default(),
            search: None,
            kept: Default::default(),
            presolve_claims: Claims::default(),
            presolve_bound: 0,
            watched_since: out.now(),
            last_served: Time::ZERO,
            disturbed: false,
            submitted: out.now(),
            restrictions: Restrictions::default(),
            write_through: false,
            failures: Vec::new(),
            is_awaited: false,
            acknowledged: None,
            adoption: Default::default(),
            handover: Default::default(),
            cadence: Default::default(),
            disk: Default::default(),
            announcements: Default::default(),
            spec,
        }
    }

    pub fn is_running(&self) -> bool {
        self.verdict.end.is_none()
    }

    /// Whether this peer would take work on it. The file is parsed once there is some.
    pub fn is_ready(&self) -> bool {
        self.is_running() && self.file.is_held() && self.fit.takes_work() && !self.restrictions.resting
    }

    /// Whether it is here and fits, and no plan or verdict is on its way that would make new work on it a waste.
    pub fn is_up_to_date(&self) -> bool {
        self.is_running()
            && self.file.is_held()
            && self.fit.takes_work()
            && !self.restrictions.unloaded
            && !self.awaits_plan()
            && !self.is_said_to_have_ended()
    }

    pub fn plan(&self) -> Option<Digest> {
        self.search.as_ref().map(|search| search.offer.id.digest)
    }

    /// The job's share of the fleet, against other jobs'.
    pub fn weight(&self) -> f64 {
        2f64.powi(self.spec.options.priority.into())
    }

    /// The plan's parts, or `None` for the presolve while there is no plan.
    pub fn parts(&self) -> impl Iterator<Item = Option<u32>> + use<> {
        let count = self.search.as_ref().map(|search| search.parts.len() as u32);
        (0..count.unwrap_or(0)).map(Some).chain(count.is_none().then_some(None))
    }

    pub fn claims(&self, part: Option<u32>) -> Option<&Claims> {
        match (&self.search, part) {
            (None, None) => Some(&self.presolve_claims),
            (Some(search), Some(part)) => search.parts.get(part as usize).map(|part| &part.claims),
            _ => None,
        }
    }

    /// Presolve has a trie too, so that it can be claimed and rescued like any subtree. It is a bare root.
    pub fn trie(&self, part: Option<u32>) -> Option<&Trie> {
        match (&self.search, part) {
            (None, None) => Some(Trie::blank()),
            (Some(search), Some(part)) => search.trie(part),
            _ => None,
        }
    }

    /// Adds what this peer's own worker proved. Its solutions came first, so the ledger holds one as good.
    pub fn add_progress(&mut self, part: u32, trie: &Trie, cutoff: Cost) {
        if let Some(search) = &mut self.search {
            _ = search.merge(part, trie, cutoff, true);
        }
    }

    pub fn drop_claims_expired_before(&mut self, moment: Time) {
        let parts = self.search.iter_mut().flat_map(|search| &mut search.parts).map(|part| &mut part.claims);
        parts.chain([&mut self.presolve_claims]).for_each(|claims| claims.drop_expired_before(moment));
    }

    pub fn all_claims(&self) -> impl Iterator<Item = &Claims> {
        self.parts().filter_map(|part| self.claims(part))
    }

    /// Claims the subtree for this peer, or renews the claim.
    pub fn claim(&mut self, subtree: &Subtree, generation: u32, out: &Outbox) {
        match (&mut self.search, subtree.part) {
            (None, None) => self.presolve_claims.claim(&[], generation, out),
            (Some(search), Some(part)) => search.claim(part, &subtree.code, generation, out),
            _ => {}
        }
    }

    pub fn elapsed(&self, out: &Outbox) -> Duration {
        self.verdict.end.as_ref().map_or(out.since(self.submitted), |end| end.elapsed)
    }

    pub(crate) fn was_submitted_ago(&mut self, elapsed: Duration, out: &Outbox) {
        self.submitted = self.submitted.min(out.now() - elapsed.min(CLOCK_OFFSET));
    }

    /// Does whatever is due. Returns whether there is more to wait for.
    pub fn advance(&mut self, overlay: &Overlay, downloads: &mut Downloads, out: &mut Outbox) -> bool {
        self.conclude_if_proved(out);
        self.send_second_copies(overlay, out);
        self.steer_download(overlay, downloads, out);
        let loading = self.advance_file(downloads, out);
        self.merge_unverified(out);
        self.advance_plan(downloads, out);
        let saving = self.save(overlay, out);
        let keeping = !self.is_running() && self.kept.advance(self.id, out);
        let fetching = self.fetch_verdict(out);
        self.is_running() || loading || saving || keeping || fetching
    }

    /// A whole solution from this peer's own presolve.
    pub fn found_whole(&mut self, best: Arc<Solution>, out: &mut Outbox) {
        self.merge(&Verdict::of(best), out);
        self.write_through = true;
    }

    /// Merges a verdict, and returns whether all of it could be verified.
    pub fn merge(&mut self, other: &Verdict, out: &mut Outbox) -> bool {
        if self.is_running() && other.end.is_some() {
            self.assemble_best(out);
        }
        let before = self.verdict.mark();
        match self.file.instance.as_deref() {
            None if self.file.lacks_memory() => self.verdict.merge_unread(other),
            instance => self.verdict.merge(other, instance),
        }
        let after = self.verdict.mark();
        if let Some(end) = after.end.filter(|_| after.end != before.end) {
            if let Some(search) = self.search.take().filter(|_| !matches!(end, EndKind::Optimal)) {
                self.kept.keep(kept::Progress { ledgers: search.snapshot(), plan: search.bytes }, out);
            }
            self.presolve_claims = Claims::default();
            out.note(Note::Ended { job: self.id.to_string(), status: end.status() });
        }
        let complete = after.covers(other.mark());
        if !complete {
            self.file.verify_later(other, out);
        }
        complete
    }

    pub fn end(&mut self, kind: EndKind, failure: Option<String>, out: &mut Outbox) {
        let Standing { lower_bound, nodes, .. } = self.standing();
        let end =
            End { kind, lower_bound, nodes, elapsed: self.elapsed(out), failure, by: Since(Some(out.me())) };
        self.merge(&Verdict { end: Some(end), ..self.verdict.clone() }, out);
        self.write_through = true;
    }

    /// Reports a failure of this peer's own.
    pub fn set_back(&mut self, activity: Activity, failure: Failure) {
        self.restrictions.resting = true;
        self.restrictions.unloaded |= activity == Activity::Load;
        self.failures.push((Assignment { job: self.id, activity, nodes: self.nodes() }, failure));
    }

    /// Sets the job aside for the whole fleet. One peer's trouble is never reason enough (rule 11).
    pub fn fail(&mut self, failure: Failure, out: &mut Outbox) {
        out.note(Note::trouble(self.id, &failure));
        self.end(EndKind::Failed, Some(failure.0), out);
    }

    /// The only way to `optimal`: every part's root is finished (rule 5).
    fn conclude_if_proved(&mut self, out: &mut Outbox) {
        let (Some(search), Some(instance)) = (&self.search, self.file.instance.clone()) else { return };
        if !search.is_finished() || self.restrictions.resting {
            return;
        }
        match search.assemble(&*instance) {
            Ok(best) if best.cost <= self.verdict.mark().cost => {
                self.merge(&Verdict::of(Arc::new(best)), out);
                self.end(EndKind::Optimal, None, out);
            }
            Ok(best) => {
                let failure = Failure(format!("proved {}, but holds a cheaper solution", best.cost));
                self.set_back(Activity::Conclude, failure);
            }
            Err(failure) => self.set_back(Activity::Conclude, failure),
        }
    }

    pub fn stop_at_limits(&mut self, out: &mut Outbox) {
        let options = &self.spec.options;
        let out_of_time = options.time_limit.is_some_and(|limit| self.elapsed(out) >= limit);
        let close_enough = options.gap_ppm.filter(|_| self.search.is_some()).is_some_and(|gap| {
            let Standing { lower_bound, upper_bound, .. } = self.standing();
            u128::from(upper_bound.saturating_sub(lower_bound)) * 1_000_000
                <= u128::from(upper_bound) * u128::from(gap)
        });
        if self.is_running() && (out_of_time || close_enough) {
            self.end(EndKind::Stopped, None, out);
        }
    }

    /// Brings the verdict up to date with the parts' best solutions. It is done only when someone will look.
    pub fn assemble_best(&mut self, out: &mut Outbox) {
        let (Some(search), Some(instance)) = (&mut self.search, &self.file.instance) else { return };
        if std::mem::take(&mut search.improved) {
            let instance: &dyn Instance = &**instance;
            match search.assemble(instance) {
                Ok(best) => self.verdict.merge(&Verdict::of(Arc::new(best)), Some(instance)),
                Err(failure) => out.note(Note::trouble(self.id, failure)),
            }
        }
    }

    pub(crate) fn standing(&self) -> Standing {
        let mut standing = self.search.as_ref().map(Search::standing).unwrap_or_default();
        standing.lower_bound = standing.lower_bound.max(self.presolve_bound);
        standing
    }

    pub fn nodes(&self) -> u64 {
        self.standing().nodes
    }

    pub fn sample(&self, out: &Outbox) -> JobSample {
        let Standing { upper_bound, lower_bound, share_done, .. } = self.standing();
        let costs = self.search.as_ref().map(|_| upper_bound).into_iter();
        let cost = costs.chain(self.verdict.best.as_ref().map(|best| best.cost)).min();
        JobSample { elapsed: self.elapsed(out), cost, lower_bound, share_done }
    }

    pub fn view(&self, shown: &Verdict, acknowledged: Acknowledged, out: &Outbox) -> JobView {
        let Mark { cost, end, .. } = shown.mark();
        let figures = shown.end.as_ref().or(self.verdict.end.as_ref());
        let standing = match figures {
            Some(&End { lower_bound, nodes, .. }) => Standing { lower_bound, nodes, ..Standing::default() },
            None => self.standing(),
        };
        let proved = matches!(end, Some(EndKind::Optimal | EndKind::Infeasible));
        // Presolve offers a solution at once. Unlike a claim or a plan, one that was shown never goes back (rule 9).
        let unended = if shown.best.is_some() { Status::Running } else { Status::Queued };
        JobView {
            job: self.id,
            options: self.spec.options.clone(),
            status: end.map_or(unended, EndKind::status),
            best: shown.best.clone(),
            cheapest: shown.cheapest.as_ref().map(|(_, solution)| solution.clone()),
            acknowledged,
            lower_bound: standing.lower_bound.min(cost),
            nodes: standing.nodes.max(proved.into()),
            share_done: if proved { 1.0 } else { standing.share_done },
            elapsed: self.elapsed(out),
            ended_by: shown.end.as_ref().and_then(|end| end.by.0),
            failure: shown.end.as_ref().and_then(|end| end.failure.clone()),
        }
    }
}
