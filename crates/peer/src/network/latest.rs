//! Of the messages on one topic, a link that is behind sends only the latest.
//!
//! A search may find better trees faster than a slow link carries them. In a queue each would arrive seconds late, and
//! so would every vote behind them. Late trees make workers find still more, so that would not end by itself.
//!
//! If many links share a bottleneck, one message on each is enough to fill it. So each also rests while there is a queue.

use crate::lock;
use protocol::Topic;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::oneshot;

/// A message waits while this much of its topic is unacknowledged. It is a quarter of the least window, so that small
/// trees never wait, and the large ones of a few jobs leave room for ledgers.
const IN_FLIGHT_BYTES: usize = 16 << 10;

/// A message counts for so many times its delay in queues after it has arrived. Trees then spread as fast as before,
/// and votes meet a quarter of the queue.
const RESTS_PER_DELAY: u32 = 3;
/// A shorter one is the noise of a busy machine. A longer one is more likely a pause that is over.
const RESTS: [Duration; 2] = [Duration::from_millis(15), Duration::from_secs(1)];

/// Only those with a message in flight.
#[derive(Clone, Default)]
pub struct Topics(Arc<Mutex<HashMap<Topic, Line>>>);

#[derive(Default)]
struct Line {
    in_flight: usize,
    next: Option<(usize, oneshot::Sender<Turn>)>,
}

/// The right to have a message of so many bytes in flight, until it is dropped.
pub struct Turn(Topics, Topic, usize);

impl Topics {
    /// Takes the place of any message that waits. That one's receiver gets an error.
    pub fn join(&self, topic: Topic, bytes: usize) -> oneshot::Receiver<Turn> {
        let (sender, receiver) = oneshot::channel();
        self.change(topic, |line| line.next = Some((bytes, sender)));
        receiver
    }

    fn change(&self, topic: Topic, change: impl FnOnce(&mut Line)) {
        let mut lines = lock(&self.0);
        let line = lines.entry(topic).or_default();
        change(line);
        let next = line.next.take_if(|_| line.in_flight < IN_FLIGHT_BYTES);
        line.in_flight += next.as_ref().map_or(0, |&(bytes, _)| bytes);
        if line.in_flight == 0 {
            lines.remove(&topic);
        }
        // A turn that nobody takes is dropped, and that needs the lock.
        drop(lines);
        next.into_iter().for_each(|(bytes, next)| drop(next.send(Turn(self.clone(), topic, bytes))));
    }
}

impl Turn {
    /// Ends it, for a message that has arrived over a link whose queues take this long.
    pub async fn rest(self, queueing: Duration) {
        let ([shortest, longest], rest) = (RESTS, queueing * RESTS_PER_DELAY);
        if rest >= shortest {
            tokio::time::sleep(rest.min(longest)).await;
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.change(self.1, |line| line.in_flight -= self.2);
    }
}

#[tokio::test]
async fn a_large_tree_rests_only_behind_a_queue_and_the_latest_follows() {
    use futures_util::FutureExt;
    let (topics, topic) = (Topics::default(), Topic::Verdict(Default::default()));
    let join = || topics.join(topic, IN_FLIGHT_BYTES);
    assert!(join().await.unwrap().rest(Duration::from_millis(1)).now_or_never().is_some());
    let (began, first, outdated, latest) = (std::time::Instant::now(), join().await.unwrap(), join(), join());
    tokio::spawn(first.rest(Duration::from_millis(20)));
    assert!(outdated.await.is_err() && latest.await.is_ok() && began.elapsed() >= Duration::from_millis(60));
}
