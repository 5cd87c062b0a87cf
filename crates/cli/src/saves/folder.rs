//! One run's folder. It holds `state`, which is replaced whole, a `lock` that the living run holds,
//! the path of its `source`, and with a certificate a link to the `fragments`.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub const EXTENSION: &str = "gridwise-partial";

/// The state is this, a checksum of the rest, a [`Header`] and what the run has found.
const MAGIC: &[u8; 16] = b"gridwise saved 1";

pub type Hash = [u8; 32];

/// What any build can read of a state.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub file: Hash,
    pub settings: Hash,
    pub build: Hash,
    /// Of the fragments that the checkpoint relies on.
    pub proof: Hash,
    pub nodes: u64,
    pub elapsed: Duration,
}

pub struct Folder(pub PathBuf);

/// A folder that no other process is using.
pub struct Locked {
    pub folder: Folder,
    _lock: File,
}

impl Folder {
    pub fn all_in(directory: &Path) -> impl Iterator<Item = Self> + use<> {
        fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| Self(entry.path()))
    }

    /// Where its file was when the run began. It is only for people.
    pub fn source(&self) -> Option<String> {
        fs::read_to_string(self.0.join("source")).ok()
    }

    pub fn name(&self) -> &str {
        self.0.file_name().and_then(|name| name.to_str()).unwrap_or_default()
    }

    pub fn has_state(&self) -> bool {
        self.0.join("state").try_exists().unwrap_or(true)
    }

    /// The time since it was last saved to.
    pub fn age(&self) -> Duration {
        let modified = self.0.metadata().and_then(|metadata| metadata.modified());
        modified.ok().and_then(|time| time.elapsed().ok()).unwrap_or_default()
    }

    /// The header, and the checkpoint's bytes.
    pub fn read(&self) -> Result<(Header, Vec<u8>)> {
        let bytes = fs::read(self.0.join("state"))?;
        let rest = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk::<32>);
        let (_, body) = rest.filter(|(sum, body)| blake3::hash(body) == **sum).context("it is damaged")?;
        let (header, checkpoint) = postcard::take_from_bytes(body)?;
        Ok((header, checkpoint.to_vec()))
    }

    pub fn fragments(&self) -> Option<PathBuf> {
        // The target will be cut and deleted, so it had better be ours.
        fs::read_link(self.0.join("fragments")).ok().filter(|path| is_ours(path))
    }

    pub fn lock(self) -> Result<Locked> {
        let lock = File::options().create(true).append(true).open(self.0.join("lock"))?;
        let outcome = lock.try_lock();
        // Where the file system has no locks, saving still matters more.
        ensure!(!matches!(outcome, Err(fs::TryLockError::WouldBlock)), "another process is using it");
        Ok(Locked { folder: self, _lock: lock })
    }
}

impl Locked {
    /// Only its owner can read it, since a plan gives the network away.
    pub fn create(directory: &Path, prefix: &str, source: &Path) -> Result<Self> {
        let path = directory.join(format!("{prefix}{:08x}", rand::random::<u32>()));
        durable::create_folder(&path, 0o700)?;
        let locked = Folder(path).lock()?;
        fs::write(locked.folder.0.join("source"), source.display().to_string())?;
        Ok(locked)
    }

    /// A crash at any moment leaves the old state or the new.
    pub fn write(&self, header: &Header, checkpoint: &impl Serialize) -> Result<()> {
        let (path, body) = (&self.folder.0, postcard::to_stdvec(&(header, checkpoint))?);
        let mut file = durable::Draft::named(path.join("state.new"), &path.join("state"))?;
        [&MAGIC[..], blake3::hash(&body).as_bytes(), &body]
            .iter()
            .try_for_each(|part| file.write_all(part))?;
        Ok(file.commit()?)
    }

    /// From now on the file goes when the folder does.
    pub fn adopt_fragments(&self, path: &Path) -> io::Result<()> {
        if self.folder.fragments().as_deref() == Some(path) {
            return Ok(());
        }
        self.remove_fragments();
        symlink(path, self.folder.0.join("fragments"))
    }

    pub fn remove(self) {
        self.remove_fragments();
        let _ = fs::remove_dir_all(&self.folder.0);
    }

    fn remove_fragments(&self) {
        for path in self.folder.fragments().into_iter().chain([self.folder.0.join("fragments")]) {
            let _ = fs::remove_file(path);
        }
    }
}

pub fn is_ours(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}
