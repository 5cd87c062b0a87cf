//! The feeds and the balance of each vertex of a tile, which are no rows here. Vertices of one degree go side by side.
//!
//! Each arc is also drawn to a *centre*, which then follows its value. That is done here, by its head.

use super::graph::{Mesh, Slot};
use super::levels::{Levels, OUT_OF_REACH, are_below, each, greater, in_use, lesser, positive};
use crate::graph::Vertex;
use crate::tuning::{
    MESH_MOST_WAYS, SWEEP_CALM_JUNCTIONS, SWEEP_CALM_PERIOD, SWEEP_CENTRE_SHARE, SWEEP_HIGHEST_CENTRE,
};
use std::array::from_fn;
use std::ops::Range;

const LANES: usize = 16;
type Block = [f32; LANES];

/// One row in each lane. Its stride is 1, or 0 where there is none. Duals are in units of level.
#[derive(Clone, Copy, Default)]
struct Rows {
    strides: Block,
    duals: Block,
}

/// One edge of each vertex, with the feed of the arc that leaves by it.
#[repr(align(64))]
struct Spoke {
    inward: [Slot; LANES],
    outward: [Slot; LANES],
    centres: Block,
    feeds: Rows,
}

struct Bundle {
    degree: usize,
    is_calm: bool,
    vertices: [Vertex; LANES],
    balances: Rows,
}

pub(super) struct Junctions {
    bundles: Vec<Bundle>,
    spokes: Vec<Spoke>,
    /// For each spoke of a bundle, the levels in and out: as they are, and as they were.
    scratch: Vec<[Block; 4]>,
}

/// A feed goes by the reverse of its arc.
#[derive(Clone, Copy)]
pub(super) enum Rule {
    Feed(Slot),
    Balance(Vertex),
}

impl Rule {
    /// Whether the sweeps need no row for it.
    pub fn is_built_in(self, mesh: &Mesh) -> bool {
        let vertex = match self {
            Self::Feed(slot) => mesh.head(slot),
            Self::Balance(vertex) => vertex,
        };
        mesh.entering(vertex).len() <= MESH_MOST_WAYS && !mesh.is_leaf[vertex as usize]
    }

    /// An arc that costs nothing stays at 1, and no feed limits the arcs into a leaf.
    fn can_bind(self, mesh: &Mesh) -> bool {
        let is_free = |slot: usize| mesh.costs[slot] == 0.0;
        match self {
            Self::Feed(own) => {
                let (way, mut others) = (mesh.ways[own as usize], mesh.entering(mesh.head(own)));
                (1.0..f64::INFINITY).contains(&mesh.costs[way.twin as usize])
                    && !mesh.is_leaf[way.tail as usize]
                    && !others.any(|slot| slot != own as usize && is_free(slot))
            }
            Self::Balance(vertex) => {
                !mesh.entering(vertex).any(|slot| is_free(mesh.ways[slot].twin as usize))
            }
        }
    }
}

impl Junctions {
    /// `dual` is `None` for a rule that is not wanted.
    pub fn new(
        mesh: &Mesh,
        (tile, padding): (Range<Vertex>, Slot),
        values: &[f32],
        dual: impl Fn(Rule) -> Option<f32>,
    ) -> Self {
        let degree = |vertex: &Vertex| mesh.entering(*vertex).len();
        let mut order = Vec::from_iter(tile);
        order.sort_by_key(degree);
        let (mut bundles, mut spokes) = (vec![], vec![]);
        for own in order.chunk_by(|a, b| degree(a) == degree(b)).flat_map(|alike| alike.chunks(LANES)) {
            let rows = |rule: &dyn Fn(usize) -> Rule| {
                let mut rows = Rows::default();
                for (lane, rule) in (0..own.len()).map(rule).enumerate() {
                    if let Some(dual) = dual(rule).filter(|_| rule.is_built_in(mesh) && rule.can_bind(mesh)) {
                        (rows.strides[lane], rows.duals[lane]) = (1.0, dual);
                    }
                }
                rows
            };
            for spoke in 0..degree(&own[0]) {
                let inward: [Slot; LANES] = from_fn(|lane| {
                    own.get(lane).map_or(padding, |&at| (mesh.entering(at).start + spoke) as Slot)
                });
                spokes.push(Spoke {
                    inward,
                    outward: inward.map(|slot| mesh.ways.get(slot as usize).map_or(padding, |way| way.twin)),
                    centres: inward.map(|slot| values.get(slot as usize).copied().unwrap_or(0.0)),
                    feeds: rows(&|lane| Rule::Feed(inward[lane])),
                });
            }
            let (vertices, balances) =
                (from_fn(|lane| own[lane % own.len()]), rows(&|lane| Rule::Balance(own[lane])));
            bundles.push(Bundle { degree: degree(&own[0]), is_calm: false, vertices, balances });
        }
        Self { bundles, spokes, scratch: vec![Default::default(); order.last().map_or(0, degree)] }
    }

