//! What a record may ask of the checker, for each byte that it takes in the certificate.
//!
//! Compression hides any amount of work in a few bytes, and so does a one-byte step that visits the whole graph.
//! A record must therefore be long enough for what it holds. The writer pads one that is not, so the limits
//! can be tight and still never refuse an honest proof.

use crate::Checked;
use crate::format::{Argument, Leaf, Method, Move, Record, Region, Step};
use crate::rejection::{ensure, rejection};

/// Unpacked bytes for each stored byte. Real records have up to 4.
pub const PLAIN_PER_BYTE: u64 = 16;
/// Steps, cases, walks, moves and layers for each stored byte. One may unpack from a byte, and fill a hundred.
pub const ITEMS_PER_BYTE: u64 = 2;
/// Stored bytes for each pass over a piece's whole graph.
const BYTES_PER_PASS: u64 = 16;
/// The same for a pass over what is left of a cover, which is far quicker.
const BYTES_PER_COVER_PASS: u64 = 4;
/// A bound can refute a node, whose code is then kept. So it takes one more byte for so many levels of depth.
const LEVELS_PER_BYTE: u64 = 8;
/// Stored bytes for comparing all of a side's crossings.
const BYTES_PER_SIDE: u64 = 128;
/// The work of dynamic programs for each stored byte. A unit takes about a nanosecond.
const WORK_PER_BYTE: u64 = 1 << 14;
/// Their memory counts as this much work for each byte, and has a limit of its own.
const WORK_PER_HELD_BYTE: u64 = 16;
const MOST_HELD_BYTES: u64 = 1 << 32;

/// Counts the work of a dynamic program, which cannot be told from the size of its witness.
pub(crate) struct Meter {
    limit: u64,
    work: u64,
    most_held: u64,
}

impl Meter {
    pub fn new(limit: u64) -> Self {
        Self { limit, work: 0, most_held: 0 }
    }

    pub fn spent(&self) -> u64 {
        self.work.max(WORK_PER_HELD_BYTE * self.most_held)
    }

    pub fn spend(&mut self, work: usize) -> Checked {
        self.work = self.work.saturating_add(work as u64);
        ensure!(self.spent() <= self.limit, "it takes more work than it states");
        Ok(())
    }

    /// The program now has, or is about to have, this many bytes.
    pub fn hold(&mut self, bytes: usize) -> Checked {
        ensure!(bytes as u64 <= MOST_HELD_BYTES, "it takes too much memory");
        self.most_held = self.most_held.max(bytes as u64);
        self.spend(0)
    }
}

/// What is left of so many stored bytes after the record's passes.
pub fn spend(bytes: u64, record: &Record) -> Checked<u64> {
    let left = bytes.checked_sub(for_passes(record));
    left.ok_or_else(|| rejection!("it holds more passes over the graph than {bytes} bytes may"))
}

/// The least length of the record, as far as its passes go.
pub fn for_passes(record: &Record) -> u64 {
    match record {
        Record::Claim(_) => 0,
        Record::Reductions { steps, .. } => steps.iter().map(for_step).sum(),
        Record::Fragment { moves, .. } => for_moves(moves),
    }
}

fn for_step(step: &Step) -> u64 {
    match step {
        Step::Sides(sides) => {
            BYTES_PER_PASS + sides.iter().map(|side| BYTES_PER_SIDE + for_region(&side.region)).sum::<u64>()
        }
        Step::Survey | Step::Perturb { .. } | Step::Profits(_) | Step::Price { .. } => BYTES_PER_PASS,
        Step::Prune { moves, .. } | Step::Close { moves, .. } => BYTES_PER_PASS + for_moves(moves),
        Step::Leaves(leaves) => for_leaves(leaves),
        // These visit only the vertices that they list, and their edges.
        Step::Delete { .. }
        | Step::Bypass { .. }
        | Step::Contract { .. }
        | Step::Merge { .. }
        | Step::Trim { .. }
        | Step::Dominate { .. }
        | Step::Renumber { .. }
        | Step::Detach { .. } => 0,
    }
}

