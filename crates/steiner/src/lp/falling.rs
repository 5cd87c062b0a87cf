//! The primal step along chains, whose values must fall from each chain's tail to its head.
//!
//! A step is projected onto that order by pooling adjacent violators (Ayer and others 1955). So what a cut pays for a
//! chain's last arc reaches its first in one step, where rows between neighbours would pass it on an arc at a time.
//!
//! Pooling is all branches. But in 99 steps of 100 a chain has the pools that it had before, and that can be tested with
//! none. So eight chains lie side by side in a *bundle*, and only one that fails the test is pooled afresh.
//! See `journal/chains-in-lanes.md`.

use super::matrix::{Block, LANES};
use super::side::single;

type Wide = [f64; LANES];

const ZEROS: Wide = [0.0; LANES];

/// Those of one shard. Its lines run through the bundles, a block for each place along their chains.
#[derive(Default)]
pub(super) struct Falling {
    /// How many blocks each bundle has.
    lengths: Vec<u32>,
    members: Vec<Members>,
    /// All relative to the anchor, as in a [`Side`](super::side::Side).
    current: Vec<Block>,
    origin: Vec<Block>,
    projected: Vec<Block>,
    thin: f64,
    /// These only keep their memory.
    step: Vec<Block>,
    sums: Vec<Sums>,
    pools: Vec<Pool>,
}

pub(super) struct Member {
    pub anchor: f64,
    /// One over its step.
    pub weight: f64,
    /// Its reduced cost at the anchor.
    pub slope: f64,
    pub discount: f64,
}

/// A lane past its chain's end has no weight, and follows the last pool.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))] // A load that straddles two cache lines counts double.
struct Members {
    anchor: Wide,
    /// At the anchor. A pool's pulls are large and nearly cancel, so single precision would not do.
    pull: Wide,
    /// Negated for the first of each pool.
    weight: Block,
    discount: Block,
}

impl Members {
    #[inline(always)]
    fn weight(&self, lane: usize) -> f64 {
        f64::from(self.weight[lane]).abs()
    }
}

/// A block's own pulls, and the totals of its pools up to it.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Sums {
    own: Wide,
    pull: Wide,
    weight: Wide,
    discount: Wide,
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
    #[inline(always)]
    fn fraction(&self, thin: f64) -> (f64, f64) {
        let is_thin = self.pull < thin * self.weight;
        (
            pick(is_thin, thin * (self.pull + self.discount), self.pull),
            pick(is_thin, thin * self.weight + self.discount, self.weight),
        )
    }

    #[inline(always)]
    fn value(&self, thin: f64) -> f64 {
        let (pull, weight) = self.fraction(thin);
        let value = pull / weight;
        // A lane with no chain has no number.
        let value = pick(value > 0.0, value, 0.0);
        pick(value < 1.0, value, 1.0)
    }

    /// Pools that both go beyond a limit are as one.
    #[inline(always)]
    fn is_below(&self, next: &Self, thin: f64) -> bool {
        let (own, next) = (self.fraction(thin), next.fraction(thin));
        own.0 * next.1 <= next.0 * own.1 || own.0 <= 0.0 || next.0 >= next.1
    }
}

#[inline(always)]
fn pick(is_first: bool, first: f64, second: f64) -> f64 {
    std::hint::select_unpredictable(is_first, first, second)
}

impl Falling {
    pub fn new(lengths: Vec<u32>) -> Self {
        let (blocks, longest) = (lengths.iter().sum::<u32>() as usize, lengths.iter().max());
        Self {
            sums: vec![Sums::default(); longest.map_or(0, |&length| length as usize)],
            lengths,
            members: vec![Members::default(); blocks],
            current: vec![[0.0; LANES]; blocks],
            origin: vec![[0.0; LANES]; blocks],
            projected: vec![[0.0; LANES]; blocks],
            step: vec![[0.0; LANES]; blocks],
            ..Self::default()
        }
    }

    /// In the order of the lines. Values below `thin` get the discount.
    pub fn set(&mut self, line: usize, Member { anchor, weight, slope, discount }: Member, thin: f64) {
        let (block, lane) = (line / LANES, line % LANES);
        let leads = block == 0 || self.members[block - 1].anchor[lane] != anchor;
        let members = &mut self.members[block];
        members.weight[lane] = pick(leads, -weight, weight) as f32;
        (members.anchor[lane], members.discount[lane]) = (anchor, single(discount));
        members.pull[lane] = f64::from(weight as f32) * anchor - slope;
        self.thin = thin;
    }

    pub fn len(&self) -> usize {
        LANES * self.members.len()
    }

