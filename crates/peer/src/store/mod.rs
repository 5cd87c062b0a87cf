//! The data directory: one file a key, each replaced atomically.
//!
//! The protocol checks whatever it reads back, so damage to one file costs that record and no other.

mod queue;

pub(crate) use queue::{MOST_THREADS, Operation, Queue};

use anyhow::{Context, Result, bail};
use protocol::{Bytes, Key, MAX_BLOB_BYTES, Version, check_format};
use rustix::fs::{FlockOperation, flock};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// An empty file with this prefix names the fleet that owns the directory. A name cannot be torn.
const OWNER: &str = "fleet-";
/// And one with this names its site. What it has vouched for counts for that site, so it cannot serve in another.
const SITE: &str = "site-";
const DRAFT: &str = ".draft";
/// A peer that was killed a moment ago may still hold the lock.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

pub struct Store {
    path: PathBuf,
    /// Locked for as long as the store is open.
    directory: File,
}

impl Store {
    /// Also returns the records that a peer boots from.
    pub fn open(path: &Path, fleet_id: &str) -> Result<(Self, Vec<(Key, Bytes)>)> {
        Self::open_in(path, fleet_id).with_context(|| format!("cannot use {} for data", path.display()))
    }

    fn open_in(path: &Path, fleet_id: &str) -> Result<(Self, Vec<(Key, Bytes)>)> {
        create_durably(&std::path::absolute(path)?)?;
        let store = Self { path: path.to_owned(), directory: File::open(path)? };
        store.lock()?;
        let names: Vec<_> = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<_>>()?;
        store.claim(&names, fleet_id)?;
        for name in &names {
            if name.strip_suffix(DRAFT).is_some_and(|key| key.parse::<Key>().is_ok()) {
                let _ = fs::remove_file(path.join(name));
            }
        }
        // The last process may have died between a rename and its sync, and what is read now counts as stored.
        store.directory.sync_all()?;

        let mut keys: Vec<Key> = names.iter().filter_map(|name| name.parse().ok()).collect();
        keys.retain(|key| key.is_read_at_boot());
        keys.sort_by_cached_key(|&key| {
            (store.file(key).metadata().and_then(|file| file.modified()).ok(), key)
        });
        let records: Vec<_> = keys.into_iter().filter_map(|key| Some((key, store.read(key)?))).collect();
        if let Some(other) = records.iter().find_map(|(_, record)| check_format(record).err()) {
            bail!(
                "{other}. Upgrade one release at a time, or fetch its jobs with the release that wrote it and give this one an empty directory"
            );
        }
        Ok((store, records))
    }

    /// Rewrites what is in another version, or the release after this one could not read it.
    /// Both are read meanwhile, so a write that fails is left to the next start.
    pub fn convert(&self, records: &[(Key, Bytes)], to: Version) {
        let mut count = 0;
        for (key, record) in records {
            let Some(record) = protocol::convert(*key, record, to) else { continue };
            // Ledgers go first, since only their job's record tells of them.
            let ledgers = key.job().map(Key::Ledgers);
            let ledgers = ledgers.and_then(|key| Some((key, protocol::convert(key, &self.read(key)?, to)?)));
            let mut both = ledgers.into_iter().chain([(*key, record)]);
            count += usize::from(both.try_for_each(|(key, record)| self.write(key, &record)).is_ok());
        }
        if count > 0 {
            tracing::info!(records = count, protocol = to, "converted the data directory");
        }
    }

    /// Moves every record into a folder of that name, as if the disk had been wiped, and takes back the jobs
    /// without their ends: this may be the last copy of one that was acknowledged. Returns the records to boot from.
    pub fn set_aside(&self, name: &str) -> io::Result<Vec<(Key, Bytes)>> {
        let folder = std::path::absolute(self.path.join(name))?;
        create_durably(&folder)?;
        for entry in fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()? {
            if entry.file_name().to_string_lossy().parse::<Key>().is_ok() {
                fs::rename(entry.path(), folder.join(entry.file_name()))?;
            }
        }
        File::open(&folder)?.sync_all()?;
        self.directory.sync_all()?;
        let mut kept = Vec::new();
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            if let Ok(key @ Key::Job(job)) = entry.file_name().to_string_lossy().parse()
                && let Some(record) = protocol::without_hearsay(&fs::read(entry.path())?)
                && let Ok(file) = fs::read(folder.join(Key::File(job).to_string()))
            {
                self.write(Key::File(job), &file)?;
                self.write(key, &record)?;
                kept.push((key, record));
            }
        }
        Ok(kept)
    }

    fn lock(&self) -> Result<()> {
        let started = Instant::now();
        loop {
            match flock(&self.directory, FlockOperation::NonBlockingLockExclusive) {
                Err(rustix::io::Errno::WOULDBLOCK) if started.elapsed() < LOCK_PATIENCE => {
                    std::thread::sleep(LOCK_PATIENCE / 100);
                }
                Err(rustix::io::Errno::WOULDBLOCK) => bail!("another peer is using it"),
                outcome => return Ok(outcome?),
            }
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
    pub fn claim_for_site(&self, site: &str, sites: &[String], records: &[(Key, Bytes)]) -> Result<()> {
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
        // A full disk must not keep its peer from searching. Its records will name the site.
        match File::create(mark(site)).and_then(|_| self.directory.sync_all()) {
            Err(error) if error.kind() != io::ErrorKind::StorageFull => {
                Err(error).context("cannot mark the disk")
            }
            _ => Ok(()),
        }
    }

    fn file(&self, key: Key) -> PathBuf {
        self.path.join(key.to_string())
    }

    /// `None` if there is no such record, or it cannot be read.
    pub fn read(&self, key: Key) -> Option<Bytes> {
        let mut bytes = Vec::new();
        let file = File::open(self.file(key)).ok()?;
        if file.metadata().ok()?.len() > MAX_BLOB_BYTES as u64 {
            return None;
        }
        file.take(MAX_BLOB_BYTES as u64).read_to_end(&mut bytes).ok()?;
        Some(bytes.into())
    }

    /// On success the value survives a power cut. On failure the key holds the old value or the new.
    pub fn write(&self, key: Key, value: &[u8]) -> io::Result<()> {
        let draft = self.path.join(format!("{key}{DRAFT}"));
        let replace = || {
            let mut file = File::create(&draft)?;
            file.write_all(value)?;
            file.sync_data()?;
            fs::rename(&draft, self.file(key))?;
            self.directory.sync_all()
        };
        replace().inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    /// Not synced: a deleted record that comes back is only an old disk.
    pub fn delete(&self, key: Key) {
        let _ = fs::remove_file(self.file(key));
    }
}

/// A directory that a power cut can take away would take its synced files along.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}
