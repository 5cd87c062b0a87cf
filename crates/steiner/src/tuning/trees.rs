//! Finding trees.

use super::work::CHECK_BESIDE_EDGES;
use std::time::Duration;

// ---- finding trees: local search

/// A forest on one in so many vertices, or more, is read from the graph's own sorted edges.
pub(crate) const FOREST_DENSE_SPACING: usize = 3;
/// Local search ends with the round in which it has read so many edges in all, which takes about a second.
pub(crate) const LOCAL_SEARCH_MOST_EDGES: usize = 300_000;
/// Each round of local search costs as much as the last, and gains about half as much.
pub(crate) const FIRST_TREE_MOST_ROUNDS: usize = 3;
/// On a smaller graph the checker has read the file before a thread for that would pay.
pub(crate) const FIRST_TREE_BESIDE_EDGES: usize = CHECK_BESIDE_EDGES;
/// With more, a draft or a tree of the pieces ends its rounds.
pub(crate) const FIRST_TREE_MOST_AWAITED_SITES: usize = 50_000;
/// Where terminals lie close together, the reductions finish in about the time of a few rounds.
pub(crate) const FIRST_TREE_EDGES_PER_TERMINAL: usize = 12;
/// On cities, anything from 4 to 8 ends 2 to 8% above the optimum, and 1 up to 27%.
pub(crate) const FIRST_TREE_DROP_WEIGHT: u64 = 6;
/// The work of removing a key vertex grows with the square of the pieces, and a hub of more is hardly ever needless.
pub(crate) const KEY_VERTEX_MOST_PIECES: usize = 256;

// ---- finding trees: moving the gaps of streets

/// It stands in for the other moves if this share of the vertices lie within streets.
pub(crate) const STREETS_LEAST_POINT_SHARE: f64 = 0.25;
/// After its first tree, rounding waits for this shortfall of the cuts. Until then each round outdates the last one's tree.
pub(crate) const STREETS_SHORTFALL: f64 = 0.05;
/// A site with more edges has a reach.
pub(crate) const GAPS_WIDEST_SITE: usize = 6;
/// It ends with the sweep that has less than this share of all its gain.
pub(crate) const GAPS_LEAST_GAIN: f64 = 0.03;
pub(crate) const GAPS_MOST_SWEEPS: usize = 5;
/// In one move. With one, a real city's first tree is left a fifth of a percent dearer.
pub(crate) const GAPS_MOST_NEW_JUNCTIONS: u32 = 2;
/// So many streets that share a site with a move follow it.
pub(crate) const GAPS_MOST_FOLLOWERS: usize = 20;
/// In junctions. So many at each end of a loop are priced afresh, and the others as they were.
pub(crate) const GAPS_LONGEST_LOOP: usize = 400;
pub(crate) const GAPS_NEAREST_TRIED: usize = 4;
/// No junction with more streets comes or goes. A site's drops from one street count together over so many points.
pub(crate) const GAPS_MOST_WAYS: usize = 8;
pub(crate) const GAPS_LONGEST_SPAN: usize = 32;
/// A town takes a few hundred.
pub(crate) const GAPS_MOST_WORK_PER_EDGE: u64 = 3000;
/// For reading the graph and writing the tree.
pub(crate) const GAPS_WORK_PER_EDGE: u64 = 60;

// ---- finding trees: fusing two

/// For reading the trees and writing theirs, and the most for its minimum cuts.
pub(crate) const FUSION_WORK_PER_EDGE: u64 = 40;
pub(crate) const FUSION_MOST_WORK_PER_EDGE: u64 = 1000;

/// Along streets, samples of the dispute get this share of the LP's work.
pub(crate) const SAMPLES_SHARE: f64 = 0.25;
/// A line of them ends after so many in a row that add nothing, and all end after so many lines that gain nothing.
pub(crate) const SAMPLES_MOST_MISSES: u32 = 3;
pub(crate) const SAMPLES_MOST_IDLE_LINES: u32 = 3;
/// Each misjudges a street by a factor of up to e to this power.
pub(crate) const SAMPLES_NOISE: f64 = 1.3;
/// And takes the values to be up to so many times as far from the last tree.
pub(crate) const SAMPLES_MOST_FACTOR: f64 = 6.0;

// ---- finding trees: beside a search

