//! Files that a command writes.

use anyhow::{Result, ensure};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Refuses, before any work is done, an output that cannot be written or that would destroy an input.
pub fn ensure_usable<'a>(output: &Path, inputs: impl IntoIterator<Item = &'a Path>) -> Result<()> {
    let folder = output.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    ensure!(folder.is_dir(), "{} is not a folder", folder.display());
    ensure!(!output.is_dir(), "{} is a folder", output.display());
    let is_input =
        file_id(output).is_some_and(|id| inputs.into_iter().any(|input| file_id(input) == Some(id)));
    ensure!(!is_input, "{} is an input, and would be overwritten", output.display());
    Ok(())
}

/// The same for every name of one file.
fn file_id(path: &Path) -> Option<(u64, u64)> {
    path.metadata()
        .ok()
        .filter(|metadata| metadata.is_file())
        .map(|metadata| (metadata.dev(), metadata.ino()))
}
