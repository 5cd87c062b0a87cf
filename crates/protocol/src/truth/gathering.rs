//! A large job's file on its way to this disk.
//!
//! Each piece is stored as it comes, so a transfer outlasts a restart of either end. One that is in another job's file here
//! is not fetched. The host checks them all as it joins them, so none of this needs to be right.
//!
//! Pieces stay only while the disk has room for the rest and for the joined file. Otherwise they would keep it full for good.

use crate::base::manifest::{Join, Manifest};
use crate::base::outbox::Outbox;
use crate::base::tuning::PIECES_IN_TRANSIT;
use crate::{BlobId, Bytes, Digest, Effect, JobId, Key, Note, Time};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct Gathering {
    job: JobId,
    manifest: Arc<Manifest>,
    stage: Stage,
    /// Where each is on this disk.
    found: BTreeMap<Digest, Key>,
    /// All pieces before this one are among those.
    done: usize,
    /// Each with whether it is being written.
    unwritten: BTreeMap<Digest, (Bytes, bool)>,
    /// The other jobs whose files have been looked through.
    lenders: BTreeSet<JobId>,
    not_before: Time,
    has_failed: bool,
    was_cramped: bool,
}

/// Of the file.
#[derive(Clone, Copy)]
pub enum End {
    First,
    Last,
}

impl End {
    pub fn other(self) -> Self {
        if matches!(self, Self::First) { Self::Last } else { Self::First }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// An earlier boot may have left some.
    Listing,
    /// The room is to be measured, once no piece is being written.
    Unmeasured,
    Measuring,
    /// There was too little, so it has no pieces, and will begin again.
    Cramped,
    Fetching,
    Joining,
}

impl Gathering {
    pub(super) fn new(job: JobId, manifest: Arc<Manifest>, out: &mut Outbox) -> Self {
        out.read(Key::Pieces(job));
        let (found, done, unwritten, lenders, not_before, has_failed, was_cramped) = Default::default();
        let stage = Stage::Listing;
        Self { job, manifest, stage, found, done, unwritten, lenders, not_before, has_failed, was_cramped }
    }

    pub(super) fn borrow_from(&mut self, lender: JobId, theirs: &Manifest) {
        if lender != self.job && self.lenders.insert(lender) {
            let own = BTreeSet::from_iter(self.manifest.pieces.iter().map(|(_, piece)| piece));
            for &(offset, piece) in theirs.pieces.iter().filter(|(_, piece)| own.contains(piece)) {
                self.found.entry(piece.digest).or_insert(Key::Span(lender, offset, piece.length));
            }
        }
    }

    /// The next few to fetch, by their numbers, from that end.
    pub fn wanted(&self, end: End) -> Vec<(u32, BlobId)> {
        let (mut wanted, (most_bytes, most)) = (Vec::<(u32, BlobId)>::new(), PIECES_IN_TRANSIT);
        let mut bytes: u32 = self.unwritten.values().map(|(piece, _)| piece.len() as u32).sum();
        let mut left = self.done..self.manifest.pieces.len();
        while let Some(number) = if matches!(end, End::First) { left.next() } else { left.next_back() } {
            let (number, piece) = (number as u32, self.manifest.pieces[number].1);
            if self.stage != Stage::Fetching
                || bytes >= most_bytes
                || wanted.len() + self.unwritten.len() >= most
            {
                break;
            } else if self.lacks(piece) && wanted.iter().all(|&(_, other)| other != piece) {
                bytes += piece.length;
                wanted.push((number, piece));
            }
        }
        wanted
    }

    /// For a peer that follows behind this one: a piece's bytes, or else the key of its own that it is stored under.
    pub(super) fn piece(&self, piece: BlobId) -> Option<Result<&Bytes, Key>> {
        let stored = || self.found.get(&piece.digest).filter(|key| matches!(key, Key::Piece(..)));
        self.unwritten.get(&piece.digest).map(|(bytes, _)| Ok(bytes)).or_else(|| Some(Err(*stored()?)))
    }

    fn lacks(&self, piece: BlobId) -> bool {
        !self.found.contains_key(&piece.digest) && !self.unwritten.contains_key(&piece.digest)
    }

    pub(super) fn on_piece(&mut self, number: u32, bytes: Bytes) {
        if let Some(&(_, piece)) = self.manifest.pieces.get(number as usize)
            && self.lacks(piece)
            && self.stage != Stage::Cramped
            && BlobId::of(&bytes) == piece
        {
            self.unwritten.insert(piece.digest, (bytes, false));
        }
    }

