//! One district's turn, on any machine: some rounds of its LP, and then a plan that follows them.

use crate::blueprint::foreign;
use crate::crew::{Crew, Stop};
use crate::forest::Forest;
use crate::heuristic::{improved, repaired};
use crate::lp::{Lp, SavedLp};
use crate::model::rejected;
use crate::network::{LinkId, Network};
use crate::tuning::{DISTRICT_REST, TIME_PER_LINK};
use proof::routes::excerpt::Excerpt;
use rayon::prelude::*;
use search::tasks::{Block, Output, Task};
use search::{Context, Failure, Unheeded};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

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

/// What a district has of the whole LP and the whole plan, in its own numbers.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub lp: SavedLp,
    /// For each vertex, how far its link is from its absence.
    pub choices: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub share: Share,
    /// What the rows across its border add to its links' costs.
    pub surcharges: Vec<(LinkId, f64)>,
    pub effort: Effort,
}

/// Its `load` is a guess at its work, in links.
pub fn task(excerpt: &Excerpt, order: &Order, load: usize) -> Task {
    Task::new(KIND, vec![Block::new(encode(excerpt)), Block::new(encode(order))])
        .lasting(TIME_PER_LINK * load as u32 * order.effort.rounds)
}

/// Runs a district's task, or any of the plain solver's.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let (KIND, [excerpt, order]) = (task.kind(), task.inputs()) else {
        return areas::run_task(task, interrupted);
    };
    let work = |stop: &Stop, _: &_| {
        let share = improve(&decode(excerpt.bytes())?, decode(order.bytes())?, stop)?;
        Ok(share.map(|share| encode(&share).into()))
    };
    Crew::new(task.threads())?.attend(&mut Unheeded(interrupted), |own: &dyn Context| own.interrupted(), work)
}

/// `None` if it was stopped.
fn improve(excerpt: &Excerpt, order: Order, stop: &Stop) -> Result<Option<Share>, Failure> {
    let Order { share: Share { lp, choices }, surcharges, effort } = order;
    let (notary, network) = (excerpt.notary().map_err(rejected)?, &Network::of_excerpt(excerpt));
    let (closed, links) = network.closed();
    let link =
        |(choice, vertex)| Some(links.binary_search(&(network.absence(vertex) + choice)).ok()? as LinkId);
    let chosen =
        (choices.len() == network.points.len()).then(|| choices.into_iter().zip(0..).map(link).collect());
    let mut plan = Forest { chosen: chosen.flatten().filter(|_| lp.fits(network)).ok_or_else(foreign)? };
    let (began, cost) = (std::time::Instant::now(), plan.cost(&closed) as f64);
    let mut lp = Lp::new(network, lp, plan.mean_cost(&closed), &surcharges);
    let (first_bound, first_age) = (lp.bound, lp.age);
    // A plan of its own pays the surcharges too.
    let charged = |plan: &Forest| {
        let paid = surcharges
            .iter()
            .filter(|&&(link, _)| links[plan.chosen[network.link(link).head as usize] as usize] == link);
        plan.cost(&closed) as f64 + paid.map(|own| own.1).sum::<f64>()
    };
    let (ceiling, enough) = (charged(&plan), effort.gap * cost);
    while lp.age < first_age + effort.rounds && ceiling - lp.bound > enough && !stop.is_set() {
        let before = lp.bound;
        lp.round(network, effort.seed, ceiling, stop);
        if (lp.bound - before).abs().max((lp.cost - lp.bound).abs()) < DISTRICT_REST * enough
            && lp.age > first_age + 1
        {
            break;
        }
    }
    let of_lp = began.elapsed();
    if ceiling - lp.bound > enough {
        let guide = Vec::from_iter(links.iter().map(|&link| lp.values[link as usize]));
        let rounded = repaired(&closed, &guide, stop);
        let starts = vec![rounded; rayon::current_num_threads().div_ceil(4)];
        plan = improved(&closed, (plan, &starts), &guide, effort.moves, effort.seed, stop).0;
    }
    if stop.is_set() {
        return Ok(None);
    }
    let of_plan = began.elapsed() - of_lp;
    let share = Share {
        lp: lp.save().sealed(network, &notary),
        choices: plan
            .chosen
            .par_iter()
            .enumerate()
            .map(|(at, &link)| links[link as usize] - network.absence(at as u32))
            .collect(),
    };
    let gaps = [ceiling - first_bound, charged(&plan) - lp.bound, lp.cost - lp.bound]
        .map(|gap| (gap / cost * 1e6) as i64);
    let (links, rounds) = (network.links.len(), lp.age - first_age);
    tracing::debug!(links, network.roots, rounds, ?gaps, ?of_lp, ?of_plan, took = ?began.elapsed(), "a district");
    Ok(Some(share))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("it holds only numbers and lists");
    zstd::bulk::compress(&plain, 1).expect("memory takes any write")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    postcard::from_bytes(&zstd::decode_all(bytes).map_err(|_| foreign())?).map_err(|_| foreign())
}
