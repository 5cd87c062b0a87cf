//! The files of routes and of existing cable.

use super::examples;
use super::lines::{Drawn, REACH_METRES};
use super::network::{Network, Route};
use crate::earth::{self, Position};
use crate::error::quote;
use crate::join::Index;
use crate::read::gis::write::defuse_formula;
use crate::read::gis::{Attributes, Fields, Purpose, Shape, is_dropped, is_of_plan, is_same_word};
use crate::read::kinds::{Setting, Sieve, Status, is_about};
use crate::read::schema::{OURS, has_heading};
use crate::read::sheet::columns::{
    COST, Column, FROM, FROM_NAME, KILOMETRES, REVERSE_COST, SOURCE, TARGET, TO,
};
use crate::read::sheet::renames::STATUS;
use crate::read::sheet::without_zero;
use crate::read::table::{Hints, Row, Table};
use crate::read::tags::level::{BRIDGE, Level, TUNNEL};
use crate::{Budget, ImportError};
use std::collections::HashMap;
use steiner::format::Scale;

pub const MOST_DECIMAL_PLACES: u32 = 30;
/// Of costs that are rounded. The first leaves room for the tolls of revenues, and the second keeps six digits of a usual cost.
const MOST_UNITS_IN_ALL: f64 = 1e14;
const LEAST_USUAL_UNITS: f64 = 1e5;

/// Whether it is a table of pgRouting's edges.
fn is_of_edges(table: &Table) -> bool {
    table.has(SOURCE) && table.has(TARGET) && !table.has(FROM) && !table.has(TO)
}

/// The columns that name a route's towns. Edges that are drawn name their own vertices, and are joined by their lines.
pub fn ends(table: &Table) -> [Column; 2] {
    let are_named = is_of_edges(table) && table.rows.iter().all(|row| row.geometry.is_none());
    if are_named { [SOURCE, TARGET] } else { [FROM, TO] }
}

/// Routes are the planner's own list, but for their status and what the user says of them. One that is only planned counts.
/// Returns the headings that were read.
pub fn leave_out_unwanted(
    table: &mut Table,
    hints: &Hints,
    notes: &mut Vec<String>,
    budget: &Budget,
) -> Result<Vec<String>, ImportError> {
    let is_named = |heading: &str| hints.dig.iter().any(|own| is_about(&own.replacen("!=", "=", 1), heading));
    let is_read = |heading: &str| {
        is_named(heading)
            || hints.columns.all(STATUS).any(|own| is_same_word(own, heading))
            || has_heading(&OURS.headings.status, &heading.to_lowercase())
    };
    let fields = |row: &Row| {
        let mut fields = Some(table.fields(row)).filter(|own| !is_of_plan(own))?;
        // A plan's sheet of cables says so of what it would dig.
        let is_new = fields.cell("status").as_deref() == Some("new") && !is_named("status");
        fields.retain(|heading| is_read(heading) && !(is_new && heading == "status"));
        Some(fields)
    };
    let setting = Setting {
        layer: table.layer,
        is_own_list: true,
        ..Setting::new(Purpose::Roads, hints, table.account, &|_, _| false)
    };
    let metres = |row: &Row| Some(row.geometry.as_ref()?.metres());
    let sieve = Sieve::new(&table.rows, fields, |row| table.fields(row), metres, setting, budget)?;
    let is_absent = |own: Fields| matches!(sieve.status(|heading| own.text(&[heading])), Status::Absent(_));
    let absent = Vec::from_iter(table.rows.iter().map(|row| fields(row).is_some_and(is_absent)));
    let (headings, mut absent) = (sieve.read_headings().map(str::to_owned).collect(), absent.into_iter());
    let left = Vec::from_iter(table.rows.extract_if(.., |_| absent.next() == Some(true)));
    let left = left.iter().map(|row| table.row_name(row.number));
    notes.extend(examples::list("Routes that were left out for their status, or by --dig", left));
    Ok(headings)
}

