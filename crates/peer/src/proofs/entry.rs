//! A fragment as it is stored and sent: a length, the entry, and a checksum. Logs may be torn (rule 7).

use protocol::Digest;
use search::Solution;
use serde::{Deserialize, Serialize};
use std::io::Read;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub part: u32,
    /// The fragment shows only that nothing beats this, so it never travels without it (rule 2).
    pub best: Solution,
    /// A [`search::Trie`].
    pub finished: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Entry {
    pub fn encode(&self) -> Option<Vec<u8>> {
        let body = postcard::to_stdvec(self).ok()?;
        Some([&u32::try_from(body.len()).ok()?.to_le_bytes()[..], &body, &Digest::of(&body).0].concat())
    }

    /// `None` at the end of the log, or where it is damaged.
    pub fn read(log: &mut impl Read) -> Option<Self> {
        let (mut length, mut body, mut checksum) = ([0; 4], Vec::new(), Digest([0; 16]));
        log.read_exact(&mut length).ok()?;
        log.take(u32::from_le_bytes(length).into()).read_to_end(&mut body).ok()?;
        log.read_exact(&mut checksum.0).ok()?;
        (Digest::of(&body) == checksum).then(|| postcard::from_bytes(&body).ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_entry_is_never_read() {
        let best = Solution { cost: 7, bytes: vec![1] };
        let entry = Entry { part: 3, best, finished: vec![3], bytes: vec![5; 9] };
        let bytes = entry.encode().unwrap();
        assert_eq!(Entry::read(&mut &bytes[..]), Some(entry));
        for place in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[place] ^= 1;
            assert_eq!((Entry::read(&mut &bytes[..place]), Entry::read(&mut &flipped[..])), (None, None));
        }
    }
}
