//! The Routes section: how long each edge is, and how much cable may lie between a site and its root.

use super::costs::StatedGraph;
use super::line::{Line, unexpected};
use super::{Fault, MAX_EDGES, Numbering, ParseError};
use crate::graph::Vertex;

/// Lengths and limits are whole numbers, in one unit.
#[derive(Clone, Debug)]
pub struct Routes {
    pub limit: u32,
    /// Of each edge, in the file's order.
    pub lengths: Vec<u32>,
    /// The sites that have a limit of their own, sorted.
    pub allowances: Vec<(Vertex, u32)>,
}

impl Routes {
    pub fn limit_of(&self, site: Vertex) -> u32 {
        let found = self.allowances.binary_search_by_key(&site, |&(vertex, _)| vertex);
        found.map_or(self.limit, |index| self.allowances[index].1)
    }
}

#[derive(Default)]
pub(super) struct RoutesSection {
    /// Where it opens.
    pub line: usize,
    limit: Option<u32>,
    lengths: Vec<u32>,
    /// A vertex, its line and its limit.
    allowances: Vec<(u64, usize, u32)>,
}

fn length(line: &mut Line) -> Result<u32, Fault> {
    let too_long = |_| Fault::TooLarge { what: "units of length", limit: u32::MAX.into() };
    line.integer("a whole length")?.try_into().map_err(too_long)
}

impl RoutesSection {
    pub fn opening_at(line: usize) -> Self {
        Self { line, ..Self::default() }
    }

    /// Of a file that has no lines. The sites are in its own numbers.
    pub fn of(limit: u32, lengths: Vec<u32>, allowances: impl Iterator<Item = (u64, u32)>) -> Self {
        let allowances = allowances.map(|(site, own)| (site, 0, own)).collect();
        Self { line: 0, limit: Some(limit), lengths, allowances }
    }

    pub fn read(&mut self, number: usize, keyword: &[u8], line: &mut Line) -> Result<(), Fault> {
        match keyword {
            b"L" | b"l" if self.lengths.len() as u64 == MAX_EDGES => {
                return Err(Fault::TooLarge { what: "lengths", limit: MAX_EDGES });
            }
            b"L" | b"l" => self.lengths.push(length(line)?),
            b"A" | b"a" => self.allowances.push((line.integer("a vertex")?, number, length(line)?)),
            _ if !keyword.eq_ignore_ascii_case(b"limit") => {
                return Err(unexpected("Limit, L, A or END", Some(keyword)));
            }
            _ if self.limit.replace(length(line)?).is_some() => {
                return Err(Fault::Repeated("the Limit line"));
            }
            _ => {}
        }
        line.end()
    }

    /// Only a site has a limit, so one for another vertex changes nothing. An import gives those the highest.
    pub fn note(&self, graph: &StatedGraph, numbering: &Numbering) -> Option<String> {
        let mut stated = self.allowances.iter().filter(|own| own.2 != u32::MAX && own.1 > 0).peekable();
        stated.peek()?;
        let sites = graph.sites();
        let is_idle = |own: &&(u64, usize, u32)| {
            let vertex = own.0.try_into().ok().and_then(|number| numbering.vertex_of(number));
            vertex.is_none_or(|vertex| sites.binary_search(&vertex).is_err())
        };
        let idle = Vec::from_iter(stated.filter(is_idle));
        let (line, count) = (idle.first()?.1, idle.len());
        Some(format!(
            "Limits that hold for nothing, since their vertex is no site, from line {line} on: {count}."
        ))
    }

    pub fn finish(
        mut self,
        (vertices, edges): (u64, usize),
        has_root: bool,
        numbering: &Numbering,
    ) -> Result<Routes, ParseError> {
        let at_opening = |fault| ParseError { line: self.line, fault };
        let limit = self.limit.ok_or_else(|| at_opening(Fault::Missing("the Limit line")))?;
        if !has_root {
            return Err(at_opening(Fault::Missing("a RootP line, from which routes are measured,")));
        }
        if self.lengths.len() != edges {
            return Err(at_opening(Fault::WrongLengths { edges, lengths: self.lengths.len() }));
        }
        self.allowances.sort_unstable();
        if let Some(pair) = self.allowances.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(ParseError { line: pair[1].1, fault: Fault::Repeated("this vertex's limit") });
        }
        if let Some(&(vertex, line, _)) = self.allowances.iter().find(|own| !(1..=vertices).contains(&own.0))
        {
            return Err(ParseError { line, fault: Fault::OutOfRange { vertex, vertices } });
        }
        let own = |&(vertex, _, limit): &(u64, _, u32)| Some((numbering.vertex_of(vertex as u32)?, limit));
        Ok(Routes {
            limit,
            allowances: self.allowances.iter().filter_map(own).collect(),
            lengths: self.lengths,
        })
    }
}
