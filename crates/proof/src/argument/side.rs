//! Shows that any optimal tree can be given one of a few listed forests in a region, with no change elsewhere
//! (Polzin and Vahdati Daneshmand 2006).

use super::Follow;
use super::crossing::{Crossing, Places};
use super::region::{self, Region};
use crate::format::{Ends, Side};
use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::stop::{Stop, go_on};
use crate::{Checked, Cost, Graph, MAX_COST, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;

/// Each two of them are compared.
const MOST_CROSSINGS: usize = 256;

/// The longest stretch on some way between two terminals.
type Bottleneck<'a> = &'a dyn Fn(Ends) -> Option<Cost>;

/// A side that has been read, and is yet to be checked.
pub(crate) struct OpenSide {
    region: Region,
    /// How each forest crosses and what it costs. So many of the first are kept.
    forests: Vec<(Crossing, Cost)>,
    kept: usize,
    /// For pairs of places, the longest stretch of a walk between them.
    walks: Vec<(Places, Cost)>,
}

impl OpenSide {
    pub fn read_all(graph: &Graph, bottleneck: Bottleneck, sides: &[Side]) -> Checked<Vec<Self>> {
        let regions = region::disjoint(graph, sides.iter().map(|side| &side.region))?;
        regions
            .into_iter()
            .zip(sides)
            .map(|(region, side)| Self::read(graph, bottleneck, region, side))
            .collect()
    }

    fn read(graph: &Graph, bottleneck: Bottleneck, region: Region, side: &Side) -> Checked<Self> {
        ensure!(side.kept.len() + side.others.len() <= MOST_CROSSINGS, "there are too many forests");
        let forests = side.kept.iter().chain(&side.others);
        let forests = forests.map(|forest| read_forest(&region, forest)).collect::<Checked<_>>()?;
        let mut reaches = Vec::new();
        ensure!(side.paths.len() <= 4 * region.width, "there are too many paths");
        for path in &side.paths {
            let place =
                region.vertices[..region.width].iter().position(|vertex| Some(vertex) == path.first());
            let place = place.ok_or_else(|| rejection!("a path does not start at the boundary"))?;
            let add =
                |sum: Cost, pair: &[Vertex]| Ok(MAX_COST.min(sum + graph.existing([pair[0], pair[1]])?));
            reaches.push((1 << place, path.windows(2).try_fold(0, add)?, path[path.len() - 1]));
        }
        let mut walks = FxHashMap::<Places, Cost>::default();
        for &(a, near, first) in &reaches {
            for &(b, far, last) in reaches.iter().filter(|other| other.0 > a) {
                let longest = bottleneck([first, last]).map_or(MAX_COST, |hop| hop.max(near).max(far));
                let known = walks.entry(a | b).or_insert(MAX_COST);
                *known = longest.min(*known);
            }
        }
        Ok(Self { region, forests, kept: side.kept.len(), walks: walks.into_iter().collect() })
    }

    /// However the other edges of an optimal tree cross, its forest here costs no less than a kept one that completes
    /// them, or more than any forest that does so with the help of walks. The latter cannot be.
    pub fn check(&self, follow: Follow, stop: Stop) -> Checked {
        go_on(stop)?;
        ensure!(self.region.crossing_count() <= MOST_CROSSINGS, "a side has too many crossings");
        let mut crossings = self.region.crossings();
        // A walk adds a link.
        crossings.sort_by_key(|crossing| Reverse(crossing.links()));
        let inside: Vec<_> =
            crossings.iter().map(|&own| (own, own.links(), own.used(), self.region.least(own))).collect();
        let mut mended = FxHashMap::<Crossing, Cost>::default();
        for &(outside, links, used, _) in &inside {
            let completes = |crossing: Crossing| crossing.united(outside).is_one_block();
            let cheapest = |forests: &[(Crossing, Cost)]| {
                forests
                    .iter()
                    .filter(|forest| completes(forest.0))
                    .map(|forest| forest.1)
                    .fold(MAX_COST, Cost::min)
            };
            let kept = cheapest(&self.forests[..self.kept]);
            let walked =
                self.walks.iter().filter_map(|&(pair, cost)| Some(mended.get(&outside.with(pair))? + cost));
            let best = walked.fold(kept.min(cheapest(&self.forests[self.kept..])), Cost::min);
            mended.insert(outside, best);
            let is_open = |&&(own, own_links, own_used, least): &&(Crossing, u32, Places, Cost)| {
                least < kept
                    && least <= best
                    && own_links + links + 1 == (own_used | used).count_ones()
                    && completes(own)
            };
            if let Some((.., least)) = inside.iter().find(is_open) {
                return Err(rejection!("a forest that is not kept may cost {least}, and be needed"));
            }
        }
        super::check_cases(&self.region, follow, stop)
    }
}

/// How it crosses and what it costs. It is given by the places of its edges in the region's list.
fn read_forest(region: &Region, forest: &[u32]) -> Checked<(Crossing, Cost)> {
    ensure!(forest.is_sorted_by(|a, b| a < b), "a forest is not sorted");
    ensure!(forest.last() < Some(&(region.edges.len() as u32)), "a forest has an unknown edge");
    let (mut sets, mut used, mut cost) = (Sets::new(region.vertices.len()), region.boundary_terminals(), 0);
    for &index in forest {
        let ([a, b], own) = region.edges[index as usize];
        sets.join(a, b, 0);
        cost = MAX_COST.min(cost + own);
        used |= [a, b]
            .into_iter()
            .filter(|&end| (end as usize) < region.width)
            .map(|end| 1 << end)
            .sum::<Places>();
    }
    let block = |vertex: Vertex| -> Places {
        let places = (0..region.width as Vertex).filter(|&place| sets.root(place) == sets.root(vertex));
        used & places.map(|place| 1 << place).sum::<Places>()
    };
    ensure!(region.inner_terminals().all(|terminal| block(terminal) != 0), "a forest strands a terminal");
    Ok(((0..region.width as Vertex).map(block).fold(Crossing::default(), Crossing::with), cost))
}
