//! The fragments of a certificate in the making. They can be huge, so they lie beside the certificate,
//! on the disk that the user chose for it. A saved state vouches for their first bytes, by a hash.

use super::folder::{EXTENSION, Hash};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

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
        durable::sync_folder(durable::folder_of(&path)).inspect_err(|_| drop(std::fs::remove_file(&path)))?;
        Self::open(path)
    }

    /// `None` unless the file starts with the bytes that were saved. Whatever follows may be torn, and is cut off.
    /// One that cannot be read now may be whole, so that is an error.
    pub fn reopen(path: &Path, length: u64, hash: Hash) -> io::Result<Option<Self>> {
        let mut fragments = match Self::open(path.into()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let is_intact = fragments.sync(length)? == hash;
        is_intact.then(|| fragments.reader.set_len(length).map(|()| fragments)).transpose()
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
