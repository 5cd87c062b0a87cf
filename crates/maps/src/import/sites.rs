//! The sites of all files, each once and with an id of its own.

use super::gathered::{Gathered, Repeats};
use super::kept::Kept;
use super::request::Import;
use crate::error::quote;
use crate::hashing::HashSet;
use crate::parallel::drop_all;
use crate::read::gis::{Dataset, Reader, Tiles};
use crate::read::marks::Marks;
use crate::read::report::{Kind, Report};
use crate::read::sheet::columns::Form;
use crate::read::site::Site;
use crate::read::sites::{self, Sites};
use crate::read::table::DecimalMark;
use crate::{ImportError, earth};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::path::Path;

impl Import<'_> {
    /// Returns too whether a sheet's places have decimal commas.
    pub(super) fn read_sites(
        &self,
        reader: Reader,
        kept: &mut Kept,
        report: &mut Report,
    ) -> Result<(Vec<Site>, bool), ImportError> {
        let (mut gathered, mut has_commas) = (Gathered::default(), false);
        let is_whole =
            |own: &Dataset, other: &Dataset| own.layer.is_none() && own.file.bytes == other.file.bytes;
        // The files that are given for both, each with the places of its customers.
        let (mut twice, place) = (Vec::new(), |site: &Site| site.at.map(earth::key));
        let mut unfound = BTreeSet::from_iter(self.hints.columns.of_sites());
        for (files, form) in [(&self.sites, Form::SITES), (&self.exchanges, Form::EXCHANGES)] {
            let (tiles, mut named) = (Tiles::of(files, reader.budget)?, Vec::new());
            let has_fellows = tiles.iter().count() > 1 || !self.exchanges.is_empty();
            let (reader, mut marks) = (Reader { has_fellows, ..reader }, Marks::default());
            for file in tiles.iter() {
                let mut sites = Sites::read(&file, form, &self.hints, reader)?;
                let account = sites.table.account;
                if sites.all.is_empty() {
                    account.warn("it has no sites");
                    continue;
                }
                named.push((account, BTreeSet::from_iter(sites.table.renames.of_sites().map(|own| own.0))));
                marks = marks.and(Marks::of(&sites.table, &sites.all, &self.hints.columns));
                kept.of_sites(&mut sites);
                has_commas |= sites.table.places_have(DecimalMark::Comma);
                let stated = sites.stated();
                drop_all(sites.table.rows);
                sites.all.par_iter_mut().for_each(|site| site.at = site.at.map(earth::to_centimetres));
                if form.name == Form::SITES.name && self.exchanges.iter().any(|own| is_whole(own, &file)) {
                    let customers = sites.all.iter().filter(|own| !own.is_source);
                    twice.push((account.file.to_owned(), HashSet::from_iter(customers.map(place))));
                }
                let stem = Path::new(file.layer.unwrap_or(account.file)).file_stem().unwrap_or_default();
                let Repeats { merged, doubtful } =
                    gathered
                        .add(sites.all, stated, &stem.to_string_lossy())
                        .map_err(|fault| ImportError::in_file(account.file, fault))?;
                if merged > 0 {
                    account.say(format!("{merged} of its sites are in an earlier file too, and count once"));
                }
                if doubtful > 0 {
                    account.warn(format!(
                        "{doubtful} of its sites have an earlier one's place, no id, and other terms, so they count as further sites"
                    ));
                }
            }
            marks.check()?;
            if let Some(first) = files.first().filter(|_| named.is_empty()) {
                return Err(ImportError::in_file(first.file.name, "there are no sites in it"));
            }
            for own @ (name, heading) in self.hints.columns.of_sites() {
                let (having, lacking): (Vec<_>, Vec<_>) = named.iter().partition(|own| own.1.contains(name));
                if !having.is_empty() {
                    unfound.remove(&own);
                    lacking.iter().for_each(|own| {
                        own.0.warn(format!("it has no {} to take for `{name}`", quote(heading)))
                    });
                }
            }
        }
        if let Some((name, heading)) = unfound.first() {
            let fault = format!("it has no {} to take for `{name}`", quote(heading));
            return Err(ImportError::in_file(self.sites[0].file.name, fault));
        }
        let has_none_left = |places: &HashSet<_>| {
            !places.is_empty()
                && gathered.all.iter().all(|own| own.is_source || !places.contains(&place(own)))
        };
        if let Some((file, _)) = twice.iter().find(|own| has_none_left(&own.1)) {
            let fault = "it is given for the sites too, so each would be an exchange; give those a layer of their own, or `source` 1";
            return Err(ImportError::in_file(file, fault));
        }
        rename_twins(&mut gathered.all, report);
        Ok((gathered.all, has_commas))
    }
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
