//! Runs `gridwise` commands that cannot outlive the lab.

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use nix::unistd::{getpid, getppid};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Which `gridwise` to drive.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct Binary {
    /// Drive this build of gridwise, such as an older one, and not the running one
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,
}

impl Binary {
    /// The kernel kills the process when the *thread* that spawned it ends, even if that is by SIGKILL.
    #[allow(unsafe_code, reason = "only the child can ask for that, between fork and exec")]
    pub fn command(&self, name: &str) -> Command {
        // This link still leads to the running build after a rebuild has replaced the file.
        let mut command = Command::new(self.binary.as_deref().unwrap_or(Path::new("/proc/self/exe")));
        command.arg0("gridwise").arg(name).stdin(Stdio::null());
        // A paused peer in the lab's own group would get SIGHUP when the shell that started the lab ends.
        command.process_group(0);
        for (variable, _) in
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"GRIDWISE_"))
        {
            command.env_remove(variable);
        }
        let lab = getpid();
        let tether = move || {
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
            if getppid() == lab { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
        };
        // SAFETY: `tether` makes two system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(tether) };
        command
    }
}

/// Runs a short command to its end. If it fails, the error is what it printed.
pub fn succeed(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("running {}", command.get_program().display()))?;
    let printed = [output.stderr, output.stdout].concat();
    anyhow::ensure!(
        output.status.success(),
        "{} ({})",
        String::from_utf8_lossy(&printed).trim(),
        output.status
    );
    Ok(())
}

/// The lab holds a few descriptors for each peer, and the usual soft limit is 1,024.
pub fn allow_many_files() -> Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, most.min(1 << 16), most)?)
}
