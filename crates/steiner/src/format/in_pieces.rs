//! Reads a file that is in [pieces], on all threads. It touches neither the places nor the legend.

use super::costs::{Count, StatedEdges, StatedGraph, StatedPrize};
use super::decimal::{Decimal, MAX_PLACES};
use super::exchanges::ExchangesSection;
use super::protection::ProtectionSection;
use super::routes::RoutesSection;
use super::stp::MAX_NAME_LETTERS;
use super::{Fault, File, MAX_EDGES, MAX_VERTICES, ParseError, Scale};
use crate::graph::{Edge, Vertex};
use crate::lists::mapped;
use crate::share::lock;
use pieces::{Demand, Error, Site};
use rayon::prelude::*;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// What no edge's end can be.
const UNREAD: Vertex = Vertex::MAX;

struct Listed {
    edges: Vec<Edge>,
    /// Empty unless routes have a limit.
    lengths: Vec<u32>,
    /// Their vertices rise.
    sites: Vec<Site>,
}

impl From<Error> for ParseError {
    fn from(error: Error) -> Self {
        Self { line: 0, fault: Fault::Pieces(error) }
    }
}

fn refuse<T>(fault: Fault) -> Result<T, ParseError> {
    Err(ParseError { line: 0, fault })
}

pub(super) fn parse(bytes: &[u8], count: Count) -> Result<File, ParseError> {
    let file = pieces::File::open(bytes)?;
    let (facts, edges) = (&file.manifest.facts, file.manifest.total(|piece| piece.edges));
    let counts = [
        ("vertices", facts.vertices.into(), MAX_VERTICES),
        ("edges", edges, MAX_EDGES),
        ("decimals", facts.decimals.into(), MAX_PLACES.into()),
    ];
    if let Some((what, _, limit)) = counts.into_iter().find(|&(_, count, limit)| count > limit) {
        return refuse(Fault::TooLarge { what, limit });
    }
    if bytes.len() < file.graph_bytes() {
        return Err(Error::Truncated.into());
    }
    let own = problem(facts, read(&file, edges as usize)?, count)?;
    let letters = facts.name.chars().filter(|letter| !letter.is_control()).take(MAX_NAME_LETTERS);
    let name = Some(String::from_iter(letters)).filter(|name| !name.is_empty());
    Ok(File { name, cut: file.ensure_whole().err().map(Into::into), ..own })
}

fn read(file: &pieces::File, count: usize) -> Result<Listed, Error> {
    let unread = Edge { ends: [UNREAD; 2], cost: 0 };
    let mut edges = Vec::from_par_iter(rayon::iter::repeat_n(unread, count));
    let lengths = mapped(true, file.manifest.facts.limit.map_or(0, |_| count), |_| AtomicU32::new(0));
    let sites = Mutex::new(Vec::with_capacity(file.manifest.total(|piece| piece.sites) as usize));
    pieces::gather::<_, Error>(&mut edges, file.pieces(), |piece| {
        let own = file.graph(piece)?;
        lock(&sites).extend(own.sites);
        if file.manifest.facts.limit.is_some() {
            own.edges.iter().for_each(|edge| lengths[edge.number as usize].store(edge.length, Relaxed));
        }
        Ok(own.edges.iter().map(|edge| (edge.number, Edge { ends: edge.ends, cost: edge.cost })).collect())
    })?;
    let lengths = lengths.into_iter().map(AtomicU32::into_inner).collect();
    let mut sites = std::mem::take(&mut *lock(&sites));
    sites.par_sort_unstable_by_key(|site| site.vertex);
    // There are as many as places for them, so none was given twice.
    let is_whole = edges.par_iter().all(|edge| edge.ends[0] != UNREAD);
    match is_whole && sites.is_sorted_by(|one, next| one.vertex < next.vertex) {
        true => Ok(Listed { edges, lengths, sites }),
        false => Err(Error::Damaged),
    }
}

fn problem(
    facts: &pieces::Facts,
    Listed { edges, lengths, sites }: Listed,
    count: Count,
) -> Result<File, ParseError> {
    let those =
        |is_one: fn(&Site) -> bool| sites.iter().filter(move |site| is_one(site)).map(|site| site.vertex);
    let groups = Vec::from_iter(those(|site| site.is_group));
    let mut is_group = vec![false; facts.vertices as usize];
    groups.iter().for_each(|&group| is_group[group as usize] = true);
    let joins_groups =
        |&Edge { ends: [a, b], .. }: &Edge| is_group[a as usize] && is_group[b as usize] && a != b;
    if those(|site| site.is_group && site.demand == Some(Demand::Root)).next().is_some() {
        return refuse(Fault::RootIsGroup);
    } else if edges.par_iter().any(joins_groups) {
        return refuse(Fault::EdgeBetweenGroups);
    }
    drop(is_group);
    let prize = |site: &Site| match site.demand {
        Some(Demand::Prize(units)) => Some(StatedPrize {
            line: 0,
            site: site.vertex,
            prize: Decimal::short(units, facts.decimals as i32),
        }),
        _ => None,
    };
    let stated = StatedGraph {
        vertices: facts.vertices as usize,
        edges: StatedEdges::Units(edges, Scale { places: facts.decimals }),
        terminals: those(|site| site.demand == Some(Demand::Required)).collect(),
        roots: those(|site| site.demand == Some(Demand::Root)).collect(),
        prizes: sites.iter().filter_map(prize).collect(),
        groups,
        has_routes: false,
    };
    let number = |vertex: Vertex| u64::from(vertex) + 1;
    let allowances = sites.iter().filter_map(|site| Some((number(site.vertex), site.allowance?)));
    let routes = facts.limit.map(|limit| RoutesSection::of(limit, lengths, allowances));
    let shared = sites.iter().filter_map(|site| Some((number(site.vertex), site.trench?)));
    let protection = ProtectionSection::of(those(|site| site.is_protected).map(number), shared);
    let exchanges = ExchangesSection::of(sites.iter().filter_map(|site| Some([site.vertex, site.gate?])));
    drop(sites);
    File::of(stated, routes, protection, exchanges, count)
}

/// Some edges and sites of such a file, numbered afresh, with no model. Both rise.
pub(crate) fn excerpt(facts: &pieces::Facts, mut graph: pieces::Graph) -> Result<File, ParseError> {
    // It may have a gate without its edge.
    graph.sites.iter_mut().for_each(|site| site.gate = None);
    let edges = graph.edges.iter().map(|edge| Edge { ends: edge.ends, cost: edge.cost }).collect();
    let lengths = graph.edges.iter().map(|edge| edge.length).collect();
    problem(facts, Listed { edges, lengths, sites: graph.sites }, &|own| own.without_a_model())
}

/// Sorted by vertex.
pub(crate) fn coordinates(file: &pieces::File) -> Result<Vec<pieces::Place>, ParseError> {
    let all = (0..file.pieces()).into_par_iter().map(|piece| file.places(piece));
    let mut all = all.collect::<Result<Vec<_>, _>>()?.concat();
    all.par_sort_by_key(|place| place.0);
    Ok(all)
}
