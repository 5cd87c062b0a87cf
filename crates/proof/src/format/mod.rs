//! What a certificate says. The order of fields and variants is the wire format.
//!
//! The solver fills these in, so they work nothing out for it: an error in shared code would be checked against itself.

mod areas;
mod exchanges;
pub(crate) mod items;
mod probing;
mod rings;
mod routes;
mod series;

pub use crate::units::{Ends, PieceId};
pub use areas::{Division, Subtour};
pub use exchanges::{CapacityCover, ExchangeNode, ExchangeRecord};
pub use probing::{Deduction, Edit, Probe, Probing};
pub use rings::{RingRecord, RingRow};
pub use routes::{RouteCut, RouteNode, RouteRecord};

use crate::{Cost, Receipts, Vertex};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::sync::Arc;

/// A certificate is one claim, then reductions and fragments, or else a division and its areas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Claim(Claim),
    /// The next steps on one piece.
    Reductions {
        piece: PieceId,
        #[serde(with = "items")]
        steps: Vec<Step>,
    },
    /// Some of the search of a piece, starting from its root. Fragments come in any order and may overlap.
    Fragment {
        piece: PieceId,
        #[serde(with = "series")]
        moves: Vec<Move>,
    },
    /// For a file with a longest route. They follow a claim with no tree, and the plan comes first.
    Routes(RouteRecord),
    Division(Division),
    /// The whole certificate of the next area.
    Area(#[serde(with = "serde_bytes")] Vec<u8>),
    /// For a file with protected sites, as `Routes` is.
    Rings(RingRecord),
    /// For a file with an Exchanges section and no longest route, as `Routes` is.
    Exchanges(ExchangeRecord),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// BLAKE3. It only makes for a clear message: the rules are sound without it.
    pub file_hash: [u8; 32],
    /// The optimum, or `None` if the terminals cannot be joined.
    pub tree: Option<Vec<Ends>>,
    /// The lower bound that the fragments prove for each searched piece.
    pub targets: Vec<(PieceId, Cost)>,
}

