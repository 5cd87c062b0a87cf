//! Runs a tile that has come as a task.

use super::atlas::Atlas;
use super::task::{Kind, Round, Sheet};
use super::window::{self, Home};
use crate::tasks::{self, foreign};
use search::Failure;
use search::tasks::{Output, Task};

/// Runs one tile.
pub(crate) fn run(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let [atlas, round, number, sheet @ ..] = task.inputs() else { return Err(foreign()) };
    let (atlas, round) = Atlas::in_block(atlas).zip(Round::decode(round.bytes())).ok_or_else(foreign)?;
    let (round, number) = (round?, tasks::decode(number.bytes())?);
    (round.fits(atlas) && number < round.homes).then_some(()).ok_or_else(foreign)?;
    match (sheet, &round.kind) {
        ([], _) => tasks::on_one_thread(|stop| window::run(atlas, &round, number, stop), interrupted),
        ([sheet], Kind::List { added, windows, .. }) => {
            let sheet = Sheet::decode(sheet.bytes(), atlas)?.ok_or_else(foreign)?;
            let (home, cells) = (
                Home { atlas, homes: &atlas.cells.homes(round.homes), number },
                &windows[usize::from(number)],
            );
            tasks::on_one_thread(|stop| home.check(cells, added, &sheet, stop), interrupted)
        }
        _ => Err(foreign()),
    }
}
