//! Presolve in slices: when to make a draft, and what to take from another's.
//!
//! [`Workers`] advance all its pieces side by side.

mod first_tree;
mod progress;
mod source;
mod subproblem;
#[cfg(test)]
mod tests;
mod tiled;
mod turns;
mod workers;

pub(crate) use source::Source;

use crate::blueprint::{Blueprint, PartBlueprint};
use crate::evidence::{Evidence, blame, checked_bound};
use crate::graph::Graph;
use crate::lift::Settled;
use crate::reduce::History;
use crate::schedule::{Scheduled, saved_root};
use crate::tiles::{Round, Tiling};
use crate::tuning::{
    DRAFT_BYTES_PER_EDGE, DRAFT_SHRINKING, DRAFT_WORK_PER_BYTE, FLEET_SAVING_HASTE, NETWORK_BYTES_PER_ITEM,
    SAVING_BESIDE_THREADS, SLICE_WORK, WORK_BETWEEN_SAVES,
};
use crate::{Settings, Technique};
pub(crate) use first_tree::first_solution;
use progress::Progress;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Failure, Presolved, Slice, Solution};
use std::ops::ControlFlow;
use std::sync::Arc;
use subproblem::Subproblem;
use tiled::Tiled;
use workers::{Trees, Workers};

pub(crate) struct Presolver {
    source: Source,
    seed: u64,
    history: Arc<History>,
    trees: Trees,
    /// What the draft that the subproblems come from had settled.
    fixed: Settled,
    evidence: Option<Evidence>,
    /// While a map is divided by place, which comes before all else.
    tiled: Option<Tiled>,
    /// `None` before it has begun, and while it is tiled.
    subproblems: Option<Vec<Subproblem>>,
    /// Finished subproblems of earlier drafts. A rival draft may have their parts again.
    finished: Vec<Subproblem>,
    /// The open edges and the bytes of the last draft that it made or heard of.
    last_draft: (usize, u64),
    /// Those of these bytes that saved a root.
    root_bytes: u64,
    /// The work that no draft holds.
    undrafted: u64,
    /// The work since it last looked for a root to save.
    unsaved: u64,
    /// All that it has done itself.
    work: u64,
    /// It began from another's saved root, and has yet to make a draft.
    has_just_taken_over: bool,
    /// Of its latest slice.
    threads: usize,
    has_helpers: bool,
}

impl Presolver {
    pub fn new(source: Source, seed: u64) -> Self {
        let edges = source.graph.edges().len();
        Self {
            source,
            seed,
            history: Arc::new(History::new(edges)),
            trees: Trees::new(),
            fixed: Settled::default(),
            evidence: None,
            tiled: None,
            subproblems: None,
            finished: Vec::new(),
            last_draft: (usize::MAX, DRAFT_BYTES_PER_EDGE * edges as u64),
            root_bytes: 0,
            undrafted: 0,
            unsaved: 0,
            work: 0,
            has_just_taken_over: false,
            threads: 1,
            has_helpers: false,
        }
    }

    fn graph(&self) -> &Graph {
        &self.source.graph
    }

    fn tile(&self, tiling: Tiling) -> Option<Tiled> {
        Tiled::start(tiling, self.source.clone(), self.history.clone(), self.seed)
    }

    fn begin(&self, held: Option<Arc<Solution>>) -> Result<Option<Subproblem>, Failure> {
        self.source.begin(self.history.clone(), held, self.seed, self.threads)
    }

