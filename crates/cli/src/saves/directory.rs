//! The directory of saved runs: which of them a run may continue, and which are no longer needed.
//!
//! Each run has a folder of its own, so a run that starts afresh never overwrites a longer one.

use super::folder::{Folder, Hash, Header, Locked};
use anyhow::{Context, Result, ensure};
use local::Checkpoint;
use protocol::Found;
use search::Cost;
use std::cell::OnceCell;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The directory, as seen by the runs of one file under one set of settings.
pub struct Directory {
    path: PathBuf,
    /// Where the file was read from.
    source: PathBuf,
    file: Hash,
    settings: Hash,
    build: OnceCell<Hash>,
}

/// A run of this file that can be read.
pub struct Usable {
    pub folder: Folder,
    pub header: Header,
    pub found: Found,
    pub unchecked_bound: Cost,
}

impl Usable {
    /// Nodes start again with each plan, and seconds pass while nothing is done. So both only break ties.
    fn progress(&self) -> impl Ord + use<> {
        (self.found.lower_bound().max(self.unchecked_bound), self.header.nodes, self.header.elapsed)
    }

    fn leaves_nothing_to(&self, other: &Self) -> bool {
        self.found.covers(&other.found) && self.header.nodes >= other.header.nodes
    }
}

impl Directory {
    pub fn new(path: PathBuf, source: &Path, file: Hash, settings: Hash) -> Self {
        let source = std::path::absolute(source).unwrap_or_else(|_| source.into());
        Self { path, source, file, settings, build: OnceCell::new() }
    }

    pub fn create(&self) -> Result<Locked> {
        Locked::create(&self.path, &self.prefix(), &self.source)
    }

    pub fn header(&self, proof: Hash, nodes: u64, elapsed: Duration) -> Result<Header> {
        Ok(Header { file: self.file, settings: self.settings, build: self.build()?, proof, nodes, elapsed })
    }

    /// An error says why nothing of that run can be used. A folder's name is only a hint.
    pub fn read(&self, folder: &Folder) -> Result<(Header, Checkpoint, Found)> {
        let (header, checkpoint) = folder.read()?;
        ensure!(header.file == self.file, "it is of another file");
        let fault =
            if self.is_own(&header) { "it is damaged" } else { "a later release of gridwise saved it" };
        let checkpoint = Checkpoint::decode(&checkpoint).context(fault)?;
        let found = checkpoint.found().context(fault)?;
        Ok((header, checkpoint, found))
    }

    pub fn has_same_settings(&self, header: &Header) -> bool {
        header.settings == self.settings
    }

    pub fn has_run(&self) -> bool {
        self.named(&self.prefix()).any(|folder| folder.has_state())
    }

    /// Whether this build saved it, with these settings. Only then is it believed without a look at the instance.
    pub fn is_own(&self, header: &Header) -> bool {
        self.has_same_settings(header) && self.build().is_ok_and(|build| build == header.build)
    }

    /// The file's runs under any settings, the furthest last.
    pub fn usable(&self) -> Vec<Usable> {
        self.usable_named(&short(&self.file))
    }

    fn usable_named(&self, prefix: &str) -> Vec<Usable> {
        let read = |folder| {
            let (header, checkpoint, found) = self.read(&folder).ok()?;
            Some(Usable { folder, header, found, unchecked_bound: checkpoint.unchecked_bound })
        };
        let mut runs: Vec<_> = self.named(prefix).filter_map(read).collect();
        runs.sort_by_key(Usable::progress);
        runs
    }

    /// The file's other runs, each with the reason.
    pub fn unusable(&self) -> Vec<(Folder, anyhow::Error)> {
        let fault = |folder| self.read(&folder).err().map(|fault| (folder, fault));
        self.named(&short(&self.file)).filter(Folder::has_state).filter_map(fault).collect()
    }

    /// Deletes the runs that another has overtaken in its tree, its bound and its nodes, or that never saved.
    /// Another build's may be good for that build, and stay.
    pub fn tidy(&self) {
        // A region's run takes seconds to read.
        if self.named(&self.prefix()).count() == 1
            && self.named(&self.prefix()).all(|folder| folder.has_state())
        {
            return;
        }
        let (mut kept, mut overtaken) = (Vec::<Usable>::new(), Vec::new());
        for run in self.usable_named(&self.prefix()).into_iter().rev().filter(|run| self.is_own(&run.header))
        {
            let is_overtaken = kept.iter().any(|other| other.leaves_nothing_to(&run));
            if is_overtaken { overtaken.push(run) } else { kept.push(run) }
        }
        // Its process may have saved once more before it let go.
        let is_unchanged =
            |locked: &Locked, saved| locked.folder.read().is_ok_and(|(now, _)| now.elapsed == saved);
        for Usable { folder, header, .. } in overtaken {
            folder
                .lock()
                .into_iter()
                .filter(|locked| is_unchanged(locked, header.elapsed))
                .for_each(Locked::remove);
        }
        remove_idle(self.named(&self.prefix()).filter(|folder| !folder.has_state()));
    }

    /// Deletes the runs, since their work is done. But after rounding, one may hold a tree that is cheaper than the `proved`.
    pub fn clear(&self, proved: &Found) {
        let is_cheaper =
            |folder: &Folder| self.read(folder).is_ok_and(|(.., found)| found.is_cheaper_than(proved));
        remove_idle(self.named(&self.prefix()).filter(|folder| !is_cheaper(folder)));
    }

    fn prefix(&self) -> String {
        format!("{}-{}-", short(&self.file), short(&self.settings))
    }

    fn named(&self, prefix: &str) -> impl Iterator<Item = Folder> + use<> {
        let prefix = prefix.to_owned();
        Folder::all_in(&self.path).filter(move |folder| folder.name().starts_with(&prefix))
    }

    /// Builds that give the same version may differ.
    fn build(&self) -> io::Result<Hash> {
        if let Some(&build) = self.build.get() {
            return Ok(build);
        }
        // This link still leads to the running build after an upgrade has replaced the file.
        let program = File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?))?;
        let build = blake3::Hasher::new().update_reader(program)?.finalize().into();
        Ok(*self.build.get_or_init(|| build))
    }
}

fn remove_idle(folders: impl Iterator<Item = Folder>) {
    folders.filter_map(|folder| folder.lock().ok()).for_each(Locked::remove);
}

fn short(hash: &Hash) -> String {
    blake3::Hash::from(*hash).to_hex()[..12].to_owned()
}
