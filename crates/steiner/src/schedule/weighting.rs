//! The race's search for better trees. It takes turns with the methods, or has a thread of its own.

use super::held::Held;
use crate::branch::Improver;
use crate::part::Part;
use crate::share::Background;
use search::Context;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub(super) struct Weighting {
    /// One of the two.
    here: Option<Improver>,
    away: Option<Background<(Improver, Held)>>,
}

impl Weighting {
    pub fn new() -> Self {
        Self { here: Some(Improver::new(0)), away: None }
    }

    /// Does what is due beside `proving` work, and returns the work that the caller has waited for.
    pub fn keep_up(
        &mut self,
        part: &Arc<Part>,
        proving: u64,
        held: &mut Held,
        stop: &dyn Fn() -> bool,
    ) -> u64 {
        self.collect(held);
        let run =
            |improver: &mut Improver| improver.keep_up(part, proving, u64::MAX, &mut held.context(stop));
        self.here.as_mut().map_or(0, run)
    }

    /// The same on another of the pool's threads. A later call collects its tree.
    pub fn keep_up_beside(&mut self, part: &Arc<Part>, proving: u64, held: &mut Held) {
        self.collect(held);
        if let Some(mut improver) = self.here.take() {
            let (part, mut held) = (part.clone(), held.clone());
            self.away = Some(Background::start(move |stop| {
                improver.keep_up(&part, proving, u64::MAX, &mut held.context(&|| stop.load(Relaxed)));
                (improver, held)
            }));
        }
    }

    fn collect(&mut self, held: &mut Held) {
        if let Some((improver, found)) = self.away.as_ref().and_then(Background::take) {
            held.context(&|| false).offer(found.best().clone());
            *self = Self { here: Some(improver), away: None };
        }
    }
}
