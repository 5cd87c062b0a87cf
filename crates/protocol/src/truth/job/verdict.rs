//! Every change of a job's verdict.

use super::Job;
use crate::base::activity::Activity;
use crate::base::ballot::Ballot;
use crate::base::load::{Input, Load};
use crate::base::outbox::Outbox;
use crate::base::verdict::{End, EndKind, Mark, Verdict};
use crate::truth::held_verdict::{Basis, HeldVerdict};
use crate::truth::unopened::Unopened;
use crate::{Effect, Note};
use search::{Cost, Failure, Instance, Solution, Standing};
use std::sync::Arc;

impl Job {
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    pub fn held_verdict(&self) -> &HeldVerdict {
        &self.verdict
    }

    /// Whether the verdict must not be shown or sent until a tree has been read. Say that you [need](Tree::need) it.
    pub fn awaits_tree(&self) -> bool {
        self.verdict.is_abridged() || self.tree.awaits_predecessor
    }

    /// No poll or vote carries such a one. It is [fetched](crate::truth::tree::Tree::fetch).
    pub fn has_large_tree(&self) -> bool {
        self.fit.is_large() && self.verdict.best.is_some()
    }

    /// Whether the verdict is final and acknowledged. Then it can be shown without asking anyone.
    pub fn is_settled(&self) -> bool {
        let mark = self.verdict.mark();
        let is_named = mark.ballot.is_none_or(Ballot::is_chosen_or_inherited);
        mark.is_unbeatable() && is_named && self.acknowledged.is_exactly(mark)
    }

    /// Every peer hears and stores that, so the end can be shown whatever becomes of the file's copies.
    pub fn has_acknowledged_end(&self) -> bool {
        !self.is_running() && self.acknowledged.covers(self.verdict.mark())
    }

    /// It must have been checked, if the job's steps are (rule 13).
    pub fn raise_bound(&mut self, bound: Cost) {
        self.verdict.hear_bound(bound);
    }

    /// A whole solution that this peer has found and verified.
    pub fn found_whole(&mut self, tree: &Verdict) {
        self.verdict.merge(tree, Basis::Verified);
        self.acknowledged.owe();
    }

    /// A large job's tree that nobody has been shown. It is dropped if the host is verifying another.
    pub fn verify_and_take(&mut self, verdict: Verdict, out: &mut Outbox) {
        if let Some(instance) = self.file.instance().cloned().filter(|_| self.verdict.begin_reading_another())
        {
            let verdict = Verdict { end: None, ..verdict };
            out.emit(Effect::Load(Load { job: self.id, input: Input::Trees { verdict, instance } }));
        }
    }

    /// A large job's tree takes seconds to verify, in which the fleet would take this peer for dead.
    fn quick_verifier(&self) -> Option<Arc<dyn Instance>> {
        self.file.instance().filter(|_| !self.fit.is_large()).cloned()
    }

    /// Verifies what was taken on trust, if the file is parsed: at once, or for a large job on another thread.
    pub(super) fn read_trees(&mut self, out: &mut Outbox) {
        if let Some(instance) = self.quick_verifier() {
            self.verdict.read(&*instance);
        } else if let Some(instance) = self.file.instance().filter(|_| self.is_running()).cloned()
            && let Some(verdict) = self.verdict.begin_reading()
        {
            out.emit(Effect::Load(Load { job: self.id, input: Input::Trees { verdict, instance } }));
        }
    }

    /// Merges a verdict, and returns whether all of it could be verified.
    pub fn merge(&mut self, other: &Verdict, out: &mut Outbox) -> bool {
        self.merge_else(
            other,
            if self.does_without_file() { Basis::SendersWord } else { Basis::Nothing },
            out,
        )
    }

    /// It is verified only if the file is parsed already.
    pub fn merge_on_trust(&mut self, other: &Verdict, out: &mut Outbox) {
        self.merge_else(other, Basis::SendersWord, out);
    }

