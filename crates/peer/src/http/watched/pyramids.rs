//! The maps of countries that somebody is looking at.

use crate::lock;
use crate::turns::{Turn, Turns};
use api::Serial;
use maps::plan::{Detail, Pyramid};
use protocol::JobId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::Instant;

/// A page asks far more often while it shows a map.
const WANTED_FOR: Duration = Duration::from_secs(30);

/// With no detail, it is of the sites alone.
pub type Key = (JobId, Option<Detail>);

pub struct Pyramids {
    pub kept: Mutex<HashMap<Key, Kept>>,
    /// One drawing takes all cores, and gigabytes. The sites of one job are drawn once.
    pub drawings: Turns<Option<JobId>>,
    /// Each credential has one place in the line for the drawing of plans.
    places: Turns<Option<Serial>>,
}

pub struct Kept {
    /// With its edition.
    pub latest: Option<(String, Arc<Pyramid>)>,
    pub is_being_drawn: bool,
    /// Why the last drawing failed, and when.
    pub fault: Option<(api::Error, Instant)>,
    pub asked: Instant,
}

impl Default for Pyramids {
    fn default() -> Self {
        Self { kept: Mutex::default(), drawings: Turns::new(1), places: Turns::new(1) }
    }
}

impl Pyramids {
    /// `None` if by then nobody asks for that map any more.
    pub async fn turn_to_draw(&self, key: &Key, asker: Option<Serial>) -> Option<[Turn; 2]> {
        let turns = [self.places.wait(asker).await, self.drawings.wait(None).await];
        lock(&self.kept).get(key).is_some_and(|kept| kept.asked.elapsed() < WANTED_FOR).then_some(turns)
    }
}

impl Kept {
    pub fn bytes(&self) -> u64 {
        self.latest.as_ref().map_or(0, |(_, own)| own.bytes() as u64)
    }
}

#[tokio::test]
async fn a_reader_waits_for_one_map_of_another_and_none_is_drawn_for_nobody() {
    use futures_util::FutureExt;
    let (pyramids, keys) = (Pyramids::default(), [0, 1].map(|job| (JobId::of(&[job]), None)));
    for (key, asked) in keys.iter().zip([Instant::now(), Instant::now() - WANTED_FOR]) {
        lock(&pyramids.kept)
            .insert(key.clone(), Kept { latest: None, is_being_drawn: true, fault: None, asked });
    }
    let (ann, bob) = (Some(Serial(1)), Some(Serial(2)));
    let first = pyramids.turn_to_draw(&keys[0], ann).await;
    let [mut anns, mut bobs] = [ann, bob].map(|asker| Box::pin(pyramids.turn_to_draw(&keys[0], asker)));
    assert!((&mut anns).now_or_never().is_none() && (&mut bobs).now_or_never().is_none());
    drop(first);
    assert!(bobs.now_or_never().flatten().is_some() && anns.await.is_some());
    assert!(pyramids.turn_to_draw(&keys[1], ann).await.is_none());
}
