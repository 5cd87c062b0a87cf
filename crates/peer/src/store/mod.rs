//! The data directory: one file a key, each replaced atomically.
//!
//! The protocol checks whatever it reads back, so damage to one file costs that record and no other.

mod baton;
mod blocks;
mod earlier;
mod inquest;
mod origin;
mod queue;
mod spare_room;
#[cfg(test)]
mod tests;
mod vouched;
mod witnesses;

pub(crate) use queue::{MOST_THREADS, Operation, Queue};
pub(crate) use vouched::Note;

use crate::access::Stored;
use crate::reading::{self, read_at_start};
use anyhow::{Context, Result, bail};
use baton::Baton;
use durable::FolderLock;
use earlier::OWNER;
use origin::{Origins, Times};
use protocol::{Bytes, DISK_FORMAT, JobId, Join, Joined, Key, ONLY_SPARE_ROOM, check_format};
use spare_room::{Quota, SpareRoom};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io::ErrorKind::{AlreadyExists, QuotaExceeded, ReadOnlyFilesystem, StorageFull, WouldBlock};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use witnesses::{Subject, Witnesses};

/// When this peer was last sure that it had every revocation.
pub(crate) const IN_TOUCH: &str = "in-touch";

/// An empty file with this prefix names the directory's site. What it has vouched for counts for that site, so it cannot serve in another.
const SITE: &str = "site-";
/// The names of the fleet's sites. Records know a site only by its place in this list.
const SITES: &str = "sites";
/// A second copy of the signed changes of the sites. Without them a peer could not start, to mend its revocations.
const CHANGES_OF_SITES: &str = "changes-of-sites";
/// Folders of records that earlier builds put out of use.
const SET_ASIDE: &str = "set-aside-";
const DRAFT: &str = ".draft";
/// A peer that was killed a moment ago may still hold the lock.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
/// A whole fleet restarts for an upgrade, and answers nothing while it converts.
const TIME_TO_CONVERT: Duration = Duration::from_secs(5);
/// A boot holds all records at once. Beyond this many bytes it leaves out the trees of ended jobs, unless they are short.
const WHOLE_AT_BOOT: usize = 4 << 20;
const SHORT_RECORD: usize = 400;

pub struct Store {
    path: PathBuf,
    directory: File,
    _lock: FolderLock,
    spare_room: SpareRoom,
    quota: Quota,
    set_aside: Vec<PathBuf>,
    witnesses: Arc<Witnesses>,
    pub(crate) baton: Arc<Baton>,
    has_whole_revocations: bool,
}

impl Store {
    /// Also returns the records that a peer boots from. Those of jobs may be [abridged](protocol::abridge), so never write one back.
    pub fn open(path: &Path, fleet_id: &str) -> Result<(Self, Vec<(Key, Bytes)>)> {
        Self::open_in(path, fleet_id, Times::of)
            .with_context(|| format!("cannot use {} for data", path.display()))
    }

