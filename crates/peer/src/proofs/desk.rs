//! The certificates that clients have asked this peer for. It makes one at a time, and keeps each for a while.

use super::collect::{Collector, Order, Tally};
use super::shelf::Shelf;
use crate::lock;
use crate::network::Network;
use api::ErrorKind;
use protocol::{JobId, PeerId};
use search::ArchiveError;
use search::{Archive, Failure, WORKER_STACK_BYTES, catching};
use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// A certificate that nobody has asked for in this long is deleted. The fragments stay on their shelves.
const KEEP_FOR: Duration = Duration::from_secs(600);

/// Each holds an open file. The one that was asked for longest ago makes way.
const MOST_KEPT: usize = 64;

pub struct Desk {
    me: PeerId,
    shelf: Arc<Shelf>,
    network: Arc<Network>,
    threads: usize,
    commissions: Mutex<HashMap<JobId, (Arc<Commission>, Instant)>>,
    turn: Mutex<()>,
    caretaker: Mutex<()>,
    pub has_discarded: Notify,
}

#[derive(Default)]
struct Commission {
    tally: Tally,
    outcome: OnceLock<Result<Arc<Certificate>, api::Error>>,
}

pub struct Certificate {
    preamble: Vec<u8>,
    /// It has no name, so it goes when this does.
    fragments: File,
    /// Those before it prove a plan that was replaced.
    start: u64,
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
            turn: Mutex::default(),
            caretaker: Mutex::default(),
            has_discarded: Notify::new(),
        })
    }

    /// How the job's certificate stands, if it was asked for. A failure is told once, and can then be retried.
    pub fn progress(&self, job: JobId) -> Option<Result<api::Collection, api::Error>> {
        let commission = self.commission(job)?;
        Some(match commission.outcome.get() {
            None => Ok(commission.tally.stage()),
            Some(Ok(certificate)) => Ok(api::Collection::Ready { bytes: certificate.length }),
            Some(Err(failure)) => {
                lock(&self.commissions).remove(&job);
                Err(failure.clone())
            }
        })
    }

    pub fn certificate(&self, job: JobId) -> Option<Arc<Certificate>> {
        self.commission(job)?.outcome.get()?.clone().ok()
    }

    /// Does nothing if the certificate has been asked for already.
    pub fn start(self: &Arc<Self>, order: Order) -> io::Result<()> {
        let (mut commissions, job) = (lock(&self.commissions), order.job);
        if commissions.contains_key(&job) {
            return Ok(());
        }
        let (desk, commission) = (self.clone(), Arc::new(Commission::default()));
        let shared = commission.clone();
        let thread = std::thread::Builder::new().name("certify".into()).stack_size(WORKER_STACK_BYTES);
        thread.spawn(move || {
            crate::workers::be_nice();
            shared.outcome.get_or_init(|| {
                catching(|| desk.make(&order, &shared.tally)).map_err(refused)?.map(Arc::new)
            });
            drop((order, shared));
            desk.expire();
        })?;
        commissions.insert(job, (commission, Instant::now()));
        Ok(())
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

    /// Deletes the certificates that are too old or too many. One caller stays to do so, for as long as any is left.
    fn expire(&self) {
        let mut duty = None;
        loop {
            let mut commissions = lock(&self.commissions);
            let made = commissions.values().filter(|(kept, _)| kept.outcome.get().is_some());
            let mut ages = Vec::from_iter(made.map(|&(_, used)| Reverse(used)));
            ages.sort_unstable();
            let is_stale = |used: Instant| {
                used.elapsed() > KEEP_FOR || ages.get(MOST_KEPT).is_some_and(|last| used <= last.0)
            };
            commissions.retain(|_, (kept, used)| kept.outcome.get().is_none() || !is_stale(*used));
            // It changes hands under the list's lock, so no certificate is left without a caretaker.
            duty = duty.or_else(|| self.caretaker.try_lock().ok()).filter(|_| !commissions.is_empty());
            if duty.is_none() {
                return;
            }
            drop(commissions);
            std::thread::sleep(KEEP_FOR / 10);
        }
    }

    fn commission(&self, job: JobId) -> Option<Arc<Commission>> {
        let mut commissions = lock(&self.commissions);
        let (commission, used) = commissions.get_mut(&job)?;
        *used = Instant::now();
        Some(commission.clone())
    }

    fn make(&self, order: &Order, tally: &Tally) -> Result<Certificate, api::Error> {
        let _turn = lock(&self.turn);
        // Another peer may have a better disk.
        let unwritable =
            |error: io::Error| ErrorKind::Unavailable.because(ArchiveError::Unwritable(error.to_string()));
        let Self { me, shelf, network, threads, .. } = self;
        let (fragments, archive) = shelf.draft().map_err(unwritable)?;
        let collector =
            Collector { me: *me, shelf, network, threads: *threads, order, archive: &archive, tally };
        let Some(preamble) = collector.collect().map_err(refused)? else {
            let trouble = archive.trouble();
            let is_disks = matches!(trouble, Some(ArchiveError::Unwritable(_)));
            let trouble = trouble.map(|trouble| trouble.to_string()).unwrap_or_default();
            let kind = if is_disks { ErrorKind::Unavailable } else { ErrorKind::Refused };
            return Err(
                kind.because(format!("{trouble}. The answer stands, and was verified as it was found"))
            );
        };
        Certificate::new(preamble, fragments, &archive).map_err(unwritable)
    }
}

fn refused(failure: Failure) -> api::Error {
    ErrorKind::Refused.because(failure)
}

impl Certificate {
    fn new(preamble: Vec<u8>, fragments: File, archive: &Archive) -> io::Result<Self> {
        let start = archive.start();
        let length = preamble.len() as u64 + fragments.metadata()?.len() - start;
        Ok(Self { preamble, fragments, start, length })
    }

    /// Up to `most` bytes from `offset`, and none only at the end.
    pub fn read(&self, offset: u64, most: u64) -> io::Result<Vec<u8>> {
        let Some(offset) = offset.checked_sub(self.preamble.len() as u64) else {
            return Ok(self.preamble[offset as usize..].iter().copied().take(most as usize).collect());
        };
        let mut chunk = vec![0; most as usize];
        let length = self.fragments.read_at(&mut chunk, offset.saturating_add(self.start))?;
        chunk.truncate(length);
        Ok(chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::{Fragment, Trie};

    #[test]
    fn a_certificate_has_no_fragment_of_a_plan_that_was_replaced() {
        let fragments = tempfile::tempfile().unwrap();
        let archive = Archive::new(fragments.try_clone().unwrap(), u64::MAX);
        for bytes in ["old", "new"] {
            archive.begin_again();
            assert!(archive.keep(0, &Fragment { finished: Trie::finished(1), bytes: bytes.into() }));
        }
        let certificate = Certificate::new(b"plan ".into(), fragments, &archive).unwrap();
        let bytes = (0..certificate.length).flat_map(|offset| certificate.read(offset, 1).unwrap());
        assert_eq!(Vec::from_iter(bytes), b"plan new");
    }
}
