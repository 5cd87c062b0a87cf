//! Starts a peer's threads, and stops them on a signal.

use crate::access::{Revocations, Sites};
use crate::address::{advertised, resolve, until_corrected};
use crate::autopsy::Worklog;
use crate::background::Background;
use crate::callers::Callers;
use crate::chronicle::Chronicle;
use crate::clock::Moment;
use crate::host::{Host, Touch};
use crate::library::Library;
use crate::looker::Looker;
use crate::machines::Machines;
use crate::memory::{self, Memory};
use crate::network::{Network, Topic};
use crate::proofs::{Desk, Shelf};
use crate::sickness::Sickness;
use crate::signals::Signals;
use crate::stopwatch::{Sampler, Stopwatch};
use crate::store::{Queue, Store};
use crate::trace::{Mark, Trace};
use crate::workers::Workers;
use crate::{CompanyCertificate, FleetFile, contacts, http};
use anyhow::{Context, Result};
use protocol::{Bytes, Config, Event, Key, Peer, PeerId, Site, Timing, WIRE_VERSION};
use search::WORKER_STACK_BYTES;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{broadcast, mpsc, oneshot, watch};

/// When a queue is full, its senders wait.
const QUEUE_LENGTH: usize = 1024;
/// For the disk and for looking up names. Once started they stay, since the machine may have no more to give.
const BLOCKING_THREADS: usize = crate::store::MOST_THREADS + 16;

/// Before a restart, neighbours get this long to fetch the reason.
const TIME_TO_TELL: Duration = Duration::from_millis(500);
/// And the disk this long to store it.
const TIME_TO_SAVE: Duration = Duration::from_secs(3);

/// Addresses are `HOST:PORT`.
pub struct Options {
    pub fleet: FleetFile,
    /// Files and directories to warn of, if other users can read them.
    pub secrets: Vec<PathBuf>,
    pub site: String,
    pub listen: String,
    /// Where other peers reach this one. The default is `listen`.
    pub advertise: Option<String>,
    pub api: String,
    /// For clients that do not ask for the fleet's own.
    pub company_certificate: Option<CompanyCertificate>,
    pub data: PathBuf,
    pub join: Vec<String>,
    pub threads: usize,
    /// The most bytes that the process may hold. The default is all that it is allowed.
    pub memory: Option<u64>,
    /// The most bytes of fragments that it keeps, and the most of one certificate that it collects.
    pub proof_limit: u64,
    /// Whether clients may submit synthetic trees here. It works on any job that another peer has accepted.
    pub allow_synthetic: bool,
    /// While it is cut off, users may read for this long after it last had the fleet's revocations.
    pub stale_revocations: Duration,
    /// From [`Ending::Restart`].
    pub sites_handed_on: String,
    pub trace: Option<PathBuf>,
    pub audit: Option<PathBuf>,
    /// Where the lab says that this peer is sick.
    pub fault_file: Option<PathBuf>,
}

pub enum Ending {
    /// On SIGTERM or Ctrl-C.
    Left,
    /// The process must start again: its address was a wrong guess, the sites have changed, it is late, or it has a twin. With the API's socket as its standard input, no client
    /// is refused meanwhile.
    Restart {
        socket: OwnedFd,
        /// The signed changes of the sites, which a full disk cannot carry over.
        sites: String,
    },
}