    /// Returns whether it was interrupted.
    fn work(
        &mut self,
        subproblems: &mut [Subproblem],
        threads: usize,
        context: &mut dyn Context,
    ) -> Result<bool, Failure> {
        let derivations: Vec<_> =
            subproblems.iter().filter_map(|subproblem| subproblem.derivation.clone()).collect();
        let (draft, sequels) = (self.evidence.as_ref(), &derivations);
        let checked = self.source.file.as_ref().map(|file| move || checked_bound(file, draft, sequels));
        let checked = checked.as_ref().map(|checked| checked as _);
        let (progress, news) = Progress::new(self.graph(), self.history.clone(), &self.fixed, checked);
        let mut active = Vec::new();
        let is_pausing =
            subproblems.iter().flat_map(|subproblem| &subproblem.pieces).any(Scheduled::is_pausing);
        for (index, subproblem) in subproblems.iter_mut().enumerate() {
            for mut scheduled in subproblem.pieces.drain(..) {
                scheduled.subproblem = index;
                active.extend(progress.enter(scheduled));
            }
        }
        let (due, before) = (self.draft_due(), self.undrafted);
        let until_saving = self.saving_work(threads).saturating_sub(self.unsaved);
        let workers = Workers {
            graph: self.graph(),
            model: &self.source.model,
            settings: self.settings(),
            grow: &|| first_tree::grow(&self.source),
            trees: &self.trees,
            // A draft would wait for the checker.
            is_enough: &|work, edges| {
                (due(before + work, edges) || work >= until_saving || is_pausing)
                    && !derivations.iter().any(|derivation| derivation.is_checking())
            },
            has_failed: &|| derivations.iter().any(|derivation| derivation.rejection().is_some()),
        };
        let (pieces, is_interrupted) = workers.run(active, (progress, news), threads, context)?;
        for mut scheduled in pieces {
            self.undrafted += scheduled.work;
            self.unsaved += scheduled.work;
            self.work += scheduled.work;
            subproblems[scheduled.subproblem].work += std::mem::take(&mut scheduled.work);
            subproblems[scheduled.subproblem].pieces.push(scheduled);
        }
        subproblems.iter_mut().try_for_each(|subproblem| self.redo_if_rejected(subproblem, context))?;
        Ok(is_interrupted)
    }

    /// A step that keeps the checker's books cannot be left out, so a subproblem that has taken a false one starts again.
    fn redo_if_rejected(&self, subproblem: &mut Subproblem, context: &dyn Context) -> Result<(), Failure> {
        let Some((failure, technique)) = subproblem.derivation.as_ref().and_then(|own| own.rejection())
        else {
            return Ok(());
        };
        let (failure, mut barred) =
            (Failure(format!("{failure} (seed {})", self.seed)), subproblem.barred.clone());
        let graph = subproblem.part.as_ref().map_or_else(|| self.graph().clone(), PartBlueprint::graph);
        let settings = self.settings().without(barred.iter().copied());
        barred.push(blame(failure.clone(), [*technique, Technique::Presolve], &graph, settings)?);
        *subproblem = match subproblem.part.take() {
            Some(part) => Subproblem::cold(part, &self.history, settings.assurance, self.seed),
            None => self.begin(context.best())?.ok_or(failure)?,
        };
        subproblem.pieces.iter_mut().for_each(|scheduled| scheduled.piece.barred.clone_from(&barred));
        subproblem.barred = barred;
        Ok(())
    }

    fn settings(&self) -> Settings {
        self.source.settings
    }

    /// For a draft of a graph that has shrunk, whose saved root is gone.
    fn least_work(&self) -> u64 {
        self.work_for(self.last_draft.1.saturating_sub(self.root_bytes))
    }

    /// One thread makes a draft, and the others wait.
    fn work_for(&self, bytes: u64) -> u64 {
        let for_bytes = DRAFT_WORK_PER_BYTE * bytes * self.threads.isqrt() as u64;
        self.source.slice.unwrap_or(SLICE_WORK.max(for_bytes))
    }

    /// A large draft waits longer, but never for longer than this presolve had lasted by its last. So each of
    /// many short lives leaves something, and a long one spends little on saving.
    fn saving_work(&self, threads: usize) -> u64 {
        let haste = if self.has_helpers { FLEET_SAVING_HASTE } else { 1 };
        let [first, usual, most] = WORK_BETWEEN_SAVES.map(|work| (work * (threads as f64).sqrt()) as u64);
        // Or a short step would be lost again and again with a long one that follows it.
        if self.has_just_taken_over && self.work < first {
            return 1;
        }
        let for_bytes = self.work_for(self.last_draft.1) / haste;
        self.source.slice.unwrap_or(for_bytes.clamp(usual, most).min(first.max(self.work - self.unsaved)))
    }

