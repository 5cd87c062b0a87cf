//! `gridwise what-if`, for planners who have only the page.

use super::answer::{describe, packed_file, settings, view};
use super::import::{ATLAS_GROWTH, ImportReply, while_wanted};
use super::{JobPath, Outcome, Shared, bad_input, submit};
use crate::loader::Loaded;
use api::{Edges, ErrorKind, job_name};
use axum::Json;
use axum::body::Body;
use maps::Atlas;
use maps::variant::Change;
use protocol::Request;
use serde::Serialize;
use utoipa::ToSchema;

/// The shortest string of a list takes four bytes in JSON, and 80 in a vector that has just doubled.
const PARSED_GROWTH: u64 = 20;

#[derive(Serialize, ToSchema)]
pub struct VariantReply {
    #[serde(flatten)]
    variant: ImportReply,
    parameters: Inherited,
}

/// The job's own, for the submission of its variant.
#[derive(Serialize, ToSchema)]
pub struct Inherited {
    time_limit: Option<f64>,
    gap: Option<f64>,
    round: Option<String>,
}

/// Make an instance file of a job's, with one thing changed and its best tree as the start. Nothing is stored
#[utoipa::path(
    post, path = "/v1/jobs/{job}/what-if", params(("job" = String, Path)),
    request_body(content = Object, description = "The flags of `gridwise what-if`, such as {\"ban\": [\"A:B\"]}"),
    responses((status = 200, body = VariantReply), (status = "default", body = api::Error)),
)]
pub async fn what_if(state: Shared, JobPath(job): JobPath, body: Body) -> Outcome<Json<VariantReply>> {
    let (body, mut room) = submit::receive(&state, body).await?;
    room.grow_to(body.len() as u64 * PARSED_GROWTH)?;
    let parse = move |_: &_| serde_json::from_slice(&body).map_err(|error| bad_input(error).0);
    let change: Change = while_wanted(&state, parse).await?;
    let view = view(&state, Request::Status { job, seen: None }).await?;
    let Json(answer) = describe(&state, &view, Edges::Always).await?;
    let (packed, settings) = (packed_file(&state, job).await?, settings(&view.options)?);
    let parameters = Inherited {
        time_limit: view.options.time_limit.map(|limit| limit.as_secs_f64()),
        gap: view.options.gap_ppm.map(|ppm| f64::from(ppm) / 1e6),
        round: settings.round.clone(),
    };
    let library = state.library.clone();
    while_wanted(&state, move |allowance| {
        let Loaded::Steiner(instance) = library.open(&packed, &settings)? else {
            return Err(ErrorKind::Refused.because("a synthetic tree has no routes"));
        };
        let (file, _room) = library.unpack(&packed, ATLAS_GROWTH)?;
        allowance.run(|budget| {
            let mut variant = change.apply(&file, &instance, [&answer.name; 2], budget)?;
            if let Some(edges) = answer.edges.as_deref() {
                variant
                    .start_from(&Atlas::new(&file, instance.clone()).plan(&answer).into_drawing(), edges)?;
            }
            let name = job_name(&format!("{}: {}", variant.origin, variant.words));
            Ok(Json(VariantReply { variant: ImportReply::new(name, variant.imported), parameters }))
        })
    })
    .await
}
