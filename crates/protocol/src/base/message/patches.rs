//! A large job's trees travel as their differences from one that the receiver has.

use crate::base::tuning::{MAX_BLOB_BYTES, MOST_LISTED_FLIPS, PATCH_LEVEL};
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
    /// Before each byte that differs, how many do not. `None` if too many differ to list them.
    gaps: Option<Vec<u32>>,
    /// The bits that differ in each, or else in all bytes, under zstd. So a tree may be longer than a message.
    bytes: ByteBuf,
}

impl Patch {
    pub fn between(old: &[u8], new: &[u8]) -> Self {
        let flips = new.iter().zip(old.iter().chain(std::iter::repeat(&0))).map(|(new, old)| new ^ old);
        let (length, most, mut next) = (new.len() as u32, MOST_LISTED_FLIPS.min(new.len() / 2), 0);
        let gap = |(at, flip): (u32, u8)| (at - std::mem::replace(&mut next, at + 1), flip);
        let listed = (0..).zip(flips.clone()).filter(|it| it.1 != 0).map(gap).take(most + 1);
        let (gaps, bytes): (Vec<u32>, Vec<u8>) = listed.unzip();
        if bytes.len() <= most {
            return Self { length, gaps: Some(gaps), bytes: bytes.into() };
        }
        let packed =
            zstd::bulk::compress(&Vec::from_iter(flips), PATCH_LEVEL).expect("memory takes any write");
        Self { length, gaps: None, bytes: packed.into() }
    }

    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        self.bytes.len() + self.gaps.as_ref().map_or(0, Vec::len)
    }

    /// `None` if it makes no sense.
    pub fn apply(self, old: &[u8]) -> Option<Vec<u8>> {
        let length = Some(self.length as usize).filter(|&length| length <= MAX_BLOB_BYTES)?;
        let Some(gaps) = self.gaps else {
            let mut new = zstd::bulk::decompress(&self.bytes, length).ok().filter(|it| it.len() == length)?;
            new.iter_mut().zip(old).for_each(|(new, old)| *new ^= old);
            return Some(new);
        };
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
        assert!(patch.bytes() <= new.len() + 16 && patch.apply(old).as_ref() == Some(new));
    }
    assert_eq!(Patch::between(&all[2], &all[5]).bytes(), 8);
}

#[test]
fn a_tree_of_a_byte_a_vertex_may_be_longer_than_a_message() {
    use crate::base::tuning::MAX_MESSAGE_BYTES;
    let tree = Vec::from_iter((0..MAX_MESSAGE_BYTES as u64 + 1).map(|at| 1 + search::mix(at) as u8 % 4));
    let patch = Patch::between(&[], &tree);
    assert!(patch.bytes() < MAX_MESSAGE_BYTES / 2 && patch.apply(&[]) == Some(tree));
}
