//! Every constant that was chosen by measuring. `journal/areas.md` has the figures.

use search::Cost;
use std::time::Duration;

/// Sites with drops. At a million premises on 32 cores, areas give a better plan and bound after two minutes, but their
/// first bound comes a minute after the whole solve's. Lower this once it comes sooner (journal/areas.md).
pub const LEAST_SITES: usize = 1_500_000;
/// With an area that has more of the sites, the others hardly shorten the solve.
pub const MOST_SHARE_OF_ONE_AREA: f64 = 0.5;
/// Prices are found in floating point, which is exact below this.
pub const MOST_TOTAL_COST: Cost = 1 << 52;

/// A time limit that grows with the sites of a subproblem.
pub struct Allowance(Duration, Duration);

impl Allowance {
    pub fn for_sites(&self, sites: usize) -> Duration {
        self.0 + self.1 * sites as u32
    }
}

/// An area's first try. A hard one must not hold up the bound of all the others.
pub const AREA_TIME: Allowance = Allowance(Duration::from_secs(2), Duration::from_micros(700));
/// Each further try takes twice as long, up to this often.
pub const MOST_DOUBLINGS: u32 = 16;
/// An area may take so many times its limit while its gap is over `OVERTIME_GAP`.
pub const OVERTIME: u32 = 4;
pub const OVERTIME_GAP: f64 = 0.002;
/// How long a solver that is out of time may take to stop.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// A round waits for its largest areas. They get threads by the squares of their sizes, so many times over.
pub const THREADS_PER_DUE: usize = 2;
pub const MOST_THREADS: usize = 8;
/// A window that is not solved by then still gives its best moves.
pub const WINDOW_TIME: Allowance = Allowance(Duration::from_millis(300), Duration::from_micros(300));

/// After a round of areas, rehearsals have the workers to themselves for so many times as long as it took, or as the
/// least time. The first share holds once they leave most workers idle.
pub const REHEARSAL_PER_ROUND: [f64; 2] = [0.5, 2.0];
pub const LEAST_REHEARSAL: Duration = Duration::from_secs(5);
/// Streets round the latest changes, round all changes, and round a border or a conflict in the true problem.
pub const SPOT_HOPS: usize = 3;
pub const STRIP_HOPS: usize = 9;
pub const JOINT_HOPS: usize = 6;
/// An idle street has few sites, so a window can afford more of them.
pub const IDLE_STREETS_PER_HOP: usize = 3;
/// Places that lie apart share a window until it has so many vertices, and a round waits for none of more than so many.
pub const WINDOW_VERTICES: [usize; 2] = [1500, 6000];
pub const OVERLAP_HOPS: usize = 1;
/// The first plan is improved in tiles of so many junctions, which overlap by so many streets.
pub const TILE_JUNCTIONS: usize = 12_000;
pub const TILE_HOPS: usize = 1;
/// Where tiles meet, the plan is five times as far from the best.
pub const TILE_GAP_PPM: u32 = 2000;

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
