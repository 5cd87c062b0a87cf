//! Which of a KML's placemarks a flag takes. One file holds shapes of all kinds, so each of the others is accounted for.

use super::attributes::is_same_word;
use super::dataset::Feature;
use super::exports::is_closed_road;
use super::geometry::Shape;
use super::purpose::Purpose;
use crate::error::{first_few, quote, quote_all};
use crate::read::ledger::{Account, Left};
use std::collections::{BTreeMap, BTreeSet, HashSet};

const PURPOSES: [Purpose; 5] =
    [Purpose::Roads, Purpose::Cables, Purpose::Sites, Purpose::Areas, Purpose::Barriers];

fn suits(feature: &Feature, purpose: Purpose) -> bool {
    // A path that is closed may be meant as an area, and must then not be lost.
    let mut parts = feature.geometry.iter().flatten().flat_map(|own| &own.parts);
    let is_ring = feature.shape() == Some(Shape::Line) && parts.all(|part| part.first() == part.last());
    feature.shape().is_none_or(|shape| purpose.takes(shape))
        || (purpose == Purpose::Areas && is_ring)
        || (purpose == Purpose::Roads && is_closed_road(feature))
}

/// By the innermost folder that is named for any purpose.
fn is_for(feature: &Feature, purpose: Purpose) -> Option<bool> {
    let named = |folder: &String| PURPOSES.into_iter().find(|own| own.is_layer(folder));
    feature.folders().iter().rev().find_map(named).map(|own| own == purpose)
}

/// `asked` is one name, or several with commas between them.
pub fn is_asked(folder: &str, asked: &str) -> bool {
    asked.split(',').chain([asked]).any(|name| is_same_word(folder, name))
}

/// Keeps the folders that were asked for, or those named for the purpose, or all that are named for no other. Returns the rest.
pub fn choose(
    features: &mut Vec<Feature>,
    purpose: Purpose,
    asked: Option<&str>,
    account: Account,
) -> Result<BTreeMap<i64, Left>, String> {
    let suiting = Vec::from_iter(features.iter().filter(|own| suits(own, purpose)));
    if suiting.is_empty() {
        return Err(format!("no placemark has the right shape for {}", purpose.usual_layer()));
    }
    let any = |verdict: &Option<bool>| suiting.iter().any(|own| is_for(own, purpose) == *verdict);
    let wanted = [Some(true), None, Some(false)].into_iter().find(any).flatten();
    let is_chosen = |own: &Feature| match asked {
        Some(asked) => own.folders().iter().any(|folder| is_asked(folder, asked)),
        None => is_for(own, purpose) == wanted,
    };
    let chosen = || suiting.iter().filter(|own| is_chosen(own));
    // Areas in folders of their own may be buildings, or the bounds of the project.
    let [points, areas] = [Shape::Point, Shape::Area].map(|shape| {
        BTreeSet::from_iter(chosen().filter(|own| own.shape() == Some(shape)).map(|own| own.folders()))
    });
    let is_mixed = asked.is_none() && !points.is_empty() && !areas.is_subset(&points);
    let names = BTreeSet::from_iter(suiting.iter().flat_map(|own| own.folders()));
    let is_there = |name: &str| names.iter().any(|own| is_same_word(own, name));
    let choice = format!("choose a folder, as FILE:FOLDER or FILE:ONE,OTHER, from {}", quote_all(&names));
    if is_mixed || asked.is_some_and(|asked| !is_there(asked) && !asked.split(',').all(is_there)) {
        return Err(choice);
    }

    let why = |own: &Feature| {
        let [one, many] = words(own);
        let fault =
            |advice: &str| Left::Fault(format!("feature {}: no flag takes {one}; {advice}", own.number));
        // Pins beside lines are their labels, poles and manholes.
        let is_pin = own.shape() == Some(Shape::Point) && purpose != Purpose::Areas;
        let is_meant = is_for(own, purpose) == Some(true) && (asked.is_none() || is_chosen(own));
        let is_finding = || own.attributes.fields().text(&["finding"]).is_some();
        match suits(own, purpose) {
            true if asked.is_none()
                && own.shape().is_some()
                && is_for(own, purpose).is_none()
                && !is_finding() =>
            {
                fault(&choice)
            }
            false if is_meant && !is_pin => {
                fault(&format!("draw it as any {} is drawn, or move it", purpose.noun()))
            }
            _ => Left::Among(many),
        }
    };
    let left = features.extract_if(.., |own| !suits(own, purpose) || !is_chosen(own));
    let left =
        left.filter(|own| !purpose.passes_over(&own.attributes)).map(|own| (own.number, why(&own))).collect();
    let read = first_few(
        BTreeSet::from_iter(features.iter().flat_map(|own| words(own).into_iter().skip(1))).into_iter(),
    );
    account.say(format!("read for `{}`: {read}", purpose.usual_layer()));
    // A name serves as an id only if each has its own.
    let names: HashSet<_> = features.iter().filter_map(|feature| feature.id.as_ref()).collect();
    if names.len() < features.len() {
        features.iter_mut().for_each(|feature| feature.id = None);
    }
    Ok(left)
}

/// For it, and for its like.
fn words(own: &Feature) -> [String; 2] {
    let folder = own.folders().last().map_or("no folder".into(), |name| quote(name));
    let nouns = match own.shape() {
        Some(Shape::Point) => ["a point", "points"],
        Some(Shape::Line) => ["a path", "paths"],
        Some(Shape::Area) => ["a polygon", "polygons"],
        None => ["a placemark", "placemarks"],
    };
    nouns.map(|noun| format!("{noun} in {folder}"))
}
