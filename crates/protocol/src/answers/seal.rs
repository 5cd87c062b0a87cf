//! Whose word will do for an epoch's keepers, once too few of them have run throughout (rules 7 and 9).
//!
//! This is one pure table. `docs/internals/disks.md` has the model of faults that it rests on, and `model` checks it.

use crate::Process;
use crate::base::epoch::Epoch;
use Condition::*;
use Evidence::*;
use search::flaws::{Flaw, is_planted};

/// The best that there is of what one keeper held.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    Unheard,
    /// Its disk is lost, or the record in question.
    Gone,
    /// Any of its records may be old.
    Doubted,
    /// It shows no harm, and nor would a snapshot.
    Restarted,
    /// Its machine has stayed up, and knows that the disk is no snapshot.
    Inherited,
    Steady,
}

/// What is known of one keeper's disk.
pub struct Seat {
    pub disk: Evidence,
    /// Of the job in question, or else the same.
    pub record: Evidence,
    /// It answers at the keeper's address.
    pub is_in_place: bool,
    /// It has found itself to be a copy, and not only damaged.
    pub is_copy: bool,
    /// An operator has said that its site is gone for good.
    pub is_retired: bool,
}

#[derive(Clone, Copy)]
enum Condition {
    /// So much is known of a quorum.
    Quorum(Evidence),
    /// The sound disks meet every quorum without any one of them that is less than this, and so may be a snapshot.
    OutvoteASnapshot(Evidence),
    NoneUnheard,
    /// Exactly half may be, as when one site of two is wiped. The other half must then be where it was, or each might take
    /// the other for gone.
    NoQuorumGone,
    /// A copy's original may only be cut off, at its own address or at another. If all disks are copies, they are believed.
    NoOriginalPassedOver,
    /// An empty disk may only have the address of a keeper that has moved, and is the last holder beside an old disk.
    NoMovePassedOver,
    /// A later epoch may have taken over from keepers that are now copies, unknown to all but an [outsider](super::outsiders).
    NotOutgrown,
}

struct Way {
    /// Those who are present hold all that the epoch acknowledged.
    knows_all: &'static [Condition],
    /// No other peers could say the same.
    has_no_rival: &'static [Condition],
}

/// Any one row will do.
#[rustfmt::skip]
const WAYS: [Way; 3] = [
    // An heir's disk may have joined a rival's seal on another machine, and been put back. A whole quorum knows of that.
    Way { knows_all: &[Quorum(Restarted), OutvoteASnapshot(Inherited)], has_no_rival: &[] },
    // A copy will do to make up the quorum that bars a rival.
    Way { knows_all: &[OutvoteASnapshot(Steady)], has_no_rival: &[Quorum(Doubted)] },
    // No keeper is left that could know better.
    Way { knows_all: &[NoneUnheard, NoQuorumGone, NoOriginalPassedOver, NoMovePassedOver], has_no_rival: &[NotOutgrown] },
];

/// The rows that need not hear everyone.
const OUTVOTING: &[Way] = WAYS.split_at(2).0;

pub struct Roll<'a> {
    pub epoch: &'a Epoch,
    /// In the order of its keepers.
    pub seats: Vec<Seat>,
    pub has_silent_outsider: bool,
}

impl Roll<'_> {
    pub fn may_seal(&self) -> bool {
        WAYS.iter().any(|way| self.meets(way.knows_all) && self.meets(way.has_no_rival))
    }

    pub fn knows_all(&self) -> bool {
        WAYS.iter().any(|way| self.meets(way.knows_all))
    }

    /// Whatever the others may hold.
    pub fn outvotes_any_disk(&self) -> bool {
        OUTVOTING.iter().any(|way| self.meets(way.knows_all))
    }

    pub fn leaves_none_unheard(&self) -> bool {
        self.meets(&[NoneUnheard])
    }

    pub fn has_sound_disk_of_every_quorum(&self) -> bool {
        self.epoch.meets_every_quorum(|keeper| self.seat(keeper).record >= Restarted)
    }

    fn meets(&self, conditions: &[Condition]) -> bool {
        conditions.iter().all(|&condition| self.holds(condition))
    }

    fn holds(&self, condition: Condition) -> bool {
        let any = |test: &dyn Fn(&Seat) -> bool| self.seats.iter().any(test);
        let is_held = |seat: &Seat| seat.record > Gone;
        match condition {
            Quorum(least) => self.epoch.is_quorum(|keeper| self.seat(keeper).record >= least),
            OutvoteASnapshot(sure) => self.outvotes_a_snapshot(|seat| seat.record, sure),
            NoneUnheard => !any(&|seat| seat.disk == Unheard),
            NoQuorumGone => {
                let is_where_it_was = |seat: &Seat| is_held(seat) && seat.is_in_place;
                self.holds(Quorum(Doubted))
                    || self.epoch.meets_every_quorum(|keeper| is_where_it_was(self.seat(keeper)))
            }
            NoOriginalPassedOver => {
                let may_be_clone =
                    |seat: &Seat| seat.record == Doubted && (seat.is_copy || !seat.is_in_place);
                let is_mixed = any(&may_be_clone) && any(&|seat| is_held(seat) && !may_be_clone(seat));
                !is_mixed || self.has_sound_disk_of_every_quorum()
            }
            NoMovePassedOver => {
                let is_replaced = any(&|seat| seat.disk == Gone && !seat.is_retired);
                !is_replaced || self.outvotes_a_snapshot(|seat| seat.disk, Inherited)
            }
            NotOutgrown => {
                let may_be = self.has_silent_outsider && any(&|seat| seat.disk == Doubted);
                !may_be || self.has_sound_disk_of_every_quorum()
            }
        }
    }

    fn outvotes_a_snapshot(&self, evidence: fn(&Seat) -> Evidence, sure: Evidence) -> bool {
        let least = if is_planted(Flaw::TrustsCopies) { Doubted } else { Restarted };
        let is_sound = |keeper: &Process| evidence(self.seat(keeper)) >= least;
        let may_be_old = |keeper: &&Process| {
            is_sound(keeper) && evidence(self.seat(keeper)) < sure && !is_planted(Flaw::TrustsOneDisk)
        };
        let suffice_without =
            |old| self.epoch.meets_every_quorum(|keeper| Some(keeper) != old && is_sound(keeper));
        self.epoch.keepers().iter().filter(may_be_old).map(Some).chain([None]).all(suffice_without)
    }

    fn seat(&self, keeper: &Process) -> &Seat {
        let place = self.epoch.keepers().iter().position(|one| one == keeper);
        &self.seats[place.expect("an epoch asks only of its own keepers")]
    }
}
