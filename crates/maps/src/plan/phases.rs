//! One plan, cut into phases by budget. Each builds on the last, and takes the premises that are cheapest from there.

use super::feed::{Feed, Stop};
use super::items::Item;
use super::order::{self, Step};
use super::runs::Run;
use crate::amounts::float;
use std::collections::BTreeMap;
use steiner::format::Amount;

/// A budget that needs more is likely to be in the wrong unit. The last phase takes the rest.
const MOST_PHASES: usize = 1000;

pub struct Phases {
    /// Counted from 1.
    pub of_runs: Vec<usize>,
    pub of_stops: Vec<Option<usize>>,
    /// Of the run that ends at each node, or of its root's works.
    pub of_nodes: Vec<usize>,
    /// Those that spend more than their budgets, since no cable is cut in two.
    pub overdrawn: Vec<usize>,
}

struct Works {
    /// The runs, the works at each root that has any, and then the connection of each stop. Costs are in whole units, so that
    /// they add up exactly.
    steps: Vec<Step>,
    /// The step that ends at each node.
    ending: Vec<Option<usize>>,
    /// 0 until it has one.
    phases: Vec<usize>,
}

/// The last of the `budgets` holds for as many more phases as it takes. Any `equipment` is the cost of that at each node.
pub fn cut(feed: &Feed, runs: &[Run], equipment: &[Amount], budgets: &[Amount]) -> Phases {
    let mut costs = Vec::from_iter(runs.iter().map(|run| (run.end, Item::of(&run.row.fields).cost)));
    let mut roots = BTreeMap::<usize, Amount>::new();
    for stop in feed.stops.iter().filter(|stop| stop.is_source) {
        roots.extend(feed.node_of(stop).zip(stop.fee.cloned()));
    }
    for (node, _) in equipment
        .iter()
        .enumerate()
        .filter(|(node, own)| feed.nodes[*node].parent.is_none() && own.float() > 0.0)
    {
        roots.entry(node).or_default();
    }
    costs.extend(roots);
    costs.iter_mut().for_each(|(node, cost)| equipment.get(*node).iter().for_each(|&own| *cost += own));
    let all = costs.iter().map(|own| &own.1).chain(feed.stops.iter().filter_map(|stop| stop.fee));
    let unit = 10f64.powi(all.map(Amount::places).max().unwrap_or(0).min(8) as i32);
    let mut works = Works::new(feed, &costs, unit);
    let (mut left, mut overdrawn) =
        (Vec::from_iter(order::of(&works.steps).into_iter().map(|step| step.0)), Vec::new());
    for phase in 1..=MOST_PHASES {
        let budget = (float(&budgets[phase.min(budgets.len()) - 1]) * unit + 1e-3).floor();
        let mut spent = works.fill(phase, &left, costs.len(), budget);
        // What no phase could pay for has one to itself.
        let is_stuck = phase >= budgets.len() && spent == 0.0;
        left.retain(|&step| works.phases[step] == 0);
        for &step in &left[..if phase == MOST_PHASES { left.len() } else { left.len().min(is_stuck.into()) }]
        {
            spent += works.build(step, phase, f64::INFINITY).unwrap_or(0.0);
        }
        if is_stuck {
            works.fill(phase, &left, costs.len(), 0.0);
        }
        overdrawn.extend((spent > budget).then_some(phase));
        left.retain(|&step| works.phases[step] == 0);
        if left.is_empty() {
            break;
        }
    }
    let of_nodes = Vec::from_iter(works.ending.iter().map(|step| step.map_or(1, |step| works.phases[step])));
    let stops = works.phases.split_off(costs.len()).into_iter().zip(feed.stops);
    let of_stop = |(phase, stop): (usize, &Stop)| match stop.fee {
        Some(_) if stop.is_source => feed.node_of(stop).map(|node| of_nodes[node]),
        _ => stop.vertex.map(|_| phase),
    };
    works.phases.truncate(runs.len());
    Phases { of_stops: stops.map(of_stop).collect(), of_nodes, of_runs: works.phases, overdrawn }
}

impl Works {
    /// Each of the `costs` comes with the node that its step ends at.
    fn new(feed: &Feed, costs: &[(usize, Amount)], unit: f64) -> Self {
        let mut ending = vec![None; feed.nodes.len()];
        costs.iter().enumerate().for_each(|(number, own)| ending[own.0] = Some(number));
        // The last run that ends above each node.
        let mut above = vec![None; feed.nodes.len()];
        for (number, node) in feed.nodes.iter().enumerate() {
            above[number] = node.parent.and_then(|(parent, _)| ending[parent].or(above[parent]));
        }
        let units = |cost| (float(cost) * unit).round();
        let runs =
            costs.iter().map(|(end, cost)| Step { parent: above[*end], cost: units(cost), weight: 0.0 });
        let stops = feed.stops.iter().map(|stop| match feed.node_of(stop) {
            Some(node) => Step {
                parent: ending[node].or(above[node]),
                cost: stop.fee.filter(|_| !stop.is_source).map_or(0.0, units),
                weight: stop.premises as f64,
            },
            None => Step { parent: None, cost: 0.0, weight: 0.0 },
        });
        let steps = Vec::from_iter(runs.chain(stops));
        Self { phases: vec![0; steps.len()], steps, ending }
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
