//! What holds before the end: every plan keeps the rule, every bound is one, and the work can be taken up by another.

use crate::common::{certify, instance};
use crate::maps::Map;
use search::tasks::Board;
use search::{Context, Cost, Instance as _, Presolved, Slice, Solution};
use std::sync::Arc;
use steiner::{Assurance, Ruled};

/// It is interrupted once it has heard of a bound above `enough`.
#[derive(Default)]
pub struct Listener {
    pub solutions: Vec<Arc<Solution>>,
    pub bounds: Vec<Cost>,
    pub enough: Cost,
    pub board: Arc<Board>,
}

impl Context for Listener {
    fn cutoff(&self) -> Cost {
        self.best().map_or(Cost::MAX, |best| best.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.solutions.iter().min_by_key(|solution| solution.cost).cloned()
    }

    fn offer(&mut self, solution: Solution) {
        self.solutions.push(solution.into());
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.bounds.push(bound);
    }

    fn interrupted(&self) -> bool {
        self.bounds.iter().any(|&bound| bound > self.enough)
    }

    fn board(&self) -> Arc<Board> {
        self.board.clone()
    }
}

fn without_limits(map: &Map) -> Map {
    let mut loose = map.clone();
    loose.places.iter_mut().for_each(|place| place.limit = 1 << 30);
    loose
}

#[test]
fn an_interrupted_root_has_shown_only_true_things_and_another_goes_on_from_it() {
    let map = Map::town(1, 8);
    let [optimum, plain] = [&map, &without_limits(&map)].map(|map| certify(map, 2).optimum.unwrap().1);
    let instance = instance(&map.text(), Assurance::Verify);
    let mut heard = Listener { enough: plain, ..Listener::default() };
    let Ok(Presolved::Plan(draft)) = instance.presolve(2, 0, &mut heard) else { panic!("it has a plan") };
    for solution in &heard.solutions {
        let edges = instance.edges_of(&solution.bytes).unwrap().into_iter().map(|edge| edge as usize);
        assert_eq!(map.cost_of(&Vec::from_iter(edges)), Some(solution.cost));
    }
    let shown = instance.open(&draft).unwrap().lower_bound(&[0]);
    assert_eq!(heard.bounds.iter().max(), Some(&shown));
    assert!(plain < shown && shown <= optimum, "{plain}, {shown}, {optimum}");

    let mut successor = instance.presolver(1);
    successor.follow(&draft).unwrap();
    let mut stopped = Listener { bounds: vec![1], ..Listener::default() };
    let Ok(Slice::Done(Presolved::Plan(plan))) = successor.run(1, &mut stopped) else {
        panic!("it was stopped")
    };
    assert!(instance.open(&plan).unwrap().lower_bound(&[0]) >= shown);
    assert!(stopped.cutoff() <= heard.cutoff());

    let other = crate::common::instance(&Map::town(3, 8).text(), Assurance::Verify);
    assert!(other.open(&draft).is_err() && instance.open(&draft[..draft.len() / 2]).is_err());
}

#[test]
fn a_start_is_kept_if_it_keeps_the_rule_and_mended_if_not() {
    let map = Map::town(0, 7);
    for (source, is_kept) in [(&map, true), (&without_limits(&map), false)] {
        let (plan, cost) = certify(source, 1).optimum.unwrap();
        let ends = plan.iter().map(|&edge| map.edges[edge].0.map(|end| end as u32 + 1));
        let text = String::from_utf8(steiner::format::start::write(ends)).unwrap() + &map.text();
        let instance = instance(&text, Assurance::Verify);
        let start = instance.start().unwrap();
        let mended = map.cost_of(&Vec::from_iter(start.edges.iter().map(|&edge| edge as usize))).unwrap();
        assert_eq!(start.solution.as_ref().map(|solution| solution.cost), Some(mended));
        assert_eq!((mended == cost, start.added == 0), (is_kept, is_kept));
    }
}

#[test]
fn any_bytes_may_be_offered_as_a_solution() {
    for seed in 0..20 {
        let map = Map::tiny(seed);
        let instance = instance(&map.text(), Assurance::Verify);
        for bits in 0..=u16::MAX >> 1 {
            if let Some(cost) = instance.cost_of(&bits.to_le_bytes()) {
                let plan = Vec::from_iter((0..16).filter(|edge| bits >> edge & 1 == 1));
                assert_eq!(map.cost_of(&plan), Some(cost), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_bad_routes_section_is_refused_by_both_readers() {
    let graph =
        "SECTION Graph\nNodes 2\nEdges 1\nE 1 2 5\nEND\nSECTION Terminals\nTerminals 2\nRootP 1\nT 2\nEND\n";
    for (lines, fault) in [
        ("L 3", "the Limit line is missing"),
        ("Limit 4", "lists 0 lengths, but there are 1 edges"),
        ("Limit 4\nL 3.5", "expected a whole length"),
        ("Limit 4\nL 4294967296", "the limit is 4294967295"),
        ("Limit 4\nLimit 5\nL 3", "appears twice"),
        ("Limit 4\nL 3\nA 2 5\nA 2 6", "appears twice"),
    ] {
        let text = format!("{graph}SECTION Routes\n{lines}\nEND\nEOF\n");
        let refusal = steiner::Instance::read(text.as_bytes()).err().unwrap().to_string();
        assert!(refusal.contains(fault) && proof::Instance::parse(text.as_bytes()).is_err(), "{refusal}");
    }
    let text = format!("{}SECTION Routes\nLimit 4\nL 3\nEND\nEOF\n", graph.replace("RootP", "T"));
    assert!(
        steiner::Instance::read(text.as_bytes()).is_err() && proof::Instance::parse(text.as_bytes()).is_err()
    );
}
