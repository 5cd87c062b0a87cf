//! Finds odd sums of equations modulo two whose variables add up to little.
//!
//! Gaussian elimination takes the largest variable first (after Koster, Zymolka and Kutschka 2009). Small ones are
//! never eliminated. They are only weighed, by a sketch: a few bits for each, which cancel as the variables would.
//!
//! An equation with much slack is a *rider*. Pivots are added to it, and it to nothing, since no sum has room for two.

use crate::effort::Effort;
use crate::tuning::{Halving, PARITY_KEPT_ROOM, PARITY_SKETCH_WORDS};
use rand::Rng;
use search::mix;
use std::collections::BinaryHeap;
use std::ops::Range;

const NONE: u32 = u32::MAX;

/// The large variables, and the sketch of the small.
#[derive(Clone, Copy)]
pub enum Variable {
    Large(u32),
    Small(Sketch),
}

#[derive(Clone, Copy, Default)]
pub struct Sketch([u64; PARITY_SKETCH_WORDS]);

struct Equation {
    /// Where its large variables are listed.
    large: Range<u32>,
    small: Sketch,
    is_odd: bool,
    room: f32,
}

pub struct System {
    halving: Halving,
    small_count: u64,
    /// Of the large variables.
    values: Vec<f32>,
    equations: Vec<Equation>,
    lists: Vec<u32>,
}

/// What has become of one equation. It changes in place, so that all stay in the cache.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Sum {
    small: Sketch,
    /// Where its large variables are listed, in order, how many they are, and how many there is space for.
    start: u32,
    length: u16,
    space: u16,
    /// A hash of those, whose lowest bit says whether it is odd.
    name: u32,
    /// What its variables must stay below. It is less than 1 for a rider, and 0 once it is dropped.
    room: f32,
    /// The least is the best pivot. A rider is none, and nor is a sum that has been wanted.
    weight: f32,
    /// Its place in the history.
    made: u32,
    /// Another sum with the same first variable.
    next: u32,
    /// Where the best of its earlier forms is among the wanted.
    wanted: u32,
}

/// Here variables are numbered in the order of their elimination.
struct Elimination {
    halving: Halving,
    values: Vec<f32>,
    sums: Vec<Sum>,
    lists: Vec<u32>,
    /// For each variable, a sum that begins with it.
    firsts: Vec<u32>,
    /// The last sum whose name ended in these bits.
    named: Vec<u32>,
    /// For each form that a sum has had, the two that it was made from. The equations come first.
    history: Vec<[u32; 2]>,
    /// Places there, each after its merit.
    wanted: Vec<(f32, u32)>,
}

