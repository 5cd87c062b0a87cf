//! Every solver keeps the contract of `search::Presolver`, with a certificate and without.

mod odd_files;

use local::{Nested, Options, SavedNested};
use proof::Proved;
use protocol::Status;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Cheapest, Cost, Instance, Presolved};
use std::sync::Arc;
use std::time::{Duration, Instant};
use steiner::{Assurance, Ruled, Settings};

const ASSURANCES: [Assurance; 2] = [Assurance::Verify, Assurance::Certify];
/// A job that loses its work at each pause or stop never ends, and is given up after so many.
const MOST_TURNS: usize = 20_000;
const MOST_LIVES: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Solver {
    Plain,
    Areas,
    Routes,
    Districts,
    Rings,
    Openings,
    Capacities,
}

use Solver::*;

const SOLVERS: [Solver; 7] = [Plain, Areas, Routes, Districts, Rings, Openings, Capacities];

impl Solver {
    fn ruled(self, file: Arc<steiner::Instance>) -> Option<Arc<dyn Ruled>> {
        Some(match self {
            Plain | Areas => return None,
            Routes => Arc::new(rules::Instance::in_miniature(file, usize::MAX / 100).unwrap()),
            Districts => Arc::new(rules::Instance::in_miniature(file, 300).unwrap()),
            Rings => Arc::new(rings::Instance::new(file).unwrap()),
            Openings | Capacities => {
                Arc::new(exchanges::Instance::with_long_node(file, Duration::ZERO).unwrap())
            }
        })
    }

    fn open(self, text: &str, assurance: Assurance) -> Arc<dyn Instance> {
        let file = parse(text, assurance);
        match self.ruled(file.clone()) {
            Some(ruled) => ruled,
            None if self == Areas => Arc::new(areas::Divisible::in_miniature(file, 0)),
            None => file,
        }
    }

    /// A grid of streets with three exchanges, and a house in each block. Costs are so many times their lengths.
    fn town(self, seed: u64, side: u32, unit: u64) -> String {
        let (dice, corners) = (&mut Pcg64Mcg::seed_from_u64(seed), side * side);
        let (mut edges, mut houses) = (Vec::new(), Vec::new());
        for at in 1..=corners {
            let ways = [(at + 1, at % side > 0), (at + side, at + side <= corners)];
            edges.extend(ways.iter().filter(|own| own.1).map(|own| (at, own.0, dice.random_range(80..120))));
            if ways.iter().all(|own| own.1) {
                houses.push(corners + 1 + houses.len() as u32);
                let near = [at, at + 1, at + side + 1].into_iter().take(dice.random_range(1..=3));
                edges.extend(near.map(|near| (houses[houses.len() - 1], near, dice.random_range(20..40))));
            }
        }
        let (mut last, mut roots, mut terms) = (corners + houses.len() as u32, Vec::new(), String::new());
        for at in [1, corners / 2, corners] {
            edges.extend([(last + 1, at, 10), (last + 2, last + 1, dice.random_range(50..150))]);
            roots.push(last + 2);
            last += 2;
        }
        match self {
            Plain | Areas => {}
            Routes | Districts => {
                terms = format!("SECTION Routes\nLimit {}\n", 130 * side + 200);
                terms.extend(edges.iter().map(|own| format!("L {}\n", own.2)));
            }
            Rings => {
                terms = "SECTION Protection\n".into();
                terms.extend(houses.iter().step_by(4).map(|house| format!("P {house}\n")));
            }
            Openings | Capacities => {
                terms = "SECTION Exchanges\n".into();
                terms.extend(roots.iter().map(|root| format!("O {root}\n")));
                let limited = roots.iter().filter(|_| self == Capacities);
                terms.extend(limited.map(|root| format!("C {root} {}\n", 2 * houses.len() / 3)));
            }
        }
        let mut text = format!("SECTION Graph\nNodes {}\nEdges {}\n", last + 1, edges.len());
        text.extend(edges.iter().map(|(a, b, length)| format!("E {a} {b} {}\n", unit * length)));
        text += &format!("END\nSECTION Terminals\nTerminals {}\n", houses.len());
        text.extend(roots.iter().map(|root| format!("RootP {root}\n")));
        text.extend(houses.iter().map(|house| format!("T {house}\n")));
        text += &format!("END\nSECTION Groups\nGroups {}\n", houses.len());
        text.extend(houses.iter().map(|house| format!("G {house}\n")));
        format!("{text}END\n{terms}{}EOF\n", if terms.is_empty() { "" } else { "END\n" })
    }

    /// One that outlasts many turns.
    fn job(self) -> String {
        let side = match self {
            Plain | Areas | Openings => 26,
            Routes | Districts => 14,
            Rings => 10,
            Capacities => 5,
        };
        self.town(1, side, 1)
    }
}

