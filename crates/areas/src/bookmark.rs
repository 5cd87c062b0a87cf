//! Where the work stands before a long round. Whoever goes on from it posts the same tasks, and so finds their outputs.

use crate::codec::{damaged, decode, encode};
use crate::division::Division;
use crate::forest::Forest;
use crate::map::{Map, NONE, Vertex};
use crate::pace::{Knowledge, Pace};
use crate::subtours::is_tight;
use crate::watershed::Area;
use proof::format::Subtour;
use rayon::prelude::*;
use search::Failure;
use serde::{Deserialize, Serialize};

/// No draft of the plain solver begins so.
const MARK: &[u8] = b"areas 1";

#[derive(Serialize, Deserialize)]
pub struct Bookmark {
    /// Each vertex's parent, by its place among the neighbours, from 1 on. An idle vertex or an exchange has 0.
    parents: Vec<u32>,
    areas: Vec<Area>,
    subtours: Vec<Subtour>,
    pub known: Knowledge,
    pub pace: Pace,
}

impl Bookmark {
    pub fn write(division: &Division, known: &Knowledge, pace: Pace) -> Vec<u8> {
        let Division { map, forest, .. } = division;
        let place = |vertex: Vertex| {
            let found = map.neighbours(vertex).iter().position(|next| next.vertex == forest.parent(vertex));
            found.map_or(0, |place| place as u32 + 1)
        };
        let own = Self {
            parents: map.vertices().into_par_iter().map(place).collect(),
            areas: division.watershed.areas_of_exchanges().to_vec(),
            subtours: division.pool.priced(),
            known: known.without_work(),
            pace,
        };
        [MARK, &encode(&own)].concat()
    }

    /// `None` for a draft of the plain solver.
    pub fn read(draft: &[u8]) -> Option<Result<Self, Failure>> {
        draft.strip_prefix(MARK).map(decode)
    }

    pub fn division(&self, map: Map) -> Result<Division, Failure> {
        let (count, exchanges) = (map.vertices().len(), map.exchanges());
        let is_sound = |subtour: &Subtour| {
            subtour.inside.contains(&subtour.sink) && subtour.inside.iter().all(|&at| (at as usize) < count)
        };
        let fits = self.parents.len() == count
            && self.areas.len() == exchanges.len()
            && self.areas.iter().all(|&area| (area as usize) < exchanges.len())
            && self.subtours.iter().all(is_sound);
        if !fits {
            return Err(damaged());
        }
        let parent = |(vertex, &place): (Vertex, &u32)| {
            map.neighbours(vertex).get((place as usize).wrapping_sub(1)).map_or(NONE, |next| next.vertex)
        };
        let mut parents = Vec::from_iter((0..).zip(&self.parents).map(parent));
        exchanges.iter().for_each(|&root| parents[root as usize] = root);
        let forest = Forest::new(&map, parents).ok_or_else(damaged)?;
        let subtours = self.subtours.iter().filter(|subtour| is_tight(subtour, &forest)).cloned().collect();
        Ok(Division::new(map, forest, self.areas.clone(), subtours))
    }
}
