//! One plan, cut into phases by budget. Each builds on the last, and takes the premises that are cheapest from there.

use super::feed::Feed;
use super::items::Item;
use super::order::{self, Step};
use super::runs::Run;
use crate::amounts::float;
use steiner::format::Amount;

/// A budget that needs more is likely to be in the wrong unit. The last phase takes the rest.
const MOST_PHASES: usize = 1000;

pub struct Phases {
    /// Counted from 1.
    pub of_runs: Vec<usize>,
    pub of_stops: Vec<Option<usize>>,
    /// Those that spend more than their budgets, since no cable is cut in two.
    pub overdrawn: Vec<usize>,
}

struct Works {
    /// The runs, and then the connection of each stop. Costs are in whole units, so that they add up exactly.
    steps: Vec<Step>,
    /// 0 until it has one.
    phases: Vec<usize>,
}

/// The last of the `budgets` holds for as many more phases as it takes.
pub fn cut(feed: &Feed, runs: &[Run], budgets: &[Amount]) -> Phases {
    let costs = Vec::from_iter(runs.iter().map(|run| Item::of(&run.row.fields).cost));
    let all = costs.iter().chain(feed.stops.iter().filter_map(|stop| stop.fee));
    let unit = 10f64.powi(all.map(Amount::places).max().unwrap_or(0).min(8) as i32);
    let mut works = Works::new(feed, runs, &costs, unit);
    let (mut left, mut overdrawn) =
        (Vec::from_iter(order::of(&works.steps).into_iter().map(|step| step.0)), Vec::new());
    for phase in 1..=MOST_PHASES {
        let budget = (float(&budgets[phase.min(budgets.len()) - 1]) * unit + 1e-3).floor();
        let mut spent = works.fill(phase, &left, runs.len(), budget);
        // What no phase could pay for has one to itself.
        let is_stuck = phase >= budgets.len() && spent == 0.0;
        left.retain(|&step| works.phases[step] == 0);
        for &step in &left[..if phase == MOST_PHASES { left.len() } else { left.len().min(is_stuck.into()) }]
        {
            spent += works.build(step, phase, f64::INFINITY).unwrap_or(0.0);
        }
        if is_stuck {
            works.fill(phase, &left, runs.len(), 0.0);
        }
        overdrawn.extend((spent > budget).then_some(phase));
        left.retain(|&step| works.phases[step] == 0);
        if left.is_empty() {
            break;
        }
    }
    let stops = works.phases.split_off(runs.len()).into_iter().zip(feed.stops);
    Phases {
        of_stops: stops.map(|(phase, stop)| stop.vertex.map(|_| phase)).collect(),
        of_runs: works.phases,
        overdrawn,
    }
}

impl Works {
    fn new(feed: &Feed, runs: &[Run], costs: &[Amount], unit: f64) -> Self {
        let mut ending = vec![None; feed.nodes.len()];
        runs.iter().enumerate().for_each(|(number, run)| ending[run.end] = Some(number));
        // The last run that ends above each node.
        let mut above = vec![None; feed.nodes.len()];
        for (number, node) in feed.nodes.iter().enumerate() {
            above[number] = node.parent.and_then(|(parent, _)| ending[parent].or(above[parent]));
        }
        let units = |cost| (float(cost) * unit).round();
        let runs = runs.iter().zip(costs).map(|(run, cost)| Step {
            parent: above[run.end],
            cost: units(cost),
            weight: 0.0,
        });
        let stops = feed.stops.iter().map(|stop| match feed.node_of(stop) {
            Some(node) => Step {
                parent: ending[node].or(above[node]),
                cost: stop.fee.map_or(0.0, units),
                weight: stop.premises as f64,
            },
            None => Step { parent: None, cost: 0.0, weight: 0.0 },
        });
        let steps = Vec::from_iter(runs.chain(stops));
        Self { phases: vec![0; steps.len()], steps }
    }

    /// Connects each stop whose whole way can be paid for. With what is left, it digs towards the next. Returns the spend.
    fn fill(&mut self, phase: usize, order: &[usize], runs: usize, budget: f64) -> f64 {
        let mut left = budget;
        for &stop in order.iter().filter(|&&step| step >= runs) {
            left -= self.build(stop, phase, left).unwrap_or(0.0);
        }
        for &step in order {
            let Some(cost) = self.build(step, phase, left) else { break };
            left -= cost;
        }
        budget - left
    }

    /// With all that it still needs, unless that costs more than `most`.
    fn build(&mut self, step: usize, phase: usize, most: f64) -> Option<f64> {
        let (mut way, mut cost) = (Vec::new(), 0.0);
        for step in std::iter::successors(Some(step), |&step| self.steps[step].parent) {
            if self.phases[step] > 0 {
                break;
            }
            cost += self.steps[step].cost;
            (cost <= most).then(|| way.push(step))?;
        }
        way.into_iter().for_each(|step| self.phases[step] = phase);
        Some(cost)
    }
}
