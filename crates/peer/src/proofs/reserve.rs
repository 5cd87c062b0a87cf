//! Proofs may take terabytes, and must never take the room that answers need.

use std::fs::File;
use std::io::{self, Write};

pub const RESERVE_BYTES: u64 = 1 << 30;

/// The free bytes of the disk that a file is on. Tests give a disk of their own.
pub type Gauge = fn(&File) -> io::Result<u64>;

pub fn free_bytes(file: &File) -> io::Result<u64> {
    let disk = rustix::fs::fstatvfs(file)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// A file that refuses any write that would reach into the reserve, whoever else has filled the disk meanwhile.
pub struct SparingFile {
    pub file: File,
    pub free_bytes: Gauge,
}

impl Write for SparingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if (self.free_bytes)(&self.file)? < RESERVE_BYTES + bytes.len() as u64 {
            return Err(io::Error::other("the disk is nearly full"));
        }
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
