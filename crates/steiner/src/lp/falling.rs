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
use std::ops::{Add, Div, Mul, Sub};

/// The precision of the pools.
pub(super) trait Real:
    Copy + Default + PartialOrd + From<f32> + Into<f64>
    + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self>
{
    fn of(value: f64) -> Self;
    /// As [`single`].
    fn single(self) -> f32;
}

impl Real for f32 {
    #[inline(always)]
    fn of(value: f64) -> Self {
        single(value)
    }

    #[inline(always)]
    fn single(self) -> f32 {
        pick(self.abs() < 1e-14, 0.0, self)
    }
}

impl Real for f64 {
    #[inline(always)]
    fn of(value: f64) -> Self {
        value
    }

    #[inline(always)]
    fn single(self) -> f32 {
        single(self)
    }
}

/// Those of one shard. Its lines run through the bundles, a block for each place along their chains.
#[derive(Default)]
pub(super) struct Falling<R> {
    /// How many blocks each bundle has.
    lengths: Vec<u32>,
    members: Vec<Members<R>>,
    /// Both relative to the anchor. The second is the last step's point before it was reflected.
    current: Vec<Block>,
    projected: Vec<Block>,
    /// That of the step which was to be the last.
    result: Vec<Block>,
    origin: Vec<Block>,
    thin: R,
    /// These only keep their memory.
    sums: Vec<Sums<R>>,
    pools: Vec<Pool<R>>,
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
struct Members<R> {
    anchor: [R; LANES],
    /// At the anchor. A pool's pulls are large and nearly cancel, so single precision would not do.
    pull: [R; LANES],
    /// Negated for the first of each pool.
    weight: Block,
    discount: Block,
}

impl<R: Real> Members<R> {
    #[inline(always)]
    fn weight(&self, lane: usize) -> R {
        self.weight[lane].abs().into()
    }
}

/// A block's own pulls, and the totals of its pools up to it.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Sums<R> {
    own: [R; LANES],
    pull: [R; LANES],
    weight: [R; LANES],
    discount: [R; LANES],
}

/// Neighbours that move together. Without the discount they would go to `pull / weight`.
#[derive(Clone, Copy)]
struct Pool<R> {
    pull: R,
    weight: R,
    discount: R,
    end: usize,
}

impl<R: Real> Pool<R> {
    /// Where it goes, as a numerator and a denominator, since a division for each comparison would be most of a step.
    #[inline(always)]
    fn fraction(&self, thin: R) -> (R, R) {
        let is_thin = self.pull < thin * self.weight;
        (
            pick(is_thin, thin * (self.pull + self.discount), self.pull),
            pick(is_thin, thin * self.weight + self.discount, self.weight),
        )
    }

    #[inline(always)]
    fn value(&self, thin: R) -> R {
        let (zero, one) = (R::from(0.0), R::from(1.0));
        let (pull, weight) = self.fraction(thin);
        let value = pull / weight;
        // A lane with no chain has no number.
        let value = pick(value > zero, value, zero);
        pick(value < one, value, one)
    }

    /// Pools that both go beyond a limit are as one.
    #[inline(always)]
    fn is_below(&self, next: &Self, thin: R) -> bool {
        let (own, next) = (self.fraction(thin), next.fraction(thin));
        own.0 * next.1 <= next.0 * own.1 || own.0 <= R::from(0.0) || next.0 >= next.1
    }
}

#[inline(always)]
fn pick<T>(is_first: bool, first: T, second: T) -> T {
    std::hint::select_unpredictable(is_first, first, second)
}

impl<R: Real> Falling<R> {
    pub fn new(lengths: Vec<u32>) -> Self {
        let (blocks, longest) = (lengths.iter().sum::<u32>() as usize, lengths.iter().max());
        Self {
            sums: vec![Sums::default(); longest.map_or(0, |&length| length as usize)],
            lengths,
            members: vec![Members::default(); blocks],
            current: vec![[0.0; LANES]; blocks],
            result: vec![[0.0; LANES]; blocks],
            origin: vec![[0.0; LANES]; blocks],
            projected: vec![[0.0; LANES]; blocks],
            ..Self::default()
        }
    }

    /// In the order of the lines. Values below `thin` get the discount.
    pub fn set(&mut self, line: usize, Member { anchor, weight, slope, discount }: Member, thin: f64) {
        let (block, lane) = (line / LANES, line % LANES);
        let leads = block == 0 || self.members[block - 1].anchor[lane] != R::of(anchor);
        let members = &mut self.members[block];
        members.weight[lane] = pick(leads, -weight, weight) as f32;
        (members.anchor[lane], members.discount[lane]) = (R::of(anchor), single(discount));
        members.pull[lane] = R::of(f64::from(weight as f32) * anchor - slope);
        self.thin = R::of(thin);
    }

    /// As [`Side::restart`](super::side::Side::restart), for a power of two.
    pub fn restart(&mut self, factor: f32) {
        self.origin.clone_from(&self.current);
        for Members { anchor, pull, weight, .. } in &mut self.members {
            for lane in 0..LANES {
                let lost = f64::from(weight[lane].abs()) * (1.0 - 1.0 / f64::from(factor));
                pull[lane] = R::of(pull[lane].into() - lost * anchor[lane].into());
                weight[lane] /= factor;
            }
        }
    }

