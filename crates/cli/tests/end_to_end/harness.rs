//! Runs commands and fleets, and leaves nothing behind.

use oracle::Case;
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, kill_process, set_parent_process_death_signal,
    setrlimit, waitid,
};
use serde_json::Value;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Only a hang should ever take this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A search that outlasts any test, and uses next to no CPU.
pub const ENDLESS: &str = "SYNTHETIC nodes=1000000001 seed=1 pace_us=2000\n";

/// A directory that commands run in.
pub struct Desk(TempDir);

pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Desk {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    /// As if an earlier run had written it.
    pub fn write_output(&self, kind: &str, name: &str, contents: impl AsRef<[u8]>) {
        self.write(name, contents);
        self.run(&format!("outputs --seal {kind} {name}")).exits(0);
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridwise"));
        command.args(words.split_whitespace()).current_dir(self.0.path());
        command
            .env_clear()
            .env("XDG_CACHE_HOME", self.path("cache"))
            .env("XDG_STATE_HOME", self.path("state"));
        command
    }

    pub fn run(&self, words: &str) -> Ran {
        self.command(words).output().unwrap().into()
    }
}

impl From<Output> for Ran {
    fn from(output: Output) -> Self {
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Self { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
    }
}

impl Ran {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{:.2000}\n{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn complains(self, code: i32, of: &str) -> Self {
        assert!(self.stderr.contains(of), "`{of}` is not in: {}", self.stderr);
        self.exits(code)
    }

    pub fn answers(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn answer(&self) -> Value {
        let [answer] = self.answers().try_into().unwrap();
        answer
    }
}

pub struct Fleet {
    pub desk: Desk,
    /// Each fleet has a loopback address of its own, so its ports are free even across restarts.
    host: Ipv4Addr,
    sites: Vec<char>,
    peers: Vec<Option<Child>>,
    /// For the peers that are started from now on.
    pub allow_synthetic: bool,
    pub preload: Option<PathBuf>,
    /// The `RLIMIT_DATA` of the peers that start from now on.
    pub most_data: Option<u64>,
    pub most_addresses: Option<u64>,
    /// A bug for them to have, by its name in `search::flaws`.
    pub flaw: Option<&'static str>,
}

impl Fleet {
    /// Starts a peer for each letter, in the site of that name, and waits until they are a fleet.
    pub fn of(sites: &str) -> Self {
        let mut fleet = Self::stopped(sites);
        fleet.start_all();
        fleet.await_founding();
        fleet
    }

    /// A client that waits for the founding asks the next peer too, and then either may get its job.
    pub fn await_founding(&self) {
        let count = self.peers.len();
        let knows_all =
            |peer| self.http(peer, "GET /v1/fleet", b"").1.matches("\"alive\":true").count() == count;
        eventually("the fleet forms", || (0..count).all(knows_all));
        eventually("it is founded", || self.http(0, "POST /v1/tickets", b"").0 == 200);
    }

    pub fn stopped(sites: &str) -> Self {
        let mut names: Vec<_> = sites.chars().map(String::from).collect();
        names.dedup();
        Self::stopped_with_sites(sites, &names.join(","))
    }

    /// The fleet has only the sites `at_first`.
    pub fn stopped_with_sites(sites: &str, at_first: &str) -> Self {
        let desk = Desk::new();
        desk.run(&format!("init . --sites {at_first}")).exits(0);
        let host = Ipv4Addr::new(127, rand::random_range(1..250), rand::random(), rand::random_range(1..250));
        let peers = sites.chars().map(|_| None).collect();
        Self {
            desk,
            host,
            sites: sites.chars().collect(),
            peers,
            allow_synthetic: true,
            flaw: None,
            preload: None,
            most_data: None,
            most_addresses: None,
        }
    }

    pub fn address(&self, peer: usize) -> String {
        format!("{}:{}", self.host, 17000 + peer)
    }

    pub fn api(&self, peer: usize) -> String {
        format!("{}:{}", self.host, 18000 + peer)
    }

    pub fn every(&self, address: impl Fn(&Self, usize) -> String) -> String {
        (0..self.peers.len()).map(|peer| address(self, peer)).collect::<Vec<_>>().join(",")
    }

