//! Heavy work gives way to the threads that serve sockets.

/// How far below the protocol's thread they run, so that votes and probes hardly wait for them. At 19, any other busy
/// program on the machine would leave them a seventieth of a core (journal/short-waits.md).
const NICENESS: i32 = 10;

/// Parsing comes in between: a job's start waits for it, but a batch brings many files at once.
const NICENESS_OF_LOADS: i32 = 5;

/// Lowers the priority of this thread, and of those that it starts.
pub fn be_nice() {
    lower_priority(NICENESS);
}

pub fn be_nice_to_load() {
    lower_priority(NICENESS_OF_LOADS);
}

fn lower_priority(steps: i32) {
    // Only on Linux does a thread have a niceness of its own.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(steps);
    }
}
