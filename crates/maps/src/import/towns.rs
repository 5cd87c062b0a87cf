//! Towns and candidate routes, as sheets or layers, become an instance file.

use super::request::{Import, Imported, Unwritten};
use super::towns_served::{Built, Plans};
use crate::amounts::decimal;
use crate::earth;
use crate::error::{quote, quote_all};
use crate::join::bytes_of_cuts;
use crate::model::legend::Entry;
use crate::model::openings;
use crate::model::stated::Stated;
use crate::model::terms::Terms;
use crate::price::avoid::Areas;
use crate::read::gis::{Dataset, Purpose, Reader};
use crate::read::kinds::Setting;
use crate::read::ledger::Ledger;
use crate::read::sheet::columns::{Form, SERVE};
use crate::read::site::{Demand, FORGONE_NOTE, Site};
use crate::read::sites::Sites;
use crate::read::table::{DecimalMark, Rival, Table};
use crate::read::tags::status::{self, Cable};
use crate::towns::network::{Network, Town};
use crate::towns::{examples, lines, propose, routes};
use crate::{Budget, ImportError, limits};
use std::collections::BTreeSet;
use std::sync::Arc;
use steiner::format::Amount;

/// What a town and its proposed routes take. The figures are measured, and a test holds a peer to them.
const BYTES_PER_TOWN: usize = 900;
const BYTES_WITH_JUNCTIONS: usize = 3500;
const PRICES_PER_KM: std::ops::RangeInclusive<f64> = 1e-18..=1e9;
/// A geocoder leaves what it cannot find this near to 0,0, and the nearest land is this far from there.
const NOWHERE_KILOMETRES: [f64; 2] = [1.0, 500.0];

/// A town so far from the middle, and so many times as far as most, may have its axes swapped.
const FAR_KILOMETRES: f64 = 200.0;
const FAR_TIMES: f64 = 20.0;

/// What is said of the files in every plan.
#[derive(Default)]
struct Words {
    notes: Vec<String>,

    /// What a plan shows of a town, and the solver has no use for.
    legend: Vec<Entry>,
    protected: BTreeSet<usize>,
    terms: Terms,
    /// The exchanges that cost something to open, each with that and whether it is required.
    openings: Vec<(u32, Amount, bool)>,
    /// If earlier plans matter to any exchange: all of them, each with its town.
    exchanges: Vec<(usize, Site)>,
    stated: Stated,
}

/// What the file of towns shows of the files that refer to it.
struct Signs {
    has_commas: bool,
    /// Properties that their `from` and `to` may mean as well.
    rivals: Vec<Rival>,
    doubt_of_axes: Option<ImportError>,
}