/// A change to a piece, with the witness that it hides no cheaper tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Deletes an edge. The cases cover every tree that has it.
    Delete { edge: Ends, cases: Cases },
    /// Replaces a non-terminal by edges between these pairs of its neighbours. The cases cover every tree.
    /// Pairs are sorted, and have their lower end first.
    Bypass { vertex: Vertex, pairs: Vec<Ends>, cases: Cases },
    /// Pays for an edge and merges its second end into its first.
    ///
    /// Unless the edge is free, `side` is a sorted set of vertices that no other edge leaves for less than the
    /// cost of `path`, which runs through the edge from a terminal in the set to one outside.
    Contract { edge: Ends, side: Vec<Vertex>, path: Vec<Vertex> },
    /// Remembers the graph, and works out the bottleneck distances between its terminals, for later walks.
    Survey,
    /// Keeps only these vertices, which no edge leaves, and numbers them in this order.
    Renumber { vertices: Vec<Vertex> },
    /// Moves these vertices, which edges leave only from `gate`, to a new piece that numbers them in this order.
    Detach { piece: PieceId, gate: Vertex, vertices: Vec<Vertex> },
    /// Deletes edges and adds terminals. The moves show that an optimum below `cap` agrees with that.
    Prune {
        cap: Cost,
        #[serde(with = "series")]
        moves: Vec<Move>,
        edges: Vec<Ends>,
        terminals: Vec<Vertex>,
    },
    /// The moves show that no tree of the piece costs less than `cap`.
    Close {
        cap: Cost,
        #[serde(with = "series")]
        moves: Vec<Move>,
    },
    /// Drops any earlier noise, and then breaks ties: each cost gains `shift` low bits, which hold its noise.
    Perturb { shift: u32, noise: Noise },
    /// Marks terminals as leaves. Each stays one until it is merged with another vertex, or edges are added.
    Leaves(#[serde(with = "items")] Vec<Leaf>),
    /// Removes a leaf that has a cheapest edge to each neighbour of another, whose edges take on that cost.
    Merge { kept: Vertex, gone: Vertex },
    /// Deletes a leaf's edges to vertices that can be reached from `anchor` only through neighbours as cheap.
    Trim { leaf: Vertex, anchor: Vertex, inner: Vec<Vertex> },
    /// Deletes the edges of a non-terminal, which another vertex can take over.
    Dominate { vertex: Vertex, by: Vertex },
    /// Adds profits to the survey. These walks between terminals earn some, and so shorten its bottlenecks.
    Profits(#[serde(with = "items")] Vec<Vec<Vertex>>),
    /// Adds to the survey the reduced costs that these layers leave, for trees below `cap`.
    Price {
        cap: Cost,
        root: Vertex,
        #[serde(with = "items")]
        layers: Vec<Layer>,
    },
    /// In each side, deletes the edges that no kept forest has. Pays for those that all have, which become free.
    Sides(#[serde(with = "items")] Vec<Side>),
    /// Moves every edge that leaves these vertices to the first of them.
    Gather { vertices: Vec<Vertex> },
    /// Deletes a hub's edges to the places at which no tree below the cap can start.
    Root(Box<Rooting>),
    /// Deletes all but the listing's edges, and gains those that it adds.
    Keep(Listing),
    /// Moves all that is left to a new piece, with the same numbers. A cap on that one leaves the earlier ones alone.
    Continue { piece: PieceId },
    /// Makes terminals of the places that these paths join to a terminal, each at a cost that the sorted sites repay.
    Serve {
        sites: Vec<Vertex>,
        #[serde(with = "items")]
        paths: Vec<Vec<Vertex>>,
    },
    /// Replaces the graph by its kernel.
    Probe(Box<Probing>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rooting {
    pub cap: Cost,
    /// Shows that the hub has at most one edge to its *places*: the neighbours that are not among the leaves.
    pub hub: Leaf,
    /// A leaf that follows the hub, if it has a cheapest edge to each place that stays.
    pub anchor: Vertex,
    #[serde(with = "items")]
    pub layers: Vec<Layer>,
    /// All the places, and those whose edges stay.
    pub order: Vec<Vertex>,
    pub kept: Vec<Vertex>,
}

/// A set of windows is a word, with a bit for each.
pub const MOST_WINDOWS: usize = u64::BITS as usize;

/// Some edges that hold a cheapest tree for each full component that an optimal tree may have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// How many bits of noise each cost gains, to break ties.
    pub shift: u32,
    /// Edges between terminals that the graph gains first. That can only lower the optimum.
    pub added: Vec<(Ends, Cost)>,
    /// For each vertex, the window that answers for it. Where the list ends, that is the first.
    pub homes: Vec<u8>,
    #[serde(with = "items")]
    pub windows: Vec<Window>,
}

/// Some vertices and the edges among them, whose components are listed apart from all others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub number: u8,
    pub vertices: Vec<Vertex>,
    /// For each of those, a set of other windows that have it too. Where the list ends, none is claimed.
    pub shared: Vec<u64>,
    pub kept: Vec<Ends>,
    /// The most that listing its components may take, as [`crate::check_window`] counts it.
    pub work: u64,
    /// The checker has passed it, on whatever machine. No bytes of a certificate say this.
    #[serde(skip)]
    pub receipt: Option<WindowReceipt>,
}

/// It names a window that has been passed. Like any receipt it guards against bugs and damage, and not against forgery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowReceipt(pub(crate) u64);

/// A terminal with at most one edge in any optimal tree. The distances from these of its neighbours show that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    pub terminal: Vertex,
    pub centres: Vec<Vertex>,
}

/// A little for each edge, drawn from a seed. Any amounts would do, so long as none is over `most`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noise {
    pub seed: u64,
    pub most: Cost,
    /// By vertex. An edge between two of these gets far less, and so wins its ties.
    pub is_favoured: Vec<bool>,
}

/// A tree of cases about one optimal tree, in prefix order, and the walks that they use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cases {
    #[serde(with = "items")]
    pub walks: Vec<Walk>,
    #[serde(with = "items")]
    pub list: Vec<Case>,
}

impl Cases {
    /// For an edge that the tree can trade for this walk, or can simply lose.
    pub fn way_round(walk: Option<Walk>) -> Self {
        let list = walk.iter().map(|_| Case::Mend(0)).chain([Case::Exchange(1)]).collect();
        Self { walks: walk.into_iter().collect(), list }
    }

