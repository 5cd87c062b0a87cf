use super::*;
use crate::components::tests::{optimum, streets};
use crate::evidence::{argument, search_of};
use crate::{Assurance, Settings};
use search::Unheeded;

/// Its prices are too low, its edges are missing, and it says that nothing is shared.
fn spoil(advice: &mut Sheet) {
    advice.added.iter_mut().for_each(|edge| edge.cost -= edge.cost / 8);
    (advice.edges, advice.shared) = Default::default();
}

#[test]
fn bad_advice_costs_only_rounds() {
    let (mut widened, mut repriced, mut guessed) = (0, 0, 0);
    for seed in 0..100 {
        let settings = Settings::default().with_assurance(Assurance::Verify);
        let shelf = Arc::new(Shelf::new(streets(seed, if seed < 40 { 24 } else { 48 }).into(), settings));
        let Some(graph) = shelf.atlas().map(Atlas::graph) else { continue };
        let (mut tiling, context, mut last) = (Tiling::new(shelf.clone(), 4), &mut Unheeded(|| false), None);
        loop {
            match tiling.run(1, context).unwrap() {
                Turn::Paused if matches!(tiling.stage, Stage::Answered) => {
                    match tiling.round.kind.clone() {
                        Kind::Advise => tiling.sheets.iter_mut().flatten().for_each(spoil),
                        Kind::List { numbers, .. } if numbers.is_empty() => guessed += 1,
                        Kind::List { added, .. } => match last.replace(added.clone()) {
                            Some(before) if before == added => widened += 1,
                            Some(_) => repriced += 1,
                            None => {}
                        },
                    }
                    continue;
                }
                Turn::Paused | Turn::Bookmark(_) => continue,
                Turn::GaveUp => {}
                Turn::Kept(_, edges) => {
                    assert_eq!(optimum(&graph.with_edges(edges)), optimum(graph), "seed {seed}")
                }
                Turn::Proved(mut listing, rest, tree) => {
                    // Each window that was not listed again still has the right receipt.
                    listing.windows.iter_mut().for_each(|window| window.work = 0);
                    let mut checker = search_of(graph, tree.cost);
                    checker
                        .play(
                            &argument::relaxation(graph, (listing, rest), Assurance::Verify, &|| false)
                                .take(),
                        )
                        .unwrap();
                    assert!(checker.is_refuted() && tree.cost == optimum(graph), "seed {seed}");
                }
            }
            break;
        }
    }
    assert!(widened >= 5 && repriced >= 2, "{widened} rounds had wider windows, and {repriced} new prices");
    assert!(guessed >= 2, "{guessed} began with guesses");
}

/// Each guess lacks a few edges, so its trial ends with a wrong optimum long before any check has run.
#[test]
fn no_last_turn_comes_before_the_checker_has_passed_every_window() {
    let mut withdrawn = 0;
    for seed in 0..40 {
        let settings = Settings::default().with_assurance(Assurance::Verify);
        let shelf = Arc::new(Shelf::new(streets(seed, 24).into(), settings));
        let Some(graph) = shelf.atlas().map(Atlas::graph) else { continue };
        let (mut tiling, context) = (Tiling::new(shelf.clone(), 4), &mut Unheeded(|| false));
        let (truth, mut dearest) = (optimum(graph), 0);
        let last = loop {
            match (tiling.run(1, context).unwrap(), &tiling.stage, &tiling.round.kind) {
                (Turn::Paused, Stage::Answered, Kind::Advise) => tiling
                    .sheets
                    .iter_mut()
                    .flatten()
                    .for_each(|sheet| sheet.edges.retain(|edge| edge % 29 > 0)),
                (Turn::Paused, Stage::Checking(held), _) => {
                    if let Turn::Proved(.., tree) = &**held {
                        dearest = tree.cost.max(dearest);
                    }
                }
                (Turn::Paused | Turn::Bookmark(_), ..) => {}
                (last, ..) => break last,
            }
        };
        let (listing, cost) = match last {
            Turn::Kept(listing, edges) => (listing, optimum(&graph.with_edges(edges))),
            Turn::Proved(listing, _, tree) => (listing, tree.cost),
            _ => continue,
        };
        assert!(
            cost == truth && listing.windows.iter().all(|window| window.receipt.is_some()),
            "seed {seed}"
        );
        withdrawn += usize::from(dearest > truth);
    }
    assert!(withdrawn >= 3, "only {withdrawn} wrong optima were held back");
}

#[test]
fn each_part_of_a_home_gets_advice() {
    // A ladder whose rungs have a junction in the middle. Its first and last rungs are one home.
    let rungs = 60;
    let rails = (0..3 * (rungs - 1)).map(|vertex| Edge { ends: [vertex, vertex + 3], cost: 10 });
    let across = (0..3 * rungs).filter(|vertex| vertex % 3 < 2);
    let edges = rails.chain(across.map(|vertex| Edge { ends: [vertex, vertex + 1], cost: 7 })).collect();
    let terminals = Vec::from_iter((0..3 * rungs).filter(|vertex| vertex % 3 != 1));
    let homes = Vec::from_iter(terminals.iter().map(|vertex| u8::from((15..165).contains(vertex))));
    let atlas = &Atlas::new(Graph::new(3 * rungs as usize, edges, terminals), Settings::default());
    let sheet = Home { atlas, homes: &homes, number: 0 }.advise(&AtomicBool::new(false)).unwrap();
    let listed = atlas.graph().with_edges(sheet.edges);
    assert_eq!([0, 90, 179].map(|vertex| !listed.neighbours(vertex).is_empty()), [true, false, true]);
}
