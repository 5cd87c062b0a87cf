use crate::certificate::{ProofLimit, size};
use crate::exit::Exit;
use crate::input::Threads;
use crate::logging::Logging;
use crate::remote::address;
use anyhow::Result;
use api::ErrorKind;
use peer::{CompanyCertificate, FleetFile, LEAST_BUDGET, Options};
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::Command;

/// Run one peer of a fleet, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// The peer's secret, from `gridwise init` or `gridwise machine add`
    #[arg(long, value_name = "FILE", env = "GRIDWISE_FLEET")]
    fleet: PathBuf,

    /// Which of the fleet's sites this machine is in
    #[arg(long, value_name = "NAME", env = "GRIDWISE_SITE")]
    site: String,

    /// The UDP address for other peers
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_LISTEN", value_parser = address)]
    listen: String,

    /// Where other peers reach this one [default: --listen, or for 0.0.0.0 the address that routes to --join]
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_ADVERTISE", value_parser = address)]
    advertise: Option<String>,

    /// The TCP address for clients
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_API", value_parser = address)]
    api: String,

    /// A company's certificate chain for the API, in PEM. It is read again when it is renewed
    #[arg(long, value_name = "FILE", env = "GRIDWISE_TLS_CERT", requires = "tls_key")]
    tls_cert: Option<PathBuf>,

    /// That certificate's key, in PEM
    #[arg(long, value_name = "FILE", env = "GRIDWISE_TLS_KEY", requires = "tls_cert")]
    tls_key: Option<PathBuf>,

    /// This peer's own directory
    #[arg(long, value_name = "DIR", env = "GRIDWISE_DATA")]
    data: PathBuf,

    /// Other peers' addresses. They may be dead, or this peer's own
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_JOIN", value_delimiter = ',', value_parser = address)]
    join: Vec<String>,

    #[command(flatten)]
    threads: Threads,

    /// The most memory that the peer may take, such as 512M or 8G [default: all that its cgroup or the machine has]
    #[arg(long, value_name = "SIZE", env = "GRIDWISE_MEMORY", value_parser = memory)]
    memory: Option<u64>,

    #[command(flatten)]
    limit: ProofLimit,

    /// Accept SYNTHETIC jobs, which are for tests: one line can ask every peer for any amount of work
    #[arg(long, env = "GRIDWISE_ALLOW_SYNTHETIC", value_parser = clap::builder::BoolishValueParser::new())]
    allow_synthetic: bool,

    /// While it is cut off, let named users read for this long after it last had the fleet's revocations. 0 refuses them
    #[arg(long, value_name = "TIME", env = "GRIDWISE_STALE_REVOCATIONS", value_parser = humantime::parse_duration, default_value = "0s")]
    stale_revocations: std::time::Duration,

    /// Append what the peer does to this file, as JSON lines
    #[arg(long, value_name = "FILE", env = "GRIDWISE_TRACE")]
    trace: Option<PathBuf>,

    /// Append clients' changes and refusals to this file too, as JSON lines, whatever --log says
    #[arg(long, value_name = "FILE", env = "GRIDWISE_AUDIT")]
    audit: Option<PathBuf>,

    /// For the lab: workers fail for as long as this file says `panics` or `memory`
    #[arg(long, value_name = "FILE", env = "GRIDWISE_FAULT_FILE", hide = true)]
    fault_file: Option<PathBuf>,

    #[command(flatten)]
    logging: Logging,
}

fn memory(text: &str) -> Result<u64, String> {
    let enough = Some(size(text)?).filter(|&bytes| bytes >= LEAST_BUDGET);
    enough.ok_or_else(|| format!("a peer needs at least {}M", LEAST_BUDGET >> 20))
}

/// Carries the changes of the sites to the next process, when a peer starts itself again.
const SITES_VARIABLE: &str = "GRIDWISE_SITES_HANDED_ON";

/// Supervisors give up on exit code 2, so only what no restart can mend has that.
pub fn run(args: Args) -> Result<Exit> {
    let unavailable =
        |error: &dyn std::fmt::Display| ErrorKind::Unavailable.because(format!("{error:#}")).into();
    // Libraries panic when they cannot start a thread.
    match catch_unwind(AssertUnwindSafe(|| serve(args))) {
        Ok(Err(error)) if peer::may_pass(&error) => Err(unavailable(&error)),
        Ok(outcome) => outcome,
        Err(_) => Err(unavailable(&"the peer panicked")),
    }
}

fn serve(args: Args) -> Result<Exit> {
    let flush = args.logging.start();
    let secrets = [&args.fleet, &args.data].into_iter().chain(&args.tls_key).cloned().collect();
    let (memory, threads) = peer::budget_of_a_peer(args.memory, args.threads.count());
    // Left to its first use, this pool would be lost for good if the machine had no threads to give just then.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.max(1));
    pool.build_global().map_err(std::io::Error::other)?;
    let ending = peer::run(Options {
        fleet: FleetFile::read(&args.fleet)?,
        secrets,
        site: args.site,
        listen: args.listen,
        advertise: args.advertise,
        api: args.api,
        company_certificate: args
            .tls_cert
            .zip(args.tls_key)
            .map(|(chain, key)| CompanyCertificate { chain, key }),
        data: args.data,
        join: args.join,
        threads,
        memory: Some(memory),
        proof_limit: args.limit.proof_limit,
        allow_synthetic: args.allow_synthetic,
        stale_revocations: args.stale_revocations,
        sites_handed_on: std::env::var(SITES_VARIABLE).unwrap_or_default(),
        trace: args.trace,
        audit: args.audit,
        fault_file: args.fault_file,
    })?;
    drop(flush);
    if let peer::Ending::Restart { socket, sites } = ending {
        // After an upgrade has replaced the file, only the link leads to this build.
        let program =
            std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or("/proc/self/exe".into());
        let error = Command::new(program)
            .args(std::env::args_os().skip(1))
            .env(SITES_VARIABLE, sites)
            .stdin(socket)
            .exec();
        return Err(ErrorKind::Unavailable
            .because(format!("this peer must be started again: {error}"))
            .into());
    }
    Ok(Exit::Done)
}
