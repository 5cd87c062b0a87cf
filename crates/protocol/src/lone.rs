//! A fleet of one peer with one job, for a host that has threads and nothing else.
//!
//! It founds no keepers and sends nothing, so what it shows is not acknowledged. Its disk keeps nothing: the host takes
//! a [checkpoint](Lone::checkpoint) when it likes, which the next process takes up as a resumed job would.

use crate::base::disk_format;
use crate::base::snapshot::{PlanOffer, Snapshot};
use crate::base::verdict::Verdict;
use crate::truth::{Alone, Job, Search, job_view};
use crate::{
    Acknowledged, BlobId, Bytes, Config, Digest, Effect, Event, JobId, JobOptions, JobView, Key, Loader,
    Needs, Note, Peer, Report, Spec, Time,
};
use search::{Cost, Failure, Instance, Ledger, Plan, Solution, Trie};
use std::sync::Arc;

/// The verdict, and the plan or the draft with its ledgers.
type Checkpoint = (Verdict, Option<(Snapshot, Bytes)>);

/// Best trees and a lower bound. Unlike ledgers they hold under any plan, so one run can take over another's.
#[derive(Default)]
pub struct Found(Verdict);

impl Found {
    pub fn tree(solution: Solution) -> Self {
        Self(Verdict::of(Arc::new(solution)))
    }

    pub fn bound(bound: Cost) -> Self {
        let mut verdict = Verdict::default();
        verdict.raise_bound(Some(bound));
        Self(verdict)
    }

    /// Its trees at the instance's own prices, for a run whose build or settings may have counted otherwise.
    pub fn trees_for(&self, instance: &dyn Instance) -> Vec<Self> {
        let priced = |tree: &Arc<Solution>| {
            Some(Self::tree(Solution { cost: instance.cost_of(&tree.bytes)?, bytes: tree.bytes.clone() }))
        };
        self.0.solutions().filter_map(priced).collect()
    }

    pub fn without_bound(self) -> Self {
        Self(Verdict { end: None, bound: None, ..self.0 })
    }

    /// If not, its bound and its ledgers count in other units.
    pub fn is_priced_as_in(&self, instance: &dyn Instance) -> bool {
        self.0.is_priced_as_in(instance)
    }

    /// A checkpoint of these findings, and of a draft.
    pub fn with_draft(self, draft: Option<Vec<u8>>) -> Vec<u8> {
        self.with_progress(draft.map(|draft| (PlanOffer::draft(BlobId::of(&draft), None), draft)), Vec::new())
    }

    /// A checkpoint of these findings, and of a plan with each part's best solution and finished codes.
    pub fn with_plan(self, plan: Vec<u8>, parts: Vec<(Solution, Trie)>) -> Vec<u8> {
        self.with_progress(Some((PlanOffer::searched(BlobId::of(&plan)), plan)), parts)
    }

    fn with_progress(self, plan: Option<(PlanOffer, Vec<u8>)>, parts: Vec<(Solution, Trie)>) -> Vec<u8> {
        let parts = parts.into_iter().map(|(best, trie)| (Arc::new(best), trie));
        let progress = plan.map(|(offer, plan)| (Snapshot::of_parts(offer, parts), plan.into()));
        let checkpoint: Checkpoint = (self.0, progress);
        disk_format::encode(&checkpoint)
    }

    pub fn in_checkpoint(bytes: &[u8]) -> Option<Self> {
        disk_format::decode(bytes).map(|(verdict, _): Checkpoint| Self(verdict))
    }

    pub fn lower_bound(&self) -> Cost {
        self.0.lower_bound()
    }

    pub fn is_cheaper_than(&self, other: &Self) -> bool {
        self.0.mark().is_cheaper_than(other.0.mark())
    }

    /// Whether both its trees and its bound are as good.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.mark().covers(other.0.mark().without_ballot())
    }
}

pub struct Lone {
    peer: Peer,
    job: JobId,
    instance: Arc<dyn Instance>,
    /// For the host's workers.
    effects: Vec<Effect>,
    failure: Option<Failure>,
}

impl Loader for Arc<dyn Instance> {
    fn load(&self, _: &[u8], _: &str, _: Needs) -> Result<Option<Self>, Failure> {
        Ok(Some(self.clone()))
    }
}

impl Lone {
    /// Its time begins at zero. A `checkpoint` holds only for the instance that made it, and is taken up as a peer's
    /// records are: it fails unless its plan opens, its solutions are verified again, and its receipts are believed (rule 7).
    pub fn new(
        instance: Arc<dyn Instance>,
        threads: usize,
        seed: u64,
        gap_ppm: Option<u32>,
        checkpoint: Option<&[u8]>,
    ) -> Result<Self, Failure> {
        let decode = |bytes| disk_format::decode(bytes).ok_or(Failure("the checkpoint is damaged".into()));
        let (verdict, progress): Checkpoint = checkpoint.map(decode).transpose()?.unwrap_or_default();
        let config = Config { threads, run_task: instance.runner(), ..Config::alone(seed) };
        let spec = Spec { options: JobOptions { gap_ppm, ..JobOptions::default() }, ..Spec::blank(0) };
        let (mut peer, id) = (Peer::boot(config, Time::ZERO, Vec::new()), spec.id());
        let Peer { jobs, out, requests, .. } = &mut peer;
        let job = jobs.learn(spec, out).expect("its spec is valid");
        job.alone = Some(Box::new(Alone { seed, last_search: None }));
        job.file.receive(Bytes::default());
        job.take_up(instance.clone(), &verdict, progress, out);
        // The saved plan opens before the gap is looked at. A job that ended without it would save no progress.
        job.advance(false, out);
        requests.start_when_ready(id);
        let mut lone = Self { peer, job: id, instance, effects: Vec::new(), failure: None };
        lone.carry_out(Time::ZERO);
        lone.tick(Time::ZERO);
        lone.failure.take().map_or(Ok(lone), Err)
    }

