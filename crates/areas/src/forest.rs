//! A plan, as each vertex's parent on its way to an exchange.

use crate::map::{MUST, Map, NONE, Vertex};
use rayon::prelude::*;
use search::{Cost, Solution};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A vertex gets another parent. Either may be [`NONE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    pub head: Vertex,
    pub old: Vertex,
    pub new: Vertex,
}

pub struct Forest {
    /// An exchange is its own parent.
    parents: Vec<Vertex>,
    cost: Cost,
    /// The last walk towards an exchange that passed each vertex, and how many there have been.
    passed: Vec<u32>,
    walks: u32,
}

impl Forest {
    /// `None` unless the parents are a plan.
    pub fn new(map: &Map, parents: Vec<Vertex>) -> Option<Self> {
        let forest = Self { passed: vec![0; parents.len()], parents, cost: 0, walks: 0 };
        let is_rooted = map.exchanges().iter().all(|&root| forest.parent(root) == root);
        let laid = forest.parents.par_iter().filter(|&&parent| parent != NONE).count();
        let costs = map.vertices().into_par_iter().map(|vertex| map.cost(vertex, forest.parent(vertex)));
        let cost = costs.reduce(|| 0, Cost::saturating_add);
        let fed = |&exchange: &Vertex| tree(map, &forest.parents, exchange).len();
        let is_fed = || map.exchanges().par_iter().with_max_len(1).map(fed).sum::<usize>() == laid;
        (is_rooted && cost < MUST && is_fed()).then_some(Self { cost, ..forest })
    }

    pub fn of_solution(map: &Map, solution: &Solution) -> Option<Self> {
        let mut is_laid = vec![false; map.graph().edges().len()];
        map.instance.edge_ids_of(&solution.bytes)?.into_iter().for_each(|edge| is_laid[edge as usize] = true);
        Self::new(map, orient(map, &is_laid))
    }

    /// Whether each vertex is.
    pub fn laid(&self) -> Vec<bool> {
        self.parents.par_iter().map(|&parent| parent != NONE).collect()
    }

    pub fn cost(&self) -> Cost {
        self.cost
    }

    pub fn parents(&self) -> &[Vertex] {
        &self.parents
    }

    pub fn parent(&self, vertex: Vertex) -> Vertex {
        self.parents[vertex as usize]
    }

    pub fn is_laid(&self, vertex: Vertex) -> bool {
        self.parent(vertex) != NONE
    }

    pub fn is_exchange(&self, vertex: Vertex) -> bool {
        self.parent(vertex) == vertex
    }

    /// A child with parallel edges comes more than once.
    pub fn children(&self, map: &Map, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        let neighbours = map.neighbours(vertex).iter().map(|next| next.vertex);
        neighbours.filter(move |&next| self.parent(next) == vertex && next != vertex)
    }

    /// Makes all the changes, if they still apply and leave a cheaper plan.
    pub fn improve(&mut self, map: &Map, changes: &[Change]) -> bool {
        let gain = -cost_of(map, changes);
        if gain <= 0 || changes.iter().any(|change| self.parent(change.head) != change.old) {
            return false;
        }
        changes.iter().for_each(|change| self.parents[change.head as usize] = change.new);
        if self.walks.checked_add(changes.len() as u32).is_none() {
            (self.passed, self.walks) = (vec![0; self.parents.len()], 0);
        }
        let earlier = self.walks;
        let is_sound = changes.iter().all(|&Change { head, new, .. }| match new {
            NONE => self.children(map, head).next().is_none(),
            _ => self.is_fed(head, earlier),
        });
        if is_sound {
            self.cost -= gain as Cost;
        } else {
            changes.iter().for_each(|change| self.parents[change.head as usize] = change.old);
        }
        is_sound
    }

    /// All walks but the `earlier` have found theirs fed.
    fn is_fed(&mut self, mut vertex: Vertex, earlier: u32) -> bool {
        self.walks += 1;
        while self.is_laid(vertex) && !self.is_exchange(vertex) {
            let last = std::mem::replace(&mut self.passed[vertex as usize], self.walks);
            if last > earlier {
                return last < self.walks;
            }
            vertex = self.parent(vertex);
        }
        self.is_laid(vertex)
    }
}

/// What the changes add to a plan's cost.
pub fn cost_of(map: &Map, changes: &[Change]) -> i64 {
    let cost = |head, parent| i128::from(map.cost(head, parent));
    let sum: i128 = changes.iter().map(|&Change { head, old, new }| cost(head, new) - cost(head, old)).sum();
    sum.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// An exchange, and then each vertex that it feeds, with the place of its parent, which is before it.
pub fn tree(map: &Map, parents: &[Vertex], exchange: Vertex) -> Vec<(Vertex, u32)> {
    let (mut tree, mut due, mut children) = (vec![(exchange, 0)], vec![0], Vec::new());
    while let Some(place) = due.pop() {
        let vertex = tree[place as usize].0;
        let neighbours = map.neighbours(vertex).iter().map(|next| next.vertex);
        children.extend(neighbours.filter(|&next| parents[next as usize] == vertex && next != vertex));
        children.sort_unstable();
        children.dedup();
        for child in children.drain(..) {
            due.extend((!map.is_group(child)).then_some(tree.len() as u32));
            tree.push((child, place));
        }
    }
    tree
}

/// Each vertex's parent on a way from an exchange along the edges that are laid.
pub fn orient(map: &Map, is_laid: &[bool]) -> Vec<Vertex> {
    let parents: Vec<_> = map.vertices().into_par_iter().map(|_| AtomicU32::new(NONE)).collect();
    map.exchanges().iter().for_each(|&root| parents[root as usize].store(root, Relaxed));
    map.exchanges().par_iter().with_max_len(1).for_each(|&root| {
        let mut due = vec![(root, root)];
        while let Some((vertex, parent)) = due.pop() {
            let laid = map.neighbours(vertex).iter().filter(|next| is_laid[next.edge as usize]);
            for child in laid.map(|next| next.vertex).filter(|&next| next != parent) {
                let is_new = parents[child as usize].compare_exchange(NONE, vertex, Relaxed, Relaxed).is_ok();
                due.extend(is_new.then_some((child, vertex)));
            }
        }
    });
    parents.into_iter().map(AtomicU32::into_inner).collect()
}

pub fn leader(leaders: &mut [u32], mut member: u32) -> u32 {
    while leaders[member as usize] != member {
        leaders[member as usize] = leaders[leaders[member as usize] as usize];
        member = leaders[member as usize];
    }
    member
}

/// Whether they were apart.
pub fn join(leaders: &mut [u32], members: [u32; 2]) -> bool {
    let [a, b] = members.map(|member| leader(leaders, member));
    leaders[a.max(b) as usize] = a.min(b);
    a != b
}
