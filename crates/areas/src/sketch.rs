//! A first plan in time that threads share: a crude forest parts the map, and the solver's heuristics take each part.

use crate::forest::Forest;
use crate::map::{Map, Vertex};
use crate::mending;
use crate::watershed::Watershed;
use crate::window::Scene;
use rayon::prelude::*;
use steiner::{Assurance, Settings};

/// `None` if the map has no plan. Parts that are not begun when it is `interrupted` stay crude.
pub fn first_plan(map: &Map, settings: Settings, interrupted: &(dyn Fn() -> bool + Sync)) -> Option<Forest> {
    let crude = mending::serving_all(map)?;
    let mut parts = Watershed::new(map, &crude, (0..map.exchanges().len() as u32).collect()).members();
    parts.sort_by_key(|members| std::cmp::Reverse(members.len()));
    let improve = |members: Vec<Vertex>| {
        let (part, window) = Scene { map, forest: &crude, relaxed: None }.whole(&members);
        let file = part.file();
        let instance =
            steiner::Instance::parse(file.as_bytes(), settings.with_assurance(Assurance::Plain)).ok()?;
        let solution = instance.first_solution(interrupted)?;
        Some(Vec::from_iter(window.wishes(&part.parents(&instance, &solution)?)))
    };
    let wishes: Vec<_> =
        parts.into_iter().take_while(|_| !interrupted()).par_bridge().filter_map(improve).collect();
    let mut parents = crude.parents().to_vec();
    wishes.into_iter().flatten().for_each(|[head, parent]| parents[head as usize] = parent);
    Forest::new(map, parents).filter(|own| own.cost() < crude.cost()).or(Some(crude))
}
