//! KML and KMZ, as Google Earth, ArcGIS and GDAL write them. They are always in WGS 84.
//!
//! Every placemark is read, with its folders. `folders.rs` picks those that a flag takes.

use super::archive;
use super::attributes::{Fields, is_same_word};
use super::dataset::{Fault, Feature};
use super::found::Found;
use super::geometry::{Geometry, Shape, wind};
use super::purpose::Purpose;
use super::system::Stated;
use super::xml::{self, Element};
use crate::earth::Position;
use crate::error::{quote, quote_all};
use indexmap::{IndexMap, IndexSet};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

const NUMBERS: [&str; 6] = ["int", "uint", "short", "ushort", "float", "double"];

/// Each placemark has a copy.
const LONGEST_LABEL: usize = 64;

const NOT_KML: &str = "this is XML, but no KML. For OpenStreetMap, `osmium cat` makes an .osm.pbf of it";

#[derive(Default)]
struct Placemarks {
    /// What the member that is being read links to.
    links: Vec<String>,
    /// For each open element that has any, its first feature.
    firsts: Vec<usize>,
    /// The fields that a schema calls numbers.
    numbers: HashSet<String>,
    /// By a schema's id and its field, the name that is shown.
    labels: HashMap<String, HashMap<String, String>>,
    count: i64,
    /// The names of the folders and placemarks that were unticked when the file was saved.
    hidden: IndexSet<String>,
}

pub fn is_one(name: &str) -> bool {
    archive::stem_and_extension(name).1 == "kml"
}

pub fn read(bytes: &[u8], found: &mut Found) -> Result<(), Fault> {
    let mut placemarks = Placemarks::default();
    placemarks.add(bytes, None, found)?;
    placemarks.links.first().map_or(Ok(()), |link| Err(missing(link)))
}

fn missing(link: &str) -> Fault {
    format!("it links to {}, which is not in it; save it with that as one KMZ", quote(link)).into()
}

/// A KMZ is its main member and what that links to, as GDAL does to each layer.
pub fn read_zipped(mut archive: archive::Archive, found: &mut Found) -> Result<(), Fault> {
    let (names, mut placemarks) = (archive.names.clone(), Placemarks::default());
    let members: IndexMap<_, _> =
        names.iter().map(String::as_str).zip(0..).filter(|(name, _)| is_one(name)).collect();
    let mut linked = IndexSet::from([main_member(Vec::from_iter(members.keys().copied()), found.layer)?]);
    let mut done = 0;
    while let Some(&name) = linked.get_index(done) {
        placemarks.add(&archive.unpack(members[name], found.budget)?, Some(stem(name)), found)?;
        for link in std::mem::take(&mut placemarks.links) {
            let (folder, link) =
                (&name[..name.rfind('/').map_or(0, |at| at + 1)], link.trim_start_matches("./"));
            let member = members.get_key_value(&*format!("{folder}{link}")).or(members.get_key_value(link));
            linked.insert(member.ok_or_else(|| missing(link))?.0);
        }
        done += 1;
    }
    let others = quote_all(members.keys().filter(|name| !linked.contains(*name)));
    if !others.is_empty() {
        found.account.warn(format!("left out, since {} does not link to them: {others}", quote(linked[0])));
    }
    Ok(())
}

fn stem(member: &str) -> &str {
    archive::stem_and_extension(member).0.rsplit('/').next().unwrap_or_default()
}

/// The one that was asked for, or of the outermost the only one or `doc.kml`.
fn main_member<'a>(mut members: Vec<&'a str>, asked: Option<&str>) -> Result<&'a str, Fault> {
    let called =
        |members: &[&'a str], name| members.iter().copied().find(|own| is_same_word(stem(own), name));
    let (asked, depth) =
        (asked.and_then(|name| called(&members, name)), |name: &&str| name.matches('/').count());
    let least = members.iter().map(depth).min();
    members.retain(|name| Some(depth(name)) == least);
    match (asked.or(called(&members, "doc")), &members[..]) {
        (Some(main), _) | (None, &[main]) => Ok(main),
        _ => Err(format!(
            "choose a member, as FILE:MEMBER, from {}",
            quote_all(members.into_iter().map(stem))
        ))?,
    }
}

