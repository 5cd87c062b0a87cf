//! The optima of a map's areas add up to a bound on its own.
//!
//! Direct a plan away from the exchanges, and give each edge to the area of its head. An area's edges are then a plan of
//! that area, once all vertices outside it count as its root. Subtour inequalities hold for every plan, so they may be
//! priced into the costs: an edge within the set pays the price, and each vertex but the sink gains it as a prize.
//! What was so granted is taken off the sum.

use crate::format::Division;
use crate::rejection::{ensure, rejection};
use crate::sites::Sites;
use crate::{Checked, Cost, Instance, MAX_COST, Vertex};
use rayon::prelude::*;
use receipt::hash;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::fmt::Write;

/// No plan of the file with this hash costs less than the bound. Like any receipt, it guards only against bugs and damage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreaReceipt {
    file: [u8; 32],
    bound: Cost,
    check: u32,
}

impl AreaReceipt {
    /// For a bound on the area's trees that the checker has passed. `file` is what `area` was read from.
    pub fn issue(file: &[u8], area: &Instance, bound: Cost) -> Self {
        let own =
            Self { file: blake3::hash(file).into(), bound: bound.saturating_sub(area.offset()), check: 0 };
        Self { check: own.checksum(), ..own }
    }

    fn checksum(&self) -> u32 {
        self.file.iter().map(|&byte| byte.into()).fold(self.bound, hash) as u32
    }
}

/// The hashes of the areas' files that the checker has made, each by a hash of all that it was made from.
/// So a division that has changed in a few places costs little more than those.
#[derive(Default)]
pub struct FileHashes(FxHashMap<[u8; 32], [u8; 32]>);

pub struct Areas<'a> {
    whole: &'a Instance,
    sites: &'a Sites,
    area_of: &'a [u32],
    /// Of each area, in order, but for the exchanges.
    members: Vec<Vec<Vertex>>,
    /// Those with an end in each area, by their place among the file's.
    edges: Vec<Vec<u32>>,
    /// Each vertex's number in its area's file. The root is 1.
    numbers: Vec<u32>,
    is_group: Vec<bool>,
    charges: FxHashMap<u32, Cost>,
    bonuses: FxHashMap<Vertex, Cost>,
    granted: u128,
}

impl<'a> Areas<'a> {
    pub fn new(file: &'a Instance, Division { area_of, subtours }: &'a Division) -> Checked<Self> {
        let sites = file.sites().filter(|sites| sites.roots.len() > 1);
        let sites = sites.ok_or_else(|| rejection!("the file has fewer than two exchanges"))?;
        ensure!(area_of.len() == sites.vertex_count, "not every vertex has one area");
        let count = area_of.iter().max().map_or(0, |&last| last as usize + 1);
        ensure!(count <= sites.roots.len(), "there are more areas than exchanges");
        let (mut members, mut numbers) = (vec![Vec::new(); count], vec![0; area_of.len()]);
        sites.roots.iter().for_each(|&root| numbers[root as usize] = 1);
        for (vertex, number) in (0..).zip(&mut numbers).filter(|(_, number)| **number == 0) {
            let own = &mut members[area_of[vertex as usize] as usize];
            own.push(vertex);
            *number = own.len() as u32 + 1;
        }
        let mut edges = vec![Vec::new(); count];
        for (edge, (ends, _)) in (0..).zip(&sites.edges) {
            let [first, second] = ends.map(|end| area_of[end as usize] as usize);
            edges[first].push(edge);
            edges[second].extend((first != second).then_some(edge));
        }
        let mut is_group = vec![false; area_of.len()];
        sites.groups.iter().for_each(|&group| is_group[group as usize] = true);

        // A charge or a prize that is cut down to the cap only lowers an area's optimum.
        let (mut charges, mut bonuses, mut granted) = (FxHashMap::default(), FxHashMap::default(), 0);
        for subtour in subtours {
            let (inside, price) = (&subtour.inside, subtour.price);
            ensure!(price < MAX_COST, "a subtour's price is too high");
            ensure!(inside.is_sorted_by(|a, b| a < b), "a subtour's vertices are not in order");
            ensure!(inside.iter().all(|&at| (at as usize) < area_of.len()), "a vertex is out of range");
            ensure!(inside.contains(&subtour.sink), "a subtour's sink is outside it");
            let raise = |sum: &mut Cost| *sum = MAX_COST.min(*sum + price);
            for &vertex in inside {
                let first = sites.edges.partition_point(|(ends, _)| ends[0] < vertex);
                let own = (first as u32..).zip(&sites.edges[first..]);
                for (edge, (ends, _)) in own.take_while(|(_, (ends, _))| ends[0] == vertex) {
                    if inside.binary_search(&ends[1]).is_ok() {
                        raise(charges.entry(edge).or_default());
                    }
                }
                if vertex != subtour.sink {
                    raise(bonuses.entry(vertex).or_default());
                    granted += u128::from(price);
                }
            }
        }
        Ok(Self { whole: file, sites, area_of, members, edges, numbers, is_group, charges, bonuses, granted })
    }

    pub fn count(&self) -> usize {
        self.members.len()
    }

