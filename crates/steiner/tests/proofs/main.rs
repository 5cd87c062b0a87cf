//! Certificates, from the solver to the checker, against brute force.

mod attack;
mod mutation;

use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use oracle::Case;
use proof::{Proved, Verdict};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::local::{self, Options, Outcome};
use search::{Archive, ArchiveError};
use std::io::{Read, Seek};

fn certifying(off: impl IntoIterator<Item = Technique>) -> Settings {
    Settings::default().without(off).with_assurance(Assurance::Certify)
}

/// Switches off enough that most cases need reductions, branching or both.
fn random_settings(seed: u64) -> Settings {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let share_off = random.random_range(0.0..0.6);
    certifying(Technique::ALL.iter().copied().filter(|_| random.random_bool(share_off)))
}

/// An archive, and the file that it writes.
fn archive(limit: u64) -> (Archive, std::fs::File) {
    let file = tempfile::tempfile().unwrap();
    (Archive::new(file.try_clone().unwrap(), limit), file)
}

fn assemble(mut preamble: Vec<u8>, mut fragments: std::fs::File) -> Vec<u8> {
    fragments.rewind().unwrap();
    fragments.read_to_end(&mut preamble).unwrap();
    preamble
}

fn certify(case: &Case, settings: Settings, threads: usize) -> Vec<u8> {
    let instance = Instance::parse(case.stp().as_bytes(), settings).unwrap();
    let (archive, file) = archive(u64::MAX);
    let certified = local::certify(&instance, &Options { threads, ..Options::default() }, &archive, |_| true);
    let (_, preamble) = certified.unwrap_or_else(|failure| panic!("{failure}\n{settings:?}\n{}", case.stp()));
    assemble(preamble.unwrap(), file)
}

/// Whether what the checker accepts is what brute force finds, or why it accepts nothing.
fn proves(case: &Case, optimum: Option<u64>, mut certificate: &[u8], threads: usize) -> Verdict<bool> {
    let file = proof::Instance::parse(case.stp().as_bytes())?;
    let truth = optimum.map(|cost| file.parse_cost(&case.format_cost(cost))).transpose()?;
    Ok(proof::check(&file, &mut certificate, threads)? == truth.map_or(Proved::Infeasible, Proved::Optimum))
}

#[test]
fn every_answer_is_certified_with_any_mix_of_techniques() {
    for seed in 0..4000 {
        let (case, threads) = (Case::any(seed), 1 + seed as usize % 3);
        let certificate = certify(&case, random_settings(seed), threads);
        assert_eq!(proves(&case, case.optimum(), &certificate, threads), Ok(true), "seed {seed}");
    }
}

#[test]
fn a_full_archive_does_not_cost_the_answer() {
    let case = Case::tied(1);
    let instance = Instance::parse(case.stp().as_bytes(), certifying([Technique::Presolve])).unwrap();
    let (archive, _) = archive(10);
    let (outcome, preamble) = local::certify(&instance, &Options::default(), &archive, |_| true).unwrap();
    assert!(matches!(outcome, Outcome::Optimal { best, .. } if Some(best.cost) == case.optimum()));
    assert_eq!((preamble, archive.trouble()), (None, Some(ArchiveError::Full(10))));
}
