//! The sites to serve: rows of a sheet, points, or buildings.

use super::report::{Kind, Report};
use crate::earth::{self, Position};
use crate::error::{ImportError, quote};
use crate::gis::{Attributes, Crs, Dataset, Fields, Format, Geometry, Purpose, Reader, Shape};
use crate::import::table::{Column, Row, Table};
use crate::import::towns::{self, ID, LATITUDE, LONGITUDE, NAME, REVENUE, SERVE};
use geo::Centroid;
use std::collections::HashSet;

const X: Column = &["x", "easting"];
const Y: Column = &["y", "northing"];
const BYTES_PER_ROW: usize = 800;
const MOST_REVENUE: f64 = 1e12;

pub struct Site {
    pub id: String,
    pub name: String,
    pub at: Position,
    pub is_building: bool,
    pub serve: bool,
    /// With one, it is served only if that pays.
    pub revenue: Option<f64>,
    pub attributes: Attributes,
}

pub fn read(dataset: &Dataset, reader: Reader, report: &mut Report) -> Result<Vec<Site>, ImportError> {
    let (mut sites, first) = (Vec::new(), report.findings.len());
    if Format::of(dataset.file.bytes).is_some() {
        for (name, geometry, feature) in
            report.usable(reader.read(dataset, Purpose::Sites)?, dataset, Purpose::Sites)?
        {
            let id = feature.id.unwrap_or_else(|| feature.number.to_string());
            let (at, is_building) = (middle(&geometry), geometry.shape == Shape::Area);
            match site(id, at, feature.attributes.fields()) {
                Ok(site) => sites.push(Site { is_building, ..site }),
                Err(fault) => report.add(Kind::Unreadable, &name, fault, Some(at)),
            }
        }
    } else {
        let table = Table::sheet(dataset.file, reader.budget)?;
        table.require(if table.has(X) && !table.has(LATITUDE) { &[X, Y] } else { &[LATITUDE, LONGITUDE] })?;
        for row in &table.rows {
            // It becomes a site, or a finding that names the file.
            let letters = table.file.len() + table.headings.iter().map(String::len).sum::<usize>();
            reader.budget.spend(BYTES_PER_ROW + 8 * letters)?;
            match from_row(&table, row, reader.crs) {
                Ok(site) => sites.push(site),
                Err(fault) => {
                    let id = Some(table.cell(row, ID).text).filter(|id| !id.is_empty());
                    report.add(
                        Kind::Unreadable,
                        &id.map_or(table.row_name(row.number), |id| format!("site {id}")),
                        fault,
                        None,
                    );
                }
            }
        }
    }
    if sites.is_empty() {
        return Err(report.nothing_usable(dataset, "site", first));
    }
    let mut ids = HashSet::new();
    for (site, number) in sites.iter_mut().zip(1..) {
        if !ids.insert(site.id.clone()) {
            let id = format!("{}#{number}", site.id);
            report.add(
                Kind::Renamed,
                &format!("site {}", site.id),
                format!("its id is taken, so it is {id}"),
                Some(site.at),
            );
            site.id = id;
        }
    }
    Ok(sites)
}

/// A building's is the middle of its walls.
fn middle(geometry: &Geometry) -> Position {
    let walls: geo::MultiLineString = geometry.parts.iter().cloned().collect();
    walls.centroid().map_or(geometry.parts[0][0], Into::into)
}

fn from_row(table: &Table, row: &Row, crs: Option<&Crs>) -> Result<Site, String> {
    if let Some(fault) = &row.fault {
        return Err(fault.to_string());
    }
    let cell = |column| table.cell(row, column);
    let at = || match crs.filter(|_| !table.has(LATITUDE)) {
        Some(crs) => {
            let [x, y] = [X, Y]
                .map(|column| cell(column).number()?.parse().map_err(|_| cell(column).expected("a number")));
            crs.degrees([x?, y?]).map_err(|fault| cell(X).fault(&fault))
        }
        None => {
            let [x, y] = if table.has(LATITUDE) { [LONGITUDE, LATITUDE] } else { [X, Y] };
            Ok([towns::degrees(&cell(x), "longitude", 180.0)?, towns::degrees(&cell(y), "latitude", 90.0)?])
        }
    };
    let mut fields = Fields::default();
    let cells = table.headings.iter().zip(&row.cells).filter(|(_, text)| !text.trim().is_empty());
    let is_place = |heading: &str| [LATITUDE, LONGITUDE, X, Y].iter().any(|column| column.contains(&heading));
    cells
        .filter(|(heading, _)| !is_place(heading))
        .for_each(|(heading, text)| fields.set(heading, text.trim()));
    fields.set(REVENUE[0], cell(REVENUE).number().map_err(|fault| fault.to_string())?);
    site(row.number.to_string(), at().map_err(|fault| fault.to_string())?, fields)
}

/// `id` is for a site that has none of its own.
fn site(id: String, at: Position, mut fields: Fields) -> Result<Site, String> {
    let id = fields.text(ID).unwrap_or(id);
    let address =
        || Some(format!("{} {}", fields.text(&["addr:street"])?, fields.text(&["addr:housenumber"])?));
    let name = fields.text(NAME).or_else(address).unwrap_or_else(|| id.clone());
    let serve = fields.text(SERVE).map(|text| {
        towns::yes_or_no(&text).ok_or_else(|| format!("expected 1 or 0 for `serve`, found {}", quote(&text)))
    });
    let revenue = fields.text(REVENUE).map(|text| {
        let revenue = text.parse().ok().filter(|revenue| (0.0..=MOST_REVENUE).contains(revenue));
        revenue.ok_or_else(|| format!("expected a revenue of zero or more, found {}", quote(&text)))
    });
    let (serve, revenue) = (serve.transpose()?.unwrap_or(true), revenue.transpose()?);
    crate::plan::strip_own(&mut fields);
    [ID, NAME, SERVE, REVENUE].concat().into_iter().for_each(|name| fields.remove(name));
    Ok(Site {
        id,
        name,
        at: earth::to_centimetres(at),
        is_building: false,
        serve,
        revenue,
        attributes: fields.into(),
    })
}
