//! A graph whose leaves have become clauses: "pay this weight if all these vertices are left out".
//!
//! A tree is one of the streets that holds the terminals, of which there is at least one. It costs the offset, its edges,
//! the prizes of the vertices that it leaves out, and the weights of the clauses that it leaves out altogether.

use super::lists::Lists;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Graph, Vertex};

/// A leaf's clauses grow with the square of its edges. All of them together may have so many members for each edge.
pub(super) const MEMBERS_PER_EDGE: usize = 16;

pub(super) type Weight = i128;

/// The weight of leaving a site out. All other costs together are far below half of it, and no sum of these overflows.
pub(super) const HARD: Weight = 1 << 94;

#[derive(Clone, Default)]
pub(super) struct Clause {
    /// Two or more non-terminals, in increasing order. None once it is gone.
    pub members: Vec<Vertex>,
    pub weight: Weight,
    /// Every optimal tree has one of the members.
    pub is_sure: bool,
}

#[derive(Clone)]
pub(super) struct Model {
    pub streets: Graph,
    pub prizes: Vec<Weight>,
    pub offset: Weight,
    pub clauses: Vec<Clause>,
    /// The ids of those that are gone, which new ones take.
    free: Vec<u32>,
    pub lists: Lists,
}

/// The clauses that a leaf with these edges stands for. The first has no members, and the last is hard.
pub(super) fn clauses_of(links: &[(Vertex, Cost)]) -> impl Iterator<Item = Clause> + use<> {
    let mut links = links.to_vec();
    links.sort_unstable_by_key(|&(vertex, cost)| (cost, vertex));
    (0..=links.len()).filter_map(move |count| {
        let paid = links[..count].last().map_or(0, |link| link.1);
        let weight = links.get(count).map_or(HARD, |link| (link.1 - paid).into());
        (weight > 0).then(|| {
            let mut members: Vec<_> = links[..count].iter().map(|link| link.0).collect();
            members.sort_unstable();
            Clause { members, weight, is_sure: weight == HARD }
        })
    })
}

/// The leaf that stays a terminal of the streets, if they would have none.
pub(super) fn anchor(graph: &Graph) -> Option<Vertex> {
    graph.leaves().last().filter(|_| graph.leaves().count() == graph.terminal_count())
}

pub(super) fn has(sorted: &[Vertex], vertex: &Vertex) -> bool {
    sorted.binary_search(vertex).is_ok()
}

impl Model {
    pub fn new(graph: &Graph) -> Checked<Self> {
        let anchor = anchor(graph);
        let (count, is_street) =
            (graph.vertex_count(), |vertex| !graph.is_leaf(vertex) || anchor == Some(vertex));
        let edges = graph.edges().filter(|(ends, _)| ends.iter().all(|&end| is_street(end)));
        let streets = Graph::new(count, edges, graph.terminals().filter(|&terminal| is_street(terminal)));
        ensure!(streets.terminal_count() > 0, "there is no terminal");
        let (prizes, lists) = (vec![0; count], Lists::new(count));
        let mut model = Self { streets, prizes, offset: 0, clauses: Vec::new(), free: Vec::new(), lists };
        let mut room = super::MEMBERS_PER_EDGE * graph.edges().count();
        for links in graph.leaves().filter(|&leaf| !is_street(leaf)).map(|leaf| graph.links(leaf)) {
            ensure!(links.iter().all(|link| is_street(link.0)), "two leaves are neighbours");
            for clause in clauses_of(links) {
                let left = room.checked_sub(clause.members.len());
                room = left.ok_or_else(|| rejection!("the leaves make too many clauses"))?;
                model.add(clause);
            }
        }
        Ok(model)
    }

    pub fn ids_at(&self, vertex: Vertex) -> &[u32] {
        self.lists.at(vertex)
    }

    pub fn clauses_at(&self, vertex: Vertex) -> impl Iterator<Item = &Clause> {
        self.ids_at(vertex).iter().map(|&id| &self.clauses[id as usize])
    }

    pub fn prize(&self, vertex: Vertex) -> Weight {
        self.prizes.get(vertex as usize).copied().unwrap_or(0)
    }

    pub fn cost(&self, edge: [Vertex; 2]) -> Checked<Weight> {
        self.streets.existing(edge).map(Weight::from)
    }

    pub fn find(&self, members: &[Vertex]) -> Option<u32> {
        self.lists.find(members, |&id| self.clauses[id as usize].members == members)
    }

    /// The members may come in any order, and twice. Equal clauses add up.
    pub fn add(&mut self, Clause { mut members, weight, is_sure }: Clause) {
        members.sort_unstable();
        members.dedup();
        if weight == 0 && !is_sure || members.iter().any(|&member| self.streets.is_terminal(member)) {
            return;
        }
        match (&members[..], self.find(&members)) {
            ([], _) => self.offset += weight,
            (&[only], _) if is_sure => self.require(only),
            (&[only], _) => self.prizes[only as usize] += weight,
            (_, Some(id)) => {
                let clause = &mut self.clauses[id as usize];
                (clause.weight, clause.is_sure) = (clause.weight + weight, clause.is_sure || is_sure);
            }
            (_, None) => {
                let id = self.free.pop().unwrap_or_else(|| {
                    self.clauses.push(Clause::default());
                    self.clauses.len() as u32 - 1
                });
                self.lists.insert(id, &members);
                self.clauses[id as usize] = Clause { members, weight, is_sure };
            }
        }
    }

    pub fn take(&mut self, id: u32) -> Clause {
        let clause = std::mem::take(&mut self.clauses[id as usize]);
        self.lists.remove(id, &clause.members);
        self.free.push(id);
        clause
    }

    pub fn take_all_at(&mut self, vertex: Vertex) -> Vec<Clause> {
        let ids = self.ids_at(vertex).to_vec();
        ids.into_iter().map(|id| self.take(id)).collect()
    }

    pub fn require(&mut self, vertex: Vertex) {
        self.streets.set_terminal(vertex, true);
        self.prizes[vertex as usize] = 0;
        self.take_all_at(vertex);
    }
}
