//! One side of the saddle-point problem: the arcs or the rows, eight at a time, relative to the run's anchor.

use super::matrix::{Block, LANES};

/// Each field is an array of its own, so that the dual side leaves those that it does not need out of the cache.
#[derive(Default)]
pub(super) struct Side {
    /// The reduced costs or the slacks at the anchor.
    slope: Vec<Block>,
    step: Vec<Block>,
    lowest: Vec<Block>,
    current: Vec<Block>,
    origin: Vec<Block>,
    /// The last iteration's point before it was reflected.
    projected: Vec<Block>,
    limits: Vec<ArcLimits>,
}

#[derive(Clone, Copy, Default)]
struct ArcLimits {
    highest: Block,
    /// With the discount, an arc moves to `lift` plus `damping` times its plain move, if that is more.
    lift: Block,
    damping: Block,
}

/// Denormal numbers are very slow, and mean nothing here.
#[inline(always)]
pub(super) fn single(value: f64) -> f32 {
    if value.abs() < 1e-14 { 0.0 } else { value as f32 }
}

impl Side {
    pub fn new(lines: usize, is_primal: bool) -> Self {
        let blocks = lines.div_ceil(LANES);
        let [slope, step, lowest, current, origin, projected] = [(); 6].map(|_| vec![[0.0; LANES]; blocks]);
        let limits = vec![ArcLimits::default(); if is_primal { blocks } else { 0 }];
        Self { slope, step, lowest, current, origin, projected, limits }
    }

    /// Starts again from where it is, with steps that are so many times as long.
    pub fn restart(&mut self, factor: f32) {
        self.origin.clone_from(&self.current);
        self.step.as_flattened_mut().iter_mut().for_each(|step| *step *= factor);
        for ArcLimits { lift, damping, .. } in &mut self.limits {
            for (lift, damping) in lift.iter_mut().zip(damping) {
                let scale = 1.0 / (*damping + factor * (1.0 - *damping));
                (*lift, *damping) = (*lift * factor * scale, *damping * scale);
            }
        }
    }

    /// With the lines that fill its last block.
    pub fn len(&self) -> usize {
        LANES * self.slope.len()
    }

    pub fn set(&mut self, line: usize, slope: f64, step: f64, value: f64) {
        self.slope.as_flattened_mut()[line] = single(slope);
        self.step.as_flattened_mut()[line] = step as f32;
        self.lowest.as_flattened_mut()[line] = single(-value);
    }

    /// The discount would add `push` to a step that ends at 0, and nothing to one that ends at `thin`.
    pub fn set_arc(&mut self, line: usize, value: f64, push: f64, thin: f64, highest: f64) {
        let (limits, lane, damping) = (&mut self.limits[line / LANES], line % LANES, thin / (thin + push));
        limits.highest[lane] = single(highest - value);
        (limits.lift[lane], limits.damping[lane]) =
            (single(damping * (value + push) - value), single(damping));
    }

    /// Steps against the slope, and replaces the `products` by what the other side is to see. That is the
    /// reflected point on the primal side, and the next iterate on the dual side.
    #[inline(always)]
    pub fn advance<const PRIMAL: bool>(&mut self, products: &mut [f32], keep: f32, is_last: bool) {
        let products = products.as_chunks_mut::<LANES>().0;
        for (block, products) in products.iter_mut().enumerate() {
            let (slope, step, lowest) = (self.slope[block], self.step[block], self.lowest[block]);
            let origin = self.origin[block];
            let limits = if PRIMAL { self.limits[block] } else { ArcLimits::default() };
            let (mut current, mut shown, mut projected) = (self.current[block], *products, [0.0; LANES]);
            for lane in 0..LANES {
                let moved = current[lane] - step[lane] * (slope[lane] + shown[lane]);
                let lifted = limits.lift[lane] + limits.damping[lane] * moved;
                let moved = if PRIMAL && lifted > moved { lifted } else { moved };
                let moved = if moved > lowest[lane] { moved } else { lowest[lane] };
                projected[lane] =
                    if !PRIMAL || moved < limits.highest[lane] { moved } else { limits.highest[lane] };
                let reflected = 2.0 * projected[lane] - current[lane];
                current[lane] = origin[lane] + keep * (reflected - origin[lane]);
                shown[lane] = if PRIMAL { reflected } else { current[lane] };
            }
            (self.current[block], *products) = (current, shown);
            if is_last {
                self.projected[block] = projected;
            }
        }
    }

    /// A line's change, which is `f64::MIN` if it ends at 0, and its square in the norm of the steps.
    pub fn change(&self, line: usize) -> (f64, f64) {
        let [change, lowest, step] =
            [&self.projected, &self.lowest, &self.step].map(|field| f64::from(field.as_flattened()[line]));
        (if change == lowest { f64::MIN } else { change }, change * change / step)
    }
}
