//! How many uploads go to a peer at once: all, until one stalls there. Then two, and one more for each that goes well.

use crate::lock;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One keeps the line full while the other waits for its acknowledgement.
const AFTER_A_STALL: usize = 2;
/// An upload went well if it took no longer than this,
const QUICK: Duration = Duration::from_secs(2);
/// or had four times the rate that a peer asks for.
const AMPLE_BYTES_PER_SECOND: f64 = 40_000.0;

/// Only of the peers at which an upload has stalled.
#[derive(Default)]
pub struct Uplinks(Mutex<HashMap<String, Arc<Semaphore>>>);

pub struct Turn(Option<OwnedSemaphorePermit>);

impl Uplinks {
    pub async fn turn(&self, peer: &str) -> Turn {
        loop {
            let Some(turns) = lock(&self.0).get(peer).cloned() else { return Turn(None) };
            if let Ok(turn) = turns.acquire_owned().await {
                return Turn(Some(turn));
            }
        }
    }

    /// Those that were under way together count as one stall.
    pub fn on_stall(&self, peer: &str, Turn(turn): Turn) {
        let mut all = lock(&self.0);
        if all.get(peer).map(Arc::as_ptr) == turn.as_ref().map(|turn| Arc::as_ptr(turn.semaphore())) {
            all.insert(peer.to_owned(), Semaphore::new(AFTER_A_STALL).into()).inspect(|wider| wider.close());
        }
    }
}

impl Turn {
    pub fn on_success(self, bytes: usize, took: Duration) {
        let went_well = took <= QUICK || bytes as f64 >= AMPLE_BYTES_PER_SECOND * took.as_secs_f64();
        if let Some(turn) = self.0.filter(|turn| went_well && turn.semaphore().available_permits() == 0) {
            turn.semaphore().add_permits(1);
        }
    }
}

#[test]
fn a_stall_narrows_one_peers_line_until_uploads_go_well_again() {
    use futures_util::FutureExt;
    let uplinks = Uplinks::default();
    let take_all = |peer| Vec::from_iter((0..100).map_while(|_| uplinks.turn(peer).now_or_never()));
    take_all("near").into_iter().for_each(|turn| uplinks.on_stall("near", turn));
    assert_eq!([take_all("near").len(), take_all("far").len()], [2, 100]);
    take_all("near").into_iter().for_each(|turn| turn.on_success(100_000, Duration::from_secs(8)));
    assert_eq!(take_all("near").len(), 2);
    for _ in 0..20 {
        take_all("near").into_iter().for_each(|turn| turn.on_success(100_000, Duration::from_secs(1)));
    }
    assert!(take_all("near").len() > 20);
    take_all("near").into_iter().for_each(|turn| uplinks.on_stall("near", turn));
    assert_eq!(take_all("near").len(), 2);
}
