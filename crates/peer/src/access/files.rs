//! Writing files that must be whole, and most of them private.

use std::io;
use std::path::Path;

pub const PRIVATE: u32 = 0o600;

/// The file is never readable beyond `mode`, is never half written, and survives a power cut.
pub fn replace(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    durable::replace(path, text.as_bytes(), mode)
}