impl Import<'_> {
    pub(crate) fn between_towns(
        &self,
        towns: &Dataset,
        ledger: &Ledger,
        budget: &Budget,
    ) -> Result<Imported<Unwritten>, ImportError> {
        let (reader, mut words) = (self.reader(ledger, budget), Words::default());
        let (towns, signs) = budget.for_now(|| self.read_towns(towns, &mut words, reader))?;
        let mut network = Network::new(towns);
        let per_town = if self.junctions { BYTES_WITH_JUNCTIONS } else { BYTES_PER_TOWN };
        budget
            .spend(network.towns.iter().map(|town| per_town + 3 * (town.id.len() + town.name.len())).sum())?;
        self.add_routes(&mut network, &signs, &mut words, reader)?;
        ledger.require_answers()?;
        let areas = Areas::read(self.avoid.as_ref(), reader, &network.region())?;
        words.notes.extend(network.avoid(&areas, budget)?);
        let has_revenues = words.notes.iter().any(|note| note == FORGONE_NOTE);
        let is_in_km = has_revenues && self.routes.is_none() && self.price_per_km.is_none();
        let warning =
            "a kilometre of cable costs 1, in the unit of the revenues; give its price with --price-per-km";
        words.notes.extend((!words.openings.is_empty()).then(|| openings::NOTE.into()));
        words.notes.extend(ledger.notes());
        let mut remarks = [vec![network.summary()], words.notes.clone()].concat();
        words.notes.extend(self.attribution.map(str::to_owned));
        let mut draft = network.draft(words.notes);
        draft.legend.extend(words.legend);
        (draft.protected, draft.terms) = (words.protected, words.terms);
        for (town, cost, is_required) in words.openings {
            let stated = decimal(&cost);
            let gate = openings::add_gate(&mut draft, town, cost, is_required);
            draft.legend.extend(stated.map(|cost| Entry::Gate(town, gate, cost)));
        }
        remarks.extend(limits::impose(&mut draft, self.limit()?, words.stated)?);
        Ok(Imported {
            remarks,
            warnings: Vec::from_iter(is_in_km.then(|| warning.into())),
            obstacle: draft.obstacle(&draft.cut_off()),
            report: None,
            file: Unwritten { draft, name: self.name.into() },
        })
    }

    fn read_towns(
        &self,
        towns: &Dataset,
        words: &mut Words,
        reader: Reader,
    ) -> Result<(Vec<Town>, Signs), ImportError> {
        let towns = Sites::read(towns, Form::TOWNS, &self.hints, reader)?;
        if towns.all.is_empty() {
            return Err(ImportError::in_file(towns.table.file, "there are no towns in it"));
        }
        towns.require_ids()?;
        let Sites { all, table, doubt_of_axes } = towns;
        refuse_nowhere(&all, &table)?;
        warn_of_far_towns(&all, &table);
        table.each(|row| match table.cell(row, SERVE) {
            serve if table.has(SERVE) && serve.text.is_empty() => Err(serve.expected("1 or 0")),
            _ => Ok(()),
        })?;
        let unwanted = all.iter().filter(|town| town.revenue.is_some() && town.demand().is_none());
        let unwanted = unwanted.map(|town| quote(&town.name)).collect::<Vec<_>>().into_iter();
        words.notes.extend(examples::list(
            "Towns whose revenue was not imported, since their `serve` was 0",
            unwanted,
        ));
        words.notes.extend(all.iter().any(|town| town.prize().is_some()).then(|| FORGONE_NOTE.into()));
        for (town, vertex) in all.iter().zip(1..) {
            let sure = town.revenue.as_ref().filter(|_| town.prize().is_none() || town.is_unwanted);
            words.legend.extend(sure.and_then(decimal).map(|sure| Entry::Revenue(vertex, sure)));
            words.legend.extend(town.premises.map(|premises| Entry::Premises(vertex, premises)));
            words.protected.extend((town.is_protected || self.protects_all).then_some(vertex as usize - 1));
            words.terms.capacities.extend(town.capacity.map(|own| (vertex as usize - 1, own)));
            words.terms.premises.extend(town.demand().map(|_| (vertex as usize - 1, town.premises())));
            words.openings.extend(town.opening().map(|cost| (vertex, cost.clone(), town.is_required)));
            words.legend.extend(town.is_required.then_some(Entry::Required(vertex)));
        }
        if all.iter().any(Site::has_a_past) {
            words.exchanges = all
                .iter()
                .enumerate()
                .filter(|own| own.1.is_source)
                .map(|(town, own)| (town, own.clone()))
                .collect();
        }

        let town = |(site, row): (Site, _)| {
            let position = site.at.ok_or_else(|| table.row_fault(row, "it has no shape"))?;
            Ok(Town { demand: site.demand(), id: site.id, name: site.name, position })
        };
        let towns = all.into_iter().zip(&table.rows).map(town).collect::<Result<_, ImportError>>()?;
        Ok((
            towns,
            Signs {
                has_commas: table.places_have(DecimalMark::Comma),
                rivals: table.rivals_of_numbers(),
                doubt_of_axes,
            },
        ))
    }

    fn add_routes(
        &self,
        network: &mut Network,
        signs: &Signs,
        words: &mut Words,
        reader: Reader,
    ) -> Result<(), ImportError> {
        let (budget, mut drawn) = (reader.budget, Vec::new());
        if let Some(given) = &self.routes {
            let mut table = Table::read(given, Form::ROUTES, Purpose::Roads, &self.hints, reader)?
                .beside_places(signs.has_commas);
            let read = routes::leave_out_unwanted(&mut table, &self.hints, &mut words.notes, budget)?;
            check_place(&table, network, signs)?;
            drawn.extend(routes::read((&table, &read), network, &mut words.notes)?);
        } else {
            let price = self.price_per_km.unwrap_or(1.0);
            if !PRICES_PER_KM.contains(&price) {
                let (least, most) = PRICES_PER_KM.into_inner();
                return Err(ImportError(format!("a kilometre's price is above 0: from {least:e} to {most}")));
            }
            propose::routes(network, self.junctions, price, budget)?;
            words.notes.insert(0, propose::caveat(self.price_per_km, network.scale));
        }
        if let Some(ImportError(doubt)) = signs.doubt_of_axes.as_ref().filter(|_| drawn.is_empty()) {
            return Err(ImportError(doubt.clone()));
        }
        let (mut built, mut plans) = (0, Plans::default());
        for existing in &self.existing {
            let mut table = Table::read(existing, Form::EXISTING, Purpose::Cables, &self.hints, reader)?;
            check_place(&table, network, signs)?;
            let is_bound = |heading: &str, _: &str| table.binds(heading);
            let setting = Setting::new(Purpose::Cables, &self.hints, table.account, &is_bound);
            let statuses = status::of_cables(
                &table.rows,
                |row| Cable {
                    fields: table.fields(row),
                    folders: row.folders(),
                    geometry: row.geometry.as_ref(),
                },
                existing.layer,
                setting,
                budget,
            )?;
            let passes = Arc::new(plans.add(existing, (&table, &statuses), &network.towns, reader)?);
            words.notes.extend(routes::leave_out_unbuilt(&mut table, statuses));
            let cables = routes::read_existing(&table, network, &mut words.notes)?.into_iter();
            drawn.extend(cables.map(|cable| lines::Drawn { passes: Some(passes.clone()), ..cable }));
            built += table.rows.len();
        }
        words
            .notes
            .extend(self.existing.first().map(|_| format!("Existing cables, which cost nothing: {built}.")));
        if !drawn.is_empty() {
            let positions = drawn.iter().map(|line| line.polyline.len()).sum();
            budget.spend(bytes_of_cuts(positions, network.towns.len()))?;
            let file = self.routes.as_ref().or(self.existing.first()).map_or("", |lines| lines.file.name);
            let notes = lines::add(network, drawn, routes::MOST_DECIMAL_PLACES);
            words.notes.extend(notes.map_err(|fault| ImportError::in_file(file, fault))?);
        }
        let built = plans.finish(&words.exchanges)?;
        words.build_on(built, network)
    }
}

