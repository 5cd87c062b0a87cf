//! Every constant that was tuned, with its reason. `journal/longest-route.md` has the figures.

use std::ops::Range;

// Grafting

/// Of a unit of length, against the map's mean cost of one. A late site takes the lowest that brings it in time.
pub const PRICES_OF_LENGTH: [f64; 5] = [0.002, 0.01, 0.04, 0.15, 0.6];
/// On an edge that the guide uses wholly.
pub const GRAFT_DISCOUNT: f64 = 0.9;
/// Each takes passes over the map. The sites that are still late then get their shortest routes.
pub const GRAFT_ROUNDS: u32 = 30;

// Annealing

/// The range of the first temperature, in mean costs of a link of the plan. Crossover keeps what each heat does best.
pub const HEAT: (f64, f64) = (0.3, 3.0);
/// The last temperature, as a share of the first.
pub const COOLING: f64 = 0.02;
pub const STAGES: u64 = 100;
/// On the edges that the guide uses, in the first half of a run.
pub const MOST_DISCOUNT: f64 = 0.8;
/// Sites can change their exchange only within a window, and windows run side by side.
pub const EXCHANGES_IN_WINDOW: usize = 3;
/// By so much, the plan and the guide differ on an edge.
pub const DISPUTED: f64 = 0.2;
/// Moves begin within so many links of such an edge.
pub const FOCUS_HOPS: Range<u32> = 3..30;

// Separation

/// First-order values are no more exact than this.
pub const VIOLATION: f64 = 2e-3;
/// A route cut is long, and dear to find.
pub const ROUTE_VIOLATION: f64 = 0.01;
pub const NESTED_CUTS: usize = 4;
/// Of one flow. Values that are spread so thinly are far from the optimum, and give cuts elsewhere.
pub const MOST_PATHS: usize = 100;
/// They share their sources, and run on one thread.
pub const SITES_IN_BATCH: usize = 512;
/// Routes are measured along the links that are used more than each of these.
pub const THRESHOLDS: [f64; 4] = [0.5, 0.25, 0.1, 0.02];
/// For each threshold and exchange, in a round.
pub const LATE_SITES: usize = 10;
/// A link that is used less is idle.
pub const SUPPORT: f64 = 0.01;
/// Cuts with a wide margin, for a site that has no plain one.
pub const WEIGHTED_TRIES: usize = 2;
/// A site is tried until it has failed this often.
pub const MOST_HITS: u32 = 5;

// The LP

/// A row with no dual and more slack is idle.
pub const NEARLY_TIGHT: f64 = 0.02;
/// It is dropped after so many rounds of that.
pub const IDLE_ROUNDS: u8 = 3;
/// Less work than this is not worth another thread's waking.
pub const ENTRIES_IN_SHARD: u32 = 1 << 13;

// The root

/// A round has few steps at first, since its rows are far from enough.
pub const MOST_STEPS: u32 = 400;
/// The checker sees the duals once they would close this share of the gap.
pub const AUDIT_GAIN: f64 = 0.02;
/// Of the LP's work.
pub const HEURISTIC_SHARE: f64 = 0.5;
/// A move of the annealing, in entries of the LP.
pub const WORK_PER_MOVE: u64 = 30;
/// For each link in focus: while the plain solver still runs, in the first turn after it, and at most.
pub const QUICK_MOVES: u64 = 50;
pub const FIRST_MOVES: u64 = 200;
pub const MOST_MOVES: u64 = 2000;
/// Progress is judged after so many rounds, and then whenever they have grown by half.
pub const FIRST_EPOCH: u64 = 40;
/// The search takes over unless this share of the gap has closed since.
pub const LEAST_CLOSING: f64 = 0.1;
/// The least and the most work between drafts, for each thread: about 5 and 30 seconds.
pub const DRAFT_WORK: [u64; 2] = [1 << 30, 6 << 30];
/// The network, the LP with its rows, and a few plans.
pub const BYTES_PER_LINK: u64 = 400;

// The search

/// Before a split: at least, while the LP might close the node, and while its values are whole.
pub const NODE_ROUNDS: [u64; 3] = [3, 12, 40];
pub const NODE_STEPS: u32 = 200;
/// A value that is nearer than this to 0 or 1 is whole.
pub const FRACTIONAL: f64 = 0.05;
pub const NODE_HEURISTIC_SHARE: f64 = 0.15;
pub const NODE_MOVES: u64 = 300;
/// A cursor keeps its ancestors' LPs while they have no more links than this together.
pub const SNAPSHOT_LINKS: usize = 1 << 21;
