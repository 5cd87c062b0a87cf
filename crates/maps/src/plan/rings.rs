//! The rings of a plan with protected sites: which cables lie on one, and how long each site's second route is.

use super::feed::Feed;
use crate::hashing::HashSet;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// An edge that closes a ring has a node of its own, which stands for another.
pub struct Rings<'a> {
    feed: &'a Feed<'a>,
    /// For each node, the others that an edge joins it to, but for its parent, with that edge's metres.
    others: Vec<Vec<(usize, f64)>>,
    /// For each node, whether the edge that feeds it lies on a ring.
    pub is_on_one: Vec<bool>,
}

impl<'a> Rings<'a> {
    pub fn of(feed: &'a Feed) -> Self {
        let (nodes, parent) = (&feed.nodes, |node: usize| Some(feed.nodes[node].parent?.0));
        let (mut others, mut is_on_one) = (vec![Vec::new(); nodes.len()], vec![false; nodes.len()]);
        for (number, node) in nodes.iter().enumerate() {
            let Some((above, end)) = parent(number).zip(feed.node_at(node.vertex)) else { continue };
            let metres = node.metres - nodes[above].metres;
            others[above].push((end, metres));
            if end != number {
                others[end].push((above, metres));
                is_on_one[number] = true;
                // A node comes after its parent, and all roots are one.
                let mut ends = [above, end];
                while ends[0] != ends[1] {
                    ends.sort_unstable_by_key(|&own| (parent(own).is_some(), own));
                    let Some(next) = parent(ends[1]) else { break };
                    is_on_one[std::mem::replace(&mut ends[1], next)] = true;
                }
            }
        }
        Self { feed, others, is_on_one }
    }

    /// The least length of two routes that share only cable on no ring, less the node's own route (Suurballe 1974).
    /// `None` if that lies on no ring.
    pub fn second_route(&self, site: usize) -> Option<f64> {
        let nodes = &self.feed.nodes;
        let parent = |node: usize| Some(nodes[node].parent?.0);
        let first = HashSet::<_>::from_iter(std::iter::successors(Some(site), |&node| parent(node)));
        first.iter().any(|&node| self.is_on_one[node]).then_some(())?;
        // Towards the roots, in micrometres that each step adds to the shortest route. The first route runs only outwards.
        let (mut open, mut done) = (BinaryHeap::from([Reverse((0u64, site))]), HashSet::default());
        while let Some(Reverse((extra, node))) = open.pop() {
            let Some(above) = parent(node) else { return Some(nodes[site].metres + extra as f64 / 1e6) };
            if !done.insert(node) {
                continue;
            }
            open.extend((!first.contains(&node) || !self.is_on_one[node]).then_some(Reverse((extra, above))));
            for &(other, metres) in self.others[node].iter().filter(|other| !done.contains(&other.0)) {
                let longer = metres + nodes[other].metres - nodes[node].metres;
                let is_given_back = first.contains(&other) && parent(other) == Some(node);
                open.push(Reverse((
                    extra + if is_given_back { 0 } else { (1e6 * longer).round() as u64 },
                    other,
                )));
            }
        }
        None
    }
}
