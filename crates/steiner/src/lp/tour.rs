//! The order in which one unit of flow is carried from sink to sink, and the sinks that can be passed over.
//!
//! Where sites have a long reach, most are served by cable that is laid for others, and never need a row. Such a
//! *spare* group is only tested. Neighbours are mostly missed together, and serving the farthest mostly serves the
//! rest, so only the farthest few get cuts.

use super::carry::Flow;
use super::chains::{Chain, Chains, Inlet};
use super::digraph::Digraph;
use super::row::{Kind, Row};
use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{SPARE_JUNCTIONS_PER_INLET, SPARE_MOST_PER_CHAIN, TOUR_MOST_STRETCHES};
use rand::Rng;
use std::cmp::Reverse;

/// A neighbour that sent a leaf this much becomes a source, which spares long hauls when the walk turns back.
/// It can hide only cuts that are violated by less than the rest.
pub(super) const NEARLY_WHOLE: f64 = 0.9;

pub(super) struct Tour<'a> {
    pub digraph: &'a Digraph,
    pub chains: &'a Chains,
    pub rows: &'a [Row],
    pub values: &'a [f64],
    /// Added to every arc, which favours cuts of few arcs.
    pub creep: f64,
    /// A spare group is missed if less than this can reach it.
    pub enough_for_spare: f64,
    /// Below 1, only this share of the spare groups is tested. Above, each test looks so much further.
    pub thoroughness: f64,
}

struct Stop {
    sink: Vertex,
    is_spare: bool,
    rank: u32,
    /// The junction that serving it is likely to make a source.
    source: Option<Vertex>,
}

/// The vertices in the order of a walk round a tree of shortest paths, and their depths in it.
/// Those that it cannot reach come last.
pub(super) fn walk(digraph: &Digraph, lengths: &[u64]) -> (Vec<Vertex>, Vec<u64>) {
    let depth = digraph.distances(&[digraph.root], Direction::Along, lengths, u64::MAX);
    let (mut stack, mut seen, mut walk) = (vec![digraph.root], vec![false; depth.len()], vec![]);
    seen[digraph.root as usize] = true;
    while let Some(tail) = stack.pop() {
        walk.push(tail);
        for (head, arc) in digraph.outgoing(tail) {
            let is_shortest = depth[tail as usize] + lengths[arc as usize] == depth[head as usize];
            if is_shortest && !std::mem::replace(&mut seen[head as usize], true) {
                if digraph.is_leaf(head) { &mut walk } else { &mut stack }.push(head);
            }
        }
    }
    walk.extend(digraph.vertices().filter(|&vertex| !seen[vertex as usize]));
    (walk, depth)
}

/// Of an arc in a walk, which is to follow the values, and to differ from round to round.
pub(super) fn length(value: f64, random: &mut impl Rng) -> u64 {
    (random.random_range(500.0..1500.0) / (value + 0.02)) as u64
}

