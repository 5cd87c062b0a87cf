//! Rewrites a record for another version, so that a disk follows its peer up and back.

use crate::base::epochs::Epochs;
use crate::base::record::{seal_in, unseal};
use crate::truth::{Checkpoint, JobRecord};
use crate::{Bytes, Identity, Key, PeerId, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// `None` if there is nothing to do: it is in that version already, or has none, or cannot be read.
pub fn convert(key: Key, record: &[u8], to: Version) -> Option<Bytes> {
    let reseal = match key {
        Key::Roster => reseal::<Vec<(PeerId, Identity)>>,
        Key::Filled => reseal::<()>,
        Key::Keepers => reseal::<(Identity, Epochs)>,
        Key::Job(_) => reseal::<JobRecord>,
        Key::Ledgers(_) => reseal::<Checkpoint>,
        Key::File(_) | Key::Plan(_) => return None,
    };
    (record.first() != Some(&to)).then(|| reseal(record, to))?
}

fn reseal<T: Serialize + DeserializeOwned>(record: &[u8], to: Version) -> Option<Bytes> {
    unseal::<T>(record).map(|value| seal_in(to, &value))
}
