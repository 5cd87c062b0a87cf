//! How much of a job's verdict is known to be acknowledged, and who is waiting for more.

use crate::base::verdict::Mark;

#[derive(Default)]
pub struct Acknowledgement {
    greatest: Option<Mark>,
    was_polled: bool,
    is_owed: bool,
    is_awaited: bool,
}

impl Acknowledgement {
    /// A quorum of keepers has stored a verdict with this mark.
    pub fn raise(&mut self, mark: Mark) {
        self.greatest = self.greatest.filter(|known| !mark.covers(*known)).or(Some(mark));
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
