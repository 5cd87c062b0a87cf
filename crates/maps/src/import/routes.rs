//! The routes file.

use super::lines::{self, Drawn};
use super::network::{Network, Route};
use crate::earth::{Position, kilometres};
use crate::error::{ImportError, quote};
use crate::gis::Shape;
use crate::table::columns::{COST, Column, FROM, TO};
use crate::table::{Row, Table};
use std::collections::HashMap;
use steiner::format::Scale;

pub const COLUMNS: [Column; 3] = [FROM, TO, COST];

const MOST_DECIMAL_PLACES: u32 = 30;

/// Returns notes on what was joined, and what was not.
pub fn read(table: &Table, network: &mut Network) -> Result<Vec<String>, ImportError> {
    table.require(&COLUMNS)?;
    let (scale, costs) = costs(table)?;
    network.scale = scale;
    let by_id: HashMap<_, _> = network.towns.iter().map(|town| town.id.as_str()).zip(0..).collect();
    let mut drawn = Vec::new();
    for (row, cost) in table.rows.iter().zip(costs) {
        let line = line(table, row)?;
        let named = |column| {
            let id = table.cell(row, column);
            match (id.text, by_id.get(id.text)) {
                ("", _) if line.is_empty() => Err(id.expected("a town's id")),
                ("", _) => Ok(None),
                (text, None) => Err(id.fault(&format!("no town has the id {}", quote(text)))),
                (_, town) => Ok(town.copied()),
            }
        };
        match [named(FROM)?, named(TO)?] {
            [Some(from), Some(to)] if line.is_empty() => {
                network.routes.push(Route { ends: [from, to], cost, bends: Vec::new() });
            }
            towns => {
                let course = course(line, towns.map(|town| Some(network.towns[town?].position)));
                drawn.push(Drawn { feature: row.number, towns, course, cost });
            }
        }
    }
    if drawn.is_empty() {
        return Ok(Vec::new());
    }
    lines::add(network, drawn, MOST_DECIMAL_PLACES)
        .map_err(|fault| ImportError(format!("{}: {fault}", table.file)))
}

/// Empty if it has none. QGIS often writes a single line as a multiple of one.
fn line(table: &Table, row: &Row) -> Result<Vec<Position>, ImportError> {
    match row.geometry.as_ref().map(|geometry| (geometry.shape, &geometry.parts[..])) {
        None => Ok(Vec::new()),
        Some((Shape::Line, [part])) if part.len() > 1 => Ok(part.clone()),
        _ => Err(table.row_fault(row, "expected one line of two points or more")),
    }
}

/// Counted in the finest decimal place that any of them uses, as the solver will.
fn costs(table: &Table) -> Result<(Scale, Vec<u64>), ImportError> {
    let (numbers, what) = (table.numbers(COST), "a cost of zero or more, with 17 digits at most");
    let texts = table.each(|row| numbers.read(&table.cell(row, COST), what))?;
    let mut finest = (Scale::default(), 0);
    for (row, text) in table.rows.iter().zip(&texts) {
        let cell = table.cell(row, COST);
        let scale = (0..=MOST_DECIMAL_PLACES)
            .map(|places| Scale { places })
            .find(|scale| scale.parse(text).is_some());
        let scale = scale.ok_or_else(|| cell.expected(what))?;
        if scale.places > finest.0.places {
            finest = (scale, row.number);
        }
    }
    let (scale, finest_row) = finest;
    let mut costs = Vec::new();
    for (row, text) in table.rows.iter().zip(&texts) {
        let cell = table.cell(row, COST);
        let cost = scale.parse(text).ok_or_else(|| match scale.places {
            0 => cell.fault("the costs up to here are too large to add up exactly"),
            places => {
                let fault =
                    format!("with {places} decimal places the costs cannot be added exactly; round them");
                table.fault(finest_row, COST[0], &fault)
            }
        })?;
        costs.push(cost);
    }
    Ok((scale, costs))
}

/// The line, drawn on to the towns that it names. It may run between them in either direction.
fn course(mut line: Vec<Position>, [from, to]: [Option<Position>; 2]) -> Vec<Position> {
    if let (Some(&start), Some(from), Some(to)) = (line.first(), from, to)
        && kilometres(start, to) < kilometres(start, from)
    {
        line.reverse();
    }
    from.into_iter().chain(line).chain(to).collect()
}
