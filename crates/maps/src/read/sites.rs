//! The towns or sites that a plan is for: rows of a sheet, points, or buildings. Each of them is in the plan, served or not.

use super::gis::{self, Crs, Dataset, Format, Geometry, Purpose, Reader, Shape, strip_plan};
use super::marks::Marks;
use super::place::Outline;
use super::sheet::columns::{
    CAPACITY, Form, ID, LATITUDE, LONGITUDE, NAME, OPENING_COST, PREMISES, PROTECT, REQUIRED, REVENUE, SERVE,
    SOURCE, X, Y,
};
use super::sheet::without_zero;
use super::site::Site;
use super::standing::Standing;
use super::table::{Cell, Hints, Numbers, Row, Table, yes_or_no};
use super::word::is_blank;
use super::{addresses, exchanges};
use crate::ImportError;
use crate::earth::{self, Position};
use crate::error::quote;
use crate::parallel::firsts;
use geo::Centroid;
use rayon::prelude::*;
use steiner::format::Amount;

const BYTES_PER_ROW: usize = 800;
/// So many rows, from all over a sheet, show how its axes lie.
const SAMPLE_ROWS: usize = 20;
const MOST_PREMISES: f64 = 1e8;
const MOST_REVENUE: f64 = 1e12;

pub struct Sites<'a> {
    /// One for each row.
    pub all: Vec<Site>,
    pub table: Table<'a>,
    /// The refusal, if `x` may be the northing, and no layer shows where they lie.
    pub doubt_of_axes: Option<ImportError>,
}

struct Reading<'a> {
    table: &'a Table<'a>,
    form: Form,
    /// Of a sheet's `x` and `y`.
    system: Option<Crs>,
    is_osm: bool,
    has_sources: bool,
    are_exchanges: bool,
    revenues: Numbers,
    opening_costs: Numbers,
    premises: Numbers,
    axes: [Numbers; 2],
}

/// What a row says, where its site does not show that. It counts if another file has the site too.
#[derive(Clone, Copy)]
pub struct Stated {
    pub has_id: bool,
    /// Whether that is in a column. A program may give each feature an id as it saves it.
    pub is_in_column: bool,
    /// The first id of a file whose ids only count its rows.
    pub counts_from: Option<u8>,
    pub required: Option<bool>,
    pub protect: Option<bool>,
    /// Of a site that another file may make an exchange. The inner `None` is a cell that is no plain count.
    pub capacity: Option<Option<u32>>,
}

impl<'a> Sites<'a> {
    /// There may be none.
    pub fn read(
        dataset: &Dataset<'a>,
        form: Form,
        hints: &'a Hints,
        reader: Reader<'a>,
    ) -> Result<Self, ImportError> {
        let (mut table, budget) = (Table::read(dataset, form, Purpose::Sites, hints, reader)?, reader.budget);
        let are_exchanges = form.name == Form::EXCHANGES.name;
        // A file that a failed copy left with no bytes is no empty tile.
        if table.rows.is_empty() && !table.is_layer && !table.has(LATITUDE) && !table.has(X) {
            return Err(ImportError::in_file(table.file, format!("there are no {} in it", form.name)));
        } else if table.rows.is_empty() {
            return Ok(Self { all: Vec::new(), table, doubt_of_axes: None });
        }
        [REVENUE, OPENING_COST, PREMISES, SERVE, REQUIRED, PROTECT]
            .into_iter()
            .for_each(|column| table.empty_nulls(column));
        let has_half_a_grid = !table.has(LATITUDE) && table.headings.iter().any(|own| X.contains(&&**own));
        table.require(if table.has(X) || has_half_a_grid { &[Y, X] } else { &[LATITUDE, LONGITUDE] })?;
        let letters: usize = table.headings.iter().map(String::len).sum();
        budget.spend(table.rows.len().saturating_mul(BYTES_PER_ROW + 8 * letters))?;
        let is_osm = Format::of(dataset.file.bytes) == Some(Format::Osm);
        let (revenues, axes) = (table.numbers(REVENUE), [X, Y].map(|axis| table.numbers(axis)));
        let has_sources = !table.renames.denies(form, SOURCE)
            && (table.renames.of(form, SOURCE).is_some() || exchanges::are_marked(&table, is_osm)?);
        let reading = Reading {
            table: &table,
            form,
            system: system(&table, hints)?,
            is_osm,
            has_sources,
            are_exchanges,
            revenues,
            opening_costs: table.numbers(OPENING_COST),
            premises: table.numbers(PREMISES),
            axes,
        };
        let mut all = table.each_at_once(|row| reading.site(row))?;
        let doubt_of_axes = reading.doubt_of_axes();
        if let Some([longitude, latitude]) = all[0].at.filter(|_| table.has(X)) {
            table.account.say(format!(
                "with `x` to the east, its first row lies at lat {latitude:.4}, lon {longitude:.4}"
            ));
        }
        Marks::of(&table, &all, &table.renames).check()?;
        let Standing { left, unwanted, headings } =
            Standing::of(&table, is_osm, are_exchanges, hints, budget)?;
        addresses::leave_out_non_premises(&table, left, &unwanted, &mut all)?;
        let read = headings.iter().map(String::as_str).chain(addresses::read_columns(&table).iter().copied());
        table.say_unread(&Vec::from_iter(read));
        exchanges::read_terms(&table, &mut all)?;
        Ok(Self { all, table, doubt_of_axes })
    }

