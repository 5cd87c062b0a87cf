//! Presolve's work, divided by place.
//!
//! A presolver may end a slice with a **round**: a draft, and so many **tiles** of work over it. Any thread of any
//! machine that has the draft can run any tile. The results go back to whoever presolves.

use crate::{Context, Failure};
use std::sync::Arc;

pub trait Round: Send + Sync {
    /// Neighbouring numbers should be neighbouring places. A tile should take 10 ms to a second.
    fn tiles(&self) -> u32;

    /// A draft like any other, from which [`Instance::round`](crate::Instance::round) makes this round again, and
    /// after following which a presolver hands it out again. It is not asked for if the round is soon over.
    fn draft(&self) -> Vec<u8>;

    /// One thread's working state. It is reused from tile to tile.
    fn tiler(self: Arc<Self>) -> Box<dyn Tiler>;
}

pub trait Tiler: Send {
    /// `None` if it was interrupted. The context's costs and solutions are the whole instance's.
    ///
    /// A tile may be run twice, and the two results need not agree. Any one result of each tile, whoever made it,
    /// must be sound beside any one of each other tile (rule 3).
    fn run(&mut self, tile: u32, context: &mut dyn Context) -> Result<Option<Vec<u8>>, Failure>;
}
