//! The solver's tuning constants, by technique, each with its reason. Work is in the units of [`crate::effort`].
//!
//! They trade time against time or memory, and no optimum depends on them. Sentinels, the numbers of formats and the limits
//! that keep arithmetic exact are not tuning, and stay beside their code.

use std::time::Duration;

use search::Cost;

// ---- work, memory and threads

/// The work of reading an entry of a list, of looking one up, and of visiting one by way of a queue.
pub(crate) const WORK_PER_READ: u64 = 4;
pub(crate) const WORK_PER_LOOKUP: u64 = 25;
pub(crate) const WORK_PER_VISIT: u64 = 100;
/// Presolve pauses after about this much work, half a second. No turn is longer, and no draft has less behind it.
pub(crate) const SLICE_WORK: u64 = 150_000_000;
/// A dynamic program or a listing gives up before it takes more memory than this.
pub(crate) const METHOD_MOST_BYTES: usize = 1 << 30;
/// So many small items, such as vertices, outweigh handing them to a thread or looking for a stop.
pub(crate) const ITEMS_PER_TASK: usize = 128;
/// How much work passes between two looks at the interruption flag.
pub(crate) const WORK_PER_POLL: u64 = 1 << 19;
/// How often a thread that waits for a pool looks for an interruption.
pub(crate) const POOL_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A thread that waits for another spins and then yields this often. By then the other has lost its core, so it naps.
pub(crate) const BACKOFF_SPINS: u32 = 200;
pub(crate) const BACKOFF_YIELDS: u32 = 1000;
pub(crate) const BACKOFF_NAP: Duration = Duration::from_micros(100);
/// An idle thread wakes within so many.
pub(crate) const BACKOFF_NAPS: u32 = 10;

// ---- steps that ask for room: about what each keeps, and no more, since a refusal may fail the job

pub(crate) const MESH_BYTES_PER_EDGE: usize = 400;
/// For each unit of [`SHARD_SIZES`].
pub(crate) const SHARD_BYTES_PER_SIZE: usize = 24;
/// The beginning of a presolve, for each vertex and edge.
pub(crate) const NETWORK_BYTES_PER_ITEM: usize = 80;
/// A worker's first LP.
pub(crate) const LP_BYTES_PER_EDGE: usize = 120;
/// Its first rows, where there are prizes or many leaves.
pub(crate) const JUNCTION_ROW_BYTES_PER_EDGE: usize = 250;
/// The weighting search.
pub(crate) const WEIGHTING_BYTES_PER_EDGE: usize = 60;
/// A worker's first node of the cover bound, for each vertex and edge.
pub(crate) const COVER_BYTES_PER_ITEM: usize = 250;
/// A copy of a tile's window.
pub(crate) const WINDOW_BYTES_PER_EDGE: usize = 75;

// ---- presolve: drafts and plans

/// A piece keeps its thread for steps of so much work in all, which end most small ones.
pub(crate) const PIECE_TURN_WORK: u64 = 50_000_000;
/// With more small or plain pieces in the middle of their races, no other begins.
pub(crate) const MOST_WAITING_RACES: usize = 8;
/// A smaller piece with sites takes a second or two, so no bound waits long for it to be finished.
pub(crate) const REGION_FEWEST_EDGES: usize = 20_000;
/// The work behind a draft for each of its bytes, since every peer gets a copy.
pub(crate) const DRAFT_WORK_PER_BYTE: u64 = 400;
/// A guess at the size of the first.
pub(crate) const DRAFT_BYTES_PER_EDGE: u64 = 4;
/// A draft must be smaller than the last by one part in this many.
pub(crate) const DRAFT_SHRINKING: usize = 16;
/// Or else it saves a root's LP, after some five seconds. This grows as the square root of the threads, as speed does.
pub(crate) const WORK_BETWEEN_SAVED_ROOTS: f64 = 2e9;
/// A planner with helpers saves a large root so many times as often, for its death to cost a region under 10 s.
pub(crate) const FLEET_SAVING_HASTE: u64 = 2;
/// An LP that has taken less is not saved.
pub(crate) const LEAST_SAVED_ROOT_WORK: u64 = 500_000_000;
/// Each part costs every peer a ledger.
pub(crate) const MOST_PARTS: usize = 256;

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
/// A group with so many edges has more than its rim.
pub(crate) const GIANT_GROUP_EDGES: usize = if cfg!(test) { 4 } else { 1000 };
/// The flow's work for each terminal and vertex, its overhead in terminals, and the edges that count as a vertex.
pub(crate) const GUESS_FLOW: [f64; 3] = [1_000.0, 48.0, 16.0];
/// The parents' root is quick, but their bound nears the flow's only with this many edges for each vertex.
pub(crate) const GUESS_PARENTS_DENSITY: f64 = 10.0;

// ---- the scheduler: reductions

/// A pass may take this share of the waiting method's forecast before it has removed anything.
pub(crate) const REDUCTION_GRACE: f64 = 0.5;
/// But no more than this, a second's work. By then it has had a fair sample of a large piece.
pub(crate) const REDUCTION_MOST_GRACE: f64 = 4e8;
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

// ---- presolve: the reductions

/// A terminal with more edges than this is a hub. Every change beside it brings it up again, and a look at all of
/// its edges each time would take quadratic time. So hubs share an allowance, of as many looks for each edge.
pub(crate) const HUB_DEGREE: usize = 256;
/// The searches that show no leaf may take so many passes over the graph in all.
pub(crate) const LEAF_TEST_MOST_PASSES: u64 = 3;
/// Leaves are sought and checked as a file is read, which nothing stops. So each must take well under a second.
pub(crate) const LEAF_TEST_MOST_WORK: u64 = 200_000_000;
/// The terminals that each vertex knows. Each one more sharpens the bottleneck distances, and slows every look-up.
pub(crate) const NEAREST_TERMINALS: usize = 3;
/// In a dense graph, a search stops following edges after this many for each vertex that it may list.
pub(crate) const NEIGHBOURHOOD_EDGES_PER_ENTRY: usize = 20;
/// The roots that one pass ascends from. They are drawn at random, so the next pass tries others.
pub(crate) const ASCENT_ROOTS_PER_PASS: usize = 2;

