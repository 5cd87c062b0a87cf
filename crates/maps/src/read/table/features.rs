//! A GIS layer as a table.

use super::decimal_mark::DecimalMark;
use super::rows::{Row, Table};
use crate::error::all_or_faults;
use crate::read::gis::{Contents, Feature, Fields, Purpose, Shape, is_same_word};
use crate::read::sheet::Value;
use crate::read::sheet::columns::{
    COST, Column, FROM, ID, NAME, PREMISES, REQUIRED, REVENUE, REVERSE_COST, SERVE, SOURCE, TARGET, TO,
};
use crate::{Budget, ImportError};

const COLUMNS: [Column; 12] =
    [ID, NAME, SERVE, REVENUE, PREMISES, REQUIRED, SOURCE, FROM, TO, COST, TARGET, REVERSE_COST];
const MOST_OTHERS: usize = 100;
const BYTES_PER_ROW: usize = 800;

pub fn fill(
    Contents { features, notes, .. }: Contents,
    is_osm: bool,
    purpose: Purpose,
    budget: &Budget,
    table: &mut Table,
) -> Result<(), ImportError> {
    (table.notes, table.has_rival_ids) = (notes, has_rival_ids(&features));
    budget.spend(features.iter().map(|feature| BYTES_PER_ROW + 2 * feature.attributes.json().len()).sum())?;
    table.rows = all_or_faults(features.into_iter().map(|feature| row(feature, is_osm, table)))?;

    // One file may hold both the places and the lines between them, as a plan does.
    let is_other = |row: &mut Row| match &row.geometry {
        Some(geometry) => (geometry.shape == Shape::Line) == (purpose == Purpose::Sites),
        None => false,
    };
    let is_stray =
        |row: &Row| !row.attributes.as_ref().is_some_and(|attributes| purpose.passes_over(attributes));
    table.stray = table.rows.extract_if(.., is_other).filter(is_stray).map(|row| row.number).min();

    // As in a sheet, a column that is there at all must be filled in.
    let is_used = |index: usize| table.rows.iter().any(|row| !row.cells[index].text.is_empty());
    let heading = |(index, column): (usize, Column)| if is_used(index) { column[0] } else { "" }.to_owned();
    table.headings = COLUMNS.into_iter().enumerate().map(heading).collect();
    // The others are named as a sheet's are, in case one is misspelt.
    for attributes in table.rows.iter().filter(|_| !is_osm).flat_map(|row| &row.attributes) {
        for name in attributes.fields().iter().map(|(name, _)| name.trim().to_lowercase()) {
            let is_new =
                !table.other_headings.contains(&name) && !COLUMNS.iter().any(|own| own.contains(&&*name));
            if is_new && table.other_headings.len() < MOST_OTHERS {
                table.other_headings.push(name);
            }
        }
    }
    (table.is_layer, table.usual_mark) = (true, Some(DecimalMark::Point));
    Ok(())
}

/// Whether the features' own ids are those of their `town` or `site`, in another order. A reference to one then fits both.
fn has_rival_ids(features: &[Feature]) -> bool {
    let both = |feature: &Feature| {
        let (own, fields) = (feature.id.clone()?, feature.attributes.fields());
        Some((own, fields.text(ID).filter(|_| fields.text(&ID[..1]).is_none())?))
    };
    let (mut own, mut named): (Vec<_>, Vec<_>) = features.iter().filter_map(both).unzip();
    let differ = own != named;
    [&mut own, &mut named].into_iter().for_each(|ids| ids.sort_unstable());
    differ && own == named
}

fn row(
    Feature { number, id, geometry, attributes }: Feature,
    is_osm: bool,
    table: &Table,
) -> Result<Row, ImportError> {
    let fault =
        |fault| ImportError::in_file(table.file, format!("{}: {fault}", table.row_name(number as usize)));
    let geometry = geometry.map_err(fault)?;
    // OpenStreetMap's tags are anybody's words, and say nothing of what a carrier wants.
    let mut fields = attributes.fields();
    [SERVE, REVENUE, PREMISES, REQUIRED, SOURCE]
        .iter()
        .filter(|_| is_osm)
        .for_each(|column| fields.remove(column[0]));
    let is_twice =
        |column: &&Column| fields.iter().filter(|(name, _)| is_same_word(name, column[0])).count() > 1;
    if let Some(twice) = [SERVE, REVENUE, COST].iter().find(is_twice) {
        return Err(fault(format!("two properties are called `{}`", twice[0])));
    }
    if fields.text(ID).is_none() {
        fields.remove(ID[0]);
        fields.set(ID[0], id.unwrap_or_else(|| number.to_string()));
    }
    let cells = COLUMNS.map(|column| value(&fields, column)).into();
    Ok(Row { number: number as usize, cells, geometry, attributes: Some(attributes) })
}

fn value(fields: &Fields, column: Column) -> Value {
    let text = fields.text(column).unwrap_or_default();
    Value {
        is_number: fields
            .iter()
            .any(|(name, raw)| column.iter().any(|own| is_same_word(name, own)) && raw.get() == text),
        text,
    }
}