    /// For a vertex with two edges at most.
    pub fn passes() -> Self {
        Self { walks: Vec::new(), list: vec![Case::Passes] }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Case {
    /// Followed by the cases in which the tree has the edge, and then by those in which it does not.
    Split(Ends),
    /// The next exchange may use the walk of this number.
    Mend(u32),
    /// The tree can lose some edges and be mended at no extra cost. Bit `i` names edge `i` of those assumed in.
    Exchange(u32),
    /// The tree has at most two edges at the vertex that is being bypassed, and two only as a listed pair.
    Passes,
    /// A tree with the edges assumed in has too much reduced cost to be below the cap.
    Dear,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Walk {
    pub ground: Ground,
    pub vertices: Vec<Vertex>,
}

/// The edges that a walk steps along.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ground {
    Present,
    Surveyed,
    /// The surveyed ones, and it earns the profits of the vertices that it passes.
    Profitable,
}

/// Whether a vertex is in the tree. In a graph of `n` vertices, `n + k` asks instead if it has `k` edges or more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Literal {
    pub vertex: Vertex,
    pub inside: bool,
}

impl Literal {
    #[must_use]
    pub(crate) fn opposite(self) -> Self {
        Self { inside: !self.inside, ..self }
    }
}

/// A step of a depth-first search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// Enters a child node.
    Assume(Literal),
    /// Returns to the parent. If the child was refuted, the parent learns the opposite.
    Retract,
    /// Bounds the current node, and drops all that the bound rules out.
    Bound(Arc<Dual>),
    /// Marks terminals as leaves, in every node from now on.
    Leaves(#[serde(with = "items")] Vec<Leaf>),
    /// Bounds the current node by what each vertex pays for its parent, and decides the vertices that this settles.
    Parents(Offers),
    /// Bounds the current node by an argument about the graph that its assumptions leave.
    Solve(Arc<Argument>),
    /// States the cover that the next two kinds of move work on, from now on.
    Cover(Arc<Cover>),
    /// Takes what is decided at the current node out of the cover, and decides the vertices that this forces.
    Narrow,
    /// Bounds the current node by the cover, and decides the vertices that this settles.
    Multipliers(Multipliers),
    /// Stands for all earlier moves, which the checker has passed and which were not kept. No bytes say this.
    #[serde(skip)]
    Checked(Played),
}

/// A search in place of the moves that made it, for a solver that would otherwise have to keep them all.
#[derive(Clone, Debug)]
pub struct Played(pub(crate) Arc<dyn Any + Send + Sync>);

impl Eq for Played {}

impl PartialEq for Played {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// Amounts in `unit`s of cost over `scale`, for trees that grow from `root`. Any values give a valid bound.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offers {
    pub root: Vertex,
    pub scale: u64,
    pub unit: u64,
    /// What the root earns for having any child.
    pub bonus: u64,
    /// What each vertex offers for a parent.
    pub prices: Vec<u64>,
}

/// A covering problem that bounds the trees which grow from `root`. It charges what a [`Dual`] with these layers and
/// feeds leaves of the arcs' costs, in the same units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub root: Vertex,
    pub scale: u64,
    #[serde(with = "items")]
    pub layers: Vec<Layer>,
    pub feeds: Vec<(Ends, u64)>,
    #[serde(with = "items")]
    pub rows: Vec<Row>,
    #[serde(with = "items")]
    pub bundles: Vec<Bundle>,
}

/// A tree that has the first member enters the members from a choice, or by a bundle, or else pays the penalty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub members: Vec<Vertex>,
    pub choices: Vec<Vertex>,
    pub bundles: Vec<u32>,
    /// `None` if there is no other way in.
    pub penalty: Option<u64>,
}

/// Some arcs into one vertex. A tree that has any of them pays the price.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub head: Vertex,
    /// Sorted.
    pub tails: Vec<Vertex>,
    pub price: u64,
}

/// Amounts in `unit`s of the cover's own. Any values give a valid bound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Multipliers {
    pub unit: u64,
    /// A price on having fewer non-terminals than the checker counts, as no tree does.
    pub count: u64,
    /// By their places in the cover. The other rows have 0. Written after the list of moves.
    #[serde(skip)]
    pub rows: Vec<(u32, u64)>,
}

