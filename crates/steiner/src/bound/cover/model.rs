//! The cover that a graph contains: a lower bound on any tree's cost that depends only on its vertices.
//!
//! Raise a level from zero, as Kruskal's algorithm does, and let the edges below it join the terminals into sets.
//! The tree enters each set but the root's. Either it does so from a non-terminal that has an edge below the level,
//! or it pays for that level. A non-terminal is entered in the same way, if it is in the tree. Dual ascent then
//! takes what those rows leave of the arcs' costs.
//!
//! So far a non-terminal could be entered by the very edge by which it serves a terminal. To curb that, its edges
//! to terminals are raised to a floor, and all that this adds is taken off its own price.

use super::grain::{COST_BITS, Grain, HARD};
use crate::bound::arc;
use crate::bound::dual_ascent::plain_ascent;
use crate::bound::prices::Scale;
use crate::disjoint_sets::DisjointSets;
use crate::evidence::Notes;
use crate::graph::{Edge, Graph, Vertex};
use crate::heuristic::Tree;
use crate::tuning::{COVER_FLOORS, COVER_MOST_MEMBERS, COVER_UNSEEN, COVER_UNSEEN_EACH};
use proof::format::{Cover, Layer, Move};
use search::Cost;
use std::collections::HashSet;
use std::sync::Arc;

/// A tree that has the first of the `members` has one of the `choices` or `arcs`, or costs `penalty` more.
pub(super) struct Row {
    /// With the choices, they are a set that the tree must enter.
    pub members: Vec<Vertex>,
    /// Sorted.
    pub choices: Vec<Vertex>,
    /// The dear arcs that also meet it, by their places in the model.
    pub arcs: Vec<u32>,
    pub penalty: i64,
}

/// An arc that crosses one of the later cuts, and what it costs beyond what every tree is charged for it.
pub(super) struct DearArc {
    pub ends: [Vertex; 2],
    pub price: i64,
}

/// All its numbers are scaled.
pub struct Model {
    pub root: Vertex,
    pub scale: Scale,
    /// The median price of a non-terminal, counting each once for every terminal that it can serve.
    pub typical_price: f32,
    pub(super) grain: Grain,
    /// From `first_cut` on they were found in the search.
    pub(super) rows: Vec<Row>,
    pub(super) first_cut: usize,
    /// The hashes of the sets that have their cut, or can have none.
    pub(super) settled: HashSet<u64>,
    pub(super) dear_arcs: Vec<DearArc>,
    /// For each, those of the arcs that it stands for.
    pub(super) tails_of_dear_arcs: Vec<Vec<Vertex>>,
    /// The raised cost of each edge, and the price that each arc would have as a dear one.
    pub(super) costs: Vec<i64>,
    pub(super) spare: Vec<i64>,
    /// What it costs to have each non-terminal. It may be negative.
    pub(super) prices: Vec<i64>,
    /// The arcs that were raised to their tail's floor, and by how much.
    pub(super) raises: Vec<([Vertex; 2], i64)>,
    /// The bound of dual ascent, and its cuts if notes are wanted.
    pub(super) ascent: i64,
    pub(super) layers: Vec<Layer>,
    /// What the checker was last told.
    pub(super) stated: Option<Arc<Cover>>,
    pub work: u64,
}

/// A set whose rows are being made.
#[derive(Default)]
pub(super) struct Set {
    members: Vec<Vertex>,
    choices: Vec<Vertex>,
    /// The level that its rows have reached, and the choices that the last one had.
    level: i64,
    listed: usize,
}

impl Model {
    /// Whether it prices `tree` nearly in full. If not, a search would have to list the many trees that it underrates.
    pub fn is_close(graph: &Graph, tree: &Tree, stop: &dyn Fn() -> bool) -> bool {
        let model = Self::new(graph, 0, &Notes::default(), stop);
        let vertices = tree.vertices(graph);
        let used = graph.non_terminals().filter(|&vertex| vertices[vertex as usize]).count();
        let allowed = (COVER_UNSEEN + COVER_UNSEEN_EACH * used as f32) * model.typical_price;
        let value = model.value(graph, &vertices) + allowed as i64;
        model.scale.undo(value) >= tree.cost
    }

