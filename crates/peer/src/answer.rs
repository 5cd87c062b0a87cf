//! From the protocol's view of a job to the answer that a user sees, on a fleet or alone.

use crate::loader::{JobSettings, Loaded, fall_back_on_start, may_lack_room, shown_edges};
use api::{Answer, Assurance, Rounded, RoundedEdge, TimeLeft};
use protocol::{JobOptions, JobView, Status};
use rayon::prelude::*;
use search::Solution;
use search::outlook::Share;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const MORE_NOTES: &str = "These notes may be cut short. An answer with its edges has them all.";

/// All of it that needs no file. It is not acknowledged.
pub fn outline(view: &JobView, settings: &JobSettings) -> Answer {
    let (units, cost) = (settings.units, view.best.as_ref().map(|best| best.cost));
    let until_limit = view.options.time_limit.map(|limit| limit.saturating_sub(view.elapsed).as_secs_f64());
    let gap = cost.map(|cost| units.gap(cost, view.lower_bound));
    let more_notes = maps::may_lack_notes(&settings.notes).then(|| MORE_NOTES.to_owned());
    // A rule's search is always checked, but its bound is then somebody's word.
    let is_vouched = settings.origin.as_ref().is_some_and(|origin| origin.vouched_by.is_some());
    let lacks_a_plan = settings.may_lack_room && cost.is_none() && settings.start.is_none();
    let why = why_no_plan(status(view.status)).filter(|_| lacks_a_plan && status(view.status).has_ended());
    Answer {
        job: view.job.to_string(),
        name: view.options.name.clone(),
        instance: None,
        owner: settings.owner.clone(),
        status: status(view.status),
        cost: cost.map(|cost| units.format(cost)),
        lower_bound: (view.status != Status::Infeasible).then(|| units.format(view.lower_bound)),
        edges: None,
        nodes: view.nodes,
        seconds: view.elapsed.as_micros() as f64 / 1e6,
        gap,
        share_done: if view.nodes == 0 {
            gap.map_or(0.0, |gap| Share::of_root(gap, view.elapsed.as_secs_f64()))
        } else {
            view.share_done
        },
        time_left: TimeLeft::new(view.seconds_left, until_limit).filter(|_| !status(view.status).has_ended()),
        priority: view.options.priority,
        acknowledged: None,
        assurance: if view.is_bound_checked && !is_vouched { settings.assurance } else { Assurance::Plain },
        ended_by: view.ended_by.map(|peer| peer.address.to_string()),
        failure: view.failure.clone(),
        rounded: settings.rounded_to.map(|decimals| Rounded { decimals, cost: None, tree: None }),
        notes: settings.notes.iter().cloned().chain(why).chain(more_notes).collect(),
        start: settings.start.clone(),
        resumes: resumes(&view.options),
        restored: settings.origin.clone(),
    }
}

/// All of a view that its edges are made from.
#[derive(Serialize, Deserialize)]
pub(crate) struct Trees {
    pub best: Option<Arc<Solution>>,
    cheapest: Option<Arc<Solution>>,
}

impl Trees {
    pub fn of(view: &JobView) -> Self {
        Self { best: view.best.clone(), cheapest: view.cheapest.clone() }
    }

    /// The best, unless the answer was rounded, or has a start that is no dearer.
    pub fn shown_as_it_is(&self, answer: &Answer) -> Option<&Solution> {
        self.best.as_deref().filter(|_| answer.rounded.is_none() && !fall_back_on_start(&mut answer.clone()))
    }
}

/// Adds the file's hash, and the tree that is shown, or the start if that is cheaper. `None` if the solution is not valid.
pub fn with_edges(answer: Answer, view: &JobView, loaded: &Loaded) -> Option<Answer> {
    with_trees(answer, &Trees::of(view), loaded)
}

pub(crate) fn with_trees(mut answer: Answer, trees: &Trees, loaded: &Loaded) -> Option<Answer> {
    answer.instance = loaded.hash();
    // Another release may have made another tree of it.
    answer.start = loaded.start().filter(|_| answer.start.is_some()).or(answer.start);
    if let Some(best) = trees.cheapest.as_ref().or(trees.best.as_ref()) {
        answer = loaded.with_tree(answer, best)?;
    }
    if fall_back_on_start(&mut answer) {
        answer.edges = loaded.edges_of_start();
    }
    if let Some(instance) = loaded.file() {
        answer.notes = instance.notes().to_vec();
        answer
            .notes
            .extend(why_no_plan(answer.status).filter(|_| answer.cost.is_none() && may_lack_room(instance)));
        // Trees that tie after rounding differ in the file's numbers, and a certificate may be about any of them.
        let best = trees.best.as_ref().filter(|_| answer.status == api::Status::OptimalRounded);
        let best = best.and_then(|best| loaded.stated_edges(best)).map(|own| shown_edges(instance, own));
        let named = |(from, to, cost): api::Edge| {
            let needs_cost = instance.routes().is_some() && instance.edges_between(from, to).nth(1).is_some();
            RoundedEdge(from, to, needs_cost.then_some(cost))
        };
        let tree = |edges: Vec<api::Edge>| Vec::from_iter(edges.into_iter().map(named));
        if let Some(rounded) = &mut answer.rounded {
            rounded.tree =
                best.map(tree).filter(|best| Some(best) != answer.edges.clone().map(tree).as_ref());
        }
    }
    Some(answer)
}

/// The same for a plan that is only drawn. Its list may be empty, with the edges' places in the file beside it, which take a
/// sixth of the memory.
pub fn with_numbers(answer: Answer, view: &JobView, loaded: &Loaded) -> Option<(Answer, Option<Vec<u32>>)> {
    let trees = Trees::of(view);
    let Some((best, instance)) = trees.shown_as_it_is(&answer).zip(loaded.file()) else {
        return Some((with_trees(answer, &trees, loaded)?, None));
    };
    let mut edges = loaded.edge_numbers(best)?;
    // A list cannot tell two edges apart that are alike, and the plan is to be the same.
    edges.par_iter_mut().for_each(|edge| {
        let [from, to] = instance.graph().edges()[*edge as usize].ends.map(|end| instance.number_of(end));
        *edge = instance.find_edge(from, to, &instance.stated_cost(*edge)).unwrap_or(*edge);
    });
    let (hash, notes) = (loaded.hash(), instance.notes().to_vec());
    Some((Answer { instance: hash, notes, edges: Some(Vec::new()), ..answer }, Some(edges)))
}

/// Of a job that has none, and [may lack room](may_lack_room).
fn why_no_plan(status: api::Status) -> Option<String> {
    let why = match status {
        api::Status::Infeasible => {
            "No plan keeps the capacities, though they add up: two exchanges share no cable."
        }
        api::Status::Failed => return None,
        _ => "No plan within the capacities has been found yet. More time or a start may give one.",
    };
    Some(why.into())
}

pub(crate) fn resumes(options: &JobOptions) -> Option<String> {
    options.predecessors().next_back().map(|job| job.to_string())
}

pub(crate) fn status(status: Status) -> api::Status {
    match status {
        Status::Queued => api::Status::Queued,
        Status::Running => api::Status::Running,
        Status::Optimal => api::Status::Optimal,
        Status::Infeasible => api::Status::Infeasible,
        Status::TimeLimit => api::Status::TimeLimit,
        Status::Cancelled => api::Status::Cancelled,
        Status::Failed => api::Status::Failed,
        Status::Forgotten => api::Status::Forgotten,
    }
}
