//! A large job's file is cut into **pieces** by its content, so that one which is much like another has mostly the same.
//!
//! It goes from disk to disk a few pieces at a time. On a disk it is one file, with the hash that its spec names, and so
//! nothing that is acknowledged rests on a manifest. None is stored (journal/block-store.md).

use super::codec;
use super::tuning::{PIECE_BYTES, PIECE_SPREAD, PIECES_PER_FILE};
use crate::{BlobId, Bytes, Digest, JobId, Key};
use fastcdc::v2020::StreamCDC;
use search::flaws::{Flaw, is_planted};
use std::io::{self, Read, Write};

pub struct Manifest {
    pub(crate) file: BlobId,
    /// Each after its offset.
    pub(crate) pieces: Vec<(u32, BlobId)>,
}

impl Manifest {
    /// It holds one piece at a time.
    pub fn of(file: impl Read, length: u64) -> io::Result<Self> {
        let usual =
            (length as usize / PIECES_PER_FILE).next_power_of_two().clamp(PIECE_BYTES.0, PIECE_BYTES.1);
        let (mut whole, mut pieces) = (blake3::Hasher::new(), Vec::new());
        for piece in StreamCDC::new(file, usual / PIECE_SPREAD, usual, usual * PIECE_SPREAD) {
            let piece = piece?;
            whole.update(&piece.data);
            pieces.push((piece.offset as u32, BlobId::of(&piece.data)));
        }
        let length = u32::try_from(whole.count()).unwrap_or(u32::MAX);
        Ok(Self { file: BlobId { digest: Digest::of_hashed(&whole), length }, pieces })
    }

    pub fn of_bytes(file: &[u8]) -> Self {
        Self::of(file, file.len() as u64).expect("memory can be read")
    }

    /// What a read of [`Key::Manifest`] gives.
    pub fn encode(&self) -> Bytes {
        codec::encode(&(self.file, &self.pieces)).into()
    }

    /// `None` unless its pieces follow each other, and make up a file.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (file, pieces): (BlobId, Vec<(u32, BlobId)>) = codec::decode(bytes)?;
        let follow = |end: u32, &(offset, piece): &(u32, BlobId)| {
            let fits = offset == end && (1..=PIECE_BYTES.1 * PIECE_SPREAD).contains(&(piece.length as usize));
            end.checked_add(piece.length).filter(|_| fits)
        };
        (pieces.iter().try_fold(0, follow)? == file.length).then_some(Self { file, pieces })
    }
}

/// Makes the manifest of a file that is in memory. That hashes all of it, which is too slow for the protocol's thread.
pub struct Cut {
    pub(crate) job: JobId,
    pub(crate) bytes: Bytes,
    /// It has just been read back, and may be damaged.
    pub(crate) is_from_disk: bool,
}

pub struct CutResult(pub(crate) Cut, pub(crate) Manifest);

impl Cut {
    pub fn run(self) -> CutResult {
        let manifest = Manifest::of_bytes(&self.bytes);
        CutResult(self, manifest)
    }
}

/// Makes a job's file of pieces that are on the disk.
pub struct Join {
    pub job: JobId,
    pub(crate) file: BlobId,
    pub(crate) pieces: Vec<(Key, Digest)>,
}

#[derive(Debug, PartialEq)]
pub enum Joined {
    Whole,
    /// These are gone, or are not what they should be. With none, the manifest was wrong.
    Damaged(Vec<Key>),
}

impl Join {
    /// The host keeps what was written to the `file` only if it is whole.
    pub fn run(&self, read: impl Fn(Key) -> Option<Bytes>, file: &mut impl Write) -> io::Result<Joined> {
        let (mut whole, mut damaged) = (blake3::Hasher::new(), Vec::new());
        let is_trusting = is_planted(Flaw::JoinsUnchecked);
        for &(key, digest) in &self.pieces {
            match read(key).filter(|piece| is_trusting || Digest::of(piece) == digest) {
                Some(piece) if damaged.is_empty() => {
                    whole.update(&piece);
                    file.write_all(&piece)?;
                }
                Some(_) => {}
                None => damaged.push(key),
            }
        }
        let is_whole = damaged.is_empty() && (is_trusting || Digest::of_hashed(&whole) == self.file.digest);
        Ok(if is_whole { Joined::Whole } else { Joined::Damaged(damaged) })
    }
}

#[test]
fn an_insertion_changes_only_the_pieces_around_it() {
    let file = Vec::from_iter((0..1 << 17).flat_map(|word| search::mix(word).to_le_bytes()));
    let longer = [&file[..500_000], b"one more road", &file[500_000..]].concat();
    let [old, new] =
        [&file[100..], &longer[100..]].map(|it| Manifest::decode(&Manifest::of_bytes(it).encode()).unwrap());
    assert!(old.file == BlobId::of(&file[100..]) && old.pieces.len() > 30);
    let is_new = |(_, piece): &&(u32, BlobId)| old.pieces.iter().all(|(_, other)| other != piece);
    assert!((1..=2).contains(&new.pieces.iter().filter(is_new).count()));
}