    fn open_in(
        path: &Path,
        fleet_id: &str,
        times: fn(&Metadata) -> Times,
    ) -> Result<(Self, Vec<(Key, Bytes)>)> {
        durable::create_folder(path, 0o700)?;
        let directory = File::open(path)?;
        let _lock = lock(path)?;
        let spare_room = SpareRoom::open(path);
        let witnesses = Arc::new(Witnesses::new(path, Origins::within(&directory.metadata()?, times)));
        let (set_aside, has_whole_revocations) = Default::default();
        let mut store = Self {
            path: path.to_owned(),
            directory,
            _lock,
            spare_room,
            quota: Quota::default(),
            set_aside,
            witnesses,
            baton: Arc::new(Baton::take(path)),
            has_whole_revocations,
        };
        let names: Vec<_> = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<_>>()?;
        store.claim(&names, fleet_id)?;
        for name in &names {
            store.set_aside.extend(name.starts_with(SET_ASIDE).then(|| path.join(name)));
            let is_ours = |name: &str| name.parse::<Key>().is_ok() || name.starts_with(".gridwise-");
            if name.strip_suffix(DRAFT).is_some_and(is_ours) {
                let _ = fs::remove_file(path.join(name));
            }
        }
        // The last process may have died between a rename and its sync, and what is read now counts as stored.
        if !names.is_empty() {
            match store.directory.sync_all() {
                // A peer that cannot write vouches for nothing.
                Err(error) if error.kind() == ReadOnlyFilesystem => {}
                outcome => outcome?,
            }
        }

        let mut keys: Vec<Key> = names.iter().filter_map(|name| name.parse().ok()).collect();
        keys.retain(|key| key.is_read_at_boot());
        keys.sort_by_cached_key(|&key| {
            (store.file(key).metadata().and_then(|file| file.modified()).ok(), key)
        });
        let (mut taken, mut contents) = (0, BTreeMap::new());
        let read = |key| {
            let record = read_at_start(&store.file(key))?;
            taken += record.len();
            let subject =
                Subject::of(key).filter(|_| protocol::is_intact(&record) && !protocol::is_tombstone(&record));
            contents.extend(subject.map(|subject| (subject, blake3::hash(&record))));
            let abridged = (taken > WHOLE_AT_BOOT && record.len() > SHORT_RECORD)
                .then(|| protocol::abridge(key, &record));
            Some((key, abridged.flatten().unwrap_or_else(|| record.into())))
        };
        let mut records: Vec<_> = keys.into_iter().filter_map(read).collect();
        if let Some(other) = records.iter().find_map(|(_, record)| check_format(record).err()) {
            bail!(
                "{other}. Upgrade one release at a time, or fetch its jobs with the release that wrote it and give this one an empty directory"
            );
        }
        store.hold_inquest(&names, contents, &mut records);
        Ok((store, records))
    }

    /// The jobs that have files here and no sound record. One that cannot be read just now may be sound.
    pub fn orphans(&self, records: &[(Key, Bytes)]) -> Vec<JobId> {
        let names = self.path.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
        let mut jobs =
            BTreeSet::from_iter(names.filter_map(|name| name.to_str()?.split_once('.')?.0.parse().ok()));
        let sound = records.iter().filter(|(_, record)| protocol::is_intact(record));
        sound.filter_map(|(key, _)| key.job()).for_each(|job| _ = jobs.remove(&job));
        let is_lost = |record: Option<Bytes>| record.is_none_or(|it| !protocol::is_intact(&it));
        jobs.into_iter().filter(|&job| self.read(Key::Job(job)).is_ok_and(is_lost)).collect()
    }

    pub fn revocations(&self) -> Stored {
        let baton = self.baton.clone();
        let (path, witnesses) = (self.path.join(Subject::Revocations.file_name()), self.witnesses.clone());
        Stored {
            text: String::from_utf8_lossy(&read_at_start(&path).unwrap_or_default()).into(),
            is_whole: self.has_whole_revocations,
            save: Box::new(move |text| {
                let mut draft = durable::Draft::new(&path, 0o600)?;
                draft.write_all(text.as_bytes())?;
                draft.commit_by(|rename| witnesses.replace(Subject::Revocations, text.as_bytes(), rename))?;
                baton.count_write();
                Ok(())
            }),
        }
    }

    /// One a line. Some may be damaged.
    pub fn changes_of_sites(&self) -> String {
        String::from_utf8_lossy(&read_at_start(&self.path.join(CHANGES_OF_SITES)).unwrap_or_default()).into()
    }

    /// A write that fails is left to the next start.
    pub fn keep_changes_of_sites(&self, text: &str) {
        if self.changes_of_sites() != text {
            let _ = durable::replace(&self.path.join(CHANGES_OF_SITES), text.as_bytes(), 0o600);
        }
    }

