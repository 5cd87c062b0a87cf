//! Which disks hold each job's file and search, by their peers' own look a moment ago, and what may be wiped for that.

use super::epoch::Epoch;
use super::verdict::Mark;
use super::writes::Writes;
use crate::{JobId, Process};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What one disk has of one job. What is in doubt counts if the disk is to be wiped, and not if it is to stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    pub file: FileCopy,
    pub search: SearchCopy,
    /// One was asked for, and has not ended. Either may yet turn out to have rotted.
    pub awaits_read_back: bool,
    /// A fingerprint of a stopped job's progress. Each side of a partition may have its own, until they have merged.
    pub progress: u32,
    /// The disk has yet to get some of that.
    pub is_unsaved: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileCopy {
    #[default]
    None,
    InDoubt,
    Sound,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SearchCopy {
    #[default]
    None,
    InDoubt,
    Draft,
    Plan,
    /// It is about to be read, or to be handed on from a forgotten job. It may be more than any other has.
    Pending,
}

impl FileCopy {
    /// It `is_checked` if this boot has written it or read it back, and no look has found it amiss since.
    pub fn of(is_checked: bool, may_be_there: bool, disk: &Writes) -> Self {
        match is_checked {
            true if disk.keeps_what_it_has() => Self::Sound,
            _ if is_checked || may_be_there => Self::InDoubt,
            _ => Self::None,
        }
    }
}

impl Holding {
    /// A canvass compares marks, so it travels as one. Disks that hold the same then look alike.
    pub fn to_mark(self) -> Option<Mark> {
        let copies = self.file as u64 + 3 * self.search as u64;
        let flags = u64::from(self.awaits_read_back) << 4 | u64::from(self.is_unsaved) << 5;
        (copies > 0).then(|| Mark::of_cost(copies | flags | u64::from(self.progress) << 6))
    }

    pub fn of_mark(Mark { cost, .. }: Mark) -> Self {
        let files = [FileCopy::None, FileCopy::InDoubt, FileCopy::Sound];
        let searches =
            [SearchCopy::None, SearchCopy::InDoubt, SearchCopy::Draft, SearchCopy::Plan, SearchCopy::Pending];
        let copies = (cost % 16) as usize;
        Self {
            file: files[copies % 3],
            search: searches[copies / 3 % 5],
            awaits_read_back: cost >> 4 & 1 == 1,
            is_unsaved: cost >> 5 & 1 == 1,
            progress: (cost >> 6) as u32,
        }
    }

    fn keeps_a_search(self) -> bool {
        matches!(self.search, SearchCopy::Draft | SearchCopy::Plan)
    }

    fn keeps_legacy_of(self, other: Self) -> bool {
        self.search > SearchCopy::InDoubt
            && !self.is_unsaved
            && other.progress != 0
            && self.progress == other.progress
    }

    /// Whether the other's search would add nothing. Any will do for one that is in doubt, which may never be read.
    fn keeps_search_of(self, other: Self) -> bool {
        let is_same = (self.search, self.progress) == (other.search, other.progress) && !self.is_unsaved;
        self.keeps_a_search() && (is_same || self.search > other.search)
    }
}

type Holders = [(Process, Holding)];

#[derive(Clone, Debug)]
pub struct Inventory {
    /// The jobs that may have been acknowledged, by who holds what of them.
    pub(crate) jobs: BTreeMap<Box<Holders>, Vec<JobId>>,
    /// Those that may have a search on some disk, each with the most that its age can be.
    pub(crate) searched: BTreeMap<JobId, Duration>,
    /// Forgotten jobs, whose searches their successors may yet need.
    pub(crate) legacies: Vec<(Box<Holders>, JobId)>,
    /// The peers that have answered.
    pub(crate) heard: Vec<Process>,
    /// Those of them that can store, and are not behind.
    pub(crate) steady: Vec<Process>,
    pub(crate) epochs: Vec<Epoch>,
    pub(crate) is_changing: bool,
    pub(crate) sites_to_store: usize,
}

/// Why some machines must not be wiped yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Hazard {
    #[error("the keepers are handing over to new ones")]
    Handover,
    #[error("the other keepers would be no quorum")]
    NoQuorum,
    #[error("too many of the other keepers are still copying jobs, or cannot store")]
    Behind,
    #[error("they may hold the last copies of the files of {} jobs, such as {}", .0.len(), .0[0])]
    LastCopies(Vec<JobId>),
    #[error("the files of {} jobs would be left in one site, such as {}", .0.len(), .0[0])]
    OneSiteLeft(Vec<JobId>),
    #[error("they hold the last copies of the searches of {} jobs, such as {}", .0.len(), .0[0])]
    LastSearches(Vec<JobId>),
    #[error("some are down, and may hold searches of {} jobs of which no other machine has one, such as {}", .0.len(), .0[0])]
    UnseenSearches(Vec<JobId>),
    #[error("the other machines are still reading back their copies")]
    ReadingBack,
}

impl Inventory {
    pub fn job_count(&self) -> usize {
        self.jobs.values().map(Vec::len).sum()
    }

