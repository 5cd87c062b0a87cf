//! The towns file.

use super::network::Town;
use super::table::{Cell, Column, Row, Table};
use crate::error::{ImportError, quote};
use std::collections::HashMap;

pub const ID: Column = &["id", "town", "site"];
pub const NAME: Column = &["name"];
pub const LATITUDE: Column = &["lat", "latitude"];
pub const LONGITUDE: Column = &["lon", "longitude", "lng", "long"];
pub const SERVE: Column = &["serve"];
pub const REVENUE: Column = &["revenue"];
/// Of a tariff.
pub const PRICE: Column = &[
    "price",
    "price_per_metre",
    "price_per_meter",
    "price_per_m",
    "cost_per_metre",
    "cost_per_meter",
    "cost_per_m",
    "per_metre",
    "per_meter",
    "cost",
    "tariff",
    "rate",
];

pub fn read(table: &Table) -> Result<Vec<Town>, ImportError> {
    if table.rows.is_empty() {
        return Err(ImportError(format!("{}: there are no towns in it", table.file)));
    }
    table.require(&[ID, LATITUDE, LONGITUDE])?;
    let mut first_rows = HashMap::new();
    let mut towns = Vec::new();
    for row in &table.rows {
        let id = table.cell(row, ID);
        if let Some(first) = first_rows.insert(id.text, row.number) {
            return Err(id.fault(&format!("{} is also the id in {}", quote(id.text), table.row_name(first))));
        }
        towns.push(town(table, row)?);
    }
    Ok(towns)
}

fn town(table: &Table, row: &Row) -> Result<Town, ImportError> {
    let [id, name, latitude, longitude, serve] =
        [ID, NAME, LATITUDE, LONGITUDE, SERVE].map(|column| table.cell(row, column));
    if id.text.is_empty() {
        return Err(id.expected("an id"));
    }
    let latitude = degrees(&latitude, "latitude", 90.0)?;
    Ok(Town {
        id: id.text.to_owned(),
        name: if name.text.is_empty() { id.text } else { name.text }.to_owned(),
        position: [degrees(&longitude, "longitude", 180.0)?, latitude],
        serve: !table.has(SERVE)
            || yes_or_no(serve.text).ok_or_else(|| serve.expected("1 or 0, yes or no, or true or false"))?,
    })
}

pub fn degrees(cell: &Cell, what: &str, limit: f64) -> Result<f64, ImportError> {
    let degrees = cell.number()?.parse().ok().filter(|degrees: &f64| degrees.abs() <= limit);
    degrees.ok_or_else(|| cell.expected(&format!("a {what} from -{limit} to {limit}")))
}

pub fn yes_or_no(text: &str) -> Option<bool> {
    match text.to_lowercase().as_str() {
        "1" | "1.0" | "true" | "t" | "yes" | "y" => Some(true),
        "0" | "0.0" | "false" | "f" | "no" | "n" => Some(false),
        _ => None,
    }
}
