//! What a packed file begins with.

pub const MAGIC: &[u8] = b"GWPK";

/// Raised when an earlier release could not read what this one writes. Every later release reads this one.
pub const FORMAT: u64 = 1;
