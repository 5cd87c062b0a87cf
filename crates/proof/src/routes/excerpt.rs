//! Some vertices of a network with every arc into them, so that a machine with no file can bound their cells.
//!
//! An arc from outside comes from the root [`OUTSIDE`], and is longer by the shortest route to its tail. So the last
//! stretch of any route is a route here, and no longer. A cut that passes here would pass in the whole network.

use super::cut::{Ways, light_ways_to};
use crate::network::FAR;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Vertex};
use rayon::prelude::*;
use receipt::hash;
use rustc_hash::FxHashSet;

pub const OUTSIDE: Vertex = 0;
pub const NONE: u32 = u32::MAX;
/// Prices and the bounds of cells have so many binary places.
pub const SHIFT: u32 = 16;

#[derive(Clone, Copy, Default)]
pub struct Place {
    pub is_root: bool,
    pub is_group: bool,
    pub is_required: bool,
    /// Of a site.
    pub limit: Option<u32>,
    /// Among those that are to be bounded.
    pub cell: Option<u32>,
    /// How many arcs enter it.
    pub arcs: u32,
}

/// An absence has no tail, and costs its prize.
#[derive(Clone, Copy)]
pub struct Choice {
    pub tail: Vertex,
    pub length: u32,
    pub cost: Cost,
    /// The same edge the other way, or [`NONE`].
    pub reverse: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Terms {
    /// A plan has at most one of this arc, its reverse and its tail's absence.
    Feed(u32),
    /// Unless the site is absent, a plan has one of these arcs, which rise.
    Cut(Vertex, Box<[u32]>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub terms: Terms,
    pub price: u64,
}

impl Row {
    /// What it adds to the cost of each of its terms, and takes off the bound.
    pub fn surcharge(&self) -> i128 {
        i128::from(self.price) * if matches!(self.terms, Terms::Feed(_)) { 1 } else { -1 }
    }
}

/// Like a receipt, its check guards against bugs and damage, and not against forgery.
pub struct Excerpt {
    pub places: Vec<Place>,
    /// For each place its absence, and then the arcs into it.
    pub choices: Vec<Choice>,
    /// What the rows that reach into other cells add to the costs.
    pub surcharges: Vec<(u32, i128)>,
    /// Those among its cells. They have passed before, perhaps where more was known of the outside.
    pub rows: Vec<Row>,
    pub check: u64,
}

/// What some prices show of an excerpt's cells.
pub struct Statement {
    /// For each cell: its vertices' cheapest choices, and the rows that lie within it.
    pub bounds: Vec<i128>,
    /// Those that do not.
    pub rows: Vec<Row>,
    pub seal: u64,
}

fn hash_wide(state: u64, number: i128) -> u64 {
    hash(hash(state, number as u64), (number >> 64) as u64)
}

fn hash_row(state: u64, Row { terms, price }: &Row) -> u64 {
    match terms {
        Terms::Feed(arc) => hash(hash(state, *price), (*arc).into()),
        Terms::Cut(site, arcs) => {
            let head = hash(hash(state, *price), (arcs.len() as u64 + 1) << 32 | u64::from(*site));
            arcs.iter().fold(head, |state, &arc| hash(state, arc.into()))
        }
    }
}

impl Statement {
    pub(super) fn checksum(&self, subject: u64) -> u64 {
        let of_bounds = self.bounds.iter().copied().fold(hash(subject, self.bounds.len() as u64), hash_wide);
        self.rows.iter().fold(of_bounds, hash_row)
    }
}

impl Excerpt {
    pub(super) fn checksum(&self) -> u64 {
        let pair = |a: u32, b: u32| u64::from(a) << 32 | u64::from(b);
        let of_places = self.places.iter().flat_map(|own| {
            let flags = [own.is_root, own.is_group, own.is_required, own.limit.is_some()];
            let flags = flags.into_iter().fold(0, |flags, flag| flags << 1 | u32::from(flag));
            [pair(flags, own.limit.unwrap_or(0)), pair(own.cell.unwrap_or(NONE), own.arcs)]
        });
        let of_choices =
            self.choices.iter().flat_map(|own| [pair(own.tail, own.length), own.cost, own.reverse.into()]);
        let counts = pair(self.places.len() as u32, self.choices.len() as u32);
        let of_graph = self.rows.iter().fold(of_places.chain(of_choices).fold(counts, hash), hash_row);
        self.surcharges.iter().fold(of_graph, |state, own| hash_wide(hash(state, own.0.into()), own.1))
    }

    pub fn notary(&self) -> Checked<Notary<'_>> {
        ensure!(self.check == self.checksum(), "an excerpt is damaged");
        let (mut absences, mut heads) = (Vec::new(), Vec::new());
        for (place, head) in self.places.iter().zip(0..) {
            absences.push(heads.len() as u32);
            heads.extend(std::iter::repeat_n(head, 1 + place.arcs as usize));
        }
        let mut shortest = Vec::from_iter(self.places.iter().map(|own| if own.is_root { 0 } else { FAR }));
        // One sweep finds them all, if each place comes after the one before it on its route.
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (arc, &head) in self.choices.iter().zip(&heads).filter(|own| own.0.tail != NONE) {
                let route = shortest[arc.tail as usize] + u64::from(arc.length);
                if route < shortest[head as usize] {
                    (shortest[head as usize], has_changed) = (route, true);
                }
            }
        }
        Ok(Notary { excerpt: self, absences, heads, shortest })
    }
}

