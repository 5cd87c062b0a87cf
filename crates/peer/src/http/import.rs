//! `gridwise import`, for planners who have only the page.

use super::{Outcome, Shared, bad_input, submit};
use crate::memory::mebibytes;
use api::ErrorKind;
use axum::Json;
use axum::body::Body;
use maps::import::{Import, Routes, Source};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The command has no such limit.
const MOST_BYTES: usize = 32 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    name: String,
    towns: TextFile,
    /// Without it, routes between neighbours are proposed.
    routes: Option<TextFile>,
    /// Whether proposed routes may meet between towns.
    #[serde(default)]
    junctions: bool,
}

/// CSV or GeoJSON.
#[derive(Deserialize, ToSchema)]
pub struct TextFile {
    name: String,
    text: String,
}

#[derive(Serialize, ToSchema)]
pub struct ImportReply {
    /// An instance file, ready to submit.
    file: String,
    /// Why the towns cannot all be joined.
    obstacle: Option<String>,
}

impl TextFile {
    fn source(&self) -> Source<'_> {
        Source { name: &self.name, bytes: self.text.as_bytes() }
    }
}

/// Turn towns and routes into an instance file. Nothing is stored
#[utoipa::path(
    post, path = "/v1/import", request_body = ImportRequest,
    responses((status = 200, body = ImportReply), (status = "default", body = api::Error)),
)]
pub async fn import(state: Shared, body: Body) -> Outcome<Json<ImportReply>> {
    let (body, _room) = submit::receive(&state, body).await?;
    if body.len() > MOST_BYTES {
        return Err(ErrorKind::TooLarge.because("for files this large, use `gridwise import`").into());
    }
    let memory = state.memory.clone();
    let convert = move || {
        let request: ImportRequest = serde_json::from_slice(&body).map_err(|error| bad_input(error).0)?;
        let routes = Routes::new(request.routes.as_ref().map(TextFile::source), request.junctions);
        let import = Import { name: &request.name, towns: request.towns.source(), routes, attribution: None };
        let bytes = import.most_bytes();
        if mebibytes(bytes) > memory.for_jobs() {
            let advice = "more than this peer has. Use `gridwise import`";
            return Err(ErrorKind::TooLarge
                .because(format!("this takes {} MiB of memory, {advice}", mebibytes(bytes))));
        }
        let _room = memory.take(bytes)?;
        let imported = import.run().map_err(|error| bad_input(error).0)?;
        Ok(Json(ImportReply { file: imported.file, obstacle: imported.obstacle }))
    };
    state.offload(convert).await
}
