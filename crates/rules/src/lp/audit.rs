//! Hands the LP's duals to the checker, in the file's numbers. No bound leaves this crate that it has not given.

use crate::model::rejected;
use crate::network::Network;
use crate::row::Cut;
use proof::Checked;
use proof::format::{Record, RouteCut, RouteNode, RouteRecord};
use proof::routes::PassedCut;
use search::{Decision, Failure, Receipt};
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

/// Rounding then loses a unit of cost only over millions of rows.
const FINEST_SHIFT: i32 = 26;

/// A cut is checked once, for all the LPs that have it.
pub(super) struct SharedCut {
    pub cut: Cut,
    pub hash: u64,
    passed: OnceLock<Box<Checked<PassedCut>>>,
}

impl SharedCut {
    pub fn new(cut: Cut) -> Arc<Self> {
        Arc::new(Self { hash: rustc_hash::FxBuildHasher.hash_one(&cut), cut, passed: OnceLock::new() })
    }

    pub fn passed(&self, network: &Network, checker: &proof::routes::Network) -> &Checked<PassedCut> {
        self.passed.get_or_init(|| pass(network, checker, &self.cut).into())
    }
}

fn pass(network: &Network, checker: &proof::routes::Network, cut: &Cut) -> Checked<PassedCut> {
    let mut weights =
        Vec::from_iter(cut.weights().map(|(link, weight)| (network.choice(link), weight.into())));
    weights.sort_unstable();
    proof::routes::pass(
        checker,
        RouteCut { site: network.in_file(cut.site), margin: cut.margin.into(), weights },
    )
}

/// A cut that the checker refuses is a bug. It costs only its share of the bound.
fn unless_refused<T, E: std::fmt::Display>(checked: Result<T, E>) -> Option<T> {
    checked
        .inspect_err(|why| {
            debug_assert!(false, "the checker refused a cut: {why}");
            tracing::warn!(%why, "the checker refused a cut, which is a bug");
        })
        .ok()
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

/// `feeds` has a dual for each link.
pub fn audit<'a>(
    (feeds, cuts): (&[f64], Vec<(&'a Checked<PassedCut>, f64)>),
    network: &Network,
    checker: &proof::routes::Network,
    code: &[Decision],
) -> Result<Witness<'a>, Failure> {
    let dearest = cuts.iter().map(|own| own.1).chain(feeds.iter().copied()).fold(1.0, f64::max);
    let shift = (62 - dearest.log2().ceil() as i32).clamp(0, FINEST_SHIFT);
    let price = |dual: f64| (dual * f64::from(1 << shift)).round() as u64;
    let feeds = feeds.iter().zip(0..).filter(|own| *own.0 > 0.0);
    let cuts =
        cuts.into_iter().filter_map(|(passed, dual)| Some((unless_refused(passed.as_ref())?, price(dual))));
    let (cuts, prices): (Vec<_>, Vec<_>) = cuts.unzip();
    let node = RouteNode {
        code: code.iter().map(|decision| (decision.variable(), decision.included())).collect(),
        shift: shift as u8,
        feeds: feeds.map(|(&dual, link)| (network.choice(link), price(dual))).collect(),
        cuts: (0..).zip(prices).collect(),
    };
    Ok(Witness { receipt: proof::routes::receipt(checker, &node, &cuts).map_err(rejected)?, node, cuts })
}
