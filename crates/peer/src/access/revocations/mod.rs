//! The revocations that a peer holds. The set only grows, and each is signed, so they can be taken from anyone.
//!
//! Changes of the sites are in the same set, since no news may overtake those either.
//!
//! A peer is **late** if it learns of a machine's revocation only after that has succeeded. No other peer takes its word
//! until `late.rs` has seen to what it may have had from that machine.

use super::lateness::Lateness;
use super::statement::{Statement, User, Verifier};
use super::stored::{Save, Stored, looks_whole, unsigned};
use super::{FleetFile, Sites, unsettled};
use crate::lock;
use api::{Ended, Holder, Kind, RevokedMachines, Serial, Subject};
use rustls::pki_types::CertificateDer;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;

pub(super) const OF_A_MACHINE: &str = "revoked-machine.";
const ADDED_SITE: &str = "added-site.";
const AFTER_FAILED_WRITE: Duration = Duration::from_secs(1);
/// Forgetting that a set is held costs only a question.
const MOST_SUBSETS: usize = 1024;

/// Of a set of revocations. A late peer inverts its own.
pub type Fingerprint = [u8; 8];

pub struct Revocations {
    verifier: Verifier,
    first_sites: Vec<String>,
    /// As they were when this was opened. A process keeps to them.
    pub sites: Sites,
    held: watch::Sender<Held>,
    save: Save,
    /// How many are on the disk, with what it says of lateness. It is locked for the whole of a write.
    saved: Mutex<Option<(usize, Lateness)>>,
    /// A peer with no jobs has been told nothing, and is never late.
    pub has_jobs: AtomicBool,
    has_refused_a_site: AtomicBool,
}

#[derive(Default)]
struct Held {
    lines: BTreeSet<String>,
    ended: Ended,
    /// The credentials that were shown here, with their numbers.
    met: HashMap<Serial, (Holder, u64)>,
    site_changes: Vec<Statement>,
    sites: Sites,
    fingerprint: Fingerprint,
    /// Sets that these are known to include, and how many lines of each concern peers.
    subsets: HashMap<Fingerprint, usize>,
    machines: usize,
    lateness: Lateness,
}

impl Held {
    fn add(&mut self, statement: &Statement) {
        match statement {
            Statement::Revoked(holder) => self.ended.add(holder),
            _ => self.site_changes.push(statement.clone()),
        }
    }

    fn is_late(&self) -> bool {
        !self.lateness.missed.is_empty()
    }

    fn state(&self) -> (usize, Lateness) {
        (self.lines.len(), self.lateness.clone())
    }

    fn revoked(&self, serial: Serial) -> Option<&Holder> {
        match self.met.get(&serial) {
            Some((holder, number)) => self.ended.covers(holder, *number).then_some(holder),
            None => self.ended.named(serial),
        }
    }

    fn lines_from<'a>(&'a self, start: &'a str) -> impl Iterator<Item = &'a String> {
        self.lines.range(start.to_owned()..).take_while(move |line| line.starts_with(start))
    }
}

impl Revocations {
    /// Starts from the file's and the disk's. A damaged line is left out, and comes back from other peers.
    pub fn open(fleet: &FleetFile, stored: Option<Stored>, has_jobs: bool) -> Arc<Self> {
        let Stored { text, is_whole, save } = stored.unwrap_or_default();
        let held = watch::Sender::new(Held { lateness: Lateness::read(&text), ..Held::default() });
        let (verifier, first_sites) = (fleet.verifier.clone(), fleet.sites.clone());
        let (sites, saved, has_refused_a_site) = Default::default();
        let mut revocations = Self {
            verifier,
            first_sites,
            sites,
            held,
            save,
            saved,
            has_refused_a_site,
            has_jobs: false.into(),
        };
        revocations.merge("");
        // What is left of a damaged file may lack that it was missed. That comes first, so whole lines cannot.
        revocations.has_jobs = (has_jobs && !is_whole && !looks_whole(text.as_bytes())).into();
        revocations.merge(&text);
        revocations.saved = Mutex::new(is_whole.then(|| revocations.held.borrow().state()));
        revocations.merge(&Vec::from_iter(text.lines().map(Statement::unwrapped)).join("\n"));
        let held = text.lines().chain(fleet.revocations.iter().map(String::as_str));
        revocations.merge(&unsettled::opened(&fleet.unsettled, &fleet.verifier, held).join("\n"));
        // After new keys the file has the disk's statements under other signatures. Those are no news.
        let known = BTreeSet::from_iter(text.lines().filter_map(unsigned));
        let mut lines = fleet.revocations.clone();
        lines.retain(|line| unsigned(line).is_some_and(|statement| known.contains(statement)));
        revocations.merge(&lines.join("\n"));
        revocations.has_jobs = has_jobs.into();
        revocations.merge(&fleet.revocations.join("\n"));
        revocations.sites = revocations.held.borrow().sites.clone();
        fleet.subject().into_iter().for_each(|own| revocations.meet(own.holder, own.number));
        Arc::new(revocations)
    }