/// Returns those that are drawn, and have yet to be joined. `read` are the headings that have been read besides.
pub fn read(
    (table, read): (&Table, &[String]),
    network: &mut Network,
    notes: &mut Vec<String>,
) -> Result<Vec<Drawn>, ImportError> {
    table.require(&[&ends(table)[..], &[COST]].concat())?;
    table.say_unread(&Vec::from_iter(read.iter().map(String::as_str).chain([BRIDGE, TUNNEL, "layer"])));
    if let Some(heading) = table.heading(REVERSE_COST).filter(|_| !is_of_edges(table)) {
        table.account.say(format!(
            "{} changes nothing, since it is for edges from `source` to `target`",
            quote(heading)
        ));
    }
    let (scale, costs) = costs(table, notes)?;
    network.scale = scale;
    let closed = table.rows.iter().zip(&costs).filter(|(_, cost)| cost.is_none());
    let closed = Vec::from_iter(closed.map(|(row, _)| table.row_name(row.number)));
    notes.extend(examples::list(
        "Edges with a negative cost each way, which were left out",
        closed.into_iter(),
    ));
    add(table, network, Some(&costs), notes)
}

/// Of existing cable. Returns what a reader of the plan should know of it.
pub fn leave_out_unbuilt(table: &mut Table, statuses: Vec<Status>) -> Vec<String> {
    let (before, mut unknown) = (table.rows.len(), None);
    for (row, status) in std::mem::take(&mut table.rows).into_iter().zip(statuses) {
        match status {
            Status::Absent(_) => continue,
            Status::Assumed((key, value)) => _ = unknown.get_or_insert(format!("{key}={value}")),
            Status::There if is_dropped(&table.fields(&row)) => continue,
            Status::There => {}
        }
        table.rows.push(row);
    }
    let skipped = Some(before - table.rows.len()).filter(|&count| count > 0);
    let skipped = skipped
        .map(|count| format!("Cables that are not built or not in service, and were left out: {count}."));
    let unknown = unknown
        .map(|word| format!("Cable with no status, such as that with {}, counts as built.", quote(&word)));
    skipped.into_iter().chain(unknown).collect()
}

pub fn read_existing(
    table: &Table,
    network: &mut Network,
    notes: &mut Vec<String>,
) -> Result<Vec<Drawn>, ImportError> {
    let ends = ends(table);
    table.require(&ends)?;

    // Only the ids are read, so a last row without its other cells is sure unless one is the start of another.
    let begins_another = |id| network.towns.iter().any(|town| town.id != id && town.id.starts_with(id));
    let mut last_ids = table.rows.last().into_iter().flat_map(|row| ends.map(|end| table.cell(row, end)));
    if last_ids.any(|id| begins_another(id.text)) {
        table.require_whole()?;
    }
    add(table, network, None, notes)
}

