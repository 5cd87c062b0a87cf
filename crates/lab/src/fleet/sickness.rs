//! Peers that are up, and fail at their work.

use super::{Disks, Machine};
use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use scenario::Symptom;
use std::fs;
use std::path::PathBuf;
use std::sync::PoisonError;

/// Room for the heap to grow, but not for the stack of one more solver's thread.
const ADDRESS_SPACE_LEFT: u64 = 48 << 20;

impl Machine {
    /// The peer does what it says. A cure leaves it empty.
    pub(super) fn sickness_file(&self) -> PathBuf {
        self.log.with_extension("sick")
    }

    /// Such a peer may die by itself, and is then started again.
    pub fn has_been_sick(&self) -> bool {
        self.sickness_file().exists()
    }

    pub fn symptom(&self) -> Option<Symptom> {
        *self.symptom.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is_well(&self) -> bool {
        self.is_running() && matches!(self.symptom(), None | Some(Symptom::SlowDisk))
    }

    /// `None` cures it. Its reach changes only at its next start.
    pub fn set_sickness(&self, symptom: Option<Symptom>, disks: &Disks) -> Result<()> {
        *self.symptom.lock().unwrap_or_else(PoisonError::into_inner) = symptom;
        disks.set_symptom(&self.data, symptom);
        let word = match symptom {
            Some(Symptom::Panics) => "panics",
            Some(Symptom::NoMemory) => "memory",
            Some(Symptom::NoThreads | Symptom::HungDisk | Symptom::SlowDisk | Symptom::Unreachable)
            | None => "",
        };
        fs::write(self.sickness_file(), word)?;
        let Some(pid) = self.pid() else { return Ok(()) };
        // A process that has just died has no size.
        let Some(size) = address_space(pid) else { return Ok(()) };
        let usual = getrlimit(Resource::As);
        let current =
            if symptom == Some(Symptom::NoThreads) { Some(size + ADDRESS_SPACE_LEFT) } else { usual.current };
        prlimit(Pid::from_raw(pid as i32), Resource::As, Rlimit { current, ..usual })
            .map(drop)
            .context("limiting a peer's address space")
    }
}

fn address_space(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmSize:"))?.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? << 10)
}
