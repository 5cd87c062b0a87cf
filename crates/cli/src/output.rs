//! Files that a command writes.

use anyhow::{Context, Result, ensure};
use std::collections::HashSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Refuses, before any work is done, outputs that cannot be written or that would destroy an input or each other.
pub fn ensure_usable<'a>(outputs: impl IntoIterator<Item = &'a PathBuf>, inputs: &[&PathBuf]) -> Result<()> {
    let mut places = HashSet::new();
    for output in outputs {
        let folder = output.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        let found = folder.canonicalize().ok().filter(|folder| folder.is_dir());
        let folder = found.with_context(|| format!("{} is not a folder", folder.display()))?;
        ensure!(!output.is_dir(), "{} is a folder", output.display());
        let is_input =
            file_id(output).is_some_and(|id| inputs.iter().any(|input| file_id(input) == Some(id)));
        ensure!(!is_input, "{} is an input, and would be overwritten", output.display());
        ensure!(places.insert((folder, output.file_name())), "{} is named for two outputs", output.display());
    }
    Ok(())
}

pub fn write(path: &Path, fill: impl FnOnce(&mut dyn Write) -> std::io::Result<()>) -> Result<()> {
    let written = File::create(path).map(BufWriter::new).and_then(|mut out| fill(&mut out).and(out.flush()));
    written.with_context(|| path.display().to_string())
}

/// The same for every name of one file.
fn file_id(path: &Path) -> Option<(u64, u64)> {
    path.metadata()
        .ok()
        .filter(|metadata| metadata.is_file())
        .map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Where Gridwise keeps one kind of file for this user: under the XDG `variable`, or else at `default` in the home.
pub fn user_directory(variable: &str, default: &str) -> Option<PathBuf> {
    let chosen = std::env::var_os(variable).filter(|path| !path.is_empty()).map(PathBuf::from);
    Some(chosen.or_else(|| Some(std::env::home_dir()?.join(default)))?.join("gridwise"))
}
