//! Files that a command writes.

use crate::seal::{Kind, Seal};
use anyhow::{Context, Result, ensure};
use durable::{Draft, folder_of};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Deref;
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, fchown};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

const BUFFER_BYTES: usize = 1 << 18;
const BETWEEN_SYNCS: Duration = Duration::from_millis(500);

/// A file's device, inode and length, and the second and nanosecond of its last change.
type State = (u64, u64, u64, i64, i64);

/// Where an output goes, and what it is.
#[derive(Clone)]
pub struct Destination {
    path: PathBuf,
    kind: Kind,
    /// The old file there, once it has been found to be replaceable.
    passed: Arc<OnceLock<State>>,
}

impl Destination {
    pub fn new(path: PathBuf, kind: Kind) -> Self {
        Self { path, kind, passed: Arc::default() }
    }

    pub fn moved_to(&self, path: PathBuf) -> Self {
        Self::new(path, self.kind)
    }
}

impl Deref for Destination {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// Refuses, before any work is done, outputs that cannot be written or that would destroy an input, each other or the user's own data.
pub fn ensure_usable<'a>(
    outputs: impl IntoIterator<Item = &'a Destination>,
    inputs: &[&PathBuf],
) -> Result<()> {
    let mut places = HashSet::new();
    for output in outputs {
        let folder = folder_of(output);
        let found = folder.canonicalize().ok().filter(|folder| folder.is_dir());
        let folder = found.with_context(|| format!("{} is not a folder", folder.display()))?;
        ensure!(!output.is_dir(), "{} is a folder", output.display());
        let is_input =
            file_id(output).is_some_and(|id| inputs.iter().any(|input| file_id(input) == Some(id)));
        ensure!(!is_input, "{} is an input, and would be overwritten", output.display());
        ensure_replaceable(output)?;
        ensure!(places.insert((folder, output.file_name())), "{} is named for two outputs", output.display());
    }
    Ok(())
}

/// Only an empty file is, or an unchanged output of the same kind.
fn ensure_replaceable(output: &Destination) -> Result<()> {
    ensure_closed(output)?;
    let Some(state) = output.metadata().ok().filter(|old| old.len() > 0 && !is_stream(output)) else {
        return Ok(());
    };
    // A country's plan is read once, though this is asked before the solve and after it.
    let state = (state.dev(), state.ino(), state.len(), state.ctime(), state.ctime_nsec());
    if output.passed.get() != Some(&state) {
        let name = || output.display().to_string();
        let file = File::open(&output.path).with_context(name)?;
        ensure!(
            Seal::of(output.kind, &file).with_context(name)?.is_on(&file),
            "{} holds something other than an unchanged {} of Gridwise's, which would be lost. Give another name, or delete it first",
            name(),
            output.kind.noun()
        );
        // A file's clock may tick as seldom as every two seconds.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        let _ = (now > state.3 + 2).then(|| output.passed.set(state));
    }
    Ok(())
}

/// An earlier output that this run has nothing in place of.
pub fn remove(output: &Destination) -> Result<()> {
    ensure_replaceable(output)?;
    if let Some(place) = place_of(output).filter(|_| output.is_file()) {
        // A folder that may not be written may still have a file that may.
        fs::remove_file(place)
            .or_else(|_| fs::write(&output.path, ""))
            .with_context(|| output.display().to_string())?;
    }
    Ok(())
}

/// SQLite lays a log that it finds beside a GeoPackage over it, whichever file of that name the log was made for.
pub fn ensure_closed(path: &Path) -> Result<()> {
    // It keeps that where the name's links lead.
    let place = path.canonicalize().unwrap_or_else(|_| path.into());
    for ending in ["-wal", "-journal"] {
        let (mut log, mut first) = (place.as_os_str().to_owned(), [0]);
        log.push(ending);
        // A log that is done with is empty, or begins with zeros.
        let _ = File::open(&log).and_then(|mut log| log.read_exact(&mut first));
        ensure!(
            first == [0],
            "{}: its latest edits are still in its {ending} file; close it first",
            path.display()
        );
    }
    Ok(())
}

