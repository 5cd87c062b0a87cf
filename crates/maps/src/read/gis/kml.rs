//! KML and KMZ, as Google Earth, ArcGIS and GDAL write them. They are always in WGS 84.
//!
//! A file holds shapes of all kinds in folders. What is read is the shapes that suit the purpose, in the folders that do.

use super::archive;
use super::attributes::{Fields, is_same_word};
use super::dataset::{Fault, Feature};
use super::found::Found;
use super::geometry::{Geometry, Shape, wind};
use super::purpose::Purpose;
use super::xml::{self, Element};
use crate::earth::Position;
use crate::error::quote;
use std::collections::{BTreeSet, HashSet};
use std::rc::Rc;

const NUMBERS: [&str; 6] = ["int", "uint", "short", "ushort", "float", "double"];
const PURPOSES: [Purpose; 5] =
    [Purpose::Roads, Purpose::Cables, Purpose::Sites, Purpose::Areas, Purpose::Barriers];
/// In a folder's name, these may mean that its lines are not there.
const UNBUILT: [&str; 6] = ["planned", "proposed", "future", "decommissioned", "geplant", "projet"];
const NOT_KML: &str = "this is XML, but no KML. For OpenStreetMap, `osmium cat` makes an .osm.pbf of it";

#[derive(Default)]
struct Placemarks {
    /// For each feature that was found, the names of the folders that it lies in, from the outermost.
    folders: Vec<Rc<[String]>>,
    /// The fields that a schema calls numbers.
    numbers: HashSet<String>,
    count: i64,
}

pub fn is_one(name: &str) -> bool {
    archive::stem_and_extension(name).1 == "kml"
}

pub fn read(bytes: &[u8], found: &mut Found) -> Result<(), Fault> {
    let mut placemarks = Placemarks::default();
    placemarks.add(bytes, None, &[], found)?;
    placemarks.choose(found)
}

/// GDAL puts each layer in a member of its own, and links to it from the first.
pub fn read_zipped(mut archive: archive::Archive, found: &mut Found) -> Result<(), Fault> {
    let (names, mut placemarks) = (archive.names.clone(), Placemarks::default());
    for (index, name) in names.iter().enumerate().filter(|(_, name)| is_one(name)) {
        let own = archive::stem_and_extension(name).0.rsplit('/').next();
        placemarks.add(&archive.unpack(index, found.budget)?, own, &names, found)?;
    }
    placemarks.choose(found)
}

impl Placemarks {
    fn add(
        &mut self,
        bytes: &[u8],
        name: Option<&str>,
        members: &[String],
        found: &mut Found,
    ) -> Result<(), Fault> {
        xml::read(bytes, found.budget, |element, above| {
            if !["kml", "Document", "Folder", "Placemark"].contains(&&*above.first().unwrap_or(element).tag) {
                Err(NOT_KML)?;
            }
            match &*element.tag {
                "Placemark" => {
                    let folders =
                        name.into_iter().chain(above.iter().filter_map(|folder| folder.text_of("name")));
                    self.add_placemark(element, folders.collect(), found)?;
                }
                "SimpleField" if NUMBERS.contains(&element.attribute("type").unwrap_or_default()) => {
                    self.numbers.extend(element.attribute("name").map(str::to_owned));
                }
                "NetworkLink" => {
                    let link =
                        element.children.iter().find_map(|link| link.text_of("href")).unwrap_or_default();
                    if !members.iter().any(|member| is_one(member) && member == link.trim_start_matches("./"))
                    {
                        Err(format!(
                            "it links to {}, which is not in it; save it with that as one KMZ",
                            quote(link)
                        ))?;
                    }
                }
                _ => {
                    let is_needed = element.tag == "name"
                        || above.iter().any(|own| ["Placemark", "NetworkLink"].contains(&&*own.tag));
                    return Ok(!is_needed);
                }
            }
            Ok(true)
        })
    }

