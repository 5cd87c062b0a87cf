//! Evaluates a dual solution exactly, and drops what its reduced costs rule out.
//!
//! Direct the tree away from the root. Its path to each sink climbs that sink's potential from the root's
//! value to the sink's, so charging every arc for all its climbs takes at least the sum of those heights from
//! the tree. What is left of an arc's cost is its reduced cost. Dual ascent, Lagrangian steps and the cut LP
//! all give bounds of this form.

#[cfg(test)]
mod tests;

use super::cases::{self, Lemma, Reduced};
use super::inequalities::{Proved, View};
use super::node::{Entries, Node};
use super::problem::{Problem, Scaled};
use super::streets::Streets;
use crate::format::{Dual, Inequality, Layer, Table};
use crate::rejection::{ensure, rejection};
use crate::stop::{Poll, go_on};
use crate::{Checked, Cost, MAX_COST, Vertex};
use std::borrow::Cow;
use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

const MAX_UNIT: u64 = 1 << 48;

/// The tree costs at least `bound` plus the reduced costs of its arcs.
pub(super) struct Prices {
    pub bound: Scaled,
    pub reduced: Vec<Scaled>,
    /// For each vertex, what the bound gains if the tree does without it.
    pub absence: Vec<Scaled>,
}

/// The same, before the tolls.
struct Account {
    bound: Scaled,
    reduced: Reduced,
}

/// What a dual and all its cases share.
struct Frame<'a, 's> {
    problem: &'a Problem,
    entries: &'a Entries,
    streets: Streets,
    proved: &'a mut Vec<Proved>,
    /// With all their changes, counted.
    lemmas: Vec<Lemma>,
    kept: usize,
    /// The node before any case, with its open entries and the numbers of its arcs.
    whole: &'a Node,
    open: OnceCell<Entries>,
    numbers: OnceCell<Vec<Option<u32>>>,
    /// All zeros, between layers.
    potential: Vec<u64>,
    stop: Poll<'s>,
}

/// Returns the node's bound, which is `Cost::MAX` if it holds no tree below the target.
/// The root and the table's sinks must be required.
pub(super) fn apply(
    problem: &Problem,
    node: &mut Node,
    dual: &Dual,
    is_leaf: &[bool],
    proved: &mut Vec<Proved>,
    (target, rules_out): (Cost, bool),
    stop: Poll,
) -> Checked<Cost> {
    ensure!((1..=MAX_COST).contains(&dual.scale), "the scale is out of range");
    node.direct_from(dual.root);
    node.close_arcs_out_of(is_leaf, dual.root);
    let entries = node.drop_dead_ends(problem);
    let unreachable =
        |vertex: Vertex| vertex != dual.root && !entries.of(vertex).any(|(arc, _)| node.is_open[arc]);
    if node.vertices().any(|vertex| node.is_required[vertex as usize] && unreachable(vertex)) {
        return Ok(Cost::MAX);
    }
    let has_sites = !dual.layers.is_empty() && is_leaf.contains(&true);
    let streets = if has_sites { Streets::new(&entries, is_leaf, dual.root) } else { Streets::default() };
    let prices = Prices::new(problem, node, &entries, streets, dual, proved, stop)?;
    go_on(stop)?;

    Ok(match problem.slack(prices.bound, dual.scale, target) {
        Some(slack) if !rules_out || eliminate(problem, node, &entries, dual.root, &prices, slack) => {
            problem.round_up(prices.bound, dual.scale)
        }
        _ => Cost::MAX,
    })
}

