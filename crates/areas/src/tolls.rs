//! First prices, from distances alone. An entry from an idle junction should cost what it takes to lay that.
//!
//! Windows find only the false entries that pay nearby. One that lets a far trunk go shows only in a whole solve,
//! and then has both areas begin again.

use crate::forest::Forest;
use crate::map::{Map, NONE, Vertex};
use crate::subtours::distinct;
use crate::tuning::{LONGEST_TOLLED_WAY, TOLL_PERCENT};
use crate::watershed::Watershed;
use proof::format::Subtour;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use search::Cost;

/// One for each street across a border, from each idle end. Those that share a way to the plan share its cost,
/// so that laying it never pays.
pub fn subtours(map: &Map, forest: &Forest, watershed: &Watershed) -> Vec<Subtour> {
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
        std::iter::successors(Some(from), onward).take(LONGEST_TOLLED_WAY)
    };
    let mut users = FxHashMap::<Vertex, Cost>::default();
    entries.iter().flat_map(|&[from, _]| way(from)).for_each(|at| *users.entry(at).or_default() += 1);
    let subtour = |[from, head]: [Vertex; 2]| {
        let share = |at: Vertex| {
            let onward = watershed.towards_plan(map, at);
            if onward == NONE { 0 } else { map.cost(at, onward) / users[&at] }
        };
        let price = way(from).map(share).sum::<Cost>() * TOLL_PERCENT / 100;
        Subtour { inside: distinct([from, head].into_iter()), sink: head, price }
    };
    entries.into_par_iter().map(subtour).filter(|it| it.price > 0).collect()
}
