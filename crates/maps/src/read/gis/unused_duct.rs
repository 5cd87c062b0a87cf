//! Built cable that a plan only taps is none of its cables. The plan's head keeps it as GeoJSON. So does each site that it
//! serves, since a GIS copies no head. There it is in Base64, over as many columns as a Shapefile needs.

use super::attributes::{Fields, OTHER_COLUMN};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

/// In a plan's head.
pub const UNUSED_DUCT: &str = "unused_duct";
const BYTES_PER_CELL: usize = 250;

fn columns() -> impl Iterator<Item = String> {
    (1..).map(|number| format!("tapped_{number}"))
}

/// For a site.
pub fn cells(duct: &str) -> Fields {
    let text = URL_SAFE_NO_PAD.encode(duct);
    // A GIS would take a last cell of digits for a number, or trim it.
    let cell = |cell: &[u8]| format!("~{}", String::from_utf8_lossy(cell));
    let cells = columns().zip(text.as_bytes().chunks(BYTES_PER_CELL));
    cells.fold(Fields::default(), |all, (name, own)| all.with(&name, cell(own)))
}

/// Takes them out of a site's attributes. `None` if it has none.
pub fn take(site: &mut Fields) -> Option<Result<Vec<u8>, &'static str>> {
    site.text(&[&columns().next()?])?;
    let more: Fields =
        site.text(&[OTHER_COLUMN]).and_then(|own| serde_json::from_str(&own).ok()).unwrap_or_default();
    let cell = |name: String| {
        let cell = site.text(&[&name]).or_else(|| more.text(&[&name]))?.strip_prefix('~')?.to_owned();
        site.remove(&name);
        Some(cell)
    };
    let text = Some(columns().map_while(cell).collect::<String>()).filter(|text| !text.is_empty())?;
    let duct = URL_SAFE_NO_PAD.decode(text).ok().filter(|own| serde_json::from_slice::<Fields>(own).is_ok());
    Some(duct.ok_or(
        "its sites have lost a part of their columns `tapped_1` and so on, which hold the duct that serves them; give the plan as it was written",
    ))
}