/// Checks prices in an excerpt's own numbers.
pub struct Notary<'a> {
    excerpt: &'a Excerpt,
    /// For each place, and for each choice.
    absences: Vec<u32>,
    heads: Vec<Vertex>,
    shortest: Vec<u64>,
}

impl Notary<'_> {
    /// The rows must lie wholly in the cells.
    pub fn attest(&self, rows: Vec<Row>) -> Checked<Statement> {
        let Excerpt { places, choices, surcharges, rows: known, check } = self.excerpt;
        let known = FxHashSet::from_iter(known.iter().map(|row| &row.terms));
        rows.par_iter()
            .filter(|row| !known.contains(&row.terms))
            .try_for_each(|row| self.pass(&row.terms))?;
        let mut costs = Vec::from_iter(choices.iter().map(|own| i128::from(own.cost) << SHIFT));
        surcharges.iter().for_each(|&(choice, amount)| costs[choice as usize] += amount);
        let cells = places.iter().filter_map(|own| own.cell).max().map_or(0, |last| last as usize + 1);
        let mut statement = Statement { bounds: vec![0; cells], rows: Vec::new(), seal: 0 };
        for row in rows {
            let (mut home, mut is_within) = (None, true);
            for choice in self.choices_of(&row.terms) {
                let cell = places[self.heads[choice as usize] as usize].cell;
                let cell = cell.ok_or_else(|| rejection!("a row reaches beyond its cells"))?;
                is_within &= *home.get_or_insert(cell) == cell;
                costs[choice as usize] += row.surcharge();
            }
            match home.filter(|_| is_within) {
                Some(home) => statement.bounds[home as usize] -= row.surcharge(),
                None => statement.rows.push(row),
            }
        }
        for (place, &absence) in places.iter().zip(&self.absences) {
            let Some(cell) = place.cell else { continue };
            let own = &costs[absence as usize..][usize::from(place.is_required)..1 + place.arcs as usize];
            statement.bounds[cell as usize] +=
                own.iter().min().ok_or_else(|| rejection!("a site cannot be served"))?;
        }
        Ok(Statement { seal: statement.checksum(*check), ..statement })
    }

    /// Whether every plan keeps it.
    pub fn pass(&self, terms: &Terms) -> Checked<()> {
        let Excerpt { places, choices, .. } = self.excerpt;
        let tail = |arc: u32| choices.get(arc as usize).and_then(|own| places.get(own.tail as usize));
        let (site, closed) = match terms {
            Terms::Feed(arc) => {
                ensure!(tail(*arc).is_some_and(|tail| !tail.is_root), "a feed has no arc from a junction");
                return Ok(());
            }
            Terms::Cut(site, closed) => (*site, closed),
        };
        let place = places.get(site as usize).ok_or_else(|| rejection!("a cut has no site"))?;
        ensure!(closed.is_sorted_by(|a, b| a < b), "a cut's arcs are out of order");
        ensure!(closed.iter().all(|&arc| tail(arc).is_some()), "a cut has an arc that is out of range");
        let weight = |arc| u32::from(closed.binary_search(&arc).is_ok());
        let reached = light_ways_to(self, site, place.limit.map_or(FAR - 1, u64::from), 1, weight);
        ensure!(reached.keys().all(|&vertex| !places[vertex as usize].is_root), "a short route avoids a cut");
        Ok(())
    }

    fn choices_of<'a>(&self, terms: &'a Terms) -> impl Iterator<Item = u32> + 'a {
        let (vertex, arcs, reverse) = match terms {
            Terms::Feed(arc) => {
                let own = self.excerpt.choices[*arc as usize];
                (own.tail, std::slice::from_ref(arc), own.reverse)
            }
            Terms::Cut(site, arcs) => (*site, &arcs[..], NONE),
        };
        let ends = [self.absences[vertex as usize], reverse];
        ends.into_iter().filter(|&own| own != NONE).chain(arcs.iter().copied())
    }
}

impl Ways for Notary<'_> {
    fn ways_into(&self, vertex: Vertex) -> impl Iterator<Item = (u32, Vertex, u64)> {
        let (absence, Excerpt { places, choices, .. }) = (self.absences[vertex as usize], self.excerpt);
        let arcs = absence + 1..absence + 1 + places[vertex as usize].arcs;
        arcs.map(|arc| (arc, choices[arc as usize].tail, choices[arc as usize].length.into()))
    }

    fn shortest(&self, vertex: Vertex) -> u64 {
        self.shortest[vertex as usize]
    }
}