impl Placemarks {
    fn add(&mut self, bytes: &[u8], name: Option<&str>, found: &mut Found) -> Result<(), Fault> {
        found.stated = Stated::Always84;
        xml::read(bytes, found.budget, |element, above| {
            if !["kml", "Document", "Folder", "Placemark"].contains(&&*above.first().unwrap_or(element).tag) {
                Err(NOT_KML)?;
            }
            self.firsts.truncate(above.len());
            if let ("SimpleField" | "SimpleData" | "Data", Some(name)) =
                (&*element.tag, element.attribute("name"))
            {
                found.declare(name)?;
            }
            match &*element.tag {
                "name" if self.firsts.len() == above.len() => {
                    return self.name_late(element, name, above, found).map(|()| false);
                }
                "Placemark" => {
                    self.firsts.resize(above.len(), found.features.len());
                    let folders =
                        name.into_iter().chain(above.iter().filter_map(|folder| folder.text_of("name")));
                    self.add_placemark(element, folders.collect(), found)?;
                }
                "visibility" if ["0", "false"].contains(&element.text.trim()) => {
                    self.note_hidden(above, found)?
                }
                "displayName" if above.last().is_some_and(|own| own.tag == "SimpleField") => {
                    if let [.., schema, field] = above {
                        let [id, name] =
                            [schema.attribute("id"), field.attribute("name")].map(Option::unwrap_or_default);
                        found.budget.spend(500 + id.len() + name.len())?;
                        self.labels.entry(id.into()).or_default().insert(name.into(), label(&element.text));
                    }
                }
                "SimpleField" if NUMBERS.contains(&element.attribute("type").unwrap_or_default()) => {
                    self.numbers.extend(element.attribute("name").map(str::to_owned));
                }
                "NetworkLink" => {
                    let link =
                        element.children.iter().find_map(|link| link.text_of("href")).unwrap_or_default();
                    found.budget.spend(50 + link.len())?;
                    self.links.push(link.into());
                }
                _ => {
                    let is_needed = element.tag == "name"
                        || above.iter().any(|own| ["Placemark", "NetworkLink"].contains(&&*own.tag));
                    return Ok(!is_needed);
                }
            }
            Ok(true)
        })?;
        let hidden = quote_all(std::mem::take(&mut self.hidden));
        if !hidden.is_empty() {
            found
                .account
                .warn(format!("these are hidden, or have hidden placemarks, and are read too: {hidden}"));
        }
        Ok(())
    }

    /// To hide a folder is only a way to look at the rest, so it counts all the same.
    fn note_hidden(&mut self, above: &[Element], found: &mut Found) -> Result<(), Fault> {
        if above.last().is_some_and(|own| ["Document", "Folder", "Placemark"].contains(&&*own.tag)) {
            let folders = above.iter().rev().filter(|own| own.tag != "Placemark");
            let name = folders.chain(above.last()).find_map(|own| own.text_of("name")).unwrap_or("no name");
            if !self.hidden.contains(name) {
                found.budget.spend(100 + name.len())?;
                self.hidden.insert(name.into());
            }
        }
        Ok(())
    }

    /// A folder's name may stand after its placemarks.
    fn name_late(
        &self,
        name: &Element,
        member: Option<&str>,
        above: &[Element],
        found: &mut Found,
    ) -> Result<(), Fault> {
        let is_first = above.last().is_some_and(|folder| folder.all("name").next().is_none());
        let Some(&first) = self.firsts.last().filter(|_| is_first && !name.text.trim().is_empty()) else {
            return Ok(());
        };
        let depth =
            member.into_iter().chain(above.iter().filter_map(|folder| folder.text_of("name"))).count();
        for folders in found.features[first..].iter_mut().flat_map(|own| &mut own.folders) {
            found.budget.spend(folders.iter().chain([&name.text]).map(|own| 100 + own.len()).sum())?;
            Arc::make_mut(folders).insert(depth, name.text.trim().into());
        }
        Ok(())
    }

    fn add_placemark(
        &mut self,
        placemark: &Element,
        folders: Vec<&str>,
        found: &mut Found,
    ) -> Result<(), Fault> {
        self.count += 1;
        let geometry = shapes(placemark, found.purpose);
        let last = found.features.last().filter(|last| last.folders().iter().eq(&folders));
        let same = last.and_then(|last| last.folders.clone());
        found.budget.spend(folders.iter().filter(|_| same.is_none()).map(|name| 50 + name.len()).sum())?;
        let folders = same.or_else(|| Some(Arc::new(folders.into_iter().map(str::to_owned).collect())));
        let (id, attributes) =
            (placemark.text_of("name").map(str::to_owned), self.fields(placemark, found)?.into());
        found.add(Feature { number: self.count, id, geometry, attributes, folders })
    }

