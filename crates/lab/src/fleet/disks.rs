//! Disks that hang or are slow. The kernel hands each of a peer's syncs to the lab, which lets it go on or holds it.
//!
//! This takes no help from the peer, so an older build can be tested too. It needs Linux 5.5.

use crate::network::Site;
use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::libc;
use scenario::Symptom;
use std::collections::HashMap;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

const SLOW_SYNC: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Disks {
    /// By directory.
    troubles: Arc<Mutex<HashMap<PathBuf, Trouble>>>,
}

enum Trouble {
    Slow,
    /// With the syncs that wait.
    Hung(Vec<Call>),
}

struct Call {
    listener: Arc<OwnedFd>,
    id: u64,
}

impl Disks {
    /// Takes over the syncs of the peers that this site starts from now on.
    pub fn watch(&self, site: &Site) -> Result<()> {
        let listener = Arc::new(site.inside(intercept_syncs)?.context("cannot hang disks without seccomp")?);
        let (disks, (slow, slow_calls)) = (self.clone(), mpsc::channel::<(Instant, Call)>());
        // Such a sync is not really made, or the machine's own disk would add a delay that nobody chose.
        thread::spawn(move || {
            for (due, call) in slow_calls {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                call.answer(0);
            }
        });
        thread::spawn(move || {
            while let Some((id, file)) = next_sync(&listener) {
                let call = Call { listener: listener.clone(), id };
                match disks.troubles().iter_mut().find(|(directory, _)| file.starts_with(directory)) {
                    Some((_, Trouble::Hung(waiting))) => waiting.push(call),
                    Some((_, Trouble::Slow)) => _ = slow.send((Instant::now() + SLOW_SYNC, call)),
                    None => call.go_on(),
                }
            }
        });
        Ok(())
    }

    pub fn set_symptom(&self, directory: &Path, symptom: Option<Symptom>) {
        let mut troubles = self.troubles();
        let before = match symptom {
            Some(Symptom::HungDisk) if matches!(troubles.get(directory), Some(Trouble::Hung(_))) => None,
            Some(Symptom::HungDisk) => troubles.insert(directory.into(), Trouble::Hung(Vec::new())),
            Some(Symptom::SlowDisk) => troubles.insert(directory.into(), Trouble::Slow),
            _ => troubles.remove(directory),
        };
        if let Some(Trouble::Hung(waiting)) = before {
            waiting.into_iter().for_each(Call::go_on);
        }
    }

    fn troubles(&self) -> MutexGuard<'_, HashMap<PathBuf, Trouble>> {
        self.troubles.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The filter holds for the calling thread, and for the processes that it starts.
#[allow(unsafe_code, reason = "no safe wrapper returns a listener")]
fn intercept_syncs() -> nix::Result<OwnedFd> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, k: u32, jt: u8| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ, libc::SYS_fsync as u32, 2),
        step(BPF_JMP | BPF_JEQ, libc::SYS_fdatasync as u32, 1),
        step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    nix::sys::prctl::set_no_new_privs()?;
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: `program` and `steps` outlive the call, and the descriptor that it returns is new.
    unsafe {
        let listener = Errno::result(libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program))?;
        Ok(OwnedFd::from_raw_fd(listener as i32))
    }
}

/// Waits for a sync, and names its file. `None` once the site has ended.
#[allow(unsafe_code, reason = "no safe wrapper knows this request")]
fn next_sync(listener: &OwnedFd) -> Option<(u64, PathBuf)> {
    let mut waiting = libc::pollfd { fd: listener.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    while waiting.revents & libc::POLLHUP == 0 {
        // SAFETY: all zeros are a valid notification, and both calls write only to what they are lent.
        let (call, was_received) = unsafe {
            let mut call: libc::seccomp_notif = std::mem::zeroed();
            let is_there = libc::poll(&raw mut waiting, 1, -1) > 0 && waiting.revents & libc::POLLIN != 0;
            let was_received =
                is_there && libc::ioctl(waiting.fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) == 0;
            (call, was_received)
        };
        if was_received {
            let file = fs::read_link(format!("/proc/{}/fd/{}", call.pid, call.data.args[0] as i32));
            return Some((call.id, file.unwrap_or_default()));
        }
    }
    None
}

impl Call {
    fn go_on(self) {
        self.answer(libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32);
    }

    /// With no flags, the call returns as if it had succeeded. This fails only if the caller has died.
    #[allow(unsafe_code, reason = "no safe wrapper knows this request")]
    fn answer(self, flags: u32) {
        let answer = libc::seccomp_notif_resp { id: self.id, val: 0, error: 0, flags };
        // SAFETY: the kernel only reads `answer`, which outlives the call.
        unsafe { libc::ioctl(self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
    }
}
