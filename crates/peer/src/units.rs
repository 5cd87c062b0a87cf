//! One unit for the work of a part, whichever bound leads its search.
//!
//! Each bound counts work in its own way, and no constant converts them: one counts from one to three times as much in a
//! second as another, depending on the graph. So their rates are measured. Only figures depend on this, and no choice.

use crate::lock;
use protocol::JobId;
use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

/// It is far more than a peer has threads. One that is searched again after these begins afresh.
const MOST_PARTS: usize = 256;

type Part = (JobId, u32);

/// The part that was searched last is at the back. Its first unit is the one that its work is given in.
#[derive(Default)]
pub struct Units(Mutex<VecDeque<(Part, Vec<Rate>)>>);

/// All that has been counted in one unit, and the CPU time that it took.
struct Rate {
    unit: u8,
    work: f64,
    seconds: f64,
}

impl Units {
    /// Work in the part's first unit stays as it is.
    pub fn convert(&self, part: Part, unit: u8, work: u64, cpu_time: Duration) -> u64 {
        let mut parts = lock(&self.0);
        let known = parts.iter().rposition(|(one, _)| *one == part).and_then(|place| parts.remove(place));
        let mut rates = known.map_or(Vec::new(), |(_, rates)| rates);
        let converted =
            if work == 0 || cpu_time.is_zero() { work } else { add(&mut rates, unit, work, cpu_time) };
        if parts.len() == MOST_PARTS {
            parts.pop_front();
        }
        parts.push_back((part, rates));
        converted
    }
}

fn add(rates: &mut Vec<Rate>, unit: u8, work: u64, cpu_time: Duration) -> u64 {
    let place = rates.iter().position(|rate| rate.unit == unit).unwrap_or_else(|| {
        rates.push(Rate { unit, work: 0.0, seconds: 0.0 });
        rates.len() - 1
    });
    rates[place].work += work as f64;
    rates[place].seconds += cpu_time.as_secs_f64();
    let [first, own] = [0, place].map(|place| rates[place].work / rates[place].seconds);
    (work as f64 * (first / own)).round() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::Digest;

    const PART: Part = (Digest([0; 16]), 0);

    /// Each report has a unit, its work, and its CPU time in milliseconds.
    fn convert<const N: usize>(units: &Units, part: Part, reports: [(u8, u64, u64); N]) -> [u64; N] {
        reports.map(|(unit, work, millis)| units.convert(part, unit, work, Duration::from_millis(millis)))
    }

    #[test]
    fn a_bound_that_counts_threefold_does_not_change_the_pace() {
        let reports = [(2, 0, 50), (0, 500, 1000), (1, 1500, 1000), (1, 1500, 1000), (0, 500, 1000)];
        assert_eq!(convert(&Units::default(), PART, reports), [0, 500, 500, 500, 500]);
    }

    #[test]
    fn a_worker_that_slows_down_or_lacks_a_core_shows_it_under_any_bound() {
        let units = Units::default();
        assert_eq!(convert(&units, PART, [(0, 500, 1000), (0, 250, 1000), (0, 750, 1000)]), [500, 250, 750]);
        let reports = [(1, 45_000, 30_000), (1, 750, 500), (1, 750, 1000)];
        assert_eq!(convert(&units, PART, reports), [15_000, 250, 254]);
    }

    #[test]
    fn each_part_has_its_own_rates_and_only_the_latest_are_kept() {
        let units = Units::default();
        for other in 1..1000 {
            convert(&units, PART, [(0, 500, 1000)]);
            assert_eq!(convert(&units, (PART.0, other), [(1, 1500, 1000)]), [1500]);
        }
        assert_eq!(convert(&units, PART, [(1, 1500, 1000)]), [500]);
        assert_eq!(lock(&units.0).len(), MOST_PARTS);
    }
}