fn parse(text: &str, assurance: Assurance) -> Arc<steiner::Instance> {
    steiner::Instance::parse(text.as_bytes(), Settings::default().with_assurance(assurance)).unwrap().into()
}

fn begin(solver: Solver, text: &str, assurance: Assurance, saved: Option<SavedNested>) -> Nested {
    Nested::new(solver.open(text, assurance), &Options::default(), assurance == Assurance::Certify, saved)
        .unwrap()
}

fn has_ended(run: &Nested) -> bool {
    run.view().status != Status::Running && run.view().status != Status::Queued
}

fn work(run: &Nested, time: Duration) {
    let began = Instant::now();
    run.work(1, || began.elapsed() < time, &|| false).unwrap();
}

/// Of a run that has ended, once its certificate has passed.
fn optimum(run: &Nested, text: &str, assurance: Assurance) -> Option<Cost> {
    let (view, certificate) = (run.view(), run.certificate(&|| true).unwrap());
    assert_eq!(view.status, if view.best.is_some() { Status::Optimal } else { Status::Infeasible });
    assert_eq!(certificate.is_some(), assurance == Assurance::Certify);
    if let Some(certificate) = certificate {
        let proved =
            proof::check(&proof::Instance::parse(text.as_bytes()).unwrap(), &mut &certificate[..], 1);
        assert_eq!(proved.unwrap() == Proved::Infeasible, view.best.is_none());
    }
    view.best.map(|best| best.cost)
}

fn unbroken(solver: Solver, text: &str, assurance: Assurance) -> Option<Cost> {
    let run = begin(solver, text, assurance, None);
    run.finish(Duration::MAX, || true).unwrap();
    optimum(&run, text, assurance)
}

fn short_turns_and_lives_add_up(solver: Solver) {
    let text = solver.job();
    let right = unbroken(solver, &text, Assurance::Verify);
    for assurance in ASSURANCES {
        let run = begin(solver, &text, assurance, None);
        let turns =
            (0..MOST_TURNS).take_while(|_| !has_ended(&run)).map(|_| work(&run, Duration::ZERO)).count();
        assert_eq!(optimum(&run, &text, assurance), right, "{assurance:?}, in {turns} turns");

        // A life must outlast one step, however slow the machine. So the next is longer if this one has shown nothing.
        let (mut run, mut lives, mut life) =
            (begin(solver, &text, assurance, None), 1, Duration::from_millis(150));
        loop {
            let shown = || (run.view().lower_bound, run.view().best.map(|best| best.cost), run.view().nodes);
            let born = shown();
            work(&run, life);
            if has_ended(&run) {
                break;
            }
            let (last, saved) = (shown(), run.save());
            life = if last == born { life.mul_f64(1.5) } else { life };
            (run, lives) = (begin(solver, &text, assurance, Some(saved)), lives + 1);
            assert!(run.view().lower_bound >= last.0 && lives < MOST_LIVES, "{assurance:?}, life {lives}");
        }
        assert_eq!(optimum(&run, &text, assurance), right, "{assurance:?}, in {lives} lives");
    }
}

macro_rules! for_each_solver {
    ($($name:ident: $solver:ident),*) => {
        mod short_turns_and_lives_add_up {
            $(#[test]
            fn $name() {
                super::short_turns_and_lives_add_up(super::$solver);
            })*
        }
    };
}

for_each_solver!(
    plain: Plain, areas: Areas, routes: Routes, districts: Districts, rings: Rings, openings: Openings, capacities: Capacities
);

#[test]
fn a_file_that_has_been_read_has_a_plan_unless_it_has_capacities() {
    for solver in SOLVERS {
        let (text, file) = (solver.town(2, 8, 1), |text: &str| parse(text, Assurance::Verify));
        let instance = solver.open(&text, Assurance::Verify);
        let simplest = solver
            .ruled(file(&text))
            .map_or_else(|| file(&text).simplest_solution(), |own| own.simplest_solution());
        assert!(simplest.is_some() && instance.has_solution() || solver == Capacities, "{solver:?}");
        assert!(simplest.is_none_or(|own| instance.cost_of(&own.bytes) == Some(own.cost)), "{solver:?}");
    }
}

#[test]
fn a_presolve_that_is_stopped_at_once_gives_a_valid_plan_or_says_that_it_has_none() {
    for (solver, assurance) in
        SOLVERS.into_iter().flat_map(|own| ASSURANCES.map(|assurance| (own, assurance)))
    {
        let instance = solver.open(&solver.job(), assurance);
        match instance.presolve(1, 0, &mut Cheapest { is_interrupted: true, ..Cheapest::default() }) {
            Ok(Presolved::Plan(plan)) => assert!(instance.open(&plan).is_ok(), "{solver:?}"),
            Ok(Presolved::Infeasible) => panic!("{solver:?} has a plan"),
            Err(failure) => assert_eq!(failure.0, "presolve was stopped before it had a plan", "{solver:?}"),
        }
    }
}

