//! The bounds other than the cut LP.

use search::Cost;

// ---- dual ascent

/// A turn stops scanning its frontier, and keeps a heap, once the scans have cost this much for each arc.
pub(crate) const ASCENT_SCANS_PER_ARC: usize = 24;
/// Among sites, an ascent puts off a junction with more arcs than this. Streets have none.
pub(crate) const ASCENT_WIDE_ARCS: usize = 1000;

// ---- what the flow and star bounds share

/// The rounds that a node gets at most, once it is warm.
pub(crate) const RELAXED_MOST_ROUNDS: usize = 30;
/// The penalty that finds the relaxation's value fastest, as a share of the cost of a tree's mean edge.
pub(crate) const HOT_PENALTY: f32 = 0.4;
/// While a node looks closed, each round multiplies the penalty by the first, down to the second times the hot one.
pub(crate) const PENALTY_COOLING: f32 = 0.55;
pub(crate) const COLD_PENALTY: f32 = 0.01;
/// The penalties that find the price of a limit on the number of edges, in hot ones, and the rounds at each.
pub(crate) const EDGE_COUNT_PENALTIES: [(f32, usize); 4] = [(64.0, 8), (16.0, 6), (4.0, 4), (1.0, 4)];
/// The rounds in which a child of a branch on the number of edges is judged.
pub(crate) const EDGE_COUNT_ROUNDS: usize = 6;
/// The top levels of the tree, whose bounds are the lower bound that users see.
pub(crate) const SHARP_LEVELS: usize = 2;
/// If no vertex scores this much, the relaxation's solution is as good as whole.
pub(crate) const RELAXED_WHOLE_SCORE: f32 = 0.05;
/// The most links that are looked at to see whether elimination will pay.
pub(crate) const ELIMINATION_SAMPLE: usize = 256;

// ---- the flow bound

/// The largest product of terminals and vertices for the flow relaxation, whose tables then take 100 MB a thread.
pub(crate) const FLOW_MOST_POTENTIALS: usize = 1 << 21;
/// Sweeps between two pricings.
pub(crate) const FLOW_SWEEPS_PER_ROUND: usize = 8;
/// The sweeps after which rounding errors are cleared.
pub(crate) const FLOW_SWEEPS_PER_RECOUNT: usize = 256;
/// The mean of the pressures forgets at this rate, once it has forgotten the last node.
pub(crate) const FLOW_LEAST_FRESHNESS: f32 = 0.2;
/// The potentials' noise is in proportion to the penalty, so finer steps than this would only lengthen proofs.
pub(crate) const FLOW_PENALTY_BITS: u32 = 13;
/// A sweep's time follows the links that it works on, so only the nearest to being used are kept.
pub(crate) const FLOW_MOST_LINKS_PER_VERTEX: usize = 16;
/// The penalty on the number of edges, against that of the other constraints. Every arc is in it, so it is soft.
pub(crate) const EDGE_COUNT_STIFFNESS: f32 = 0.1;

// ---- the star bound

/// Sweeps between two pricings.
pub(crate) const STAR_SWEEPS_PER_ROUND: usize = 3;
/// A terminal is remote if its cheapest edge costs this many times the median terminal's.
pub(crate) const REMOTE_TERMINAL_FACTOR: Cost = 8;
/// A star is worked on if it costs less than this many penalties.
pub(crate) const STAR_NEAR_PENALTIES: f32 = 0.1;
/// The penalty on a centre's being entered too much or too little. Its rays all move at once, so it is soft.
pub(crate) const STAR_CENTRE_STIFFNESS: f32 = 0.15;

// ---- the parent bound

