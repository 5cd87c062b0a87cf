//! A piece's edges and sites.

use crate::column::{Column, Columns, unzigzag, zigzag};
use crate::error::{Error, Result, ensure};
use crate::manifest::{MOST_COST, Manifest, Piece};

/// The bits of a site's role, above the two of its demand.
const GROUP: u64 = 4;
const PROTECTED: u64 = 8;
const HAS_ALLOWANCE: u64 = 16;
const HAS_GATE: u64 = 32;
/// The whole role of a junction in a shared trench.
const SHARED: u64 = HAS_ALLOWANCE | HAS_GATE;

const COLUMNS_OF_EDGES: usize = 6;

/// Both lists rise by their numbers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Graph {
    pub edges: Vec<Edge>,
    pub sites: Vec<Site>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    /// Among all of the file's.
    pub number: u32,
    pub ends: [u32; 2],
    pub cost: u64,
    /// 0 unless routes have a limit.
    pub length: u32,
}

/// A vertex of which anything is asked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Site {
    pub vertex: u32,
    pub demand: Option<Demand>,
    pub is_group: bool,
    pub is_protected: bool,
    /// Its own limit.
    pub allowance: Option<u32>,
    /// Of a candidate exchange: itself if it is that gate, and otherwise it is a yard of it. Neither has a limit of its own.
    pub gate: Option<u32>,
    /// The number of a shared trench. Nothing else is asked of such a junction.
    pub trench: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Demand {
    Required,
    Prize(u64),
    Root,
}

/// Along a road an edge begins where the last ended, and leads to a new vertex. Those guesses are written as 0.
#[derive(Default)]
struct Trail {
    last: [u32; 2],
    highest: u32,
}

impl Trail {
    fn guesses(&self) -> [u32; 2] {
        [self.last[1], self.highest.wrapping_add(1)]
    }

    fn pass(&mut self, ends: [u32; 2]) {
        *self = Self { last: ends, highest: self.highest.max(ends[0]).max(ends[1]) };
    }
}

impl Graph {
    pub(crate) fn pack(&self, has_lengths: bool) -> Result<Vec<u8>> {
        let [mut froms, mut tos, mut costs, mut lengths, mut roles, mut prizes, mut allowances] =
            <[Column; 7]>::default();
        let mut trail = Trail::default();
        for &Edge { ends, cost, length, .. } in &self.edges {
            for (end, column) in [&mut froms, &mut tos].into_iter().enumerate() {
                let step = i64::from(ends[end]) - i64::from(trail.last[end]);
                column.push(if ends[end] == trail.guesses()[end] { 0 } else { 1 + zigzag(step) });
            }
            trail.pass(ends);
            costs.push(cost);
            if has_lengths {
                lengths.push(length.into());
            }
        }
        for site in &self.sites {
            let demand = match site.demand {
                None => 0,
                Some(Demand::Required) => 1,
                Some(Demand::Prize(prize)) => {
                    prizes.push(prize);
                    2
                }
                Some(Demand::Root) => 3,
            };
            let bits = [
                (site.is_group, GROUP),
                (site.is_protected, PROTECTED),
                (site.allowance.is_some(), HAS_ALLOWANCE),
                (site.gate.is_some(), HAS_GATE),
                (site.trench.is_some(), SHARED),
            ];
            roles.push(bits.into_iter().filter(|bit| bit.0).fold(demand, |role, bit| role | bit.1));
            site.allowance
                .or(site.gate)
                .or(site.trench)
                .into_iter()
                .for_each(|own| allowances.push(own.into()));
        }
        let numbers = Column::runs(self.edges.iter().map(|edge| edge.number));
        let vertices = Column::runs(self.sites.iter().map(|site| site.vertex));
        let of_sites = vertices.into_iter().chain([roles, prizes, allowances]);
        Column::pack(numbers.into_iter().chain([froms, tos, costs, lengths]).chain(of_sites))
    }

    pub(crate) fn unpack(block: &[u8], piece: &Piece, manifest: &Manifest) -> Result<Self> {
        let (mut columns, count, facts) = (Columns::of(block)?, piece.edges as usize, &manifest.facts);
        let numbers = columns.runs(count, manifest.total(|piece| piece.edges))?;
        let (steps, costs) = ([columns.exactly(count)?, columns.exactly(count)?], columns.exactly(count)?);
        let lengths = columns.exactly(if facts.limit.is_some() { count } else { 0 })?;
        ensure(numbers.len() == count && costs.iter().all(|&cost| cost <= MOST_COST))?;
        let (mut edges, mut trail) = (Vec::with_capacity(count), Trail::default());
        for (place, (number, cost)) in numbers.into_iter().zip(costs).enumerate() {
            let ends = [0, 1].map(|end| match steps[end][place] {
                0 => trail.guesses()[end].into(),
                step => i64::from(trail.last[end]).wrapping_add(unzigzag(step - 1)),
            });
            ensure(ends.iter().all(|end| (0..facts.vertices.into()).contains(end)))?;
            trail.pass(ends.map(|end| end as u32));
            let length = short(lengths.get(place).copied().unwrap_or(0))?;
            edges.push(Edge { number, ends: trail.last, cost, length });
        }
        Ok(Self { edges, sites: Self::sites(columns, piece, manifest)? })
    }

    pub(crate) fn unpack_sites(block: &[u8], piece: &Piece, manifest: &Manifest) -> Result<Vec<Site>> {
        let mut columns = Columns::of(block)?;
        columns.skip(COLUMNS_OF_EDGES).and_then(|()| Self::sites(columns, piece, manifest))
    }

    fn sites(mut columns: Columns, piece: &Piece, Manifest { facts, .. }: &Manifest) -> Result<Vec<Site>> {
        let count = piece.sites as usize;
        let (vertices, roles) = (columns.runs(count, facts.vertices.into())?, columns.exactly(count)?);
        let mut prizes = columns.exactly(piece.prizes as usize)?.into_iter();
        let mut allowances = columns.at_most(count)?.into_iter();
        ensure(vertices.len() == count && columns.unread.is_empty())?;
        let site = |(vertex, role): (u32, u64)| {
            ensure(role <= SHARED)?;
            let demand = match role % GROUP {
                0 => None,
                1 => Some(Demand::Required),
                2 => {
                    Some(Demand::Prize(prizes.next().filter(|&own| own <= MOST_COST).ok_or(Error::Damaged)?))
                }
                _ => Some(Demand::Root),
            };
            let number =
                (role >= HAS_ALLOWANCE).then(|| short(allowances.next().unwrap_or(u64::MAX))).transpose()?;
            let [allowance, gate, trench] =
                [HAS_ALLOWANCE, HAS_GATE, SHARED].map(|bits| number.filter(|_| role & SHARED == bits));
            let (is_group, is_protected) = (role & GROUP > 0, role & PROTECTED > 0);
            Ok(Site { vertex, demand, is_group, is_protected, allowance, gate, trench })
        };
        vertices.into_iter().zip(roles).map(site).collect()
    }
}

fn short(number: u64) -> Result<u32> {
    number.try_into().or(Err(Error::Damaged))
}
