//! Peers that the traces do not show. They count as neither live nor dead, which flatters the fleet, so the report
//! names them.

use gauges::Boot;
use history::Seconds;
use std::collections::BTreeSet;

/// Ten lines of counters.
const LONGEST_SILENCE: Seconds = 5.0;
const NAMED: usize = 8;

/// The peers that were started and left no trace.
pub fn untraced(started: &BTreeSet<usize>, boots: &[Boot]) -> BTreeSet<usize> {
    started - &boots.iter().map(|boot| boot.peer).collect()
}

/// The peers whose trace stops before `end`, though they live, with no logged fault to explain it.
fn silent(boots: &[Boot], end: Seconds) -> BTreeSet<usize> {
    let silent = boots.iter().filter(|boot| boot.silence(end) > LONGEST_SILENCE && !is_killed(boot, end));
    silent.map(|boot| boot.peer).collect()
}

/// Those whose trace stops well before their death. A kill loses the lines that wait for a stalled disk.
fn cut_short(boots: &[Boot], end: Seconds) -> BTreeSet<usize> {
    let cut = boots.iter().filter(|boot| boot.silence(end) > LONGEST_SILENCE && is_killed(boot, end));
    cut.map(|boot| boot.peer).collect()
}

fn is_killed(boot: &Boot, end: Seconds) -> bool {
    boot.killed && boot.life.end <= end
}

pub fn describe(untraced: &BTreeSet<usize>, boots: &[Boot], end: Seconds) -> Vec<String> {
    let kinds = [
        (untraced, "left no trace"),
        (&silent(boots, end), "fell silent with no logged fault"),
        (&cut_short(boots, end), "fell silent over 5 s before they were killed, as when a disk stalls"),
    ];
    let sentence = |(peers, what): (&BTreeSet<usize>, &str)| {
        let named: Vec<_> = peers.iter().take(NAMED).collect();
        format!("{} of the peers {what}, such as {named:?}. The figures leave them out", peers.len())
    };
    kinds.into_iter().filter(|(peers, _)| !peers.is_empty()).map(sentence).collect()
}
