//! The cut LP: its endgame. See `journal/endgame.md`.

/// In a smaller graph a round of the whole is hardly longer than one of a place.
pub(crate) const ENDGAME_FEWEST_EDGES: usize = if cfg!(test) { 20 } else { 2000 };
/// An LP with prizes that has not focused first has so many rounds. Until then a place would be most of its map.
pub(crate) const ENDGAME_PRIZE_ROUNDS: u32 = if cfg!(test) { 1 } else { 20 };
/// A region with a reach also waits for this shortfall. Until then one place has most of the map.
pub(crate) const ENDGAME_REGION_SHORTFALL: f64 = 6e-4;
/// Above this share of the cost, it begins only once whole rounds have stopped paying. Only they find the cuts round towns.
pub(crate) const ENDGAME_NARROW_GAP: f64 = 0.0005;
/// A city with a reach is one place, whose rounds find all cuts, and pass over far fewer points.
pub(crate) const ENDGAME_CITY_GAP: f64 = 0.001;
/// A pass leaves alone the smallest terms of the gap, up to this share.
pub(crate) const ENDGAME_SKIPPED_SHARE: f64 = 0.02;
/// Of the gap that closes a root. The rest is for rounding.
pub(crate) const ENDGAME_CLOSED: f64 = 0.85;
/// Its bound is raised whenever passes have left this share of the last one's gap. A smaller graph is soon closed.
pub(crate) const ENDGAME_SHOWN_LEAVES: f64 = 0.7;
pub(crate) const ENDGAME_SHOWN_FEWEST_EDGES: usize = if cfg!(test) { 20 } else { 15_000 };
/// It has stalled after so many passes that together leave this share of the gap. The second is for a wide gap,
/// which whole rounds serve better. A city with drops gets twice as many.
pub(crate) const ENDGAME_MOST_IDLE_PASSES: [u32; 2] = [4, 2];
pub(crate) const ENDGAME_IDLE_LEAVES: f64 = 0.85;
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
/// A pass pauses for a save once it has added one part in so many to the work that this process has put into the root,
/// or after this work for each thread. So a short life leaves something, and a long one seldom makes its threads wait.
pub(crate) const ENDGAME_PAUSE_FRACTION: u64 = 3;
pub(crate) const ENDGAME_MOST_UNPAUSED_WORK: u64 = 2_000_000_000;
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
/// With drops, a place of over twice so many rows is not split. Once its cuts stop paying, it is cut into cells of this size.
/// A smaller one is mostly one doubt, whose cells would only block each other (journal/lemmas.md).
/// Nor does a search take in other doubt beyond twice so many edges, but for crumbs.
pub(crate) const CELL_MOST_ROWS: usize = if cfg!(test) { 300 } else { 50_000 };
/// Searches with more edges than this in their cores go on for as long as they can split.
pub(crate) const STREETS_MANY_SEARCHED_EDGES: usize = if cfg!(test) { 300 } else { 20_000 };
/// Cuts break most of it up by themselves, and cells block each other. So it gets all its rounds, until a pass leaves this share.
pub(crate) const CELL_DUE_LEAVES: f64 = 0.97;
/// An arc that agrees with the best tree ties a row to its street by this much, and each tie is misjudged by up to e to this power.
pub(crate) const CELL_LEAST_TIE: f64 = 0.01;
pub(crate) const CELL_TIE_NOISE: f32 = 1.0;
/// Of an edge's spare cost, the place that has it in its core gets so many times another's share.
pub(crate) const PLACE_HOME_CLAIM: f32 = 4.0;
/// A place whose own rounds leave less than this share of its gap is not yet split. A wider core may be all it needs.
pub(crate) const PLACE_WELL_SERVED: f64 = 0.3;
pub(crate) const STREETS_WELL_SERVED: f64 = 0.7;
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
/// With a reach that search costs as much as a split.
pub(crate) const CASES_MOST_UNRIPE_ROWS_OF_A_REACH: usize = 20_000;
/// The work of a visit's splits, for each edge of the whole graph and at least. It is about that of the rest of a pass.
pub(crate) const CASES_WORK_PER_EDGE: u64 = 2000;
pub(crate) const CASES_LEAST_WORK: u64 = 200_000_000;
/// With drops it is so many times that, since each visit first has to wake its leaves.
pub(crate) const STREETS_CASES_WORK_FACTOR: u64 = 3;
/// There a place's runs get so many times the steps of another's.
pub(crate) const STREETS_PLACE_STEPS: u64 = 2;
/// With a reach a search gets that again for each so many of its leaves.
pub(crate) const CASES_LEAVES_PER_BUDGET: usize = 2;
/// The checker takes no more. A search may become a lemma, which lies one level deeper.
pub(crate) const CASES_MOST_DEPTH: usize = 23;
/// All lemmas together have at most so many times the graph's arcs. The checker takes twice that, since their tolls reach further.
pub(crate) const CASES_LEMMA_COPIES: usize = 4;
/// Each leaf holds an LP.
pub(crate) const CASES_MOST_LEAVES: usize = 256;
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
/// A leaf waits while its gap is less than this share of the worst one's.
pub(crate) const CASES_DUE_SHARE: f64 = 0.3;
/// A leaf is not split if its values pay another search so many times its gap more than the tree does, or less.
pub(crate) const CASES_LEANING_SHARE: f64 = 1.0;
/// Two are merged if that is this share, once the other has less than the second share of the gap, or is as stuck.
pub(crate) const CASES_BLOCKING_SHARE: f64 = 0.25;
pub(crate) const CASES_MERGED_SHARE: f64 = 0.5;
/// A leaf gets the splits of a lemma if its lemmas account for this share of its gap.
pub(crate) const CASES_LEMMA_SHARE: f64 = 0.5;
/// For one leaf. With more threads than their sides, each LP gets several.
pub(crate) const CASES_MOST_TRIES_AT_ONCE: usize = 4;
/// With drops, a leaf screens so many vertices for a split, and up to the second if it has two threads for each.
pub(crate) const SCREEN_FEWEST_VERTICES: usize = 3;
pub(crate) const SCREEN_MOST_VERTICES: usize = 12;
/// The best is judged after so many rounds.
pub(crate) const SCREEN_ROUNDS: u32 = 3;
/// Their scores are products of two shares of the gap, which count as at least the first. The second ends the
/// screening, and a vertex below the third is not tried again.
pub(crate) const SCREEN_LEAST_GAIN: f64 = 0.02;
pub(crate) const SCREEN_GOOD_ENOUGH: f64 = 0.05;
pub(crate) const SCREEN_TIE: f64 = 0.003;
/// A visit ends after so many that are not kept.
pub(crate) const CASES_MOST_FAILURES: u32 = 3;
/// The fewest rounds for a leaf that has had some before, for a side of a split, and for a new place.
pub(crate) const CASES_FEWEST_ROUNDS: [u32; 3] = [2, 3, 4];
pub(crate) const CASES_MOST_ROUNDS: u32 = 12;
/// Between those, they stop after one that leaves this share of the LP's own gap.
pub(crate) const CASES_ROUND_LEAVES: f64 = 0.85;
/// But only if this share of the gap is the LP's own, and not its bound's lag. The second is for long chains.
pub(crate) const CASES_OWN_SHARES: [f64; 2] = [0.5, 0.33];
/// This is for drops. With less, a leaf that has used up its rounds gets more of them, and no split.
pub(crate) const STREETS_OWN_SHARE: f64 = 0.35;
/// There its guess takes no account of values below so many times the creep.
pub(crate) const STREETS_THIN_CREEPS: f64 = 1.0;
/// Below this share a leaf with a reach is closing. It then seeks rows in only one round of so many.
pub(crate) const CLOSING_SHARE: f64 = 0.1;
pub(crate) const CLOSING_PERIOD: u32 = 3;
/// The others have as many steps as if that had taken this work.
pub(crate) const CLOSING_WORK_PER_ENTRY: u64 = 250;
/// With drops the duals' share shrinks by this in each round of a leaf that is closing.
pub(crate) const STREETS_COOLING: f64 = 0.5;
/// And its most is less in a place of more rows than these.
pub(crate) const STREETS_CALM_ROWS: f64 = 12_000.0;
/// With drops, cuts go on paying for a long time. A place is split only after so many rounds that together leave this share.
pub(crate) const STREETS_CUTTING_PATIENCE: u32 = 3;
pub(crate) const STREETS_CUTTING_LEAVES: f64 = 0.94;
/// They begin again if a new row of the whole is violated by this.
pub(crate) const CASES_UPSETTING_VIOLATION: f64 = 0.2;
/// A search's core grows where a leaf differs from the best tree by this.
pub(crate) const CASES_TOLERANCE: f64 = 0.05;
pub(crate) const STREETS_CASES_TOLERANCE: f64 = 0.15;
