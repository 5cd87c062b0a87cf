//! A map that is divided into districts has the same optimum, its passes can be taken over, and its tally is a bound.

use crate::common::{certify, certify_instance, check, divided, seeds};
use crate::maps::{Kind, Map, Place};
use crate::stages::Listener;
use proof::routes::Tally;
use proof::routes::excerpt::{Excerpt, NONE, Notary, Row, SHIFT, Terms};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::tasks::{Name, Notice};
use search::{Context, Cost, Instance as _, Presolved, Presolver, Slice};
use steiner::{Assurance, Ruled};

pub fn country(seed: u64, side: usize) -> Map {
    let mut map = Map::town(seed, side);
    (0..2 * side / 3).for_each(|index| map.places[(index * 149 + 5) % (side * side)].kind = Kind::Root);
    map.with_limits(|shortest| 100.max(shortest + shortest / 10))
}

#[test]
fn tiny_maps_in_districts_have_the_optimum_of_brute_force() {
    for seed in seeds(0..250) {
        let map = Map::tiny(seed);
        let solved = certify_instance(divided(&map.text(), Assurance::Certify, 1), 1);
        assert_eq!(solved.optimum.as_ref().map(|own| own.1), map.optimum(), "seed {seed}");
        if let Some((plan, cost)) = &solved.optimum {
            assert_eq!(check(&map, plan, *cost, Some(&solved.certificate)), Ok(()), "seed {seed}");
        }
    }
}

/// Runs until its next draft. Also returns the names of the tasks that it has posted.
fn next_draft(presolver: &mut dyn Presolver, heard: &mut Listener) -> (Vec<u8>, Vec<Name>) {
    heard.board.attend();
    let draft = loop {
        match presolver.run(1, heard).unwrap() {
            Slice::Draft(draft) | Slice::Done(Presolved::Plan(draft)) => break draft,
            _ => {}
        }
    };
    let posted = heard.board.take_notices().into_iter().flat_map(|notice| match notice {
        Notice::Posted(tasks) => tasks,
        _ => Vec::new(),
    });
    (draft, posted.map(|task| task.name()).collect())
}

fn listener(enough: Cost) -> Listener {
    Listener { enough, ..Listener::default() }
}

#[test]
fn passes_show_only_true_things_close_most_of_the_gap_and_a_successor_repeats_none() {
    for seed in seeds(0..4) {
        let map = country(seed, 24);
        let optimum = certify(&map, 2).optimum.unwrap().1;
        let instance = divided(&map.text(), Assurance::Verify, 400);
        let (mut presolver, mut heard) = (instance.presolver(seed), listener(Cost::MAX));
        let mut passes = Vec::from_iter((0..4).map(|_| next_draft(&mut *presolver, &mut heard)));
        passes.drain(..passes.iter().position(|pass| pass.1.len() > 3).expect("it is divided") - 1);
        for solution in &heard.solutions {
            let edges = instance.edges_of(&solution.bytes).unwrap().into_iter().map(|edge| edge as usize);
            assert_eq!(map.cost_of(&Vec::from_iter(edges)), Some(solution.cost), "seed {seed}");
        }
        let (bound, cost) =
            (instance.open(&passes.last().unwrap().0).unwrap().lower_bound(&[0]), heard.cutoff());
        assert_eq!(heard.bounds.iter().max(), Some(&bound), "seed {seed}");
        assert!(bound <= optimum && 20 * (cost - bound) < cost, "seed {seed}: {bound}, {optimum}, {cost}");

        // It has another seed, and has heard of a better plan than its draft's. So outputs are found by their names.
        for pair in passes.windows(2) {
            let (mut successor, mut told) = (instance.presolver(!seed), listener(Cost::MAX));
            told.solutions.extend(heard.best());
            successor.follow(&pair[0].0).unwrap();
            assert_eq!(next_draft(&mut *successor, &mut told).1, pair[1].1, "seed {seed}");
        }
    }
}

#[test]
fn a_pass_that_is_stopped_goes_on_with_the_districts_that_are_left() {
    let instance = divided(&country(0, 24).text(), Assurance::Verify, 400);
    let (mut presolver, mut heard) = (instance.presolver(0), listener(Cost::MAX));
    let (mut first, _) = next_draft(&mut *presolver, &mut heard);
    let (whole, all) = loop {
        match next_draft(&mut *presolver, &mut heard) {
            (draft, all) if all.is_empty() => first = draft,
            pass => break pass,
        }
    };
    let (mut stopped, mut successor) = (instance.presolver(1), instance.presolver(2));
    stopped.follow(&first).unwrap();
    successor.follow(&next_draft(&mut *stopped, &mut listener(0)).0).unwrap();
    let (draft, rest) = next_draft(&mut *successor, &mut listener(Cost::MAX));
    assert!(!rest.is_empty() && rest.len() < all.len() && rest.iter().all(|name| all.contains(name)));
    assert!(draft == whole, "the pass has ended otherwise");
}

