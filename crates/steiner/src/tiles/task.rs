//! The kinds of round, as they travel, and what comes back from a tile.

use super::atlas::Atlas;
use super::cells::Cell;
use crate::graph::{Edge, EdgeId, TOO_DEAR};
use crate::tasks::{self, foreign};
use proof::format::{MOST_WINDOWS, WindowReceipt};
use search::Failure;
use search::tasks::{Block, Task};
use serde::{Deserialize, Serialize};

pub(crate) const KIND: &str = "tile";

/// The first byte of a round's bookmark. No plan starts with it.
const FORMAT: u8 = 0xf1;

/// A round over a map that is cut into so many homes. It holds all that a successor needs to go on.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    pub(super) homes: u8,
    pub(super) kind: Kind,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Kind {
    /// Each home is solved with a thin margin around it, unchecked, to find its prices and how far its subtrees reach.
    Advise,
    /// The windows of these `numbers` are listed with the `added` edges.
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
    /// That of its listing.
    pub work: u64,
    /// It was put together from advice, so the checker may well turn it down.
    pub is_guess: bool,
    /// The task that checks it, once there is one.
    #[serde(skip)]
    pub check: Option<Task>,
}

/// The output of a check, with the work that a certificate should state.
pub(super) type Passed = Option<(WindowReceipt, u64)>;

impl Round {
    /// `None` if the draft is not a round's.
    pub fn decode(draft: &[u8]) -> Option<Result<Self, Failure>> {
        let [FORMAT, bytes @ ..] = draft else { return None };
        let is_proper = |task: &Self| (1..=MOST_WINDOWS).contains(&task.homes.into());
        Some(postcard::from_bytes(bytes).ok().filter(is_proper).ok_or_else(foreign))
    }

    pub(super) fn bookmark(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT, self)).expect("it holds only numbers and lists")
    }

    pub(super) fn tasks(&self, atlas: &Block) -> Vec<Task> {
        let round = Block::new(self.bookmark());
        let task = |number| Task::new(KIND, vec![atlas.clone(), round.clone(), Block::new(vec![number])]);
        self.numbers().into_iter().map(task).collect()
    }

    /// Gives each of its windows' sheets a check, unless it has one. That is a tile with the sheet for a fourth input.
    pub(super) fn add_checks(&self, atlas: &Block, sheets: &mut [Option<Sheet>]) {
        let round = Block::new(self.bookmark());
        for (number, sheet) in (0..).zip(sheets) {
            let Some(sheet) = sheet.as_mut().filter(|sheet| sheet.check.is_none()) else { continue };
            let inputs =
                vec![atlas.clone(), round.clone(), Block::new(vec![number]), tasks::block(&Some(&*sheet))];
            sheet.check = Some(Task::new(KIND, inputs));
        }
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
    pub fn decode(bytes: &[u8], atlas: &Atlas) -> Result<Option<Self>, Failure> {
        let fits = |sheet: &Self| {
            sheet.atlas == atlas.name
                && sheet.edges.iter().all(|&edge| (edge as usize) < atlas.graph().edges().len())
                && are_cells(atlas, sheet.shared.iter().map(|(cell, _)| cell))
                && are_virtual(atlas, &sheet.added)
        };
        let is_proper = |sheet: &Option<Self>| sheet.iter().all(fits);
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
