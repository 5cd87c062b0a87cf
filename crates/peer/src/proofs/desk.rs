//! The certificates that clients have asked this peer for. It makes one at a time for each user, and keeps each for a while.

use super::collect::{Collector, Order, Tally};
use super::reserve::SparingFile;
use super::shelf::Shelf;
use crate::lock;
use crate::network::Network;
use crate::turns::{Turn, Turns};
use api::{ErrorKind, Serial};
use protocol::{JobId, PeerId, Site};
use search::{Archive, ArchiveError, NO_THREAD, WORKER_STACK_BYTES, catching};
use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// A certificate that nobody has asked for in this long is deleted, or given up. The fragments stay on their shelves.
const KEEP_FOR: Duration = Duration::from_secs(600);

/// A failure that may pass is told for this long, so that a client which asks again goes on to another peer.
const TELL_FOR: Duration = Duration::from_secs(30);

/// Each holds an open file. The one that was asked for longest ago makes way.
const MOST_KEPT: usize = 64;

pub struct Desk {
    me: PeerId,
    shelf: Arc<Shelf>,
    network: Arc<Network>,
    pub threads: usize,
    commissions: Mutex<HashMap<JobId, (Arc<Commission>, Instant)>>,
    pub turns: Turns<Option<Serial>>,
    links: Mutex<BTreeMap<Site, Instant>>,
    pub has_discarded: Notify,
}

#[derive(Default)]
pub struct Commission {
    tally: Tally,
    outcome: OnceLock<Result<Arc<Certificate>, (api::Error, Instant)>>,
}

pub struct Certificate {
    /// The fragments, and then the preamble. It has no name, so it goes when this does.
    file: File,
    /// Fragments before these prove a plan that was replaced.
    fragments: Range<u64>,
    pub length: u64,
}

impl Desk {
    pub fn new(me: PeerId, shelf: Arc<Shelf>, network: Arc<Network>, threads: usize) -> Arc<Self> {
        Arc::new(Self {
            me,
            shelf,
            network,
            threads,
            commissions: Mutex::default(),
            turns: Turns::new(1),
            links: Mutex::default(),
            has_discarded: Notify::new(),
        })
    }

    /// How the job's certificate stands, if it was asked for. Once a failure has been told, it can be retried.
    pub fn progress(&self, job: JobId) -> Option<Result<api::Collection, api::Error>> {
        let commission = self.commission(job)?;
        Some(match commission.outcome.get() {
            None => Ok(commission.tally.stage()),
            Some(Ok(certificate)) => Ok(api::Collection::Ready { bytes: certificate.length }),
            Some(Err((failure, since))) => {
                if failure.kind != ErrorKind::Unavailable || since.elapsed() > TELL_FOR {
                    lock(&self.commissions).remove(&job);
                }
                Err(failure.clone())
            }
        })
    }

    pub fn certificate(&self, job: JobId) -> Option<Arc<Certificate>> {
        self.commission(job)?.outcome.get()?.clone().ok()
    }

    /// `None` if the certificate has been asked for already.
    pub fn accept(&self, job: JobId) -> Option<Arc<Commission>> {
        let mut commissions = lock(&self.commissions);
        let Entry::Vacant(place) = commissions.entry(job) else { return None };
        Some(place.insert((Arc::default(), Instant::now())).0.clone())
    }

    pub fn start(self: &Arc<Self>, commission: &Arc<Commission>, order: Order, turn: Turn) {
        let (desk, shared) = (self.clone(), commission.clone());
        let thread = std::thread::Builder::new().name("certify".into()).stack_size(WORKER_STACK_BYTES);
        let spawned = thread.spawn(move || {
            crate::niceness::be_nice();
            let made = catching(|| desk.make(&order, &shared.tally));
            shared.settle(made.unwrap_or_else(|panic| Err(ErrorKind::Refused.because(panic))));
            drop((order, turn));
            drop(desk.take_stale());
        });
        if let Err(error) = spawned {
            commission.settle(Err(ErrorKind::Unavailable.because(format!("{NO_THREAD}: {error}"))));
        }
    }

    /// Stops collecting the job's certificate, and deletes that and its fragments.
    pub fn discard(&self, job: JobId) {
        let (commission, shelf) = (lock(&self.commissions).remove(&job), self.shelf.clone());
        commission.iter().for_each(|(commission, _)| commission.tally.give_up());
        self.has_discarded.notify_one();
        tokio::task::spawn_blocking(move || {
            drop(commission);
            shelf.discard(job);
        });
    }

    /// Runs until the peer stops.
    pub async fn keep_tidy(self: Arc<Self>) {
        loop {
            tokio::time::sleep(KEEP_FOR / 10).await;
            let stale = self.take_stale();
            // Closing a file deletes it, which may wait on the disk.
            tokio::task::spawn_blocking(move || drop(stale));
        }
    }

