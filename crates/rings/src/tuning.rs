//! The constants, each with its reason. `journal/rings.md` has their measurements.

/// Less than this is the noise of first-order steps.
pub const VIOLATION: f64 = 2e-3;
/// After such steps, a value this far from a whole number is worth a branch.
pub const FRACTIONAL: f64 = 0.05;
/// The simplex method's values are whole within this.
pub const WHOLE: f64 = 1e-5;
/// With fewer columns, waking threads costs more than they do.
pub const SHARED_COLUMNS: usize = 5_000;

/// Cuts for one sink in one round, each beyond the last.
pub const NESTED_CUTS: usize = 3;
/// A sink that needs more augmenting paths is fed by noise.
pub const MOST_PATHS: usize = 100;

/// A row with more slack seldom helps a zero-half cut.
pub const HALF_SLACK: f32 = 0.4;
/// A column this near a limit is not worth cancelling.
pub const HALF_NOISE: f32 = 0.01;
/// A sum that loses more would cut too little.
pub const HALF_LOSS: f32 = 0.9;
/// The terms of a sum's rows. Larger ones are dense, and gained nothing.
pub const HALF_TERMS: u32 = 2_000;
/// Halves may be halved again, so many times in all. Each level makes certificates longer.
pub const HALF_DEPTH: u32 = 3;
/// A cut is left out if this share of its rows is in deeper cuts of the same round.
pub const HALF_OVERLAP: f64 = 0.6;

/// How far an unused column or row may move in a first-order step, beside one in use.
pub const IDLE_WEIGHT: f64 = 0.3;
/// Steps in a round at the root: at first, more in each round, and at most.
pub const ROOT_STEPS: [u32; 3] = [100, 10, 600];
/// How far the root's duals move for each move of its values: at first, how that falls in a round, and at least.
pub const ROOT_BALANCE: [f64; 3] = [1.5, 0.97, 0.1];
/// The root's values are followed, and get zero-half cuts, once a round moves its bound by less than this share.
pub const RIPE: f64 = 1e-3;
/// The root ends when the last third of its rounds has closed less than this share of the gap: with few enough
/// columns for a search to end, and with more.
pub const ROOT_STALL: [f64; 2] = [0.25, 0.03];
/// With no trees and with some. That is about 7,000 towns, and 2,000.
pub const SEARCHED_COLUMNS: [usize; 2] = [100_000, 60_000];
/// With no trees and fewer columns, the simplex method solves a root sooner than steps do.
pub const EXACT_COLUMNS: usize = 20_000;
/// With fewer fractional columns it ends soon even with trees.
pub const NEARLY_WHOLE: usize = 30;

/// The simplex method drops a row that has been spare for so many rounds. One with slack ages twice as fast.
pub const SPARE_ROUNDS: u8 = 8;
/// It keeps so many of the zero-half cuts that it has dropped.
pub const SHELVED_CUTS: usize = 2_000;
/// It looks for new ones once the other violated rows are this share of all.
pub const HALVES_WHEN: f64 = 0.1;
/// A node is split once a round has closed less than this share of its gap, with no more plain rows violated than this.
pub const NODE_STALL: (f64, usize) = (0.1, 10);
/// A node's values are rounded at every so many levels.
pub const ROUNDING_LEVELS: usize = 4;
/// Rounds of first-order steps at a node: at least, and while it may yet close.
pub const NODE_ROUNDS: [u64; 2] = [3, 12];
/// A stolen node begins from the root's LP, and would be split before that has caught up. It gets so many more for each
/// level of its depth, and at most.
pub const CATCHING_UP: [u64; 2] = [2, 16];
/// The steps in each, and their balance.
pub const NODE_STEPS: (u32, f64) = (150, 0.5);
/// The LPs of a cursor's ancestors may have so many columns in all.
pub const SAVED_COLUMNS: usize = 10_000_000;

/// How hard a node tries columns before it is split.
#[derive(Clone, Copy)]
pub struct Trials {
    /// At most, and at most in a row that find nothing better.
    pub columns: [usize; 2],
    pub pivots: u64,
}

pub const SEARCH_TRIALS: Trials = Trials { columns: [20, 8], pivots: 30 };
/// A window wants plans, and not a small tree.
pub const WINDOW_TRIALS: Trials = Trials { columns: [4, 2], pivots: 15 };

/// Junctions in a searched window, at least and at first. A map with fewer than that has none.
pub const WINDOW_SIZES: [f64; 2] = [40.0, 150.0];
/// What one such search may take, in about nanoseconds: at first, and at most.
pub const WINDOW_WORK: [f64; 2] = [3e7, 1e9];
/// That grows by the work that has been spent on so many vertices.
pub const WINDOW_GROWTH: f64 = 100.0;
/// It leaves out unused edges whose reduced cost is more than some share of a usual cost, up to this.
pub const WINDOW_SLACK: f64 = 0.2;
/// With trees, so many rounds of so many steps give it duals to begin from.
pub const WINDOW_STEPS: (u64, u32) = (8, 60);
/// A gain of less than one part in so many is not worth its search.
pub const WINDOW_GAIN: u64 = 20_000;
/// The root is done with windows when they have covered the map so often in vain.
pub const FRUITLESS: f64 = 3.0;
/// The share of a search's work that goes to windows.
pub const WINDOW_SHARE: f64 = 0.1;

/// A window for another machine may take this much at least, so that it is worth its messages.
pub const POSTED_WORK: f64 = 3e8;
/// More at once would mostly find the same gains, and the planner could not cut them out fast enough.
pub const MOST_POSTED: usize = 64;

/// A dive's plan is merged with the best so often at most.
pub const MERGES: u8 = 3;
/// Junctions in a dive's window, at least and at most. Rings on trees span hundreds of towns.
pub const DIVE_SIZES: [f64; 2] = [2_000.0, 16_000.0];
/// Dives get this much work for each unit that searches get: with no trees, and with some.
pub const DIVE_SHARES: [f64; 2] = [0.2, 2.0];
/// About what one takes for each junction.
pub const DIVE_WORK_PER_VERTEX: u64 = 200_000;
/// Its rounds: with plain cuts, then with zero-half cuts too, and after each choice.
pub const DIVE_ROUNDS: [u64; 3] = [10, 12, 2];
/// The steps in each, and their balance once the plain cuts are in.
pub const DIVE_STEPS: (u32, f64) = (100, 0.7);
/// It chooses among edges that are so far in the core. Taking edges out instead was no better, and far slower.
pub const DIVE_VALUES: std::ops::Range<f64> = 0.3..0.9;
/// It takes this share of them at a time, and none among so many vertices round another.
pub const DIVE_PACE: (f64, usize) = (0.02, 200);

/// What each run of the plain solver may take. A map of roads is proved in less, and a harder one has a good tree by then.
pub const PLAIN_SECONDS_PER_EDGE: f64 = 3e-4;

/// The rows that are known from the start, the LP and its copies.
pub const BYTES_PER_EDGE: u64 = 2_000;

/// An ear is looked for from so many vertices of the plan behind its bridge. Beyond them laid cable has its price.
pub const FREE_VERTICES: u32 = 2000;
/// A chord that no short search can decide takes a walk of the whole map. Those stop after so many edges in all, or so many walks.
pub const CHORD_WORK: [usize; 2] = [20_000_000, 10];

/// As shares of the cutoff: what floats lose of a bound at the least, and the most that is put down to them.
pub const NOISE_OF_DUALS: [f64; 2] = [1e-15, 1e-11];
