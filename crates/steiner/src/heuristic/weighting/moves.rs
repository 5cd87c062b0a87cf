//! Taking a vertex into the forest or out of it, and what either is worth.

use super::forest::{Exit, Forest, NEVER, NONE};
use crate::graph::Vertex;

/// Prices insertions without making them.
pub struct Gains {
    /// For each vertex, how many paths to the new vertex are still to report, and their least bottleneck so far.
    reports: Vec<(u32, f64)>,
    ends: Vec<Vertex>,
}

impl Gains {
    pub fn new(forest: &Forest) -> Self {
        Self { reports: vec![(0, NEVER); forest.nodes.len()], ends: Vec::new() }
    }

    /// What one new vertex would save, if it had all the edges of `group` that cost at most `dearest`.
    ///
    /// Where two paths to it meet, the dearer of their bottlenecks is saved (Chin and Houck 1978).
    pub fn of(&mut self, forest: &mut Forest, group: &[Vertex], dearest: f64) -> f64 {
        let mut gain = 0.0;
        forest.start_visit();
        for &vertex in group {
            for index in 0..forest.neighbours[vertex as usize].len() {
                let (cost, end) = forest.neighbours[vertex as usize][index];
                forest.steps += 1;
                if cost > dearest {
                    break;
                } else if forest.inside[end as usize] {
                    self.expect_report(forest, end);
                    gain += self.report(end, cost) - cost;
                }
            }
        }
        while let Some(mut at) = self.ends.pop() {
            self.reports[at as usize].0 -= 1;
            while self.reports[at as usize].0 == 0 && at != forest.top {
                let node = &forest.nodes[at as usize];
                gain += self.report(node.parent, node.cost.max(self.reports[at as usize].1));
                at = node.parent;
                self.reports[at as usize].0 -= 1;
            }
        }
        gain
    }

    /// Has each vertex from `end` upwards wait for the one below it.
    fn expect_report(&mut self, forest: &mut Forest, end: Vertex) {
        self.ends.push(end);
        let mut at = end;
        while forest.mark(at) {
            self.reports[at as usize] = (1, NEVER);
            forest.steps += 2;
            if at == forest.top {
                return;
            }
            at = forest.parent(at);
        }
        self.reports[at as usize].0 += 1;
    }

    /// Returns what that saves.
    fn report(&mut self, to: Vertex, bottleneck: f64) -> f64 {
        let known = &mut self.reports[to as usize].1;
        let saved = if *known == NEVER { 0.0 } else { bottleneck.max(*known) };
        *known = bottleneck.min(*known);
        saved
    }
}

impl Forest {
    /// Adds `vertex` by its edges that cost at most `dearest`, or else by its cheapest. It must have a neighbour inside.
    pub fn insert(&mut self, vertex: Vertex, dearest: f64) {
        self.log.clear();
        self.size += 1;
        self.relieved.push(vertex);
        for index in 0..self.neighbours[vertex as usize].len() {
            let (cost, other) = self.neighbours[vertex as usize][index];
            self.steps += 1;
            if self.inside[vertex as usize] && cost > dearest {
                break;
            } else if !self.inside[other as usize] {
                continue;
            } else if std::mem::replace(&mut self.inside[vertex as usize], true) {
                self.offer_edge(vertex, other, cost);
            } else {
                self.hang(vertex, other, cost);
            }
        }
    }

    /// A quick estimate, from below, of what doing without `vertex` would add. It looks at the leaves under it alone.
    pub fn least_loss(&mut self, vertex: Vertex) -> f64 {
        let (mut loss, mut steps) = (-self.nodes[vertex as usize].cost, 2);
        for child in self.children(vertex) {
            let (node, fee) = (&self.nodes[child as usize], self.fee(child));
            if node.is_leaf() {
                let mut others = self.edges(child, fee).inspect(|_| steps += 1);
                let other = others.find(|&(_, other)| self.inside[other as usize] & (other != vertex));
                loss += other.map_or(fee, |(cost, _)| cost) - node.cost;
            }
            steps += 2;
        }
        self.steps += steps;
        loss
    }

    /// Takes `vertex` out, if that lowers the sum of the edges and the fees.
    pub fn remove(&mut self, vertex: Vertex) -> bool {
        let (old, first) = (self.nodes[vertex as usize], self.relieved.len());
        self.inside[vertex as usize] = false;
        self.log.clear();
        self.log.push((vertex, old.parent, old.cost));
        self.hang(vertex, NONE, 0.0);
        let mut relieved = std::mem::take(&mut self.relieved);
        // Leaves are the quickest to show that it does not pay.
        for is_leaf in [true, false] {
            relieved.extend(
                self.children(vertex).filter(|&child| self.nodes[child as usize].is_leaf() == is_leaf),
            );
        }
        let pays = self.rehang_all(&relieved[first..], old.cost);
        if pays {
            relieved.push(old.parent);
            self.size -= 1;
        } else {
            relieved.truncate(first);
            self.inside[vertex as usize] = true;
            while let Some((child, parent, cost)) = self.log.pop() {
                self.hang(child, parent, cost);
            }
        }
        self.relieved = relieved;
        pays
    }

    /// False, with the work half done, if the orphans would pay `allowance` more than they did.
    fn rehang_all(&mut self, orphans: &[Vertex], mut allowance: f64) -> bool {
        for &orphan in orphans {
            let paid = self.nodes[orphan as usize].cost;
            let Some(exit) = self.cheapest_exit(orphan, paid + allowance) else { return false };
            allowance -= exit.cost - paid;
            self.reroot(orphan, exit);
        }
        true
    }

    /// Puts the edge from `a` to `b` in place of the dearest edge between them, unless that is cheaper.
    /// The other edges of `a` are no dearer, and stay.
    fn offer_edge(&mut self, a: Vertex, b: Vertex, cost: f64) {
        let meeting = self.common_ancestor(a, b);
        let mut dearest = (cost, NONE, a, b);
        for (near, far) in [(a, b), (b, a)] {
            let mut at = near;
            while at != meeting {
                let node = &self.nodes[at as usize];
                if node.cost >= dearest.0 && at != a && node.parent != a {
                    dearest = (node.cost, at, near, far);
                }
                self.relieved.push(at);
                at = node.parent;
                self.steps += 2;
            }
        }
        self.relieved.extend((meeting != self.top).then_some(meeting));
        let (_, top, near, far) = dearest;
        if top != NONE {
            self.reroot(top, Exit { cost, near, far });
        }
    }

    fn common_ancestor(&mut self, mut a: Vertex, mut b: Vertex) -> Vertex {
        self.start_visit();
        loop {
            if a != NONE {
                if !self.mark(a) {
                    return a;
                }
                a = self.parent(a);
            }
            (a, b) = (b, a);
        }
    }
}
