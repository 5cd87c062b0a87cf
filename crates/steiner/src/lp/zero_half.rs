//! Zero-half cuts (Caprara and Fischetti 1996): half the sum of some rows, rounded up.
//!
//! Each row is an equation between integers: its arcs, its slack and its right-hand side. A sum of them whose
//! right-hand side is odd needs an odd variable, so it is violated if its odd variables add up to less than one.
//! Arcs at 0 or 1 drop out, so each fractional place is worked on by itself, and their gains add up.

use super::digraph::Arc;
use super::evening::Evening;
use super::parity::{System, Variable};
use super::pools::Pools;
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::tuning::{
    ZERO_HALF_EXTRA_SLACK, ZERO_HALF_LEAST_VIOLATION, ZERO_HALF_MOST_SLACK, ZERO_HALF_NEGLIGIBLE,
    ZERO_HALF_TWIN_SLACK, ZERO_HALF_VARIANTS,
};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use std::num::NonZeroU32;

/// Violated cuts that follow from `rows`, and so hold wherever they do. So many `passes` of the elimination
/// seek them, and they list about `most_arcs` in all.
pub(super) fn violated_cuts(
    rows: &[&Row],
    (values, pools, evening): (&[f64], &Pools, Option<Evening>),
    (passes, most_arcs): (usize, usize),
    random: &mut impl Rng,
    effort: &mut Effort,
) -> Vec<Row> {
    let (mut system, rows) = equations(rows, values, pools, effort);
    system.has_chains = evening.is_some();
    let passes = (0..passes).map(|_| Pcg64Mcg::from_rng(random));
    let found = effort.share(passes, |mut random, effort| {
        let mut cuts = vec![];
        let sums = system.odd_sums(&mut random, effort);
        let variants =
            |sum: &[usize]| if sum.iter().any(|&at| rows[at].len() > 1) { ZERO_HALF_VARIANTS } else { 1 };
        for sum in sums.iter().flat_map(|sum| std::iter::repeat_n(sum, variants(sum))) {
            let parts =
                Vec::from_iter(sum.iter().map(|&at| rows[at][random.random_range(0..rows[at].len())].row));
            effort.spend(parts.iter().map(|row| 30 * row.arcs().len() as u64).sum());
            let parts = || parts.iter().copied();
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

struct Equation<'a> {
    /// Those with the same large variables and parity are twins. The lightest stands for all in the elimination.
    name: u64,
    weight: f32,
    slack: f32,
    is_odd: bool,
    row: &'a Row,
}

/// One for each set of nearly tight twins that have a fractional arc, and those sets. An arc's variable is its value, or one
/// less its value if that is smaller.
fn equations<'a>(
    rows: &[&'a Row],
    values: &[f64],
    pools: &Pools,
    effort: &mut Effort,
) -> (System, Vec<SmallVec<[Equation<'a>; 2]>>) {
    effort.spend(rows.iter().map(|row| 20 + 4 * row.arcs().len() as u64).sum());
    let (mut system, mut variables) = (System::default(), vec![]);
    let slot = |(arc, &value): (u32, &f64)| {
        let distance = value.min(1.0 - value) as f32;
        (distance > ZERO_HALF_NEGLIGIBLE && pools.first(arc) == arc).then(|| {
            variables.push(system.variable(distance));
            NonZeroU32::MIN.saturating_add(variables.len() as u32 - 1)
        })
    };
    let mut slots: Vec<_> = (0..).zip(values).map(slot).collect();
    (0..slots.len()).for_each(|arc| slots[arc] = slots[pools.first(arc as u32) as usize]);
    let of = |row: &'a Row| {
        row.arcs().iter().filter_map(|&arc| Some(variables[slots[arc as usize]?.get() as usize - 1]))
    };
    let read = |&row: &&'a Row| {
        let slack = of(row)
            .next()
            .map(|_| row.slack(values).max(0.0) as f32)
            .filter(|&it| it < ZERO_HALF_MOST_SLACK)?;
        let high = row.arcs().iter().filter(|&&arc| is_high(values[arc as usize])).count();
        let is_odd = (row.least() + high as i32) % 2 != 0;
        let (name, small) = Variable::name_of_sum(of(row));
        Some(Equation { name: name ^ u64::from(is_odd), weight: slack + small, slack, is_odd, row })
    };
    let all = effort.share(rows.chunks(effort.stretch(rows.len())), |rows, _| {
        Vec::from_iter(rows.iter().filter_map(read))
    });
    // The sites between two streets all say the same.
    let (mut kept, mut places) = (Vec::<SmallVec<[Equation; 2]>>::new(), FxHashMap::default());
    for equation in all.into_iter().flatten() {
        let place = *places.entry(equation.name).or_insert(kept.len());
        match kept.get_mut(place) {
            Some(twins) => twins.push(equation),
            None => kept.push(smallvec![equation]),
        }
    }
    for twins in &mut kept {
        twins.sort_by(|a, b| a.weight.total_cmp(&b.weight));
        let most = twins[0].weight + ZERO_HALF_TWIN_SLACK;
        twins.retain(|twin| twin.weight <= most);
    }
    for &Equation { slack, is_odd, row, .. } in kept.iter().map(|twins| &twins[0]) {
        let slack = system.variable(slack + ZERO_HALF_EXTRA_SLACK);
        system.equation(of(row).chain([slack]), is_odd);
    }
    (system, kept)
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
