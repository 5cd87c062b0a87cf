//! Which rows of a file of sites are no premises: what a register keeps of the past, and what the user has left out.

use super::gis::{Fields, LEFT_OUT, Purpose, is_of_plan};
use super::kinds::{Setting, Sieve, Status};
use super::records::OF_TAGS;
use super::schema::{OURS, Schema, has_heading};
use super::sheet::columns::SERVE;
use super::sheet::renames::STATUS;
use super::table::{Hints, Row, Table};
use crate::error::quote;
use crate::hashing::HashSet;
use crate::{Budget, ImportError};
use indexmap::IndexMap;
use rayon::prelude::*;

#[derive(Default)]
pub struct Standing {
    /// The rows that are left out, by what they are.
    pub left: IndexMap<String, Vec<usize>>,
    /// Those of them that stand all the same, and only are not wanted.
    pub unwanted: HashSet<usize>,
    /// The columns that were read for that.
    pub headings: Vec<String>,
}

impl Standing {
    /// A sheet in no known schema is the planner's own list but for its `status`, and an `.osm.pbf` gives only its buildings.
    pub fn of(
        table: &Table,
        is_osm: bool,
        are_exchanges: bool,
        hints: &Hints,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let headings = Vec::from_iter(table.all_headings());
        let may_be_published = || Schema::of(Purpose::Sites, &headings, |_, _| true).is_some();
        let is_answered = hints.serve.iter().any(|own| own.contains('='));
        let has_status =
            headings.iter().any(|own| has_heading(&OURS.headings.status, own) || OF_TAGS.contains(own));
        if !is_answered && is_osm {
            let is_gone =
                |row: &Row| table.fields(row).text(&["building"]).is_some_and(|own| OURS.is_gone(&own));
            let gone = crate::parallel::in_order(&table.rows, is_gone).enumerate().filter(|own| own.1);
            let gone = Some(Vec::from_iter(gone.map(|own| own.0))).filter(|rows| !rows.is_empty());
            return Ok(Self {
                left: gone.map(|rows| ("buildings that are gone".into(), rows)).into_iter().collect(),
                ..Self::default()
            });
        } else if !is_answered && table.is_sheet() && !has_status && !may_be_published() {
            say_row_for_row(table);
            return Ok(Self::default());
        }
        let is_bound = |heading: &str, _: &str| table.binds(heading);
        let setting = Setting {
            are_exchanges,
            layer: table.layer,
            is_own_list: table.is_sheet() || is_osm,
            is_chosen: are_exchanges || table.heading(SERVE) == Some(SERVE[0]),
            ..Setting::new(Purpose::Sites, hints, table.account, &is_bound)
        };
        // A plan does not say whether its `left_out` was not wanted, or was out of reach.
        let of_plan = |own: Fields| Fields::default().with(STATUS, own.cell(STATUS));
        let is_left_out = |own: Fields| is_of_plan(&own) && own.cell(STATUS).as_deref() == Some(LEFT_OUT);
        let has_left_out = has_status && table.rows.par_iter().any(|row| is_left_out(table.fields(row)));
        let fields = |row: &Row| match table.fields(row) {
            own if is_of_plan(&own) => has_left_out.then(|| of_plan(own)),
            own => Some(own),
        };
        let sieve = Sieve::new(&table.rows, fields, |row| table.fields(row), |_| None, setting, budget)?;
        if table.is_sheet() && sieve.schema.is_none() && sieve.is_idle() {
            say_row_for_row(table);
        }
        let (mut left, mut unwanted) = (IndexMap::<_, Vec<_>>::new(), HashSet::default());
        let rows = if sieve.is_idle() { &[] } else { &table.rows[..] };
        let status = |row: &Row| fields(row).map(|own| sieve.status(|heading| own.text(&[heading])));
        for (row, status) in crate::parallel::in_order(rows, status).enumerate() {
            let Some(Status::Absent(reasons)) = status else { continue };
            let heading = &reasons[0].0;
            let published = sieve.schema.and_then(|own| own.column(heading)).filter(|_| !sieve.is_answered());
            let what = published
                .and_then(|own| own.left_are.clone())
                .unwrap_or_else(|| format!("sites that are left out for their {}", quote(heading)));
            unwanted.extend((!sieve.denies(&reasons)).then_some(row));
            left.entry(what).or_default().push(row);
        }
        Ok(Self { left, unwanted, headings: sieve.read_headings().map(str::to_owned).collect() })
    }
}

/// A column that nothing reads may be one that marks a register's demolished houses.
fn say_row_for_row(table: &Table) {
    if (0..table.headings.len()).any(|place| !table.is_bound(place)) {
        table.account.say("it is taken row for row, as your own list. To leave rows out by a column, give --serve HEADING!=VALUE");
    }
}
