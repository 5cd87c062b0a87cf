//! The trees of the forest other than the largest, and the ways to join one to the rest.

use super::forest::{Forest, NEVER, NONE};
use crate::graph::Vertex;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub struct Strays {
    pub roots: Vec<Vertex>,
    /// Tree by tree.
    members: Vec<Vertex>,
    /// The root of each member, and [`NONE`] for any other vertex.
    root_of: Vec<Vertex>,
    /// A terminal of the largest tree.
    mainstay: Vertex,
    /// For the search for a path: the distance of each vertex, and the one before it.
    reached: Vec<(f64, Vertex)>,
    touched: Vec<Vertex>,
}

impl Strays {
    pub fn new(vertices: usize, terminal: Vertex) -> Self {
        Self {
            roots: Vec::new(),
            members: Vec::new(),
            root_of: vec![NONE; vertices],
            mainstay: terminal,
            reached: vec![(NEVER, NONE); vertices],
            touched: Vec::new(),
        }
    }

    /// Brings only `roots` up to date.
    pub fn find_roots(&mut self, forest: &mut Forest) {
        let main = forest.root_of(self.mainstay);
        self.roots.clear();
        self.roots.extend(forest.roots().filter(|&root| root != main));
    }

    pub fn survey(&mut self, forest: &mut Forest) {
        self.find_roots(forest);
        self.members.drain(..).for_each(|member| self.root_of[member as usize] = NONE);
        let half = forest.size / 2;
        for &root in &self.roots {
            let tree = forest.subtree(root);
            if tree.len() > half {
                self.mainstay = root;
                return self.survey(forest);
            }
            tree.iter().for_each(|&member| self.root_of[member as usize] = root);
            self.members.extend(tree);
        }
    }

    /// Whether each has an edge into the largest tree, such that the whole would cost less than `limit`.
    pub fn can_join_below(&self, forest: &Forest, limit: f64) -> bool {
        let mut allowance = limit - forest.cost;
        let is_main =
            |vertex: Vertex| forest.inside[vertex as usize] && self.root_of[vertex as usize] == NONE;
        let mut trees = self.members.chunk_by(|&a, &b| self.root_of[a as usize] == self.root_of[b as usize]);
        allowance > 0.0
            && trees.all(|tree| {
                let exit = |&member: &Vertex| forest.edges(member, allowance).find(|&(_, end)| is_main(end));
                allowance -= tree.iter().filter_map(exit).fold(NEVER, |least, (cost, _)| least.min(cost));
                allowance > 0.0
            })
    }

    /// Lists the vertices outside the forest that are next to the tree of `root`.
    pub fn list_neighbours(&self, forest: &mut Forest, root: Vertex, dearest: f64, list: &mut Vec<Vertex>) {
        list.clear();
        for &member in self.members.iter().filter(|&&member| self.root_of[member as usize] == root) {
            list.extend(forest.edges(member, dearest).map(|(_, end)| end));
        }
        forest.steps += (list.len() + self.members.len()) as u64;
        forest.start_visit();
        list.retain(|&end| !forest.inside[end as usize] && forest.mark(end));
    }

    /// Finds a shortest `path` outside the forest, from beside a tree other than that of `root` back to `start`.
    /// Returns its length.
    pub fn way_out(
        &mut self,
        forest: &mut Forest,
        [root, start]: [Vertex; 2],
        dearest: f64,
        path: &mut Vec<Vertex>,
    ) -> Option<f64> {
        let is_beyond = |end: Vertex| forest.inside[end as usize] && self.root_of[end as usize] != root;
        path.clear();
        if forest.edges(start, dearest).any(|(_, end)| is_beyond(end)) {
            path.push(start);
            return Some(0.0);
        }
        self.touched.drain(..).for_each(|vertex| self.reached[vertex as usize].0 = NEVER);
        self.touched.push(start);
        self.reached[start as usize] = (0.0, NONE);
        // The bits of positive floats are in the order of their values.
        let mut queue = BinaryHeap::from([(Reverse(0), start)]);
        let (mut shortest, mut last, mut steps) = (NEVER, NONE, 20);
        while let Some((Reverse(bits), vertex)) = queue.pop() {
            let distance = f64::from_bits(bits);
            if distance > self.reached[vertex as usize].0 {
                continue;
            }
            for (cost, end) in forest.edges(vertex, NEVER) {
                let through = distance + cost;
                steps += 4;
                if through >= shortest {
                    break;
                } else if is_beyond(end) {
                    (shortest, last) = (through, vertex);
                } else if !forest.inside[end as usize] && through < self.reached[end as usize].0 {
                    self.reached[end as usize] = (through, vertex);
                    self.touched.push(end);
                    queue.push((Reverse(through.to_bits()), end));
                }
            }
        }
        forest.steps += steps;
        let length = self.reached.get(last as usize)?.0;
        while last != NONE {
            path.push(last);
            last = self.reached[last as usize].1;
        }
        Some(length)
    }
}
