//! Questions from one host to another, which the protocol never sees.

use crate::lock;
use protocol::MAX_MESSAGE_BYTES;
use quinn::{Connection, RecvStream, SendStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(5);
const MOST_BYTES: usize = 1 << 20;

/// A question's first byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Topic {
    Proofs,
    /// All that the other holds.
    Revocations,
    /// Some to store.
    Revoke,
    /// The list of machines.
    Machines,
    /// What a quorum holds. The answer is empty if none is heard.
    Vouch,
    /// How long ago some machines' revocations succeeded.
    Age,
    /// An answer with its edges, for a peer that has no room to read the file.
    Edges,
}

impl Topic {
    /// Proofs and lists yield to all of the protocol's messages. The rest are small, and messages may be waiting for them.
    fn priority(self) -> i32 {
        if matches!(self, Self::Proofs | Self::Machines | Self::Vouch | Self::Edges) {
            i32::MIN
        } else {
            i32::MAX
        }
    }
}

/// How long an answer may take, and how long it may be.
#[derive(Clone, Copy)]
pub struct Limits {
    pub time: Duration,
    pub bytes: usize,
}

impl From<Topic> for Limits {
    fn from(topic: Topic) -> Self {
        let is_long = matches!(topic, Topic::Revocations | Topic::Vouch);
        Self { time: PATIENCE, bytes: if is_long { MAX_MESSAGE_BYTES } else { MOST_BYTES } }
    }
}

type Answerer = Arc<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

#[derive(Default)]
pub struct Answerers(Mutex<Vec<(Topic, Answerer)>>);

impl Answerers {
    pub fn add(&self, topic: Topic, answerer: impl Fn(&[u8]) -> Vec<u8> + Send + Sync + 'static) {
        lock(&self.0).push((topic, Arc::new(answerer)));
    }

    pub async fn answer(self: Arc<Self>, (sender, mut receiver): (SendStream, RecvStream)) -> Option<()> {
        let question = receiver.read_to_end(MOST_BYTES).await.ok()?;
        let asked = *question.first()?;
        let (topic, answerer) = lock(&self.0).iter().find(|(topic, _)| *topic as u8 == asked)?.clone();
        say(sender, topic, &tokio::task::spawn_blocking(move || answerer(&question[1..])).await.ok()?).await
    }
}

pub async fn exchange(
    connection: &Connection,
    topic: Topic,
    question: &[u8],
    limits: Limits,
) -> Option<Vec<u8>> {
    let exchange = async {
        let (sender, mut receiver) = connection.open_bi().await.ok()?;
        say(sender, topic, &[&[topic as u8], question].concat()).await?;
        receiver.read_to_end(limits.bytes).await.ok()
    };
    timeout(limits.time, exchange).await.ok()?
}

async fn say(mut stream: SendStream, topic: Topic, bytes: &[u8]) -> Option<()> {
    stream.set_priority(topic.priority()).ok()?;
    stream.write_all(bytes).await.ok()?;
    stream.finish().ok()
}
