//! Zero-half cuts (Caprara and Fischetti 1996): half the sum of some rows, rounded up.
//!
//! Each row is an equation between integers: its arcs, its slack and its right-hand side. A sum of them whose
//! right-hand side is odd needs an odd variable, so it is violated if its odd variables add up to less than one.
//! Arcs at 0 or 1 drop out, so each fractional place is worked on by itself, and their gains add up.

use super::digraph::Arc;
use super::equations::Equations;
use super::evening::Evening;
use super::pools::{Pools, is_high};
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::tuning::Halving;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// Violated cuts that follow from `rows`, and so hold wherever they do. So many `passes` of the elimination
/// seek them, and they list about `most_arcs` in all.
pub(super) fn violated_cuts(
    rows: &[&Row],
    (values, pools, evening): (&[f64], &Pools, Option<Evening>),
    (halving, passes, most_arcs): (Halving, usize, usize),
    random: &mut impl Rng,
    effort: &mut Effort,
) -> Vec<Row> {
    let bounds = if halving.has_riders() { far_bounds(values, pools, halving.most_slack) } else { vec![] };
    let equations =
        Equations::new(&[rows, &Vec::from_iter(&bounds)].concat(), values, pools, halving, effort);
    let passes = (0..passes).map(|pass| (pass, Pcg64Mcg::from_rng(random)));
    let found = effort.share(passes, |(pass, mut random), effort| {
        let mut cuts = vec![];
        let sums = equations.system.odd_sums(pass, &mut random, effort);
        let variants =
            |sum: &[usize]| if sum.iter().any(|&at| equations.has_twins(at)) { halving.variants } else { 1 };
        for sum in sums.iter().flat_map(|sum| std::iter::repeat_n(sum, variants(sum))) {
            let mut parts = Vec::from_iter(sum.iter().map(|&at| equations.row(at, &mut random)));
            effort.spend(parts.iter().map(|row| 30 * row.arcs().len() as u64).sum());
            let evening = evening.map_or_else(Vec::new, |it| it.rows(odd_arcs(parts.iter().copied())));
            parts.extend(&evening);
            let mut cut = halve(parts.iter().copied(), values);
            let violation = -cut.slack(values);
            if violation > halving.least_violation {
                // The checker finds the bounds by itself.
                parts.retain(|&part| !bounds.as_ptr_range().contains(&std::ptr::from_ref(part)));
                cut.parts = Some(parts.into_iter().cloned().collect());
                cuts.push((violation / (cut.arcs().len() as f64 + 1.0).sqrt(), cut));
            }
        }
        cuts
    });
    let mut cuts: Vec<_> = found.into_iter().flatten().collect();
    cuts.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.fingerprint.cmp(&b.1.fingerprint)));
    cuts.dedup_by_key(|(_, cut)| cut.fingerprint);
    let mut arcs = 0;
    let fits = |cut: &Row| {
        arcs += cut.arcs().len();
        arcs - cut.arcs().len() <= most_arcs
    };
    cuts.into_iter().map(|(_, cut)| cut).take_while(fits).collect()
}

/// For each fractional arc, the one of "at least 0" and "at most 1" that it is farther from.
fn far_bounds(values: &[f64], pools: &Pools, most_slack: f32) -> Vec<Row> {
    let is_loose = |value: f64| value.max(1.0 - value) < f64::from(most_slack);
    let bound = |(arc, &value): (Arc, &f64)| match is_high(value) {
        true => Row::new(Kind::Rounded(0), [arc], []),
        false => Row::new(Kind::Rounded(-1), [], [arc]),
    };
    (0..).zip(values).filter(|&(arc, &value)| is_loose(value) && pools.first(arc) == arc).map(bound).collect()
}

fn odd_arcs<'a>(rows: impl Iterator<Item = &'a Row>) -> Vec<Arc> {
    let mut arcs = Vec::from_iter(rows.flat_map(Row::arcs).copied());
    arcs.sort_unstable();
    arcs.chunk_by(Arc::eq).filter(|same| same.len() % 2 == 1).map(|same| same[0]).collect()
}

/// Half the sum of the rows, rounded. It is valid whatever the rows and the values are.
pub(super) fn halve<'a>(rows: impl Iterator<Item = &'a Row>, values: &[f64]) -> Row {
    let (mut terms, mut least) = (vec![], 0);
    for row in rows {
        terms.extend(row.plus().iter().map(|&arc| (arc, 1)).chain(row.minus().iter().map(|&arc| (arc, -1))));
        least += row.least();
    }
    terms.sort_unstable();
    let (mut plus, mut minus) = (vec![], vec![]);
    for terms in terms.chunk_by(|a, b| a.0 == b.0) {
        let (arc, mut coefficient) = (terms[0].0, terms.iter().map(|term| term.1).sum::<i32>());
        // An odd coefficient is made even by adding "at most 1" or "at least 0", whichever is tighter.
        if coefficient % 2 != 0 && is_high(values[arc as usize]) {
            (coefficient, least) = (coefficient - 1, least - 1);
        } else if coefficient % 2 != 0 {
            coefficient += 1;
        }
        let side = if coefficient > 0 { &mut plus } else { &mut minus };
        side.extend(std::iter::repeat_n(arc, coefficient.unsigned_abs() as usize / 2));
    }
    Row::new(Kind::Rounded((least + 1).div_euclid(2)), plus, minus)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each site of an odd ring needs one of two streets. The values are a cover, with a little of all halves mixed in.
    #[test]
    fn the_cut_of_an_odd_ring_is_found_however_close_the_values_are_to_a_cover() {
        let (random, effort) = (&mut Pcg64Mcg::seed_from_u64(0), &mut Effort::new(u64::MAX, &|| false));
        for (count, share) in (3..16).step_by(2).flat_map(|count| [1.0, 0.5, 0.2, 0.05].map(|it| (count, it)))
        {
            let rows =
                Vec::from_iter((0..count).map(|at| Row::new(Kind::Cut(at), [at, (at + 1) % count], [])));
            let turn = random.random_range(0..count);
            let value =
                |at: u32| (1.0 - share) * f64::from(((at + turn) % count).is_multiple_of(2)) + share / 2.0;
            let (values, rows) = (Vec::from_iter((0..count).map(value)), Vec::from_iter(&rows));
            let (own, limits) = ((&values[..], &Pools::default(), None), (Halving::STREETS, 4, usize::MAX));
            let cuts = violated_cuts(&rows, own, limits, random, effort);
            let is_whole_ring =
                |cut: &Row| cut.least() as u32 == count / 2 + 1 && cut.plus().len() == rows.len();
            assert!(cuts.iter().any(is_whole_ring), "{count} streets, {share} of halves");
            for set in 0..1u32 << count {
                let values = Vec::from_iter((0..count).map(|at| f64::from(set >> at & 1)));
                let is_cover = rows.iter().all(|row| row.slack(&values) >= 0.0);
                assert!(!is_cover || cuts.iter().all(|cut| cut.slack(&values) >= 0.0), "{count}: {set:b}");
            }
        }
    }
}
