//! From an upload, or a stopped job, to an acknowledged job. A file that does not load never becomes one.

use super::audit::Entry;
use super::dated::Dated;
use super::extract::{JobPath, Parameters};
use super::gate::require_owner;
use super::listing::restored_successor;
use super::receiving::{has_met_the_fleet, insist_on, largest_peer, receive_rest, refuse_if_hopeless};
use super::refusal::{Outcome, Refusal, bad_input};
use super::settings::settings;
use super::state::{Shared, State};
use super::{answer, partials, ticket};
use crate::access::User;
use crate::library::bytes_to_read;
use crate::loader::{JobSettings, Loaded, gap_ppm};
use crate::memory::{Room, mebibytes};
use crate::trace::{Mark, Step};
use api::{
    Answer, Assurance, Edges, ErrorKind, MAX_NAME_BYTES, ResumeParameters, SubmitParameters, Upload, job_name,
};
use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_ENCODING;
use axum::{Extension, Json};
use protocol::{
    BlobId, Bytes, JobId, JobOptions, JobView, MAX_PACKED_BYTES, Needs, Reply, Request, Spec, Status, Ticket,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Between sites, beside other traffic.
const SLOWEST_COPY_BYTES_PER_SECOND: f64 = 500_000.0;
const BETWEEN_TRIES: Duration = Duration::from_millis(50);
const MOST_PRIORITY: i8 = 8;

/// Submit an instance file. The reply comes once the job is acknowledged
#[utoipa::path(
    post, path = "/v1/jobs", params(SubmitParameters),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, body = Answer), (status = "default", body = api::Error)),
)]
pub async fn submit(
    state: Shared,
    Extension(user): Extension<User>,
    Extension(entry): Extension<Arc<Entry>>,
    Parameters(parameters): Parameters<SubmitParameters>,
    headers: HeaderMap,
    body: Body,
) -> Outcome<Json<Answer>> {
    let (began, options) = (Instant::now(), options(&parameters)?);
    let ticket = parameters.ticket.as_deref().map(|text| ticket::redeem(&state, text)).transpose()?;
    let is_packed = is_packed(&headers)?;
    let without = parameters.without.iter().flat_map(|names| names.split_terminator(',')).map(str::to_owned);
    let assurance = parameters.assurance.unwrap_or(Assurance::Verify);
    let (round, edges) = (parameters.round.clone(), parameters.edges.unwrap_or_default());
    let mut settings = JobSettings { without: without.collect(), assurance, round, ..JobSettings::default() };
    settings.owner = Some(user.name);
    settings.without.sort();
    settings.without.dedup();

    let (body, mut room, turn) =
        receive_rest(&state, partials::named(&headers, parameters.ticket.as_deref())?, body).await?;
    let file = if is_packed {
        state.offload(move || Ok(body.into())).await?
    } else {
        pack(&state, body, &mut room).await?
    };
    room.empty();
    let uploaded = began.elapsed();
    let (mut draft, loaded) = Draft::check(&state, options, settings, file).await?;
    // The library keeps no large file that nothing uses, and this peer is likely to plan it.
    let parsed = Some(loaded).filter(|_| draft.options.needs.is_large());
    draft.upload = Some((began, uploaded));
    drop(turn);
    if let Some((ticket, is_old)) = ticket {
        draft.has_old_ticket = is_old;
        return draft.submit(&state, ticket, parsed, edges, &entry).await;
    }
    let fresh = ticket::or_fresh(&state, None).await?;
    // With the founding, so that no retry is tied to keepers that the peer has given up on.
    let blank = Ticket { nonce: 0, founding: fresh.ticket.founding, founders: Vec::new() };
    let mut attempt = state.unanswered.begin(draft.spec(blank).id(), fresh.clone());
    let mut answer = draft.clone().submit(&state, attempt.ticket.clone(), parsed, edges, &entry).await;
    let is_called_off =
        |answer: &Json<Answer>| matches!(answer.status, api::Status::Cancelled | api::Status::Forgotten);
    if attempt.ticket.ticket != fresh.ticket && answer.as_ref().is_ok_and(is_called_off) {
        attempt.ticket = fresh.clone();
        answer = draft.submit(&state, fresh, None, edges, &entry).await;
    }
    attempt.is_answered = !matches!(&answer, Err(Refusal(error)) if error.kind == ErrorKind::Unavailable);
    answer
}