// ---- presolve: extended reductions

/// The most edges of a vertex that is replaced, or arms of a subtree that are joined anew. All their pairs or sets are tried.
pub(crate) const MOST_ARMS: usize = 8;
/// The most vertices of a subtree, so that its tables have a fixed size and a set of its edges fits in a word.
pub(crate) const MOST_SUBTREE_SIZE: usize = 16;
/// A leaf with more edges than this is not looked at.
pub(crate) const EXTENSION_MOST_DEGREE: usize = 48;
/// The most subtrees that one question may look at.
pub(crate) const EXTENSION_MOST_SUBTREES: u32 = 3_000;
/// The bits of an index into the table of recent distances, which is to stay in the cache.
pub(crate) const DISTANCE_MEMO_BITS: u32 = 12;

// ---- listing full components

/// The work of filing a split.
pub(crate) const LISTING_WORK_PER_SPLIT: u64 = 300;
/// No size of subtree may have so many times more labels than those before it. On a map a vertex is within a bottleneck of
/// two or three terminals, and each size has up to four times as many. With tolls or hubs it is dozens.
pub(crate) const LISTING_MOST_RISE: f64 = 5.0;
/// A listing's growth is carried forward over so many sizes.
pub(crate) const LISTING_SIZES_AHEAD: i32 = 4;

// ---- tiles

/// A home has at least so many terminals and edges. Its window reaches five or six terminals beyond it.
pub(crate) const TILE_LEAST_SIZE: (usize, usize) = (250, 10_000);
/// The rings of cells around a home that its advice looks at, and how many times its own cells that may be.
pub(crate) const TILE_ADVICE_RINGS: u32 = 3;
pub(crate) const TILE_MOST_WIDENING: usize = 4;
/// The rings that a window gets beyond what it is known to need. One that goes from advice straight to its check gets
/// more: with one ring a sixth of those failed, which costs two rounds.
pub(crate) const TILE_SPARE_RINGS: u32 = 1;
pub(crate) const TILE_UNLISTED_SPARE_RINGS: u32 = 2;
/// A home is listed without prices if its sample's last size has at most so many times the labels of the one before.
/// That is up to 1.21 on rasters, and 1.35 or more on roads. At 1.27 a listing ends, but takes ten times as long.
pub(crate) const TILE_MOST_UNPRICED_GROWTH: f64 = 1.22;
/// One tile that gives up ends them all. So however small it is, it may take what the cut LP would for this share of the map.
pub(crate) const TILE_LEAST_PATIENCE: f64 = 0.25;
/// What a listing with no virtual edges leaves is solved while it is checked, which takes about a third of this.
/// A harder map goes to the ordinary presolve, which can share it and save it.
pub(crate) const TILE_TRIAL_WORK_PER_TERMINAL: u64 = 100_000;

// ---- virtual edges

/// The LP gets the components whose subtrees have up to so many terminals. Their union holds most larger ones too.
pub(crate) const VIRTUAL_SAMPLE_SIZE: usize = 3;
/// With good prices each size has 0.6 to 0.85 of the last one's labels. With more, the LP is shown the larger components.
pub(crate) const VIRTUAL_STALLED_SHRINKING: f64 = 0.88;
/// So it is after a whole listing that took so many times the work of all LPs and trials. On roads they are about equal.
pub(crate) const VIRTUAL_DEAR_LISTING: u64 = 3;
/// The LP is ended once its value is known to within this share, which is below the first margin.
pub(crate) const VIRTUAL_LP_ERROR: f64 = 2e-4;
pub(crate) const VIRTUAL_LP_MOST_ROUNDS: u32 = 30;
/// What a virtual edge costs beyond its price at first, as a share of the mean price.
pub(crate) const VIRTUAL_FIRST_MARGIN: f64 = 0.0005;
/// The margin of one that an optimum has used is doubled, and gains up to this.
pub(crate) const VIRTUAL_RAISE: f64 = 0.05;
/// After a raise, prices are first tried within so many edges of the places where the tree has to change.
pub(crate) const VIRTUAL_TRIAL_RADIUS: usize = 14;
/// A trial falls into hundreds of pieces. Those of up to so many edges, and so much work in their races, go side by side.
pub(crate) const NESTED_SMALL_PIECE: (usize, u64) = (1_000, 2_000_000);

// ---- the scheduler: the race between methods

/// A turn is this share of the forecast.
pub(crate) const TURN_SHARE: f64 = 0.125;
/// Once a search leads, the guess of a prover that has not begun counts this many times.
pub(crate) const TRAILING_UNBEGUN: f64 = 4.0;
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

// ---- dynamic programs

