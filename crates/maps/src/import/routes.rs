//! The routes file.

use super::network::{Network, Route, Town};
use super::table::{Cell, Column, Dialect, ImportError, Row, Table, quote};
use crate::earth::{Position, kilometres};
use std::collections::HashMap;
use steiner::format::{MAX_TOTAL_COST, Scale};

pub const FROM: Column = &["from"];
pub const TO: Column = &["to"];
pub const COST: Column = &["cost"];

/// A line that names no towns must end this close to one.
const SNAP_KM: f64 = 0.05;
const MOST_DECIMAL_PLACES: u32 = 30;

pub fn read(table: &Table, network: &mut Network) -> Result<(), ImportError> {
    table.require(&[FROM, TO, COST])?;
    refuse_grouped_thousands(table)?;
    let (scale, costs) = costs(table)?;
    let directory = Directory::new(&network.towns);
    let routes = table.rows.iter().zip(costs).map(|(row, cost)| {
        let from = directory.find(&table.cell(row, FROM), row.line.first())?;
        let to = directory.find(&table.cell(row, TO), row.line.last())?;
        Ok(Route {
            ends: [from, to],
            cost,
            bends: bends(row, [from, to].map(|end| network.towns[end].position)),
        })
    });
    network.routes = routes.collect::<Result<_, _>>()?;
    network.scale = scale;
    Ok(())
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
    let mut room = MAX_TOTAL_COST;
    let mut costs = Vec::new();
    for row in &table.rows {
        let cell = table.cell(row, COST);
        let cost =
            scale.parse(&cell.number()?).filter(|&cost| cost <= room).ok_or_else(|| match scale.places {
                0 => cell.fault("the costs up to here are too large to add up exactly"),
                places => {
                    let fault =
                        format!("with {places} decimal places the costs cannot be added exactly; round them");
                    table.fault(finest_row, COST[0], &fault)
                }
            })?;
        room -= cost;
        costs.push(cost);
    }
    Ok((scale, costs))
}

/// The line may have been drawn in either direction.
fn bends(row: &Row, [from, to]: [Position; 2]) -> Vec<Position> {
    let mut line = row.line.clone();
    if line.first().is_some_and(|&start| kilometres(start, to) < kilometres(start, from)) {
        line.reverse();
    }
    line.retain(|&point| point != from && point != to);
    line
}

/// Finds a route's end by its id, or else by where its line ends.
struct Directory<'a> {
    by_id: HashMap<&'a str, usize>,
    south_to_north: Vec<(Position, usize)>,
}

impl<'a> Directory<'a> {
    fn new(towns: &'a [Town]) -> Self {
        let mut south_to_north: Vec<_> = towns.iter().map(|town| town.position).zip(0..).collect();
        south_to_north.sort_by(|left, right| left.0[1].total_cmp(&right.0[1]));
        Self { by_id: towns.iter().map(|town| town.id.as_str()).zip(0..).collect(), south_to_north }
    }

    fn find(&self, id: &Cell, end: Option<&Position>) -> Result<usize, ImportError> {
        match (id.text, end) {
            ("", None) => Err(id.expected("a town's id")),
            ("", Some(&end)) => {
                self.near(end).ok_or_else(|| id.expected("a town's id, or a line that ends at a town"))
            }
            (text, _) => self
                .by_id
                .get(text)
                .copied()
                .ok_or_else(|| id.fault(&format!("no town has the id {}", quote(text)))),
        }
    }

    fn near(&self, point: Position) -> Option<usize> {
        let reach = SNAP_KM / kilometres([0.0, 0.0], [0.0, 1.0]);
        let [first, last] = [-reach, reach]
            .map(|offset| self.south_to_north.partition_point(|(town, _)| town[1] < point[1] + offset));
        let distances =
            self.south_to_north[first..last].iter().map(|&(town, index)| (kilometres(town, point), index));
        let (distance, nearest) = distances.min_by(|left, right| left.0.total_cmp(&right.0))?;
        (distance <= SNAP_KM).then_some(nearest)
    }
}
