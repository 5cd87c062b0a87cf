//! Feeds nearly good inputs to everything that reads from outside: files, messages and records.
//!
//! Good inputs come from the oracle and from live simulated fleets, so a mutant gets past the first checks
//! and reaches a peer in the middle of its work. A mutant that decodes is a lie, and no promise covers lies:
//! all that is asked is no panic, no hang and no unbounded allocation.

mod files;
mod fleet;
mod mutate;

use crate::dice::Dice;
use crate::parallel::in_parallel;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The most memory that one session may ever hold. A length that is believed unchecked takes far more.
const MOST_BYTES: u64 = 256 << 20;

/// Sessions are seeded from 0 up, until they have taken this many inputs. Each returns how many it took.
fn fuzz(session: fn(&mut Dice) -> u64, inputs: u64) {
    let (taken, mut sessions, mut most_bytes) = (AtomicU64::new(0), 0, 0);
    let play = |seed| {
        let play = || _ = taken.fetch_add(session(&mut Dice::new(seed)), Relaxed);
        let memory = catch_unwind(AssertUnwindSafe(|| allocation_counter::measure(play)));
        let bytes = memory.unwrap_or_else(|_| panic!("session {seed} panicked")).bytes_max;
        assert!(bytes < MOST_BYTES, "session {seed} held {bytes} bytes");
        bytes
    };
    let seeds = (0..).take_while(|_| taken.load(Relaxed) < inputs);
    in_parallel(seeds, 4, play, |bytes| (sessions, most_bytes) = (sessions + 1, bytes.max(most_bytes)));
    println!("{taken:?} inputs in {sessions} sessions, of which none held over {most_bytes} bytes");
}

macro_rules! targets {
    ($($name:ident: $session:path, $in_ci:literal;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn briefly() {
                fuzz($session, $in_ci);
            }

            #[test]
            #[ignore = "takes minutes"]
            fn ten_million_inputs() {
                fuzz($session, 10_000_000);
            }
        }
    )*};
}

targets! {
    instance_files: files::instances, 100_000;
    plans_and_solutions: files::plans, 50_000;
    maps: files::maps, 50_000;
    certificates: files::certificates, 20_000;
    messages: fleet::messages, 200_000;
    records: fleet::records, 20_000;
}
