//! Reads by new clients, above all the closing ones, which show whether everything acknowledged is still there.

use super::client::Client;
use super::shared::{Shared, Tracked};
use crate::{PeerIndex, Request};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

const PEERS_A_SITE: usize = 4;
/// Jobs are shared out among so many clients at each peer, since a read waits for a slow link.
const CLIENTS_A_PEER: usize = 4;

pub fn read_everything(shared: &Arc<Shared>, deadline: Instant) {
    let jobs = shared.jobs();
    std::thread::scope(|scope| {
        for peer in latest_started(shared) {
            for share in jobs.chunks(jobs.len().div_ceil(CLIENTS_A_PEER).max(1)) {
                scope.spawn(move || read_until_ended(Client::new(shared), peer, share.to_vec(), deadline));
            }
            scope.spawn(move || Client::new(shared).call(peer, None, Request::List));
        }
    });
}

pub fn read_anywhere(shared: &Arc<Shared>, tracked: &Tracked, edges: bool, deadline: Instant) -> bool {
    let Some(receipt) = tracked.receipt.get() else { return false };
    let is_shown_at = |peer| {
        let mut client = Client::new(shared);
        let request = Request::Read { id: receipt.id.clone(), seen: None, edges };
        while Instant::now() < deadline && client.ask(peer, &tracked.job, request.clone()).is_none() {
            client.pause();
        }
        Instant::now() < deadline
    };
    std::thread::scope(|scope| {
        let readers: Vec<_> =
            latest_started(shared).into_iter().map(|peer| scope.spawn(move || is_shown_at(peer))).collect();
        readers.into_iter().all(|reader| reader.join().expect("a client panicked"))
    })
}

/// The running peers of each site that have had the least time to catch up.
fn latest_started(shared: &Shared) -> Vec<PeerIndex> {
    shared.recorder.with_fleet(|fleet| {
        let mut running: Vec<_> = fleet.running().collect();
        running.sort_by(|one, other| other.1.booted.total_cmp(&one.1.booted));
        let mut taken = HashMap::new();
        running.retain(|(_, machine)| {
            *taken.entry(machine.site.clone()).and_modify(|count| *count += 1).or_insert(1) <= PEERS_A_SITE
        });
        running.into_iter().map(|(peer, _)| peer).collect()
    })
}

fn read_until_ended(mut client: Client, peer: PeerIndex, mut jobs: Vec<Arc<Tracked>>, deadline: Instant) {
    loop {
        jobs.retain(|tracked| {
            tracked.receipt.get().is_some_and(|receipt| {
                let request = Request::Read { id: receipt.id.clone(), seen: None, edges: true };
                !client.ask(peer, &tracked.job, request).is_some_and(|answer| answer.status.has_ended())
            })
        });
        if jobs.is_empty() || Instant::now() >= deadline {
            return;
        }
        client.pause();
    }
}