    pub(super) fn on_listed(&mut self, digests: &[u8]) {
        if self.stage == Stage::Listing {
            self.stage = Stage::Unmeasured;
            self.found.extend(
                digests.as_chunks().0.iter().map(|&it| (Digest(it), Key::Piece(self.job, Digest(it)))),
            );
        }
    }

    /// A disk that cannot tell is tried. One that lacks room for a file that it `owes` is in trouble, as if it were full.
    pub(super) fn on_measured(&mut self, free: Option<u64>, owes: bool, out: &mut Outbox) {
        if self.stage != Stage::Measuring {
            return;
        }
        let pieces = self.manifest.pieces.iter().map(|&(_, piece)| piece);
        let missing = BTreeSet::from_iter(pieces.filter(|piece| !self.found.contains_key(&piece.digest)));
        let needed: u64 = missing.iter().chain([&self.manifest.file]).map(|it| u64::from(it.length)).sum();
        if free.is_none_or(|free| free >= needed) {
            self.stage = Stage::Fetching;
            return;
        }
        out.emit(Effect::Delete(Key::Pieces(self.job)));
        self.found.retain(|_, place| !matches!(place, Key::Piece(..)));
        (self.stage, self.done, self.unwritten) = (Stage::Cramped, 0, BTreeMap::new());
        // Two files that fit only one at a time must not keep beginning together.
        self.not_before = out.now() + out.timing.back_off().mul_f64(out.rng.random_range(1.0..2.0));
        let why =
            format!("a job's file needs {} MiB free on this disk to be copied", needed.div_ceil(1 << 20));
        if owes {
            out.refuse(Key::File(self.job), why);
        } else if !std::mem::replace(&mut self.was_cramped, true) {
            out.note(Note::trouble(self.job, why));
        }
    }

    pub(super) fn on_written(&mut self, piece: Digest, synced: bool, out: &Outbox) {
        if synced {
            self.unwritten.remove(&piece);
            self.found.insert(piece, Key::Piece(self.job, piece));
        } else {
            self.unwritten.entry(piece).and_modify(|(_, is_being_written)| *is_being_written = false);
            (self.stage, self.not_before) = (Stage::Unmeasured, out.now() + out.timing.back_off());
        }
    }

    /// The file was not made. Returns whether that is the first time.
    pub(super) fn on_failure(&mut self, damaged: &[Key], out: &Outbox) -> bool {
        let damaged = BTreeSet::from_iter(damaged);
        self.found.retain(|_, place| !damaged.contains(place));
        (self.stage, self.done, self.not_before) = (Stage::Unmeasured, 0, out.now() + out.timing.back_off());
        !std::mem::replace(&mut self.has_failed, true)
    }

    /// Whether the host has nothing of it to answer.
    pub(super) fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Fetching | Stage::Unmeasured | Stage::Cramped)
            && self.unwritten.values().all(|(_, is_being_written)| !is_being_written)
    }

    pub(super) fn advance(&mut self, may_join: bool, out: &mut Outbox) {
        match self.stage {
            Stage::Unmeasured if self.is_idle() => {
                self.stage = Stage::Measuring;
                out.read(Key::Room(self.job));
            }
            Stage::Cramped if out.is_due(self.not_before) => {
                self.stage = Stage::Listing;
                out.read(Key::Pieces(self.job));
            }
            Stage::Fetching if out.is_due(self.not_before) => self.store(may_join, out),
            _ => {}
        }
    }

    fn store(&mut self, may_join: bool, out: &mut Outbox) {
        for (&piece, (bytes, is_being_written)) in &mut self.unwritten {
            if !std::mem::replace(is_being_written, true) {
                out.write(Key::Piece(self.job, piece), bytes.clone());
            }
        }
        let Manifest { file, pieces } = &*self.manifest;
        self.done +=
            pieces[self.done..].iter().take_while(|(_, it)| self.found.contains_key(&it.digest)).count();
        if self.done == pieces.len() && self.unwritten.is_empty() && may_join {
            self.stage = Stage::Joining;
            let pieces = pieces.iter().map(|(_, piece)| (self.found[&piece.digest], piece.digest)).collect();
            out.emit(Effect::Join(Join { job: self.job, file: *file, pieces }));
        }
    }
}