    fn merge_else(&mut self, other: &Verdict, if_unparsed: Basis, out: &mut Outbox) -> bool {
        if self.is_running() && other.end.is_some() {
            self.assemble_best(out);
        }
        let before = self.verdict.mark();
        if other.mark().is_forgotten() && self.verdict.best.is_some() && !self.acknowledged.had_proof() {
            self.bequest = Some(Box::new(HeldVerdict::new(self.verdict.clone(), self.verdict.is_unread())));
        }
        self.verdict.merge(other, self.quick_verifier().as_deref().map_or(if_unparsed, Basis::Instance));
        let after = self.verdict.mark();
        if self.tree.is_lost() {
            self.verdict.fill_from(other, false);
            self.read_trees(out);
        }
        if let Some(end) = after.end.filter(|_| after.end != before.end) {
            match (self.plans.end(), &mut self.alone) {
                ((search @ Some(_), _), Some(alone)) => alone.last_search = search,
                ((search, unopened), None) if end != EndKind::Optimal => {
                    search.into_iter().for_each(|search| self.kept.keep(search.progress(), out));
                    if let Some(progress) = unopened.as_ref().and_then(Unopened::progress) {
                        self.kept.keep(progress, out);
                    } else if let Some(ledgers) = unopened.as_ref().and_then(Unopened::ledgers) {
                        self.kept.on_ledgers(ledgers, out);
                    }
                }
                _ => {}
            }
            self.hints.on_end();
            out.note(Note::Ended { job: self.id.to_string(), status: end.status() });
        }
        let complete = after.covers(other.mark());
        if !complete {
            self.file.verify_later(other, !self.fit.is_large(), out);
        }
        complete
    }

    pub fn end(&mut self, kind: EndKind, failure: Option<String>, out: &mut Outbox) {
        let Standing { lower_bound, nodes, .. } = self.standing();
        self.verdict.raise_bound(Some(lower_bound));
        let end = End {
            kind,
            lower_bound,
            // Its ledgers may have yet to reach this peer.
            nodes: if kind > EndKind::Cancelled { nodes } else { nodes.max(self.earlier_nodes) },
            elapsed: self.elapsed(out),
            failure,
            by: Some(out.me()),
            plan: self.plan(),
        };
        self.merge(&Verdict { end: Some(end), ..self.verdict.clone() }, out);
        self.acknowledged.owe();
    }

    /// The host has verified the solutions, so the job need not run for even a moment while its file is parsed.
    pub fn restore(&mut self, verdict: &Verdict, out: &mut Outbox) {
        self.verdict.take_findings(&HeldVerdict::new(verdict.clone(), false));
        self.merge_on_trust(verdict, out);
        self.acknowledged.owe();
    }

    /// Sets the job aside for the whole fleet. A quorum must have agreed (rules 11 and 14).
    pub fn fail(&mut self, failure: Failure, out: &mut Outbox) {
        out.note(Note::trouble(self.id, &failure));
        self.end(EndKind::Failed, Some(failure.0), out);
    }

    /// The only way to `optimal`: every part's root is finished (rule 5), and not just within a gap.
    pub(super) fn conclude_if_proved(&mut self, out: &mut Outbox) {
        let (Some(search), Some(instance)) = (self.search(), self.file.instance().cloned()) else { return };
        if !search.is_finished() || self.hints.restrictions.resting {
            return;
        } else if !search.is_proved() {
            return self.end(EndKind::Stopped, None, out);
        }
        // A presolve that leaves nothing to search has mostly offered its optimum already.
        let is_all =
            |best: &&Arc<Solution>| search.part_count() == 0 && best.cost == search.plan().fixed_cost();
        let best = match self.verdict.verified_best().filter(is_all).filter(|_| self.fit.is_large()) {
            Some(best) => search.plan().confirm(&[], best).map(|()| (best.clone(), None)),
            None => search.assemble(&*instance).map(|best| {
                let unrounded = instance.unrounded_cost_of(&best.bytes);
                (Arc::new(best), unrounded)
            }),
        };
        match best {
            Ok((best, unrounded)) if best.cost <= self.verdict.mark().cost => {
                self.found_whole(&Verdict::found(best, unrounded));
                self.end(EndKind::Optimal, None, out);
            }
            Ok((best, _)) => {
                let failure = Failure(format!("proved {}, but holds a cheaper solution", best.cost));
                self.set_back(Activity::Conclude, failure);
            }
            Err(failure) => self.set_back(Activity::Conclude, failure),
        }
    }

