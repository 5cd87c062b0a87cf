//! Towns and candidate routes, as sheets or layers, become an instance file.

mod lines;
pub(crate) mod network;
pub(crate) mod propose;
mod routes;

use crate::gis::write::Layer;
use crate::gis::{Dataset, Purpose};
use crate::sites::Sites;
use crate::table::Table;
use crate::table::columns::{REVENUE, SERVE};
use crate::{Budget, Hints, ImportError};
use network::{Network, Town};

/// What proposing routes takes. The figures are measured, and a test holds a peer to them.
const BYTES_PER_TOWN: usize = 200;
const BYTES_WITH_JUNCTIONS: usize = 2900;

pub enum Routes<'a> {
    Given(Dataset<'a>),
    /// Straight lines between neighbouring towns.
    BetweenNeighbours,
    /// Those, and a junction wherever one would shorten the cable between three neighbours.
    WithJunctions,
}

impl<'a> Routes<'a> {
    pub fn new(given: Option<Dataset<'a>>, with_junctions: bool) -> Self {
        given.map_or(if with_junctions { Self::WithJunctions } else { Self::BetweenNeighbours }, Self::Given)
    }
}

pub struct Import<'a> {
    pub name: &'a str,
    pub towns: Dataset<'a>,
    pub routes: Routes<'a>,
    pub hints: Hints,
    /// Where the data is from. Every plan carries it.
    pub attribution: Option<&'a str>,
}

pub struct Imported {
    /// A SteinLib file.
    pub file: String,
    /// What was read and joined, and whether the routes were only proposed.
    pub remarks: Vec<String>,
    /// What may be a mistake in the files.
    pub warnings: Vec<String>,
    /// Why the towns cannot all be joined.
    pub obstacle: Option<String>,
    /// What was skipped, joined or out of reach, if the import was of roads.
    pub report: Option<Layer>,
}

impl Import<'_> {
    pub fn run(&self, budget: &Budget) -> Result<Imported, ImportError> {
        let given = if let Routes::Given(given) = &self.routes { Some(given) } else { None };
        let towns = Sites::read(&self.towns, "towns", given, &self.hints, budget)?;
        towns.require_ids()?;
        let Sites { all, table, remark } = towns;
        table.each(|row| match table.cell(row, SERVE) {
            serve if table.has(SERVE) && serve.text.is_empty() => Err(serve.expected("1 or 0")),
            _ if table.has(REVENUE) => Err(table.fault(1, REVENUE[0], "only sites along roads can have one")),
            _ => Ok(()),
        })?;
        let (mut unread, mut assumed) = (Vec::from_iter(remark), table.notes);
        let per_town =
            if matches!(self.routes, Routes::WithJunctions) { BYTES_WITH_JUNCTIONS } else { BYTES_PER_TOWN };
        budget.spend(per_town * all.len())?;
        let mut network = Network::new(
            all.into_iter()
                .filter_map(|site| {
                    Some(Town { id: site.id, name: site.name, position: site.at?, serve: site.serve })
                })
                .collect(),
        );
        let mut notes = if let Some(source) = given {
            let routes = Table::read(source, "routes", Purpose::Roads, &self.hints, budget)?;
            unread.extend(routes.unread(&routes::COLUMNS)?);
            assumed.extend(routes.notes.clone());
            budget.spend(crate::join::bytes_of_cuts(
                routes
                    .rows
                    .iter()
                    .flat_map(|row| &row.geometry)
                    .flat_map(|line| &line.parts)
                    .map(Vec::len)
                    .sum::<usize>(),
                network.towns.len(),
            ))?;
            routes::read(&routes, &mut network)?
        } else {
            propose::routes(&mut network, matches!(self.routes, Routes::WithJunctions), budget)?;
            vec![propose::CAVEAT.to_owned()]
        };
        notes.extend(assumed);
        let remarks = [network.summary()].into_iter().chain(notes.clone()).chain(unread).collect();
        notes.extend(self.attribution.map(str::to_owned));
        Ok(Imported {
            file: network.file(self.name, &notes),
            remarks,
            warnings: Vec::new(),
            obstacle: network.obstacle(),
            report: None,
        })
    }
}
