//! A tree on the streets of a map, whose changes can be undone.

use super::streets::{Gap, NOWHERE, Streets, WHOLE};
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::tuning::GAPS_MOST_WAYS;
use std::ops::Range;

#[derive(Clone, Copy)]
pub(super) struct Junction {
    is_inside: bool,
    is_terminal: bool,
    /// Towards the root.
    pub parent: u32,
    pub street: u32,
    children: u32,
}

/// With what it has replaced.
enum Change {
    Gap(u32, Gap),
    Flip(u32),
    Hang { junction: u32, parent: u32, street: u32 },
}

/// Each change returns what the tree then costs more.
pub(super) struct Layout {
    pub map: Streets,
    pub junctions: Vec<Junction>,
    /// The streets at each junction, and where each one's begin.
    pub ways: Vec<u32>,
    first_ways: Vec<u32>,
    log: Vec<Change>,
}

impl Layout {
    /// `None` if all terminals are sites, or the tree passes through one.
    pub fn of(graph: &Graph, tree: &Tree) -> Option<Self> {
        let map = Streets::new(graph);
        let junction = |number| {
            let is_terminal = graph.is_terminal(map.vertex(number));
            Junction { is_inside: false, is_terminal, parent: NOWHERE, street: NOWHERE, children: 0 }
        };
        let junctions = Vec::from_iter((0..map.junction_count as u32).map(junction));
        let mut ends =
            Vec::from_iter((0..).zip(&map.streets).flat_map(|(at, street)| street.ends.map(|end| (end, at))));
        ends.sort_unstable();
        ends.dedup();
        let mut first_ways = vec![0; junctions.len() + 1];
        ends.iter().for_each(|end| first_ways[end.0 as usize + 1] += 1);
        (1..first_ways.len()).for_each(|junction| first_ways[junction] += first_ways[junction - 1]);
        let ways = ends.into_iter().map(|end| end.1).collect();
        let mut own = Self { map, junctions, ways, first_ways, log: vec![] };
        own.follow(graph, tree)?;
        Some(own)
    }

    fn follow(&mut self, graph: &Graph, tree: &Tree) -> Option<()> {
        let mut is_laid = vec![false; graph.edges().len()];
        tree.edges.iter().for_each(|&edge| is_laid[edge as usize] = true);
        let mut open = vec![self.junctions.iter().position(|junction| junction.is_terminal)? as u32];
        self.flip(open[0]);
        while let Some(tail) = open.pop() {
            for way in self.ways_of(tail) {
                let street = self.ways[way];
                let (gap, head) = (self.map.gap_among(street, &is_laid), self.beyond(street, tail));
                self.map.open(street, gap);
                if gap == WHOLE && !self.is_inside(head) {
                    self.flip(head);
                    self.hang(head, tail, street);
                    open.push(head);
                }
            }
        }
        self.keep_if_cheaper(-1.0);
        (self.map.serves_all() && self.junctions.iter().all(|it| it.is_inside || !it.is_terminal))
            .then_some(())
    }

    pub fn vertices(&self, graph: &Graph) -> Vec<bool> {
        let mut inside = Vec::from_iter((0..graph.vertex_count() as Vertex).map(|at| graph.is_terminal(at)));
        let junctions = (0..self.junctions.len() as u32).filter(|&junction| self.is_inside(junction));
        junctions
            .map(|at| self.map.vertex(at))
            .chain(self.map.laid_points())
            .for_each(|at| inside[at as usize] = true);
        inside
    }

    pub fn ways_of(&self, junction: u32) -> Range<usize> {
        self.first_ways[junction as usize] as usize..self.first_ways[junction as usize + 1] as usize
    }

    pub fn beyond(&self, street: u32, junction: u32) -> u32 {
        let [first, second] = self.map.streets[street as usize].ends;
        first ^ second ^ junction
    }

    pub fn is_inside(&self, junction: u32) -> bool {
        self.junctions[junction as usize].is_inside
    }

    /// Such a junction stays as it is, since a move there would try each pair of its streets.
    pub fn is_crowded(&self, junction: u32) -> bool {
        self.ways_of(junction).len() > GAPS_MOST_WAYS
    }

    /// Whether it is in the tree, with just so many children, and need not be.
    pub fn may_go(&self, junction: u32, children: u32) -> bool {
        let own = self.junctions[junction as usize];
        own.is_inside && !own.is_terminal && own.children == children && !self.is_crowded(junction)
    }

    pub fn flip(&mut self, junction: u32) -> f64 {
        self.log.push(Change::Flip(junction));
        self.junctions[junction as usize].is_inside ^= true;
        self.map.flip(junction)
    }

    pub fn hang(&mut self, junction: u32, parent: u32, street: u32) {
        let own = &mut self.junctions[junction as usize];
        let [old, street] = [(&mut own.parent, parent), (&mut own.street, street)]
            .map(|(own, new)| std::mem::replace(own, new));
        self.log.push(Change::Hang { junction, parent: old, street });
        self.junctions.get_mut(old as usize).into_iter().for_each(|old| old.children -= 1);
        self.junctions.get_mut(parent as usize).into_iter().for_each(|new| new.children += 1);
    }

    pub fn open(&mut self, street: u32, gap: Gap) -> f64 {
        self.log.push(Change::Gap(street, self.map.streets[street as usize].gap));
        self.map.open(street, gap)
    }

    pub fn best_gap(&mut self, street: u32) -> (Gap, f64) {
        self.map.best_gap(street, self.map.streets[street as usize].ends.map(|end| self.is_inside(end)))
    }

    pub fn move_gap(&mut self, street: u32) -> f64 {
        let gap = self.best_gap(street).0;
        if gap == self.map.streets[street as usize].gap { 0.0 } else { self.open(street, gap) }
    }

    /// All its streets get a gap. It is for the caller to hang its child elsewhere.
    pub fn give_up(&mut self, junction: u32) -> f64 {
        self.flip(junction) + self.ways_of(junction).map(|way| self.move_gap(self.ways[way])).sum::<f64>()
    }

    pub fn mark(&self) -> usize {
        self.log.len()
    }

    pub fn go_back(&mut self, mark: usize) {
        while self.log.len() > mark
            && let Some(change) = self.log.pop()
        {
            match change {
                Change::Gap(street, gap) => _ = self.open(street, gap),
                Change::Flip(junction) => _ = self.flip(junction),
                Change::Hang { junction, parent, street } => self.hang(junction, parent, street),
            }
            self.log.pop();
        }
        self.map.forget_touched();
    }

    /// Ends a move that has cost so much. Returns its gain.
    pub fn keep_if_cheaper(&mut self, rise: f64) -> f64 {
        if rise < 0.0 {
            self.log.clear();
        }
        self.go_back(0);
        (-rise).max(0.0)
    }
}