#[test]
fn a_start_is_kept() {
    for solver in SOLVERS {
        let text = solver.town(3, 4, 1);
        let (run, file) = (begin(solver, &text, Assurance::Verify, None), parse(&text, Assurance::Verify));
        run.finish(Duration::MAX, || true).unwrap();
        let best = run.view().best.unwrap();
        let edges = solver
            .ruled(file.clone())
            .map_or_else(|| file.edge_ids_of(&best.bytes), |own| own.edges_of(&best.bytes));
        let lines = edges
            .unwrap()
            .into_iter()
            .map(|edge| file.graph().edges()[edge as usize].ends.map(|end| file.number_of(end)));
        let text = String::from_utf8(steiner::format::start::write(lines)).unwrap() + &text;
        let file = parse(&text, Assurance::Verify);
        let start = solver
            .ruled(file.clone())
            .map_or_else(|| file.start()?.solution.clone(), |own| own.start()?.solution.clone());
        assert_eq!(start.map(|own| own.cost), Some(best.cost), "{solver:?}");
        assert_eq!(unbroken(solver, &text, Assurance::Verify), Some(best.cost), "{solver:?}");
    }
}

#[test]
fn a_cost_of_nothing_and_no_plan_at_all_are_answers() {
    for (solver, assurance) in
        SOLVERS.into_iter().flat_map(|own| ASSURANCES.map(|assurance| (own, assurance)))
    {
        let free = solver.town(4, 4, 0);
        let offset = solver.open(&free, assurance).offset();
        assert_eq!(unbroken(solver, &free, assurance), Some(offset), "{solver:?}, {assurance:?}");
        // The last vertex has no edge.
        let apart = solver.town(4, 4, 1).replace("Terminals 9\n", "Terminals 10\nT 32\n");
        assert_eq!(unbroken(solver, &apart, assurance), None, "{solver:?}, {assurance:?}");
    }
}

#[test]
fn so_are_capacities_that_add_up_but_that_no_plan_keeps() {
    let star = "SECTION Graph\nNodes 7\nEdges 6\nE 1 3 5\nE 2 3 6\nE 3 4 1\nE 3 5 1\nE 3 6 1\nE 3 7 1\nEND\n\
        SECTION Terminals\nTerminals 4\nT 4\nT 5\nT 6\nT 7\nRootP 1\nRootP 2\nEND\nSECTION Exchanges\nC 1 2\nC 2 3\nEND\nEOF\n";
    for assurance in ASSURANCES {
        assert_eq!(unbroken(Capacities, star, assurance), None);
        assert_eq!(unbroken(Capacities, &star.replace("C 2 3", "C 2 4"), assurance), Some(10));
    }
    // Another machine than the one that searched may be asked for the certificate.
    let certificate = Capacities.open(star, Assurance::Certify).certify_infeasible().unwrap();
    let check =
        |mut bytes: &[u8]| proof::check(&proof::Instance::parse(star.as_bytes()).unwrap(), &mut bytes, 1);
    assert_eq!(check(&certificate), Ok(Proved::Infeasible));
    assert!((0..certificate.len()).all(|end| check(&certificate[..end]).is_err()), "each node is needed");
}

/// Release 0.6 wrote these: one with a certificate and forced areas, and one within a relaxation.
#[test]
fn checkpoints_of_0_6_go_on() {
    let resumed = |solver: Solver, name: &str, assurance| {
        let read = |name: String| {
            std::fs::read(format!("{}/tests/stored/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
        };
        let text = String::from_utf8(read(format!("{name}.stp"))).unwrap();
        let saved = local::Checkpoint::decode(&read(format!("0.6-{name}.checkpoint"))).unwrap();
        (begin(solver, &text, assurance, Some(SavedNested::without_proof(saved))), text)
    };
    let (run, text) = resumed(Areas, "areas", Assurance::Certify);
    assert!(run.progress().is_some());
    run.finish(Duration::MAX, || true).unwrap();
    assert_eq!(optimum(&run, &text, Assurance::Certify), unbroken(Plain, &text, Assurance::Verify));

    let (run, _) = resumed(Openings, "openings", Assurance::Verify);
    let (bound, draft) = (run.view().lower_bound, run.progress());
    assert!(bound > 8000 && draft.is_some());
    run.finish(Duration::MAX, || run.progress() == draft).unwrap();
    assert!(run.view().lower_bound >= bound);
}
