//! Tells a data directory from a copy of it, such as a backup that was restored. A copy may be an old disk (rule 7).
//!
//! What is in the files is the same, but the file system knows better. An empty file, the anchor, is named after the
//! inodes and times of itself and of the directory, which no copy can keep. A snapshot of a whole file system does.

use protocol::Key;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

const ANCHOR: &str = "anchor-";

/// What became of a directory since it was last anchored.
#[derive(Debug, PartialEq)]
pub enum Provenance {
    Original,
    /// It is new, or an older release wrote it.
    Unanchored,
    Copied,
}

/// `names` are all that it holds.
pub fn provenance(directory: &Path, names: &[String]) -> Provenance {
    let metadata = |name: &String| fs::symlink_metadata(directory.join(name)).ok();
    let anchors: Vec<&String> = names.iter().filter(|name| name.starts_with(ANCHOR)).collect();
    let anchored = match anchors[..] {
        [] => None,
        [anchor] => {
            match metadata(anchor).filter(|file| name_of(directory, file).is_ok_and(|it| it == *anchor)) {
                Some(file) => file.modified().ok(),
                None => return Provenance::Copied,
            }
        }
        _ => return Provenance::Copied,
    };
    // A restore in place may skip the anchor, which never changes. It leaves files that are younger than their contents.
    let is_restored = |file: Metadata| match (file.created(), file.modified()) {
        (Ok(created), Ok(modified)) => created > modified && Some(created) > anchored,
        _ => false,
    };
    let records = names.iter().filter(|name| name.parse::<Key>().is_ok());
    match anchored {
        _ if records.filter_map(metadata).any(is_restored) => Provenance::Copied,
        Some(_) => Provenance::Original,
        None => Provenance::Unanchored,
    }
}

/// From now on the directory is the original. The next write of a record syncs that.
pub fn anchor(directory: &Path, names: &[String]) -> io::Result<()> {
    let draft = directory.join("anchor.draft");
    let name = name_of(directory, &File::create(&draft)?.metadata()?)?;
    fs::rename(draft, directory.join(&name))?;
    let mut older = names.iter().filter(|old| old.starts_with(ANCHOR) && **old != name);
    older.try_for_each(|old| fs::remove_file(directory.join(old)))
}

fn name_of(directory: &Path, anchor: &Metadata) -> io::Result<String> {
    let nanos = |time: io::Result<SystemTime>| {
        time.ok()
            .and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok())
            .unwrap_or_default()
            .as_nanos()
    };
    // Inodes' numbers are used again, and some file systems change them at every mount. Times of birth are better.
    let birth =
        |file: &Metadata| Some(nanos(file.created())).filter(|&it| it > 0).unwrap_or(file.ino().into());
    Ok(format!(
        "{ANCHOR}{:x}-{:x}-{:x}",
        birth(&fs::metadata(directory)?),
        birth(anchor),
        nanos(anchor.modified())
    ))
}
