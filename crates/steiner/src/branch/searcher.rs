//! What every search of a part offers, whatever its bound.

use crate::evidence::Notes;
use search::{Context, Decision, Expansion};

pub(crate) type Encoding = Box<dyn FnOnce() -> Option<Vec<u8>> + Send>;

/// Like a [`search::Cursor`], but it counts its work and can pause within a node.
pub(crate) trait Searcher: Send {
    fn jump(&mut self, code: &[Decision]);

    /// `None` if its work passed `until` first. The next call then goes on from there.
    fn expand(&mut self, context: &mut dyn Context, until: u64) -> Option<Expansion>;

    /// A better split of the root, which was just split by `rival`: one on the number of edges.
    fn split_by_count(&mut self, _rival: Decision, _context: &dyn Context) -> Option<Decision> {
        None
    }

    fn descend(&mut self, decision: Decision);

    fn ascend(&mut self);

    /// Goes back to the root, where the last jump was, to expand it again. What was deduced there may stay.
    fn rewind(&mut self) {
        self.jump(&[]);
    }

    /// For each edge, whether a tree of the node that was just split may use it and beat the cutoff.
    fn useful_edges(&self) -> Vec<bool>;

    /// Whether a root that has paused has ruled out nearly all but the best tree. It then has useful edges too.
    fn is_nearly_decided(&self) -> bool {
        false
    }

    /// Adds to a copy of the root's notes whatever they lack to show its bound. The last jump was to the root.
    fn note_root_bound(&self, _notes: &Notes, _stop: &dyn Fn() -> bool) {}

    /// The same from a copy of the root, if copying takes far less.
    fn note_root_bound_later(&self, _notes: &Notes) -> Option<crate::method::Rest> {
        None
    }

    /// About the work of making and checking those notes, where that is far more than a pass over the graph.
    fn root_bound_work(&self) -> u64 {
        0
    }

    /// What a later search of the same graph can start from, as its [`Part::saved_root`].
    fn save_root(&self) -> Option<Vec<u8>> {
        None
    }

    /// The root just as it stands, with all that it has ruled out. The copy is quickly made, and its encoding is not.
    fn pause_root(&self) -> Option<Encoding> {
        None
    }

    /// Goes on from there, after a jump to the root. The graph and the notes must be the same, and the cutoff no higher.
    fn resume_root(&mut self, _paused: Vec<u8>) {}

    /// All work so far, in the units of [`crate::effort::Effort`].
    fn work(&self) -> u64;
}
