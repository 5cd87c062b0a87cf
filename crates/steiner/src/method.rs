//! A way to prove a part's optimum. Each can be paused and continued, counts its work, and forecasts what it has left.

use crate::Technique;
use crate::evidence::Notes;
use search::{Context, Cost};

pub(crate) trait Method: Send {
    /// Works for about `budget`, and offers the trees and bounds that it finds.
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn;

    /// All its work so far, in the units of [`crate::effort::Effort`].
    fn work(&self) -> u64;

    /// The work that it has left. Before the first turn nobody asks.
    fn forecast(&self, gap: Gap) -> f64;

    fn pruning(&self) -> Option<&Pruning> {
        None
    }

    /// For its bound on the whole graph, if the checker can be shown one.
    fn witness(&self) -> Option<Witness<'_>> {
        None
    }
}

pub(crate) enum Turn {
    Paused,
    /// Nothing beats the cutoff, as the notes show.
    Proved(Notes),
    /// It cannot finish on this graph, whatever the budget.
    GaveUp,
}

/// The best that any method has shown.
#[derive(Clone, Copy)]
pub(crate) struct Gap {
    pub bound: Cost,
    pub cutoff: Cost,
}

/// What a bound on the whole graph has ruled out.
#[derive(Clone)]
pub(crate) struct Pruning {
    /// For each edge, whether a tree below the cutoff may use it.
    pub useful: Vec<bool>,
    /// The share of the edges that are not.
    pub share: f64,
    /// What it would cost to get that bound again.
    pub work: u64,
    /// Whether what is left is so nearly a tree that reducing it is quicker than any proof of the whole.
    pub is_decisive: bool,
    pub notes: Notes,
    pub technique: Technique,
}

pub(crate) struct Witness<'a> {
    pub bound: Cost,
    /// About what it takes to make and check the notes, beyond a pass over the graph.
    pub work: u64,
    pub notes: Notary<'a>,
}

/// It is told when to stop.
type Notary<'a> = Box<dyn FnOnce(&dyn Fn() -> bool) -> Rest + 'a>;

/// What is left of making notes, which any thread can do while the method goes on.
pub(crate) type Rest = Box<dyn FnOnce(&dyn Fn() -> bool) -> Notes + Send>;

pub(crate) fn ready(notes: Notes) -> Rest {
    Box::new(|_| notes)
}
