//! Dynamic programming over a tree decomposition, as in Fafianie, Bodlaender and Nederlof 2015.
//!
//! Vertices are eliminated one by one. Each leaves a table on its neighbours, which is joined with others
//! when the first of those goes. The cost depends on the width alone, not on any gap, so it closes narrow
//! graphs whose many small gaps would multiply in a search. Equal steps are worked out only once.
//!
//! Of several optima it finds any one, so it may solve only a whole piece (rule 3).

mod border;
mod order;
mod table;
mod weight;

use crate::effort::Effort;
use crate::evidence::argument;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::method::{Gap, Method, Turn};
use crate::part::Part;
use crate::partition::{MOST_PLACES, Places, members, places};
use crate::tuning::{METHOD_MOST_BYTES, UNPAID_RATIO};
use rustc_hash::FxHashMap;
use search::Context;
use std::sync::Arc;
use table::{Input, Output, Table};

/// A table that waits for the first vertex in its scope. Vertices are named by their place in the order.
struct Waiting {
    table: usize,
    scope: Vec<u32>,
    /// The vertex that left it, or `None` if it is an edge's.
    origin: Option<usize>,
}

/// The name of the table that an elimination leaves, and how its entries came about.
type Step = (usize, Arc<Output>);

#[derive(Default)]
struct Memory {
    tables: Vec<Arc<Table>>,
    names: FxHashMap<Arc<Table>, usize>,
    /// By the inputs and their places in the bag.
    steps: FxHashMap<Vec<(usize, Places)>, Step>,
    bytes: usize,
}

/// It can pause after any elimination. One that outlasts its allowance is tried again with four times as much.
pub struct Treewidth {
    part: Arc<Part>,
    state: Option<Eliminations>,
    allowance: u64,
    work: u64,
    /// The part of that which went into the order.
    ordering: u64,
}

struct Eliminations {
    order: Vec<Vertex>,
    /// For each number of eliminations, the sum of their weights.
    weights: Vec<f64>,
    memory: Memory,
    waiting: Vec<Vec<Waiting>>,
    /// One for each elimination that is done.
    outputs: Vec<Option<Arc<Output>>>,
}

impl Treewidth {
    pub fn new(part: Arc<Part>) -> Self {
        Self { part, state: None, allowance: 0, work: 0, ordering: 0 }
    }
}

impl Method for Treewidth {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        let (graph, stop) = (self.part.graph(), || context.interrupted());
        let until = self.work.saturating_add(budget);
        if self.state.is_none() {
            let effort = &mut Effort::new(u64::MAX, &stop);
            self.state = Eliminations::new(graph, effort);
            (self.work, self.ordering) = (self.work + effort.spent(), self.work + effort.spent());
        }
        let Some(state) = &mut self.state else { return Turn::GaveUp };
        self.allowance = self.allowance.max(budget);
        while state.outputs.len() + 1 < state.order.len() {
            let effort = &mut Effort::new(self.allowance, &stop);
            let is_done = state.eliminate_next(effort).is_some();
            self.work += effort.spent();
            if !is_done && effort.remains() {
                return Turn::GaveUp;
            } else if !is_done {
                self.allowance = self.allowance.saturating_mul(4);
            }
            if !is_done || self.work >= until {
                return Turn::Paused;
            }
        }
        let Some(optimum) = state.tree(graph) else { return Turn::GaveUp };
        self.part.offer(&optimum.vertices(graph), context);
        let method = || proof::format::Method::Tables { regions: Vec::new(), order: state.order.clone() };
        Turn::Proved(argument::program(context.cutoff(), self.part.settings().assurance, method))
    }

    fn work(&self) -> u64 {
        self.work
    }

    fn forecast(&self, _: Gap) -> f64 {
        let Some(Eliminations { weights, outputs, .. }) = &self.state else { return f64::INFINITY };
        let (done, all) = (weights[outputs.len() + 1], weights[weights.len() - 1]);
        let left = (self.work - self.ordering) as f64 * (all - done) / done;
        // Equal eliminations are free, so the weights may say far too much.
        left.min((UNPAID_RATIO * self.work) as f64).max(self.allowance as f64)
    }
}

impl Eliminations {
    /// `None` if the graph is too wide.
    fn new(graph: &Graph, effort: &mut Effort) -> Option<Self> {
        let (order, weights) = order::lightest(graph, effort)?;
        tracing::trace!(weight = weights.last(), "order");
        let mut memory = Memory::default();
        let waiting = edge_tables(graph, &order, &mut memory);
        effort.spend(200 * graph.edges().len() as u64);
        Some(Self { order, weights, memory, waiting, outputs: Vec::new() })
    }

