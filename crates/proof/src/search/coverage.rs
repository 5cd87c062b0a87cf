//! Which nodes are refuted. Two refuted siblings make a refuted parent, so the set stays small.

use crate::format::Literal;
use std::collections::BTreeSet;

/// No member is an ancestor of another.
#[derive(Default)]
pub struct Coverage(BTreeSet<Vec<Literal>>);

impl Coverage {
    pub fn insert(&mut self, mut code: Vec<Literal>) {
        // An ancestor would be the closest member before it.
        if self.0.range::<Vec<_>, _>(..=&code).next_back().is_some_and(|known| code.starts_with(known)) {
            return;
        }
        while let Some((last, parent)) = code.split_last()
            && self.0.contains(&[parent, &[last.opposite()]].concat())
        {
            code.pop();
        }
        let below = self.0.range::<Vec<_>, _>(&code..).take_while(|known| known.starts_with(&code));
        for descendant in below.cloned().collect::<Vec<_>>() {
            self.0.remove(&descendant);
        }
        self.0.insert(code);
    }

    /// A node that is not refuted, unless the root is.
    pub fn gap(&self) -> Option<Vec<Literal>> {
        let Some(deepest) = self.0.iter().max_by_key(|code| code.len()) else { return Some(Vec::new()) };
        let (last, parent) = deepest.split_last()?;
        Some([parent, &[last.opposite()]].concat())
    }
}