    /// Of each.
    pub fn stated(&self) -> Vec<Stated> {
        let Self { all, table, .. } = self;
        let counts =
            |&first: &u8| all.iter().zip(usize::from(first)..).all(|(site, row)| site.id.parse() == Ok(row));
        let counts_from = [0, 1].into_iter().find(counts);
        let stated = |row| {
            let [required, protect] = [REQUIRED, PROTECT].map(|own| yes_or_no(table.cell(row, own).text));
            let capacity = Some(table.cell(row, CAPACITY).text).filter(|own| !is_blank(own));
            let capacity = capacity.map(|own| without_zero(own).unwrap_or(own).parse().ok());
            let id = table.has_id_in_column(row, ID);
            Stated {
                has_id: id.is_some(),
                is_in_column: id == Some(true),
                counts_from,
                required,
                protect,
                capacity,
            }
        };
        table.rows.par_iter().map(stated).collect()
    }

    /// For when other files name them by their ids.
    pub fn require_ids(&self) -> Result<(), ImportError> {
        let table = &self.table;
        table.require(&[ID])?;
        if table.has_rival_ids {
            let fault = "its features have ids of their own, and the same ones in another order as a property; call the one that counts `id`";
            return Err(ImportError::in_file(table.file, fault));
        }
        table.each(|row| match table.cell(row, ID) {
            id if id.text.is_empty() => Err(id.expected("an id")),
            _ => Ok(()),
        })?;
        let Some(&[own, first]) = twins(&self.all).first() else { return Ok(()) };
        let (id, first) = (table.cell(&table.rows[own], ID), table.row_name(table.rows[first].number));
        Err(id.fault(&format!("{} is also the id in {first}", quote(id.text))))
    }
}

/// Each site whose id an earlier one has, and that one. A row that is no premise comes last.
pub fn twins(all: &[Site]) -> Vec<[usize; 2]> {
    let is_premise = |&own: &usize| !all[own].is_unwanted || all[own].premises != Some(0);
    let (mut order, others): (Vec<_>, Vec<_>) = (0..all.len()).into_par_iter().partition(is_premise);
    order.extend(others);
    let firsts = firsts(all.len(), |turn| Some(&all[order[turn]].id));
    let mut pairs = Vec::from_iter(
        order.iter().zip(firsts).map(|(&own, first)| [own, order[first]]).filter(|[own, first]| own != first),
    );
    pairs.sort_unstable();
    pairs
}

