//! The same recurrence, for only the subtrees that an optimal tree below the target can have.
//!
//! Direct that tree away from the root. A *subtree* is a vertex with all that hangs from some of its children, and a
//! *label* is the cost of some tree on a set of sinks and a vertex. Each subtree has a label that costs no more,
//! since one is dropped only if the *rest* of the tree could not be paid for, or if its set has a lower [`Ceiling`].
//!
//! A union is larger than its parts, so the sets of one size do not depend on each other, and threads share them.

use super::bits::ones;
use super::nearest::Nearest;
use super::parallel::{Account, Tally, lock, share};
use super::rest::{Rest, Sinks};
use crate::graph::Graph;
use crate::meter::Meter;
use crate::rejection::ensure;
use crate::{Checked, Cost, MAX_COST, Vertex};
use rustc_hash::FxHashMap;
use std::collections::BinaryHeap;
use std::sync::Mutex;

type Label = (Cost, Vertex);

/// Seeking a separator takes a pass over the graph, so it is done for sets that label one in so many vertices.
const SEPARATOR_SHARE: usize = 20;
/// The waiting sets of a size are spread over so many more locks for each further thread.
const SHELVES_PER_THREAD: usize = 30;

/// At this cost a set can be joined to anything connected that holds the root and the anchors, none of which is in
/// the set. The rest of the tree is such a thing, so no dearer subtree on the set is optimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ceiling {
    cost: Cost,
    anchors: Sinks,
}

const NO_CEILING: Ceiling = Ceiling { cost: MAX_COST, anchors: 0 };

pub(super) struct Set {
    sinks: Sinks,
    /// Cheapest first, once they have been spread.
    labels: Vec<Label>,
    ceiling: Ceiling,
}

struct Program<'a> {
    graph: &'a Graph,
    root: Vertex,
    /// For each vertex, its bit if it is a sink.
    bits: Vec<Sinks>,
    all: Sinks,
    target: Cost,
    /// The sets that are done, and for each 64 of them, which hold each sink and which have a label at each vertex.
    done: Vec<Set>,
    holders: Vec<[u64; 64]>,
    visitors: Vec<Vec<(u32, u64)>>,
    /// Unions, by their size and their shelf.
    waiting: Vec<Vec<Mutex<FxHashMap<Sinks, Set>>>>,
}

/// What each thread has of its own.
struct Worker<'a, 'm> {
    rest: Rest<'a>,
    /// For the set at hand, the cost of the best tree so far at each vertex.
    costs: Vec<Cost>,
    /// These only keep their memory from one set to the next.
    touched: Vec<Vertex>,
    labels: Vec<Label>,
    tally: Tally<'a, 'm>,
}

/// The optimum, or `target` if that is less.
pub(super) fn bound(
    graph: &Graph,
    root: Vertex,
    depths: &[Cost],
    target: Cost,
    threads: usize,
    meter: &mut Meter,
) -> Checked<Cost> {
    let sinks: Vec<Vertex> = graph.terminals().filter(|&terminal| terminal != root).collect();
    ensure!(graph.is_terminal(root) && (1..=64).contains(&sinks.len()), "the root or the sinks do not fit");
    let rest = Rest::new(graph, root, &sinks, depths, meter)?;
    let account = Account::new(*meter);
    let worker = |rest| Worker {
        rest,
        costs: vec![MAX_COST; graph.vertex_count()],
        touched: Vec::new(),
        labels: Vec::new(),
        tally: account.tally(),
    };
    let mut workers: Vec<_> = std::iter::repeat_n(rest, threads).map(worker).collect();
    let shelves = || (0..=SHELVES_PER_THREAD * (threads - 1)).map(|_| Mutex::default()).collect();
    let mut program = Program {
        graph,
        root,
        bits: vec![0; graph.vertex_count()],
        all: Sinks::MAX >> (64 - sinks.len()),
        target,
        done: Vec::new(),
        holders: Vec::new(),
        visitors: vec![Vec::new(); graph.vertex_count()],
        waiting: (0..=sinks.len()).map(|_| shelves()).collect(),
    };
    for (bit, &sink) in sinks.iter().enumerate() {
        program.bits[sink as usize] = 1 << bit;
        program.seed(1 << bit, NO_CEILING, &[(0, sink)], &mut workers[0].tally);
    }
    for size in 1..=sinks.len() {
        let shelves = std::mem::take(&mut program.waiting[size]);
        let mut sets: Vec<Set> =
            shelves.into_iter().flat_map(|shelf| std::mem::take(&mut *lock(&shelf)).into_values()).collect();
        share(&mut workers, sets.iter_mut(), |worker, set| program.spread(set, worker))?;
        let first = program.done.len();
        sets.into_iter().filter(|set| !set.labels.is_empty()).for_each(|set| program.enter(set));
        share(&mut workers, first..program.done.len(), |worker, index| program.unite(index, worker))?;
    }
    workers.iter_mut().try_for_each(|worker| worker.tally.settle())?;
    *meter = account.meter();
    let whole = program.done.iter().filter(|set| set.sinks == program.all).flat_map(|set| &set.labels);
    Ok(whole.filter(|label| label.1 == root).map(|label| label.0).fold(target, Cost::min))
}

