//! Thin wrappers around the real solver that count its nodes and know each part's true optimum.

use super::census::Census;
use super::reference;
use super::slices::{Pacing, Sliced};
use search::flaws::{Flaw, is_planted};
use search::synthetic::Synthetic;
use search::{
    Code, Context, Cost, Cursor, Decision, Expansion, Failure, Instance, Place, Plan, Presolver, Problem,
    Receipt, Solution, Trie,
};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// A run is one thread. The locks and atomics are here only because the solver's traits ask for `Sync`.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

/// Counts the nodes of all workers.
#[derive(Default)]
pub(crate) struct Meter {
    nodes: AtomicU64,
    repeated: AtomicU64,
    repeated_exactly: AtomicU64,
    /// A new cursor takes as long as this many nodes before its first.
    pub cold_start: AtomicU64,
    cursors: AtomicU64,
    verified: AtomicU64,
}

impl Meter {
    pub fn nodes(&self) -> u64 {
        self.nodes.load(Relaxed)
    }

    /// Whole solutions.
    pub fn verified(&self) -> u64 {
        self.verified.load(Relaxed)
    }

    /// The nodes, and the cold starts as so many more.
    pub fn work(&self) -> u64 {
        self.nodes() + self.cursors.load(Relaxed) * self.cold_start.load(Relaxed)
    }

    /// Nodes of synthetic trees below which some leaf had been visited already.
    pub fn repeated(&self) -> u64 {
        self.repeated.load(Relaxed)
    }

    /// The same, but for leaves that had been visited only within a gap, which proves too little for an optimum.
    pub fn repeated_exactly(&self) -> u64 {
        self.repeated_exactly.load(Relaxed)
    }
}

pub(super) struct WatchedInstance {
    inner: Arc<dyn Instance>,
    /// The tree, and the size of the subtrees to skip through.
    synthetic: Option<(Synthetic, u64)>,
    is_rounded: bool,
    pacing: Pacing,
    meter: Arc<Meter>,
    plans: Mutex<Vec<(Vec<u8>, Arc<WatchedPlan>)>>,
}

impl WatchedInstance {
    pub fn new(
        inner: Arc<dyn Instance>,
        synthetic: Option<(Synthetic, u64)>,
        is_rounded: bool,
        pacing: Pacing,
        meter: Arc<Meter>,
    ) -> Self {
        Self { inner, synthetic, is_rounded, pacing, meter, plans: Mutex::default() }
    }

    pub fn part(&self, problem: &Arc<dyn Problem>) -> Option<Arc<WatchedPart>> {
        let plans = lock(&self.plans);
        let mut parts = plans.iter().flat_map(|(_, plan)| &plan.watched);
        parts.find(|part| std::ptr::addr_eq(Arc::as_ptr(part), Arc::as_ptr(problem))).cloned()
    }

    /// False if a synthetic tree has a leaf that no worker visited.
    pub fn is_searched(&self) -> bool {
        self.synthetic.is_none()
            || lock(&self.plans).iter().any(|(_, plan)| plan.watched[0].was_searched(&[]))
    }

    pub fn excuse_repeats(&self) {
        for (_, plan) in lock(&self.plans).iter() {
            plan.watched.iter().for_each(|part| *lock(&part.remembered) = Visits::default());
        }
    }

    fn watch(&self, inner: &Arc<dyn Problem>) -> Arc<WatchedPart> {
        Arc::new(WatchedPart {
            inner: inner.clone(),
            optimum: if self.synthetic.is_some() { Synthetic::OPTIMUM } else { reference::optimum(inner) },
            synthetic: self.synthetic,
            meter: self.meter.clone(),
            census: Mutex::default(),
            remembered: Mutex::default(),
            yielding: Mutex::default(),
        })
    }
}

impl Instance for WatchedInstance {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.meter.verified.fetch_add(1, Relaxed);
        self.inner.cost_of(solution)
    }

    fn has_solution(&self) -> bool {
        self.inner.has_solution()
    }

    fn unrounded_cost_of(&self, solution: &[u8]) -> Option<search::Unrounded> {
        let cost = self.is_rounded.then(|| self.cost_of(solution))??;
        Some(search::Unrounded([0, 0, 0, super::unrounded(cost, solution)]))
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        Box::new(Sliced::new(self.inner.presolver(seed), self.pacing, seed))
    }

    fn open(&self, bytes: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        let mut plans = lock(&self.plans);
        if let Some((_, plan)) = plans.iter().find(|(known, _)| known == bytes) {
            return Ok(plan.clone());
        }
        let inner = self.inner.open(bytes)?;
        let watched: Vec<_> = inner.parts().iter().map(|part| self.watch(part)).collect();
        let parts = watched.iter().map(|part| part.clone() as Arc<dyn Problem>).collect();
        let plan = Arc::new(WatchedPlan { inner, watched, parts });
        plans.push((bytes.to_vec(), plan.clone()));
        Ok(plan)
    }
}

struct WatchedPlan {
    inner: Arc<dyn Plan>,
    watched: Vec<Arc<WatchedPart>>,
    parts: Vec<Arc<dyn Problem>>,
}

impl Plan for WatchedPlan {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.parts
    }

    fn fixed_cost(&self) -> Cost {
        self.inner.fixed_cost()
    }

    fn assemble(&self, parts: &[&[u8]]) -> Vec<u8> {
        self.inner.assemble(parts)
    }

    fn project(&self, whole: &[u8]) -> Vec<Option<Solution>> {
        self.inner.project(whole)
    }

    fn confirm(&self, roots: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        self.inner.confirm(roots, solution)
    }
}

