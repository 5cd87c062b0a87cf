//! What is left of a disk whose peer has missed a machine's revocation.
//!
//! That peer may have had a job, a proof, a ledger or new keepers from the machine, directly or through others, and
//! cannot tell them from the rest. So of what it has written since the revocation, it keeps no more than a quorum holds.

use crate::answers::KeepersRecord;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::record::{seal, unseal};
use crate::base::verdict::{Mark, Verdict};
use crate::truth::JobRecord;
use crate::{Bytes, JobId, Key};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What some keepers of every quorum hold of every job.
#[derive(Serialize, Deserialize)]
pub(crate) struct Vouched {
    pub epochs: Epochs,
    pub marks: BTreeMap<JobId, Mark>,
}

/// The records to write, or with `None` to delete, in that order. `vouched` is a [`Reply::Vouched`](crate::Reply::Vouched),
/// and `records` are those that a peer boots from. A key `is_new` if it may have been written since the revocation.
/// It can be repeated after a crash.
pub fn keep_only(
    vouched: &[u8],
    records: &[(Key, Bytes)],
    is_new: impl Fn(Key) -> bool,
) -> Option<Vec<(Key, Option<Bytes>)>> {
    let Vouched { epochs: mut theirs, marks } = unseal(vouched)?;
    let keepers = records.iter().find(|(key, _)| *key == Key::Keepers);
    let own =
        keepers.and_then(|(_, bytes)| KeepersRecord::unseal(bytes)).map(|it| it.epochs).unwrap_or_default();
    let jobs = records.iter().filter_map(|(key, bytes)| Some((key.job()?, unseal::<JobRecord>(bytes)?)));
    let (known, unknown): (Vec<_>, Vec<_>) = jobs.partition(|(job, _)| marks.contains_key(job));

    // A quorum does not speak for a rival founding, nor for the other side of a recovery. Those acknowledge jobs too.
    let recoveries = |epochs: &Epochs| epochs.all().map(Epoch::recoveries).max();
    let is_recovered = recoveries(&own).is_some_and(|own| Some(own) != recoveries(&theirs));
    let foundings = theirs.foundings();
    let is_rival = unknown.iter().any(|(_, record)| !foundings.contains(&record.spec.ticket.founding));

    let (mut changes, mut goes_back) = (Vec::new(), theirs.merge(&own));
    for (job, _) in
        unknown.into_iter().filter(|&(job, _)| is_new(Key::Job(job)) && !is_recovered && !is_rival)
    {
        changes.extend(whole(job));
    }
    for (job, mut record) in known {
        let mine = record.verdict.mark();
        // Word of a choice may have yet to reach the keepers' disks.
        let held = if marks[&job].has_tree_of(mine) { marks[&job].with_ballot_of(mine) } else { marks[&job] };
        let is_covered = bears_out(held, mine) || !is_new(Key::Job(job));
        if mine.is_forgotten() && !is_covered {
            goes_back = true;
            changes.extend(whole(job));
            continue;
        }
        if progress(job).iter().any(|&(key, _)| is_new(key)) {
            changes.extend(progress(job));
        }
        if !is_covered {
            let is_unread = record.unread.is_some();
            goes_back |= mine.end.is_some() || is_unread || held.is_final();
            goes_back |= mine.ballot != mine.bare().ballot && held.price() >= mine.price();
            // A tree that this peer has verified needs nobody's word, though its ballot does.
            let trees = if is_unread { Verdict::default() } else { record.verdict };
            let bound = trees.bound.min(held.bound);
            (record.verdict, record.settled) = (Verdict { end: None, bound, ballot: None, ..trees }, false);
        }
        let had_bequest = record.bequest.take_if(|_| is_new(Key::Job(job))).is_some();
        if record.priority.take_if(|_| is_new(Key::Job(job))).is_some() || had_bequest || !is_covered {
            changes.push((Key::Job(job), Some(seal(&record))));
        }
    }
    // It may have voted for what a struck verdict had replaced. Without this record it counts as an old disk (rule 7).
    let keepers = (goes_back && !is_rival).then_some((Key::Keepers, None));
    Some(keepers.into_iter().chain(changes).collect())
}

/// A proof has no bound but its cost, and covers a false one of a dearer tree.
fn bears_out(held: Mark, mine: Mark) -> bool {
    let agrees = match mine.is_proved() {
        true => (mine.end, mine.cost) == (held.end, held.cost),
        false => mine.bound <= Some(held.cost),
    };
    held.covers(mine) && (agrees || !held.is_proved())
}

fn progress(job: JobId) -> [(Key, Option<Bytes>); 4] {
    [Key::Ledgers, Key::Plan, Key::NextPlan, Key::Age].map(|key| (key(job), None))
}

fn whole(job: JobId) -> impl Iterator<Item = (Key, Option<Bytes>)> {
    progress(job).into_iter().chain([(Key::File(job), None), (Key::Job(job), None)])
}
