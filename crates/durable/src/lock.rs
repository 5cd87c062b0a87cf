//! Keeps other processes out of a folder, on this machine and on any other that mounts it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

/// `deploy/slurm/site.sbatch` knows this name too.
pub const LOCK_FILE: &str = ".lock";

/// NFS, Lustre and FUSE hand a lock to their server only if it is on a plain file that is open for writing. The folder
/// is locked too, since a full disk may have no room for that file, and it may be deleted.
pub struct FolderLock {
    _folder: File,
    _file: Option<File>,
}

impl FolderLock {
    pub fn wait_for(folder: &Path) -> io::Result<Self> {
        Self::take(folder, File::lock)
    }

    /// Fails with [`ErrorKind::WouldBlock`] if the folder is in use.
    pub fn try_for(folder: &Path) -> io::Result<Self> {
        Self::take(folder, |file| file.try_lock().map_err(io::Error::from))
    }

    fn take(path: &Path, lock: fn(&File) -> io::Result<()>) -> io::Result<Self> {
        use ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull, Unsupported};
        let folder = File::open(path)?;
        lock(&folder)?;
        let (path, mut options) = (path.join(LOCK_FILE), File::options());
        let file = options.append(true).create(true).open(&path).and_then(|file| lock(&file).map(|()| file));
        let file = match file {
            Ok(file) => Some(file),
            // A reader changes nothing, and some shares are mounted without locks.
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | Unsupported) => None,
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) && !path.try_exists()? => None,
            Err(error) => return Err(error),
        };
        Ok(Self { _folder: folder, _file: file })
    }
}

#[test]
fn a_folder_is_in_use_whichever_of_its_two_locks_is_seen() {
    let folder = tempfile::tempdir().unwrap();
    let is_in_use = || FolderLock::try_for(folder.path()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    let held = FolderLock::wait_for(folder.path()).unwrap();
    // All that another machine sees.
    let file = File::open(folder.path().join(LOCK_FILE)).unwrap();
    assert!(is_in_use() && file.try_lock().is_err());
    drop(held);
    for lock in [file, File::open(folder.path()).unwrap()] {
        assert!(!is_in_use());
        lock.lock().unwrap();
        assert!(is_in_use());
    }
}