/// The roots from which dual ascent is tried, since its bound varies with the root.
pub(crate) const ASCENT_ROOTS_TRIED: usize = 4;
/// With several threads, each takes about this many sets between two meetings.
pub(crate) const SUBSETS_PER_THREAD: usize = 32;
/// What a set takes, in labels.
pub(crate) const LABELS_PER_SUBSET: usize = 6;
/// Looking for a separator takes a pass over the graph, so a set must cover one in this many vertices.
pub(crate) const SUBSET_SEPARATOR_SHARE: usize = 20;
/// The sweeps that the search for a short border follows at once.
pub(crate) const BORDER_BEAM: usize = 16;
/// A border counts as if it stayed for so many steps, since a longer one tends to stay longer.
pub(crate) const BORDER_FORESIGHT: f64 = 2.0;
/// That search is given up once it has cost so much, for each unit of weight of the best order so far.
pub(crate) const BORDER_WORK_PER_WEIGHT: f64 = 0.25;
/// Within an elimination, the partitions that are not needed may make about this many pairs for each that is.
pub(crate) const TREEWIDTH_SLACK: usize = 64;
/// A block of so many streets among sites is too wide for a tree decomposition, and seeking one holds up all threads.
pub(crate) const SITES_MOST_ORDERED_EDGES: usize = 50_000;
/// Sites end no full component, so the listing gives up on such a map.
pub(crate) const SITES_MOST_LISTED_EDGES: usize = 10_000;
/// A larger map, with fewer edges than this for each site, has its cut LP before any test by distances.
pub(crate) const SITES_MOST_REDUCED_EDGES: usize = 60_000;
pub(crate) const SITES_MOST_EDGES_EACH: usize = 8;
/// One join may make no more partitions than this.
pub(crate) const TREEWIDTH_MOST_STATES: usize = 1 << 20;

// ---- separators

/// How many pairs of vertices are tried for the first cut: at least, and at most while a better one would pay.
pub(crate) const SEPARATOR_FIRST_TRIES: usize = 4;
pub(crate) const SEPARATOR_MOST_TRIES: usize = 64;
/// Before any case is measured, a cut is judged as if the whole graph's search branched into this many easy ones.
pub(crate) const SEPARATOR_FIRST_GUESS: f64 = 1e10;
/// But no more than doubles with every 20 edges, which is what random covers do.
pub(crate) const SEPARATOR_MOST_GROWTH: f64 = std::f64::consts::LN_2 / 20.0;
/// A cut is also kept if the next of its size lies beyond one part in this many of the graph, as in a ring of districts.
pub(crate) const SEPARATOR_LEAP: usize = 16;
/// For each crossing, the work of taking in a search's result.
pub(crate) const WORK_PER_CROSSING: f64 = 1_000.0;
/// A case is tried on this many of the latest samples.
pub(crate) const CASE_SAMPLES_TRIED: usize = 4;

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

// ---- dual ascent

/// A turn stops scanning its frontier, and keeps a heap, once the scans have cost this much for each arc.
pub(crate) const ASCENT_SCANS_PER_ARC: usize = 24;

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

// ---- the cut LP: rounds and branching

/// The ascent stops early once the cuts hold this many arcs in all.
pub(crate) const WARM_CUTS_MOST_ARCS: usize = 16 << 20;
/// The most rounds that go into the warm start.
pub(crate) const LP_WARM_ROUNDS: u32 = 40;
/// A round pauses once its cuts or its steps have taken this many times the turn, on each thread. Few do, since a
/// pause holds the steps' memory and loses the flow.
pub(crate) const LP_OVERRUN: u64 = 8;
/// But not before they have done about as much as it takes to go on.
pub(crate) const LP_LEAST_QUOTA_PER_EDGE: u64 = 200;
/// For the passes of a round that count no work themselves.
pub(crate) const LP_ROUND_WORK_PER_ARC: u64 = 60;
/// A row goes after this many rounds in which it is slack.
pub(crate) const ROW_MOST_IDLE_ROUNDS: u8 = 3;
/// Below these, the values are close to obeying every cut.
pub(crate) const LP_SMALL_SHORTFALL: f64 = 0.03;
pub(crate) const LP_SMALL_CREEP: f64 = 1e-3;
/// Once the cuts are in, the steps get this many times their share of a round.
pub(crate) const LP_LATE_STEPS: u64 = 5;
/// Arcs are ruled out only this many at a time, for each edge, since each time takes a dual to the checker.
/// The second is for long chains, whose rounds gain little by it.
pub(crate) const LP_FEWEST_RULED_OUT: [f64; 2] = [0.03, 0.2];
/// They are sought again once the gap has shrunk to this share.
pub(crate) const LP_RULING_OUT_GAP: f64 = 0.6;
/// Nor are they sought while the gap would pay for so many paths across the map, as it does at first on a large one.
pub(crate) const LP_RULING_OUT_CROSSINGS: f64 = 4.0;
/// A focused root gives way to the reductions once only this share of the edges outside the best tree is left.
/// The second holds while it is tailing off: after a round that has left so much of its gap.
pub(crate) const LP_DECIDED_IDLE_SHARES: [f64; 2] = [0.35, 0.7];
pub(crate) const LP_TAILING_SHARE: f64 = 0.4;
/// A round has work for one thread for each so many edges.
pub(crate) const LP_EDGES_PER_THREAD: usize = 400;
/// The LP has settled once so many rounds have moved its saddle value by less than such a share of the gap.
pub(crate) const LP_SETTLING_ROUNDS: usize = 2;
pub(crate) const LP_SETTLING_SHARE: f64 = 0.03;
/// It is slow below this share.
pub(crate) const LP_SLOW_SHARE: f64 = 0.3;
/// Nor may the bound lag behind that value by more than this share of the gap.
pub(crate) const LP_MOST_LAG: f64 = 0.5;
/// Whatever the saddle value promises, the bound must close such a share of its gap in so many rounds.
pub(crate) const LP_PATIENT_ROUNDS: usize = 10;
pub(crate) const LP_PATIENT_SHARE: f64 = 0.03;
/// An inflow this close to 0 or 1 is not worth a branch.
pub(crate) const PROBE_SETTLED_INFLOW: f64 = 0.05;
/// Zero-half cuts have duals where the gap is, and none among mere ties. So those count for this much beside costs.
pub(crate) const PROBE_DUAL_WEIGHT: f64 = 30.0;
/// The most vertices that are tried for the first time at one node.
pub(crate) const MOST_NEW_PROBES: usize = 4;
/// A vertex is taken at once if it scores this share of the gap.
pub(crate) const PROBE_GOOD_ENOUGH: f64 = 0.2;

// ---- the cut LP on the fleet

