//! Tells a restart of the process from a snapshot that has rolled its disk back (rule 7).
//!
//! Nothing on the disk can, but the machine's memory outlives a process. So each synced write is counted twice before
//! anybody hears of it: in the data directory, and in a file of a tmpfs. If a start finds that the two agree, the disk has
//! all that the last boot stored. Any failure only makes them differ, as a reboot does.

use crate::lock;
use protocol::Incarnation;
use rustix::fs::{OFlags, fstatfs};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

pub const ON_DISK: &str = "baton";
const IN_MEMORY: &str = "gridwise-baton-";
/// A peer may restart so often before the keepers have taken it back in.
const MOST_ANCESTORS: usize = 14;
/// A directory that seems gone may only be in another mount namespace. Its peer then goes on counting.
pub const ABANDONED: Duration = Duration::from_secs(600);
const WORD: usize = size_of::<u64>();

/// The count, and then the boots from the latest back, or zeros. In memory the path of the data directory follows.
type Words = [u64; 2 + MOST_ANCESTORS];

pub struct Baton {
    pub incarnation: Incarnation,
    /// The disk has all that these boots stored.
    pub ancestors: Vec<Incarnation>,
    copies: Mutex<Option<Copies>>,
}

struct Copies {
    disk: File,
    memory: File,
    words: Words,
}

impl Baton {
    /// For whoever has locked the `folder`.
    pub fn take(folder: &Path) -> Self {
        let incarnation = rand::random();
        let copies = Copies::open(folder, incarnation).ok();
        let ancestors = copies.iter().flat_map(|it| &it.words[2..]).copied().filter(|&boot| boot != 0);
        Self { incarnation, ancestors: ancestors.collect(), copies: copies.into() }
    }

    /// Call it after the sync, or a snapshot could have the count without the write.
    pub fn count_write(&self) {
        if let Some(copies) = &mut *lock(&self.copies) {
            // The disk may have been rolled back under this process, and the new count would hide that.
            if read(&copies.disk).ok() != Some(copies.words) {
                copies.words[1..].fill(0);
            }
            copies.words[0] += 1;
            let _ = copies.write();
        }
    }
}

impl Copies {
    fn open(folder: &Path, incarnation: Incarnation) -> io::Result<Self> {
        let folder = folder.canonicalize()?;
        let _ = sweep();
        let memory = open_own(&path_in_memory(&folder), true)?;
        memory.write_all_at(folder.as_os_str().as_bytes(), size_of::<Words>() as u64)?;
        let disk = open(&folder.join(ON_DISK), true)?;
        let mut words = Words::default();
        words[1] = incarnation;
        // The process may have died between the two counts.
        if let (Ok([stored, its_boots @ ..]), Ok([counted, boots @ ..])) = (read(&disk), read(&memory))
            && its_boots == boots
            && stored.wrapping_sub(counted) <= 1
        {
            words[2..].copy_from_slice(&boots[..MOST_ANCESTORS]);
        }
        let copies = Self { disk, memory, words };
        copies.write().map(|()| copies)
    }

    fn write(&self) -> io::Result<()> {
        let write = |file: &File| file.write_all_at(self.words.map(u64::to_le_bytes).as_flattened(), 0);
        // Memory must move on even if the disk does not.
        write(&self.disk).and(write(&self.memory))
    }
}

fn read(file: &File) -> io::Result<Words> {
    let mut bytes = [[0; WORD]; 2 + MOST_ANCESTORS];
    file.read_exact_at(bytes.as_flattened_mut(), 0).map(|()| bytes.map(u64::from_le_bytes))
}

/// systemd empties a dynamic user's part of `/dev/shm` whenever the service stops.
fn tmpfs() -> PathBuf {
    std::env::var_os("RUNTIME_DIRECTORY").map_or("/dev/shm".into(), PathBuf::from)
}

pub fn path_in_memory(folder: &Path) -> PathBuf {
    tmpfs().join(format!("{IN_MEMORY}{}", blake3::hash(folder.as_os_str().as_bytes())))
}

fn open(path: &Path, creates: bool) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    File::options().read(true).write(true).create(creates).mode(0o600).custom_flags(flags).open(path)
}

/// Any user may put files there.
fn open_own(path: &Path, creates: bool) -> io::Result<File> {
    let file = open(path, creates)?;
    let about = file.metadata()?;
    let is_own = about.is_file() && about.nlink() == 1 && about.uid() == rustix::process::geteuid().as_raw();
    let is_memory = i128::from(fstatfs(&file)?.f_type) == i128::from(libc::TMPFS_MAGIC);
    (is_own && is_memory).then_some(file).ok_or(io::ErrorKind::PermissionDenied.into())
}

/// Frees the memory of this user's data directories that are gone.
fn sweep() -> io::Result<()> {
    let remove_if_orphaned = |path: PathBuf| {
        if path.symlink_metadata()?.modified()?.elapsed().unwrap_or_default() < ABANDONED {
            return Ok(());
        }
        let mut bytes = Vec::new();
        open_own(&path, false)?.read_to_end(&mut bytes)?;
        match bytes.get(size_of::<Words>()..) {
            Some(folder) if !fs::exists(OsStr::from_bytes(folder))? => fs::remove_file(path),
            _ => Ok(()),
        }
    };
    let entries = fs::read_dir(tmpfs())?.flatten();
    for entry in entries.filter(|entry| entry.file_name().as_bytes().starts_with(IN_MEMORY.as_bytes())) {
        let _ = remove_if_orphaned(entry.path());
    }
    Ok(())
}
