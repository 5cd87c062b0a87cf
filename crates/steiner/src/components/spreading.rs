//! Spreads one set's labels from where its halves meet, for as far as nothing cheaper can stand in for them.

use super::filed::Filed;
use super::level::{Label, Levels, Set, Sets, Split};
use super::survey::{Place, Survey, ToSet};
use crate::graph::Vertex;
use crate::tuning::{WORK_PER_READ, WORK_PER_VISIT};
use search::Cost;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// What the present set has at a vertex. It holds only while `turn` is the spreader's.
#[derive(Clone, Copy, Default)]
struct Slot {
    /// Only a label that costs less is wanted.
    below: Cost,
    turn: u32,
    /// Whether `below` allows for the terminals near the vertex.
    is_limited: bool,
    /// Whether `below` is its label.
    is_reached: bool,
}

pub(super) struct Spreader {
    turn: u32,
    slots: Vec<Slot>,
    /// By vertex, the cost of the second half of the split in hand, or 0.
    halves: Vec<Cost>,
    to_set: ToSet,
    queue: VecDeque<(Cost, Vertex)>,
    heap: BinaryHeap<Reverse<(Cost, Vertex)>>,
    seeds: Vec<(Cost, Vertex)>,
    labels: Vec<Label>,
}

impl Spreader {
    pub fn new(survey: &Survey) -> Self {
        Self {
            turn: 0,
            slots: vec![Slot::default(); survey.graph.vertex_count()],
            halves: vec![0; survey.graph.vertex_count()],
            to_set: ToSet::new(survey.terminals.len()),
            queue: VecDeque::new(),
            heap: BinaryHeap::new(),
            seeds: Vec::new(),
            labels: Vec::new(),
        }
    }

    /// Adds the set to `sets` if it has any label, and returns its work. One terminal alone has no splits.
    pub fn spread(
        &mut self,
        survey: &Survey,
        levels: &Levels,
        members: &[Place],
        splits: &[Split],
        sets: &mut Sets,
    ) -> u64 {
        self.turn += 1;
        self.to_set.forget();
        let (mut worth, mut work) = (survey.spanning_cost(members), 0);
        if let [only] = *members {
            self.seeds.push((0, survey.terminals[only as usize]));
        }
        for split in splits {
            let halves = split.halves(levels);
            worth = worth.min(halves[0].worth + halves[1].worth + split.between);
            let second = &halves[usize::from(halves[1].members.len() > 1)];
            work += WORK_PER_READ * (halves[0].labels.len() + second.labels.len()) as u64;
            match *halves[1].members {
                [only] => self.meet_path(survey, halves[0], (&levels[0].paths, only), split.between),
                _ => self.meet(survey, halves, split.between),
            }
        }
        worth = self.seeds.iter().map(|seed| seed.0).fold(worth, Cost::min);
        work += self.search(survey, Goal { members, worth, paths: levels.first().map(|first| &first.paths) });
        if !self.labels.is_empty() {
            sets.push(Set { members, worth, labels: &self.labels, splits });
        }
        work
    }

    /// Sows a seed where both halves have a label. Where either has one, the other could be joined to it by a bottleneck.
    fn meet(&mut self, survey: &Survey, [first, second]: [Set; 2], between: Cost) {
        for &Label { cost, key } in second.labels {
            self.limit(key, cost + first.worth + between);
            self.halves[key as usize] = cost;
        }
        for &Label { cost, key } in first.labels {
            self.limit(key, cost + second.worth + between);
            let half = self.halves[key as usize];
            if half > 0 && !survey.graph.is_terminal(key) {
                self.seeds.push((cost + half, key));
            }
        }
        second.labels.iter().for_each(|label| self.halves[label.key as usize] = 0);
    }

