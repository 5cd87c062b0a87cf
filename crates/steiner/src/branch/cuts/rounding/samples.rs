//! Many rough trees of what is in dispute along the streets, each fused into the best. See `journal/fusion.md`.
//!
//! A rounding is wrong in a few places of every hundred, and the next one in others.

use super::dispute::Dispute;
use super::guide::Guide;
use super::heuristic::Input;
use crate::effort::Effort;
use crate::heuristic::fusion::fuse;
use crate::heuristic::{Tree, gaps};
use crate::tuning::{SAMPLES_MOST_MISSES, SAMPLES_NOISE, WORK_PER_VISIT};

/// Each thread draws one, and more until all have done the `work`. Their `turn` seeds them.
pub(super) fn best_of_samples(
    Input { graph, relaxation, .. }: Input,
    best: &Tree,
    (turn, work): (usize, u64),
    effort: &mut Effort,
) -> Option<Tree> {
    effort.spend(WORK_PER_VISIT * graph.edges().len() as u64);
    let dispute = Dispute::new(graph, relaxation, best, 0);
    let own = &dispute.graph;
    let first = Tree::spanning(own, &dispute.in_tree).filter(|_| own.terminals().len() > 1)?;
    let (threads, origin) = (effort.threads(), |edge| dispute.origins[edge as usize]);
    let trees = effort.share(0..threads, |thread, effort| {
        let (until, mut best, mut misses) = (effort.spent() + work / threads as u64, first.clone(), 0);
        for draw in 0.. {
            let turn = search::mix(((turn * threads + thread) as u64) << 16 | draw) as usize;
            let guide = Guide { relaxation, turn, noise: SAMPLES_NOISE };
            let Some(rough) = guide.follow(own, origin, effort) else { break };
            let (sample, cost) = (gaps::improve(own, &rough, effort).unwrap_or(rough), best.cost);
            best = fuse(own, [best, sample], effort);
            misses = if best.cost < cost { 0 } else { misses + 1 };
            if misses == SAMPLES_MOST_MISSES || effort.spent() >= until || effort.interrupted() {
                break;
            }
        }
        tracing::trace!(edges = own.edges().len(), gain = first.cost - best.cost, "samples");
        best
    });
    let fused = trees.into_iter().reduce(|best, other| fuse(own, [best, other], effort))?;
    dispute.settle(graph, &Some(fused).filter(|fused| fused.cost < first.cost)?.edges)
}
