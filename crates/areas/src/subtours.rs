//! The subtour inequalities that have a price, and the moves that those prices must stop.

use crate::forest::{Change, Forest};
use crate::map::{NONE, Vertex};
use proof::format::Subtour;
use rustc_hash::FxHashMap;
use search::Cost;

/// A change that an area would like to make.
pub struct Move {
    pub changes: Vec<Change>,
    /// Before any price.
    pub cost: i64,
    /// Those of its changes that are fed from another area.
    pub entries: Vec<Change>,
}

impl Move {
    pub fn vertices(&self) -> impl Iterator<Item = Vertex> {
        self.changes.iter().flat_map(|change| [change.head, change.old, change.new]).filter(|&it| it != NONE)
    }

    /// How many times it pays the subtour's price.
    pub fn term(&self, subtour: &Subtour) -> i64 {
        let pays = |head: Vertex, parent: Vertex| {
            i64::from(holds(subtour, parent)) - i64::from(parent != NONE && head != subtour.sink)
        };
        let inside = self.changes.iter().filter(|change| holds(subtour, change.head));
        inside.map(|change| pays(change.head, change.new) - pays(change.head, change.old)).sum()
    }
}

pub fn holds(subtour: &Subtour, vertex: Vertex) -> bool {
    subtour.inside.binary_search(&vertex).is_ok()
}

/// Whether the forest meets it with equality. A price on any other would leave a gap.
pub fn is_tight(subtour: &Subtour, forest: &Forest) -> bool {
    slack(subtour, forest) == 0
}

/// How many more times than it must the forest enters it.
pub fn slack(subtour: &Subtour, forest: &Forest) -> usize {
    let enters = |&&vertex: &&Vertex| {
        forest.is_laid(vertex) && (forest.is_exchange(vertex) || !holds(subtour, forest.parent(vertex)))
    };
    subtour.inside.iter().filter(enters).count() - usize::from(forest.is_laid(subtour.sink))
}

pub type MoveId = u32;
pub type SubtourId = u32;

#[derive(Default)]
pub struct Pool {
    /// Each with the moves that have a term in it.
    subtours: FxHashMap<SubtourId, (Subtour, Vec<MoveId>)>,
    moves: FxHashMap<MoveId, (Move, Vec<(SubtourId, i64)>)>,
    subtours_at: FxHashMap<Vertex, Vec<SubtourId>>,
    moves_at: FxHashMap<Vertex, Vec<MoveId>>,
    last: u32,
}

/// In order, and each once.
pub fn distinct(items: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}

fn at(index: &FxHashMap<Vertex, Vec<u32>>, vertices: impl Iterator<Item = Vertex>) -> Vec<u32> {
    distinct(vertices.filter_map(|vertex| index.get(&vertex)).flatten().copied())
}

fn unlist(index: &mut FxHashMap<Vertex, Vec<u32>>, vertex: Vertex, id: u32) {
    if let Some(ids) = index.get_mut(&vertex) {
        ids.retain(|&other| other != id);
        if ids.is_empty() {
            index.remove(&vertex);
        }
    }
}

impl Pool {
    pub fn of(subtours: impl IntoIterator<Item = Subtour>) -> Self {
        let mut pool = Self::default();
        subtours.into_iter().for_each(|subtour| _ = pool.add_subtour(subtour));
        pool
    }

    pub fn subtour(&self, id: SubtourId) -> &Subtour {
        &self.subtours[&id].0
    }

    pub fn moves_of(&self, id: SubtourId) -> &[MoveId] {
        &self.subtours[&id].1
    }

    pub fn get(&self, id: MoveId) -> &Move {
        &self.moves[&id].0
    }

    pub fn terms(&self, id: MoveId) -> &[(SubtourId, i64)] {
        &self.moves[&id].1
    }

    pub fn moves_at(&self, vertices: impl Iterator<Item = Vertex>) -> Vec<MoveId> {
        at(&self.moves_at, vertices)
    }

    pub fn subtours_at(&self, vertices: impl Iterator<Item = Vertex>) -> Vec<SubtourId> {
        at(&self.subtours_at, vertices)
    }

