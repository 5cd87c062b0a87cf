//! What a client is told when there is no quorum: why, and what to do.

use crate::base::epoch::Epoch;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::{Health, Obstacle, Reply};

const RECOVER: &str = "If they are gone for good, run `gridwise recover`";

/// How far this peer's copy of the job has come.
#[derive(Clone, Copy)]
pub enum Progress {
    /// A quorum answers, but the file has not come.
    WithoutFile,
    /// A quorum answers, but some of it does not vote yet.
    Uncopied,
    Unproved,
    ProvedAtOneSite,
    ProvedAtTwoSites,
}

pub fn of_read(progress: Progress, chain: &[&Epoch], overlay: &Overlay, out: &Outbox) -> Reply {
    let why = no_quorum(chain, overlay, out);
    match progress {
        Progress::WithoutFile => Reply::Unavailable(
            "the job's file has not reached this peer. If its upload broke off, submit it again".into(),
        ),
        Progress::Uncopied => Reply::Withheld(
            Obstacle::NoQuorum,
            "no quorum yet: the keepers answer, but too few have caught up on this job. Ask again. \
             If every machine that held it is gone for good, run `gridwise recover`"
                .into(),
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

pub fn no_quorum(chain: &[&Epoch], overlay: &Overlay, out: &Outbox) -> String {
    let detector = overlay.detector(out);
    let is_well = |keeper: &_| detector.health_of(keeper) == Health::Well;
    let Some(epoch) = chain.iter().find(|epoch| !epoch.is_quorum(is_well)).or(chain.first()) else {
        return format!("no quorum: this peer has yet to meet the keepers of this job. {RECOVER}");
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
    why += &own_disk(out);
    format!("{why}. Ask another peer, or bring the keepers back with their disks. {RECOVER}")
}

pub fn own_disk(out: &Outbox) -> String {
    out.disk_trouble().map_or(String::new(), |error| format!(". This peer's disk says: {error}"))
}
