//! Promise 1: every solution shown is feasible, and a final answer is the optimum.

use super::evidence::{File, Story, Told};
use super::{Evidence, Findings, require};
use crate::{Cost, Optimum, Request, Status};

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let Ok(file) = &story.file else { continue };
        let (best, feasible) = (story.best_known(), file.is_feasible());
        for told in &story.answers {
            findings.judge_answer(told, is_feasible(story, file, told).and(is_optimal(told, best, feasible)));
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
