//! Presolve's work, in pieces that any thread of any machine can run.
//!
//! A **block** is immutable bytes, named by their hash. A **task** is a function of a few blocks and nothing else, so
//! whoever runs it needs no file, and its name says what its result is about. A planner posts tasks on its [`Board`].

mod board;

pub use board::{Batch, Board, Notice};

use crate::Failure;
use crate::flaws::{Flaw, is_planted};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Of a block or a task: the first 128 bits of a BLAKE3 hash. A task's has a flag in place of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name([u8; 16]);

impl Name {
    pub fn short(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0
    }

    /// Of a task: whether another job may have it too, so that its output is worth keeping.
    pub fn is_reusable(self) -> bool {
        self.0[15] & 1 == 1
    }

    fn of(hasher: &blake3::Hasher) -> Self {
        let mut name = [0; 16];
        hasher.finalize_xof().fill(&mut name);
        Self(name)
    }
}

/// What a task gives.
pub type Output = Arc<[u8]>;

/// Runs a task on this thread, and gives `None` only if it was interrupted. A task may be run twice, and the two outputs
/// need not agree: any one output of each task, whoever made it, must be sound beside any one of each other (rule 3).
pub type Runner = fn(&Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure>;

/// The runner of a problem that has no tasks.
pub fn no_tasks(task: &Task, _: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    Err(Failure(format!("no task is of the kind `{}`", task.kind())))
}

#[derive(Clone)]
pub struct Block(Arc<Contents>);

struct Contents {
    name: Name,
    bytes: Vec<u8>,
    decoded: OnceLock<Arc<dyn Any + Send + Sync>>,
}

impl Block {
    pub fn new(bytes: Vec<u8>) -> Self {
        let name = Name::of(blake3::Hasher::new().update(&bytes));
        Self(Arc::new(Contents { name, bytes, decoded: OnceLock::new() }))
    }

    pub fn name(&self) -> Name {
        self.0.name
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// Whether anything else holds it, such as a task that runs.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// All tasks of one machine that share the block share one decoding. `None` if the first made another type.
    pub fn decoded<T: Any + Send + Sync>(&self, decode: impl FnOnce(&[u8]) -> T) -> Option<&T> {
        self.0.decoded.get_or_init(|| Arc::new(decode(self.bytes()))).downcast_ref()
    }
}

#[derive(Clone)]
pub struct Task {
    name: Name,
    kind: Arc<str>,
    inputs: Arc<[Block]>,
    threads: usize,
    guess: Option<Duration>,
}

impl Task {
    /// The options and the assurance must be among the `inputs`. The name covers those, the kind and the release.
    /// If the kind ends in `?`, the last input is a *hint*, such as a start or a time limit, which the name leaves out.
    /// So a planner's successor finds the task's output without having the same hint.
    pub fn new(kind: &str, inputs: Vec<Block>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for text in [env!("CARGO_PKG_VERSION"), kind] {
            hasher.update(&(text.len() as u64).to_le_bytes()).update(text.as_bytes());
        }
        let named = inputs.len().saturating_sub(kind.ends_with('?').into());
        for input in inputs[..named].iter().skip(is_planted(Flaw::NamesOmitAnInput).into()) {
            hasher.update(&input.name().0);
        }
        Self { name: Name::of(&hasher), kind: kind.into(), inputs: inputs.into(), threads: 1, guess: None }
            .reusable(false)
    }

    /// It gets so many threads, or all of a machine that has fewer. That is no part of its name.
    #[must_use]
    pub fn wanting(self, threads: usize) -> Self {
        Self { threads: threads.max(1), ..self }
    }

    /// A guess at its time on one thread, which is no part of its name either. Only the ratios of such guesses matter.
    /// The longest task that waits goes first, and none counts as slow for being large.
    #[must_use]
    pub fn lasting(self, guess: Duration) -> Self {
        Self { guess: Some(guess).filter(|guess| !guess.is_zero()), ..self }
    }

    /// For a runner, those that it may use.
    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn guess(&self) -> Option<Duration> {
        self.guess
    }

    #[must_use]
    pub fn reusable(mut self, is_reusable: bool) -> Self {
        self.name.0[15] = self.name.0[15] & !1 | u8::from(is_reusable);
        self
    }

    pub fn name(&self) -> Name {
        self.name
    }

    pub fn kind(&self) -> &str {
        &self.kind
    }

    pub fn inputs(&self) -> &[Block] {
        &self.inputs
    }
}

#[test]
fn only_a_hint_is_no_part_of_the_name() {
    let name = |kind, inputs: [u8; 2]| Task::new(kind, inputs.map(|it| Block::new(vec![it])).into()).name();
    assert_eq!(name("area?", [1, 2]), name("area?", [1, 3]));
    assert_ne!(name("area?", [1, 2]), name("area?", [2, 2]));
    assert_ne!(name("area", [1, 2]), name("area", [1, 3]));
}
