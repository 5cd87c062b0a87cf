//! Promise 1: every solution shown is feasible, and a final answer is the optimum.

use super::Evidence;
use super::evidence::{File, Story, Told};
use super::findings::Findings;
use super::require::require;
use crate::{Cost, Optimum, Request, Status};

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let Ok(file) = &story.file else { continue };
        let (best, feasible) = (story.best_known(), file.is_feasible());
        for told in &story.answers {
            let is_optimal = match told.answer.status {
                Status::OptimalRounded => is_optimal_rounded(story, told),
                _ => is_optimal(told, best, feasible),
            };
            findings.judge_answer(told, is_feasible(story, file, told).and(is_optimal));
        }
    }
}

fn is_feasible(story: &Story, file: &File, told: &Told) -> Result<(), String> {
    let Some(cost) = told.answer.cost() else {
        require!(told.answer.edges().is_none(), "it has edges");
        return Ok(());
    };
    match story.optimum() {
        Optimum::Cost(optimum) if cost < optimum => return Err(format!("the optimum is {optimum}")),
        Optimum::Infeasible => return Err("the job is infeasible".into()),
        _ => {}
    }
    let Some(tree) = told.answer.edges() else {
        require!(!matches!(told.call.request, Request::Read { edges: true, .. }), "it has no edges");
        return Ok(());
    };
    file.check_tree(&tree, cost)
}

/// The bound is the optimum of the rounded costs. That it holds for the file's own is for `lower_bounds` to say.
fn is_optimal_rounded(story: &Story, told: &Told) -> Result<(), String> {
    require!(story.job.parameter("round").is_some(), "nobody asked for rounding");
    let proved = told.answer.rounded_cost().ok_or("it does not say what was rounded")?;
    require!(told.answer.lower_bound() == Some(proved), "its lower bound is not its rounded cost, {proved}");
    let shown = story.answers.iter().filter_map(|other| other.answer.rounded_cost());
    let best = story.job.rounded_optimum.or(shown.min()).unwrap_or(proved);
    require!(proved == best, "after rounding the optimum is {best}, not {proved}");
    Ok(())
}

fn is_optimal(told: &Told, best: Option<Cost>, feasible: bool) -> Result<(), String> {
    match (told.answer.status, told.answer.cost().zip(best)) {
        (Status::Infeasible, _) if feasible => Err("the terminals can be connected".into()),
        (Status::Optimal, None) => Err("an optimum has a cost".into()),
        (_, Some((cost, best))) if told.answer.status.is_proved() && cost > best => {
            Err(format!("{best} is possible"))
        }
        _ => Ok(()),
    }
}
