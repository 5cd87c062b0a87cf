//! Each job's blocks are files in a folder of their own, so that they are listed and deleted without a walk of all jobs.

use protocol::{Bytes, Digest};
use std::io::{self, ErrorKind};
use std::path::Path;

/// Their digests, one after the other. `None` if there is no such folder.
pub fn list(folder: &Path) -> io::Result<Option<Bytes>> {
    let Some(entries) = unless_missing(folder.read_dir())? else { return Ok(None) };
    let names = entries.flatten().filter_map(|entry| entry.file_name().to_str()?.parse::<Digest>().ok());
    Ok(Some(names.flat_map(|digest| digest.0).collect()))
}

pub fn remove_all(folder: &Path) -> io::Result<()> {
    unless_missing(std::fs::remove_dir_all(folder)).map(drop)
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}