    /// Those whose files are somewhere, but sound in fewer than two sites. None in a fleet that has only one.
    pub fn in_one_site(&self) -> Vec<JobId> {
        self.select(|holders| {
            self.sites_to_store > 1 && may_have_file(holders, |_| true) && sites(holders, |_| true) < 2
        })
    }

    /// No disk within reach has their files.
    pub fn nowhere(&self) -> Vec<JobId> {
        self.select(|holders| !may_have_file(holders, |_| true))
    }

    pub fn heard(&self) -> &[Process] {
        &self.heard
    }

    /// Of losing all the disks that are `going`, at once. Those that have not answered may hold what nobody else does,
    /// and `silence` is how long ago any of them was last heard of.
    pub fn hazards(&self, is_going: impl Fn(&Process) -> bool, silence: Option<Duration>) -> Vec<Hazard> {
        let unread = self.jobs.keys().flatten().filter(|(_, holding)| holding.awaits_read_back);
        let unread = BTreeSet::from_iter(unread.map(|(one, _)| one));
        let hazards = self.hazards_if(&is_going, |one| !is_going(one), silence);
        let rests_on_unread =
            || !self.hazards_if(&is_going, |one| !is_going(one) && !unread.contains(one), silence).is_empty();
        if hazards.is_empty() && rests_on_unread() { vec![Hazard::ReadingBack] } else { hazards }
    }

    /// If only the copies of each that `counts` are left.
    fn hazards_if(
        &self,
        is_going: impl Fn(&Process) -> bool,
        counts: impl Fn(&Process) -> bool,
        silence: Option<Duration>,
    ) -> Vec<Hazard> {
        let leaves_quorums = |among: &[Process]| {
            self.epochs.iter().all(|epoch| epoch.is_quorum(|one| among.contains(one) && !is_going(one)))
        };
        let sites_left = |holders: &Holders| sites(holders, &counts);
        let loses_a_copy = |holders: &Holders| silence.is_some() || may_have_file(holders, &is_going);
        let last = self.select(|holders| loses_a_copy(holders) && sites_left(holders) == 0);
        let thin = self.select(|holders| {
            loses_a_copy(holders) && (1..self.sites_to_store).contains(&sites_left(holders))
        });
        // A search can be done again, so one copy will do. But a peer that is behind may have an old one.
        let is_kept = |holders: &Holders, by: &dyn Fn(Holding) -> bool| {
            holders.iter().any(|&(one, holding)| by(holding) && counts(&one) && self.steady.contains(&one))
        };
        let mut searches = self.select(|holders| {
            let mut going = holders.iter().filter(|(one, it)| it.search > SearchCopy::None && is_going(one));
            going.any(|&(_, going)| !is_kept(holders, &|it| it.keeps_search_of(going)))
        });
        let loses_legacy = |holders: &Holders| {
            let mut going =
                holders.iter().filter(|(one, it)| it.search > SearchCopy::InDoubt && is_going(one));
            going.any(|&(_, going)| !is_kept(holders, &|it| it.keeps_legacy_of(going)))
        };
        searches
            .extend(self.legacies.iter().filter(|(holders, _)| loses_legacy(holders)).map(|&(_, job)| job));
        searches.sort();
        searches.dedup();
        let mut unseen = self.select(|holders| !is_kept(holders, &Holding::keeps_a_search));
        unseen.retain(|job| searches.binary_search(job).is_err());
        unseen
            .retain(|job| self.searched.get(job).zip(silence).is_some_and(|(&age, silence)| age >= silence));
        let of_keepers = match (leaves_quorums(&self.heard), leaves_quorums(&self.steady)) {
            _ if self.is_changing => Some(Hazard::Handover),
            (false, _) => Some(Hazard::NoQuorum),
            (true, false) => Some(Hazard::Behind),
            (true, true) => None,
        };
        let last = (!last.is_empty()).then_some(Hazard::LastCopies(last));
        let thin = (!thin.is_empty()).then_some(Hazard::OneSiteLeft(thin));
        let searches = (!searches.is_empty()).then_some(Hazard::LastSearches(searches));
        let unseen = (!unseen.is_empty()).then_some(Hazard::UnseenSearches(unseen));
        [last, thin, searches, unseen, of_keepers].into_iter().flatten().collect()
    }

    fn select(&self, is_wanted: impl Fn(&Holders) -> bool) -> Vec<JobId> {
        let groups = self.jobs.iter().filter(|(holders, _)| is_wanted(holders));
        let mut jobs = Vec::from_iter(groups.flat_map(|(_, jobs)| jobs).copied());
        jobs.sort();
        jobs
    }
}

fn may_have_file(holders: &Holders, among: impl Fn(&Process) -> bool) -> bool {
    holders.iter().any(|(one, holding)| holding.file > FileCopy::None && among(one))
}

/// That have a sound copy of the file.
fn sites(holders: &Holders, among: impl Fn(&Process) -> bool) -> usize {
    let sound = holders.iter().filter(|(one, holding)| holding.file == FileCopy::Sound && among(one));
    BTreeSet::from_iter(sound.map(|(one, _)| one.peer.site)).len()
}
