//! Finds odd sums of equations modulo two whose variables add up to little.
//!
//! Gaussian elimination takes the largest variable first (after Koster, Zymolka and Kutschka 2009). Small ones are
//! never eliminated. They are only weighed, by a sketch: a few bits for each, which cancel as the variables would.
//!
//! An equation with much slack is a *rider*. Pivots are added to it, and it to nothing, since no sum has room for two.

use crate::effort::Effort;
use crate::tuning::{Halving, PARITY_SKETCH_WORDS};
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

#[derive(Clone)]
struct Sum {
    /// Where its large variables are listed, in order.
    large: Range<u32>,
    small: Sketch,
    is_odd: bool,
    /// What its variables must stay below. It is less than 1 for a rider.
    room: f32,
    /// The least is the best pivot. A rider is none, and nor is a sum that has been wanted.
    weight: f32,
    /// The two sums that it was made from, unless it is an equation.
    parts: [u32; 2],
    /// Another sum with the same first variable.
    next: u32,
    /// Where the best of its earlier forms is among the wanted.
    wanted: u32,
}

pub struct System {
    halving: Halving,
    small_count: u64,
    /// Of the large variables.
    values: Vec<f32>,
    sums: Vec<Sum>,
    lists: Vec<u32>,
}

/// Here variables are numbered in the order of their elimination.
struct Elimination {
    system: System,
    /// For each variable, a sum that begins with it.
    firsts: Vec<u32>,
    /// Each after its merit.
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
        Self { halving, small_count: 0, values: vec![], sums: vec![], lists: vec![] }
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
        let (large, parts) = (start..self.lists.len() as u32, [NONE; 2]);
        self.sums.push(Sum { large, small, is_odd, room, weight: 0.0, parts, next: NONE, wanted: NONE });
    }

    /// The equations of some wanted sums, best first, less those that are much like earlier ones.
    pub fn odd_sums(&self, random: &mut impl Rng, effort: &mut Effort) -> Vec<Vec<usize>> {
        effort.spend(40 * (self.values.len() + self.sums.len()) as u64 + 10 * self.lists.len() as u64);
        let mut elimination = self.in_random_order(random);
        elimination.run(effort);
        let Elimination { system, mut wanted, .. } = elimination;
        wanted.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut uses = vec![0; self.sums.len()];
        let is_new = |parts: &Vec<usize>| {
            let is_new =
                parts.iter().map(|&part| uses[part]).sum::<usize>() < self.halving.uses * parts.len();
            parts.iter().for_each(|&part| uses[part] += usize::from(is_new));
            is_new
        };
        wanted.into_iter().map(|sum| system.equations_of(sum.1)).filter(is_new).collect()
    }

    fn in_random_order(&self, random: &mut impl Rng) -> Elimination {
        // Positive floats are in the order of their bits.
        let key = |(index, value): (u64, &f32)| {
            let noise = random.random_range(1.0..self.halving.noise).powi(self.halving.noise_power);
            u64::from(!(value * noise).to_bits()) << 32 | index
        };
        let mut order: Vec<u64> = (0..).zip(&self.values).map(key).collect();
        order.sort_unstable();
        let mut numbers = vec![0; order.len()];
        (0..).zip(&order).for_each(|(number, &key)| numbers[key as u32 as usize] = number);
        let system = System {
            values: order.iter().map(|&key| self.values[key as u32 as usize]).collect(),
            sums: Vec::with_capacity(8 * self.sums.len()),
            lists: Vec::with_capacity(16 * self.lists.len()),
            ..Self::new(self.halving)
        };
        let mut elimination = Elimination { system, firsts: vec![NONE; order.len()], wanted: vec![] };
        let mut own = vec![];
        for sum in &self.sums {
            own.clear();
            own.extend(self.list(sum).iter().map(|&variable| numbers[variable as usize]));
            own.sort_unstable();
            let lists = &mut elimination.system.lists;
            let start = lists.len() as u32;
            lists.extend(own.chunk_by(|a, b| a == b).filter(|same| same.len() % 2 == 1).map(|same| same[0]));
            elimination.add(start, sum.clone());
        }
        elimination
    }

    fn list(&self, sum: &Sum) -> &[u32] {
        &self.lists[sum.large.start as usize..sum.large.end as usize]
    }

    /// A sum comes after its parts, so by taking the latest first, equal ones meet and cancel.
    fn equations_of(&self, sum: u32) -> Vec<usize> {
        let (mut open, mut equations) = (BinaryHeap::from([sum]), vec![]);
        while let Some(sum) = open.pop() {
            match self.sums[sum as usize].parts {
                _ if open.peek() == Some(&sum) => _ = open.pop(),
                [NONE, _] => equations.push(sum as usize),
                parts => open.extend(parts),
            }
        }
        equations
    }

    /// Lists the large variables that are in just one of two sums.
    fn list_either(&mut self, a: &Sum, b: &Sum) {
        let start = self.lists.len();
        self.lists.resize(start + a.large.len() + b.large.len(), 0);
        let (old, merged) = self.lists.split_at_mut(start);
        let [a, b] = [a, b].map(|sum| &old[sum.large.start as usize + 1..sum.large.end as usize]);
        let (mut length, mut i, mut j) = (0, 0, 0);
        while let (Some(&x), Some(&y)) = (a.get(i), b.get(j)) {
            merged[length] = x.min(y);
            length += usize::from(x != y);
            i += usize::from(x <= y);
            j += usize::from(y <= x);
        }
        for &variable in if i < a.len() { &a[i..] } else { &b[j..] } {
            merged[length] = variable;
            length += 1;
        }
        self.lists.truncate(start + length);
    }
}

