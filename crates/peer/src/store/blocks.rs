//! Each job's blocks are files in a folder of their own, so that they are listed and deleted without a walk of all jobs.
//! So are the pieces of a file that is on its way. One that is whole is read a piece at a time.

use protocol::{Bytes, Digest, MAX_PACKED_BYTES, Manifest};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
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

/// What no peer can have written, such as a folder, is damage, and reads as empty.
pub fn manifest(path: &Path) -> io::Result<Option<Bytes>> {
    let Some(found) = unless_missing(path.symlink_metadata())? else { return Ok(None) };
    match path.is_file() && found.len() <= MAX_PACKED_BYTES as u64 {
        true => {
            let file = File::open(path)?;
            Manifest::of(&file, file.metadata()?.len()).map(|manifest| Some(manifest.encode()))
        }
        false => Ok(Some(Bytes::default())),
    }
}

pub fn span(path: &Path, offset: u32, length: u32) -> io::Result<Option<Bytes>> {
    let Some(mut file) = unless_missing(File::open(path))? else { return Ok(None) };
    let mut bytes = Vec::with_capacity(length as usize);
    file.seek(SeekFrom::Start(offset.into()))?;
    file.take(length.into()).read_to_end(&mut bytes).map(|_| Some(bytes.into()))
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}