    /// `None` if the effort or the memory runs out.
    fn eliminate_next(&mut self, effort: &mut Effort) -> Option<()> {
        let (turn, Self { memory, waiting, .. }) = (self.outputs.len(), &mut *self);
        let mut bag: Vec<u32> = waiting[turn].iter().flat_map(|input| input.scope.iter().copied()).collect();
        bag.sort_unstable();
        bag.dedup();
        // A vertex with no neighbour left cannot reach the last terminal.
        let Some(&next) = bag.get(1) else {
            self.outputs.push(None);
            return Some(());
        };
        debug_assert!(bag.len() <= MOST_PLACES);
        let key = |input: &Waiting| {
            (
                input.table,
                places(input.scope.iter().map(|member| bag.partition_point(|other| other < member) as u8)),
            )
        };
        waiting[turn]
            .sort_by_cached_key(|input| (std::cmp::Reverse(memory.tables[input.table].len()), key(input)));
        let (table, output) = memory.step(waiting[turn].iter().map(key).collect(), effort)?;
        waiting[next as usize].push(Waiting { table, scope: bag[1..].to_vec(), origin: Some(turn) });
        self.outputs.push(Some(output));
        Some(())
    }

    /// An optimal tree, once all but the last vertex are eliminated.
    fn tree(&self, graph: &Graph) -> Option<Tree> {
        let Self { order, waiting, outputs, .. } = self;
        let mut chosen = vec![false; order.len()];
        chosen[*order.last()? as usize] = true;
        // The last vertex is a terminal, so a table on it alone has one entry.
        let mut stack: Vec<_> = waiting.last()?.iter().filter_map(|input| Some((input.origin?, 0))).collect();
        while let Some((turn, entry)) = stack.pop() {
            let (output, inputs) = (outputs[turn].as_ref()?, &waiting[turn]);
            chosen[order[turn] as usize] = output.uses_vertex[entry];
            let sources = inputs.iter().zip(&output.sources[entry * inputs.len()..]);
            stack.extend(sources.filter_map(|(input, &entry)| Some((input.origin?, entry as usize))));
        }
        Tree::spanning(graph, &chosen)
    }
}

fn edge_tables(graph: &Graph, order: &[Vertex], memory: &mut Memory) -> Vec<Vec<Waiting>> {
    let mut turns = vec![0; order.len()];
    (0..).zip(order).for_each(|(turn, &vertex)| turns[vertex as usize] = turn);
    let mut waiting: Vec<_> = order.iter().map(|_| vec![]).collect();
    for edge in graph.edges() {
        let mut scope = edge.ends.map(|end| turns[end as usize]);
        scope.sort_unstable();
        let is_terminal = scope.map(|turn: u32| graph.is_terminal(order[turn as usize]));
        let table = memory.name(table::edge_table(edge.cost, is_terminal));
        waiting[scope[0] as usize].push(Waiting { table, scope: scope.to_vec(), origin: None });
    }
    waiting
}

impl Memory {
    fn name(&mut self, table: Table) -> usize {
        *self.names.entry(Arc::new(table)).or_insert_with_key(|table| {
            self.bytes += size_of_val(&table[..]);
            self.tables.push(table.clone());
            self.tables.len() - 1
        })
    }

    fn step(&mut self, key: Vec<(usize, Places)>, effort: &mut Effort) -> Option<Step> {
        (effort.spend(500 * key.len() as u64) && 2 * self.bytes < METHOD_MOST_BYTES).then_some(())?;
        if let Some(known) = self.steps.get(&key) {
            return Some(known.clone());
        }
        let input = |&(table, scope): &(usize, Places)| {
            let places: Vec<u8> = members(scope).collect();
            let entries = self.tables[table].iter();
            Input {
                table: entries
                    .map(|&(partition, cost)| (partition.moved(|place| places[usize::from(place)]), cost))
                    .collect(),
                scope,
            }
        };
        let mut output = table::eliminate(&key.iter().map(input).collect::<Vec<_>>(), effort)?;
        self.bytes += size_of_val(&output.sources[..]);
        let step = (self.name(std::mem::take(&mut output.table)), Arc::new(output));
        self.steps.insert(key, step.clone());
        Some(step)
    }
}
