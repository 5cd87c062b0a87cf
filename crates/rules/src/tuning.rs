//! Every constant that was tuned, with its reason. `journal/longest-route.md` has the figures.

use std::ops::Range;
use std::time::Duration;

// Pinning

/// Each rounds the whole map again.
pub const PINNING_ROUNDS: u32 = 12;
/// Of its cost, for taking a link against the way that the values do.
pub const TURNING_PRICE: f64 = 0.05;
/// Of one search for a route.
pub const MOST_LABELS: usize = 200_000;

// Grafting

/// Of a unit of length, against the map's mean cost of one. A late site takes the lowest that brings it in time.
pub const PRICES_OF_LENGTH: [f64; 5] = [0.002, 0.01, 0.04, 0.15, 0.6];
/// On an edge that the guide uses wholly.
pub const GRAFT_DISCOUNT: f64 = 0.9;
/// Each takes passes over the map. The sites that are still late then get their shortest routes.
pub const GRAFT_ROUNDS: u32 = 20;
/// In all the rounds that mend a start. They take about two seconds, at each peer that reads the file.
pub const LINKS_GRAFTED_AT_ONCE: usize = 8_000_000;

// Annealing

/// The range of the first temperature, in mean costs of a link of the plan. Crossover keeps what each heat does best.
pub const HEAT: (f64, f64) = (0.4, 4.0);
/// The last temperature, as a share of the first.
pub const COOLING: f64 = 0.03;
pub const STAGES: u64 = 100;
/// On the edges that the guide uses, in the first half of a run.
pub const DISCOUNTS: Range<f64> = 0.0..0.9;
/// Sites can change their exchange only within a window, and windows run side by side.
pub const EXCHANGES_IN_WINDOW: usize = 3;
/// By so much, the plan and the guide differ on an edge.
pub const DISPUTED: f64 = 0.2;
/// Moves begin within so many links of such an edge, as a power of two. A narrow focus gains most, and soonest.
pub const FOCUS_HOPS: Range<f64> = 0.0..3.0;
/// Runs follow each other from the best plan. Crossover makes several short ones better than one long one.
pub const RUNS: u64 = 4;
/// For each thread, between two places to save at. They take about three seconds.
pub const STEP_MOVES: u64 = 3_000_000;

// Separation

/// First-order values are no more exact than this.
pub const VIOLATION: f64 = 2e-3;
/// A route cut is long, and dear to find.
pub const ROUTE_VIOLATION: f64 = 0.01;
pub const NESTED_CUTS: usize = 8;
/// They share one corridor, which is most of the work.
pub const NESTED_ROUTE_CUTS: usize = 3;
/// A directed cut must be broken by about so much: in the first three rounds, soon after, and at the least.
pub const TOLERANCES: [f64; 3] = [0.25, 0.1, 0.005];
/// That is halved after a round that adds no more than this share of the links to the rows.
pub const FEW_NEW_ROWS: f64 = 0.002;
/// A row with more terms is long. It is added only if a share of its links is in few of the round's other long rows.
pub const SHORT_ROW: usize = 12;
pub const FRESH_SHARE: f64 = 0.2;
pub const OVERLAP: u8 = 5;
/// Of one flow. Values that are spread so thinly are far from the optimum, and give cuts elsewhere.
pub const MOST_PATHS: usize = 100;
/// They share their sources, and run on one thread.
pub const SITES_IN_BATCH: usize = 512;
/// Routes are measured along the links that are used more than each of these. Once cuts may be weighted, the last so
/// many give way to random forests.
pub const THRESHOLDS: [f64; 4] = [0.5, 0.25, 0.1, 0.02];
pub const DRAWS: usize = 2;
/// In a round, for each link. It is about half of what the round's steps take.
pub const ROUTE_WORK: u64 = 100;
/// For each threshold and exchange, in a round.
pub const LATE_SITES: usize = 10;
/// A link that is used less is idle.
pub const SUPPORT: f64 = 0.01;
/// A weighted cut takes as many times longer to complete and to check.
pub const MOST_MARGIN: u32 = 12;
/// A smaller one will do if it loses no more than this share of the violation.
pub const MARGIN_LOSS: f64 = 0.2;
/// In one site's flow.
pub const MOST_ROUTES: usize = 100;
/// A site is tried until it has failed this often.
pub const MOST_HITS: u32 = 5;

// The LP

