//! The search of a part as the engine sees it. One bound leads, and a small share of the work goes to doubting that.
//!
//! Each time the work has grown fourfold, a [`Trial`] lets the other bounds search a subtree that the leader has
//! searched. That runs between the leader's nodes, so that the walk can still give work away.

use super::led::LedPart;
use super::position::{Position, Sample};
use super::trial::Trial;
use super::{Improver, Searcher};
use crate::Technique;
use crate::aside::Improving;
use crate::evidence::Notes;
use crate::part::Part;
use crate::tuning::{
    SWITCH_MARGIN, TRIAL_GROWTH, TRIAL_HASTE_WORK, TRIAL_LATE_RATIO, TRIAL_PACE, UNPAID_RATIO,
};
use search::{Context, Cursor, Decision, Expansion, Failure};
use std::sync::Arc;

pub(super) struct PartCursor {
    shared: Arc<LedPart>,
    part: Arc<Part>,
    notes: Notes,
    leader: Box<dyn Searcher>,
    /// The depth at which the leader jumped to the current path, unless it has to jump again.
    jumped_at: Option<usize>,
    position: Position,
    last_work: u64,
    /// The leader's work at which the next round is due.
    due: u64,
    trial: Trial,
    improver: Improver,
    /// The work that the round may do now. It is negative after a long step.
    credit: i64,
}

impl PartCursor {
    pub fn new(shared: Arc<LedPart>, notes: Notes) -> Self {
        let (part, engine) = (shared.part.clone(), shared.leader());
        Self {
            leader: engine.searcher(part.clone(), notes.clone()),
            jumped_at: None,
            position: Position::default(),
            last_work: 0,
            due: 0,
            trial: Trial::new(engine),
            improver: Improver::for_long_search(&part),
            credit: 0,
            shared,
            part,
            notes,
        }
    }

    fn doubt(&mut self, context: &mut dyn Context) {
        if !self.trial.is_running() {
            self.credit = 0;
            self.start_round_if_due();
        }
        if self.credit > 0 {
            let (work, winner) = self.trial.run(&self.part, self.credit as u64, context);
            self.credit -= work as i64;
            if let Some(engine) = winner {
                self.shared.set_leader(engine);
                (self.leader, self.jumped_at) =
                    (engine.searcher(self.part.clone(), self.notes.clone()), None);
            }
        }
    }

    fn start_round_if_due(&mut self) {
        let work = self.position.work();
        let share = |work: u64| SWITCH_MARGIN * work / UNPAID_RATIO;
        let Some(open) = (work >= self.due).then(|| self.position.open(share(work))).flatten() else {
            return;
        };
        self.due = work * TRIAL_GROWTH;
        let finished = self.position.take_finished(share(self.due));
        // A larger sample gets no more work, so it takes a wider margin to win.
        let allowance = |sample: &Sample| sample.work.min(share(work)) / SWITCH_MARGIN;
        let sample = finished.unwrap_or(open);
        self.trial.start(&self.part, allowance(&sample), sample.code);
    }
}

impl Cursor for PartCursor {
    fn jump(&mut self, code: &[Decision]) {
        self.position.jump(code);
        self.improver.reseed(code);
        self.jumped_at = None;
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        self.position.notice_cutoff(context.cutoff());
        self.doubt(context);
        if self.jumped_at.is_none() {
            self.leader.jump(self.position.code());
            self.jumped_at = Some(self.position.code().len());
        }
        let before = self.leader.work();
        let mut expansion = self.leader.expand(context, u64::MAX).unwrap_or(Expansion::Interrupted);
        // It takes the work of a dozen nodes, so the short searches of the race do without.
        if let Expansion::Split(decision) = &mut expansion
            && self.position.code().is_empty()
            && self.part.settings.uses(Technique::Counting)
        {
            *decision = self.leader.split_by_count(*decision, context).unwrap_or(*decision);
        }
        let work = self.leader.work() - before;
        self.position.count_node(work);
        self.last_work = work;
        let is_young = self.position.work() < TRIAL_HASTE_WORK;
        self.credit += if is_young { TRIAL_PACE * work } else { work.div_ceil(TRIAL_LATE_RATIO) } as i64;
        self.improver.keep_up(&self.part, self.position.work(), TRIAL_PACE * work, &mut Improving(context));
        Ok(expansion)
    }

    fn last_work(&self) -> u64 {
        self.last_work
    }

    fn work_unit(&self) -> u8 {
        self.trial.leader() as u8
    }

    fn descend(&mut self, decision: Decision) {
        self.position.descend(decision);
        if self.jumped_at.is_some() {
            self.leader.descend(decision);
        }
    }

    fn ascend(&mut self) {
        self.position.ascend();
        let depth = self.position.code().len();
        self.jumped_at.take_if(|&mut jumped_at| jumped_at > depth);
        if self.jumped_at.is_some() {
            self.leader.ascend();
        }
    }
}

#[cfg(test)]
mod tests;
