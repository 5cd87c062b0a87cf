//! How a task's blocks reach its helper, and whether they are worth a slow link.

use super::window::Window;
use crate::base::message::Input;
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    ABROAD_BLOCK_BYTES_PER_SECOND, ABROAD_BYTES_PER_SECOND, LARGEST_ENCLOSED_BLOCK, SMALL_BLOCK_BYTES,
};
use crate::truth::blocks::{Blocks, id_of};
use crate::{JobId, MAX_BLOB_BYTES, PeerId, Site, Time};
use search::tasks::{Block, Name, Task};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Shipping {
    /// The blocks that are sent by name.
    named: BTreeMap<Name, Whereabouts>,
    windows: BTreeMap<Site, Window>,
    /// Nothing is acknowledged until the job's file has crossed a slow link, so no task shares one with it.
    pub yields_to_file: bool,
}

#[derive(Default)]
struct Whereabouts {
    /// Those who were told to fetch it, in that order.
    receivers: Vec<PeerId>,
    /// Who last finished a long task that began with it. That may have left its state on the block.
    home: Option<PeerId>,
    used: Time,
}

/// For each task of a batch, which of its inputs travel with it.
pub fn enclosures(tasks: &[Task]) -> Vec<Vec<bool>> {
    let mut uses = BTreeMap::<Name, usize>::new();
    tasks.iter().flat_map(Task::inputs).for_each(|block| *uses.entry(block.name()).or_default() += 1);
    let is_enclosed = |block: &Block| {
        block.bytes().len()
            <= if uses[&block.name()] > 1 { SMALL_BLOCK_BYTES } else { LARGEST_ENCLOSED_BLOCK }
    };
    let of_task = |task: &Task| {
        let stays = |block: &Block| resident(task).is_some_and(|it| it.name() == block.name());
        task.inputs().iter().map(|block| is_enclosed(block) && !stays(block)).collect()
    };
    tasks.iter().map(of_task).collect()
}

/// A long task's first block stays at its helper, for the next task on the same place.
fn resident(task: &Task) -> Option<&Block> {
    task.inputs().first().filter(|block| task.guess().is_some() && block.bytes().len() > SMALL_BLOCK_BYTES)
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
        let missing = self.missing(peer.site, task);
        let repays = enclosed as f64 <= ABROAD_BYTES_PER_SECOND * time.as_secs_f64()
            && missing as f64 <= ABROAD_BLOCK_BYTES_PER_SECOND * time.max(waited).as_secs_f64();
        let (is_abroad, window) = (out.is_abroad(peer), self.windows.get(&peer.site));
        sizes.max() <= Some(MAX_BLOB_BYTES)
            && (!is_abroad || (repays && !self.yields_to_file))
            && (missing <= SMALL_BLOCK_BYTES || window.is_none_or(|it| it.is_open(is_abroad, out)))
    }

    /// The bytes that no peer of the site has been told to fetch.
    fn missing(&self, site: Site, task: &Task) -> usize {
        let is_there = |block: &&Block| {
            self.named.get(&block.name()).is_some_and(|it| it.receivers.iter().any(|it| it.site == site))
        };
        task.inputs().iter().filter(|it| !is_there(it)).map(|it| it.bytes().len()).sum()
    }

    pub fn home(&self, task: &Task) -> Option<PeerId> {
        self.named.get(&resident(task)?.name())?.home
    }

    pub fn on_finished(&mut self, task: &Task, author: PeerId, out: &Outbox) {
        self.window(author).on_arrived(author, task.name(), out);
        if let Some(block) = resident(task).and_then(|block| self.named.get_mut(&block.name())) {
            (block.home, block.used) = (Some(author), out.now());
        }
    }

    /// Forgets the blocks that their receivers have, which are those that no `open` task has needed for long.
    pub fn review<'a>(&mut self, open: impl Iterator<Item = &'a Task>, out: &Outbox) {
        for block in open.flat_map(Task::inputs) {
            self.named.entry(block.name()).and_modify(|it| it.used = out.now());
        }
        self.named.retain(|_, it| out.since(it.used) < out.timing.block_kept());
    }

    pub fn window(&mut self, peer: PeerId) -> &mut Window {
        self.windows.entry(peer.site).or_default()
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
        let missing = self.missing(peer.site, task);
        if missing > SMALL_BLOCK_BYTES {
            self.window(peer).on_sent(peer, task.name(), missing, out);
        }
        let input = |(block, &is_enclosed): (&Block, &bool)| {
            if is_enclosed {
                return Input::Enclosed(block.bytes().to_vec().into());
            }
            blocks.keep(job, id_of(block), block.clone(), out);
            let named = self.named.entry(block.name()).or_default();
            named.used = out.now();
            Input::Named { id: id_of(block), source: source_for(peer, &mut named.receivers, out) }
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
