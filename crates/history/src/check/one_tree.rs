//! Promise 4: of a job's equally cheap trees, all clients are shown the same, even if their calls overlap.

use super::Evidence;
use super::findings::Findings;
use crate::Cost;
use std::collections::BTreeMap;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let mut first_of_each = BTreeMap::new();
        for told in &story.answers {
            let Some((cost, edges)) = told.answer.cost().zip(told.answer.edges()) else { continue };
            // What is no tree at all is for `optimal` to find.
            if !story.file.as_ref().is_ok_and(|file| file.check_tree(&edges, cost).is_ok()) {
                continue;
            }
            let tree = ends(edges);
            let (first, its_tree) = first_of_each.entry(cost).or_insert_with(|| (told, tree.clone()));
            let outcome = if *its_tree == tree { Ok(()) } else { Err(format!("{first}, and other edges")) };
            findings.judge_answer(told, outcome);
        }
    }
}

fn ends(edges: Vec<(u32, u32, Cost)>) -> Vec<(u32, u32)> {
    let mut ends = Vec::from_iter(edges.into_iter().map(|(a, b, _)| (a.min(b), a.max(b))));
    ends.sort_unstable();
    ends
}
