//! The ancestors' states of the relaxation, in bounded memory: in a deep search the oldest are overwritten.

use crate::bound::relaxation::Hint;
use crate::tuning::ANCESTOR_STATE_BYTES;

#[derive(Default)]
pub struct Hints<State> {
    /// A ring of states, each with the depth of its node.
    slots: Vec<(Option<usize>, State)>,
}

impl<State: Hint> Hints<State> {
    pub fn save(&mut self, depth: usize, state: &State) {
        if self.slots.is_empty() {
            self.slots
                .resize_with((ANCESTOR_STATE_BYTES / state.bytes().max(1)).clamp(2, 256), Default::default);
        }
        let index = depth % self.slots.len();
        let (saved_depth, slot) = &mut self.slots[index];
        let more = state.bytes().saturating_sub(slot.bytes());
        *saved_depth = search::with_room(more, || slot.copy_from(state)).map(|()| depth);
    }

    /// What was last saved at `depth`, unless it is gone.
    pub fn saved_at(&self, depth: usize) -> Option<&State> {
        let (saved_depth, state) = &self.slots[depth.checked_rem(self.slots.len())?];
        (*saved_depth == Some(depth)).then_some(state)
    }
}