/// Existing cable has no costs.
fn add(
    table: &Table,
    network: &mut Network,
    costs: Option<&[Option<u64>]>,
    notes: &mut Vec<String>,
) -> Result<Vec<Drawn>, ImportError> {
    let by_id: HashMap<_, _> = network.towns.iter().map(|town| town.id.as_str()).zip(0..).collect();
    // pandas and GIS programs make `1.0` of `1`, in one file and not in the other.
    let floats =
        network.towns.iter().zip(0..).filter_map(|(town, place)| Some((without_zero(&town.id)?, place)));
    // A plan's own sheet has these.
    let defused = network.towns.iter().zip(0..).filter(|_| costs.is_none());
    let defused = Vec::from_iter(defused.map(|(town, place)| (defuse_formula(town.id.clone()), place)));
    let defused = defused.iter().map(|(id, place)| (id.as_str(), *place));
    let by_id: HashMap<_, _> = defused.chain(floats).chain(by_id).collect();
    let columns = ends(table);
    table.refuse_titles(columns, |id| {
        by_id.contains_key(id) || without_zero(id).is_some_and(|id| by_id.contains_key(id))
    })?;
    let places = Index::new(network.towns.iter().map(|town| ([town.position; 2], town.position)));
    let (mut drawn, mut gaps, is_existing) = (Vec::new(), Vec::new(), costs.is_none());
    for (index, row) in table.rows.iter().enumerate() {
        let Some(cost) = costs.map_or(Some(0), |costs| costs[index]) else { continue };
        let lines = lines(table, row, is_existing)?;
        let named = |column| {
            let id = table.cell(row, column);
            match (id.text, by_id.get(id.text).or_else(|| by_id.get(without_zero(id.text)?))) {
                ("", _) if lines.is_empty() => Err(id.expected("a town's id")),
                // An earlier plan also names its junctions, and towns that may be gone.
                (text, None) if !lines.is_empty() && (is_existing || text.is_empty()) => Ok(None),
                (text, None) => Err(id.fault(&format!("no town has the id {}", quote(text)))),
                (_, town) => Ok(town.copied().filter(|_| lines.len() < 2)),
            }
        };
        let towns = [named(columns[0])?, named(columns[1])?];
        if let ([Some(from), Some(to)], []) = (towns, lines) {
            check_length(table, row, [from, to].map(|town| network.towns[town].position), is_existing)?;
            network.routes.push(Route { ends: [from, to], cost, is_existing, ..Route::default() });
        }
        let fields = row.attributes.as_ref().map(Attributes::fields).unwrap_or_default();
        let (is_plan, level) = (is_of_plan(&fields), Level::of(&fields).layer);
        for line in lines {
            let (mut towns, place) = (towns, |town: Option<usize>| Some(network.towns[town?].position));
            let line = turned(line.clone(), towns.map(place));
            for ((town, end), column) in towns.iter_mut().zip([line[0], line[line.len() - 1]]).zip(columns) {
                let Some(metres) =
                    place(*town).map(|at| earth::metres(at, end)).filter(|&gap| gap > REACH_METRES)
                else {
                    continue;
                };
                let is_near = |&other: &Position| earth::is_within(other, end, REACH_METRES);
                // A line may stop at the edge of the town that it names. It does not stop at another, or half way.
                let misfits =
                    metres > earth::length(&line) || places.around(end, REACH_METRES)?.iter().any(is_near);
                if is_existing && (misfits || is_plan) {
                    // What is built lies where it lies, whoever has those ids now.
                    *town = None;
                } else if misfits {
                    return Err(table
                        .cell(row, column)
                        .fault(&format!("the line ends {metres:.0} m from this town")));
                } else {
                    gaps.push(format!("{metres:.0} m to {}", quote(table.cell(row, column).text)));
                }
            }
            let [from, to] = towns.map(place);
            let polyline = from.into_iter().chain(line).chain(to).collect();
            drawn.push(Drawn {
                feature: row.number,
                towns,
                polyline,
                cost,
                is_existing,
                level,
                passes: None,
            });
        }
    }
    let lines = if is_existing { "Existing cables" } else { "Routes" };
    notes.extend(examples::list(
        &format!("{lines} that were drawn on to a town that they name, at no cost"),
        gaps.into_iter(),
    ));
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
fn costs(table: &Table, notes: &mut Vec<String>) -> Result<(Scale, Vec<Option<u64>>), ImportError> {
    let (what, is_of_edges) = ("a cost of zero or more, with 17 digits at most", is_of_edges(table));
    let numbers = [COST, REVERSE_COST].map(|column| table.numbers(column));
    let stated = table.each(|row| {
        let mut ways = vec![(COST, numbers[0].read(&table.cell(row, COST), what)?)];
        if is_of_edges {
            let back = table.cell(row, REVERSE_COST);
            ways.extend(
                (!back.text.is_empty())
                    .then(|| numbers[1].read(&back, what))
                    .transpose()?
                    .map(|text| (REVERSE_COST, text)),
            );
            for (_, text) in ways.iter_mut().filter(|(_, text)| text.parse() == Ok(0.0)) {
                *text = text.trim_start_matches('-').into();
            }
            // A negative cost closes an edge in that direction. Cable has no direction, so the cheaper open one counts.
            ways.retain(|(_, text)| !text.starts_with('-'));
        }
        let value = |(_, text): &(Column, String)| text.parse().unwrap_or(f64::NAN);
        Ok(ways.into_iter().min_by(|one, other| value(one).total_cmp(&value(other))))
    })?;
    let mut finest = (Scale::default(), 0);
    for (row, stated) in table.rows.iter().zip(&stated) {
        let Some((column, text)) = stated else { continue };
        let cell = table.cell(row, column);
        let scale = (0..=MOST_DECIMAL_PLACES)
            .map(|places| Scale { places })
            .find(|scale| scale.parse(text).is_some());
        let scale = scale.ok_or_else(|| cell.expected(what))?;
        if scale.places > finest.0.places {
            finest = (scale, row.number);
        }
    }
    let (scale, finest_row) = finest;
    let texts = Vec::from_iter(stated.iter().map(|own| own.as_ref().map(|own| &*own.1)));
    if texts.iter().flatten().any(|text| scale.parse(text).is_none())
        && let Some((scale, costs)) = rounded(&texts, scale)
    {
        let cut =
            table.rows.iter().zip(&texts).filter(|own| own.1.is_some_and(|text| scale.parse(text).is_none()));
        let cut = Vec::from_iter(cut.map(|(row, _)| table.row_name(row.number)));
        let title = format!(
            "Costs that were rounded down to {} decimal places, so that they add up exactly",
            scale.places
        );
        notes.extend(examples::list(&title, cut.into_iter()));
        return Ok((scale, costs));
    }
    let mut costs = Vec::new();
    for (row, stated) in table.rows.iter().zip(&stated) {
        let Some((column, text)) = stated else {
            costs.push(None);
            continue;
        };
        let cell = table.cell(row, column);
        let cost = scale.parse(text).ok_or_else(|| match scale.places {
            0 => cell.fault("the costs up to here are too large to add up exactly"),
            places => {
                let fault =
                    format!("with {places} decimal places the costs cannot be added exactly; round them");
                table.fault(finest_row, COST[0], &fault)
            }
        })?;
        costs.push(Some(cost));
    }
    Ok((scale, costs))
}

/// Computed costs have 17 digits each, whatever their size. `None` if more than such noise would be lost.
fn rounded(texts: &[Option<&str>], finest: Scale) -> Option<(Scale, Vec<Option<u64>>)> {
    let mut values = Vec::from_iter(texts.iter().flatten().filter_map(|text| text.parse::<f64>().ok()));
    values.retain(|&value| value > 0.0);
    values.sort_unstable_by(f64::total_cmp);
    let (sum, usual) = (values.iter().sum::<f64>(), *values.get(values.len().saturating_sub(1) / 2)?);
    let units = |amount: f64, places: u32| amount * 10f64.powi(places as i32);
    let places = (0..finest.places).rfind(|&places| units(sum, places) <= MOST_UNITS_IN_ALL)?;
    let scale = (units(usual, places) >= LEAST_USUAL_UNITS).then_some(Scale { places })?;
    let costs = texts.iter().map(|text| text.map_or(Some(None), |text| scale.parse_rounded(text).map(Some)));
    Some((scale, costs.collect::<Option<_>>()?))
}

/// A line may run between the towns that it names in either direction.
fn turned(mut line: Vec<Position>, towns: [Option<Position>; 2]) -> Vec<Position> {
    let gaps = |ends: [Position; 2]| -> f64 {
        towns.iter().zip(ends).filter_map(|(town, end)| Some(earth::kilometres((*town)?, end))).sum()
    };
    let (first, last) = (line[0], line[line.len() - 1]);
    if gaps([last, first]) < gaps([first, last]) {
        line.reverse();
    }
    line
}

/// A plan's sheet has no places, so its lengths are all that shows whether its ids still mean the same towns.
fn check_length(
    table: &Table,
    row: &Row,
    [from, to]: [Position; 2],
    is_existing: bool,
) -> Result<(), ImportError> {
    let (cell, apart) = (table.cell(row, KILOMETRES), earth::metres(from, to));
    let is_short = cell.text.parse().is_ok_and(|km: f64| 1.01e3 * km + 2.0 * REACH_METRES < apart);
    if is_existing && table.has(FROM_NAME) && is_short {
        let fault = format!(
            "its towns are now {:.3} km apart; give the plan as a layer, which is matched by place",
            apart / 1e3
        );
        return Err(cell.fault(&fault));
    }
    Ok(())
}
