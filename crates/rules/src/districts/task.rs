//! One district's turn, on any machine: some rounds of its cells' LP, and then a plan that follows them.
//!
//! A task lasts one slice of time. If that is not enough, its output has the rest of the work, and is an input of the next task.

use super::wire::{PackedExcerpt, PackedStatement, decode, encode};
use crate::crew::{Crew, Stop};
use crate::forest::Forest;
use crate::heuristic::{Annealing, repaired};
use crate::lp::{Lp, SavedLp};
use crate::model::rejected;
use crate::network::{LinkId, NONE, Network, Part, Vertex};
use crate::stored::foreign;
use crate::tuning::{DISTRICT_REST, DISTRICT_SHARPENING, TIME_PER_LINK};
use proof::routes::excerpt::{Excerpt, SHIFT};
use search::tasks::{Block, Output, Task};
use search::{Failure, Unheeded};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

const KIND: &str = "district?";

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

/// It is no part of a task's name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pace {
    pub slice: Duration,
    pub step_moves: u64,
}

/// Of all the district's tasks so far.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub statement: PackedStatement,
    /// For each place: 0, or one more than its new choice.
    pub changes: Vec<u32>,
    pub rest: Option<Rest>,
}

#[derive(Serialize, Deserialize)]
pub enum Rest {
    Bounding(SavedLp),
    Sharpening(SavedLp),
    /// With the LP's values.
    Annealing(Vec<f32>, Annealing),
}

/// Its `load` is a guess at its work, in links.
pub fn task(order: &Order, load: usize, pace: Pace) -> Task {
    Task::new(KIND, [encode(order), Vec::new(), encode(&pace)].map(Block::new).into())
        .lasting(TIME_PER_LINK * load as u32 * order.effort.rounds)
}

/// The task that follows an `output` of the same district.
pub fn sequel(first: &Task, output: &[u8], pace: Pace) -> Task {
    let inputs = vec![first.inputs()[0].clone(), Block::new(output.into()), Block::new(encode(&pace))];
    Task::new(KIND, inputs).wanting(first.threads()).lasting(first.guess().unwrap_or_default())
}

/// Runs a district's task, or any of the plain solver's.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let (KIND, [order, earlier, pace]) = (task.kind(), task.inputs()) else {
        return areas::run_task(task, interrupted);
    };
    Crew::new(task.threads())?.attend(
        &mut Unheeded(interrupted),
        |own| own.interrupted(),
        |stop, _| {
            let earlier = (!earlier.bytes().is_empty()).then(|| decode(earlier.bytes())).transpose()?;
            let outcome = improve(decode(order.bytes())?, earlier, decode(pace.bytes())?, stop)?;
            Ok((!stop.is_set()).then(|| encode(&outcome).into()))
        },
    )
}

