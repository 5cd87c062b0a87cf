//! The fragments of a certificate in the making. They can be huge, so they lie beside the certificate,
//! on the disk that the user chose for it. A saved state vouches for their first bytes, by a hash.

use super::folder::Hash;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

const EXTENSION: &str = "gridwise-partial";

pub fn is_ours(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}

pub struct Fragments {
    pub path: PathBuf,
    /// It stands at the end of what is hashed.
    reader: File,
    hasher: blake3::Hasher,
}

impl Fragments {
    pub fn create(certificate: &Path) -> io::Result<Self> {
        let mut path = std::path::absolute(certificate)?;
        path.as_mut_os_string().push(format!(".{:08x}.{EXTENSION}", rand::random::<u32>()));
        File::create_new(&path)?;
        Self::open(path)
    }

    /// `None` unless the file starts with the bytes that were saved. Whatever follows may be torn, and is cut off.
    pub fn reopen(path: PathBuf, length: u64, hash: Hash) -> Option<Self> {
        let mut fragments = Self::open(path).ok()?;
        let is_intact = fragments.sync(length).is_ok_and(|found| found == hash);
        (is_intact && fragments.reader.set_len(length).is_ok()).then_some(fragments)
    }

    fn open(path: PathBuf) -> io::Result<Self> {
        let reader = File::options().read(true).write(true).open(&path)?;
        Ok(Self { path, reader, hasher: blake3::Hasher::new() })
    }

    pub fn appender(&self) -> io::Result<File> {
        File::options().read(true).append(true).open(&self.path)
    }

    /// Makes the first `length` bytes durable, and returns their hash. Lengths never fall.
    pub fn sync(&mut self, length: u64) -> io::Result<Hash> {
        self.hasher.update_reader((&self.reader).take(length.saturating_sub(self.hasher.count())))?;
        self.reader.sync_data()?;
        Ok(self.hasher.finalize().into())
    }
}
