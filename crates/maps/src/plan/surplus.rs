//! A metre of one plan stands for only one metre of the other. Where two cables lie along one, the further is surplus.

use super::cover::{Beside, without};
use crate::earth::{self, Position};
use crate::join::{Crowded, Index};
use rayon::prelude::*;

/// From and to, in order and apart.
pub type Spans = Vec<[f64; 2]>;

fn merged(mut spans: Spans) -> Spans {
    spans.sort_by(|one, other| one[0].total_cmp(&other[0]));
    spans
        .dedup_by(|next, last| (next[0] <= last[1] + 1e-6).then(|| last[1] = last[1].max(next[1])).is_some());
    spans
}

/// Two legs that run side by side, with the shares of each at the two ends of that stretch.
struct Pair {
    legs: [usize; 2],
    shares: [[f64; 2]; 2],
    apart: f64,
}

/// For each line of two plans, the metres along it that are surplus. A shorter stretch is only a `corner`.
pub fn of(plans: [&[&[Position]]; 2], metres: f64, corner: f64) -> Result<[Vec<Spans>; 2], Crowded> {
    let legs = plans.map(|lines| {
        Vec::from_iter(lines.iter().flat_map(|line| line.windows(2).map(|leg| [leg[0], leg[1]])))
    });
    let index = Index::new(legs[1].iter().copied().zip(0..)).for_wide_searches();
    let pairs = legs[0].par_iter().enumerate().map(|(number, &leg)| {
        let pair = |other: usize| {
            let own = Beside::of(leg, legs[1][other], metres)?;
            Some(Pair { legs: [number, other], shares: [own.shares, own.its_shares], apart: own.apart })
        };
        let has_length = |pair: &Pair| pair.shares.iter().all(|[from, to]| from != to);
        Ok(Vec::from_iter(index.along(leg, metres)?.into_iter().filter_map(pair).filter(has_length)))
    });
    let mut pairs = Vec::from_iter(pairs.collect::<Result<Vec<_>, Crowded>>()?.into_iter().flatten());
    pairs.par_sort_by(|one, other| one.apart.total_cmp(&other.apart).then(one.legs.cmp(&other.legs)));

    let [mut near, mut taken] = [(); 2].map(|()| legs.each_ref().map(|own| vec![Spans::new(); own.len()]));
    let in_order = |[one, other]: [f64; 2]| [one.min(other), one.max(other)];
    for Pair { legs, shares, .. } in pairs {
        let mut free = vec![[0.0, 1.0]];
        for (side, [from, to]) in shares.into_iter().enumerate() {
            let of_the_pair = |span: &[f64; 2]| in_order(span.map(|at| (at - from) / (to - from)));
            free = without(free, &Vec::from_iter(taken[side][legs[side]].iter().map(of_the_pair)));
        }
        for (side, [from, to]) in shares.into_iter().enumerate() {
            let of_the_leg = |span: &[f64; 2]| in_order(span.map(|at| from + at * (to - from)));
            taken[side][legs[side]].extend(free.iter().map(of_the_leg));
            near[side][legs[side]].push(in_order([from, to]));
        }
    }
    Ok([0, 1].map(|side| {
        let mut all = std::mem::take(&mut near[side]).into_iter().zip(&taken[side]);
        let of_line = |line: &&[Position]| {
            let (mut spans, mut reached) = (Spans::new(), 0.0);
            for (leg, (near, taken)) in line.windows(2).zip(&mut all) {
                let length = earth::length(leg);
                let left = without(merged(near), taken).into_iter();
                spans.extend(left.map(|span| span.map(|share| reached + share * length)));
                reached += length;
            }
            merged(spans).into_iter().filter(|[from, to]| to - from > corner).collect()
        };
        plans[side].iter().map(of_line).collect()
    }))
}
