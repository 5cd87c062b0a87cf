//! Questions from one host to another, which the protocol never sees. They yield to all of its messages.

use super::Network;
use quinn::{RecvStream, SendStream};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(5);
const MOST_BYTES: usize = 1 << 20;

/// It may block.
pub type Answerer = Arc<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

impl Network {
    /// Until this is called, questions get no answer.
    pub fn answer_with(&self, answerer: Answerer) {
        self.answerer.get_or_init(|| answerer);
    }

    /// `None` if the peer is out of reach.
    pub async fn ask(self: &Arc<Self>, address: SocketAddr, question: &[u8]) -> Option<Vec<u8>> {
        let link = self.link(address);
        let exchange = async {
            let (sender, mut receiver) = link.connection(self).await.open_bi().await.ok()?;
            say(sender, question).await?;
            receiver.read_to_end(MOST_BYTES).await.ok()
        };
        let answer = timeout(PATIENCE, exchange).await.ok().flatten();
        self.release(link);
        answer
    }

    pub(super) async fn answer(
        self: Arc<Self>,
        (sender, mut receiver): (SendStream, RecvStream),
    ) -> Option<()> {
        let question = receiver.read_to_end(MOST_BYTES).await.ok()?;
        let answerer = self.answerer.get()?.clone();
        say(sender, &tokio::task::spawn_blocking(move || answerer(&question)).await.ok()?).await
    }
}

async fn say(mut stream: SendStream, bytes: &[u8]) -> Option<()> {
    stream.set_priority(i32::MIN).ok()?;
    stream.write_all(bytes).await.ok()?;
    stream.finish().ok()
}
