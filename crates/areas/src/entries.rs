//! First prices, from distances alone. An entry from an idle junction should cost what it takes to lay that.
//!
//! Windows find only the false entries that pay nearby. One that lets a far trunk go shows only in a whole solve,
//! and then has both areas begin again.

use crate::forest::Forest;
use crate::map::{Map, NONE, Vertex};
use crate::subtours::distinct;
use crate::tuning::{FIRST_PRICE_PERCENT, LONGEST_PRICED_WAY};
use crate::watershed::Watershed;
use proof::format::Subtour;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use search::Cost;

/// One for each street across a border, from each idle end. Those that share a way to the plan share its cost,
/// so that laying it never pays.
pub fn priced(map: &Map, forest: &Forest, watershed: &Watershed) -> Vec<Subtour> {
    let is_idle = |at: Vertex| at != NONE && !forest.is_laid(at);
    let entries = |from: Vertex| {
        let heads = map.neighbours(from).iter().map(|next| next.vertex);
        let heads = heads.filter(|&head| watershed.area(head) != watershed.area(from));
        let heads = heads.filter(|&head| !map.is_group(head) && !forest.is_exchange(head));
        distinct(heads).into_iter().map(move |head| [from, head])
    };
    let junctions = map.vertices().into_par_iter().filter(|&at| is_idle(at) && !map.is_group(at));
    let entries: Vec<_> = junctions.flat_map_iter(entries).collect();
    let way = |from: Vertex| {
        let onward = move |&at: &Vertex| Some(watershed.towards_plan(map, at)).filter(|&it| is_idle(it));
        std::iter::successors(Some(from), onward).take(LONGEST_PRICED_WAY)
    };
    let mut users = FxHashMap::<Vertex, Cost>::default();
    entries.iter().flat_map(|&[from, _]| way(from)).for_each(|at| *users.entry(at).or_default() += 1);
    let subtour = |[from, head]: [Vertex; 2]| {
        let share = |at: Vertex| {
            let onward = watershed.towards_plan(map, at);
            if onward == NONE { 0 } else { map.cost(at, onward) / users[&at] }
        };
        let price = way(from).map(share).sum::<Cost>() * FIRST_PRICE_PERCENT / 100;
        Subtour { inside: distinct([from, head].into_iter()), sink: head, price }
    };
    entries.into_par_iter().map(subtour).filter(|it| it.price > 0).collect()
}

#[test]
fn entries_share_the_way_that_they_have_in_common() {
    // The road from exchange 1 forks at 2, and both branches cross the border towards exchange 6.
    let file = "SECTION Graph\nNodes 6\nEdges 6\nE 1 2 100\nE 2 3 10\nE 2 4 30\nE 3 5 900\nE 4 5 900\nE 5 6 200\nEND\n\
        SECTION Terminals\nTerminals 0\nRootP 1\nRootP 6\nEND\nEOF\n";
    let map = Map::new(steiner::Instance::read(file.as_bytes()).unwrap().into());
    let forest = Forest::new(&map, vec![0, NONE, NONE, NONE, NONE, 5]).unwrap();
    let priced = priced(&map, &forest, &Watershed::new(&map, &forest, vec![0, 1]));
    let priced = Vec::from_iter(priced.iter().map(|it| (&it.inside[..], it.sink, it.price)));
    assert_eq!(priced, [(&[2, 4][..], 4, 48), (&[3, 4], 4, 64), (&[2, 4], 2, 80), (&[3, 4], 3, 80)]);
}
