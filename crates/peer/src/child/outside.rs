//! The peer's side.

use super::{ARGUMENT, MOST_VERDICT_BYTES, Verdict};
use crate::lodgers::{Kind, Lodger, Outgrown};
use crate::memory::Memory;
use api::{ErrorKind, Serial};
use bytes::Bytes;
use std::io;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

/// How the standard library begins its last words.
const NO_MEMORY: &str = "memory allocation of";

pub enum Stopped {
    Outgrown(Outgrown),
    Failed(api::Error),
}

/// Returns the child's reply. Dropping this kills it.
pub async fn run(memory: &Arc<Memory>, user: Option<Serial>, inputs: Vec<Bytes>) -> Result<Bytes, Stopped> {
    let failed = |why: String| Stopped::Failed(ErrorKind::Unavailable.because(why));
    // Starting a program may wait on a disk.
    let child = tokio::task::spawn_blocking(spawn).await.unwrap_or_else(|error| Err(error.into()));
    let mut child = child.map_err(|error| failed(format!("the peer cannot start a process: {error}")))?;
    let (Some(id), Some(mut input), Some(output), Some(errors)) =
        (child.id(), child.stdin.take(), child.stdout.take(), child.stderr.take())
    else {
        unreachable!("it has just started, with three pipes")
    };
    // It is dropped before the child is waited for, so its id is never another's.
    let lodger = memory.lodgers.admit(user, Kind::Child(id), 0);
    let _room = memory.empty_room();
    memory.make_way_for_a_child();
    let left = memory.left();
    let allowed = Outgrown { bytes: memory.below_the_limit(left), was_alone: false };
    let (mut errors, mut words) = (errors.take(MOST_VERDICT_BYTES as u64), Vec::new());
    let (_, reply, _) =
        tokio::join!(write_inputs(&mut input, left, inputs), read_reply(output, &lodger), async {
            (errors.read_to_end(&mut words).await, drop(errors))
        },);
    let words = String::from_utf8_lossy(&words);
    let outgrown = lodger.evicted().or(words.contains(NO_MEMORY).then_some(allowed));
    drop((lodger, input));
    let status = child.wait().await;
    match (serde_json::from_str::<Verdict>(words.lines().last().unwrap_or_default()), reply, outgrown) {
        (Ok(Ok(())), Ok(reply), _) => Ok(reply),
        (Ok(Err(error)), Ok(_), _) => Err(Stopped::Failed(error)),
        (.., Some(outgrown)) => Err(Stopped::Outgrown(outgrown)),
        _ => {
            // The rest of a panic's message may quote the user's files.
            let words = words.lines().find(|line| line.starts_with("thread '"));
            tracing::warn!(?status, words, "a request's process died");
            Err(failed("the process that worked on this request died. The peer's log says more".into()))
        }
    }
}

fn spawn() -> io::Result<Child> {
    // After an upgrade has replaced the file, only the link leads to this build.
    let link = Some(PathBuf::from("/proc/self/exe")).filter(|link| link.exists());
    let named = std::env::args_os().next().unwrap_or_default();
    let mut command = Command::new(link.or(std::env::current_exe().ok()).unwrap_or(named.clone().into()));
    command.arg0(named).arg(ARGUMENT).env("RUST_BACKTRACE", "0").kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()
}

async fn write_inputs(pipe: &mut ChildStdin, most_memory: u64, inputs: Vec<Bytes>) -> io::Result<()> {
    pipe.write_u64(most_memory).await?;
    pipe.write_u64(inputs.len() as u64).await?;
    for input in inputs {
        pipe.write_u64(input.len() as u64).await?;
        pipe.write_all(&input).await?;
    }
    Ok(())
}

async fn read_reply(mut pipe: ChildStdout, lodger: &Lodger) -> io::Result<Bytes> {
    let mut reply = Vec::new();
    while pipe.read_buf(&mut reply).await? > 0 {
        lodger.bytes.store(reply.len() as u64, Ordering::Relaxed);
    }
    reply.shrink_to_fit();
    Ok(reply.into())
}
