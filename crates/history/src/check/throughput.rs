//! Promise 5: throughput for each live worker is back to 90% within 60 s of each crash or restart.

use super::evidence::prices::{self, Surplus, Weighings};
use super::evidence::{SPREAD, Story, Timeline, Work};
use super::{Evidence, Findings, quantile, require};
use crate::{Event, Seconds, Status, seconds_to_recover};

const LIMIT: Seconds = 60.0;
const RECOVERED_SHARE: f64 = 0.9;
/// Throughput is measured over windows of this length, one starting each second.
const WINDOW: Seconds = 5.0;
/// Survivors work on for a while after a crash, so throughput must also hold in this last part of the limit.
const LAST_PART: Seconds = 20.0;
/// With fewer windows than this before the first crash, the whole search sets the standard.
const FEWEST_CALM_WINDOWS: usize = 5;

type Span = (Seconds, Seconds);

#[derive(Clone, Copy)]
struct Window {
    start: Seconds,
    /// Nodes a second for each live worker. `None` if there was none.
    rate: Option<f64>,
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    if !evidence.work.was_sampled() {
        return;
    }
    let (timeline, control) = (&evidence.timeline, evidence.control.as_deref());
    let (weighings, control_weighings) =
        (weighings(evidence, control), control.map(|run| weighings(run, control)));
    for story in evidence.jobs.values().filter(|story| !story.job.load) {
        let Some((began, ended)) = busy_span(evidence, story) else { continue };
        let upsets = crashes_and_restarts(timeline, began, ended);
        let control_span = control.and_then(|run| busy_span(run, run.jobs.get(story.job.name.as_str())?));
        let in_control = control_weighings.as_ref().zip(control_span);
        let in_control = in_control.map(|(all, (from, to))| all.map(|windows| within(windows, from, to)));
        let in_run = weighings.map(|windows| within(windows, began, ended));
        let (in_control, Some(&first)) = (in_control.unwrap_or_default(), upsets.first()) else { continue };
        let Some((ref windows, usual)) = combine(&in_run, &in_control, first) else { continue };
        let (from, to) = control_span.unwrap_or_default();
        let same_stage = |time| from + (time - began) * (to - from) / (ended - began);
        for &upset in &upsets {
            let after = within(windows, upset, upset + LIMIT);
            if let Some(seconds) = wait_after(upset, &upsets, windows, usual) {
                let longest = &mut findings.verdict.throughput_recovery_seconds_max;
                *longest = Some(longest.unwrap_or(0.0).max(seconds));
            }
            let had_its_time = upset + LIMIT <= ended
                && after.iter().all(|window| window.rate.is_some())
                && timeline.throughout(upset, upset + LIMIT, |fleet| fleet.cuts.is_empty());
            if had_its_time {
                let span = judged_span(timeline, upset);
                let plain = count_recovers(in_run.plain, span, first, in_control.plain, same_stage);
                findings.judge(&story.job.name, upset, has_recovered(windows, span, usual).and(plain));
            } else if after.iter().any(|window| window.is_good(usual)) {
                findings.judge(&story.job.name, upset, Ok(()));
            } else {
                findings.excuse();
            }
        }
    }
}

/// A blackout ends the wait, and the restart after it begins another.
fn wait_after(upset: Seconds, upsets: &[Seconds], windows: &[Window], usual: f64) -> Option<Seconds> {
    let after = within(windows, upset, Seconds::MAX).iter().take_while(|window| window.rate.is_some());
    let after = after.map(|window| (window.start..window.start + WINDOW, window.is_good(usual)));
    seconds_to_recover(upset, upsets.iter().copied().find(|&next| next > upset), after)
}

/// Where the good window has to lie.
fn judged_span(timeline: &Timeline, upset: Seconds) -> Span {
    // Peers that fail or start together are recorded a moment apart.
    let disturbed_again =
        timeline.changes.iter().any(|change| (upset + WINDOW..=upset + LIMIT).contains(&change.at));
    (if disturbed_again { upset } else { upset + LIMIT - LAST_PART }, upset + LIMIT)
}

/// The plain count of nodes must recover too, unless the control fails that at the same stage with no fault at all.
fn count_recovers(
    run: &[Window],
    span: Span,
    first_upset: Seconds,
    control: &[Window],
    same_stage: impl Fn(Seconds) -> Seconds,
) -> Result<(), String> {
    let judge = |windows, span, first| {
        usual_rate(windows, first, &[]).map_or(Ok(()), |usual| has_recovered(windows, span, usual))
    };
    let there = (same_stage(span.0), same_stage(span.1));
    let control_fails = !within(control, there.0, there.1).is_empty()
        && judge(control, there, same_stage(first_upset)).is_err();
    if control_fails { Ok(()) } else { judge(run, span, first_upset) }
}

