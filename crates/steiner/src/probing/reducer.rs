//! Finds the edits of one model, and goes back only to where something has changed.

use super::far::Grower;
use super::marks::Marks;
use super::model::{ClauseId, Members, Model, Way, Weight, is_subset};
use super::paths::Walker;
use super::probe::Prober;
use crate::graph::Vertex;
use crate::tuning::{
    PROBE_GRACE, PROBE_LEAST_PASS_YIELD, PROBE_MOST_MEMBERS, PROBE_MOST_WORK_PER_EDIT, PROBE_REACH,
};
use proof::format::{Deduction, Edit, Probe};

pub(super) const WORK_PER_EDIT: u64 = 300;

#[derive(Default)]
pub(super) struct Reducer {
    pub model: Model,
    pub edits: Vec<Edit>,
    prober: Prober,
    grower: Grower,
    walker: Walker,
    /// A far probe has ruled these out in vain.
    hopeless: Marks,
    /// For each vertex, the last of the probes that no cases refuted in which it was out, and their count.
    stood: Vec<u32>,
    stands: u32,
    /// The vertices at which something has changed in this pass.
    changed: Vec<Vertex>,
}

impl Reducer {
    pub fn new(model: Model, reach: usize) -> Self {
        Self { model, prober: Prober::new(reach), ..Self::default() }
    }

    pub fn work(&self) -> u64 {
        self.prober.work + self.walker.work + WORK_PER_EDIT * self.edits.len() as u64
    }

    fn apply(&mut self, edit: Edit) {
        self.model.edit(&edit, &mut ());
        self.edits.push(edit);
    }

    /// Removes the dead ends and the paths among the vertices that have been touched.
    pub fn tidy(&mut self) {
        while let Some(vertex) = self.model.touched.pop() {
            self.changed.push(vertex);
            if self.model.can_remove(vertex) {
                self.apply(Edit::Remove { vertex });
            }
        }
    }

    /// Makes passes, at first over the vertices that are `due`, until one gains little. Says whether the work has paid.
    pub fn reduce(&mut self, mut due: Vec<Vertex>, stop: &dyn Fn() -> bool) -> bool {
        let first = self.edits.len();
        let goes_on = |own: &Self| {
            own.work() < PROBE_MOST_WORK_PER_EDIT * (own.edits.len() - first + PROBE_GRACE) as u64 && !stop()
        };
        while !due.is_empty() && goes_on(self) {
            let before = self.edits.len();
            self.changed.clear();
            self.pass(&due, &goes_on);
            if ((self.edits.len() - before) as f64) < PROBE_LEAST_PASS_YIELD * due.len() as f64 {
                break;
            }
            let changed = std::mem::take(&mut self.changed);
            due = self.around(changed);
        }
        goes_on(self)
    }

    /// These vertices and their neighbours, in order. Looking three streets farther gains nothing.
    pub fn around(&self, mut vertices: Vec<Vertex>) -> Vec<Vertex> {
        let mut is_near = vec![false; self.model.vertices().len()];
        let mut is_new = |vertex: Vertex| !std::mem::replace(&mut is_near[vertex as usize], true);
        vertices.retain(|&vertex| self.model.is_alive(vertex) && is_new(vertex));
        for place in 0..vertices.len() {
            let ways = self.model[vertices[place]].ways.iter().map(|way| way.to);
            vertices.extend(ways.filter(|&next| is_new(next)));
        }
        vertices.sort_unstable();
        vertices
    }

    fn pass(&mut self, due: &[Vertex], goes_on: &dyn Fn(&Self) -> bool) {
        self.forget_failures();
        for &vertex in due {
            if !goes_on(self) {
                return;
            }
            while self.is_in_doubt(vertex) && self.probe_vertex(vertex) {}
            self.try_distances(vertex);
            self.tidy();
        }
        let mut ids =
            Vec::from_iter(due.iter().flat_map(|&vertex| self.model[vertex].clauses.iter().copied()));
        // A small clause that is sure spares the probes of those around it.
        ids.sort_unstable_by_key(|&id| (self.model.clause(id).members.len(), id));
        ids.dedup();
        for id in ids {
            if !goes_on(self) {
                return;
            }
            let mut next = Some(id);
            while let Some(id) =
                next.filter(|&id| (1..=PROBE_MOST_MEMBERS).contains(&self.model.clause(id).members.len()))
            {
                next = self.probe_clause(id);
            }
            self.tidy();
        }
    }

