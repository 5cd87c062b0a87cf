//! A large job's trees travel as their differences from one that the receiver has.

use crate::base::tuning::MAX_MESSAGE_BYTES;
use crate::base::verdict::{Mark, Verdict};
use crate::{Digest, JobId, PeerId};
use search::flaws::{Flaw, is_planted};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Debug, Serialize, Deserialize)]
pub struct WantPatch {
    pub job: JobId,
    /// Of the trees that the sender has, the latest first.
    pub bases: Vec<Digest>,
    /// Set for a gateway: it answers only once its verdict has come so far, and asks that peer abroad for it.
    pub relayed: Option<(Mark, PeerId)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Patched {
    pub job: JobId,
    /// Abridged.
    pub verdict: Verdict,
    pub base: Option<Digest>,
    /// One for each of its solutions. The first applies to the base, and a second to the first.
    pub patches: Vec<Patch>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Patch {
    length: u32,
    /// Before each byte that differs, how many do not. `None` if the bytes are the whole.
    gaps: Option<Vec<u32>>,
    /// The bits that differ in each. They are mostly single ones, and so compress well.
    bytes: ByteBuf,
}

impl Patch {
    pub fn between(old: &[u8], new: &[u8]) -> Self {
        let flips = new.iter().zip(old.iter().chain(std::iter::repeat(&0))).map(|(new, old)| new ^ old);
        let (length, mut next) = (new.len() as u32, 0);
        let gap = |(at, flip): (u32, u8)| (at - std::mem::replace(&mut next, at + 1), flip);
        let (gaps, bytes): (Vec<u32>, Vec<u8>) = (0..).zip(flips).filter(|it| it.1 != 0).map(gap).unzip();
        match 2 * bytes.len() < new.len() {
            true => Self { length, gaps: Some(gaps), bytes: bytes.into() },
            false => Self { length, gaps: None, bytes: new.to_vec().into() },
        }
    }

    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        self.bytes.len() + self.gaps.as_ref().map_or(0, Vec::len)
    }

    /// `None` if it makes no sense.
    pub fn apply(self, old: &[u8]) -> Option<Vec<u8>> {
        let Some(gaps) = self.gaps else { return Some(self.bytes.into_vec()) };
        let length = Some(self.length as usize).filter(|&length| length <= MAX_MESSAGE_BYTES)?;
        let (mut new, mut next) = (old.to_vec(), 0);
        new.resize(length, 0);
        for (gap, flip) in gaps.into_iter().zip(self.bytes).skip(is_planted(Flaw::PatchesDropAByte).into()) {
            *new.get_mut(next + gap as usize)? ^= flip;
            next += gap as usize + 1;
        }
        Some(new)
    }
}

#[test]
fn a_patch_makes_the_new_of_the_old_whatever_their_lengths_and_is_short_if_they_are_alike() {
    let noise = |seed: u64, length| Vec::from_iter((0..length).map(|at| search::mix(seed << 32 | at) as u8));
    let mut alike = noise(1, 5000);
    [0, 1, 700, 4999].into_iter().for_each(|at| alike[at] ^= 4);
    let all = [Vec::new(), noise(1, 4000), noise(1, 5000), noise(2, 5000), vec![0; 6000], alike];
    for (old, new) in all.iter().flat_map(|old| all.iter().map(move |new| (old, new))) {
        let patch = Patch::between(old, new);
        assert!(patch.bytes() <= new.len() && patch.apply(old).as_ref() == Some(new));
    }
    assert_eq!(Patch::between(&all[2], &all[5]).bytes(), 8);
}
