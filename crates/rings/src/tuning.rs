//! The constants, each with its reason. `journal/rings.md` has their measurements.

/// Less than this is the noise of first-order steps.
pub const VIOLATION: f64 = 2e-3;
/// A row with no dual and this much slack is idle.
pub const IDLE_SLACK: f64 = 0.02;
/// It leaves the LP after so many rounds of that.
pub const IDLE_ROUNDS: u8 = 3;
/// Cuts for one sink in one round, each beyond the last.
pub const NESTED_CUTS: usize = 4;
/// A sink that needs more augmenting paths is fed by noise.
pub const MOST_PATHS: usize = 100;
/// Larger handles are dense, and seldom violated.
pub const MOST_HANDLE: usize = 400;
/// Entries for one thread. With fewer, waking it costs more than it does.
pub const ENTRIES_IN_SHARD: usize = 20_000;
/// A value this far from a whole number is worth a branch.
pub const FRACTIONAL: f64 = 0.05;

/// Steps in a round at the root: at first, more in each round, and at most.
pub const ROOT_STEPS: [u32; 3] = [60, 6, 400];
/// The root ends when the last third of its rounds has closed less than this share of the gap.
pub const ROOT_STALL: f64 = 0.03;
/// Steps in a round at any other node.
pub const NODE_STEPS: u32 = 150;
/// Rounds at a node: at least, while it may yet close, and while there is nothing to branch on.
pub const NODE_ROUNDS: [u32; 3] = [3, 12, 60];
/// The LPs of a cursor's ancestors may have so many columns in all.
pub const SAVED_COLUMNS: usize = 10_000_000;

/// Junctions in a window, at least and at most. Smaller ones find little, and larger ones are not solved.
pub const WINDOW_SIZES: [usize; 2] = [120, 400];
/// What one window's search may take, in about nanoseconds.
pub const WINDOW_WORK: u64 = 400_000_000;
/// The share of a search's work that goes to windows.
pub const WINDOW_SHARE: f64 = 0.1;

/// What each run of the plain solver may take. A map of roads is proved in less, and a harder one has a good tree by then.
pub const PLAIN_SECONDS_PER_EDGE: f64 = 3e-4;

/// What choosing the rings for its tree may take, in about nanoseconds.
pub const SKELETON_WORK_PER_EDGE: u64 = 100_000;
/// The tree's own edges cost this many times less there. Free ones would leave the LP with many ties.
pub const TREE_DISCOUNT: u64 = 20;

/// The rows that are known from the start, the LP and its copies.
pub const BYTES_PER_EDGE: u64 = 2_000;
