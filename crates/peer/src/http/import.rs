//! `gridwise import`, for planners who have only the page.

use super::extract::{Parameters, json};
use super::map_task::{Delivery, Done, Task, unavailable, write_json};
use super::refusal::{Outcome, bad_input};
use super::state::Shared;
use super::{map_work, receiving};
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use maps::gis::{Dataset, Source};
use maps::{Budget, Hints, Import, Imported, Refusal, Renames, Rules, Unwritten};
use serde::{Deserialize, Deserializer, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::Write;
use utoipa::ToSchema;

/// Each takes 60 bytes at least, with its share of the legend and the coordinates.
const MOST_EDGES_AS_TEXT: usize = api::MAX_FILE_BYTES / 60;

/// Either `roads` and `sites`, or `towns`. The fields are the flags of `gridwise import`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    name: String,
    attribution: Option<String>,
    /// One file, or a list of them.
    #[serde(default, deserialize_with = "one_or_many")]
    roads: Vec<File>,
    /// One file, or a list of them.
    #[serde(default, deserialize_with = "one_or_many")]
    sites: Vec<File>,
    /// One file, or a list of them.
    #[serde(default, deserialize_with = "one_or_many")]
    exchanges: Vec<File>,
    tariffs: Option<File>,
    /// One file, or a list of them.
    #[serde(default, deserialize_with = "one_or_many")]
    existing: Vec<File>,
    avoid: Option<File>,
    /// The most metres of cable between any site and its exchange.
    max_route: Option<f64>,
    /// `serve` or `leave`.
    #[schema(value_type = Option<String>)]
    too_far: Option<maps::TooFar>,
    /// `all` protects every site, whatever its `protect` says.
    #[schema(value_type = Option<String>)]
    protect: Option<Protect>,
    barriers: Option<File>,
    /// Columns that the instance is to have though nothing reads them, or `all`.
    #[serde(default)]
    keep: Vec<String>,
    reach: Option<f64>,
    drops: Option<usize>,
    longest_drop: Option<f64>,
    snap: Option<f64>,
    #[serde(default)]
    transit: bool,
    /// For files that name none. `FILE=SYSTEM` is for one file, and semicolons stand between several.
    crs: Option<String>,
    /// `point` or `comma`, in the same way.
    decimal_mark: Option<String>,
    /// Which existing cable is built. This and the next three answer an error's `questions`.
    #[serde(default)]
    built: Vec<String>,
    /// Which lines are roads.
    #[serde(default)]
    dig: Vec<String>,
    /// Which sites are to be served.
    #[serde(default)]
    serve: Vec<String>,
    /// Which rows of tariffs mean what they say.
    #[serde(default)]
    as_written: Vec<String>,
    /// The day that dates in the files are held against, such as `2030-01-31`. Without it, today.
    as_of: Option<String>,
    /// What the files call each, such as `{"premises": "flats"}`.
    #[serde(default)]
    columns: BTreeMap<String, String>,
    towns: Option<File>,
    /// Without it, routes between neighbours are proposed.
    routes: Option<File>,
    /// Whether proposed routes may meet between towns.
    #[serde(default)]
    junctions: bool,
    price_per_km: Option<f64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Protect {
    All,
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
    /// It is copied only if it has an escape, such as `\/`.
    #[derive(Deserialize)]
    struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

    let Text(mut text) = Text::deserialize(deserializer)?;
    // Many programs break it into lines.
    if let Cow::Owned(text) = &mut text {
        text.retain(|letter| !letter.is_ascii_whitespace());
    }
    BASE64_STANDARD.decode(&*text).map_err(serde::de::Error::custom)
}

fn one_or_many<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<File>, D::Error> {
    let json = <&serde_json::value::RawValue>::deserialize(deserializer)?.get();
    let one = || serde_json::from_str::<Option<File>>(json).map(Vec::from_iter);
    if json.starts_with('[') { serde_json::from_str(json) } else { one() }.map_err(serde::de::Error::custom)
}

#[derive(Serialize, ToSchema)]
pub struct ImportReply {
    /// For its job.
    name: String,
    /// An instance file, ready to submit, unless that is `attached`.
    #[serde(skip_serializing_if = "Option::is_none")]
    file: Option<String>,
    /// What was read, skipped and joined.
    remarks: Vec<String>,
    /// What may be a mistake in the files.
    warnings: Vec<String>,
    /// Why the towns cannot all be joined.
    obstacle: Option<String>,
}

impl Delivery {
    /// `wrap` makes the reply's JSON.
    pub fn write<T: Serialize>(
        self,
        name: String,
        Imported { file, remarks, warnings, obstacle, .. }: Imported<Vec<u8>>,
        wrap: impl FnOnce(ImportReply) -> T,
        reply: &mut dyn Write,
    ) -> Done {
        let mut head = ImportReply { name, file: None, remarks, warnings, obstacle };
        if !self.attached {
            head.file = Some(String::from_utf8(file).map_err(unavailable)?);
            return write_json(&wrap(head), reply);
        }
        write_json(&wrap(head), reply)?;
        reply.write_all(b"\n").and_then(|()| reply.write_all(&file)).map_err(unavailable)
    }

    pub fn response(self, reply: bytes::Bytes) -> Response {
        if self.attached { reply.into_response() } else { json(reply) }
    }

    /// A fleet would refuse the text of so many edges, after minutes of making it.
    pub fn allow(self, edges: usize) -> Done {
        let fault = "this map is too large to be sent as text. Ask for it with `attached=true`";
        if self.attached || edges <= MOST_EDGES_AS_TEXT {
            Ok(())
        } else {
            Err(api::ErrorKind::TooLarge.because(fault))
        }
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
            path: None,
        }
    }
}

