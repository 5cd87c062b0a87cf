//! The columns that a layer's rows have between them, and their types.

use super::layer::{Row, Table};
use super::types::Type;
use crate::hashing::Hasher;
use crate::read::gis::attributes::OTHER_COLUMN;
use indexmap::IndexMap;
use std::borrow::Cow;
use std::collections::HashSet;

/// OpenStreetMap has no end of keys, and SQLite has. Later ones share a column of JSON, as they do in GDAL.
const MOST_COLUMNS: usize = 250;

/// The rows' fields as the columns of one table.
pub struct Columns {
    names: IndexMap<String, Option<Type>, Hasher>,
    /// The names, made distinct whatever their case.
    pub headings: Vec<String>,
    pub types: Vec<Type>,
}

impl Columns {
    pub fn of(layer: &dyn Table) -> Self {
        Self::of_all(&[layer])
    }

    pub fn of_all(layers: &[&dyn Table]) -> Self {
        let mut names: IndexMap<_, _, Hasher> = layers
            .iter()
            .flat_map(|layer| layer.outline().columns)
            .map(|&name| (name.to_owned(), None))
            .collect();
        let mut has_others = false;
        for (name, own) in layers.iter().flat_map(|layer| layer.types().in_order()) {
            match names.get_mut(&name) {
                Some(kind) => *kind = (*kind).max(Some(own)),
                None => match names.len() < MOST_COLUMNS {
                    true => _ = names.insert(name, Some(own)),
                    false => has_others = true,
                },
            }
        }
        let mut taken: HashSet<String> = ["fid", "geom", ""].map(str::to_owned).into();
        let all = || {
            names
                .iter()
                .map(|(name, &kind)| (&**name, kind))
                .chain(has_others.then_some((OTHER_COLUMN, None)))
        };
        let distinct = |(name, _): (&str, _)| {
            let mut heading = name.replace(char::is_control, " ");
            while !taken.insert(heading.to_lowercase()) {
                heading.push('_');
            }
            heading
        };
        let headings = all().map(distinct).collect();
        let types = all().map(|(_, kind)| kind.unwrap_or(Type::Text)).collect();
        Self { names, headings, types }
    }

    pub fn cells<'r>(&self, row: &'r Row) -> Vec<Option<Cow<'r, str>>> {
        let (mut cells, mut others) = (vec![None; self.headings.len()], IndexMap::<_, _, Hasher>::default());
        let mut next = 0;
        for (name, value) in row.fields.unparsed() {
            // Fields nearly always come in the columns' order.
            let is_next = self.names.get_index(next).is_some_and(|own| own.0 == name);
            match if is_next { Some(next) } else { self.names.get_index_of(name) } {
                Some(column) => (cells[column], next) = (Some(Cow::Borrowed(value)), column + 1),
                None => _ = others.insert(name, row.fields.get(name)),
            }
        }
        if !others.is_empty() {
            cells[self.names.len()] = serde_json::to_string(&others).ok().map(Cow::Owned);
        }
        cells
    }
}
