//! `gridwise curve`, for a client that has only HTTP. The client holds the ids of the curve's jobs, so any peer can carry on.

use super::answer::unforgotten;
use super::extract::{JobPath, Parameters};
use super::map_task::{CurveParameters, Done, Format, Inputs, Task, for_a_bid, unavailable, write_json};
use super::map_work::{self, Job};
use super::refusal::{Outcome, bad_input};
use super::state::Shared;
use api::ErrorKind;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use maps::Budget;
use maps::curve::{Curve, Point, Target, USUAL_POINTS};
use maps::gis::write;
use maps::plan::{Assumptions, Detail};
use protocol::JobId;
use serde::Serialize;
use std::collections::BTreeSet;
use std::io::Write;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct CurveReply {
    /// The prices to solve next, each as `per_premise` of a what-if. With none, the curve is done.
    next: Vec<String>,
    /// As `gridwise curve --json` prints them.
    #[schema(value_type = Vec<Object>)]
    points: Vec<Point>,
    csv: String,
    /// As SVG.
    plot: String,
}

/// Spend against premises served, from the variants of a job that have been solved so far
#[utoipa::path(
    get, path = "/v1/jobs/{job}/curve", params(("job" = String, Path), CurveParameters),
    responses((status = 200, body = CurveReply), (status = "default", body = api::Error)),
)]
pub async fn curve(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(asked): Parameters<CurveParameters>,
) -> Outcome<impl IntoResponse> {
    let has_detail =
        asked.phases.is_some() || asked.optical_reach.is_some() || asked.all_attributes == Some(true);
    if has_detail && asked.format.is_none() {
        return Err(bad_input(
            "`phases`, `optical_reach` and `all_attributes` are for a plan, so give its `format`",
        ));
    }
    if asked.equipment.is_some() && asked.format.is_none() {
        return Err(bad_input("`equipment` is for a plan, so give its `format`"));
    }
    let ids = asked.jobs.iter().flat_map(|all| all.split(',')).filter(|id| !id.is_empty());
    let trials = ids.map(str::parse::<JobId>).collect::<Result<BTreeSet<_>, _>>().map_err(bad_input)?;
    let (_turn, mut inputs) = (state.queues.for_an_import().await, Vec::new());
    for job in [job].into_iter().chain(trials) {
        inputs.extend(Job::inputs(&state, &unforgotten(&state, job).await?).await?);
        // No child holds these yet, so nothing else would stop them.
        if inputs.iter().map(Bytes::len).sum::<usize>() as u64 > state.memory.share() {
            let fault = "this curve takes more memory than this peer has. Use the command `gridwise curve`";
            return Err(ErrorKind::TooLarge.because(fault).into());
        }
    }
    let content_type = asked.format.map_or("application/json", Format::content_type);
    Ok(([(CONTENT_TYPE, content_type)], map_work::run(&state, Task::Curve(asked), inputs).await?))
}

pub fn write_curve(
    asked: CurveParameters,
    mut inputs: Inputs,
    budget: &Budget,
    reply: &mut dyn Write,
) -> Done {
    let refuse = |error| bad_input(error).0;
    let Job { file, loaded, answer } = Job::read(&mut inputs)?;
    let Some(instance) = loaded.into_file() else {
        return Err(ErrorKind::Refused.because("a synthetic tree has no premises"));
    };
    let targets = Target::parse(asked.coverage.as_deref(), asked.budget.as_deref()).map_err(refuse)?;
    let assumptions = Assumptions {
        take_up: asked.take_up.as_deref(),
        yearly_revenue: asked.yearly_revenue,
        years: asked.years,
        discount: asked.discount.as_deref(),
    };
    let detail =
        Detail::new(asked.all_attributes == Some(true), asked.optical_reach, asked.phases.as_deref())
            .and_then(|own| for_a_bid(own, asked.equipment.as_deref(), assumptions))
            .map_err(refuse)?;
    detail.check(&instance).map_err(refuse)?;
    let points = asked.points.unwrap_or(USUAL_POINTS);
    let mut curve = Curve::new(&file, instance, &answer.name, points, targets, budget).map_err(refuse)?;
    curve.atlas().check(&detail).map_err(refuse)?;
    curve.outlook = detail.outlook.clone();
    while inputs.len() > 0 {
        let Job { file, answer, .. } = Job::read(&mut inputs)?;
        curve.add([curve.trial(&file, answer).map_err(refuse)?]);
    }
    let outcome = |target| curve.outcome(target, detail.clone(), budget).map_err(refuse);
    if let Some(format) = asked.format {
        let found = outcome(
            curve.targets().last().ok_or_else(|| bad_input("a plan is for a `coverage` or a `budget`").0)?,
        )?;
        return format.write(&found.plan.ok_or_else(|| ErrorKind::Refused.because(found.words))?, reply);
    }
    let (mut points, mut csv) = (curve.points(), Vec::new());
    curve.targets().iter().try_for_each(|target| outcome(target).map(|found| points.push(found.point)))?;
    let plot = write::csv(&Point::table(&points), &mut csv)
        .and_then(|()| Point::plot(&points))
        .map_err(unavailable)?;
    let next = curve.next_prices(budget).map_err(refuse)?.iter().map(ToString::to_string).collect();
    write_json(&CurveReply { next, points, csv: String::from_utf8_lossy(&csv).into(), plot }, reply)
}