/// The header is a list, in any case, and may be repeated (RFC 9110).
fn is_packed(headers: &HeaderMap) -> Outcome<bool> {
    let lists = headers.get_all(CONTENT_ENCODING).iter();
    let codings = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b',')).map(<[u8]>::trim_ascii);
    match Vec::from_iter(codings.filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case(b"identity")))[..] {
        [] => Ok(false),
        [coding]
            if ["zstd", Upload::ENCODING].iter().any(|it| coding.eq_ignore_ascii_case(it.as_bytes())) =>
        {
            Ok(true)
        }
        _ => Err(ErrorKind::UnsupportedEncoding.because("the content encoding must be zstd, or none").into()),
    }
}

/// The room is for one copy of the text.
async fn pack(state: &State, text: Vec<u8>, room: &mut Room) -> Outcome<Bytes> {
    let (bytes, text) = state.offload(move || Ok((packing::bytes_to_pack(&text), text))).await?;
    insist_on(state, room, bytes.max(room.bytes())).await?;
    let pack = move || {
        let upload = Upload::new(&text)?;
        drop(text);
        Ok(upload.0[..].into())
    };
    state.offload(pack).await
}

/// The library keeps no file that is large for its peer. If the job is acknowledged at once, its worker would parse it again.
const UNTIL_A_WORKER_BEGINS: Duration = Duration::from_secs(2);

/// A large file takes minutes to reach a second site. A client that was refused meanwhile would send it to each peer in
/// turn, and each would parse it. So it is kept waiting, for as long as a quorum answers.
async fn acknowledge(
    state: &Shared,
    spec: Spec,
    file: Bytes,
    mut parsed: Option<Loaded>,
    edges: Edges,
) -> Outcome<Json<Answer>> {
    let deadline =
        Instant::now() + Duration::from_secs_f64(file.len() as f64 / SLOWEST_COPY_BYTES_PER_SECOND);
    let view = loop {
        let outcome = answer::view(state, Request::SubmitHashed(spec.clone().into(), file.clone())).await;
        if let Some(parsed) = parsed.take() {
            let held = if spec.options.needs.is_large() { UNTIL_A_WORKER_BEGINS } else { Duration::ZERO };
            tokio::spawn(async move {
                tokio::time::sleep(held).await;
                tokio::task::spawn_blocking(|| drop(parsed));
            });
        }
        let may_be_copying = matches!(&outcome, Err(Refusal(error)) if error.kind == ErrorKind::Unavailable)
            && spec.options.needs.is_large()
            && Instant::now() < deadline;
        if !may_be_copying
            || !matches!(state.ask(Request::ReachQuorum(spec.ticket.clone())).await?, Reply::Quorum)
        {
            break outcome.map_err(|refusal| naming(spec.id(), refusal))?;
        }
        tokio::time::sleep(BETWEEN_TRIES).await;
    };
    tracing::info!(job = %view.job, name = view.options.name, "job acknowledged");
    answer::describe(state, &view, edges).await
}

/// The job may be acknowledged after its client has given up.
fn naming(job: JobId, Refusal(mut error): Refusal) -> Refusal {
    if error.kind == ErrorKind::Unavailable {
        error.message += &format!(". If it becomes a job after all, that is {job}");
    }
    Refusal(error)
}

/// A job whose file has loaded.
#[derive(Clone)]
pub struct Draft {
    options: JobOptions,
    settings: JobSettings,
    file: Bytes,
    blob: BlobId,
    /// When it began, and how long it took.
    upload: Option<(Instant, Duration)>,
    /// An earlier release issued it.
    pub has_old_ticket: bool,
}

