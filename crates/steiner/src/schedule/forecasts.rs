//! What is known of the methods on a piece. Its blocks inherit that, and a draft carries it to other peers.

use super::prover::Prover;
use super::yields::Yield;
use crate::Settings;
use crate::branch::Engine;
use crate::part::Size;
use crate::reduce::Reduction;
use crate::tuning::{OVERDUE_LP_EDGES, OVERDUE_LP_WORK_PER_EDGE, SHRINKING_PLAIN_SHARE, SHRINKING_SHARE};
use search::Cost;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Forecasts {
    pub yields: [Yield; Reduction::ALL.len()],
    pub last_race: LastRace,
    /// Stored plans have it, and nothing reads it.
    pub unused: Option<(Engine, Cost, f64)>,
    pub has_begun: bool,
    pub knows_first_tree: bool,
    /// Until bounds are in use, mending the tree after every step would only cost time.
    pub keeps_a_tree: bool,
    /// The share that the last shallow extensions removed, with half of that before, and so on.
    #[serde(skip)]
    pub shrinking: f64,
    /// And the cut LP, which took over from them, is overdue on the piece or a forebear (journal/back-to-the-reductions.md).
    #[serde(skip)]
    pub favours_reductions: bool,
}

/// What the last race has shown of each prover.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LastRace {
    pub edges: usize,
    pub forecasts: [Option<f64>; Prover::ALL.len()],
    /// How far each search's root fell short of the best bound. A new race inherits that bound, and a root that is
    /// still on its way back there must not be taken for a weak one.
    pub shortfalls: [Option<Cost>; Prover::ALL.len()],
}

impl Forecasts {
    pub fn guess() -> Self {
        Self {
            yields: Reduction::ALL.map(Yield::guess),
            last_race: LastRace::default(),
            unused: None,
            has_begun: false,
            knows_first_tree: false,
            keeps_a_tree: false,
            shrinking: 0.0,
            favours_reductions: false,
        }
    }

    /// With the LP of a root.
    pub fn encode(&self, saved_root: &[u8]) -> Vec<u8> {
        postcard::to_stdvec(&(self, serde_bytes::Bytes::new(saved_root))).unwrap_or_default()
    }

    /// For a part of a draft, which has a tree of its own.
    pub fn decode(bytes: &[u8]) -> Self {
        let (mut known, saved_root) = unpack(bytes).unwrap_or_else(|| (Self::guess(), &[]));
        if !saved_root.is_empty() {
            // What made its forecast long has been done.
            known.last_race.forecasts[Prover::Search(Engine::Cuts).index()] = Some(1.0);
        }
        Self { knows_first_tree: true, ..known }
    }

    /// A reduction has removed this share of the edges, of which there were so many.
    pub fn record(&mut self, reduction: Reduction, work: u64, edges: usize, removed: f64) {
        self.yields[reduction as usize].record(work.max(edges as u64), edges, removed);
        self.notice_change(removed);
        if reduction == Reduction::Shallow {
            self.shrinking = removed + self.shrinking / 2.0;
        }
    }

    /// The cut LP has done this much work on the piece as it is now.
    pub fn notice_lp(&mut self, work: u64, size: Size) {
        let (edges, [fewest, most]) = (size.edges as u64, OVERDUE_LP_EDGES);
        let is_overdue = edges <= most && work > OVERDUE_LP_WORK_PER_EDGE * edges.max(fewest);
        let would_pay = self.shrinking >= SHRINKING_SHARE && size.plain_share() > SHRINKING_PLAIN_SHARE;
        if is_overdue && would_pay && !self.favours_reductions {
            tracing::trace!(edges, "back to the reductions");
            self.favours_reductions = true;
        }
    }

    pub fn notice_change(&mut self, share: f64) {
        self.yields.iter_mut().for_each(|known| known.notice_change(share));
    }
}

/// Of a part of a draft or a plan.
pub(crate) fn saved_root(bytes: &[u8]) -> &[u8] {
    unpack(bytes).map_or(&[], |(_, saved_root)| saved_root)
}

fn unpack(bytes: &[u8]) -> Option<(Forecasts, &[u8])> {
    postcard::take_from_bytes(bytes).ok().filter(|(_, rest)| rest.is_empty()).map(|(both, _)| both)
}

impl LastRace {
    /// For a prover that has not begun. The more the graph has shrunk since, the more the guess counts.
    pub fn forecast(&self, prover: Prover, size: Size, settings: Settings) -> f64 {
        let guess = prover.guess(size, settings);
        let kept = (size.edges as f64 / self.edges as f64).min(1.0);
        match self.forecasts[prover.index()] {
            Some(last) if guess.is_finite() => guess.powf(1.0 - kept) * (last * kept).powf(kept),
            _ => guess,
        }
    }
}
