//! Where the work stands. Whoever goes on from it posts tasks of the same names, and so finds their outputs.

use crate::codec::{damaged, decode, encode};
use crate::division::Division;
use crate::forest::Forest;
use crate::map::{Map, NONE, Vertex};
use crate::pace::Pace;
use crate::partition::Partition;
use crate::solver::SavedSolver;
use crate::subtours::is_tight;
use crate::tuning::MOST_NESTED_BYTES;
use crate::watershed::Area;
use proof::format::Subtour;
use rayon::prelude::*;
use search::Failure;
use search::tasks::Name;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;

/// No draft of the plain solver begins so.
const MARK: &[u8] = b"areas 3";
/// It has nothing [`Nested`].
const MARK_OF_0_6: &[u8] = b"areas 2";

/// The work within the areas. An area that is missing here is solved again, and keeps its bound meanwhile.
#[derive(Default, Deserialize)]
pub struct Nested {
    /// Of those that are closed, if one is wanted.
    pub certificates: BTreeMap<Area, ByteBuf>,
    /// Of some that are open, by their subproblems.
    pub solvers: BTreeMap<Name, SavedSolver>,
}

/// Its long lists stay packed until they are wanted, since a deputy is told of each bookmark.
#[derive(Serialize, Deserialize)]
pub struct Bookmark {
    /// Each vertex's parent, by its place among the neighbours, from 1 on. An idle vertex or an exchange has 0.
    parents: ByteBuf,
    /// The same of its wish, plus one. It is 0 if that is its parent.
    wishes: ByteBuf,
    partition: ByteBuf,
    areas: Vec<Area>,
    subtours: Vec<Subtour>,
    pub pace: Pace,
}

impl Bookmark {
    pub fn write(
        division: &Division,
        (partition, wishes): (&Partition, &[Vertex]),
        (certificates, solvers): (&BTreeMap<Area, ByteBuf>, BTreeMap<Name, SavedSolver>),
        pace: Pace,
    ) -> Vec<u8> {
        let Division { map, forest, .. } = division;
        let place = |vertex: Vertex, parent: Vertex| {
            let found = map.neighbours(vertex).iter().position(|next| next.vertex == parent);
            found.map_or(0, |place| place as u32 + 1)
        };
        let list = |entry: &(dyn Fn(Vertex) -> u32 + Sync)| {
            ByteBuf::from(encode(&map.vertices().into_par_iter().map(entry).collect::<Vec<_>>()))
        };
        let wish = |at: Vertex| match wishes[at as usize] {
            wish if wish == forest.parent(at) => 0,
            wish => place(at, wish) + 1,
        };
        let lists = || rayon::join(|| list(&|at| place(at, forest.parent(at))), || list(&wish));
        let (partition, (parents, wishes)) = rayon::join(|| encode(partition).into(), lists);
        let areas = division.watershed.areas_of_exchanges().to_vec();
        let own = Self { parents, wishes, partition, areas, subtours: division.pool.priced(), pace };
        let mut room = MOST_NESTED_BYTES;
        let mut fits = |bytes: usize| room.checked_sub(bytes).map(|rest| room = rest).is_some();
        let certificates = BTreeMap::from_iter(certificates.iter().filter(|own| fits(own.1.len())));
        let solvers = BTreeMap::from_iter(solvers.into_iter().filter(|own| fits(own.1.bytes())));
        let all = (ByteBuf::from(encode(&own)), certificates, solvers);
        postcard::to_extend(&all, MARK.to_vec()).expect("it holds only numbers and lists")
    }

    /// `None` for a draft of the plain solver.
    pub fn read(draft: &[u8]) -> Option<Result<(Self, Nested), Failure>> {
        let (own, nested): (&[u8], _) = match draft.strip_prefix(MARK_OF_0_6) {
            Some(own) => (own, Nested::default()),
            None => match postcard::from_bytes(draft.strip_prefix(MARK)?) {
                Ok(both) => both,
                Err(_) => return Some(Err(damaged())),
            },
        };
        Some(decode(own).map(|own| (own, nested)))
    }

    /// With the wishes.
    pub fn open(&self, map: Map) -> Result<(Division, Partition, Vec<Vertex>), Failure> {
        let (count, exchanges) = (map.vertices().len(), map.exchanges());
        let lists = || rayon::join(|| decode::<Vec<u32>>(&self.parents), || decode::<Vec<u32>>(&self.wishes));
        let (partition, (parents, wishes)) = rayon::join(|| decode::<Partition>(&self.partition), lists);
        let (partition, parents, wishes) = (partition?, parents?, wishes?);
        let is_sound = |subtour: &Subtour| {
            subtour.inside.contains(&subtour.sink) && subtour.inside.iter().all(|&at| (at as usize) < count)
        };
        let area_of = &partition.division.area_of;
        let fits = [parents.len(), wishes.len(), area_of.len()] == [count; 3]
            && [self.areas.len(), partition.shown.len()] == [exchanges.len(); 2]
            && self.areas.iter().chain(area_of).all(|&area| (area as usize) < exchanges.len())
            && self.subtours.iter().chain(&partition.division.subtours).all(is_sound);
        if !fits {
            return Err(damaged());
        }
        let parent = |vertex: Vertex, place: u32| {
            map.neighbours(vertex).get((place as usize).wrapping_sub(1)).map_or(NONE, |next| next.vertex)
        };
        let vertices = map.vertices().into_par_iter();
        let mut parents: Vec<_> =
            vertices.clone().zip(parents).map(|(at, place)| parent(at, place)).collect();
        exchanges.iter().for_each(|&root| parents[root as usize] = root);
        let wish = |(at, place): (Vertex, u32)| {
            place.checked_sub(1).map_or(parents[at as usize], |it| parent(at, it))
        };
        let wishes = vertices.zip(wishes).map(wish).collect();
        let forest = Forest::new(&map, parents).ok_or_else(damaged)?;
        let subtours = self.subtours.iter().filter(|subtour| is_tight(subtour, &forest)).cloned().collect();
        Ok((Division::new(map, forest, self.areas.clone(), subtours), partition, wishes))
    }
}
