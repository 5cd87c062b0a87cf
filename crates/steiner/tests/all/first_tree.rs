//! A presolve that is stopped at once has offered a solution, and on streets with drops a good one.

use gridwise_steiner::{Assurance, Instance, Settings};
use search::{Cheapest, Cost, Instance as _};
use std::fmt::Write;

/// What the first tree costs its user. `None` if none was offered that the instance takes.
fn first_cost(file: &str) -> Option<Cost> {
    let instance =
        Instance::parse(file.as_bytes(), Settings::default().with_assurance(Assurance::Plain)).unwrap();
    let stopped = &mut Cheapest { is_interrupted: true, ..Cheapest::default() };
    instance.presolve(1, 0, stopped).unwrap();
    Some(instance.cost_of(&stopped.best.as_ref()?.bytes)? - instance.offset())
}

/// A main road from the exchange, and beside it a street with four flats at each corner. Each has a drop of 1 to the
/// street, and a longer one to the road, which is still shorter than the next stretch of the street with its drop.
fn street_beside_a_road(terminals: &str, revenue: Option<u32>) -> String {
    let (houses, mut edges, mut sites, mut groups) = (30, Vec::new(), String::new(), String::new());
    let (road, street, house) = (|at| 1 + at, |at| 100 + at, |at| 200 + at);
    edges.push((road(0), street(0), 25));
    for at in 0..houses {
        edges.extend([(road(at), road(at + 1), 1), (street(at), street(at + 1), 25)]);
        for flat in (0..4).map(|flat| house(4 * at + flat)) {
            edges.extend([(flat, street(at + 1), 1), (flat, road(at + 1), 20)]);
            match revenue {
                Some(revenue) => writeln!(sites, "TP {flat} {revenue}").unwrap(),
                None => writeln!(sites, "T {flat}").unwrap(),
            }
            writeln!(groups, "G {flat}").unwrap();
        }
    }
    let lines: String = edges.iter().map(|(from, to, cost)| format!("E {from} {to} {cost}\n")).collect();
    format!(
        "SECTION Graph\nNodes 400\nEdges {}\n{lines}END\nSECTION Terminals\nTerminals {}\n{terminals}{sites}END\n\
         SECTION Groups\nGroups {}\n{groups}END\nEOF\n",
        edges.len(),
        4 * houses + terminals.lines().filter(|line| line.starts_with("T ")).count(),
        4 * houses,
    )
}

#[test]
fn a_street_is_laid_where_its_houses_together_pay_for_it() {
    for terminals in ["", "T 1\n", "RootP 1\n"] {
        for revenue in [None, Some(1000)] {
            // The street and its drops cost 895, and the road and its drops 2,430.
            let cost = first_cost(&street_beside_a_road(terminals, revenue));
            assert!(cost.is_some_and(|cost| cost <= 895), "{terminals} {revenue:?}: {cost:?}");
        }
    }
}

#[test]
fn every_feasible_request_has_a_first_tree() {
    for seed in 0..2000 {
        let case = oracle::Request::small(seed);
        let (first, optimum) = (first_cost(&case.stp()), case.optimum());
        // With nothing to join, the answer needs no first tree.
        assert!(
            first >= optimum && first.is_some() == optimum.is_some() || optimum == Some(0),
            "{}",
            case.stp()
        );
    }
}