/// Multipliers for the flow relaxation of trees that grow from `root`, in units of cost over `scale`.
/// Any values give a valid bound.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dual {
    pub root: Vertex,
    pub scale: u64,
    #[serde(with = "items")]
    pub layers: Vec<Layer>,
    pub table: Table,
    /// Prices on entering a vertex, which a tree does at most once.
    pub tolls: Vec<(Vertex, i64)>,
    /// Prices on a non-terminal's having more arcs out than in, of which it never has fewer.
    pub balances: Vec<(Vertex, u64)>,
    /// Prices on an arc's being used while its tail is entered by no other edge, which never happens.
    pub feeds: Vec<(Ends, u64)>,
    /// Taken off every arc, and paid back for the fewest edges that the node allows, or for the most if negative.
    pub rebate: i64,
    /// These join the inequalities of the node and its ancestors.
    #[serde(with = "items")]
    pub inequalities: Vec<Inequality>,
    /// Prices on any of those, each named by how many come after it.
    pub prices: Vec<(u32, u64)>,
}

/// An inequality on the arcs of the tree, each of which is named by its tail and its head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inequality {
    /// The way from the root to the sink has one of these.
    Cut { sink: Vertex, arcs: Vec<Ends> },
    /// These terms add up to at least what half the sum of the premises allows.
    Half {
        #[serde(with = "items")]
        premises: Vec<Premise>,
        terms: Vec<(Ends, i16)>,
    },
    /// Further charges for the trees without the vertex, and others for those with it. They are made at once, so
    /// this has no price and no place among the inequalities.
    Cases { vertex: Vertex, sides: Box<[Dual; 2]> },
    /// The same, but the charges are only kept.
    Lemma { vertex: Vertex, sides: Box<[Dual; 2]> },
    /// Makes the charges of the lemma that has so many before it.
    Use(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Premise {
    /// The inequality that has this many after it so far.
    Earlier(u32),
    /// At most one arc enters the vertex.
    Single(Vertex),
    /// No fewer arcs leave the non-terminal than enter it.
    Balance(Vertex),
    /// If the tree has the arc, another edge enters its tail.
    Feed(Ends),
}

/// A potential for each vertex, which the way from the root to `sink` must climb if the tree has that. It is 0
/// where not listed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    pub sink: Vertex,
    /// Plateaus: a potential, and how many of the next `vertices` have it.
    pub levels: Vec<(u64, u32)>,
    pub vertices: Vec<Vertex>,
}

/// More layers, in dense form: a row for each of `vertices`, with a column for each of `sinks`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub sinks: Vec<Vertex>,
    pub vertices: Vec<Vertex>,
    /// Each potential is multiplied by this.
    pub unit: u64,
    /// Written after the list of moves.
    #[serde(skip)]
    pub potentials: Vec<u32>,
}

/// Shows that no tree of some graph costs less than `bound`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Argument {
    pub bound: Cost,
    /// The most that its dynamic program may take, as [`crate::measure`] counts it.
    pub work: u64,
    pub method: Method,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    /// A presolve of its own, in which the graph is piece 0.
    Steps(#[serde(with = "items")] Vec<Run>),
    /// Dynamic programming over every set of terminals.
    AllSubsets,
    /// The same with pruning. `depths` has a row for each vertex, with a column for each terminal but the root.
    Subsets { root: Vertex, depths: Vec<Cost> },
    /// Dynamic programming over the regions and all other edges, which are joined at each vertex in turn.
    Tables {
        #[serde(with = "items")]
        regions: Vec<Region>,
        order: Vec<Vertex>,
    },
    /// The checker has passed steps or moves that were not kept. No bytes say this.
    #[serde(skip)]
    Checked(Receipts),
}

/// The next steps on one piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub piece: PieceId,
    #[serde(with = "items")]
    pub steps: Vec<Step>,
}

/// Some edges. The vertices that they share with the others are its *places*, in increasing order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub edges: Vec<Ends>,
    #[serde(with = "items")]
    pub cases: Vec<Merging>,
}

/// Bounds a region's graph, once each block has been merged into one terminal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merging {
    /// Each has a bit for each of its places.
    pub blocks: Vec<u16>,
    pub argument: Arc<Argument>,
}

/// A region in which an optimal tree can be given one of the `kept` forests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    pub region: Region,
    /// A forest is a sorted list of places in the region's list of edges.
    #[serde(with = "items")]
    pub kept: Vec<Vec<u32>>,
    /// Forests that, with walks, show some ways of crossing to be too dear.
    #[serde(with = "items")]
    pub others: Vec<Vec<u32>>,
    /// From the boundary to terminals. Any two make a walk, with the surveyed bottleneck between their ends.
    #[serde(with = "items")]
    pub paths: Vec<Vec<Vertex>>,
}
