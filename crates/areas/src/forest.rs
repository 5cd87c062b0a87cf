//! A plan, as each vertex's parent on its way to an exchange.

use crate::map::{MUST, Map, NONE, Vertex};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use search::{Cost, Solution};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use steiner::graph::Edge;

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
}

impl Forest {
    /// `None` unless the parents are a plan.
    pub fn new(map: &Map, parents: Vec<Vertex>) -> Option<Self> {
        let forest = Self { parents, cost: 0 };
        let is_rooted = map.exchanges().iter().all(|&root| forest.parent(root) == root);
        let laid = forest.parents.iter().filter(|&&parent| parent != NONE).count();
        let costs = map.vertices().into_par_iter().map(|vertex| map.cost(vertex, forest.parent(vertex)));
        let cost = costs.reduce(|| 0, Cost::saturating_add);
        (is_rooted && cost < MUST && forest.top_down(map).len() == laid).then_some(Self { cost, ..forest })
    }

    /// Mehlhorn's heuristic, for the cheapest drops of all sites, whether they pay or not.
    pub fn serving_all(map: &Map) -> Option<Self> {
        let wish = |site: Vertex| match (map.prize(site), map.is_group(site)) {
            (0, _) => NONE,
            (_, true) => {
                map.neighbours(site).iter().min_by_key(|next| next.cost).map_or(NONE, |next| next.vertex)
            }
            (_, false) => site,
        };
        let mut wishes: Vec<_> = map.vertices().into_par_iter().map(wish).collect();
        for &group in &map.instance.sites().groups {
            let tap = wishes[group as usize];
            wishes.get_mut(tap as usize).into_iter().for_each(|own| *own = tap);
        }
        Self::joined(map, wishes, |vertex| if map.prize(vertex) > 0 { MUST } else { 0 })
    }

    /// The `wishes` for each vertex's parent may hold cycles, and ways that end nowhere. It keeps all of them that it
    /// can, joins what is loose by shortest paths, and prunes the branches that do not pay. `None` if the map has no plan.
    pub fn mended(map: &Map, wishes: Vec<Vertex>) -> Option<Self> {
        Self::joined(map, wishes, |vertex| map.prize(vertex))
    }

    fn joined(map: &Map, mut wishes: Vec<Vertex>, prize: impl Fn(Vertex) -> Cost) -> Option<Self> {
        let distances = lead_to_nearest(map, &mut wishes);
        let mut parents = orient(map, &spanning_streets(map, &wishes, &distances));
        let drop_of = |group: Vertex| {
            let drops = map.neighbours(group).iter().filter(|next| parents[next.vertex as usize] != NONE);
            let best = drops.min_by_key(|next| (next.vertex != wishes[group as usize], next.cost));
            best.map_or(NONE, |next| next.vertex)
        };
        let groups = &map.instance.sites().groups;
        let drops: Vec<_> = groups.par_iter().map(|&group| drop_of(group)).collect();
        groups.iter().zip(drops).for_each(|(&group, drop)| parents[group as usize] = drop);

        let mut forest = Self { parents, cost: 0 };
        let order = forest.top_down(map).split_off(map.exchanges().len());
        let mut worth = Vec::from_iter(map.vertices().map(prize));
        for &vertex in order.iter().rev() {
            let parent = forest.parent(vertex);
            let own = &mut worth[vertex as usize];
            *own = if *own == MUST { MUST } else { own.saturating_sub(map.cost(vertex, parent)) };
            worth[parent as usize] = worth[parent as usize].saturating_add(worth[vertex as usize]);
        }
        for vertex in order {
            if worth[vertex as usize] == 0 || !forest.is_laid(forest.parent(vertex)) {
                forest.parents[vertex as usize] = NONE;
            }
        }
        Self::new(map, forest.parents)
    }

    pub fn of_solution(map: &Map, solution: &Solution) -> Option<Self> {
        let vertex = |number| map.instance.vertex_of(number);
        let edges = map.instance.edges_of(&solution.bytes)?.into_iter();
        let ends: Option<Vec<_>> = edges.map(|(from, to, _)| Some([vertex(from)?, vertex(to)?])).collect();
        Self::new(map, orient(map, &ends?))
    }

