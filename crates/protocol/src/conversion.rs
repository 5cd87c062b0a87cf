//! Rewrites a record of an earlier release in today's format, and reads what the host must know of records.

use crate::answers::KeepersRecord;
use crate::base::message::Former;
use crate::base::record::{seal, unseal};
use crate::truth::{Checkpoint, JobRecord};
use crate::{Bytes, DISK_FORMAT, Identity, Key, PeerId, Site};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// `None` if there is nothing to do: it is in today's format already, or has none, or cannot be read.
pub fn convert(key: Key, record: &[u8]) -> Option<Bytes> {
    let reseal = match key {
        Key::Roster => reseal::<Vec<(PeerId, Identity)>>,
        Key::Filled => reseal::<()>,
        Key::Keepers => KeepersRecord::convert,
        Key::Identities => reseal::<(Identity, Vec<Former>)>,
        Key::Job(_) => reseal::<JobRecord>,
        Key::Age(_) => reseal::<std::time::Duration>,
        Key::Ledgers(_) => reseal::<Checkpoint>,
        Key::File(_)
        | Key::Block(..)
        | Key::Blocks(_)
        | Key::Piece(..)
        | Key::Pieces(_)
        | Key::Manifest(_)
        | Key::Span(..)
        | Key::Room(_)
        | Key::Plan(_)
        | Key::NextPlan(_)
        | Key::Copied
        | Key::Linked
        | Key::Pulse => return None,
    };
    (record.first() != Some(&DISK_FORMAT)).then(|| reseal(record))?
}

fn reseal<T: Serialize + DeserializeOwned>(record: &[u8]) -> Option<Bytes> {
    unseal::<T>(record).map(|value| seal(&value))
}

/// An ended job's record without its tree, which serves for a boot and for nothing else. `None` for any other record.
pub fn abridge(key: Key, record: &[u8]) -> Option<Bytes> {
    let Key::Job(_) = key else { return None };
    let mut job = unseal::<JobRecord>(record).filter(|job| job.verdict.end.is_some())?;
    job.verdict.abridge();
    Some(seal(&job))
}

pub fn record_of_sites(names: &[String]) -> Bytes {
    seal(&names)
}

/// `None` if it is damaged.
pub fn sites_of_record(record: &[u8]) -> Option<Vec<String>> {
    unseal(record)
}

/// How many sites the fleet had at least, by these records.
pub fn sites_named(records: &[(Key, Bytes)]) -> usize {
    let peers = |(key, record): &(Key, Bytes)| -> Option<Vec<PeerId>> {
        Some(match key {
            Key::Keepers => {
                let epochs = KeepersRecord::unseal(record)?.epochs;
                epochs.all().flat_map(|epoch| epoch.keepers()).map(|keeper| keeper.peer).collect()
            }
            Key::Job(_) => {
                unseal::<JobRecord>(record)?.spec.ticket.founders.iter().map(|it| it.peer).collect()
            }
            _ => return None,
        })
    };
    records.iter().filter_map(peers).flatten().map(|peer| usize::from(peer.site) + 1).max().unwrap_or(0)
}

/// The sites in which the peer that wrote these records has listed itself.
pub fn sites_of_writer(records: &[(Key, Bytes)]) -> Vec<Site> {
    let me = KeepersRecord::unseal(record(Key::Keepers, records)).map(|record| record.identity);
    roster(records)
        .into_iter()
        .filter(|&(_, identity)| Some(identity) == me)
        .map(|(peer, _)| peer.site)
        .collect()
}

/// Those of the peers that their writer knew.
pub fn addresses_named(records: &[(Key, Bytes)]) -> Vec<std::net::SocketAddr> {
    roster(records).into_iter().map(|(peer, _)| peer.address).collect()
}

fn roster(records: &[(Key, Bytes)]) -> Vec<(PeerId, Identity)> {
    unseal(record(Key::Roster, records)).unwrap_or_default()
}

fn record(wanted: Key, records: &[(Key, Bytes)]) -> &[u8] {
    records.iter().find(|(key, _)| *key == wanted).map_or(&[], |(_, record)| record)
}

/// Whether it is the intact record of a forgotten job.
pub fn is_tombstone(record: &[u8]) -> bool {
    unseal::<JobRecord>(record).is_some_and(|record| record.verdict.mark().is_forgotten())
}
