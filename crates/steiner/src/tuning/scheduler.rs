//! Which method runs next.

// ---- the scheduler: its rules

/// Whatever has not yet paid gets one part in this many of the work: a bound that trails, a look for cuts or for a
/// separator, a heuristic, a check that only shows a bound. One that gave up waits until the rest have done as much more.
pub(crate) const UNPAID_RATIO: u64 = 32;
/// A rival must look this many times cheaper, since measures are noisy and a change loses work.
pub(crate) const SWITCH_MARGIN: u64 = 2;

// ---- the scheduler: guesses, which decide only what is tried first

/// The work for each edge on the lowest rung of [`crate::ladder`], and the factor from one rung to the next.
pub(crate) const LADDER_FOOT: f64 = 9_000.0;
pub(crate) const LADDER_RATIO: f64 = 1.65;
/// For each edge, the work of the program over subsets: a constant, and so much for each cube of the terminals.
pub(crate) const GUESS_SUBSETS: [f64; 2] = [2_000.0, 0.3];
/// For each terminal, the work of the virtual edges' LP and solvers.
pub(crate) const GUESS_VIRTUAL_PER_TERMINAL: f64 = 1e6;
/// They wait for this much more, since the cut LP is quick on a small graph, and slows faster as it grows.
pub(crate) const GUESS_VIRTUAL_START: f64 = 4e8;
/// However many rim points there are, each round passes over all the edges a few times.
pub(crate) const MOST_RIM_SHARE: f64 = 0.9;
/// A map with a reach and more edges goes straight to the LP.
pub(crate) const REACH_MOST_REDUCED_EDGES: usize = 50_000;
/// It has an ascent first if its tree forgoes one in so many prizes, since what that rules out is what does not pay.
pub(crate) const REACH_PRIZES_PER_FORGONE: usize = 4;
/// An LP of more nonzeros is a region's, and has many places and windows.
pub(crate) const REACH_REGION_SIZE: usize = 300_000;
/// The ascent that roots such a map has 98% of its bound after this work, and would take ten times as long.
pub(crate) const REACH_ROOTING_WORK_PER_EDGE: u64 = 700;
/// That holds from so many edges on.
pub(crate) const REACH_ROOTING_FEWEST_EDGES: usize = if cfg!(test) { 10 } else { REACH_MOST_REDUCED_EDGES };
/// It grows towards the richest of the outermost sites, which are one in so many.
pub(crate) const REACH_SITES_PER_OUTERMOST: usize = 50;
/// The plan may then start at the richest sites of a district there, whose prizes are so many times the gap.
pub(crate) const REACH_ROOTING_GAPS: u64 = 4;
/// With more edges than this for each site, some sites may list more than their rims.
pub(crate) const WIDE_SITES_MEAN_EDGES: usize = if cfg!(test) { 3 } else { 16 };
/// They are trimmed before all else if that removes this share of the edges.
pub(crate) const INSIDES_LEAST_SHARE: f64 = 0.2;
/// An ascent among such sites ends after this work: in all, and for each edge. On a dense town it would take ten times that.
pub(crate) const WIDE_SITES_ASCENT_WORK: [u64; 2] = [2_000_000_000, 1000];
/// The flow's work for each terminal and vertex, its overhead in terminals, and the edges that count as a vertex.
pub(crate) const GUESS_FLOW: [f64; 3] = [1_000.0, 48.0, 16.0];
/// The parents' root is quick, but their bound nears the flow's only with this many edges for each vertex.
pub(crate) const GUESS_PARENTS_DENSITY: f64 = 10.0;

// ---- the scheduler: reductions

