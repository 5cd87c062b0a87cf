//! Which bound promises the shortest search.
//!
//! The logarithm of a tree's size goes by the gap at its root, at much the same rate for every bound, since a branch
//! gains what the graph allows. So one search's estimate of its tree serves for all, and its large error does not
//! come between them. What is left to compare is each one's gap and the work of its nodes, which are soon known.

use crate::branch::Engine;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Prospect {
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
    /// Whether starting it afresh would lose next to nothing.
    pub is_long: bool,
}

pub(super) fn best(prospects: &[Prospect]) -> Option<Engine> {
    let most_informed = prospects.iter().max_by_key(|prospect| prospect.nodes)?;
    if most_informed.nodes == 0 {
        return prospects.iter().min_by(|a, b| a.gap.total_cmp(&b.gap)).map(|prospect| prospect.engine);
    }
    // A dive that has not ended is taken to be half way.
    let depths = if most_informed.has_dived { 1.0 } else { 2.0 };
    let growth = depths * most_informed.tree_size.ln() / most_informed.gap;
    let log_work = |prospect: &Prospect| prospect.node_work.ln() + growth * prospect.gap;
    prospects.iter().min_by(|a, b| log_work(a).total_cmp(&log_work(b))).map(|prospect| prospect.engine)
}
