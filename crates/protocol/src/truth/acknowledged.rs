//! How much of a job's verdict is known to be acknowledged, and who is waiting for more.

use crate::base::verdict::Mark;

#[derive(Default)]
pub struct Acknowledgement {
    greatest: Option<Mark>,
    /// A deletion covers every mark, so `greatest` cannot say this.
    had_proof: bool,
    was_polled: bool,
    is_owed: bool,
    is_awaited: bool,
    /// A poll waits for two sites to hold the file.
    pub awaits_copies: bool,
    /// At the job's last turn, two sites had yet to store the file.
    pub is_queued: bool,
}

impl Acknowledgement {
    /// A quorum of keepers has stored a verdict with this mark, and two sites held the file then.
    pub fn raise(&mut self, mark: Mark) {
        self.had_proof |= mark.is_proved();
        self.greatest = Some(match self.greatest.filter(|&known| !mark.covers(known)) {
            Some(known) if known.covers(mark) => known,
            Some(known) => known.join(mark),
            None => mark,
        });
    }

    pub fn greatest(&self) -> Option<Mark> {
        self.greatest
    }

    /// Whether this mark has a tree or an end that is not. A bound is of use without the file.
    pub fn lacks_answer_of(&self, mark: Mark) -> bool {
        !self.covers(Mark { unchecked: None, ..mark.bare() })
    }

    /// The same, by this peer's own poll.
    pub fn raise_by_poll(&mut self, mark: Mark) {
        self.was_polled = true;
        self.raise(mark);
    }

    /// Since the boot.
    pub fn was_polled(&self) -> bool {
        self.was_polled
    }

    pub(super) fn had_proof(&self) -> bool {
        self.had_proof
    }

    pub fn is_any(&self) -> bool {
        self.greatest.is_some()
    }

    pub fn covers(&self, mark: Mark) -> bool {
        self.greatest.is_some_and(|known| known.covers(mark))
    }

    pub(super) fn is_exactly(&self, mark: Mark) -> bool {
        self.greatest == Some(mark)
    }

    /// This peer has itself changed the verdict, so it must take it to the keepers though no client is waiting.
    pub(super) fn owe(&mut self) {
        self.is_owed = true;
    }

    /// Whether that is still to do, now that the verdict has this mark.
    pub fn is_still_owed(&mut self, mark: Mark) -> bool {
        self.is_owed &= !self.covers(mark);
        self.is_owed
    }

    pub fn is_owed(&self) -> bool {
        self.is_owed
    }

    /// A client, or a peer that polls for one, waits for the verdict to be stored here.
    pub fn set_awaited(&mut self, is_awaited: bool) {
        self.is_awaited = is_awaited;
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }
}
