//! A road network and the sites beside it become an instance file.

use super::kept::Kept;
use super::request::{Import, Imported, Unwritten};
use super::{customers, existing};
use crate::budget::Stage;
use crate::model::legend::Entry;
use crate::model::stated::Stated;
use crate::model::survey::{Drafted, Survey};
use crate::price::avoid::Areas;
use crate::price::barriers::Barriers;
use crate::price::ground::Ground;
use crate::price::tariffs::Tariffs;
use crate::read::gis::{Dataset, Format, Purpose, Region, Tiles};
use crate::read::ledger::Ledger;
use crate::read::report::{Report, report_layer};
use crate::read::sheet::columns::Form;
use crate::read::table::Table;
use crate::read::{kinds, tags};

use crate::roads::streets::Streets;
use crate::roads::ways;
use crate::{Budget, ImportError, limits};
use rayon::prelude::*;

const OSM_CREDIT: &str = "© OpenStreetMap contributors, ODbL.";

impl Import<'_> {
    pub(crate) fn along_roads(
        &self,
        ledger: &Ledger,
        budget: &Budget,
    ) -> Result<Imported<Unwritten>, ImportError> {
        self.rules.check()?;
        let (reader, mut report) = (self.reader(ledger, budget), Report::default());
        let is_osm = |dataset: &Dataset| Format::of(dataset.file.bytes) == Some(Format::Osm);
        let credit = self.roads.iter().chain(&self.sites).any(is_osm).then_some(OSM_CREDIT);
        let mut kept = Kept::new(&self.keep, &self.hints);
        budget.tell(Stage::Sites, 0, 1);
        let (mut sites, has_commas) = self.read_sites(reader, &mut kept, &mut report)?;
        let read_tariffs = |dataset| {
            let table = Table::read(dataset, Form::TARIFFS, Purpose::Roads, &self.hints, reader)?;
            Tariffs::read(table.beside_places(has_commas), budget)
        };
        let tariffs = self.tariffs.as_ref().map_or(Ok(Tariffs::flat()), read_tariffs)?;

        sites.iter_mut().take_while(|_| self.protects_all).for_each(|site| site.is_protected = true);
        let region = Region::of(sites.par_iter().filter_map(|site| site.at));
        let areas = Areas::read(self.avoid.as_ref(), reader, &region)?;
        budget.tell(Stage::Roads, 0, 1);
        let mut ways = ways::Ways::default();
        let (mut private, findings) = (Vec::new(), report.findings.len());
        for roads in Tiles::of(&self.roads, budget)?.iter() {
            let first = ways.ways.len();
            ways.add_roads(&roads, reader, &self.hints, &tariffs, &areas, &mut report)?;
            private.extend((!is_osm(&roads)).then_some(first..ways.ways.len()));
        }
        ways.settle_roads(&mut report);
        if ways.lines.is_empty() {
            return Err(report.no_roads(&self.roads[0], findings));
        }
        let first_cable = ways.ways.len();
        let cables = self.existing.iter().map(|file| existing::read(file, reader, &region));
        let (mut cables, earlier): (Vec<_>, Vec<_>) = cables.collect::<Result<_, _>>()?;
        let statuses = self.existing.iter().zip(&mut cables).map(|(file, cables)| {
            budget.for_now(|| existing::statuses(file, cables, &ways, &self.hints, &tariffs, reader))
        });
        let mut statuses = statuses.collect::<Result<Vec<_>, _>>()?;
        let live = customers::mark(&mut sites, &cables, &statuses, earlier, self.rules.reach)?;
        existing::require_owners(&self.existing, &cables, &statuses, &tariffs)?;
        let assumed = existing::prefer_layers(&mut cables, &mut statuses)?;
        for ((existing, cables), statuses) in self.existing.iter().zip(cables).zip(statuses) {
            let added = ways.add_existing(cables, statuses, &tariffs, &mut report);
            added.map_err(|fault| ImportError::in_file(existing.file.name, fault))?;
        }
        private.push(first_cable..ways.ways.len());
        private.into_iter().for_each(|own| kept.of_lines(&mut ways.ways[own], &tariffs));
        kept.check()?;
        let mut barriers = std::mem::take(&mut ways.barriers);
        for roads in self.roads.iter().filter(|own| is_osm(own)) {
            barriers.extend(reader.read_all(roads, Purpose::Barriers)?);
        }
        if let Some(dataset) = &self.barriers {
            let mut given = reader.read_near(dataset, Purpose::Barriers, &region)?;
            tags::name_classes(
                given.iter_mut().map(|(_, own)| own),
                &self.hints.columns,
                reader.account(dataset.file),
            );
            barriers.extend(tags::read_all(given, dataset.file.name, budget)?);
        }
        let barriers = Barriers::of(barriers, std::mem::take(&mut ways.closed));
        let doubts = tariffs.report_unused(&barriers.all, &mut report).map_err(|fault| {
            ImportError::in_file(self.tariffs.as_ref().map_or("", |sheet| sheet.file.name), fault)
        })?;
        if let Some(sheet) = &self.tariffs {
            let rows = tariffs.questions(&barriers.all, &self.hints.as_written);
            kinds::of_tariffs(sheet.file.name, rows)
                .into_iter()
                .for_each(|own| reader.account(sheet.file).ask(own));
        }
        ledger.require_answers()?;
        budget.tell(Stage::Joining, 0, 1);
        let streets = Streets::join(ways, budget, &mut report)?;
        let ground = Ground::new(areas, barriers, tariffs);
        let credits = self.attribution.into_iter().chain(credit).map(str::to_owned);
        let survey = Survey {
            streets,
            sites,
            ground,
            rules: self.rules,
            report,
            notes: credits.chain(ledger.notes()).chain(assumed).collect(),
            is_variant: false,
        };
        let Drafted { mut draft, mut remarks, warnings } = survey.draft(budget)?;
        budget.tell(Stage::Rules, 0, 1);
        let stated = Stated { protects_all: self.protects_all, live, ..Stated::default() };
        remarks.extend(limits::impose(&mut draft, self.limit()?, stated)?);

        let warnings = [doubts, warnings].concat();
        let findings = draft
            .legend
            .iter()
            .filter_map(|entry| if let Entry::Finding(found) = entry { Some(&**found) } else { None });
        let report = Some(report_layer(findings));
        Ok(Imported {
            file: Unwritten { draft, name: self.name.into() },
            remarks,
            warnings,
            obstacle: None,
            report,
        })
    }
}
