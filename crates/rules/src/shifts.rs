//! Runs the root on threads of its own. A pause holds it wherever it is, and a draft is made between two of its steps.

use crate::crew::{Background, Crew, News};
use crate::forest::Forest;
use crate::model::Model;
use crate::root::{Root, Shift};
use crate::tuning::{LAST_STEP, POLL};
use search::{Context, Cost, DraftTimer, Failure, Receipt};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

pub struct Shifts {
    /// One or the other.
    idle: Option<Box<Root>>,
    running: Option<Running>,
    /// The highest that was known between shifts.
    pub receipt: Receipt,
    pub timer: DraftTimer,
}

struct Running {
    /// With whether the root is over.
    work: Background<(Box<Root>, Result<bool, Failure>)>,
    news: Receiver<News>,
    threads: usize,
    /// It then ends with its present step.
    is_due: Arc<AtomicBool>,
}

impl Shifts {
    pub fn new(root: Root) -> Self {
        Self { receipt: root.receipt, idle: Some(root.into()), running: None, timer: DraftTimer::default() }
    }

    /// Gives the root between two steps, and whether it is over. `None` if it has paused within one.
    pub fn run(
        &mut self,
        (model, best, floor): (&Arc<Model>, &Forest, Cost),
        threads: usize,
        context: &mut dyn Context,
    ) -> Result<Option<(&mut Root, bool)>, Failure> {
        if let Some(mut root) = self.idle.take() {
            (root.best, root.receipt) = (best.clone(), root.receipt.or_higher(self.receipt));
            let (model, (sender, news), is_due) = (model.clone(), channel(), Arc::<AtomicBool>::default());
            let told = is_due.clone();
            let work = Crew::new(threads)?.in_background(move |stop| {
                let is_over = root.advance(&Shift { model: &model, floor, stop, news: &sender }, &told);
                (root, is_over)
            });
            self.running = Some(Running { work, news, threads, is_due });
        }
        let Some(Running { work, news, threads: own, is_due }) = &self.running else { return Ok(None) };
        work.pause(false);
        let mut pausing = Duration::ZERO;
        let (root, is_over) = loop {
            let (began, is_pausing) = (Instant::now(), context.wants_pause());
            let has_other_threads = *own != threads.max(*context.threads().start());
            is_due.fetch_or(self.timer.is_due(is_pausing) || has_other_threads, Relaxed);
            if context.interrupted() {
                work.stop();
            }
            let outcome = work.wait_for(POLL)?;
            news.try_iter().for_each(|own| own.tell(context));
            self.timer.add(began.elapsed());
            pausing += began.elapsed() * u32::from(is_pausing);
            if let Some(outcome) = outcome {
                break outcome;
            } else if is_pausing && (pausing > LAST_STEP || !is_due.load(Relaxed)) {
                work.pause(true);
                return Ok(None);
            }
        };
        (self.running, self.receipt) = (None, self.receipt.or_higher(root.receipt));
        Ok(Some((self.idle.insert(root), is_over?)))
    }
}
