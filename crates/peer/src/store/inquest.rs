//! What has become of a directory since its peer last ran. The protocol hears of it in the records that it boots from.

use super::Store;
use super::earlier::{ANCHOR, Earlier};
use super::witnesses::{Found, Subject, remove};
use crate::reading::read_at_start;
use protocol::{Bytes, Key};
use std::collections::{BTreeMap, BTreeSet};

/// Stands for a record that is gone. The protocol takes it for a torn one, and so deletes it once it has taken note.
const GONE: &[u8] = b"gone";

impl Store {
    /// `contents` are the hashes of the intact `records`, but for tombstones. A full disk must not keep its peer from
    /// searching, so what cannot be noted now is found again at the next start.
    pub(super) fn hold_inquest(
        &mut self,
        names: &[String],
        mut contents: BTreeMap<Subject, blake3::Hash>,
        records: &mut Vec<(Key, Bytes)>,
    ) {
        let (found, witnesses) = (Found::among(names), self.witnesses.clone());
        let earlier = Earlier { folder: &self.path, names, origins: witnesses.origins };
        // The tally comes last, so without one the witnesses of an upgrade are not all there yet.
        let is_earlier = !found.has(Subject::Tally);
        let is_original = is_earlier && (records.is_empty() || earlier.is_original(records));

        let revocations = read_at_start(&self.path.join(Subject::Revocations.file_name()));
        contents.extend(revocations.as_deref().map(|text| (Subject::Revocations, blake3::hash(text))));
        let is_own = |subject| match contents.get(&subject) {
            Some(contents) => {
                witnesses.bear_out(&found, subject, contents) || (is_original && !found.has(subject))
            }
            None => !found.has(subject),
        };
        self.has_whole_revocations = is_own(Subject::Revocations)
            && (!is_earlier || revocations.as_deref().is_none_or(crate::access::looks_whole));
        let subjects = records.iter().filter_map(|&(key, _)| Subject::of(key));
        let bare = subjects.filter(|subject| !found.has(*subject) && !contents.contains_key(subject)).count();
        // Every change rests on a quorum's revocations, so their loss counts against the whole disk.
        let is_doubted = !(self.has_whole_revocations
            && contents.keys().copied().all(is_own)
            && (is_original || witnesses.are_all_there(&found, bare)));

        let mut gone = BTreeSet::from_iter(found.subjects().filter_map(|subject| match subject {
            Subject::Job(job) => Some(Key::Job(job)),
            _ => None,
        }));
        gone.extend(is_earlier.then(|| earlier.vanished_records()).into_iter().flatten());
        records.iter().for_each(|(key, _)| _ = gone.remove(key));
        records.extend(gone.into_iter().map(|key| (key, GONE.into())));

        if is_doubted {
            tracing::warn!(
                "the data directory is a copy, or has lost files, and may be old: it counts only once it has caught up"
            );
            records.push((Key::Copied, Bytes::default()));
            let _ = remove(&self.path.join(super::IN_TOUCH));
        }
        let is_linked = is_original && !is_doubted && !records.is_empty() && earlier.may_be_linked();
        records.extend(is_linked.then(|| (Key::Linked, Bytes::default())));
        let finding = is_doubted.then_some(Key::Copied).or(is_linked.then_some(Key::Linked));
        // The next write of a record syncs this.
        if finding.is_none_or(|key| self.write(key, &[]).is_ok())
            && witnesses.adopt(&found, &contents, bare).is_ok()
        {
            let anchors = names.iter().filter(|name| name.starts_with(ANCHOR));
            anchors.for_each(|anchor| drop(remove(&self.path.join(anchor))));
            if revocations.is_none() {
                let _ = witnesses.delete(Subject::Revocations);
            }
        }
    }
}