    /// The model whose floor makes it tightest at the tree on the vertices `guide`.
    pub fn fitted(graph: &Graph, guide: &[bool], notes: &Notes, stop: &dyn Fn() -> bool) -> Self {
        let serves = |edge: &&Edge| graph.is_terminal(edge.ends[0]) != graph.is_terminal(edge.ends[1]);
        let mut costs: Vec<Cost> = graph.edges().iter().filter(serves).map(|edge| edge.cost).collect();
        costs.sort_unstable();
        let mut floors: Vec<Cost> = costs.iter().copied().step_by(costs.len() / COVER_FLOORS + 1).collect();
        floors.insert(0, 0);
        floors.dedup();
        let (mut best, mut work) = (Self::new(graph, 0, notes, stop), 0);
        // The value is concave in the floor, or nearly.
        for &floor in floors[1..].iter().take_while(|_| !stop()) {
            let next = Self::new(graph, floor, notes, stop);
            work += next.work;
            match next.value(graph, guide).cmp(&best.value(graph, guide)) {
                std::cmp::Ordering::Less => break,
                std::cmp::Ordering::Equal => {}
                std::cmp::Ordering::Greater => best = next,
            }
        }
        best.work += work;
        best
    }

    fn new(graph: &Graph, floor: Cost, notes: &Notes, stop: &dyn Fn() -> bool) -> Self {
        let root = graph.terminals().iter().copied().max_by_key(|&terminal| graph.neighbours(terminal).len());
        let dearest = graph.edges().iter().map(|edge| edge.cost).max().unwrap_or(1);
        let mut model = Self {
            root: root.unwrap_or_default(),
            scale: Scale::fitting(dearest as f32, COST_BITS),
            typical_price: 1.0,
            grain: Grain::default(),
            rows: Vec::new(),
            first_cut: 0,
            settled: HashSet::new(),
            dear_arcs: Vec::new(),
            tails_of_dear_arcs: Vec::new(),
            costs: Vec::new(),
            spare: Vec::new(),
            prices: vec![0; graph.vertex_count()],
            raises: Vec::new(),
            ascent: 0,
            layers: Vec::new(),
            stated: None,
            work: 300 * graph.edges().len() as u64,
        };
        let costs = model.raise_edges(graph, floor);
        model.add_rows_of_terminals(graph, &costs);
        graph.non_terminals().for_each(|vertex| model.add_rows_of(vertex, graph, &costs));
        let notes = Notes::new(notes.are_wanted());
        let leftovers = model.leftovers(graph, &costs);
        let dual = plain_ascent(leftovers, graph, model.root, stop, &notes).expect("a part is connected");
        (model.ascent, model.work) = (dual.bound as i64, model.work + dual.work);
        if let Some(Move::Bound(dual)) = notes.take().pop() {
            model.layers.clone_from(&dual.layers);
        }
        model.spare = dual.reduced.into_iter().map(|reduced| reduced as i64).collect();
        for row in model.rows.iter().filter(|row| !row.choices.is_empty()) {
            row.crossing_arcs(graph).for_each(|arc| model.spare[arc] += row.penalty);
        }
        let is_price = |row: &mut Row| row.choices.is_empty() && !graph.is_terminal(row.members[0]);
        for row in model.rows.extract_if(.., is_price) {
            model.prices[row.members[0] as usize] += row.penalty;
        }
        let serving = graph.terminals().iter().flat_map(|&terminal| graph.neighbours(terminal));
        let serving = serving.filter(|next| !graph.is_terminal(next.vertex));
        let mut prices: Vec<i64> = serving.map(|next| model.prices[next.vertex as usize].abs()).collect();
        prices.sort_unstable();
        model.typical_price = prices.get(prices.len() / 2).map_or(1, |&median| median.max(1)) as f32;
        Self { first_cut: model.rows.len(), grain: Grain::of(model.typical_price), costs, ..model }
    }

    /// Its bound for the trees on these vertices.
    fn value(&self, graph: &Graph, chosen: &[bool]) -> i64 {
        let has = |vertex: &Vertex| chosen[*vertex as usize];
        let failed = self.rows.iter().filter(|row| has(&row.members[0]) && !row.choices.iter().any(has));
        let prices = graph.non_terminals().filter(has).map(|vertex| self.prices[vertex as usize]);
        self.ascent + prices.sum::<i64>() + failed.map(|row| row.penalty).sum::<i64>()
    }

    /// Returns the new cost of each edge.
    fn raise_edges(&mut self, graph: &Graph, floor: Cost) -> Vec<i64> {
        let mut costs: Vec<i64> = graph.edges().iter().map(|edge| self.scale.apply(edge.cost)).collect();
        for vertex in graph.non_terminals() {
            let around = || graph.neighbours(vertex).iter().filter(|next| graph.is_terminal(next.vertex));
            // The root is never served, so a floor above its edge would only lose.
            let from_root = around().find(|next| next.vertex == self.root).map_or(floor, |next| next.cost);
            let floor = self.scale.apply(floor.min(from_root));
            // A raised edge that the tree has no use for is lost for good, so large steps are left to cuts.
            if around().any(|next| 3 * costs[next.edge as usize] < 2 * floor) {
                continue;
            }
            for next in around() {
                let cost = &mut costs[next.edge as usize];
                if *cost < floor {
                    self.raises.push(([vertex, next.vertex], floor - *cost));
                    self.prices[vertex as usize] -= floor - std::mem::replace(cost, floor);
                }
            }
        }
        costs
    }

