//! Large graphs of odd shapes are stopped at random moments, and must then end within a few passes over them.
//!
//! A loop that is deaf to the stop counts no work either, so work is taken from the processor's clock, which stands still
//! while others run. Its unit is what the same process spends on one reading of the file. Hence its tests take turns.

#[path = "all/common/mod.rs"]
mod common;

use common::{Ends, cover, grid, hubs, hypercube, tangle};
use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use rand::seq::{IndexedRandom, index::sample};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;
use rustix::time::{ClockId, clock_gettime};
use search::{Cheapest, Code, Context, Cost, Failure, Instance as _, Presolved, Solution, Step, Walk};
use std::fmt::Write;
use std::sync::{Arc, Mutex};

const EDGES: usize = 60_000;
/// The latest stop, and the most work after one, in readings of the file.
const LATEST: f64 = 150.0;
const MOST_AFTER: f64 = 100.0;

static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

fn work() -> f64 {
    let spent = clock_gettime(ClockId::ProcessCPUTime);
    spent.tv_sec as f64 + spent.tv_nsec as f64 / 1e9
}

struct StopsAt(f64, Cheapest);

impl Context for StopsAt {
    fn cutoff(&self) -> Cost {
        self.1.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.1.best()
    }

    fn offer(&mut self, solution: Solution) {
        self.1.offer(solution);
    }

    fn raise_bound(&mut self, _: Cost) {}

    fn interrupted(&self) -> bool {
        work() >= self.0
    }
}

const SHAPES: [&str; 15] = [
    "grid", "wheel", "tangle", "band", "cover", "cube", "ladder", "complete", "hubs", "parallel", "beads",
    "road", "stars", "tree", "remote",
];

fn shape(name: &str, size: usize, random: &mut Random) -> Vec<Ends> {
    let pairs = |count| (0..count).flat_map(|to| (0..to).map(move |from| (from, to)));
    match name {
        "grid" => grid(size / 2, random),
        "wheel" => hubs(size / 3, random),
        "tangle" => tangle(size / 3, size, random),
        "band" => tangle(size / 3, random.random_range(2..40), random),
        "cover" => cover(size / 2, size / 4, random),
        "cube" => hypercube(size / 6),
        "ladder" => (2..size * 2 / 3).flat_map(|to| [(to - 2, to), (to & !1, to)]).chain([(0, 1)]).collect(),
        "complete" => pairs((2 * size).isqrt()).collect(),
        "hubs" => {
            let count = random.random_range(2..30);
            (count..size / count).flat_map(|rim| (0..count).map(move |hub| (hub, rim))).collect()
        }
        "parallel" => (0..size).map(|edge| (edge % 7, random.random_range(0..9))).collect(),
        "beads" => {
            (0..size / 10).flat_map(|bead| pairs(5).map(move |(a, b)| (4 * bead + a, 4 * bead + b))).collect()
        }
        "road" => (1..size).map(|to| (to - 1, to)).collect(),
        "stars" => {
            let count = random.random_range(2..300);
            let pick = |random: &mut Random| random.random_range(0..count);
            (count..size / 3)
                .flat_map(|rim| [rim % count, pick(random), pick(random)].map(|hub| (hub, rim)))
                .collect()
        }
        "tree" => (1..size / 2).flat_map(|to| [(to / 2, to), (to - 1, to)]).collect(),
        _ => {
            let tail = (size / 4..size / 2).map(|to| (to - 1, to));
            tail.chain(grid(size / 4, random)).collect()
        }
    }
}

