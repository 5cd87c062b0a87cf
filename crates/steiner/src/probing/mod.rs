//! Shrinks a map whose sites are groups or prizes, where no junction is a terminal and the classical tests have no hold.
//!
//! The sites become clauses ([`model`]). A [`probe`] supposes that a junction is left out, and a contradiction
//! makes it a terminal. That goes on [`window`] by window, and what is left becomes a graph again, the *kernel*.

mod draw;
mod edits;
mod far;
mod kernel;
mod lists;
mod marks;
mod model;
mod paths;
mod probe;
mod reducer;
mod sites;
#[cfg(test)]
mod tests;
mod wastes;
mod window;
mod witness;

pub(crate) use kernel::Kernel;
pub(crate) use sites::Map;
pub(crate) use window::Window;

use crate::Settings;
use crate::graph::Vertex;
use crate::tuning::{
    PROBE_FAR_SPACING, PROBE_LEAST_SAMPLE, PROBE_MOST_LEFT, PROBE_REACH, PROBE_ROUNDS, PROBE_SAMPLE_SPACING,
    PROBE_WINDOW,
};
use kernel::Notes;
use model::Model;
use proof::format::Edit;
use rayon::prelude::*;
use reducer::{Reducer, WORK_PER_EDIT};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use window::Windows;

/// A model, and how it has come to be.
struct Rounds<'a> {
    model: Model,
    edits: Vec<Edit>,
    notes: Notes,
    is_due: Vec<bool>,
    /// Some may have gone since.
    alive: Vec<Vertex>,
    /// Their count seeds the next, so the kernel is the same for any seed of presolve, and any number of threads.
    draws: u64,
    work: u64,
    scale: Scale,
    settings: Settings,
    stop: &'a AtomicBool,
}

/// In vertices. Tests make these small, so that a small map has windows and far probes too.
#[derive(Clone, Copy)]
pub(crate) struct Scale {
    pub window: usize,
    pub reach: usize,
    pub far_spacing: usize,
    /// It gives up if more than this share is left of the first few windows.
    pub most_left: f64,
}

impl Default for Scale {
    fn default() -> Self {
        Self {
            window: PROBE_WINDOW,
            reach: PROBE_REACH,
            far_spacing: PROBE_FAR_SPACING,
            most_left: PROBE_MOST_LEFT,
        }
    }
}

/// Also returns the work. `None` if the map has no model, or the probes gain little, or they are stopped.
pub(crate) fn kernel(
    map: &impl Map,
    scale: Scale,
    settings: Settings,
    stop: &AtomicBool,
) -> (Option<Kernel>, u64) {
    let Some((model, forest)) = sites::model_of(map, stop) else { return (None, 0) };
    let mut rounds = Rounds {
        edits: Vec::new(),
        notes: Notes::new(map, forest),
        is_due: vec![true; model.vertices().len()],
        draws: 0,
        alive: model.vertices().collect(),
        work: 0,
        scale,
        settings,
        stop,
        model,
    };
    let has_paid = rounds.run().is_some();
    let Rounds { model, edits, notes, work, .. } = rounds;
    (has_paid.then(|| Kernel::of(model, edits, notes, stop)).flatten(), work)
}

impl Rounds<'_> {
    /// One for every so many of the vertices that are left, and at least one.
    fn sample(&mut self, spacing: usize, prefers: impl Fn(&Self, Vertex) -> bool + Sync) -> Vec<Vertex> {
        self.alive = self.alive.par_iter().copied().filter(|&vertex| self.model.is_alive(vertex)).collect();
        let count = self.alive.len().div_ceil(spacing);
        let preferred: Vec<_> =
            self.alive.par_iter().copied().filter(|&vertex| prefers(self, vertex)).collect();
        let among = if preferred.len() >= count { &preferred } else { &self.alive };
        self.draws += 1;
        draw::draw(&self.model, among, count, self.draws)
    }

    /// `None` if it is stopped, or if the first few windows gain little.
    fn run(&mut self) -> Option<()> {
        // Existing cable becomes one vertex, and each edit beside it would read all its clauses. A terminal has none.
        let is_crowded = |&vertex: &Vertex| self.model[vertex].clauses.len() > self.scale.window / 2;
        self.probe_far(self.model.vertices().filter(is_crowded).collect());
        self.tidy()?;
        for round in 0..PROBE_ROUNDS {
            self.spread_terminals();
            let (windows, reach) = (self.cut(), self.scale.reach);
            let few = (windows.count() / PROBE_SAMPLE_SPACING).max(PROBE_LEAST_SAMPLE);
            let few = if round == 0 { few.min(windows.count()) } else { 0 };
            let [before, after] = self.reduce(&windows, 0..few, reach)?;
            (after as f64 <= self.scale.most_left * before as f64).then_some(())?;
            self.reduce(&windows, few..windows.count(), reach)?;
            tracing::trace!(
                size = self.model.size(),
                terminals = self.model.terminal_count,
                self.work,
                "probing"
            );
        }
        Some(())
    }

    /// Removes dead ends and paths. Finding such an edit in a window would take no longer than replaying it here.
    fn tidy(&mut self) -> Option<()> {
        for start in self.model.vertices().rev() {
            (!self.stop.load(Relaxed)).then(|| self.model.touched.push(start))?;
            while let Some(vertex) = self.model.touched.pop() {
                if self.model.can_remove(vertex) {
                    self.model.edit(&Edit::Remove { vertex }, &mut self.notes);
                    self.edits.push(Edit::Remove { vertex });
                    self.work += WORK_PER_EDIT;
                }
            }
        }
        Some(())
    }

    /// The last round's rims are due, so they come to lie in the middle.
    fn cut(&mut self) -> Windows {
        let seeds = self.sample(self.scale.window, |rounds, vertex| rounds.is_due[vertex as usize]);
        Windows::around(&self.model, seeds, self.scale.window)
    }

    /// Returns the size of these windows, before and after.
    fn reduce(&mut self, windows: &Windows, homes: Range<usize>, reach: usize) -> Option<[usize; 2]> {
        let found =
            windows.reduce(homes.clone(), &self.model, &self.is_due, reach, self.settings, self.stop)?;
        windows.vertices(homes).for_each(|vertex| self.is_due[vertex as usize] = false);
        let sizes = [0, 1].map(|when| found.iter().map(|found| found.sizes[when]).sum());
        for found in found {
            found.edits.iter().for_each(|edit| self.model.edit(edit, &mut self.notes));
            found.due.iter().for_each(|&vertex| self.is_due[vertex as usize] = true);
            self.model.touched.clear();
            self.edits.extend(found.edits);
            self.work += found.work;
        }
        Some(sizes)
    }

    /// No window can tell that its district is served at all, so a few probes go over the whole map.
    fn spread_terminals(&mut self) {
        let sample = self.sample(self.scale.far_spacing, |rounds, vertex| rounds.model[vertex].prize > 0);
        self.probe_far(sample);
    }

    fn probe_far(&mut self, sample: Vec<Vertex>) {
        let mut reducer = Reducer::new(std::mem::take(&mut self.model), self.scale.reach);
        reducer.spread_terminals(sample.into_iter().take_while(|_| !self.stop.load(Relaxed)));
        let touched = std::mem::take(&mut reducer.model.touched);
        reducer.around(touched).into_iter().for_each(|vertex| self.is_due[vertex as usize] = true);
        self.work += reducer.work();
        self.edits.append(&mut reducer.edits);
        self.model = reducer.model;
    }
}