impl Tour<'_> {
    pub fn violated_cuts(&self, random: &mut (impl Rng + Send), effort: &mut Effort) -> Vec<Row> {
        let Self { digraph, chains, values, creep, .. } = *self;
        let (stops, empty) =
            effort.beside(|_| self.stops(random), |_| Flow::new(digraph, chains, values, creep));
        effort.spend(40 * chains.count() as u64 + 10 * digraph.edge_count() as u64);
        // Ten sinks in thousands take half the work, and lie close together. Shorter stretches part them, but each
        // begins with no flow.
        let count = effort.threads().pow(2).min(TOUR_MOST_STRETCHES);
        let stretches =
            (0..count).map(|index| index * stops.len() / count..(index + 1) * stops.len() / count);
        let reach = (SPARE_JUNCTIONS_PER_INLET * self.thoroughness.max(1.0)) as usize;
        let found = effort.share(stretches.filter(|stretch| !stretch.is_empty()), |stretch, effort| {
            let (mut flow, mut rows, mut missed) = (empty.clone(), vec![], vec![]);
            stops[..stretch.start]
                .iter()
                .filter_map(|stop| stop.source)
                .for_each(|source| flow.make_source(source));
            for &Stop { sink, is_spare, .. } in &stops[stretch] {
                match is_spare {
                    true => missed.extend(flow.test(sink, self.enough_for_spare, reach)),
                    false => rows.extend(flow.serve(sink, 1.0 - creep.max(1e-5))),
                }
                if !effort.spend(flow.take_work()) {
                    break;
                }
            }
            (rows, missed)
        });
        let (rows, missed): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        rows.into_iter().flatten().chain(self.farthest(missed.into_iter().flatten().collect())).collect()
    }

    fn stops(&self, random: &mut impl Rng) -> Vec<Stop> {
        let Self { digraph, chains, values, .. } = *self;
        let junctions = &chains.junctions;
        let lasts = || (0..chains.count() as Chain).map(|chain| chains.last(chain) as usize);
        let lengths =
            lasts().map(|arc| length(values[arc], random) << if digraph.alive[arc] { 0 } else { 16 });
        let (walk, depths) = walk(junctions, &Vec::from_iter(lengths));
        let (mut ranks, mut inflows) = (vec![0; walk.len()], vec![1.0; walk.len()]);
        for (rank, &junction) in (0..).zip(&walk).skip(1) {
            ranks[junction as usize] = rank;
            inflows[junction as usize] =
                junctions.incoming(junction).map(|link| values[chains.last(link.1) as usize]).sum();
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
            let is_spare =
                !has_rows[sink as usize] && inlets.len() > 1 && digraph.is_leaf(sink) && chains.are_long();
            let passes =
                |inlet: &&Inlet, least: f64| value(inlet).min(inflows[inlet.junction as usize]) >= least;
            // Sites that the root serves for their prizes are no neighbours for that.
            let depth = |inlet: &&Inlet| {
                let last = (1000.0 / (value(inlet) + 0.02)) as u64;
                (inlet.junction == junctions.root, depths[inlet.junction as usize].saturating_add(last))
            };
            let rank =
                inlets.iter().min_by_key(depth).map_or(u32::MAX, |inlet| ranks[inlet.junction as usize]);
            let whole = inlets.iter().find(|inlet| passes(inlet, NEARLY_WHOLE)).map(|inlet| inlet.junction);
            let source = chains.junction(sink).or(whole);
            let is_served = is_spare && inlets.iter().any(|inlet| passes(&inlet, self.enough_for_spare));
            (!is_served).then_some(Stop { sink, is_spare, rank, source })
        };
        let mut stops: Vec<_> = digraph.sinks.iter().filter_map(stop).collect();
        // These need no test.
        let is_far_off = |stop: &mut Stop| {
            stop.is_spare
                && chains.inlets(digraph, stop.sink).iter().map(value).sum::<f64>() < self.enough_for_spare
        };
        let far_off = Vec::from_iter(
            stops.extract_if(.., is_far_off).map(|stop| (stop.sink, Stop { is_spare: false, ..stop })),
        );
        stops.retain(|stop| !stop.is_spare || random.random_bool(self.thoroughness.min(1.0)));
        stops.extend(self.farthest(far_off));
        stops.sort_by_key(|stop| stop.rank);
        stops
    }

    /// Of the missed groups that lie along one chain, keeps only the few that are farthest from the LP's tree.
    fn farthest<T>(&self, mut missed: Vec<(Vertex, T)>) -> Vec<T> {
        let Self { digraph, chains, values, .. } = *self;
        if missed.len() > 1 {
            let unpaid = |arcs: &[u32]| {
                let unpaid =
                    |&arc: &u32| digraph.costs[arc as usize / 2] as f64 * (1.0 - values[arc as usize]);
                arcs.iter().map(unpaid).sum::<f64>() as u64
            };
            let lengths: Vec<u64> =
                (0..chains.count() as Chain).map(|chain| unpaid(chains.arcs_of(chain))).collect();
            let depths =
                chains.junctions.distances(&[chains.junctions.root], Direction::Along, &lengths, u64::MAX);
            let depth = |inlet: &Inlet| {
                let arcs =
                    inlet.chain.and(inlet.arc).map_or(inlet.arc.as_slice(), |arc| chains.around(arc).0);
                depths[inlet.junction as usize].saturating_add(unpaid(arcs))
            };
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
