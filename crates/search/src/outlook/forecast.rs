//! How much of a search is left. `journal/time-left.md` says how often the range holds.

use serde::{Deserialize, Serialize};

/// The range is this wide each way however many probes there are, since the pace and the tree both change.
pub(super) const LEAST_SPREAD: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The nodes that had been searched when it was made. A later one has more.
    pub done: u64,
    pub(super) left: f32,
    /// How unsure that is, as a factor.
    pub(super) spread: f32,
    /// The truth is probably between these multiples of `left`. One with no range still replaces the last.
    pub(super) range: Option<[f32; 2]>,
    pub(super) nodes_per_second: f32,
}

impl Forecast {
    /// Once so many nodes have been searched. The less sure it is, the less it claims.
    pub fn share_done(&self, nodes: u64) -> f64 {
        let left = self.left_after(nodes) * f64::from(self.spread) / LEAST_SPREAD;
        let share = nodes as f64 / (nodes as f64 + left);
        if share >= 0.0 { share.min(1.0) } else { 0.0 }
    }

    /// The least and the most that is probable, at the pace of late. A search that has outrun the range has none.
    pub fn seconds_left(&self, nodes: u64) -> Option<[f64; 2]> {
        let seconds = self.left_after(nodes) / f64::from(self.nodes_per_second);
        let range = self.range?.map(|multiple| seconds * f64::from(multiple));
        let is_outrun = nodes.saturating_sub(self.done) as f32 > self.left * self.range?[1];
        (!is_outrun && 0.0 <= range[0] && range[0] <= range[1] && range[1].is_finite()).then_some(range)
    }

    /// A search that outlasts an old forecast is not therefore over.
    fn left_after(&self, nodes: u64) -> f64 {
        let (left, since) = (f64::from(self.left), nodes.saturating_sub(self.done) as f64);
        if left >= 0.0 { (left - since).max(since.min(left) / 2.0) } else { f64::NAN }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_counts_down_but_never_to_nothing_and_nonsense_shows_as_no_forecast() {
        let forecast =
            Forecast { done: 100, left: 300.0, spread: 2.0, range: Some([0.5, 2.0]), nodes_per_second: 10.0 };
        assert_eq!((forecast.share_done(100), forecast.seconds_left(100)), (0.25, Some([15.0, 60.0])));
        assert_eq!((forecast.share_done(200), forecast.seconds_left(200)), (0.5, Some([10.0, 40.0])));
        assert!(forecast.share_done(500) < 0.8);
        assert!(forecast.seconds_left(700).is_some() && forecast.seconds_left(701).is_none());
        let unsure = Forecast { spread: 6.0, range: None, ..forecast };
        assert_eq!((unsure.share_done(100), unsure.seconds_left(100)), (0.1, None));
        for left in [f32::NAN, f32::INFINITY, -500.0] {
            let nonsense = Forecast { left, ..forecast };
            assert!((0.0..=1.0).contains(&nonsense.share_done(100)) && nonsense.seconds_left(100).is_none());
        }
        assert_eq!(Forecast { nodes_per_second: 0.0, ..forecast }.seconds_left(100), None);
    }
}
