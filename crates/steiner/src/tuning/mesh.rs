//! The cut LP: sweeps, on a fine mesh (journal/sweeps.md).

/// A fine mesh has so many edges, and so many vertices for each terminal. A city has under three, and its doubt lies in
/// a few places, so focused steps are quicker there.
pub(crate) const MESH_FEWEST_EDGES: usize = if cfg!(test) { 3000 } else { 20_000 };
pub(crate) const MESH_VERTICES_PER_TERMINAL: f64 = 4.5;
/// Most of its terminals are sites of at most so many edges.
pub(crate) const MESH_WIDEST_SITE: usize = 8;
/// With more edges than this, neither an ascent nor the cheap tests try to prune it. Both are serial.
pub(crate) const MESH_LARGE_EDGES: usize = 100_000;
/// A plain mesh is that large and this sparse, and has so many terminals. Fewer would have only cuts round districts.
pub(crate) const MESH_MOST_EDGES_PER_VERTEX: usize = 3;
pub(crate) const MESH_FEWEST_PLAIN_TERMINALS: usize = 2000;
/// The creep at first, its factor after each run, and where the gradient steps take over.
pub(crate) const SWEEP_FIRST_CREEP: f64 = 0.01;
pub(crate) const SWEEP_CREEP_FACTOR: f64 = 0.78;
pub(crate) const SWEEP_LAST_CREEP: f64 = 2e-6;
/// Sweeps give way to the endgame once the gap is this share of the usual cost of an arc.
pub(crate) const SWEEP_ENDGAME_GAP: f64 = 0.3;
/// Or after a round that has left this share of its gap, which then lies in a few hard places.
pub(crate) const SWEEP_STALLED_SHARE: f64 = 0.75;
/// Or once they have run out, if this share of the edges is left.
pub(crate) const SWEEP_ENDGAME_EDGE_SHARE: f64 = 0.5;
/// Below this, a round ends with a supple run, and the next begins with zero-half cuts.
pub(crate) const SWEEP_LATE_CREEP: f64 = 1e-3;
/// The sweeps of a stiff run and of a supple one, and the runs of the first round and of the others.
pub(crate) const SWEEPS_PER_RUN: [usize; 2] = [32, 16];
pub(crate) const SWEEP_RUNS_PER_ROUND: [u32; 2] = [8, 6];
/// The creep waits at so many times the square of the gap for each sink, in usual arcs. Otherwise the long cuts would
/// never get their prices. A round takes back this share of its runs at most, since the gap may be the tree's.
pub(crate) const SWEEP_CREEP_PER_GAP: f64 = 1000.0;
pub(crate) const SWEEP_MOST_REWOUND: f64 = 0.6;
/// On several threads it goes on for up to so many while its last round is judged. They count as one.
pub(crate) const SWEEP_MOST_RUNS_AHEAD: u32 = 3;
/// The stiffness starts at so many times the usual cost of an arc in use, and goes with this power of the creep.
pub(crate) const SWEEP_FIRST_STIFFNESS: f64 = 2.0;
pub(crate) const SWEEP_STIFFNESS_POWER: f64 = 0.3;
/// Below this creep the long cuts have their prices, and it goes with this power more.
pub(crate) const SWEEP_SETTLED_CREEP: f64 = 3e-4;
pub(crate) const SWEEP_SETTLED_POWER: f64 = 0.12;
/// Zero-half cuts are then sought again before this run of a round.
pub(crate) const SWEEP_ZERO_HALF_RUN: u32 = 2;
/// They are made only from cuts of fewer arcs than this.
pub(crate) const SWEEP_LONGEST_HALVED: usize = 150;
/// A supple run has this share of it.
pub(crate) const SWEEP_SUPPLE_SHARE: f64 = 0.07;
/// A step is so many times what would make its row hold, and a centre goes this share of the way to its value.
pub(crate) const SWEEP_STRIDE: f32 = 1.25;
pub(crate) const SWEEP_CENTRE_SHARE: f32 = 0.7;
/// One sweep for each step need not converge. With this limit nothing overflows if it does not.
pub(crate) const SWEEP_HIGHEST_CENTRE: f32 = 2.0;
/// A row that is off by less than this share of the creep stays as it is.
pub(crate) const SWEEP_NEGLIGIBLE: f64 = 0.3;
/// An idle arc sits a run out if its reduced cost is so many times the stiffness.
pub(crate) const SWEEP_HOPELESS_COST: f32 = 1.0;
/// A thread sweeps a tile so many times in a row, while its rows are in the cache.
pub(crate) const SWEEPS_PER_VISIT: usize = 2;
/// Short cuts and junctions have one turn in so many, if they last moved by less than so many times what is negligible.
pub(crate) const SWEEP_CALM_PERIOD: usize = 4;
pub(crate) const SWEEP_CALM_CUTS: f32 = 50.0;
pub(crate) const SWEEP_CALM_JUNCTIONS: f32 = 10.0;
/// A long row that was off by less than this rests a turn for each so many arcs, up to this period.
pub(crate) const SWEEP_CALM_LACK: f32 = 0.02;
pub(crate) const SWEEP_ARCS_PER_REST: usize = 48;
pub(crate) const SWEEP_LONGEST_PERIOD: usize = 8;
/// Flows and growths let a cut fall short by so many times the root of the creep.
pub(crate) const SWEEP_FLOW_LEEWAY: f64 = 2.2;
pub(crate) const SWEEP_GROWTH_LEEWAY: f64 = 0.4;
/// They widen a tight arc by so many times that root, and one whose reduced cost is this share of the stiffness not at all.
pub(crate) const SWEEP_FLOW_WIDENING: f64 = 0.4;
pub(crate) const SWEEP_GROWTH_WIDENING: f64 = 0.1;
pub(crate) const SWEEP_TIGHT_COST: f32 = 0.4;
/// A cut is dropped after so many runs without a price, and any other row after so many.
pub(crate) const SWEEP_IDLE_RUNS: [u8; 2] = [2, 4];
/// A tile has between one and two times so many vertices.
pub(crate) const MESH_TILE_VERTICES: usize = if cfg!(test) { 100 } else { 2000 };
/// The feeds and the balance of a vertex are built in if it has at most so many edges.
pub(crate) const MESH_MOST_WAYS: usize = 12;
/// For each vertex that a growth takes in.
pub(crate) const MESH_WORK_PER_VISIT: u64 = 60;
/// Flows need find only the cuts round districts. So they visit this share of the sinks, for so many cuts each, and a
/// junction that sends a sink this much becomes a source.
pub(crate) const SKIM_SINK_SHARE: f64 = 0.05;
pub(crate) const SKIM_CUTS_PER_SINK: usize = 3;
pub(crate) const SKIM_SOURCE_SHARE: f64 = 0.6;
/// A district's cut needs a row for each prize that pays for it, so with prizes they visit this share.
pub(crate) const SKIM_PRIZE_SHARE: f64 = 1.0;
/// Of the ascent's nested cuts, one is kept once this many vertices are new for each arc beyond so many.
pub(crate) const FIRST_CUT_GRAIN: f64 = 0.3;
pub(crate) const FIRST_CUT_FREE_ARCS: usize = 40;
/// Each step of a mesh's own ascent pays for this share of a cut's arcs.
pub(crate) const MESH_ASCENT_GRAIN: f64 = 0.05;
/// A sink's turn in it ends once its cut has grown by this factor, and the ascent after this work.
pub(crate) const MESH_ASCENT_TURN_GROWTH: f64 = 1.25;
pub(crate) const MESH_ASCENT_WORK_PER_EDGE: u64 = 10_000;
/// In late rounds, a sink whose last growth found no cut has one with this chance.
pub(crate) const GROWTH_RETRY_CHANCE: f64 = 0.3;
/// A growth round a sink takes in so many vertices, and yields up to so many cuts.
pub(crate) const GROWTH_VERTICES: usize = 100;
pub(crate) const GROWTH_MOST_CUTS: usize = 5;
/// A vertex's merit falls by this with each arc from the start, and each arc counts as this much wider in it.
pub(crate) const GROWTH_HOP_DEMERIT: f32 = 0.04;
pub(crate) const GROWTH_ARC_WEIGHT: f32 = 0.004;
/// A cut of over so many arcs is mended wherever one has this value, by growths of so many vertices.
pub(crate) const MENDING_FEWEST_ARCS: usize = if cfg!(test) { 4 } else { 28 };
pub(crate) const MENDING_LEAST_VALUE: f32 = 0.005;
pub(crate) const MENDING_VERTICES: usize = 12;
/// Half of them are twice as large, and so on, up to the length of the cut.
pub(crate) const MENDING_MOST_DOUBLINGS: u32 = 7;
/// For each edge, its work before a run.
pub(crate) const MENDING_WORK_PER_EDGE: u64 = 120;
/// What the scheduler takes such a root to need. Longer extensions would not repay their work.
pub(crate) const GUESS_SWEEPS_PER_EDGE: f64 = 16_000.0;
/// It gives way to the reductions once only this share of the idle edges is left. The next root starts cold.
pub(crate) const SWEEP_DECIDED_IDLE_SHARE: f64 = 0.2;
/// Or this share, after its last round. Gradient steps and branching are slow on what would be left.
pub(crate) const SWEEP_LAST_IDLE_SHARE: f64 = 0.8;
/// After so many trees that follow the values, only the search of the support still gains.
pub(crate) const SWEEP_MOST_ROUNDINGS: usize = 2;
/// The support is searched after each late round, for this share of its work.
pub(crate) const SWEEP_SUPPORT_SHARE: f64 = 0.08;
