//! Raises the lower bound by iterative deepening.
//!
//! An open leaf that holds the bound back is searched as if a solution a little above the bound were known. That tree is
//! far smaller than the real one, and all that is kept of it is the leaf's new bound. So the ledger does not grow, and
//! whoever has claimed the leaf is not disturbed.

use super::scene::{Kept, Scene};
use crate::flaws::{Flaw, is_planted};
use crate::{Code, Cost, Ledger, Step, Trie, Walk, mix};

/// A round aims at most this fraction of the gap above the bound. Its work grows exponentially with that.
const STEPS: Cost = 12;
/// A leaf that takes this many nodes more than all before it has aimed too high.
const PATIENCE: u64 = 256;

pub struct Deepening {
    cursor: Kept,
    round: Round,
    attempt: Option<Attempt>,
    /// How often the step has been halved.
    halvings: u32,
    nodes: u64,
    random: u64,
}

/// One part's leaves are raised to one bound, and then it is the next part's turn.
#[derive(Default)]
struct Round {
    part: usize,
    aim: Cost,
    step: Cost,
    /// The nodes of all earlier rounds.
    after: u64,
}

struct Attempt {
    leaf: Code,
    walk: Walk,
    /// The least that it has pruned with. The next turn's ledgers may lack a solution that it has found.
    cutoff: Cost,
    /// The count of all nodes at which it is given up.
    limit: u64,
}

impl Round {
    /// A leaf that is halfway there is left alone, or peers whose aims differ a little would repeat each other.
    fn enough(&self) -> Cost {
        self.aim - self.step / 2
    }
}

impl Deepening {
    pub fn new(seed: u64) -> Self {
        Self {
            cursor: Kept::default(),
            round: Round::default(),
            attempt: None,
            halvings: 0,
            nodes: 0,
            random: seed,
        }
    }

    /// Drops a leaf that the search or another peer has overtaken.
    pub fn follow(&mut self, ledgers: &[Ledger]) {
        let Round { part, .. } = self.round;
        self.attempt
            .take_if(|Attempt { leaf, .. }| ledgers[part].trie().lower_bound_at(leaf) >= self.round.enough());
    }

    /// False if there is nothing to raise.
    pub fn step(&mut self, scene: &mut Scene) -> bool {
        let Some(mut attempt) = self.attempt.take().or_else(|| self.next(scene.ledgers)) else {
            return false;
        };
        let Round { part, aim, step, .. } = self.round;
        let Some(cursor) = self.cursor.get() else { return false };
        let outcome = scene.within(part, attempt.cutoff, |context| attempt.walk.step(cursor, context));
        attempt.cutoff = attempt.cutoff.min(scene.ledgers[part].cutoff());
        cursor.take_fragment(false);
        self.nodes += 1;
        match outcome {
            Ok(Step::Expanded) if self.nodes < attempt.limit || step == 1 => self.attempt = Some(attempt),
            Ok(outcome) => {
                let proved = attempt.walk.progress().lower_bound_at(&attempt.leaf).min(attempt.cutoff);
                let bound = if is_planted(Flaw::DeepeningClaimsItsAim) { aim } else { proved };
                let trie = match is_planted(Flaw::DeepeningFinishes) {
                    false => {
                        Trie::at(&attempt.leaf, Trie::bounded(bound).with_receipt(attempt.walk.receipt()))
                    }
                    true => attempt.walk.progress(),
                };
                _ = scene.ledgers[part].merge(&trie, Cost::MAX);
                scene.findings.bounds.push((part as u32, trie));
                if outcome == Step::Expanded {
                    (self.halvings, self.round) = (self.halvings + 1, Round { part, ..Round::default() });
                }
            }
            // The search will meet the same failure, and report it.
            Err(_) => self.cursor = Kept::default(),
        }
        true
    }

    fn next(&mut self, ledgers: &[Ledger]) -> Option<Attempt> {
        let mut leaves = self.lagging_leaves(ledgers);
        if leaves.is_empty() {
            if self.round.step > 0 && self.nodes - self.round.after < self.round.after / 4 {
                self.halvings = self.halvings.saturating_sub(1);
            }
            self.round = self.next_round(ledgers)?;
            leaves = self.lagging_leaves(ledgers);
        }
        // At random, so that peers seldom take the same.
        self.random = self.random.wrapping_add(1);
        let leaf = leaves.swap_remove(mix(self.random).checked_rem(leaves.len() as u64)? as usize);
        self.cursor.renew(self.round.part, &ledgers[self.round.part]);
        Some(Attempt {
            walk: Walk::new(leaf.clone()),
            leaf,
            cutoff: self.round.aim,
            limit: 2 * self.nodes + PATIENCE,
        })
    }

    /// A part whose search has no bounds has nothing to raise, and nor has one that a last step would finish.
    fn next_round(&self, ledgers: &[Ledger]) -> Option<Round> {
        (1..=ledgers.len()).map(|turn| (self.round.part + turn) % ledgers.len()).find_map(|part| {
            let (bound, cutoff) = (ledgers[part].lower_bound(), ledgers[part].cutoff());
            let step = (cutoff.checked_sub(bound)? / STEPS).checked_shr(self.halvings).unwrap_or(0).max(1);
            let is_worth_it = ledgers[part].trie().lower_bound() > 0 && bound.saturating_add(step) < cutoff;
            is_worth_it.then(|| Round { part, aim: bound + step, step, after: self.nodes })
        })
    }

    fn lagging_leaves(&self, ledgers: &[Ledger]) -> Vec<Code> {
        let mut leaves = Vec::new();
        if let Some(ledger) = ledgers.get(self.round.part).filter(|ledger| self.round.aim < ledger.cutoff()) {
            collect_below(ledger.trie(), self.round.enough(), &mut Code::new(), &mut leaves);
        }
        leaves
    }
}

fn collect_below(node: &Trie, enough: Cost, code: &mut Code, leaves: &mut Vec<Code>) {
    match (node, node.split()) {
        (Trie::Open { bound, .. }, None) if *bound < enough => leaves.push(code.clone()),
        (Trie::Open { bound, .. }, Some(split)) if *bound < enough => {
            for (decision, child) in split.branches() {
                code.push(decision);
                collect_below(child, enough, code, leaves);
                code.pop();
            }
        }
        _ => {}
    }
}
