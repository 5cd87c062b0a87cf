//! Whether a column `source` marks exchanges. Many layers say under that name where their data is from.
//!
//! It takes a sign to pass the column over, so a word that the lists lack costs a flag, and no exchange.

use super::sheet::columns::{ADDRESS_IDS, SOURCE};
use super::table::{Table, yes_or_no};
use super::word::is_blank;
use crate::ImportError;
use crate::error::quote;
use indexmap::IndexMap;

/// These are meant to mark exchanges, whatever else the column has.
const MARKS: &[&str] = &["x", "✓", "✔", "*", "+", "j", "si", "exchange", "source"];
/// A yes in Portuguese, and the initials of several registers.
const YES_OR_ORIGIN: &str = "sim";
/// What carriers call an exchange. One of these may have been typed among origins.
const SURE_ROLES: &str = "exchange olt headend nro hvt";
/// These may also be a part of an origin's name.
const ROLES: &str = "exch pop co central centrale centrala hub head root feed feeder backbone \
    core node cabinet fdh mdf odf nra sro mfg kvz nvt hauptverteiler vermittlungsstelle sim checked";
/// Publishers of buildings and addresses, and ways to come by them.
const ORIGINS: &str = "osm openstreetmap overture openaddresses bing microsoft msft google esri arcgis maxar mapbox yahoo \
    digitalglobe landsat sentinel tomtom nominatim wikipedia wikidata geonames ordnance os addressbase inspire ign ban \
    bano dgfip insee laposte arcep alkis atkis bag bdot ruian gnaf linz nrcan canvec statcan usgs tiger fcc nad ibge cnefe inegi \
    survey surveyed gps gnss lidar imagery aerial satellite wms knowledge estimated extrapolation interpolation manual \
    digitised digitized import imported gis crm census register registry parcel parcels assessor";
/// These publish addresses, and may also house an exchange.
const AUTHORITIES: &str =
    "council county municipality commune mairie gemeinde gemeente kommune comune ayuntamiento prefeitura";
/// Origins with any ending.
const STEMS: &str =
    "cadast catast katast kadast ortho ortofoto luftbild geocod geoimage geoportal vermessung";
/// Beyond so many, exchanges are not most of a file's sites.
const FEW: usize = 10;

fn number(word: &str) -> Option<f64> {
    word.replace(',', ".").parse().ok().map(f64::abs)
}

fn mentions(text: &str, list: &str, is_it: fn(&str, &str) -> bool) -> bool {
    text.split(|letter: char| !letter.is_alphabetic()).any(|word| list.split(' ').any(|own| is_it(word, own)))
}

fn is_origin(text: &str) -> bool {
    mentions(text, ORIGINS, str::eq)
        || mentions(text, STEMS, |word, stem| word.starts_with(stem))
        || text.contains("://")
        || text.contains("www.")
}

/// `ArcGIS Hub` and `Central Statistics Office` are none.
fn is_role(text: &str) -> bool {
    let words = text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
    mentions(text, SURE_ROLES, str::eq)
        || (words.count() <= 2 && mentions(text, ROLES, str::eq) && !is_origin(text))
}

/// Fails if nothing shows whether its words are marks or origins.
pub fn are_marked(table: &Table, is_named: bool) -> Result<bool, ImportError> {
    // Each word, with its count and its first cell.
    let mut words = IndexMap::<String, _>::new();
    for cell in table.rows.iter().map(|row| table.cell(row, SOURCE)).filter(|cell| !is_blank(cell.text)) {
        words.entry(cell.text.to_lowercase()).or_insert((0, cell)).0 += 1;
    }
    let has_codes = words.keys().any(|word| number(word) > Some(1.0));
    let is_mark = |word: &String| {
        (yes_or_no(word).is_some() && word != YES_OR_ORIGIN)
            || MARKS.contains(&&**word)
            || (number(word) == Some(1.0) && !has_codes)
    };
    let role = words.iter().find(|(word, _)| is_role(word)).map(|(_, own)| own);
    let rarest = role.or(words.values().min_by_key(|own| own.0));
    let Some((count, rarest)) = rarest.filter(|_| !is_named && !words.keys().any(is_mark)) else {
        return Ok(true);
    };
    let (filled, all) = (words.values().map(|own| own.0).sum::<usize>(), table.rows.len());
    // Two words may be a yes and a no. Among more, an exchange is one kind of site, and a rare one.
    let is_common = *count > FEW.max(all / if words.len() <= 2 { 2 } else { 10 });
    let are_codes = has_codes
        && filled > FEW.min(all - 1).max(all / 2)
        && words.keys().all(|word| number(word).is_some());
    let is_published = is_a_publishers(table);
    let is_known = |word: &str, count: usize| {
        is_origin(word)
            || (mentions(word, AUTHORITIES, str::eq) && (is_published || count > FEW.min(all / 2)))
    };
    let known =
        Vec::from_iter(words.iter().filter(|(word, own)| is_known(word, own.0)).map(|(_, own)| own.0));
    // One rare word beside one origin may have been typed over it. A publisher's origins have a long tail.
    let stands_out = !is_published && words.len() == 2 && matches!(known[..], [most] if most > *count);
    let has_sign = is_common || are_codes || (!known.is_empty() && !stands_out);
    if *count < all && (role.is_some() || !has_sign) {
        return Err(rarest.fault(&format!(
            "{} may mark an exchange, or say where the data is from. Write 1 for each exchange and 0 for other sites, or give \
             --column source=none",
            quote(rarest.text)
        )));
    }
    table.account.note("has no exchange: its `source` column holds no 1 or 0");
    Ok(false)
}

/// OpenStreetMap and France's local address bases each define the column.
fn is_a_publishers(table: &Table) -> bool {
    ["osm_id", "osm_way_id", "osmid", "@id", ADDRESS_IDS[2]].iter().any(|own| table.has_heading(own))
}
