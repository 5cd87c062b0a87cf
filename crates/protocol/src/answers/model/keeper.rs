//! One keeper's real [`Job`] and its disk, as a value that a model can copy and compare.

use crate::answers::holdings::{listed, stored};
use crate::base::outbox::Outbox;
use crate::truth::{Job, Jobs};
use crate::{BlobId, Bytes, Config, Digest, Effect, Founding, Key, PeerId, Spec, Ticket, WriteId};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// From the client, or from another peer.
    GetFile,
    /// A summary says both. A poll says only the first, and a vote or a floor only the second.
    Hear {
        file_at: Option<PeerId>,
        has_crossed: bool,
    },
    /// From a poll that has had the votes of two sites.
    HearOfTwoDisks,
    Sync(Key),
    Restart {
        tears_file: bool,
    },
}

/// All that the keeper's future depends on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Standing {
    disk: BTreeMap<Key, Digest>,
    pub writing: BTreeMap<Key, Digest>,
    pub knows_job: bool,
    pub has_file: bool,
    pub has_crossed: bool,
    was_stored_twice: bool,
    would_cross_with_file: bool,
    pub lists: bool,
    pub votes: bool,
}

/// A job cannot be copied, so it is played again from its past.
pub fn standing(config: &Config, past: &[Event]) -> Standing {
    // The least that can be too large for a peer.
    let file = Bytes::from(vec![0; 1 << 20]);
    let ticket = Ticket { nonce: 0, founding: Founding(0), founders: Vec::new() };
    let spec = Spec { ticket, options: Default::default(), file: BlobId::of(&file) };
    let (jobs, disk, writing) = Default::default();
    let mut keeper = Keeper { spec, file, out: boot(config), jobs, disk, writing };
    for &event in past {
        keeper.handle(event);
        keeper.advance();
    }
    keeper.standing()
}

struct Keeper {
    spec: Spec,
    file: Bytes,
    out: Outbox,
    jobs: Jobs,
    disk: BTreeMap<Key, Bytes>,
    writing: BTreeMap<Key, (WriteId, Bytes)>,
}

fn boot(config: &Config) -> Outbox {
    Outbox::new(config.clone(), crate::base::tuning::CLOCK_OFFSET)
}

impl Keeper {
    fn handle(&mut self, event: Event) {
        let Self { spec, file, out, jobs, disk, writing } = self;
        let job: &mut Job = jobs.learn(spec.clone(), out).unwrap();
        match event {
            Event::GetFile => job.file.receive(file.clone()),
            Event::Hear { file_at, has_crossed } => {
                has_crossed.then(|| job.on_crossed());
                file_at.into_iter().for_each(|holder| job.on_file_at(holder, out));
            }
            Event::HearOfTwoDisks => job.on_stored_twice(),
            Event::Sync(key) => {
                let (id, bytes) = writing.remove(&key).unwrap();
                disk.insert(key, bytes);
                out.on_written(id, Ok(()));
                job.on_written(key, true, out);
            }
            Event::Restart { tears_file } => {
                if tears_file {
                    disk.entry(Key::File(spec.id())).and_modify(|file| *file = Bytes::default());
                }
                (*out, *jobs, *writing) = (boot(out.config()), Jobs::default(), BTreeMap::new());
                let key = Key::Job(spec.id());
                disk.get(&key).into_iter().for_each(|record| jobs.restore(key, record, out));
            }
        }
    }

    /// The disk reads at once.
    fn advance(&mut self) {
        let Some(job) = self.jobs.wake(self.spec.id()) else { return };
        let mut has_read = true;
        while std::mem::take(&mut has_read) {
            job.advance(false, &mut self.out);
            for effect in self.out.take_effects() {
                match effect {
                    Effect::Write(id, key, bytes) => _ = self.writing.insert(key, (id, bytes)),
                    Effect::Read(key) => {
                        job.on_read(key, Ok(self.disk.get(&key).cloned()), &mut self.out);
                        has_read = true;
                    }
                    _ => {}
                }
            }
        }
    }

    fn standing(mut self) -> Standing {
        let disk = self.disk.iter().map(|(&key, bytes)| (key, Digest::of(bytes))).collect();
        let Some(job) = self.jobs.wake(self.spec.id()) else {
            return Standing { disk, ..Standing::default() };
        };
        Standing {
            disk,
            writing: self.writing.iter().map(|(&key, (_, bytes))| (key, Digest::of(bytes))).collect(),
            knows_job: true,
            has_file: job.file.is_held(),
            has_crossed: job.has_crossed(),
            was_stored_twice: job.was_stored_twice(),
            lists: listed(job).is_some(),
            votes: stored(job).is_some(),
            would_cross_with_file: {
                job.file.receive(self.file);
                job.has_crossed()
            },
        }
    }
}
