//! Of the messages on one topic, a link that is behind sends only the latest.
//!
//! A search may find better trees faster than a slow link carries them. In a queue each would arrive seconds late, and
//! so would every vote behind them. Late trees make workers find still more, so that would not end by itself.

use crate::lock;
use protocol::Topic;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use tokio::sync::oneshot;

/// A message waits while this much of its topic is unacknowledged. It is a quarter of the least window, so that small
/// trees never wait, and the large ones of a few jobs leave room for ledgers.
const IN_FLIGHT_BYTES: usize = 16 << 10;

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

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.change(self.1, |line| line.in_flight -= self.2);
    }
}
