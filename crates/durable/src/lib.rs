//! The one way to write a file that must not be lost: write beside it, sync, rename, and sync the folder.
//!
//! Whatever fails, and whenever the power goes, the name holds the whole old file or the whole new one.

mod lock;

pub use lock::{FolderLock, LOCK_FILE};

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// A file's next contents. They are thrown away unless it is [committed](Self::commit).
pub struct Draft {
    file: File,
    /// `None` once it has been renamed.
    own: Option<PathBuf>,
    path: PathBuf,
}

impl Draft {
    /// It is never readable beyond `mode`, less the umask.
    pub fn new(path: &Path, mode: u32) -> io::Result<Self> {
        let mut attempt = 0;
        loop {
            let own = folder_of(path).join(format!(".gridwise-{}-{attempt}.draft", std::process::id()));
            match File::options().read(true).write(true).create_new(true).mode(mode).open(&own) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => attempt += 1,
                file => return Ok(Self { file: file?, own: Some(own), path: path.into() }),
            }
        }
    }

    /// For a folder with one writer, whose next draft of that name clears away what a crash has left.
    pub fn named(own: PathBuf, path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::create(&own)?, own: Some(own), path: path.into() })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// On success the contents survive a power cut.
    pub fn commit(&mut self) -> io::Result<()> {
        self.commit_by(|rename| rename())
    }

    /// For a caller with other names to change in the folder. It is handed the rename, and one sync covers them all.
    pub fn commit_by(
        &mut self,
        around: impl FnOnce(&mut dyn FnMut() -> io::Result<()>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.file.sync_all()?;
        around(&mut || self.rename())?;
        sync_folder(folder_of(&self.path))
    }

    /// Until the folder is next synced, a power cut may bring the old contents back.
    pub fn put_in_place(&mut self) -> io::Result<()> {
        self.file.sync_all()?;
        self.rename()
    }

    fn rename(&mut self) -> io::Result<()> {
        self.own.iter().try_for_each(|own| fs::rename(own, &self.path))?;
        self.own = None;
        Ok(())
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = self.own.as_ref().map(fs::remove_file);
    }
}

pub fn replace(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let mut draft = Draft::new(path, mode)?;
    draft.write_all(bytes)?;
    draft.commit()
}

/// With its missing parents. A folder that a power cut can take away would take its synced files along.
pub fn create_folder(path: &Path, mode: u32) -> io::Result<()> {
    if path == Path::new("") || (path.try_exists()? && path.is_dir()) {
        return Ok(());
    }
    path.parent().iter().try_for_each(|parent| create_folder(parent, mode))?;
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    // Or the next try would find it, and take it for synced.
    sync_folder(folder_of(path)).inspect_err(|_| drop(fs::remove_dir(path)))
}

/// Makes the names in it last.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match File::open(path).and_then(|folder| folder.sync_all()) {
        // Some network shares sync no folders, and a drop box may not be opened. Nothing more can be done there.
        Err(error) if matches!(error.kind(), InvalidInput | Unsupported | PermissionDenied) => Ok(()),
        outcome => outcome,
    }
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_committed_draft_changes_the_file_and_none_is_left_behind() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("new/deep/plan");
        create_folder(folder_of(&path), 0o700).unwrap();
        replace(&path, b"old", 0o600).unwrap();
        let [mut kept, mut dropped] = [(); 2].map(|()| Draft::new(&path, 0o600).unwrap());
        kept.write_all(b"new").unwrap();
        dropped.write_all(b"half").unwrap();
        drop(dropped);
        assert_eq!(fs::read(&path).unwrap(), b"old");
        kept.commit().unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(fs::read_dir(folder_of(&path)).unwrap().count(), 1);
    }

    #[test]
    fn a_folder_that_cannot_be_looked_at_is_not_taken_for_a_missing_one() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("loop");
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let [made, seen] = [create_folder(&path, 0o700).err(), fs::metadata(&path).err()];
        assert_eq!(made.unwrap().kind(), seen.unwrap().kind());
    }
}