impl ImportRequest {
    fn unpack(&mut self, budget: &Budget) -> Result<(), maps::ImportError> {
        let several =
            [&mut self.roads, &mut self.sites, &mut self.exchanges, &mut self.existing].into_iter().flatten();
        let single =
            [&mut self.tariffs, &mut self.avoid, &mut self.barriers, &mut self.towns, &mut self.routes];
        for file in several.chain(single.into_iter().flatten()) {
            file.base64 = maps::gis::unpacked(&file.name, std::mem::take(&mut file.base64), budget)?;
        }
        Ok(())
    }

    fn run(&self, budget: &Budget) -> Result<Imported<Unwritten>, api::Error> {
        let crs =
            self.crs.as_deref().map(str::parse).transpose().map_err(|error: String| bad_input(error).0)?;
        let columns =
            Vec::from_iter(self.columns.iter().map(|(column, heading)| format!("{column}={heading}")));
        let columns = Renames::parse(&columns).map_err(|error| bad_input(error).0)?;
        let decimal_mark = self
            .decimal_mark
            .as_deref()
            .map(str::parse)
            .transpose()
            .map_err(|error: String| bad_input(error).0)?;
        let as_of =
            self.as_of.as_deref().map(str::parse).transpose().map_err(|error: String| bad_input(error).0)?;
        let usual = Rules::default();
        let import = Import {
            name: &self.name,
            attribution: self.attribution.as_deref(),
            hints: Hints {
                crs,
                decimal_mark,
                columns,
                built: self.built.clone(),
                dig: self.dig.clone(),
                serve: self.serve.clone(),
                as_written: self.as_written.clone(),
                as_of,
            },
            existing: self.existing.iter().map(File::dataset).collect(),
            max_route: self.max_route,
            too_far: self.too_far,
            protects_all: self.protect.is_some(),
            avoid: self.avoid.as_ref().map(File::dataset),
            roads: self.roads.iter().map(File::dataset).collect(),
            sites: self.sites.iter().map(File::dataset).collect(),
            exchanges: self.exchanges.iter().map(File::dataset).collect(),
            tariffs: self.tariffs.as_ref().map(File::dataset),
            barriers: self.barriers.as_ref().map(File::dataset),
            rules: Rules {
                reach: self.reach,
                drops: self.drops.unwrap_or(usual.drops),
                longest_drop: self.longest_drop.unwrap_or(usual.longest_drop),
                snap: self.snap.unwrap_or(usual.snap),
                transit: self.transit,
            },
            keep: self.keep.clone(),
            towns: self.towns.as_ref().map(File::dataset),
            routes: self.routes.as_ref().map(File::dataset),
            junctions: self.junctions,
            price_per_km: self.price_per_km,
        };
        import
            .prepare(budget)
            .map_err(|Refusal { message, questions }| api::Error { questions, ..bad_input(message).0 })
    }
}

pub fn convert(
    mut request: ImportRequest,
    delivery: Delivery,
    budget: &Budget,
    reply: &mut dyn Write,
) -> Done {
    request.unpack(budget).map_err(|error| bad_input(error).0)?;
    let imported = request.run(budget)?;
    let name = { request }.name;
    delivery.allow(imported.file.edges())?;
    delivery.write(name, imported.in_form((!delivery.attached).then_some(maps::Form::Stp)), |own| own, reply)
}

/// Turn roads and sites, or towns and routes, into an instance file. Nothing is stored
#[utoipa::path(
    post, path = "/v1/import", params(Delivery), request_body = ImportRequest,
    responses((status = 200, body = ImportReply), (status = "default", body = api::Error)),
)]
pub async fn import(
    state: Shared,
    Parameters(delivery): Parameters<Delivery>,
    body: Body,
) -> Outcome<Response> {
    // First, so that no body waits in memory.
    let _turn = state.queues.for_an_import().await;
    let (body, ..) = receiving::receive(&state, body).await?;
    map_work::run(&state, Task::Import(delivery), [body.into()]).await.map(|reply| delivery.response(reply))
}