    /// The parts' solutions are flooded anyway, so a keeper can usually build the value that it is asked to store.
    /// A large job's is sooner fetched.
    pub fn assemble_if_short_of(&mut self, mark: Mark, out: &mut Outbox) {
        if mark.cost < self.verdict.mark().cost && !self.fit.is_large() {
            self.assemble_best(out);
        }
        self.take_from_mark(mark);
    }

    /// All that needs no tree.
    pub fn take_from_mark(&mut self, mark: Mark) {
        self.verdict.raise_bound(mark.bound);
        self.take_ballot_of(mark);
    }

    pub fn take_ballot_of(&mut self, mark: Mark) {
        self.verdict.take_ballot_of(mark);
    }

    /// A poll here may take a tree to a later round just after a rival has displaced it.
    pub fn keep_up_with(&mut self, polled: &Verdict, out: &mut Outbox) {
        self.take_ballot_of(polled.mark());
        if polled.mark().has_better_tree_than(self.verdict.mark()) {
            self.merge_on_trust(polled, out);
        }
    }

    /// Brings it up to date for a client. Once the job has ended, what this peer alone has heard is left out.
    pub fn prepare_bound(&mut self) {
        if self.is_running() {
            self.verdict.raise_bound(Some(self.standing().lower_bound));
        }
    }

    /// Both have the same file, so what this peer has verified for one holds for the other.
    pub(in crate::truth) fn take_verdict(&mut self, predecessor: &Self, out: &mut Outbox) {
        let left = predecessor.bequest.as_deref().unwrap_or(&predecessor.verdict);
        let (mine, theirs) = (self.verdict.mark(), left.mark());
        self.tree.awaits_predecessor = false;
        self.earlier_nodes = self.earlier_nodes.max(left.end.as_ref().map_or(0, |end| end.nodes));
        if predecessor.has_crossed() {
            self.on_crossed();
        }
        if mine.is_unbeatable() || theirs.is_forgotten() {
            return;
        } else if (predecessor.tree.awaits_predecessor && predecessor.bequest.is_none())
            || (theirs.is_cheaper_than(mine) && left.is_abridged())
        {
            self.tree.awaits_predecessor = true;
            return;
        }
        self.verdict.take_findings(left);
        if theirs.is_cheaper_than(mine) {
            self.read_trees(out);
        }
        if theirs.is_final() {
            self.merge(&Verdict { ballot: None, ..Verdict::clone(left) }, out);
        }
    }

    pub fn stop_at_limits(&mut self, out: &mut Outbox) {
        let out_of_time = self.spec.options.time_limit.is_some_and(|limit| self.elapsed(out) >= limit);
        if self.is_running() && (out_of_time || self.is_within_gap()) {
            self.end(EndKind::Stopped, None, out);
        }
    }

    /// Only a peer that has parsed the file can tell.
    pub(super) fn is_within_gap(&self) -> bool {
        self.spec.options.gap_ppm.is_some_and(|gap| {
            let (Some(upper_bound), lower_bound) = (self.best_cost(), self.standing().lower_bound) else {
                return false;
            };
            let Some(offset) = self.file.instance().map(|instance| instance.offset()) else { return false };
            u128::from(upper_bound.saturating_sub(lower_bound.max(offset))) * 1_000_000
                <= u128::from(upper_bound.saturating_sub(offset)) * u128::from(gap)
        })
    }

    /// Brings the verdict up to date with the parts' best solutions. It is done only when someone will look.
    pub fn assemble_best(&mut self, out: &mut Outbox) {
        let (Some(search), Some(instance)) = (self.plans.search_mut(), self.file.instance()) else { return };
        if search.take_improved() {
            let instance: &dyn Instance = &**instance;
            match search.assemble(instance) {
                Ok(best) => self.verdict.merge(&Verdict::of(Arc::new(best)), Basis::Instance(instance)),
                Err(failure) => out.note(Note::trouble(self.id, failure)),
            }
        }
    }
}
