//! What the ends of a plan's cables are called, and whose each drop is.

use super::atlas::{Atlas, Laid};
use super::feed::{Feed, Node};
use crate::earth;
use crate::hashing::HashMap;
use crate::join::TOUCH_METRES;
use crate::model::legend::Stretch;
use crate::price::role::Role;
use disjoint::DisjointSet;
use std::borrow::Cow;

/// Nodes with no cable between them are one end. That goes by the id of the site that is there, or else by a vertex's number.
pub struct Ends {
    /// For each node, the first of its end.
    first: Vec<usize>,
    /// For each of those, the stop that it is named for.
    stop: Vec<Option<usize>>,
    /// The stop that is fewest edges beyond each node.
    nearest: Vec<Option<usize>>,
    /// Whether a road, or cable that is no drop, passes each node, be it laid or not.
    is_on_trunk: Vec<bool>,
    /// For a node part of the way along a drop, those at which the drop begins and ends. For any other, itself.
    span: Vec<[u32; 2]>,
}

fn is_drop(stretch: &Stretch) -> bool {
    matches!(stretch.1, Role::Drop | Role::ExistingDrop)
}

impl Ends {
    /// For each vertex of the instance's graph, whether a road passes it, or cable that is no drop.
    pub fn trunk(atlas: &Atlas) -> Vec<bool> {
        let graph = atlas.instance.graph();
        let mut is_on_it = vec![false; graph.vertex_count()];
        let edges =
            (1..=graph.edges().len()).filter(|&edge| atlas.stretch(edge).is_some_and(|own| !is_drop(own)));
        edges.flat_map(|edge| atlas.vertices(edge)).for_each(|end| is_on_it[end as usize] = true);
        is_on_it
    }

