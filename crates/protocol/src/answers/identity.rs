//! Whom this peer's disk may speak for (rule 7).
//!
//! An identity stands for a disk that has lost nothing since it took it. So one that is a copy, or has a damaged
//! record, takes a new one. It keeps a note of the old ones, and of what is amiss, and `seal` weighs that.

use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::Former;
use crate::base::outbox::Outbox;
use crate::base::record::{is_intact, seal, unseal};
use crate::base::tuning::{MOST_LOST_JOBS, MOST_UNNAMED_FORMERS};
use crate::truth::Jobs;
use crate::{Bytes, Effect, Identity, JobId, Key, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Identities {
    /// Oldest first.
    formers: Vec<Former>,
    /// The one that this boot has given up.
    pub given_up: Option<Identity>,
    /// When to write them, and the present one. `None` once that is done.
    write_at: Option<Time>,
    /// The records that cost the disk its last identity. They go once the new one is stored.
    evidence: Vec<Key>,
}

impl Identities {
    /// `last` is the identity in the record of the keepers, if that is intact. `jobs` are those that could be read.
    pub fn boot(
        last: Option<Identity>,
        epochs: &Epochs,
        records: &[(Key, Bytes)],
        jobs: &Jobs,
        out: &mut Outbox,
    ) -> Self {
        let record = |wanted| records.iter().find(|(key, _)| *key == wanted).map(|(_, bytes)| bytes);
        let stored = record(Key::Identities).and_then(|bytes| unseal::<(Identity, Vec<Former>)>(bytes));
        let is_copy = record(Key::Copied).is_some();
        let may_be_copy = is_copy || record(Key::Linked).is_some();
        let damaged = || records.iter().filter(|(key, _)| key.job().is_some_and(|job| !jobs.knows(job)));
        let mut lost: BTreeSet<JobId> = damaged().filter_map(|(key, _)| key.job()).collect();
        let (noted, mut formers) = stored.clone().map_or((None, Vec::new()), |(one, all)| (Some(one), all));
        // The last boot may have given it up, and then have written the damaged record again.
        let is_given_up = |identity: &Identity| formers.iter().any(|former| former.identity == *identity);
        if let Some(identity) = last.filter(|last| !may_be_copy && lost.is_empty() && !is_given_up(last)) {
            out.restore_identity(identity);
        }
        // Without its record of the keepers, a disk has forgotten the proposals that it vouched for.
        for (identity, is_doubted) in [(noted, noted != last), (last, false)] {
            let is_new = |identity: &Identity| formers.iter().all(|former| former.identity != *identity);
            let former = |identity| Former { identity, is_doubted, lost: BTreeSet::new(), is_original: true };
            formers.extend(identity.filter(is_new).map(former));
        }
        // And its floors, which may have been all that told of a job that it lost before.
        if last.is_none() {
            lost.extend(formers.iter().flat_map(|former| &former.lost).filter(|&&job| !jobs.knows(job)));
        }
        for former in &mut formers {
            former.is_doubted |= is_copy || last.is_none();
            former.is_original &= !may_be_copy;
            former.lost.extend(&lost);
        }
        formers.retain(|former| former.identity != out.identity() && former.lost.len() <= MOST_LOST_JOBS);
        let surplus = formers.len().saturating_sub(MOST_UNNAMED_FORMERS);
        formers.extract_if(..surplus, |former| !is_named(former, epochs)).for_each(drop);

        // A record that could not be read at all, or not be understood, may yet be of use to somebody.
        let torn = damaged().filter(|(_, bytes)| !bytes.is_empty() && !is_intact(bytes)).map(|&(key, _)| key);
        Self {
            write_at: (stored != Some((out.identity(), formers.clone()))).then_some(out.now()),
            given_up: last.or(noted).filter(|&identity| identity != out.identity()),
            formers,
            evidence: torn
                .chain([Key::Copied, Key::Linked].into_iter().filter(|&key| record(key).is_some()))
                .collect(),
        }
    }

    /// Those that a seal may ask about.
    pub fn named_in(&self, epochs: &Epochs) -> Vec<Former> {
        self.formers.iter().filter(|former| is_named(former, epochs)).cloned().collect()
    }

    /// The present one too.
    pub fn all(&self, out: &Outbox) -> Vec<Identity> {
        self.formers.iter().map(|former| former.identity).chain([out.identity()]).collect()
    }

    pub fn on_written(&mut self, synced: bool, out: &Outbox) {
        self.write_at = (!synced).then_some(out.now() + out.timing.back_off());
    }

    /// `is_in_use` says that the record of the keepers has the present identity.
    pub fn advance(&mut self, is_in_use: bool, jobs: &Jobs, out: &mut Outbox) {
        match self.write_at {
            Some(time) if !out.writes.is_pending(Key::Identities) && out.is_due(time) => {
                out.write(Key::Identities, seal(&(out.identity(), &self.formers)))
            }
            // A job that is known again is written again.
            None if is_in_use => {
                let unknown =
                    self.evidence.drain(..).filter(|key| key.job().is_none_or(|job| !jobs.knows(job)));
                unknown.for_each(|key| out.emit(Effect::Delete(key)));
            }
            _ => {}
        }
    }
}

fn is_named(former: &Former, epochs: &Epochs) -> bool {
    epochs.all().flat_map(Epoch::keepers).any(|keeper| keeper.identity == former.identity)
}
