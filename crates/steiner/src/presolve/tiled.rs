//! A presolve that begins with rounds of tiles, and how it takes up what they have found.

use super::source::Source;
use super::subproblem::Subproblem;
use super::workers::Trees;
use crate::evidence::argument;
use crate::graph::Graph;
use crate::part::Size;
use crate::reduce::{History, Piece, Run};
use crate::tiles::{Tiling, Turn, after_first_pass};
use crate::tuning::TILE_LEAST_SIZE;
use crate::virtual_edges::VirtualEdges;
use crate::{Technique, share};
use proof::format::MOST_WINDOWS;
use search::{Context, Failure, Slice};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::thread::JoinHandle;

/// The whole instance after its first pass, with what is left of it. `None` if the terminals cannot be joined.
type Begun = Result<Option<(Subproblem, Option<Graph>)>, Failure>;

pub(super) struct Tiled {
    pub tiling: Tiling,
    source: Source,
    /// The checker must read the file and pass the first pass, and no tile waits for that.
    begun: JoinHandle<Begun>,
}

/// Into how many homes so many workers should cut the instance, if they should.
pub(super) fn homes(source: &Source, workers: usize) -> Option<u8> {
    let needed = [Technique::Presolve, Technique::Components, Technique::Tiles];
    (workers > 1 && needed.iter().all(|&technique| source.settings.uses(technique))).then_some(())?;
    // Tiles offer whatever tree they find.
    (!source.model.has_lean_tolls).then_some(())?;
    let (size, (terminals, edges)) =
        (Size::of(&source.graph), source.slice.map_or(TILE_LEAST_SIZE, |_| (8, 0)));
    let homes = workers.min(MOST_WINDOWS).min(size.terminals / terminals).min(size.edges / edges.max(1));
    // A site is a leaf, so a map of those is one full component.
    (homes > 1 && VirtualEdges::fits(size) && 2 * source.graph.roles().count() < size.terminals)
        .then_some(homes as u8)
}

impl Tiled {
    /// `None` if no thread is to be had.
    pub fn start(tiling: Tiling, source: Source, history: Arc<History>, seed: u64) -> Option<Self> {
        let own = source.clone();
        let begin = move || {
            let pool = share::pool(1).map_err(Failure::of_thread)?;
            pool.install(|| {
                Ok(own.begin(history, None, seed, 1)?.map(|mut whole| {
                    let graph = after_first_pass(&mut whole.pieces[0].piece.network, own.settings);
                    (whole, graph)
                }))
            })
        };
        Some(Self { tiling, source, begun: std::thread::Builder::new().spawn(begin).ok()? })
    }

    /// Ends the slice, or the rounds.
    pub fn run(
        &mut self,
        threads: usize,
        context: &mut dyn Context,
    ) -> Result<ControlFlow<Turn, Slice>, Failure> {
        while !context.interrupted() {
            match self.tiling.run(threads, context)? {
                Turn::Bookmark(place) => return Ok(ControlFlow::Continue(Slice::Bookmark(place))),
                Turn::Paused if !context.wants_pause() => {}
                Turn::Paused => break,
                last => return Ok(ControlFlow::Break(last)),
            }
        }
        Ok(if context.wants_pause() {
            ControlFlow::Continue(Slice::Paused)
        } else {
            ControlFlow::Break(Turn::GaveUp)
        })
    }

    /// The instance as the `last` turn leaves it.
    pub fn end(
        self,
        last: Turn,
        trees: &mut Trees,
        threads: usize,
        context: &dyn Context,
    ) -> Result<Option<Subproblem>, Failure> {
        let begun = self.begun.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        tracing::trace!("tiled");
        let Some((mut whole, graph)) = begun? else { return Ok(None) };
        if let Some(graph) =
            graph.filter(|graph| !matches!(last, Turn::GaveUp) && self.tiling.is_about(graph))
        {
            let (piece, work) = (&mut whole.pieces[0].piece, &AtomicU64::new(0));
            let take_up = |stop: &_| take_up(piece, &graph, last, Run::new(self.source.settings, stop, work));
            share::aside(threads, take_up, &|| context.interrupted()).map_err(Failure::of_thread)?;
            trees.forget();
        }
        Ok(Some(whole))
    }
}

fn take_up(piece: &mut Piece, graph: &Graph, last: Turn, run: Run) {
    piece.network.trail.follow(Technique::Tiles);
    let taken = match last {
        Turn::Kept(listing, edges) => {
            piece.network.trail.keep(listing, &|| run.stopped()).map(|()| piece.network.keep_edges(&edges))
        }
        Turn::Proved(listing, rest, tree) => {
            piece.adopt(graph, &tree);
            let notes =
                argument::relaxation(graph, (listing, rest), run.settings.assurance, &|| run.stopped());
            piece.settle(&tree, &notes, run)
        }
        Turn::Bookmark(_) | Turn::Paused | Turn::GaveUp => Ok(()),
    };
    taken.unwrap_or_else(|failure| piece.bar(Technique::Tiles, failure, run));
}
