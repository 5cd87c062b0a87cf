//! Moves a gap. A loop of streets needs one, and a probe that has only opened another there is refuted by the best.
//!
//! A tree that had two vertices beside those that are out could join them through those, and drop a stretch of the loop.
//! If that pays, one of the two is out too, and the probe tries both cases.

use super::model::{HARD, Model, Weight};
use super::probe::{Prober, Reason};
use crate::graph::Vertex;
use crate::tuning::{PROBE_BRIDGE_MOST_OUT, PROBE_MOST_GAP, PROBE_MOST_WALK};
use proof::format::{Deduction, Probe};
use smallvec::SmallVec;
use std::cell::LazyCell;

type Branch = SmallVec<[Vertex; PROBE_BRIDGE_MOST_OUT]>;

struct Bridge {
    gain: Weight,
    branch: Branch,
    near: Vertex,
    far: Vertex,
    walked: u8,
    gap: [u8; 2],
}

impl Prober {
    /// Tries to refute a probe that has come to rest. It is left as it was.
    pub fn refute_by_cases(&mut self, model: &Model) -> Option<Probe> {
        self.needs.clear();
        self.refute(model, 0).map(Probe)
    }

    /// The deductions from this entry on.
    fn refute(&mut self, model: &Model, first: usize) -> Option<Vec<Deduction>> {
        if self.refuted.is_some() {
            self.need_conclusion(model, &[]);
            return Some(self.deductions(model, first));
        }
        let Bridge { branch, near, far, walked, gap, .. } = self.best_bridge(model)?;
        let (count, mut cases) = (self.entries.len(), Vec::new());
        for case in [near, far] {
            self.leave_out(model, case, Reason::Case, 0);
            self.spread(model);
            let deductions = self.refute(model, count);
            self.go_back(model, count);
            cases.extend(deductions?);
        }
        self.need_branch(model, &branch, count as u32);
        self.need_walk(model, near, walked, count as u32);
        let mut deductions = self.deductions(model, first);
        deductions.push(Deduction::Begin(branch[0]));
        deductions.extend(branch[1..].iter().map(|&vertex| Deduction::Grow(vertex)));
        deductions.push(Deduction::Bridge { near, far, walked, gap });
        deductions.append(&mut cases);
        Some(deductions)
    }

    fn best_bridge(&mut self, model: &Model) -> Option<Bridge> {
        (self.entries.len() <= PROBE_BRIDGE_MOST_OUT).then_some(())?;
        let mut best: Option<Bridge> = None;
        for place in 0..self.frontier.len() {
            let near = self.frontier[place];
            if self.is_out(near) {
                continue;
            }
            let walk = self.walk(model, near, |at| model[at].is_frozen);
            if walk.len() < 2 {
                continue;
            }
            self.grow_twigs(model, near, Weight::MAX);
            // No bridge from here saves more, and few come near it.
            let ways_in = model[near].ways.iter().filter(|way| self.is_out(way.to));
            let dearest = ways_in.map(|way| way.cost).max().unwrap_or(0);
            let length = |gap: &[(Vertex, Weight)]| gap.iter().map(|step| step.1).sum::<Weight>();
            let span = walk.len().min(PROBE_MOST_GAP + 1);
            let longest = walk.windows(span).map(length).fold(dearest + length(&walk[..span]), Weight::max);
            let most = LazyCell::new(|| best_gap(model, &walk, dearest, |it| self.is_out_or_beside(it)).0);
            for last in 1..self.twigs.len() {
                let earnings = self.gain_with(last);
                for way in model[self.twigs[last].vertex]
                    .ways
                    .iter()
                    .filter(|it| it.to != near && !self.is_out(it.to))
                {
                    let lack = best.as_ref().map_or(0, |best| best.gain) + way.cost - earnings;
                    if longest <= lack || *most <= lack {
                        continue;
                    }
                    let (branch, near_cost) = self.branch_to(model, last);
                    let walked = walk.iter().position(|step| step.0 == way.to).unwrap_or(walk.len() - 1);
                    let stays = |vertex| vertex == way.to || branch.contains(&vertex);
                    let (saving, gap) = best_gap(model, &walk[..=walked], near_cost, stays);
                    let gain = earnings - way.cost + saving;
                    if gain > best.as_ref().map_or(0, |best| best.gain) {
                        best = Some(Bridge { gain, branch, near, far: way.to, walked: walked as u8, gap });
                    }
                }
            }
            self.work += (30 * walk.len() * (self.twigs.len() - 1)) as u64;
        }
        best
    }

    /// What the best branch that has this twig gains.
    fn gain_with(&self, last: usize) -> Weight {
        let (mut gain, mut twig) = (0, self.twigs[last]);
        while twig.parent != 0 {
            (gain, twig) = (gain + twig.gain.min(0), self.twigs[twig.parent as usize]);
        }
        gain + twig.gain
    }

    /// That branch, and the cost of its edge to the root.
    fn branch_to(&self, model: &Model, last: usize) -> (Branch, Weight) {
        let (mut is_in, mut top) = ([false; PROBE_BRIDGE_MOST_OUT + 1], last);
        while self.twigs[top].parent != 0 {
            is_in[top] = true;
            top = self.twigs[top].parent as usize;
        }
        is_in[top] = true;
        for (place, twig) in self.twigs.iter().enumerate().skip(top + 1) {
            is_in[place] |= twig.gain > 0 && is_in[twig.parent as usize];
        }
        let branch = self.twigs.iter().zip(is_in).filter(|it| it.1).map(|it| it.0.vertex).collect();
        let cost = model.way(self.twigs[0].vertex, self.twigs[top].vertex).map_or(0, |way| way.cost);
        (branch, cost)
    }
}

/// The vertices of the walk that it saves most to drop, where the edge that leads to the walk has this cost.
fn best_gap(
    model: &Model,
    walk: &[(Vertex, Weight)],
    first_cost: Weight,
    stays: impl Fn(Vertex) -> bool,
) -> (Weight, [u8; 2]) {
    let mut best = (-HARD, [0; 2]);
    // By where a gap starts, what it would save if it ended here. Only those from `open` on are possible.
    let (mut savings, mut open) = ([0; PROBE_MOST_WALK], 0);
    savings[0] = first_cost;
    // Most members are not on the walk, and this shows it without a search.
    let mut earliest = [walk.len() as u8; 256];
    walk.iter().enumerate().rev().for_each(|(place, step)| earliest[step.0 as usize % 256] = place as u8);
    let place_of = |member: Vertex| {
        (earliest[member as usize % 256].into()..walk.len()).find(|&place: &usize| walk[place].0 == member)
    };
    for end in 1..walk.len() {
        let junction = &model[walk[end - 1].0];
        open = if junction.is_terminal { end } else { open.max(end.saturating_sub(PROBE_MOST_GAP)) };
        savings[open..=end].iter_mut().for_each(|saving| *saving += walk[end].1);
        savings[open..end].iter_mut().for_each(|saving| *saving -= junction.prize);
        for clause in model.clauses_at(walk[end - 1].0) {
            // It counts at its last member, for the gaps that have its first.
            let first = clause.members.iter().try_fold(end - 1, |first, &member| match place_of(member) {
                None => (!stays(member)).then_some(first),
                Some(place) => (open..end).contains(&place).then_some(first.min(place)),
            });
            if let Some(first) = first {
                savings[open..=first].iter_mut().for_each(|it| *it = (*it - clause.weight).max(-HARD));
            }
        }
        for (start, &saving) in savings.iter().enumerate().take(end + 1).skip(open) {
            best = best.max((saving, [start as u8, end as u8]));
        }
    }
    best
}
