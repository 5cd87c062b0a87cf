//! Runs a tile that has come as a task.

use super::atlas::Atlas;
use super::task::Round;
use super::window;
use crate::tasks::{self, foreign};
use search::Failure;
use search::tasks::{Output, Task};

/// Runs one tile.
pub(crate) fn run(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let [atlas, round, number] = task.inputs() else { return Err(foreign()) };
    let (atlas, round) = Atlas::in_block(atlas).zip(Round::decode(round.bytes())).ok_or_else(foreign)?;
    let (round, number) = (round?, tasks::decode(number.bytes())?);
    (round.fits(atlas) && number < round.homes).then_some(()).ok_or_else(foreign)?;
    tasks::on_one_thread(|stop| window::run(atlas, &round, number, stop), interrupted)
}
