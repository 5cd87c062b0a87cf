//! Towns and candidate routes, as sheets or layers, become an instance file.

mod features;
mod lines;
pub(crate) mod network;
pub(crate) mod propose;
mod routes;
mod sheet;
pub(crate) mod table;
pub(crate) mod towns;

use crate::gis::write::Layer;
use crate::gis::{Dataset, Shape};
use crate::{Budget, ImportError};
use network::Network;
use table::Table;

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
    /// Where the data is from. Every plan carries it.
    pub attribution: Option<&'a str>,
}

pub struct Imported {
    /// A SteinLib file.
    pub file: String,
    /// What was read and joined, and whether the routes were only proposed.
    pub remarks: Vec<String>,
    /// Why the towns cannot all be joined.
    pub obstacle: Option<String>,
    /// What was skipped, joined or out of reach, if the import was of roads.
    pub report: Option<Layer>,
}

impl Import<'_> {
    pub fn run(&self, budget: &Budget) -> Result<Imported, ImportError> {
        let towns = Table::read(&self.towns, Shape::Point, budget)?.refuse_bad_rows()?;
        let per_town =
            if matches!(self.routes, Routes::WithJunctions) { BYTES_WITH_JUNCTIONS } else { BYTES_PER_TOWN };
        budget.spend(per_town * towns.rows.len())?;
        let mut network = Network::new(towns::read(&towns)?);
        let mut notes = if let Routes::Given(source) = &self.routes {
            let routes = Table::read(source, Shape::Line, budget)?.refuse_bad_rows()?;
            budget.spend(crate::join::bytes_of_cuts(
                routes.rows.iter().map(|row| row.line.len()).sum::<usize>(),
                network.towns.len(),
            ))?;
            routes::read(&routes, &mut network)?
        } else {
            propose::routes(&mut network, matches!(self.routes, Routes::WithJunctions), budget)?;
            vec![propose::CAVEAT.to_owned()]
        };
        let remarks = [network.summary()].into_iter().chain(notes.clone()).collect();
        notes.extend(self.attribution.map(str::to_owned));
        Ok(Imported {
            file: network.file(self.name, &notes),
            remarks,
            obstacle: network.obstacle(),
            report: None,
        })
    }
}
