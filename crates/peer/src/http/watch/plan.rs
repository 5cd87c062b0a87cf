//! A watched job's best tree as a map. Each is written once, however many watchers ask for it.

use super::readings;
use crate::http::caller;
use crate::http::extract::{JobPath, Parameters, json};
use crate::http::map_task::{
    Done, Format, GEOJSON, Inputs, Task, for_a_bid, from_json, unavailable, write_json,
};
use crate::http::map_work::{self, Job};
use crate::http::refusal::{Outcome, bad_input};
use crate::http::state::{Shared, State};
use crate::http::watched::plans::{Key, Plans, version};
use crate::lock;
use crate::packed::PackedAnswer;
use crate::turns::Turn;
use api::{Answer, ErrorKind};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use maps::Budget;
use maps::gis::{Fields, Source, write};
use maps::plan::{Assumptions, Comparison, Country, Detail, Drawing, Figures, Passed};
use protocol::JobId;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::io::Write;
use utoipa::{IntoParams, ToSchema};

/// Beside the largest, so that a region's roads do not push out its plan. But all of them stay within this fraction of the peer's limit.
const KEPT_BYTES: usize = 32 << 20;
const KEPT_FRACTION: u64 = 16;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PlanParameters {
    /// A plan needs one, and a map takes none.
    #[param(inline)]
    pub format: Option<Format>,
    /// Budgets, with commas between, as for `--phases`.
    phases: Option<String>,
    /// In metres.
    optical_reach: Option<f64>,
    all_attributes: Option<bool>,
    /// The text of a sheet, as for `--equipment`.
    equipment: Option<String>,
    /// These four are those of the business case, as for `--take-up` and the rest.
    take_up: Option<String>,
    yearly_revenue: Option<f64>,
    years: Option<f64>,
    discount: Option<String>,
}

