//! Many rough trees of what is in dispute along the streets, fused into the best. See `journal/fusion.md`.
//!
//! A rounding is wrong in a few places of every hundred, and the next one in others.

use super::dispute::Dispute;
use super::guide::{Guide, Sample};
use super::heuristic::Input;
use crate::effort::Effort;
use crate::heuristic::fusion::fuse;
use crate::heuristic::{Tree, gaps};
use crate::lp::CutLp;
use crate::tuning::{SAMPLES_MOST_FACTOR, SAMPLES_MOST_IDLE_LINES, SAMPLES_MOST_MISSES, WORK_PER_VISIT};
use search::mix;

/// Each thread draws one, and more until all have done the `work`. `None` unless they beat the `best` tree.
pub(super) fn best_of_samples(
    Input { graph, relaxation, .. }: Input,
    best: &Tree,
    (seed, work): (u64, u64),
    effort: &mut Effort,
) -> Option<Tree> {
    effort.spend(WORK_PER_VISIT * graph.edges().len() as u64);
    let dispute = Dispute::new(graph, relaxation, best, 0);
    let (own, threads) = (&dispute.graph, effort.threads() as u64);
    let first = Tree::spanning(own, &dispute.in_tree).filter(|_| own.terminals().len() > 1)?;
    let trees = effort.share(0..threads, |thread, effort| {
        let (seed, until) = (mix(seed * threads + thread), effort.spent() + work / threads);
        Sampler { dispute: &dispute, relaxation, seed, until }.improve(first.clone(), effort)
    });
    let fused = trees.into_iter().reduce(|best, other| fuse(own, [best, other], effort))?;
    tracing::trace!(edges = own.edges().len(), gain = first.cost - fused.cost, "samples");
    dispute.settle(graph, &Some(fused).filter(|fused| fused.cost < first.cost)?.edges)
}

struct Sampler<'a> {
    dispute: &'a Dispute,
    relaxation: &'a CutLp,
    seed: u64,
    until: u64,
}

impl Sampler<'_> {
    /// A whole district may be better laid otherwise, and yet no one sample have all of it right. So the samples of a
    /// *line* are also fused with each other, for as long as that gains.
    fn improve(&mut self, mut best: Tree, effort: &mut Effort) -> Tree {
        let (graph, mut idle_lines) = (&self.dispute.graph, 0);
        while idle_lines < SAMPLES_MOST_IDLE_LINES {
            let (mut line, mut misses, before) = (None::<Tree>, 0, best.cost);
            while misses < SAMPLES_MOST_MISSES {
                let Some(sample) = self.draw(line.as_ref().unwrap_or(&best), effort) else { return best };
                let last = line.as_ref().map(|line| line.cost);
                let fused =
                    line.take().into_iter().fold(sample, |sample, line| fuse(graph, [line, sample], effort));
                if Some(fused.cost) == last {
                    misses += 1;
                } else {
                    (best, misses) = (fuse(graph, [best, fused.clone()], effort), 0);
                }
                if effort.spent() >= self.until || effort.interrupted() {
                    return best;
                }
                line = Some(fused);
            }
            idle_lines = if best.cost < before { 0 } else { idle_lines + 1 };
        }
        best
    }

    /// One that differs from the `known` tree where the values do.
    fn draw(&mut self, known: &Tree, effort: &mut Effort) -> Option<Tree> {
        self.seed = mix(self.seed.wrapping_add(1));
        let Dispute { graph, origins, .. } = self.dispute;
        let mut has = vec![false; graph.edges().len()];
        known.edges.iter().for_each(|&edge| has[edge as usize] = true);
        let factor = 1.0 + (SAMPLES_MOST_FACTOR - 1.0) * (f64::from((self.seed >> 56) as u8) / 256.0).powi(2);
        let sample = Some(Sample { known: &has, factor });
        let guide = Guide { relaxation: self.relaxation, turn: self.seed as usize, sample };
        let rough = guide.follow(graph, |edge| origins[edge as usize], effort)?;
        Some(gaps::improve(graph, &rough, effort).unwrap_or(rough))
    }
}