    /// Those that nobody wants any more, and the certificates that are too many.
    fn take_stale(&self) -> Vec<Arc<Commission>> {
        let mut commissions = lock(&self.commissions);
        let is_made = |commission: &Commission| commission.outcome.get().is_some_and(Result::is_ok);
        let made = commissions.values().filter(|(kept, _)| is_made(kept));
        let mut ages = Vec::from_iter(made.map(|&(_, used)| Reverse(used)));
        ages.sort_unstable();
        let stale = commissions.extract_if(|_, (kept, used)| {
            used.elapsed() > KEEP_FOR
                || is_made(kept) && ages.get(MOST_KEPT).is_some_and(|last| *used <= last.0)
        });
        stale.map(|(_, (commission, _))| commission).inspect(|stale| stale.tally.give_up()).collect()
    }

    fn commission(&self, job: JobId) -> Option<Arc<Commission>> {
        let mut commissions = lock(&self.commissions);
        let (commission, used) = commissions.get_mut(&job)?;
        *used = Instant::now();
        Some(commission.clone())
    }

    fn make(&self, order: &Order, tally: &Tally) -> Result<Certificate, api::Error> {
        // Another peer may have a better disk.
        let unwritable =
            |error: io::Error| ErrorKind::Unavailable.because(ArchiveError::Unwritable(error.to_string()));
        let Self { me, shelf, network, links, .. } = self;
        let (fragments, archive) = shelf.draft().map_err(unwritable)?;
        let collector = Collector { me: *me, shelf, network, links, order, archive: &archive, tally };
        let Some(preamble) = collector.collect()? else {
            let trouble = archive.trouble();
            let is_disks = matches!(trouble, Some(ArchiveError::Unwritable(_)));
            let trouble = trouble.map(|trouble| trouble.to_string()).unwrap_or_default();
            let kind = if is_disks { ErrorKind::Unavailable } else { ErrorKind::Refused };
            return Err(
                kind.because(format!("{trouble}. The answer stands, and was verified as it was found"))
            );
        };
        Certificate::new(&preamble, fragments, &archive).map_err(unwritable)
    }
}

impl Commission {
    pub fn is_wanted(&self) -> bool {
        self.tally.is_wanted()
    }

    pub fn settle(&self, outcome: Result<Certificate, api::Error>) {
        self.outcome.get_or_init(|| outcome.map(Arc::new).map_err(|failure| (failure, Instant::now())));
    }
}

impl Certificate {
    fn new(preamble: &[u8], mut draft: SparingFile, archive: &Archive) -> io::Result<Self> {
        let fragments = archive.start()..draft.file.seek(io::SeekFrom::End(0))?;
        draft.write_all(preamble)?;
        let file = draft.file;
        Ok(Self { length: preamble.len() as u64 + fragments.end - fragments.start, file, fragments })
    }

    /// Up to `most` bytes from `offset`, and none only at the end.
    pub fn read(&self, offset: u64, most: u64) -> io::Result<Vec<u8>> {
        let Range { start, end } = self.fragments;
        let preamble = self.length - (end - start);
        let (from, left) = match offset.checked_sub(preamble) {
            None => (end + offset, preamble - offset),
            Some(within) => (end.min(start.saturating_add(within)), self.length.saturating_sub(offset)),
        };
        let mut chunk = vec![0; most.min(left) as usize];
        self.file.read_exact_at(&mut chunk, from).map(|()| chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::{Fragment, Trie};

    #[test]
    fn a_preamble_leaves_the_reserve_free() {
        let draft = SparingFile { file: tempfile::tempfile().unwrap(), free_bytes: |_| Ok(1 << 20) };
        assert!(Certificate::new(b"plan", draft, &Archive::new(io::sink(), u64::MAX)).is_err());
    }

    #[test]
    fn a_certificate_has_no_fragment_of_a_plan_that_was_replaced() {
        let fragments = tempfile::tempfile().unwrap();
        let archive = Archive::new(fragments.try_clone().unwrap(), u64::MAX);
        for bytes in ["old", "new"] {
            archive.begin_again();
            assert!(archive.keep(0, &Fragment { finished: Trie::finished(1), bytes: bytes.into() }));
        }
        let certificate = Certificate::new(
            b"plan ",
            SparingFile { file: fragments, free_bytes: |_| Ok(u64::MAX) },
            &archive,
        )
        .unwrap();
        let bytes = (0..certificate.length).flat_map(|offset| certificate.read(offset, 1).unwrap());
        assert_eq!(Vec::from_iter(bytes), b"plan new");
    }
}
