//! The cheapest forest for each partition of a bag, and the step that eliminates a bag's first vertex.

use crate::effort::Effort;
use crate::graph::capped_sum;
use crate::partition::{Basis, Partition, Places, members};
use crate::tuning::TREEWIDTH_MOST_STATES;
use rustc_hash::FxHashMap;
use search::Cost;

pub type Table = Vec<(Partition, Cost)>;

#[derive(Clone, Copy)]
struct State {
    partition: Partition,
    cost: Cost,
    /// Its entries in the stage before, and in the table that was joined to that.
    from: [u32; 2],
}

/// A table with the places that it speaks of.
pub struct Input {
    pub table: Table,
    pub scope: Places,
}

pub struct Output {
    /// Sorted, with the least cost taken off every entry, so that equal subproblems give equal tables.
    pub table: Table,
    /// For each entry, the entry of each input that it was made from.
    pub sources: Vec<u32>,
    /// For each entry, whether it uses the eliminated vertex.
    pub uses_vertex: Vec<bool>,
}

pub fn edge_table(cost: Cost, is_terminal: [bool; 2]) -> Table {
    let required = crate::partition::places((0..2).filter(|&end| is_terminal[usize::from(end)]));
    let unused = [0x00, 0x01, 0x10, 0x11].into_iter().filter(|used| used & required == required);
    let taken = (Partition::default().with(0x11).joined(0, 1), cost);
    unused.map(|used| (Partition::default().with(used), 0)).chain([taken]).collect()
}

/// Joins the inputs and forgets place 0. `None` if the effort or the memory runs out.
pub fn eliminate(inputs: &[Input], effort: &mut Effort) -> Option<Output> {
    let mut stages = vec![vec![State { partition: Partition::default(), cost: 0, from: [0; 2] }]];
    let mut scope = 0;
    for input in inputs {
        let joined = join(stages.last()?, scope & input.scope, &input.table, effort)?;
        stages.push(represent(joined, effort)?);
        scope |= input.scope;
    }
    let last = stages.last()?;
    let forget = |(index, state): (u32, &State)| {
        Some(State { partition: state.partition.without_first()?, cost: state.cost, from: [index, 0] })
    };
    let mut states: Vec<State> = (0..).zip(last).filter_map(forget).collect();
    states.sort_unstable_by_key(|state| (state.partition, state.cost));
    states.dedup_by_key(|state| state.partition);
    let states = represent(states, effort)?;
    let least = states.iter().map(|state| state.cost).min()?;
    let mut sources = vec![0; states.len() * inputs.len()];
    for (state, sources) in states.iter().zip(sources.chunks_mut(inputs.len())) {
        let mut index = state.from[0];
        for (source, stage) in sources.iter_mut().zip(&stages[1..]).rev() {
            [index, *source] = stage[index as usize].from;
        }
    }
    Some(Output {
        table: states.iter().map(|state| (state.partition, state.cost - least)).collect(),
        uses_vertex: states
            .iter()
            .map(|state| last[state.from[0] as usize].partition.used() & 1 == 1)
            .collect(),
        sources,
    })
}

/// Two forests fit together if they use the same `shared` places.
fn join(states: &[State], shared: Places, table: &Table, effort: &mut Effort) -> Option<Vec<State>> {
    let mut fitting: FxHashMap<Places, Vec<_>> = FxHashMap::default();
    for (index, &(partition, cost)) in (0..).zip(table) {
        let links = members(partition.used()).map(|place| (place, partition.leader(place)));
        let links: Vec<_> = links.filter(|link| link.0 != link.1).collect();
        fitting.entry(partition.used() & shared).or_default().push((index, partition.used(), links, cost));
    }
    let mut best: FxHashMap<Partition, State> = FxHashMap::default();
    for (earlier, state) in (0..).zip(states) {
        let partners = fitting.get(&(state.partition.used() & shared)).map_or(&[][..], Vec::as_slice);
        for (index, used, links, cost) in partners {
            let partition =
                links.iter().fold(state.partition.with(*used), |joined, &(a, b)| joined.joined(a, b));
            let new = State { partition, cost: capped_sum([state.cost, *cost]), from: [earlier, *index] };
            best.entry(partition)
                .and_modify(|old| *old = if new.cost < old.cost { new } else { *old })
                .or_insert(new);
        }
        (effort.spend(20 + 45 * partners.len() as u64) && best.len() < TREEWIDTH_MOST_STATES).then_some(())?;
    }
    effort.spend(700 + 90 * (table.len() + best.len()) as u64);
    Some(best.into_values().collect())
}

/// Sorts the states, and thins out each group that uses the same places if it is larger than it need be.
fn represent(mut states: Vec<State>, effort: &mut Effort) -> Option<Vec<State>> {
    states.sort_unstable_by_key(|state| (state.partition.used(), state.cost, state.partition));
    let mut kept = Vec::with_capacity(states.len());
    for group in states.chunk_by(|a, b| a.partition.used() == b.partition.used()) {
        let used = group[0].partition.used();
        if group.len() <= Basis::most(used).max(1) {
            kept.extend(group);
            continue;
        }
        let mut basis = Basis::new(used);
        for state in group {
            kept.extend(basis.admits(state.partition).then_some(state));
            effort.spend(2 * std::mem::take(&mut basis.work)).then_some(())?;
        }
    }
    Some(kept)
}
