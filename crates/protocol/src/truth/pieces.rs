//! What a peer has in memory of a large job's file, unless it holds it whole.

use super::gathering::Gathering;
use crate::base::manifest::Manifest;
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_PIECES_SERVED;
use crate::{BlobId, Bytes, Key, Time};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Pieces {
    pub manifest: Option<Arc<Manifest>>,
    pub is_being_cut: bool,
    pub gathering: Option<Box<Gathering>>,
    /// Whether this boot has deleted those that the file was made of.
    pub are_swept: bool,
    pub served: Served,
}

/// Those that other peers have lately asked for, each with its last use.
#[derive(Default)]
pub(super) struct Served(BTreeMap<Key, (Piece, Time)>);

enum Piece {
    Reading(BlobId),
    Here(Bytes),
    /// It is not read again at once.
    Damaged,
}

impl Served {
    /// `None` until it has been read.
    pub fn get(&mut self, span: Key, piece: BlobId, out: &mut Outbox) -> Option<&[u8]> {
        if !self.0.contains_key(&span) {
            let read = self.0.iter().filter(|(_, (piece, _))| !matches!(piece, Piece::Reading(_)));
            if self.0.len() >= MOST_PIECES_SERVED {
                let oldest = *read.min_by_key(|(_, (_, used))| used)?.0;
                self.0.remove(&oldest);
            }
            self.0.insert(span, (Piece::Reading(piece), out.now()));
            out.read(span);
        }
        let (Piece::Here(bytes), used) = self.0.get_mut(&span)? else { return None };
        *used = out.now();
        Some(bytes)
    }

    /// Returns whether it is intact.
    pub fn on_read(&mut self, span: Key, bytes: Option<Bytes>, out: &Outbox) -> bool {
        let Some(&(Piece::Reading(piece), _)) = self.0.get(&span) else { return true };
        let intact = bytes.filter(|bytes| BlobId::of(bytes) == piece);
        self.0.insert(span, (intact.clone().map_or(Piece::Damaged, Piece::Here), out.now()));
        intact.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of those that nobody asks for any more.
    pub fn let_go(&mut self, out: &Outbox) {
        self.0.retain(|_, (piece, used)| {
            matches!(piece, Piece::Reading(_)) || out.since(*used) < out.timing.retry()
        });
    }
}
