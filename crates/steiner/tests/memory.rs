//! What a peer that limits its memory relies on. The allocator and the warden are the whole process's.

#[path = "all/common/mod.rs"]
mod common;

use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::Outcome;
use peak_alloc::PeakAlloc;
use rand::SeedableRng;
use search::tasks::Notice;
use search::{Cheapest, Instance as _, Slice};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

#[global_allocator]
static MEMORY: PeakAlloc = PeakAlloc;
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

const VERTICES: usize = 9999;
/// A peer promises three quarters of its memory, so it can bear a third more.
const MOST: f64 = 1.33;

/// Its lines are short, since the prediction allows for a file's bytes too.
fn file(steps: &[usize], cost: &str, site: &str, has_start: bool) -> String {
    let edges = |cost: &str| -> String {
        let ends = steps.iter().flat_map(|step| (1..=VERTICES - step).map(move |from| (from, from + step)));
        ends.map(|(from, to)| format!("E {from} {to} {cost}\n")).collect()
    };
    let start = if has_start { format!("SECTION Start\n{}END\n", edges("")) } else { String::new() };
    let (edges, count) = (edges(cost), edges("").lines().count());
    format!(
        "{start}SECTION Graph\nNodes {VERTICES}\nEdges {count}\n{edges}END\nSECTION Terminals\nTerminals 2\n{site}END\n"
    )
}

#[test]
fn reading_a_file_takes_about_what_is_predicted() {
    let _alone = ONE_AT_A_TIME.lock();
    let costs = [("1", "auto"), ("1.5", "0"), ("1.234567890123456789012", "auto"), ("1e-99", "0")];
    let group = "T 1\nT 9999\nEND\nSECTION Groups\nGroups 1\nG 9999\n";
    for (cost, rounding) in costs {
        for sites in ["T 1\nT 9999\n", "TP 1 900\nTP 9999 900\n", group] {
            for (steps, has_start) in [(&[1][..], false), (&[1], true), (&[1, 100], false), (&[1, 100], true)]
            {
                let file = file(steps, cost, sites, has_start);
                let mut settings = Settings::default().with_assurance(Assurance::Verify);
                settings.rounding = rounding.parse().ok();
                MEMORY.reset_peak_usage();
                let before = MEMORY.current_usage();
                drop(Instance::parse(file.as_bytes(), settings).unwrap());
                let taken = MEMORY.peak_usage() - before + file.len();
                let predicted = Instance::bytes_to_parse(file.len() as u64, file.lines().count() as u64, 2);
                let share = taken as f64 / predicted as f64;
                assert!(share < MOST, "{share:.2} of it, for {cost}, {sites:?}, {steps:?}, {has_start}");
            }
        }
    }
}

/// Runs the test alone, and refuses a third of the steps. Returns how many asked.
fn refusing_room(test: impl FnOnce()) -> u64 {
    static ASKED: AtomicU64 = AtomicU64::new(0);
    let _alone = ONE_AT_A_TIME.lock();
    let may = || !search::mix(ASKED.fetch_add(1, Ordering::Relaxed)).is_multiple_of(3);
    search::ask_for_room(move |_| may().then(|| Box::new(()) as _));
    ASKED.store(0, Ordering::Relaxed);
    test();
    ASKED.load(Ordering::Relaxed)
}

#[test]
fn an_lp_that_is_refused_room_at_random_stays_right() {
    let others = [
        Technique::Presolve,
        Technique::FlowBound,
        Technique::ParentBound,
        Technique::StarBound,
        Technique::CoverBound,
    ];
    let asked = refusing_room(|| {
        for seed in 0..300 {
            let random = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
            let file = match seed % 9 {
                0 => common::priced_cover(random).stp(),
                2 => oracle::Case::map(seed).stp(),
                1 => common::streets_with_rims(40, 20, random).stp(),
                _ => oracle::Request::small(seed).stp(),
            };
            let assurance = if seed % 2 == 0 { Assurance::Plain } else { Assurance::Verify };
            let optimum = |settings| {
                let instance = Instance::parse(file.as_bytes(), settings).unwrap();
                match local::solve(Arc::new(instance), &local::Options::default()).unwrap() {
                    Outcome::Optimal { best, .. } => Some(best.cost),
                    Outcome::Infeasible => None,
                    Outcome::Stopped { .. } => panic!("it has no limit"),
                }
            };
            let by_lp = optimum(Settings::default().without(others).with_assurance(assurance));
            assert_eq!(by_lp, optimum(Settings::default()), "seed {seed}");
        }
    });
    assert!(asked > 300, "{asked}");
}

/// A result that says that it could not be listed would end the rounds for the whole fleet.
#[test]
fn a_tile_that_is_refused_room_has_no_result() {
    let mut refused = 0;
    refusing_room(|| {
        for seed in 0..12 {
            let file = oracle::Case::map(seed).stp();
            let instance =
                Instance::parse(file.as_bytes(), Settings::default()).unwrap().with_slice(u64::MAX / 2);
            let context = &mut Cheapest { helpers: 5, ..Cheapest::default() };
            context.board.attend();
            let mut presolver = instance.presolver(seed);
            let Slice::Bookmark(_) = presolver.run(1, context).unwrap() else { continue };
            let notices = std::iter::repeat_with(|| {
                presolver.run(1, context).unwrap();
                context.board.take_notices()
            });
            let Some(Notice::Posted(tiles)) = notices.flatten().next() else { panic!("seed {seed}") };
            let results = [(); 8].map(|()| gridwise_steiner::run_task(&tiles[0], &|| false).unwrap());
            refused += results.iter().filter(|result| result.is_none()).count();
            assert!(results.iter().flatten().all(|result| result.len() > 1), "seed {seed}");
        }
    });
    assert!(refused > 0);
}

#[test]
fn a_search_that_is_refused_room_at_random_stays_right() {
    let bounds = [Technique::ParentBound, Technique::StarBound, Technique::CoverBound];
    let asked = refusing_room(|| {
        for seed in 0..200 {
            let case = common::priced_cover(&mut rand_pcg::Pcg64Mcg::seed_from_u64(seed));
            let optimum = common::bounds(&case.stp(), Settings::default(), &local::Options::default());
            let others =
                bounds.into_iter().skip(seed as usize % 4).chain([Technique::Presolve, Technique::CutLp]);
            let settings =
                Settings::default().without(others.chain((seed % 3 == 0).then_some(Technique::Heuristics)));
            let settings =
                settings.with_assurance(if seed % 2 == 0 { Assurance::Plain } else { Assurance::Verify });
            assert_eq!(
                common::bounds(&case.stp(), settings, &local::Options::default()),
                optimum,
                "seed {seed}"
            );
        }
    });
    assert!(asked > 1000);
}
