//! The sites of all files, each once and with an id of its own. Files that are published in parts often overlap.

use super::kept::Kept;
use super::request::Import;
use crate::error::quote;
use crate::hashing::{HashMap, HashSet};
use crate::parallel::drop_all;
use crate::read::exchanges;
use crate::read::gis::{Dataset, Reader, Tiles};
use crate::read::report::{Kind, Report};
use crate::read::sheet::columns::Form;
use crate::read::site::Site;
use crate::read::sites::{self, Sites};
use crate::read::table::DecimalMark;
use crate::{ImportError, earth};
use rayon::prelude::*;
use std::path::Path;

/// Two files that have a site under one id may round its place differently.
const SAME_METRES: f64 = 1.0;

/// Of the files that have been read.
#[derive(Default)]
struct Gathered {
    all: Vec<Site>,
    /// Of each, whether its id is only the number of its row.
    is_nameless: Vec<bool>,
    /// These are made only once there is a second file.
    by_place: HashMap<[u64; 2], Vec<usize>>,
    by_id: HashMap<String, usize>,
    indexed: usize,
}

impl Import<'_> {
    /// Returns too whether a sheet's places have decimal commas.
    pub(super) fn read_sites(
        &self,
        reader: Reader,
        kept: &mut Kept,
        report: &mut Report,
    ) -> Result<(Vec<Site>, bool), ImportError> {
        let (mut gathered, mut has_commas) = (Gathered::default(), false);
        for (files, are_exchanges) in [(&self.sites, false), (&self.exchanges, true)] {
            for file in Tiles::of(files, reader.budget)?.iter() {
                let mut sites = Sites::read(&file, Form::SITES, &self.hints, reader)?;
                exchanges::read_terms(&sites.table, &mut sites.all, are_exchanges)?;
                kept.of_sites(&mut sites);
                has_commas |= sites.table.places_have(DecimalMark::Comma);
                let is_nameless = sites
                    .all
                    .par_iter()
                    .zip(&sites.table.rows)
                    .map(|(site, row)| site.id.parse() == Ok(row.number));
                let is_nameless = is_nameless.collect();
                drop_all(sites.table.rows);
                sites.all.par_iter_mut().for_each(|site| {
                    site.at = site.at.map(earth::to_centimetres);
                    site.is_source |= are_exchanges && !site.is_unwanted;
                });
                let repeated = gathered.add(sites.all, is_nameless, &file)?;
                if repeated > 0 {
                    reader
                        .account(file.file)
                        .say(format!("{repeated} of its sites are in an earlier file too, and count once"));
                }
            }
        }
        rename_twins(&mut gathered.all, report);
        Ok((gathered.all, has_commas))
    }
}

impl Gathered {
    /// Returns how many of them were there already.
    fn add(
        &mut self,
        sites: Vec<Site>,
        is_nameless: Vec<bool>,
        file: &Dataset,
    ) -> Result<usize, ImportError> {
        if self.all.is_empty() {
            (self.all, self.is_nameless) = (sites, is_nameless);
            return Ok(0);
        }
        for (number, site) in self.all.iter().enumerate().skip(self.indexed) {
            site.at.iter().for_each(|&at| self.by_place.entry(earth::key(at)).or_default().push(number));
            self.by_id.entry(site.id.clone()).or_insert(number);
        }
        self.indexed = self.all.len();
        let stem =
            Path::new(file.layer.unwrap_or(file.file.name)).file_stem().unwrap_or_default().to_string_lossy();
        // Two flats at one place in both files are still two.
        let mut matched = HashSet::default();
        for (mut site, is_nameless) in sites.into_iter().zip(is_nameless) {
            let Some(earlier) = self.twin(&site, is_nameless, &matched) else {
                if is_nameless && self.by_id.contains_key(&site.id) {
                    let id = format!("{stem}-{}", site.id);
                    site.name = if site.name == site.id { id.clone() } else { site.name };
                    site.id = id;
                }
                self.all.push(site);
                self.is_nameless.push(is_nameless);
                continue;
            };
            matched.insert(earlier);
            let earlier = &mut self.all[earlier];
            if site.is_source {
                let has_other_cost = earlier
                    .opening_cost
                    .as_ref()
                    .zip(site.opening_cost.as_ref())
                    .is_some_and(|(a, b)| a != b);
                if has_other_cost || earlier.capacity.zip(site.capacity).is_some_and(|(a, b)| a != b) {
                    let fault = "is in an earlier file too, with another `opening_cost` or `capacity`";
                    return Err(ImportError::in_file(
                        file.file.name,
                        format!("the exchange {} {fault}", quote(&site.id)),
                    ));
                } else if site.opening_cost.is_some() {
                    (earlier.opening_cost, earlier.is_required) = (site.opening_cost, site.is_required);
                }
                earlier.capacity = site.capacity.or(earlier.capacity);
                (earlier.is_source, earlier.is_unwanted) = (true, false);
            } else if !earlier.is_source && !has_same_terms(earlier, &site) {
                let fault =
                    "is in an earlier file too, with another revenue, premises, `serve` or `required`";
                return Err(ImportError::in_file(
                    file.file.name,
                    format!("the site {} {fault}", quote(&site.id)),
                ));
            }
        }
        Ok(matched.len())
    }

    /// It has its id and its place. If either has no id, nothing else may tell them apart.
    fn twin(&self, site: &Site, is_nameless: bool, matched: &HashSet<usize>) -> Option<usize> {
        let at = site.at?;
        let is_near =
            |own: &usize| self.all[*own].at.is_some_and(|own| earth::is_within(own, at, SAME_METRES));
        let namesake =
            self.by_id.get(&site.id).filter(|&own| is_near(own) && !(is_nameless && self.is_nameless[*own]));
        let is_alike = |own: &&usize| {
            let other = &self.all[**own];
            let is_named_alike = other.name == site.name || (other.name == other.id && site.name == site.id);
            let may_be_one = is_nameless || self.is_nameless[**own] || other.id == site.id;
            may_be_one && is_named_alike && has_same_terms(other, site)
        };
        let neighbours = self.by_place.get(&earth::key(at)).into_iter().flatten().filter(is_alike);
        namesake.into_iter().chain(neighbours).copied().find(|own| !matched.contains(own))
    }
}

fn has_same_terms(one: &Site, other: &Site) -> bool {
    let terms = |own: &Site| (own.premises(), own.is_source, own.is_required, own.is_unwanted);
    terms(one) == terms(other) && one.revenue == other.revenue
}

fn rename_twins(all: &mut [Site], report: &mut Report) {
    let twins = sites::twins(all);
    let mut ids: HashSet<_> = all.iter().filter(|_| !twins.is_empty()).map(|site| site.id.clone()).collect();
    for [twin, _] in twins {
        let Site { id, at, .. } = &mut all[twin];
        let mut own = format!("{id}#{}", twin + 1);
        while !ids.insert(own.clone()) {
            own.push('#');
        }
        report.add(Kind::Renamed, &format!("site {id}"), format!("its id is taken, so it is {own}"), *at);
        *id = own;
    }
}