    /// `drawn` are the nodes that a cable leads to.
    pub fn new<'a>(
        atlas: &Atlas,
        feed: &Feed,
        trunk: &[bool],
        drawn: impl Iterator<Item = &'a usize>,
    ) -> Self {
        let (nodes, mut is_drawn) = (&feed.nodes, vec![false; feed.nodes.len()]);
        drawn.for_each(|&node| is_drawn[node] = true);
        let (mut first, mut stop) = (Vec::from_iter(0..nodes.len()), vec![None; nodes.len()]);
        let place = |node: usize| atlas.places.coordinates(nodes[node].vertex);
        for (number, node) in nodes.iter().enumerate() {
            let above = node.parent.filter(|_| !is_drawn[number]);
            first[number] = above.map_or(number, |(above, _)| first[above]);
            // A site that is only within reach is elsewhere.
            let is_here = above.is_none_or(|(above, edge)| {
                let Laid { edge, ends, .. } = feed.laid[edge];
                place(above) == place(number)
                    || atlas.has_tip(node.vertex, nodes[above].vertex)
                    || atlas.stretch(edge).is_some()
                    || earth::length(&atlas.polyline(edge, ends)) <= TOUCH_METRES
            });
            stop[first[number]] = stop[first[number]].or(node.stop.filter(|_| is_here));
        }
        // A ring may be closed where there is no cable.
        let closing = (0..nodes.len()).filter(|&own| !is_drawn[own] && nodes[own].is_on_a_ring == Some(true));
        let mut same = DisjointSet::with_len(if closing.clone().next().is_some() { nodes.len() } else { 0 });
        closing
            .for_each(|own| _ = same.join(first[own], first[feed.node_at(nodes[own].vertex).unwrap_or(own)]));
        let mut leaders = HashMap::default();
        for number in 0..same.len() {
            let leader = *leaders.entry(same.root_of(first[number])).or_insert(first[number]);
            stop[leader] = stop[leader].or(stop[first[number]]);
            first[number] = leader;
        }
        let mut nearest = vec![None; nodes.len()];
        for (number, node) in nodes.iter().enumerate().rev() {
            nearest[number] = node.stop.map(|stop| (number, stop)).or(nearest[number]);
            if let Some((parent, _)) = node.parent {
                nearest[parent] = nearest[parent].into_iter().chain(nearest[number]).min();
            }
        }
        let is_on_trunk = |(number, node): (usize, &Node)| {
            atlas.instance.vertex_of(node.vertex).is_some_and(|own| trunk[own as usize])
                && feed.node_at(node.vertex) == Some(number)
        };
        let mut is_on_trunk = Vec::from_iter(nodes.iter().enumerate().map(is_on_trunk));
        // A new drop may meet another, or a built one, on a road that has since been banned.
        let mut is_foot = vec![false; nodes.len()];
        let of = |role| {
            feed.laid.iter().filter(move |laid| atlas.stretch(laid.edge).is_some_and(|own| own.1 == role))
        };
        let built = of(Role::ExistingDrop).flat_map(|laid| laid.ends);
        built.filter_map(|end| feed.node_at(end)).for_each(|node| is_foot[node] = true);
        for foot in of(Role::Drop).filter_map(|laid| feed.node_at(laid.ends[1])) {
            is_on_trunk[foot] |= std::mem::replace(&mut is_foot[foot], true) && stop[first[foot]].is_none();
        }
        let nearest = nearest.into_iter().map(|found| found.map(|(_, stop)| stop)).collect();
        let mut ends = Self { first, stop, nearest, is_on_trunk, span: Vec::new() };
        ends.span = ends.spans(atlas, feed);
        ends
    }

    fn spans(&self, atlas: &Atlas, feed: &Feed) -> Vec<[u32; 2]> {
        let mut span = Vec::from_iter((0..feed.nodes.len() as u32).map(|node| [node; 2]));
        let is_midway = |node: usize| !self.is_on_trunk[node] && self.stop_at(node).is_none();
        let drops = feed.nodes.iter().enumerate().filter_map(|(number, node)| {
            let (parent, edge) = node.parent?;
            atlas.stretch(feed.laid[edge].edge).is_some_and(is_drop).then_some((parent, number))
        });
        drops.clone().filter(|own| is_midway(own.1)).for_each(|(from, to)| span[to][0] = span[from][0]);
        drops.clone().rev().filter(|own| is_midway(own.0)).for_each(|(from, to)| span[from][1] = span[to][1]);
        // The middle of a plan may lie on a drop, which then runs both ways from there.
        let mut walls = drops.filter(|own| own.0 == 0 && is_midway(0)).map(|(_, to)| span[to][1]);
        if let Some(wall) = walls.find(|&end| !self.is_on_trunk[end as usize] && !is_midway(end as usize)) {
            span.iter_mut().filter(|own| own[0] == 0).for_each(|own| own[0] = wall);
        }
        span
    }

    fn stop_at(&self, node: usize) -> Option<usize> {
        self.stop[self.first[node]]
    }

    pub fn id<'a>(&self, atlas: &Atlas, feed: &Feed<'a>, node: usize) -> Cow<'a, str> {
        // The node that closes a ring is a second one at its vertex.
        let first = self.first[feed.node_at(feed.nodes[node].vertex).unwrap_or(node)];
        self.stop[first]
            .map_or_else(|| atlas.name_of(feed.nodes[first].vertex).into(), |stop| feed.stops[stop].id.into())
    }

    /// That a drop between these two nodes is for: the one at the end that is off the trunk, whichever way it is fed.
    /// One that stops short is for the site that it `aims_at`.
    pub fn site(&self, start: usize, end: usize, aims_at: impl Fn(usize) -> bool) -> Option<usize> {
        let [behind, ahead] = [self.span[start][0], self.span[end][1]].map(|node| node as usize);
        let off_trunk = |node: usize| self.stop_at(node).filter(|_| !self.is_on_trunk[node]);
        (off_trunk(ahead).or(off_trunk(behind)).or(self.stop_at(ahead)))
            .or_else(|| {
                self.stop_at(behind)
                    .filter(|_| self.is_on_trunk[ahead] || !self.nearest[end].is_some_and(aims_at))
            })
            .or(self.nearest[end])
            .or(self.stop_at(behind))
    }
}
