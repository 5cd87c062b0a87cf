//! What a client is told when there is no quorum: why, and what to do.

use super::keepers::Keepers;
use crate::base::epoch::Epoch;
use crate::base::outbox::Outbox;
use crate::base::verdict::Mark;
use crate::overlay::Overlay;
use crate::{Founding, Health, Obstacle, Process, Reply};

const ASK_AGAIN: &str = "Ask again";

/// How far this peer's copy of the job has come.
#[derive(Clone, Copy)]
pub enum Progress {
    /// A quorum answers, but the file has not come.
    WithoutFile,
    /// A quorum answers, but some of it does not vote yet.
    Uncopied,
    /// A quorum stores the answer, but two sites do not hold the file.
    FileAtOneSite,
    Unproved,
    ProvedAtOneSite,
    ProvedAtTwoSites,
}

pub fn of_read(
    progress: Progress,
    founding: Founding,
    keepers: &Keepers,
    overlay: &Overlay,
    out: &Outbox,
) -> Reply {
    let why = no_quorum(&keepers.epochs().chain(founding), keepers, overlay, out);
    match progress {
        Progress::WithoutFile => Reply::Unavailable(
            "the job's file has not reached this peer. If its upload broke off, submit it again".into(),
        ),
        Progress::Uncopied => Reply::Withheld(
            Obstacle::NoQuorum,
            format!(
                "no quorum yet: the keepers answer, but too few have caught up on this job. {}",
                advice_on_missing_job(keepers, out)
            ),
        ),
        Progress::FileAtOneSite => Reply::Unavailable(
            "this answer waits for two sites to hold the job's file. `gridwise status` says whether any has it".into(),
        ),
        Progress::Unproved => Reply::Withheld(Obstacle::NoQuorum, why),
        Progress::ProvedAtOneSite => Reply::Withheld(
            Obstacle::AwaitingSecondSite,
            format!(
                "the search is over, but no second site has stored the answer (awaiting_second_site){}. \
                 Mend the link, or start a peer in another site: an empty one will do",
                own_disk(out)
            ),
        ),
        Progress::ProvedAtTwoSites => Reply::Withheld(
            Obstacle::NoQuorum,
            format!("{why}. The search is over, and `gridwise result --without-quorum` gives its answer now"),
        ),
    }
}

pub fn of_recovery() -> Reply {
    let why = "keepers must span two sites. Start a peer in another site first: an empty one will do";
    Reply::Withheld(Obstacle::AwaitingSecondSite, why.into())
}

pub fn no_quorum(chain: &[&Epoch], keepers: &Keepers, overlay: &Overlay, out: &Outbox) -> String {
    let detector = overlay.detector(out);
    let is_well = |keeper: &_| detector.health_of(keeper) == Health::Well;
    let advice = match may_be_lost(chain, keepers, overlay, out) {
        true => {
            "Ask another peer, or bring the keepers back with their disks. If they are gone for good, run `gridwise recover`"
        }
        false => ASK_AGAIN,
    };
    let Some(epoch) = chain.iter().find(|epoch| !epoch.is_quorum(is_well)).or(chain.first()) else {
        return format!("no quorum: this peer has yet to meet the keepers of this job. {advice}");
    };
    let (all, number) = (epoch.keepers(), epoch.number());
    let mut why =
        format!("no quorum: too few of the {} keepers of epoch {number} answer, or can store", all.len());
    for (health, in_words) in [
        (Health::Dead, "are silent or have restarted"),
        (Health::Unreachable, "do not answer"),
        (Health::CannotStore, "cannot write to their disks"),
    ] {
        let those = all.iter().filter(|keeper| detector.health_of(keeper) == health);
        let those: Vec<_> = those.map(|keeper| keeper.peer.address).collect();
        if !those.is_empty() {
            why += &format!(". These {in_words}: {those:?}");
        }
    }
    if let Some(outsider) = &keepers.disks.silent_outsider {
        why += &format!(
            ". Some disks are copies or damaged, and `{outsider}`, which may know of later keepers, is silent"
        );
    }
    why += &own_disk(out);
    format!("{why}. {advice}")
}

/// Whether the machines that this peer knows to live could not answer, however long they had. A recovery can take
/// answers back, so it is never advised for keepers that are only slow, or are being replaced.
fn may_be_lost(chain: &[&Epoch], keepers: &Keepers, overlay: &Overlay, out: &Outbox) -> bool {
    let detector = overlay.detector(out);
    let live =
        Vec::from_iter(overlay.roster.all().filter(|one| detector.is_alive(one)).map(|one| one.process()));
    let lives = |epoch: &&Epoch| {
        epoch.is_quorum(|keeper: &Process| live.contains(keeper))
            || keepers.disks.seal(epoch, &live, |_| Some(Mark::of_forgotten_job())).is_some()
    };
    keepers.has_listened(overlay, out) && (chain.is_empty() || !chain.iter().all(lives))
}

/// For a job that a quorum knows of, and that has yet to arrive. A recovery helps only if keepers wait for it in vain.
pub fn advice_on_missing_job(keepers: &Keepers, out: &Outbox) -> &'static str {
    match keepers.is_any_stranded(out) {
        true => "Ask again. If every machine that held it is gone for good, run `gridwise recover`",
        false => ASK_AGAIN,
    }
}

pub fn own_disk(out: &Outbox) -> String {
    out.writes.trouble().map_or(String::new(), |error| format!(". This peer's disk says: {error}"))
}