pub fn run(mut options: Options) -> Result<Ending> {
    let signals = Signals::catch()?;
    // Once caught, a limit on file sizes is an error of one write, like a full disk.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default())?;
    options.fleet.revocations.extend(options.sites_handed_on.lines().map(String::from));
    options.fleet.check_site(&options.site)?;
    let last_run = std::fs::metadata(&options.data).and_then(|data| data.modified()).ok();
    let last_run = last_run.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or(Duration::MAX);
    let (store, records, revocations, site) = once_there_is_room(|| {
        let (store, mut records) = Store::open(&options.data, &options.fleet.id)?;
        let has_jobs = records.iter().any(|(key, _)| key.job().is_some());
        let mut fleet = options.fleet.clone();
        fleet.revocations.extend(store.changes_of_sites().lines().map(String::from));
        let open = |fleet: &FleetFile| Revocations::open(fleet, Some(store.revocations()), has_jobs);
        let mut revocations = open(&fleet);
        // The mark outlasts a start that fails, after which the revocations pass for whole.
        let has_lost_files = records.iter().any(|(key, _)| *key == Key::Copied);
        if has_lost_files && store.has_more_sites(&revocations.sites.names, &records) {
            fleet.revocations.extend(fetch_sites(&options, &records)?.lines().map(String::from));
            revocations = open(&fleet);
            let why = "this disk has lost which sites were added, and no peer that knows them answers. Start one, or give this peer the fleet's newest file";
            anyhow::ensure!(
                !store.has_more_sites(&revocations.sites.names, &records),
                api::ErrorKind::Unavailable.because(why)
            );
        }
        let site = revocations.sites.find(&options.site)?;
        store.claim_for_site(&options.site, &revocations.sites.names, &records)?;
        store.keep_changes_of_sites(&revocations.text_of_sites());
        store.keep_only_vouched(&mut records, &revocations).context("cannot write to the disk")?;
        Ok((store, records, revocations, site))
    })?;
    let sites = &revocations.sites;
    store.convert(&records);
    let (worklog, deaths) = Worklog::open(&options.data).context("cannot start threads")?;
    let (socket, me) = listen(&options, site)?;
    let (chosen, bound) = (options.advertise.clone(), socket.local_addr()?.ip());
    let has_wrong_address = until_corrected(chosen, options.join.clone(), bound, me.address.ip());

    let (events, event_queue) = mpsc::channel(QUEUE_LENGTH);
    let (questions, question_queue) = mpsc::channel(QUEUE_LENGTH);
    // A batch ends hundreds between two looks of a page.
    let (endings, _) = broadcast::channel(4096);
    let budget = options.memory.unwrap_or_else(memory::available);
    let memory = Memory::new(budget);
    let library = Arc::new(Library::new(memory.clone()));
    let (api_runtime, host_runtime) = (runtime()?, runtime()?);
    let shelf = Arc::new(Shelf::open(&options.data, options.proof_limit));
    let network =
        join_network(&options, socket, me, &events, shelf.clone(), revocations.clone(), &host_runtime)?;
    network.limit_backlog(memory.share());
    let desk = Desk::new(me, shelf.clone(), network.clone(), options.threads);
    let touch = watch::Sender::new(Touch::default());
    let trace = options.trace.as_deref().map(Trace::open).transpose()?.map(Arc::new);
    let state = http::State::new(http::Wiring {
        fleet: options.fleet.clone(),
        me,
        questions,
        endings: endings.clone(),
        touch: touch.subscribe(),
        network: network.clone(),
        library: library.clone(),
        desk: desk.clone(),
        audit: options.audit.as_deref().map(Trace::open).transpose()?,
        stopwatch: Stopwatch(trace.clone()),
        allow_synthetic: options.allow_synthetic,
        machines: Machines::open(&options.data),
        news: http::News::open(&options.data, options.stale_revocations),
    });
    api_runtime.spawn(network.revocations.clone().keep_saved());
    api_runtime.spawn(desk.clone().keep_tidy());
    api_runtime.spawn(library.clone().keep_tidy());
    api_runtime.spawn(worklog.clone().keep_counting());
    api_runtime.spawn(http::ask_after_pauses(state.clone()));
    api_runtime.spawn(http::note_news(state.clone()));
    api_runtime.spawn(http::keep_machines(state.clone()));
    api_runtime.spawn(http::keep_counting_copies(state.clone()));
    api_runtime.spawn(http::forget_orphans(state.clone()));
    api_runtime.spawn(http::keep_timelines(state.clone()));
    api_runtime.spawn(http::list_for_smaller_peers(state.clone()));
    let is_vouched_for = crate::late::until_vouched_for(state.clone(), options.data.clone(), last_run);
    let has_given_way = crate::twins::until_given_way(state.clone(), me, options.data.clone());
    let server =
        api_runtime.block_on(http::Server::bind(&options.api, options.company_certificate.clone(), state))?;
    tracing::info!(site = options.site, machine = options.fleet.machine, address = %me.address, api = %server.address()?, threads = options.threads, memory_mib = budget >> 20, protocol = WIRE_VERSION, "started");

    options
        .secrets
        .iter()
        .filter_map(|path| api::exposure(path))
        .for_each(|warning| tracing::warn!("{warning}"));

    let config = config(&options, me, &store, sites, &memory, server.address()?.port());
    memory.watch(options.threads, events.clone()).context("cannot start threads")?;
    let booted = Moment::now();
    let sickness = Sickness(options.fault_file.clone());
    let workers = Workers::spawn(
        config.most_workers(),
        events.clone(),
        booted,
        shelf,
        trace.clone(),
        &worklog,
        sickness,
    )
    .context("cannot start threads")?;
    if let Some(trace) = &trace {
        trace.record(Mark::Boot { peer: me, boot: config.boot(), threads: options.threads });
    }

    let (left, has_left) = oneshot::channel();
    let chronicle = Chronicle::new(sites.names.clone(), me);
    let leave = events.clone();
    // Tries are walked recursively, so the protocol needs as deep a stack as a search.
    let looker = Arc::new(Looker::new(options.data.clone()));
    std::thread::Builder::new().name("protocol".into()).stack_size(WORKER_STACK_BYTES).spawn(move || {
        let orphans = store.orphans(&records);
        let mut peer = Peer::boot(config, booted.elapsed(), records);
        peer.handle(booted.elapsed(), Event::Orphans(orphans));
        peer.handle(booted.elapsed(), Event::Died(deaths));
        let host = Host {
            peer,
            booted,
            network,
            disk: Queue::new(store, events.clone()),
            looker,
            workers,
            worklog,
            desk,
            library,
            background: Background::for_loads(),
            stopwatch: Stopwatch(trace),
            sampler: Sampler::default(),
            events,
            endings,
            touch,
            chronicle,
            memory_shortages: 0,
            callers: Callers::default(),
            leaving_since: None,
        };
        host_runtime.block_on(host.run(event_queue, question_queue));
        host_runtime.shutdown_background();
        let _ = left.send(());
    })?;

    let must_restart = async {
        tokio::select! {
            _ = revocations.until(|| revocations.have_sites_changed().then_some(())) => {}
            () = has_wrong_address => {}
            () = is_vouched_for => {}
            () = has_given_way => {}
        }
    };
    let restart = async {
        let socket = server.serve(must_restart).await?;
        let to_save = revocations.clone();
        let saving = tokio::time::timeout(TIME_TO_SAVE, tokio::task::spawn_blocking(move || to_save.save()));
        let _ = tokio::join!(saving, tokio::time::sleep(TIME_TO_TELL));
        if !signals.may_restart() {
            return std::future::pending().await;
        }
        Ok(Ending::Restart { socket, sites: revocations.text_of_sites() })
    };
    let ending = api_runtime.block_on(async {
        tokio::select! {
            biased;
            outcome = signals.leave_at_first(leave) => outcome.map(|()| Ending::Left).map_err(Into::into),
            left = has_left => {
                let panic = api::ErrorKind::Unavailable.because("the protocol's thread panicked");
                left.map(|()| Ending::Left).map_err(|_| panic.into())
            }
            ending = restart => ending,
        }
    });
    // A write that hangs must not keep the process.
    api_runtime.shutdown_background();
    ending
}

