//! How far a job's file has come. A job's name spreads ahead of it, and its upload may break off at any point.
//!
//! Nothing is acknowledged until two sites have the file, so no keeper answers for a job before it knows of a second.
//! An upload that breaks off has then left no vote, list or floor behind. Once it has answered, it does so whatever
//! becomes of the file.

use crate::base::verdict::Mark;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Upload {
    AtOneSite,
    /// Another site has had the file, or the fleet has no other.
    #[default]
    Abroad,
    /// So has this peer's disk.
    Stored,
    /// The disks of two sites had it before this one did. A boot could not find that out again if only one is left.
    StoredElsewhere,
}

/// What one boot has heard of other disks. Any two sites that hold the file soon find it out again.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Elsewhere {
    #[default]
    Unknown,
    /// A disk of another site has had the job with its file.
    StoredAbroad,
    /// Disks of two sites have.
    StoredTwice,
}

impl Upload {
    /// For a record with this mark. Most marks say as much themselves, which spares a write.
    pub(super) fn beside(self, mark: Mark) -> Self {
        if mark.needed_the_file() && self == Self::Stored { Self::Abroad } else { self }
    }
}

#[test]
fn a_record_that_ends_before_it_is_read() {
    use crate::base::{codec::encode, disk_format::decode};
    let empty_verdict = [None::<()>; 4];
    let fields = (crate::Spec::blank(0), empty_verdict, false, None::<()>, None::<()>);
    let upload = |record: Vec<u8>| decode::<super::JobRecord>(&record).unwrap().upload;
    for format in [10u8, 11] {
        assert_eq!(upload(encode(&(format, &fields))), None);
        assert_eq!(upload(encode(&(format, &fields, Some(Upload::Stored)))), Some(Upload::Stored));
    }
}
