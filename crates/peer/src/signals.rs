//! SIGTERM and Ctrl-C. The first has the peer hand its work on, and the second ends it at once.

use protocol::Event;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

pub struct Signals {
    has_come: Arc<AtomicBool>,
    ends_at_once: Arc<AtomicBool>,
}

impl Signals {
    /// Until the peer serves it has no work to hand on, so a signal ends it at once.
    pub fn catch() -> io::Result<Self> {
        let signals = Self { has_come: Arc::default(), ends_at_once: Arc::new(true.into()) };
        for number in [SIGTERM, SIGINT] {
            flag::register(number, signals.has_come.clone())?;
            flag::register_conditional_shutdown(number, 0, signals.ends_at_once.clone())?;
        }
        Ok(signals)
    }

    /// Returns at the second.
    pub async fn leave_at_first(&self, events: mpsc::Sender<Event>) -> io::Result<()> {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        self.ends_at_once.store(false, Ordering::SeqCst);
        let mut next = async || {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        next().await;
        tracing::info!("handing work on and leaving");
        tokio::spawn(async move { events.send(Event::Leave).await.is_ok() });
        next().await;
        Ok(())
    }

    /// Nobody listens while the process starts itself again, so from now on a signal ends it. Returns false if one has come.
    pub fn may_restart(&self) -> bool {
        self.ends_at_once.store(true, Ordering::SeqCst);
        !self.has_come.load(Ordering::SeqCst)
    }
}
