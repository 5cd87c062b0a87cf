//! Peers that the traces do not show. They count as neither live nor dead, which flatters the fleet, so the report
//! names them.

use crate::evidence::Boot;
use history::Seconds;
use std::collections::BTreeSet;

/// Ten lines of counters.
const LONGEST_SILENCE: Seconds = 5.0;
const NAMED: usize = 8;

/// The peers that were started and left no trace.
pub fn untraced(started: &BTreeSet<usize>, boots: &[Boot]) -> BTreeSet<usize> {
    started - &boots.iter().map(|boot| boot.peer).collect()
}

/// The peers whose trace stops before `end`, with no logged fault to explain it.
pub fn silent(boots: &[Boot], end: Seconds) -> BTreeSet<usize> {
    boots.iter().filter(|boot| boot.silence(end) > LONGEST_SILENCE).map(|boot| boot.peer).collect()
}

pub fn describe(untraced: &BTreeSet<usize>, silent: &BTreeSet<usize>) -> Vec<String> {
    let kinds = [(untraced, "left no trace"), (silent, "fell silent with no logged fault")];
    let sentence = |(peers, what): (&BTreeSet<usize>, &str)| {
        let named: Vec<_> = peers.iter().take(NAMED).collect();
        format!("{} of the peers {what}, such as {named:?}. The figures leave them out", peers.len())
    };
    kinds.into_iter().filter(|(peers, _)| !peers.is_empty()).map(sentence).collect()
}
