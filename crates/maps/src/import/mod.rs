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
    /// The most memory that [`run`](Self::run) takes. The factors are measured, and a test holds a peer to them.
    pub fn most_bytes(&self) -> u64 {
        let of = |Source { bytes, .. }: Source, per_row: u64| {
            let count = |marks: &[u8]| bytes.iter().filter(|byte| marks.contains(byte)).count() as u64;
            let rows = count(b"{").max(count(b"\n")).max(count(b"\r"));
            // Each position of a line is indexed and may be cut, and a few cuts are allowed beyond those.
            let lines = 500 * count(b"[") + (30 << 20).min(100 * count(b"[").pow(2));
            6 * bytes.len() as u64 + 64 * count(b",;\t") + per_row * rows + lines
        };
        match self.routes {
            Routes::Given(routes) => of(self.towns, 500) + of(routes, 500),
            Routes::BetweenNeighbours => of(self.towns, 700),
            Routes::WithJunctions => of(self.towns, 3400),
        }
    }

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
