//! Finds the edits of one model, and goes back only to where something has changed.

use super::far::Grower;
use super::marks::Marks;
use super::model::{Members, Model, Way};
use super::paths::Walker;
use super::probe::Prober;
use crate::graph::Vertex;
use crate::tuning::{PROBE_GRACE, PROBE_LEAST_PASS_YIELD, PROBE_MOST_WORK_PER_EDIT};
use proof::format::Edit;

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
        self.hopeless.clear(self.model.vertices().len());
        for &vertex in due {
            if !goes_on(self) {
                return;
            }
            while self.is_in_doubt(vertex) && self.probe_vertex(vertex) {}
            self.try_distances(vertex);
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
        self.prober.begin(&self.model);
        self.prober.assume(&self.model, vertex);
    }

    /// Probes these vertices as far as it takes, and makes no other edit.
    pub fn spread_terminals(&mut self, vertices: impl Iterator<Item = Vertex>) {
        self.hopeless.clear(self.model.vertices().len());
        for vertex in vertices {
            if self.is_in_doubt(vertex) && !self.hopeless.has(vertex) {
                self.probe(vertex);
                self.require_if_refuted(vertex);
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
        let probe = self.prober.refuted.map(|_| self.prober.witness(&self.model, &[]));
        probe.map(|probe| self.apply(Edit::Require { vertex, probe })).is_some()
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
}
