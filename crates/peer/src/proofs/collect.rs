//! Gathers one job's fragments from the shelves of the fleet, and has the gaps filled.

use super::entry::Entry;
use super::rounds::Rounds;
use super::searcher::Searcher;
use super::shelf::{CHUNK_BYTES, Name, Question, Shelf};
use crate::lock;
use crate::network::{Network, Topic};
use api::ErrorKind;
use futures_util::{StreamExt, stream};
use protocol::{Digest, JobId, PeerId, Site};
use search::{Archive, Fragment, Gaps, Instance, Ledger, NO_THREAD, Plan, Trie, WORKER_STACK_BYTES};
use std::collections::BTreeMap;
use std::io::{self, BufReader, Read};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Each slow link gives at most 16 of its 50 Mbit/s, to all collectors together.
const CHUNK_EVERY: Duration = Duration::from_micros(CHUNK_BYTES * 8 / 16);
const LISTINGS_AT_ONCE: usize = 64;
const FIRST_ROUND: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(250);
const ATTEMPTS: usize = 2;
/// A plan is held as bytes, opened, and in the preamble.
const COPIES_OF_A_PLAN: u64 = 3;

pub struct Order {
    /// It is proved.
    pub job: JobId,
    /// The one whose search ended, if that is known. Others may have been given up as hopeless.
    pub plan: Option<Digest>,
    /// From its submission to its proof.
    pub took: Duration,
    pub nodes: u64,
    pub instance: Arc<dyn Instance>,
    /// What its presolve takes before it can be stopped.
    pub bytes_to_start: u64,
    pub fleet: Box<dyn Fleet>,
    pub searcher: Searcher,
}

/// What a collector asks of the fleet. Each call may wait for a reply.
pub trait Fleet: Send + Sync {
    fn peers(&self) -> Vec<PeerId>;
    /// Those whose fragments count towards this proof.
    fn jobs(&self) -> Vec<JobId>;
    /// Submits a job that does so. `None` if it is refused.
    fn search(&self, gaps: &Gaps) -> Option<JobId>;
    fn has_ended(&self, job: JobId) -> bool;
    fn nodes_of(&self, job: JobId) -> Option<u64>;
    /// Cancels and forgets it.
    fn dismiss(&self, job: JobId);
}

/// How far a collection has got, in bytes.
#[derive(Default)]
pub struct Tally {
    listed: AtomicU64,
    fetched: AtomicU64,
    has_fetched_all: AtomicBool,
    is_given_up: AtomicBool,
}

impl Tally {
    pub fn give_up(&self) {
        self.is_given_up.store(true, Ordering::Relaxed);
    }

    pub fn is_wanted(&self) -> bool {
        !self.is_given_up.load(Ordering::Relaxed)
    }

    pub fn stage(&self) -> api::Collection {
        if self.has_fetched_all.load(Ordering::Relaxed) {
            return api::Collection::Searching;
        }
        let [listed, fetched] = [&self.listed, &self.fetched].map(|bytes| bytes.load(Ordering::Relaxed));
        api::Collection::Fetching { fetched, listed }
    }
}

pub struct Collector<'a> {
    pub me: PeerId,
    pub shelf: &'a Shelf,
    pub network: &'a Arc<Network>,
    /// Until when the link from each site is taken.
    pub links: &'a Mutex<BTreeMap<Site, Instant>>,
    pub order: &'a Order,
    pub archive: &'a Archive,
    pub tally: &'a Tally,
}

#[derive(Clone, Copy)]
struct Holding {
    peer: PeerId,
    job: JobId,
    name: Name,
    length: u64,
}

