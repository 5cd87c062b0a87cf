//! Adds the branches that pay, and drops those that do not: the strong pruning of Johnson, Minkoff and Phillips (2000).
//!
//! A branch pays if it costs less than its leaves would lose by hanging elsewhere. For a site that is its prize, or a
//! dearer drop from another branch.

use super::{Tree, shortest_paths};
use crate::graph::{Graph, Neighbour, Vertex};
use crate::hub::Hub;
use crate::tuning::PRUNING_MOST_PASSES;
use search::Cost;

/// More than any branch costs.
const PRICELESS: i128 = 1 << 80;

/// Joins every site that it can by shortest paths, and then prunes. `length` gives an arc's, less any toll.
pub fn grow(graph: &Graph, hub: Hub, length: impl Fn(Vertex, &Neighbour) -> Cost) -> Option<Tree> {
    // Where tolls are low, a site may pass on what the hub sends it.
    let relays =
        |site| graph.neighbours(site).iter().any(|next| next.vertex != hub.vertex && length(site, next) == 0);
    // Once for each site, since any number of parallel edges may lead to it.
    let vertices = 0..graph.vertex_count() as Vertex;
    let is_put_off = Vec::from_iter(vertices.map(|vertex| hub.is_site(vertex) && !relays(vertex)));
    let all = shortest_paths::paths(graph, hub.vertex, |tail, next| {
        if tail == hub.vertex && is_put_off[next.vertex as usize] {
            Cost::MAX / 4
        } else {
            length(tail, next)
        }
    })?;
    Some(prune(graph, hub, &all))
}

/// The same, from what a tree has laid.
pub fn improve(graph: &Graph, hub: Hub, tree: &Tree) -> Option<Tree> {
    let (pruned, tolls) = (prune(graph, hub, tree), shortest_paths::tolls(graph));
    let links = pruned.as_graph(graph);
    let mut is_laid = vec![false; graph.edges().len()];
    for &edge in &pruned.edges {
        let ends = graph.edges()[edge as usize].ends;
        is_laid[edge as usize] =
            !ends.iter().any(|&end| hub.is_site(end) && links.neighbours(end).len() == 1);
    }
    let length = |_, next: &Neighbour| match is_laid[next.edge as usize] {
        true => 0,
        false => next.cost - tolls[next.vertex as usize],
    };
    grow(graph, hub, length).into_iter().chain([pruned]).min_by_key(|tree| tree.cost)
}

pub fn prune(graph: &Graph, hub: Hub, tree: &Tree) -> Tree {
    let trunk = Trunk::new(graph, hub.vertex, tree);
    let elsewhere =
        hub.hangs().then(|| trunk.best_part(hub)).flatten().map(|part| Trunk::new(graph, hub.vertex, &part));
    let pruned = [trunk].into_iter().chain(elsewhere).filter_map(Trunk::pruned);
    pruned.min_by_key(|tree| tree.cost).unwrap_or_else(|| tree.clone())
}

/// With no hub, a branch can still go if its leaves hang elsewhere for little more. `None` if there are no leaves.
pub fn prune_for_groups(graph: &Graph, tree: &Tree) -> Option<Tree> {
    graph.leaves().next()?;
    let root = graph.terminals().iter().min_by_key(|&&terminal| graph.is_leaf(terminal))?;
    Trunk::new(graph, *root, tree).pruned()
}

/// A tree without its leaves, in preorder.
struct Trunk<'a> {
    graph: &'a Graph,
    joints: Vec<Joint>,
    /// Where each vertex is among them, while it is in the tree.
    places: Vec<Option<u32>>,
    /// The joints and links that pruning has looked at.
    work: usize,
}

struct Joint {
    vertex: Vertex,
    parent: usize,
    /// A further ancestor, so that any is a logarithm's steps away (Myers 1983), and how many levels up it is.
    jump: (usize, usize),
    /// Of its edge to that.
    cost: Cost,
    /// Where its branch ends.
    end: usize,
    /// The leaves that hang from it, and at what cost.
    leaves: Vec<(Vertex, Cost)>,
}

