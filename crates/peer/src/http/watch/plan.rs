//! A watched job's best tree as a map. Each is written once, however many watchers ask for it.

use super::readings;
use crate::http::answer::{describe, packed_file, settings};
use crate::http::{JobPath, Outcome, Parameters, Shared, State};
use api::{Edges, ErrorKind};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use protocol::{JobId, JobView, Status};
use search::Cost;
use serde::Deserialize;
use std::collections::VecDeque;
use utoipa::{IntoParams, ToSchema};

/// The newest is always kept.
const KEPT_BYTES: usize = 32 << 20;

/// A file's towns and bends take up to this many times its size, with the text.
const ATLAS_GROWTH: u64 = 6;

/// Newest first.
pub type Recent = VecDeque<((JobId, Format), (Status, Option<Cost>), Bytes)>;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Geojson,
    Csv,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PlanParameters {
    #[param(inline)]
    format: Format,
}

/// A watched job's best tree, as GeoJSON or CSV
#[utoipa::path(
    get, path = "/v1/watch/{job}/plan", params(("job" = String, Path), PlanParameters),
    responses(
        (status = 200, content((Object = "application/geo+json"), (String = "text/csv"))),
        (status = "default", body = api::Error),
    ),
)]
pub async fn plan(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(PlanParameters { format }): Parameters<PlanParameters>,
) -> Outcome<impl IntoResponse> {
    let kind = [(
        CONTENT_TYPE,
        if format == Format::Csv { "text/csv; charset=utf-8" } else { "application/geo+json" },
    )];
    let mut recent = state.watch.plans.lock().await;
    let view = readings::require(&state, job)?;
    let (key, version) = ((job, format), (view.status, view.best.as_ref().map(|best| best.cost)));
    if let Some((.., plan)) = recent.iter().find(|kept| (kept.0, kept.1) == (key, version)) {
        return Ok((kind, plan.clone()));
    }
    let plan = write(&state, &view, format).await?;
    recent.retain(|kept| kept.0 != key);
    recent.push_front((key, version, plan.clone()));
    while recent.len() > 1 && recent.iter().map(|(.., plan)| plan.len()).sum::<usize>() > KEPT_BYTES {
        recent.pop_back();
    }
    Ok((kind, plan))
}

async fn write(state: &State, view: &JobView, format: Format) -> Outcome<Bytes> {
    let answer = describe(state, view, Edges::Always).await?.0;
    let (packed, settings) = (packed_file(state, view.job).await?, settings(&view.options)?);
    let library = state.library.clone();
    let write = move || {
        let (loaded, (file, _room)) =
            (library.open(&packed, &settings)?, library.unpack(&packed, ATLAS_GROWTH)?);
        let atlas = loaded.atlas(&file);
        let atlas = atlas.map_err(|failure| ErrorKind::Refused.because(failure))?;
        let mut plan = Vec::new();
        let written = match format {
            Format::Geojson => atlas.write_geojson(&answer, &mut plan),
            Format::Csv => atlas.write_csv(&answer, &mut plan),
        };
        written.map(|()| plan.into()).map_err(|error| ErrorKind::Unavailable.because(error))
    };
    state.offload(write).await
}