impl Sketch {
    fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] ^ other.0[word]))
    }

    fn bits(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

impl System {
    pub fn new(halving: Halving) -> Self {
        Self { halving, small_count: 0, values: vec![], equations: vec![], lists: vec![] }
    }

    pub fn variable(&mut self, value: f32) -> Variable {
        if value < self.halving.least_eliminated {
            return self.small(value);
        }
        self.values.push(value);
        Variable::Large(self.values.len() as u32 - 1)
    }

    /// One that is never eliminated, and takes this share of whatever room its sum has.
    pub fn small(&mut self, value: f32) -> Variable {
        self.small_count += 1;
        let (mut sketch, hash) = (Sketch::default(), mix(self.small_count).to_le_bytes());
        for &bit in &hash[1..][..(value / self.halving.bit_value + f32::from(hash[0]) / 256.0) as usize] {
            sketch.0[usize::from(bit / 64)] ^= 1 << (bit % 64);
        }
        Variable::Small(sketch)
    }

    /// A hash of the large ones that do not cancel, and about what the small ones add up to.
    pub fn name_of_sum(&self, variables: impl Iterator<Item = Variable>) -> (u64, f32) {
        variables.fold((0, 0.0), |(name, value), variable| match variable {
            Variable::Large(large) => (name ^ mix(u64::from(large) + 1), value),
            Variable::Small(sketch) => (name, value + self.halving.bit_value * sketch.bits() as f32),
        })
    }

    /// Adds the next equation: these variables, which may repeat, add up to an odd or an even number.
    /// One that leaves them less `room` than 1 is a rider.
    pub fn equation(&mut self, variables: impl Iterator<Item = Variable>, is_odd: bool, room: f32) {
        let (start, mut small) = (self.lists.len() as u32, Sketch::default());
        for variable in variables {
            match variable {
                Variable::Large(large) => self.lists.push(large),
                Variable::Small(sketch) => small = small.plus(sketch),
            }
        }
        self.lists[start as usize..].sort_unstable();
        let mut end = start as usize;
        for index in start as usize..self.lists.len() {
            let repeats = end > start as usize && self.lists[end - 1] == self.lists[index];
            self.lists[end] = self.lists[index];
            end = if repeats { end - 1 } else { end + 1 };
        }
        self.lists.truncate(end);
        self.equations.push(Equation { large: start..end as u32, small, is_odd, room });
    }

    /// The equations of some wanted sums, best first, less those that are much like earlier ones.
    pub fn odd_sums(&self, pass: usize, random: &mut impl Rng, effort: &mut Effort) -> Vec<Vec<usize>> {
        effort.spend(40 * (self.values.len() + self.equations.len()) as u64 + 10 * self.lists.len() as u64);
        let mut elimination = self.in_random_order(self.halving.of_pass(pass), random);
        elimination.run(effort);
        let Elimination { history, mut wanted, .. } = elimination;
        wanted.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut uses = vec![0; self.equations.len()];
        let is_new = |parts: &Vec<usize>| {
            let is_new =
                parts.iter().map(|&part| uses[part]).sum::<usize>() < self.halving.uses * parts.len();
            parts.iter().for_each(|&part| uses[part] += usize::from(is_new));
            is_new
        };
        wanted.into_iter().map(|sum| equations_of(sum.1, &history)).filter(is_new).collect()
    }

    fn in_random_order(&self, halving: Halving, random: &mut impl Rng) -> Elimination {
        // Positive floats are in the order of their bits.
        let key = |(index, value): (u64, &f32)| {
            let noise = random.random_range(1.0..halving.noise).powi(halving.noise_power);
            u64::from(!(value * noise).to_bits()) << 32 | index
        };
        let mut order: Vec<u64> = (0..).zip(&self.values).map(key).collect();
        order.sort_unstable();
        let mut numbers = vec![0; order.len()];
        (0..).zip(&order).for_each(|(number, &key)| numbers[key as u32 as usize] = number);
        let count = self.equations.len();
        let mut elimination = Elimination {
            halving,
            values: order.iter().map(|&key| self.values[key as u32 as usize]).collect(),
            sums: Vec::with_capacity(count),
            lists: Vec::with_capacity(4 * self.lists.len()),
            firsts: vec![NONE; order.len()],
            named: vec![NONE; if halving.has_riders() { (2 * count).next_power_of_two() } else { 0 }],
            history: vec![[NONE; 2]; count],
            wanted: vec![],
        };
        let mut own = vec![];
        for (made, &Equation { ref large, small, is_odd, room }) in (0..).zip(&self.equations) {
            let large = &self.lists[large.start as usize..large.end as usize];
            own.clear();
            own.extend(large.iter().map(|&variable| numbers[variable as usize]));
            if own.len() <= halving.longest {
                own.sort_unstable();
            }
            let name = own.iter().fold(is_odd.into(), |name, &it| name ^ name_of(it));
            let (start, length, space, weight, next, wanted) = (0, 0, 0, 0.0, NONE, NONE);
            elimination.sums.push(Sum {
                small,
                start,
                length,
                space,
                name,
                room,
                weight,
                made,
                next,
                wanted,
            });
            elimination.file(made, &own);
        }
        elimination
    }
}

/// A sum comes after its parts, so by taking the latest first, equal ones meet and cancel.
fn equations_of(sum: u32, history: &[[u32; 2]]) -> Vec<usize> {
    let (mut open, mut equations) = (BinaryHeap::from([sum]), vec![]);
    while let Some(sum) = open.pop() {
        match history[sum as usize] {
            _ if open.peek() == Some(&sum) => _ = open.pop(),
            [NONE, _] => equations.push(sum as usize),
            parts => open.extend(parts),
        }
    }
    equations
}

fn name_of(variable: u32) -> u32 {
    (mix(u64::from(variable) + 1) as u32) << 1
}

/// The numbers that are in just one of two sorted lists.
#[inline]
fn either<'a>(a: &[u32], b: &[u32], merged: &'a mut [u32]) -> &'a [u32] {
    let (mut length, mut i, mut j) = (0, 0, 0);
    while let (Some(&x), Some(&y)) = (a.get(i), b.get(j)) {
        merged[length] = x.min(y);
        length += usize::from(x != y);
        i += usize::from(x <= y);
        j += usize::from(y <= x);
    }
    let rest = if i < a.len() { &a[i..] } else { &b[j..] };
    merged[length..length + rest.len()].copy_from_slice(rest);
    &merged[..length + rest.len()]
}

impl Sum {
    /// Its variables but the first.
    fn rest<'a>(&self, lists: &'a [u32]) -> &'a [u32] {
        &lists[self.start as usize + 1..][..usize::from(self.length) - 1]
    }

    /// What its large variables must stay below.
    fn spare(&self, halving: &Halving) -> f32 {
        self.room * (halving.most_share - halving.bit_value * self.small.bits() as f32)
    }
}

