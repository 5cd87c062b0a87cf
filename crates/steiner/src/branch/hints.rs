//! The ancestors' states of the relaxation, in bounded memory: in a deep search the oldest are overwritten.

use crate::bound::flow::State;

/// About how many bytes the states may take.
const MEMORY: usize = 64 << 20;

#[derive(Default)]
pub struct Hints {
    /// A ring of states, each with the depth of its node.
    slots: Vec<(usize, State)>,
}

impl Hints {
    pub fn save(&mut self, depth: usize, state: &State) {
        if self.slots.is_empty() {
            self.slots.resize_with((MEMORY / state.bytes()).clamp(2, 256), Default::default);
        }
        let index = depth % self.slots.len();
        self.slots[index].0 = depth;
        self.slots[index].1.copy_from(state);
    }

    /// Fetches what was last saved at `depth`. False if that is gone.
    pub fn restore(&self, depth: usize, state: &mut State) -> bool {
        let slot = depth.checked_rem(self.slots.len()).map(|index| &self.slots[index]);
        slot.filter(|slot| slot.0 == depth).map(|slot| state.copy_from(&slot.1)).is_some()
    }
}
