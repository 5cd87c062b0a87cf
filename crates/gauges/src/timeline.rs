//! The fleet's work over time, from the counters in its traces.

use crate::Boot;
use crate::Seconds;
use std::ops::Range;

const FINEST: Seconds = 0.25;
const MOST_SLOTS: f64 = 20_000.0;

/// The span from the first submission to the last acknowledged end, cut into equal slots.
pub struct Timeline {
    pub span: Range<Seconds>,
    pub slots: Vec<Slot>,
}

#[derive(Clone, Copy, Default)]
pub struct Slot {
    /// Worker-seconds. A paused or dead peer's workers are not live.
    pub live: f64,
    pub busy: f64,
    pub nodes: f64,
    pub ledger_bytes: u64,
}

impl Slot {
    fn is_busy(&self) -> bool {
        self.live > 0.0 && self.busy >= 0.9 * self.live
    }
}

impl Timeline {
    pub fn new(boots: &[Boot], span: Range<Seconds>) -> Self {
        let count = ((span.end - span.start) / FINEST).ceil().clamp(1.0, MOST_SLOTS) as usize;
        let mut timeline = Self { span, slots: vec![Slot::default(); count] };
        for (time, before, after) in boots.iter().flat_map(Boot::stretches) {
            let length = time.end - time.start;
            let live = length * after.threads as f64;
            // Workers that linger after being told to yield must not make up for idle ones elsewhere.
            let busy = (after.busy_micros.saturating_sub(before.busy_micros) as f64 / 1e6).min(live);
            let nodes = after.nodes.saturating_sub(before.nodes) as f64;
            for index in timeline.index(time.start)..=timeline.index(time.end) {
                let overlap =
                    time.end.min(timeline.start_of(index + 1)) - time.start.max(timeline.start_of(index));
                let (slot, share) = (&mut timeline.slots[index], overlap / length);
                if share > 0.0 {
                    slot.live += live * share;
                    slot.busy += busy * share;
                    slot.nodes += nodes * share;
                    slot.ledger_bytes = slot.ledger_bytes.max(after.ledger_bytes);
                }
            }
        }
        timeline
    }

    pub fn width(&self) -> Seconds {
        (self.span.end - self.span.start) / self.slots.len() as f64
    }

    pub fn start_of(&self, index: usize) -> Seconds {
        self.span.start + self.width() * index as f64
    }

    fn index(&self, at: Seconds) -> usize {
        (((at - self.span.start) / self.width()) as usize).min(self.slots.len() - 1)
    }

    pub fn busy_fraction(&self) -> Option<f64> {
        per_live_second(&self.slots, |slot| slot.busy)
    }

    /// The start of the first slot from then on in which 90% of the live workers were busy.
    pub fn first_busy_after(&self, at: Seconds) -> Option<Seconds> {
        let first = (self.index(at)..self.slots.len()).find(|&index| self.slots[index].is_busy())?;
        Some(self.start_of(first).max(at))
    }

    pub fn tail_seconds(&self) -> Option<Seconds> {
        let last = self.slots.iter().rposition(Slot::is_busy)?;
        Some(self.span.end - self.start_of(last + 1))
    }

    /// Nodes a second for each live worker.
    pub fn throughput(&self, time: Range<Seconds>) -> Option<f64> {
        let overlaps = time.start < self.span.end && self.span.start < time.end;
        per_live_second(&self.slots[self.index(time.start)..=self.index(time.end)], |slot| slot.nodes)
            .filter(|_| overlaps)
    }
}

fn per_live_second(slots: &[Slot], amount: fn(&Slot) -> f64) -> Option<f64> {
    crate::ratio(slots.iter().map(amount).sum(), slots.iter().map(|slot| slot.live).sum())
}
