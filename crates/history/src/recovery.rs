//! How long throughput takes to come back after a fault, and stay back.

use crate::Seconds;
use std::ops::Range;

/// Throughput that has been good for this long has stayed back.
const STAYS: Seconds = 60.0;
/// A dip this close to the end is the search's tail, when there is too little work for all.
const TAIL: Seconds = 15.0;

/// The time from a fault to the end of the window from which throughput is good for a minute, or until the next fault.
/// The first good window says nothing, since survivors work on for a while.
///
/// `windows` are those that start after the fault, in order, each with whether it was good. If they end before
/// throughput is back, this is the time to their end, and the truth is more. `None` if they show nothing but a tail.
pub fn seconds_to_recover(
    fault: Seconds,
    next_fault: Option<Seconds>,
    windows: impl IntoIterator<Item = (Range<Seconds>, bool)>,
) -> Option<Seconds> {
    let (mut back, mut dip): (Option<Seconds>, Option<Range<Seconds>>) = (None, None);
    for (window, is_good) in windows {
        let has_stayed = |back| window.end > next_fault.unwrap_or(Seconds::MAX).min(back + STAYS);
        if dip.is_none() && back.is_some_and(has_stayed) {
            break;
        }
        if !is_good {
            dip.get_or_insert(window.end..window.end).end = window.end;
        } else if dip.take().is_some() || back.is_none() {
            back = Some(window.end);
        }
    }
    dip.filter(|dip| dip.end - dip.start > TAIL).map(|dip| dip.end).or(back).map(|end| end - fault)
}