impl<'a> Trunk<'a> {
    fn new(graph: &'a Graph, root: Vertex, tree: &Tree) -> Self {
        let links = tree.as_graph(graph);
        let (mut joints, mut places) = (Vec::<Joint>::new(), vec![None; graph.vertex_count()]);
        let mut stack = vec![(root, 0, 0)];
        while let Some((vertex, parent, cost)) = stack.pop() {
            let (place, mut leaves) = (joints.len(), Vec::new());
            places[vertex as usize] = Some(place as u32);
            for next in links.neighbours(vertex).iter().filter(|next| places[next.vertex as usize].is_none())
            {
                match links.neighbours(next.vertex).len() {
                    1 => leaves.push((next.vertex, next.cost)),
                    _ => stack.push((next.vertex, place, next.cost)),
                }
            }
            let jump = joints.get(parent).map_or((0, 0), |&Joint { jump: (first, levels), .. }| {
                let (second, more) = joints[first].jump;
                if levels == more { (second, levels + more + 1) } else { (parent, 1) }
            });
            joints.push(Joint { vertex, parent, jump, cost, end: place + 1, leaves });
        }
        for place in (1..joints.len()).rev() {
            let Joint { parent, end, .. } = joints[place];
            joints[parent].end = joints[parent].end.max(end);
        }
        Self { graph, joints, places, work: 0 }
    }

    /// The costs at which a leaf could hang from the trunk, and where.
    fn offers(&self, leaf: Vertex) -> impl Iterator<Item = (Cost, usize)> {
        let offer = |next: &Neighbour| Some((next.cost, self.places[next.vertex as usize]? as usize));
        self.graph.neighbours(leaf).iter().filter_map(offer)
    }

    /// A branch's credits add up to what its leaves would lose if it alone were dropped.
    fn credits(&self) -> Vec<i128> {
        let is_fixed = |joint: &Joint| i128::from(self.graph.is_terminal(joint.vertex)) * PRICELESS;
        let (mut credits, mut offers) = (Vec::from_iter(self.joints.iter().map(is_fixed)), Vec::new());
        for (place, joint) in self.joints.iter().enumerate().skip(1) {
            for &(leaf, cost) in &joint.leaves {
                offers.extend(self.offers(leaf));
                offers.sort_unstable();
                let (mut top, mut paid) = (place, i128::from(cost));
                for (cost, other) in offers.drain(..) {
                    credits[top] += i128::from(cost) - std::mem::replace(&mut paid, cost.into());
                    top = self.climb(top, other).last().unwrap_or(top);
                }
                credits[top] += PRICELESS;
            }
        }
        credits
    }

    /// Up from `start` to the first joint whose branch holds `other`.
    fn climb(&self, start: usize, other: usize) -> impl Iterator<Item = usize> {
        let holds = move |top: usize| (top..self.joints[top].end).contains(&other);
        std::iter::successors(Some(start), move |&top| {
            let Joint { parent, jump: (jump, _), .. } = self.joints[top];
            (!holds(top)).then(|| if holds(jump) { parent } else { jump })
        })
    }

    fn pruned(mut self) -> Option<Tree> {
        let mut worth = self.credits();
        for place in (1..self.joints.len()).rev() {
            worth[place] -= i128::from(self.joints[place].cost);
            // The credits do not know what has been dropped since.
            if worth[place] < 0 {
                let may_look = self.work < PRUNING_MOST_PASSES * self.graph.edges().len();
                worth[place] = if may_look { self.drop_unless_it_pays(place).max(0) } else { 0 };
            }
            worth[self.joints[place].parent] += worth[place].min(PRICELESS);
        }
        self.tree_on(|place| self.places[self.joints[place].vertex as usize].is_some())
    }