    fn fields(&self, placemark: &Element, found: &mut Found) -> Result<Fields, Fault> {
        let (mut fields, description) = (Fields::default(), placemark.text_of("description"));
        let data = || placemark.all("ExtendedData").flat_map(|data| &data.children);
        fields.set("name", placemark.text_of("name"));
        let (pairs, text) = xml::pairs_and_text(description.unwrap_or_default());
        fields.set("description", Some(text).filter(|text| !text.is_empty()));
        // ArcGIS writes the attributes only there, as a table. Data of the same name wins.
        for [name, value] in pairs {
            let name = name.trim().trim_end_matches(':').trim_end();
            found.declare(name)?;
            fields.set(name, Some(value.trim()).filter(|value| !["", "<Null>"].contains(value)));
        }
        for own in data().flat_map(|own| own.all("SimpleData").chain([own])) {
            let (name, value) =
                (own.attribute("name").unwrap_or(&own.tag), own.text_of("value").unwrap_or(own.text.trim()));
            match value {
                "" => {}
                _ if self.numbers.contains(name) => fields.set_number(name, value),
                _ => fields.set(name, value),
            }
        }
        let mut names = None::<HashSet<_>>;
        for own in data() {
            let schema = own.attribute("schemaUrl").and_then(|url| self.labels.get(url.rsplit('#').next()?));
            let simple = own.all("SimpleData").filter_map(|field| {
                let name = field.attribute("name")?;
                Some((schema?.get(name)?.clone(), field.text.trim(), self.numbers.contains(name)))
            });
            let plain = own.text_of("displayName").zip(own.text_of("value"));
            for (label, value, is_number) in
                simple.chain(plain.map(|(name, value)| (label(name), value, false)))
            {
                let taken =
                    names.get_or_insert_with(|| fields.iter().map(|(name, _)| name.to_lowercase()).collect());
                if !label.is_empty() && !value.is_empty() && taken.insert(label.to_lowercase()) {
                    if is_number { fields.set_number(&label, value) } else { fields.set(&label, value) }
                }
            }
        }
        Ok(fields)
    }
}

/// A `displayName` is the only name that a user sees, so an attribute goes by that too. It may be HTML.
fn label(html: &str) -> String {
    xml::pairs_and_text(html).1.trim_end_matches(':').trim_end().chars().take(LONGEST_LABEL).collect()
}

/// All that an element holds, as one.
fn shapes(parent: &Element, purpose: Purpose) -> Result<Option<Geometry>, String> {
    let all = parent.children.iter().map(|child| shape(child, purpose)).collect::<Result<Vec<_>, _>>()?;
    Ok(all.into_iter().flatten().reduce(|one, other| purpose.merge(one, other)))
}

fn shape(element: &Element, purpose: Purpose) -> Result<Option<Geometry>, String> {
    let (shape, parts) = match &*element.tag {
        "MultiGeometry" | "MultiTrack" => return shapes(element, purpose),
        "Point" => (Shape::Point, vec![coordinates(element)?]),
        "LineString" | "LinearRing" => (Shape::Line, vec![coordinates(element)?]),
        "Track" => {
            let positions = element.all("coord").map(|at| position(&at.text.trim().replace(' ', ",")));
            (Shape::Line, vec![positions.collect::<Result<_, _>>()?])
        }
        "Polygon" => {
            let rings = |side, is_outline| {
                let rings = element.all(side).flat_map(|border| border.all("LinearRing")).map(coordinates);
                rings.map(move |ring| ring.map(|ring| closed(ring, is_outline)))
            };
            (
                Shape::Area,
                rings("outerBoundaryIs", true)
                    .chain(rings("innerBoundaryIs", false))
                    .collect::<Result<_, _>>()?,
            )
        }
        _ => return Ok(None),
    };
    Ok(Some(Geometry { shape, parts }))
}

fn closed(mut ring: Vec<Position>, is_outline: bool) -> Vec<Position> {
    ring.extend(ring.first().copied().filter(|first| ring.last() != Some(first)));
    wind(&mut ring, is_outline);
    ring
}

/// Spaces stand between positions, and in files made by hand after commas too.
fn coordinates(element: &Element) -> Result<Vec<Position>, String> {
    let text = element.text_of("coordinates").unwrap_or_default();
    Vec::from_iter(text.split(',').map(str::trim)).join(",").split_whitespace().map(position).collect()
}

fn position(text: &str) -> Result<Position, String> {
    match text.split(',').map(str::parse).collect::<Result<Vec<f64>, _>>().as_deref() {
        Ok(&[longitude, latitude] | &[longitude, latitude, _]) => Ok([longitude, latitude]),
        _ => Err(format!("{} is no position", quote(text))),
    }
}