/// After a find, a heuristic goes on until it has done this many times the work that the find took.
pub(crate) const HEURISTIC_PATIENCE: f64 = 1.5;
/// The most that it does beside a proof, as a share of the proof's work.
pub(crate) const HEURISTIC_MOST_SHARE: f64 = 0.3;
/// Before the proof has begun, its finds earn it at most this many times its first work again.
pub(crate) const HEURISTIC_HEAD_START: f64 = 3.0;
/// The LP waits for the heuristics beside it once a round has moved its value by less than this share of the gap.
pub(crate) const ROUNDING_WAIT_SHARE: f64 = 0.05;
/// It goes on without their tree after so long.
pub(crate) const ROUNDING_LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A tree within one part in this many of the cutoff is worth a local search on the whole graph.
pub(crate) const PROMISING_TREE_MARGIN: u64 = 300;
/// The least value of an edge in the LP's support, and the least difference from the tree that counts.
pub(crate) const SUPPORT_LEAST_VALUE: f64 = 0.1;
/// The support is searched after this much other work for each terminal in dispute. Each failure doubles the pause.
pub(crate) const SUPPORT_FIRST_PAUSE: u64 = 300_000;
/// So many more are counted, if there are as many, since the passes over the whole graph do not shrink.
pub(crate) const SUPPORT_FURTHER_TERMINALS: u64 = 1000;
/// A longer search offers its tree after this much work, and then whenever that has doubled.
pub(crate) const SUPPORT_FIRST_OFFER_WORK: u64 = if cfg!(test) { 100_000 } else { 1_000_000_000 };
/// A search of it that the LP must wait for gets this share of that work.
pub(crate) const SUPPORT_SHARE: f64 = 0.3;
/// Along streets, a larger dispute is left to the samples.
pub(crate) const SUPPORT_MOST_STREET_EDGES: usize = 3000;
/// Among long chains the tree is first patched once the cuts fall short by less than the first, and then by the second.
pub(crate) const PATCH_SHORTFALLS: [f64; 2] = [0.02, 0.0005];
/// The least difference from the tree that puts a street in a window, before the cuts are in and after.
pub(crate) const PATCH_TOLERANCES: [f64; 2] = [0.3, 0.1];
/// Every other pass that follows a miss takes this share of it.
pub(crate) const PATCH_FINER_TOLERANCE: f64 = 0.3;
/// All streets that differ by this much are one more window, wherever they lie.
pub(crate) const PATCH_FAR_TOLERANCE: f64 = 0.7;
/// A window has at most so many such streets. Smaller ones are solved exactly, but cannot move a whole comb of cables.
pub(crate) const PATCH_MOST_STREETS: usize = 600;
/// For each edge of its graph. That pays for a root and a few dives.
pub(crate) const PATCH_WORK_PER_EDGE: u64 = 10_000;
/// In an endgame with a window of so many edges, one in so many passes that miss is followed by a search of all as one graph.
pub(crate) const PATCH_WIDE_EDGES: usize = 2000;
pub(crate) const PATCH_MISSES_PER_SUPPORT: u32 = 4;
/// That may still gain in a city. In a region that took a third of the time, and gained nothing.
pub(crate) const SUPPORT_MOST_WORK_AFTER_PATCHES: u64 = 500_000_000;
/// A dive begins once the cuts fall short by less than this.
pub(crate) const DIVE_SHORTFALL: f64 = 0.1;
pub(crate) const DIVE_MOST_STEPS: usize = 30;
/// Once the cuts are in, it keeps to the edges with this value.
pub(crate) const DIVE_LEAST_VALUE: f64 = 0.01;
/// A fork is in doubt if so much of a tree enters it. It is taken from this much on, or if none has far more.
pub(crate) const DIVE_DOUBTS: std::ops::Range<f64> = 0.1..0.97;
pub(crate) const DIVE_LEAST_INFLOW: f64 = 0.45;
/// In one step no other is taken among the nearest forks: this many, times what it lacks of being whole.
pub(crate) const DIVE_FORKS_PER_PLACE: f64 = 200.0;
/// Shortest paths follow the LP once it has done this many times their work.
pub(crate) const LP_WORK_PER_ROUNDING: u64 = 8;
pub(crate) const LOCAL_SEARCH_WORK_PER_EDGE: u64 = 600;

// ---- finding trees: random dives with the flow bound

/// They wait for so many times the work of the search's first node, and then get at most one part in so many.
pub(crate) const RANDOM_DIVE_WAIT: u64 = 4;
pub(crate) const RANDOM_DIVE_RATIO: u64 = 5;
/// The shares at which a vertex may be taken.
pub(crate) const RANDOM_DIVE_DOUBTS: std::ops::Range<f32> = 0.05..0.9;
pub(crate) const RANDOM_DIVE_MOST_STEPS: usize = 100;

// ---- finding trees: the weighting search

/// How much a step raises a fee, as a share of the cost of a fork.
pub(crate) const WEIGHTING_FEE_RISE: f64 = 0.008;
/// When fees fall, each keeps this share of what it is above its terminal's cheapest edge.
pub(crate) const WEIGHTING_FEE_FALL: f64 = 0.97;
/// A vertex stays in or out for up to this many steps.
pub(crate) const WEIGHTING_TENURE: u64 = 3;
/// The most ways to join a stray tree that are compared.
pub(crate) const WEIGHTING_CANDIDATES: usize = 16;
/// The work that it gets before it has found anything, for each of the geometric mean of vertices and terminals.
pub(crate) const WEIGHTING_TRIAL_WORK: f64 = 12_000.0;
/// It must have every place right at once, which it never has on a map of more terminals than this.
pub(crate) const WEIGHTING_MOST_TERMINALS: usize = 2_500;
/// A graph counts as a map up to so many edges for each vertex.
pub(crate) const WEIGHTING_MAP_DENSITY: usize = 3;
/// A shorter turn would do little but fill the cache.
pub(crate) const WEIGHTING_SHORTEST_TURN: u64 = 200_000;
