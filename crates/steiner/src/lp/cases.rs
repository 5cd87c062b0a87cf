//! A small search in one place, as a part of the whole LP's dual.
//!
//! Each leaf has rows and duals of its own, in place of those that the whole has there. The bound gains what the worst
//! leaf gains, and each arc keeps the least that a leaf leaves of it. So each search is an inequality that every
//! tree obeys, and the gains of several add up. So a leaf of one can take another as a *lemma*, beside its own rows.

use super::digraph::{Arc, Digraph};
use super::row::Row;
use crate::graph::Vertex;
use rustc_hash::FxHashMap;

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

    /// What is left of it after some decisions.
    pub fn after(&self, path: &Decisions) -> Case<&Leaf> {
        match self {
            Self::Leaf(leaf) => Case::Leaf(leaf),
            Self::Split(vertex, sides) => match path.iter().find(|step| step.0 == *vertex) {
                Some(&(_, included)) => sides[usize::from(included)].after(path),
                None => Case::Split(*vertex, sides.each_ref().map(|side| side.after(path)).into()),
            },
        }
    }

    /// Puts a search in the place of each leaf. It is told the decisions, as in [`Self::map`].
    pub fn graft<T>(
        self,
        path: &mut Decisions,
        make: &mut impl FnMut(Leaf, &Decisions) -> Case<T>,
    ) -> Case<T> {
        match self {
            Self::Leaf(leaf) => make(leaf, path),
            Self::Split(vertex, sides) => {
                let [without, with] = *sides;
                let side = |(side, included): (Self, bool)| {
                    path.push((vertex, included));
                    let side = side.graft(path, make);
                    path.pop();
                    side
                };
                Case::Split(vertex, [(without, false), (with, true)].map(side).into())
            }
        }
    }

    pub fn depth(&self) -> usize {
        match self {
            Self::Leaf(_) => 0,
            Self::Split(_, sides) => 1 + sides[0].depth().max(sides[1].depth()),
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

    /// Those of its leaves and of theirs, each once and after all that it rests on.
    pub fn gather_lemmas<'a>(&'a self, known: &mut Vec<&'a Lemma>) {
        for lemma in self.search.leaves().into_iter().flat_map(|leaf| &leaf.lemmas) {
            if !known.contains(&lemma) {
                lemma.cases.gather_lemmas(known);
                known.push(lemma);
            }
        }
    }

    /// Of all its leaves.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.search.leaves().into_iter().flat_map(|leaf| &leaf.rows)
    }

    /// What the whole gets if it is given up: the rows of the leaf that has all its vertices. No arc is ruled out there,
    /// so they hold for every tree, unless they rest on a cut round one of those vertices.
    pub fn remains(&self, whole: &Digraph) -> Vec<Row> {
        let (leaf, known) = (self.search.leaves().pop(), &mut FxHashMap::default());
        let rows = leaf.into_iter().flat_map(|leaf| &leaf.rows);
        rows.filter(|row| holds(row, whole, known)).cloned().collect()
    }

    pub fn charges(&self) -> impl Iterator<Item = (usize, f64)> {
        self.arcs.iter().zip(&self.charges).map(|(&arc, &charge)| (arc as usize, charge))
    }
}

/// Sums share their parts, so those are `known` by their addresses.
fn holds(row: &Row, whole: &Digraph, known: &mut FxHashMap<*const Row, bool>) -> bool {
    let parts = row.parts();
    if parts.is_empty() {
        return row.sink().is_none_or(|sink| whole.required[sink as usize]);
    }
    known.get(&parts.as_ptr()).copied().unwrap_or_else(|| {
        let all_hold = parts.iter().all(|part| holds(part, whole, known));
        *known.entry(parts.as_ptr()).or_insert(all_hold)
    })
}

#[derive(Clone)]
pub(super) struct Leaf {
    pub rows: Vec<Row>,
    /// The arcs that its decisions rule out.
    pub dead: Vec<Arc>,
    pub lemmas: Vec<Lemma>,
}

/// A search that no longer changes. Its arcs are among those of the search whose leaves have it.
#[derive(Clone)]
pub(super) struct Lemma {
    pub number: usize,
    pub cases: std::sync::Arc<Cases>,
}

impl PartialEq for Lemma {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

#[test]
fn a_search_that_is_given_up_leaves_only_the_rows_that_need_no_decision() {
    use super::row::Kind;
    use crate::graph::{Edge, Graph};
    let edges = [[0, 1], [1, 2], [0, 2]].map(|ends| Edge { ends, cost: 1 });
    let whole = Digraph::new(&Graph::new(3, edges.into(), vec![0, 2]), 0);
    let cut = |sink| Row::new(Kind::Cut(sink), whole.incoming(sink).map(|way| way.1), []);
    let sum = |least, part: Row| {
        let mut sum = Row::new(Kind::Rounded(least), [0], []);
        sum.parts = Some([cut(2), part].into());
        sum
    };
    let without = Leaf { rows: vec![Row::new(Kind::Cut(2), [4], [])], dead: vec![0, 2], lemmas: vec![] };
    let rows = vec![cut(1), cut(2), sum(1, cut(2)), sum(2, cut(1)), sum(3, sum(2, cut(1)))];
    let search =
        Case::Split(1, [without, Leaf { rows, dead: vec![], lemmas: vec![] }].map(Case::Leaf).into());
    let remains = Cases { arcs: vec![], charges: vec![], search }.remains(&whole);
    assert_eq!(Vec::from_iter(remains.iter().map(|row| row.kind)), [Kind::Cut(2), Kind::Rounded(1)]);
    assert_eq!(remains[0].arcs().len(), 2);
}
