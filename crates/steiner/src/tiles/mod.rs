//! Divides a map's root by place, in rounds of tiles that any thread of any peer can run.
//!
//! The map is cut into *homes*. A first round gives advice on each: prices for virtual edges, where its listing would not
//! end without them, and how far its subtrees reach. A second lists each home's components within a *window* that is
//! wide enough for those, and has the checker pass that. Windows that prove too narrow are listed again, and so are all
//! if an optimum of what they leave uses a virtual edge. One worker alone does not come here, since windows overlap.

mod atlas;
mod cells;
mod runner;
mod task;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use atlas::{Shelf, after_first_pass};
pub(crate) use runner::run;
pub(crate) use task::{KIND, Round};

use crate::effort::Effort;
use crate::graph::{Edge, EdgeId, Graph};
use crate::heuristic::Tree;
use crate::tuning::{SLICE_WORK, TILE_SPARE_RINGS};
use crate::virtual_edges::{Margins, Trials, Verdict};
use crate::{components, share};
use atlas::Atlas;
use cells::Cell;
use proof::format::{Argument, Listing};
use search::flaws::{Flaw, is_planted};
use search::tasks::Batch;
use search::{Context, Cost, Failure};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use task::{Kind, Sheet};
use window::Home;

/// The side of whoever presolves.
pub(crate) struct Tiling {
    shelf: Arc<Shelf>,
    /// The latest round, or the next.
    round: Round,
    stage: Stage,
    /// By window. Each is about the present windows and prices.
    sheets: Vec<Option<Sheet>>,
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
        let sheets = (0..round.homes).map(|_| None).collect();
        Self { shelf, round, stage: Stage::ToHandOut, sheets, trials: None, offered: Cost::MAX }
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
                self.stage = Stage::HandedOut(context.board().post(self.round.tasks(&original.block)));
                if context.best().is_none() {
                    let first = original.solution(&atlas.part.first_tree().vertices(atlas.graph()));
                    first.into_iter().for_each(|first| context.offer(first));
                }
                return Ok(Turn::Paused);
            }
            Stage::HandedOut(batch) => {
                if let Some(outputs) = batch.advance(run, &|| context.interrupted())? {
                    for (number, output) in self.round.numbers().into_iter().zip(outputs) {
                        self.sheets[usize::from(number)] = Sheet::decode(&output, atlas)?;
                    }
                    self.stage = Stage::Answered;
                }
                return Ok(Turn::Paused);
            }
            Stage::Answered => return Ok(self.conclude_round(atlas)),
            Stage::Trying => {}
        }
        let Some(trials) = &mut self.trials else { return Ok(Turn::GaveUp) };
        let mut verdict = None;
        let advance = |stop: &AtomicBool| {
            verdict = trials.advance(&mut Effort::new(SLICE_WORK, &|| stop.load(Relaxed)), stop);
        };
        share::aside(threads, advance, &|| context.interrupted())
            .map_err(|error| Failure(format!("cannot start presolve's threads: {error}")))?;
        if verdict.is_some() && std::mem::replace(&mut self.offered, trials.cutoff) > trials.cutoff {
            original.solution(&trials.best).into_iter().for_each(|found| context.offer(found));
        }
        Ok(match verdict {
            None => Turn::Paused,
            Some(Verdict::Proved(listing, rest)) => Tree::spanning(atlas.graph(), &trials.best)
                .map_or(Turn::GaveUp, |tree| Turn::Proved(listing, rest, tree)),
            Some(Verdict::TryAgain) => {
                trials.try_prices();
                Turn::Paused
            }
            Some(Verdict::ListAgain) => {
                if let Kind::List { added, .. } = &mut self.round.kind {
                    *added = trials.added();
                }
                self.list_afresh()
            }
        })
    }

    fn conclude_round(&mut self, atlas: &Atlas) -> Turn {
        if self.round.numbers().iter().any(|&number| self.sheets[usize::from(number)].is_none()) {
            return Turn::GaveUp;
        }
        let (graph, homes) = (atlas.graph(), &atlas.cells.homes(self.round.homes));
        let mut edges: Vec<_> =
            self.sheets.iter().flatten().flat_map(|sheet| &sheet.edges).copied().collect();
        edges.sort_unstable();
        edges.dedup();
        let Kind::List { added, windows, .. } = &mut self.round.kind else {
            let home = |number| atlas.cells.widened(Home { atlas, homes, number }.cells(), 1);
            let mut windows: Vec<_> = (0..self.round.homes).map(home).collect();
            widen(atlas, &mut windows, &self.sheets);
            let advised = self.sheets.iter().flatten().flat_map(|sheet| &sheet.added).copied().collect();
            return self.take_advice(atlas, windows, advised, &edges);
        };
        for number in widen(atlas, windows, &self.sheets) {
            self.sheets[number] = None;
        }
        if self.sheets.iter().any(Option::is_none) {
            return self.list_the_rest();
        }
        let sheets = (0..).zip(&*windows).zip(self.sheets.iter().flatten());
        let windows =
            sheets.map(|((number, cells), sheet)| Home { atlas, homes, number }.witness(cells, sheet));
        let listing = components::witness(graph, added, windows.collect());
        let listing = Listing { homes: Home { atlas, homes, number: 0 }.all_homes(), ..listing };
        if added.is_empty() || is_planted(Flaw::PricedListingReduces) {
            return Turn::Kept(listing, edges);
        }
        self.trials.get_or_insert_with(|| trials_of(atlas, added, &[])).try_listing(listing, &edges);
        self.stage = Stage::Trying;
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
        self.round.kind = Kind::List { atlas: atlas.name, added, windows, numbers: Vec::new() };
        let Some(trials) = &mut self.trials else { return self.list_afresh() };
        trials.try_prices();
        self.stage = Stage::Trying;
        Turn::Paused
    }

    fn list_afresh(&mut self) -> Turn {
        self.sheets.fill_with(|| None);
        self.list_the_rest()
    }

    fn list_the_rest(&mut self) -> Turn {
        if let Kind::List { numbers, .. } = &mut self.round.kind {
            *numbers = (0..)
                .zip(&self.sheets)
                .filter_map(|(number, sheet)| sheet.is_none().then_some(number))
                .collect();
            tracing::trace!(?numbers, "handing out");
        }
        self.stage = Stage::ToMark;
        Turn::Paused
    }
}

fn trials_of(atlas: &Atlas, added: &[Edge], known: &[EdgeId]) -> Trials {
    let mut trials = Trials::new(atlas.part.clone());
    (trials.margins, trials.was_complete) = (Margins::of_edges(added, atlas.graph().terminals()), true);
    trials.learn(&[known, &atlas.part.first_tree().edges].concat());
    trials
}

/// Gives each window that lacks a cell that others share with it all of those, and some to spare. Returns their numbers.
fn widen(atlas: &Atlas, windows: &mut [Vec<Cell>], sheets: &[Option<Sheet>]) -> Vec<usize> {
    let mut widened = Vec::new();
    for (number, window) in windows.iter_mut().enumerate() {
        let shared = sheets.iter().flatten().flat_map(|sheet| &sheet.shared);
        let needed =
            || shared.clone().filter(|(_, windows)| windows >> number & 1 == 1).map(|&(cell, _)| cell);
        let lacking = needed().filter(|cell| window.binary_search(cell).is_err()).count();
        if lacking > 0 && !is_planted(Flaw::WindowsStayNarrow) {
            tracing::trace!(number, lacking);
            window.extend(atlas.cells.widened(needed(), TILE_SPARE_RINGS));
            window.sort_unstable();
            window.dedup();
            widened.push(number);
        }
    }
    widened
}
