//! How revocations are numbered, so that one from a backup passes all that a lost copy of the authority has issued.
//!
//! A credential's number is just above its name's last revocation. Numbers fall into **eras**. A first revocation stays
//! in its name's era, and one that opens the next is signed only once a quorum has stored one of the era before. So no
//! copy has ever issued anything beyond the era after the fleet's, and two long steps pass it all. No clock is read.

use std::ops::Range;

/// Above every date by which earlier builds numbered their credentials.
const FIRST: u64 = 1 << 42;
const LENGTH: u64 = 1 << 26;
/// That clears what a lost copy has issued since the same revocation, and two copies hardly draw the same.
const SHORT_STEP: Range<u64> = 1 << 10..1 << 16;

/// No credential is numbered above this, so that a thousand eras are left to revoke it in.
pub const LAST_CREDENTIAL: u64 = 2 * FIRST - 1000 * LENGTH;

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Short,
    /// Only once a quorum has stored the name's last revocation.
    Long,
}

impl Step {
    /// `last` is the name's greatest number so far.
    pub fn after(self, last: Option<u64>) -> u64 {
        match self {
            Self::Long => (era(last) + 1) * LENGTH + rand::random_range(0..LENGTH / 2),
            Self::Short if let Some(last @ FIRST..) = last => last + rand::random_range(SHORT_STEP),
            Self::Short => FIRST + rand::random_range(0..LENGTH / 2),
        }
    }
}

/// Whether the name's `last` revocation shows that a quorum has stored one of this credential. Those from before the eras
/// cannot, and are believed.
pub fn has_succeeded(credential: Option<u64>, last: Option<u64>) -> bool {
    last < Some(FIRST) || era(last) > era(credential)
}

pub fn era(number: Option<u64>) -> u64 {
    number.unwrap_or(0).max(FIRST) / LENGTH
}
