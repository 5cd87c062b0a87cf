//! The files of routes and of existing cable.

use super::lines::Drawn;
use super::network::{Network, Route};
use crate::earth::{Position, kilometres};
use crate::error::{ImportError, quote};
use crate::gis::Shape;
use crate::table::columns::{COST, Column, FROM, TO};
use crate::table::{Row, Table};
use std::collections::HashMap;
use steiner::format::Scale;

pub const COLUMNS: [Column; 3] = [FROM, TO, COST];

pub const MOST_DECIMAL_PLACES: u32 = 30;

/// Returns those that are drawn, and have yet to be joined.
pub fn read(table: &Table, network: &mut Network) -> Result<Vec<Drawn>, ImportError> {
    table.require(&COLUMNS)?;
    let (scale, costs) = costs(table)?;
    network.scale = scale;
    add(table, network, Some(&costs))
}

pub fn read_existing(table: &Table, network: &mut Network) -> Result<Vec<Drawn>, ImportError> {
    table.require(&[FROM, TO])?;
    add(table, network, None)
}

/// Existing cable has no costs.
fn add(table: &Table, network: &mut Network, costs: Option<&[u64]>) -> Result<Vec<Drawn>, ImportError> {
    let by_id: HashMap<_, _> = network.towns.iter().map(|town| town.id.as_str()).zip(0..).collect();
    let (mut drawn, is_existing) = (Vec::new(), costs.is_none());
    for (index, row) in table.rows.iter().enumerate() {
        let (lines, cost) = (lines(table, row, is_existing)?, costs.map_or(0, |costs| costs[index]));
        let named = |column| {
            let id = table.cell(row, column);
            match (id.text, by_id.get(id.text)) {
                ("", _) if lines.is_empty() => Err(id.expected("a town's id")),
                // An earlier plan also names its junctions, and towns that may be gone.
                (text, None) if !lines.is_empty() && (is_existing || text.is_empty()) => Ok(None),
                (text, None) => Err(id.fault(&format!("no town has the id {}", quote(text)))),
                (_, town) => Ok(town.copied().filter(|_| lines.len() < 2)),
            }
        };
        let towns = [named(FROM)?, named(TO)?];
        if let ([Some(from), Some(to)], []) = (towns, lines) {
            network.routes.push(Route { ends: [from, to], cost, bends: Vec::new(), is_existing });
        }
        for line in lines {
            let polyline = polyline(line.clone(), towns.map(|town| Some(network.towns[town?].position)));
            drawn.push(Drawn { feature: row.number, towns, polyline, cost, is_existing });
        }
    }
    Ok(drawn)
}

/// QGIS often writes a single line as a multiple of one. Several cannot share one cost, unless that is nothing.
fn lines<'a>(table: &Table, row: &'a Row, is_free: bool) -> Result<&'a [Vec<Position>], ImportError> {
    match row.geometry.as_ref().map(|geometry| (geometry.shape, &geometry.parts[..])) {
        None => Ok(&[]),
        Some((Shape::Line, parts))
            if (is_free || parts.len() == 1) && parts.iter().all(|part| part.len() > 1) =>
        {
            Ok(parts)
        }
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
fn polyline(mut line: Vec<Position>, [from, to]: [Option<Position>; 2]) -> Vec<Position> {
    if let (Some(&start), Some(from), Some(to)) = (line.first(), from, to)
        && kilometres(start, to) < kilometres(start, from)
    {
        line.reverse();
    }
    from.into_iter().chain(line).chain(to).collect()
}
