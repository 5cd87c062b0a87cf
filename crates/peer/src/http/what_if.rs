//! `gridwise what-if`, for planners who have only the page.

use super::answer::unforgotten;
use super::extract::{JobPath, Parameters};
use super::import::ImportReply;
use super::map_task::{Delivery, Done, Inherited, Task};
use super::map_work::{self, Job};
use super::receiving;
use super::refusal::{Outcome, bad_input};
use super::settings::settings;
use super::state::Shared;
use crate::packed::pass;
use api::{ErrorKind, job_name};
use axum::body::Body;
use axum::response::Response;
use maps::variant::{Change, Variant};
use maps::{Atlas, Budget, Form};
use serde::Serialize;
use std::io::Write;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct VariantReply {
    #[serde(flatten)]
    variant: ImportReply,
    parameters: Inherited,
}

/// Make an instance file of a job's, with one thing changed and its best tree as the start. Nothing is stored
#[utoipa::path(
    post, path = "/v1/jobs/{job}/what-if", params(("job" = String, Path), Delivery),
    request_body(content = Object, description = "The flags of `gridwise what-if`, such as {\"ban\": [\"A:B\"]}"),
    responses((status = 200, body = VariantReply), (status = "default", body = api::Error)),
)]
pub async fn what_if(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(delivery): Parameters<Delivery>,
    body: Body,
) -> Outcome<Response> {
    let _turn = state.queues.for_an_import().await;
    let (body, ..) = receiving::receive(&state, body).await?;
    let view = unforgotten(&state, job).await?;
    let inputs = [body.into()].into_iter().chain(Job::inputs(&state, &view).await?);
    let settings = settings(&view.options)?;
    let parameters = Inherited {
        time_limit: view.options.time_limit.map(|limit| limit.as_secs_f64()),
        gap: view.options.gap_ppm.map(|ppm| f64::from(ppm) / 1e6),
        round: settings.asked_round.or(settings.round),
    };
    map_work::run(&state, Task::WhatIf(parameters, delivery), inputs)
        .await
        .map(|reply| delivery.response(reply))
}

pub fn vary(
    change: &Change,
    job: Job,
    (parameters, delivery): (Inherited, Delivery),
    budget: &Budget,
    reply: &mut dyn Write,
) -> Done {
    let repriced = delivery.attached.then(|| change.reprice(&job.file, [&job.answer.name; 2])).flatten();
    let variant = match repriced {
        Some(mut own) => {
            let start = own.start_of_repricing(&job.file, &pass(&job.file, &job.loaded, job.answer)?);
            own.imported.file.splice(..0, start);
            own
        }
        None => changed(change, job, delivery, budget)?,
    };
    let name = job_name(&format!("{}: {}", variant.origin, variant.words));
    delivery.write(name, variant.imported, |variant| VariantReply { variant, parameters }, reply)
}

fn changed(
    change: &Change,
    job: Job,
    delivery: Delivery,
    budget: &Budget,
) -> Result<Variant<Vec<u8>>, api::Error> {
    let Job { file, loaded, answer } = job;
    let Some(instance) = loaded.file().cloned() else {
        return Err(ErrorKind::Refused.because("a synthetic tree has no routes"));
    };
    delivery.allow(instance.graph().edges().len())?;
    let form = if delivery.attached { Form::of(&file) } else { Form::Stp };
    let answer = pass(&file, &loaded, answer)?;
    drop(loaded);
    let atlas = || answer.edges.as_ref().map(|_| Atlas::new(&file, instance.clone()));
    let early = (!change.force.is_empty()).then(atlas).flatten();
    let change =
        Change { laid: early.iter().flat_map(|atlas| atlas.laid_edges(&answer)).collect(), ..change.clone() };
    let variant = change.apply_in_form(&file, &instance, [&answer.name; 2], form, budget);
    let mut variant = variant.map_err(|error| bad_input(error).0)?;
    variant.require_plan(&answer).map_err(|error| bad_input(error).0)?;
    if let Some(atlas) = early.or_else(atlas) {
        variant.start_from(&atlas, &answer).map_err(|error| bad_input(error).0)?;
    }
    Ok(variant)
}