impl Draft {
    /// Fills in all that depends on the file, which is packed.
    pub async fn check(
        state: &State,
        mut options: JobOptions,
        mut settings: JobSettings,
        file: Bytes,
    ) -> Outcome<(Self, Loaded)> {
        let library = state.library.clone();
        let allow_synthetic = state.allow_synthetic;
        let (largest, held) = (largest_peer(state).await?, file.clone());
        // A peer that has yet to meet the fleet may have a larger one to come.
        let too_large =
            if has_met_the_fleet(state).await? { ErrorKind::TooLarge } else { ErrorKind::Unavailable };
        let check = move || {
            if file.len() > MAX_PACKED_BYTES {
                let fault =
                    format!("a fleet takes a file that packs to {} GiB at most", MAX_PACKED_BYTES >> 30);
                return Err(ErrorKind::TooLarge.because(fault));
            }
            // One that is too large even under zstd is not unpacked.
            let may_fit = || bytes_to_read(&file).is_ok_and(|bytes| mebibytes(bytes) <= largest);
            let file = if Upload::is_zstd(&file) && may_fit() { library.unwrap_pieces(file)? } else { file };
            let bytes = bytes_to_read(&file)?;
            let to_read = mebibytes(bytes);
            if to_read > largest {
                return Err(too_large.because(format!(
                    "the file takes {to_read} MiB of memory to read, and --memory leaves the largest peer {largest} MiB for jobs"
                )));
            }
            let of_text = |text: &[u8]| (maps::brief_notes(text), maps::Forced::of(text));
            let (mut loaded, (notes, forced)) = library.read(&file, bytes, &settings, of_text)?;
            // A restored job's tree and bound count in the decimals that it had.
            if settings.origin.is_none() {
                loaded.ensure_solvable(&forced).map_err(|failure| ErrorKind::BadInput.because(failure))?;
                loaded = library.keep_prizes(&mut settings, loaded, &file)?;
            }
            // Only here: if workers refused too, a job that one peer accepted would fail on the others.
            if loaded.file().is_none() && !allow_synthetic {
                return Err(ErrorKind::Refused.because("a SYNTHETIC job needs a peer with --allow-synthetic"));
            }
            loaded.check_for_fleet().map_err(|failure| ErrorKind::BadInput.because(failure.0))?;
            options.needs = Needs { to_read, to_work: mebibytes(loaded.bytes_to_plan(bytes)) };
            // Workers would search the plan that such a file brings, and its receipts are easy to forge.
            let mut settings = JobSettings { gaps_of: None, ..settings.for_file(&loaded, notes) };
            // An answer without its edges has only these notes. A restored job keeps those that it had.
            let doubt = loaded.file().and_then(|own| own.doubts().find(|own| !settings.notes.contains(own)));
            let doubt = doubt.filter(|_| settings.origin.is_none());
            settings.notes.splice(..0, doubt.cloned());
            let settings =
                if settings.origin.is_some() || doubt.is_some() { settings.cut_to_fit() } else { settings };
            if options.name.is_empty() {
                options.name = job_name(loaded.name().unwrap_or("unnamed"));
            }
            let blob = BlobId::of(&file);
            Ok((Self { options, settings, blob, file, upload: None, has_old_ticket: false }, loaded))
        };
        let outcome = state.offload(check).await;
        if matches!(&outcome, Err(Refusal(error)) if error.kind == ErrorKind::Unavailable) {
            state.uploads.make_room(&state.memory);
            let file = held.clone();
            let bytes = state.offload(move || bytes_to_read(&file)).await?;
            refuse_if_hopeless(state, bytes).await?;
        }
        outcome
    }

    fn spec(&self, ticket: Ticket) -> Spec {
        Spec {
            ticket,
            options: JobOptions { settings: self.settings.encode(), ..self.options.clone() },
            file: self.blob,
        }
    }

    async fn submit(
        mut self,
        state: &Shared,
        dated: Dated,
        parsed: Option<Loaded>,
        edges: Edges,
        entry: &Entry,
    ) -> Outcome<Json<Answer>> {
        self.settings.submitted = Some(dated.milliseconds);
        let job = self.spec(dated.ticket.clone()).id();
        if let Some((began, uploaded)) = self.upload {
            state.stopwatch.mark(|| Mark::Submitted {
                job: job.to_string(),
                name: self.options.name.clone(),
                bytes: self.file.len(),
                upload_micros: uploaded.as_micros() as u64,
                check_micros: began.elapsed().saturating_sub(uploaded).as_micros() as u64,
            });
        }
        let _lap = state.stopwatch.begin(Step::Accept, job);
        let (spec, file) = self.finish(state, dated.ticket, entry).await?;
        acknowledge(state, spec, file, parsed, edges).await
    }

