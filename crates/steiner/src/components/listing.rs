//! Dreyfus and Wagner's program over subtrees that pass no terminal, one size of set after another.

use super::ground::Ground;
use super::level::{Level, Set, Split};
use super::prices::{Prices, Terminal};
use super::spread::Spreader;
use super::pairing::Pairer;
use crate::share::{self, share_out};
use rustc_hash::FxHashMap;
use search::Cost;

const SETS_PER_TASK: usize = 256;

/// A subtree is dropped if it costs more than `slack` beyond what these prices say that it is worth.
#[derive(Clone, Copy)]
pub(super) struct Rule<'a> {
    pub prices: &'a Prices,
    pub slack: Cost,
}

/// The levels so far, as the tasks of the next one see them.
#[derive(Clone, Copy)]
pub(super) struct Listed<'a> {
    pub ground: &'a Ground,
    pub rules: [Rule<'a>; 2],
    pub levels: &'a [Level],
}

impl<'a> Listed<'a> {
    pub fn level(self, size: usize) -> &'a Level {
        if size == 1 { &self.ground.paths } else { &self.levels[size - 2] }
    }

    pub fn halves(self, size: usize, split: &Split) -> [&'a Set; 2] {
        let sizes = [split.size as usize, size - split.size as usize];
        [0, 1].map(|half| &self.level(sizes[half]).sets[split.places[half] as usize])
    }

    pub fn largest(self) -> usize {
        self.levels.iter().rposition(|level| !level.sets.is_empty()).map_or(1, |place| place + 2)
    }

    pub fn is_complete(self) -> bool {
        self.levels.len() + 1 >= 2 * self.largest()
    }

    pub fn first_level(self) -> Level {
        let terminals: Vec<Terminal> = (0..self.ground.graph.terminals().len() as Terminal).collect();
        let mut spreaders: Vec<_> = (0..share::threads()).map(|_| Spreader::new(self)).collect();
        let sets = share_out(&mut spreaders, terminals.chunks(SETS_PER_TASK), |spreader, terminals| {
            terminals.iter().map(|&terminal| spreader.paths_from(terminal)).collect::<Vec<_>>()
        });
        Level::new(sets.into_iter().flatten().collect(), self.ground.graph.vertex_count())
    }

    pub fn next_level(self) -> Level {
        let size = self.levels.len() + 2;
        let t0 = std::time::Instant::now();
        let mut splits = Vec::new();
        for larger in size.div_ceil(2)..size {
            let count = self.level(larger).sets.len();
            if count == 0 || self.level(size - larger).sets.is_empty() {
                continue;
            }
            let mut pairers: Vec<_> =
                (0..share::threads()).map(|_| Pairer::new(self, [larger, size - larger])).collect();
            splits.extend(share_out(&mut pairers, (0..count).step_by(SETS_PER_TASK), |pairer, first| {
                pairer.splits(first..count.min(first + SETS_PER_TASK))
            }));
        }
        let t1 = t0.elapsed();
        let mut unions = indexmap::IndexMap::<Box<[Terminal]>, Vec<Split>, rustc_hash::FxBuildHasher>::default();
        for split in splits.into_iter().flatten() {
            let mut members = self.halves(size, &split).map(|half| &*half.members).concat();
            members.sort_unstable();
            unions.entry(members.into()).or_default().push(split);
        }
        let mut unions: Vec<_> = unions.into_iter().collect();
        if unions.is_empty() {
            return Level::default();
        }
        let t2 = t0.elapsed();
        let tried = unions.len();
        let mut spreaders: Vec<_> = (0..share::threads()).map(|_| Spreader::new(self)).collect();
        let sets = share_out(&mut spreaders, unions.chunks_mut(SETS_PER_TASK), |spreader, unions| {
            let spread = unions.iter_mut().map(std::mem::take).map(|(members, splits)| spreader.spread(members, splits));
            spread.filter(|set| !set.labels.is_empty()).collect::<Vec<_>>()
        });
        let t3 = t0.elapsed();
        let level = Level::new(sets.into_iter().flatten().collect(), self.ground.graph.vertex_count());
        if level.label_count() > 50_000 {
        eprintln!("  size {size}: tried {tried} sets {} labels {}  {t1:.2?} {t2:.2?} {t3:.2?} {:.2?}", level.sets.len(), level.label_count(), t0.elapsed());
        }
        level
    }

    /// Those that were found at the same cost from each of their terminals, as one of an optimal tree is.
    pub fn components(self) -> Vec<Component> {
        let mut all = Vec::new();
        for size in 1..=self.largest() {
            let (level, mut found) = (self.level(size), FxHashMap::<Box<[Terminal]>, (Cost, usize, u32, u32)>::default());
            if level.sets.is_empty() {
                continue;
            }
            for (terminal, &vertex) in (0..).zip(self.ground.graph.terminals()) {
                for label in level.at(vertex).iter().filter(|label| label.cost > 0) {
                    let mut members = [&*level.sets[label.key as usize].members, &[terminal]].concat();
                    members.sort_unstable();
                    let known = found.entry(members.into()).or_insert((label.cost, 0, label.key, vertex));
                    known.1 += usize::from(known.0 == label.cost);
                }
            }
            let found = found.into_iter().filter(|(members, found)| found.1 == members.len());
            all.extend(found.map(|(members, (cost, _, place, vertex))| Component { members, cost, place, vertex }));
        }
        all
    }

    /// Marks the edges of every cheapest tree of each component.
    pub fn mark<'c>(self, components: impl Iterator<Item = &'c Component>, used: &mut [bool]) {
        let graph = &self.ground.graph;
        let mut wanted: Vec<Vec<(u32, u32)>> = vec![Vec::new(); self.largest() + 1];
        components.for_each(|component| wanted[component.members.len() - 1].push((component.place, component.vertex)));
        let mut costs = vec![Cost::MAX; graph.vertex_count()];
        while let Some(mut ends) = wanted.pop() {
            let size = wanted.len();
            ends.sort_unstable();
            for ends in ends.chunk_by(|a, b| a.0 == b.0) {
                let set = &self.level(size).sets[ends[0].0 as usize];
                set.labels.iter().for_each(|label| costs[label.key as usize] = label.cost);
                let mut stack: Vec<_> = ends.iter().map(|end| end.1).collect();
                let mut seen = rustc_hash::FxHashSet::default();
                while let Some(vertex) = stack.pop() {
                    if !seen.insert(vertex) {
                        continue;
                    }
                    let cost = costs[vertex as usize];
                    for next in graph.neighbours(vertex) {
                        let before = costs[next.vertex as usize];
                        if before.checked_add(next.cost) == Some(cost) && (before == 0 || !graph.is_terminal(next.vertex)) {
                            used[next.edge as usize] = true;
                            stack.push(next.vertex);
                        }
                    }
                    for split in set.splits.iter().filter(|_| !graph.is_terminal(vertex)) {
                        let sizes = [split.size as usize, size - split.size as usize];
                        let cost_of = |half: usize| {
                            let labels = self.level(sizes[half]).at(vertex);
                            labels.iter().find(|label| label.key == split.places[half]).map(|label| label.cost)
                        };
                        if cost_of(1).and_then(|second| Some(cost_of(0)? + second)) == Some(cost) {
                            (0..2).for_each(|half| wanted[sizes[half]].push((split.places[half], vertex)));
                        }
                    }
                }
                set.labels.iter().for_each(|label| costs[label.key as usize] = Cost::MAX);
            }
        }
    }
}

pub(super) struct Component {
    pub members: Box<[Terminal]>,
    pub cost: Cost,
    /// The set of all but one of the members, and the vertex of that one.
    place: u32,
    vertex: u32,
}
