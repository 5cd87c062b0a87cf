//! The kinds of round, as they travel, and what comes back from a tile.

use super::atlas::{Atlas, Shelf};
use super::cells::Cell;
use super::window;
use crate::graph::{Edge, EdgeId, TOO_DEAR};
use crate::share;
use proof::format::{MOST_WINDOWS, WindowReceipt};
use search::{Context, Failure, Tiler};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// The first byte of a round's draft. No plan starts with it.
const FORMAT: u8 = 0xf1;

/// A round over a map that is cut into so many homes. It holds all that a successor needs to go on.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Task {
    pub(super) homes: u8,
    pub(super) kind: Kind,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Kind {
    /// Each home is solved with a thin margin around it, unchecked, to find its prices and how far its subtrees reach.
    Advise,
    /// The windows of these `numbers` are listed with the `added` edges, and checked.
    List { atlas: u64, added: Vec<Edge>, windows: Vec<Vec<Cell>>, numbers: Vec<u8> },
}

/// What a tile has found. One that has given up has none.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sheet {
    pub atlas: u64,
    /// Those of its components.
    pub edges: Vec<EdgeId>,
    /// Cells, each with the set of other windows that must have it.
    pub shared: Vec<(Cell, u64)>,
    /// The virtual edges that it advises.
    pub added: Vec<Edge>,
    /// With the checker's work.
    pub receipt: Option<(WindowReceipt, u64)>,
}

impl Task {
    /// `None` if the draft is not a round's.
    pub fn decode(draft: &[u8]) -> Option<Result<Self, Failure>> {
        let [FORMAT, bytes @ ..] = draft else { return None };
        let is_proper = |task: &Self| (1..=MOST_WINDOWS).contains(&task.homes.into());
        Some(postcard::from_bytes(bytes).ok().filter(is_proper).ok_or_else(foreign))
    }

    /// The window that each tile is.
    pub(super) fn numbers(&self) -> Vec<u8> {
        match &self.kind {
            Kind::Advise => (0..self.homes).collect(),
            Kind::List { numbers, .. } => numbers.clone(),
        }
    }

    /// Whether it can be run without a panic.
    pub(super) fn fits(&self, atlas: &Atlas) -> bool {
        let Kind::List { atlas: name, added, windows, numbers } = &self.kind else { return true };
        let is_window =
            |cells: &Vec<Cell>| cells.is_sorted_by(|a, b| a < b) && are_cells(atlas, cells.iter());
        *name == atlas.name
            && are_virtual(atlas, added)
            && windows.len() == usize::from(self.homes)
            && windows.iter().all(is_window)
            && numbers.iter().all(|&number| number < self.homes)
    }
}

impl Sheet {
    pub fn decode(bytes: &[u8], atlas: Option<&Atlas>) -> Result<Option<Self>, Failure> {
        let fits = |sheet: &Self, atlas: &Atlas| {
            sheet.atlas == atlas.name
                && sheet.edges.iter().all(|&edge| (edge as usize) < atlas.graph().edges().len())
                && are_cells(atlas, sheet.shared.iter().map(|(cell, _)| cell))
                && are_virtual(atlas, &sheet.added)
        };
        let is_proper =
            |sheet: &Option<Self>| sheet.iter().all(|sheet| atlas.is_some_and(|atlas| fits(sheet, atlas)));
        postcard::from_bytes(bytes).ok().filter(is_proper).ok_or_else(foreign)
    }
}

fn are_cells<'a>(atlas: &Atlas, mut cells: impl Iterator<Item = &'a Cell>) -> bool {
    cells.all(|&cell| (cell as usize) < atlas.cells.count())
}

fn are_virtual(atlas: &Atlas, edges: &[Edge]) -> bool {
    let is_terminal = |end| atlas.graph().terminals().binary_search(end).is_ok();
    edges.iter().all(|Edge { ends, cost }| ends.iter().all(is_terminal) && (1..=TOO_DEAR).contains(cost))
}

pub(super) fn foreign() -> Failure {
    Failure("a round of tiles is not about this instance, or not of this release".into())
}

pub(crate) struct Round {
    pub(super) shelf: Arc<Shelf>,
    pub(super) task: Task,
}

impl Round {
    /// For a helper, which should hold no tile while it makes its atlas.
    pub fn open(shelf: Arc<Shelf>, draft: &[u8]) -> Result<Self, Failure> {
        let task = Task::decode(draft).ok_or_else(foreign)??;
        shelf.atlas();
        Ok(Self { shelf, task })
    }
}

impl search::Round for Round {
    fn tiles(&self) -> u32 {
        self.task.numbers().len() as u32
    }

    fn draft(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT, &self.task)).expect("it holds only numbers and lists")
    }

    fn tiler(self: Arc<Self>) -> Box<dyn Tiler> {
        Box::new(RoundTiler(self))
    }
}

struct RoundTiler(Arc<Round>);

impl Tiler for RoundTiler {
    fn run(&mut self, tile: u32, context: &mut dyn Context) -> Result<Option<Vec<u8>>, Failure> {
        let (Round { shelf, task }, mut sheet, mut was_stopped) = (&*self.0, None, false);
        let number = *task.numbers().get(tile as usize).ok_or_else(foreign)?;
        if let Some(atlas) = shelf.atlas() {
            task.fits(atlas).then_some(()).ok_or_else(foreign)?;
            if tile == 0 && context.best().is_none() {
                atlas
                    .solution(&atlas.part.first_tree().vertices(atlas.graph()))
                    .into_iter()
                    .for_each(|first| context.offer(first));
            }
            let run = |stop: &AtomicBool| {
                sheet = window::run(atlas, task, number, stop);
                was_stopped = stop.load(Ordering::Relaxed);
            };
            share::alone(run, &|| context.interrupted())
                .map_err(|error| Failure(format!("cannot start a tile's thread: {error}")))?;
        }
        let bytes = postcard::to_stdvec(&sheet).expect("it holds only numbers and lists");
        Ok((!was_stopped && !context.interrupted()).then_some(bytes))
    }
}