/// A smaller LP's rounds are over before another machine could answer.
pub(crate) const ABROAD_FEWEST_EDGES: usize = if cfg!(test) { 20 } else { 30_000 };
/// What the flows are taken to need, until a round has measured it.
pub(crate) const FIRST_FLOW_WORK_PER_EDGE: u64 = 2000;
/// The work that one thread does while the values reach the helpers of its site: in all, and for each edge.
pub(crate) const FLOW_TRIP_WORK: [u64; 2] = if cfg!(test) { [0, 0] } else { [40_000_000, 300] };
/// With drops, the sinks along the trunk give one stretch about this part of all the work.
pub(crate) const FLOW_MOST_SPEEDUP: u64 = 7;
/// A stretch gets this much work for each edge of the graph, which is a few times what its empty flow takes.
pub(crate) const FLOW_TASK_WORK_PER_EDGE: u64 = 100;
/// A few sinks take most of the work. But each stretch starts with no flow, and 256 of them double the work.
pub(crate) const FLOW_TASKS_PER_WORKER: usize = 3;
pub(crate) const FLOW_TASKS: [usize; 2] = [12, 128];
/// With more threads than these, heuristics run on the LP's own machine.
pub(crate) const ERRAND_MOST_THREADS: usize = 3;
/// The LP runs one that it has sent away itself, after so many times the work that had earned it.
pub(crate) const ERRAND_PATIENCE: u64 = 6;

// ---- the cut LP: its gradient steps

/// The iterations of one run. Between these, they get about this much work for each unit of the rest of a round.
pub(crate) const LP_FEWEST_ITERATIONS: f64 = 60.0;
pub(crate) const LP_MOST_ITERATIONS: f64 = 2000.0;
pub(crate) const LP_ITERATION_BALANCE: f64 = 0.4;
/// Runs on the rows in doubt begin once the creep is below this, in an LP of so many rows.
pub(crate) const FOCUS_CREEP: f64 = 1e-3;
pub(crate) const FOCUS_FEWEST_ROWS: usize = if cfg!(test) { 3000 } else { 50_000 };
/// They are taken only if at most this share of the rows is in doubt.
pub(crate) const FOCUS_MOST_SHARE: f64 = 0.5;
/// A value or a slack is in doubt if it is off by so many times the creep, and by this much.
pub(crate) const FOCUS_CREEPS: f64 = 10.0;
pub(crate) const FOCUS_LEAST_TOLERANCE: f64 = 1e-3;
/// Doubt spreads through the rows of at most so many arcs.
pub(crate) const FOCUS_LONGEST_LINK: usize = 8;
/// A round has so many such runs, each of at least so many iterations.
pub(crate) const FOCUS_RUNS: u32 = 6;
pub(crate) const FOCUS_FEWEST_ITERATIONS: f64 = 300.0;
/// The first bit of an arc is cheaper by this share of its cost.
pub(crate) const ARC_DISCOUNT: f64 = 0.1;
/// The weight of an arc that is not in use, against one that is.
pub(crate) const IDLE_ARC_WEIGHT: f64 = 0.015;
/// A row's weight grows with its dual, up to this many typical duals.
pub(crate) const HEAVIEST_ROW_WEIGHT: f64 = 4.0;
/// An arc that is not in use sits out a run if its reduced cost is this many times its cost.
pub(crate) const HOPELESS_ARC_FACTOR: f64 = 2.0;
/// The dual side's share of the steps: at first, at least, at least after a branch, and at most.
pub(crate) const FIRST_DUAL_SHARE: f64 = 2.0;
pub(crate) const LEAST_DUAL_SHARE: f64 = 0.02;
pub(crate) const LOOSE_DUAL_SHARE: f64 = 0.3;
pub(crate) const MOST_DUAL_SHARE: f64 = 1e12;
/// The share follows the ratio of the distances that the sides move, times this.
pub(crate) const DUAL_SHARE_BIAS: f64 = 0.6;
/// It grows beyond that after a branch only while some row is off by more than this.
pub(crate) const LP_NOISE_SLACK: f64 = 1e-4;
/// The least typical dual, as a share of the first gap for each sink.
pub(crate) const LEAST_TYPICAL_DUAL: f64 = 0.1;
/// So many times that, if there are no first duals to go by.
pub(crate) const COLD_TYPICAL_DUAL: f64 = 10.0;
/// The least that is worth a thread, the least of which a thread has several, and the most. Smaller shards repeat more
/// arcs, and a larger one's vectors leave the cache.
pub(crate) const SHARD_SIZES: [usize; 3] = [12_000, 100_000, 400_000];
/// So that a step takes little longer while some threads have other work.
pub(crate) const SHARDS_PER_THREAD: usize = 3;
/// The fewest vertices whose inlets are worth a thread.
pub(crate) const CHAINS_LEAST_STRETCH: usize = if cfg!(debug_assertions) { 20 } else { 20_000 };
/// What it costs, in entries, to write a row as a difference from another.
pub(crate) const ROW_LINK_COST: usize = 3;
/// How often the graph is halved to put its vertices in an order that keeps a shard's rows together.
pub(crate) const PLACE_HALVINGS: u32 = 6;
/// A map is halved as about so many patches, if each would have this many vertices.
pub(crate) const PLACE_PATCHES: usize = 4096;
pub(crate) const PLACE_LEAST_PATCH: usize = 8;

// ---- the cut LP: its endgame. See `journal/endgame.md`