    /// The same for a second half of one terminal. That has the most labels of all, and [`Goal`] allows for them.
    fn meet_path(
        &mut self,
        survey: &Survey,
        first: Set,
        (paths, second): (&Filed<Label>, Place),
        between: Cost,
    ) {
        for &Label { cost, key } in first.labels {
            self.limit(key, cost + between);
            if let Some(path) = paths.at(key).iter().find(|path| path.key == second)
                && !survey.graph.is_terminal(key)
            {
                self.seeds.push((cost + path.cost, key));
            }
        }
    }

    #[inline]
    fn limit(&mut self, vertex: Vertex, most: Cost) {
        let slot = &mut self.slots[vertex as usize];
        let known = std::hint::select_unpredictable(slot.turn == self.turn, slot.below, Cost::MAX);
        *slot = Slot { below: known.min(most + 1), turn: self.turn, ..Slot::default() };
    }

    /// Shortest paths from the seeds. It goes on from no terminal but one where it starts. Returns its work.
    fn search(&mut self, survey: &Survey, goal: Goal) -> u64 {
        self.labels.clear();
        for place in 0..self.seeds.len() {
            self.offer(survey, &goal, self.seeds[place]);
        }
        self.seeds.clear();
        let (mut work, mut taken) = (0, 0);
        while let Some((cost, vertex)) = self.take(&mut taken) {
            if cost == self.slots[vertex as usize].below && (cost == 0 || !survey.graph.is_terminal(vertex)) {
                let onward = survey.graph.neighbours(vertex);
                for next in onward {
                    self.offer(survey, &goal, (cost + next.cost, next.vertex));
                }
                work += WORK_PER_VISIT + WORK_PER_READ * onward.len() as u64;
            }
        }
        self.labels.iter_mut().for_each(|label| label.cost = self.slots[label.key as usize].below);
        work
    }

    /// Most labels are final as seeds, so the order matters little, and a heap took a quarter of the time. It is used
    /// only once a search goes over the same vertices again and again.
    #[inline]
    fn take(&mut self, taken: &mut usize) -> Option<(Cost, Vertex)> {
        if *taken <= 2 * self.labels.len() {
            *taken += 1;
            return self.queue.pop_front();
        }
        *taken = usize::MAX;
        self.queue.drain(..).for_each(|next| self.heap.push(Reverse(next)));
        self.heap.pop().map(|next| next.0)
    }

    #[inline(always)]
    fn offer(&mut self, survey: &Survey, goal: &Goal, (cost, vertex): (Cost, Vertex)) {
        let slot = &mut self.slots[vertex as usize];
        if slot.turn != self.turn {
            *slot = Slot { below: Cost::MAX, turn: self.turn, ..Slot::default() };
        }
        if cost < slot.below && !std::mem::replace(&mut slot.is_limited, true) {
            slot.below = slot.below.min(goal.most_at(survey, &mut self.to_set, vertex) + 1);
        }
        if cost < slot.below {
            slot.below = cost;
            self.queue.push_back((cost, vertex));
            if !std::mem::replace(&mut slot.is_reached, true) {
                self.labels.push(Label { key: vertex, ..Label::default() });
            }
        }
    }
}

/// The set in hand, and the sets of one terminal unless it is one of those.
struct Goal<'a> {
    members: &'a [Place],
    worth: Cost,
    paths: Option<&'a Filed<Label>>,
}

impl Goal<'_> {
    /// The vertex can be joined to the members by way of a terminal near it.
    #[inline]
    fn most_at(&self, survey: &Survey, to_set: &mut ToSet, vertex: Vertex) -> Cost {
        let mut special = Cost::MAX;
        if let Some(place) = survey.place_of(vertex) {
            special = to_set.get(survey, self.members, place);
        } else if let Some(paths) = self.paths {
            for near in paths.at(vertex) {
                special = special.min(near.cost.max(to_set.get(survey, self.members, near.key)));
            }
        } else {
            let (distance, terminal) = survey.nearest[vertex as usize];
            if let Some(place) = survey.place_of(terminal) {
                special = distance.max(to_set.get(survey, self.members, place));
            }
        }
        if matches!(special, 0 | Cost::MAX) { 0 } else { self.worth + special }
    }
}
