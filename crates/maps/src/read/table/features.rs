//! A GIS layer as a table.

use super::binding;
use super::rows::{Row, Table};
use crate::error::all_or_faults;
use crate::read::gis::{Feature, Fields, is_same_word};
use crate::read::sheet::columns::{ID, LATITUDE, LONGITUDE, NAME, TOWN_ID, X, Y};
use crate::read::sheet::{Expected, Value};
use crate::{Budget, ImportError};

const MOST_OTHERS: usize = 100;
const BYTES_PER_ROW: usize = 800;

pub fn fill(
    features: Vec<Feature>,
    is_osm: bool,
    expected: Expected,
    budget: &Budget,
    table: &mut Table,
) -> Result<(), ImportError> {
    (table.is_layer, table.has_rival_ids) =
        (true, expected.renames.of(expected.form, ID).is_none() && has_rival_ids(&features));
    budget.spend(features.iter().map(|feature| BYTES_PER_ROW + 2 * feature.attributes.json().len()).sum())?;
    // OpenStreetMap's tags are anybody's words, and say nothing of what a carrier wants.
    let wanted = |&column| match column {
        LATITUDE | LONGITUDE | X | Y => Vec::new(),
        _ if is_osm && column != NAME && expected.renames.of(expected.form, column).is_none() => Vec::new(),
        _ => binding::headings(expected, column),
    };
    let wanted = Vec::from_iter(expected.form.columns.iter().flat_map(wanted));
    for fields in features.iter().map(|feature| feature.attributes.fields()) {
        for name in fields.unparsed().map(|(name, _)| name.trim().to_lowercase()) {
            // The others are named as a sheet's are, in case one is misspelt.
            if table.headings.contains(&name) || table.other_headings.contains(&name) {
                continue;
            }
            let is_wanted = wanted.iter().any(|own| *own == name || binding::is_respelt(own, &name));
            let list = if is_wanted { &mut table.headings } else { &mut table.other_headings };
            if (is_wanted || !is_osm) && list.len() < MOST_OTHERS && fields.text(&[&name]).is_some() {
                list.push(name);
            }
        }
    }
    table.rows = all_or_faults(features.into_iter().map(|feature| row(feature, table)))?;
    table.bind(expected)?;
    // One that has no other id goes by its own, which is its last cell.
    if let Some((_, places)) = table.bound.iter_mut().find(|(name, _)| *name == ID[0]) {
        places.push(table.headings.len());
    }
    Ok(())
}

/// Whether the features' own ids are those of their `town` or `site`, in another order. A reference to one then fits both.
fn has_rival_ids(features: &[Feature]) -> bool {
    let both = |feature: &Feature| {
        let (own, fields) = (feature.id.clone()?, feature.attributes.fields());
        Some((own, fields.text(TOWN_ID).filter(|_| fields.text(&ID[..1]).is_none())?))
    };
    let (mut own, mut named): (Vec<_>, Vec<_>) = features.iter().filter_map(both).unzip();
    let differ = own != named;
    [&mut own, &mut named].into_iter().for_each(|ids| ids.sort_unstable());
    differ && own == named
}

fn row(
    Feature { number, id, geometry, attributes, folders }: Feature,
    table: &Table,
) -> Result<Row, ImportError> {
    let fault =
        |fault| ImportError::in_file(table.file, format!("{}: {fault}", table.row_name(number as usize)));
    let (geometry, fields) = (geometry.map_err(fault)?, attributes.fields());
    let cell = |heading: &String| {
        let named = fields.iter().filter(|(name, raw)| is_same_word(name, heading) && raw.get() != "null");
        let values = named.map(|(_, raw)| Value {
            text: Fields::plain(raw).trim().into(),
            is_number: !raw.get().starts_with('"'),
        });
        let mut values = values.filter(|value| !value.text.is_empty());
        let first = values.next().unwrap_or_default();
        // A GIS adds its own `id` and `Name` to a layer's.
        match values.any(|other| other.text != first.text) && ![ID[0], NAME[0]].contains(&&**heading) {
            true => Err(fault(format!("two properties are called `{heading}`"))),
            false => Ok(first),
        }
    };
    let own_id = Value { is_number: id.is_none(), text: id.unwrap_or_else(|| number.to_string()) };
    let cells = table.headings.iter().map(cell).chain([Ok(own_id)]).collect::<Result<_, _>>()?;
    Ok(Row { number: number as usize, cells, geometry, attributes: Some(attributes), folders })
}
