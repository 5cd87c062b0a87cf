//! The order in which one unit of flow is carried from sink to sink, and the sinks that can be passed over.
//!
//! Where sites have a long reach, most are served by cable that is laid for others, and never need a row. Such a
//! *spare* group is only tested. Neighbours are mostly missed together, and serving the farthest mostly serves the
//! rest, so only the farthest few get cuts.

use super::carry::{Flow, NEARLY_WHOLE, nearly_whole};
use super::chains::Chains;
use super::digraph::Digraph;
use super::rims::{Chain, Inlet};
use super::row::{Kind, Row, reduced_costs};
use super::visits::{Found, Visits};
use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{
    LEAST_PLEDGE, SKIM_PRIZE_SHARE, SKIM_SINK_SHARE, SPARE_FEWEST_TESTS, SPARE_JUNCTIONS_PER_INLET,
    SPARE_MOST_PER_CHAIN, SPARE_TESTS_PER_SERVED, TOUR_SITES_PER_RICH,
};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::ops::Range;

pub(super) struct Tour<'a> {
    pub digraph: &'a Digraph,
    pub chains: &'a Chains,
    pub rows: &'a [Row],
    pub values: &'a [f64],
    /// Added to every arc, which favours cuts of few arcs.
    pub creep: f64,
    /// A spare group is missed if less than this can reach it.
    pub enough_for_spare: f64,
    /// Whether a leaf gets only the cut round itself. With nothing laid, creep would be sent all over the map for each.
    pub is_first: bool,
    /// Whether it seeks only the cuts round districts, for which a sample of the sinks will do.
    pub skims: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stop {
    sink: Vertex,
    is_spare: bool,
    #[serde(skip)]
    rank: u32,
    /// The junction that stands in for it, once another thread has served it.
    source: Option<Vertex>,
    /// What is left of its prize.
    surplus: Option<f64>,
}

/// The vertices in the order of a walk round a tree of shortest paths. Those that it cannot reach come last.
/// It takes the largest branch first, since a flow's search runs on until it meets served sinks. Among junctions
/// that leaves to the end the sites that the root serves for their prizes, which is seven times less work.
pub(super) fn walk(digraph: &Digraph, lengths: &[u64]) -> Vec<Vertex> {
    let depth = digraph.distances(&[digraph.root], Direction::Along, lengths, u64::MAX);
    let (mut tree, mut seen) = (vec![(digraph.root, 0)], vec![false; depth.len()]);
    seen[digraph.root as usize] = true;
    let mut place = 0;
    while let Some(&(tail, _)) = tree.get(place) {
        for (head, arc) in digraph.outgoing(tail) {
            let is_shortest =
                depth[tail as usize].saturating_add(lengths[arc as usize]) == depth[head as usize];
            if is_shortest && !std::mem::replace(&mut seen[head as usize], true) {
                tree.push((head, place));
            }
        }
        place += 1;
    }
    let (mut sizes, mut ranks) = (vec![1; tree.len()], vec![0; tree.len()]);
    (1..tree.len()).rev().for_each(|place| sizes[tree[place].1] += sizes[place]);
    let mut places = Vec::from_iter(1..tree.len());
    for siblings in places.chunk_by_mut(|&a, &b| tree[a].1 == tree[b].1) {
        let is_last_sink = |place: usize| digraph.required[tree[place].0 as usize] && sizes[place] == 1;
        siblings.sort_by_key(|&place| (!is_last_sink(place), Reverse(sizes[place])));
        let mut rank = ranks[tree[siblings[0]].1] + 1;
        for &place in &*siblings {
            (ranks[place], rank) = (rank, rank + sizes[place]);
        }
    }
    let mut walk = vec![digraph.root; tree.len()];
    tree.iter().zip(ranks).for_each(|(&(vertex, _), rank)| walk[rank] = vertex);
    walk.extend(digraph.vertices().filter(|&vertex| !seen[vertex as usize]));
    walk
}

/// Of an arc in a walk, which is to follow the values, and to differ from round to round. A short cut over an
/// idle arc would lead to sinks whose flow has yet to come the long way round.
pub(super) fn length(value: f64, random: &mut impl Rng) -> u64 {
    (random.random_range(50.0..150.0) / (value + 0.005).powi(2)) as u64
}

/// Whoever first finds a town cut off gets its cuts, and hides them from the others. A poor site would only be
/// forgone for them, and a trunk would get its price from one prize in each round.
fn put_the_rich_first(stops: &mut [Stop]) {
    let wealth = |stop: &&mut Stop| stop.surplus.map_or(u64::MAX, |surplus| surplus as u64);
    for richest in stops.chunks_mut(TOUR_SITES_PER_RICH).filter_map(|near| near.iter_mut().max_by_key(wealth))
    {
        (richest.rank, richest.source, richest.is_spare) = (0, None, false);
    }
    stops.sort_by_key(|stop| stop.rank);
}