/// A feed, or a cut that is lightened for as long as the notary passes it. Its terms may lie anywhere.
fn any_terms(excerpt: &Excerpt, notary: &Notary, random: &mut Pcg64Mcg) -> Terms {
    let mut arcs =
        Vec::from_iter((0..).zip(&excerpt.choices).filter(|own| own.1.tail != NONE).map(|own| own.0));
    let (site, choices) = (random.random_range(0..excerpt.places.len() as u32), excerpt.choices.len() as u32);
    if random.random() {
        return Terms::Feed(random.random_range(0..choices));
    }
    for _ in 0..3 * choices {
        let arc = random.random_range(0..choices);
        let fewer = Vec::from_iter(arcs.iter().copied().filter(|&own| own != arc));
        arcs = if notary.pass(&Terms::Cut(site, fewer[..].into())).is_ok() { fewer } else { arcs };
    }
    Terms::Cut(site, arcs.into())
}

/// A tally takes only what raises it, so this climbs.
#[test]
fn no_prices_of_any_cells_lift_a_tally_past_the_optimum() {
    let (mut raised, mut crossing) = (0, 0);
    for seed in seeds(0..200) {
        let (map, random) = (Map::tiny(seed), &mut Pcg64Mcg::seed_from_u64(!seed));
        let Some(optimum) = map.optimum() else { continue };
        let network = proof::Instance::parse(map.text().as_bytes()).unwrap().routes().unwrap().clone();
        let count = 3.min(map.places.len() as u32 - 1).max(1);
        let cell =
            |place: &Place| if place.kind == Kind::Root { NONE } else { random.random_range(0..count) };
        let cell_of = Vec::from_iter(map.places.iter().map(cell));
        let new = || Tally::new(network.clone(), cell_of.clone()).unwrap();
        let mut tally = new();
        for _ in 0..60 {
            let cells =
                Vec::from_iter((0..3).filter(|cell| cell_of.contains(cell) && random.random_bool(0.7)));
            let is_lent = |&vertex: &u32| cells.contains(&cell_of[vertex as usize]) || random.random();
            let mut vertices = Vec::from_iter((0..cell_of.len() as u32).filter(is_lent));
            vertices.shuffle(random);
            let (excerpt, mut loan) = tally.lend(&vertices, &cells).unwrap();
            let mut rival = tally.lend(&vertices, &cells).unwrap().1;
            let (notary, mut rows) = (excerpt.notary().unwrap(), excerpt.rows.clone());
            for _ in 0..3 {
                let terms = any_terms(&excerpt, &notary, random);
                let row = Row { terms, price: random.random_range(0..=optimum << (SHIFT - 2)) };
                rows.extend(notary.attest(vec![row.clone()]).map(|_| row));
            }
            let (before, statement) = (tally.receipt(), || notary.attest(rows.clone()).unwrap());
            let mut damaged = statement();
            if let Some(bound) = damaged.bounds.first_mut() {
                *bound += 1;
                assert!(tally.settle(&mut loan, damaged).is_err(), "seed {seed}");
            }
            tally.settle(&mut loan, statement()).unwrap();
            let bound = tally.receipt().bound_at(network.root());
            assert!((before.claim()..=optimum).contains(&bound), "seed {seed}: {bound} and {optimum}");
            assert!(bound == before.claim() || tally.settle(&mut rival, statement()).is_err(), "seed {seed}");
            tally.settle(&mut loan, statement()).unwrap();
            assert_eq!(tally.receipt().claim(), bound, "seed {seed}: a statement counts once");
            raised += usize::from(bound > before.claim());
        }
        crossing += tally.rows().count();
        let mut other = new();
        other.restore(tally.save()).unwrap();
        assert!(other.receipt() == tally.receipt() && other.rows().eq(tally.rows()), "seed {seed}");
        let shifted = Vec::from_iter(cell_of.iter().map(|&cell| cell.saturating_add(1)));
        let mut other = Tally::new(network.clone(), shifted.clone()).unwrap();
        assert!(shifted == cell_of || other.restore(tally.save()).is_err(), "seed {seed}");
    }
    assert!(raised > 300 && crossing > 300, "only {raised} were raised, with {crossing} rows between cells");
}

/// Each step is a task of its own, and each planner lives until it has ended one.
#[test]
fn a_long_district_hands_in_its_work_step_by_step_and_successors_go_on_from_there() {
    let map = country(0, 24);
    let file = steiner::Instance::parse(
        map.text().as_bytes(),
        steiner::Settings::default().with_assurance(Assurance::Verify),
    );
    let instance = gridwise_rules::Instance::in_miniature(file.unwrap().into(), 400).unwrap();
    let (mut presolver, mut heard) = (instance.presolver(0), listener(Cost::MAX));
    let mut first = next_draft(&mut *presolver, &mut heard).0;
    let mut left = loop {
        match next_draft(&mut *presolver, &mut heard) {
            (draft, all) if all.is_empty() => first = draft,
            (_, all) => break all,
        }
    };
    assert!(left.len() > 40, "{} steps", left.len());
    let mut draft = first;
    while !left.is_empty() {
        let (mut successor, mut told) = (instance.presolver(1), listener(Cost::MAX));
        successor.follow(&draft).unwrap();
        told.board.attend();
        draft = loop {
            let slice = successor.run(1, &mut told).unwrap();
            for notice in told.board.take_notices() {
                let Notice::Finished(name, _) = notice else { continue };
                left.swap_remove(left.iter().position(|own| *own == name).expect("no step is done twice"));
                (told.enough, told.bounds) = (0, vec![1]);
            }
            if let Slice::Draft(draft) | Slice::Done(Presolved::Plan(draft)) = slice {
                break draft;
            }
        };
    }
}
