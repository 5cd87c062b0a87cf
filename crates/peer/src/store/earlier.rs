//! What a release before 0.5 left in place of witnesses. It cannot show that the directory is no copy.

use protocol::Key;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// An empty file of 0.3 and 0.4.
pub const ANCHOR: &str = "anchor-";
/// The sticky bit, which a job's file got once its record was there too.
const PAIRED: u32 = 0o1000;

/// The records of jobs that somebody has deleted, by what is left beside them. That release has taken note of
/// those from before its last change of identity.
pub fn vanished_records(folder: &Path, names: &[String]) -> Vec<Key> {
    let metadata = |name: &str| fs::symlink_metadata(folder.join(name)).ok();
    let modified = |file: &Metadata| file.modified().ok();
    let Some(noted) = metadata(&Key::Identities.to_string()) else { return Vec::new() };
    let files = names.iter().filter_map(|name| Some((name.parse().ok()?, metadata(name)?)));
    let records = files.filter_map(|(key, file)| match key {
        _ if modified(&file) <= modified(&noted) => None,
        Key::Ledgers(job) => Some(Key::Job(job)),
        Key::File(job) if file.mode() & PAIRED != 0 => Some(Key::Job(job)),
        _ => None,
    });
    records.filter(|key| matches!(folder.join(key.to_string()).try_exists(), Ok(false))).collect()
}