    fn has_unsaved_root(&self, scheduled: &Scheduled) -> bool {
        scheduled.has_unsaved_root(self.source.slice.unwrap_or(SLICE_WORK))
    }

    /// Whether it is time for a draft that is hardly smaller, or only saves a root.
    fn saves(&mut self, subproblems: &[Subproblem], threads: usize) -> bool {
        let is_due = self.unsaved >= self.saving_work(threads);
        self.unsaved *= u64::from(!is_due);
        let pieces = || subproblems.iter().flat_map(|subproblem| &subproblem.pieces);
        let has_shrunk = || pieces().map(Scheduled::open_edges).sum::<usize>() < self.last_draft.0;
        is_due && (has_shrunk() || pieces().any(|scheduled| self.has_unsaved_root(scheduled)))
    }

    /// Returns whether to make one now. With threads to spare, one with a large root waits until another thread
    /// has encoded that. It is then a turn or two old, but the others have not stood still.
    fn prepares_draft(
        &mut self,
        subproblems: &mut [Subproblem],
        threads: usize,
        context: &dyn Context,
    ) -> bool {
        let is_due = self.has_news(subproblems) || self.saves(subproblems, threads);
        let may_wait = !self.has_just_taken_over && threads >= SAVING_BESIDE_THREADS;
        let (mut has_paused, mut waits) = (false, false);
        for scheduled in subproblems.iter_mut().flat_map(|subproblem| &mut subproblem.pieces) {
            if scheduled.take_paused_root() {
                has_paused = true;
            } else if is_due && self.has_unsaved_root(scheduled) {
                match may_wait && scheduled.pause_root_beside() {
                    true => waits = true,
                    false => scheduled.pause_root(&|| context.interrupted()),
                }
            }
        }
        has_paused || is_due && !waits
    }

    /// By the work that no draft holds, and the open edges.
    fn draft_due(&self) -> impl Fn(u64, usize) -> bool + use<> {
        let (least_work, last) = (self.least_work(), self.last_draft.0);
        move |work, edges| work >= least_work && edges < last - last / DRAFT_SHRINKING
    }

    fn has_news(&self, subproblems: &[Subproblem]) -> bool {
        let edges = subproblems.iter().map(Subproblem::open_edges).sum();
        if self.draft_due()(self.undrafted, edges) {
            return true;
        }
        finished_work(subproblems).min(self.undrafted) >= self.work_for(self.last_draft.1)
            && edges < self.last_draft.0
    }

    fn blueprint(&self, subproblems: &mut [Subproblem]) -> Result<Blueprint, Failure> {
        let (mut fixed, mut parts, mut evidence) = (self.fixed.clone(), Vec::new(), self.evidence.clone());
        subproblems
            .iter_mut()
            .try_for_each(|subproblem| subproblem.write(&mut fixed, &mut parts, &mut evidence))?;
        Ok(Blueprint::new(fixed, parts, evidence))
    }

    fn slice(
        &mut self,
        subproblems: &mut [Subproblem],
        threads: usize,
        context: &mut dyn Context,
    ) -> Result<Slice, Failure> {
        let (mut has_worked, mut is_interrupted) = (false, false);
        loop {
            let is_finished =
                subproblems.iter().flat_map(|subproblem| &subproblem.pieces).all(Scheduled::is_finished);
            if is_interrupted && !is_finished && context.wants_pause() {
                return Ok(Slice::Paused);
            } else if has_worked && (is_interrupted || is_finished) {
                return Ok(Slice::Done(Presolved::Plan(
                    self.blueprint(subproblems)?.with_few_parts().encode()?,
                )));
            } else if !is_finished && self.prepares_draft(subproblems, threads, context) {
                let draft = self.blueprint(subproblems)?.encode()?;
                self.last_draft = (subproblems.iter().map(Subproblem::open_edges).sum(), draft.len() as u64);
                (self.undrafted, self.unsaved, self.has_just_taken_over) = (0, 0, false);
                tracing::trace!(edges = self.last_draft.0, bytes = draft.len(), "draft");
                return Ok(Slice::Draft(draft));
            } else if has_worked && context.wants_pause() {
                return Ok(Slice::Paused);
            }
            (has_worked, is_interrupted) = (true, self.work(subproblems, threads, context)?);
        }
    }
}