    pub fn peer_command(&self, peer: usize) -> String {
        let (site, listen, api) = (self.sites[peer], self.address(peer), self.api(peer));
        format!("peer --site {site} --listen {listen} --api {api} --data data-{peer} --threads 1")
    }

    pub fn start(&mut self, peer: usize) {
        self.start_joining(peer, &self.every(Self::address));
    }

    pub fn start_joining(&mut self, peer: usize, join: &str) {
        self.spawn(peer, &format!("{} --join {join}", self.peer_command(peer)));
    }

    pub fn spawn(&mut self, peer: usize, words: &str) {
        self.launch(peer, words);
        eventually("the peer listens", || TcpStream::connect(self.api(peer)).is_ok());
    }

    #[expect(unsafe_code, reason = "a limit must be set before the peer reads it")]
    pub fn launch(&mut self, peer: usize, words: &str) {
        let own = Some(format!("machine-{peer}.toml")).filter(|own| self.desk.path(own).exists());
        let fleet = own.as_deref().unwrap_or("fleet.toml");
        let words = format!("{words} --fleet {fleet} --trace trace-{peer} --audit audit-{peer}");
        let log = fs::File::options().create(true).append(true).open(self.desk.path(format!("log-{peer}")));
        let mut command = self.desk.command(&words);
        command.envs(self.allow_synthetic.then_some(("GRIDWISE_ALLOW_SYNTHETIC", "1")));
        command.envs(self.flaw.map(|flaw| ("GRIDWISE_TEST_FLAW", flaw)));
        command.envs(self.preload.iter().map(|library| ("LD_PRELOAD", library)));
        for (resource, most) in [(Resource::Data, self.most_data), (Resource::As, self.most_addresses)] {
            let Some(bytes) = most else { continue };
            let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
            // SAFETY: the closure makes one system call, and neither allocates nor locks.
            unsafe { command.pre_exec(move || Ok(setrlimit(resource, limit)?)) };
        }
        tether(&mut command);
        self.peers[peer] = Some(command.stderr(log.unwrap()).spawn().unwrap());
    }

    pub fn start_all(&mut self) {
        (0..self.peers.len()).for_each(|peer| self.start(peer));
    }

    pub fn pid(&self, peer: usize) -> Pid {
        Pid::from_child(self.peers[peer].as_ref().unwrap())
    }

    /// After a `STOP` it returns once every thread has stopped, which is later than `kill` does.
    pub fn signal(&self, peer: usize, signal: Signal) {
        kill_process(self.pid(peer), signal).unwrap();
        if signal == Signal::STOP {
            let events = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(self.pid(peer)), events).unwrap();
        }
    }

    /// Returns the peer's exit code.
    pub fn end(&mut self, peer: usize, signal: Signal) -> Option<i32> {
        self.signal(peer, signal);
        self.peers[peer].take().unwrap().wait().unwrap().code()
    }

    pub fn await_exit(&mut self, peer: usize) -> Option<i32> {
        eventually("the peer exits", || self.peers[peer].as_mut().unwrap().try_wait().unwrap().is_some());
        self.peers[peer].take().unwrap().wait().unwrap().code()
    }

    pub fn kill(&mut self, peer: usize) {
        assert_eq!(self.end(peer, Signal::KILL), None, "peer {peer} had already exited");
    }

    pub fn kill_all(&mut self) {
        (0..self.peers.len()).for_each(|peer| self.signal(peer, Signal::STOP));
        (0..self.peers.len()).for_each(|peer| self.kill(peer));
    }

    pub fn wipe(&mut self, peer: usize) {
        self.kill(peer);
        fs::remove_dir_all(self.desk.path(format!("data-{peer}"))).unwrap();
    }

    /// Runs a client's command with `--json`, against every peer in order.
    pub fn ask(&self, words: &str) -> Ran {
        self.ask_at(&self.every(Self::api), words)
    }

    pub fn ask_at(&self, peers: &str, words: &str) -> Ran {
        self.ask_as("client", peers, words)
    }

