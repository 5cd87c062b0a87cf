//! Digests of a plan. A GIS can edit its file and keep the head, which would go on saying "optimal".

use super::bill;
use super::columns::{self, FEE};
use crate::earth::STEPS_PER_DEGREE;
use crate::read::gis::write::{Row, Table};
use crate::read::gis::{Fields, RATE};
use rayon::prelude::*;
use std::fmt::Write;

/// What a plan's file says of its answer, which the seal covers.
const SEALED: [&str; 7] = ["status", "cost", "lower_bound", "instance", "variant_of", "terms", "tree"];
const DIGITS: usize = 32;
pub const SEAL: &str = "seal";

/// All that is read of a head.
pub fn facts() -> Vec<&'static str> {
    [&["name", "trend", "new_rules", "rounded", SEAL][..], &SEALED].concat()
}

/// It is the same in every format, and in any order of the rows. A row with no place is never read back.
pub fn of(head: &Fields, layers: &[&dyn Table]) -> String {
    let mut digest = Digest::with_room_for(layers);
    layers.iter().for_each(|layer| layer.each(&mut |rows| digest.seal(rows)));
    digest.with_head(head)
}

/// Up to 0.4 a seal covered no figure but costs and revenues.
pub fn fits(stated: &str, head: &Fields, layers: [&[Row]; 2]) -> bool {
    [figures, |_: &Row| String::new()].into_iter().any(|figures| {
        let mut digest = Digest::default();
        layers.iter().for_each(|rows| digest.add_rows(rows, figures));
        stated == digest.with_head(head)
    })
}

fn figures(Row { polyline, fields }: &Row) -> String {
    match polyline.len() {
        1 => {
            let numbers = ["premises", "cost_share", "route_metres"].map(|name| number(fields, name));
            format!("{numbers:?} {:?}", ["source", "serve", "required"].map(|name| fields.flag(name)))
        }
        _ => format!(
            "{:?} {:?}",
            ["metres", "km", RATE].map(|name| number(fields, name)),
            fields.cell("class")
        ),
    }
}

/// Of lines in any order.
#[derive(Default)]
pub struct Digest(Vec<[u8; 32]>);

impl Digest {
    pub fn with_room_for(layers: &[&dyn Table]) -> Self {
        Self(Vec::with_capacity(layers.iter().map(|layer| layer.count()).sum::<usize>() + 1))
    }

    pub fn merge(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    pub fn seal(&mut self, rows: &[Row]) {
        self.add_rows(rows, figures);
    }

    fn add(&mut self, lines: impl ParallelIterator<Item = String>) {
        self.0.par_extend(lines.map(|line| *blake3::hash(line.as_bytes()).as_bytes()));
    }

    fn add_rows(&mut self, rows: &[Row], figures: fn(&Row) -> String) {
        let line = |row: &Row| {
            let amount = if row.polyline.len() > 1 { "cost" } else { "revenue" };
            // A plan with no fees has the seal that it always had, whatever a site's own attributes are called.
            let fee = columns::fee(&row.fields).and_then(|_| {
                number(&row.fields, FEE).or_else(|| number(&row.fields, columns::OPENING_COST))
            });
            let fee = fee.map(|fee| format!(" {fee}")).unwrap_or_default();
            format!("{} {:?} {:?}{fee}", place(row), row.fields.cell("status"), number(&row.fields, amount))
                + &figures(row)
        };
        self.add(rows.par_iter().filter(|row| !row.polyline.is_empty()).map(line));
    }

    pub fn with_head(mut self, head: &Fields) -> String {
        self.add([SEALED.map(|name| head.text(&[name]).unwrap_or_default()).join("\n")].into_par_iter());
        self.finish()
    }

    /// What a cost is over: the sites that are part of the problem, and what each is worth. An id may be only a row's number.
    pub fn add_terms(&mut self, sites: &[Row], is_geographic: bool) {
        let is_in =
            |site: &&Row| site.fields.text(&["status"]).is_some_and(|status| status != bill::LEFT_OUT);
        let terms = |site: &Row| {
            let which = if is_geographic { Some(place(site)) } else { site.fields.text(&["site", "town"]) };
            let prize = site.fields.text(&["revenue"]).filter(|_| site.fields.flag("required") != Some(true));
            format!("{which:?} {prize:?} {:?}", site.fields.flag("source"))
        };
        self.add(sites.par_iter().filter(is_in).map(terms));
    }

    pub fn finish(mut self) -> String {
        self.0.par_sort_unstable();
        blake3::hash(self.0.as_flattened()).to_hex()[..DIGITS].to_owned()
    }
}

/// Of a premise, which follows the digest in the terms of a plan that has one.
pub fn price(terms: &str) -> Option<String> {
    terms.get(DIGITS..).filter(|price| !price.is_empty()).map(str::to_owned)
}

fn place(row: &Row) -> String {
    let mut text = String::with_capacity(26 * row.polyline.len());
    row.polyline.iter().flatten().for_each(|&degrees| {
        // Nearly all are whole centimetres, and a whole number is spelt five times as fast.
        let steps = (degrees * STEPS_PER_DEGREE).abs();
        let (whole, sign) = (steps.round() as u64, if degrees.is_sign_negative() { "-" } else { "" });
        _ = match steps < 1e12 && (steps - whole as f64).abs() < 0.4 {
            true => write!(text, "{sign}{}.{:07},", whole / 10_000_000, whole % 10_000_000),
            false => write!(text, "{degrees:.7},"),
        };
    });
    text
}

/// A GeoPackage holds it as a float.
fn number(fields: &Fields, name: &str) -> Option<f64> {
    fields.cell(name)?.parse().ok()
}