/// In a smaller graph a round of the whole is hardly longer than one of a place.
pub(crate) const ENDGAME_FEWEST_EDGES: usize = if cfg!(test) { 20 } else { 2000 };
/// An LP with prizes that has not focused first has so many rounds. Until then a place would be most of its map.
pub(crate) const ENDGAME_PRIZE_ROUNDS: u32 = if cfg!(test) { 1 } else { 20 };
/// A region with a reach also waits for this shortfall. Until then one place has most of the map.
pub(crate) const ENDGAME_REGION_SHORTFALL: f64 = 6e-4;
/// Above this share of the cost, it begins only once whole rounds have stopped paying. Only they find the cuts round towns.
pub(crate) const ENDGAME_NARROW_GAP: f64 = 0.0005;
/// A pass leaves alone the smallest terms of the gap, up to this share.
pub(crate) const ENDGAME_SKIPPED_SHARE: f64 = 0.02;
/// Of the gap that closes a root. The rest is for rounding.
pub(crate) const ENDGAME_CLOSED: f64 = 0.85;
/// It has stalled after so many passes that together leave this share of the gap. The second is for a wide gap,
/// which whole rounds serve better.
pub(crate) const ENDGAME_MOST_IDLE_PASSES: [u32; 2] = [4, 2];
pub(crate) const ENDGAME_IDLE_LEAVES: f64 = 0.85;
/// That count begins again after a merge of two searches, but only so often.
pub(crate) const ENDGAME_MOST_MERGES: u32 = 16;
/// One that has stalled is tried again once the LP's own gap has fallen to this share.
pub(crate) const ENDGAME_AGAIN: f64 = 0.3;
/// Of its flows over the whole map. They go to the sinks near each rival, and to twice so many that it may cut off.
pub(crate) const ENDGAME_FLOW_CREEP: f64 = 3e-5;
pub(crate) const ENDGAME_FAR_SINKS: usize = 40;
/// Among long chains, so many of those get a moat, of at most so many cuts and arcs.
pub(crate) const MOATS_PER_PASS: usize = 8;
pub(crate) const MOAT_LEVELS: usize = 200;
pub(crate) const MOAT_MOST_ARCS: usize = 20_000;
/// A gap of more than this share of the cost is mostly for want of cuts or of a tree. It is split only after an idle pass.
pub(crate) const ENDGAME_WIDE_GAP: f64 = 0.004;
/// A pass earns the search for a better tree so many times what a round of the same work would.
pub(crate) const ENDGAME_TREE_FACTOR: u64 = 2;
/// It begins with the places whose gap, for each arc in dispute and so many more, is within this factor of the best.
pub(crate) const RIVAL_FURTHER_ARCS: usize = 200;
pub(crate) const RIVAL_RANGE: f64 = 4.0;
/// With several threads the next pass waits for that search only if the last gained this share of the gap.
pub(crate) const ENDGAME_AWAITED_GAIN: f64 = 0.3;
/// Among long chains the support is searched as a whole only if patches gain less than this share of the gap.
pub(crate) const ENDGAME_PATCHED_SHARE: f64 = 0.25;
/// A pass takes at most so many runs at the spots where only the duals lag, of so many iterations.
pub(crate) const POLISH_MOST_RUNS: u32 = 3;
pub(crate) const POLISH_ITERATIONS: usize = 120;
/// A place lies around values that differ from the best tree by this. At 0.05 the endgame takes twice as long.
pub(crate) const PLACE_TOLERANCE: f64 = 0.02;
/// Its core reaches so many edges beyond those, and one more after each idle pass. Four would join most places.
pub(crate) const PLACE_HOPS: u32 = 2;
/// Of an edge's spare cost, the place that has it in its core gets so many times another's share.
pub(crate) const PLACE_HOME_CLAIM: f32 = 4.0;
/// A place whose own rounds leave less than this share of its gap is not yet split. A wider core may be all it needs.
pub(crate) const PLACE_WELL_SERVED: f64 = 0.3;
/// The duals' share of a place's steps at first, and at least. Values cross a near tie only if that is tiny.
pub(crate) const PLACE_DUAL_SHARE: f64 = 0.2;
pub(crate) const PLACE_LEAST_DUAL_SHARE: f64 = 1e-7;
/// It may fall this far below its most.
pub(crate) const PLACE_DUAL_SHARE_RANGE: f64 = 100.0;
/// The most for that share and for the creep, if the gap is one typical dual. The duals' noise goes with both.
pub(crate) const PLACE_SCALED_DUAL_SHARE: f64 = 3.0;
pub(crate) const PLACE_SCALED_CREEP: f64 = 1e-3;
/// A larger place is split only once a better tree has been sought there in vain.
pub(crate) const CASES_MOST_UNRIPE_ROWS: usize = 2000;
/// The work of a visit's splits, for each edge of the whole graph and at least. It is about that of the rest of a pass.
pub(crate) const CASES_WORK_PER_EDGE: u64 = 2000;
pub(crate) const CASES_LEAST_WORK: u64 = 200_000_000;
/// The checker takes no deeper cases, and each leaf holds an LP.
pub(crate) const CASES_MOST_DEPTH: u32 = 16;
pub(crate) const CASES_MOST_LEAVES: usize = 64;
/// A search with so many is given up if its core then grows threefold in vain.
pub(crate) const CASES_MANY_LEAVES: usize = 12;
/// A split is kept if one side gains this share of the gap. Most fractional vertices are mere ties.
pub(crate) const CASES_LEAST_GAIN: f64 = 0.1;
/// A term of the gap counts this much less towards a split, with each junction between them.
pub(crate) const CASES_TERM_DECAY: f64 = 0.97;
/// A search takes in other doubt that reaches its core, if that has at most this share of its edges.
pub(crate) const CASES_MOST_GROWTH: f64 = 0.5;
/// After so many visits that gain little, a search is merged with one that stands in its way.
pub(crate) const CASES_IDLE_VISITS: u32 = 2;
/// With more threads than their sides, each LP gets several.
pub(crate) const CASES_MOST_TRIES_AT_ONCE: usize = 4;
/// A visit ends after so many that are not kept.
pub(crate) const CASES_MOST_FAILURES: u32 = 3;
/// The fewest rounds for a leaf that has had some before, for a side of a split, and for a new place.
pub(crate) const CASES_FEWEST_ROUNDS: [u32; 3] = [2, 3, 4];
pub(crate) const CASES_MOST_ROUNDS: u32 = 12;
/// Between those, they stop after one that leaves this share of the LP's own gap.
pub(crate) const CASES_ROUND_LEAVES: f64 = 0.85;
/// They begin again if a new row of the whole is violated by this.
pub(crate) const CASES_UPSETTING_VIOLATION: f64 = 0.2;
/// A search's core grows where a leaf differs from the best tree by this.
pub(crate) const CASES_TOLERANCE: f64 = 0.05;

