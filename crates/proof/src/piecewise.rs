//! Holds a plan against a file in pieces, and never has the file's graph in memory.
//!
//! The plan's leaves are taken away one by one, which gives each vertex the edge that it hangs by. So an edge of the file
//! finds its like in the plan at one of its ends, as its piece goes by.

use crate::listing::SPARE_VERTICES;
use crate::pieces::{self, Opened, Part};
use crate::prices::Pair;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Vertex};
use bigdecimal::BigDecimal;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A vertex's marks. The first three bits are those of its role in the file.
const DEMAND: u8 = 3;
const REQUIRED: u8 = 1;
const ROOT: u8 = 3;
const GROUP: u8 = 4;
const LISTED: u8 = 8;
const SERVED: u8 = 16;
const HANGS: u8 = 32;
const HOLDS_A_ROOT: u8 = 64;
/// A gate that the plan does not touch.
const CLOSED: u8 = 128;
/// Of a role.
const PROTECTED: u64 = 8;
const SHARED: u64 = 48;
const OF_A_CANDIDATE: u64 = 32;
const UNSEEN: u64 = u64::MAX;

/// A plan's edges, in the file's own numbers.
pub trait Edges: Sync {
    fn count(&self) -> usize;
    fn ends(&self, edge: usize) -> Pair;
    /// `None` unless it is a whole number of this decimal place.
    fn units(&self, edge: usize, decimals: u32) -> Option<Cost>;
    /// For a rejection.
    fn shown(&self, edge: usize) -> String;
}

/// A plan that was found to be one.
pub struct Laying {
    /// Its edges' places in the file, in rising order. Of parallel ones that cost the same it has the shortest, and then the first.
    pub edges: Vec<u32>,
    /// With the prizes that it forgoes, in the file's decimal place.
    pub units: u128,
    pub(crate) cost: BigDecimal,
    /// How many prizes it forgoes, unless the file is plain.
    pub(crate) forgone: Option<usize>,
}

#[derive(Default)]
struct Sites {
    marks: Vec<u8>,
    prizes: Vec<(Vertex, Cost)>,
    limits: BTreeMap<Vertex, u32>,
    /// The gates and the yards, each with its gate.
    grounds: Vec<[Vertex; 2]>,
}

