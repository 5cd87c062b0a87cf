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
    /// Junctions, each with its line and the number of its trench.
    shared: Vec<(u64, usize, u32)>,
}

/// Both lists are sorted.
#[derive(Clone, Debug, Default)]
pub struct Protection {
    pub sites: Vec<Vertex>,
    /// Junctions, each with the number of a trench. One cut takes all those of a trench away.
    pub shared: Vec<(Vertex, u32)>,
}

impl ProtectionSection {
    pub fn opening_at(line: usize) -> Self {
        Self { line, ..Self::default() }
    }

    /// Of a file that has no lines. The sites are in its own numbers.
    pub fn of(sites: impl Iterator<Item = u64>, shared: impl Iterator<Item = (u64, u32)>) -> Option<Self> {
        let shared = shared.map(|(junction, trench)| (junction, 0, trench)).collect();
        Some(Self { line: 0, sites: sites.map(|site| (site, 0)).collect(), shared })
            .filter(|own| !own.sites.is_empty() || !own.shared.is_empty())
    }

    pub fn read(&mut self, number: usize, keyword: &[u8], line: &mut Line) -> Result<(), Fault> {
        if (self.sites.len() + self.shared.len()) as u64 == MAX_VERTICES {
            return Err(Fault::TooLarge { what: "protected sites", limit: MAX_VERTICES });
        } else if keyword.eq_ignore_ascii_case(b"p") {
            self.sites.push((line.integer("a vertex")?, number));
        } else if keyword.eq_ignore_ascii_case(b"s") {
            let (junction, trench) = (line.integer("a vertex")?, line.integer("a whole number")?);
            let trench = trench
                .try_into()
                .map_err(|_| Fault::TooLarge { what: "trenches", limit: u32::MAX.into() })?;
            self.shared.push((junction, number, trench));
        } else {
            return Err(unexpected("P, S or END", Some(keyword)));
        }
        line.end()
    }

    /// `count` is that of the file's vertices.
    pub fn finish(
        mut self,
        graph: &StatedGraph,
        count: u64,
        numbering: &Numbering,
    ) -> Result<Protection, ParseError> {
        let (required, sites) = (&graph.terminals, graph.sites());
        let site = |&(number, line): &(u64, usize)| {
            let vertex = number.try_into().ok().and_then(|number| numbering.vertex_of(number));
            let site = vertex.filter(|vertex| sites.binary_search(vertex).is_ok());
            site.ok_or(ParseError { line, fault: Fault::ProtectsNoSite(number) })
        };
        let mut protected = self.sites.iter().map(site).collect::<Result<Vec<_>, _>>()?;
        protected.sort_unstable();
        protected.dedup();
        self.shared.sort_unstable();
        let (mut shared, mut last) = (Vec::new(), 0);
        for &(number, line, trench) in &self.shared {
            let vertex = number.try_into().ok().and_then(|number| numbering.vertex_of(number));
            let is_taken = |own: &Vertex| {
                [&sites, &graph.groups, &graph.roots].iter().any(|all| all.binary_search(own).is_ok())
            };
            if std::mem::replace(&mut last, number) == number || number > count || vertex.iter().any(is_taken)
            {
                return Err(ParseError {
                    line,
                    fault: Fault::IsNot { vertex: number, what: "a junction of one trench" },
                });
            }
            shared.extend(vertex.map(|vertex| (vertex, trench)));
        }
        let is_anchor = |site: &Vertex| {
            protected.binary_search(site).is_ok() && graph.groups.binary_search(site).is_err()
        };
        let missing = match graph.roots.is_empty() && !required.iter().any(is_anchor) {
            _ if protected.is_empty() => "a P line",
            true => "a RootP line, or a protected terminal that is no group,",
            false => return Ok(Protection { sites: protected, shared }),
        };
        Err(ParseError { line: self.line, fault: Fault::Missing(missing) })
    }
}
