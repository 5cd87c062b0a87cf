//! Presolve as work that can be put aside, saved and taken up by another.
//!
//! Now and then it ends a slice with a **draft**: a valid plan that is not yet worth searching. Whoever made it goes
//! on with all that it had in memory. Anyone else can start from the draft.
//!
//! # The contract
//!
//! Every solver keeps it, with a certificate and without. `crates/peer/tests/contract.rs` holds each to it.
//!
//! 1. **It has a plan, or none yet.** It offers one as soon as it can. With none it still shows its bound, and saves.
//! 2. **That there is none is an answer:** [`Presolved::Infeasible`]. A [`Failure`] says that the machine or the solver is
//!    at fault, and a fleet rests the peers that report several.
//! 3. **A pause loses nothing.** Nested solvers and heuristics wait in memory. So a job ends, however short its turns.
//! 4. **It heeds an interruption** within a second or two.
//! 5. **Lives add up.** A draft holds nested work, its proof, and any count that decides when a stage ends. Drafts come
//!    early in each life, and at a pause, which may be a stop. [`DraftTimer`](crate::DraftTimer) says when.
//! 6. **Work that grows with the map is done in steps,** between which it shows, saves and pauses.

use crate::{Context, Failure};

#[derive(Clone, Debug)]
pub enum Presolved {
    Infeasible,
    Plan(Vec<u8>),
}

pub enum Slice {
    /// The context asked for a pause. If it was interrupted too, the presolver must not be run again.
    Paused,
    /// It has done so much that it should not be lost. The bytes are never those of a plan that is done.
    Draft(Vec<u8>),
    /// A draft that only says where it stands between two batches of [tasks](crate::tasks).
    Bookmark(Vec<u8>),
    /// If it was interrupted the plan is only a draft, and the presolver must not be run again.
    Done(Presolved),
}

/// Simplifies an instance and splits it into parts. Two runs need not agree.
pub trait Presolver: Send {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure>;

    /// Tells it of the draft that all others go by now, which may be its own. It keeps whatever it has that is better.
    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure>;
}

pub(crate) fn run_to_end(
    presolver: &mut dyn Presolver,
    threads: usize,
    context: &mut dyn Context,
) -> Result<Presolved, Failure> {
    loop {
        match presolver.run(threads, context)? {
            Slice::Paused if context.interrupted() => {
                return Err(Failure("presolve was stopped before it had a plan".into()));
            }
            Slice::Paused | Slice::Draft(_) | Slice::Bookmark(_) => {}
            Slice::Done(presolved) => return Ok(presolved),
        }
    }
}

/// For a problem whose presolve takes no time.
impl Presolver for Presolved {
    fn run(&mut self, _: usize, _: &mut dyn Context) -> Result<Slice, Failure> {
        Ok(Slice::Done(self.clone()))
    }

    fn follow(&mut self, _: &[u8]) -> Result<(), Failure> {
        Ok(())
    }
}
