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
    /// Whether that dive is still cheap enough to wait for.
    pub is_diving: bool,
    /// Whether starting it afresh would lose next to nothing.
    pub is_long: bool,
    /// Whether a better tree has been found since its root was split.
    pub is_outdated: bool,
}

/// `None` if a bound that is not racing, with a gap of `least_gap` and nodes of `least_work`, would beat them all.
pub(super) fn best(estimates: &[Estimate], least_gap: f64, least_work: f64) -> Option<Engine> {
    // An ended dive is a measure, and the strongest bound's is the nearest. One that goes on is only a floor.
    let measured =
        estimates.iter().filter(|estimate| estimate.has_dived).min_by(|a, b| a.gap.total_cmp(&b.gap));
    let growth =
        measured.map_or_else(|| estimates.iter().map(Estimate::growth).fold(0.0, f64::max), Estimate::growth);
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
    fn growth(&self) -> f64 {
        self.tree_size.ln() / self.gap * if self.has_dived { 1.0 } else { 2.0 }
    }
}
