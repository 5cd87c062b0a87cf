//! Duct along a road is that road's trench, and so is a second duct. Of lines that run side by side, only the cheapest may
//! be part of a ring. The others are severed where they would close one, and still serve their sites as dead ends.

use super::lookup::bends;
use crate::ImportError;
use crate::earth::{self, Plane, Position};
use crate::join::{Index, NEAR_METRES};
use crate::model::draft::Draft;
use crate::model::legend::{Entry, Stretch};
use crate::price::role::Role;
use disjoint::DisjointSet;
use proof::rings::Trenches;
use rayon::prelude::*;

/// Of the widest angle at which two lines still run side by side: 30 degrees.
const LEAST_COSINE: f64 = 0.866;

/// An edge of a road, a link or a duct.
struct Line {
    edge: usize,
    is_duct: bool,
    is_on_cycle: bool,
    course: Vec<Position>,
    metres: f64,
}

/// Returns how many metres of line have given way to another. `map` is the draft's.
pub fn sever(draft: &mut Draft, map: &Trenches) -> Result<f64, ImportError> {
    let lines = lines(draft, map);
    if !lines.iter().any(|line| line.is_duct) {
        return Ok(0.0);
    }
    let yielding =
        Vec::from_iter(lines.iter().zip(yields(draft, &lines)?).filter(|own| own.1).map(|own| own.0));
    let (mut parts, mut is_firm) =
        (DisjointSet::with_len(draft.positions.len()), vec![true; draft.edges.len()]);
    yielding.iter().for_each(|line| is_firm[line.edge] = false);
    let mut join = |edge: usize| parts.join(map.edges()[edge].0[0] as usize, map.edges()[edge].0[1] as usize);
    (0..is_firm.len()).filter(|&edge| is_firm[edge] && !map.is_drop(edge)).for_each(|edge| _ = join(edge));
    super::edits::sever(draft, yielding.iter().map(|line| line.edge).filter(|&edge| !join(edge)));
    Ok(yielding.iter().map(|line| line.metres).sum())
}

/// The cheapest for each metre first, and of like ones a duct.
fn lines(draft: &Draft, map: &Trenches) -> Vec<Line> {
    let (bends, walk) = (bends(draft), map.walk([map.root()], |edge| !map.is_drop(edge)));
    let line = |edge: usize, role: Role| {
        let [from, to] = draft.edges.get(edge)?.ends.map(|end| draft.positions[end]);
        let course = [&[from?], bends.get(&edge).copied().unwrap_or_default(), &[to?]].concat();
        let is_on_cycle = !map.is_exempt(edge) && walk.has_reached(map.edges()[edge].0[0]);
        let line = Line {
            edge,
            is_duct: role == Role::Existing,
            is_on_cycle,
            metres: earth::length(&course),
            course,
        };
        (!map.is_drop(edge)).then_some(line)
    };
    let mut all = Vec::new();
    for entry in &draft.legend {
        if let &Entry::Stretch(Stretch(
            (first, count),
            role @ (Role::Road | Role::Link | Role::Existing),
            ..,
        )) = entry
        {
            all.extend(
                (first.wrapping_sub(1)..draft.edges.len()).take(count).filter_map(|edge| line(edge, role)),
            );
        }
    }
    let price = |line: &Line| draft.units(&draft.edges[line.edge].cost) as f64 / line.metres.max(1e-3);
    all.sort_by_cached_key(|line| (price(line).to_bits(), !line.is_duct, line.edge));
    all
}

/// For each line, whether most of its run from one junction to the next lies beside a cheaper line that a ring could use.
/// Links tie two lines together where they part, so a fork that begins beside a duct does not give way.
fn yields(draft: &Draft, lines: &[Line]) -> Result<Vec<bool>, ImportError> {
    let usable = lines.iter().enumerate().filter(|(_, line)| line.is_on_cycle);
    let index = Index::new(
        usable.flat_map(|(rank, line)| line.course.array_windows().map(move |&leg| (leg, (rank, leg)))),
    );
    let beside = |(rank, line): (usize, &Line)| {
        let mut metres = 0.0;
        for &leg in line.course.array_windows().filter(|_| line.is_on_cycle) {
            let mut others = index.along(leg, NEAR_METRES)?;
            others.retain(|&(other, _)| other < rank && (line.is_duct || lines[other].is_duct));
            let length = earth::length(&leg);
            let count = if others.is_empty() { 0 } else { (length / NEAR_METRES).ceil().min(1e3) as usize };
            let places = (0..count).map(|step| earth::between(leg, (step as f64 + 0.5) / count as f64));
            let near = places.filter(|&at| others.iter().any(|other| runs_beside(at, leg, other.1)));
            metres += near.map(|_| length / count as f64).sum::<f64>();
        }
        Ok(metres)
    };
    let beside: Vec<f64> = lines.par_iter().enumerate().map(beside).collect::<Result<_, ImportError>>()?;
    let mut ends = Vec::from_iter(
        (0..lines.len()).flat_map(|rank| draft.edges[lines[rank].edge].ends.map(|end| (end, rank))),
    );
    ends.sort_unstable();
    let (mut runs, mut lead) = (DisjointSet::with_len(lines.len()), vec![0.0; lines.len()]);
    for pair in ends.chunk_by(|a, b| a.0 == b.0).filter(|meeting| meeting.len() == 2) {
        if lines[pair[0].1].is_duct == lines[pair[1].1].is_duct {
            runs.join(pair[0].1, pair[1].1);
        }
    }
    (0..lines.len()).for_each(|rank| lead[runs.root_of(rank)] += 2.0 * beside[rank] - lines[rank].metres);
    Ok((0..lines.len()).map(|rank| lead[runs.root_of(rank)] > 0.0).collect())
}

fn runs_beside(at: Position, leg: [Position; 2], other: [Position; 2]) -> bool {
    let plane = Plane::at(at);
    let ([one, two], (share, metres)) =
        ([leg, other].map(|own| plane.flat(own[1]) - plane.flat(own[0])), plane.foot(other));
    let is_parallel =
        (one.x * two.x + one.y * two.y).abs() > LEAST_COSINE * one.x.hypot(one.y) * two.x.hypot(two.y);
    is_parallel && metres <= NEAR_METRES && 0.0 < share && share < 1.0
}
