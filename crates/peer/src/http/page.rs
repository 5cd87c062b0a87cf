//! The planners' page, built into the binary. Its files hold no secret; all that it shows needs the token.

use axum::Router;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::routing::get;

/// Nothing is loaded from elsewhere, and no name can ever run as a script.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_bytes!(concat!("../../page/", $name)))),*]
    };
}

const FILES: &[(&str, &[u8])] = files![
    "actions.js",
    "api.js",
    "background.js",
    "chart.js",
    "country.js",
    "curve.js",
    "dom.js",
    "features.js",
    "follow.js",
    "format.js",
    "icon.svg",
    "importing.js",
    "index.html",
    "job.js",
    "jobs.js",
    "latest.js",
    "lineage.js",
    "main.js",
    "mercator.js",
    "outliers.js",
    "peers.js",
    "questions.js",
    "reading.js",
    "sites.js",
    "style.css",
    "tables.js",
    "transport.js",
    "trials.js",
    "upload.js",
    "variants.js",
    "whatif.js",
    "wording.js",
    "map/canvas.js",
    "map/labels.js",
    "map/land.js",
    "map/pointer.js",
    "map/search.js",
    "map/view.js",
    "vendor/LICENSES.txt",
    "vendor/countries.json.gz",
    "vendor/flatbush.js",
    "vendor/maplibre-gl-worker.mjs.gz",
    "vendor/maplibre-gl.css.gz",
    "vendor/maplibre-gl.mjs.gz",
    "vendor/topojson.js",
    "vendor/uplot.css",
    "vendor/uplot.js",
    "worker/collection.js",
    "worker/country.js",
    "worker/layer.js",
    "worker/main.js",
    "worker/paint.js",
    "worker/queries.js",
    "worker/scene.js",
    "worker/shades.js",
    "worker/shapes.js",
];

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(name, bytes)| {
        let path = name.trim_end_matches("index.html").trim_end_matches(".gz");
        router.route(&format!("/{path}"), get(async move || (headers(name), bytes)))
    })
}

fn headers(name: &str) -> HeaderMap {
    let kind = match name.trim_end_matches(".gz").rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js" | "mjs") => "text/javascript; charset=utf-8",
        Some("json") => "application/json",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    };
    let always = [
        (header::CONTENT_TYPE, kind),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    let encoding = name.ends_with(".gz").then_some((header::CONTENT_ENCODING, "gzip"));
    always.into_iter().chain(encoding).map(|(name, value)| (name, HeaderValue::from_static(value))).collect()
}
