//! Of the messages on one topic, a link that is behind sends only the latest.
//!
//! A search may find better trees faster than a slow link carries them. In a queue each would arrive seconds late, and
//! so would every vote behind them. Late trees make workers find still more, so that would not end by itself.

use crate::lock;
use protocol::Topic;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use tokio::sync::oneshot;

/// Unacknowledged, of one topic. With two, one lost packet does not hold up the next message.
const IN_FLIGHT: usize = 2;

/// Only those with a message in flight.
#[derive(Clone, Default)]
pub struct Topics(Arc<Mutex<HashMap<Topic, Line>>>);

#[derive(Default)]
struct Line {
    in_flight: usize,
    next: Option<oneshot::Sender<Turn>>,
}

/// The right to have one message in flight. It passes to the one that waits when it is dropped.
pub struct Turn(Topics, Topic);

impl Topics {
    /// Takes the place of any message that waits. That one's receiver gets an error.
    pub fn join(&self, topic: Topic) -> oneshot::Receiver<Turn> {
        let (sender, receiver) = oneshot::channel();
        let mut lines = lock(&self.0);
        let line = lines.entry(topic).or_default();
        if line.in_flight < IN_FLIGHT {
            line.in_flight += 1;
            // The receiver is still here, so the turn is not dropped under the lock.
            let _ = sender.send(Turn(self.clone(), topic));
        } else {
            line.next = Some(sender);
        }
        receiver
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut lines = lock(&self.0.0);
        let Some(line) = lines.get_mut(&self.1) else { return };
        match line.next.take() {
            Some(next) => {
                drop(lines);
                let _ = next.send(Turn(self.0.clone(), self.1));
            }
            None if line.in_flight > 1 => line.in_flight -= 1,
            None => drop(lines.remove(&self.1)),
        }
    }
}
