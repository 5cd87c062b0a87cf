//! Every constant that was chosen by measuring. `journal/prices-at-borders.md` and the pages before it have the figures.

use search::Cost;
use std::time::Duration;

/// Sites with drops. A real region of 350,000 is proved in half the time whole, and a million come near far sooner divided.
pub const LEAST_SITES: usize = 500_000;
/// With so many, fewer sites will do. A million premises along ducts are a third as many sites, with 7 million edges.
pub const MANY_EDGES: usize = 4_000_000;
/// With an area that has more of the sites, the others hardly shorten the solve.
pub const MOST_SHARE_OF_ONE_AREA: f64 = 0.5;
/// Prices are found in floating point, which is exact below this.
pub const MOST_TOTAL_COST: Cost = 1 << 52;

/// A smaller map is divided only by force, for a test, which wants all its borders.
pub const LEAST_SITES_TO_CLUSTER: usize = 10_000;
/// A border goes if it has so many thousandths of an edge for the root of the sites on its two sides.
pub const LEAST_DENSITY: usize = 200;
/// About how much sooner one large area is solved on any number of threads than on one.
pub const GAIN_OF_THREADS: usize = 2;
/// For a gap under so many millionths, areas are as large as for so many threads, however many more there are.
pub const NARROW_GAP_PPM: u32 = 500;
pub const THREADS_FOR_A_NARROW_GAP: usize = 32;
/// In one rehearsal an area may grow to so many sites, or by one for each so many that it has.
pub const SMALL_AREA: usize = 20_000;
pub const SITES_PER_GROWTH: usize = 4;
/// The range of the limit on an area of several exchanges. Single ones often have the first, and a site takes about 6 kB.
pub const MOST_SITES: [usize; 2] = [60_000, 250_000];

/// An area with more sites has a city's grid of streets, and each further site takes the second time.
pub const EASY_SITES: usize = 8000;
pub const TIME_PER_SITE: [Duration; 2] = [Duration::from_micros(100), Duration::from_micros(300)];
pub const SKETCH_TIME_PER_SITE: Duration = Duration::from_micros(10);
pub const LEAST_TIME: Duration = Duration::from_secs(1);
/// An area's first attempt may take so many times its limit to come within this share of its optimum.
pub const OVERTIME: u32 = 6;
pub const FIRST_GAP: f64 = 0.002;
/// The first bound waits for the largest areas. More threads than these would mostly idle, while small areas wait for them.
pub const FIRST_THREADS: usize = 8;
/// An area's speed grows by this power of its threads, and needs so many sites for each.
pub const SCALING: f64 = 0.6;
pub const SITES_PER_THREAD: usize = 3000;
/// A further attempt lasts this part of all before it. With no paused solver at hand it gets so many times their time too.
pub const AGE_PER_ATTEMPT: f64 = 0.4;
pub const CATCHING_UP: f64 = 1.5;
/// But threads pass to another area only between attempts. So it ends after this time, or that part if it is longer.
pub const LONG_ATTEMPT: (Duration, f64) = (Duration::from_secs(5), 0.1);
/// A helper forgets a block after 30 s, and the solver with it. So an area that has had so much work waits no longer than this.
pub const WORK_TO_KEEP_WARM: Duration = Duration::from_secs(40);
pub const LONGEST_IDLE: Duration = Duration::from_secs(18);
/// A small area that stays open may have another thread for so much work.
pub const WORK_PER_THREAD: Duration = Duration::from_secs(4);
/// An area's claim on threads is as if its gap were at least this part of its cost.
pub const COST_PER_LEAST_GAP: Cost = 50_000;
/// Paused solvers take about 6 kB a site, and a small one counts as having so many.
pub const KEPT_SITES_PER_THREAD: usize = 120_000;
/// What a solver takes before it first looks for a stop, with its text and its checker.
pub const BYTES_PER_EDGE: usize = 1500;
pub const ASK_AGAIN: Duration = Duration::from_millis(50);
pub const LEAST_KEPT_SITES: usize = 5000;
/// An area begins again for a loss at its borders that passes its own gap, or this part of its cost.
pub const COST_PER_STAKE: Cost = 5000;
/// Once the areas' own gaps are under this part of the cost, only a proof is left to gain, and any loss will do.
pub const COST_PER_LAST_GAP: Cost = 50_000;
/// So it is for a job that asks for no gap, once the whole gap is under this part.
pub const COST_PER_NEAR_GAP: Cost = 10_000;
/// An area with no loss then begins again only if it is closed, and one with a loss has taken so many times its work.
pub const WORK_PER_FELLOW: u32 = 8;
/// Borders are rehearsed for a loss of this part of the areas' own gaps, or of the whole cost.
pub const OWN_GAPS_PER_LOSS: Cost = 4;
pub const COST_PER_LOSS: Cost = 20_000;
/// Windows have half of the threads. For a loss of so many times the areas' own gaps they have all, up to so many.
pub const LOSS_PER_OWN_GAP: Cost = 4;
pub const MOST_WINDOW_THREADS: usize = 16;
/// Areas with no loss of their own begin again too, while their stakes add up to this part of the loss.
pub const LOSS_PER_FELLOW: Cost = 8;
/// Borders are rehearsed while one area in so many has yet to end its first attempt.
pub const AREAS_PER_STRAGGLER: usize = 20;
/// A window that is not solved in the first time, and the second for each site, still gives its best moves.
pub const WINDOW_TIME: (Duration, Duration) = (Duration::from_millis(100), Duration::from_micros(60));
/// Later rehearsals must miss no move, so their windows get up to so many times as long.
pub const MOST_WINDOW_PATIENCE: u32 = 5;

