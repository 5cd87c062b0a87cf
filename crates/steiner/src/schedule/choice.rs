//! The one rule for what a piece does next: whichever method would finish it soonest, at the pace last measured.
//!
//! For a reduction, that is its work over the share of the edges that it removes. Provers make their own forecasts.
//! Any change to the graph ends their race, so a reduction is also charged with the work that the race would lose.
//! That would lock them out for good, so they are favoured once an LP that cut them short is overdue.

use super::forecasts::Forecasts;
use super::prover::Prover;
use super::race::Race;
use crate::Settings;
use crate::branch::Engine;
use crate::part::Size;
use crate::reduce::Reduction;
use crate::tuning::{SWITCH_MARGIN, TRAILING_UNBEGUN, UNPAID_RATIO};

#[derive(PartialEq)]
pub(super) enum Task {
    /// It may go on for as long as it pays against this forecast of the provers.
    Reduce(Reduction, f64),
    Prove(Prover),
    /// The best that is left is a long search with the leader's bound.
    HandOver,
}

/// What becomes of a long search.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sharing {
    /// It runs here, to its end.
    Refused,
    Offered,
}

pub(super) fn next(
    size: Size,
    known: &Forecasts,
    race: Option<&Race>,
    sharing: Sharing,
    settings: Settings,
) -> Task {
    if race.and_then(Race::pruning).is_some_and(|pruning| pruning.is_decisive) {
        return Task::Reduce(Reduction::Cheap, f64::INFINITY);
    }
    let (proof, patience) = match race {
        Some(race) => next_in_race(race, sharing),
        None => {
            let (prover, forecast) =
                least(Prover::ALL, |prover| known.last_race.forecast(prover, size, settings));
            (Task::Prove(prover), forecast)
        }
    };
    // A change loses the work of the searches. That of a program counts only for as long as it is the favourite,
    // since some start before the reductions, and must not keep those from the other provers.
    let counts = |&prover: &Prover| matches!(prover, Prover::Search(_)) || proof == Task::Prove(prover);
    let lost: u64 = race
        .map_or(0, |race| Prover::ALL.into_iter().filter(counts).map(|prover| race.work_of(prover)).sum());
    let pruned = race.and_then(Race::pruning).map_or(0.0, |pruning| pruning.share);
    let favour = if known.favours_reductions { UNPAID_RATIO as f64 } else { 1.0 };
    let forecast = |reduction: Reduction| {
        let known = known.yields[reduction as usize];
        // What does not pay is worth ruling out even where tests by distances are not.
        let plain =
            if reduction == Reduction::Prizes { size.counted_plain_share() } else { size.plain_share() };
        (known.work(size.edges) + lost as f64) / known.share(pruned) / plain.powi(2) / favour
    };
    let waits = awaits_lp(size, known, race, settings);
    let is_due = |reduction: Reduction| !waits || matches!(reduction, Reduction::Prizes | Reduction::Cheap);
    let allowed = Reduction::ALL.into_iter().filter(|&it| it.is_allowed(settings) && is_due(it));
    match least(allowed, forecast) {
        (reduction, forecast) if forecast < patience => Task::Reduce(reduction, patience),
        _ => proof,
    }
}

/// Whether the dearer reductions wait until the cut LP has ruled out what it can.
fn awaits_lp(size: Size, known: &Forecasts, race: Option<&Race>, settings: Settings) -> bool {
    size.is_full_of_sites()
        && Engine::Cuts.is_allowed(size, settings)
        && known.last_race.forecasts[Prover::Search(Engine::Cuts).index()].is_none()
        && race.is_none_or(|race| race.pruning().is_none())
}

/// With the forecast that a reduction has to beat.
fn next_in_race(race: &Race, sharing: Sharing) -> (Task, f64) {
    let leader = race.leader().map(Prover::Search);
    let work = |prover| handicap(race, prover, leader) * race.forecast(prover);
    // It is chosen by time, but its forecast is in work, since the reductions use all the threads too.
    let favourite = least(Prover::ALL, |prover| race.pace(prover) * work(prover)).0;
    let (other, others_work) = runner_up(race, leader);
    let patience = work(favourite);
    let Some(search) = race.estimate(favourite).filter(|own| own.is_long && Some(favourite) == leader) else {
        return (Task::Prove(favourite), patience);
    };
    let task = match sharing {
        // The shared search can take up nobody's work on the root, so the longer it looks, the more they may do.
        _ if others_work < (search.work * race.forecast(favourite)).sqrt() => Task::Prove(other),
        _ if others_work.is_finite() && search.is_diving => Task::Prove(favourite),
        Sharing::Refused => Task::Prove(favourite),
        Sharing::Offered => Task::HandOver,
    };
    (task, patience)
}

/// Of the provers that are still at the root. Dual ascent is not counted, since the race has its bound from the start.
fn runner_up(race: &Race, leader: Option<Prover>) -> (Prover, f64) {
    let is_at_root = |&prover: &Prover| {
        prover != Prover::Search(Engine::Ascent) && race.estimate(prover).is_none_or(|own| own.nodes == 0)
    };
    least(Prover::ALL.into_iter().filter(is_at_root), |prover| match prover {
        // The parents are only a cheap form of the flow, and nothing but its root shows how much they miss.
        Prover::Search(Engine::Flow)
            if leader == Some(Prover::Search(Engine::Parents)) && race.is_untried(prover) =>
        {
            TRAILING_UNBEGUN * Engine::Flow.guess_for_sinks(race.size)
        }
        Prover::Search(_) => UNPAID_RATIO as f64 * race.forecast(prover),
        _ => race.forecast(prover),
    })
}

/// A search that trails goes on slowly. At its root its bound may yet win, and below it its tree may prove small.
/// Any prover that has not begun trails too, once there is a leader.
fn handicap(race: &Race, prover: Prover, leader: Option<Prover>) -> f64 {
    match race.estimate(prover) {
        _ if Some(prover) == leader => 1.0,
        Some(own) if own.nodes > 0 => SWITCH_MARGIN as f64,
        Some(_) => UNPAID_RATIO as f64,
        None if leader.is_some() && race.work_of(prover) == 0 => TRAILING_UNBEGUN,
        None => 1.0,
    }
}

fn least<T: Copy>(methods: impl IntoIterator<Item = T>, forecast: impl Fn(T) -> f64) -> (T, f64) {
    let forecasts = methods.into_iter().map(|method| (method, forecast(method)));
    forecasts
        .min_by(|a, b| a.1.total_cmp(&b.1))
        .expect("the cheap tests and the dynamic programs are always listed")
}
