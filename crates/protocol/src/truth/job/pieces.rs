//! A large job's file is [in pieces](crate::base::manifest). Only a peer that parses it, or lists its edges, holds it whole.

use super::Job;
use crate::base::manifest::{Cut, CutResult, Joined, Manifest};
use crate::base::outbox::Outbox;
use crate::base::tuning::{CHUNK_BYTES, CHUNKS_PER_PIECE, MANIFEST_PIECE};
use crate::truth::gathering::{End, Gathering};
use crate::truth::pieces::Pieces;
use crate::{BlobId, Bytes, Effect, Key, Note};
use std::sync::Arc;

impl Job {
    /// Whether it should be fetched.
    pub fn wants_file(&self) -> bool {
        self.fit.can_fetch(self.spec.file) && !self.file.is_held() && !self.verdict.mark().is_forgotten()
    }

    /// The next to fetch, each with how many chunks it has. The manifest comes first.
    pub fn wanted_pieces(&self, end: End) -> Vec<(u32, u32)> {
        let chunks = |(number, piece): (u32, BlobId)| (number, piece.length.div_ceil(CHUNK_BYTES as u32));
        match &self.pieces.gathering {
            Some(gathering) => gathering.wanted(end).into_iter().map(chunks).collect(),
            None => Vec::from_iter(self.pieces.manifest.is_none().then_some((MANIFEST_PIECE, 1))),
        }
    }

    pub fn has_manifest(&self) -> bool {
        self.pieces.manifest.is_some()
    }

    pub fn on_piece(&mut self, number: u32, bytes: Bytes, out: &Outbox) {
        self.last_wanted = out.now();
        match &mut self.pieces.gathering {
            Some(gathering) => gathering.on_piece(number, bytes),
            None => _ = Manifest::decode(&bytes).map(|manifest| self.on_manifest(manifest)),
        }
    }

    /// Returns whether it is that of the job's file.
    fn on_manifest(&mut self, manifest: Manifest) -> bool {
        let is_own = manifest.file == self.spec.file;
        if is_own {
            self.pieces.manifest = Some(manifest.into());
        }
        is_own
    }

    /// `None` until it has been made.
    pub(in crate::truth) fn manifest(&mut self, out: &mut Outbox) -> Option<Arc<Manifest>> {
        match self.file.bytes().cloned() {
            _ if self.pieces.manifest.is_some() || self.pieces.is_being_cut => {}
            Some(bytes) => {
                self.pieces.is_being_cut = true;
                out.emit(Effect::Cut(Cut { job: self.id, bytes, is_from_disk: false }));
            }
            None => self.file.check(self.id, out),
        }
        self.pieces.manifest.clone()
    }

    /// For another peer. `None` until it has been read.
    pub fn chunk_of_file(&mut self, index: u32, out: &mut Outbox) -> Option<Vec<u8>> {
        let manifest = if self.file.is_held() { self.manifest(out) } else { self.pieces.manifest.clone() }?;
        if index / CHUNKS_PER_PIECE == MANIFEST_PIECE {
            return Some(manifest.encode().to_vec());
        }
        self.last_wanted = out.now();
        let &(offset, piece) = manifest.pieces.get((index / CHUNKS_PER_PIECE) as usize)?;
        let Pieces { gathering, served, .. } = &mut self.pieces;
        let bytes = match self.file.bytes() {
            Some(whole) => &whole[offset as usize..][..piece.length as usize],
            None if self.file.is_held() => {
                served.get(Key::Span(self.id, offset, piece.length), piece, out)?
            }
            None => match gathering.as_ref()?.piece(piece)? {
                Ok(bytes) => bytes,
                Err(key) => served.get(key, piece, out)?,
            },
        };
        bytes.chunks(CHUNK_BYTES).nth((index % CHUNKS_PER_PIECE) as usize).map(<[u8]>::to_vec)
    }

    pub fn on_cut(&mut self, CutResult(Cut { bytes, is_from_disk, .. }, manifest): CutResult) {
        let is_intact = self.on_manifest(manifest);
        match is_from_disk {
            true => self.on_file_read(Some(is_intact), Some(bytes)),
            false => self.pieces.is_being_cut = false,
        }
    }

    pub(super) fn on_manifest_read(&mut self, bytes: Option<Bytes>) {
        let is_intact = bytes.map(|bytes| Manifest::decode(&bytes).is_some_and(|it| self.on_manifest(it)));
        self.on_file_read(is_intact, None);
    }

    pub(super) fn on_pieces_read(&mut self, key: Key, bytes: Option<Bytes>, out: &mut Outbox) {
        if key.is_folder() {
            self.pieces
                .gathering
                .iter_mut()
                .for_each(|it| it.on_listed(bytes.as_deref().unwrap_or_default()));
        } else if let Key::Room(_) = key {
            let free = bytes.and_then(|bytes| bytes.first_chunk().copied()).map(u64::from_le_bytes);
            let owes = self.was_stored_twice();
            self.pieces.gathering.iter_mut().for_each(|it| it.on_measured(free, owes, out));
        } else if !self.pieces.served.on_read(key, bytes, out) && matches!(key, Key::Span(..)) {
            self.file.doubt(self.id, out);
        }
    }

    pub fn on_joined(&mut self, joined: Result<Joined, String>, out: &mut Outbox) {
        let Some(gathering) = &mut self.pieces.gathering else { return };
        match joined {
            Ok(Joined::Whole) => {
                self.pieces.gathering = None;
                self.file.on_synced();
                self.seen = out.now();
            }
            Ok(Joined::Damaged(keys)) if keys.is_empty() => {
                (self.pieces.gathering, self.pieces.manifest) = (None, None)
            }
            Ok(Joined::Damaged(keys)) => _ = gathering.on_failure(&keys, out),
            Err(error) if gathering.on_failure(&[], out) => out.note(Note::trouble(self.id, error)),
            Err(_) => {}
        }
    }

    /// Returns whether there is more to wait for.
    pub(super) fn advance_pieces(&mut self, out: &mut Outbox) -> bool {
        let (is_wanted, is_forgotten) = (self.wants_file(), self.verdict.mark().is_forgotten());
        let Pieces { manifest, gathering, is_being_cut, served, are_swept } = &mut self.pieces;
        served.let_go(out);
        if let Some(manifest) = manifest.as_ref().filter(|_| is_wanted) {
            *are_swept = false;
            let new = || Gathering::new(self.id, manifest.clone(), out).into();
            gathering.get_or_insert_with(new).advance(self.disk.has_begun_record(), out);
        } else {
            gathering.take_if(|it| it.is_idle());
        }
        if gathering.is_none()
            && (self.file.is_surely_on_disk() || is_forgotten)
            && !std::mem::replace(are_swept, true)
        {
            out.emit(Effect::Delete(Key::Pieces(self.id)));
        }
        gathering.is_some() || *is_being_cut || !served.is_empty()
    }
}