/// `None` where only the whole file can tell: it is a text, has no root, has protected sites or both yards and a
/// longest route, or the edges close a cycle.
pub fn check_piecewise(file: &[u8], plan: &impl Edges) -> Checked<Option<Laying>> {
    let is_dense = |file: &Opened| file.vertex_count <= 2 * file.edge_count + SPARE_VERTICES;
    let Some(file) = pieces::open(file)?.filter(is_dense) else { return Ok(None) };
    let Some(mut sites) = Sites::of(&file).map_err(|why| why.at("the file"))? else { return Ok(None) };
    // Under a limit a yard is entered only by way of its gate, which takes the plots to tell.
    if file.limit.is_some() && sites.grounds.iter().any(|[vertex, gate]| vertex != gate) {
        return Ok(None);
    }
    let is_vertex = |end: u32| (1..=file.vertex_count).contains(&(end as usize));
    let is_foreign = |&edge: &usize| !plan.ends(edge).into_iter().all(is_vertex);
    if let Some(edge) = (0..plan.count()).into_par_iter().find_first(is_foreign) {
        return Err(missing(plan, edge));
    } else if plan.count() >= file.vertex_count {
        return Ok(None);
    }
    let Some(Forest { order, hangs_by }) = Forest::of(plan, &mut sites.marks, file.limit.is_none())? else {
        return Ok(None);
    };
    for &[vertex, gate] in &sites.grounds {
        let is_open = sites.marks.get(gate as usize).is_some_and(|own| own & SERVED > 0);
        let own = &mut sites.marks[vertex as usize];
        ensure!(
            is_open || *own & SERVED == 0,
            "cable passes vertex {}, though its exchange is closed",
            vertex + 1
        );
        *own |= if vertex == gate && !is_open { CLOSED } else { 0 };
    }
    let marks = &sites.marks;
    let (found, laid, trespass) = find(&file, plan, marks, &hangs_by).map_err(|why| why.at("the file"))?;
    ensure!(trespass == UNSEEN, "cable passes vertex {}, though its exchange is closed", trespass + 1);
    let unseen = order.par_iter().filter(|&&vertex| found[vertex as usize] == UNSEEN);
    if let Some(edge) = unseen.map(|&vertex| hangs_by[vertex as usize]).min() {
        return Err(missing(plan, edge as usize));
    }
    let is_stray =
        |&own: &u8| (own & SERVED > 0 || own & DEMAND == REQUIRED) && own & (HANGS | HOLDS_A_ROOT) == 0;
    if let Some(stray) = marks.par_iter().position_first(is_stray) {
        return Err(rejection!("vertex {} is not connected to the rest of the tree", stray + 1));
    }
    if let Some(usual) = file.limit {
        let mut routes = vec![0; marks.len()];
        for vertex in order.iter().rev().map(|&vertex| vertex as usize) {
            let [a, b] = ends(plan, hangs_by[vertex]);
            routes[vertex] = routes[a ^ b ^ vertex] + (found[vertex] >> 32);
            let limit = || sites.limits.get(&(vertex as Vertex)).copied().unwrap_or(usual);
            ensure!(
                marks[vertex] & DEMAND == 0 || routes[vertex] <= limit().into(),
                "the route to vertex {} is over its limit",
                vertex + 1
            );
        }
    }
    let mut edges = Vec::from_par_iter(order.into_par_iter().map(|vertex| found[vertex as usize] as u32));
    edges.par_sort_unstable();
    let forgone = || sites.prizes.iter().filter(|own| marks[own.0 as usize] & SERVED == 0);
    let units = laid + forgone().map(|own| u128::from(own.1)).sum::<u128>();
    let is_plain = sites.prizes.is_empty()
        && marks.iter().all(|own| own & GROUP == 0)
        && marks.iter().filter(|&own| own & DEMAND == ROOT).count() < 2;
    let cost = BigDecimal::new(units.into(), file.decimals.into());
    Ok(Some(Laying { edges, units, cost, forgone: (!is_plain).then(|| forgone().count()) }))
}

fn missing(plan: &impl Edges, edge: usize) -> crate::Rejection {
    let [from, to] = plan.ends(edge);
    rejection!("the file has no edge between {from} and {to} that costs {}", plan.shown(edge))
}

fn ends(plan: &impl Edges, edge: u32) -> [usize; 2] {
    plan.ends(edge as usize).map(|end| end as usize - 1)
}

impl Sites {
    fn of(file: &Opened) -> Checked<Option<Self>> {
        let (mut own, mut has_root) = (Self { marks: vec![0; file.vertex_count], ..Self::default() }, false);
        for sites in file.parts(|part| Ok(part.sites)) {
            for (vertex, role, prize, limit) in sites? {
                let marks = own.marks.get_mut(vertex as usize);
                let marks = marks.ok_or_else(|| rejection!("a vertex is out of range"))?;
                if role & PROTECTED > 0 || role == SHARED || *marks > 0 {
                    return Ok(None);
                }
                *marks = role as u8 & (DEMAND | GROUP) | LISTED;
                if *marks & DEMAND == ROOT {
                    ensure!(*marks & GROUP == 0, "a root is a group");
                    (*marks, has_root) = (*marks | HOLDS_A_ROOT, true);
                }
                own.prizes.extend(prize.map(|prize| (vertex, prize)));
                match role & OF_A_CANDIDATE {
                    0 => own.limits.extend(limit.map(|limit| (vertex, limit))),
                    _ => own.grounds.extend(limit.map(|gate| [vertex, gate])),
                }
            }
        }
        Ok(has_root.then_some(own))
    }
}