    /// The area as an instance of its own, byte for byte as `crates/proof/spec/certificate.md` has it.
    pub fn file(&self, area: usize) -> String {
        let is_own = |vertex: Vertex| self.area_of[vertex as usize] as usize == area;
        let mut edges = Vec::new();
        for &edge in &self.edges[area] {
            let (ends, cost) = self.sites.edges[edge as usize];
            // A group feeds nothing.
            if ends.iter().all(|&end| is_own(end) || !self.is_group[end as usize]) {
                let [a, b] = ends.map(|end| if is_own(end) { self.numbers[end as usize] } else { 1 });
                let cost = MAX_COST.min(cost + self.charges.get(&edge).unwrap_or(&0));
                edges.extend((a != b).then_some(([a.min(b), a.max(b)], cost)));
            }
        }
        let mut count = self.members[area].len() as u32 + 1;
        let (mut sites, mut groups, mut stand_ins) = (Vec::new(), Vec::new(), Vec::new());
        for (number, vertex) in (2..).zip(&self.members[area]) {
            let prizes = [self.sites.prizes.get(vertex), self.bonuses.get(vertex)];
            let prize = MAX_COST.min(prizes.into_iter().flatten().sum());
            let is_group = self.is_group[*vertex as usize];
            groups.extend(is_group.then_some(number));
            if self.sites.required.contains(vertex) {
                sites.push((number, None));
            } else if prize > 0 && is_group {
                sites.push((number, Some(prize)));
            } else if prize > 0 {
                // A group that is served for nothing if the junction is laid, and otherwise at its prize.
                count += 1;
                stand_ins.push(count);
                edges.extend([([number, count], 0), ([1, count], prize)]);
            }
        }
        sites.extend(stand_ins.iter().map(|&number| (number, None)));
        groups.extend(stand_ins);
        edges.sort_unstable();
        edges.dedup_by_key(|&mut (ends, _)| ends);

        let mut text = format!("SECTION Graph\nNodes {count}\nEdges {}\n", edges.len());
        edges.iter().for_each(|([a, b], cost)| _ = writeln!(text, "E {a} {b} {cost}"));
        _ = write!(text, "END\nSECTION Terminals\nTerminals {}\nRootP 1\n", sites.len());
        for (number, prize) in sites {
            _ = match prize {
                Some(prize) => writeln!(text, "TP {number} {prize}"),
                None => writeln!(text, "T {number}"),
            };
        }
        _ = write!(text, "END\nSECTION Groups\nGroups {}\n", groups.len());
        groups.iter().for_each(|number| _ = writeln!(text, "G {number}"));
        text + "END\nEOF\n"
    }

    /// A bound on the file's trees, from one on the plans of each area.
    pub(crate) fn add_up(&self, bounds: impl Iterator<Item = Cost>) -> Cost {
        MAX_COST.min(self.on_plans(bounds) + self.whole.offset())
    }

    fn on_plans(&self, bounds: impl Iterator<Item = Cost>) -> Cost {
        bounds.map(u128::from).sum::<u128>().saturating_sub(self.granted).min(MAX_COST.into()) as Cost
    }

    /// A bound on the file's plans, with no offset, from receipts. An area that has none counts for nothing. On a thread of a pool, it uses that pool.
    pub fn lower_bound(&self, receipts: &[AreaReceipt], made: &mut FileHashes) -> Cost {
        let sound = receipts.iter().filter(|receipt| receipt.check == receipt.checksum());
        let known = FxHashMap::from_iter(sound.map(|receipt| (receipt.file, receipt.bound)));
        let hashes = |(area, mut origin): (usize, blake3::Hasher)| {
            let members = Vec::from_iter(self.members[area].iter().flat_map(|vertex| vertex.to_le_bytes()));
            let origin: [u8; 32] = origin.update(&members).finalize().into();
            let file = || blake3::hash(self.file(area).as_bytes()).into();
            (origin, made.0.get(&origin).copied().unwrap_or_else(file))
        };
        let hashes: Vec<_> = match rayon::current_thread_index() {
            Some(_) => self.origins().into_par_iter().enumerate().with_max_len(1).map(hashes).collect(),
            None => self.origins().into_iter().enumerate().map(hashes).collect(),
        };
        made.0 = hashes.iter().copied().collect();
        self.on_plans(hashes.iter().map(|(_, file)| known.get(file).map_or(0, |&it| it)))
    }

    /// For each area, all but its members that its file depends on: the whole file, and its roots, charges and bonuses.
    fn origins(&self) -> Vec<blake3::Hasher> {
        let mut facts = vec![Vec::new(); self.count()];
        let mut note = |at: Vertex, fact: [u64; 3]| facts[self.area_of[at as usize] as usize].push(fact);
        self.sites.roots.iter().for_each(|&root| note(root, [0, root.into(), 0]));
        for (&edge, &charge) in &self.charges {
            self.sites.edges[edge as usize].0.into_iter().for_each(|end| note(end, [1, edge.into(), charge]));
        }
        self.bonuses.iter().for_each(|(&vertex, &bonus)| note(vertex, [2, vertex.into(), bonus]));
        let origin = |mut facts: Vec<[u64; 3]>| {
            facts.sort_unstable();
            let mut origin = blake3::Hasher::new();
            origin.update(&self.whole.hash()).update(&(facts.len() as u64).to_le_bytes());
            facts.as_flattened().iter().for_each(|word| _ = origin.update(&word.to_le_bytes()));
            origin
        };
        facts.into_iter().map(origin).collect()
    }
}
