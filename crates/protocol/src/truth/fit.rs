//! Which peers have the memory for a job (rule 11).
//!
//! Its [`Needs`] rule some out from the start. The rest is measured: a peer whose one worker outgrows its memory says
//! so, if nothing else held that memory. One such word rules out only that peer, which may have troubles of its own. A second rules out all that are no larger.

use crate::base::message::{Capacity, Outgrown};
use crate::base::tuning::DOWNLOAD_MEMORY_FACTOR;
use crate::{BlobId, Identity, Mib, Needs};

/// Whether this peer keeps the job's file parsed.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Admission {
    /// There is nothing to do for it here.
    #[default]
    Unwanted,
    /// There is, but other jobs fill the memory.
    Waiting,
    Admitted,
}

#[derive(Default)]
pub struct Fit {
    needs: Needs,
    me: Capacity,
    outgrown: Outgrown,
    pub admission: Admission,
    /// Once set, this peer holds the job's progress even if it is too small to open it.
    pub keeps_a_spare: bool,
    /// Its one worker ran short of memory beside other jobs. Only alone can it show whether it fits.
    pub needs_the_whole_peer: bool,
}

impl Fit {
    pub fn new(needs: Needs, me: Capacity) -> Self {
        Self { needs, me, ..Self::default() }
    }

    pub(super) fn capacity(&self) -> Capacity {
        self.me
    }

    pub fn outgrown(&self) -> Outgrown {
        self.outgrown
    }

    pub fn merge(&mut self, other: Outgrown) {
        let mut both: Vec<Capacity> = self.outgrown.0.into_iter().chain(other.0).flatten().collect();
        both.sort_unstable();
        let largest = both.pop();
        both.retain(|other| largest.is_some_and(|(_, machine)| machine != other.1));
        self.outgrown = Outgrown([largest, both.pop()]);
    }

    pub fn rename_this_peer(&mut self, identity: Identity) {
        self.me.1 = identity;
    }

    pub fn outgrew_this_peer(&mut self) {
        self.merge(Outgrown([Some(self.me), None]));
    }

    /// It then runs not even a task of the job, though that needs no file.
    pub fn has_outgrown_this_peer(&self) -> bool {
        self.outgrown.0[0] == Some(self.me)
            || self.outgrown.0[1].is_some_and(|(memory, _)| self.me.0 <= memory)
    }

    /// Whether such a peer may work on the job.
    pub fn suits(&self, peer: Capacity) -> bool {
        self.suits_peers_of(peer.0) && self.outgrown.0[0] != Some(peer)
    }

    pub fn suits_this_peer(&self) -> bool {
        self.suits(self.me)
    }

    pub fn takes_work(&self) -> bool {
        self.suits_this_peer() && self.admission != Admission::Waiting
    }

    /// Whether this peer should hold the job's ledgers. Its children in the overlay are no larger than it is.
    pub fn suits_peers_like_this(&self) -> bool {
        self.suits_peers_of(self.me.0)
    }

    pub fn holds_plans(&self) -> bool {
        self.keeps_a_spare || self.suits_peers_like_this()
    }

    pub fn has_room_for_plan(&self, plan: BlobId) -> bool {
        self.suits_peers_like_this() || self.can_fetch(plan)
    }

    pub fn can_fetch(&self, file: BlobId) -> bool {
        Self::fetches(self.me.0, file)
    }

    pub fn fetches(memory: Mib, file: BlobId) -> bool {
        (file.length >> 20) * DOWNLOAD_MEMORY_FACTOR <= memory
    }

    pub fn is_large(&self) -> bool {
        self.needs.is_large()
    }

    pub fn can_be_read_here(&self) -> bool {
        self.needs.to_read <= self.me.0
    }

    pub fn suits_peers_of(&self, memory: Mib) -> bool {
        memory >= self.needs.to_work.max(self.needs.to_read)
            && self.outgrown.0[1].is_none_or(|(outgrown, _)| memory > outgrown)
    }

    /// For the user, when it suits no peer.
    pub fn complaint(&self, largest: Mib) -> String {
        let evidence = match self.outgrown.0[0] {
            Some((memory, _)) => format!("One thread outgrew {memory} MiB"),
            None => format!("It needs {} MiB to begin", self.needs.to_work.max(self.needs.to_read)),
        };
        format!(
            "set aside: the job needs more memory than any peer has. {evidence}, and the largest peer has \
             {largest} MiB for jobs. Start a peer with a larger --memory, and resume the job"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::message::Outgrown;

    #[test]
    fn one_peers_word_rules_out_itself_and_a_second_all_that_are_no_larger() {
        let mut fit = Fit::new(Needs { to_read: 10, to_work: 100 }, (1000, Identity(0)));
        let suited = |fit: &Fit| {
            [(99, 1), (200, 2), (200, 3), (300, 4), (300, 5)]
                .map(|(memory, disk)| fit.suits((memory, Identity(disk))))
        };
        for _repeated in 0..2 {
            fit.merge(Outgrown([Some((300, Identity(4))), None]));
            assert_eq!(suited(&fit), [false, true, true, false, true]);
        }
        fit.merge(Outgrown([Some((200, Identity(2))), None]));
        assert_eq!(suited(&fit), [false, false, false, false, true]);
    }
}