pub fn write(path: &Destination, fill: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<()> {
    let output = Output::create(path)?;
    output.fill(|out| fill(out)).with_context(|| path.display().to_string())?;
    output.finish()
}

/// For a format whose head is written last. A pipe gets it once it is whole.
pub fn write_seeking(
    path: &Destination,
    fill: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>,
) -> Result<()> {
    let output = Output::create(path)?;
    let written = match &output.way {
        Way::Stream(stream) => tempfile::tempfile().and_then(|mut spool| {
            buffered(&spool, fill)?;
            spool.rewind()?;
            io::copy(&mut spool, &mut &*stream).map(drop)
        }),
        _ => output.fill(fill),
    };
    written.with_context(|| path.display().to_string())?;
    output.finish()
}

fn buffered(file: &File, fill: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(BUFFER_BYTES, file);
    fill(&mut out).and_then(|()| out.flush())
}

/// A file in the making. The old one of its name stays until this one is whole and synced.
pub struct Output {
    path: Destination,
    way: Way,
}

enum Way {
    Replace(Draft),
    /// The file may be written, but its folder may not.
    Spool(File),
    /// A pipe, a device, or what the shell has opened.
    Stream(File),
}

impl Output {
    pub fn create(path: &Destination) -> Result<Self> {
        Ok(Self { path: path.clone(), way: Way::to(path).with_context(|| path.display().to_string())? })
    }

    pub fn file(&self) -> &File {
        match &self.way {
            Way::Replace(draft) => draft.file(),
            Way::Spool(file) | Way::Stream(file) => file,
        }
    }

    /// A large file goes to the disk while it is made, so the last sync has little left to do.
    fn fill(&self, fill: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>) -> io::Result<()> {
        let Way::Replace(draft) = &self.way else { return buffered(self.file(), fill) };
        let (writing, ended) = std::sync::mpsc::channel::<()>();
        std::thread::scope(|scope| {
            let sync = move || {
                while ended.recv_timeout(BETWEEN_SYNCS) == Err(RecvTimeoutError::Timeout) {
                    draft.file().sync_data()?;
                }
                Ok(())
            };
            let syncer = std::thread::Builder::new().spawn_scoped(scope, sync);
            let written = buffered(draft.file(), fill);
            drop(writing);
            // The system reports a failed write only once.
            written.and(syncer.map_or(Ok(()), |own| own.join().unwrap_or_else(|panic| resume_unwind(panic))))
        })
    }

    pub fn finish(mut self) -> Result<()> {
        // A solve may have taken hours.
        ensure_replaceable(&self.path)?;
        self.put_in_place().with_context(|| self.path.display().to_string())
    }

    fn put_in_place(&mut self) -> io::Result<()> {
        let seal = |file: &File| Seal::of(self.path.kind, file);
        match &mut self.way {
            Way::Replace(draft) => {
                let seal = seal(draft.file())?;
                seal.put_on(draft.file());
                match draft.commit() {
                    // It is mounted by itself, as in a container, or is another user's in a shared folder.
                    Err(error)
                        if matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::PermissionDenied) =>
                    {
                        overwrite(&self.path, draft.file(), &seal)
                    }
                    outcome => outcome,
                }
            }
            Way::Spool(file) => overwrite(&self.path, file, &seal(file)?),
            Way::Stream(file) => sync_if_regular(file),
        }
    }
}

impl Way {
    fn to(path: &Path) -> io::Result<Self> {
        let old = match path.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            old => Some(old?),
        };
        let Some(place) = place_of(path).filter(|_| !is_stream(path)) else {
            return open_stream(path).map(Self::Stream);
        };
        let Some(old) = old else { return Draft::new(&place, 0o666).map(Self::Replace) };
        // A rename would not ask whether the file is protected.
        File::options().write(true).open(path)?;
        match Draft::new(&place, 0o600) {
            Ok(draft) => {
                // Not every user may, and not every file system can.
                let _ = fchown(draft.file(), None, Some(old.gid()));
                let _ = fchown(draft.file(), Some(old.uid()), None);
                let _ = draft.file().set_permissions(old.permissions());
                Ok(Self::Replace(draft))
            }
            Err(error)
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) =>
            {
                tempfile::tempfile().map(Self::Spool)
            }
            Err(error) => Err(error),
        }
    }
}

/// Linux opens the file behind a descriptor anew, and what it holds is the user's.
fn open_stream(path: &Path) -> io::Result<File> {
    let own = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let id = own.metadata().map(|own| (own.dev(), own.ino())).ok();
    if id.is_some() && id == file_id(path) { Ok(own) } else { File::options().append(true).open(path) }
}

/// A pipe, a device, or what the shell has opened.
pub fn is_stream(path: &Path) -> bool {
    path.metadata().is_ok_and(|old| !old.is_file() || place_of(path).is_none())
}

/// Where a name's links lead. `None` for a descriptor, such as `/dev/stdout`.
fn place_of(path: &Path) -> Option<PathBuf> {
    let Ok(next) = fs::read_link(path) else { return Some(path.into()) };
    let folder = folder_of(path).canonicalize().ok().filter(|folder| !folder.starts_with("/proc"))?;
    place_of(&folder.join(next))
}

/// The last resort, for a file that cannot be replaced. It is first given its room, so a full disk leaves it as it was.
fn overwrite(path: &Path, mut contents: &File, seal: &Seal) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    let (old, new) = (file.seek(SeekFrom::End(0))?, contents.metadata()?.len());
    io::copy(&mut io::repeat(0).take(new.saturating_sub(old)), &mut file)
        .and_then(|_| file.sync_all())
        .inspect_err(|_| drop(file.set_len(old)))?;
    contents.rewind()?;
    file.rewind()?;
    io::copy(&mut contents, &mut file)?;
    file.set_len(new)?;
    seal.put_on(&file);
    file.sync_all()
}

fn sync_if_regular(file: &File) -> io::Result<()> {
    if file.metadata()?.is_file() { file.sync_all() } else { Ok(()) }
}

/// For an answer that the shell sends to a file, since its saved run or its job may be deleted next.
pub fn sync_standard_output() -> io::Result<()> {
    io::stdout().flush()?;
    sync_if_regular(&io::stdout().as_fd().try_clone_to_owned()?.into())?;
    let path = fs::read_link("/proc/self/fd/1").ok().filter(|path| path.is_file());
    path.iter().try_for_each(|path| durable::sync_folder(folder_of(path)))
}

/// The same for every name of one file.
fn file_id(path: &Path) -> Option<(u64, u64)> {
    path.metadata()
        .ok()
        .filter(|metadata| metadata.is_file())
        .map(|metadata| (metadata.dev(), metadata.ino()))
}
