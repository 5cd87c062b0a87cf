//! Lets the next boot tell whether this process died of its work, and of which (rule 11).
//!
//! Only two deaths count, and each leaves proof: an abort, whose signal adds a byte to a file, and a kill for lack
//! of memory, which the kernel counts. A power cut or someone's `kill -9` leaves neither. Nothing here is synced,
//! since the kernel's cache outlives a process.

use crate::lock;
use crate::scribe::Scribe;
use protocol::{Assignment, Death};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const WORKING: &str = "working";
const ABORTED: &str = "aborted";
const DEATHS: &str = "deaths";
const MOST_DEATHS: usize = 64;
/// The kernel's count is read this often, so that another process's death is not taken for this one's.
const RECOUNT_EVERY: Duration = Duration::from_secs(5);

/// What this process's threads are doing, kept in a file.
pub struct Worklog {
    /// `None` if the disk has no room for it. The peer works all the same.
    file: Option<Arc<File>>,
    state: Arc<Mutex<State>>,
    scribe: Scribe,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    kills: Option<KernelKills>,
    doing: Vec<Assignment>,
}

/// How many processes the kernel has killed for memory since the machine booted.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct KernelKills {
    boot: String,
    count: u64,
}

impl KernelKills {
    /// A cgroup's own count would be lost with the cgroup, when a supervisor restarts the peer.
    fn read() -> Option<Self> {
        let counters = fs::read_to_string("/proc/vmstat").ok()?;
        let count = counters.lines().find_map(|line| line.strip_prefix("oom_kill "))?.parse().ok()?;
        Some(Self { boot: fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?, count })
    }
}

impl Worklog {
    /// Also returns the deaths of the last processes here, as far back as each died of its work.
    pub fn open(data: &Path) -> io::Result<(Arc<Self>, Vec<Death>)> {
        let opened = Self::open_with(data, KernelKills::read());
        let hook = |file| signal_hook::low_level::pipe::register(signal_hook::consts::SIGABRT, file);
        if let Err(error) = File::create(data.join(ABORTED)).and_then(hook) {
            tracing::warn!(%error, "cannot keep a record of aborts");
        }
        opened
    }

    fn open_with(data: &Path, kills: Option<KernelKills>) -> io::Result<(Arc<Self>, Vec<Death>)> {
        let mut deaths: Vec<Death> = Vec::new();
        if let Some(death) = last_death(data, kills.as_ref()) {
            let jobs: Vec<_> = death.during.iter().map(|work| work.job).collect();
            tracing::error!(?jobs, "the last process died at work: {}", death.cause);
            deaths = read(&data.join(DEATHS)).unwrap_or_default();
            deaths.push(death);
            deaths.drain(..deaths.len().saturating_sub(MOST_DEATHS));
        }
        let _ = fs::write(data.join(DEATHS), encode(&deaths));
        let state = Arc::new(Mutex::new(State { kills, doing: Vec::new() }));
        let file = File::create(data.join(WORKING)).ok().map(Arc::new);
        Ok((Arc::new(Self { file, state, scribe: Scribe::spawn()? }), deaths))
    }

    /// If the process dies in `work`, the next one will know.
    pub fn during<T>(&self, assignment: Assignment, work: impl FnOnce() -> T) -> T {
        self.scribe.wait_for(self.update(|state| state.doing.push(assignment.clone())));
        let _entry = Entry(self, assignment);
        work()
    }

    pub async fn keep_counting(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RECOUNT_EVERY).await;
            let kills = KernelKills::read();
            if lock(&self.state).kills != kills {
                self.scribe.hand_over(self.update(|state| state.kills = kills));
            }
        }
    }

    /// Returns the write that brings the file up to date.
    fn update(&self, change: impl FnOnce(&mut State)) -> Box<dyn FnOnce() + Send> {
        change(&mut lock(&self.state));
        let (file, state) = (self.file.clone(), self.state.clone());
        Box::new(move || {
            // What is left of a longer state comes after the end, and is never read.
            let bytes = encode(&*lock(&state));
            let _: Option<io::Result<()>> = file.map(|file| file.write_all_at(&bytes, 0));
        })
    }
}

/// Takes the assignment out of the log, after a panic too.
struct Entry<'a>(&'a Worklog, Assignment);

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.scribe.wait_for(self.0.update(|state| {
            if let Some(index) = state.doing.iter().position(|work| *work == self.1) {
                state.doing.swap_remove(index);
            }
        }));
    }
}

fn last_death(data: &Path, kills_now: Option<&KernelKills>) -> Option<Death> {
    let State { kills, doing } = read(&data.join(WORKING))?;
    let cause = if fs::metadata(data.join(ABORTED)).is_ok_and(|file| file.len() > 0) {
        "the process aborted, as it does when it cannot get memory. Its log says why"
    } else if kills.zip(kills_now).is_some_and(|(then, now)| then.boot == now.boot && then.count < now.count)
    {
        "the kernel killed the process for lack of memory"
    } else {
        return None;
    };
    (!doing.is_empty()).then(|| Death { cause: cause.into(), during: doing })
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap_or_default()
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    postcard::from_bytes(&fs::read(path).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn boot(data: &Path, machine_boot: &str, count: u64) -> (Arc<Worklog>, Vec<Death>) {
        Worklog::open_with(data, Some(KernelKills { boot: machine_boot.into(), count })).unwrap()
    }

    fn work() -> Assignment {
        postcard::from_bytes(&[0; 32]).unwrap()
    }

    #[test]
    fn a_kill_counts_only_if_the_kernel_did_it_at_work() {
        let dir = tempfile::tempdir().unwrap();
        let data = dir.path();
        let killed_at_work = |machine_boot, count| {
            let (log, deaths) = boot(data, machine_boot, count);
            log.update(|state| state.doing.push(work()))();
            deaths.len()
        };
        assert_eq!(killed_at_work("first", 3), 0);
        assert_eq!([killed_at_work("first", 4), killed_at_work("first", 5)], [1, 2]);
        assert_eq!(killed_at_work("first", 5), 0, "someone's kill");
        assert_eq!(killed_at_work("second", 9), 0, "a power cut");

        boot(data, "second", 9).0.during(work(), || {});
        assert_eq!(killed_at_work("second", 10), 0, "idle");
    }
}