    /// Its trees are verified. Its bound is believed, as a checkpoint's is.
    pub fn offer(&mut self, Found(verdict): &Found) {
        let Peer { jobs, out, .. } = &mut self.peer;
        jobs.wake(self.job).map(|job| job.merge(verdict, out));
    }

    pub fn handle(&mut self, now: Time, event: Event) {
        if let Event::Report(_, Report::Ended(Err(failure))) = &event {
            self.failure.get_or_insert_with(|| failure.clone());
        }
        self.peer.handle(now, event);
        self.carry_out(now);
    }

    /// It may be called at any time, and stops the job if its gap has been reached.
    pub fn tick(&mut self, now: Time) {
        let Peer { jobs, out, .. } = &mut self.peer;
        jobs.wake(self.job).into_iter().for_each(|job| job.stop_at_limits(out));
        self.peer.tick(now);
        self.carry_out(now);
    }

    /// It goes on with so many threads. With none its workers end soon, and all that they had stays in memory.
    pub fn grant(&mut self, now: Time, threads: usize) {
        self.peer.grant(threads);
        self.tick(now);
    }

    pub fn next_tick(&self) -> Time {
        self.peer.next_tick()
    }

    /// Each is a `Start` or an `Order`.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    /// The first. No other peer could do the work instead, so the host should give up.
    pub fn failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    /// Whether the job has ended or failed, or every worker has reported since [`Event::Leave`].
    pub fn is_over(&self) -> bool {
        !self.job().is_running() || self.failure.is_some() || self.peer.has_left()
    }

    pub fn has_solution(&self) -> bool {
        self.job().best_cost().is_some()
    }

    pub fn view(&mut self) -> JobView {
        self.prepare_to_show();
        job_view(self.job(), self.job().verdict(), Acknowledged::WithoutQuorum, &self.peer.out)
    }

    pub fn found(&mut self) -> Found {
        self.prepare_to_show();
        Found(Verdict { ballot: None, ..self.job().verdict().clone() })
    }

    pub fn checkpoint(&mut self) -> impl FnOnce() -> Vec<u8> + use<> {
        self.prepare_to_show();
        let progress = self.latest().map(|latest| (latest.snapshot(), latest.plan_bytes().clone()));
        let checkpoint: Checkpoint =
            (Verdict { end: None, ballot: None, ..self.job().verdict().clone() }, progress);
        move || disk_format::encode(&checkpoint)
    }

    /// Names the plan that is searched, or was at the end.
    pub fn plan(&self) -> Option<Digest> {
        self.search().map(|search| search.offer().id.digest)
    }

    /// Names the draft or the plan that a checkpoint would hold.
    pub fn progress(&self) -> Option<Digest> {
        self.latest().map(|latest| latest.offer().id.digest)
    }

    pub fn ledgers(&self) -> Option<(Arc<dyn Plan>, Vec<Ledger>)> {
        self.search().map(|search| (search.plan().clone(), search.ledgers().cloned().collect()))
    }

    fn job(&self) -> &Job {
        self.peer.jobs.get(self.job).expect("a peer drops no job")
    }

    fn latest(&self) -> Option<&Search> {
        self.job().plans.latest().or(self.job().alone.as_ref()?.last_search.as_ref())
    }

    fn search(&self) -> Option<&Search> {
        self.latest().filter(|latest| !latest.offer().is_draft())
    }

    fn prepare_to_show(&mut self) {
        let Peer { jobs, out, .. } = &mut self.peer;
        if let Some(job) = jobs.wake(self.job) {
            job.assemble_best(out);
            job.prepare_bound();
        }
    }

    fn carry_out(&mut self, now: Time) {
        while let effects = self.peer.take_effects()
            && !effects.is_empty()
        {
            for effect in effects {
                self.perform(effect).into_iter().for_each(|event| self.peer.handle(now, event));
            }
        }
    }

    /// Returns the effect's answer.
    fn perform(&mut self, effect: Effect) -> Option<Event> {
        match effect {
            Effect::Write(id, ..) => return Some(Event::Written(id, Ok(()))),
            Effect::Read(key) => {
                return Some(Event::Read(key, Ok(matches!(key, Key::File(_)).then(Bytes::default))));
            }
            Effect::Look(_) => return Some(Event::Looked(Vec::new())),
            Effect::Load(load) => return Some(Event::Loaded(load.run(&self.instance))),
            Effect::Start(..) | Effect::Order(..) => self.effects.push(effect),
            Effect::Note(Note::Trouble { message, .. }) if self.peer.out.stats.setbacks > 0 => {
                self.failure.get_or_insert(Failure(message));
            }
            _ => {}
        }
        None
    }
}
