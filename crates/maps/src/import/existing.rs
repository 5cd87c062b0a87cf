//! What is there already: layers of cable, and earlier plans.

use super::customers::{Customer, Earlier};
use super::exchanges::Listed;
use super::{inherited, joints};
use crate::ImportError;
use crate::earth;
use crate::error::quote;
use crate::join::{Crowded, TOUCH_METRES};
use crate::parallel::retain;
use crate::plan::Cover;
use crate::price::row::{DROP, EXISTING};
use crate::price::tariffs::Tariffs;
use crate::read::gis::unused_duct::{self, UNUSED_DUCT};
use crate::read::gis::{
    self, Dataset, Feature, Fields, Geometry, OWN_TRENCH, PREMISES_BEYOND, Purpose, Reader, Region, Shape,
    Source, is_borrowed, is_dropped, is_of_plan, is_same_word, strip_plan,
};
use crate::read::kinds::{Setting, Status};
use crate::read::table::Hints;
use crate::read::tags::status::{self, Cable};
use crate::read::tags::{self, CLASS};
use crate::roads::ways::Ways;
use rayon::prelude::*;
use std::collections::BTreeSet;

/// Of one file.
pub type Cables = Vec<(Geometry, Feature)>;

/// Its cables, and what it tells of sites if it is a plan.
pub fn read(file: &Dataset, reader: Reader, region: &Region) -> Result<(Cables, Earlier), ImportError> {
    let has_only_sites = file.layer.is_some_and(|layer| layer.eq_ignore_ascii_case("sites"));
    let read_sites = || sites_of_plan(file, reader);
    let (mut sites, mut cables) = (if has_only_sites { read_sites() } else { Vec::new() }, Vec::new());
    let mut is_half_a_plan = !sites.is_empty();
    if sites.is_empty() {
        cables = reader.read_near(file, Purpose::Cables, region)?;
        tags::name_classes(
            cables.iter_mut().map(|(_, cable)| cable),
            reader.renames,
            reader.account(file.file),
        );
        cables = tags::read_all(cables, file.file.name, reader.budget)?;
        if cables.is_empty() || cables.par_iter().any(|(_, cable)| is_of_plan(&cable.attributes.fields())) {
            sites = read_sites();
            is_half_a_plan = cables.is_empty() || sites.iter().all(|own| own.shape() != Some(Shape::Point));
        }
    }
    let kept = sites.par_iter().map(|site| site.attributes.fields()).filter(|site| !is_dropped(site));
    let ducts = kept.filter_map(|mut site| unused_duct::take(&mut site)).collect::<Result<BTreeSet<_>, _>>();
    let in_head = || gis::facts(file.file.bytes, &[UNUSED_DUCT]).text(&[UNUSED_DUCT]);
    let ducts = match is_half_a_plan.then(in_head).flatten() {
        Some(duct) => BTreeSet::from([duct.into_bytes()]),
        None => ducts.map_err(|fault| ImportError::in_file(file.file.name, fault))?,
    };
    retain(&mut cables, |(_, cable)| !is_dropped(&cable.attributes.fields()));
    let own_cables = cables.len();
    for duct in &ducts {
        let duct = Source { bytes: duct, ..file.file }.into();
        cables.extend(Reader::plain(reader.budget).read_near(&duct, Purpose::Cables, region)?);
    }
    let exchanges = sites.par_iter().filter_map(Listed::of).collect();
    let customers = sites.into_par_iter().filter_map(Customer::of).collect();
    Ok((cables, Earlier { customers, exchanges, own_cables }))
}

/// A plan may come without them.
pub fn sites_of_plan(file: &Dataset, reader: Reader) -> Vec<Feature> {
    let mut sites = reader.read(file, Purpose::Sites).unwrap_or_default();
    retain(&mut sites, |site| is_of_plan(&site.attributes.fields()));
    sites
}

/// Of each of a file's cables.
pub fn statuses(
    file: &Dataset,
    cables: &mut Cables,
    roads: &Ways,
    hints: &Hints,
    tariffs: &Tariffs,
    reader: Reader,
) -> Result<Vec<Status>, ImportError> {
    let doubtful = inherited::settle(cables, roads, hints)?;
    let is_read = |heading: &str, value: &str| tariffs.reads(heading, value);
    let setting = Setting::new(Purpose::Cables, hints, reader.account(file.file), &is_read);
    fn cable((geometry, own): &(Geometry, Feature)) -> Cable<'_> {
        Cable { fields: own.attributes.fields(), folders: own.folders(), geometry: Some(geometry) }
    }
    let statuses = status::of_cables(cables, cable, file.layer, setting, reader.budget)?;
    let sure = |((_, cable), status): (&(Geometry, Feature), Status)| match status {
        Status::Absent(reasons)
            if doubtful.contains(&reasons[0].0) && is_of_plan(&cable.attributes.fields()) =>
        {
            let fault = format!(
                "{}: {} says that it is not built, but this plan does not say whether that column is yours or its roads'. \
                 If it is yours, name it as --column status=HEADING. If not, give --column status=none",
                cable.name(Purpose::Cables),
                quote(&reasons[0].0)
            );
            Err(ImportError::in_file(file.file.name, fault))
        }
        status => Ok(status),
    };
    cables.iter().zip(statuses).map(sure).collect()
}