    fn is_in_doubt(&self, vertex: Vertex) -> bool {
        !self.model[vertex].is_terminal && !self.model[vertex].ways.is_empty()
    }

    fn try_distances(&mut self, vertex: Vertex) {
        while let Some(edit) = self.walker.long_edge(&self.model, vertex) {
            self.apply(edit);
        }
        let mut terminal = vertex;
        while self.model[terminal].is_terminal
            && !self.model[terminal].is_frozen
            && let Some(edit @ Edit::Link { kept, .. }) = self.walker.short_edge(&self.model, terminal)
        {
            self.apply(edit);
            terminal = kept;
        }
    }

    fn probe(&mut self, vertex: Vertex) {
        self.prober.begin(&self.model, None);
        self.prober.assume(&self.model, vertex);
    }

    /// Probes these vertices as far as it takes, and makes no other edit.
    pub fn spread_terminals(&mut self, vertices: impl Iterator<Item = Vertex>, tries_cases: bool) {
        self.forget_failures();
        for vertex in vertices {
            if self.is_in_doubt(vertex) && !self.hopeless.has(vertex) {
                self.probe(vertex);
                if tries_cases || self.prober.refuted.is_some() || self.prober.is_full() {
                    self.require_if_refuted(vertex);
                }
            }
        }
    }

    fn require_if_refuted(&mut self, vertex: Vertex) -> bool {
        if self.prober.refuted.is_none() && self.prober.is_full() && !self.hopeless.has(vertex) {
            self.grower.go_on(&mut self.prober, &self.model);
            if self.prober.refuted.is_none() {
                self.prober.entries.iter().for_each(|entry| _ = self.hopeless.add(entry.vertex));
            }
        }
        let probe = self.refute(&[vertex]);
        probe.map(|probe| self.apply(Edit::Require { vertex, probe })).is_some()
    }

    /// The probe under way, which supposes these vertices.
    fn refute(&mut self, supposed: &[Vertex]) -> Option<Probe> {
        if self.prober.refuted.is_none() && self.has_stood(supposed) {
            return None;
        }
        let probe = self.prober.refute_by_cases(&self.model);
        if probe.is_none() && self.prober.entries.len() <= PROBE_REACH {
            self.stands += 1;
            self.prober.entries.iter().for_each(|entry| self.stood[entry.vertex as usize] = self.stands);
        }
        probe
    }

    /// Whether one probe of this pass has had them all out, and was not refuted. One that supposes less seldom is.
    fn has_stood(&self, vertices: &[Vertex]) -> bool {
        let stand = self.stood[vertices[0] as usize];
        stand > 0 && vertices.iter().all(|&vertex| self.stood[vertex as usize] == stand)
    }

    fn forget_failures(&mut self) {
        self.hopeless.clear(self.model.vertices().len());
        (self.stood, self.stands) = (vec![0; self.model.vertices().len()], 0);
    }