fn finished_work(subproblems: &[Subproblem]) -> u64 {
    subproblems
        .iter()
        .filter(|subproblem| subproblem.open_edges() == 0)
        .map(|subproblem| subproblem.work)
        .sum()
}

/// Where the subproblem for a part of a new draft comes from.
enum Reuse {
    Subproblem(usize),
    /// A subproblem's piece that has come to be that part.
    Piece(usize, usize),
    Nothing,
}

fn reuses(parts: &[PartBlueprint], subproblems: &mut [Subproblem]) -> Vec<Reuse> {
    let now: Vec<Vec<_>> = subproblems
        .iter_mut()
        .map(|subproblem| subproblem.pieces.iter_mut().map(Scheduled::outline).collect())
        .collect();
    let mut known = rustc_hash::FxHashMap::default();
    for (index, (subproblem, pieces)) in subproblems.iter().zip(&now).enumerate() {
        for (place, scheduled) in pieces.iter().enumerate() {
            known.extend(
                scheduled.as_ref().map(|scheduled| (scheduled.identity(), Reuse::Piece(index, place))),
            );
        }
        known.extend(subproblem.part.as_ref().map(|part| (part.identity(), Reuse::Subproblem(index))));
    }
    parts.iter().map(|part| known.remove(&part.identity()).unwrap_or(Reuse::Nothing)).collect()
}

impl search::Presolver for Presolver {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        (self.threads, self.has_helpers) = (threads.max(1), context.helpers() > 0);
        self.source.start.take().into_iter().for_each(|start| context.offer(start));
        if self.subproblems.is_none() && self.tiled.is_none() {
            let homes = tiled::homes(&self.source, threads + context.helpers());
            self.tiled = homes.and_then(|homes| self.tile(Tiling::new(self.source.shelf.clone(), homes)));
        }
        if let Some(mut tiled) = self.tiled.take() {
            match tiled.run(threads, context)? {
                ControlFlow::Continue(slice) => {
                    self.tiled = Some(tiled);
                    return Ok(slice);
                }
                ControlFlow::Break(turn) => {
                    self.subproblems =
                        tiled.end(turn, &mut self.trees, threads, context)?.map(|whole| vec![whole])
                }
            }
        }
        let held = context.best();
        let mut subproblems = match self.subproblems.take() {
            Some(subproblems) => {
                self.trees.grow_first(&self.source, context);
                subproblems
            }
            None => {
                // The peer has seen that the job fits, but not what other jobs' searches have grown to.
                let size = self.graph().vertex_count() + self.graph().edges().len();
                let is_beside = self.source.begins_side_by_side(threads);
                let begun = search::with_room(NETWORK_BYTES_PER_ITEM * size, || {
                    if !is_beside {
                        self.trees.grow_first(&self.source, context);
                    }
                    self.begin(held)
                });
                if begun.is_none() {
                    self.trees.grow_first(&self.source, context);
                }
                match begun.transpose()? {
                    Some(Some(subproblem)) => vec![subproblem],
                    Some(None) => return Ok(Slice::Done(Presolved::Infeasible)),
                    None => return Ok(Slice::Paused),
                }
            }
        };
        let slice = self.slice(&mut subproblems, threads, context);
        self.subproblems = Some(subproblems);
        slice
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        self.tiled = None;
        if let Some(round) = Round::decode(draft).transpose()? {
            // Whoever has a draft's parts is past all rounds.
            if self.subproblems.iter().flatten().all(|subproblem| subproblem.part.is_none())
                && self.fixed.edges.is_empty()
            {
                (self.subproblems, self.tiled) =
                    (None, self.tile(Tiling::resume(self.source.shelf.clone(), round)));
            }
            return Ok(());
        }
        let Blueprint { fixed_cost, fixed, parts, evidence, folds } =
            Blueprint::decode(self.graph(), draft, self.settings())?;
        let open_edges = |part: &PartBlueprint| if part.is_handed_over { 0 } else { part.edges.len() };
        self.last_draft = (parts.iter().map(open_edges).sum(), draft.len() as u64);
        self.root_bytes = parts.iter().map(|part| saved_root(&part.forecasts).len() as u64).sum();
        self.has_just_taken_over |= self.work == 0 && self.root_bytes > 0;
        let current = self.subproblems.as_ref().map(Vec::len);
        let mut subproblems = self.subproblems.take().unwrap_or_default();
        subproblems.append(&mut self.finished);
        let reuses = reuses(&parts, &mut subproblems);
        let is_unknown = |(_, reuse): &(_, &Reuse)| matches!(reuse, Reuse::Nothing);
        let unknown: usize =
            parts.iter().zip(&reuses).filter(is_unknown).map(|(part, _)| open_edges(part)).sum();
        if let Some(current) = current.filter(|_| unknown > worth_of_the_rest(&subproblems, &reuses)) {
            self.finished = subproblems.split_off(current);
            self.subproblems = Some(subproblems);
            return Ok(());
        }
        if reuses.iter().any(|reuse| matches!(reuse, Reuse::Nothing)) {
            self.trees.forget();
        }
        let mut old: Vec<_> = subproblems.into_iter().map(Remains::of).collect();
        let (assurance, mut random) = (self.settings().assurance, Pcg64Mcg::seed_from_u64(self.seed));
        let inherit = |(part, reuse): (PartBlueprint, Reuse)| {
            let scheduled = match reuse {
                Reuse::Subproblem(index) => match old[index].take_subproblem() {
                    Some(subproblem) => return Subproblem { part: Some(part), ..subproblem },
                    None => None,
                },
                Reuse::Piece(index, place) => old[index].pieces.get_mut(place).and_then(Option::take),
                Reuse::Nothing => None,
            };
            match scheduled {
                Some(scheduled) => Subproblem::warm(part, scheduled, assurance),
                None => Subproblem::cold(part, &self.history, assurance, random.random()),
            }
        };
        let subproblems: Vec<Subproblem> = parts.into_iter().zip(reuses).map(inherit).collect();
        self.undrafted = self.undrafted.max(finished_work(&subproblems));
        self.subproblems = Some(subproblems);
        let is_worth_keeping = |subproblem: &Subproblem| {
            subproblem.part.is_some() && subproblem.open_edges() == 0 && subproblem.work > 0
        };
        self.finished =
            old.iter_mut().filter_map(Remains::take_subproblem).filter(is_worth_keeping).collect();
        (self.fixed, self.evidence) = (Settled { cost: fixed_cost, edges: fixed, folds }, evidence);
        Ok(())
    }
}