    fn add_rows_of_terminals(&mut self, graph: &Graph, costs: &[i64]) {
        let mut edges: Vec<_> =
            costs.iter().copied().zip(graph.edges().iter().map(|edge| edge.ends)).collect();
        edges.sort_unstable();
        let mut names = DisjointSets::new(graph.vertex_count());
        // A set is gone once it holds the root or is too large.
        let mut sets: Vec<Option<Set>> = (0..graph.vertex_count() as Vertex)
            .map(|vertex| (graph.is_terminal(vertex) && vertex != self.root).then(|| Set::of(vertex)))
            .collect();
        for (level, ends) in edges {
            let [a, b] = ends.map(|end| names.find(end) as usize);
            if ends.iter().all(|&end| graph.is_terminal(end)) && names.join(ends) {
                let mut pair = [sets[a].take(), sets[b].take()];
                pair.iter_mut().flatten().for_each(|set| set.rise(level, &mut self.rows));
                let [first, second] = pair;
                sets[a] = first.zip(second).and_then(|(first, second)| first.merge(second));
            }
            for (name, other) in [(a, ends[1]), (b, ends[0])] {
                if let Some(set) = sets[name].as_mut().filter(|_| !graph.is_terminal(other)) {
                    set.add_choice(other, level, &mut self.rows);
                }
            }
        }
        self.rows.extend(sets.into_iter().flatten().map(Set::into_hard_row));
    }

    fn add_rows_of(&mut self, vertex: Vertex, graph: &Graph, costs: &[i64]) {
        let around = graph.neighbours(vertex).iter();
        let mut ways_in: Vec<_> = around.map(|next| (costs[next.edge as usize], next.vertex)).collect();
        ways_in.sort_unstable();
        let mut set = Set::of(vertex);
        for (level, other) in ways_in {
            if graph.is_terminal(other) {
                return set.rise(level, &mut self.rows);
            }
            set.add_choice(other, level, &mut self.rows);
        }
        self.rows.push(set.into_hard_row());
    }

    /// What is left of each arc's cost if every row charges all that it may.
    fn leftovers(&self, graph: &Graph, costs: &[i64]) -> Vec<Cost> {
        let mut leftovers: Vec<Cost> = costs.iter().flat_map(|&cost| [cost as Cost; 2]).collect();
        for row in &self.rows {
            row.crossing_arcs(graph).for_each(|arc| leftovers[arc] -= row.penalty as Cost);
        }
        leftovers
    }
}

impl Row {
    /// The arcs into its members from the vertices that it does not name.
    fn crossing_arcs(&self, graph: &Graph) -> impl Iterator<Item = usize> {
        let is_outside =
            |vertex| !self.members.contains(&vertex) && self.choices.binary_search(&vertex).is_err();
        self.members.iter().flat_map(move |&head| {
            let from_outside = graph.neighbours(head).iter().filter(move |next| is_outside(next.vertex));
            from_outside.map(move |next| arc(next.edge, next.vertex, head))
        })
    }
}

impl Set {
    fn of(vertex: Vertex) -> Self {
        Self { members: vec![vertex], ..Self::default() }
    }

    fn rise(&mut self, level: i64, rows: &mut Vec<Row>) {
        if level > self.level {
            let penalty = level - std::mem::replace(&mut self.level, level);
            rows.push(self.row(penalty));
            self.listed = self.choices.len();
        }
    }

    /// A row for every level would take quadratic memory, so long ones are passed over until they have grown.
    fn add_choice(&mut self, vertex: Vertex, level: i64, rows: &mut Vec<Row>) {
        if self.choices.len() >= self.listed + self.listed / 2 {
            self.rise(level, rows);
        }
        self.choices.push(vertex);
    }

    fn merge(mut self, other: Self) -> Option<Self> {
        self.members.extend(other.members);
        self.choices.extend(other.choices);
        (self.members.len() <= COVER_MOST_MEMBERS).then_some(self)
    }

    fn row(&self, penalty: i64) -> Row {
        let mut choices = self.choices.clone();
        choices.sort_unstable();
        choices.dedup();
        Row { members: self.members.clone(), choices, arcs: Vec::new(), penalty }
    }

    fn into_hard_row(self) -> Row {
        self.row(HARD)
    }
}