    /// Says whether it is worth another probe.
    fn probe_vertex(&mut self, vertex: Vertex) -> bool {
        self.probe(vertex);
        if self.require_if_refuted(vertex) {
            return false;
        }
        let (model, prober) = (&self.model, &self.prober);
        let members = model.clauses_at(vertex).flat_map(|clause| clause.members.iter().copied());
        let mut gone = Vec::from_iter(members.filter(|&other| other != vertex && prober.is_out(other)));
        if !gone.is_empty() {
            gone.sort_unstable();
            gone.dedup();
            let probe = self.prober.witness(&self.model, &gone);
            self.apply(Edit::Shorten { kept: vec![vertex], gone, probe });
            return true;
        }
        let is_cheapest =
            |end: Vertex, cost| !model[end].is_frozen && model[end].ways.iter().all(|way| way.cost >= cost);
        let may_be_twin = |way: &&Way| {
            prober.is_out(way.to)
                && model[vertex].prize + model[way.to].prize >= way.cost
                && (is_cheapest(vertex, way.cost) || is_cheapest(way.to, way.cost))
        };
        let twins = Members::from_iter(model[vertex].ways.iter().filter(may_be_twin).map(|way| way.to));
        let forth = Vec::from_iter(twins.iter().map(|&twin| self.prober.witness(&self.model, &[twin])));
        for (twin, forth) in twins.into_iter().zip(forth) {
            self.probe(twin);
            if self.prober.refuted.is_some() || self.prober.is_out(vertex) {
                let (back, kept) =
                    (self.prober.witness(&self.model, &[vertex]), self.model.survivor(vertex, twin));
                self.apply(match kept == vertex {
                    true => Edit::Twin { ends: [vertex, twin], probes: [forth, back] },
                    false => Edit::Twin { ends: [twin, vertex], probes: [back, forth] },
                });
                return true;
            }
        }
        false
    }

    /// Returns the clause that it has become, if that is worth another probe.
    fn probe_clause(&mut self, id: ClauseId) -> Option<ClauseId> {
        let clause = self.model.clause(id).clone();
        if clause.is_sure && self.subsume(&clause.members) {
            return self.model.find(&clause.members);
        }
        self.prober.begin(&self.model, Some(id));
        let mut kept = Vec::new();
        for &member in &clause.members {
            if self.prober.refuted.is_none() && !self.prober.is_out(member) {
                kept.push(member);
                self.prober.assume(&self.model, member);
            }
        }
        if kept.len() < clause.members.len() {
            let gone = Vec::from_iter(clause.members.iter().copied().filter(|member| !kept.contains(member)));
            let probe = self.prober.witness(&self.model, &gone);
            self.apply(Edit::Shorten { kept: kept.clone(), gone, probe });
            return self.model.find(&kept);
        }
        let Some(least) = self.prober.least_weight(&self.model, clause.weight) else {
            return (!clause.is_sure && self.make_sure(kept) && self.subsume(&clause.members)).then_some(id);
        };
        let probe = self.prober.witness(&self.model, &[]);
        // The kernel must keep a clause that an exchange has refuted, or its dearer trees would not map back.
        let is_implied = probe.0.iter().all(|it| matches!(it, Deduction::Assume(_) | Deduction::Island(_)));
        let weight: Weight = if is_implied { 0 } else { least.max(1) };
        if is_implied || weight < clause.weight || weight == clause.weight && !clause.is_sure {
            self.apply(Edit::Weigh { clause: kept, weight: Some(weight as u64), probe });
        }
        (!is_implied && self.model.clause(id).is_sure && self.subsume(&clause.members)).then_some(id)
    }

    /// At its own weight, so that it can trust the others.
    fn make_sure(&mut self, clause: Vec<Vertex>) -> bool {
        if self.has_stood(&clause) {
            return false;
        }
        self.prober.begin(&self.model, None);
        for &member in &clause {
            if self.prober.refuted.is_none() && !self.prober.is_out(member) {
                self.prober.assume(&self.model, member);
            }
        }
        let probe = self.refute(&clause);
        probe.map(|probe| self.apply(Edit::Weigh { clause, weight: None, probe })).is_some()
    }

    /// Adds to a sure clause the weights of all that hold it. Says whether there were any.
    fn subsume(&mut self, members: &[Vertex]) -> bool {
        let larger = self.model.clauses_at(members[0]).filter(|other| is_subset(members, &other.members));
        let mut gone = Vec::from_iter(
            larger.flat_map(|other| &other.members).copied().filter(|it| !members.contains(it)),
        );
        gone.sort_unstable();
        gone.dedup();
        let is_any = !gone.is_empty();
        if is_any {
            let probe = Probe(members.iter().map(|&member| Deduction::Assume(member)).collect());
            self.apply(Edit::Shorten { kept: members.to_vec(), gone, probe });
        }
        is_any
    }
}