/// Of the first rehearsal, whose prices the areas' plans partly undo, and of any other.
pub const MOST_ROUNDS: [usize; 2] = [7, 48];
/// A later one has this time, or this share of that of all first attempts. A country's round takes the planner 6 s.
pub const REHEARSAL_TIME: Duration = Duration::from_secs(40);
pub const REHEARSAL_PER_SLICE: f64 = 1.5;
/// It ends sooner, after a round of wide windows whose moves gain less than a part of the least loss that starts one.
/// Or less than the second part of the loss that did, and the third of the cost. The first goes by the cost alone.
pub const LOSS_PER_TEMPTATION: [Cost; 3] = [3, 16, 40_000];
pub const COST_PER_FIRST_TEMPTATION: Cost = 20_000;
/// One round in so many has wide windows everywhere.
pub const ROUNDS_PER_STRIP: usize = 4;
/// So many begin with windows of the true problem along all borders.
pub const JOINT_REHEARSALS: u32 = 2;
/// For a cancel, during the planner's own long steps.
pub const LISTEN_EVERY: Duration = Duration::from_millis(20);
/// Between two looks for outputs, and the vertices of the areas whose plans are taken between two.
pub const NAP: Duration = Duration::from_millis(3);
pub const ADOPTED_VERTICES: usize = 1 << 20;
/// By another thread of this machine, if one is free.
pub const TIME_TO_BE_TAKEN: Duration = Duration::from_millis(30);
/// Of the planner, before the attempt that it has in hand stops too.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A chore waits so many times as long as it last took, which counts as at least so long.
/// The second is for a gain of at least this part of the gap.
pub const WAIT_PER_WORK: [u32; 2] = [12, 3];
pub const LEAST_WAIT: Duration = Duration::from_millis(100);
pub const GAP_PER_URGENT_GAIN: Cost = 8;
/// A bookmark crosses the slow links.
pub const MARK_EVERY: Duration = Duration::from_secs(15);
pub const MARKED_BYTES_PER_SECOND: f64 = 2e6;
/// With no helpers, one may come so soon after the start, though the first rehearsal has not ended.
pub const FIRST_MARK: Duration = Duration::from_secs(8);
/// An area's solver that has run for less is not worth its room in one.
pub const LEAST_SAVED_AGE: Duration = Duration::from_millis(500);
/// For its certificates and solvers. It is half of what a draft may take.
pub const MOST_NESTED_BYTES: usize = 1 << 30;
/// A border that still has moves after so many rounds of windows is cheaper to give up than to price.
pub const PRICED_ROUNDS: usize = 2;
/// After so many it goes though its area gets so many times too large.
pub const STUBBORN: [(usize, usize); 2] = [(6, 2), (36, 4)];
/// Of a window, from its seeds.
#[derive(Clone, Copy)]
pub struct Reach {
    /// In streets.
    pub hops: usize,
    /// So many idle vertices beyond those. A false entry can tempt an area to serve a far village.
    pub hinterland: usize,
}
/// Round the latest changes, round all changes, and round a border or a conflict in the true problem.
pub const SPOT: Reach = Reach { hops: 3, hinterland: 0 };
pub const STRIP: Reach = Reach { hops: 9, hinterland: 20_000 };
pub const JOINT: Reach = Reach { hops: 6, hinterland: 0 };
/// An idle street has few sites, so a window can afford more of them.
pub const IDLE_STREETS_PER_HOP: usize = 3;
/// Places that lie apart share a window until it has so many vertices, and a round waits for none of more than so many.
pub const WINDOW_VERTICES: [usize; 2] = [1500, 6000];
pub const OVERLAP_HOPS: usize = 1;

/// Merging makes the hardest areas larger, and a conflict leaves little gap. So it waits for so many rehearsals.
pub const REHEARSALS_BEFORE_MERGES: u32 = 2;
/// A first price is this share of the way to its entry, of at most so many streets. The whole would leave ties.
pub const FIRST_PRICE_PERCENT: Cost = 80;
pub const LONGEST_PRICED_WAY: usize = 2000;
/// By how many median edges a move should lose, so that one that is much like it loses too.
pub const MARGIN_IN_EDGES: f64 = 0.5;
/// So many moves that start from one vertex count as a conflict.
pub const MOST_MOVES_THROUGH_A_VERTEX: usize = 200;
/// Prices change for so many steps, from move to subtour to move. More are taken where that is not enough.
pub const FIRST_DEPTH: usize = 2;
/// Limits on the search for prices that stop one move. Past them it is a conflict.
pub const ROUNDS_OF_SUBTOURS: usize = 60;
pub const MOST_PRICES: usize = 600;
pub const PIVOTS_PER_ROW: usize = 20;
pub const MOST_NEWTON_STEPS: usize = 40;
/// For one mixture of moves: the sinks that are tried, and the subtours that are taken.
pub const MOST_SINKS: usize = 40;
pub const MOST_NEW_SUBTOURS: usize = 8;