    /// Steps against the slope, and replaces the `products` by the reflected point.
    #[inline(always)]
    pub fn advance(&mut self, products: &mut [f32], keep: f32, is_last: bool) {
        let (products, mut start) = (products.as_chunks_mut::<LANES>().0, 0);
        for &length in &self.lengths {
            let blocks = start..start + length as usize;
            start = blocks.end;
            let (members, sums) = (&mut self.members[blocks.clone()], &mut self.sums[..blocks.len()]);
            let (current, products) = (&self.current[blocks.clone()], &products[blocks.clone()]);
            let projected = &mut self.step[blocks];
            add_up(members, current, products, sums);
            let faults = move_pools(members, sums, self.thin, projected);
            if faults.iter().fold(0, |any, fault| any | fault.to_bits()) != 0 {
                for lane in (0..LANES).filter(|&lane| faults[lane] > 0.0) {
                    pool_afresh(lane, members, sums, self.thin, &mut self.pools, projected);
                }
            }
        }
        if is_last {
            self.projected.clone_from(&self.step);
        }
        let (current, count) = (self.current.as_flattened_mut(), LANES * self.members.len());
        let (current, shown) = (&mut current[..count], &mut products.as_flattened_mut()[..count]);
        let (step, origin) = (&self.step.as_flattened()[..count], &self.origin.as_flattened()[..count]);
        for line in 0..count {
            shown[line] = 2.0 * step[line] - current[line];
            current[line] = origin[line] + keep * (shown[line] - origin[line]);
        }
    }

    /// As [`Side::restart`](super::side::Side::restart), for a power of two.
    pub fn restart(&mut self, factor: f32) {
        self.origin.clone_from(&self.current);
        for Members { anchor, pull, weight, .. } in &mut self.members {
            for lane in 0..LANES {
                pull[lane] -= f64::from(weight[lane].abs()) * (1.0 - 1.0 / f64::from(factor)) * anchor[lane];
                weight[lane] /= factor;
            }
        }
    }

    /// A line's change, which is `f64::MIN` if it ends at 0, and its square in the norm of the steps.
    pub fn change(&self, line: usize) -> (f64, f64) {
        let (members, lane) = (&self.members[line / LANES], line % LANES);
        let change = self.projected.as_flattened()[line];
        let square = f64::from(change).powi(2) * members.weight(lane);
        (if change == single(-members.anchor[lane]) { f64::MIN } else { change.into() }, square)
    }
}

#[inline(always)]
fn add_up(members: &[Members], current: &[Block], products: &[Block], sums: &mut [Sums]) {
    let mut sum = Sums { own: ZEROS, pull: ZEROS, weight: ZEROS, discount: ZEROS };
    for block in 0..members.len() {
        let (members, current, products) = (&members[block], current[block], products[block]);
        for lane in 0..LANES {
            let (weight, leads) = (members.weight(lane), members.weight[lane] < 0.0);
            let own = members.pull[lane] + weight * f64::from(current[lane]) - f64::from(products[lane]);
            sum.own[lane] = own;
            sum.pull[lane] = own + pick(leads, 0.0, sum.pull[lane]);
            sum.weight[lane] = weight + pick(leads, 0.0, sum.weight[lane]);
            sum.discount[lane] = f64::from(members.discount[lane]) + pick(leads, 0.0, sum.discount[lane]);
        }
        sums[block] = sum;
    }
}

/// Moves each pool to where its forces cancel. That is the projection unless a pool ends below the next, or a rear part
/// of one is pushed down harder than the limit of 0 holds it up. Returns more than 0 for the lanes where either is so.
#[inline(always)]
fn move_pools(members: &[Members], sums: &[Sums], thin: f64, projected: &mut [Block]) -> Wide {
    let [mut value, mut held, mut force, mut faults] = [ZEROS; 4];
    let (mut ends, over_thin) = ([-1.0; LANES], 1.0 / thin);
    for block in (0..members.len()).rev() {
        let (members, sums, projected) = (&members[block], &sums[block], &mut projected[block]);
        let mut changes = [0.0; LANES];
        for lane in 0..LANES {
            let (pull, weight, discount) = (sums.pull[lane], sums.weight[lane], sums.discount[lane]);
            let (is_last, next) = (ends[lane] < 0.0, value[lane]);
            // What the member behind this one left must be borne, if the two are in one pool.
            let strain = pick(is_last, 0.0, held[lane] - force[lane]);
            let own = pick(is_last, Pool { pull, weight, discount, end: 0 }.value(thin), next);
            let share = 1.0 - own * over_thin;
            let share = pick(share > 0.0, share, 0.0);
            held[lane] = pick(is_last, pick(own > 0.0, 0.0, pull + discount), held[lane]);
            force[lane] = pick(is_last, 0.0, force[lane]) + sums.own[lane] - own * members.weight(lane)
                + share * f64::from(members.discount[lane]);
            let fault = pick(is_last, next - own, strain);
            faults[lane] = pick(fault > faults[lane], fault, faults[lane]);
            (value[lane], changes[lane]) = (own, single(own - members.anchor[lane]));
        }
        (ends, *projected) = (members.weight, changes);
    }
    faults
}

