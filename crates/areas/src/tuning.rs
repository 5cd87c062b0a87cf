//! Every constant that was chosen by measuring. `journal/areas.md` has the figures.

use search::Cost;
use std::time::Duration;

/// Sites with drops. A real region of 350,000 is proved in half the time whole, and a million come near far sooner divided.
pub const LEAST_SITES: usize = 500_000;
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
/// In one rehearsal an area may grow to so many sites, or by one for each so many that it has.
pub const SMALL_AREA: usize = 20_000;
pub const SITES_PER_GROWTH: usize = 4;
/// The range of the limit on an area of several exchanges. Single ones often have the first, and a site takes about 6 kB.
pub const MOST_SITES: [usize; 2] = [60_000, 250_000];

/// An area with more sites has a city's grid of streets, and each further site takes the second time.
pub const EASY_SITES: usize = 8000;
pub const TIME_PER_SITE: [Duration; 2] = [Duration::from_micros(100), Duration::from_micros(300)];
pub const LEAST_TIME: Duration = Duration::from_secs(1);
/// An area may take so many times its limit to reach the gap that it had before, and at least this one.
pub const OVERTIME: u32 = 6;
pub const FIRST_GAP_PPM: u32 = 2000;
/// How long a solver that is out of time may take to stop.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// A round waits for its largest areas. One with the work of n slices gets so many times the square of n threads.
pub const THREADS_PER_DUE: f64 = 2.0;
/// Of the time of a round, while any area is open.
pub const SLICE_GROWTH: f64 = 1.5;
/// New prices make a hard area start again. So they wait while the areas' own gaps are so many times what the old ones lose.
pub const OWN_GAPS_PER_LOSS: Cost = 3;
/// A window that is not solved in the first time, and the second for each site, still gives its best moves.
pub const WINDOW_TIME: (Duration, Duration) = (Duration::from_millis(100), Duration::from_micros(60));
/// Later rehearsals must miss no move, so their windows get up to so many times as long.
pub const MOST_WINDOW_PATIENCE: u32 = 5;

/// Rehearsals take at most this share of a round's time before the first, and before any other.
pub const REHEARSAL_PER_SLICE: [f64; 2] = [0.25, 1.5];
/// They end sooner, after so many rounds whose moves gain less than this part of the areas' own gaps.
/// Before the first round, whose plans undo much of their work, it is a part of the cost.
pub const QUIET_ROUNDS: usize = 2;
pub const OWN_GAPS_PER_TEMPTATION: Cost = 25;
pub const COST_PER_FIRST_TEMPTATION: Cost = 5000;
/// For a cancel, during the planner's own long steps.
pub const LISTEN_EVERY: Duration = Duration::from_millis(20);
/// An offer is verified and sent to other machines. The next waits so many times as long as it took, and at least so long.
pub const WORK_PER_OFFER: u32 = 8;
pub const LEAST_OFFER_GAP: Duration = Duration::from_secs(2);
/// A border that still has moves after so many rounds of windows is cheaper to give up than to price.
pub const PRICED_ROUNDS: usize = 4;
/// After so many it goes though its area gets so many times too large. Rehearsals that do not halve their gains in so many end.
pub const STUBBORN_ROUNDS: usize = 8;
pub const STUBBORN_GROWTH: usize = 4;
/// Streets round the latest changes, round all changes, and round a border or a conflict in the true problem.
pub const SPOT_HOPS: usize = 3;
pub const STRIP_HOPS: usize = 9;
pub const JOINT_HOPS: usize = 6;
/// An idle street has few sites, so a window can afford more of them.
pub const IDLE_STREETS_PER_HOP: usize = 3;
/// Places that lie apart share a window until it has so many vertices, and a round waits for none of more than so many.
pub const WINDOW_VERTICES: [usize; 2] = [1500, 6000];
pub const OVERLAP_HOPS: usize = 1;

/// Merging makes the hardest areas larger, and a conflict leaves little gap. So it waits for so many rounds of areas.
pub const ROUNDS_BEFORE_MERGES: u32 = 2;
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