    /// A revocation may give only a name and a number. So a serial says whether it is revoked once it has been met.
    pub fn meet_user(&self, user: &User) {
        self.meet(user.holder(), user.serial.number().unwrap_or(0));
    }

    pub fn meet_machine(&self, certificate: &CertificateDer) -> Option<Serial> {
        let Subject { holder, number, .. } = Subject::of(certificate)?;
        let serial = holder.serial;
        self.meet(holder, number);
        Some(serial)
    }

    fn meet(&self, holder: Holder, number: u64) {
        self.held.send_if_modified(|held| {
            held.met.insert(holder.serial, (holder, number));
            false
        });
    }

    pub fn holder(&self, serial: Serial) -> Option<Holder> {
        self.held.borrow().revoked(serial).cloned()
    }

    pub fn covers(&self, holder: &Holder, number: u64) -> bool {
        self.held.borrow().ended.covers(holder, number)
    }

    pub fn holds(&self, line: &str) -> bool {
        self.held.borrow().lines.contains(line)
    }

    pub fn of_name(&self, kind: Kind, name: &str) -> Vec<String> {
        let start = format!("revoked-{}.{name}.", kind.word());
        // A name may have dots, and so begin another.
        let is_own = |line: &&String| line[start.len()..].matches('.').count() == 1;
        self.held.borrow().lines_from(&start).filter(is_own).cloned().collect()
    }

    pub fn of_machines(&self) -> RevokedMachines {
        let revocations = self.held.borrow().lines_from(OF_A_MACHINE).cloned().collect();
        RevokedMachines { verifier: self.verifier.0.clone(), revocations }
    }

    pub fn count_of_machines(&self) -> usize {
        self.held.borrow().lines_from(OF_A_MACHINE).count()
    }

    pub fn count(&self) -> usize {
        self.held.borrow().lines.len()
    }

    pub fn fingerprint(&self) -> Fingerprint {
        let held = self.held.borrow();
        if held.is_late() { inverted(held.fingerprint) } else { held.fingerprint }
    }

    pub fn includes(&self, set: Fingerprint) -> bool {
        let held = self.held.borrow();
        [set, inverted(set)].iter().any(|set| held.subsets.contains_key(set))
    }

    /// `None` unless the holder of that set refuses every machine that this peer does, and has the same sites.
    pub fn is_holder_late(&self, set: Fingerprint) -> Option<bool> {
        let held = self.held.borrow();
        let count = |set| held.subsets.get(&set).copied();
        let late = count(inverted(set)).map(|machines| (machines, true));
        let (machines, is_late) = late.unwrap_or((count(set).unwrap_or(0), false));
        (machines == held.machines).then_some(is_late)
    }

    pub fn is_late(&self) -> bool {
        self.held.borrow().is_late()
    }

    pub fn lateness(&self) -> Lateness {
        self.held.borrow().lateness.clone()
    }

    pub fn end_lateness(&self) {
        self.held.send_modify(|held| held.lateness.missed.clear());
    }

    /// The protocol must then be silent until the process has started again.
    pub fn have_sites_changed(&self) -> bool {
        self.held.borrow().sites != self.sites
    }

    /// Returns what `find` does, once a revocation has made that something.
    pub async fn until<T>(&self, find: impl Fn() -> Option<T>) -> T {
        loop {
            let count = self.count();
            match find() {
                Some(found) => return found,
                None => self.more_than(count).await,
            }
        }
    }

    /// One a line.
    pub fn text(&self) -> String {
        self.held.borrow().lines.iter().flat_map(|line| [line, "\n"]).collect()
    }

    /// Those that change the sites, one a line.
    pub fn text_of_sites(&self) -> String {
        let is_of_sites = |line: &&str| line.starts_with(ADDED_SITE) || line.starts_with("retired-site.");
        self.text().lines().filter(is_of_sites).flat_map(|line| [line, "\n"]).collect()
    }

    pub fn verify(&self, line: &str) -> Option<Statement> {
        self.verifier.statement(line)
    }