    /// For a run whose unit of level is smaller by this factor.
    pub fn begin(&mut self, factor: f32) {
        self.bundles.iter_mut().for_each(|bundle| bundle.is_calm = false);
        let feeds = self.spokes.iter_mut().map(|spoke| &mut spoke.feeds);
        for rows in feeds.chain(self.bundles.iter_mut().map(|bundle| &mut bundle.balances)) {
            rows.duals = rows.duals.map(|dual| dual * factor);
        }
    }

    /// Adds what the duals take from each arc, if their `unit` is this.
    pub fn charge(&self, unit: f64, charges: &mut [f64]) {
        let mut left = &self.spokes[..];
        for Bundle { degree, balances, .. } in &self.bundles {
            let spokes = left.split_off(..*degree).unwrap_or_default();
            let all =
                spokes.iter().fold([0.0; LANES], |all, it| each(|lane| all[lane] + it.feeds.duals[lane]));
            for Spoke { inward, outward, feeds, .. } in spokes {
                for lane in 0..LANES {
                    let (feed, balance) = (feeds.duals[lane], balances.duals[lane]);
                    charges[inward[lane] as usize] += unit * f64::from(all[lane] - feed - balance);
                    charges[outward[lane] as usize] += unit * f64::from(balance - feed);
                }
            }
        }
    }

    /// Those that are not 0.
    pub fn duals(&self) -> impl Iterator<Item = (Rule, f32)> {
        let feeds =
            self.spokes.iter().flat_map(|it| it.inward.into_iter().map(Rule::Feed).zip(it.feeds.duals));
        let balances = self
            .bundles
            .iter()
            .flat_map(|it| it.vertices.into_iter().map(Rule::Balance).zip(it.balances.duals));
        feeds.chain(balances).filter(|rule| rule.1 > 0.0)
    }

    /// Writes those of the tile's slots, which begin at `first`.
    pub fn tell_centres(&self, first: usize, centres: &mut [f32]) {
        for spoke in &self.spokes {
            for (&slot, &centre) in spoke.inward.iter().zip(&spoke.centres) {
                centres.get_mut(slot as usize - first).into_iter().for_each(|own| *own = centre);
            }
        }
    }

    /// Returns its work.
    #[inline(always)]
    pub fn pass(&mut self, turn: usize, levels: Levels, negligible: f32) -> u64 {
        let (levels, mut left, mut work) = (levels.checked(), &mut self.spokes[..], 0);
        for (place, bundle) in self.bundles.iter_mut().enumerate() {
            let spokes = left.split_off_mut(..bundle.degree).unwrap_or_default();
            if bundle.is_calm && !(turn + place).is_multiple_of(SWEEP_CALM_PERIOD) {
                continue;
            }
            let own = &mut self.scratch[..spokes.len()];
            for (own, spoke) in own.iter_mut().zip(&*spokes) {
                let (inward, outward) = (levels.gather(&spoke.inward), levels.gather(&spoke.outward));
                *own = [inward, outward, inward, outward];
            }
            if spokes.len() <= MESH_MOST_WAYS {
                for (place, spoke) in spokes.iter_mut().enumerate() {
                    feed(&mut spoke.feeds, place, own);
                }
                balance(&mut bundle.balances, own);
            }
            let mut moves = [0.0; LANES];
            for ([inward, outward, old_inward, old_outward], spoke) in own.iter().zip(spokes) {
                let old = spoke.centres;
                let new: Block = each(|lane| {
                    lesser(
                        old[lane] + SWEEP_CENTRE_SHARE * (positive(inward[lane]) - old[lane]),
                        SWEEP_HIGHEST_CENTRE,
                    )
                });
                // Denormal numbers are very slow.
                spoke.centres = each(|lane| if new[lane] < 1e-9 { 0.0 } else { new[lane] });
                let rise = each(|lane| inward[lane] - old_inward[lane] + (spoke.centres[lane] - old[lane]));
                let onward = each(|lane| outward[lane] - old_outward[lane]);
                moves = each(|lane| greater(moves[lane], greater(rise[lane].abs(), onward[lane].abs())));
                levels.raise(&spoke.inward, &rise);
                levels.raise(&spoke.outward, &onward);
            }
            bundle.is_calm = are_below(&moves, (k!("SWEEP_CALM_JUNCTIONS", SWEEP_CALM_JUNCTIONS) as f32) * negligible);
            work += 4 * LANES * bundle.degree;
        }
        work as u64
    }
}

