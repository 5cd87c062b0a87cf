//! Progress on standard error: a live line for each job on a terminal, and an occasional one in a log.

use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use std::cell::Cell;
use std::io::Write;
use std::time::{Duration, Instant};

const FIRST_LOG_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_LOG_PAUSE: Duration = Duration::from_secs(30);
const LONG_WORK: Duration = Duration::from_secs(10);

pub struct Line {
    bar: ProgressBar,
    /// When the last line was logged, and how long to wait for the next.
    logged: Cell<(Instant, Duration)>,
}

impl Line {
    pub fn new(screen: &MultiProgress, name: &str) -> Self {
        let style = ProgressStyle::with_template("{prefix}: {wide_msg}").expect("the template is valid");
        let bar = screen.add(ProgressBar::no_length().with_style(style).with_prefix(name.to_owned()));
        Self { bar, logged: Cell::new((Instant::now(), FIRST_LOG_PAUSE)) }
    }

    /// May be skipped, if the last was recent.
    pub fn update(&self, text: String) {
        if !self.bar.is_hidden() {
            self.bar.set_message(text);
        } else if self.is_due() {
            self.logged.set((Instant::now(), LONGEST_LOG_PAUSE.min(self.logged.get().1 * 5 / 4)));
            self.announce(text);
        }
    }

    /// The same, for work of which this share is done. A log hears only of long work.
    pub fn show_share(&self, doing: &str, share: f64) {
        const WIDTH: usize = 20;
        if self.bar.is_hidden() && self.bar.elapsed() < LONG_WORK {
            return;
        }
        let done = "#".repeat((share * WIDTH as f64) as usize);
        self.update(format!("[{done:WIDTH$}] {:3.0}% {doing}", 100.0 * share));
    }

    /// Whether an update would be shown.
    pub fn is_due(&self) -> bool {
        let (last, pause) = self.logged.get();
        !self.bar.is_hidden() || last.elapsed() >= pause
    }

    /// For a program. It too may be skipped.
    pub fn update_as_json(&self, answer: &api::Answer) {
        if self.logged.get().0.elapsed() >= FIRST_LOG_PAUSE {
            self.logged.set((Instant::now(), FIRST_LOG_PAUSE));
            let _ = writeln!(std::io::stderr(), "{}", serde_json::to_string(answer).unwrap_or_default());
        }
    }

    pub fn announce(&self, text: String) {
        if self.bar.is_hidden() {
            let _ = writeln!(std::io::stderr(), "{}: {text}", self.bar.prefix());
        }
        self.bar.set_message(text);
    }
}