/// A pass may take this share of the waiting method's forecast before it has removed anything.
pub(crate) const REDUCTION_GRACE: f64 = 0.5;
/// But no more than this, a second's work. By then it has had a fair sample of a large piece.
pub(crate) const REDUCTION_MOST_GRACE: f64 = 4e8;
/// Shallow extensions that have removed this share are far from done. On a lattice deep ones then take a third or more.
pub(crate) const SHRINKING_SHARE: f64 = 0.05;
/// Rim points blind them.
pub(crate) const SHRINKING_PLAIN_SHARE: f64 = 0.9;
/// The cut LP ends a real network of this kind in half of this work, which is about what all the reductions take.
pub(crate) const OVERDUE_LP_WORK_PER_EDGE: u64 = 150_000;
/// A smaller piece counts as the first. Beyond the second an LP would lose many seconds by a fresh start.
pub(crate) const OVERDUE_LP_EDGES: [u64; 2] = [1_000, 20_000];
/// What any step costs, however small the piece.
pub(crate) const PRESOLVE_STEP_WORK: u64 = 20_000;
/// The rate that is hoped for on a piece that has changed altogether.
pub(crate) const FRESH_REDUCTION_RATE: f64 = 0.1;
/// A cluster is tried if the next terminal is this fraction of its level further away. Each try reads all its edges,
/// so a large one cannot be tried whenever it grows.
pub(crate) const CLUSTER_LEAST_MARGIN: u64 = 16;
/// Beyond this, a map that is mostly rim points goes without the cheap tests. They take one edge in 300 from it, or fewer.
pub(crate) const CHEAP_MOST_BLIND_EDGES: usize = 200_000;
/// The work for each edge of a pass that counts none itself.
pub(crate) const PASS_WORK_PER_EDGE: u64 = 150;

// ---- the scheduler: the race between methods

/// A turn is this share of the forecast.
pub(crate) const TURN_SHARE: f64 = 0.125;
/// Once a search leads, the guess of a prover that has not begun counts this many times.
pub(crate) const TRAILING_UNBEGUN: f64 = 4.0;
/// A search whose root lags waits at most so many times as long for its turn, or it could never catch up.
pub(crate) const MOST_LAG: f64 = 64.0;
/// A dynamic program has taken up to 100 MB by the time that it has done this much work.
pub(crate) const HEAVY_PROGRAM_WORK: u64 = 400_000_000;
/// For each edge, about the least work in which a node can have the bound of a dual ascent.
pub(crate) const ASCENT_WORK_PER_EDGE: f64 = 2_000.0;
/// A root that is not finished is expected to take this many times its work so far.
pub(crate) const UNFINISHED_ROOT_FACTOR: f64 = 2.0;
/// An estimate is believed up to this many times the work behind it, so that the other methods get no more.
pub(crate) const ESTIMATE_BELIEVED_FACTOR: f64 = 12.0;
/// Presolve waits for the end of a first dive until the search has done this many times the work of its root.
pub(crate) const FIRST_DIVE_FACTOR: u64 = 4;
/// A search is long if it has this many times its work so far to go.
pub(crate) const LONG_SEARCH_FACTOR: f64 = 8.0;

// ---- the search: choosing its bound

/// The leading bound's work grows this many times from one round of trials to the next.
pub(crate) const TRIAL_GROWTH: u64 = 4;
/// While a round lasts, it gets this many times the leader's work.
pub(crate) const TRIAL_PACE: u64 = 8;
/// That holds for this much of the leader's work, which is some seconds. Later rounds last minutes or hours.
pub(crate) const TRIAL_HASTE_WORK: u64 = 1 << 32;
/// So those get one part in this many, and the search keeps over 90% of its pace.
pub(crate) const TRIAL_LATE_RATIO: u64 = 16;
/// A few leaves say nothing of a bound, since the cheapest that can close them is the fastest there.
pub(crate) const TRIAL_FEWEST_NODES: u64 = 5;
/// The estimate by levels is right only to a few powers of two, so it may not put the end nearer than this many
/// times the nodes so far.
pub(crate) const NEAREST_END_BY_LEVELS: f64 = 32.0;
/// The most rounds of a bound at a node that cannot start from its parent.
pub(crate) const MOST_WARMING_ROUNDS: usize = 100;
/// About how many bytes the ancestors' states may take in one thread's search.
pub(crate) const ANCESTOR_STATE_BYTES: usize = 64 << 20;
/// The LP of a cover or of the parents is as good as whole if its shares are this far from 0 and 1, all together.
pub(crate) const WHOLE_DISTANCE: f32 = 0.5;
