//! One district's turn, on any machine: some rounds of its cells' LP, and then a plan that follows them.

use super::wire::{PackedExcerpt, PackedStatement, decode, encode};
use crate::crew::{Crew, Stop};
use crate::forest::Forest;
use crate::heuristic::{improved, repaired};
use crate::lp::{Lp, SavedLp};
use crate::model::rejected;
use crate::network::{LinkId, NONE, Network, Part, Vertex};
use crate::stored::foreign;
use crate::tuning::{DISTRICT_REST, DISTRICT_SHARPENING, TIME_PER_LINK};
use proof::routes::excerpt::{Excerpt, SHIFT};
use search::tasks::{Block, Output, Task};
use search::{Context, Failure, Unheeded};
use serde::{Deserialize, Serialize};
use std::time::Instant;

const KIND: &str = "district";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Effort {
    /// Of the LP, at most.
    pub rounds: u32,
    /// Of the annealing, for each link in its focus.
    pub moves: u64,
    /// It stops once its plan is within this share of its bound.
    pub gap: f64,
    pub seed: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub excerpt: PackedExcerpt,
    /// For each place: how far its link in the plan is from its absence, and whether it is of the district's trees.
    pub choices: Vec<(u32, bool)>,
    pub effort: Effort,
}

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub statement: PackedStatement,
    /// For each place: 0, or one more than its new choice.
    pub changes: Vec<u32>,
}

/// Its `load` is a guess at its work, in links.
pub fn task(order: &Order, load: usize) -> Task {
    Task::new(KIND, vec![Block::new(encode(order))])
        .lasting(TIME_PER_LINK * load as u32 * order.effort.rounds)
}

/// Runs a district's task, or any of the plain solver's.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let (KIND, [order]) = (task.kind(), task.inputs()) else { return areas::run_task(task, interrupted) };
    let work = |stop: &Stop, _: &_| Ok(improve(decode(order.bytes())?, stop)?.map(|own| encode(&own).into()));
    Crew::new(task.threads())?.attend(&mut Unheeded(interrupted), |own: &dyn Context| own.interrupted(), work)
}

/// `None` if it was stopped.
fn improve(Order { excerpt, choices, effort }: Order, stop: &Stop) -> Result<Option<Outcome>, Failure> {
    let (began, excerpt) = (Instant::now(), excerpt.unpack().ok_or_else(foreign)?);
    let (notary, mut network) = (excerpt.notary().map_err(rejected)?, Network::of_excerpt(&excerpt));
    let fits = excerpt.places.iter().zip(&choices).all(|(place, own)| own.0 <= place.arcs);
    if !fits || choices.len() != excerpt.places.len() {
        return Err(foreign());
    }
    let chosen = Vec::from_iter(choices.iter().zip(0..).map(|(own, vertex)| network.absence(vertex) + own.0));
    let open = network.fed(|vertex| excerpt.places[vertex as usize].cell.is_some());
    let (lp, gap) = bound(&excerpt, &open, &plan_of(&open, &chosen)?, effort, stop)?;
    let (statement, of_lp) = (notary.attest(lp.save().into_rows(&open)).map_err(rejected)?, began.elapsed());
    let (links, mut changes) = ([&network, &open.network].map(|own| own.links.len()), vec![0; chosen.len()]);
    drop(notary);
    if gap > effort.gap && !stop.is_set() {
        let own = network.closed(|vertex| choices[vertex as usize].1);
        // The plan guides itself, but in the open cells.
        let guide_of = |values: &[f64]| {
            let value = |&link: &LinkId| match open.numbers[link as usize] {
                NONE => f64::from(chosen[network.link(link).head as usize] == link),
                open => values[open as usize],
            };
            Vec::from_iter(own.links.iter().map(value))
        };
        let (guide, sharp) = (
            guide_of(&lp.values),
            guide_of(&lp.sharpened(&open.network, DISTRICT_SHARPENING, effort.seed, stop).0),
        );
        let starts = [repaired(&own.network, &sharp, stop)];
        let (plan, _) = improved(
            &own.network,
            (plan_of(&own, &chosen)?, &starts),
            &guide,
            effort.moves,
            effort.seed,
            stop,
        );
        for link in plan.chosen.iter().map(|&link| own.links[link as usize]) {
            let head = network.link(link).head;
            changes[head as usize] =
                u32::from(link != chosen[head as usize]) * (1 + link - network.absence(head));
        }
    }
    tracing::debug!(?links, network.roots, gap, ?of_lp, took = ?began.elapsed(), "a district");
    Ok((!stop.is_set()).then(|| Outcome { statement: PackedStatement::new(statement), changes }))
}

fn plan_of(part: &Part, chosen: &[LinkId]) -> Result<Forest, Failure> {
    let link =
        |&vertex: &Vertex| Some(part.numbers[chosen[vertex as usize] as usize]).filter(|&own| own != NONE);
    Ok(Forest { chosen: part.vertices.iter().map(link).collect::<Option<_>>().ok_or_else(foreign)? })
}

/// The LP of the open cells. Also returns the share by which the plan is above it.
fn bound(
    excerpt: &Excerpt,
    open: &Part,
    plan: &Forest,
    effort: Effort,
    stop: &Stop,
) -> Result<(Lp, f64), Failure> {
    let (network, unit) = (&open.network, f64::from(1 << SHIFT));
    let surcharges = excerpt.surcharges.iter().map(|own| (open.numbers[own.0 as usize], own.1 as f64 / unit));
    let (surcharges, saved) =
        (Vec::from_iter(surcharges), SavedLp::at(network, plan).with_rows(open, &excerpt.rows));
    let mut lp = Lp::new(network, saved.ok_or_else(foreign)?, plan.mean_cost(network), &surcharges);
    // A plan pays the surcharges too.
    let (cost, paid) =
        (plan.cost(network) as f64 + 1.0, surcharges.iter().filter(|own| plan.uses(network, own.0)));
    let (ceiling, enough) = (cost + paid.map(|own| own.1).sum::<f64>(), effort.gap * cost);
    while lp.age < effort.rounds && ceiling - lp.bound > enough && !stop.is_set() {
        let before = lp.bound;
        lp.round(network, effort.seed, ceiling, stop);
        if (lp.bound - before).abs().max((lp.cost - lp.bound).abs()) < DISTRICT_REST * enough && lp.age > 1 {
            break;
        }
    }
    lp.settle(network, ceiling, stop);
    let gap = (ceiling - lp.bound) / cost;
    Ok((lp, gap))
}
