//! What this peer's workers have proved: `proofs/JOB/PLAN.0` is a plan, and `PLAN.BOOT` a log of fragments.
//!
//! Nothing is synced. What a crash takes is searched again when the certificate is wanted.

use super::entry::Entry;
use super::reserve::{self, Gauge, SparingFile};
use crate::lock;
use protocol::{Digest, JobId, ProofPiece};
use search::Archive;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// One of these at a time crosses a slow link, where it takes 20 ms.
pub const CHUNK_BYTES: u64 = 128 << 10;

pub struct Shelf {
    directory: PathBuf,
    limit: u64,
    free_bytes: Gauge,
    /// Each boot has logs of its own, so that none goes on after a torn end.
    boot: u64,
    stock: Mutex<Stock>,
}

struct Stock {
    bytes: u64,
    /// Jobs of which nothing more is kept.
    closed: HashSet<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    pub plan: Digest,
    /// The boot that wrote this log, or 0 for the plan itself.
    boot: u64,
}

impl Name {
    fn of_plan(plan: Digest) -> Self {
        Self { plan, boot: 0 }
    }

    pub fn is_log(self) -> bool {
        self != Self::of_plan(self.plan)
    }
}

/// What one peer may ask of another's shelf.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Question {
    /// The answer is a list of names and lengths.
    List(JobId),
    /// The answer is up to [`CHUNK_BYTES`].
    Read { job: JobId, name: Name, offset: u64 },
}

impl Shelf {
    pub fn open(data: &Path, limit: u64) -> Self {
        let directory = data.join("proofs");
        let bytes = listing(&directory).flat_map(|job| listing(&job)).map(|file| length(&file)).sum();
        let stock = Mutex::new(Stock { bytes, closed: HashSet::new() });
        Self {
            directory,
            limit,
            free_bytes: reserve::free_bytes,
            boot: rand::random_range(1..u64::MAX),
            stock,
        }
    }

    /// A full or broken disk is logged once a job, and the search goes on.
    pub fn keep(&self, ProofPiece { job, plan, plan_bytes, fragment }: ProofPiece) {
        let entry = fragment.and_then(|(part, best, fragment)| {
            Entry {
                part,
                best: (*best).clone(),
                finished: fragment.finished.to_bytes(),
                bytes: fragment.bytes,
            }
            .encode()
        });
        let mut stock = lock(&self.stock);
        if stock.closed.contains(&job) {
            return;
        }
        let mut write = || {
            let plan_file = self.file(job, Name::of_plan(plan));
            // Its author's copy may be longer, by the proof of presolve.
            if length(&plan_file) < plan_bytes.len() as u64 {
                fs::create_dir_all(self.directory.join(job.to_string()))?;
                self.write(&mut stock, File::create(plan_file)?, &plan_bytes)?;
            }
            let Some(entry) = &entry else { return Ok(()) };
            let log = self.file(job, Name { plan, boot: self.boot });
            self.write(&mut stock, File::options().create(true).append(true).open(log)?, entry)
        };
        if let Err(error) = write() {
            tracing::warn!(%job, "this peer keeps no more of the job's proof: {error}");
            stock.closed.insert(job);
        }
    }

    pub(super) fn discard(&self, job: JobId) {
        let (mut stock, directory) = (lock(&self.stock), self.directory.join(job.to_string()));
        stock.closed.insert(job);
        stock.bytes = stock.bytes.saturating_sub(listing(&directory).map(|file| length(&file)).sum());
        let _ = fs::remove_dir_all(directory);
    }

    /// Both are encoded. What cannot be read is not there.
    pub fn answer(&self, question: &[u8]) -> Vec<u8> {
        match postcard::from_bytes(question) {
            Ok(Question::List(job)) => postcard::to_stdvec(&self.list(job)).unwrap_or_default(),
            Ok(Question::Read { job, name, offset }) => self.read(job, name, offset).unwrap_or_default(),
            Err(_) => Vec::new(),
        }
    }

    /// A nameless file for a certificate's fragments, and the archive that fills it.
    pub(super) fn draft(&self) -> io::Result<(SparingFile, Archive)> {
        fs::create_dir_all(&self.directory)?;
        let file = tempfile::tempfile_in(&self.directory)?;
        let output = SparingFile { file: file.try_clone()?, free_bytes: self.free_bytes };
        Ok((SparingFile { file, free_bytes: self.free_bytes }, Archive::new(output, self.limit)))
    }

    fn write(&self, stock: &mut Stock, file: File, bytes: &[u8]) -> io::Result<()> {
        let total = stock.bytes.saturating_add(bytes.len() as u64);
        if total > self.limit {
            return Err(io::Error::other("it has reached --proof-limit"));
        }
        SparingFile { file, free_bytes: self.free_bytes }.write_all(bytes)?;
        stock.bytes = total;
        Ok(())
    }

    fn list(&self, job: JobId) -> Vec<(Name, u64)> {
        let described = |file: PathBuf| {
            let (plan, boot) = file.file_name()?.to_str()?.split_once('.')?;
            Some((Name { plan: plan.parse().ok()?, boot: boot.parse().ok()? }, length(&file)))
        };
        listing(&self.directory.join(job.to_string())).filter_map(described).collect()
    }

    fn read(&self, job: JobId, name: Name, offset: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut chunk) = (File::open(self.file(job, name))?, Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        file.take(CHUNK_BYTES).read_to_end(&mut chunk)?;
        Ok(chunk)
    }

    fn file(&self, job: JobId, Name { plan, boot }: Name) -> PathBuf {
        self.directory.join(format!("{job}/{plan}.{boot}"))
    }
}

fn listing(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn length(file: &Path) -> u64 {
    file.metadata().map_or(0, |file| file.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::{Fragment, Trie};
    use std::cell::Cell;

    thread_local!(static FREE_BYTES: Cell<u64> = const { Cell::new(0) });

    #[test]
    fn proofs_leave_a_gibibyte_of_the_disk_free() {
        let data = tempfile::tempdir().unwrap();
        let shelf = Shelf { free_bytes: |_| Ok(FREE_BYTES.get()), ..Shelf::open(data.path(), u64::MAX) };
        FREE_BYTES.set(1 << 40);
        let (certificate, archive) = shelf.draft().unwrap();
        let fragment = Fragment { finished: Trie::finished(1), bytes: vec![0; 100] };
        for (index, spare_bytes, shelved, collected) in [(0, 100, 100, 100), (1, 99, 0, 100)] {
            FREE_BYTES.set((1 << 30) + spare_bytes);
            let job = Digest([index; 16]);
            shelf.keep(ProofPiece { job, plan: job, plan_bytes: vec![0; 100].into(), fragment: None });
            archive.keep(index.into(), &fragment);
            assert_eq!(shelf.list(job)[0].1, shelved);
            assert_eq!(certificate.file.metadata().unwrap().len(), collected);
        }
        assert!(archive.trouble().unwrap().to_string().contains("nearly full"));
    }
}
