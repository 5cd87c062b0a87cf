//! Keeps the threads of other machines supplied with windows. The planner never waits for one.

use crate::findings::{Errand, Shared};
use crate::lp::Program;
use crate::tuning::{MOST_POSTED, POSTED_WORK};
use crate::window::Puzzle;
use search::tasks::{Batch, Block, Output, Task};
use search::{Context, Failure};
use std::time::Duration;

pub const TASK: &str = "rings-window";

/// The [runner](search::tasks::Runner) of those. What it gives is checked by whoever has posted it.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let puzzle = task.inputs().first().and_then(|block| postcard::from_bytes::<Puzzle>(block.bytes()).ok());
    let solved = puzzle.ok_or_else(|| Failure("a window is not of this release".into()))?.solve(interrupted);
    Ok((!interrupted()).then(|| encode(&solved).into()))
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it holds only numbers and lists")
}

/// Dropping it withdraws its windows.
#[derive(Default)]
pub struct Abroad(Vec<(Errand, Batch)>);

impl Abroad {
    /// Takes in one window that has ended, or posts one more. Either takes a few passes over the map.
    pub fn tend(&mut self, program: &Program, shared: &Shared, context: &dyn Context) {
        let ended =
            self.0.iter_mut().enumerate().find_map(|(place, own)| Some((place, own.1.outputs()?.pop()?)));
        let next = match ended {
            Some((place, output)) => {
                let solved = postcard::from_bytes(&output).unwrap_or_default();
                shared.go_on(program, self.0.remove(place).0, solved).err().map(|next| *next)
            }
            None if self.0.len() < context.helpers().min(MOST_POSTED) && !shared.is_exhausted() => {
                shared.begin(program, POSTED_WORK)
            }
            None => None,
        };
        if let Some((errand, puzzle)) = next {
            let task = Task::new(TASK, vec![Block::new(encode(&puzzle))])
                .lasting(Duration::from_nanos(errand.booking.guess));
            self.0.push((errand, context.board().post(vec![task])));
        }
    }
}
