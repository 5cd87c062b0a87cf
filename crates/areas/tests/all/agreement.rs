use crate::maps::{certificate, divided, optimum, parse, seeds, town, town_of};
use gridwise_areas::Divisible;
use proof::Proved;
use search::tasks::Notice;
use search::{Cheapest, Context, Cost, Instance, Presolved, Presolver, Slice, Solution};
use std::collections::BTreeSet;
use std::sync::Arc;
use steiner::Assurance;

#[test]
fn the_areas_prove_the_optimum_of_the_whole() {
    // In the last two a conflict once came before any merge was allowed.
    for seed in seeds(60).chain([100, 182]) {
        let (file, assurance) = (town(seed), [Assurance::Verify, Assurance::Plain][seed as usize % 4 / 3]);
        let whole = optimum(parse(&file, Assurance::Verify), 1);
        assert_eq!(optimum(divided(&file, assurance), 1 + seed as usize % 2), whole, "seed {seed}");
    }
}

#[test]
fn so_do_areas_that_merge_and_run_out_of_time() {
    for seed in seeds(24) {
        let file = town_of(seed, if seed % 8 == 2 { 40..50 } else { 6..20 });
        let whole = parse(&file, Assurance::Verify);
        let divided =
            Divisible::in_miniature(whole.clone(), whole.sites().groups.len() / (2 + seed as usize % 3));
        assert_eq!(optimum(Arc::new(divided), 2), optimum(whole, 1), "seed {seed}");
    }
}

#[test]
fn their_certificate_shows_it() {
    for seed in seeds(20) {
        let file = town(seed);
        let whole = optimum(parse(&file, Assurance::Verify), 1).map_or(Proved::Infeasible, Proved::Optimum);
        let read = proof::Instance::parse(file.as_bytes()).unwrap();
        assert_eq!(
            proof::check(&read, &mut &certificate(&file)[..], 1 + seed as usize % 3),
            Ok(whole),
            "seed {seed}"
        );
    }
}

#[derive(Default)]
struct Witness {
    trees: Cheapest,
    bounds: Vec<Cost>,
}

impl Context for Witness {
    fn cutoff(&self) -> Cost {
        self.trees.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.trees.best()
    }

    fn offer(&mut self, solution: Solution) {
        self.trees.offer(solution);
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.bounds.push(bound);
    }

    fn interrupted(&self) -> bool {
        false
    }
}

/// Each planner lives until its first bookmark, and its attempts die with it.
#[test]
fn planners_that_die_in_turn_reach_it_and_show_no_bound_above_it() {
    let (mut deaths, mut midway) = (0, 0);
    for seed in seeds(20) {
        let file = town(seed);
        let Some(whole) = optimum(parse(&file, Assurance::Verify), 1) else { continue };
        let instance = Divisible::in_miniature(parse(&file, Assurance::Verify), seed as usize % 2 * 20);
        let witness = &mut Witness::default();
        let mut planner = instance.presolver(0);
        let plan = loop {
            match planner.run(1, witness).unwrap() {
                Slice::Bookmark(place) | Slice::Draft(place) => {
                    (planner, deaths) = (instance.presolver(deaths), deaths + 1);
                    planner.follow(&place).unwrap();
                    midway += usize::from(!witness.bounds.is_empty());
                }
                Slice::Done(Presolved::Plan(plan)) => break plan,
                Slice::Done(Presolved::Infeasible) => panic!("seed {seed} has a plan"),
                Slice::Paused => {}
            }
        };
        assert_eq!(instance.open(&plan).unwrap().fixed_cost(), whole, "seed {seed}");
        assert!(witness.bounds.iter().all(|&bound| bound <= whole), "seed {seed}");
        assert_eq!(witness.bounds.last(), Some(&whole), "seed {seed}");
    }
    assert!(deaths > 30 && midway > 10, "{deaths} deaths, and {midway} with a bound");
}

/// Otherwise it could not find the outputs that the fleet has kept.
#[test]
fn a_successor_posts_the_first_round_under_the_same_names() {
    let step = |planner: &mut dyn Presolver, context: &mut Cheapest| {
        context.board.attend();
        let slice = planner.run(1, context).unwrap();
        let tasks = context.board.take_notices().into_iter().flat_map(|notice| match notice {
            Notice::Posted(tasks) => tasks,
            _ => Vec::new(),
        });
        (slice, BTreeSet::from_iter(tasks.map(|task| task.name())))
    };
    let mut tasks = 0;
    for seed in seeds(20) {
        let whole = parse(&town_of(seed, 10..25), Assurance::Verify);
        let instance = Divisible::in_miniature(whole.clone(), whole.sites().groups.len() / 4);
        let (mut first, mut second, context) =
            (instance.presolver(0), instance.presolver(1), &mut Cheapest::default());
        let last =
            std::iter::repeat_with(|| step(&mut *first, context)).find(|it| !matches!(it.0, Slice::Paused));
        let Some((Slice::Bookmark(place), names)) = last else { continue };
        second.follow(&place).unwrap();
        assert_eq!(names, step(&mut *second, &mut Cheapest::default()).1, "seed {seed}");
        tasks += names.len();
    }
    assert!(tasks > 50);
}

/// It takes over at the last bookmark. One that was made with no certificate has none for its areas, as those of 0.6.
#[test]
fn a_successor_with_a_certificate_solves_again_only_the_areas_that_lack_theirs() {
    let mut counts = [0; 2];
    for seed in seeds(20) {
        let file = town(seed);
        let open = |assurance| Divisible::in_miniature(parse(&file, assurance), 0);
        let (instance, mut attempts) = (open(Assurance::Certify), [0; 2]);
        for (maker, attempts) in [Assurance::Certify, Assurance::Verify].into_iter().zip(&mut attempts) {
            let (mut planner, context, mut last) = (open(maker).presolver(0), &mut Cheapest::default(), None);
            while let slice @ (Slice::Paused | Slice::Bookmark(_)) = planner.run(1, context).unwrap() {
                last = if let Slice::Bookmark(place) = slice { Some(place) } else { last };
            }
            let (mut successor, Some(last)) = (instance.presolver(1), last) else { continue };
            successor.follow(&last).unwrap();
            context.board.attend();
            let plan = loop {
                if let Slice::Done(Presolved::Plan(plan)) = successor.run(1, context).unwrap() {
                    break instance.open(&plan).unwrap();
                }
            };
            *attempts =
                context.board.take_notices().iter().filter(|own| matches!(own, Notice::Finished(..))).count();
            if plan.parts().is_empty() {
                let certificate = plan.preamble(&[], &plan.assemble(&[])).unwrap();
                let read = proof::Instance::parse(file.as_bytes()).unwrap();
                assert_eq!(
                    proof::check(&read, &mut &certificate[..], 1),
                    Ok(Proved::Optimum(plan.fixed_cost()))
                );
            }
        }
        counts = [0, 1].map(|own| counts[own] + attempts[own]);
    }
    assert!(
        counts[1] > 30 && 3 * counts[0] < counts[1],
        "{counts:?} tasks with the certificates, and without"
    );
}