    pub fn ask_as(&self, user: &str, peers: &str, words: &str) -> Ran {
        let mut command = self.desk.command(&format!("{words} --json --client {user}.toml --peer {peers}"));
        command.env("GRIDWISE_PATIENCE", PATIENCE.as_secs().to_string());
        let mut child = command.stdout(self.scratch("out")).stderr(self.scratch("err")).spawn().unwrap();
        let started = Instant::now();
        while child.try_wait().unwrap().is_none() && started.elapsed() < PATIENCE * 2 {
            std::thread::sleep(Duration::from_millis(2));
        }
        let _ = child.kill();
        Ran {
            code: child.wait().unwrap().code(),
            stdout: self.desk.read("out"),
            stderr: self.desk.read("err"),
        }
    }

    fn scratch(&self, name: &str) -> fs::File {
        fs::File::create(self.desk.path(name)).unwrap()
    }

    /// Returns the job's id, once it is acknowledged.
    pub fn submit(&self, file: &str) -> String {
        self.desk.write("job.stp", file);
        self.ask("submit job.stp").exits(0).answer()["job"].as_str().unwrap().to_owned()
    }

    pub fn await_job(&self, job: &str, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let mut answer = Value::Null;
        eventually(what, || {
            answer = self.ask(&format!("status {job}")).exits(0).answer();
            holds(&answer)
        });
        answer
    }

    pub fn token(&self) -> String {
        self.token_of("client")
    }

    pub fn token_of(&self, user: &str) -> String {
        api::Credential::read(&self.desk.path(format!("{user}.toml"))).unwrap().token
    }

    /// Plain HTTP with the right token. `line` is a method and a target.
    pub fn http(&self, peer: usize, line: &str, body: &[u8]) -> (u16, String) {
        self.http_as("client", peer, line, body)
    }

    pub fn http_as(&self, user: &str, peer: usize, line: &str, body: &[u8]) -> (u16, String) {
        let headers =
            format!("Authorization: Bearer {}\r\nContent-Length: {}", self.token_of(user), body.len());
        reply(request(&self.api(peer), line, &headers, body))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for mut child in self.peers.iter_mut().filter_map(Option::take) {
            let _ = child.kill();
            let _ = child.wait();
        }
        for peer in (0..self.peers.len()).filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.desk.path(format!("log-{peer}"))).unwrap_or_default();
            log.lines().rev().take(6).for_each(|line| eprintln!("peer {peer}: {line}"));
        }
    }
}

/// A paused process in the tests' own group would bring SIGHUP on all of it when the shell that started them ends.
/// Out of that group it misses Ctrl-C, so it dies with the thread that spawns it.
#[allow(unsafe_code, reason = "only the child can ask for that, between fork and exec")]
pub fn tether(command: &mut Command) -> &mut Command {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.process_group(0).pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) }
}

pub fn request(address: &str, line: &str, headers: &str, body: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let head = format!("{line} HTTP/1.1\r\nHost: gridwise\r\nConnection: close\r\n{headers}\r\n\r\n");
    socket.write_all(&[head.as_bytes(), body].concat()).unwrap();
    socket
}

pub fn reply(mut socket: TcpStream) -> (u16, String) {
    let mut text = String::new();
    // A peer that refuses without reading the whole request resets the connection after its reply.
    let _ = socket.read_to_string(&mut text);
    let (head, body) = text.split_once("\r\n\r\n").expect("a reply");
    (head[9..12].parse().unwrap(), body.to_owned())
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "this never happened: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Holds an answer against the brute force.
#[track_caller]
pub fn assert_right(case: &Case, answer: &Value) {
    let Some(optimum) = case.optimum() else {
        return assert!(answer["status"] == "infeasible" && answer["cost"].is_null(), "{answer}");
    };
    assert_eq!(answer["status"], "optimal", "{answer}");
    let cost = |value: &Value| case.parse_cost(&value.to_string()).unwrap();
    let vertex = |value: &Value| value.as_u64().unwrap() as u32;
    let edges = answer["edges"].as_array().unwrap().iter();
    let edges: Vec<_> = edges.map(|edge| (vertex(&edge[0]), vertex(&edge[1]), cost(&edge[2]))).collect();
    let found = (case.check_tree(&edges), cost(&answer["cost"]), cost(&answer["lower_bound"]));
    assert_eq!(found, (Ok(optimum), optimum, optimum), "{answer}");
}
