//! The vertices that the tree must have at the current node, and those that it cannot. It can be undone.

use crate::format::Literal;
use crate::rejection::ensure;
use crate::{Checked, Vertex};

#[derive(Clone)]
pub(super) struct Known {
    pub is_required: Vec<bool>,
    pub is_excluded: Vec<bool>,
    /// What was new when it was learned, in order.
    trail: Vec<Literal>,
    /// How many vertices are both required and excluded.
    contradictions: usize,
}

impl Known {
    pub fn new(is_terminal: &[bool]) -> Self {
        let is_excluded = vec![false; is_terminal.len()];
        Self { is_required: is_terminal.to_vec(), is_excluded, trail: Vec::new(), contradictions: 0 }
    }

    pub fn learn(&mut self, literal: Literal) {
        if !std::mem::replace(self.flag(literal), true) {
            self.contradictions += usize::from(*self.flag(literal.opposite()));
            self.trail.push(literal);
        }
    }

    pub fn is_contradictory(&self) -> bool {
        self.contradictions > 0
    }

    pub fn ensure_required(&self, vertex: Vertex) -> Checked {
        let is_required = self.is_required.get(vertex as usize) == Some(&true);
        ensure!(is_required, "the tree need not have vertex {vertex}");
        Ok(())
    }

    pub fn checkpoint(&self) -> usize {
        self.trail.len()
    }

    pub fn undo(&mut self, checkpoint: usize) {
        while self.trail.len() > checkpoint
            && let Some(literal) = self.trail.pop()
        {
            *self.flag(literal) = false;
            self.contradictions -= usize::from(*self.flag(literal.opposite()));
        }
    }

    fn flag(&mut self, Literal { vertex, inside }: Literal) -> &mut bool {
        if inside { &mut self.is_required[vertex as usize] } else { &mut self.is_excluded[vertex as usize] }
    }
}
