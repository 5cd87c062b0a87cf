//! Work that is too slow for a thread that serves sockets: parsing, unpacking and listing edges.

use search::{Failure, NO_THREAD, WORKER_STACK_BYTES, catching};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use tokio::sync::{Semaphore, oneshot};

/// How much of it one user may have under way: one for each core, and one over for what is short.
pub fn threads_per_user() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32).clamp(3, 32) + 1
}

/// Every keeper parses all of a batch. More threads would only crowd the protocol's, where peers share a machine.
const LOADS_AT_ONCE: usize = 8;

type Work = Box<dyn FnOnce() + Send>;

/// An idle peer keeps one thread, and work that finds it busy gets another. Each new thread may get a new heap from the
/// allocator, which keeps what the work has freed.
#[derive(Clone)]
pub struct Background {
    turns: Arc<Semaphore>,
    /// Also for when the machine has no more threads to give. A peer that cannot read jobs cannot pass their news on.
    standby: Sender<Work>,
    standby_turn: Arc<Semaphore>,
    prepare: fn(),
}

impl Background {
    pub fn new() -> Self {
        Self::prepared(2 * threads_per_user() as usize, || ())
    }

    pub fn for_loads() -> Self {
        Self::prepared(LOADS_AT_ONCE, crate::niceness::be_nice_to_load)
    }

    /// Each thread begins with `prepare`.
    fn prepared(at_once: usize, prepare: fn()) -> Self {
        let standby = thread(prepare).unwrap_or_else(|| channel().0);
        let [turns, standby_turn] = [at_once, 1].map(|count| Arc::new(Semaphore::new(count)));
        Self { turns, standby, standby_turn, prepare }
    }

    /// Fails only if the work panics, or the process never had a thread for it.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let turn = self.turns.clone().acquire_owned().await;
        let (sender, outcome) = oneshot::channel();
        let standby_turn = self.standby_turn.clone().try_acquire_owned();
        let own = standby_turn.is_err().then(|| thread(self.prepare)).flatten();
        let hand_over = own.unwrap_or_else(|| self.standby.clone());
        let _ = hand_over.send(Box::new(move || {
            let outcome = catching(work);
            drop(standby_turn);
            let _ = sender.send(outcome);
            drop(turn);
        }));
        drop(hand_over);
        outcome.await.map_err(|_| Failure(NO_THREAD.into()))?
    }
}

/// It ends when nothing more can be sent to it.
fn thread(prepare: fn()) -> Option<Sender<Work>> {
    let (sender, queue) = channel::<Work>();
    let builder = std::thread::Builder::new().name("background".into()).stack_size(WORKER_STACK_BYTES);
    let spawned = builder.spawn(move || {
        prepare();
        queue.into_iter().for_each(|work| work());
    });
    spawned.inspect_err(|error| tracing::warn!(%error, "cannot start a thread")).ok().map(|_| sender)
}

#[tokio::test]
async fn work_gets_a_new_thread_only_while_the_kept_one_is_busy() {
    let (background, here) = (Background::new(), || std::thread::current().id());
    let (kept, (release, held)) = (background.run(here).await.unwrap(), channel::<()>());
    let (first, second) = tokio::join!(
        background.run(move || (held.recv(), here()).1),
        background.run(move || (release.send(()), here()).1)
    );
    assert!(first.unwrap() == kept && second.unwrap() != kept);
}
