//! Divides a map's root by place, in rounds of tiles that any thread of any peer can run.
//!
//! The map is cut into *homes*. A first round gives advice on each: prices for virtual edges, where its listing would not
//! end without them, and how far its subtrees reach. A second lists each home's components within a *window* that is
//! wide enough for those. Windows that prove too narrow are listed again, and so are those whose prices are raised because
//! an optimum of what they leave uses a virtual edge. Meanwhile other tiles have the checker pass each window.
//! One worker alone does not come here, since windows overlap.

mod atlas;
mod cells;
mod runner;
mod sheets;
mod task;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use atlas::{Shelf, after_first_pass};
pub(crate) use runner::run;
pub(crate) use task::{KIND, Round};

use crate::components;
use crate::effort::Effort;
use crate::graph::{Edge, EdgeId, Graph};
use crate::heuristic::Tree;
use crate::tuning::{SLICE_WORK, TILE_SPARE_RINGS, TILE_TRIAL_WORK_PER_TERMINAL, TILE_UNLISTED_SPARE_RINGS};
use crate::virtual_edges::{Margins, Trials, Verdict};
use crate::{Assurance, share, tasks};
use atlas::{Atlas, Original};
use cells::Cell;
use proof::format::{Argument, Listing};
use search::flaws::{Flaw, is_planted};
use search::tasks::{Batch, Output};
use search::{Context, Cost, Failure};
use sheets::widen;
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use task::{Kind, Passed, Sheet};
use window::Home;

/// The side of whoever presolves.
pub(crate) struct Tiling {
    shelf: Arc<Shelf>,
    /// The latest round, or the next.
    round: Round,
    stage: Stage,
    /// By window. Each is about the present windows and prices.
    sheets: Vec<Option<Sheet>>,
    /// By window, the work of its last listing. The dearest are handed out first.
    weights: Vec<u64>,
    /// Those of the sheets, by their numbers. Nothing waits for them but the last turn.
    checks: Option<(Vec<u8>, Batch)>,
    trials: Option<Trials>,
    /// The cost of the trials' last tree that it has offered.
    offered: Cost,
}

enum Stage {
    ToMark,
    ToHandOut,
    HandedOut(Batch),
    Answered,
    Trying,
    /// With the last turn, whose windows lack their receipts.
    Checking(Box<Turn>),
}

pub(crate) enum Turn {
    /// A successor can begin with the round that is next.
    Bookmark(Vec<u8>),
    Paused,
    /// This is no map whose components can be listed.
    GaveUp,
    /// Some optimum of the atlas has only these edges.
    Kept(Listing, Vec<EdgeId>),
    /// The argument shows that the listing leaves no tree cheaper than this.
    Proved(Listing, Argument, Tree),
}

impl Tiling {
    pub fn new(shelf: Arc<Shelf>, homes: u8) -> Self {
        Self { stage: Stage::ToMark, ..Self::resume(shelf, Round { homes, kind: Kind::Advise }) }
    }

    /// It hands out that round first.
    pub fn resume(shelf: Arc<Shelf>, round: Round) -> Self {
        let (sheets, weights) = (0..round.homes).map(|_| (None, 0)).unzip();
        Self {
            shelf,
            round,
            stage: Stage::ToHandOut,
            sheets,
            weights,
            checks: None,
            trials: None,
            offered: Cost::MAX,
        }
    }

    /// Whether what it has found is about this graph.
    pub fn is_about(&self, graph: &Graph) -> bool {
        self.shelf.atlas().is_some_and(|atlas| atlas.name == atlas::name_of(graph))
    }

