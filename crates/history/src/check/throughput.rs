//! Promise 5: throughput for each live worker is back to 90% within 60 s of each crash or restart.
//!
//! Throughput is the work that the solver counts for the nodes, since one node of a graph may cost ten times another.
//! But a crash must not make nodes dearer, so each counts for no more than nodes cost a control at that stage.
//! In a paced presolve it is the tasks that their planner gets done. A graph's tasks are too few and too unlike to judge.

use super::Evidence;
use super::evidence::{Effort, File, SPREAD, Story, Timeline, Work};
use super::findings::{Findings, quantile};
use super::require::require;
use crate::{Event, Seconds, Status, seconds_to_recover};

const LIMIT: Seconds = 60.0;
const RECOVERED_SHARE: f64 = 0.9;
/// Throughput is measured over windows of this length, one starting each second.
const WINDOW: Seconds = 5.0;
/// Survivors work on for a while after a crash, so throughput must also hold in this last part of the limit.
const LAST_PART: Seconds = 20.0;
/// With fewer windows than this before the first crash, the whole search sets the standard.
const FEWEST_CALM_WINDOWS: usize = 5;
/// Below this share of the whole search's standard, the job was still in presolve, and only side jobs had nodes.
const PRESOLVE_SHARE: f64 = 0.1;
/// Two runs of a graph reach its dear subtrees within this share of its nodes of each other.
const SAME_STAGE: f64 = 0.1;

type Span = (Seconds, Seconds);

#[derive(Clone, Copy)]
struct Window {
    start: Seconds,
    /// Work a second for each live worker. `None` if there was none.
    rate: Option<f64>,
    /// The work of a node.
    price: f64,
    nodes_before: f64,
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    if !evidence.work.was_sampled() {
        return;
    }
    let [of_nodes, of_tasks] =
        [&evidence.work, &evidence.tasks].map(|work| windows(work, &evidence.timeline));
    for story in evidence.jobs.values().filter(|story| !story.job.load) {
        let Some((mut began, ended)) = busy_span(evidence, story) else { continue };
        if let (Ok(File::Synthetic { is_tiled: true, .. }), Some(planned)) =
            (&story.file, evidence.tasks.end())
        {
            judge(story, &of_tasks, (began, ended.min(planned - SPREAD)), None, &evidence.timeline, findings);
            began = planned;
        }
        let in_control = evidence.control.as_deref().and_then(|control| busy_windows(control, story));
        judge(story, &of_nodes, (began, ended), in_control, &evidence.timeline, findings);
    }
}

