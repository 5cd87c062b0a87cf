//! A fleet's answers against the brute force.

use crate::harness::{Fleet, assert_right};
use oracle::Case;
use std::ops::Range;

const BATCH: usize = 100;

fn agree_with_brute_force(seeds: Range<u64>, flags: &str) {
    let fleet = Fleet::of("abc");
    for (round, batch) in seeds.collect::<Vec<_>>().chunks(BATCH).enumerate() {
        let cases: Vec<_> = batch.iter().map(|&seed| (format!("case-{seed}"), Case::any(seed))).collect();
        let mut files = String::new();
        for (index, (name, case)) in cases.iter().enumerate() {
            fleet.desk.write(name, if index % 2 == 0 { case.stp() } else { case.gr() });
            files += &format!("{name} ");
        }
        let answers =
            fleet.ask_at(&fleet.api(round % 3), &format!("submit {files} --wait {flags}")).exits(0).answers();
        assert_eq!(answers.len(), cases.len());
        for ((name, case), answer) in cases.iter().zip(&answers) {
            assert_eq!(answer["name"], *name);
            assert_right(case, answer);
        }
    }
}

#[test]
fn with_heuristics() {
    agree_with_brute_force(0..1000, "");
}

#[test]
fn without_heuristics() {
    agree_with_brute_force(1000..2000, "--without heuristics");
}

/// Presolve alone solves most small instances, and then nothing is searched.
#[test]
fn by_search_alone() {
    agree_with_brute_force(2000..3000, "--without heuristics,presolve");
}
