//! A watched job's best tree as a map. Each is written once, however many watchers ask for it.

use super::readings;
use crate::http::answer::{describe, packed_file, settings};
use crate::http::import::{ATLAS_GROWTH, Allowance, while_wanted};
use crate::http::{JobPath, Outcome, Parameters, Shared, State, bad_input};
use api::{Edges, ErrorKind};
use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use maps::gis::{Fields, Source, write};
use maps::plan::{Comparison, Drawing, Figures};
use protocol::{JobId, JobView, Status};
use search::Cost;
use serde::{Deserialize, Serialize};
use std::collections::{HashSet, VecDeque};
use utoipa::{IntoParams, ToSchema};

/// The newest is always kept.
const KEPT_BYTES: usize = 32 << 20;

/// Newest first.
pub type Recent = VecDeque<((JobId, Format), (Status, Option<Cost>), Bytes)>;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Geojson,
    Gpkg,
    /// One row a cable.
    Csv,
    /// The bill of materials, as CSV.
    Bill,
    /// What its import skipped, joined or could not reach, as GeoJSON.
    Report,
    /// All its roads or routes, as one GeoJSON MultiLineString.
    Roads,
    /// Its row in a table of variants, and the hashes of its instance and of those that it was made of, as JSON.
    Figures,
}

const GEOJSON: &str = "application/geo+json";

impl Format {
    fn content_type(self) -> &'static str {
        match self {
            Self::Geojson | Self::Report | Self::Roads => GEOJSON,
            Self::Figures => "application/json",
            Self::Gpkg => "application/geopackage+sqlite3",
            Self::Csv | Self::Bill => "text/csv; charset=utf-8",
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PlanParameters {
    #[param(inline)]
    format: Format,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CompareParameters {
    /// The earlier job.
    with: String,
}

/// A watched job's best tree, as a plan
#[utoipa::path(
    get, path = "/v1/watch/{job}/plan", params(("job" = String, Path), PlanParameters),
    responses(
        (status = 200, content((Object = "application/geo+json"), (String = "text/csv"), (String = "application/geopackage+sqlite3"))),
        (status = "default", body = api::Error),
    ),
)]
pub async fn plan(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(PlanParameters { format }): Parameters<PlanParameters>,
) -> Outcome<impl IntoResponse> {
    Ok(([(CONTENT_TYPE, format.content_type())], written(&state, job, format).await?))
}

/// What a watched job's best tree adds to an earlier job's, and drops from it, as `gridwise compare --geojson` writes
#[utoipa::path(
    get, path = "/v1/watch/{job}/compare", params(("job" = String, Path), CompareParameters),
    responses((status = 200, body = Object, content_type = GEOJSON), (status = "default", body = api::Error)),
)]
pub async fn compare(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(CompareParameters { with }): Parameters<CompareParameters>,
) -> Outcome<impl IntoResponse> {
    let earlier = written(&state, with.parse().map_err(bad_input)?, Format::Geojson).await?;
    let plans = [earlier, written(&state, job, Format::Geojson).await?];
    let compare = move |allowance: &Allowance| {
        let written = allowance.run(|budget| {
            let [a, b] = plans
                .each_ref()
                .map(|bytes| Drawing::read(&Source { name: "the plan", bytes }.into(), budget));
            let mut changes = Vec::new();
            Ok(Comparison::new(&a?, &b?, budget)?.write_geojson(&mut changes).map(|()| changes))
        });
        written?.map_err(|error| ErrorKind::Unavailable.because(error))
    };
    Ok(([(CONTENT_TYPE, GEOJSON)], while_wanted(&state, compare).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VariantsParameters {
    /// Their ids, with commas between. The others are held against the first.
    jobs: String,
}

#[derive(Serialize, ToSchema)]
pub struct Variants {
    /// A row for each job.
    #[schema(value_type = Vec<Object>)]
    table: Vec<Fields>,
    csv: String,
    /// Spend against sites served, as SVG.
    plot: String,
}

/// Watched jobs side by side, as `gridwise compare` shows many plans
#[utoipa::path(
    get, path = "/v1/watch/variants", params(VariantsParameters),
    responses((status = 200, body = Variants), (status = "default", body = api::Error)),
)]
pub async fn variants(
    state: Shared,
    Parameters(VariantsParameters { jobs }): Parameters<VariantsParameters>,
) -> Outcome<Json<Variants>> {
    let mut plans: Vec<Figures> = Vec::new();
    let mut named = HashSet::new();
    for job in jobs.split(',').map(str::parse::<JobId>) {
        let job = job.map_err(bad_input)?;
        if !named.insert(job) {
            continue;
        }
        let figures = written(&state, job, Format::Figures).await?;
        plans.push(serde_json::from_slice(&figures).map_err(bad_input)?);
    }
    while_wanted(&state, move |_| {
        let (table, mut csv) = (Figures::table(&plans), Vec::new());
        let plot = write::csv(&table, &mut csv).and_then(|()| Figures::plot(&plans));
        let plot = plot.map_err(|error| ErrorKind::Unavailable.because(error))?;
        let table = table.rows.into_iter().map(|row| row.fields).collect();
        Ok(Json(Variants { table, csv: String::from_utf8_lossy(&csv).into(), plot }))
    })
    .await
}

async fn written(state: &Shared, job: JobId, format: Format) -> Outcome<Bytes> {
    let mut recent = state.watch.plans.clone().lock_owned().await;
    let view = readings::require(state, job).await?;
    let (key, version) = ((job, format), (view.status, view.best.as_ref().map(|best| best.cost)));
    if let Some((.., plan)) = recent.iter().find(|kept| (kept.0, kept.1) == (key, version)) {
        return Ok(plan.clone());
    }
    // Writing cannot be stopped. So it keeps the lock when its client hangs up, and never takes a second thread.
    let state = state.clone();
    let written = tokio::spawn(async move {
        let plan = write(&state, &view, format).await?;
        recent.retain(|kept| kept.0 != key);
        recent.push_front((key, version, plan.clone()));
        // Small ones stay when large ones go: a table of variants needs one for each job.
        let mut left = KEPT_BYTES.max(plan.len() + KEPT_BYTES / 32);
        recent.retain(|(.., plan)| left.checked_sub(plan.len()).map(|rest| left = rest).is_some());
        Ok(plan)
    });
    written.await.map_err(|error| ErrorKind::Unavailable.because(error))?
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
        let (answer, mut plan) = (atlas.adopt(answer), Vec::new());
        let written = match format {
            Format::Geojson => atlas.plan(&answer).write_geojson(&mut plan),
            Format::Gpkg => atlas.plan(&answer).write_geopackage(&mut plan),
            Format::Csv => atlas.plan(&answer).write_csv(&mut plan),
            Format::Bill => write::csv(&atlas.plan(&answer).bill.layer(), &mut plan),
            Format::Report => {
                let whole = atlas.plan(&answer);
                whole.write_layer(&whole.report, &mut plan)
            }
            Format::Figures => {
                serde_json::to_writer(&mut plan, &atlas.plan(&answer).figures()).map_err(Into::into)
            }
            Format::Roads => atlas.write_roads(&mut plan),
        };
        written.map(|()| plan.into()).map_err(|error| ErrorKind::Unavailable.because(error))
    };
    state.offload(write).await
}
