//! The rows as equations modulo two, whose odd sums are zero-half cuts.
//!
//! Once the first cuts are in, the values are mostly a tree with a tenth of something else mixed in. A cut can then be
//! violated only if it is tight at that tree, and so has just one row that the tree leaves slack. Such a row has a slack
//! of nearly 1, and the rest of its sum must fit in the room that is left. See `journal/slack-rows.md`.

use super::parity::System;
use super::pools::{Pools, is_high};
use super::row::Row;
use crate::effort::Effort;
use crate::tuning::{Halving, ZERO_HALF_NEGLIGIBLE};
use rand::Rng;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use std::num::NonZeroU32;

/// One for each set of twins that have a fractional arc. An arc's variable is its value, or one less its value if that
/// is smaller.
pub(super) struct Equations<'a> {
    pub system: System,
    twins: Vec<SmallVec<[Equation<'a>; 2]>>,
}

struct Equation<'a> {
    /// Those with the same large variables and parity are twins. The lightest stands for all in the elimination.
    name: u64,
    weight: f32,
    slack: f32,
    is_odd: bool,
    row: &'a Row,
}

impl<'a> Equations<'a> {
    pub fn new(
        rows: &[&'a Row],
        values: &[f64],
        pools: &Pools,
        halving: Halving,
        effort: &mut Effort,
    ) -> Self {
        effort.spend(rows.iter().map(|row| 20 + 4 * row.arcs().len() as u64).sum());
        let (mut system, mut variables) = (System::new(halving), vec![]);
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
            let slack = of(row).next().map(|_| row.slack(values).max(0.0) as f32);
            let slack = slack.filter(|&it| it < halving.most_slack)?;
            let high = row.arcs().iter().filter(|&&arc| is_high(values[arc as usize])).count();
            let is_odd = (row.least() + high as i32) % 2 != 0;
            let (name, small) = system.name_of_sum(of(row));
            Some(Equation { name: name ^ u64::from(is_odd), weight: slack + small, slack, is_odd, row })
        };
        let all = effort.share(rows.chunks(effort.stretch(rows.len())), |rows, _| {
            Vec::from_iter(rows.iter().filter_map(read))
        });
        let twins = twins(all.into_iter().flatten(), halving.twin_slack);
        for &Equation { slack, is_odd, row, .. } in twins.iter().map(|twins| &twins[0]) {
            let (slack, room) = if slack > halving.rider_slack {
                (0.0, 1.0 - slack)
            } else {
                (slack + halving.extra_slack, 1.0)
            };
            let slack = (slack > ZERO_HALF_NEGLIGIBLE).then(|| system.variable(slack));
            let length = halving.has_riders().then(|| system.small(halving.bit_value));
            system.equation(of(row).chain(slack).chain(length), is_odd, room);
        }
        Self { system, twins }
    }

    pub fn has_twins(&self, equation: usize) -> bool {
        self.twins[equation].len() > 1
    }

    /// One of those that an equation stands for.
    pub fn row(&self, equation: usize, random: &mut impl Rng) -> &'a Row {
        let twins = &self.twins[equation];
        twins[random.random_range(0..twins.len())].row
    }
}

/// The sites between two streets all say the same. Each set has the lightest first, and only those within some `slack` of it.
fn twins<'a>(equations: impl Iterator<Item = Equation<'a>>, slack: f32) -> Vec<SmallVec<[Equation<'a>; 2]>> {
    let (mut sets, mut places) = (Vec::<SmallVec<[Equation; 2]>>::new(), FxHashMap::default());
    for equation in equations {
        let place = *places.entry(equation.name).or_insert(sets.len());
        match sets.get_mut(place) {
            Some(twins) => twins.push(equation),
            None => sets.push(smallvec![equation]),
        }
    }
    for twins in &mut sets {
        twins.sort_by(|a, b| a.weight.total_cmp(&b.weight));
        let most = twins[0].weight + slack;
        twins.retain(|twin| twin.weight <= most);
    }
    sets
}
