//! Every constant that was tuned, with its reason. `journal/capacities.md` has the figures.

use std::ops::Range;
use std::time::Duration;

// Prices

/// Solves of the relaxation at the root, and at a node, before it is split.
pub const ROUNDS: [u32; 2] = [16, 4];
/// A first surcharge is at most this share of the opening cost, so that a candidate seldom opens for its sake,
pub const SURCHARGE_SHARE: f64 = 0.08;
/// and at most so many mean costs of an edge. A way through a plot saves one gap in a street.
pub const SURCHARGE_EDGES: f64 = 4.0;
/// A cover's price rests once another could raise the bound by no more than this share.
pub const LEAST_RISE: f64 = 2e-5;
/// A solve at the root ends early at this gap, if other prices are to follow.
pub const ROUGH_GAP: f64 = 2e-4;
/// The same if its tree breaks a capacity, so that it could prove nothing.
pub const FINE_GAP: f64 = 2e-5;

// Annealing

/// The range of the clusters in a window. Fewer are quick, and more fit the last premises.
pub const CLUSTERS: Range<f64> = 1000.0..8000.0;
/// This share of them is for the dearest links, where a tree is cheapest to cut.
pub const DEAR_SHARE: f64 = 0.4;
/// The range of the first temperature, in mean costs of a link between clusters.
pub const HEAT: Range<f64> = 0.1..1.2;
/// The last temperature, as a share of the first.
pub const COOLING: f64 = 0.03;
pub const STAGES: u32 = 200;
/// For each link: to mend a tree at once, and in a turn.
pub const MOVES: [u64; 2] = [300, 1200];
/// The range of what an exchange's price of overload is multiplied by, after each stage in which it is overloaded.
pub const PRICE_RISE: Range<f64> = 1.1..1.3;
/// In mean costs of a link. Any more would drown those in rounding.
pub const MOST_PRICE: f64 = 1e6;
/// One run in so many opens or closes a candidate by force.
pub const FORCED_RUNS: u32 = 2;

// Polishing

/// For each vertex of a territory. Nearly all are proved long before.
pub const POLISH_TIME: Duration = Duration::from_micros(200);
pub const POLISH_GAP_PPM: u32 = 50;
/// A plan that costs this share more than the best may still win once it is polished.
pub const POLISH_MARGIN: f64 = 2e-4;

// The root

/// While the plain solver runs, its trees are mended for at most this share of the time.
pub const MENDING_SHARE: f64 = 0.3;
/// The search takes over after so many turns in vain.
pub const IDLE_TURNS: u32 = 6;
/// It would never close a binding capacity on more sites. The turns then go on.
pub const MOST_SEARCHED_SITES: usize = 1000;
/// With no plan after so many turns in vain, a small map is searched for one.
pub const TURNS_FOR_A_PLAN: u32 = 30;
/// If a relaxation takes one thread longer, and no other machine would help, presolve searches so many nodes itself.
/// The engine would lose each that is under way at a stop.
pub const LONG_NODE: Duration = Duration::from_secs(1);
pub const MOST_KNOWN_NODES: usize = 2000;
/// Between two looks at the engine's orders.
pub const MOMENT: Duration = Duration::from_millis(40);
/// A draft at a pause waits so long for the plain solver's last reports.
pub const LAST_REPORTS: Duration = Duration::from_millis(50);
/// For the plain solver's workers to report.
pub const PATIENCE: Duration = Duration::from_millis(500);
/// The relaxation's text, and the plain solver's copy of the graph.
pub const BYTES_PER_EDGE: u64 = 400;
/// A toll is up to twenty trees, and a node's tree may be some times dearer than the plain one.
pub const TREES_PER_TOLL: u64 = 100;
