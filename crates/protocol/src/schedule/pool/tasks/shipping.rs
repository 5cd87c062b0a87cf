//! How a task's blocks reach its helper, and whether they are worth a slow link.

use crate::base::message::Input;
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    ABROAD_BLOCK_BYTES_PER_SECOND, ABROAD_BYTES_PER_SECOND, LARGEST_ENCLOSED_BLOCK, SMALL_BLOCK_BYTES,
};
use crate::truth::blocks::{Blocks, id_of};
use crate::{JobId, MAX_BLOB_BYTES, PeerId};
use search::tasks::{Block, Name, Task};
use std::collections::BTreeMap;
use std::time::Duration;

/// For each block that is sent by name, those who were told to fetch it, in that order.
#[derive(Default)]
pub struct Shipping(BTreeMap<Name, Vec<PeerId>>);

/// For each task of a batch, which of its inputs travel with it.
pub fn enclosures(tasks: &[Task]) -> Vec<Vec<bool>> {
    let mut uses = BTreeMap::<Name, usize>::new();
    tasks.iter().flat_map(Task::inputs).for_each(|block| *uses.entry(block.name()).or_default() += 1);
    let is_enclosed = |block: &Block| {
        block.bytes().len()
            <= if uses[&block.name()] > 1 { SMALL_BLOCK_BYTES } else { LARGEST_ENCLOSED_BLOCK }
    };
    tasks.iter().map(|task| task.inputs().iter().map(is_enclosed).collect()).collect()
}

impl Shipping {
    /// For a task that should take so much `time`, and has `waited` so long.
    pub fn is_worth_it(
        &self,
        peer: PeerId,
        task: &Task,
        is_enclosed: &[bool],
        (time, waited): (Duration, Duration),
        out: &Outbox,
    ) -> bool {
        let sizes = task.inputs().iter().map(|block| block.bytes().len());
        let enclosed: usize = sizes.clone().zip(is_enclosed).filter(|it| *it.1).map(|it| it.0).sum();
        // A named block crosses once for the whole site, so it may take as long as the batch has.
        let is_there = |block: &&Block| {
            self.0.get(&block.name()).is_some_and(|all| all.iter().any(|it| it.site == peer.site))
        };
        let missing: usize = task.inputs().iter().filter(|it| !is_there(it)).map(|it| it.bytes().len()).sum();
        let repays = enclosed as f64 <= ABROAD_BYTES_PER_SECOND * time.as_secs_f64()
            && missing as f64 <= ABROAD_BLOCK_BYTES_PER_SECOND * time.max(waited).as_secs_f64();
        sizes.max() <= Some(MAX_BLOB_BYTES) && (!out.is_abroad(peer) || repays)
    }

    /// Those that are only named are kept, for the helper to fetch.
    pub fn inputs(
        &mut self,
        (job, peer): (JobId, PeerId),
        task: &Task,
        is_enclosed: &[bool],
        blocks: &mut Blocks,
        out: &Outbox,
    ) -> Vec<Input> {
        let input = |(block, &is_enclosed): (&Block, &bool)| {
            if is_enclosed {
                return Input::Enclosed(block.bytes().to_vec().into());
            }
            blocks.keep(job, id_of(block), block.clone(), out);
            Input::Named {
                id: id_of(block),
                source: source_for(peer, self.0.entry(block.name()).or_default(), out),
            }
        };
        task.inputs().iter().zip(is_enclosed).map(input).collect()
    }
}

/// The parent of `peer` in a binary tree of the block's receivers in its site, whose root fetches from the planner.
fn source_for(peer: PeerId, receivers: &mut Vec<PeerId>, out: &Outbox) -> PeerId {
    if !receivers.contains(&peer) {
        receivers.push(peer);
    }
    let earlier =
        receivers.iter().take_while(|&&other| other != peer).filter(|other| other.site == peer.site);
    let parent = earlier.clone().count().checked_sub(1).and_then(|before| earlier.clone().nth(before / 2));
    parent.copied().unwrap_or(out.me())
}
