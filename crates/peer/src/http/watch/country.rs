//! The map of a file in pieces, of which the page fetches only what is in view (journal/drawing-a-country.md).
//!
//! A country's plan takes a minute to draw. So nobody waits for it: the latest [`Pyramid`] is served while the next is made, and
//! the first has only the sites.

use super::plan::{PlanParameters, open_country, refused};
use super::readings;
use crate::http::answer::packed_file;
use crate::http::caller;
use crate::http::extract::{JobPath, Parameters};
use crate::http::map_task::{Done, GEOJSON, Task, unavailable};
use crate::http::map_work::{self, Job, too_large};
use crate::http::refusal::{Outcome, Refusal, bad_input};
use crate::http::settings::settings;
use crate::http::state::{Shared, State};
use crate::http::watched::plans::version;
use crate::http::watched::pyramids::{Kept, Key};
use crate::lock;
use crate::memory::mebibytes;
use crate::packed::PackedAnswer;
use api::ErrorKind;
use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use maps::plan::{Country, Detail, Pyramid, Window};
use protocol::{JobId, JobView};
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

/// Of the peer's limit, for all pyramids. Drawing one takes about ten times its size.
const KEPT_FRACTION: u64 = 8;
const KEPT_UNASKED: Duration = Duration::from_secs(600);
const AFTER_A_FAULT: Duration = Duration::from_secs(30);
const SITES: &str = "sites";

#[derive(Default, Serialize, ToSchema)]
pub struct Map {
    /// The latest that this peer has drawn. It is `sites` until there is a plan, and null for a file that is not in pieces.
    edition: Option<String>,
    /// Why a later one could not be drawn.
    fault: Option<String>,
}

/// The latest map of a watched job whose file is in pieces. If the best tree is newer, the peer begins to draw that
#[utoipa::path(
    get, path = "/v1/watch/{job}/map", params(("job" = String, Path), PlanParameters),
    responses((status = 200, body = Map), (status = "default", body = api::Error)),
)]
pub async fn map(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(asked): Parameters<PlanParameters>,
) -> Outcome<Json<Map>> {
    if asked.format.is_some() {
        return Err(bad_input("a map takes no `format`"));
    }
    let (detail, view) = (asked.detail()?, readings::recent(&state, job).await?);
    let key = (job, Some(detail.clone()));
    let has_plan = lock(&state.watch.pyramids.kept).get(&key).is_some_and(|own| own.latest.is_some());
    if !has_plan && !draw_sites(&state, job).await? {
        return Ok(Json(Map::default()));
    }
    let has_tree = view.best.is_some() || settings(&view.options)?.start.is_some();
    let wanted = edition(&view, &detail);
    with_kept(&state, &key.clone(), |kept| {
        let edition = kept.latest.as_ref().map_or(SITES, |own| &own.0).to_owned();
        let is_resting = kept.fault.as_ref().is_some_and(|(_, since)| since.elapsed() < AFTER_A_FAULT);
        if has_tree && edition != wanted && !is_resting && !std::mem::replace(&mut kept.is_being_drawn, true)
        {
            tokio::spawn(caller::on_behalf_of(caller::credential(), draw_plan(state.0.clone(), job, detail)));
        }
        match kept.fault.as_ref().map(|own| &own.0) {
            Some(fault) if fault.kind == ErrorKind::BadInput => Err(fault.clone().into()),
            fault => Ok(Json(Map { edition: Some(edition), fault: fault.map(|own| own.message.clone()) })),
        }
    })
}

/// Every peer names the same plan alike.
fn edition(view: &JobView, detail: &Detail) -> String {
    let (_, cost, shown, _) = version(view);
    let all = serde_json::to_vec(&(cost, shown.map(|own| own.to_string()), detail)).unwrap_or_default();
    blake3::hash(&all).to_hex()[..16].into()
}

/// It counts as asked for.
fn with_kept<T>(state: &Arc<State>, key: &Key, work: impl FnOnce(&mut Kept) -> T) -> T {
    let (mut all, asked) = (lock(&state.watch.pyramids.kept), Instant::now());
    let kept = all.entry(key.clone()).or_insert_with(|| {
        tokio::spawn(drop_once_unasked(state.clone(), key.clone()));
        Kept { latest: None, is_being_drawn: false, fault: None, asked }
    });
    kept.asked = asked;
    work(kept)
}

async fn drop_once_unasked(state: Arc<State>, key: Key) {
    loop {
        tokio::time::sleep(KEPT_UNASKED / 10).await;
        let mut all = lock(&state.watch.pyramids.kept);
        if all.get(&key).is_none_or(|own| own.asked.elapsed() > KEPT_UNASKED && !own.is_being_drawn) {
            return drop(all.remove(&key));
        }
    }
}

/// Those that were asked for longest ago give way.
fn keep(state: &Arc<State>, key: &Key, edition: String, bytes: Bytes) -> Outcome<()> {
    let most = state.memory.limit() / KEPT_FRACTION;
    if bytes.len() as u64 > most {
        return Err(too_large(mebibytes(KEPT_FRACTION * bytes.len() as u64)).into());
    }
    let pyramid = Pyramid::open(bytes).ok_or_else(|| unavailable("the map was cut short"))?;
    with_kept(state, key, |kept| kept.latest = Some((edition, pyramid.into())));
    let mut all = lock(&state.watch.pyramids.kept);
    let (mut newest, mut taken) = (Vec::from_iter(all.values_mut()), 0);
    newest.sort_by_key(|own| std::cmp::Reverse(own.asked));
    for own in newest {
        own.latest = own.latest.take().filter(|(_, own)| taken + own.bytes() as u64 <= most);
        taken += own.bytes();
    }
    Ok(())
}