    /// From here on the job may come to exist, so the audit log is told.
    pub async fn finish(self, state: &Shared, ticket: Ticket, entry: &Entry) -> Outcome<(Spec, Bytes)> {
        let mut job = (self.spec(ticket), self.file);
        if self.has_old_ticket {
            job = ticket::earlier_job(state, &job.0, &job.1).await?.unwrap_or(job);
        }
        entry.set_job(job.0.id());
        entry.begin().await?;
        Ok(job)
    }
}

/// Carry on from where a job stopped. The reply is the job that does so, which is this one if it runs or is proved
#[utoipa::path(
    post, path = "/v1/jobs/{job}/resume", params(("job" = String, Path), ResumeParameters),
    responses((status = 200, body = Answer), (status = "default", body = api::Error)),
)]
pub async fn resume(
    state: Shared,
    Extension(user): Extension<User>,
    Extension(entry): Extension<Arc<Entry>>,
    JobPath(job): JobPath,
    Parameters(parameters): Parameters<ResumeParameters>,
) -> Outcome<Json<Answer>> {
    let (time_limit, gap_ppm) = limits(parameters.time_limit, parameters.gap)?;
    require_owner(&state, &user, job).await?;
    let mut view = answer::view(&state, Request::Status { job, seen: None }).await?;
    if matches!(view.status, Status::TimeLimit | Status::Cancelled | Status::Failed) {
        entry.begin().await?;
        view = successor(&state, &view, Request::Resume { job, time_limit, gap_ppm }).await?;
        tracing::info!(job = %view.job, resumes = %job, "job acknowledged");
    }
    if view.status == Status::Forgotten {
        return Err(ErrorKind::Refused
            .because(format!("job {} is forgotten, and its progress with it", view.job))
            .into());
    }
    answer::describe(&state, &view, parameters.edges.unwrap_or_default()).await
}

/// A job has one, even if either of the two has been exported and restored.
async fn successor(state: &Shared, stopped: &JobView, resume: Request) -> Outcome<JobView> {
    let restored = async || match restored_successor(stopped.job, state.jobs(Request::List).await?) {
        Some(job) => answer::view(state, Request::Status { job, seen: None }).await.map(Some),
        None => Ok(None),
    };
    if settings(&stopped.options)?.origin.is_some()
        && let Some(view) = restored().await?
    {
        return Ok(view);
    }
    let view = answer::view(state, resume).await?;
    Ok(if view.status == Status::Forgotten { restored().await?.unwrap_or(view) } else { view })
}

/// All but the settings and the needs, which depend on the file.
fn options(parameters: &SubmitParameters) -> Outcome<JobOptions> {
    let name = parameters.name.clone().unwrap_or_default();
    if name != job_name(&name) {
        return Err(bad_input(format!("a name is up to {MAX_NAME_BYTES} bytes, with no control characters")));
    }
    let priority = priority(parameters.priority.unwrap_or(0))?;
    let (time_limit, gap_ppm) = limits(parameters.time_limit, parameters.gap)?;
    Ok(JobOptions { name, priority, time_limit, gap_ppm, ..JobOptions::default() })
}

pub fn priority(priority: i8) -> Outcome<i8> {
    let allowed = Some(priority).filter(|priority| (-MOST_PRIORITY..=MOST_PRIORITY).contains(priority));
    allowed.ok_or_else(|| bad_input(format!("a priority is from -{MOST_PRIORITY} to {MOST_PRIORITY}")))
}

fn limits(time_limit: Option<f64>, gap: Option<f64>) -> Outcome<(Option<Duration>, Option<u32>)> {
    if time_limit.is_some_and(|seconds| !(0.0..1e9).contains(&seconds)) {
        return Err(bad_input("a time limit is from 0 to 1e9 seconds"));
    }
    if gap.is_some_and(|gap| !(0.0..=1.0).contains(&gap)) {
        return Err(bad_input("a gap is a share from 0 to 1"));
    }
    Ok((time_limit.map(Duration::from_secs_f64), gap.and_then(gap_ppm)))
}
