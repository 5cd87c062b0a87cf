//! The routes file.

use super::lines::{self, Drawn};
use super::network::{Network, Route};
use super::table::{Cell, Column, Dialect, Row, Table};
use crate::earth::{Position, kilometres};
use crate::error::{ImportError, quote};
use std::collections::HashMap;
use steiner::format::Scale;

pub const FROM: Column = &["from"];
pub const TO: Column = &["to"];
pub const COST: Column = &["cost"];

const MOST_DECIMAL_PLACES: u32 = 30;

/// Returns notes on what was joined, and what was not.
pub fn read(table: &Table, network: &mut Network) -> Result<Vec<String>, ImportError> {
    table.require(&[FROM, TO, COST])?;
    refuse_grouped_thousands(table)?;
    let (scale, costs) = costs(table)?;
    network.scale = scale;
    let by_id: HashMap<_, _> = network.towns.iter().map(|town| town.id.as_str()).zip(0..).collect();
    let mut drawn = Vec::new();
    for (row, cost) in table.rows.iter().zip(costs) {
        let named = |column| {
            let id = table.cell(row, column);
            match (id.text, by_id.get(id.text)) {
                ("", _) if row.line.is_empty() => Err(id.expected("a town's id")),
                ("", _) => Ok(None),
                (text, None) => Err(id.fault(&format!("no town has the id {}", quote(text)))),
                (_, town) => Ok(town.copied()),
            }
        };
        match [named(FROM)?, named(TO)?] {
            [Some(from), Some(to)] if row.line.is_empty() => {
                network.routes.push(Route { ends: [from, to], cost, bends: Vec::new() });
            }
            towns => {
                let course = course(row, towns.map(|town| Some(network.towns[town?].position)));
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

/// Between semicolons, `1.250` beside `980` is likely to mean 1250, and a guess would be a wrong plan. Any cost
/// such as `1.5` shows that the point is a decimal mark.
fn refuse_grouped_thousands(table: &Table) -> Result<(), ImportError> {
    let costs = table.rows.iter().map(|row| table.cell(row, COST));
    let (pointed, whole): (Vec<_>, Vec<_>) = costs.partition(|cost| cost.text.contains('.'));
    let is_grouped = |cost: &Cell| {
        let groups = cost.text.split_once('.');
        groups.is_some_and(|(high, low)| {
            (1..=3).contains(&high.len()) && !high.starts_with('0') && low.len() == 3
        })
    };
    match pointed.first() {
        Some(cost)
            if table.dialect == Dialect::SemicolonCsv
                && !whole.is_empty()
                && pointed.iter().all(is_grouped) =>
        {
            Err(cost.expected("a decimal comma or no point, since this one may mark thousands"))
        }
        _ => Ok(()),
    }
}

/// Counted in the finest decimal place that any of them uses, as the solver will.
fn costs(table: &Table) -> Result<(Scale, Vec<u64>), ImportError> {
    let mut finest = (Scale::default(), 0);
    for row in &table.rows {
        let cell = table.cell(row, COST);
        let text = cell.number()?;
        let scale = (0..=MOST_DECIMAL_PLACES)
            .map(|places| Scale { places })
            .find(|scale| scale.parse(&text).is_some());
        let scale = scale.ok_or_else(|| cell.expected("a cost of zero or more, with 17 digits at most"))?;
        if scale.places > finest.0.places {
            finest = (scale, row.number);
        }
    }
    let (scale, finest_row) = finest;
    let mut costs = Vec::new();
    for row in &table.rows {
        let cell = table.cell(row, COST);
        let cost = scale.parse(&cell.number()?).ok_or_else(|| match scale.places {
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
fn course(row: &Row, [from, to]: [Option<Position>; 2]) -> Vec<Position> {
    let mut line = row.line.clone();
    if let (Some(&start), Some(from), Some(to)) = (line.first(), from, to)
        && kilometres(start, to) < kilometres(start, from)
    {
        line.reverse();
    }
    from.into_iter().chain(line).chain(to).collect()
}
