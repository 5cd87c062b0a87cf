//! A request's body, and the memory for it.

use super::extract::Parameters;
use super::partials::Key;
use super::refusal::{Outcome, bad_input};
use super::state::{Shared, State};
use crate::host::Question;
use crate::memory::{MIB, Room, mebibytes};
use crate::turns::Turn;
use api::{ErrorKind, MAX_FILE_BYTES, Received, Upload};
use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::Path;
use http_body_util::BodyExt;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// An upload may stall for this long, and must keep up this rate. Being ahead of it earns no more than that.
const STALL: Duration = Duration::from_secs(10);
const LEAST_BYTES_PER_SECOND: f64 = 10_000.0;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UploadParameters {
    /// Leaves out what is being sent under another ticket.
    ticket: Option<String>,
}

/// How much of an upload this peer has
#[utoipa::path(
    get, path = "/v1/uploads/{hash}", params(("hash" = String, Path), UploadParameters),
    responses((status = 200, body = Received), (status = "default", body = api::Error)),
)]
pub async fn received(
    state: Shared,
    Path(hash): Path<String>,
    Parameters(parameters): Parameters<UploadParameters>,
) -> Outcome<Json<Received>> {
    let key = Key::new(hash.parse().map_err(bad_input)?, parameters.ticket.as_deref());
    Ok(Json(Received { bytes: state.uploads.partials.received(key) }))
}

pub async fn receive(state: &State, body: Body) -> Outcome<(Vec<u8>, Room, Turn)> {
    receive_rest(state, None, body).await
}

/// Room is taken as bytes arrive, so a stated length alone reserves nothing. Until it has its turn to be read, an
/// upload counts towards its user's share.
pub async fn receive_rest(
    state: &State,
    named: Option<(Key, usize)>,
    mut body: Body,
) -> Outcome<(Vec<u8>, Room, Turn)> {
    if body.size_hint().lower() > MAX_FILE_BYTES as u64 {
        return Err(Upload::too_large().into());
    }
    let (mut deadline, upload) = (Instant::now() + STALL, state.uploads.begin());
    let mut sink = state.uploads.partials.open(named, state.memory.take(0)?, state.memory.share())?;
    loop {
        let frame = upload.unless_ended(timeout_at(deadline, body.frame())).await;
        let frame = frame.inspect_err(|_| drop(sink.take()))?;
        let Some(frame) = frame.map_err(|_| ErrorKind::TooSlow.because("the upload is too slow"))? else {
            let (bytes, room) = (whole(state, sink.take()?).await?, sink.room.hand_over());
            drop(sink);
            let turn = upload.unless_ended(state.queues.for_an_upload(&bytes)).await?;
            return Ok((bytes, room, turn));
        };
        let piece = frame.map_err(bad_input)?.into_data().unwrap_or_default();
        let earned = Duration::from_secs_f64(piece.len() as f64 / LEAST_BYTES_PER_SECOND);
        deadline = (deadline + earned).min(Instant::now() + STALL);
        let length = sink.add(&piece)?;
        upload.bytes.store(length as u64, Ordering::Relaxed);
        let fits = match length > MAX_FILE_BYTES {
            true => Err(Upload::too_large().into()),
            // The bytes are held already. The room is for their copy.
            false => insist_on(state, &mut sink.room, (length as u64).next_multiple_of(MIB / 4)).await,
        };
        fits.inspect_err(|_| drop(sink.take()))?;
    }
}

async fn whole(state: &State, (bytes, hash): (Vec<u8>, Option<blake3::Hash>)) -> Outcome<Vec<u8>> {
    let Some(hash) = hash else { return Ok(bytes) };
    let fault = ErrorKind::BadInput.because("the upload does not add up to its hash: send it again, whole");
    state.offload(move || if blake3::hash(&bytes) == hash { Ok(bytes) } else { Err(fault) }).await
}

pub async fn insist_on(state: &State, room: &mut Room, bytes: u64) -> Outcome<()> {
    if let Err(error) = room.insist_on(bytes) {
        state.uploads.make_room(&state.memory);
        room.empty();
        refuse_if_hopeless(state, bytes).await?;
        return Err(error.into());
    }
    Ok(())
}

pub async fn has_met_the_fleet(state: &State) -> Outcome<bool> {
    let members = state.members().await?.0;
    let is_met = |(site, _): &(_, &str)| members.iter().any(|it| it.peer.site == *site && it.memory > 0);
    let sites = &state.revocations.sites;
    let knows_sizes = !members.iter().any(|it| it.may_be_larger);
    Ok(knows_sizes && sites.in_use().filter(is_met).count() >= sites.in_use().count().min(2))
}

/// In MiB for jobs.
pub async fn largest_peer(state: &State) -> Outcome<u32> {
    let peers = state.members().await?.0.into_iter().map(|member| member.memory);
    Ok(peers.fold(state.memory.for_jobs(), u32::max))
}

/// What the largest peer has no room for while it holds nothing but this request, no later try will find room for.
/// A small request is never to blame.
pub async fn refuse_if_hopeless(state: &State, bytes: u64) -> Outcome<()> {
    let (wanted, all) = (mebibytes(bytes), state.memory.for_jobs());
    let may_be = wanted > all / 3
        && largest_peer(state).await? == all
        && state.question(Question::FreeIfIdle).await?.is_some();
    let is_alone = || state.memory.has_one_user();
    if may_be
        && has_met_the_fleet(state).await?
        && is_alone()
        && state.library.room(bytes).is_err()
        && is_alone()
    {
        let fault = format!(
            "the file takes {wanted} MiB of memory beside its upload, and --memory leaves the largest peer {all} MiB for jobs"
        );
        return Err(ErrorKind::TooLarge.because(fault).into());
    }
    Ok(())
}