/// A plan has a copy of each duct that it uses, as that was then. Where a layer of cable is given too, the layer says whose it
/// is now, and whether it is still there. Returns a note of how many copies were taken out for that.
pub fn prefer_layers(files: &mut [Cables], statuses: &mut [Vec<Status>]) -> Result<Option<String>, Crowded> {
    let is_drop = |fields: &Fields| fields.text(CLASS).is_some_and(|class| is_same_word(&class, DROP));
    let all = || files.par_iter().flatten().map(|(geometry, cable)| (geometry, cable.attributes.fields()));
    if !all().any(|(_, fields)| is_borrowed(&fields)) {
        return Ok(None);
    }
    let lines = [false, true].map(|of_drops| {
        let own = all().filter(|(_, fields)| !is_of_plan(fields) && is_drop(fields) == of_drops);
        Vec::from_par_iter(own.flat_map_iter(|(geometry, _)| geometry.parts.iter().map(Vec::as_slice)))
    });
    let (layers, mut count, mut copies) = (lines.map(|own| Cover::new(own.into_iter())), 0, Vec::new());
    for (cables, statuses) in files.iter_mut().zip(statuses) {
        for ((geometry, cable), status) in std::mem::take(cables).into_iter().zip(std::mem::take(statuses)) {
            let fields = cable.attributes.fields();
            match is_borrowed(&fields) && lies_on(&geometry, &layers[usize::from(is_drop(&fields))])? {
                true => {
                    count += 1;
                    let is_built = !matches!(status, Status::Absent(_));
                    copies.extend(geometry.parts.into_iter().filter(|_| is_built && !is_drop(&fields)));
                }
                false => {
                    cables.push((geometry, cable));
                    statuses.push(status);
                }
            }
        }
    }
    let is_duct = |cable: &Feature| {
        Some(cable.attributes.fields()).is_some_and(|own| !is_of_plan(&own) && !is_drop(&own))
    };
    let ducts = files.par_iter_mut().flatten().filter(|(_, cable)| !copies.is_empty() && is_duct(cable));
    joints::keep(&copies, &mut Vec::from_par_iter(ducts.flat_map_iter(|(geometry, _)| &mut geometry.parts)))?;
    Ok((count > 0).then(|| {
        format!("Cables of earlier plans that count as the layer of cable that they lie on: {count}.")
    }))
}

/// A plan from 0.3 does not say whether its existing cable is a duct, or the trench of a plan before it. Nor does one whose
/// `status` was overwritten. Fails if that decides a rent, and no other file has that cable.
pub fn require_owners(
    names: &[Dataset],
    files: &[Cables],
    statuses: &[Vec<Status>],
    tariffs: &Tariffs,
) -> Result<(), ImportError> {
    let is_edited = |fields: &Fields| fields.text(&["status"]).as_deref() != Some(EXISTING);
    let is_doubtful = |cable: &Feature| {
        let mut fields = cable.attributes.fields();
        // A trench has the class of its road.
        let is_open = is_borrowed(&fields)
            && (fields.text(PREMISES_BEYOND).is_none() || is_edited(&fields))
            && fields.flag(OWN_TRENCH).is_none()
            && fields.text(CLASS).is_some_and(|class| class != EXISTING);
        is_open && {
            strip_plan(&mut fields);
            tariffs.rent(&fields) != tariffs.rent(&fields.with(OWN_TRENCH, true))
        }
    };
    let all = names.iter().zip(files).flat_map(|(name, cables)| cables.iter().map(move |own| (name, own)));
    let all = all.zip(statuses.iter().flatten());
    let (mut doubtful, sure): (Vec<_>, Vec<_>) =
        Vec::from_iter(all).into_par_iter().partition(|((_, (_, cable)), _)| is_doubtful(cable));
    doubtful.retain(|(_, status)| !matches!(status, Status::Absent(_)));
    let sure =
        sure.iter().filter(|_| !doubtful.is_empty()).flat_map(|((_, (geometry, _)), _)| &geometry.parts);
    let sure = Cover::new(sure.map(Vec::as_slice));
    for ((name, (geometry, cable)), _) in doubtful {
        if !lies_on(geometry, &sure)? {
            let which =
                if is_edited(&cable.attributes.fields()) { "whose `status` was changed" } else { "from 0.3" };
            let fault = format!(
                "{}: a plan {which} does not say whether this is rented, or was dug by an earlier plan; give the plans before it, \
                 or the layer of that duct, as --existing too, or give it the attribute `{OWN_TRENCH}`, with 1 or 0",
                cable.name(Purpose::Cables)
            );
            return Err(ImportError::in_file(name.file.name, fault));
        }
    }
    Ok(())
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