    fn add_placemark(
        &mut self,
        placemark: &Element,
        folders: Vec<&str>,
        found: &mut Found,
    ) -> Result<(), Fault> {
        self.count += 1;
        let geometry = shapes(placemark, found.purpose);
        // A path that is closed may be meant as an area, and must then not be lost.
        let is_ring = |own: &Geometry| {
            own.shape == Shape::Line && own.parts.iter().all(|part| part.first() == part.last())
        };
        let suits = |own: &Geometry| {
            found.purpose.takes(own.shape) || (found.purpose == Purpose::Areas && is_ring(own))
        };
        if !geometry.iter().flatten().all(suits) {
            return Ok(());
        }
        let same = self.folders.last().filter(|last| last.iter().eq(&folders)).cloned();
        found.budget.spend(if same.is_some() {
            0
        } else {
            folders.iter().map(|name| 50 + name.len()).sum()
        })?;
        self.folders.push(same.unwrap_or_else(|| folders.into_iter().map(str::to_owned).collect()));
        let id = placemark.text_of("name").map(str::to_owned);
        found.add(Feature { number: self.count, id, geometry, attributes: self.fields(placemark).into() })
    }

    fn fields(&self, placemark: &Element) -> Fields {
        let (mut fields, description) = (Fields::default(), placemark.text_of("description"));
        let data = || placemark.all("ExtendedData").flat_map(|data| &data.children);
        fields.set("name", placemark.text_of("name"));
        fields.set("description", description.filter(|text| !text.contains('<')));
        // ArcGIS writes the attributes only there, as a table.
        for [name, value] in xml::pairs(description.filter(|_| data().next().is_none()).unwrap_or_default()) {
            fields.set(name.trim(), Some(value.trim()).filter(|value| !["", "<Null>"].contains(value)));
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
        fields
    }

    /// The folder that was asked for, or those named for the purpose, or all that are named for no other.
    fn choose(self, found: &mut Found) -> Result<(), Fault> {
        let lies_in = |folders: &[String], name: &str| folders.iter().any(|own| is_same_word(own, name));
        let is_for = |folders: &[String], purpose: Purpose| {
            let innermost =
                folders.iter().rev().find_map(|own| PURPOSES.into_iter().find(|it| it.is_layer(own)));
            innermost.map(|own| own == purpose)
        };
        let any = |verdict| self.folders.iter().any(|folders| is_for(folders, found.purpose) == verdict);
        let wanted = [Some(true), None, Some(false)].into_iter().find(|&verdict| any(verdict)).flatten();
        let is_chosen = |folders: &[String]| match found.layer {
            Some(asked) => lies_in(folders, asked),
            None => is_for(folders, found.purpose) == wanted,
        };
        let chosen = Vec::from_iter(self.folders.iter().map(|folders| is_chosen(folders)));
        let kinds = |shape| {
            let is_one = |at: &usize| {
                chosen[*at] && found.features[*at].geometry.iter().flatten().any(|own| own.shape == shape)
            };
            BTreeSet::from_iter((0..chosen.len()).filter(is_one).map(|at| &self.folders[at]))
        };
        // Areas in folders of their own may be buildings, or the bounds of the project.
        let [points, areas] = [Shape::Point, Shape::Area].map(kinds);
        let is_mixed = found.layer.is_none() && !points.is_empty() && !areas.is_subset(&points);
        let is_unbuilt = |folders: &[String]| {
            let mut words =
                folders.iter().flat_map(|name| name.split(|letter: char| !letter.is_alphabetic()));
            words.any(|word| UNBUILT.iter().any(|own| is_same_word(own, word)))
        };
        let states =
            BTreeSet::from_iter(self.folders.iter().filter(|own| is_chosen(own)).map(|own| is_unbuilt(own)));
        let is_partly_built = found.purpose == Purpose::Cables && states.len() > 1;
        if chosen.is_empty() {
            Err(format!("no placemark has the right shape for {}", found.purpose.usual_layer()))?;
        } else if is_mixed || is_partly_built || !chosen.contains(&true) {
            let names = BTreeSet::from_iter(self.folders.iter().flat_map(|folders| folders.iter()));
            let names = Vec::from_iter(names.into_iter().take(20).map(|name| quote(name)));
            Err(format!("choose a folder, as FILE:FOLDER, from {}", names.join(", ")))?;
        }
        let mut chosen = chosen.into_iter();
        found.features.retain(|_| chosen.next() == Some(true));
        // A name serves as an id only if each has its own.
        let names: HashSet<_> = found.features.iter().filter_map(|feature| feature.id.as_ref()).collect();
        if names.len() < found.features.len() {
            found.features.iter_mut().for_each(|feature| feature.id = None);
        }
        Ok(())
    }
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