impl Collector<'_> {
    /// Returns the certificate's preamble, unless the archive has trouble.
    pub fn collect(&self) -> Result<Option<Vec<u8>>, api::Error> {
        let Order { job, instance, fleet, searcher, .. } = self.order;
        let holdings = self.list(&fleet.jobs());
        let plans = holdings.iter().filter(|holding| !holding.name.is_log());
        let room = searcher
            .room(plans.map(|plan| plan.length).max().unwrap_or(0).saturating_mul(COPIES_OF_A_PLAN))?;
        let chosen = self.choose_plan(&holdings);
        drop(room);
        let Some((bytes, plan)) = chosen else {
            // Presolve cannot be repeated exactly, so the fragments are of no use without their plan.
            self.tally.has_fetched_all.store(true, Ordering::Relaxed);
            searcher.room(self.order.bytes_to_start)?;
            return searcher.run(|threads, has_room| {
                let is_wanted = || self.tally.is_wanted() && has_room();
                local::certify_afresh(instance.clone(), threads, self.archive, &is_wanted)
            });
        };
        let ledgers = Mutex::new(plan.parts().iter().cloned().map(Ledger::new).collect::<Vec<_>>());
        let id = Digest::of(&bytes);
        let fetch = |mut holdings: Vec<Holding>, patience| {
            holdings.retain(|holding| holding.name.plan == id && holding.name.is_log());
            self.fetch(&holdings, patience, &plan, &ledgers)
        };
        let fetched = fetch(holdings, self.order.took)?;
        tracing::info!(%job, fetched, gaps = self.gaps(&*plan), "collected the proof");
        let mut rounds = Rounds::for_a_job_of(self.order.nodes);
        // Each round brings at least what this site searched, which no slow link holds up.
        while self.wants_more(&ledgers)
            && searcher.room(bytes.len() as u64).is_ok()
            && let gaps = Gaps::of(&bytes, self.archive, &{ lock(&ledgers).clone() })
            && let (started, Some(helper)) = (Instant::now(), fleet.search(&gaps))
        {
            let searched = self.await_helper(helper, &plan, &ledgers);
            let nodes = fleet.nodes_of(helper).unwrap_or(0);
            // What the fleet may not make again is worth any wait.
            let patience = if rounds.may_repeat(nodes) { started.elapsed() } else { Duration::MAX };
            let fetched = searched.and_then(|()| {
                if self.wants_more(&ledgers) { fetch(self.list(&[helper]), patience) } else { Ok(0) }
            });
            fleet.dismiss(helper);
            let fetched = fetched?;
            tracing::info!(%job, fetched, nodes, gaps = self.gaps(&*plan), "the fleet searched the proof's gaps");
            if fetched == 0 {
                break;
            }
        }
        if self.wants_more(&ledgers) {
            fetch(self.list(&fleet.jobs()), Duration::MAX)?;
        }
        let mut ledgers = std::mem::take(&mut *lock(&ledgers));
        drop(bytes);
        searcher.run(|threads, has_room| {
            let is_wanted = || self.tally.is_wanted() && has_room();
            local::fill_gaps(instance, &plan, &mut ledgers, self.archive, threads, &is_wanted)
        })
    }

    /// Files the logs, and returns how many of their bytes were new to the archive. Those of other sites get only as long
    /// as the fleet took to make them, its `patience`, since it can then make them again sooner.
    fn fetch(
        &self,
        holdings: &[Holding],
        patience: Duration,
        plan: &Arc<dyn Plan>,
        ledgers: &Mutex<Vec<Ledger>>,
    ) -> Result<u64, api::Error> {
        self.tally.listed.fetch_add(holdings.iter().map(|holding| holding.length).sum(), Ordering::Relaxed);
        self.tally.has_fetched_all.store(false, Ordering::Relaxed);
        let file = |logs: &[Holding], patience: Duration| {
            let started = Instant::now();
            logs.iter()
                .map(|&log| {
                    self.file_log(log, ledgers, &|| started.elapsed() < patience && self.tally.is_wanted())
                })
                .sum::<u64>()
        };
        let (near, far) = holdings.split_at(holdings.partition_point(|log| log.peer.site == self.me.site));
        let near = file(near, Duration::MAX);
        let far = std::thread::scope(|scope| {
            let spawn = |site| {
                let thread =
                    std::thread::Builder::new().name("collect".into()).stack_size(WORKER_STACK_BYTES);
                thread.spawn_scoped(scope, move || file(site, patience.max(FIRST_ROUND))).ok()
            };
            let sites: Vec<_> = far.chunk_by(|a, b| a.peer.site == b.peer.site).filter_map(spawn).collect();
            self.search_while(plan, ledgers, &|| !sites.iter().all(|site| site.is_finished()))?;
            Ok(sites.into_iter().filter_map(|site| site.join().ok()).sum::<u64>())
        })?;
        self.tally.has_fetched_all.store(true, Ordering::Relaxed);
        Ok(near + far)
    }

    /// This peer searches too meanwhile, so a fleet that is cut off or busy holds nothing up.
    fn await_helper(
        &self,
        helper: JobId,
        plan: &Arc<dyn Plan>,
        ledgers: &Mutex<Vec<Ledger>>,
    ) -> Result<(), api::Error> {
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let asking = std::thread::Builder::new().name("collect".into()).spawn_scoped(scope, || {
                while !is_over.load(Ordering::Relaxed) && !self.order.fleet.has_ended(helper) {
                    std::thread::sleep(ASK_EVERY);
                }
            });
            let asking =
                asking.map_err(|error| ErrorKind::Unavailable.because(format!("{NO_THREAD}: {error}")))?;
            let searched = self.search_while(plan, ledgers, &|| !asking.is_finished());
            is_over.store(true, Ordering::Relaxed);
            searched
        })
    }

    fn gaps(&self, plan: &dyn Plan) -> usize {
        (0..plan.parts().len()).map(|part| self.archive.covered(part).frontier(&[]).len()).sum()
    }

    /// One core makes proof faster than a slow link carries it, so the two race. The search starts afresh at
    /// ever longer intervals, to leave out what has arrived. With no room for it, this only waits.
    fn search_while(
        &self,
        plan: &Arc<dyn Plan>,
        ledgers: &Mutex<Vec<Ledger>>,
        is_fetching: &dyn Fn() -> bool,
    ) -> Result<(), api::Error> {
        let started = Instant::now();
        while is_fetching() && self.wants_more(ledgers) {
            if self.order.searcher.is_spent() {
                std::thread::sleep(ASK_EVERY);
                continue;
            }
            let (due, mut found) =
                (Instant::now() + FIRST_ROUND + started.elapsed() / 8, lock(ledgers).clone());
            let searched = self.order.searcher.run(|threads, has_room| {
                let is_wanted = || is_fetching() && Instant::now() < due && has_room();
                let instance = &self.order.instance;
                local::search_gaps(instance, plan, &mut found, self.archive, threads, &is_wanted)
                    .map(|_| None::<()>)
            });
            searched.err().filter(|error| error.kind != ErrorKind::Unavailable).map_or(Ok(()), Err)?;
            for (ledger, found) in lock(ledgers).iter_mut().zip(found) {
                ledger.offer(found.best());
            }
        }
        Ok(())
    }

    fn wants_more(&self, ledgers: &Mutex<Vec<Ledger>>) -> bool {
        let parts = lock(ledgers).len();
        self.tally.is_wanted()
            && self.archive.trouble().is_none()
            && !(0..parts).all(|part| self.archive.covered(part).is_finished())
    }

    /// Sorted by site, with this one first.
    fn list(&self, jobs: &[JobId]) -> Vec<Holding> {
        let of_peer = async |(peer, job): (PeerId, JobId)| {
            let listing = self.ask(peer, Question::List(job)).await.unwrap_or_default();
            let files: Vec<(Name, u64)> = postcard::from_bytes(&listing).unwrap_or_default();
            files.into_iter().map(|(name, length)| Holding { peer, job, name, length }).collect::<Vec<_>>()
        };
        let peers = self.order.fleet.peers();
        let shelves = jobs.iter().flat_map(|&job| peers.iter().map(move |&peer| (peer, job)));
        let listings = stream::iter(shelves).map(of_peer).buffer_unordered(LISTINGS_AT_ONCE);
        let mut holdings = self.network.runtime.block_on(listings.concat());
        holdings.sort_by_key(|holding| (holding.peer.site != self.me.site, holding.peer));
        holdings
    }

    /// A job may have been presolved twice. The plan with the most fragments is the nearest to a proof.
    fn choose_plan(&self, holdings: &[Holding]) -> Option<(Vec<u8>, Arc<dyn Plan>)> {
        let mut weights: BTreeMap<Digest, u64> = BTreeMap::new();
        for log in holdings.iter().filter(|holding| holding.name.is_log()) {
            *weights.entry(log.name.plan).or_default() += log.length;
        }
        let mut copies: Vec<_> = holdings.iter().filter(|holding| !holding.name.is_log()).collect();
        copies.retain(|copy| self.order.plan.is_none_or(|plan| plan == copy.name.plan));
        copies.sort_by_key(|copy| std::cmp::Reverse((weights.get(&copy.name.plan), copy.length)));
        copies.into_iter().find_map(|&copy| {
            let mut bytes = Vec::new();
            self.open(copy).read_to_end(&mut bytes).ok()?;
            // A plan that was too large is named as it was sent, and only its author has the whole.
            let (instance, is_named) =
                (&self.order.instance, |bytes: &Vec<u8>| Digest::of(bytes) == copy.name.plan);
            let sent =
                if is_named(&bytes) { None } else { Some(instance.without_proof(&bytes).filter(is_named)?) };
            let plan = instance.open(&bytes).ok().filter(|plan| !plan.lacks_proof())?;
            Some((sent.unwrap_or(bytes), plan))
        })
    }

    fn file_log(&self, log: Holding, ledgers: &Mutex<Vec<Ledger>>, has_time: &dyn Fn() -> bool) -> u64 {
        let (mut log, mut news) = (self.open(log), 0);
        while has_time()
            && self.wants_more(ledgers)
            && let Some(Entry { part, best, finished, bytes }) = Entry::read(&mut log)
        {
            let best = Arc::new(best);
            let is_backed = lock(ledgers).get_mut(part as usize).is_some_and(|ledger| {
                ledger.offer(&best);
                ledger.best().cost <= best.cost
            });
            if let Some(finished) = Trie::from_bytes(&finished).filter(|_| is_backed) {
                let length = bytes.len() as u64;
                news += length * u64::from(self.archive.keep(part as usize, &Fragment { finished, bytes }));
            }
        }
        news
    }

    fn open(&self, holding: Holding) -> impl Read {
        BufReader::with_capacity(CHUNK_BYTES as usize, Download { collector: self, holding, offset: 0 })
    }

    async fn ask(&self, peer: PeerId, question: Question) -> Option<Vec<u8>> {
        let question = postcard::to_stdvec(&question).ok()?;
        if peer == self.me {
            return Some(self.shelf.answer(&question));
        }
        self.network.ask(peer.address, Topic::Proofs, &question).await
    }
}

/// A file on some peer's shelf. If the peer goes out of reach, the file ends there.
struct Download<'a> {
    collector: &'a Collector<'a>,
    holding: Holding,
    offset: u64,
}

impl Read for Download<'_> {
    /// The buffer always holds a chunk, since a [`BufReader`] of that size is in front.
    fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<usize> {
        let (Self { collector, holding, offset }, started) = (&*self, Instant::now());
        if *offset >= holding.length {
            return Ok(0);
        }
        let question = Question::Read { job: holding.job, name: holding.name, offset: *offset };
        let fetch = |_| collector.network.runtime.block_on(collector.ask(holding.peer, question));
        let length = io::Write::write(&mut buffer, &(0..ATTEMPTS).find_map(fetch).unwrap_or_default())?;
        if holding.peer.site != collector.me.site {
            let share = CHUNK_EVERY.mul_f64(length as f64 / CHUNK_BYTES as f64);
            let mut links = lock(collector.links);
            let taken = links.entry(holding.peer.site).or_insert(started);
            let due = started.max(*taken) + share;
            *taken = due;
            drop(links);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        collector.tally.fetched.fetch_add(length as u64, Ordering::Relaxed);
        self.offset += length as u64;
        Ok(length)
    }
}