    /// Rewrites what is in an earlier format.
    /// Both are read meanwhile, so what fails, or finds no time, is left to the next start.
    pub fn convert(&self, records: &[(Key, Bytes)]) {
        let (mut count, began) = (0, Instant::now());
        for (key, record) in records.iter().take_while(|_| began.elapsed() < TIME_TO_CONVERT) {
            if protocol::convert(*key, record).is_none() {
                continue;
            }
            // Ledgers go first, since only their job's record tells of them. That is read again, since it may be abridged here.
            let convert = || {
                key.job().map(Key::Ledgers).into_iter().chain([*key]).try_for_each(|key| {
                    let converted = self.read(key)?.and_then(|old| protocol::convert(key, &old));
                    converted.iter().try_for_each(|record| self.write(key, record))
                })
            };
            count += usize::from(convert().is_ok());
        }
        if count > 0 {
            tracing::info!(records = count, format = DISK_FORMAT, "converted the data directory");
        }
    }

    fn claim(&self, names: &[String], fleet_id: &str) -> Result<()> {
        let owners: Vec<_> = names.iter().filter_map(|name| name.strip_prefix(OWNER)).collect();
        match owners.first() {
            None => drop(File::create(self.path.join(format!("{OWNER}{fleet_id}")))?),
            Some(_) if owners.contains(&fleet_id) => {}
            Some(owner) => bail!("it belongs to another fleet ({owner}, not {fleet_id})"),
        }
        Ok(())
    }

    /// `sites` are the fleet's. A directory from before 0.3 names no site, but its `records` do.
    /// The next write of a record syncs the claim. A sync of its own would hold up the start, by a second on a slow disk.
    pub fn claim_for_site(&self, site: &str, sites: &[String], records: &[(Key, Bytes)]) -> Result<()> {
        self.claim_for_sites(sites, records)?;
        let mark = |site: &str| self.path.join(format!("{SITE}{site}"));
        let mut homes: Vec<_> = sites.iter().filter(|site| mark(site).exists()).collect();
        if homes.is_empty() {
            homes.extend(
                protocol::sites_of_writer(records).iter().filter_map(|&site| sites.get(usize::from(site))),
            );
        }
        if let Some(home) = homes.first().filter(|_| homes.iter().all(|home| *home != site)) {
            bail!(
                "{} belongs to site {home}, not to {site}. If the machine has really moved, give it an empty directory",
                self.path.display()
            );
        }
        // A disk that is full or read-only must not keep its peer from searching. Its records will name the site.
        match File::create_new(mark(site)) {
            Err(error) if !is_full(&error) && !matches!(error.kind(), AlreadyExists | ReadOnlyFilesystem) => {
                Err(error).context("cannot mark the disk")
            }
            _ => Ok(()),
        }
    }

    /// Whether it was written in a fleet that had.
    pub fn has_more_sites(&self, sites: &[String], records: &[(Key, Bytes)]) -> bool {
        self.sites().len().max(protocol::sites_named(records)) > sites.len()
    }

    fn sites(&self) -> Vec<String> {
        read_at_start(&self.path.join(SITES))
            .and_then(|bytes| protocol::sites_of_record(&bytes))
            .unwrap_or_default()
    }

    /// With a site missing or in another place, intact records would be taken for damaged ones, or for another site's.
    fn claim_for_sites(&self, sites: &[String], records: &[(Key, Bytes)]) -> Result<()> {
        let (path, stored) = (self.path.join(SITES), self.sites());
        if !sites.starts_with(&stored) || protocol::sites_named(records) > sites.len() {
            let known = if stored.len() < protocol::sites_named(records) {
                "more sites".into()
            } else {
                stored.join(", ")
            };
            bail!(
                "{} was written in a fleet of {known}, and this peer's fleet file has {}. Give it the fleet's newest file. If the \
                 keys came from a backup, first add the missing sites again, in their old order, with `gridwise site add`",
                self.path.display(),
                sites.join(", ")
            );
        }
        if stored != sites {
            // As for the mark of its own site.
            let _ = durable::Draft::new(&path, 0o600).and_then(|mut draft| {
                draft.write_all(&protocol::record_of_sites(sites))?;
                draft.put_in_place()
            });
        }
        Ok(())
    }

    fn file(&self, key: Key) -> PathBuf {
        self.path.join(key.to_string())
    }

