//! What is there already: layers of cable, and earlier plans, whose customers have paid for their connections.

use crate::ImportError;
use crate::earth::{self, Position};
use crate::hashing::HashMap;
use crate::join::{Crowded, Index, NEAR_METRES, TOUCH_METRES};
use crate::plan::Cover;
use crate::plan::twins::{self, Identity};
use crate::price::row::DROP;
use crate::read::gis::{
    Dataset, Feature, Fields, Geometry, Purpose, Reader, Region, Shape, is_borrowed, is_dropped, is_of_plan,
    is_same_word,
};
use crate::read::place::Place;
use crate::read::site::Site;
use crate::read::table::Hints;
use crate::read::tags::status::{Status, Statuses};
use crate::read::tags::{self, CLASS};
use rayon::prelude::*;

/// Of one file.
pub type Cables = Vec<(Geometry, Feature)>;

/// Returns its cables, and marks the sites that it served.
pub fn read(
    file: &Dataset,
    sites: &mut [Site],
    reader: Reader,
    region: &Region,
) -> Result<Cables, ImportError> {
    let has_only_sites = file.layer.is_some_and(|layer| layer.eq_ignore_ascii_case("sites"));
    // A plan may come without its sites.
    let read_customers = || {
        Vec::from_iter(reader.read(file, Purpose::Sites).unwrap_or_default().into_iter().filter_map(customer))
    };
    let (mut customers, mut cables) =
        (if has_only_sites { read_customers() } else { Vec::new() }, Vec::new());
    if customers.is_empty() {
        cables = reader.read_near(file, Purpose::Cables, region)?;
        tags::name_classes(
            cables.iter_mut().map(|(_, cable)| cable),
            reader.renames,
            reader.account(file.file),
        );
        cables = tags::read_all(cables, file.file.name, reader.budget)?;
        if cables.is_empty() || cables.iter().any(|(_, cable)| is_of_plan(&cable.attributes.fields())) {
            customers = read_customers();
        }
    }
    cables.retain(|(_, cable)| !is_dropped(&cable.attributes.fields()));
    let (mut earlier, is_served): (Vec<_>, Vec<_>) = customers.into_iter().unzip();
    // A customer that has become an exchange keeps its own fee, which would otherwise pay for a neighbour.
    let was_one = |site: &Site| earlier.iter().any(|own| own.id.as_ref() == Some(&site.id));
    let mut sites = Vec::from_iter(
        sites.iter_mut().filter(|site| (!site.is_source || was_one(site)) && site.at.is_some()),
    );
    if earlier.is_empty() {
        earlier = at_the_ends_of_drops(&cables, &sites)?;
    }
    let identity = |site: &&mut Site| {
        Some(Identity { id: Some(site.id.clone()), name: Some(site.name.clone()), at: site.at? })
    };
    let now = Vec::from_iter(sites.iter().take_while(|_| !earlier.is_empty()).filter_map(identity));
    for [site, twin] in twins::find(&now, &earlier)? {
        sites[site].is_connected |= is_served.get(twin) != Some(&false);
    }
    Ok(cables)
}

/// Of each of a file's cables.
pub fn statuses(
    file: &Dataset,
    cables: &Cables,
    hints: &Hints,
    reader: Reader,
) -> Result<Vec<Status>, ImportError> {
    let all = cables.iter().map(|(_, cable)| (cable.attributes.fields(), cable.folders()));
    let statuses = Statuses::read(all, hints, file.layer, reader.account(file.file), reader.budget)?;
    let of = |own: &Feature| statuses.of(&own.name(Purpose::Cables), &own.attributes.fields(), own.folders());
    cables.iter().map(|(_, cable)| of(cable)).collect()
}

/// A site of a plan, and whether it was served.
fn customer(feature: Feature) -> Option<(Identity, bool)> {
    let fields = feature.attributes.fields();
    let is_customer = is_of_plan(&fields) && !is_dropped(&fields) && fields.flag("source") != Some(true);
    let point = feature.geometry.ok()?.filter(|own| is_customer && own.shape == Shape::Point)?;
    Some((Identity::of(&fields, point.parts[0][0]), fields.flag("served")?))
}