    pub fn solution(&self, map: &Map) -> Option<Solution> {
        map.instance.solution_on(self.parents.iter().map(|&parent| parent != NONE).collect())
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

    /// The exchanges, and then each vertex that they feed after its parent.
    pub fn top_down(&self, map: &Map) -> Vec<Vertex> {
        let (mut order, mut is_seen) = (map.exchanges().to_vec(), vec![false; self.parents.len()]);
        let mut due = order.clone();
        while let Some(vertex) = due.pop() {
            for child in self.children(map, vertex) {
                if !std::mem::replace(&mut is_seen[child as usize], true) {
                    order.push(child);
                    due.extend((!map.is_group(child)).then_some(child));
                }
            }
        }
        order
    }

    /// Makes all the changes, if they still apply and leave a cheaper plan.
    pub fn improve(&mut self, map: &Map, changes: &[Change]) -> bool {
        let gain = -cost_of(map, changes);
        if gain <= 0 || changes.iter().any(|change| self.parent(change.head) != change.old) {
            return false;
        }
        changes.iter().for_each(|change| self.parents[change.head as usize] = change.new);
        let mut fed = FxHashSet::default();
        let is_sound = changes.iter().all(|&Change { head, new, .. }| match new {
            NONE => self.children(map, head).next().is_none(),
            _ => self.is_fed(head, &mut fed),
        });
        if is_sound {
            self.cost -= gain as Cost;
        } else {
            changes.iter().for_each(|change| self.parents[change.head as usize] = change.old);
        }
        is_sound
    }

    fn is_fed(&self, mut vertex: Vertex, fed: &mut FxHashSet<Vertex>) -> bool {
        let mut way = FxHashSet::default();
        while !fed.contains(&vertex) && !self.is_exchange(vertex) {
            if !self.is_laid(vertex) || !way.insert(vertex) {
                return false;
            }
            vertex = self.parent(vertex);
        }
        fed.extend(way);
        true
    }
}

/// What the changes add to a plan's cost.
pub fn cost_of(map: &Map, changes: &[Change]) -> i64 {
    let cost = |head, parent| i128::from(map.cost(head, parent));
    let sum: i128 = changes.iter().map(|&Change { head, old, new }| cost(head, new) - cost(head, old)).sum();
    sum.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Has each junction with no wish point towards the nearest that has one, and gives its distance from there.
fn lead_to_nearest(map: &Map, wishes: &mut [Vertex]) -> Vec<Cost> {
    let is_laid = |vertex: Vertex| wishes[vertex as usize] != NONE && !map.is_group(vertex);
    let first_step = |vertex: Vertex| {
        if wishes[vertex as usize] != NONE || map.is_group(vertex) {
            let parent = wishes[vertex as usize];
            return (0, if parent == NONE || is_laid(parent) { parent } else { vertex });
        }
        let laid = map.neighbours(vertex).iter().filter(|next| is_laid(next.vertex));
        laid.map(|next| (next.cost + 1, next.vertex)).min().unwrap_or((Cost::MAX, NONE))
    };
    let (mut distances, firsts): (Vec<_>, Vec<_>) = map.vertices().into_par_iter().map(first_step).unzip();
    wishes.copy_from_slice(&firsts);
    let near = map.vertices().map(|vertex| (distances[vertex as usize], vertex));
    let mut queue = BinaryHeap::from_iter(near.filter(|(it, _)| (1..Cost::MAX).contains(it)).map(Reverse));
    while let Some(Reverse((distance, vertex))) = queue.pop() {
        for next in map.neighbours(vertex) {
            let (own, further) = (&mut distances[next.vertex as usize], distance + next.cost + 1);
            if further < *own {
                (*own, wishes[next.vertex as usize]) = (further, vertex);
                queue.push(Reverse((further, next.vertex)));
            }
        }
    }
    distances
}

/// Kruskal's forest, with the exchanges as one vertex, and the edges that are wished for before all others.
fn spanning_streets(map: &Map, wishes: &[Vertex], distances: &[Cost]) -> Vec<[Vertex; 2]> {
    let is_wished = |[a, b]: [Vertex; 2]| wishes[a as usize] == b || wishes[b as usize] == a;
    let way = |edge: &Edge| {
        edge.ends.iter().map(|&end| distances[end as usize]).fold(edge.cost, Cost::saturating_add)
    };
    let streets =
        map.graph().edges().par_iter().filter(|edge| !edge.ends.iter().any(|&end| map.is_group(end)));
    let mut streets: Vec<_> = streets.map(|edge| (!is_wished(edge.ends), way(edge), edge.ends)).collect();
    streets.par_sort_unstable();
    let mut leaders = Vec::from_iter(map.vertices());
    map.exchanges().iter().for_each(|&root| leaders[root as usize] = map.exchanges()[0]);
    streets.into_iter().map(|(.., ends)| ends).filter(|&ends| join(&mut leaders, ends)).collect()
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

fn orient(map: &Map, edges: &[[Vertex; 2]]) -> Vec<Vertex> {
    directed_from(map.vertices().len(), map.exchanges(), edges)
}

/// Each vertex's parent on a way from the roots along these edges.
pub fn directed_from(vertices: usize, roots: &[Vertex], edges: &[[Vertex; 2]]) -> Vec<Vertex> {
    let (mut last, mut earlier) = (vec![NONE; vertices], Vec::with_capacity(2 * edges.len()));
    for (end, &vertex) in (0..).zip(edges.as_flattened()) {
        earlier.push(std::mem::replace(&mut last[vertex as usize], end));
    }
    let (mut parents, mut due) = (vec![NONE; vertices], roots.to_vec());
    roots.iter().for_each(|&root| parents[root as usize] = root);
    while let Some(vertex) = due.pop() {
        let mut end = last[vertex as usize];
        while end != NONE {
            let other = edges.as_flattened()[end as usize ^ 1];
            if parents[other as usize] == NONE {
                parents[other as usize] = vertex;
                due.push(other);
            }
            end = earlier[end as usize];
        }
    }
    parents
}
