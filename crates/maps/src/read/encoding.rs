//! How a file of text is written, whatever its format.

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};

/// DOS ended a text so, and `copy` and some databases still do.
pub const CTRL_Z: char = '\x1a';

/// By its mark, or else by its first letter, which is nearly always one of ASCII.
pub fn utf_16(bytes: &[u8]) -> Option<&'static Encoding> {
    match (Encoding::for_bom(bytes), bytes) {
        (Some((marked, _)), _) => Some(marked).filter(|&own| own != UTF_8),
        (_, [_, 0, ..]) => Some(UTF_16LE),
        (_, [0, _, ..]) => Some(UTF_16BE),
        _ => None,
    }
}