impl Elimination {
    /// Weighs a sum that now has these `large` variables, and lists it under the first, unless it is of no more use.
    #[inline(always)]
    fn file(&mut self, index: u32, large: &[u32]) {
        let Self { halving, values, sums, lists, firsts, named, wanted, .. } = self;
        let sum = &mut sums[index as usize];
        let (bits, rides) = (sum.small.bits(), sum.room < 1.0 || sum.wanted != NONE);
        // Most riders are too heavy by their first variable alone.
        let is_heavy = rides && large.first().is_some_and(|&first| values[first as usize] >= sum.room);
        let of_large = if is_heavy { 1.0 } else { large.iter().map(|&it| values[it as usize]).sum::<f32>() };
        let value = of_large + sum.room * halving.bit_value * bits as f32;
        let is_wanted = sum.name % 2 == 1 && value < sum.room * halving.most_share;
        if is_wanted {
            let merit = match halving.has_riders() {
                true => (sum.room - of_large) / (bits as f32 + 2.0).sqrt(),
                false => -value,
            };
            match wanted.get_mut(sum.wanted as usize) {
                Some(known) if known.0 < merit => *known = (merit, sum.made),
                Some(_) => {}
                None => {
                    sum.wanted = wanted.len() as u32;
                    wanted.push((merit, sum.made));
                }
            }
        }
        if large.is_empty()
            || large.len() + bits as usize > halving.longest
            || is_wanted && !halving.has_riders()
        {
            return;
        }
        sum.weight = if rides || is_wanted { f32::INFINITY } else { value };
        // Of two with the same variables, the one with less to spare would only find the other's cut again.
        let (name, spare, mask) = (sum.name, sum.spare(halving), named.len().wrapping_sub(1));
        if let Some(last) = named.get_mut(name as usize >> 1 & mask) {
            match sums.get_mut(*last as usize).filter(|twin| twin.name == name && *last != index) {
                Some(twin) if twin.spare(halving) >= spare => return,
                Some(twin) => twin.room = 0.0,
                None => {}
            }
            *last = index;
        }
        let sum = &mut sums[index as usize];
        if large.len() > sum.space.into() {
            (sum.start, sum.space) = (lists.len() as u32, (2 * large.len()).min(halving.longest) as u16);
            lists.resize(lists.len() + usize::from(sum.space), 0);
        }
        lists[sum.start as usize..][..large.len()].copy_from_slice(large);
        (sum.length, sum.next) =
            (large.len() as u16, std::mem::replace(&mut firsts[large[0] as usize], index));
    }

    /// Lets a sum whose first variable nothing cancels ride on, with that taken off its room.
    fn keep(&mut self, index: u32, variable: usize) {
        let Self { values, sums, lists, firsts, halving, .. } = self;
        let sum = &mut sums[index as usize];
        let room = sum.room - values[variable];
        if halving.has_riders()
            && sum.length > 1
            && room > (PARITY_KEPT_ROOM * sum.room).max(1.0 - halving.most_slack)
        {
            (sum.room, sum.weight, sum.start, sum.length, sum.space) =
                (room, f32::INFINITY, sum.start + 1, sum.length - 1, sum.space - 1);
            sum.name ^= name_of(variable as u32);
            sum.next = std::mem::replace(&mut firsts[lists[sum.start as usize] as usize], index);
        }
    }

    fn run(&mut self, effort: &mut Effort) {
        let (mut rivals, mut merged) = (vec![], vec![0; 2 * self.halving.longest]);
        for variable in 0..self.firsts.len() {
            let (sums, is_sum) = (&self.sums, |sum: u32| (sum != NONE).then_some(sum));
            let all =
                std::iter::successors(is_sum(self.firsts[variable]), |&sum| is_sum(sums[sum as usize].next));
            rivals.clear();
            rivals.extend(all.filter(|&sum| sums[sum as usize].room > 0.0));
            let weight = |sum: u32| sums[sum as usize].weight;
            let least = rivals.iter().min_by(|&&a, &&b| weight(a).total_cmp(&weight(b)));
            let Some(&least) = least.filter(|&&least| weight(least).is_finite()) else {
                rivals.iter().for_each(|&index| self.keep(index, variable));
                continue;
            };
            let (pivot, mut work) = (sums[least as usize], 0);
            for &index in rivals.iter().filter(|&&index| index != least) {
                let sum = &mut self.sums[index as usize];
                work += 40 + 4 * u64::from(sum.length + pivot.length);
                let large = either(sum.rest(&self.lists), pivot.rest(&self.lists), &mut merged);
                self.history.push([sum.made, pivot.made]);
                (sum.small, sum.name, sum.made) =
                    (sum.small.plus(pivot.small), sum.name ^ pivot.name, self.history.len() as u32 - 1);
                self.file(index, large);
            }
            if pivot.name % 2 == 1 {
                self.keep(least, variable);
            }
            if !effort.spend(work) {
                return;
            }
        }
    }
}
