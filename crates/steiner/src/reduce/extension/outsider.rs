//! Rules a subtree out by a terminal beside it.
//!
//! The optimum reaches every terminal from the subtree through one of its leaves. It cannot be a leaf from which
//! a stretch leads to some member that is longer than the terminal's own distance to that member.

use super::subtree::{Subtree, Table};
use crate::reduce::knob;
use crate::reduce::terminal_distances::TerminalDistances;
use search::Cost;

const MAX_CLUES: usize = 24;

pub(super) fn has_no_place(tree: &Subtree, terminals: &TerminalDistances) -> bool {
    // A terminal, its distance to a member, and the leaves that this bars.
    let mut clues = [(0, 0, 0u32); MAX_CLUES];
    let mut count = 0;
    let all: u32 = tree.leaves().map(|leaf| 1 << leaf).sum();
    for (index, member) in tree.members.iter().enumerate() {
        let ways = tree.ways_from(index);
        let mut longest = Table::<Cost>::default();
        for leaf in tree.leaves() {
            longest[leaf] = ways[leaf].first_stretch.max(ways[leaf].longest_later_stretch);
        }
        for near in terminals.nearest(member.vertex) {
            let barred: u32 =
                tree.leaves().filter(|&leaf| near.distance < longest[leaf]).map(|leaf| 1 << leaf).sum();
            if barred == all {
                return true;
            }
            if barred != 0 && count < MAX_CLUES {
                clues[count] = (near.terminal, index, barred);
                count += 1;
            }
        }
    }
    if knob(14) == 1 {
        return false;
    }
    clues[..count].iter().any(|&(terminal, ..)| {
        clues[..count].iter().filter(|clue| clue.0 == terminal).fold(0, |barred, clue| barred | clue.2) == all
    })
}