/// Whether a failure to start or to run is the machine's, and not that of a setting. Whatever the system
/// refuses may pass, unless it says that it was given the wrong thing.
pub fn may_pass(error: &anyhow::Error) -> bool {
    use std::io::ErrorKind as E;
    let wrong_path = [E::NotFound, E::PermissionDenied, E::AlreadyExists, E::NotADirectory, E::IsADirectory];
    let wrong_text = [E::InvalidFilename, E::InvalidInput, E::InvalidData];
    system_errors(error).any(|kind| !wrong_path.contains(&kind) && !wrong_text.contains(&kind))
}

fn system_errors(error: &anyhow::Error) -> impl Iterator<Item = std::io::ErrorKind> {
    error.chain().filter_map(|cause| cause.downcast_ref().map(std::io::Error::kind))
}

/// A peer that starts on a full disk waits, as one does whose disk fills later.
fn once_there_is_room<T>(open: impl Fn() -> Result<T>) -> Result<T> {
    use std::io::ErrorKind::{QuotaExceeded, StorageFull};
    let is_full = |error: &_| system_errors(error).any(|kind| matches!(kind, StorageFull | QuotaExceeded));
    let mut has_complained = false;
    loop {
        match open() {
            Err(error) if is_full(&error) => {
                if !std::mem::replace(&mut has_complained, true) {
                    tracing::error!("{error:#}. This peer starts once there is room");
                }
                std::thread::sleep(std::time::Duration::from_secs(1));
            }
            outcome => return outcome,
        }
    }
}