fn for_argument(argument: &Argument) -> u64 {
    let inner = match &argument.method {
        Method::Steps(runs) => runs.iter().flat_map(|run| &run.steps).map(for_step).sum(),
        Method::Tables { regions, .. } => regions.iter().map(for_region).sum(),
        Method::AllSubsets | Method::Subsets { .. } | Method::Checked(..) => 0,
    };
    // No record pays for that much, and no record's sum of them overflows.
    BYTES_PER_PASS + (argument.work / WORK_PER_BYTE).min(1 << 35) + inner
}

fn for_region(region: &Region) -> u64 {
    region.cases.iter().map(|case| for_argument(&case.argument)).sum()
}

fn for_moves(moves: &[Move]) -> u64 {
    let (mut depth, mut bytes) = (0u64, 0);
    for next in moves {
        match next {
            Move::Assume(_) => depth += 1,
            Move::Retract => depth = depth.saturating_sub(1),
            Move::Bound(dual) => {
                bytes += BYTES_PER_PASS * (1 + dual.inequalities.len() as u64) + depth / LEVELS_PER_BYTE
            }
            Move::Parents(_) | Move::Cover(_) => bytes += BYTES_PER_PASS + depth / LEVELS_PER_BYTE,
            Move::Narrow | Move::Multipliers(_) => bytes += BYTES_PER_COVER_PASS + depth / LEVELS_PER_BYTE,
            Move::Checked(_) => {}
            Move::Leaves(leaves) => bytes += for_leaves(leaves),
            Move::Solve(argument) => bytes += for_argument(argument) + depth / LEVELS_PER_BYTE,
        }
    }
    bytes
}

fn for_leaves(leaves: &[Leaf]) -> u64 {
    BYTES_PER_PASS * (1 + leaves.iter().map(|leaf| leaf.centres.len().max(1) as u64).sum::<u64>())
}

/// For `#[serde(with)]`: counts a list's items as it is written or read, so that reading can stop in time.
pub mod items {
    use serde::de::{Error, SeqAccess, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use std::cell::Cell;
    use std::marker::PhantomData;

    /// Lists within lists. Each takes some of the stack, to read and to check.
    const MOST_DEPTH: u32 = 128;

    thread_local! {
        static DEPTH: Cell<u32> = const { Cell::new(0) };
        /// How many more may be read. Serde has no other way to carry state into a derived reader.
        static LEFT: Cell<u64> = const { Cell::new(u64::MAX) };
    }

    /// Also returns how many items `work` wrote or read, which is `limit` if that stopped it.
    pub fn counting<T>(limit: u64, work: impl FnOnce() -> T) -> (T, u64) {
        LEFT.set(limit);
        (work(), limit - LEFT.replace(u64::MAX))
    }

    /// Counts items that are in no list, and says whether there was room.
    pub fn spend(count: u64) -> bool {
        LEFT.replace(LEFT.get().saturating_sub(count)) >= count
    }

    pub fn serialize<T: Serialize, S: Serializer>(list: &[T], output: S) -> Result<S::Ok, S::Error> {
        spend(list.len() as u64);
        list.serialize(output)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(input: D) -> Result<Vec<T>, D::Error> {
        if DEPTH.get() == MOST_DEPTH {
            return Err(D::Error::custom("too deep"));
        }
        DEPTH.set(DEPTH.get() + 1);
        let list = input.deserialize_seq(List(PhantomData));
        DEPTH.set(DEPTH.get() - 1);
        list
    }

    struct List<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Vec<T>, A::Error> {
            // Room is counted as it is reserved, or each list within a list could reserve all that is left.
            let reserved = input.size_hint().unwrap_or(0).min(LEFT.get() as usize);
            LEFT.set(LEFT.get() - reserved as u64);
            let mut list = Vec::with_capacity(reserved);
            while let Some(item) = input.next_element()? {
                let left = LEFT.get().checked_sub(u64::from(list.len() >= reserved));
                LEFT.set(left.ok_or_else(|| A::Error::custom("too many items"))?);
                list.push(item);
            }
            Ok(list)
        }
    }
}