fn has_recovered(windows: &[Window], (from, to): Span, usual: f64) -> Result<(), String> {
    let judged = within(windows, from, to);
    let best = judged.iter().filter_map(|window| window.rate).fold(0.0, f64::max);
    require!(
        judged.iter().any(|window| window.is_good(usual)),
        "{LIMIT} s after a crash or restart each live worker made {best:.1} nodes a second at best, against {usual:.1}"
    );
    Ok(())
}

impl Window {
    fn is_good(&self, usual: f64) -> bool {
        self.rate.is_some_and(|rate| rate >= RECOVERED_SHARE * usual)
    }
}

/// With no control, every node counts for one in all of them.
fn weighings(evidence: &Evidence, control: Option<&Evidence>) -> Weighings<Vec<Window>> {
    let surpluses = control.map(|control| prices::weigh(evidence, control)).unwrap_or_default();
    surpluses.map(|surplus| windows(evidence, surplus))
}

/// A window has to be good both priced and capped, each against its own standard. If its plain count falls short,
/// only the wary weighing can make up for that. Returns such windows, and the one standard that they are scaled to.
fn combine(
    run: &Weighings<&[Window]>,
    control: &Weighings<&[Window]>,
    first_upset: Seconds,
) -> Option<(Vec<Window>, f64)> {
    let usual = usual_rate(run.priced, first_upset, control.priced)?;
    let capped_scale = usual / usual_rate(run.capped, first_upset, control.capped)?;
    let plain_scale = usual_rate(run.plain, first_upset, &[]).map_or(0.0, |plain| usual / plain);
    let rate = |index: usize| {
        let plain_or_wary = (run.plain[index].rate? * plain_scale).max(run.wary[index].rate?);
        Some(run.priced[index].rate?.min(run.capped[index].rate? * capped_scale).min(plain_or_wary))
    };
    let windows = run.plain.iter().enumerate().map(|(index, &window)| Window { rate: rate(index), ..window });
    Some((windows.collect(), usual))
}

fn windows(evidence: &Evidence, surplus: &Surplus) -> Vec<Window> {
    let seconds = Work::of(evidence.records, surplus).by_second(&evidence.timeline);
    let window = |(start, seconds): (usize, &[(f64, Seconds)])| {
        let (nodes, time) =
            seconds.iter().fold((0.0, 0.0), |sum, second| (sum.0 + second.0, sum.1 + second.1));
        Window { start: start as Seconds, rate: (time >= WINDOW / 2.0).then(|| nodes / time) }
    };
    seconds.windows(WINDOW as usize).enumerate().map(window).collect()
}

fn within(windows: &[Window], from: Seconds, to: Seconds) -> &[Window] {
    let later = &windows[windows.partition_point(|window| window.start < from)..];
    &later[..later.partition_point(|window| window.start + WINDOW <= to)]
}

/// From the job's acknowledgement to the tail of its search, when there is too little left for every worker.
fn busy_span(evidence: &Evidence, story: &Story) -> Option<Span> {
    let told = story.answers.iter().find(|told| told.answer.status.has_ended()).map(|told| told.returned);
    let ended =
        match told.into_iter().chain(story.finished_alone.first().map(|&(_, at)| at)).reduce(Seconds::min) {
            Some(over) => over - SPREAD,
            None => {
                let still_running =
                    story.answers.iter().rfind(|told| told.answer.status == Status::Running)?;
                evidence.end.unwrap_or(Seconds::MAX).min(still_running.call.invoked)
            }
        };
    Some((story.answers.first()?.returned, ended))
}

fn crashes_and_restarts(timeline: &Timeline, from: Seconds, to: Seconds) -> Vec<Seconds> {
    let upsets = timeline
        .changes
        .iter()
        .filter(|change| matches!(change.event, Event::Killed { .. } | Event::Started { .. }));
    upsets.map(|change| change.at).filter(|at| (from..to).contains(at)).collect()
}

/// The median rate before the first crash. If that came too soon, the upper quartile of the whole search, or the
/// control's median if that is higher, as it is when the fleet never recovers.
fn usual_rate(windows: &[Window], first_upset: Seconds, in_control: &[Window]) -> Option<f64> {
    let calm = within(windows, 0.0, first_upset);
    if calm.len() >= FEWEST_CALM_WINDOWS {
        return rate_at_quantile(calm, 0.5);
    }
    rate_at_quantile(windows, 0.75).into_iter().chain(rate_at_quantile(in_control, 0.5)).reduce(f64::max)
}

fn rate_at_quantile(windows: &[Window], share: f64) -> Option<f64> {
    quantile(windows.iter().filter_map(|window| window.rate).collect(), share).filter(|&rate| rate > 0.0)
}