// ---- the cut LP: finding cuts

/// Creep is capacity added to every arc, so that short cuts are found first. It starts at this over a cut's mean length.
pub(crate) const FIRST_CREEP_PER_CUT: f64 = 0.3;
pub(crate) const MOST_CREEP: f64 = 0.02;
/// Creep hides small violations, so it shrinks once the cuts fall short by less than this many times it.
pub(crate) const CREEP_MARGIN: f64 = 4.0;
pub(crate) const LEAST_CREEP: f64 = 1e-6;
/// An arc without reduced cost gets this many times the creep, and one with this share of its cost gets none.
pub(crate) const CREEP_PEAK: f64 = 1.5;
pub(crate) const CREEP_REACH: f64 = 0.2;
/// The most disjoint cuts for one sink in a round, since each takes another flow.
pub(crate) const MOST_CUTS_PER_SINK: usize = 32;
/// One sink in a hundred may take a twentieth of the work, so threads take few at a time.
pub(crate) const SINK_STRETCHES_PER_THREAD: usize = 16;
/// The most cuts again, for the walk that goes from each sink to the next.
pub(crate) const TOUR_MOST_CUTS_PER_SINK: usize = 8;
/// Among long chains a group gets no more once those after its first have so many arcs. A farm needs all, and a town two.
pub(crate) const TOUR_MOST_ARCS_PER_GROUP: usize = 40;
/// There a site with a prize gets cuts for as long as that lasts. Each is taken to cost this share of a chain across it.
pub(crate) const NESTED_CUT_PRICE: f64 = 0.5;
/// And the richest of each so many neighbours is visited before all others.
pub(crate) const TOUR_SITES_PER_RICH: usize = 25;
/// After so many relabels for each junction that its last search reached, its flow searches again.
pub(crate) const TOUR_RELABELS_PER_JUNCTION: f64 = 0.3;
/// One counts once more for each so many links of its junction.
pub(crate) const TOUR_LINKS_PER_RELABEL: usize = 8;
/// A vertex has its feeds from the start if at most so many arcs enter it.
pub(crate) const PLAIN_JUNCTION_MOST_WAYS: usize = 6;
/// A search goes on until this share of the missing flow is in reach. The second is for long chains.
pub(crate) const TOUR_SOUGHT_SHARES: [f64; 2] = [0.75, 0.4];
/// Among long chains, a junction becomes a source if it falls short of a whole tree by only so many times the creep.
pub(crate) const SOURCE_CREEPS: f64 = 10.0;
/// Each time that wide cuts have enclosed the map so often, one more site in turn may search only so many junctions.
pub(crate) const WIDE_CUTS_FREE_PASSES: usize = 4;
pub(crate) const WIDE_CUT_RATIONED_JUNCTIONS: usize = 200;
/// Below this creep only cuts round an eighth of the map count, or an LP that lacks many would seem to have them all.
pub(crate) const WIDE_CUTS_RATIONED_CREEP: f64 = 0.006;
/// The inside of a rim is looked for among so many junctions for each way across it.
pub(crate) const RIM_MOST_JUNCTIONS_PER_INLET: usize = 20;
/// A group with no row gets one if it falls short by this many times what the others do, within these limits.
pub(crate) const SPARE_MARGIN: f64 = 0.5;
pub(crate) const SPARE_SHORTFALLS: [f64; 2] = [0.02, 0.5];
/// A round tests so many of them for each sink that has rows, and at least so many.
pub(crate) const SPARE_TESTS_PER_SERVED: f64 = 1.0;
pub(crate) const SPARE_FEWEST_TESTS: f64 = 1000.0;
/// Its test gives up after so many junctions, over the share by which it may fall short.
pub(crate) const SPARE_JUNCTIONS_PER_INLET: f64 = 2.0;
/// The most groups along one chain that get their first row in one round.
pub(crate) const SPARE_MOST_PER_CHAIN: u8 = 20;
/// A cut round this many junctions is given only to as many sites as could pay so many times for a way across it.
pub(crate) const WIDE_CUT_LEAST_JUNCTIONS: usize = 50;
pub(crate) const PLEDGE_MARGIN: f32 = 2.0;
/// A site counts for this share of its prize at least, since the duals of its own cuts take up all that they can.
pub(crate) const LEAST_PLEDGE: f64 = 0.05;

// ---- the cut LP: sweeps, on a fine mesh (journal/sweeps.md)

