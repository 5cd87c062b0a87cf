//! The ancestors' states of the relaxation, in bounded memory: in a deep search the oldest are overwritten.

use crate::bound::relaxation::{Hint, Relaxation};

/// About how many bytes the states may take.
const MEMORY: usize = 64 << 20;

#[derive(Default)]
pub struct Hints<State> {
    /// A ring of states, each with the depth of its node.
    slots: Vec<(usize, State)>,
}

impl<State: Hint> Hints<State> {
    pub fn save(&mut self, depth: usize, relaxation: &impl Relaxation<State = State>) {
        if self.slots.is_empty() {
            let mut sample = State::default();
            relaxation.save(&mut sample);
            self.slots.resize_with((MEMORY / sample.bytes()).clamp(2, 256), Default::default);
        }
        let index = depth % self.slots.len();
        self.slots[index].0 = depth;
        relaxation.save(&mut self.slots[index].1);
    }

    /// What was last saved at `depth`, unless it is gone.
    pub fn saved_at(&self, depth: usize) -> Option<&State> {
        let (saved_depth, state) = &self.slots[depth.checked_rem(self.slots.len())?];
        (*saved_depth == depth).then_some(state)
    }
}