impl Prices {
    pub fn new(
        problem: &Problem,
        node: &Node,
        entries: &Entries,
        streets: Streets,
        dual: &Dual,
        proved: &mut Vec<Proved>,
        stop: Poll,
    ) -> Checked<Self> {
        let reduced = node.arcs().map(|(.., cost)| Scaled::from(cost) * Scaled::from(dual.scale)).collect();
        let vertex_count = node.vertices().len();
        let mut account = Account { bound: 0, reduced: Reduced::new(reduced) };
        let (open, numbers, potential) = (OnceCell::new(), OnceCell::new(), vec![0; vertex_count]);
        let frame = &mut Frame {
            problem,
            entries,
            streets,
            proved,
            lemmas: Vec::new(),
            kept: 0,
            whole: node,
            open,
            numbers,
            potential,
            stop,
        };
        account.charge(frame, &mut Cow::Borrowed(node), dual)?;
        let mut prices =
            Self { bound: account.bound, reduced: account.reduced.costs, absence: vec![0; vertex_count] };
        let mut tolls = vec![0; vertex_count];
        for &(vertex, toll) in &dual.tolls {
            ensure!((vertex as usize) < vertex_count, "a toll is on no vertex");
            tolls[vertex as usize] = Scaled::from(toll);
        }
        for vertex in node.vertices().filter(|&vertex| vertex != dual.root) {
            prices.charge_toll(node, entries, vertex, tolls[vertex as usize]);
        }
        Ok(prices)
    }

    /// Takes the toll from every way in, after lowering it until none of them is negative.
    fn charge_toll(&mut self, node: &Node, entries: &Entries, vertex: Vertex, toll: Scaled) {
        let open = || entries.of(vertex).map(|(arc, _)| arc).filter(|&arc| node.is_open[arc]);
        let Some(cheapest) = open().map(|arc| self.reduced[arc]).min() else { return };
        let is_required = node.is_required[vertex as usize];
        let toll = toll.min(cheapest).min(if is_required { Scaled::MAX } else { 0 });
        open().for_each(|arc| self.reduced[arc] -= toll);
        self.bound += toll;
        self.absence[vertex as usize] = -toll;
    }
}

impl Account {
    fn charge(&mut self, frame: &mut Frame, node: &mut Cow<Node>, dual: &Dual) -> Checked {
        let Frame { problem, entries, whole, stop, .. } = *frame;
        let vertex_count = node.vertices().len();
        for layer in &dual.layers {
            // Only an open arc has a reduced cost, and where sites have a reach half of the arcs into a layer are closed.
            let open = frame.open.get_or_init(|| entries.open_in(whole));
            go_on(stop)?;
            ensure!((layer.sink as usize) < vertex_count, "a layer's sink is no vertex");
            frame.streets.begin_layer(&layer.vertices);
            self.charge_layer(node, open, &frame.streets, dual.root, layer, &mut frame.potential)?;
        }
        self.charge_table(node, dual.root, &dual.table)?;
        let edges = if dual.rebate < 0 { node.edge_counts.end - 1 } else { node.edge_counts.start };
        self.bound += Scaled::from(dual.rebate) * Scaled::from(edges);
        if dual.rebate != 0 {
            (0..node.is_open.len()).for_each(|arc| self.reduced[arc] -= Scaled::from(dual.rebate));
        }
        for &(vertex, price) in &dual.balances {
            ensure!(
                problem.is_terminal.get(vertex as usize) == Some(&false),
                "vertex {vertex} may be a leaf"
            );
            for (arc, _) in entries.of(vertex) {
                self.reduced[arc] += Scaled::from(price);
                self.reduced[arc ^ 1] -= Scaled::from(price);
            }
        }
        for &([tail, head], price) in &dual.feeds {
            ensure!((tail as usize) < vertex_count && tail != dual.root, "nothing need enter vertex {tail}");
            if let Some((back, _)) = entries.of(tail).find(|&(_, from)| from == head) {
                self.reduced[back ^ 1] += Scaled::from(price);
                let others = entries.of(tail).filter(|&(arc, _)| arc != back);
                others.for_each(|(arc, _)| self.reduced[arc] -= Scaled::from(price));
            }
        }
        if !dual.inequalities.is_empty() || !dual.prices.is_empty() {
            let numbers = frame.numbers.get_or_init(|| whole.numbers(problem));
            self.charge_inequalities(
                &View { problem, node, entries, root: dual.root, numbers },
                dual,
                frame.proved,
            )?;
        }
        for inequality in &dual.inequalities {
            match inequality {
                Inequality::Cut { .. } | Inequality::Half { .. } => {}
                Inequality::Cases { vertex, sides } => {
                    self.charge_cases(frame, node, dual.root, *vertex, sides)?
                }
                Inequality::Lemma { vertex, sides } => {
                    // What holds in one side need not hold in those that would use it.
                    ensure!(self.reduced.depth() == 0, "a case has a lemma of its own");
                    let bound = self.bound;
                    self.reduced.begin_side();
                    self.charge_cases(frame, node, dual.root, *vertex, sides)?;
                    let gain = std::mem::replace(&mut self.bound, bound) - bound;
                    let lemma = self.reduced.end_lemma(gain)?;
                    frame.kept += lemma.changes.len();
                    ensure!(
                        frame.kept <= cases::LEMMA_COPIES * 2 * problem.edges.len(),
                        "the lemmas are too large"
                    );
                    frame.lemmas.push(lemma);
                }
                Inequality::Use(number) => {
                    go_on(stop)?;
                    let lemma =
                        frame.lemmas.get(*number as usize).ok_or_else(|| rejection!("no such lemma"))?;
                    self.reduced.apply(lemma);
                    self.bound += lemma.gain;
                }
            }
        }
        Ok(())
    }

