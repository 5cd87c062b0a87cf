//! Which leaves of a synthetic tree any worker has really visited. It shares no code with the ledger.

use search::{Code, Decision};
use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

/// The largest subtrees that were visited whole. None lies inside another.
#[derive(Default)]
pub(super) struct Census(BTreeSet<Code>);

impl Census {
    pub fn covers(&self, code: &[Decision]) -> bool {
        let mut earlier = self.0.range::<[Decision], _>((Unbounded, Included(code)));
        earlier.next_back().is_some_and(|visited| code.starts_with(visited))
    }

    /// Whether any leaf at or below this node was visited.
    pub fn touches(&self, code: &[Decision]) -> bool {
        let mut later = self.0.range::<[Decision], _>((Included(code), Unbounded));
        later.next().is_some_and(|visited| visited.starts_with(code)) || self.covers(code)
    }

    pub fn visit(&mut self, subtree: &[Decision]) {
        if self.covers(subtree) {
            return;
        }
        let later = self.0.range::<[Decision], _>((Included(subtree), Unbounded));
        let inside: Vec<Code> = later.take_while(|code| code.starts_with(subtree)).cloned().collect();
        for code in inside {
            self.0.remove(&code);
        }
        let mut code = subtree.to_vec();
        while let Some(last) = code.pop() {
            code.push(last.complement());
            let sibling_was_visited = self.0.remove(&code);
            code.pop();
            if !sibling_was_visited {
                code.push(last);
                break;
            }
        }
        self.0.insert(code);
    }
}
