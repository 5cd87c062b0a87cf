//! The plain solver lays each changed tree afresh, within the roads that are nearest to it. Its sites stay its own.

use super::trim::Tree;
use crate::forest::Forest;
use crate::map::{Kind, MUST, Map, NONE};
use crate::tuning::{MOMENT, PATIENCE, POLISH_GAP_PPM, POLISH_TIME};
use local::{Options, Run};
use rand::Rng;
use rayon::prelude::*;
use rules::Stop;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;
use steiner::graph::{EdgeId, Vertex};
use steiner::{Assurance, Settings};

/// A tree that has the same sites as in `base` is left alone, unless there are optional ones to choose among.
pub fn polished(map: &Map, plan: Forest, base: &Forest, random: &mut impl Rng, stop: &Stop) -> Forest {
    let (owners, seed) = (territories(map, &plan), random.random());
    let mut members = vec![Vec::new(); map.exchanges.len()];
    (0..)
        .zip(&owners)
        .filter(|own| *own.1 != NONE)
        .for_each(|(vertex, &owner)| members[owner as usize].push(vertex));
    let lucky = random.random_range(0..members.len());
    let tree = |(exchange, members): (usize, &Vec<Vertex>)| {
        let has_moved = |&site: &Vertex| {
            let owners = [&plan, base].map(|own| own.owners[site as usize] as usize == exchange);
            map.point(site).prize > 0 && owners[0] != owners[1]
        };
        let is_changed = plan.trees[exchange].iter().chain(&base.trees[exchange]).any(has_moved);
        let territory = Territory { map, plan: &plan, exchange, members, seed };
        let new =
            (plan.is_open(exchange) && (is_changed || exchange == lucky)).then(|| territory.best_tree(stop));
        new.flatten().unwrap_or_else(|| plan.edges_of(exchange).collect())
    };
    let edges: Vec<_> = members.par_iter().enumerate().with_max_len(1).flat_map_iter(tree).collect();
    Forest::of_plan(map, &edges).unwrap_or(plan)
}

/// For each vertex, the exchange whose tree is nearest.
fn territories(map: &Map, plan: &Forest) -> Vec<u32> {
    let mut owners = plan.owners.clone();
    let mut heap = BinaryHeap::new();
    let mut laid = plan.trees.iter().flatten().map(|&vertex| (0, vertex, plan.owners[vertex as usize]));
    while let Some((distance, vertex, owner)) = laid.next().or_else(|| heap.pop().map(|Reverse(own)| own)) {
        if plan.has(vertex) || owners[vertex as usize] == NONE {
            owners[vertex as usize] = owner;
            let ways =
                map.graph().neighbours(vertex).iter().filter(|_| map.point(vertex).kind != Kind::Group);
            let ways = ways
                .filter(|next| owners[next.vertex as usize] == NONE && !map.point(next.vertex).is_private);
            heap.extend(ways.map(|next| Reverse((next.cost.saturating_add(distance), next.vertex, owner))));
        }
    }
    owners
}

#[derive(Clone, Copy)]
struct Territory<'a> {
    map: &'a Map,
    plan: &'a Forest,
    exchange: usize,
    /// In rising order.
    members: &'a [Vertex],
    seed: u64,
}

impl Territory<'_> {
    /// `None` unless it is cheaper. If the optional sites that pay are too many, it tries again at the price that trims them.
    fn best_tree(&self, stop: &Stop) -> Option<Vec<EdgeId>> {
        let Self { map, plan, exchange, .. } = *self;
        let (mut best, mut price, mut places) =
            ((plan.net_cost(map, exchange), None), 0.0, vec![0; map.points.len()]);
        for _ in 0..3 {
            let Some(edges) = self.solve(price, stop) else { break };
            let (edges, needed) =
                Tree::new(map, &Forest::of_edges(map, edges), exchange, &mut places).fitted(map, exchange);
            let forest = Forest::of_edges(map, edges.iter().copied());
            if forest.overload(map) == 0 && forest.net_cost(map, exchange) < best.0 {
                best = (forest.net_cost(map, exchange), Some(edges));
            }
            if needed == 0.0 {
                break;
            }
            price = 0.9 * needed;
        }
        best.1
    }

    fn solve(&self, price: f64, stop: &Stop) -> Option<Vec<EdgeId>> {
        let Self { map, plan, exchange, members, seed } = *self;
        (!stop.is_set()).then_some(())?;
        let number = |vertex: Vertex| members.binary_search(&vertex).ok().map(|place| place as u32 + 1);
        let (mut ids, [mut edges, mut sites, mut groups]) = (Vec::new(), [const { String::new() }; 3]);
        for (own, &vertex) in (1..).zip(members) {
            for next in map.graph().neighbours(vertex).iter().filter(|next| next.vertex > vertex) {
                if let Some(other) = number(next.vertex) {
                    ids.push(next.edge);
                    _ = writeln!(edges, "E {own} {other} {}", next.cost);
                }
            }
            let point = map.point(vertex);
            let prize = point.prize.saturating_sub((price * f64::from(point.premises)) as Cost);
            _ = match point.kind {
                Kind::Root => writeln!(sites, "RootP {own}"),
                _ if point.prize == MUST => writeln!(sites, "T {own}"),
                _ if prize > 0 => writeln!(sites, "TP {own} {prize}"),
                _ => Ok(()),
            };
            if point.kind == Kind::Group {
                _ = writeln!(groups, "G {own}");
            }
        }
        let text = format!(
            "SECTION Graph\nNodes {}\nEdges {}\n{edges}END\nSECTION Terminals\nTerminals {}\n{sites}END\n\
             SECTION Groups\nGroups {}\n{groups}END\nEOF\n",
            members.len(),
            ids.len(),
            sites.lines().count(),
            groups.lines().count(),
        );
        let laid = plan.edges_of(exchange).map(|edge| map.ends(edge).map(|end| number(end).unwrap_or(1)));
        let bytes = [steiner::format::start::write(laid), text.into_bytes()].concat();
        let file = Arc::new(
            steiner::Instance::parse(&bytes, Settings::default().with_assurance(Assurance::Plain)).ok()?,
        );
        let run =
            Run::new(file.clone(), &Options { seed, ..Options::default() }, Some(POLISH_GAP_PPM), None, None)
                .ok()?;
        let mut left = PATIENCE + POLISH_TIME * members.len() as u32;
        while !left.is_zero() && !run.wait_for(MOMENT) {
            let is_held = stop.is_held().then(|| run.grant(0));
            left = if stop.is_set() { Duration::ZERO } else { left.saturating_sub(MOMENT) };
            is_held.inspect(|()| run.grant(1));
        }
        run.finish(Duration::ZERO, || false).ok()?;
        Some(file.edge_ids_of(&run.view().best?.bytes)?.into_iter().map(|own| ids[own as usize]).collect())
    }
}