impl Tour<'_> {
    pub fn seek_cuts(
        &self,
        random: &mut (impl Rng + Send),
        (visits, quota): (&mut Visits, u64),
        effort: &mut Effort,
    ) {
        let (stops, empty) = effort.beside(|_| self.stops(random), |_| self.flow());
        effort.spend(40 * self.chains.count() as u64 + 10 * self.digraph.edge_count() as u64);
        visits.go_on(stops.len(), quota, effort, || self.visitor(empty.clone(), &stops));
        self.conclude(visits);
    }

    pub fn flow(&self) -> Flow<'_> {
        Flow::new(self.digraph, self.chains, self.values, self.creep, self.skims)
    }

    /// For [`Visits::go_on`].
    pub fn visitor(
        &self,
        mut flow: Flow,
        stops: &[Stop],
    ) -> impl FnMut(Range<usize>, usize, &mut Found) -> u64 {
        let Self { digraph, chains, creep, is_first, .. } = *self;
        let reach = (SPARE_JUNCTIONS_PER_INLET / (1.0 - self.enough_for_spare)) as usize;
        move |passed, place, found| {
            // Otherwise each stretch would draw its first flow all the way from the root.
            stops[passed].iter().filter_map(|stop| stop.source).for_each(|source| flow.make_source(source));
            let Stop { sink, is_spare, surplus, .. } = stops[place];
            match is_spare {
                true => found.missed.extend(flow.test(sink, self.enough_for_spare, reach)),
                false if is_first && digraph.is_leaf(sink) => {
                    let inlets = chains.inlets(digraph, sink);
                    let arcs = inlets.iter().filter_map(|inlet| inlet.live_arc(digraph));
                    found.cuts.push(Row::new(Kind::Cut(sink), arcs, []));
                }
                false => found.cuts.extend(flow.serve(sink, 1.0 - creep.max(1e-5), surplus)),
            }
            flow.take_work()
        }
    }

    pub fn conclude(&self, visits: &mut Visits) {
        if visits.are_over() {
            visits.found.cuts.extend(self.farthest(std::mem::take(&mut visits.found.missed)));
        }
    }

    fn add_surpluses(&self, stops: &mut [Stop]) {
        let digraph = self.digraph;
        let reduced = reduced_costs(&digraph.costs, self.rows);
        for stop in stops.iter_mut().filter(|stop| digraph.is_leaf(stop.sink)) {
            let prize =
                digraph.incoming(stop.sink).find(|way| way.0 == digraph.root).map(|way| way.1 as usize);
            stop.surplus =
                prize.map(|prize| reduced[prize].max(LEAST_PLEDGE * digraph.costs[prize / 2] as f64));
        }
    }

    pub fn stops(&self, random: &mut impl Rng) -> Vec<Stop> {
        let Self { digraph, chains, values, .. } = *self;
        let junctions = &chains.junctions;
        let lasts = || (0..chains.count() as Chain).map(|chain| chains.last(chain) as usize);
        let lengths =
            lasts().map(|arc| length(values[arc], random) << if digraph.alive[arc] { 0 } else { 8 });
        let walk = walk(junctions, &Vec::from_iter(lengths));
        let (mut ranks, mut inflows) = (vec![0; walk.len()], vec![1.0; walk.len()]);
        for (rank, &junction) in (0..).zip(&walk).skip(1) {
            ranks[junction as usize] = rank;
            inflows[junction as usize] = chains.inflow(junction, values);
        }
        let mut has_rows = vec![false; digraph.vertex_count()];
        for row in self.rows {
            if let Kind::Cut(sink) = row.kind {
                has_rows[sink as usize] = true;
            }
        }
        let value = |inlet: &Inlet| inlet.arc.map_or(1.0, |arc| values[arc as usize]);
        let stop = |&sink: &Vertex| {
            let inlets = chains.inlets(digraph, sink);
            // The end of a tap's street from which more of the tree comes.
            let feeder = |inlet: &Inlet| {
                let ways = inlet.tap.into_iter().flat_map(|tap| [tap, chains.facing(tap)]);
                let way = ways.max_by(|&a, &b| values[a as usize].total_cmp(&values[b as usize]));
                way.and_then(|way| chains.chain_of(way)).map_or(inlet.junction, |chain| chains.tail(chain))
            };
            let is_spare = !has_rows[sink as usize]
                && !matches!(inlets[..], [] | [Inlet { chain: None, .. }])
                && digraph.is_leaf(sink)
                && chains.are_long();
            let share = |inlet: &Inlet| {
                let at_tap = |tap: u32| values[tap as usize] + values[chains.facing(tap) as usize];
                value(inlet).min(inlet.tap.map_or(inflows[inlet.junction as usize], at_tap))
            };
            if is_spare && inlets.iter().any(|inlet| share(inlet) >= self.enough_for_spare) {
                return None;
            }
            // Sites that the root serves for their prizes are no neighbours for that.
            let merit = |inlet: &Inlet| if inlet.junction == junctions.root { -1.0 } else { share(inlet) };
            let best = inlets.iter().max_by(|a, b| merit(a).total_cmp(&merit(b)));
            let rank = best.map_or(u32::MAX, |best| ranks[feeder(best) as usize]);
            // A source hides the cuts that hold it. Where groups overlap, or may be left out, those are other sinks' own.
            let is_forgone =
                |inlet: &Inlet| inlet.junction == junctions.root && value(inlet) > 1.0 - NEARLY_WHOLE;
            let is_apart = !chains.are_long() && !inlets.iter().any(is_forgone);
            let source =
                best.filter(|best| is_apart || share(best) >= nearly_whole(chains, self.creep)).map(feeder);
            Some(Stop { sink, is_spare, rank, source, surplus: None })
        };
        let share = if digraph.with_prizes.is_some() { (k!("SKIM_PRIZE_SHARE", SKIM_PRIZE_SHARE) as f64) } else { (k!("SKIM_SINK_SHARE", SKIM_SINK_SHARE) as f64) };
        let sample = digraph.sinks.iter().filter(|_| !self.skims || random.random_bool(share));
        let mut stops: Vec<_> = sample.filter_map(stop).collect();
        // These need no test.
        let is_far_off = |stop: &mut Stop| {
            stop.is_spare
                && chains.inlets(digraph, stop.sink).iter().map(value).sum::<f64>() < self.enough_for_spare
        };
        let far_off = Vec::from_iter(
            stops.extract_if(.., is_far_off).map(|stop| (stop.sink, Stop { is_spare: false, ..stop })),
        );
        // Neighbours are missed together, so a sample finds them.
        let spare = stops.iter().filter(|stop| stop.is_spare).count();
        let tests = SPARE_TESTS_PER_SERVED * (stops.len() - spare) as f64;
        let sample = (tests.max(SPARE_FEWEST_TESTS) / spare as f64).min(1.0);
        stops.retain(|stop| !stop.is_spare || random.random_bool(sample));
        stops.extend(self.farthest(far_off));
        stops.sort_by_key(|stop| stop.rank);
        if digraph.with_prizes.is_some() {
            self.add_surpluses(&mut stops);
            if chains.are_long() {
                put_the_rich_first(&mut stops);
            }
        }
        stops
    }

    /// Of the missed groups that lie along one chain, keeps only the few that are farthest from the LP's tree.
    fn farthest<T>(&self, mut missed: Vec<(Vertex, T)>) -> Vec<T> {
        let Self { digraph, chains, values, .. } = *self;
        if missed.len() > 1 {
            // Along a chain, from its tail.
            let own = |(arc, value): (usize, &f64)| (digraph.costs[arc / 2] as f64 * (1.0 - value)) as f32;
            let mut unpaid = Vec::from_iter(values.iter().enumerate().map(own));
            for pair in chains.long_ones().flat_map(|arcs| arcs.windows(2)) {
                unpaid[pair[1] as usize] += unpaid[pair[0] as usize];
            }
            let unpaid = |arc: u32| unpaid[arc as usize] as u64;
            let lengths =
                Vec::from_iter((0..chains.count() as Chain).map(|chain| unpaid(chains.last(chain))));
            let depths =
                chains.junctions.distances(&[chains.junctions.root], Direction::Along, &lengths, u64::MAX);
            let depth =
                |inlet: &Inlet| depths[inlet.junction as usize].saturating_add(inlet.arc.map_or(0, unpaid));
            missed.sort_by_cached_key(|&(sink, _)| {
                Reverse(chains.inlets(digraph, sink).iter().map(depth).min())
            });
        }
        let mut taken = vec![0u8; chains.count()];
        missed.retain(|&(sink, _)| {
            let inlets = chains.inlets(digraph, sink);
            let own = || inlets.iter().filter_map(|inlet| inlet.chain);
            let is_apart = own().all(|chain| taken[chain as usize] < SPARE_MOST_PER_CHAIN);
            own().filter(|_| is_apart).for_each(|chain| taken[chain as usize] += 1);
            is_apart
        });
        missed.into_iter().map(|(_, row)| row).collect()
    }
}
