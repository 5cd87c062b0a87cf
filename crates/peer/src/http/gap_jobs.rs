//! Has the fleet search the gaps of a proof, as a job like any other. So it is shared, stolen and rescued like one.

use super::answer::view;
use super::refusal::Outcome;
use super::settings::settings;
use super::state::State;
use super::ticket;
use crate::gap_file;
use crate::host::Question;
use crate::loader::JobSettings;
use crate::proofs::Fleet;
use api::{ErrorKind, job_name};
use protocol::{BlobId, Bytes, JobId, JobOptions, JobView, PeerId, Request, Spec, Status};
use search::Gaps;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

/// Each look walks all jobs, and a boot discards the proofs of every forgotten one.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// A collector that died has left its job behind, with a copy of the file. That goes when the proved job is forgotten.
pub async fn forget_orphans(state: Arc<State>) {
    loop {
        tokio::time::sleep(BETWEEN_LOOKS).await;
        let Ok(orphans) = state.question(Question::Orphans).await else { return };
        if orphans.is_empty() {
            state.desk.has_discarded.notified().await;
        }
        for job in orphans {
            dismiss(&state, job).await;
        }
    }
}

/// Returns whether that is settled. If not, another try may succeed.
async fn dismiss(state: &State, job: JobId) -> bool {
    let cancelled = view(state, Request::Cancel { job }).await;
    let forgotten = view(state, Request::Forget { job }).await;
    let may_pass = |outcome: Outcome<JobView>| outcome.is_err_and(|it| it.0.kind == ErrorKind::Unavailable);
    forgotten.is_ok() || !(may_pass(cancelled) || may_pass(forgotten))
}

/// A collector needs no quorum to finish, but its job goes only with one.
async fn dismiss_later(state: Arc<State>, job: JobId) {
    while let Ok(Some(_)) = state.question(|caller| Question::Options(job, caller)).await
        && !dismiss(&state, job).await
    {
        tokio::time::sleep(BETWEEN_LOOKS).await;
    }
}

/// The fleet, as the collector of one job's proof sees it.
pub struct GapJobs {
    state: Arc<State>,
    runtime: Handle,
    /// The proved job and those that it resumed.
    originals: Vec<JobId>,
    options: JobOptions,
    file: Bytes,
}

impl GapJobs {
    pub fn new(state: Arc<State>, proved: &JobView, file: Bytes) -> Outcome<Self> {
        let options = JobOptions {
            name: job_name(&format!("gaps in the proof of {}", proved.options.name)),
            settings: JobSettings {
                gaps_of: Some(proved.job.to_string()),
                origin: None,
                ..settings(&proved.options)?
            }
            .cut_to_fit()
            .encode(),
            priority: proved.options.priority,
            needs: proved.options.needs,
            ..JobOptions::default()
        };
        let originals = proved.options.predecessors().chain([proved.job]).collect();
        Ok(Self { state, runtime: Handle::current(), originals, options, file })
    }

    fn ask(&self, request: Request) -> Outcome<JobView> {
        self.runtime.block_on(view(&self.state, request))
    }

    fn submit(&self, gaps: &Gaps) -> Outcome<JobId> {
        // The gaps, and the file with them, are each copied twice.
        let bytes = postcard::experimental::serialized_size(gaps).unwrap_or(0) + self.file.len();
        let _room = self.state.library.room(2 * bytes as u64)?;
        let file = gap_file::join(gaps, &self.file).filter(|file| file.len() <= protocol::MAX_PACKED_BYTES);
        let file =
            file.ok_or_else(|| ErrorKind::TooLarge.because("the file and its plan are too large together"))?;
        let ticket = self.runtime.block_on(ticket::or_fresh(&self.state, None))?.ticket;
        let spec = Spec { ticket, options: self.options.clone(), file: BlobId::of(&file) };
        let job = spec.id();
        let reply =
            self.ask(Request::Submit { ticket: spec.ticket, options: spec.options, file: file.into() });
        // A submission that failed may still have become a job.
        let view = reply.inspect_err(|_| drop(self.runtime.spawn(dismiss_later(self.state.clone(), job))))?;
        debug_assert_eq!(view.job, job);
        Ok(view.job)
    }
}

impl Fleet for GapJobs {
    fn peers(&self) -> Vec<PeerId> {
        let members = self.runtime.block_on(self.state.members()).map(|fleet| fleet.0).unwrap_or_default();
        let others = members.into_iter().filter(|member| member.alive && member.peer != self.state.me);
        others.map(|member| member.peer).chain([self.state.me]).collect()
    }

    /// A collector that died has left its job behind, and that one's fragments count too.
    fn jobs(&self) -> Vec<JobId> {
        let all = self.runtime.block_on(self.state.jobs(Request::OwnList)).unwrap_or_default().into_iter();
        let helpers =
            all.filter(|(_, options)| options.settings == self.options.settings).map(|(job, _)| job);
        self.originals.iter().copied().chain(helpers).collect()
    }

    fn search(&self, gaps: &Gaps) -> Option<JobId> {
        let warn = |refusal: &super::Refusal| {
            tracing::warn!("the fleet cannot search a proof's gaps: {}", refusal.0.message)
        };
        self.submit(gaps).inspect_err(warn).ok()
    }

    fn has_ended(&self, job: JobId) -> bool {
        let is_running = |view: JobView| matches!(view.status, Status::Queued | Status::Running);
        self.ask(Request::Status { job, seen: None }).is_ok_and(|view| !is_running(view))
    }

    fn nodes_of(&self, job: JobId) -> Option<u64> {
        self.ask(Request::Status { job, seen: None }).ok().map(|view| view.nodes)
    }

    fn dismiss(&self, job: JobId) {
        if !self.runtime.block_on(dismiss(&self.state, job)) {
            self.runtime.spawn(dismiss_later(self.state.clone(), job));
        }
    }
}
