//! A small search in one place, as a part of the whole LP's dual.
//!
//! Each leaf has rows and duals of its own, in place of those that the whole has there. The bound gains what the worst
//! leaf gains, and each arc keeps the least that a leaf leaves of it. So each search is an inequality that every
//! tree obeys, and the gains of several add up.

use super::digraph::Arc;
use super::row::Row;
use crate::graph::Vertex;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) enum Case<Leaf> {
    Leaf(Leaf),
    /// Without the vertex, and with it.
    Split(Vertex, Box<[Case<Leaf>; 2]>),
}

pub(super) type Decisions = Vec<(Vertex, bool)>;

impl<Leaf> Case<Leaf> {
    pub fn leaves(&self) -> Vec<&Leaf> {
        let mut leaves = vec![];
        self.map(&mut vec![], &mut |leaf, _| leaves.push(leaf));
        leaves
    }

    pub fn leaves_mut(&mut self) -> Vec<&mut Leaf> {
        match self {
            Self::Leaf(leaf) => vec![leaf],
            Self::Split(_, sides) => sides.iter_mut().flat_map(Self::leaves_mut).collect(),
        }
    }

    pub fn renamed(self, name: &impl Fn(Vertex) -> Vertex) -> Self {
        match self {
            Self::Split(vertex, sides) => {
                Self::Split(name(vertex), sides.map(|side| side.renamed(name)).into())
            }
            leaf => leaf,
        }
    }

    /// Tells each leaf the decisions on the way to it, after those in `path`.
    pub fn map<'a, T>(
        &'a self,
        path: &mut Decisions,
        make: &mut impl FnMut(&'a Leaf, &Decisions) -> T,
    ) -> Case<T> {
        match self {
            Self::Leaf(leaf) => Case::Leaf(make(leaf, path)),
            Self::Split(vertex, sides) => {
                let side = |included| {
                    path.push((*vertex, included));
                    let side = sides[usize::from(included)].map(path, make);
                    path.pop();
                    side
                };
                Case::Split(*vertex, [false, true].map(side).into())
            }
        }
    }
}

/// One place's search, in the numbers of the whole.
#[derive(Clone)]
pub(super) struct Cases {
    pub arcs: Vec<Arc>,
    /// What it takes from each of them.
    pub charges: Vec<f64>,
    /// It has at least one split.
    pub search: Case<Leaf>,
}

impl Cases {
    /// How much more these values pay to it than the tree does that has the arcs of `aim`.
    pub fn excess(&self, values: &[(Arc, f64)], aim: &[bool]) -> f64 {
        let more = |&(arc, value): &(Arc, f64)| {
            Some(self.charges[self.arcs.binary_search(&arc).ok()?] * (value - f64::from(aim[arc as usize])))
        };
        values.iter().filter_map(more).sum()
    }

    /// Of all its leaves.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.search.leaves().into_iter().flat_map(|leaf| &leaf.rows)
    }

    pub fn charges(&self) -> impl Iterator<Item = (usize, f64)> {
        self.arcs.iter().zip(&self.charges).map(|(&arc, &charge)| (arc as usize, charge))
    }
}

#[derive(Clone)]
pub(super) struct Leaf {
    pub rows: Vec<Row>,
    /// The arcs that its decisions rule out.
    pub dead: Vec<Arc>,
}