impl Rows {
    /// Moves the duals, and says how far.
    #[inline(always)]
    fn step(&mut self, wanted: Block) -> Block {
        let step = each(|lane| greater(self.strides[lane] * wanted[lane], -self.duals[lane]));
        self.duals = each(|lane| self.duals[lane] + step[lane]);
        step
    }
}

/// Some arcs' values in all, how many of them are in use, and their highest level.
struct Tally([Block; 3]);

impl Tally {
    const EMPTY: Self = Self([[0.0; LANES], [0.0; LANES], [OUT_OF_REACH; LANES]]);

    #[inline(always)]
    fn add(&mut self, levels: &Block) {
        let [sum, count, highest] = &self.0;
        self.0 = [
            each(|lane| sum[lane] + positive(levels[lane])),
            each(|lane| count[lane] + in_use(levels[lane])),
            each(|lane| greater(highest[lane], levels[lane])),
        ];
    }
}

/// The step is the least of those for each set of arcs in that might feed it. Three such sets are tried.
#[inline(always)]
fn feed(rows: &mut Rows, spoke: usize, levels: &mut [[Block; 4]]) {
    let (mut tally, [own, out, ..]) = (Tally::EMPTY, levels[spoke]);
    for (place, other) in levels.iter().enumerate() {
        if place != spoke {
            tally.add(&other[0]);
        }
    }
    let Tally([sum, count, highest]) = tally;
    let least: Block = each(|lane| {
        lesser(
            lesser(out[lane], 0.5 * (out[lane] - highest[lane])),
            (out[lane] - sum[lane]) / (count[lane] + 1.0),
        )
    });
    // While none of its arcs is in use, any step will do that keeps it so.
    let step = rows.step(each(|lane| greater(least[lane], lesser(0.0, -highest[lane]))));
    for other in &mut *levels {
        other[0] = each(|lane| other[0][lane] + step[lane]);
    }
    (levels[spoke][0], levels[spoke][1]) = (own, each(|lane| out[lane] - step[lane]));
}

#[inline(always)]
fn balance(rows: &mut Rows, levels: &mut [[Block; 4]]) {
    let (mut inward, mut outward) = (Tally::EMPTY, Tally::EMPTY);
    for spoke in &*levels {
        inward.add(&spoke[0]);
        outward.add(&spoke[1]);
    }
    let (Tally([inflow, ins, highest_in]), Tally([outflow, outs, highest_out])) = (inward, outward);
    let newton: Block = each(|lane| (inflow[lane] - outflow[lane]) / greater(ins[lane] + outs[lane], 1.0));
    let most: Block = each(|lane| positive((inflow[lane] - highest_out[lane]) / (ins[lane] + 1.0)));
    let least: Block = each(|lane| lesser((highest_in[lane] - outflow[lane]) / (outs[lane] + 1.0), 0.0));
    let step = rows.step(each(|lane| greater(lesser(newton[lane], most[lane]), least[lane])));
    for spoke in levels {
        spoke[0] = each(|lane| spoke[0][lane] - step[lane]);
        spoke[1] = each(|lane| spoke[1][lane] + step[lane]);
    }
}
