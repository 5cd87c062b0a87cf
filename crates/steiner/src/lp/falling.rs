//! The gradient steps' variables along chains, which must fall from each chain's tail to its head.
//!
//! A step is projected onto that order by pooling adjacent violators (Ayer and others 1955). So what a cut pays for a
//! chain's last arc reaches its first in one step, where rows between neighbours would pass it on an arc at a time.

use super::chains::Chains;
use super::digraph::Arc;
use super::side::Side;

/// Only an arc that is in some row has a variable. That stands for the arcs before it too, and has their cost.
#[derive(Default)]
pub(super) struct Variables {
    /// Those of the chains that have several, in order, and where each chain's end.
    arcs: Vec<Arc>,
    ends: Vec<u32>,
    /// For each arc, one more than the number of its chain among those.
    chains: Vec<u32>,
}

impl Variables {
    /// Moves the `costs` on to the arcs that have variables, and leaves the others none.
    pub fn new(chains: &Chains, is_in_a_row: impl Fn(usize) -> bool, costs: &mut [f64]) -> Self {
        let mut own = Self { arcs: vec![], ends: vec![0], chains: vec![0; costs.len()] };
        for arcs in chains.long_ones() {
            let (first, mut cost) = (own.arcs.len(), 0.0);
            for &arc in arcs {
                cost += std::mem::take(&mut costs[arc as usize]);
                if is_in_a_row(arc as usize) {
                    costs[arc as usize] = std::mem::take(&mut cost);
                    own.arcs.push(arc);
                }
            }
            if own.arcs.len() > first + 1 {
                own.arcs[first..].iter().for_each(|&arc| own.chains[arc as usize] = own.ends.len() as u32);
                own.ends.push(own.arcs.len() as u32);
            } else {
                own.arcs.truncate(first);
            }
        }
        own
    }

    /// All the variables of the arc's chain, if there are several.
    pub fn beside(&self, arc: Arc) -> &[Arc] {
        match self.chains.get(arc as usize).map(|&chain| chain as usize) {
            Some(chain @ 1..) => &self.arcs[self.ends[chain - 1] as usize..self.ends[chain] as usize],
            _ => &[],
        }
    }

    /// Gives the arcs with no variable their values.
    pub fn spread(chains: &Chains, costs: &[f64], values: &mut [f64]) {
        for arcs in chains.long_ones() {
            let mut value = 0.0f64;
            for arc in arcs.iter().rev().map(|&arc| arc as usize) {
                value = if costs[arc] > 0.0 { values[arc].max(value) } else { value };
                values[arc] = value;
            }
        }
    }
}

/// Those of one shard.
#[derive(Default)]
pub(super) struct Falling {
    members: Vec<Member>,
    /// For each chain, where its members end, and how many of them the last step left above 0.
    chains: Vec<(u32, u32)>,
    thin: f64,
    /// This only keeps its memory.
    pools: Vec<Pool>,
}

pub(super) struct Member {
    pub line: u32,
    pub anchor: f64,
    /// One over its step.
    pub weight: f64,
    /// Its reduced cost at the anchor.
    pub slope: f64,
    pub discount: f64,
}

/// Neighbours that move together. Without the discount they would go to `pull / weight`.
#[derive(Clone, Copy)]
struct Pool {
    pull: f64,
    weight: f64,
    discount: f64,
    end: usize,
}

impl Pool {
    /// Where it goes, as a numerator and a denominator, since a division for each comparison would be most of a step.
    fn fraction(&self, thin: f64) -> (f64, f64) {
        let discounted = (thin * (self.pull + self.discount), thin * self.weight + self.discount);
        std::hint::select_unpredictable(self.pull < thin * self.weight, discounted, (self.pull, self.weight))
    }

    fn is_below(&self, other: &Self, thin: f64) -> bool {
        let (own, other) = (self.fraction(thin), other.fraction(thin));
        own.0 * other.1 <= other.0 * own.1
    }
}

impl Falling {
    pub fn add_chain(&mut self, members: impl Iterator<Item = Member>, thin: f64) {
        let start = self.members.len();
        self.members.extend(members);
        self.chains.push((self.members.len() as u32, (self.members.len() - start) as u32));
        self.thin = thin;
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// Leaves the side no choice of where these lines go in its next step.
    pub fn project(&mut self, side: &mut Side, products: &[f32]) {
        let mut start = 0;
        for (end, was_used) in &mut self.chains {
            let members = &self.members[std::mem::replace(&mut start, *end as usize)..*end as usize];
            let pull = |member: &Member| {
                let (current, product) = (side.current(member.line as usize), products[member.line as usize]);
                member.weight * (member.anchor + current) - (member.slope + f64::from(product))
            };
            // All beyond the greatest sum of pulls goes to 0, and that is most.
            let (mut sum, mut most, mut used) = (0.0, 0.0, 0);
            for (count, member) in (1..).zip(members) {
                sum += pull(member) + member.discount;
                (most, used) = std::hint::select_unpredictable(sum > most, (sum, count), (most, used));
            }
            let moved = std::mem::replace(was_used, used).max(used) as usize;
            if moved == 0 {
                continue;
            }
            self.pools.clear();
            for (end, member) in (1..).zip(&members[..used as usize]) {
                let mut pool =
                    Pool { pull: pull(member), weight: member.weight, discount: member.discount, end };
                while let Some(before) = self.pools.pop_if(|before| before.is_below(&pool, self.thin)) {
                    pool.pull += before.pull;
                    pool.weight += before.weight;
                    pool.discount += before.discount;
                }
                self.pools.push(pool);
            }
            let value = |pool: &Pool| {
                let (pull, weight) = pool.fraction(self.thin);
                (pool.end, (pull / weight).clamp(0.0, 1.0))
            };
            let mut done = 0;
            for (end, value) in self.pools.iter().map(value).chain([(moved, 0.0)]) {
                for member in &members[std::mem::replace(&mut done, end)..end] {
                    side.pin(member.line as usize, value - member.anchor);
                }
            }
        }
    }

    /// After the last step: lets the side tell again which lines have ended at 0.
    pub fn release(&self, side: &mut Side) {
        self.members.iter().for_each(|member| side.pin(member.line as usize, -member.anchor));
    }
}