    pub fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Turn, Failure> {
        let shelf = self.shelf.clone();
        let Some(original) = shelf.original().filter(|original| self.round.fits(&original.atlas)) else {
            return Ok(Turn::GaveUp);
        };
        let atlas = &*original.atlas;
        match &mut self.stage {
            Stage::ToMark => {
                self.stage = Stage::ToHandOut;
                return Ok(Turn::Bookmark(self.round.bookmark()));
            }
            Stage::ToHandOut => {
                self.post_checks(context);
                self.stage = Stage::HandedOut(context.board().post(self.round.tasks(&original.block)));
                // That also passes the tasks on, so they need not wait for the tree.
                _ = context.interrupted();
                if context.best().is_none() {
                    let first = original.solution(&atlas.part.first_tree().vertices(atlas.graph()));
                    first.into_iter().for_each(|first| context.offer(first));
                }
                return Ok(Turn::Paused);
            }
            Stage::HandedOut(batch) => {
                if let Some(outputs) = batch.advance(run, &|| context.interrupted())? {
                    for (number, output) in self.round.numbers().into_iter().zip(outputs) {
                        let sheet = Sheet::decode(&output, atlas)?;
                        self.weights[usize::from(number)] = sheet.as_ref().map_or(0, |sheet| sheet.work);
                        self.sheets[usize::from(number)] = sheet;
                    }
                    self.stage = Stage::Answered;
                }
                return Ok(Turn::Paused);
            }
            Stage::Answered => return Ok(self.conclude_round(original, context)),
            Stage::Checking(last) => {
                let Some((numbers, batch)) = &mut self.checks else {
                    return Ok(std::mem::replace(last, Turn::Paused));
                };
                let Some(outputs) = batch.advance(run, &|| context.interrupted())? else {
                    return Ok(Turn::Paused);
                };
                let (last, outputs) = (
                    std::mem::replace(&mut **last, Turn::Paused),
                    numbers.iter().copied().zip(outputs).collect(),
                );
                return self.add_receipts(last, outputs);
            }
            Stage::Trying => {}
        }
        let Some(trials) = &mut self.trials else { return Ok(Turn::GaveUp) };
        let mut verdict = None;
        let advance = |stop: &AtomicBool| {
            verdict = trials.advance(&mut Effort::new(SLICE_WORK, &|| stop.load(Relaxed)), stop);
        };
        share::aside(threads, advance, &|| context.interrupted()).map_err(Failure::of_thread)?;
        if verdict.is_some() && std::mem::replace(&mut self.offered, trials.cutoff) > trials.cutoff {
            original.solution(&trials.best).into_iter().for_each(|found| context.offer(found));
        }
        Ok(match verdict {
            None => {
                let most_work = TILE_TRIAL_WORK_PER_TERMINAL * atlas.cells.count() as u64;
                if let Some(listing) = trials.abandon_unpriced(most_work) {
                    self.stage = Stage::Checking(Turn::Kept(listing, sheets::edges(&self.sheets)).into());
                }
                Turn::Paused
            }
            Some(Verdict::Proved(listing, rest)) => {
                let Some(tree) = Tree::spanning(atlas.graph(), &trials.best) else { return Ok(Turn::GaveUp) };
                self.stage = Stage::Checking(Turn::Proved(listing, rest, tree).into());
                Turn::Paused
            }
            // To list the few windows of one more raise takes less than to try the prices everywhere first.
            Some(Verdict::TryAgain | Verdict::ListAgain) => {
                if let Kind::List { added, windows, .. } = &mut self.round.kind {
                    let before = std::mem::replace(added, trials.added());
                    for number in sheets::outdated(atlas, windows, [&before, added]) {
                        self.sheets[number] = None;
                    }
                }
                self.list_the_rest()
            }
        })
    }

    /// A check that was posted before goes on, or keeps its output. One whose sheet is gone is withdrawn.
    fn post_checks(&mut self, context: &dyn Context) {
        let check = |number| Some((number, self.sheets[usize::from(number)].as_ref()?.check.clone()?));
        let (numbers, checks): (_, Vec<_>) = self.dearest_first().filter_map(check).unzip();
        self.checks = (!checks.is_empty()).then(|| (numbers, context.board().post(checks)));
    }

    fn add_receipts(&mut self, mut last: Turn, outputs: Vec<(u8, Output)>) -> Result<Turn, Failure> {
        let (Turn::Kept(listing, _) | Turn::Proved(listing, ..)) = &mut last else { return Ok(last) };
        for (number, output) in outputs {
            let window = &mut listing.windows[usize::from(number)];
            if let Some((receipt, work)) = tasks::decode::<Passed>(&output)? {
                (window.receipt, window.work) = (Some(receipt), work);
            } else if self.sheets[usize::from(number)].take_if(|sheet| sheet.is_guess).is_none() {
                return Ok(Turn::GaveUp);
            }
        }
        Ok(if self.sheets.iter().any(Option::is_none) { self.list_the_rest() } else { last })
    }

