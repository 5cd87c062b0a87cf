//! The rings of a plan with protected sites: which cables lie on one, and how long each site's second route is.

use super::feed::Feed;
use crate::join::TOUCH_METRES;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// An edge that closes a ring has a node of its own, which stands for another.
pub struct Rings {
    /// For each node, its parent and the metres from its root.
    nodes: Vec<(Option<usize>, f64)>,
    /// For each node, the others that an edge joins it to, with that edge's metres and whether it is of the tree.
    others: Vec<Vec<(usize, f64, bool)>>,
    /// For each node, whether the edge that feeds it lies on a ring.
    pub is_on_one: Vec<bool>,
}

impl Rings {
    pub fn of(feed: &Feed) -> Self {
        let nodes = Vec::from_iter(feed.nodes.iter().map(|node| (node.parent.map(|own| own.0), node.metres)));
        Self::new(nodes, |node| feed.node_at(feed.nodes[node].vertex))
    }

    /// A node comes after its parent. `first` gives the one that it stands for, or itself.
    fn new(nodes: Vec<(Option<usize>, f64)>, first: impl Fn(usize) -> Option<usize>) -> Self {
        let (mut others, mut is_on_one) = (vec![Vec::new(); nodes.len()], vec![false; nodes.len()]);
        // For each node, one above it up to which all edges are known to be on rings.
        let mut tops = Vec::from_iter(0..nodes.len());
        for (number, &(parent, metres)) in nodes.iter().enumerate() {
            let Some((above, end)) = parent.zip(first(number)) else { continue };
            let metres = metres - nodes[above].1;
            others[above].push((end, metres, end == number));
            others[end].push((above, metres, end == number));
            is_on_one[number] |= end != number;
            let mut ends = if end == number { [end; 2] } else { [above, end].map(|own| top(&mut tops, own)) };
            while ends[0] != ends[1] {
                // All roots are one.
                ends.sort_unstable_by_key(|&own| (nodes[own].0.is_some(), own));
                let Some(next) = nodes[ends[1]].0 else { break };
                (is_on_one[ends[1]], tops[ends[1]]) = (true, next);
                ends[1] = top(&mut tops, next);
            }
        }
        Self { nodes, others, is_on_one }
    }

    /// For each node, the least length of two routes that share only cable on no ring, less its own route. `None` if that
    /// lies on no ring. One search finds all (Suurballe and Tarjan, 1984): each node that it settles cuts the tree, and
    /// the edges across that cut lead on from there.
    pub fn second_routes(&self) -> Vec<Option<f64>> {
        let nodes = &self.nodes;
        // In micrometres more than the shortest route. A part is of nodes that the tree still joins.
        let (mut extras, mut parts) = (vec![None; nodes.len()], Vec::with_capacity(nodes.len()));
        (0..nodes.len()).for_each(|own| parts.push(nodes[own].0.map_or(own, |above| parts[above])));
        let is_bridge = |from: usize, to: usize| nodes[to].0 == Some(from) && !self.is_on_one[to];
        let step = |from: usize, to: usize, (metres, is_of_tree): (f64, bool)| {
            let is_taken = is_of_tree && nodes[to].0 == Some(from) && !is_bridge(from, to);
            (!is_taken).then(|| ((1e6 * (metres + nodes[from].1 - nodes[to].1)).round() as u64, to))
        };
        let mut open = BinaryHeap::new();
        for (from, others) in self.others.iter().enumerate() {
            open.extend(nodes[from].0.is_none().then_some(Reverse((0, from))));
            let across = others.iter().filter(|other| parts[other.0] != parts[from]);
            open.extend(across.filter_map(|&(to, metres, _)| step(from, to, (metres, false))).map(Reverse));
        }
        let mut count = nodes.len();
        while let Some(Reverse((extra, node))) = open.pop() {
            if extras[node].is_some() {
                continue;
            }
            extras[node] = Some(extra);
            let mut moved = Vec::new();
            for part in self.smaller_parts(node, |own| extras[own].is_none()).into_iter().chain([vec![node]])
            {
                part.iter().for_each(|&own| parts[own] = count);
                moved.extend(part);
                count += 1;
            }
            for own in moved {
                for &(other, metres, is_of_tree) in
                    self.others[own].iter().filter(|it| parts[it.0] != parts[own])
                {
                    let steps =
                        [(own, other), (other, own)].into_iter().filter(|ends| extras[ends.1].is_none());
                    let steps = steps.filter_map(|(from, to)| step(from, to, (metres, is_of_tree)));
                    open.extend(steps.map(|(more, to)| Reverse((extra + more, to))));
                }
            }
        }
        let mut has_ring = Vec::from_iter((0..nodes.len()).map(|own| self.is_on_real_ring(own)));
        (0..nodes.len()).for_each(|own| has_ring[own] |= nodes[own].0.is_some_and(|above| has_ring[above]));
        let metres = |own: usize| Some(nodes[own].1 + extras[own].filter(|_| has_ring[own])? as f64 / 1e6);
        (0..nodes.len()).map(metres).collect()
    }