fn improve(order: Order, earlier: Option<Outcome>, pace: Pace, stop: &Stop) -> Result<Outcome, Failure> {
    let (Order { excerpt, choices, effort }, began) = (order, Instant::now());
    let (excerpt, has_time) =
        (excerpt.unpack().ok_or_else(foreign)?, || began.elapsed() < pace.slice && !stop.is_set());
    let (notary, mut network) = (excerpt.notary().map_err(rejected)?, Network::of_excerpt(&excerpt));
    let fits = excerpt.places.iter().zip(&choices).all(|(place, own)| own.0 <= place.arcs);
    let (statement, mut changes, rest) = match earlier {
        Some(Outcome { statement, changes, rest }) => (Some(statement), changes, rest),
        None => (None, vec![0; choices.len()], None),
    };
    if !fits || [choices.len(), changes.len()] != [excerpt.places.len(); 2] {
        return Err(foreign());
    }
    let chosen = Vec::from_iter(choices.iter().zip(0..).map(|(own, vertex)| network.absence(vertex) + own.0));
    let open = network.fed(|vertex| excerpt.places[vertex as usize].cell.is_some());
    let plan = plan_of(&open, &chosen)?;
    let (statement, stage) = match (statement, rest) {
        (Some(statement), Some(Rest::Annealing(values, annealing))) => {
            (statement, Planning::Annealing(values.into_iter().map(f64::from).collect(), annealing))
        }
        (Some(statement), Some(Rest::Sharpening(saved))) => {
            (statement, Planning::Sharpening(lp_of(&excerpt, &open, &plan, Some(saved))?.0.into()))
        }
        (_, rest) => {
            let saved = if let Some(Rest::Bounding(saved)) = rest { Some(saved) } else { None };
            let (mut lp, paid) = lp_of(&excerpt, &open, &plan, saved)?;
            let gap = bound(&mut lp, (&open.network, &plan, paid), effort, &has_time, stop);
            let statement =
                PackedStatement::new(notary.attest(lp.save().into_rows(&open)).map_err(rejected)?);
            let links = [&network, &open.network].map(|own| own.links.len());
            tracing::debug!(?links, network.roots, lp.age, gap, took = ?began.elapsed(), "a district's LP");
            let rest = match gap {
                Some(gap) if gap <= effort.gap => None,
                Some(_) => Some(Rest::Sharpening as fn(_) -> _),
                None => Some(Rest::Bounding as _),
            };
            if gap.is_none() || rest.is_none() || !has_time() {
                return Ok(Outcome { statement, changes, rest: rest.map(|rest| rest(lp.save())) });
            }
            (statement, Planning::Sharpening(lp.into()))
        }
    };
    drop(notary);
    let own = network.closed(|vertex| choices[vertex as usize].1);
    // The plan guides itself, but in the open cells.
    let guide_of = |values: &[f64]| {
        let value = |&link: &LinkId| match open.numbers[link as usize] {
            NONE => f64::from(chosen[network.link(link).head as usize] == link),
            open => values[open as usize],
        };
        Vec::from_iter(own.links.iter().map(value))
    };
    let (values, mut annealing, mut has_worked) = match stage {
        Planning::Annealing(values, annealing) => (values, annealing, false),
        Planning::Sharpening(lp) => {
            let values = lp.values.clone();
            let sharp = guide_of(&lp.sharpened(&open.network, DISTRICT_SHARPENING, effort.seed, stop).0);
            (
                values,
                Annealing::new(vec![repaired(&own.network, &sharp, stop)], effort.moves, effort.seed),
                true,
            )
        }
    };
    if values.len() != open.links.len() || !annealing.fits(&own.network) {
        return Err(foreign());
    }
    let (best, guide) = (plan_of(&own, &chosen)?, guide_of(&values));
    while !annealing.has_ended() && (!std::mem::replace(&mut has_worked, true) || has_time()) {
        annealing.step(&own.network, (&best, &guide), pace.step_moves, stop);
    }
    for link in annealing.outcome(&own.network, best).chosen.iter().map(|&link| own.links[link as usize]) {
        let head = network.link(link).head;
        // The planner has taken an earlier change, so it must be told if that is undone.
        let is_changed = link != chosen[head as usize] || changes[head as usize] > 0;
        changes[head as usize] = u32::from(is_changed) * (1 + link - network.absence(head));
    }
    tracing::debug!(has_ended = annealing.has_ended(), took = ?began.elapsed(), "a district's plan");
    let rest = || values.iter().map(|&value| value as f32).collect();
    Ok(Outcome {
        statement,
        changes,
        rest: (!annealing.has_ended()).then(|| Rest::Annealing(rest(), annealing)),
    })
}

enum Planning {
    Sharpening(Box<Lp>),
    Annealing(Vec<f64>, Annealing),
}

fn plan_of(part: &Part, chosen: &[LinkId]) -> Result<Forest, Failure> {
    let link =
        |&vertex: &Vertex| Some(part.numbers[chosen[vertex as usize] as usize]).filter(|&own| own != NONE);
    Ok(Forest { chosen: part.vertices.iter().map(link).collect::<Option<_>>().ok_or_else(foreign)? })
}

/// The LP of the open cells, and the surcharges that the plan pays in it.
fn lp_of(
    excerpt: &Excerpt,
    open: &Part,
    plan: &Forest,
    saved: Option<SavedLp>,
) -> Result<(Lp, f64), Failure> {
    let (network, unit) = (&open.network, f64::from(1 << SHIFT));
    let surcharges = excerpt.surcharges.iter().map(|own| (open.numbers[own.0 as usize], own.1 as f64 / unit));
    let surcharges = Vec::from_iter(surcharges);
    let saved = match saved {
        Some(saved) => Some(saved).filter(|own| own.fits(network)),
        None => SavedLp::at(network, plan).with_rows(open, &excerpt.rows),
    };
    let paid = surcharges.iter().filter(|own| plan.uses(network, own.0)).map(|own| own.1).sum();
    Ok((Lp::new(network, saved.ok_or_else(foreign)?, plan.mean_cost(network), &surcharges), paid))
}

/// At least one step. Once the LP has ended, it returns the share by which the plan is above it.
fn bound(
    lp: &mut Lp,
    (network, plan, paid): (&Network, &Forest, f64),
    effort: Effort,
    has_time: &dyn Fn() -> bool,
    stop: &Stop,
) -> Option<f64> {
    let (cost, first) = (plan.cost(network) as f64 + 1.0, lp.age);
    let (ceiling, enough) = (cost + paid, effort.gap * cost);
    while lp.age < effort.rounds && ceiling - lp.bound > enough {
        (lp.age == first || has_time()).then_some(())?;
        let before = lp.bound;
        lp.round(network, effort.seed, ceiling, stop);
        if (lp.bound - before).abs().max((lp.cost - lp.bound).abs()) < DISTRICT_REST * enough && lp.age > 1 {
            break;
        }
    }
    lp.settle(network, ceiling, stop);
    Some((ceiling - lp.bound) / cost)
}