/// A plan's cables alone tell of one customer for each drop. They have its id and its wall, but not its name or its middle.
fn at_the_ends_of_drops(cables: &Cables, sites: &[&mut Site]) -> Result<Vec<Identity>, Crowded> {
    let end = |(geometry, cable): &(Geometry, Feature)| {
        let (fields, polyline) =
            (Some(cable.attributes.fields()).filter(is_of_plan)?, geometry.parts.first()?);
        let id = fields.text(&["site"]).filter(|id| fields.text(&["exchange"]).as_ref() != Some(id))?;
        let is_first = fields.text(&["from"]).as_ref() == Some(&id);
        Some((id, *if is_first { polyline.first()? } else { polyline.last()? }))
    };
    let ends = Vec::from_par_iter(cables.par_iter().filter_map(end));
    let sites = if ends.is_empty() { &[] } else { sites };
    let places = Vec::from_iter(sites.iter().filter_map(|site| Some(Place::new(site.at?, &site.outline))));
    let walls = places.iter().filter(|place| !place.is_point()).map(|place| (place.bounds(), place));
    let walls = Index::new(walls).for_wide_searches();
    let by_id: HashMap<_, _> = sites.iter().zip(&places).map(|own| (&own.0.id, own)).collect();
    let identity = |(id, end): (String, Position)| {
        let namesake = by_id.get(&id);
        let place = match namesake.filter(|(_, place)| place.metres(end) <= NEAR_METRES) {
            Some(&(_, place)) => Some(place),
            None => walls.around(end, TOUCH_METRES)?.into_iter().find(|own| own.metres(end) <= TOUCH_METRES),
        };
        let name = namesake.filter(|_| !twins::may_be_a_rows_number(&id)).map(|(site, _)| site.name.clone());
        Ok(Identity { id: Some(id), name, at: place.map_or(end, |place| place.at) })
    };
    ends.into_iter().map(identity).collect()
}

/// A plan has a copy of each duct that it uses, as that was then. Where a layer of cable is given too, the layer says whose it
/// is now, and whether it is still there. Returns a note of how many copies were taken out for that.
pub fn prefer_layers(files: &mut [Cables]) -> Result<Option<String>, Crowded> {
    let is_drop = |fields: &Fields| fields.text(CLASS).is_some_and(|class| is_same_word(&class, DROP));
    let (mut lines, mut has_copies) = ([Vec::new(), Vec::new()], false);
    for (geometry, cable) in files.iter().flatten() {
        let fields = cable.attributes.fields();
        has_copies |= is_borrowed(&fields);
        if !is_of_plan(&fields) {
            lines[usize::from(is_drop(&fields))].extend(geometry.parts.iter().map(Vec::as_slice));
        }
    }
    if !has_copies {
        return Ok(None);
    }
    let (layers, mut count) = (lines.map(|own| Cover::new(own.into_iter())), 0);
    for cables in files {
        for (geometry, cable) in std::mem::take(cables) {
            let fields = cable.attributes.fields();
            match is_borrowed(&fields) && lies_on(&geometry, &layers[usize::from(is_drop(&fields))])? {
                true => count += 1,
                false => cables.push((geometry, cable)),
            }
        }
    }
    Ok((count > 0).then(|| {
        format!("Cables of earlier plans that count as the layer of cable that they lie on: {count}.")
    }))
}

fn lies_on(cable: &Geometry, layers: &Cover) -> Result<bool, Crowded> {
    let mut metres = [0.0; 2];
    for polyline in &cable.parts {
        for part in layers.split(polyline, TOUCH_METRES)? {
            metres[usize::from(part.is_covered)] += earth::length(&part.polyline);
        }
    }
    Ok(metres[0] <= TOUCH_METRES.min(metres[1]))
}