impl Reading<'_> {
    fn site(&self, row: &Row) -> Result<Site, ImportError> {
        let cell = |column| self.table.cell(row, column);
        let text = |column| Some(cell(column).text).filter(|text| !text.is_empty()).map(str::to_owned);
        let mut fields = self.table.fields(row);
        let id = text(ID).unwrap_or_else(|| row.number.to_string());
        let address =
            || Some(format!("{} {}", fields.text(&["addr:street"])?, fields.text(&["addr:housenumber"])?));
        let french = || addresses::french_name(&fields);
        let name = text(NAME).or_else(address).or_else(french).unwrap_or_else(|| id.clone());
        strip_plan(&mut fields);
        let is_wanted = cell(SERVE).flag()? != Some(false);
        let is_source =
            (self.are_exchanges && is_wanted) || (self.has_sources && self.is_exchange(&cell(SOURCE))?);
        for &column in self
            .form
            .columns
            .iter()
            .filter(|&&own| own != CAPACITY && (own != SOURCE || (self.has_sources && !self.is_osm)))
        {
            let (name, heading) = (column[0], self.table.heading(column));
            let is_named = self.table.renames.of(self.form, column).is_some();
            let is_place = [LATITUDE, LONGITUDE, X, Y].contains(&column);
            if is_named && !self.table.renames.names(name) {
                fields.set(&format!("own_{name}"), fields.text(&[name]));
            }
            // What an address file calls these stays, so that a plan can be joined to that file.
            let read = heading.filter(|own| is_named || ["town", "site"].contains(own));
            let usual = if !is_place {
                &column[..1]
            } else if self.table.is_layer {
                &[]
            } else {
                column
            };
            usual.iter().copied().chain(read).for_each(|name| fields.remove(name));
        }
        let is_required = cell(REQUIRED).flag()? == Some(true);
        if is_required && !is_wanted {
            return Err(cell(REQUIRED).fault("it is required, but its `serve` is 0"));
        }
        Ok(Site {
            vertex: None,
            id,
            name,
            at: self.place(row)?,
            is_building: row.geometry.as_ref().is_some_and(|geometry| geometry.shape == Shape::Area),
            outline: row.geometry.as_ref().map(outline).unwrap_or_default(),
            is_unwanted: !is_wanted && !is_source,
            is_source,
            is_required,
            is_protected: cell(PROTECT).flag()? == Some(true),
            premises: text(PREMISES).map(|_| self.premises(row)).transpose()?,
            fee: None,
            opening_cost: text(OPENING_COST).map(|_| self.opening_cost(row)).transpose()?,
            capacity: None,
            gate: None,
            is_too_far: false,
            is_connected: false,
            fed_by: None,
            is_kept: false,
            load: 0,
            was_protected: false,
            built_route: None,
            may_be_connected: false,
            revenue: text(REVENUE).map(|_| self.revenue(row)).transpose()?,
            attributes: fields.into(),
            stated_revenue: None,
            stays: false,
        })
    }

    /// A column that the user names holds nothing else.
    fn is_exchange(&self, cell: &Cell) -> Result<bool, ImportError> {
        let is_strict = self.table.renames.of(self.form, SOURCE).is_some() && !is_blank(cell.text);
        Ok(if is_strict { cell.flag()? } else { yes_or_no(cell.text) } == Some(true))
    }

    fn revenue(&self, row: &Row) -> Result<Amount, ImportError> {
        let (cell, what) = (self.table.cell(row, REVENUE), "a revenue from 0 to a million million");
        if is_blank(cell.text) {
            return Err(
                cell.expected("a revenue, 0 for none, or an empty cell for a site that must be served")
            );
        }
        let text = self.revenues.read(&cell, what)?;
        let fits = text.parse().is_ok_and(|revenue: f64| revenue <= MOST_REVENUE);
        Amount::parse(&text).filter(|_| fits).ok_or_else(|| cell.expected(what))
    }

    fn opening_cost(&self, row: &Row) -> Result<Amount, ImportError> {
        let (cell, what) = (self.table.cell(row, OPENING_COST), "a cost from 0 to a million million");
        let cost = Amount::parse(&self.opening_costs.read(&cell, what)?);
        cost.filter(|own| own.float() <= MOST_REVENUE).ok_or_else(|| cell.expected(what))
    }

    fn premises(&self, row: &Row) -> Result<u32, ImportError> {
        let (cell, what) =
            (self.table.cell(row, PREMISES), "a whole number of premises, from 0 to 100 million");
        let count = self.premises.read(&cell, what)?.parse().unwrap_or(f64::NAN);
        let fits = count.fract() == 0.0 && (0.0..=MOST_PREMISES).contains(&count);
        fits.then_some(count as u32).ok_or_else(|| cell.expected(what))
    }

    fn place(&self, row: &Row) -> Result<Option<Position>, ImportError> {
        let table = self.table;
        if table.is_layer {
            return match &row.geometry {
                Some(Geometry { shape: Shape::Area, parts }) => Ok(Some(middle(parts))),
                Some(Geometry { parts, .. }) if parts.concat().len() == 1 => Ok(Some(parts[0][0])),
                Some(_) => Err(table.row_fault(row, "it has several points; make each a feature of its own")),
                None if self.is_osm => Ok(None),
                None => Err(table.row_fault(row, "it has no shape")),
            };
        }
        let [x, y] = if table.has(LATITUDE) { [LONGITUDE, LATITUDE] } else { [X, Y] }
            .map(|axis| table.cell(row, axis));
        let Some(crs) = self.system.as_ref() else {
            let latitude = y.degrees("latitude", 90.0)?;
            return Ok(Some([x.degrees("longitude", 180.0)?, latitude]));
        };
        crs.degrees(self.coordinates(crs, [&x, &y])?).map(Some).map_err(|fault| x.fault(&fault))
    }

    fn coordinates(&self, crs: &Crs, cells: [&Cell; 2]) -> Result<Position, ImportError> {
        let number = |axis: usize| {
            if !crs.is_projected() {
                return cells[axis].degrees("coordinate", 400.0);
            }
            self.axes[axis].read(cells[axis], "a number").map(|text| text.parse().unwrap_or(f64::NAN))
        };
        Ok([number(0)?, number(1)?])
    }

    /// An `easting`, or a column that the user has named, leaves none. Nor do roads.
    fn doubt_of_axes(&self) -> Option<ImportError> {
        let (table, crs) = (self.table, self.system.as_ref().filter(|_| self.form.name == Form::TOWNS.name)?);
        let is_named = [X, Y].iter().any(|axis| self.table.renames.of(self.form, axis).is_some());
        let (x, y) = (table.heading(X).filter(|own| own.starts_with(X[0]) && !is_named)?, table.heading(Y)?);
        let rows = table.rows.iter().step_by(table.rows.len().div_ceil(SAMPLE_ROWS));
        let place = |row| self.coordinates(crs, [&table.cell(row, X), &table.cell(row, Y)]).ok();
        let places = Vec::from_iter(rows.filter_map(place));
        let &[first, second] = places.first().filter(|_| crs.may_be_swapped(&places))?;
        let words = |at| {
            crs.degrees(at).ok().map(|[longitude, latitude]| format!("lat {latitude:.4}, lon {longitude:.4}"))
        };
        let (east, north) = (words([first, second])?, words([second, first])?);
        let fault = format!(
            "`{x}` may be the northing. Its first row then lies at {north}: give --column x={y} --column y={x}. \
             If it lies at {east}, give --column x={x}"
        );
        Some(ImportError::in_file(table.file, fault))
    }
}

/// `lat` and `lon` are in WGS 84, unless the user says otherwise of this very file.
fn system(table: &Table, hints: &Hints) -> Result<Option<Crs>, ImportError> {
    let stated = if table.has(X) { gis::Stated::Nothing } else { gis::Stated::Always84 };
    let place =
        |row| [X, Y].map(|axis| table.cell(row, axis).text.replace(',', ".").parse().unwrap_or(f64::NAN));
    let places = table.rows.iter().filter(|_| table.has(X)).map(place);
    let given = hints.crs.as_ref().filter(|_| !table.is_layer);
    stated.resolve(given, places, table.account).map_err(|fault| ImportError::in_file(table.file, fault))
}

fn outline(Geometry { shape, parts }: &Geometry) -> Outline {
    if *shape == Shape::Area { Outline::new(middle(parts), parts) } else { Outline::default() }
}

/// A building's is the middle of its walls.
fn middle(rings: &[Vec<Position>]) -> Position {
    let ring = |ring: &Vec<Position>| Vec::from_iter(ring.iter().map(|&at| earth::beside(rings[0][0], at)));
    let walls: geo::MultiLineString = rings.iter().map(ring).collect();
    walls.centroid().map_or(rings[0][0], |middle| earth::wrapped(middle.into()))
}
