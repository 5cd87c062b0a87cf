//! The operator's folder of keys. Its files must agree, so they change together or not at all.
//!
//! A change is written into a folder of its own, which one rename makes binding. Whoever opens the keys next finishes it.

use anyhow::{Context, Result};
use durable::FolderLock;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

const DRAFT: &str = ".change.draft";
const BINDING: &str = ".change";

/// No other process uses the folder while this lives.
pub struct KeyFolder {
    path: PathBuf,
    _lock: FolderLock,
    /// Opening it finished an earlier command's change.
    pub was_interrupted: bool,
}

impl KeyFolder {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || -> io::Result<_> {
            let lock = FolderLock::wait_for(path)?;
            let was_interrupted = path.join(BINDING).try_exists()?;
            let folder = Self { path: path.into(), _lock: lock, was_interrupted };
            if was_interrupted {
                folder.finish()?;
            }
            Ok(folder)
        };
        open().with_context(|| path.display().to_string())
    }

    /// `write` is given a folder for the new files. An empty one deletes the file of its name.
    pub fn change(&self, write: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let draft = self.path.join(DRAFT);
        let change = || {
            if draft.try_exists()? {
                fs::remove_dir_all(&draft)?;
            }
            durable::create_folder(&draft, 0o700)?;
            write(&draft)?;
            fs::rename(&draft, self.path.join(BINDING))?;
            anyhow::Ok(self.finish()?)
        };
        change()
            .inspect_err(|_| drop(fs::remove_dir_all(&draft)))
            .with_context(|| self.path.display().to_string())
    }

    fn finish(&self) -> io::Result<()> {
        let binding = self.path.join(BINDING);
        durable::sync_folder(&self.path)?;
        for entry in fs::read_dir(&binding)?.collect::<io::Result<Vec<_>>>()? {
            let (place, new) = (self.path.join(entry.file_name()), entry.metadata()?);
            if new.is_dir() || new.len() > 0 {
                fs::rename(entry.path(), place)?;
            } else if place.try_exists()? {
                fs::remove_file(place)?;
            }
        }
        durable::sync_folder(&self.path)?;
        fs::remove_dir_all(binding)
    }
}
