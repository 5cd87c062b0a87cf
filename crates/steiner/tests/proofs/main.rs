//! Certificates, from the solver to the checker, against brute force.

mod attack;
mod chain;
mod dear;
mod mutation;
mod passing;
mod sites;
mod tiles;
mod unsent;

use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::Case;
use proof::{Checked, Proved};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Archive, ArchiveError};
use std::io::{self, Write};
use std::sync::{Arc, Mutex};

/// These would finish most small cases before any other rule is needed.
const PROGRAMS: [Technique; 3] = [Technique::AllSubsets, Technique::Subsets, Technique::Treewidth];

fn certifying(off: impl IntoIterator<Item = Technique>) -> Settings {
    Settings::default().without(off).with_assurance(Assurance::Certify)
}

/// Switches off enough that most cases need reductions, branching or both.
fn random_settings(seed: u64) -> Settings {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let share_off = random.random_range(0.0..0.6);
    let settings = certifying(Technique::ALL.iter().copied().filter(|_| random.random_bool(share_off)));
    if random.random_ratio(1, 4) { settings } else { settings.without(PROGRAMS) }
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<Vec<u8>>>);

impl Write for Memory {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn certify(case: &Case, settings: Settings, threads: usize) -> Vec<u8> {
    certify_file(&case.stp(), settings, threads)
}

fn certify_file(file: &str, settings: Settings, threads: usize) -> Vec<u8> {
    let instance = Arc::new(Instance::parse(file.as_bytes(), settings).unwrap());
    let fragments = Memory::default();
    let archive = Archive::new(fragments.clone(), u64::MAX);
    let certified = local::certify(instance.clone(), &Options { threads, ..Options::default() }, &archive);
    let (_, preamble) = certified.unwrap_or_else(|failure| panic!("{failure}\n{settings:?}\n{file}"));
    [preamble.unwrap(), fragments.0.lock().unwrap()[archive.start() as usize..].to_vec()].concat()
}

/// Whether what the checker accepts is what brute force finds, or why it accepts nothing.
fn proves(case: &Case, optimum: Option<u64>, mut certificate: &[u8], threads: usize) -> Checked<bool> {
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

/// A random graph that is too large for brute force, with costs from ties to very large.
fn larger(seed: u64) -> Case {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let vertices = random.random_range(30..70u32);
    let terminals = vertices / random.random_range(2..6);
    let (base, spread) = [(1, 1), (100, 20), (1, 1000), (1 << 47, 1 << 45)][seed as usize % 4];
    let ends = |index: u32, random: &mut Pcg64Mcg| match index + 1 < vertices {
        true => (index, index + 1),
        false => (random.random_range(0..vertices), random.random_range(terminals..vertices)),
    };
    let edges = (0..vertices * random.random_range(2..7)).map(|index| {
        let (from, to) = ends(index, &mut random);
        let dear_ends = u64::from(from < terminals) + u64::from(to < terminals);
        (from, to, base * (1 + dear_ends) + random.random_range(0..spread))
    });
    Case {
        vertices: vertices as usize,
        edges: edges.collect(),
        terminals: (0..terminals).collect(),
        decimals: 0,
    }
}

#[test]
fn the_checker_follows_longer_searches() {
    for seed in 0..200 {
        let case = larger(seed);
        let off = [Technique::Presolve, Technique::Heuristics, Technique::CutLp, Technique::FlowBound];
        let off = off.into_iter().enumerate().filter(|(bit, _)| seed >> (2 + bit) & 1 == 1);
        let certificate = certify(
            &case,
            certifying(off.map(|(_, technique)| technique).chain(PROGRAMS)),
            1 + seed as usize % 3,
        );
        let file = proof::Instance::parse(case.stp().as_bytes()).unwrap();
        assert!(proof::check(&file, &mut &certificate[..], 2).is_ok(), "seed {seed}");
    }
}

#[test]
fn a_full_archive_does_not_cost_the_answer() {
    let case = Case::tied(1);
    let instance =
        Arc::new(Instance::parse(case.stp().as_bytes(), certifying([Technique::Presolve])).unwrap());
    let archive = Archive::new(io::sink(), 10);
    let (outcome, preamble) = local::certify(instance.clone(), &Options::default(), &archive).unwrap();
    assert!(matches!(outcome, Outcome::Optimal { best, .. } if Some(best.cost) == case.optimum()));
    assert_eq!((preamble, archive.trouble()), (None, Some(ArchiveError::Full(10))));
}
