//! Spreads one set's labels from where its halves meet, for as far as they may pay.

use super::level::{Label, Set, Split};
use super::listing::Listed;
use super::prices::Terminal;
use crate::graph::Vertex;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Clone, Copy, Default)]
struct Slot {
    turn: u32,
    /// Whether `below` has heard of the terminals near the vertex.
    is_limited: bool,
    /// Only a label that costs less is wanted.
    below: Cost,
}

pub(super) struct Spreader<'a> {
    listed: Listed<'a>,
    turn: u32,
    slots: Vec<Slot>,
    half: Vec<Cost>,
    /// For each terminal, a turn and its price to that turn's set by each rule.
    reaches: Vec<(u32, [Cost; 2])>,
    queue: BinaryHeap<Reverse<(Cost, Vertex)>>,
    seeds: Vec<Label>,
    labels: Vec<Label>,
}

impl<'a> Spreader<'a> {
    pub fn new(listed: Listed<'a>) -> Self {
        let graph = &listed.ground.graph;
        Self {
            listed,
            turn: 0,
            slots: vec![Slot::default(); graph.vertex_count()],
            half: vec![0; graph.vertex_count()],
            reaches: vec![(0, [0; 2]); graph.terminals().len()],
            queue: BinaryHeap::new(),
            seeds: Vec::new(),
            labels: Vec::new(),
        }
    }

    pub fn paths_from(&mut self, terminal: Terminal) -> Set {
        let ground = self.listed.ground;
        self.turn += 1;
        self.seeds.push(Label { cost: 0, key: ground.graph.terminals()[terminal as usize] });
        let labels = self.search(|_, vertex| {
            let (distance, nearest) = ground.nearest[vertex as usize];
            distance.max(ground.bottlenecks.to_set(nearest, &[terminal]))
        });
        Set { members: [terminal].into(), worth: [0; 2], splits: Box::default(), labels }
    }

    pub fn spread(&mut self, members: Box<[Terminal]>, splits: Vec<Split>) -> Set {
        let Listed { ground, rules, .. } = self.listed;
        self.turn += 1;
        let mut worth = rules.map(|rule| rule.prices.of_set(&members));
        for split in &splits {
            let halves = self.listed.halves(members.len(), split);
            let apart = |half: &Set, rule: usize| half.worth[rule] + split.between[rule];
            worth = [0, 1].map(|rule| worth[rule].min(apart(halves[0], rule) + halves[1].worth[rule]));
            let [first, second] = halves.map(|half| apart(half, 0).min(apart(half, 1) + rules[1].slack));
            for &Label { cost, key } in &halves[1].labels {
                self.half[key as usize] = cost;
                self.limit(key, cost + first);
            }
            for &Label { cost, key } in &halves[0].labels {
                self.limit(key, cost + second);
                let other = self.half[key as usize];
                if other > 0 && !ground.graph.is_terminal(key) {
                    self.seeds.push(Label { cost: cost + other, key });
                }
            }
            halves[1].labels.iter().for_each(|label| self.half[label.key as usize] = 0);
        }
        let cheapest = self.seeds.iter().map(|seed| seed.cost).min().unwrap_or(Cost::MAX);
        let (worth, turn) = (worth.map(|worth| worth.min(cheapest)), self.turn);
        let labels = self.search(|reaches, vertex| {
            let mut special = [Cost::MAX; 2];
            let mut consider = |terminal: Terminal, distance: Cost| {
                let reach = &mut reaches[terminal as usize];
                if reach.0 != turn {
                    *reach = (turn, rules.map(|rule| rule.prices.to_set(terminal, &members)));
                }
                special = [0, 1].map(|rule| special[rule].min(reach.1[rule].max(distance)));
            };
            match ground.terminal_at(vertex) {
                Some(terminal) => consider(terminal, 0),
                None => ground.paths.at(vertex).iter().for_each(|near| consider(near.key, near.cost)),
            }
            if special[0] == 0 {
                return 0;
            }
            (worth[0] + special[0]).min(worth[1] + special[1] + rules[1].slack)
        });
        Set { members, worth, splits: splits.into(), labels }
    }

    #[inline]
    fn slot(&mut self, vertex: Vertex) -> &mut Slot {
        let slot = &mut self.slots[vertex as usize];
        if slot.turn != self.turn {
            *slot = Slot { turn: self.turn, is_limited: false, below: Cost::MAX };
        }
        slot
    }

    #[inline]
    fn limit(&mut self, vertex: Vertex, most: Cost) {
        let slot = self.slot(vertex);
        slot.below = slot.below.min(most + 1);
    }

    /// Dijkstra's algorithm from the seeds. It goes on from no terminal but the one where it starts.
    fn search(&mut self, most_at: impl Fn(&mut [(u32, [Cost; 2])], Vertex) -> Cost) -> Box<[Label]> {
        let graph = &self.listed.ground.graph;
        let offer = |this: &mut Self, cost: Cost, vertex: Vertex| {
            let slot = *this.slot(vertex);
            if cost < slot.below {
                let most = if slot.is_limited { Cost::MAX } else { most_at(&mut this.reaches, vertex) };
                let below = if cost <= most { cost } else { most + 1 };
                this.slots[vertex as usize] = Slot { is_limited: true, below, ..slot };
                if cost <= most {
                    this.queue.push(Reverse((cost, vertex)));
                }
            }
        };
        while let Some(seed) = self.seeds.pop() {
            offer(self, seed.cost, seed.key);
        }
        while let Some(Reverse((cost, vertex))) = self.queue.pop() {
            if cost == self.slots[vertex as usize].below {
                self.labels.push(Label { cost, key: vertex });
                if cost == 0 || !graph.is_terminal(vertex) {
                    graph.neighbours(vertex).iter().for_each(|next| offer(self, cost + next.cost, next.vertex));
                }
            }
        }
        self.labels.drain(..).collect()
    }
}
