//! A GIS layer as a table of towns or routes.

use super::table::{Column, Dialect, Row, Table};
use super::{routes, towns};
use crate::gis::{Dataset, Feature, Geometry, Purpose, Reader, Shape};
use crate::{Budget, ImportError};

const COLUMNS: [Column; 8] = [
    towns::ID,
    towns::NAME,
    towns::SERVE,
    towns::LONGITUDE,
    towns::LATITUDE,
    routes::FROM,
    routes::TO,
    routes::COST,
];

/// One file may hold both the towns and the routes.
pub fn read<'a>(dataset: &Dataset<'a>, shape: Shape, budget: &Budget) -> Result<Table<'a>, ImportError> {
    let purpose = if shape == Shape::Line { Purpose::Roads } else { Purpose::Sites };
    let mut rows = Vec::new();
    for feature in (Reader { crs: None, budget }).read(dataset, purpose)? {
        let number = feature.number;
        let in_file = |fault| ImportError::in_file(dataset.file.name, format!("feature {number}: {fault}"));
        rows.extend(row(feature, shape).map_err(in_file)?);
    }
    // As in a sheet, a column that is there at all must be filled in.
    let is_used = |index: usize| rows.iter().any(|row| !row.cells[index].is_empty());
    let headings =
        COLUMNS.iter().enumerate().map(|(index, column)| if is_used(index) { column[0] } else { "" });
    let headings = headings.map(str::to_owned).collect();
    Ok(Table { file: dataset.file.name, dialect: Dialect::Features, headings, rows })
}

/// `None` for a feature of the other shape.
fn row(Feature { number, id, geometry, attributes }: Feature, wanted: Shape) -> Result<Option<Row>, String> {
    let (shape, line) = geometry?.map_or(Ok((wanted, Vec::new())), single)?;
    if shape != wanted {
        return Ok(None);
    }
    let mut fields = attributes.fields();
    if fields.text(towns::ID).is_none() {
        fields.set(towns::ID[0], id.unwrap_or_else(|| number.to_string()));
    }
    let cell = |column: Column| match line[..] {
        [[longitude, _]] if column == towns::LONGITUDE => longitude.to_string(),
        [[_, latitude]] if column == towns::LATITUDE => latitude.to_string(),
        _ => fields.text(column).unwrap_or_default(),
    };
    Ok(Some(Row { number: number as usize, cells: COLUMNS.map(cell).into(), line, fault: None }))
}

/// QGIS often writes a single point or line as a multiple of one.
fn single(Geometry { shape, mut parts }: Geometry) -> Result<(Shape, Vec<[f64; 2]>), String> {
    match (shape, &parts[..]) {
        (Shape::Point, [part]) if part.len() == 1 => Ok((shape, parts.remove(0))),
        (Shape::Line, [part]) if part.len() > 1 => Ok((shape, parts.remove(0))),
        _ => Err("expected one point, or one line of two points or more".into()),
    }
}
