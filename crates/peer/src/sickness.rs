//! Makes workers fail on purpose, for the lab's sick peers.

use std::path::PathBuf;

/// A file that names a symptom, for as long as the peer is to have it.
#[derive(Clone)]
pub struct Sickness(pub Option<PathBuf>);

impl Sickness {
    pub fn strike(&self) {
        match self.0.as_ref().and_then(|file| std::fs::read(file).ok()).as_deref() {
            Some(b"panics") => panic!("the lab made this peer sick"),
            // No machine has this much, so the process ends as after any allocation that fails.
            Some(b"memory") => drop(std::hint::black_box(Vec::<u8>::with_capacity(1 << 62))),
            _ => {}
        }
    }
}
