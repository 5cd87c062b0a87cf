//! Finds odd sums of equations modulo two whose variables add up to little.
//!
//! Gaussian elimination takes the largest variable first (after Koster, Zymolka and Kutschka 2009). Small ones are
//! never eliminated, but they are most of a sum. So they are only weighed, by a sketch: a few bits for each, which
//! cancel as the variables would.

use crate::effort::Effort;
use crate::tuning::{
    PARITY_BIT_VALUE, PARITY_LEAST_ELIMINATED, PARITY_LONGEST_SUMS, PARITY_MOST_USES, PARITY_MOST_VALUE,
    PARITY_NOISES, PARITY_SKETCH_WORDS,
};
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
    /// Of all its variables.
    value: f32,
    /// The two sums that it was made from, unless it is an equation.
    parts: [u32; 2],
    /// Another sum with the same first variable.
    next: u32,
}

#[derive(Default)]
pub struct System {
    /// Its sums are then shorter, and its order far more random.
    pub has_chains: bool,
    /// Of the large variables.
    values: Vec<f32>,
    small_count: u64,
    sums: Vec<Sum>,
    lists: Vec<u32>,
}

/// Here variables are numbered in the order of their elimination.
struct Elimination {
    system: System,
    /// For each variable, a sum that begins with it.
    firsts: Vec<u32>,
    wanted: Vec<u32>,
}

impl Sketch {
    fn add(&mut self, other: Self) {
        (0..PARITY_SKETCH_WORDS).for_each(|word| self.0[word] ^= other.0[word]);
    }

    fn bits(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

impl Variable {
    /// A hash of the large ones that do not cancel, and about what the small ones add up to.
    pub fn name_of_sum(variables: impl Iterator<Item = Self>) -> (u64, f32) {
        variables.fold((0, 0.0), |(name, value), variable| match variable {
            Self::Large(large) => (name ^ mix(u64::from(large) + 1), value),
            Self::Small(sketch) => (name, value + PARITY_BIT_VALUE * sketch.bits() as f32),
        })
    }
}

impl System {
    pub fn variable(&mut self, value: f32) -> Variable {
        if value >= PARITY_LEAST_ELIMINATED {
            self.values.push(value);
            return Variable::Large(self.values.len() as u32 - 1);
        }
        self.small_count += 1;
        let (mut sketch, hash) = (Sketch::default(), mix(self.small_count).to_le_bytes());
        for &bit in &hash[1..][..(value / PARITY_BIT_VALUE + f32::from(hash[0]) / 256.0) as usize] {
            sketch.0[usize::from(bit / 64)] ^= 1 << (bit % 64);
        }
        Variable::Small(sketch)
    }

    /// Adds the next equation: these variables, which may repeat, add up to an odd or an even number.
    pub fn equation(&mut self, variables: impl Iterator<Item = Variable>, is_odd: bool) {
        let (start, mut small) = (self.lists.len(), Sketch::default());
        for variable in variables {
            match variable {
                Variable::Large(large) => self.lists.push(large),
                Variable::Small(sketch) => small.add(sketch),
            }
        }
        let large = start as u32..self.lists.len() as u32;
        self.sums.push(Sum { large, small, is_odd, value: 0.0, parts: [NONE; 2], next: NONE });
    }

    /// The equations of some wanted sums, best first, less those that are much like earlier ones.
    pub fn odd_sums(&self, random: &mut impl Rng, effort: &mut Effort) -> Vec<Vec<usize>> {
        effort.spend(40 * (self.values.len() + self.sums.len()) as u64 + 10 * self.lists.len() as u64);
        let mut elimination = self.in_random_order(random);
        elimination.run(effort);
        let Elimination { system, mut wanted, .. } = elimination;
        wanted.sort_by(|&a, &b| system.sums[a as usize].value.total_cmp(&system.sums[b as usize].value));
        let mut uses = vec![0; self.sums.len()];
        let is_new = |parts: &Vec<usize>| {
            let is_new = parts.iter().map(|&part| uses[part]).sum::<usize>() < PARITY_MOST_USES * parts.len();
            parts.iter().for_each(|&part| uses[part] += usize::from(is_new));
            is_new
        };
        wanted.into_iter().map(|sum| system.equations_of(sum)).filter(is_new).collect()
    }

    fn in_random_order(&self, random: &mut impl Rng) -> Elimination {
        let noise = PARITY_NOISES[usize::from(self.has_chains)];
        // Positive floats are in the order of their bits.
        let key = |(index, value): (u64, &f32)| {
            u64::from(!(value * random.random_range(1.0..noise)).to_bits()) << 32 | index
        };
        let mut order: Vec<u64> = (0..).zip(&self.values).map(key).collect();
        order.sort_unstable();
        let mut numbers = vec![0; order.len()];
        (0..).zip(&order).for_each(|(number, &key)| numbers[key as u32 as usize] = number);
        let system = System {
            has_chains: self.has_chains,
            values: order.iter().map(|&key| self.values[key as u32 as usize]).collect(),
            sums: Vec::with_capacity(4 * self.sums.len()),
            lists: Vec::with_capacity(8 * self.lists.len()),
            small_count: 0,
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
            elimination.add(start, sum.small, sum.is_odd, [NONE; 2]);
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
    fn add(&mut self, start: u32, small: Sketch, is_odd: bool, parts: [u32; 2]) {
        let System { values, sums, lists, has_chains, .. } = &mut self.system;
        let longest = PARITY_LONGEST_SUMS[usize::from(*has_chains)];
        let (large, bits, index) = (&lists[start as usize..], small.bits(), sums.len() as u32);
        let value = large.iter().map(|&variable| values[variable as usize]).sum::<f32>()
            + PARITY_BIT_VALUE * bits as f32;
        let mut next = NONE;
        if is_odd && value < PARITY_MOST_VALUE {
            self.wanted.push(index);
        } else if let Some(&first) = large.first().filter(|_| large.len() + bits as usize <= longest) {
            next = std::mem::replace(&mut self.firsts[first as usize], index);
        } else if parts[0] != NONE {
            return lists.truncate(start as usize);
        }
        sums.push(Sum { large: start..lists.len() as u32, small, is_odd, value, parts, next });
    }

    fn run(&mut self, effort: &mut Effort) {
        let mut rivals = vec![];
        for variable in 0..self.firsts.len() {
            let (sums, is_sum) = (&self.system.sums, |sum: u32| (sum != NONE).then_some(sum));
            rivals.clear();
            rivals.extend(std::iter::successors(is_sum(self.firsts[variable]), |&sum| {
                is_sum(sums[sum as usize].next)
            }));
            let value = |sum: u32| sums[sum as usize].value;
            let Some(&least) = rivals.iter().min_by(|&&a, &&b| value(a).total_cmp(&value(b))) else {
                continue;
            };
            let pivot = sums[least as usize].clone();
            for &index in rivals.iter().filter(|&&index| index != least) {
                let (mut sum, start) =
                    (self.system.sums[index as usize].clone(), self.system.lists.len() as u32);
                if !effort.spend(40 + 4 * (sum.large.len() + pivot.large.len()) as u64) {
                    return;
                }
                self.system.list_either(&sum, &pivot);
                sum.small.add(pivot.small);
                self.add(start, sum.small, sum.is_odd != pivot.is_odd, [index, least]);
            }
        }
    }
}