    pub fn find(&self, wanted: &Subtour) -> Option<SubtourId> {
        let is_same = |own: &Subtour| own.sink == wanted.sink && own.inside == wanted.inside;
        self.subtours_at.get(&wanted.sink)?.iter().copied().find(|&id| is_same(self.subtour(id)))
    }

    /// Those with a price, in an order that depends on nothing else.
    pub fn priced(&self) -> Vec<Subtour> {
        let all = self.subtours.values().map(|(subtour, _)| subtour);
        let mut priced = Vec::from_iter(all.filter(|subtour| subtour.price > 0).cloned());
        priced.sort_unstable_by(|a, b| (a.sink, &a.inside).cmp(&(b.sink, &b.inside)));
        priced
    }

    /// The subtours with a price that hold this vertex.
    pub fn priced_at(&self, vertex: Vertex) -> impl Iterator<Item = &Subtour> {
        let ids = self.subtours_at.get(&vertex).into_iter().flatten();
        ids.map(|&id| self.subtour(id)).filter(|subtour| subtour.price > 0)
    }

    /// What a move costs at today's prices. It is 0 once the move has been dropped.
    pub fn slack(&self, id: MoveId) -> i64 {
        self.moves.get(&id).map_or(0, |(own, terms)| {
            own.cost + terms.iter().map(|&(id, term)| term * self.subtour(id).price as i64).sum::<i64>()
        })
    }

    pub fn set_price(&mut self, id: SubtourId, price: Cost) {
        self.subtours.entry(id).and_modify(|(subtour, _)| subtour.price = price);
    }

    pub fn add_subtour(&mut self, subtour: Subtour) -> SubtourId {
        self.last += 1;
        let (id, mut moves) = (self.last, self.moves_at(subtour.inside.iter().copied()));
        moves.retain(|other| {
            let Some((own, terms)) = self.moves.get_mut(other) else { return false };
            let term = own.term(&subtour);
            terms.extend((term != 0).then_some((id, term)));
            term != 0
        });
        subtour.inside.iter().for_each(|&vertex| self.subtours_at.entry(vertex).or_default().push(id));
        self.subtours.insert(id, (subtour, moves));
        id
    }

    pub fn add_move(&mut self, own: Move) -> MoveId {
        self.last += 1;
        let (id, mut terms) = (self.last, Vec::new());
        for other in self.subtours_at(own.changes.iter().map(|change| change.head)) {
            let Some((subtour, moves)) = self.subtours.get_mut(&other) else { continue };
            let term = own.term(subtour);
            if term != 0 {
                terms.push((other, term));
                moves.push(id);
            }
        }
        distinct(own.vertices())
            .into_iter()
            .for_each(|vertex| self.moves_at.entry(vertex).or_default().push(id));
        self.moves.insert(id, (own, terms));
        id
    }

    pub fn drop_move(&mut self, id: MoveId) {
        let Some((own, terms)) = self.moves.remove(&id) else { return };
        own.vertices().for_each(|vertex| unlist(&mut self.moves_at, vertex, id));
        for (subtour, _) in terms {
            self.subtours.entry(subtour).and_modify(|(_, moves)| moves.retain(|&other| other != id));
        }
    }

    /// Returns it, with the moves that had a term in it.
    pub fn drop_subtour(&mut self, id: SubtourId) -> Option<(Subtour, Vec<MoveId>)> {
        let (subtour, moves) = self.subtours.remove(&id)?;
        subtour.inside.iter().for_each(|&vertex| unlist(&mut self.subtours_at, vertex, id));
        for &other in &moves {
            self.moves.entry(other).and_modify(|(_, terms)| terms.retain(|term| term.0 != id));
        }
        Some((subtour, moves))
    }

    pub fn all_subtours(&self) -> Vec<SubtourId> {
        distinct(self.subtours.keys().copied())
    }

    pub fn all_moves(&self) -> Vec<MoveId> {
        distinct(self.moves.keys().copied())
    }
}