/// Says whether the file is in pieces.
async fn draw_sites(state: &Arc<State>, job: JobId) -> Outcome<bool> {
    let (key, _turn) = ((job, None), state.watch.pyramids.drawings.wait(Some(job)).await);
    if let Some(kept) = lock(&state.watch.pyramids.kept).get_mut(&key).filter(|own| own.latest.is_some()) {
        kept.asked = Instant::now();
        return Ok(true);
    }
    let file = Bytes::from_owner(packed_file(state, job).await?);
    if !Country::is_one(&file, &Detail::default()) {
        return Ok(false);
    }
    let bytes = map_work::run(state, Task::PyramidOfSites, [file]).await?;
    keep(state, &key, SITES.into(), bytes).map(|()| true)
}

async fn draw_plan(state: Arc<State>, job: JobId, detail: Detail) {
    let key = (job, Some(detail.clone()));
    let draw = async {
        let Some(_turn) = state.watch.pyramids.turn_to_draw(&key, caller::credential()).await else {
            return Ok(());
        };
        let view = readings::with_tree(&state, readings::current(&state, job).await?).await?;
        let (edition, inputs) = (edition(&view, &detail), Job::inputs(&state, &view).await?);
        keep(&state, &key, edition, map_work::run(&state, Task::Pyramid(detail), inputs).await?)
    };
    let fault = draw.await.err().map(|Refusal(error)| (error, Instant::now()));
    with_kept(&state, &key, |kept| (kept.is_being_drawn, kept.fault) = (false, fault));
}

pub fn write_sites(file: &[u8], reply: &mut dyn Write) -> Done {
    reply.write_all(&Country::pyramid_of_sites(file).map_err(refused)?).map_err(unavailable)
}

pub fn write_pyramid(job: (PackedAnswer, Vec<u8>), detail: Detail, reply: &mut dyn Write) -> Done {
    let (country, answer) = open_country(job, detail)?;
    let pyramid = country.pyramid(&answer).map_err(|error| bad_input(error).0)?;
    drop(country);
    reply.write_all(&pyramid).map_err(unavailable)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PartParameters {
    edition: String,
    #[param(inline)]
    part: Part,
    /// At 0 a tile of 256 pixels is the world. From 16 on nothing is left out.
    zoom: Option<u32>,
    /// West, south, east and north, in degrees and with commas between.
    bbox: Option<String>,
    text: Option<String>,
}

/// All but `shapes` are GeoJSON.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// The plan with no features.
    Head,
    Report,
    /// All that is painted in a `bbox` at a `zoom`, in the page's own form.
    Shapes,
    /// The first 2,000 of those, with their attributes.
    Features,
    /// Some of the sites among those that have names.
    Names,
    /// The first sites whose id or name has every word of a `text`.
    Search,
}

impl PartParameters {
    fn window(&self) -> Outcome<Window> {
        let sides = self
            .bbox
            .iter()
            .flat_map(|own| own.split(','))
            .map(|own| own.parse().ok().filter(|own: &f64| own.is_finite()));
        let sides = sides.collect::<Option<Vec<_>>>().and_then(|own| own.try_into().ok());
        let window = self.zoom.zip(sides).map(|(zoom, sides)| Window { zoom, sides });
        window.ok_or_else(|| bad_input("this part needs a `zoom`, and a `bbox` of four numbers"))
    }
}

/// A part of that map
#[utoipa::path(
    get, path = "/v1/watch/{job}/map/part", params(("job" = String, Path), PartParameters),
    responses(
        (status = 200, content((Object = "application/geo+json"), (String = "application/octet-stream"))),
        (status = "default", body = api::Error),
    ),
)]
pub async fn part(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(asked): Parameters<PartParameters>,
) -> Outcome<impl IntoResponse> {
    readings::recent(&state, job).await?;
    let is_wanted = |(key, kept): (&Key, &Kept)| {
        kept.latest.as_ref().filter(|own| key.0 == job && own.0 == asked.edition).map(|own| own.1.clone())
    };
    let pyramid = lock(&state.watch.pyramids.kept).iter().find_map(is_wanted);
    let pyramid =
        pyramid.ok_or_else(|| ErrorKind::NotFound.because("this peer has no such edition of the map"))?;
    let kind = if matches!(asked.part, Part::Shapes) { "application/octet-stream" } else { GEOJSON };
    let answer = move || {
        let window = || asked.window().map_err(|Refusal(error)| error);
        Ok(match asked.part {
            Part::Head => pyramid.head(),
            Part::Report => pyramid.report(),
            Part::Shapes => pyramid.shapes(window()?).into(),
            Part::Features => pyramid.features(window()?).into(),
            Part::Names => pyramid.names(window()?).into(),
            Part::Search => pyramid.search(asked.text.as_deref().unwrap_or_default()).into(),
        })
    };
    Ok(([(CONTENT_TYPE, kind)], state.offload(answer).await?))
}
