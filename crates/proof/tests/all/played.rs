//! A search can stand for its moves only on its own graph, and below its own target.

use gridwise_proof::format::{Dual, Layer, Move};
use gridwise_proof::search::{Problem, Search};

fn one_edge(cost: u64, target: u64) -> Search {
    gridwise_proof::start_search(Problem::new(2, [([0, 1], cost)].into_iter(), 0..2).into(), target)
}

#[test]
fn a_search_is_resumed_only_where_it_holds() {
    let layers = vec![Layer { sink: 1, levels: vec![(5, 1)], vertices: vec![1] }];
    let mut first = one_edge(5, 5);
    first.make(&Move::Bound(Dual { scale: 1, layers, ..Dual::default() }.into())).unwrap();
    let played = first.into_move();
    for (cost, target, holds) in [(5, 5, true), (5, 4, true), (5, 6, false), (4, 5, false)] {
        let mut search = one_edge(cost, target);
        assert_eq!((search.make(&played).is_ok(), search.is_refuted()), (holds, holds));
    }
}