fn judge(
    story: &Story,
    all: &[Window],
    (began, ended): Span,
    in_control: Option<Vec<Window>>,
    timeline: &Timeline,
    findings: &mut Findings,
) {
    let (upsets, windows) = (crashes_and_restarts(timeline, began, ended), within(all, began, ended));
    let median = in_control.as_ref().and_then(|windows| rate_at_quantile(windows, 0.5));
    let standard = upsets.first().and_then(|&first| usual_rate(windows, first, median));
    let Some((usual, holds_from)) = standard else { return };
    let control = in_control.as_deref().filter(|_| matches!(story.file, Ok(File::Graph(_))));
    let windows = &Vec::from_iter(windows.iter().map(|window| window.at_prices_of(control.unwrap_or(&[]))));
    let has_its_time = |&start: &Seconds| {
        start + LIMIT <= ended
            && within(windows, start, start + LIMIT).iter().all(|window| window.rate.is_some())
            && timeline.throughout(start, start + LIMIT, |fleet| fleet.cuts.is_empty())
    };
    for &upset in &upsets {
        if let Some(seconds) = wait_after(upset, &upsets, windows, usual) {
            let longest = &mut findings.verdict.throughput_recovery_seconds_max;
            *longest = Some(longest.unwrap_or(0.0).max(seconds));
        }
        // A cut link only delays the deadline.
        let heals = timeline.changes.iter().filter(|change| matches!(change.event, Event::Healed { .. }));
        let first = upset.max(holds_from);
        let mut starts = [first].into_iter().chain(heals.map(|heal| heal.at).filter(|&heal| heal > first));
        if let Some(start) = starts.find(has_its_time) {
            findings.judge(
                &story.job.name,
                upset,
                has_recovered(windows, judged_span(timeline, start), usual),
            );
        } else if within(windows, first, first + LIMIT).iter().any(|window| window.is_good(usual)) {
            findings.judge(&story.job.name, upset, Ok(()));
        } else {
            // The search was over before the deadline, or nobody was left, and then the restart is judged.
            findings.excuse();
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

fn has_recovered(windows: &[Window], (from, to): Span, usual: f64) -> Result<(), String> {
    let judged = within(windows, from, to);
    let best = judged.iter().filter_map(|window| window.rate).fold(0.0, f64::max);
    require!(
        judged.iter().any(|window| window.is_good(usual)),
        "{LIMIT} s after a crash or restart each live worker did {:.0}% of its usual work at best",
        100.0 * best / usual
    );
    Ok(())
}

impl Window {
    fn at_prices_of(self, control: &[Self]) -> Self {
        let all = control.last().map_or(0.0, |last| last.nodes_before);
        let is_near =
            |other: &&Self| (other.nodes_before - self.nodes_before.min(all)).abs() <= SAME_STAGE * all;
        let dearest = control.iter().filter(is_near).map(|other| other.price).reduce(f64::max);
        let share =
            dearest.filter(|&dearest| dearest < self.price).map_or(1.0, |dearest| dearest / self.price);
        Self { rate: self.rate.map(|rate| rate * share), ..self }
    }

    fn is_good(&self, usual: f64) -> bool {
        self.rate.is_some_and(|rate| rate >= RECOVERED_SHARE * usual)
    }
}

fn windows(work: &Work, timeline: &Timeline) -> Vec<Window> {
    let seconds = work.by_second(timeline);
    let mut nodes_so_far = 0.0;
    let window = |(start, seconds): (usize, &[Effort])| {
        let sum = |of: fn(&Effort) -> f64| seconds.iter().map(of).sum::<f64>();
        let (work, nodes, time) = (sum(|it| it.work), sum(|it| it.nodes), sum(|it| it.live));
        let nodes_before = nodes_so_far;
        nodes_so_far += seconds[0].nodes;
        let rate = (time >= WINDOW / 2.0).then(|| work / time);
        Window { start: start as Seconds, rate, price: work / nodes.max(1.0), nodes_before }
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
/// control's median if that is higher, as it is when the fleet never recovers. So it is if
/// the search had not begun, and the time from which it holds is then that of the beginning.
fn usual_rate(windows: &[Window], first_upset: Seconds, in_control: Option<f64>) -> Option<(f64, Seconds)> {
    let of_search = rate_at_quantile(windows, 0.75).into_iter().chain(in_control).reduce(f64::max);
    let calm = within(windows, 0.0, first_upset);
    if calm.len() < FEWEST_CALM_WINDOWS {
        return Some((of_search?, 0.0));
    }
    let is_search = |rate: &f64| *rate >= PRESOLVE_SHARE * of_search.unwrap_or(0.0);
    let began = || Some(windows.iter().find(|window| window.rate.as_ref().is_some_and(is_search))?.start);
    rate_at_quantile(calm, 0.5).filter(is_search).map(|rate| (rate, 0.0)).or_else(|| of_search.zip(began()))
}

/// Of the same job in that run.
fn busy_windows(run: &Evidence, story: &Story) -> Option<Vec<Window>> {
    let (from, to) = busy_span(run, run.jobs.get(story.job.name.as_str())?)?;
    Some(within(&windows(&run.work, &run.timeline), from, to).to_vec())
}

fn rate_at_quantile(windows: &[Window], share: f64) -> Option<f64> {
    quantile(windows.iter().filter_map(|window| window.rate).collect(), share).filter(|&rate| rate > 0.0)
}