impl Program<'_> {
    fn seed(&self, sinks: Sinks, ceiling: Ceiling, labels: &[Label], tally: &mut Tally) {
        let shelves = &self.waiting[sinks.count_ones() as usize];
        let mut shelf = lock(&shelves[(sinks % shelves.len() as u64) as usize]);
        let set = shelf.entry(sinks).or_insert_with(|| {
            tally.hold(2 * size_of::<Set>());
            Set { sinks, labels: Vec::new(), ceiling }
        });
        set.ceiling = set.ceiling.min(ceiling);
        let before = set.labels.len();
        set.labels.extend(labels.iter().filter(|label| label.0 <= set.ceiling.cost));
        tally.hold(size_of_val(&set.labels[before..]));
    }

    /// Extends the set's labels along edges, cheapest first.
    fn spread(&self, set: &mut Set, Worker { rest, costs, touched, labels, tally }: &mut Worker) -> Checked {
        let costs = &mut costs[..];
        rest.leave_out(set.sinks);
        tally.release(size_of_val(&set.labels[..]));
        let mut work = 200 + 10 * set.labels.len();
        labels.clear();
        for (cost, vertex) in std::mem::take(&mut set.labels) {
            touched.extend((costs[vertex as usize] == MAX_COST).then_some(vertex));
            costs[vertex as usize] = costs[vertex as usize].min(cost);
        }
        let mut queue = Nearest::of(touched.iter().map(|&at| (costs[at as usize], at)));
        while let Some((cost, vertex)) = queue.pop().filter(|next| next.0 <= set.ceiling.cost) {
            if cost > costs[vertex as usize] {
                continue;
            }
            labels.push((cost, vertex));
            let anchors = self.bits[vertex as usize] & !set.sinks;
            if anchors != 0 || vertex == self.root {
                set.ceiling = set.ceiling.min(Ceiling { cost, anchors });
            }
            // The root has no parent.
            for &(next, length) in self.graph.links(vertex).iter().take_while(|_| vertex != self.root) {
                let (known, through) = (&mut costs[next as usize], cost + length);
                work += 30;
                if through < *known {
                    touched.extend((*known == MAX_COST).then_some(next));
                    *known = through;
                    if through <= set.ceiling.cost && through + rest.through(next) < self.target {
                        queue.push(through, next);
                    }
                }
            }
        }
        if SEPARATOR_SHARE * labels.len() > costs.len() {
            set.ceiling = set.ceiling.min(self.separator(set.sinks, costs, &mut work));
        }
        touched.drain(..).for_each(|vertex| costs[vertex as usize] = MAX_COST);
        set.labels = labels[..labels.partition_point(|label| label.0 <= set.ceiling.cost)].to_vec();
        tally.hold(2 * size_of_val(&set.labels[..]));
        tally.spend(work)
    }

    /// Floods from the root through the dearest vertices first. Every way to the last sink that this reaches has a
    /// vertex as cheap as the cheapest that the flood had to pass.
    fn separator(&self, sinks: Sinks, costs: &[Cost], work: &mut usize) -> Ceiling {
        let (mut dry, mut ceiling) = (self.all & !sinks, NO_CEILING);
        let mut is_met = vec![false; costs.len()];
        let mut shore = BinaryHeap::from([(costs[self.root as usize], self.root)]);
        let mut flood = Vec::new();
        while let Some((cost, start)) = shore.pop().filter(|_| dry != 0) {
            ceiling = Ceiling { cost, anchors: 1 << dry.trailing_zeros() };
            flood.push(start);
            while let Some(vertex) = flood.pop().filter(|_| dry != 0) {
                dry &= !self.bits[vertex as usize];
                for &(next, _) in self.graph.links(vertex) {
                    *work += 5;
                    if !std::mem::replace(&mut is_met[next as usize], true) {
                        let there = costs[next as usize];
                        if there >= cost { flood.push(next) } else { shore.push((there, next)) }
                    }
                }
            }
        }
        ceiling
    }

    fn enter(&mut self, set: Set) {
        let (block, bit) = (self.done.len() / 64, 1 << (self.done.len() % 64));
        self.holders.resize(block + 1, [0; 64]);
        for &(_, vertex) in &set.labels {
            let visitors = &mut self.visitors[vertex as usize];
            match visitors.last_mut().filter(|last| last.0 as usize == block) {
                Some(last) => last.1 |= bit,
                None => visitors.push((block as u32, bit)),
            }
        }
        ones(set.sinks).for_each(|sink| self.holders[block][sink] |= bit);
        self.done.push(set);
    }

    /// Seeds the set's union with each disjoint one that was entered before it, wherever both have a label.
    fn unite(&self, index: usize, Worker { rest, costs, labels, tally, .. }: &mut Worker) -> Checked {
        let (set, last, costs) = (&self.done[index], index / 64, &mut costs[..]);
        let mut met = vec![0; last + 1];
        for &(cost, vertex) in &set.labels {
            costs[vertex as usize] = cost;
            let mut work = 10;
            for &(block, sets) in &self.visitors[vertex as usize] {
                let Some(met) = met.get_mut(block as usize) else { break };
                *met |= sets;
                work += 1;
            }
            tally.spend(work)?;
        }
        met[last] &= (1 << (index % 64)) - 1;
        tally.spend(met.len() * (1 + set.sinks.count_ones() as usize))?;
        for (block, met) in met.into_iter().enumerate().filter(|&(_, met)| met != 0) {
            for index in ones(ones(set.sinks).fold(met, |left, sink| left & !self.holders[block][sink])) {
                let other = &self.done[64 * block + index];
                let (sinks, ceiling) = (set.sinks | other.sinks, set.joint_ceiling(other));
                let limit = self.target.min(ceiling.cost + 1);
                let cheap = other.labels.partition_point(|label| label.0 + set.labels[0].0 < limit);
                labels.clear();
                for &(cost, at) in &other.labels[..cheap] {
                    if cost + costs[at as usize] < limit {
                        labels.push((cost + costs[at as usize], at));
                    }
                }
                tally.spend(100 + 2 * cheap + 30 * labels.len())?;
                if !labels.is_empty() {
                    rest.leave_out(sinks);
                    labels.retain(|&(cost, vertex)| cost + rest.through(vertex) < self.target);
                }
                if !labels.is_empty() {
                    self.seed(sinks, ceiling, labels, tally);
                }
            }
        }
        set.labels.iter().for_each(|label| costs[label.1 as usize] = MAX_COST);
        Ok(())
    }
}

impl Set {
    /// One of the two may be anchored in the other, as long as that is joined first.
    fn joint_ceiling(&self, other: &Self) -> Ceiling {
        let (own, others) = (self.ceiling, other.ceiling);
        let anchors = (own.anchors | others.anchors) & !(self.sinks | other.sinks);
        let is_circular = own.anchors & other.sinks != 0 && others.anchors & self.sinks != 0;
        if is_circular {
            NO_CEILING
        } else {
            NO_CEILING.min(Ceiling { cost: own.cost + others.cost, anchors })
        }
    }
}