impl PlanParameters {
    pub fn detail(&self) -> Outcome<Detail> {
        let assumptions = Assumptions {
            take_up: self.take_up.as_deref(),
            yearly_revenue: self.yearly_revenue,
            years: self.years,
            discount: self.discount.as_deref(),
        };
        Detail::new(self.all_attributes == Some(true), self.optical_reach, self.phases.as_deref())
            .and_then(|own| for_a_bid(own, self.equipment.as_deref(), assumptions))
            .map_err(bad_input)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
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
    Parameters(asked): Parameters<PlanParameters>,
) -> Outcome<impl IntoResponse> {
    let (format, detail) =
        (asked.format.ok_or_else(|| bad_input("a plan needs its `format`"))?, asked.detail()?);
    let turn = turn(&state).await;
    Ok(([(CONTENT_TYPE, format.content_type())], in_detail(&state, &turn, (job, format, detail)).await?))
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
    let turn = turn(&state).await;
    let [a, b] =
        [with.parse().map_err(bad_input)?, job].map(|job| written(&state, &turn, job, Format::Geojson));
    let plans: [_; 2] = match state.memory.left() >= crate::child::AMPLE_ROOM {
        true => tokio::try_join!(a, b)?.into(),
        false => [a.await?, b.await?],
    };
    Ok(([(CONTENT_TYPE, GEOJSON)], map_work::run(&state, Task::Compare, plans).await?))
}

pub fn write_changes(mut plans: Inputs, budget: &Budget, reply: &mut dyn Write) -> Done {
    // They are the peer's own, so neither can unpack to more than its size says.
    let read = |plan: Option<Vec<u8>>| {
        let source = Source { name: "the plan", bytes: &plan.unwrap_or_default() };
        Drawing::read(&source.into(), &Budget::unlimited()).map_err(|error| bad_input(error).0)
    };
    let [a, b] = [plans.next(), plans.next()];
    let (a, b) = rayon::join(|| read(a), || read(b));
    let (a, b) = (a?, b?);
    let comparison = Comparison::new(&a, &b, budget).map_err(|error| bad_input(error).0)?;
    let written = comparison.write_geojson(reply).map_err(unavailable);
    maps::drop_aside((a, b, comparison));
    written
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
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
) -> Outcome<Response> {
    let (turn, mut plans, mut named) = (turn(&state).await, Vec::new(), HashSet::new());
    for job in jobs.split(',').map(str::parse::<JobId>) {
        let job = job.map_err(bad_input)?;
        if named.insert(job) {
            plans.push(written(&state, &turn, job, Format::Figures).await?);
        }
        // No child holds these yet, so nothing else would stop them.
        if plans.iter().map(Bytes::len).sum::<usize>() as u64 > state.memory.share() {
            let fault = "this table takes more memory than this peer has. Use the command `gridwise compare`";
            return Err(ErrorKind::TooLarge.because(fault).into());
        }
    }
    map_work::run(&state, Task::Variants, plans).await.map(json)
}

pub fn write_variants(mut inputs: Inputs, reply: &mut dyn Write) -> Done {
    let plans = (0..inputs.len()).map(|_| from_json(&mut inputs)).collect::<Result<Vec<Figures>, _>>()?;
    let (table, mut csv) = (Figures::table(&plans), Vec::new());
    let plot = write::csv(&table, &mut csv).and_then(|()| Figures::plot(&plans)).map_err(unavailable)?;
    let table = table.rows.into_iter().map(|row| row.fields).collect();
    write_json(&Variants { table, csv: String::from_utf8_lossy(&csv).into(), plot }, reply)
}

async fn turn(state: &State) -> Turn {
    state.watch.plans.users.wait(caller::credential()).await
}

async fn written(state: &State, turn: &Turn, job: JobId, format: Format) -> Outcome<Bytes> {
    in_detail(state, turn, (job, format, Detail::default())).await
}

async fn in_detail(state: &State, _: &Turn, key: Key) -> Outcome<Bytes> {
    let (Plans { recent, writers, .. }, (job, format, detail)) = (&state.watch.plans, key.clone());
    let _writing = writers.wait((job, format)).await;
    let view = readings::current(state, job).await?;
    let version = version(&view);
    if let Some((.., plan)) = lock(recent).iter().find(|kept| kept.0 == key && kept.1 == version) {
        return Ok(plan.clone());
    }
    let view = readings::with_tree(state, view).await?;
    let plan = map_work::run(state, Task::Plan(format, detail), Job::inputs(state, &view).await?).await?;
    let mut recent = lock(recent);
    recent.retain(|kept| kept.0 != key);
    recent.push_front((key, version, plan.clone()));
    // Small ones stay when large ones go: a table of variants needs one for each job.
    let most = usize::try_from(state.memory.limit() / KEPT_FRACTION).unwrap_or(usize::MAX);
    let largest = recent.iter().map(|(.., plan)| plan.len()).max().unwrap_or(0);
    let mut left = (largest + KEPT_BYTES).min(most);
    recent.retain(|(.., plan)| left.checked_sub(plan.len()).map(|rest| left = rest).is_some());
    Ok(plan)
}

/// Of a file in pieces, with its answer.
pub fn open_country(
    (packed, file): (PackedAnswer, Vec<u8>),
    detail: Detail,
) -> Result<(Country, Passed<'static>), api::Error> {
    let answer = packed.passed(&file)?;
    crate::memory::return_freed_memory();
    Ok((Country::new(file, detail).map_err(refused)?, answer))
}

pub fn refused(why: impl ToString) -> api::Error {
    ErrorKind::Refused.because(why)
}

pub fn write_plan(
    job: (PackedAnswer, Vec<u8>),
    format: Format,
    detail: Detail,
    reply: &mut dyn Write,
) -> Done {
    if format != Format::Roads && Country::is_one(&job.1, &detail) {
        let (country, answer) = open_country(job, detail)?;
        return match country.lay(&answer) {
            Some(laying) if format.needs_no_rows() => {
                format.write(&laying.sum_up(&answer, &|_| ()).map_err(refused)?, reply)
            }
            Some(laying) => format.write_packed(laying.draw(&answer, &|_| ()).map_err(refused)?, reply),
            None => format.write(&country.whole(&answer).map_err(refused)?, reply),
        };
    }
    let Job { file, loaded, answer } = Job::of(job)?;
    if let Some(instance) = loaded.file() {
        detail.check(instance).map_err(|error| bad_input(error).0)?;
    }
    let answer = if format == Format::Roads { Answer { edges: None, ..answer } } else { answer };
    let answer = crate::packed::pass(&file, &loaded, answer)?;
    let atlas = loaded.atlas(&file).map_err(refused)?;
    drop((file, loaded));
    atlas.check(&detail).map_err(|error| bad_input(error).0)?;
    let atlas = atlas.in_detail(detail);
    if format == Format::Roads {
        return atlas.write_roads(reply).map_err(unavailable);
    }
    let plan = atlas.plan(&answer);
    maps::drop_aside(atlas);
    // The peer will hold the reply while this still holds the plan.
    crate::memory::return_freed_memory();
    let written = format.write(&plan, reply);
    maps::drop_aside(plan);
    written
}
