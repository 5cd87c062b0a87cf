//! Digests of a plan. A GIS can edit its file and keep the head, which would go on saying "optimal".

use super::bill;
use super::columns::{self, FEE};
use super::sealed::Line;
use crate::read::gis::write::{Row, Table};
use crate::read::gis::{Fields, RATE};
use rayon::prelude::*;
use std::borrow::Cow;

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
    [figures, |_: &Row, _: &mut Line| ()].into_iter().any(|figures| {
        let mut digest = Digest::default();
        layers.iter().for_each(|rows| digest.add_rows(rows, figures));
        stated == digest.with_head(head)
    })
}

fn figures(Row { polyline, fields }: &Row, line: &mut Line) {
    let number = |line: &mut Line, cell: Option<Cow<str>>| line.number(cell.as_deref());
    if polyline.len() == 1 {
        line.list([fields.cell("premises"), fields.cell("cost_share"), fields.cell("route_metres")], number);
        line.push(" ")
            .list([fields.flag("source"), fields.flag("serve"), fields.flag("required")], Line::flag);
    } else {
        line.list([fields.cell("metres"), fields.cell("km"), fields.cell(RATE)], number);
        line.push(" ").text(fields.cell("class").as_deref());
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

    fn add<'a>(
        &mut self,
        rows: impl ParallelIterator<Item = &'a Row>,
        spell: impl Fn(&Row, &mut Line) + Sync + Send,
    ) {
        let digests = rows.map_init(Line::default, |line, row| {
            spell(row, line);
            line.digest()
        });
        steiner::lists::append(&mut self.0, &Vec::from_iter(digests.collect_vec_list()));
    }

    fn add_rows(&mut self, rows: &[Row], figures: fn(&Row, &mut Line)) {
        self.add(
            rows.par_iter().filter(|row| !row.polyline.is_empty()),
            |row @ Row { polyline, fields }, line| {
                line.place(polyline).push(" ").text(fields.cell("status").as_deref());
                line.push(" ")
                    .number(fields.cell(if polyline.len() > 1 { "cost" } else { "revenue" }).as_deref());
                // A plan with no fees has the seal that it always had, whatever a site's own attributes are called.
                let fee = columns::fee(fields)
                    .and_then(|_| number(fields, FEE).or_else(|| number(fields, columns::OPENING_COST)));
                fee.into_iter().for_each(|fee| _ = line.push(&format!(" {fee}")));
                figures(row, line);
            },
        );
    }

    pub fn with_head(mut self, head: &Fields) -> String {
        let facts = SEALED.map(|name| head.text(&[name]).unwrap_or_default()).join("\n");
        self.0.push(blake3::hash(facts.as_bytes()).into());
        self.finish()
    }

    /// What a cost is over: the sites that are part of the problem, and what each is worth. An id may be only a row's number.
    pub fn add_terms(&mut self, sites: &[Row], is_geographic: bool) {
        let is_in = |site: &&Row| site.fields.cell("status").is_some_and(|status| status != bill::LEFT_OUT);
        self.add(sites.par_iter().filter(is_in), |Row { polyline, fields }, line| {
            match is_geographic {
                true => _ = line.push("Some(\"").place(polyline).push("\")"),
                false => line.text(fields.text(&["site", "town"]).as_deref()),
            }
            line.push(" ")
                .text(fields.cell("revenue").filter(|_| fields.flag("required") != Some(true)).as_deref());
            line.push(" ").flag(fields.flag("source"));
        });
    }

    pub fn finish(mut self) -> String {
        // Their first words nearly always decide.
        let start = |own: &[u8; 32]| own.first_chunk().map_or(0, |&word| u64::from_be_bytes(word));
        self.0.par_sort_unstable_by(|one, other| start(one).cmp(&start(other)).then_with(|| one.cmp(other)));
        blake3::hash(self.0.as_flattened()).to_hex()[..DIGITS].to_owned()
    }
}

/// Of a premise, which follows the digest in the terms of a plan that has one.
pub fn price(terms: &str) -> Option<String> {
    terms.get(DIGITS..).filter(|price| !price.is_empty()).map(str::to_owned)
}

/// A GeoPackage holds it as a float.
fn number(fields: &Fields, name: &str) -> Option<f64> {
    fields.cell(name)?.parse().ok()
}
