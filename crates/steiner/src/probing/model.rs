//! Streets, and the sites as clauses: "pay this weight if all these vertices are left out".
//!
//! Drops of 3, 5 and 9 from `a`, `b` and `c` cost 3, and 2 more without `a` (its *prize*), and 4 more without `a` and `b`.
//! The clause of all three is *hard*. Equal clauses add up, so a street's sites take far less room than in the graph.

use crate::graph::Vertex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(super) type Weight = i64;
pub(super) type ClauseId = u32;
pub(super) type Members = SmallVec<[Vertex; 4]>;

/// The weight of leaving a site out.
pub(super) const HARD: Weight = 1 << 61;
/// All the other costs of a model add up to less.
pub(super) const MOST_TOTAL: Weight = 1 << 56;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Way {
    pub to: Vertex,
    /// What the edge stands for, by a name that only the model's [`Books`](super::edits::Books) know.
    pub name: u32,
    pub cost: Weight,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Junction {
    #[serde(with = "super::lists")]
    pub ways: SmallVec<[Way; 3]>,
    #[serde(with = "super::lists")]
    pub clauses: SmallVec<[ClauseId; 6]>,
    pub prize: Weight,
    pub is_terminal: bool,
    /// It has edges or clauses that this window cannot see, so it must stay, and a tree may go on from it.
    pub is_frozen: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Clause {
    /// Two or more non-terminals, in increasing order. None once it is gone.
    #[serde(with = "super::lists")]
    pub members: Members,
    pub weight: Weight,
}

impl Clause {
    #[inline]
    pub fn is_hard(&self) -> bool {
        self.weight == HARD
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Model {
    junctions: Vec<Junction>,
    pub clauses: Vec<Clause>,
    pub offset: Weight,
    /// All those outside a window count as one.
    pub terminal_count: usize,
    /// The vertices at which something has changed, perhaps with repeats.
    pub touched: Vec<Vertex>,
}

impl std::ops::Index<Vertex> for Model {
    type Output = Junction;

    #[inline]
    fn index(&self, vertex: Vertex) -> &Junction {
        &self.junctions[vertex as usize]
    }
}

impl std::ops::IndexMut<Vertex> for Model {
    #[inline]
    fn index_mut(&mut self, vertex: Vertex) -> &mut Junction {
        &mut self.junctions[vertex as usize]
    }
}

impl Model {
    pub fn new(junctions: Vec<Junction>) -> Self {
        let terminal_count = junctions.iter().filter(|junction| junction.is_terminal).count();
        Self { junctions, terminal_count, ..Self::default() }
    }

    pub fn vertices(&self) -> std::ops::Range<Vertex> {
        0..self.junctions.len() as Vertex
    }

    pub fn is_alive(&self, vertex: Vertex) -> bool {
        !self[vertex].ways.is_empty() || self[vertex].is_terminal || self[vertex].is_frozen
    }

    /// Whether a tree that ends there has no reason to but what the window shows.
    #[inline]
    pub fn is_open(&self, vertex: Vertex) -> bool {
        !self[vertex].is_terminal && !self[vertex].is_frozen
    }

    #[inline]
    pub fn clause(&self, id: ClauseId) -> &Clause {
        &self.clauses[id as usize]
    }

    pub fn clauses_at(&self, vertex: Vertex) -> impl Iterator<Item = &Clause> {
        self[vertex].clauses.iter().map(|&id| self.clause(id))
    }

    /// About the edges of its kernel.
    pub fn size(&self) -> usize {
        let of_junction = |it: &Junction| it.ways.len() + it.clauses.len() + usize::from(it.prize > 0);
        self.junctions.iter().map(of_junction).sum::<usize>() / 2
    }

    /// Which of two neighbours takes over the other's edges. They are not both frozen.
    pub fn survivor(&self, a: Vertex, b: Vertex) -> Vertex {
        std::cmp::max_by_key(a, b, |&it| (self[it].is_frozen, self[it].ways.len()))
    }

    pub fn way(&self, from: Vertex, to: Vertex) -> Option<Way> {
        let (near, far) = if self[from].ways.len() <= self[to].ways.len() { (from, to) } else { (to, from) };
        self[near].ways.iter().find(|way| way.to == far).map(|&way| Way { to, ..way })
    }

    /// Unless the two have an edge that is as cheap.
    pub fn offer(&mut self, from: Vertex, way: Way) {
        match self.way(from, way.to) {
            Some(rival) if rival.cost <= way.cost => return,
            Some(_) => self.cut(from, way.to),
            None => self.touched.extend([from, way.to]),
        }
        self[from].ways.push(way);
        self[way.to].ways.push(Way { to: from, ..way });
    }

    pub fn cut(&mut self, a: Vertex, b: Vertex) {
        for (from, to) in [(a, b), (b, a)] {
            let place = self[from].ways.iter().rposition(|way| way.to == to);
            place.into_iter().for_each(|place| _ = self[from].ways.swap_remove(place));
            self.touched.push(from);
        }
    }

    pub fn find(&self, members: &[Vertex]) -> Option<ClauseId> {
        let shortest = members.iter().map(|&member| &self[member].clauses[..]).min_by_key(|ids| ids.len())?;
        shortest.iter().copied().find(|&id| self.clause(id).members[..] == *members)
    }

    /// The members may come in any order, and twice.
    pub fn add(&mut self, Clause { mut members, weight }: Clause) {
        if weight == 0 || members.iter().any(|&member| self[member].is_terminal) {
            return;
        }
        members.sort_unstable();
        members.dedup();
        self.touched.extend_from_slice(&members);
        let normal = |weight| if weight > HARD / 2 { HARD } else { weight };
        match members[..] {
            [] => self.offset += weight,
            [only] if normal(weight) == HARD => self.require(only),
            [only] => self[only].prize += weight,
            _ => match self.find(&members) {
                Some(id) => {
                    let clause = &mut self.clauses[id as usize];
                    clause.weight = normal(clause.weight + weight);
                }
                None => self.push(Clause { members, weight: normal(weight) }),
            },
        }
    }

    /// For a clause that is in order, and new.
    pub fn push(&mut self, clause: Clause) {
        let id = self.clauses.len() as ClauseId;
        clause.members.iter().for_each(|&member| self[member].clauses.push(id));
        self.clauses.push(clause);
    }

    pub fn take(&mut self, id: ClauseId) -> Clause {
        let clause = std::mem::take(&mut self.clauses[id as usize]);
        for &member in &clause.members {
            let ids = &mut self[member].clauses;
            ids.iter().rposition(|&other| other == id).map(|place| ids.remove(place));
        }
        self.touched.extend_from_slice(&clause.members);
        clause
    }

    pub fn take_all_at(&mut self, vertex: Vertex) -> SmallVec<[Clause; 6]> {
        std::mem::take(&mut self[vertex].clauses).into_iter().map(|id| self.take(id)).collect()
    }

    pub fn require(&mut self, vertex: Vertex) {
        self.terminal_count += usize::from(!self[vertex].is_terminal);
        (self[vertex].is_terminal, self[vertex].prize) = (true, 0);
        self.touched.push(vertex);
        self.take_all_at(vertex);
    }
}

/// The `large` one is in increasing order.
pub(super) fn is_subset(small: &[Vertex], large: &[Vertex]) -> bool {
    let has =
        |member| if large.len() < 16 { large.contains(member) } else { large.binary_search(member).is_ok() };
    small.len() <= large.len() && small.iter().all(has)
}