/// How many typical prices of a tree the bound may miss, and still be worth a search.
pub(crate) const PARENTS_MOST_UNSEEN: f64 = 0.5;
/// A list goes on beyond the price until its parents' shares are this many times the vertex's own, but by no more than
/// these many parents and half of those that the price reaches.
pub(crate) const PARENTS_SPARE_SUPPLY: f32 = 1.5;
pub(crate) const SPARE_PARENTS: f32 = 3.0;
/// The sweeps of one run. A child starts from its parent's prices, so a few will do.
pub(crate) const PARENTS_SWEEPS: usize = 8;
/// The first step's length is this over a typical price, and each grows on the last by a factor.
pub(crate) const PARENTS_FIRST_STEP: f32 = 2.5;
pub(crate) const PARENTS_STEP_GROWTH: f32 = 1.55;
/// A price is damped as if this many more shares moved with it than do, since more may start to.
pub(crate) const PARENTS_PRICE_DAMPING: f32 = 3.0;
pub(crate) const PARENTS_BONUS_DAMPING: f32 = 8.0;
/// A node without a parent's prices is run until it gains less than this share of a typical price.
pub(crate) const PARENTS_CALM_GAIN: f32 = 0.005;

// ---- the cover bound

/// Larger sets are left to dual ascent, so that the rows take little more memory than the graph.
pub(crate) const COVER_MOST_MEMBERS: usize = 8;
/// The typical prices that a model without floors and cuts may miss in a tree: in all, and for each non-terminal.
pub(crate) const COVER_UNSEEN: f32 = 8.0;
pub(crate) const COVER_UNSEEN_EACH: f32 = 0.25;
/// The floors that are tried are this many quantiles of the edges' costs.
pub(crate) const COVER_FLOORS: usize = 16;
/// The sweeps of one run. A child starts from its parent's multipliers, so a few will do.
pub(crate) const COVER_SWEEPS: usize = 11;
/// The first step's length is this over a typical price, and each grows on the last by a factor.
pub(crate) const COVER_FIRST_STEP: f32 = 0.8;
pub(crate) const COVER_STEP_GROWTH: f32 = 1.25;
/// A share overshoots by this part of its move.
pub(crate) const COVER_MOMENTUM: f32 = 0.3;
/// The row that counts vertices is dropped if the LP uses this many more.
pub(crate) const COVER_COUNT_SLACK: f32 = 3.0;
/// Overlaps are measured only if that is quick. The certificate's format fixes this.
pub(crate) const COUNT_MOST_STEPS_PER_EDGE: usize = 64;
/// About how many bits a typical price keeps.
pub(crate) const COVER_PRICE_BITS: i32 = 12;
/// A column's score counts its rows, times this plus how far its share is from whole.
pub(crate) const COVER_LEAST_DOUBT: f32 = 0.2;
/// A cut is worth its row if the shares miss it by this much.
pub(crate) const COVER_CUT_LEAST_VIOLATION: f32 = 0.15;
/// Each of its arcs slows every sweep, so the cheapest must cost this part of a typical price for each.
pub(crate) const COVER_CUT_PRICE_PER_ARC: f32 = 1.0 / 256.0;
/// The cuts may name this many vertices and arcs for each edge of the graph.
pub(crate) const COVER_CUT_ENTRIES_PER_EDGE: usize = 16;
/// A set is loose if the way out of it costs this part of a typical price more than the ways within.
pub(crate) const LOOSE_SET_LEAST_SURCHARGE: f32 = 1.0 / 32.0;
/// Each set takes a pass over the graph.
pub(crate) const MOST_LOOSE_SETS: usize = 64;
/// The runs that a node without a parent's multipliers gets before any vertex is tried.
pub(crate) const COVER_WARMING_RUNS: usize = 6;
/// A subtree is taken to shrink by e to this power when its bound gains one typical price.
pub(crate) const COVER_SUBTREE_SHRINKAGE: f32 = 2.5;
/// Cuts are looked for between the vertices that have more than each of these shares.
pub(crate) const COVER_CUT_SUPPORTS: [f32; 4] = [0.05, 0.25, 0.5, 0.75];