/// A fine mesh has so many edges, and so many vertices for each terminal. A city has under three, and its doubt lies in
/// a few places, so focused steps are quicker there.
pub(crate) const MESH_FEWEST_EDGES: usize = if cfg!(test) { 3000 } else { 20_000 };
pub(crate) const MESH_VERTICES_PER_TERMINAL: f64 = 4.5;
/// Most of its terminals are sites of at most so many edges.
pub(crate) const MESH_WIDEST_SITE: usize = 8;
/// With more edges than this, neither an ascent nor the cheap tests try to prune it. Both are serial.
pub(crate) const MESH_LARGE_EDGES: usize = 100_000;
/// The creep at first, its factor after each run, and where the gradient steps take over.
pub(crate) const SWEEP_FIRST_CREEP: f64 = 0.01;
pub(crate) const SWEEP_CREEP_FACTOR: f64 = 0.78;
pub(crate) const SWEEP_LAST_CREEP: f64 = 2e-6;
/// Sweeps give way to the endgame once the gap is this share of the usual cost of an arc.
pub(crate) const SWEEP_ENDGAME_GAP: f64 = 0.15;
/// Or once they have run out, if this share of the edges is left.
pub(crate) const SWEEP_ENDGAME_EDGE_SHARE: f64 = 0.5;
/// Below this, a round ends with a supple run, and the next begins with zero-half cuts.
pub(crate) const SWEEP_LATE_CREEP: f64 = 1e-3;
/// The sweeps of a run, and the runs of a round. The first round has twice as many, since it needs no flows.
pub(crate) const SWEEPS_PER_RUN: usize = 24;
pub(crate) const SWEEP_RUNS_PER_ROUND: u32 = 4;
/// On several threads it goes on for up to so many while its last round is judged. They count as one.
pub(crate) const SWEEP_MOST_RUNS_AHEAD: u32 = 3;
/// The stiffness starts at so many times the usual cost of an arc in use, and goes with this power of the creep.
pub(crate) const SWEEP_FIRST_STIFFNESS: f64 = 1.5;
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
pub(crate) const SWEEP_FLOW_LEEWAY: f64 = 1.5;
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
pub(crate) const GROWTH_VERTICES: usize = 150;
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
pub(crate) const MENDING_WORK_PER_EDGE: u64 = 170;
/// What the scheduler takes such a root to need. Longer extensions would not repay their work.
pub(crate) const GUESS_SWEEPS_PER_EDGE: f64 = 16_000.0;
/// It gives way to the reductions once only this share of the idle edges is left. The next root starts cold.
pub(crate) const SWEEP_DECIDED_IDLE_SHARE: f64 = 0.2;
/// Or this share, after its last round. Gradient steps and branching are slow on what would be left.
pub(crate) const SWEEP_LAST_IDLE_SHARE: f64 = 0.8;
/// The support is searched after each late round, for this share of its work.
pub(crate) const SWEEP_SUPPORT_SHARE: f64 = 0.08;

// ---- the cut LP: zero-half cuts

/// Zero-half cuts wait until the creep is below this.
pub(crate) const ZERO_HALF_CREEP: f64 = 3e-3;
/// One round adds at most this share of the other rows' size in such cuts.
pub(crate) const ZERO_HALF_SHARE: f64 = 0.15;
/// A row about one vertex is offered to them if its slack is below this.
pub(crate) const ZERO_HALF_TIGHT_SLACK: f64 = 0.05;
/// The elimination is done this often, each time in another order.
pub(crate) const ZERO_HALF_PASSES: usize = 3;
/// An arc this close to 0 or 1 is left out of the elimination.
pub(crate) const ZERO_HALF_NEGLIGIBLE: f32 = 0.002;
/// A row with more slack than this is left out. Each other one counts as having a little more, to keep sums short.
pub(crate) const ZERO_HALF_MOST_SLACK: f32 = 0.3;
pub(crate) const ZERO_HALF_EXTRA_SLACK: f32 = 0.01;
/// A cut is kept if it is violated by this much.
pub(crate) const ZERO_HALF_LEAST_VIOLATION: f64 = 0.1;
/// Each value is misjudged by a factor of up to this, so that two eliminations differ.
pub(crate) const PARITY_NOISE: f32 = 5.0;
/// A smaller variable goes into the sketch, with one bit for each so much of its value.
pub(crate) const PARITY_LEAST_ELIMINATED: f32 = 0.02;
pub(crate) const PARITY_BIT_VALUE: f32 = 0.01;
pub(crate) const PARITY_SKETCH_WORDS: usize = 4;
/// A sum is dropped once it has this many variables and bits.
pub(crate) const PARITY_LONGEST_SUM: usize = 80;
/// A sum is wanted if its variables add up to less than this.
pub(crate) const PARITY_MOST_VALUE: f32 = 0.7;
/// Sums of much the same equations give much the same cut, so an equation serves in about this many.
pub(crate) const PARITY_MOST_USES: usize = 3;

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
/// Among long chains the tree is first patched once the cuts fall short by less than the first, and then by the second.
pub(crate) const PATCH_SHORTFALLS: [f64; 2] = [0.02, 0.002];
/// The least difference from the tree that puts a street in a window, before the cuts are in and after.
pub(crate) const PATCH_TOLERANCES: [f64; 2] = [0.1, 0.03];
/// All streets that differ by this much are one more window, wherever they lie.
pub(crate) const PATCH_FAR_TOLERANCE: f64 = 0.7;
/// A window has at most so many such streets. Smaller ones are solved exactly, but cannot move a whole comb of cables.
pub(crate) const PATCH_MOST_STREETS: usize = 600;
/// For each edge of its graph. That pays for a root and a few dives.
pub(crate) const PATCH_WORK_PER_EDGE: u64 = 10_000;
/// All windows as one graph may still gain in a city. In a region that took a third of the time, and gained nothing.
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

// ---- evidence

