//! Hands the LP's duals to the checker, in the file's numbers. No bound leaves this crate that it has not given.

use crate::model::rejected;
use crate::network::Network;
use crate::row::Row;
use proof::Checked;
use proof::format::{Record, RouteCut, RouteNode, RouteRecord};
use proof::routes::PassedCut;
use rayon::prelude::*;
use search::{Decision, Failure, Receipt};
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

/// Rounding then loses a unit of cost only over millions of rows.
const FINEST_SHIFT: i32 = 26;

/// A cut is checked once, for all the LPs that have it.
pub(super) struct SharedRow {
    pub row: Row,
    pub hash: u64,
    passed: OnceLock<Checked<PassedCut>>,
}

impl SharedRow {
    pub fn new(row: Row) -> Arc<Self> {
        Arc::new(Self { hash: rustc_hash::FxBuildHasher.hash_one(&row), row, passed: OnceLock::new() })
    }

    /// Rows in this order read columns that are near each other.
    pub fn place(&self, network: &Network) -> u32 {
        match self.row {
            Row::Feed(link) => link,
            Row::Cut { site, .. } => network.absence(site),
        }
    }

    fn passed(&self, network: &Network, checker: &proof::routes::Network) -> Option<&Checked<PassedCut>> {
        let Row::Cut { site, margin, ref weights } = self.row else { return None };
        Some(self.passed.get_or_init(|| {
            let mut weights =
                Vec::from_iter(weights.iter().map(|&(link, weight)| (network.choice(link), weight)));
            weights.sort_unstable();
            proof::routes::pass(checker, RouteCut { site: network.in_file(site), margin, weights })
        }))
    }
}

/// Duals that the checker has given a receipt for.
pub struct Witness<'a> {
    pub receipt: Receipt,
    node: RouteNode,
    cuts: Vec<&'a PassedCut>,
}

impl Witness<'_> {
    /// As it stands in a certificate.
    pub fn record(self) -> Record {
        let cuts = self.cuts.iter().map(|passed| passed.cut().clone()).collect();
        Record::Routes(RouteRecord::Nodes { cuts, nodes: vec![self.node] })
    }
}

/// A cut that the checker refuses is a bug. It costs only its share of the bound.
pub(super) fn audit<'a>(
    priced: &[(&'a SharedRow, f64)],
    network: &Network,
    checker: &proof::routes::Network,
    code: &[Decision],
) -> Result<Witness<'a>, Failure> {
    priced.par_iter().with_max_len(64).for_each(|(shared, _)| _ = shared.passed(network, checker));
    let dearest = priced.iter().map(|own| own.1).fold(1.0, f64::max);
    let shift = (62 - dearest.log2().ceil() as i32).clamp(0, FINEST_SHIFT);
    let literal = |decision: &Decision| (decision.variable(), decision.included());
    let mut node =
        RouteNode { code: code.iter().map(literal).collect(), shift: shift as u8, ..RouteNode::default() };
    let mut cuts = Vec::new();
    for &(shared, dual) in priced {
        let price = (dual * f64::from(shift).exp2()).round() as u64;
        match (&shared.row, shared.passed(network, checker)) {
            (&Row::Feed(link), _) => node.feeds.push((network.choice(link), price)),
            (_, Some(Ok(passed))) => {
                node.cuts.push((cuts.len() as u32, price));
                cuts.push(passed);
            }
            (row, refusal) => {
                let why = refusal.and_then(|refusal| refusal.as_ref().err());
                debug_assert!(false, "the checker refused {row:?}: {why:?}");
                tracing::warn!(?why, "the checker refused a cut, which is a bug");
            }
        }
    }
    Ok(Witness { receipt: proof::routes::receipt(checker, &node, &cuts).map_err(rejected)?, node, cuts })
}
