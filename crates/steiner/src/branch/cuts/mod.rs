//! The search of a part with the cut LP at each node.

mod convergence;
mod incumbent;
mod node;
mod passes;
mod probing;
mod root;
mod rounding;
mod tree;

pub(crate) use rounding::{ERRANDS, run_errand};

use super::searcher::{Encoding, Searcher};
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::heuristic::Tree;
use crate::lp::{CutLp, Standing};
use crate::method::Rest;
use crate::part::Part;
use crate::tuning::{CASES_CHECK_WORK_PER_ROW, CHAINS_CHECK_WORK_PER_EDGE};
use incumbent::Incumbent;
use search::{Context, Cost, Decision, Expansion};
use std::cell::RefCell;
use std::sync::Arc;
use tree::BranchAndCut;

pub struct CutCursor {
    part: Arc<Part>,
    search: BranchAndCut,
    work: u64,
    read: Read,
}

/// The last solution that was read as a tree. That takes a spanning tree of the whole graph.
type Read = RefCell<Option<(Vec<u8>, Tree)>>;

/// The context is shared with the poll for interruptions.
struct Held<'a, 'b> {
    part: &'a Part,
    context: &'a RefCell<&'b mut dyn Context>,
    read: &'a Read,
}

impl Incumbent for Held<'_, '_> {
    fn cutoff(&self) -> Cost {
        self.context.borrow().cutoff()
    }

    fn tree(&self) -> Tree {
        let bytes = self
            .context
            .borrow()
            .best()
            .map_or_else(|| self.part.first.bytes.clone(), |best| best.bytes.clone());
        let mut read = self.read.borrow_mut();
        read.take_if(|read| read.0 != bytes);
        let tree = || Tree::new(self.part.graph(), self.part.edges_of(&bytes));
        read.get_or_insert_with(|| (bytes.clone(), tree())).1.clone()
    }

    fn offer(&mut self, tree: Tree) {
        if tree.cost < self.cutoff() {
            self.part.offer(&tree.vertices(self.part.graph()), *self.context.borrow_mut());
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.context.borrow_mut().raise_bound(bound);
    }
}

impl CutCursor {
    pub fn new(part: Arc<Part>, notes: Notes) -> Self {
        Self { search: BranchAndCut::new(&part, notes), part, work: 0, read: Read::default() }
    }
}

fn note_bound(part: &Part, top: &CutLp, standing: Option<Arc<Standing>>, notes: &Notes, effort: &mut Effort) {
    match standing {
        Some(standing) => standing.note(part.graph(), top, part.first.cost, notes, effort),
        None => top.note_dual(part.graph(), part.first.cost, notes, effort),
    }
}

impl Searcher for CutCursor {
    fn jump(&mut self, code: &[Decision]) {
        self.search.jump(code);
    }

    fn expand(&mut self, context: &mut dyn Context, until: u64) -> Option<Expansion> {
        let context = RefCell::new(context);
        let interrupted = || context.borrow().interrupted();
        let effort = &mut Effort::new(until.saturating_sub(self.work), &interrupted);
        let held = &mut Held { part: &self.part, context: &context, read: &self.read };
        let expansion = self.search.expand(self.part.graph(), held, effort);
        self.work += effort.spent();
        expansion.or(interrupted().then_some(Expansion::Interrupted))
    }

    fn descend(&mut self, decision: Decision) {
        self.search.descend(decision);
    }

    fn ascend(&mut self) {
        self.search.ascend();
    }

    fn rewind(&mut self) {
        self.search.rewind();
    }

    fn useful_edges(&self) -> Vec<bool> {
        (0..self.part.graph().edges().len()).map(|edge| self.search.digraph().edge_alive(edge)).collect()
    }

    fn is_nearly_decided(&self) -> bool {
        self.search.is_nearly_decided()
    }

    fn save_root(&self) -> Option<Vec<u8>> {
        self.search.save_root(self.part.graph())
    }

    fn pause_root(&self) -> Option<Encoding> {
        let paused = self.search.pause_root()?;
        Some(Box::new(move || postcard::to_stdvec(&paused).ok()))
    }

    fn resume_root(&mut self, paused: Vec<u8>) {
        self.search.resume_root(paused);
    }

    fn root_bound_work(&self) -> u64 {
        let of_leaves =
            self.search.standing().map_or(0, |it| it.priced_rows() as u64 * CASES_CHECK_WORK_PER_ROW);
        u64::from(self.search.has_long_chains())
            * (CHAINS_CHECK_WORK_PER_EDGE * self.part.graph().edges().len() as u64 + of_leaves)
    }

    fn note_root_bound(&self, notes: &Notes, stop: &dyn Fn() -> bool) {
        let effort = &mut Effort::new(u64::MAX, stop);
        self.search.top().inspect(|top| note_bound(&self.part, top, self.search.standing(), notes, effort));
    }

    fn note_root_bound_later(&self, notes: &Notes) -> Option<Rest> {
        let (top, part, notes) = (self.search.top()?.clone(), self.part.clone(), notes.clone());
        let standing = self.search.standing();
        Some(Box::new(move |stop| {
            let effort = &mut Effort::new(u64::MAX, stop).on_threads(crate::share::threads().div_ceil(4));
            note_bound(&part, &top, standing, &notes, effort);
            notes
        }))
    }

    fn work(&self) -> u64 {
        self.work
    }
}

#[cfg(test)]
mod tests {
    use crate::branch::Engine;
    use crate::evidence::Notes;
    use crate::graph::{Edge, Graph};
    use crate::{Settings, bare_search};

    /// The work of the longest of its first turns, for each terminal.
    fn longest_turn(terminals: u32) -> u64 {
        let set = |draw: u32| terminals + (search::mix(draw.into()) % u64::from(terminals)) as u32;
        let covers = (0..3 * terminals).map(|draw| [draw / 3, set(draw)]);
        let ends = covers.chain((terminals..2 * terminals).map(|set| [set, 2 * terminals]));
        let (edges, root) = (ends.map(|ends| Edge { ends, cost: 1 }).collect(), 2 * terminals);
        let graph = Graph::new(root as usize + 1, edges, (0..terminals).chain([root]).collect());
        let part = bare_search(graph, Settings::default()).part.clone();
        let mut searcher = Engine::Cuts.searcher(part, Notes::default());
        searcher.jump(&[]);
        let turn = |_| {
            let before = searcher.work();
            searcher.expand(&mut search::Unheeded(|| false), before);
            searcher.work() - before
        };
        (0..5).map(turn).max().unwrap() / u64::from(terminals)
    }

    #[test]
    fn a_turn_with_no_budget_takes_a_few_passes_over_a_cover() {
        for terminals in [1000, 4000] {
            let work = longest_turn(terminals);
            assert!(work < 5000, "{work} for each of {terminals} terminals");
        }
    }
}