/// An argument is held until it is whole, and must fit in one record of a certificate. It may have this many numbers.
pub(crate) const MOST_HELD_NUMBERS: usize = 1 << 26;
/// A search can note about that many in this much work.
pub(crate) const MOST_NOTED_WORK: u64 = 1 << 33;
/// About what a step of presolve holds beside its witness.
pub(crate) const NUMBERS_PER_STEP: usize = 8;
/// About the work of checking a bound: for each edge, and for each number in its notes.
pub(crate) const CHECK_WORK_PER_EDGE: u64 = 400;
/// To close a gap far below this share of the cost is no news that a check should hurry for.
pub(crate) const CHECK_DULL_GAP: f64 = 1e-3;
/// The checker follows each sink's potential along every arc of the chains that the LP passes over.
pub(crate) const CHAINS_CHECK_WORK_PER_EDGE: u64 = 1_200;
/// On a graph of so many edges a check gets a thread of its own. Tests have small graphs, and must get there too.
pub(crate) const CHECK_BESIDE_EDGES: usize = if cfg!(debug_assertions) { 100 } else { 10_000 };
/// The race then waits only for its notes, which take one part in this many of a check.
pub(crate) const CHECK_BESIDE_GAIN: u64 = 3;
/// Notes are condensed once they hold this many numbers. Tests have small graphs, and must get there too.
pub(crate) const NUMBERS_BEFORE_CONDENSING: usize = if cfg!(debug_assertions) { 1 << 8 } else { 1 << 23 };
/// Steps are compressed, and a fragment is cut, at about this many numbers, so that threads can share a check in little memory.
pub(crate) const NUMBERS_PER_RECORD: usize = 1 << 20;
/// Each fragment repeats the duals of its first node's ancestors. It is cut only once it outweighs them so.
pub(crate) const FRAGMENT_NEW_PER_REPEATED: usize = 8;
/// A certificate states this many times the work that it took to check, since another checker's may differ.
pub(crate) const STATED_WORK_MARGIN: u64 = 2;

// ---- prizes

/// A plain file's terminal may be a site if its cheapest edge costs so many times what most lines do.
pub(crate) const SITE_LEAST_TOLL: u64 = 4;

/// With fewer sites than this share of the terminals, the graph is as good as plain.
pub(crate) const HUB_MOST_TERMINALS_PER_SITE: usize = 64;

/// A queue for shortest paths sorts exactly once one bucket has given this many for each vertex.
pub(crate) const FRONTIER_MOST_POPS_PER_VERTEX: usize = 4;

/// Pruning looks again at each branch that seems not to pay, which on a long road may be at every joint. It keeps the
/// rest once that has come to so many passes over the graph.
pub(crate) const PRUNING_MOST_PASSES: usize = 256;

/// Each step by which an ascent makes a hanging hub's places dearer is so many times the last.
pub(crate) const HANGING_STEP_GROWTH: u64 = 4;

/// A group's cut takes in no more than this many vertices that it encloses.
pub(crate) const GROUP_MOST_ENCLOSED: usize = 2048;

// ---- probing

/// A probe rules out at most so many vertices, and then goes on as one branch that grows. Half would do for drops, and leaves 7% more with revenue.
pub(crate) const PROBE_REACH: usize = 64;
/// The most vertices of a dead end that it retracts, and of an island that it cuts off. The checker allows 255.
pub(crate) const PROBE_MOST_WALK: usize = 24;
pub(crate) const PROBE_MOST_ISLAND: usize = 12;
/// A probe looks for a bridge while no more vertices are out, and for a gap of at most so many.
pub(crate) const PROBE_BRIDGE_MOST_OUT: usize = 12;
pub(crate) const PROBE_MOST_GAP: usize = 4;
/// A search for a path that stands in for an edge looks at so many.
pub(crate) const PROBE_MOST_ARCS: usize = 256;
/// A clause with more members is not probed.
pub(crate) const PROBE_MOST_MEMBERS: usize = 32;
/// A site's clauses grow with the square of its drops. The checker allows twice this.
pub(crate) const PROBE_MOST_MEMBERS_PER_EDGE: usize = 8;
/// With fewer leaves than this share of the terminals, the classical tests have their hold.
pub(crate) const PROBE_MOST_TERMINALS_PER_LEAF: usize = 4;
/// Streets have about three at a junction, and a grid four. With fifty, probing takes thirty times as long as a solve.
pub(crate) const PROBE_MOST_MEAN_DEGREE: usize = 5;
/// If one dual ascent leaves a smaller share of the edges, the next few finish the job. Real maps keep 0.4 and more.
pub(crate) const PROBE_LEAST_LEFT_BY_ASCENT: f64 = 0.2;
/// A kernel keeps more than one of so many sites.
pub(crate) const PROBE_MOST_SITES_PER_KEPT: u128 = 8;
/// A plan with no root is probed only once it has so many edges for each place at which it may start.
pub(crate) const PROBE_LEAST_EDGES_PER_PLACE: usize = 100;
/// The mean count of a window's vertices. It fits a core's own cache, and a town has one for each of several threads.
pub(crate) const PROBE_WINDOW: usize = 2000;
/// A vertex is in no window if it has more edges than a window has vertices, over this.
pub(crate) const PROBE_WINDOW_PER_GIANT: usize = 16;
/// Each has other rims than the last. The third gains a hundredth.
pub(crate) const PROBE_ROUNDS: usize = 3;
/// Before each round, one of so many vertices is probed over the whole map.
pub(crate) const PROBE_FAR_SPACING: usize = 50;
/// A window makes another pass if the last made so many edits for each vertex that it tried.
pub(crate) const PROBE_LEAST_PASS_YIELD: f64 = 0.03;
/// It gives up once it has taken this for each edit, and for so many more. Drops take a fifth of it, and a reach four times.
pub(crate) const PROBE_MOST_WORK_PER_EDIT: u64 = 100_000;
pub(crate) const PROBE_GRACE: usize = 40;
/// One of so many windows goes first, and at least so many. If they keep more than this, probing is given up.
pub(crate) const PROBE_SAMPLE_SPACING: usize = 12;
pub(crate) const PROBE_LEAST_SAMPLE: usize = 3;
pub(crate) const PROBE_MOST_LEFT: f64 = 0.82;
/// A map that is full of more sites than these is probed whatever those windows show.
pub(crate) const PROBE_MOST_SAMPLED_SITES: usize = 10_000;
/// With fewer terminals for its prizes, much of a map is not served, and the prizes stay edges to the hub.
pub(crate) const PROBE_MOST_PRIZES_PER_TERMINAL: usize = 32;