fn listen(options: &Options, site: Site) -> Result<(UdpSocket, PeerId)> {
    let socket = UdpSocket::bind(resolve(&options.listen)?);
    let socket = socket.with_context(|| format!("cannot listen on {}", options.listen))?;
    let address = advertised(options.advertise.as_deref(), &options.join, socket.local_addr()?)?;
    Ok((socket, PeerId { site, address }))
}

/// It takes no revocation along, since the peer must still find out which it has missed.
fn fetch_sites(options: &Options, records: &[(Key, Bytes)]) -> Result<String> {
    let ((socket, me), (events, _)) = (listen(options, 0)?, mpsc::channel(1));
    let revocations = Revocations::open(&options.fleet, None, false);
    runtime()?.block_on(async {
        let network =
            Network::open(&options.fleet, revocations.clone(), WIRE_VERSION, socket, me.address, events)?;
        contacts::ask_for_sites(&network, &options.join, protocol::addresses_named(records), me.address)
            .await;
        network.close(TIME_TO_TELL).await;
        anyhow::Ok(())
    })?;
    Ok(revocations.text_of_sites())
}

/// Nothing is sent or received until the runtime runs.
fn join_network(
    options: &Options,
    socket: UdpSocket,
    me: PeerId,
    events: &mpsc::Sender<Event>,
    shelf: Arc<Shelf>,
    revocations: Arc<Revocations>,
    runtime: &Runtime,
) -> Result<Arc<Network>> {
    let _inside = runtime.enter();
    for name in options.join.iter().filter(|name| name.parse::<SocketAddr>().is_err()) {
        tokio::spawn(contacts::follow(name.clone(), me.address, events.clone()));
    }
    let network =
        Network::open(&options.fleet, revocations, WIRE_VERSION, socket, me.address, events.clone())?;
    network.answer_with(Topic::Proofs, move |question| shelf.answer(question));
    Ok(network)
}

/// Tokio panics if it has no blocking thread and can start none, so the first is started now.
fn runtime() -> std::io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    builder
        .enable_all()
        .thread_name("disk")
        .max_blocking_threads(BLOCKING_THREADS)
        .thread_keep_alive(Duration::MAX);
    let runtime = builder.build()?;
    drop(runtime.spawn_blocking(|| {}));
    Ok(runtime)
}

fn config(
    options: &Options,
    me: PeerId,
    store: &Store,
    sites: &Sites,
    memory: &Memory,
    api_port: u16,
) -> Config {
    Config {
        me,
        incarnation: store.baton.incarnation,
        ancestors: store.baton.ancestors.clone(),
        sites: sites.names.len() as u8,
        retired: sites.retired.clone(),
        removed: Machines::open(&options.data).removed(),
        threads: options.threads,
        memory: memory.for_jobs(),
        api_port: Some(api_port),
        join: options.join.iter().filter_map(|address| address.parse().ok()).collect(),
        timing: Timing::default(),
        owner_of: |job| crate::loader::JobSettings::decode(&job.settings).ok()?.owner,
        run_task: crate::loader::run_task,
    }
}
