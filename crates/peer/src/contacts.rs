//! The host names in `--join`. One may not resolve yet, or may move, as when a pod is rescheduled.

use crate::network::Network;
use futures_util::{StreamExt, stream};
use protocol::Event;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const ASKED_AT_ONCE: usize = 32;

/// Tells the protocol of the addresses that the name has, for as long as the peer runs.
pub async fn follow(name: String, me: SocketAddr, events: mpsc::Sender<Event>) {
    let tell = async |addresses| drop(events.send(Event::Resolved { name: name.clone(), addresses }).await);
    // A name that never resolves still stands for a peer.
    tell(Vec::new()).await;
    for pause in pauses() {
        match tokio::net::lookup_host(&name).await {
            Ok(addresses) => {
                tell(addresses.filter(|address| address.is_ipv4() == me.is_ipv4()).collect()).await
            }
            Err(error) if pause == FIRST_PAUSE => tracing::warn!(name, %error, "cannot resolve yet"),
            Err(_) => {}
        }
        tokio::time::sleep(pause).await;
    }
}

/// Between attempts to resolve a name, for ever.
pub fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_PAUSE), |&pause| Some(LONGEST_PAUSE.min(pause * 3 / 2)))
}

/// For a disk that has lost the changes of the sites.
/// What the other peers say is in the network's revocations.
pub async fn ask_for_sites(network: &Arc<Network>, join: &[String], roster: Vec<SocketAddr>, me: SocketAddr) {
    let mut addresses = Vec::new();
    for name in join {
        addresses.extend(tokio::net::lookup_host(name).await.into_iter().flatten());
    }
    let others = addresses.into_iter().chain(roster).filter(|&address| address != me);
    let mut answers =
        stream::iter(others).map(|it| network.fetch_revocations(it)).buffer_unordered(ASKED_AT_ONCE);
    while !network.revocations.have_sites_changed() && answers.next().await.is_some() {}
}