pub(crate) struct WatchedPart {
    inner: Arc<dyn Problem>,
    pub optimum: Cost,
    synthetic: Option<(Synthetic, u64)>,
    meter: Arc<Meter>,
    census: Mutex<Census>,
    /// Like `census`, but it starts afresh when a fault may have destroyed the only record of some work.
    remembered: Mutex<Visits>,
    yielding: Mutex<HashMap<Code, bool>>,
}

#[derive(Default)]
struct Visits {
    all: Census,
    /// Those that pruned at no gap.
    exact: Census,
}

impl Visits {
    fn add(&mut self, subtree: &[Decision], cutoff: Cost) {
        self.all.visit(subtree);
        if cutoff >= Synthetic::OPTIMUM {
            self.exact.visit(subtree);
        }
    }
}

impl WatchedPart {
    pub fn is_synthetic(&self) -> bool {
        self.synthetic.is_some()
    }

    /// For a synthetic tree: whether workers have really visited every leaf of the subtree.
    pub fn was_searched(&self, code: &[Decision]) -> bool {
        lock(&self.census).covers(code)
    }

    /// For a synthetic tree: what this trie has finished counts as repeated if it is searched again.
    pub fn remember(&self, trie: &Trie, cutoff: Cost, code: &mut Code) {
        let Trie::Open { splits, .. } = trie else { return lock(&self.remembered).add(code, cutoff) };
        for (decision, child) in splits.iter().flat_map(|split| split.branches()) {
            code.push(decision);
            self.remember(child, cutoff, code);
            code.pop();
        }
    }

    /// Whether a search of the subtree would find an optimum.
    pub fn yields_optimum(&self, code: &[Decision]) -> bool {
        if let Some((tree, _)) = self.synthetic {
            return tree.improvements > 0
                || tree.subtree(code).and_then(|all| tree.find(all, Cost::MAX)).is_some();
        }
        let mut known = lock(&self.yielding);
        *known.entry(code.to_vec()).or_insert_with(|| reference::yields(&self.inner, code, self.optimum))
    }
}

impl Problem for WatchedPart {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.inner.cost_of(solution)
    }

    fn first_solution(&self) -> Solution {
        self.inner.first_solution()
    }

    fn root(&self) -> Option<Place> {
        self.inner.root()
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        self.meter.cursors.fetch_add(1, Relaxed);
        match self.synthetic {
            Some((tree, grain)) => Box::new(Skipping { part: self, tree, grain, code: Vec::new() }),
            None => Box::new(Counting { inner: self.inner.clone().cursor(), part: self, last: None }),
        }
    }

    fn side_cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        self.inner.clone().side_cursor()
    }

    fn improve(&self, seed: u64, context: &mut dyn Context) {
        self.inner.improve(seed, context);
    }
}

struct Counting {
    part: Arc<WatchedPart>,
    inner: Box<dyn Cursor>,
    last: Option<Decision>,
}

impl Cursor for Counting {
    fn jump(&mut self, code: &[Decision]) {
        let is_new = |last: &Decision| code.iter().all(|step| step.variable() != last.variable());
        let leaked = self.last.filter(|last| is_planted(Flaw::LeakyCursor) && is_new(last));
        self.inner.jump(&[code, leaked.as_slice()].concat());
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        self.part.meter.nodes.fetch_add(1, Relaxed);
        self.inner.expand(context)
    }

    fn descend(&mut self, decision: Decision) {
        self.last = Some(decision);
        self.inner.descend(decision);
    }

    fn ascend(&mut self) {
        self.inner.ascend();
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        self.inner.receipt()
    }
}

/// Walks a synthetic tree, and closes a subtree of up to `grain` nodes in one step.
struct Skipping {
    part: Arc<WatchedPart>,
    tree: Synthetic,
    grain: u64,
    code: Code,
}

impl Cursor for Skipping {
    fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let subtree = self.tree.subtree(&self.code).ok_or_else(|| Failure("no such node".into()))?;
        let (mut remembered, meter) = (lock(&self.part.remembered), &self.part.meter);
        let skips = subtree.nodes() <= self.grain;
        let nodes = if skips { subtree.nodes() } else { 1 };
        meter.nodes.fetch_add(nodes, Relaxed);
        if remembered.all.touches(&self.code) {
            meter.repeated.fetch_add(nodes, Relaxed);
        }
        if remembered.exact.touches(&self.code) {
            meter.repeated_exactly.fetch_add(nodes, Relaxed);
        }
        if !skips {
            return Ok(Expansion::Split(Decision::new(subtree.variable(), true)));
        }
        let mut census = lock(&self.part.census);
        census.visit(&self.code);
        // Improvements reach the optimum only by luck, so the very last leaf to be visited holds it as well.
        let whole = self.tree.subtree(&[]).filter(|_| self.tree.improvements > 0 && census.covers(&[]));
        let optimum =
            whole.and_then(|whole| Synthetic { improvements: 0, ..self.tree }.find(whole, Cost::MAX));
        let cutoff = if optimum.is_some() { Cost::MAX } else { context.cutoff() };
        remembered.add(&self.code, cutoff);
        if let Some(solution) = optimum.or_else(|| self.tree.find(subtree, cutoff)) {
            context.offer(solution);
        }
        Ok(Expansion::Closed)
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
    }

    fn ascend(&mut self) {
        self.code.pop();
    }
}

/// What a solution of a rounded subject costs in its user's numbers. They often disagree with the search's.
pub(crate) fn unrounded(cost: Cost, solution: &[u8]) -> u64 {
    cost.saturating_add(protocol::Digest::of(solution).0[0].into())
}
