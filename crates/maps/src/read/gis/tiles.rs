//! Several layers of one file, for one flag: `FILE:A,B`, or `FILE:*_RoadLink`.

use super::archive::{Archive, stem_and_extension};
use super::dataset::Dataset;
use super::format::Format;
use super::geopackage;
use crate::error::{quote, quote_all};
use crate::{Budget, ImportError};

/// Of some files, each with the one layer that it stands for.
pub struct Tiles<'a>(Vec<(&'a Dataset<'a>, Option<String>)>);

impl<'a> Tiles<'a> {
    pub fn of(datasets: &'a [Dataset<'a>], budget: &Budget) -> Result<Self, ImportError> {
        let mut all = Vec::new();
        for dataset in datasets {
            match chosen(dataset, budget).map_err(|fault| ImportError::in_file(dataset.file.name, fault))? {
                Some(layers) => all.extend(layers.into_iter().map(|layer| (dataset, Some(layer)))),
                None => all.push((dataset, None)),
            }
        }
        Ok(Self(all))
    }

    pub fn iter(&self) -> impl Iterator<Item = Dataset<'_>> {
        self.0.iter().map(|(own, layer)| Dataset { layer: layer.as_deref().or(own.layer), ..(*own).clone() })
    }
}

/// `None` if it asks for one layer, whatever that is called.
fn chosen(dataset: &Dataset, budget: &Budget) -> Result<Option<Vec<String>>, String> {
    let Some(asked) = dataset.layer else { return Ok(None) };
    let bytes = dataset.file.bytes;
    // A Shapefile goes by its folder too, since each tile may have the same name.
    let all: Vec<String> = match Format::of(bytes) {
        Some(Format::GeoPackage) if asked.contains([',', '*']) => {
            geopackage::layers(bytes, dataset.path).unwrap_or_default()
        }
        Some(Format::Zip) => {
            let names = Archive::open(bytes, budget).map(|archive| archive.names).unwrap_or_default();
            names
                .iter()
                .map(|name| stem_and_extension(name))
                .filter(|own| own.1 == "shp")
                .map(|own| own.0.into())
                .collect()
        }
        _ => Vec::new(),
    };
    let own_name = |layer: &str| layer.rsplit('/').next().unwrap_or(layer).to_lowercase();
    let namesakes = all.iter().filter(|layer| own_name(layer) == asked.to_lowercase()).count();
    if all.is_empty() || namesakes == 1 || (namesakes == 0 && !asked.contains([',', '*'])) {
        return Ok(None);
    }
    let patterns = Vec::from_iter(asked.split(',').map(|own| own.trim().to_lowercase()));
    let takes =
        |pattern: &str, layer: &str| fits(pattern, &own_name(layer)) || fits(pattern, &layer.to_lowercase());
    if let Some(idle) = patterns.iter().find(|pattern| !all.iter().any(|layer| takes(pattern, layer))) {
        return Err(format!("no layer is called {}; it has {}", quote(idle), quote_all(&all)));
    }
    Ok(Some(all.into_iter().filter(|layer| patterns.iter().any(|pattern| takes(pattern, layer))).collect()))
}

/// A star stands for any letters.
fn fits(pattern: &str, name: &str) -> bool {
    let Some((head, (middle, tail))) =
        pattern.split_once('*').map(|(head, rest)| (head, rest.rsplit_once('*').unwrap_or(("", rest))))
    else {
        return pattern == name;
    };
    let inside = name.strip_prefix(head).and_then(|rest| rest.strip_suffix(tail));
    inside
        .and_then(|inside| middle.split('*').try_fold(inside, |rest, part| Some(rest.split_once(part)?.1)))
        .is_some()
}