/// A row with no dual and more slack is idle.
pub const NEARLY_TIGHT: f64 = 0.02;
/// A short row and a long one are dropped after so many rounds of that. Sooner, the same cuts come back for ever.
pub const IDLE_ROUNDS: [u8; 2] = [3, 8];
/// In mean costs of a link of the plan, over the LP's age. The duals of route cuts must grow to hundreds of those.
pub const BALANCE: f64 = 16.0;
/// A round has few steps at first, since its rows are far from enough.
pub const FIRST_STEPS: u32 = 125;
pub const MOST_STEPS: u32 = 400;
/// By these factors the duals' steps are shortened at the end, each for so many steps.
pub const SETTLING: [u32; 3] = [5, 15, 45];
pub const SETTLING_STEPS: u32 = 60;
/// How values are made whole before they are rounded.
#[derive(Clone, Copy)]
pub struct Sharpening {
    /// At most. Each moves the costs by the `pull` more, as a share of them.
    pub runs: u32,
    pub pull: f64,
    pub steps: u32,
    pub runs_to_cuts: u32,
}

pub const DISTRICT_SHARPENING: Sharpening = Sharpening { runs: 8, pull: 0.05, steps: 40, runs_to_cuts: 4 };
/// Annealing cannot move a whole street's drops at once, so the last hundredth of a per cent must come from the LP.
pub const SHARPENING: Sharpening = Sharpening { runs: 12, pull: 0.03, steps: 160, runs_to_cuts: 1 };
/// It takes the steps of this age, and looks for no finer cuts than this.
pub const SHARPENING_AGE: u32 = 8;
pub const SHARPENING_TOLERANCE: f64 = 0.05;
pub const UNDECIDED: Range<f64> = 0.1..0.9;
/// Fewer columns than this are not worth another thread's waking.
pub const LEAST_SHARD: usize = 1 << 13;

// The root

/// A younger LP is no guide.
pub const FIRST_GUIDE: u32 = 5;
/// A younger one breaks enough plain cuts.
pub const FIRST_WEIGHING: u32 = 8;
/// Values are sharpened after so many rounds, once the last third of them have raised the bound by less than this share
/// of the gap. The plan is then what is short.
pub const SHARPENING_RISE: (usize, f64) = (12, 0.4);
/// Until its bound is within this share of the gap of the plain optimum, the LP is a worse guide than that.
pub const RIPE: f64 = 0.1;
/// The checker sees the duals once they would close this share of the gap.
pub const AUDIT_GAIN: f64 = 0.02;
/// Of the LP's work.
pub const HEURISTIC_SHARE: f64 = 0.5;
/// A move of the annealing, in entries of the LP.
pub const WORK_PER_MOVE: u64 = 20;
/// For each link in focus: while the plain solver still runs, in the first turn after it, and at most, before values are sharpened and after.
pub const QUICK_MOVES: u64 = 50;
pub const FIRST_MOVES: u64 = 80;
pub const MOST_MOVES: [u64; 2] = [2000, 200];
/// So many share the annealing of one start. More would spend their time on crossover.
pub const THREADS_OF_START: usize = 8;
/// Starts get sharpened values of their own while that leaves a thread no more links than this.
pub const SHARPENED_LINKS: usize = 12_000;
/// Progress is judged after so many rounds, and then whenever they have grown by half.
pub const FIRST_EPOCH: u64 = 40;
/// The search takes over unless this share of the gap has closed since.
pub const LEAST_CLOSING: f64 = 0.05;
/// The search takes over likewise, if it has so few links and so small a gap that it may end.
pub const SEARCHING_RISE: (usize, f64) = (21, 0.15);
pub const SEARCHABLE: (usize, f64) = (300_000, 0.002);
/// The LP has settled once it finds no cut, and its bound and its cost differ by less than this share of the gap.
pub const SETTLED: f64 = 0.03;
/// The search then takes over after so many turns of the heuristics in vain.
pub const IDLE_TURNS: u32 = 2;
/// Between two looks at the engine's orders.
pub const POLL: Duration = Duration::from_millis(3);
/// A pause at which a draft is due waits so long for the end of a step.
pub const LAST_STEP: Duration = Duration::from_millis(100);
/// The network, its checker and a few plans: with a whole root's LP, and with the districts of a pass.
pub const BYTES_PER_LINK: [u64; 2] = [400, 120];

// The plain solver