    #[cfg(test)]
    fn len(&self) -> usize {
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
            let projected = &mut self.projected[blocks];
            add_up(members, current, products, sums);
            let faults = move_pools(members, sums, self.thin, projected);
            if faults.iter().fold(false, |any, &fault| any | (fault > R::from(0.0))) {
                for lane in (0..LANES).filter(|&lane| faults[lane] > R::from(0.0)) {
                    pool_afresh(lane, members, sums, self.thin, &mut self.pools, projected);
                }
            }
        }
        if is_last {
            self.result.clone_from(&self.projected);
        }
        let points = self.current.as_flattened_mut().iter_mut().zip(self.projected.as_flattened());
        for (((current, projected), shown), origin) in points.zip(products.as_flattened_mut()).zip(self.origin.as_flattened()) {
            *shown = 2.0 * projected - *current;
            *current = origin + keep * (*shown - origin);
        }
    }

    /// A line's change, which is `f64::MIN` if it ends at 0, and its square in the norm of the steps.
    pub fn change(&self, line: usize) -> (f64, f64) {
        let (members, lane) = (&self.members[line / LANES], line % LANES);
        let change = self.result.as_flattened()[line];
        let square = f64::from(change).powi(2) * members.weight(lane).into();
        (if change == -members.anchor[lane].single() { f64::MIN } else { change.into() }, square)
    }
}

#[inline(always)]
fn add_up<R: Real>(members: &[Members<R>], current: &[Block], products: &[Block], sums: &mut [Sums<R>]) {
    let (mut sum, zero) = (Sums::<R>::default(), R::from(0.0));
    for block in 0..members.len() {
        let (members, current, products) = (&members[block], current[block], products[block]);
        for lane in 0..LANES {
            let (weight, leads) = (members.weight(lane), members.weight[lane] < 0.0);
            let own = members.pull[lane] + weight * R::from(current[lane]) - R::from(products[lane]);
            sum.own[lane] = own;
            sum.pull[lane] = own + pick(leads, zero, sum.pull[lane]);
            sum.weight[lane] = weight + pick(leads, zero, sum.weight[lane]);
            sum.discount[lane] = R::from(members.discount[lane]) + pick(leads, zero, sum.discount[lane]);
        }
        sums[block] = sum;
    }
}

/// Moves each pool to where its forces cancel. That is the projection unless a pool ends below the next, or a rear part
/// of one is pushed down harder than the limit of 0 holds it up. Returns more than 0 for the lanes where either is so.
#[inline(always)]
fn move_pools<R: Real>(members: &[Members<R>], sums: &[Sums<R>], thin: R, projected: &mut [Block]) -> [R; LANES] {
    let (zero, one) = (R::from(0.0), R::from(1.0));
    let [mut value, mut held, mut force, mut faults] = [[zero; LANES]; 4];
    let (mut ends, over_thin) = ([-1.0; LANES], one / thin);
    for block in (0..members.len()).rev() {
        let (members, sums, projected) = (&members[block], &sums[block], &mut projected[block]);
        let mut changes = [0.0; LANES];
        for lane in 0..LANES {
            let (pull, weight, discount) = (sums.pull[lane], sums.weight[lane], sums.discount[lane]);
            let (is_last, next) = (ends[lane] < 0.0, value[lane]);
            // What the member behind this one left must be borne, if the two are in one pool.
            let strain = pick(is_last, zero, held[lane] - force[lane]);
            let own = pick(is_last, Pool { pull, weight, discount, end: 0 }.value(thin), next);
            let share = one - own * over_thin;
            let share = pick(share > zero, share, zero);
            held[lane] = pick(is_last, pick(own > zero, zero, pull + discount), held[lane]);
            force[lane] = pick(is_last, zero, force[lane]) + sums.own[lane] - own * members.weight(lane)
                + share * R::from(members.discount[lane]);
            let fault = pick(is_last, next - own, strain);
            faults[lane] = pick(fault > faults[lane], fault, faults[lane]);
            (value[lane], changes[lane]) = (own, (own - members.anchor[lane]).single());
        }
        (ends, *projected) = (members.weight, changes);
    }
    faults
}

#[inline(never)]
fn pool_afresh<R: Real>(
    lane: usize,
    members: &mut [Members<R>],
    sums: &[Sums<R>],
    thin: R,
    pools: &mut Vec<Pool<R>>,
    projected: &mut [Block],
) {
    let chain = members.iter().zip(sums).take_while(|(members, _)| members.weight[lane] != 0.0);
    for (end, (members, sums)) in (1..).zip(chain) {
        let (weight, discount) = (members.weight(lane), members.discount[lane].into());
        let mut pool = Pool { pull: sums.own[lane], weight, discount, end };
        while let Some(before) = pools.last().filter(|before| before.is_below(&pool, thin)) {
            pool.pull = pool.pull + before.pull;
            pool.weight = pool.weight + before.weight;
            pool.discount = pool.discount + before.discount;
            pools.pop();
        }
        pools.push(pool);
    }
    let mut start = 0;
    for pool in pools.drain(..) {
        let value = pool.value(thin);
        for block in start..pool.end {
            let weight = members[block].weight[lane].abs();
            members[block].weight[lane] = pick(block == start, -weight, weight);
            projected[block][lane] = (value - members[block].anchor[lane]).single();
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
            let (mut falling, line) = (Falling::<f64>::new(vec![6; 2]), |chain, place| {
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
