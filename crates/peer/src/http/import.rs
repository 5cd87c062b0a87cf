//! `gridwise import`, for planners who have only the page.

use super::{Outcome, Shared, State, bad_input, submit};
use crate::memory::{Memory, mebibytes};
use api::ErrorKind;
use axum::Json;
use axum::body::Body;
use base64::prelude::{BASE64_STANDARD, Engine};
use maps::gis::{Dataset, Source};
use maps::{Budget, DecimalMark, Hints, Import, ImportError, Imported, Rules};
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::RefCell;
use std::sync::{Arc, Weak};
use utoipa::ToSchema;

/// The command has no such limit.
const MOST_BYTES: usize = 32 << 20;
/// An instance's legend and its plan take up to this many times its size, with the text.
pub const ATLAS_GROWTH: u64 = 12;

/// Either `roads` and `sites`, or `towns`. The fields are the flags of `gridwise import`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    name: String,
    attribution: Option<String>,
    roads: Option<File>,
    sites: Option<File>,
    tariffs: Option<File>,
    existing: Option<File>,
    avoid: Option<File>,
    barriers: Option<File>,
    reach: Option<f64>,
    drops: Option<usize>,
    longest_drop: Option<f64>,
    snap: Option<f64>,
    #[serde(default)]
    transit: bool,
    /// This is the default.
    #[serde(default)]
    no_transit: bool,
    crs: Option<String>,
    /// `point` or `comma`.
    #[schema(value_type = Option<String>)]
    decimal_mark: Option<DecimalMark>,
    towns: Option<File>,
    /// Without it, routes between neighbours are proposed.
    routes: Option<File>,
    /// Whether proposed routes may meet between towns.
    #[serde(default)]
    junctions: bool,
    price_per_km: Option<f64>,
}

/// Its content is `text` or `base64`.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct File {
    name: String,
    text: String,
    #[serde(deserialize_with = "from_base64")]
    #[schema(value_type = String)]
    base64: Vec<u8>,
    /// Needed only if several would do.
    layer: Option<String>,
    /// A Shapefile's companions, each in base64.
    #[serde(deserialize_with = "from_base64")]
    #[schema(value_type = String)]
    dbf: Vec<u8>,
    #[serde(deserialize_with = "from_base64")]
    #[schema(value_type = String)]
    shx: Vec<u8>,
    #[serde(deserialize_with = "from_base64")]
    #[schema(value_type = String)]
    prj: Vec<u8>,
    #[serde(deserialize_with = "from_base64")]
    #[schema(value_type = String)]
    cpg: Vec<u8>,
}

fn from_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(<&str>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

#[derive(Serialize, ToSchema)]
pub struct ImportReply {
    /// For its job.
    name: String,
    /// An instance file, ready to submit.
    file: String,
    /// What was read, skipped and joined.
    remarks: Vec<String>,
    /// What may be a mistake in the files.
    warnings: Vec<String>,
    /// Why the towns cannot all be joined.
    obstacle: Option<String>,
}

impl ImportReply {
    pub fn new(name: String, Imported { file, remarks, warnings, obstacle, .. }: Imported) -> Self {
        Self { name, file, remarks, warnings, obstacle }
    }
}

impl File {
    fn dataset(&self) -> Dataset<'_> {
        let bytes = if self.base64.is_empty() { self.text.as_bytes() } else { &self.base64 };
        let companions =
            [(".dbf", &self.dbf), (".shx", &self.shx), (".prj", &self.prj), (".cpg", &self.cpg)].into_iter();
        let companions =
            companions.filter(|(_, bytes)| !bytes.is_empty()).map(|(name, bytes)| Source { name, bytes });
        Dataset {
            file: Source { name: &self.name, bytes },
            companions: companions.collect(),
            layer: self.layer.as_deref(),
        }
    }
}

impl ImportRequest {
    fn run(&self, allowance: &Allowance) -> Result<Imported, api::Error> {
        let crs =
            self.crs.as_deref().map(str::parse).transpose().map_err(|error: String| bad_input(error).0)?;
        let usual = Rules::default();
        let import = Import {
            name: &self.name,
            attribution: self.attribution.as_deref(),
            hints: Hints { crs, decimal_mark: self.decimal_mark },
            existing: self.existing.as_ref().map(File::dataset),
            avoid: self.avoid.as_ref().map(File::dataset),
            roads: self.roads.as_ref().map(File::dataset),
            sites: self.sites.as_ref().map(File::dataset),
            tariffs: self.tariffs.as_ref().map(File::dataset),
            barriers: self.barriers.as_ref().map(File::dataset),
            rules: Rules {
                reach: self.reach,
                drops: self.drops.unwrap_or(usual.drops),
                longest_drop: self.longest_drop.unwrap_or(usual.longest_drop),
                snap: self.snap.unwrap_or(usual.snap),
                transit: self.transit && !self.no_transit,
            },
            towns: self.towns.as_ref().map(File::dataset),
            routes: self.routes.as_ref().map(File::dataset),
            junctions: self.junctions,
            price_per_km: self.price_per_km,
        };
        allowance.run(|budget| import.run(budget))
    }
}

/// Memory for work that asks for it as it goes, and gets none once its client has hung up.
pub struct Allowance {
    memory: Arc<Memory>,
    client: Weak<()>,
}

impl Allowance {
    pub fn run<T>(&self, work: impl FnOnce(&Budget) -> Result<T, ImportError>) -> Result<T, api::Error> {
        let (room, refusal) = (RefCell::new(self.memory.take(0)?), RefCell::new(None));
        let grant = |bytes| {
            let granted = match mebibytes(bytes) {
                wanted if wanted > self.memory.for_jobs() => Err(ErrorKind::TooLarge.because(format!(
                    "this takes over {wanted} MiB of memory, more than this peer has. Use the command `gridwise`"
                ))),
                _ => room.borrow_mut().grow_to(bytes),
            };
            granted.map_err(|error| refusal.replace(Some(error))).is_ok() && self.client.strong_count() > 0
        };
        work(&Budget::new(&grant)).map_err(|error| refusal.take().unwrap_or_else(|| bad_input(error).0))
    }
}

pub async fn while_wanted<T: Send + 'static>(
    state: &State,
    work: impl FnOnce(&Allowance) -> Result<T, api::Error> + Send + 'static,
) -> Outcome<T> {
    // This future is dropped when the client hangs up.
    let waiting = Arc::new(());
    let allowance = Allowance { memory: state.memory.clone(), client: Arc::downgrade(&waiting) };
    Ok(state
        .imports
        .run(move || work(&allowance))
        .await
        .map_err(|failure| ErrorKind::Unavailable.because(failure))??)
}

/// Turn roads and sites, or towns and routes, into an instance file. Nothing is stored
#[utoipa::path(
    post, path = "/v1/import", request_body = ImportRequest,
    responses((status = 200, body = ImportReply), (status = "default", body = api::Error)),
)]
pub async fn import(state: Shared, body: Body) -> Outcome<Json<ImportReply>> {
    let (body, _room) = submit::receive(&state, body).await?;
    if body.len() > MOST_BYTES {
        return Err(ErrorKind::TooLarge.because("for files this large, use `gridwise import`").into());
    }
    let convert = move |allowance: &Allowance| {
        let request: ImportRequest = serde_json::from_slice(&body).map_err(|error| bad_input(error).0)?;
        drop(body);
        request.run(allowance).map(|imported| Json(ImportReply::new(request.name, imported)))
    };
    while_wanted(&state, convert).await
}
