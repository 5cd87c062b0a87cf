//! All that a request makes of maps. No size of a file says what that will take, so it is done in a [`child`].

use super::answer::{packed, packed_file};
use super::caller;
use super::map_task::{Inputs, Task, unavailable};
use super::refusal::{Outcome, Refusal};
use super::state::State;
use crate::child::{self, Stopped};
use crate::host::Question;
use crate::loader::Loaded;
use crate::lodgers::Outgrown;
use crate::memory::mebibytes;
use crate::packed::PackedAnswer;
use api::{Answer, ErrorKind, Upload};
use bytes::Bytes;
use protocol::{JobView, MemberView, Mib};
use serde::Serialize;

/// Any peer will do for a request about a job, so one that has a larger neighbour refuses none for good.
pub async fn run(state: &State, task: Task, inputs: impl IntoIterator<Item = Bytes>) -> Outcome<Bytes> {
    let is_of_a_job = !matches!(task, Task::Import(_));
    match run_here(state, task, inputs).await {
        Err(Refusal(error))
            if is_of_a_job && error.kind == ErrorKind::TooLarge && knows_a_larger_peer(state).await? =>
        {
            let why =
                "this takes more memory than this peer has. Ask a larger peer, or use the command `gridwise`";
            Err(ErrorKind::Unavailable.because(why).into())
        }
        outcome => outcome,
    }
}

/// Machines of one model differ by a few MiB, for which no client should be sent round the fleet.
async fn knows_a_larger_peer(state: &State) -> Outcome<bool> {
    let own = state.memory.for_jobs();
    let is_larger = |it: &MemberView| it.alive && it.memory.saturating_sub(own) > own / 16;
    Ok(state.members().await?.0.iter().any(is_larger))
}

async fn run_here(state: &State, task: Task, inputs: impl IntoIterator<Item = Bytes>) -> Outcome<Bytes> {
    let inputs = [to_json(&(task, state.memory.for_jobs()))?].into_iter().chain(inputs).collect();
    let Outgrown { bytes, was_alone } = match child::run(&state.memory, caller::credential(), inputs).await {
        Ok(reply) => return Ok(reply),
        Err(Stopped::Failed(error)) => return Err(error.into()),
        Err(Stopped::Outgrown(outgrown)) => outgrown,
    };
    // The next try will have that much more.
    let had_all = state.library.let_go() == 0;
    let (had, all) = (mebibytes(bytes), state.memory.for_jobs());
    // A small request is never to blame.
    let refusal = if had >= all
        || had > all / 3 && had_all && was_alone && state.question(Question::FreeIfIdle).await? == Some(false)
    {
        too_large(had)
    } else {
        ErrorKind::Unavailable
            .because(format!("this takes over {had} MiB of memory, which this peer cannot spare now"))
    };
    Err(refusal.into())
}

pub fn too_large(least: Mib) -> api::Error {
    let fault =
        format!("this takes over {least} MiB of memory, more than this peer has. Use the command `gridwise`");
    ErrorKind::TooLarge.because(fault)
}

/// A job's file and its answer, with the edges.
pub struct Job {
    pub file: Vec<u8>,
    pub loaded: Loaded,
    pub answer: Answer,
}

impl Job {
    /// The peer itself need not parse the file.
    pub async fn inputs(state: &State, view: &JobView) -> Outcome<[Bytes; 2]> {
        Ok([packed(state, view)?, Bytes::from_owner(packed_file(state, view.job).await?)])
    }

    pub fn read(inputs: &mut Inputs) -> Result<Self, api::Error> {
        Self::of(Self::unread(inputs)?)
    }

    /// Its answer, and its file.
    pub fn unread(inputs: &mut Inputs) -> Result<(PackedAnswer, Vec<u8>), api::Error> {
        let packed = PackedAnswer::from_bytes(&inputs.next().unwrap_or_default())?;
        Ok((packed, Upload::unpack(&inputs.next().unwrap_or_default())?))
    }

    pub fn of((packed, file): (PackedAnswer, Vec<u8>)) -> Result<Self, api::Error> {
        let (loaded, answer) = packed.loaded(&file)?;
        Ok(Self { file, loaded, answer })
    }
}

fn to_json(value: &impl Serialize) -> Outcome<Bytes> {
    Ok(serde_json::to_vec(value).map_err(unavailable)?.into())
}
