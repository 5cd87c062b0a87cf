//! Dynamic programming over a tree decomposition, as in Fafianie, Bodlaender and Nederlof 2015.
//!
//! Vertices are eliminated one by one. Each leaves a table on its neighbours, which is joined with others
//! when the first of those goes. The cost depends on the width alone, not on any gap, so it closes narrow
//! graphs whose many small gaps would multiply in a search. Equal steps are worked out only once.
//!
//! Of several optima it finds any one, so it may solve only a whole piece (design rule 3).

mod order;
mod partition;
mod represent;
mod table;

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use partition::{MOST_PLACES, Places, members, places};
use rustc_hash::FxHashMap;
use std::rc::Rc;
use table::{Input, Output, Table};

/// What is remembered takes at most this many bytes.
const MOST_BYTES: usize = 512 << 20;

/// A table that waits for the first vertex in its scope. Vertices are named by their place in the order.
struct Waiting {
    table: usize,
    scope: Vec<u32>,
    /// The vertex that left it, or `None` if it is an edge's.
    origin: Option<usize>,
}

/// The name of the table that an elimination leaves, and how its entries came about.
type Step = (usize, Rc<Output>);

#[derive(Default)]
struct Memory {
    tables: Vec<Rc<Table>>,
    names: FxHashMap<Rc<Table>, usize>,
    /// By the inputs and their places in the bag.
    steps: FxHashMap<Vec<(usize, Places)>, Step>,
    bytes: usize,
}

/// An optimal tree of a connected graph, or `None` if it is too wide for the effort.
pub fn solve(graph: &Graph, effort: &mut Effort) -> Option<Tree> {
    let order = order::eliminate(graph, effort)?;
    let mut memory = Memory::default();
    let mut waiting = edge_tables(graph, &order, &mut memory);
    let mut outputs = vec![None; order.len()];
    for turn in 0..order.len() - 1 {
        let mut bag: Vec<u32> = waiting[turn].iter().flat_map(|input| input.scope.iter().copied()).collect();
        bag.sort_unstable();
        bag.dedup();
        // A vertex with no neighbour left cannot reach the last terminal.
        let Some(&next) = bag.get(1) else { continue };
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
        outputs[turn] = Some(output);
        waiting[next as usize].push(Waiting { table, scope: bag[1..].to_vec(), origin: Some(turn) });
    }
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
        *self.names.entry(Rc::new(table)).or_insert_with_key(|table| {
            self.bytes += size_of_val(&table[..]);
            self.tables.push(table.clone());
            self.tables.len() - 1
        })
    }

    fn step(&mut self, key: Vec<(usize, Places)>, effort: &mut Effort) -> Option<Step> {
        (effort.spend(200 * key.len() as u64) && self.bytes < MOST_BYTES).then_some(())?;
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
        let step = (self.name(std::mem::take(&mut output.table)), Rc::new(output));
        self.steps.insert(key, step.clone());
        Some(step)
    }
}