    /// Returns what it is worth.
    fn drop_unless_it_pays(&mut self, top: usize) -> i128 {
        let branch = top..self.joints[top].end;
        let (mut worth, mut members, mut moves, mut place) = (0, Vec::new(), Vec::new(), top);
        while let Some(joint) = self.joints[..branch.end].get(place) {
            self.work += 1;
            if self.places[joint.vertex as usize].is_none() {
                place = joint.end;
                continue;
            }
            for &(leaf, cost) in &joint.leaves {
                self.work += self.graph.neighbours(leaf).len();
                let offers = self.offers(leaf).filter(|(_, other)| !branch.contains(other));
                let Some((offer, other)) = offers.min() else { return PRICELESS };
                worth += i128::from(offer) - i128::from(cost);
                moves.push((other, (leaf, offer)));
            }
            worth -= i128::from(joint.cost);
            members.push(joint.vertex);
            place += 1;
        }
        if worth < 0 {
            members.into_iter().for_each(|vertex| self.places[vertex as usize] = None);
            moves.into_iter().for_each(|(other, leaf)| self.joints[other].leaves.push(leaf));
        }
        worth
    }

    /// With no root, the best plan may be one branch without all above it.
    fn best_part(&self, hub: Hub) -> Option<Tree> {
        let gain = |&(leaf, cost): &(Vertex, Cost)| {
            let prize = self.offers(leaf).find(|&(_, place)| place == 0).filter(|_| hub.is_site(leaf));
            prize.map_or(0, |(prize, _)| i128::from(prize) - i128::from(cost))
        };
        let mut worth: Vec<i128> =
            self.joints.iter().map(|joint| joint.leaves.iter().map(gain).sum()).collect();
        let mut pays = vec![false; worth.len()];
        for (place, joint) in self.joints.iter().enumerate().skip(1).rev() {
            let net = worth[place] - i128::from(joint.cost);
            pays[place] = net > 0;
            worth[joint.parent] += net.max(0);
        }
        let top = (1..worth.len()).max_by_key(|&place| worth[place])?;
        let mut is_kept = vec![false; worth.len()];
        for place in top..self.joints[top].end {
            is_kept[place] = place == top || pays[place] && is_kept[self.joints[place].parent];
        }
        self.tree_on(|place| is_kept[place])
    }

    fn tree_on(&self, is_kept: impl Fn(usize) -> bool) -> Option<Tree> {
        let mut chosen = vec![false; self.graph.vertex_count()];
        self.joints
            .iter()
            .enumerate()
            .for_each(|(place, joint)| chosen[joint.vertex as usize] = is_kept(place));
        self.graph.terminals().iter().for_each(|&terminal| chosen[terminal as usize] = true);
        Tree::spanning(self.graph, &chosen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::{Edge, Role};

    #[test]
    fn parallel_edges_to_a_site_do_not_each_lead_to_a_look_at_its_other_edges() {
        let edges = [[0, 1], [1, 2], [0, 2]]
            .into_iter()
            .flat_map(|ends| (1..=100).map(move |cost| Edge { ends, cost }));
        let graph = Graph::new(3, edges.collect(), vec![0, 1]).with_roles([(1, Role::Prize)]);
        let looks = std::cell::Cell::new(0);
        grow(&graph, Hub::at(&graph, 0), |_, next| {
            looks.set(looks.get() + 1);
            next.cost
        });
        assert!(looks.get() < 2_000, "{looks:?}");
    }

    #[test]
    fn no_climb_up_a_long_road_takes_many_steps() {
        let road = (0..10_000).map(|from| Edge { ends: [from, from + 1], cost: 1 }).collect();
        let graph = Graph::new(10_001, road, vec![0, 10_000]);
        let trunk = Trunk::new(&graph, 0, &Tree::new(&graph, (0..10_000).collect()));
        for other in 0..10_000 {
            let steps = Vec::from_iter(trunk.climb(9_999, other));
            assert!(steps.len() < 50 && steps.last() == Some(&other), "{steps:?}");
        }
    }

    #[test]
    fn a_branch_goes_if_its_group_can_hang_elsewhere_for_less() {
        for (drop, cost) in [(103, 113), (109, 115)] {
            let edges = [(0, 1, 10), (1, 2, 5), (2, 3, 100), (1, 3, drop)];
            let edges = edges.map(|(a, b, cost)| Edge { ends: [a, b], cost }).into();
            let graph = Graph::new(4, edges, vec![0, 3]).with_roles([(3, Role::Group)]);
            let pruned = prune_for_groups(&graph, &Tree::new(&graph, vec![0, 1, 2]));
            assert_eq!(pruned.map(|tree| tree.cost), Some(cost));
        }
    }
}