    /// `None` if there is no such record.
    pub fn read(&self, key: Key) -> io::Result<Option<Bytes>> {
        match key {
            _ if key.is_folder() => blocks::list(&self.file(key)),
            Key::Manifest(_) => blocks::manifest(&self.file(key)),
            Key::Room(_) => Ok(Some(self.quota.free_bytes(&self.directory)?.to_le_bytes().into())),
            Key::Span(_, offset, length) => blocks::span(&self.file(key), offset, length),
            _ => Ok(reading::read(&self.file(key))?.map(Bytes::from)),
        }
    }

    /// On success the value survives a power cut. On failure the key holds the old value or the new.
    pub fn write(&self, key: Key, value: &[u8]) -> io::Result<()> {
        if let Some((folder, _)) = key.in_folder() {
            durable::create_folder(&self.file(folder), 0o700)?;
        }
        let replace = || {
            let mut draft = self.draft(key)?;
            draft.write_all(value)?;
            draft.commit_by(|rename| match Subject::of(key) {
                Some(subject) => self.witnesses.replace(subject, value, rename),
                None => rename(),
            })?;
            self.baton.count_write();
            Ok(())
        };
        let is_small = matches!(key, Key::Job(_)) || key.job().is_none();
        match replace().inspect_err(|error| self.quota.note(error)) {
            // The old record's room comes back at once. The pulse is there to tell of trouble, so it does that all the same.
            Err(error) if is_full(&error) && is_small && self.file(key).exists() => {
                self.spare_room.lend(replace)?;
                if key == Key::Pulse {
                    Err(io::Error::new(error.kind(), format!("{error}{ONLY_SPARE_ROOM}")))
                } else {
                    Ok(())
                }
            }
            outcome => outcome,
        }
    }

    fn draft(&self, key: Key) -> io::Result<durable::Draft> {
        durable::Draft::named(self.path.join(format!("{key}{DRAFT}")), &self.file(key))
    }

    /// Like a write of the job's file, with one piece in memory at a time.
    pub fn join(&self, join: &Join) -> io::Result<Joined> {
        let write = || {
            let mut draft = self.draft(Key::File(join.job))?;
            let joined = join.run(|key| self.read(key).ok()?, &mut draft)?;
            if joined == Joined::Whole {
                draft.commit()?;
                self.baton.count_write();
            }
            Ok(joined)
        };
        write().inspect_err(|error| self.quota.note(error))
    }

    /// It needs no room. The heir reads the file back before it counts, so a failure costs only this copy.
    pub fn bequeath(&self, file: Key, heir: JobId) {
        if !self.file(Key::File(heir)).exists() {
            let _ = fs::rename(self.file(file), self.file(Key::File(heir)));
        }
    }

    /// Returns whether it is gone. That is not synced: a deleted record that comes back is only an old disk.
    pub fn delete(&self, key: Key) -> bool {
        // A file goes only when its job is forgotten.
        if let Key::File(job) = key {
            for copy in [Key::Job, Key::File, Key::Plan, Key::Ledgers].map(|key| key(job).to_string()) {
                self.set_aside.iter().for_each(|folder| drop(fs::remove_file(folder.join(&copy))));
            }
        }
        self.remove(key).inspect(|()| self.spare_room.refill()).is_ok()
    }

    fn remove(&self, key: Key) -> io::Result<()> {
        if key.is_folder() {
            return blocks::remove_all(&self.file(key));
        }
        Subject::of(key)
            .map_or_else(|| witnesses::remove(&self.file(key)), |subject| self.witnesses.delete(subject))
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

fn lock(directory: &Path) -> Result<FolderLock> {
    let started = Instant::now();
    loop {
        match FolderLock::try_for(directory) {
            Err(error) if error.kind() == WouldBlock && started.elapsed() < LOCK_PATIENCE => {
                std::thread::sleep(LOCK_PATIENCE / 100);
            }
            Err(error) if error.kind() == WouldBlock => {
                // The last process may still be dying, so this is no wrong setting.
                bail!(io::Error::new(io::ErrorKind::ResourceBusy, "another peer is using it"))
            }
            outcome => return Ok(outcome?),
        }
    }
}
