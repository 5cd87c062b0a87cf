//! FlatGeobuf, read from end to end.

use super::attributes::Fields;
use super::dataset::{Fault, Feature, UNREADABLE};
use super::found::Found;
use super::shapes::Parts;
use flatgeobuf::{FallibleStreamingIterator, FgbReader};
use geozero::error::Result as Processed;
use geozero::{ColumnValue, FeatureProperties, GeozeroGeometry, PropertyProcessor};
use serde_json::value::RawValue;
use std::io::Cursor;

pub fn read(name: &str, bytes: &[u8], found: &mut Found) -> Result<(), Fault> {
    found.budget.borrow(bytes.len())?;
    let file = FgbReader::open(Cursor::new(bytes))?;
    let header = file.header();
    header.name().map_or_else(
        || found.choose_file(name),
        |own| found.choose_all(own).or_else(|_| found.choose_file(name)),
    )?;
    found.set_crs(header.crs().and_then(|system| {
        let by_code = format!("{}:{}", system.org().unwrap_or("EPSG"), system.code()).parse();
        match system.wkt().filter(|_| by_code.is_err()) {
            Some(text) => Some(text.parse()),
            None => (system.code() != 0).then_some(by_code),
        }
    }))?;
    found.headings = header.columns().into_iter().flatten().map(|own| own.name().into()).collect();
    let (stated, mut features, mut number) = (header.features_count(), file.select_all()?, 0);
    while let Some(feature) = features.next()? {
        let mut properties = Properties(Fields::roomy());
        feature.process_properties(&mut properties)?;
        let shape = feature
            .geometry()
            .map_or(Ok(None), |_| Parts::of(found.purpose, |parts| feature.process_geom(parts)));
        number += 1;
        found.add(Feature::new(number, shape, properties.0.into()))?;
    }
    if (number as u64) < stated {
        Err("the file is cut short")?;
    }
    Ok(())
}

struct Properties(Fields);

impl PropertyProcessor for Properties {
    fn property(&mut self, _: usize, name: &str, value: &ColumnValue) -> Processed<bool> {
        match value {
            ColumnValue::Bool(flag) => self.0.set(name, flag),
            ColumnValue::String(text) | ColumnValue::DateTime(text) => self.0.set(name, text),
            ColumnValue::Json(text) => match serde_json::from_str::<&RawValue>(text) {
                Ok(json) => self.0.set(name, json),
                Err(_) => self.0.set(name, text),
            },
            ColumnValue::Binary(_) => self.0.set(name, UNREADABLE),
            number => self.0.set_number(name, &number.to_string()),
        }
        Ok(false)
    }
}
