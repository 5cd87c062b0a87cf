//! The child's side.

use super::{AMPLE_ROOM, MOST_VERDICT_BYTES, Verdict};
use api::ErrorKind;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use search::{WORKER_STACK_BYTES, catching};
use std::io::{self, BufWriter, Read, Write};

/// Each thread has a stack and a heap of its own, which must be a small part of the room.
const ROOM_PER_THREAD: u64 = 512 << 20;

/// `work` is given the inputs, and a place for its reply.
pub fn serve(work: fn(Vec<Vec<u8>>, &mut dyn Write) -> Verdict) -> ! {
    crate::niceness::be_nice();
    crate::memory::keep_little_freed_memory(crate::LEAST_BUDGET);
    std::panic::set_hook(Box::new(|_| {}));
    let begin = || {
        let room = read_number()?;
        if room >= AMPLE_ROOM {
            crate::allocator::Allocator::suit_maps();
        }
        let inputs = read_inputs(room)?;
        std::thread::Builder::new().stack_size(WORKER_STACK_BYTES).spawn(move || {
            if let Err(error) = start_threads(room) {
                end(Err(unavailable(format!("the peer cannot begin this work: {error}"))));
            }
            let mut reply = BufWriter::with_capacity(64 << 10, io::stdout().lock());
            let done = catching(|| work(inputs, &mut reply)).unwrap_or_else(|panic| Err(unavailable(panic)));
            end(done.and_then(|()| reply.flush().map_err(unavailable)))
        })
    };
    if let Err(error) = begin() {
        end(Err(unavailable(format!("the peer cannot begin this work: {error}"))));
    }
    let _ = io::copy(&mut io::stdin(), &mut io::sink());
    std::process::exit(1)
}

/// The caller is one of them.
fn start_threads(room: u64) -> Result<(), rayon::ThreadPoolBuildError> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = ((room / ROOM_PER_THREAD) as usize).clamp(1, cores);
    rayon::ThreadPoolBuilder::new().num_threads(threads).use_current_thread().build_global()
}

fn read_inputs(room: u64) -> io::Result<Vec<Vec<u8>>> {
    // The stack counts, though little of it is ever touched.
    lower(Resource::Data, room.saturating_add(WORKER_STACK_BYTES as u64));
    lower(Resource::Core, 0);
    let read_input = |_| {
        let mut input = vec![0; read_number()? as usize];
        io::stdin().read_exact(&mut input).map(|()| input)
    };
    (0..read_number()?).map(read_input).collect()
}

fn read_number() -> io::Result<u64> {
    let mut bytes = [0; 8];
    io::stdin().read_exact(&mut bytes).map(|()| u64::from_be_bytes(bytes))
}

/// Where a sandbox forbids this, the peer's watch still holds.
fn lower(resource: Resource, most: u64) {
    let current = Some(getrlimit(resource).current.map_or(most, |old| old.min(most)));
    let _ = setrlimit(resource, Rlimit { current, maximum: current });
}

fn unavailable(why: impl ToString) -> api::Error {
    ErrorKind::Unavailable.because(why)
}

fn end(mut verdict: Verdict) -> ! {
    if let Err(api::Error { message, questions, .. }) = &mut verdict {
        // It may quote its input, and JSON takes up to six bytes for one.
        message.truncate(message.floor_char_boundary(MOST_VERDICT_BYTES / 8));
        if serde_json::to_vec(questions).is_ok_and(|json| json.len() > MOST_VERDICT_BYTES / 5) {
            questions.clear();
        }
    }
    let _ = write!(io::stderr(), "\n{}", serde_json::to_string(&verdict).unwrap_or_default());
    std::process::exit(0)
}