/// How many edges of a cold start are no worse than the open pieces that are not reused. A long race counts for much.
fn worth_of_the_rest(subproblems: &[Subproblem], reuses: &[Reuse]) -> usize {
    let worth = |scheduled: &Scheduled| {
        let is_warm = scheduled.race_work() > Some(SLICE_WORK);
        scheduled.open_edges() / if is_warm { 2 } else { 1 }
    };
    let of_subproblem = |subproblem: &Subproblem| subproblem.pieces.iter().map(worth).sum::<usize>();
    let inherited = reuses.iter().map(|reuse| match *reuse {
        Reuse::Subproblem(index) => of_subproblem(&subproblems[index]),
        Reuse::Piece(index, place) => worth(&subproblems[index].pieces[place]),
        Reuse::Nothing => 0,
    });
    subproblems.iter().map(of_subproblem).sum::<usize>().saturating_sub(inherited.sum())
}

/// A subproblem that is being handed down, whole or piece by piece.
struct Remains {
    subproblem: Option<Subproblem>,
    pieces: Vec<Option<Scheduled>>,
}

impl Remains {
    fn of(mut subproblem: Subproblem) -> Self {
        Self { pieces: subproblem.pieces.drain(..).map(Some).collect(), subproblem: Some(subproblem) }
    }

    /// `None` if any of it is gone.
    fn take_subproblem(&mut self) -> Option<Subproblem> {
        let subproblem = self.subproblem.take_if(|_| self.pieces.iter().all(Option::is_some))?;
        Some(Subproblem { pieces: self.pieces.drain(..).flatten().collect(), ..subproblem })
    }
}
