//! What a record may ask of the checker, for each byte that it takes in the certificate.
//!
//! Compression hides any amount of work in a few bytes, and so does a one-byte step that visits the whole graph.
//! A record must therefore be long enough for what it holds. The writer pads one that is not, so the limits
//! can be tight and still never refuse an honest proof.

use crate::Checked;
use crate::format::{
    Argument, Dual, ExchangeRecord, Inequality, Leaf, Method, Move, Record, Region, RingRecord, RingRow,
    RouteRecord, Step,
};
use crate::rejection::rejection;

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

/// A node of exchanges may copy its graph so often, or up to so many vertices and edges,
const FREE_COPIES: u64 = 4;
const FREE_SIZE: u64 = 1 << 20;
/// and pays a stored byte for so many more.
const SIZE_PER_BYTE: u64 = 64;

/// The least length of a record whose node has so many copies of a graph of this size.
pub fn for_copies(copies: u64, size: u64) -> u64 {
    copies.saturating_sub(FREE_COPIES).saturating_mul(size).saturating_sub(FREE_SIZE) / SIZE_PER_BYTE
}

/// What is left of so many stored bytes after the record's passes.
pub fn spend(bytes: u64, record: &Record) -> Checked<u64> {
    let left = bytes.checked_sub(for_passes(record));
    left.ok_or_else(|| rejection!("it holds more passes over the graph than {bytes} bytes may"))
}

/// The least length of the record, as far as its passes go.
pub fn for_passes(record: &Record) -> u64 {
    match record {
        Record::Claim(_) | Record::Division(_) | Record::Area(_) => 0,
        Record::Routes(RouteRecord::Plan(_)) => BYTES_PER_PASS,
        Record::Routes(RouteRecord::Nodes { cuts, nodes }) => {
            // Each node may price all the weights.
            let weights: u64 = cuts.iter().map(|cut| cut.weights.len() as u64).sum();
            let passes: u64 = cuts.iter().map(|cut| u64::from(cut.margin.max(1))).sum();
            BYTES_PER_PASS * passes + (BYTES_PER_PASS + for_work(weights)) * nodes.len() as u64
        }
        Record::Rings(RingRecord::Plan(_)) => BYTES_PER_PASS,
        // A row visits the edges of the vertices that it names.
        Record::Rings(RingRecord::Node { prices, .. }) => {
            BYTES_PER_PASS + BYTES_PER_COVER_PASS * prices.iter().map(|own| ring_rows(&own.0)).sum::<u64>()
        }
        Record::Exchanges(ExchangeRecord::Plan(_) | ExchangeRecord::NoPlan) => BYTES_PER_PASS,
        // Each choice may add a layer.
        Record::Exchanges(ExchangeRecord::Node(node, _) | ExchangeRecord::CappedNode(node, ..)) => {
            BYTES_PER_PASS * (1 + node.code.len() + node.covers.len()) as u64
        }
        Record::Reductions { steps, .. } => steps.iter().map(for_step).sum(),
        Record::Fragment { moves, .. } => for_moves(moves),
    }
}

/// It, and those that it is made of.
fn ring_rows(row: &RingRow) -> u64 {
    1 + if let RingRow::Half { rows, .. } = row { rows.iter().map(ring_rows).sum() } else { 0 }
}

fn for_step(step: &Step) -> u64 {
    match step {
        Step::Sides(sides) => {
            BYTES_PER_PASS + sides.iter().map(|side| BYTES_PER_SIDE + for_region(&side.region)).sum::<u64>()
        }
        Step::Gather { .. }
        | Step::Continue { .. }
        | Step::Serve { .. }
        | Step::Probe(_)
        | Step::Survey
        | Step::Perturb { .. }
        | Step::Profits(_)
        | Step::Price { .. } => BYTES_PER_PASS,
        Step::Prune { moves, .. } | Step::Close { moves, .. } => BYTES_PER_PASS + for_moves(moves),
        Step::Leaves(leaves) => for_leaves(leaves),
        Step::Root(rooting) => BYTES_PER_PASS + for_leaves(std::slice::from_ref(&rooting.hub)),
        Step::Keep(listing) => {
            BYTES_PER_PASS + listing.windows.iter().map(|window| for_work(window.work)).sum::<u64>()
        }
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
    for_work(argument.work) + inner
}

fn for_work(work: u64) -> u64 {
    // No record pays for that much, and no record's sum of them overflows.
    BYTES_PER_PASS + (work / WORK_PER_BYTE).min(1 << 35)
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
            Move::Bound(dual) => bytes += for_dual(dual) + depth / LEVELS_PER_BYTE,
            Move::Parents(_) | Move::Cover(_) => bytes += BYTES_PER_PASS + depth / LEVELS_PER_BYTE,
            Move::Narrow | Move::Multipliers(_) => bytes += BYTES_PER_COVER_PASS + depth / LEVELS_PER_BYTE,
            Move::Checked(_) => {}
            Move::Leaves(leaves) => bytes += for_leaves(leaves),
            Move::Solve(argument) => bytes += for_argument(argument) + depth / LEVELS_PER_BYTE,
        }
    }
    bytes
}

fn for_dual(dual: &Dual) -> u64 {
    let for_inequality = |inequality: &Inequality| match inequality {
        Inequality::Cases { sides, .. } | Inequality::Lemma { sides, .. } => sides.iter().map(for_dual).sum(),
        Inequality::Cut { .. } | Inequality::Half { .. } | Inequality::Use(_) => BYTES_PER_PASS,
    };
    BYTES_PER_PASS + dual.inequalities.iter().map(for_inequality).sum::<u64>()
}

fn for_leaves(leaves: &[Leaf]) -> u64 {
    BYTES_PER_PASS * (1 + leaves.iter().map(|leaf| leaf.centres.len().max(1) as u64).sum::<u64>())
}
