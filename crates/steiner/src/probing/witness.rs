//! The few deductions of a probe that its conclusion rests on.

use super::model::{Clause, Model};
use super::probe::{Entry, Need, Prober, Reason};
use crate::graph::Vertex;
use proof::format::{Deduction, Probe};

impl Prober {
    /// Shows that these are out, or that the probe is refuted if it is.
    pub fn witness(&mut self, model: &Model, out: &[Vertex]) -> Probe {
        self.needs.clear();
        self.need_conclusion(model, out);
        Probe(self.deductions(model))
    }

    /// If it was out before that entry.
    fn need(&mut self, vertex: Vertex, need: Need, before: u32) {
        if self.rank(vertex) < before {
            let rank = self.rank(vertex) as usize;
            self.needs.resize(self.entries.len(), Need::Nothing);
            self.needs[rank] = self.needs[rank].max(need);
        }
    }

    fn need_all(&mut self, vertices: impl IntoIterator<Item = Vertex>, before: u32) {
        vertices.into_iter().for_each(|vertex| self.need(vertex, Need::Out, before));
    }

    fn was_lost(&self, clause: &Clause, before: u32) -> bool {
        clause.members.iter().all(|&member| self.rank(member) < before)
    }

    fn need_conclusion(&mut self, model: &Model, out: &[Vertex]) {
        let Some(rank) = self.refuted else { return self.need_all(out.iter().copied(), u32::MAX) };
        let last = self.entries[rank as usize].vertex;
        let mut ids = model[last].clauses.iter().copied();
        let fatal = ids.find(|&id| model.clause(id).is_hard() && self.was_lost(model.clause(id), rank + 1));
        self.need_all(
            fatal.into_iter().flat_map(|id| model.clause(id).members.iter().copied()).chain([last]),
            rank + 1,
        );
    }

    fn need_branch(&mut self, model: &Model, branch: &[Vertex], before: u32) {
        for &vertex in branch {
            self.need(vertex, Need::Out, before);
            for clause in model.clauses_at(vertex) {
                if self.was_lost(clause, before) {
                    self.need_all(clause.members.iter().copied(), before);
                }
            }
        }
    }

    fn need_walk(&mut self, model: &Model, start: Vertex, walked: u8, before: u32) {
        let (mut last, mut at) = (start, start);
        for _ in 0..walked {
            let mut ways = model[at].ways.iter().map(|way| way.to);
            self.need_all(ways.clone(), before);
            (last, at) = (at, ways.find(|&next| next != last && self.rank(next) >= before).unwrap_or(at));
        }
    }

    /// Adds what the entries that are needed rest on, from the last down.
    fn trace(&mut self, model: &Model) {
        let (branches, mut last_branch) = (std::mem::take(&mut self.branches), u32::MAX);
        self.needs.resize(self.entries.len(), Need::Nothing);
        for rank in (0..self.entries.len() as u32).rev() {
            let (Entry { vertex, reason, .. }, need) =
                (self.entries[rank as usize], self.needs[rank as usize]);
            if need == Need::Worth {
                self.need_branch(model, &[vertex], rank + 1);
            }
            match reason {
                _ if need == Need::Nothing => {}
                Reason::Assumed => {}
                Reason::Follows(next) => self.need(next, Need::Worth, rank),
                // A later entry has had all of this branch, and more.
                Reason::Beside(start, _) if start == last_branch => {}
                Reason::Beside(start, end) => {
                    last_branch = start;
                    self.need_branch(model, &branches[start as usize..end as usize], rank);
                }
                Reason::Retracts { walked, .. } => self.need_walk(model, vertex, walked, rank),
                Reason::Island(first, _) if rank > first => {
                    self.need_all([self.entries[first as usize].vertex], rank)
                }
                Reason::Island(first, end) => {
                    for inner in first..end {
                        self.need_all(
                            model[self.entries[inner as usize].vertex].ways.iter().map(|way| way.to),
                            rank,
                        );
                    }
                }
            }
        }
        self.branches = branches;
    }

    /// Of the entries that are needed.
    fn deductions(&mut self, model: &Model) -> Vec<Deduction> {
        self.trace(model);
        self.work += 30 * self.entries.len() as u64;
        // The branch that the checker holds.
        let (mut deductions, mut held) = (Vec::new(), 0..0);
        for rank in (0..self.entries.len()).filter(|&rank| self.needs[rank] > Need::Nothing) {
            let Entry { vertex, reason, .. } = self.entries[rank];
            let deduction = match reason {
                Reason::Assumed => Deduction::Assume(vertex),
                Reason::Follows(next) => Deduction::Follow { vertex, next },
                Reason::Retracts { walked, dropped } => Deduction::Retract { vertex, walked, dropped },
                Reason::Island(first, _) if rank == first as usize => Deduction::Island(vertex),
                Reason::Island(..) => continue,
                Reason::Beside(start, end) => {
                    if held.is_empty() || held.start != start {
                        deductions.push(Deduction::Begin(self.branches[start as usize]));
                        held = start..start + 1;
                    }
                    let more = &self.branches[held.end as usize..end as usize];
                    deductions.extend(more.iter().map(|&vertex| Deduction::Grow(vertex)));
                    held.end = end;
                    Deduction::Beside(vertex)
                }
            };
            deductions.push(deduction);
        }
        deductions
    }
}
