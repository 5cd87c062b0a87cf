//! The cheapest forest for each partition of a bag, and the step that eliminates a bag's first vertex.

use crate::effort::Effort;
use crate::graph::capped_sum;
use crate::partition::{Basis, Partition, Places};
use crate::tuning::{TREEWIDTH_MOST_STATES, TREEWIDTH_SLACK};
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
    let (last, earlier) = inputs.split_last()?;
    let mut stages = vec![vec![State { partition: Partition::default(), cost: 0, from: [0; 2] }]];
    let mut scope = 0;
    for (input, next) in earlier.iter().zip(&inputs[1..]) {
        let joined = join(stages.last()?, scope & input.scope, &input.table, Some, effort)?;
        // Thinning is quicker once the place is gone, so it waits unless each state would make many pairs.
        stages.push(represent(joined, (TREEWIDTH_SLACK / next.table.len().max(1)).max(1), effort)?);
        scope |= input.scope;
    }
    let before = stages.last()?;
    let joined = join(before, scope & last.scope, &last.table, Partition::without_first, effort)?;
    let mut states = represent(joined, 1, effort)?;
    states.sort_unstable_by_key(|state| state.partition);
    let least = states.iter().map(|state| state.cost).min()?;
    let mut sources = vec![0; states.len() * inputs.len()];
    for (state, sources) in states.iter().zip(sources.chunks_mut(inputs.len())) {
        let mut index;
        [index, sources[earlier.len()]] = state.from;
        for (source, stage) in sources.iter_mut().zip(&stages[1..]).rev() {
            [index, *source] = stage[index as usize].from;
        }
    }
    let uses_vertex = |&State { from: [own, other], .. }: &State| {
        (before[own as usize].partition.used() | last.table[other as usize].0.used()) & 1 == 1
    };
    Some(Output {
        table: states.iter().map(|state| (state.partition, state.cost - least)).collect(),
        uses_vertex: states.iter().map(uses_vertex).collect(),
        sources,
    })
}

/// Two forests fit together if they use the same `shared` places and close no cycle. `finish` makes their state.
fn join(
    states: &[State],
    shared: Places,
    table: &Table,
    finish: impl Fn(Partition) -> Option<Partition>,
    effort: &mut Effort,
) -> Option<Vec<State>> {
    let (mut fitting, mut links) = (FxHashMap::<Places, Vec<_>>::default(), Vec::new());
    for (index, &(partition, cost)) in (0..).zip(table) {
        let first = links.len();
        links.extend(partition.links());
        fitting.entry(partition.used() & shared).or_default().push((
            index,
            partition.used(),
            first..links.len(),
            cost,
        ));
    }
    let mut best: FxHashMap<Partition, State> = FxHashMap::default();
    best.reserve(2 * states.len().max(table.len()));
    for (earlier, state) in (0..).zip(states) {
        let partners = fitting.get(&(state.partition.used() & shared)).map_or(&[][..], Vec::as_slice);
        for (index, used, own, cost) in partners {
            let mut own = links[own.clone()].iter().copied();
            let Some(partition) =
                own.try_fold(state.partition.with(*used), Partition::linked).and_then(&finish)
            else {
                continue;
            };
            let new = State { partition, cost: capped_sum([state.cost, *cost]), from: [earlier, *index] };
            best.entry(partition)
                .and_modify(|old| *old = if new.cost < old.cost { new } else { *old })
                .or_insert(new);
        }
        (effort.spend(20 + 30 * partners.len() as u64) && best.len() < TREEWIDTH_MOST_STATES).then_some(())?;
    }
    effort.spend(700 + 50 * (table.len() + best.len()) as u64);
    Some(best.into_values().collect())
}

/// Thins out each group that uses the same places, if it is over `slack` times as large as it need be.
fn represent(mut states: Vec<State>, slack: usize, effort: &mut Effort) -> Option<Vec<State>> {
    let all = states.iter().fold(Places::MAX, |all, state| all & state.partition.used());
    if states.is_empty() || states.len() <= slack * Basis::most(all) {
        return Some(states);
    }
    states.sort_unstable_by_key(|state| (state.partition.used(), state.cost, state.partition));
    let mut kept = Vec::with_capacity(states.len());
    for group in states.chunk_by(|a, b| a.partition.used() == b.partition.used()) {
        let used = group[0].partition.used();
        if group.len() <= slack * Basis::most(used) {
            kept.extend(group);
            continue;
        }
        let mut basis = Basis::new(used);
        for state in group {
            kept.extend(basis.admits(state.partition).then_some(state));
            effort.spend(30 + std::mem::take(&mut basis.work)).then_some(())?;
        }
    }
    Some(kept)
}
