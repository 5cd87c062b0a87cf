//! The vertices that the tree must have at the current node, those that it cannot, and how many edges it may have.
//! It can be undone.

use crate::format::Literal;
use crate::rejection::ensure;
use crate::{Checked, Vertex};
use std::ops::Range;

#[derive(Clone)]
pub(super) struct Known {
    pub is_required: Vec<bool>,
    pub is_excluded: Vec<bool>,
    /// What was new when it was learned, in order.
    trail: Vec<Literal>,
    /// How many vertices are both required and excluded.
    contradictions: usize,
    pub edge_counts: Range<u32>,
    /// What that was before each of the trail's literals about it.
    wider_counts: Vec<Range<u32>>,
}

impl Known {
    pub fn new(is_terminal: &[bool]) -> Self {
        Self {
            is_required: is_terminal.to_vec(),
            is_excluded: vec![false; is_terminal.len()],
            trail: Vec::new(),
            contradictions: 0,
            edge_counts: 0..u32::MAX,
            wider_counts: Vec::new(),
        }
    }

    pub fn learn(&mut self, literal: Literal) {
        if let Some(count) = literal.vertex.checked_sub(self.is_required.len() as Vertex) {
            let Range { start, end } = self.edge_counts;
            self.wider_counts.push(start..end);
            self.edge_counts = if literal.inside { start.max(count)..end } else { start..end.min(count) };
            self.trail.push(literal);
        } else if !std::mem::replace(self.flag(literal), true) {
            self.contradictions += usize::from(*self.flag(literal.opposite()));
            self.trail.push(literal);
        }
    }

    pub fn is_contradictory(&self) -> bool {
        self.contradictions > 0 || self.edge_counts.is_empty()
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
            if let Some(wider) =
                self.wider_counts.pop_if(|_| literal.vertex as usize >= self.is_required.len())
            {
                self.edge_counts = wider;
            } else {
                *self.flag(literal) = false;
                self.contradictions -= usize::from(*self.flag(literal.opposite()));
            }
        }
    }

    fn flag(&mut self, Literal { vertex, inside }: Literal) -> &mut bool {
        if inside { &mut self.is_required[vertex as usize] } else { &mut self.is_excluded[vertex as usize] }
    }
}
