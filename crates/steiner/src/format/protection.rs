//! The Protection section: the sites that no single cut may part from the roots.

use super::costs::StatedGraph;
use super::line::{Line, unexpected};
use super::{Fault, MAX_VERTICES, Numbering, ParseError};
use crate::graph::Vertex;

#[derive(Default)]
pub(super) struct ProtectionSection {
    /// Where it opens.
    pub line: usize,
    /// Each with its line.
    sites: Vec<(u64, usize)>,
}

impl ProtectionSection {
    pub fn opening_at(line: usize) -> Self {
        Self { line, sites: Vec::new() }
    }

    /// Of a file that has no lines. The sites are in its own numbers.
    pub fn of(sites: impl Iterator<Item = u64>) -> Option<Self> {
        Some(Self { line: 0, sites: sites.map(|site| (site, 0)).collect() })
            .filter(|own| !own.sites.is_empty())
    }

    pub fn read(&mut self, number: usize, keyword: &[u8], line: &mut Line) -> Result<(), Fault> {
        if !keyword.eq_ignore_ascii_case(b"p") {
            return Err(unexpected("P or END", Some(keyword)));
        } else if self.sites.len() as u64 == MAX_VERTICES {
            return Err(Fault::TooLarge { what: "protected sites", limit: MAX_VERTICES });
        }
        self.sites.push((line.integer("a vertex")?, number));
        line.end()
    }

    /// The sites, sorted.
    pub fn finish(self, graph: &StatedGraph, numbering: &Numbering) -> Result<Vec<Vertex>, ParseError> {
        let (required, sites) = (&graph.terminals, graph.sites());
        let site = |&(number, line): &(u64, usize)| {
            let vertex = number.try_into().ok().and_then(|number| numbering.vertex_of(number));
            let site = vertex.filter(|vertex| sites.binary_search(vertex).is_ok());
            site.ok_or(ParseError { line, fault: Fault::ProtectsNoSite(number) })
        };
        let mut protected = self.sites.iter().map(site).collect::<Result<Vec<_>, _>>()?;
        protected.sort_unstable();
        protected.dedup();
        let is_anchor = |site: &Vertex| {
            protected.binary_search(site).is_ok() && graph.groups.binary_search(site).is_err()
        };
        let missing = match graph.roots.is_empty() && !required.iter().any(is_anchor) {
            _ if protected.is_empty() => "a P line",
            true => "a RootP line, or a protected terminal that is no group,",
            false => return Ok(protected),
        };
        Err(ParseError { line: self.line, fault: Fault::Missing(missing) })
    }
}