struct Forest {
    /// Each vertex that hangs comes before the one that it hangs from.
    order: Vec<Vertex>,
    hangs_by: Vec<u32>,
}

impl Forest {
    /// `None` if edges are left, which close a cycle or join two roots that may not hang.
    fn of(plan: &impl Edges, marks: &mut [u8], roots_may_hang: bool) -> Checked<Option<Self>> {
        // A leaf's only edge is the exclusive or of all that it has.
        let [mut degrees, mut hangs_by] = [(); 2].map(|()| vec![0u32; marks.len()]);
        for edge in 0..plan.count() as u32 {
            for end in ends(plan, edge) {
                ensure!(
                    marks[end] & (GROUP | SERVED) != GROUP | SERVED,
                    "vertex {} is a group, so it has one edge if it is served",
                    end + 1
                );
                (degrees[end], hangs_by[end], marks[end]) =
                    (degrees[end] + 1, hangs_by[end] ^ edge, marks[end] | SERVED);
            }
        }
        let mut order = Vec::with_capacity(plan.count());
        for mut leaf in 0..marks.len() {
            while degrees[leaf] == 1 && (roots_may_hang || marks[leaf] & DEMAND != ROOT) {
                let (edge, [a, b]) = (hangs_by[leaf], ends(plan, hangs_by[leaf]));
                let above = a ^ b ^ leaf;
                (degrees[leaf], degrees[above], hangs_by[above]) =
                    (0, degrees[above] - 1, hangs_by[above] ^ edge);
                (marks[leaf], marks[above]) =
                    (marks[leaf] | HANGS, marks[above] | marks[leaf] & HOLDS_A_ROOT);
                order.push(std::mem::replace(&mut leaf, above) as Vertex);
            }
        }
        Ok((order.len() == plan.count()).then_some(Self { order, hangs_by }))
    }
}

/// For each vertex that hangs, the length and the number of the file's edge that it hangs by. Also what those cost together,
/// and any plot of a closed gate that the plan touches.
fn find(file: &Opened, plan: &impl Edges, marks: &[u8], hangs_by: &[u32]) -> Checked<(Vec<u64>, u128, u64)> {
    let found = Vec::from_par_iter(marks.par_iter().map(|_| AtomicU64::new(UNSEEN)));
    let trespass = AtomicU64::new(UNSEEN);
    let offer = |Part { edges, .. }| {
        let mut laid = 0;
        for &(number, own, cost, length) in &edges {
            let [a, b] = own.map(|end| end as usize);
            ensure!(a.max(b) < marks.len(), "a vertex is out of range");
            ensure!(a == b || marks[a] & marks[b] & GROUP == 0, "an edge joins two groups");
            for (gate, plot) in [(a, b), (b, a)] {
                if marks[gate] & CLOSED > 0 && marks[plot] & SERVED > 0 {
                    trespass.fetch_min(plot as u64, Relaxed);
                }
            }
            let hangs = |&end: &usize| {
                marks[end] & HANGS > 0
                    && [[a, b], [b, a]].contains(&ends(plan, hangs_by[end]))
                    && plan.units(hangs_by[end] as usize, file.decimals) == Some(cost)
            };
            let rank = u64::from(length) << 32 | u64::from(number);
            if [a, b].into_iter().find(hangs).is_some_and(|end| found[end].fetch_min(rank, Relaxed) == UNSEEN)
            {
                laid += u128::from(cost);
            }
        }
        Ok((Vec::from_iter(edges.iter().map(|edge| edge.0)), laid))
    };
    let (mut is_listed, mut laid) = (vec![false; file.edge_count], 0);
    for part in file.parts(offer) {
        let (numbers, own) = part?;
        let is_new =
            |edge: u32| is_listed.get_mut(edge as usize).is_some_and(|own| !std::mem::replace(own, true));
        ensure!(numbers.into_iter().all(is_new), "an edge is out of range, or listed twice");
        laid += own;
    }
    Ok((found.into_iter().map(AtomicU64::into_inner).collect(), laid, trespass.into_inner()))
}