#[inline(never)]
fn pool_afresh(
    lane: usize,
    members: &mut [Members],
    sums: &[Sums],
    thin: f64,
    pools: &mut Vec<Pool>,
    projected: &mut [Block],
) {
    let chain = members.iter().zip(sums).take_while(|(members, _)| members.weight(lane) > 0.0);
    for (end, (members, sums)) in (1..).zip(chain) {
        let (weight, discount) = (members.weight(lane), members.discount[lane].into());
        let mut pool = Pool { pull: sums.own[lane], weight, discount, end };
        while let Some(before) = pools.last().filter(|before| before.is_below(&pool, thin)) {
            pool.pull += before.pull;
            pool.weight += before.weight;
            pool.discount += before.discount;
            pools.pop();
        }
        pools.push(pool);
    }
    let mut start = 0;
    for pool in pools.drain(..) {
        let value = pool.value(thin);
        for block in start..pool.end {
            let weight = members[block].weight(lane);
            members[block].weight[lane] = pick(block == start, -weight, weight) as f32;
            projected[block][lane] = single(value - members[block].anchor[lane]);
        }
        start = pool.end;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    /// The formula of Barlow and others 1972, with each stretch's own best value found by bisection.
    fn nearest_falling(chain: &[(f64, &Member)], thin: f64, place: usize) -> f64 {
        let best = |stretch: &[(f64, &Member)]| {
            let force = |at: f64| {
                let own = |&(pull, member): &(f64, &Member)| {
                    pull - member.weight * at + member.discount * (1.0 - at / thin).max(0.0)
                };
                stretch.iter().map(own).sum::<f64>()
            };
            (1..40)
                .map(|halvings| 0.5f64.powi(halvings))
                .fold(0.0, |at, step| pick(force(at + step) > 0.0, at + step, at))
        };
        let from = |first| (place..chain.len()).map(|last| best(&chain[first..=last])).fold(0.0, f64::max);
        (0..=place).map(from).fold(1.0, f64::min)
    }

    #[test]
    fn each_step_is_the_projection_whatever_pools_the_last_one_left() {
        let (random, thin) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(1), 0.125);
        for _ in 0..30 {
            let mut draw = |most: u32| f64::from(random.random_range(0..=most));
            let chains = Vec::from_iter((0..LANES + 3).map(|_| {
                let length = 1 + draw(5) as usize;
                let member = |_| Member {
                    anchor: draw(2) / 2.0,
                    weight: 1.0 + draw(7),
                    slope: draw(12) - 6.0,
                    discount: draw(4) / 4.0,
                };
                Vec::from_iter((0..length).map(member))
            }));
            let (mut falling, line) = (Falling::new(vec![6; 2]), |chain, place| {
                (chain / LANES * 6 + place) * LANES + chain % LANES
            });
            for (chain, members) in chains.iter().enumerate() {
                for (place, member) in members.iter().enumerate() {
                    falling.set(line(chain, place), Member { ..*member }, thin);
                }
            }
            for step in 0..8 {
                let mut products = vec![0.0; falling.len()];
                for (chain, members) in chains.iter().enumerate() {
                    (0..members.len())
                        .for_each(|place| products[line(chain, place)] = draw(step) as f32 / 4.0);
                }
                let (slopes, current) = (products.clone(), falling.current.concat());
                falling.advance(&mut products, 0.5, true);
                for (chain, members) in chains.iter().enumerate() {
                    let pulled = Vec::from_iter(members.iter().enumerate().map(|(place, member)| {
                        let [slope, moved] =
                            [&slopes, &current].map(|all| f64::from(all[line(chain, place)]));
                        (member.weight * (member.anchor + moved) - member.slope - slope, member)
                    }));
                    for (place, member) in members.iter().enumerate() {
                        let value = (member.anchor + falling.change(line(chain, place)).0).max(0.0);
                        assert!((value - nearest_falling(&pulled, thin, place)).abs() < 1e-6);
                    }
                }
            }
        }
    }
}