impl Words {
    /// An opening is paid once. Where there are capacities, built customers stay connected and count against them.
    fn build_on(&mut self, built: Built, network: &mut Network) -> Result<(), ImportError> {
        self.openings.retain(|&(town, ..)| !built.open.contains(&(town as usize - 1)));
        let won = self.exchanges.iter().filter(|own| own.1.revenue.is_some() && built.open.contains(&own.0));
        self.legend.extend(won.map(|own| Entry::WasServed(own.0 as u32 + 1)));
        for ((town, exchange), load) in self.exchanges.iter().zip(built.loads).filter(|own| own.1 > 0) {
            if let Some(capacity) = self.terms.capacities.get_mut(town) {
                *capacity = limits::room(&exchange.name, *capacity, load)?;
                *self.stated.load.get_or_insert(0) += u64::from(load);
            }
        }
        self.stated.live = if self.terms.capacities.is_empty() { Vec::new() } else { built.live };
        for town in built.earlier.served(network) {
            let (demand, number) = (&mut network.towns[town].demand, town as u32 + 1);
            self.legend.push(Entry::WasServed(number));
            if let Some(Demand::Prize(revenue)) = demand
                && !self.terms.capacities.is_empty()
            {
                self.legend.extend(decimal(revenue).map(|revenue| Entry::Revenue(number, revenue)));
                *demand = Some(Demand::Required);
            }
        }
        Ok(())
    }
}

/// Whether it is sure where each row lies, by its line or else by its towns.
fn check_place(table: &Table, network: &Network, signs: &Signs) -> Result<(), ImportError> {
    let undrawn = || table.rows.iter().filter(|row| row.geometry.is_none());
    let ends = routes::ends(table);
    let ids = || Vec::from_iter(undrawn().flat_map(|row| ends.map(|end| table.cell(row, end).text)));
    let rival = signs.rivals.iter().find(|rival| rival.is_other_reading_of(&ids()));
    if let Some((rival, row)) = rival.zip(undrawn().next()) {
        let rival = quote(&rival.name);
        let fault = format!(
            "the towns have no property `id`, so this may mean their {rival} or their features' numbers; give them one"
        );
        return Err(table.row_fault(row, &fault));
    }
    let parts = table.rows.iter().flat_map(|row| &row.geometry).flat_map(|geometry| &geometry.parts);
    network.region().check(table.file, parts.map(Vec::as_slice))
}

/// Along roads such a site is out of reach. Between towns, cable would be laid to it.
fn refuse_nowhere(towns: &[Site], table: &Table) -> Result<(), ImportError> {
    let [near, far] = NOWHERE_KILOMETRES;
    let distances =
        || towns.iter().map(|town| town.at.map_or(f64::INFINITY, |at| earth::kilometres(at, [0.0; 2])));
    let nearest_other = || distances().filter(|&own| own > near).reduce(f64::min);
    match distances().position(|own| own <= near).filter(|_| nearest_other().is_some_and(|own| own > far)) {
        Some(row) => {
            Err(table
                .row_fault(&table.rows[row], "it lies at 0,0, in the sea; give it its place, or remove it"))
        }
        None => Ok(()),
    }
}

fn warn_of_far_towns(towns: &[Site], table: &Table) {
    let median = |mut all: Vec<f64>| {
        all.sort_unstable_by(f64::total_cmp);
        all.get(all.len() / 2).copied().unwrap_or_default()
    };
    let places = || towns.iter().filter_map(|town| town.at);
    let middle = [0, 1].map(|axis| median(places().map(|at| at[axis]).collect()));
    let most =
        FAR_KILOMETRES.max(FAR_TIMES * median(places().map(|at| earth::kilometres(middle, at)).collect()));
    let far = towns.iter().filter(|town| town.at.is_some_and(|at| earth::kilometres(middle, at) > most));
    let far = quote_all(far.map(|town| &town.name));
    if !far.is_empty() {
        table.account.warn(format!("these lie far from the others, so check their places: {far}"));
    }
}