/// With a few words on it.
fn file(name: &str, size: usize, random: &mut Random) -> (String, String) {
    let mut edges = shape(name, size, random);
    let places = edges.iter().map(|&(from, to)| from.max(to) + 1).max().unwrap();
    let count = (places as f64 * 0.9).powf(random.random_range(0.2..1.0)) as usize + 2;
    let mut sites = sample(random, places, count.min(places)).into_vec();
    let kind = *["plain", "plain", "prizes", "groups", "both"].choose(random).unwrap();
    let has_groups = matches!(kind, "groups" | "both");
    if has_groups {
        let drops = *[1, 2, 3, 4, 30, 2000].choose(random).unwrap();
        let spread = *[1, 4, 50, places].choose(random).unwrap();
        sites.truncate(size / drops);
        let crowd = *[4, 100, places, places, places].choose(random).unwrap();
        sites.iter_mut().for_each(|site| *site %= crowd);
        for (group, site) in (places..).zip(&mut sites) {
            edges.extend((0..drops).map(|_| ((*site + random.random_range(0..spread)) % places, group)));
            *site = group;
        }
    }
    let costs = *["equal", "close", "spread", "octaves", "rising", "free"].choose(random).unwrap();
    let cost = |index: usize, random: &mut Random| match costs {
        "equal" => 10,
        "close" => random.random_range(100..110),
        "spread" => random.random_range(1..1000),
        "octaves" => 1 << random.random_range(0..20),
        "rising" => 1 + index,
        _ => random.random_range(0..3),
    };
    let vertices = places + if has_groups { sites.len() } else { 0 };
    let mut text = format!("SECTION Graph\nNodes {vertices}\nEdges {}\n", edges.len());
    for (index, (from, to)) in edges.iter().enumerate() {
        writeln!(text, "E {} {} {}", from + 1, to + 1, cost(index, random)).unwrap();
    }
    writeln!(text, "END\nSECTION Terminals\nTerminals {}", sites.len()).unwrap();
    let roots = *[0, 0, 1, 1, 2 + places / 20].choose(random).unwrap();
    sample(random, places, roots).iter().for_each(|root| writeln!(text, "RootP {}", root + 1).unwrap());
    for site in &sites {
        match kind {
            "prizes" | "both" => writeln!(text, "TP {} {}", site + 1, 4 * cost(*site, random)),
            _ => writeln!(text, "T {}", site + 1),
        }
        .unwrap();
    }
    if has_groups {
        writeln!(text, "END\nSECTION Groups\nGroups {}", sites.len()).unwrap();
        sites.iter().for_each(|site| writeln!(text, "G {}", site + 1).unwrap());
    }
    (text + "END\nEOF\n", format!("{name}, {} sites, {roots} roots, {kind}, {costs} costs", sites.len()))
}

/// As a worker would, until the stop.
fn solve(instance: &Instance, threads: usize, seed: u64, stop: f64) -> Result<(), Failure> {
    let context = &mut StopsAt(stop, Cheapest::default());
    let presolved = instance.presolve(threads, seed, context);
    if context.interrupted() {
        return Ok(());
    }
    let Presolved::Plan(plan) = presolved? else { return Ok(()) };
    for part in instance.open(&plan)?.parts() {
        context.1.best = Some(part.first_solution().into());
        let (mut cursor, mut walk) = (part.clone().cursor(), Walk::new(Code::new()));
        while !context.interrupted() && walk.step(&mut *cursor, context)? == Step::Expanded {}
        if context.interrupted() {
            break;
        }
    }
    Ok(())
}

#[test]
fn little_work_follows_a_stop() {
    let _alone = ONE_AT_A_TIME.lock();
    let size = std::env::var("GRIDWISE_TEST_EDGES").map_or(EDGES, |edges| edges.parse().unwrap());
    let seeds = std::env::var("GRIDWISE_TEST_SEEDS").unwrap_or("0..30".into());
    let (first, last) = seeds.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..last.parse().unwrap() {
        let random = &mut Random::seed_from_u64(seed);
        let (file, about) = file(SHAPES[seed as usize % SHAPES.len()], size, random);
        let share_off = *[0.0, 0.0, 0.15, 0.4].choose(random).unwrap();
        let off = Vec::from_iter(Technique::ALL.iter().copied().filter(|_| random.random_bool(share_off)));
        let assurance = *[Assurance::Verify, Assurance::Certify].choose(random).unwrap();
        let settings = Settings::default().without(off.clone()).with_assurance(assurance);
        let threads = random.random_range(1..=2);

        let before = work();
        proof::Instance::parse(file.as_bytes()).unwrap();
        let reading = work() - before;
        let stop = work() + reading * LATEST.powf(random.random::<f64>().sqrt());
        let instance = Instance::parse(file.as_bytes(), settings).unwrap();
        search::on_deep_stack(|| solve(&instance, threads, seed, stop)).unwrap();
        let after = (work() - stop) / reading;
        assert!(
            after < MOST_AFTER,
            "seed {seed}: {about}, without {off:?}: {after:.0} readings after the stop"
        );
    }
}

#[test]
fn what_follows_a_stop_does_not_grow_with_the_file() {
    let _alone = ONE_AT_A_TIME.lock();
    let after_a_stop = |size| {
        let (file, _) = file("road", size, &mut Random::seed_from_u64(0));
        let instance = Instance::parse(file.as_bytes(), Settings::default()).unwrap();
        let stop = work();
        search::on_deep_stack(|| solve(&instance, 1, 0, stop)).unwrap();
        work() - stop
    };
    known::fails("a-signal-ends-a-huge-run-late", "times the work", || {
        let growth = after_a_stop(300_000) / after_a_stop(3_000);
        assert!(growth < 3.0, "{growth:.0} times the work");
    });
}
