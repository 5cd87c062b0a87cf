//! Which bound promises the shortest search.
//!
//! The logarithm of a tree's size goes by the gap at its root, at much the same rate for every bound, since a branch
//! gains what the graph allows. So one search's estimate of its tree serves for all, and its large error does not
//! come between them. What is left to compare is each one's gap and the work of its nodes, which are soon known.

use crate::branch::Engine;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Estimate {
    pub engine: Engine,
    /// Between its bound at the root, so far, and the cutoff.
    pub gap: f64,
    pub node_work: f64,
    /// Those that it has expanded, and an estimate of all.
    pub nodes: u64,
    pub tree_size: f64,
    /// The work that is left by that estimate, which is too low until a dive has ended.
    pub work: f64,
    pub has_dived: bool,
    /// What [`Estimate::growth`] was before a better tree sent it back to its root.
    pub earlier_growth: f64,
    /// Whether that dive is still cheap enough to wait for.
    pub is_diving: bool,
    /// Whether starting it afresh would lose next to nothing.
    pub is_long: bool,
}

/// `None` if a bound that is not racing, with a gap of `least_gap` and nodes of `least_work`, would beat them all.
pub(super) fn best(estimates: &[Estimate], least_gap: f64, least_work: f64) -> Option<Engine> {
    // An ended dive is a measure, and the strongest bound's is the nearest. One that goes on is only a floor.
    let measured =
        estimates.iter().filter(|estimate| estimate.has_dived).min_by(|a, b| a.gap.total_cmp(&b.gap));
    let growth =
        measured.map_or_else(|| estimates.iter().map(Estimate::growth).fold(0.0, f64::max), Estimate::growth);
    // A weak bound is the first to end a dive, and its first estimate is far too low.
    let stronger = estimates.iter().filter(|other| measured.is_some_and(|measured| other.gap < measured.gap));
    let growth = stronger.map(Estimate::growth).fold(growth, f64::max);
    let log_work = |gap: f64, node_work: f64| if growth > 0.0 { node_work.ln() + growth * gap } else { gap };
    let of = |estimate: &Estimate| log_work(estimate.gap, estimate.node_work);
    let best = estimates.iter().min_by(|a, b| of(a).total_cmp(&of(b)))?;
    // At its root a bound may still rise.
    let is_outdone =
        estimates.iter().all(|other| other.gap > least_gap) && log_work(least_gap, least_work) < of(best);
    (best.nodes == 0 || !is_outdone).then_some(best.engine)
}

impl Estimate {
    /// Of the logarithm of its tree, for each unit of its gap. A dive that has not ended is taken to be half way.
    pub fn growth(&self) -> f64 {
        let own = self.tree_size.ln() / self.gap;
        if self.has_dived { own } else { (2.0 * own).max(self.earlier_growth) }
    }
}

/// The figures are from i640-215, where the parents take three times as long as the flow.
#[test]
fn a_weak_bound_does_not_lead_by_ending_its_dive_first() {
    let estimate = |engine, gap, node_work, tree_size, has_dived| Estimate {
        engine,
        gap,
        node_work,
        nodes: 7,
        tree_size,
        work: 0.0,
        has_dived,
        earlier_growth: 0.0,
        is_diving: !has_dived,
        is_long: true,
    };
    let parents = estimate(Engine::Parents, 518.0, 1.1e5, 1632.0, true);
    let flow = estimate(Engine::Flow, 295.0, 4.8e6, 490.0, false);
    let leader = |flow| best(&[parents, flow], f64::MAX, 1.0);
    assert_eq!(leader(flow), Some(Engine::Flow));
    assert_eq!(
        leader(Estimate { tree_size: 8.0, earlier_growth: flow.growth(), ..flow }),
        Some(Engine::Flow)
    );
    assert_eq!(leader(Estimate { gap: 490.0, ..flow }), Some(Engine::Parents));
}
