//! A first plan in time that threads share: a crude forest parts the map, and the solver's heuristics take each part.

use crate::codec::encode;
use crate::forest::Forest;
use crate::map::{Map, Vertex};
use crate::round::Outputs;
use crate::task::{self, Hint, Order};
use crate::tuning::SKETCH_TIME_PER_SITE;
use crate::watershed::Watershed;
use crate::window::{Scene, Window};
use search::tasks::{Block, Task};
use std::cmp::Reverse;
use steiner::{Assurance, Settings};

/// One for each exchange's tree, the largest first.
pub fn parts(map: &Map, crude: &Forest) -> Vec<Vec<Vertex>> {
    let mut parts = Watershed::new(map, crude, (0..map.exchanges().len() as u32).collect()).members();
    parts.sort_by_key(|members| Reverse(members.len()));
    parts
}

pub fn task(map: &Map, crude: &Forest, members: &[Vertex], settings: Settings) -> (Task, Window) {
    let order = Order { settings: settings.with_assurance(Assurance::Plain), attempt: 0 };
    let (part, window) = Scene { map, forest: crude, relaxed: None }.whole(members);
    let task = task::task(Block::new(encode(&part)), &order, &Hint::default());
    (task.lasting(SKETCH_TIME_PER_SITE * part.site_count() as u32), window)
}

pub fn first_plan(map: &Map, crude: Forest, outputs: Outputs<Window>) -> Forest {
    let mut parents = crude.parents().to_vec();
    for (window, solved) in outputs {
        let wishes = solved.iter().flat_map(|solved| window.wishes(&solved.parents));
        wishes.for_each(|[head, parent]| parents[head as usize] = parent);
    }
    Forest::new(map, parents).filter(|own| own.cost() < crude.cost()).unwrap_or(crude)
}
