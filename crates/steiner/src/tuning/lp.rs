//! The cut LP.

// ---- the cut LP: rounds and branching

/// The ascent stops early once the cuts hold this many arcs in all.
pub(crate) const WARM_CUTS_MOST_ARCS: usize = 16 << 20;
/// A town starts with no ascent from so many threads and edges on. Its first duals are this share of a street's usual edge.
pub(crate) const STREETS_UNASCENDED_THREADS: usize = 4;
pub(crate) const STREETS_UNASCENDED_EDGES: usize = if cfg!(test) { 200 } else { 30_000 };
pub(crate) const STREETS_FIRST_DUAL: f64 = 0.6;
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
/// With drops it sits out the steps after so many. Later on it stays for the second, since zero-half cuts need such rows.
pub(crate) const STREETS_RESTING_ROUNDS: [u8; 2] = [2, 8];
/// Below these, the values are close to obeying every cut.
pub(crate) const LP_SMALL_SHORTFALL: f64 = 0.03;
pub(crate) const LP_SMALL_CREEP: f64 = 1e-3;
/// Once the cuts are in, the steps get this many times their share of a round. The second is with drops.
pub(crate) const LP_LATE_STEPS: [u64; 2] = [5, 2];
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
/// With drops and doubt all over, the endgame waits for a gap of this share. Only whole rounds each seek a better tree.
pub(crate) const STREETS_NARROW_GAP: f64 = 0.0001;
/// A round has work for one thread for each so many edges.
pub(crate) const LP_EDGES_PER_THREAD: usize = 400;
/// One pass over the rows has a thread for each so many, up to this number. Each may need an array of all arcs.
pub(crate) const ROWS_PER_THREAD: usize = if cfg!(test) { 500 } else { 40_000 };
pub(crate) const ROWS_MOST_THREADS: usize = 4;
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
/// So are those of a place with fewer rows.
pub(crate) const LEAF_TASK_FEWEST_ROWS: usize = if cfg!(test) { 1 } else { 4000 };
/// A leaf has so many rounds in one task, since its way there and back takes a tenth of one.
pub(crate) const LEAF_TASK_ROUNDS: u32 = 2;
/// A planner's thread could not pack and unpack the leaves of more.
pub(crate) const LEAF_TASKS_MOST_HELPERS: usize = 32;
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
/// With drops there are at least so many, below this shortfall. A cut that is violated by a hundredth needs values as exact.
pub(crate) const STREETS_FEWEST_ITERATIONS: usize = 400;
pub(crate) const STREETS_FINE_SHORTFALL: f64 = 0.008;
/// Among sites, in this share of them the duals' steps are so many times shorter, a power of two. Plain graphs gain nothing.
pub(crate) const LP_SUPPLE_SHARE: f64 = 0.2;
pub(crate) const LP_SUPPLENESS: f32 = 32.0;
/// Runs on the rows in doubt begin once the creep is below this, in an LP of so many rows.
pub(crate) const FOCUS_CREEP: f64 = 1e-3;
pub(crate) const FOCUS_FEWEST_ROWS: usize = if cfg!(test) { 3000 } else { 50_000 };
/// They are taken only if at most this share of the rows is in doubt. The second is with drops, where cuts gain more.
pub(crate) const FOCUS_MOST_SHARES: [f64; 2] = [0.5, 0.2];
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
/// The weight of an arc that is not in use, against one that is. The second is among sites.
pub(crate) const IDLE_ARC_WEIGHTS: [f64; 2] = [0.015, 0.05];
/// A row's weight grows with its dual, up to this many typical duals.
pub(crate) const HEAVIEST_ROW_WEIGHT: f64 = 4.0;
/// An arc that is not in use sits out a run if its reduced cost is this many times its cost.
pub(crate) const HOPELESS_ARC_FACTOR: f64 = 2.0;
/// Along chains a run has a working set once the creep is below this.
pub(crate) const WORKING_SET_CREEP: f64 = 0.002;
/// Its margin, in typical duals. The second is for a place. At 0.3 the duals run into what is left out.
pub(crate) const WORKING_SET_MARGINS: [f64; 2] = [1.5, 1.0];
/// With drops it is this, times the root of the duals' share, and as much again for each so much creep.
pub(crate) const STREETS_WORKING_SET_MARGIN: f64 = 0.5;
pub(crate) const STREETS_WORKING_SET_CREEP: f64 = 2e-4;
/// It is so many times as wide for a whole chain, and for the arcs of a row that is violated by this much.
pub(crate) const WORKING_SET_WIDE: f32 = 3.0;
pub(crate) const WORKING_SET_VIOLATION: f64 = 0.02;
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
/// Among sites the most is less, so that its entries fit in 16 bits.
pub(crate) const SITES_MOST_SHARD_SIZE: usize = 150_000;
/// So that a step takes little longer while some threads have other work.
pub(crate) const SHARDS_PER_THREAD: usize = 3;
/// The fewest vertices whose inlets are worth a thread.
pub(crate) const CHAINS_LEAST_STRETCH: usize = if cfg!(debug_assertions) { 20 } else { 20_000 };
/// What it costs, in entries, to write a row as a difference from another.
pub(crate) const ROW_LINK_COST: usize = 3;
/// And to add up the end of a line apart from its block.
pub(crate) const MATRIX_LONG_LINE_COST: u32 = 3;
/// How often the graph is halved to put its vertices in an order that keeps a shard's rows together.
pub(crate) const PLACE_HALVINGS: u32 = 6;
/// A map is halved as about so many patches, if each would have this many vertices.
pub(crate) const PLACE_PATCHES: usize = 4096;
pub(crate) const PLACE_LEAST_PATCH: usize = 8;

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
/// It first keeps to the links with room for this share of that flow, and then to those so many times narrower.
pub(crate) const TOUR_WIDE_SHARE: f64 = 0.3;
pub(crate) const TOUR_NARROWING: i32 = 4;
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