    fn charge_cases(
        &mut self,
        frame: &mut Frame,
        node: &mut Cow<Node>,
        root: Vertex,
        vertex: Vertex,
        sides: &[Dual; 2],
    ) -> Checked {
        ensure!(sides.iter().all(|side| side.root == root), "a case has another root");
        ensure!(node.vertices().contains(&vertex), "cases are about no vertex");
        ensure!(sides.iter().all(|side| side.table == Table::default()), "a case has a table");
        ensure!(sides.iter().all(|side| side.rebate == 0), "a case has a rebate");
        ensure!(self.reduced.depth() < cases::MOST_DEPTH, "cases lie too deep");
        let (bound, known, was_required) =
            (self.bound, frame.proved.len(), node.is_required[vertex as usize]);
        let (mut least_bound, mut changes) = (Scaled::MAX, Vec::new());
        for (dual, is_inside) in sides.iter().zip([false, true]) {
            go_on(frame.stop)?;
            let closed = node.to_mut().assume(frame.problem, frame.entries, vertex, is_inside);
            self.reduced.begin_side();
            let charged = self.charge(frame, node, dual);
            // What one side has proved need not hold on the other.
            frame.proved.truncate(known);
            charged?;
            self.charge_stated_tolls(node, frame.entries, dual)?;
            least_bound = least_bound.min(std::mem::replace(&mut self.bound, bound));
            changes.extend(self.reduced.end_side(&closed));
            let node = node.to_mut();
            node.is_required[vertex as usize] = was_required;
            closed.into_iter().for_each(|arc| node.is_open[arc] = true);
        }
        self.bound = least_bound;
        self.reduced.keep_least(changes);
        Ok(())
    }

    /// A case's tolls are not lowered, since it says nothing of the other places.
    fn charge_stated_tolls(&mut self, node: &Node, entries: &Entries, dual: &Dual) -> Checked {
        for &(vertex, toll) in &dual.tolls {
            ensure!(node.vertices().contains(&vertex), "a toll is on no vertex");
            let is_entered = node.is_required[vertex as usize] && vertex != dual.root;
            ensure!(toll <= 0 || is_entered, "nothing need enter vertex {vertex}");
            entries.of(vertex).for_each(|(arc, _)| self.reduced[arc] -= Scaled::from(toll));
            self.bound += Scaled::from(toll);
        }
        Ok(())
    }

    /// `potential` is all zeros, before and after.
    fn charge_layer(
        &mut self,
        node: &Node,
        entries: &Entries,
        streets: &Streets,
        root: Vertex,
        layer: &Layer,
        potential: &mut [u64],
    ) -> Checked {
        let values =
            layer.levels.iter().flat_map(|&(value, count)| std::iter::repeat_n(value, count as usize));
        for (&vertex, value) in layer.vertices.iter().zip(values) {
            ensure!(potential.get(vertex as usize) == Some(&0), "vertex {vertex} is repeated or unknown");
            potential[vertex as usize] = value;
        }
        let height = Scaled::from(potential[layer.sink as usize]) - Scaled::from(potential[root as usize]);
        if node.is_required[layer.sink as usize] {
            self.bound += height;
        } else {
            // The climb is certain only if the tree enters the sink.
            entries.of(layer.sink).for_each(|(arc, _)| self.reduced[arc] += height);
        }
        for &head in &layer.vertices {
            let &high = potential.get(head as usize).ok_or_else(|| rejection!("no such vertex"))?;
            for (arc, tail) in entries.of(head) {
                if high > potential[tail as usize] {
                    let low = potential[streets.behind(tail, head) as usize];
                    self.reduced[arc] -= Scaled::from(high.saturating_sub(low));
                }
            }
        }
        layer.vertices.iter().for_each(|&vertex| potential[vertex as usize] = 0);
        Ok(())
    }

