//! The machines that a client shows no token. It learns of them from its file, from peers, and from earlier runs.
//!
//! Only what the authority has signed counts, or a stolen machine could turn clients away from all the others.

use crate::{Credential, Ended, Holder, Kind, RevokedMachines, Subject, Verifier};
use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::path::PathBuf;

#[derive(Default)]
pub struct Distrust {
    token: String,
    verifier: Option<Verifier>,
    ended: Ended,
    lines: HashSet<String>,
    /// For all of a user's fleets, and shared with Python. Each line is a verifier or a revocation.
    notes: Option<PathBuf>,
}

impl Distrust {
    pub fn new(credential: &Credential, notes: Option<PathBuf>) -> Self {
        let Credential { token, verifier, revocations, distrusted, .. } = credential.clone();
        let mut this = Self { token, verifier, notes, ..Self::default() };
        for serial in distrusted {
            this.ended.add(&Holder { kind: Kind::Machine, name: String::new(), serial });
        }
        let noted = this.notes.as_ref().and_then(|path| fs::read(path).ok()).unwrap_or_default();
        this.take(revocations.iter().map(String::as_str).chain(String::from_utf8_lossy(&noted).lines()));
        this
    }

    pub fn covers(&self, machine: &Subject) -> bool {
        self.ended.covers(&machine.holder, machine.number)
    }

    /// A note that cannot be written costs only what the next run could have known.
    pub fn learn(&mut self, told: &RevokedMachines) {
        let new = self.take([&told.verifier.0].into_iter().chain(&told.revocations).map(String::as_str));
        let Some(path) = self.notes.as_ref().filter(|_| !new.is_empty()) else { return };
        let _ = path.parent().map(fs::create_dir_all);
        let file = fs::File::options().create(true).append(true).open(path);
        let _ = file.and_then(|mut file| file.write_all(format!("\n{}", new.join("\n")).as_bytes()));
    }

    /// Returns those that are true and new.
    fn take<'a>(&mut self, lines: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
        lines.filter(|line| self.take_line(line).is_some()).collect()
    }

    fn take_line(&mut self, line: &str) -> Option<()> {
        let Some(verifier) = &self.verifier else {
            // An older file has none, but no other key fits its token.
            self.verifier = Some(Verifier(line.into())).filter(|key| key.open(&self.token).is_some());
            return self.verifier.as_ref().map(drop);
        };
        let line = Some(line).filter(|&line| !self.lines.contains(line))?;
        let (_, name, serial) = verifier.open(line).filter(|(what, ..)| *what == "revoked-machine")?;
        self.ended.add(&Holder { kind: Kind::Machine, name, serial });
        self.lines.insert(line.into()).then_some(())
    }
}
