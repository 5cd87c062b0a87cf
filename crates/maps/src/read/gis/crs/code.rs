//! The ways to write a coordinate system's code.

const WGS_84: u32 = 4326;
const NAD_83: u32 = 4269;
const NAD_27: u32 = 4267;
const WEB_MERCATOR: u32 = 3857;

/// EPSG's code, from `25832`, `EPSG:25832`, or OGC's URN or URL for it. Of a compound system, that of its horizontal part,
/// which comes first. Another authority's number means another system.
pub fn epsg(text: &str) -> Option<u32> {
    let text = text.to_lowercase();
    let first = match (text.split_once(":def:crs,"), text.split_once("/crs-compound?1=")) {
        (Some((_, parts)), _) => parts.split(',').next(),
        (_, Some((_, parts))) => parts.split('&').next(),
        _ => text.split('+').next(),
    };
    let words = Vec::from_iter(first?.split([':', '/', '#']).map(str::trim).filter(|word| !word.is_empty()));
    let (&code, before) = words.split_last()?;
    // A version may stand between the authority and its code.
    let is_version = |word: &str| word.starts_with(|first: char| first.is_ascii_digit());
    match (before.iter().copied().rfind(|word| !is_version(word)), code) {
        (None | Some("ogc"), "crs84" | "crs84h") | (Some("crs"), "84") => Some(WGS_84),
        (None | Some("ogc"), "crs83") => Some(NAD_83),
        (None | Some("ogc"), "crs27") => Some(NAD_27),
        // Servers call it by these, whoever they say gave them out.
        (Some("epsg" | "esri"), "102100" | "102113" | "900913") => Some(WEB_MERCATOR),
        // Esri takes over EPSG's codes, and numbers its own above them.
        (Some("epsg" | "epsg.xml" | "epsg.io" | "esri"), _) => code.parse().ok(),
        _ => code.parse().ok().filter(|_| before.is_empty()),
    }
}