impl Elimination {
    /// Adds the sum whose large variables are listed from `start` on.
    fn add(&mut self, start: u32, mut sum: Sum) {
        let System { values, sums, lists, halving, .. } = &mut self.system;
        let (own, bits, index) = (&lists[start as usize..], sum.small.bits(), sums.len() as u32);
        let large = own.iter().map(|&variable| values[variable as usize]).sum::<f32>();
        let value = large + sum.room * halving.bit_value * bits as f32;
        let is_wanted = sum.is_odd && value < sum.room * halving.most_share;
        if is_wanted {
            let merit = match halving.has_riders() {
                true => (sum.room - large) / (bits as f32 + 2.0).sqrt(),
                false => -value,
            };
            match self.wanted.get_mut(sum.wanted as usize) {
                Some(known) if known.0 < merit => *known = (merit, index),
                Some(_) => {}
                None => {
                    sum.wanted = self.wanted.len() as u32;
                    self.wanted.push((merit, index));
                }
            }
        }
        let rides = sum.room < 1.0 || sum.wanted != NONE;
        sum.weight = if rides { f32::INFINITY } else { value };
        let goes_on = own.len() + bits as usize <= halving.longest && (!is_wanted || halving.has_riders());
        if let Some(&first) = own.first().filter(|_| goes_on) {
            sum.next = std::mem::replace(&mut self.firsts[first as usize], index);
        } else if sum.parts[0] != NONE && !is_wanted {
            return lists.truncate(start as usize);
        }
        sums.push(Sum { large: start..lists.len() as u32, ..sum });
    }

    fn run(&mut self, effort: &mut Effort) {
        let mut rivals = vec![];
        for variable in 0..self.firsts.len() {
            let (sums, is_sum) = (&self.system.sums, |sum: u32| (sum != NONE).then_some(sum));
            rivals.clear();
            rivals.extend(std::iter::successors(is_sum(self.firsts[variable]), |&sum| {
                is_sum(sums[sum as usize].next)
            }));
            let weight = |sum: u32| sums[sum as usize].weight;
            let least = rivals.iter().min_by(|&&a, &&b| weight(a).total_cmp(&weight(b)));
            let Some(&least) = least.filter(|&&least| weight(least).is_finite()) else {
                continue;
            };
            let pivot = sums[least as usize].clone();
            for &index in rivals.iter().filter(|&&index| index != least) {
                let (sum, start) = (self.system.sums[index as usize].clone(), self.system.lists.len() as u32);
                if !effort.spend(40 + 4 * (sum.large.len() + pivot.large.len()) as u64) {
                    return;
                }
                self.system.list_either(&sum, &pivot);
                let (is_odd, small) = (sum.is_odd != pivot.is_odd, sum.small.plus(pivot.small));
                self.add(start, Sum { is_odd, small, parts: [index, least], ..sum });
            }
        }
    }
}
