//! Work, memory, threads, drafts and evidence.

use std::time::Duration;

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
/// A long sweep of extensions is shared out in so many leases.
pub(crate) const EXTENSION_LEASES: usize = 100;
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
pub(crate) const COVER_BYTES_PER_ITEM: usize = 500;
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
/// With so many threads a root is saved beside its search. That checks its last dual twice, which fewer cannot spare.
pub(crate) const SAVING_BESIDE_THREADS: usize = 3;
/// A draft must be smaller than the last by one part in this many.
pub(crate) const DRAFT_SHRINKING: usize = 16;
/// Or else it saves whatever has changed: at first after about a second, usually after four, and after twenty
/// however large the draft. These grow as the square root of the threads, as speed does.
pub(crate) const WORK_BETWEEN_SAVES: [f64; 3] = [5e8, 2e9, 1e10];
/// The level of zstd for a saved root. All threads wait for it.
pub(crate) const PAUSED_ROOT_COMPRESSION: i32 = 1;
/// A planner with helpers saves a large root so many times as often, for its death to cost a region under 10 s.
pub(crate) const FLEET_SAVING_HASTE: u64 = 2;
/// An LP that has taken less is not handed to the workers of a search.
pub(crate) const LEAST_SAVED_ROOT_WORK: u64 = 500_000_000;
/// Each part costs every peer a ledger.
pub(crate) const MOST_PARTS: usize = 256;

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
pub(crate) const CHECK_DULL_GAP: f64 = 1e-4;
/// The checker follows each sink's potential along every arc of the chains that the LP passes over.
pub(crate) const CHAINS_CHECK_WORK_PER_EDGE: u64 = 1_200;
/// And it does that again in each leaf of a place's search.
pub(crate) const CASES_CHECK_WORK_PER_ROW: u64 = 20_000;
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
