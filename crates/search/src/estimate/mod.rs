//! Estimates the size of a search, and its time on one core, from a sample of its nodes.

pub(crate) mod held;
mod mean;
pub(crate) mod probe;
mod sampler;

pub use mean::{Estimate, Mean};

use crate::{Context, Cost, Failure, Instance, Presolved, Problem};
use held::Held;
use sampler::Sampler;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The share of the time that goes to heuristics, since a poor solution makes a tree look larger than it is.
const HEURISTICS_SHARE: f64 = 0.25;

#[derive(Clone, Debug)]
pub struct Options {
    /// Spent after presolve, unless the least number of probes takes longer.
    pub time: Duration,
    /// For all of it, presolve and those probes too.
    pub time_limit: Duration,
    /// At least two are made, for a standard error.
    pub least_probes: usize,
    /// Supposes that the search holds a whole solution of this cost from the start.
    pub assumed_cost: Option<Cost>,
    pub seed: u64,
}

/// `None` if the instance has no solution. It `tell`s presolve's best cost and bound as they come, for whoever cannot wait.
pub fn estimate(
    instance: &dyn Instance,
    options: &Options,
    tell: &(dyn Fn(Cost, Cost) + Sync),
) -> Result<Option<Estimate>, Failure> {
    crate::on_deep_stack(|| sample_instance(instance, options, tell))
}

fn sample_instance(
    instance: &dyn Instance,
    options: &Options,
    tell: &dyn Fn(Cost, Cost),
) -> Result<Option<Estimate>, Failure> {
    let started = Instant::now();
    let cost_of = |solution: &[u8]| instance.cost_of(solution);
    let stop = || started.elapsed() >= options.time_limit;
    let mut held = Held::new(&cost_of, None).until(&stop).telling(tell);
    let plan = match instance.presolve(1, options.seed, &mut held)? {
        Presolved::Infeasible => return Ok(None),
        Presolved::Plan(bytes) => instance.open(&bytes)?,
    };
    let (parts, fixed_cost) = (plan.parts(), plan.fixed_cost());
    if !parts.is_empty() && stop() {
        let best = parts.iter().map(|part| part.first_solution().cost).fold(fixed_cost, Cost::saturating_add);
        let (best, lower_bound) = (best.min(held.best_cost()), held.bound);
        return Ok(Some(Estimate { best, lower_bound, is_cut_short: true, ..Estimate::default() }));
    } else if parts.len() > 1 && options.assumed_cost.is_some() {
        return Err(Failure(format!("an assumed cost cannot be shared among {} parts", parts.len())));
    }
    let presolve = Estimate {
        seconds: Mean { value: started.elapsed().as_secs_f64(), standard_error: 0.0 },
        best: fixed_cost,
        lower_bound: fixed_cost,
        ..Estimate::default()
    };
    // Or the heuristics alone, or the first part, could use up the limit.
    let time = options.time.min(options.time_limit.saturating_sub(started.elapsed()) / 2);
    let each = Options {
        time: time / parts.len().max(1) as u32,
        assumed_cost: options.assumed_cost.map(|cost| cost.saturating_sub(fixed_cost)),
        ..*options
    };
    parts.iter().try_fold(presolve, |sum, part| Ok(sum + sample_part(part, &each, &stop)?)).map(Some)
}

fn sample_part(
    part: &Arc<dyn Problem>,
    options: &Options,
    stop: &dyn Fn() -> bool,
) -> Result<Estimate, Failure> {
    let started = Instant::now();
    let cost_of = |solution: &[u8]| part.cost_of(solution);
    let mut held = Held::new(&cost_of, options.assumed_cost).until(stop);
    held.offer(part.first_solution());
    if options.assumed_cost.is_none() {
        let seeds = (0..).map(|round| options.seed.wrapping_add(round));
        let time = options.time.mul_f64(HEURISTICS_SHARE);
        for seed in seeds.take_while(|_| started.elapsed() < time && !stop()) {
            part.improve(seed, &mut held);
        }
    }
    if stop() {
        return Ok(Estimate { best: held.best_cost(), is_cut_short: true, ..Estimate::default() });
    }
    let mut sampler = Sampler::new(part.clone(), held, options.seed);
    let (mut made, least) = (0, options.least_probes.max(2));
    while (made < least || started.elapsed() < options.time) && sampler.probe()? {
        made += 1;
    }
    Ok(Estimate { is_cut_short: made < least, ..sampler.estimate() })
}
