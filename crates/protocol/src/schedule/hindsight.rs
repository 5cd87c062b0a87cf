//! Which of a worker's last nodes a better solution would have spared it. It is a gauge, and decides nothing.
//!
//! A worker cannot know when the solution was found, so it tells the nodes' ages. Those that are younger than the
//! solution were wasted because it came late.

use crate::Time;
use crate::base::task::Needless;
use crate::base::tuning::{HINDSIGHT_MILLIS, HINDSIGHT_NODES, HINDSIGHT_STEP_MILLIS};
use search::Cost;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Hindsight {
    /// When each node began, and the bound that it had from its parent.
    nodes: VecDeque<(Time, Cost)>,
    /// The cost of the solution that they were expanded under.
    held: Option<Cost>,
}

impl Hindsight {
    /// Before each node. The worker holds a solution of `held`, and prunes at `cutoff`.
    pub fn review(&mut self, bound: Cost, held: Cost, cutoff: Cost, now: Time) -> Option<Needless> {
        if self.nodes.len() >= HINDSIGHT_NODES {
            self.nodes.pop_front();
        }
        let before = self.held.replace(held).filter(|&before| held < before);
        let needless = before.map(|held| Needless { held, ages: self.take_ages(cutoff, now) });
        self.nodes.extend((bound > 0 && bound < cutoff).then_some((now, bound)));
        needless.filter(|needless| !needless.ages.is_empty())
    }

    fn take_ages(&mut self, cutoff: Cost, now: Time) -> Vec<(u32, u32)> {
        let spared = self.nodes.iter().rev().filter(|&&(_, bound)| bound >= cutoff);
        let ages = spared.map(|&(began, _)| now.saturating_sub(began).as_millis() as u32);
        let ages = ages.take_while(|&age| age < HINDSIGHT_MILLIS);
        let ages: Vec<u32> = ages.map(|age| age - age % HINDSIGHT_STEP_MILLIS).collect();
        self.nodes.retain(|&(_, bound)| bound < cutoff);
        ages.chunk_by(u32::eq).map(|alike| (alike[0], alike.len() as u32)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_needless_once_and_only_if_its_bound_closes_it() {
        let mut hindsight = Hindsight::default();
        let mut review = |bound, held, millis| hindsight.review(bound, held, held, Time::from_millis(millis));
        for (bound, millis) in [(95, 0), (80, 10), (90, 21), (92, 22)] {
            assert_eq!(review(bound, 100, millis), None);
        }
        assert_eq!(review(0, 90, 45), Some(Needless { held: 100, ages: vec![(20, 2), (40, 1)] }));
        assert_eq!(review(0, 85, 50), None);
        assert_eq!(review(0, 80, 60), Some(Needless { held: 85, ages: vec![(50, 1)] }));
    }
}
