//! Towns and candidate routes, as CSV or GeoJSON, become an instance file.

mod features;
mod lines;
pub(crate) mod network;
pub(crate) mod propose;
mod routes;
mod sheet;
mod table;
mod towns;

pub use table::ImportError;

use network::Network;
use table::Table;

/// An input file. Its format is told from its content, and its name is for error messages.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub name: &'a str,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy)]
pub enum Routes<'a> {
    Given(Source<'a>),
    /// Straight lines between neighbouring towns.
    BetweenNeighbours,
    /// Those, and a junction wherever one would shorten the cable between three neighbours.
    WithJunctions,
}

impl<'a> Routes<'a> {
    pub fn new(given: Option<Source<'a>>, with_junctions: bool) -> Self {
        given.map_or(if with_junctions { Self::WithJunctions } else { Self::BetweenNeighbours }, Self::Given)
    }
}

pub struct Import<'a> {
    pub name: &'a str,
    pub towns: Source<'a>,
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
}

impl Import<'_> {
    pub fn run(&self) -> Result<Imported, ImportError> {
        let mut network = Network::new(towns::read(&Table::read(self.towns, features::Shape::Point)?)?);
        let mut notes = if let Routes::Given(source) = self.routes {
            routes::read(&Table::read(source, features::Shape::Line)?, &mut network)?
        } else {
            propose::routes(&mut network, matches!(self.routes, Routes::WithJunctions));
            vec![propose::CAVEAT.to_owned()]
        };
        let remarks = [network.summary()].into_iter().chain(notes.clone()).collect();
        notes.extend(self.attribution.map(str::to_owned));
        Ok(Imported { file: network.file(self.name, &notes), remarks, obstacle: network.obstacle() })
    }
}