    /// Takes those that the authority has signed. They hold at once, before they are on the disk.
    pub fn learn(&self, text: &str) {
        let lines = Vec::from_iter(text.lines().filter(|line| !self.would_move_a_site(line)));
        for statement in self.merge(&lines.join("\n")) {
            match statement {
                Statement::Revoked(Holder { kind, name, serial }) => {
                    tracing::info!(kind = kind.word(), name, %serial, "credential revoked")
                }
                Statement::SiteAdded(site, _) => tracing::info!(site, "site added"),
                Statement::SiteRetired(site) => tracing::info!(site, "site retired"),
                Statement::ForNewKeys(_) => {}
            }
        }
    }

    /// Lost keys may have added a site before one that is now in use. Disks go by the sites' places, so that line is not
    /// taken, and its holders stay unheard.
    fn would_move_a_site(&self, line: &str) -> bool {
        let is_new = line.starts_with(ADDED_SITE) && !self.holds(line);
        let Some(added) = is_new.then(|| self.verify(line)).flatten() else { return false };
        let held = self.held.borrow();
        let sites = Sites::new(&self.first_sites, held.site_changes.iter().chain([&added]).cloned());
        let moves = !sites.names.starts_with(&held.sites.names);
        if moves && !self.has_refused_a_site.swap(true, Ordering::Relaxed) {
            tracing::error!(
                "a peer is left out, since its sites begin otherwise than {}: it has the {added} from another copy of the keys",
                held.sites
            );
        }
        moves
    }

    /// Returns those that are new.
    fn merge(&self, text: &str) -> Vec<Statement> {
        let (mut offered, mut new): (BTreeSet<&str>, Vec<_>) = (text.lines().collect(), Vec::new());
        offered.retain(|&line| {
            self.holds(line) || self.verify(line).map(|statement| new.push((line, statement))).is_some()
        });
        let machines = offered.iter().filter(|line| Statement::concerns_peers(line)).count();
        self.held.send_if_modified(|held| {
            new.retain(|(line, _)| held.lines.insert((*line).to_owned()));
            if self.has_jobs.load(Ordering::Relaxed) {
                held.lateness.on_news(new.iter().map(|(_, statement)| statement), &held.ended);
            }
            new.iter().for_each(|(_, statement)| held.add(statement));
            held.sites = Sites::new(&self.first_sites, held.site_changes.clone());
            if held.subsets.len() >= MOST_SUBSETS {
                held.subsets.clear();
            }
            // Never on the sender's word, or it could pass an empty set off as one that this peer still lacks.
            held.subsets.insert(fingerprint(offered.iter().copied()), machines);
            held.machines += new.iter().filter(|(line, _)| Statement::concerns_peers(line)).count();
            held.fingerprint = fingerprint(held.lines.iter().map(String::as_str));
            held.subsets.insert(held.fingerprint, held.machines);
            !new.is_empty()
        });
        new.into_iter().map(|(_, statement)| statement).collect()
    }

    /// Returns once there are more than so many.
    pub async fn more_than(&self, count: usize) {
        let _ = self.held.subscribe().wait_for(|held| held.lines.len() > count).await;
    }

    /// Returns once that credential is revoked.
    pub async fn until_revoked(&self, serial: Serial) {
        let _ = self.held.subscribe().wait_for(|held| held.revoked(serial).is_some()).await;
    }

    /// Blocks until all that are held are synced.
    pub fn save(&self) -> io::Result<()> {
        let mut saved = lock(&self.saved);
        let (state, text) = {
            let held = self.held.borrow();
            let lines = String::from_iter(held.lines.iter().flat_map(|line| [line, "\n"]));
            (held.state(), held.lateness.text() + &lines)
        };
        if saved.as_ref() != Some(&state) {
            (self.save)(&text)?;
        }
        *saved = Some(state);
        Ok(())
    }

    pub async fn keep_saved(self: Arc<Self>) {
        loop {
            let (state, revocations) = (self.held.borrow().state(), self.clone());
            match tokio::task::spawn_blocking(move || revocations.save()).await {
                Ok(Ok(())) => _ = self.held.subscribe().wait_for(|held| held.state() != state).await,
                _ => tokio::time::sleep(AFTER_FAILED_WRITE).await,
            }
        }
    }
}

fn inverted(set: Fingerprint) -> Fingerprint {
    set.map(|byte| !byte)
}

fn fingerprint<'a>(sorted: impl Iterator<Item = &'a str>) -> Fingerprint {
    let (mut hasher, mut fingerprint) = (blake3::Hasher::new(), Fingerprint::default());
    sorted.for_each(|line| _ = hasher.update(line.as_bytes()));
    hasher.finalize_xof().fill(&mut fingerprint);
    fingerprint
}

#[cfg(test)]
mod tests;