    fn charge_table(&mut self, node: &Node, root: Vertex, table: &Table) -> Checked {
        let width = table.sinks.len();
        ensure!(table.potentials.len() == width * table.vertices.len(), "the table has the wrong size");
        ensure!(table.unit <= MAX_UNIT, "the table's unit is too large");
        if width == 0 {
            return Ok(());
        }
        let unit = Scaled::from(table.unit);
        let zeros = vec![0; width];
        let mut rows = vec![&zeros[..]; node.vertices().len()];
        for (&vertex, row) in table.vertices.iter().zip(table.potentials.chunks_exact(width)) {
            ensure!((vertex as usize) < rows.len(), "the table has a row for no vertex");
            rows[vertex as usize] = row;
        }
        for (column, &sink) in table.sinks.iter().enumerate() {
            let at = |vertex: Vertex| Scaled::from(rows[vertex as usize][column]);
            self.bound += unit * (at(sink) - at(root));
        }
        for (arc, (tail, head, _)) in node.arcs().enumerate().filter(|&(arc, _)| node.is_open[arc]) {
            // Two rows that are not listed cost the certificate nothing, so they must cost no time.
            if std::ptr::eq(rows[head as usize], rows[tail as usize]) {
                continue;
            }
            let pairs = rows[head as usize].iter().zip(rows[tail as usize]);
            let climbs: u64 = pairs.map(|(&high, &low)| u64::from(high.saturating_sub(low))).sum();
            self.reduced[arc] -= unit * Scaled::from(climbs);
        }
        Ok(())
    }

    fn charge_inequalities(&mut self, view: &View, dual: &Dual, proved: &mut Vec<Proved>) -> Checked {
        for inequality in &dual.inequalities {
            proved.extend(view.prove(inequality, proved)?);
        }
        for &(back, price) in &dual.prices {
            let (inequality, times) =
                (view.earlier(proved, back)?, |n| Scaled::from(price) * Scaled::from(n));
            self.bound += times(inequality.least);
            inequality.terms(view).for_each(|(arc, coefficient)| self.reduced[arc] -= times(coefficient));
        }
        Ok(())
    }
}

/// Each arc of the tree lies on a path from the root to a terminal, whose reduced cost is at most `slack`.
/// Returns false if no such path reaches some required vertex.
fn eliminate(
    problem: &Problem,
    node: &mut Node,
    entries: &Entries,
    root: Vertex,
    prices: &Prices,
    slack: Scaled,
) -> bool {
    let rough = |sources, flip| any_lengths(node, entries, prices, sources, flip, slack);
    let [from_root, to_leaf] = rough(vec![root], 1)
        .and_then(|from_root| Some([from_root, rough(leaves(problem, node, root).collect(), 0)?]))
        .unwrap_or_else(|| both_distances(problem, node, entries, root, prices, slack + 1));
    for head in node.vertices() {
        for (arc, tail) in entries.of(head) {
            node.is_open[arc] &=
                from_root[tail as usize] + prices.reduced[arc] + to_leaf[head as usize] <= slack;
        }
        node.is_required[head as usize] |= prices.absence[head as usize] > slack;
    }
    node.vertices().all(|vertex| !node.is_required[vertex as usize] || from_root[vertex as usize] <= slack)
}

/// From the root, and to any other terminal.
pub(super) fn both_distances(
    problem: &Problem,
    node: &Node,
    entries: &Entries,
    root: Vertex,
    prices: &Prices,
    cap: Scaled,
) -> [Vec<Scaled>; 2] {
    let leaves = leaves(problem, node, root);
    [distances(node, entries, prices, root..=root, 1, cap), distances(node, entries, prices, leaves, 0, cap)]
}

