//! Spreads one set's labels from where its halves meet, for as far as nothing cheaper can stand in for them.

use super::level::{Label, Levels, Set, Sets, Split};
use super::survey::{Place, Survey, ToSet};
use crate::graph::Vertex;
use crate::tuning::{WORK_PER_READ, WORK_PER_VISIT};
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// What the present set has at a vertex. It holds only while `turn` is the spreader's.
#[derive(Clone, Copy, Default)]
struct Slot {
    turn: u32,
    /// Whether `below` allows for the terminals near the vertex.
    is_limited: bool,
    /// Only a label that costs less is wanted.
    below: Cost,
    /// The cost of the second half of the split in hand, or 0.
    half: Cost,
}

pub(super) struct Spreader {
    turn: u32,
    slots: Vec<Slot>,
    to_set: ToSet,
    queue: BinaryHeap<Reverse<(Cost, Vertex)>>,
    seeds: Vec<Label>,
    labels: Vec<Label>,
}

impl Spreader {
    pub fn new(survey: &Survey) -> Self {
        Self {
            turn: 0,
            slots: vec![Slot::default(); survey.graph.vertex_count()],
            to_set: ToSet::new(survey.terminals.len()),
            queue: BinaryHeap::new(),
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
            self.seeds.push(Label { cost: 0, key: survey.terminals[only as usize] });
        }
        for split in splits {
            let halves = split.halves(levels);
            worth = worth.min(halves[0].worth + halves[1].worth + split.between);
            work += WORK_PER_READ * (halves[0].labels.len() + halves[1].labels.len()) as u64;
            self.meet(survey, halves, split.between);
        }
        worth = self.seeds.iter().map(|seed| seed.cost).fold(worth, Cost::min);
        // The vertex can be joined to the members by way of a terminal near it.
        work += self.search(survey, |to_set, vertex| {
            let mut by_way_of = |place, distance: Cost| distance.max(to_set.get(survey, members, place));
            let special = match (survey.place_of(vertex), levels.first()) {
                (Some(place), _) => by_way_of(place, 0),
                (None, Some(paths)) => {
                    let near = paths.at(vertex).iter();
                    near.map(|near| by_way_of(paths.sets.members(near.key)[0], near.cost)).min().unwrap_or(0)
                }
                (None, None) => {
                    let (distance, terminal) = survey.nearest[vertex as usize];
                    survey.place_of(terminal).map_or(0, |place| by_way_of(place, distance))
                }
            };
            if special == 0 { 0 } else { worth + special }
        });
        if !self.labels.is_empty() {
            sets.push(Set { members, worth, labels: &self.labels, splits });
        }
        work
    }

    /// Sows a seed where both halves have a label. Where either has one, the other could be joined to it by a bottleneck.
    fn meet(&mut self, survey: &Survey, [first, second]: [Set; 2], between: Cost) {
        for &Label { cost, key } in second.labels {
            self.limit(key, cost + first.worth + between).half = cost;
        }
        for &Label { cost, key } in first.labels {
            let half = self.limit(key, cost + second.worth + between).half;
            if half > 0 && !survey.graph.is_terminal(key) {
                self.seeds.push(Label { cost: cost + half, key });
            }
        }
        second.labels.iter().for_each(|label| self.slots[label.key as usize].half = 0);
    }

    #[inline]
    fn limit(&mut self, vertex: Vertex, most: Cost) -> &mut Slot {
        let slot = &mut self.slots[vertex as usize];
        let is_fresh = std::mem::replace(&mut slot.turn, self.turn) != self.turn;
        slot.below = (most + 1).min(if is_fresh { Cost::MAX } else { slot.below });
        slot.is_limited &= !is_fresh;
        slot
    }

    /// Dijkstra's algorithm from the seeds. It goes on from no terminal but one where it starts. Returns its work.
    fn search(&mut self, survey: &Survey, most_at: impl Fn(&mut ToSet, Vertex) -> Cost) -> u64 {
        let Self { turn, slots, to_set, queue, seeds, labels } = self;
        let mut offer = |slots: &mut [Slot], queue: &mut BinaryHeap<_>, cost: Cost, vertex: Vertex| {
            let slot = &mut slots[vertex as usize];
            if slot.turn != *turn {
                *slot = Slot { turn: *turn, is_limited: false, below: Cost::MAX, half: 0 };
            }
            if cost < slot.below && !std::mem::replace(&mut slot.is_limited, true) {
                slot.below = slot.below.min(most_at(to_set, vertex) + 1);
            }
            if cost < slot.below {
                slot.below = cost;
                queue.push(Reverse((cost, vertex)));
            }
        };
        seeds.drain(..).for_each(|seed| offer(slots, queue, seed.cost, seed.key));
        labels.clear();
        let mut work = 0;
        while let Some(Reverse((cost, vertex))) = queue.pop() {
            if cost == slots[vertex as usize].below {
                labels.push(Label { cost, key: vertex });
                let is_end = cost > 0 && survey.graph.is_terminal(vertex);
                let onward = if is_end { &[] } else { survey.graph.neighbours(vertex) };
                onward.iter().for_each(|next| offer(slots, queue, cost + next.cost, next.vertex));
                work += WORK_PER_VISIT + WORK_PER_READ * onward.len() as u64;
            }
        }
        work
    }
}
