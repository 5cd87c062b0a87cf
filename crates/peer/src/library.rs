//! Parsed files. Checking a submission, solving it and listing its edges share one parse, which is made only if
//! there is the memory for it.

use crate::loader::{JobSettings, Loaded, WeakLoaded};
use crate::memory::{MIB, Memory, Room};
use crate::{gap_file, lock};
use api::{ErrorKind, Upload};
use protocol::{Bytes, Digest, Needs};
use search::{Failure, Instance};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use steiner::Settings;

/// Files that nothing uses are kept up to this many, and this fraction of what jobs may take.
const KEPT_FILES: usize = 64;
const KEPT_FRACTION: u64 = 8;
/// By this time the first trees of a batch have come, and the protocol holds its files. Then only so much is kept.
const KEPT_AT_FIRST: Duration = Duration::from_secs(10);
const KEPT_BYTES: u64 = 256 * MIB;

pub struct Library {
    memory: Arc<Memory>,
    /// Newest first.
    parsed: Mutex<VecDeque<Parsed>>,
}

struct Parsed {
    key: (Digest, Settings),
    bytes: u64,
    since: Instant,
    instance: Weak<steiner::Instance>,
    loaded: WeakLoaded,
    kept: Option<Loaded>,
}

/// The most memory that unpacking and parsing the file takes. Finding that out takes next to none.
pub fn bytes_to_read(packed: &[u8]) -> Result<u64, api::Error> {
    let size = Upload::measure(packed)?;
    // A header may say anything, until the file is unpacked.
    let [lines, prizes] = [size.lines, size.prizes].map(|count| count.min(size.bytes + 1));
    Ok(packed.len() as u64 + steiner::Instance::bytes_to_parse(size.bytes, lines, prizes))
}

fn key(packed: &[u8], settings: &JobSettings) -> Result<(Digest, Settings), api::Error> {
    Ok((Digest::of(packed), settings.solver().map_err(|failure| ErrorKind::BadInput.because(failure))?))
}

impl Library {
    pub fn new(memory: Arc<Memory>) -> Self {
        Self { memory, parsed: Mutex::default() }
    }

    pub fn memory(&self) -> &Arc<Memory> {
        &self.memory
    }

    pub fn open(&self, packed: &[u8], settings: &JobSettings) -> Result<Loaded, api::Error> {
        self.open_known(packed, None, settings)
    }

    /// Knowing the [`bytes_to_read`] saves unpacking the file twice.
    fn open_known(
        &self,
        packed: &[u8],
        bytes: Option<u64>,
        settings: &JobSettings,
    ) -> Result<Loaded, api::Error> {
        match self.find(key(packed, settings)?) {
            Some(loaded) => Ok(loaded),
            None => {
                Ok(self.read(packed, bytes.map_or_else(|| bytes_to_read(packed), Ok)?, settings, |_| ())?.0)
            }
        }
    }

    /// The same for a caller that knows the [`bytes_to_read`], and wants a `look` at the text.
    pub fn read<T>(
        &self,
        packed: &[u8],
        bytes: u64,
        settings: &JobSettings,
        look: impl FnOnce(&[u8]) -> T,
    ) -> Result<(Loaded, T), api::Error> {
        let (key, mut room) = (key(packed, settings)?, self.room(bytes)?);
        let text = Upload::unpack(packed)?;
        if let Some(loaded) = self.find(key) {
            return Ok((loaded, look(&text)));
        }
        let to_parse =
            |size: packing::Size| steiner::Instance::bytes_to_parse(size.bytes, size.lines, size.prizes);
        let more = Upload::measure_unpacked(&text).map(to_parse).filter(|&all| all > bytes);
        let _more = more.map(|all| self.room(all - bytes)).transpose()?;
        let copy = packed.to_vec();
        let again = Box::new(move || Upload::unpack(&copy).map_err(|error| Failure(error.message)));
        let loaded = room
            .fill(|| Loaded::parse_without_copy(&text, key.1, Some(again)))
            .map_err(|failure| ErrorKind::BadInput.because(failure))?;
        if let Some(instance) = loaded.file() {
            self.add(Parsed {
                key,
                bytes,
                since: Instant::now(),
                instance: Arc::downgrade(instance),
                loaded: loaded.downgrade(),
                kept: Some(loaded.clone()),
            });
        }
        Ok((loaded, look(&text)))
    }