/// On a map with fewer links it takes next to no time, and its bound and its tree are worth having.
pub const LEAST_LINKS_TO_LEAVE: usize = 300_000;
/// With this share of so many sites late in a spanning forest, the plain optimum will not keep the rule.
pub const SURELY_LATE: f64 = 0.02;
pub const SAMPLED_SITES: usize = 300;
/// Nor will it if a tree that is this near to it does not.
pub const NEARLY_PLAIN_OPTIMUM: f64 = 0.0002;

// Districts

/// Such a file takes seconds to read, so all of a machine's cores share that.
pub const COUNTRY_EDGES: usize = 4_000_000;
/// About 35,000 premises. Smaller ones lose more at their borders, and larger ones leave threads idle.
pub const DISTRICT_LINKS: usize = 400_000;
/// A map that has no more is solved whole.
pub const LEAST_DISTRICTS: usize = 5;
/// A cell then has about 450 premises. Smaller ones have more rows between them, and larger ones make wider strips.
pub const CELLS_IN_DISTRICT: usize = 80;
/// A sweep ends once a pass closes less than this share of the gap, times its share of the map.
pub const LEAST_PASS_CLOSING: f64 = 0.15;
/// Districts double with each sweep, until they are so many times as large.
pub const MOST_DISTRICT_GROWTH: usize = 16;
/// A later pass takes this share of the map for its gap, of which each visit leaves so much to hope for.
pub const HOT_SHARE: f64 = 0.12;
pub const COOLING_BY_VISIT: f64 = 0.7;
/// A link between cells that have never met counts for so many, and two trees may be so many times too large for its sake.
pub const STALE_WEIGHT: f64 = 4.0;
pub const STALE_ROOM: usize = 2;
/// So many links of closed cells take as long as one of an open cell.
pub const CLOSED_LINKS: usize = 5;
/// A tree with so many links takes twice as long for each.
pub const CITY_LINKS: usize = 150_000;
/// A thread's share of a district takes about 15 s at most, so that is all that a death can cost it.
pub const MOST_THREAD_LOAD: usize = 1_200_000;
/// A district hands in its work so far after the second time. After a takeover it does so after the first, and then ever later.
/// That is a large output, so it is rarer where other machines help.
pub const SLICES: [[Duration; 2]; 2] =
    [[Duration::from_secs(3), Duration::from_secs(10)], [Duration::from_secs(10), Duration::from_secs(30)]];
/// Outputs go into a draft before they outgrow a checkpoint.
pub const MOST_UNSAVED_BYTES: usize = 24 << 20;
/// In the first sweep.
pub const DISTRICT_ROUNDS: u32 = 7;
/// For each link in focus: in its first pass, in its second, and after that.
pub const DISTRICT_MOVES: [u64; 3] = [60, 90, 120];
/// A district with this share of the whole map's relative gap has done enough, and its LP once it moves by this share of that.
pub const DISTRICT_GAPS: f64 = 0.15;
pub const DISTRICT_REST: f64 = 0.5;
/// Of a round, on one thread.
pub const TIME_PER_LINK: Duration = Duration::from_micros(3);
/// Within a pass the planner waits so many times as long as it takes to show a plan and a bound.
pub const SHOWING_PAUSE: u32 = 5;

// The search

/// Before a split: at least, while the LP might close the node, and while its values are whole.
pub const NODE_ROUNDS: [u64; 3] = [3, 12, 40];
/// A stolen node begins from the root's LP. It gets one more for each level of its depth, up to so many.
pub const CATCHING_UP: u64 = 6;
pub const NODE_STEPS: u32 = 150;
/// They take the steps of this age at first, and of so many times that in each round, up to the last figure.
pub const NODE_AGES: [f64; 3] = [25.0, 2.5, 300.0];
/// A node is split at once if it finds no cut, and its bound and its cost differ by less than this share of its gap.
pub const NODE_REST: f64 = 0.05;
/// A value that is nearer than this to 0 or 1 is whole.
pub const FRACTIONAL: f64 = 0.05;
/// In the choice of a split, a vertex counts for so many of its links, and the duals of long cuts for so many costs.
pub const VERTEX_STAKE: f64 = 4.0;
pub const DUAL_STAKE: f64 = 30.0;
pub const NODE_HEURISTIC_SHARE: f64 = 0.15;
/// A cursor begins with so much of that work for each link, or other workers would wait for its first splits.
pub const FIRST_DEBT: u64 = 500;
pub const NODE_MOVES: u64 = 100;
/// A cursor keeps its ancestors' LPs while they have no more links than this together.
pub const SNAPSHOT_LINKS: usize = 1 << 21;