fn leaves(problem: &Problem, node: &Node, root: Vertex) -> impl Iterator<Item = Vertex> {
    node.vertices().filter(move |&vertex| problem.is_terminal[vertex as usize] && vertex != root)
}

/// The lengths of any paths, if none that it meets takes over a third of the `slack`. Then they rule out just what the
/// [`distances`] would: all that is out of reach. That is so for the empty dual with which a map of sites begins.
fn any_lengths(
    node: &Node,
    entries: &Entries,
    prices: &Prices,
    mut queue: Vec<Vertex>,
    flip: usize,
    slack: Scaled,
) -> Option<Vec<Scaled>> {
    let (mut lengths, mut visited, most) = (vec![slack + 1; node.vertices().len()], 0, slack / 3);
    queue.iter().for_each(|&source| lengths[source as usize] = 0);
    while let Some(&vertex) = queue.get(visited) {
        for (arc, next) in entries.of(vertex).filter(|&(arc, _)| node.is_open[arc ^ flip]) {
            let through =
                Some(lengths[vertex as usize] + prices.reduced[arc ^ flip]).filter(|&it| it <= most)?;
            if lengths[next as usize] > slack {
                lengths[next as usize] = through;
                queue.push(next);
            }
        }
        visited += 1;
    }
    Some(lengths)
}

/// Dijkstra's algorithm against the open arcs, or along them if `flip` is 1. No distance exceeds `cap`.
fn distances(
    node: &Node,
    entries: &Entries,
    prices: &Prices,
    sources: impl Iterator<Item = Vertex>,
    flip: usize,
    cap: Scaled,
) -> Vec<Scaled> {
    let mut distance = vec![cap; node.vertices().len()];
    // Most reduced costs that matter are zero, and those arcs need no heap.
    let mut level: Vec<Vertex> = sources.collect();
    level.iter().for_each(|&source| distance[source as usize] = 0);
    let mut queue = BinaryHeap::new();
    loop {
        while let Some(vertex) = level.pop() {
            let reached = distance[vertex as usize];
            for (arc, next) in entries.of(vertex).filter(|&(arc, _)| node.is_open[arc ^ flip]) {
                let through = reached + prices.reduced[arc ^ flip];
                if through < distance[next as usize] {
                    distance[next as usize] = through;
                    if through == reached { level.push(next) } else { queue.push(Reverse((through, next))) }
                }
            }
        }
        let Some(Reverse((reached, vertex))) = queue.pop() else { return distance };
        level.extend((reached == distance[vertex as usize]).then_some(vertex));
    }
}

#[test]
fn any_lengths_are_no_shorter_than_the_distances_and_reach_the_same_vertices() {
    use rand::{Rng, SeedableRng};
    let (random, mut found) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(0), 0);
    for _ in 0..2000 {
        let ends = (0..20).map(|_| random.random_range(1..12)).collect::<Vec<Vertex>>();
        let ends =
            std::collections::BTreeSet::from_iter(ends.iter().map(|&to| [random.random_range(0..to), to]));
        let problem = Problem::new(12, ends.into_iter().map(|ends| (ends, 1)), 0..12);
        let mut node = Node::new(&problem);
        node.restrict(&super::known::Known::new(&problem.is_terminal));
        let entries = node.drop_dead_ends(&problem);
        node.is_open.iter_mut().for_each(|is_open| *is_open &= random.random_bool(0.7));
        let reduced = node.arcs().map(|_| random.random_range(0..9)).collect();
        let (prices, slack) = (Prices { bound: 0, reduced, absence: vec![] }, random.random_range(0..150));
        let flip = random.random_range(0..2);
        let Some(any) = any_lengths(&node, &entries, &prices, vec![0], flip, slack) else { continue };
        for (any, least) in any.into_iter().zip(distances(&node, &entries, &prices, 0..1, flip, slack + 1)) {
            assert!(if any > slack { least > slack } else { least <= any && 3 * any <= slack });
        }
        found += 1;
    }
    assert!((500..1800).contains(&found), "{found}");
}