    /// See [`JobSettings::keep_prizes`].
    pub fn keep_prizes(
        &self,
        settings: &mut JobSettings,
        loaded: Loaded,
        packed: &[u8],
    ) -> Result<Loaded, api::Error> {
        let asked = settings.round.clone();
        let loaded = settings.keep_prizes(loaded, |finer| match self.open(packed, finer) {
            Err(error) if error.kind == ErrorKind::BadInput => Ok(None),
            read => read.map(Some),
        })?;
        settings.asked_round = asked.filter(|asked| Some(asked) != settings.round.as_ref());
        Ok(loaded)
    }

    fn find(&self, key: (Digest, Settings)) -> Option<Loaded> {
        let known = |parsed: &Parsed| (parsed.key == key).then(|| parsed.loaded.upgrade())?;
        lock(&self.parsed).iter().find_map(known)
    }

    /// The file as text.
    pub fn unpack(&self, packed: &[u8]) -> Result<Vec<u8>, api::Error> {
        let _room = self.room(packing::bytes_to_unpack(Upload::measure(packed)?))?;
        Upload::unpack(packed)
    }

    /// The file under zstd.
    pub fn zstd(&self, packed: &[u8]) -> Result<Vec<u8>, api::Error> {
        let size = Upload::measure(packed)?;
        let _room = self.room(packing::bytes_to_unpack(size).max(2 * size.bytes))?;
        Upload::zstd(&Upload::unpack(packed)?)
    }

    /// Under zstd, a file in pieces would be weighed as a text, and not be known for one.
    pub fn unwrap_pieces(&self, zstd: Bytes) -> Result<Bytes, api::Error> {
        let _room = self.room(2 * Upload::measure(&zstd)?.bytes)?;
        Ok(Upload::unwrap_pieces(&zstd)?.map_or(zstd, |pieces| pieces.0[..].into()))
    }

    pub fn hash_of_text(&self, packed: &[u8]) -> Result<blake3::Hash, api::Error> {
        let _room = self.room(packing::bytes_to_unpack(Upload::measure(packed)?))?;
        Ok(blake3::hash(&Upload::unpack(packed)?))
    }

    /// Files that nothing uses give way, and then what other requests hold beyond their share.
    pub fn room(&self, bytes: u64) -> Result<Room, api::Error> {
        self.memory.take(bytes).or_else(|_| {
            self.let_go();
            let mut room = self.memory.empty_room();
            room.insist_on(bytes).map(|()| room)
        })
    }

    /// Of the files that nothing uses. Returns about what they took.
    pub fn let_go(&self) -> u64 {
        let take = |parsed: &mut Parsed| Some((parsed.kept.take()?, parsed.bytes));
        let kept = Vec::from_iter(lock(&self.parsed).iter_mut().filter_map(take));
        kept.into_iter()
            .filter_map(|(loaded, bytes)| Arc::into_inner(loaded.into_file()?).map(|_| bytes))
            .sum()
    }

    fn add(&self, newest: Parsed) {
        lock(&self.parsed).push_front(newest);
        self.tidy();
    }

    pub async fn keep_tidy(self: Arc<Self>) {
        loop {
            tokio::time::sleep(KEPT_AT_FIRST).await;
            self.tidy();
        }
    }

    fn tidy(&self) {
        let share = u64::from(self.memory.for_jobs()) * MIB / KEPT_FRACTION;
        let (mut all, mut taken) = (lock(&self.parsed), 0);
        for (place, parsed) in all.iter_mut().filter(|parsed| parsed.kept.is_some()).enumerate() {
            let is_new = place == 0 || parsed.since.elapsed() < KEPT_AT_FIRST;
            if place < KEPT_FILES
                && taken + parsed.bytes <= if is_new { share } else { share.min(KEPT_BYTES) }
            {
                taken += parsed.bytes;
            } else {
                parsed.kept = None;
            }
        }
        all.retain(|parsed| parsed.instance.strong_count() > 0);
    }
}

impl protocol::Loader for Library {
    fn load(&self, file: &[u8], settings: &str, needs: Needs) -> Result<Option<Arc<dyn Instance>>, Failure> {
        let settings = JobSettings::decode(settings)?;
        let (gaps, original) = settings.gaps_of.as_ref().and_then(|_| gap_file::split(file)).unzip();
        let known = Some(u64::from(needs.to_read) * MIB).filter(|&bytes| bytes > MIB && gaps.is_none());
        match self.open_known(original.unwrap_or(file), known, &settings) {
            Ok(loaded) => Ok(Some(match gaps {
                Some(gaps) => gaps.in_place_of(loaded.instance()),
                None => loaded.instance(),
            })),
            Err(error) if error.kind == ErrorKind::Unavailable => Ok(None),
            Err(error) => Err(Failure(error.message)),
        }
    }
}