    /// The twin edges by which an exchange stands on its road are none.
    fn is_on_real_ring(&self, node: usize) -> bool {
        let (parent, metres) = self.nodes[node];
        self.is_on_one[node] && parent.is_some_and(|above| metres - self.nodes[above].1 > TOUCH_METRES)
    }

    /// What the tree's open nodes fall into round this one, but for a largest part. All are walked in step, so that one is
    /// walked no further than the next.
    fn smaller_parts(&self, node: usize, is_open: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
        let onward = |own: usize, from: usize| {
            let others = self.others[own].iter().filter(move |other| other.2 && other.0 != from);
            others.map(move |other| (other.0, own)).filter(|step| is_open(step.0))
        };
        let (mut walks, mut parts) =
            (Vec::from_iter(onward(node, node).map(|step| (vec![step], Vec::new()))), Vec::new());
        while walks.len() > 1 {
            walks.retain_mut(|(ahead, seen)| {
                match ahead.pop() {
                    Some((own, from)) => {
                        seen.push(own);
                        ahead.extend(onward(own, from));
                    }
                    None => parts.push(std::mem::take(seen)),
                }
                !seen.is_empty()
            });
        }
        parts
    }
}

fn top(tops: &mut [usize], mut node: usize) -> usize {
    while tops[node] != node {
        tops[node] = tops[tops[node]];
        node = tops[node];
    }
    node
}

#[test]
fn each_second_route_is_what_a_flow_of_two_costs_beyond_the_first() {
    use rand::{Rng, SeedableRng};
    for seed in 0..2000 {
        let mut dice = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let (size, roots) = (dice.random_range(3..14), dice.random_range(1..3));
        let (mut nodes, mut first) = (vec![(None, 0.0); roots], Vec::from_iter(0..size));
        for own in roots..size {
            let above = dice.random_range(0..own);
            nodes.push((Some(above), nodes[above].1 + f64::from(dice.random_range(0..9))));
        }
        for _ in 0..dice.random_range(0..6) {
            let [above, end] = [(); 2].map(|()| dice.random_range(0..size));
            let metres = (nodes[above].1 - nodes[end].1).abs() + f64::from(dice.random_range(0..9));
            nodes.push((Some(above), nodes[above].1 + metres));
            first.push(end);
        }
        let rings = Rings::new(nodes.clone(), |own| Some(first[own]));
        let found = rings.second_routes();
        for site in roots..size {
            // Bellman and Ford, on what the first route leaves.
            let route = Vec::from_iter(std::iter::successors(Some(site), |&own| nodes[own].0));
            let mut least =
                Vec::from_iter((0..size).map(|own| if own < roots { 0.0 } else { f64::INFINITY }));
            for own in (0..size).flat_map(|_| roots..nodes.len()) {
                let (above, end) = (nodes[own].0.unwrap(), first[own]);
                let (metres, is_taken) = (nodes[own].1 - nodes[above].1, route.contains(&own));
                if !is_taken || !rings.is_on_one[own] {
                    least[end] = least[end].min(least[above] + metres);
                }
                least[above] = least[above].min(least[end] + if is_taken { -metres } else { metres });
            }
            let has_ring = route.iter().any(|&own| rings.is_on_real_ring(own));
            assert_eq!(found[site], has_ring.then_some(least[site]), "seed {seed}, site {site}");
        }
    }
}