    fn conclude_round(&mut self, original: &Original, context: &dyn Context) -> Turn {
        let atlas = &*original.atlas;
        if self.round.numbers().iter().any(|&number| self.sheets[usize::from(number)].is_none()) {
            return Turn::GaveUp;
        }
        let (graph, homes) = (atlas.graph(), &atlas.cells.homes(self.round.homes));
        let edges = sheets::edges(&self.sheets);
        let Kind::List { added, windows, .. } = &mut self.round.kind else {
            let home = |number| atlas.cells.widened(Home { atlas, homes, number }.cells(), 1);
            let mut windows: Vec<_> = (0..self.round.homes).map(home).collect();
            let advised =
                Vec::from_iter(self.sheets.iter().flatten().flat_map(|sheet| &sheet.added).copied());
            let spare = if advised.is_empty() { TILE_UNLISTED_SPARE_RINGS } else { TILE_SPARE_RINGS };
            widen(atlas, &mut windows, &self.sheets, spare);
            return self.take_advice(atlas, windows, advised, &edges);
        };
        for number in widen(atlas, windows, &self.sheets, TILE_SPARE_RINGS) {
            match &mut self.sheets[number] {
                Some(sheet) if is_checked(atlas) => sheets::stretch(atlas, windows, number, sheet),
                sheet => *sheet = None,
            }
        }
        if !sheets::join_all(atlas, &edges, added) {
            self.sheets.iter_mut().for_each(|sheet| _ = sheet.take_if(|sheet| sheet.is_guess));
        }
        if self.sheets.iter().any(Option::is_none) {
            return self.list_the_rest();
        }
        let sheets = (0..).zip(&*windows).zip(self.sheets.iter().flatten());
        let windows =
            sheets.map(|((number, cells), sheet)| Home { atlas, homes, number }.witness(cells, sheet));
        let listing = components::witness(graph, added, windows.collect());
        let listing = Listing { homes: Home { atlas, homes, number: 0 }.all_homes(), ..listing };
        // A trial knows nothing of roles.
        let has_roles = graph.roles().next().is_some();
        self.stage = if added.is_empty() && has_roles || is_planted(Flaw::PricedListingReduces) {
            Stage::Checking(Turn::Kept(listing, edges).into())
        } else {
            self.trials.get_or_insert_with(|| trials_of(atlas, added, &[])).try_listing(listing, &edges);
            Stage::Trying
        };
        if is_checked(atlas) {
            self.round.add_checks(&original.block, &mut self.sheets);
        }
        self.post_checks(context);
        Turn::Paused
    }

    /// No home has seen the others' prices, so they are tried together before anything is listed with them.
    fn take_advice(
        &mut self,
        atlas: &Atlas,
        windows: Vec<Vec<Cell>>,
        added: Vec<Edge>,
        edges: &[EdgeId],
    ) -> Turn {
        self.trials = (!added.is_empty()).then(|| trials_of(atlas, &added, edges));
        let is_guessed = added.is_empty() && is_checked(atlas);
        if is_guessed {
            sheets::deal_out(atlas, &windows, edges, &mut self.sheets);
        } else {
            self.sheets.fill_with(|| None);
        }
        self.round.kind = Kind::List { atlas: atlas.name, added, windows, numbers: Vec::new() };
        let Some(trials) = &mut self.trials else {
            // Guesses are the answers to a round of no tiles.
            return if is_guessed { Turn::Paused } else { self.list_the_rest() };
        };
        trials.try_prices();
        self.stage = Stage::Trying;
        Turn::Paused
    }

    fn dearest_first(&self) -> impl Iterator<Item = u8> + use<> {
        let mut numbers = Vec::from_iter(0..self.round.homes);
        numbers.sort_by_key(|&number| Reverse(self.weights[usize::from(number)]));
        numbers.into_iter()
    }

    fn list_the_rest(&mut self) -> Turn {
        let rest =
            self.dearest_first().filter(|&number| self.sheets[usize::from(number)].is_none()).collect();
        if let Kind::List { numbers, .. } = &mut self.round.kind {
            *numbers = rest;
            tracing::trace!(?numbers, "handing out");
        }
        self.stage = Stage::ToMark;
        Turn::Paused
    }
}

fn is_checked(atlas: &Atlas) -> bool {
    atlas.part.settings().assurance != Assurance::Plain
}

fn trials_of(atlas: &Atlas, added: &[Edge], known: &[EdgeId]) -> Trials {
    let mut trials = Trials::new(atlas.part.clone());
    (trials.margins, trials.was_complete) = (Margins::of_edges(added, atlas.graph().terminals()), true);
    trials.learn(&[known, &atlas.part.first_tree().edges].concat());
    trials
}
