//! The share done that a planner is shown.
//!
//! Forecasts swing, since the sizes of subtrees are heavy-tailed and a better solution throws the samples away. So a
//! forecast sets only the pace: the nodes since the last one use up their part of what was left.

use super::Forecast;
use serde::{Deserialize, Serialize};

/// At the root, the gap that counts as closed.
const CLOSED_GAP: f64 = 1e-6;
/// A younger root claims only so much of that. It is as likely to be the first moment of a long search.
const YOUNG_ROOT_SECONDS: f64 = 20.0;

/// Of a search. It never falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    done: f32,
    /// Those of the present plan that it has taken into account.
    nodes: u64,
}

impl Share {
    /// Nothing forecasts a root, but its gap falls about evenly in orders of magnitude.
    pub fn of_root(gap: f64, seconds: f64) -> f64 {
        gap.log(CLOSED_GAP).clamp(0.0, 0.99).abs() * (seconds / YOUNG_ROOT_SECONDS).min(1.0)
    }

    pub fn done(self) -> f64 {
        self.done.into()
    }

    pub fn advance(&mut self, forecast: Forecast) {
        if !forecast.spread.is_finite() {
            return;
        }
        let (done, said) = (self.done(), forecast.share_done(forecast.done));
        // Of the nodes so far, the part that is new.
        let new = forecast.done.saturating_sub(self.nodes) as f64 / forecast.done.max(1) as f64;
        let used = new * said / (new * said + 1.0 - said);
        // What was too low a forecast is made up for, but only if the higher ones last.
        let step = ((1.0 - done) * used).max((said - done) * new);
        self.merge(Self { done: (done + step) as f32, nodes: forecast.done });
    }

    pub fn merge(&mut self, other: Self) {
        if (0.0..=1.0).contains(&other.done) {
            *self = Self { done: self.done.max(other.done), nodes: self.nodes.max(other.nodes) };
        }
    }

    /// A new plan's search has what is left.
    #[must_use]
    pub fn for_next_plan(self) -> Self {
        Self { nodes: 0, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(error: impl Fn(u64) -> f32) -> Vec<f64> {
        let mut share = Share::default();
        let step = |percent: u64| {
            let left = (100 - percent) as f32 * 1000.0 * error(percent);
            share.advance(Forecast {
                done: percent * 1000,
                left,
                spread: 2.0,
                range: None,
                nodes_per_second: 1.0,
            });
            share.done()
        };
        (1..100).map(step).collect()
    }

    #[test]
    fn it_follows_true_forecasts_and_is_steady_under_wild_ones() {
        assert!((shown(|_| 1.0)[49] - 0.5).abs() < 1e-3);
        let wild = shown(|percent| [0.3, 30.0, 1.0, 3.0][percent as usize / 5 % 4]);
        assert!(wild.windows(2).all(|pair| (0.0..0.15).contains(&(pair[1] - pair[0]))), "{wild:?}");
        assert!((0.3..0.7).contains(&wild[49]) && wild[98] > 0.8, "{wild:?}");
    }

    #[test]
    fn a_roots_share_grows_as_its_gap_closes() {
        assert_eq!(
            [1.0, 1e-3, 0.0].map(|gap| (100.0 * Share::of_root(gap, 60.0)).round()),
            [0.0, 50.0, 99.0]
        );
        assert!(Share::of_root(1e-3, 1.0) < 0.03);
    }
}
