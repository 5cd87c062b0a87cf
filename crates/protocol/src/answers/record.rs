//! The record of the keepers. One checksum covers a disk's identity and all that it has promised under it.

use super::floors::Floors;
use crate::base::epochs::Epochs;
use crate::base::record::{seal_in, unseal};
use crate::base::version::{FLOORS, Version};
use crate::{Bytes, Identity};

pub struct KeepersRecord {
    pub identity: Identity,
    pub epochs: Epochs,
    pub floors: Floors,
}

impl KeepersRecord {
    /// Floors are written only while there are any. A version that has none would vote below them, so it gets the disk
    /// under another identity, as one that has lost something.
    pub fn seal(version: Version, identity: Identity, epochs: &Epochs, floors: &Floors) -> Bytes {
        match (floors.is_empty(), version >= FLOORS) {
            (true, _) => seal_in(version, &(identity, epochs)),
            (false, true) => seal_in(version, &(identity, epochs, floors)),
            (false, false) => seal_in(version, &(Identity(search::mix(identity.0)), epochs)),
        }
    }

    pub fn unseal(bytes: &[u8]) -> Option<Self> {
        let bare = || unseal(bytes).map(|(identity, epochs)| (identity, epochs, Floors::default()));
        unseal(bytes).or_else(bare).map(|(identity, epochs, floors)| Self { identity, epochs, floors })
    }

    pub fn convert(bytes: &[u8], to: Version) -> Option<Bytes> {
        Self::unseal(bytes).map(|record| Self::seal(to, record.identity, &record.epochs, &record.floors))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::verdict::Mark;
    use crate::{Digest, PREVIOUS_VERSION, VERSION};

    #[test]
    fn a_disk_keeps_its_identity_only_with_its_floors() {
        let mut floors = Floors::default();
        let kept = |floors: &Floors, version| {
            let bytes = KeepersRecord::seal(version, Identity(1), &Epochs::default(), floors);
            let record = KeepersRecord::unseal(&bytes).unwrap();
            (record.identity == Identity(1), record.floors == *floors)
        };
        assert_eq!([kept(&floors, VERSION), kept(&floors, PREVIOUS_VERSION)], [(true, true); 2]);
        floors.raise(Digest([0; 16]), Mark::of_cost(7));
        assert_eq!([kept(&floors, VERSION), kept(&floors, PREVIOUS_VERSION)], [(true, true), (false, false)]);
    }
}
