//! Zero-half cuts (Caprara and Fischetti 1996): half the sum of some rows, rounded up.
//!
//! Each row is an equation between integers: its arcs, its slack and its right-hand side. A sum of them whose
//! right-hand side is odd needs an odd variable, so it is violated if its odd variables add up to less than one.
//! Arcs at 0 or 1 drop out, so each fractional place is worked on by itself, and their gains add up.

use super::digraph::Arc;
use super::evening::Evening;
use super::parity::System;
use super::pools::Pools;
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::tuning::{
    ZERO_HALF_EXTRA_SLACK, ZERO_HALF_LEAST_VIOLATION, ZERO_HALF_MOST_SLACK, ZERO_HALF_NEGLIGIBLE,
    ZERO_HALF_PASSES,
};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::num::NonZeroU32;

/// Violated cuts that follow from `rows`, and so hold wherever they do. They list about `most_arcs` in all.
pub(super) fn violated_cuts(
    rows: &[&Row],
    (values, pools, evening): (&[f64], &Pools, Option<Evening>),
    most_arcs: usize,
    random: &mut impl Rng,
    effort: &mut Effort,
) -> Vec<Row> {
    let (system, rows) = equations(rows, values, pools, effort);
    let passes = (0..ZERO_HALF_PASSES).map(|_| Pcg64Mcg::from_rng(random));
    let found = effort.share(passes, |mut random, effort| {
        let mut cuts = vec![];
        for parts in system.odd_sums(&mut random, effort) {
            effort.spend(parts.iter().map(|&row| 30 * rows[row].arcs().len() as u64).sum());
            let parts = || parts.iter().map(|&row| rows[row]);
            let evening = evening.map_or_else(Vec::new, |evening| evening.rows(odd_arcs(parts())));
            let mut cut = halve(parts().chain(&evening), values);
            let violation = -cut.slack(values);
            if violation > ZERO_HALF_LEAST_VIOLATION {
                cut.parts = Some(parts().chain(&evening).cloned().collect());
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

/// One for each nearly tight row that has a fractional arc, and those rows. An arc's variable is its value, or one
/// less its value if that is smaller.
fn equations<'a>(
    rows: &[&'a Row],
    values: &[f64],
    pools: &Pools,
    effort: &mut Effort,
) -> (System, Vec<&'a Row>) {
    effort.spend(rows.iter().map(|row| 20 + 4 * row.arcs().len() as u64).sum());
    let (mut system, mut variables, mut taken) = (System::default(), vec![], vec![]);
    let slot = |(arc, &value): (u32, &f64)| {
        let distance = value.min(1.0 - value) as f32;
        (distance > ZERO_HALF_NEGLIGIBLE && pools.first(arc) == arc).then(|| {
            variables.push(system.variable(distance));
            NonZeroU32::MIN.saturating_add(variables.len() as u32 - 1)
        })
    };
    let mut slots: Vec<_> = (0..).zip(values).map(slot).collect();
    (0..slots.len()).for_each(|arc| slots[arc] = slots[pools.first(arc as u32) as usize]);
    for &row in rows.iter().filter(|row| row.arcs().iter().any(|&arc| slots[arc as usize].is_some())) {
        let slack = row.slack(values).max(0.0) as f32;
        if slack < ZERO_HALF_MOST_SLACK {
            let slack = system.variable(slack + ZERO_HALF_EXTRA_SLACK);
            let arcs =
                row.arcs().iter().filter_map(|&arc| Some(variables[slots[arc as usize]?.get() as usize - 1]));
            let high = row.arcs().iter().filter(|&&arc| is_high(values[arc as usize])).count();
            system.equation(arcs.chain([slack]), (row.least() + high as i32) % 2 != 0);
            taken.push(row);
        }
    }
    (system, taken)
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

fn is_high(value: f64) -> bool {
    value > 0.5
}
