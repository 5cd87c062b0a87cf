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
    ends: Vec<u32>,
    thin: f64,
    /// These only keep their memory.
    pulls: Vec<f64>,
    pools: Vec<Pool>,
}

pub(super) struct Member {
    pub line: u32,
    pub anchor: f64,
    /// One over its step.
    pub weight: f64,
    pub discount: f64,
}

/// Neighbours that move together. Without the discount they would go to `pull / weight`.
#[derive(Clone, Copy)]
struct Pool {
    pull: f64,
    weight: f64,
    discount: f64,
    value: f64,
    end: usize,
}

impl Falling {
    pub fn add_chain(&mut self, members: impl Iterator<Item = Member>, thin: f64) {
        self.members.extend(members);
        self.ends.push(self.members.len() as u32);
        self.thin = thin;
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// Leaves the side no choice of where these lines go in its next step.
    pub fn project(&mut self, side: &mut Side, products: &[f32]) {
        let mut start = 0;
        for &end in &self.ends {
            let members = &self.members[std::mem::replace(&mut start, end as usize)..end as usize];
            // All beyond the greatest sum of pulls goes to 0, and that is most.
            let (mut sum, mut most, mut used) = (0.0, 0.0, 0);
            self.pulls.clear();
            for member in members {
                let (current, slope) = side.state(member.line as usize, products);
                let pull = member.weight * (member.anchor + current) - slope;
                self.pulls.push(pull);
                sum += pull + member.discount;
                (most, used) = if sum > most { (sum, self.pulls.len()) } else { (most, used) };
            }
            self.pools.clear();
            for (index, (&Member { weight, discount, .. }, &pull)) in
                members[..used].iter().zip(&self.pulls).enumerate()
            {
                let mut pool = Pool { pull, weight, discount, value: 0.0, end: index + 1 };
                loop {
                    pool.value = match pool.pull < self.thin * pool.weight {
                        true => {
                            self.thin * (pool.pull + pool.discount)
                                / (self.thin * pool.weight + pool.discount)
                        }
                        false => pool.pull / pool.weight,
                    };
                    let Some(before) = self.pools.pop_if(|before| before.value <= pool.value) else { break };
                    pool.pull += before.pull;
                    pool.weight += before.weight;
                    pool.discount += before.discount;
                }
                self.pools.push(pool);
            }
            let mut done = 0;
            for (end, value) in self
                .pools
                .iter()
                .map(|pool| (pool.end, pool.value.clamp(0.0, 1.0)))
                .chain([(members.len(), 0.0)])
            {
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
