//! [`BranchAndCut`] as the search of a part.

use super::{BranchAndCut, Incumbent};
use crate::Settings;
use crate::branch::Part;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::heuristic::Tree;
use search::{Context, Cost, Cursor, Decision, Expansion, Failure, Problem};
use std::cell::RefCell;
use std::sync::Arc;

pub(crate) struct LpCursor {
    part: Arc<Part>,
    search: BranchAndCut,
}

/// The context is shared with the poll for interruptions.
struct Held<'a, 'b>(&'a Part, &'a RefCell<&'b mut dyn Context>);

impl Incumbent for Held<'_, '_> {
    fn cutoff(&self) -> Cost {
        self.1.borrow().cutoff()
    }

    fn tree(&self) -> Tree {
        let bytes =
            self.1.borrow().best().map_or_else(|| self.0.first_solution().bytes, |best| best.bytes.clone());
        Tree::new(self.0.graph(), self.0.edges_of(&bytes))
    }

    fn offer(&mut self, tree: Tree) {
        if tree.cost < self.cutoff() {
            self.0.offer(&tree.vertices(self.0.graph()), *self.1.borrow_mut());
        }
    }
}

impl LpCursor {
    pub fn new(part: Arc<Part>, settings: Settings, notes: Notes) -> Self {
        Self { search: BranchAndCut::new(part.graph(), settings, notes), part }
    }
}

impl Cursor for LpCursor {
    fn jump(&mut self, code: &[Decision]) {
        self.search.jump(code);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let context = RefCell::new(context);
        let interrupted = || context.borrow().interrupted();
        let effort = &mut Effort::new(u64::MAX, &interrupted);
        let expansion = self.search.expand(self.part.graph(), &mut Held(&self.part, &context), effort);
        context.borrow_mut().raise_bound(self.search.bound());
        Ok(expansion)
    }

    fn descend(&mut self, decision: Decision) {
        self.search.descend(decision);
    }

    fn ascend(&mut self) {
        self.search.ascend();
    }
}
