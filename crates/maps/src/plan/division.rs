//! Divides a file in pieces into *districts* that can be drawn apart, without ever holding its graph.
//!
//! A district has whole trees of a plan, with all that free edges join to them, since routes may be moved onto those.
//! It is numbered for the piece that has its exchanges.

use crate::earth::{Position, STEPS_PER_DEGREE};
use crate::hashing::HashMap;
use pieces::{Demand, Edge, File};
use rayon::prelude::*;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use steiner::format::Scale;

const NONE: u32 = u32::MAX;
/// The district of a vertex that no site is joined to.
pub const NOWHERE: u16 = u16::MAX;

/// An answer's edges.
#[derive(Clone, Copy)]
pub enum Edges<'a> {
    Listed(&'a [api::Edge]),
    /// By their places in the file, from 0.
    Numbered(&'a [u32]),
}

pub struct Division {
    /// Of each vertex.
    pub districts: Vec<u16>,
    /// For each piece, the districts that have anything in it, in order.
    pub readers: Vec<Vec<u16>>,
    /// The answer's edges, in order.
    pub laid: Vec<u32>,
    pub places: Places,
}

/// Of all vertices, since a road may end far from its own piece.
pub struct Places {
    /// Two numbers of 32 bits, or else 0.
    steps: Vec<AtomicU64>,
    others: HashMap<u32, Position>,
}

fn filled<T: Send>(count: usize, item: impl Fn(usize) -> T + Sync + Send) -> Vec<T> {
    (0..count).into_par_iter().map(item).collect()
}

fn all_pieces(file: &File) -> impl IndexedParallelIterator<Item = usize> {
    (0..file.pieces()).into_par_iter().with_max_len(1)
}

impl Division {
    /// `None` unless the file has exchanges and no rings, and these are edges of it that dig along some road.
    pub fn of(file: &File, answer: Edges, has_fees: bool) -> Option<Self> {
        let count = file.manifest.facts.vertices as usize;
        let is_group = filled(count, |_| AtomicBool::new(false));
        let sites = all_pieces(file).map(|piece| {
            let sites = file.sites(piece).ok()?;
            sites.iter().for_each(|site| is_group[site.vertex as usize].store(site.is_group, Relaxed));
            let own = |site: &pieces::Site| {
                (!site.is_protected).then_some((site.vertex, site.demand == Some(Demand::Root)))
            };
            sites.iter().map(own).collect::<Option<Vec<_>>>()
        });
        let sites = sites.collect::<Option<Vec<_>>>().filter(|all| all.len() < NOWHERE.into())?;
        sites.iter().flatten().find(|(_, is_root)| *is_root)?;

        let (lookup, sets) =
            (Finder::of(answer, file)?, Sets(filled(count, |own| AtomicU32::new(own as u32))));
        let leaves_a_site = |edge: &Edge| is_group[edge.ends[0] as usize].load(Relaxed);
        all_pieces(file).try_for_each(|piece| {
            let edges = file.graph(piece).ok()?.edges;
            // Only the legend says which of a site's edges cost no more than its fee.
            let joins =
                |edge: &&Edge| lookup.offer(edge) || edge.cost == 0 || has_fees && leaves_a_site(edge);
            edges.iter().filter(joins).for_each(|edge| sets.join(edge.ends));
            Some(())
        })?;
        let laid = lookup.into_edges()?;

        // An exchange ranks before any other site.
        let ranks = filled(count, |_| AtomicU32::new(NONE));
        sites.into_par_iter().enumerate().for_each(|(piece, sites)| {
            for (site, is_root) in sites {
                ranks[sets.find(site) as usize].fetch_min(u32::from(!is_root) << 16 | piece as u32, Relaxed);
            }
        });
        let districts = filled(count, |vertex| ranks[sets.find(vertex as u32) as usize].load(Relaxed) as u16);
        drop((ranks, sets));

        let (places, mut readers) = Places::of(file, &districts)?;
        let digs = readers.par_iter_mut().enumerate().with_max_len(1).map(|(piece, readers)| {
            let pieces::Graph { edges, sites } = file.graph(piece).ok()?;
            let vertices =
                edges.iter().flat_map(|edge| edge.ends).chain(sites.iter().map(|site| site.vertex));
            add_readers(readers, vertices.map(|vertex| districts[vertex as usize]).chain([piece as u16]));
            let digs = |edge: &&Edge| {
                edge.cost > 0 && !leaves_a_site(edge) && places.at(edge.ends[0]) != places.at(edge.ends[1])
            };
            Some(edges.iter().filter(digs).any(|edge| laid.binary_search(&edge.number).is_ok()))
        });
        digs.collect::<Option<Vec<_>>>()?.contains(&true).then_some(Self { districts, readers, laid, places })
    }
}

fn add_readers(readers: &mut Vec<u16>, more: impl Iterator<Item = u16>) {
    for district in more.filter(|&own| own != NOWHERE) {
        if let Err(place) = readers.binary_search(&district) {
            readers.insert(place, district);
        }
    }
}

impl Places {
    /// Also returns the districts of each piece's vertices.
    fn of(file: &File, districts: &[u16]) -> Option<(Self, Vec<Vec<u16>>)> {
        let (steps, others) =
            (filled(districts.len(), |_| AtomicU64::new(0)), Mutex::new(HashMap::default()));
        let readers = all_pieces(file).map(|piece| {
            let (places, mut readers) = (file.places(piece).ok()?, Vec::new());
            add_readers(&mut readers, places.iter().map(|place| districts[place.0 as usize]));
            for (vertex, at) in places {
                let [x, y] = at.map(|degrees| u64::from((degrees * STEPS_PER_DEGREE).round() as i32 as u32));
                match Self::position(x << 32 | y)
                    .is_some_and(|own| own.map(f64::to_bits) == at.map(f64::to_bits))
                {
                    true => steps[vertex as usize].store(x << 32 | y, Relaxed),
                    false => _ = others.lock().ok()?.insert(vertex, at),
                }
            }
            Some(readers)
        });
        let readers = readers.collect::<Option<_>>()?;
        Some((Self { steps, others: others.into_inner().ok()? }, readers))
    }

    fn position(steps: u64) -> Option<Position> {
        (steps != 0).then(|| [steps >> 32, steps].map(|own| f64::from(own as i32) / STEPS_PER_DEGREE))
    }

    pub fn at(&self, vertex: u32) -> Option<Position> {
        Self::position(self.steps[vertex as usize].load(Relaxed))
            .or_else(|| self.others.get(&vertex).copied())
    }
}

/// Finds the answer's edges among the file's, as those go by.
enum Finder<'a> {
    Listed(Lookup<'a>),
    /// With whether each edge is among them.
    Numbered(&'a [u32], Vec<bool>),
}

impl<'a> Finder<'a> {
    fn of(answer: Edges<'a>, file: &File) -> Option<Self> {
        Some(match answer {
            Edges::Listed(edges) => Self::Listed(Lookup::of(edges, file)),
            Edges::Numbered(edges) => {
                let mut are_laid = vec![false; file.manifest.total(|piece| piece.edges) as usize];
                let is_new = |&edge: &u32| {
                    are_laid.get_mut(edge as usize).is_some_and(|own| !std::mem::replace(own, true))
                };
                edges.iter().all(is_new).then_some(Self::Numbered(edges, are_laid))?
            }
        })
    }

    /// Whether the answer has one like it.
    fn offer(&self, edge: &Edge) -> bool {
        match self {
            Self::Listed(lookup) => lookup.offer(edge),
            Self::Numbered(_, are_laid) => are_laid[edge.number as usize],
        }
    }

    /// In order. `None` if one is missing, as the second of two that are alike is.
    fn into_edges(self) -> Option<Vec<u32>> {
        let mut edges = match self {
            Self::Listed(Lookup { found, .. }) => {
                filled(found.len(), |place| found[place].load(Relaxed) as u32)
            }
            Self::Numbered(edges, _) => edges.into(),
        };
        edges.par_sort_unstable();
        (edges.last() != Some(&NONE)).then_some(edges)
    }
}

struct Lookup<'a> {
    answer: &'a [api::Edge],
    scale: Scale,
    /// Linked lists, by the sum of an edge's ends. Neighbours' sums are near, so they share the cache.
    firsts: Vec<AtomicU32>,
    nexts: Vec<u32>,
    /// For each of the answer's, the length and the number of the first and shortest that fits.
    found: Vec<AtomicU64>,
}

impl<'a> Lookup<'a> {
    fn of(answer: &'a [api::Edge], file: &File) -> Self {
        let firsts = filled(answer.len() + 1, |_| AtomicU32::new(NONE));
        let nexts = filled(answer.len(), |place| {
            let (from, to, _) = answer[place];
            firsts[(from as usize + to as usize) % firsts.len()].swap(place as u32, Relaxed)
        });
        let scale = Scale { places: file.manifest.facts.decimals };
        Self { answer, scale, firsts, nexts, found: filled(answer.len(), |_| AtomicU64::new(u64::MAX)) }
    }

    fn offer(&self, edge: &Edge) -> bool {
        let [a, b] = edge.ends.map(|end| end + 1);
        let some = |place: u32| (place != NONE).then_some(place as usize);
        let first = some(self.firsts[(a as usize + b as usize) % self.firsts.len()].load(Relaxed));
        let fits = |&place: &usize| {
            let (from, to, ref cost) = self.answer[place];
            [[a, b], [b, a]].contains(&[from, to]) && self.scale.parse(cost.as_str()) == Some(edge.cost)
        };
        let found = std::iter::successors(first, |&place| some(self.nexts[place])).find(fits);
        let rank = u64::from(edge.length) << 32 | u64::from(edge.number);
        found.map(|place| self.found[place].fetch_min(rank, Relaxed)).is_some()
    }
}

/// Disjoint sets that any thread may join. Each vertex points to a lower one, so a set's root is its lowest.
struct Sets(Vec<AtomicU32>);

impl Sets {
    fn find(&self, mut vertex: u32) -> u32 {
        loop {
            let above = self.0[vertex as usize].load(Relaxed);
            let next = self.0[above as usize].load(Relaxed);
            if above == next {
                return above;
            }
            self.0[std::mem::replace(&mut vertex, next) as usize].store(next, Relaxed);
        }
    }

    fn join(&self, mut ends: [u32; 2]) {
        loop {
            ends = ends.map(|end| self.find(end));
            let (low, high) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
            if low == high || self.0[high as usize].compare_exchange(high, low, Relaxed, Relaxed).is_ok() {
                return;
            }
        }
    }
}
