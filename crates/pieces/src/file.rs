//! Reads a file block by block. Each is held against its hash first.

use crate::error::{Error, Result, ensure};
use crate::graph::{Graph, Site};
use crate::legend::Legend;
use crate::manifest::{FORMAT, MAGIC, Manifest, Piece};
use crate::places::{self, Place};
use rayon::prelude::*;
use std::ops::Range;

/// Of its text, so that a few bytes cannot make every peer unpack gigabytes of notes.
pub const MOST_HEAD_BYTES: u64 = 16 << 20;

/// Edges or sites for each byte of a graph's block, so that a tiny file cannot ask for gigabytes. An empty block takes 400.
const MOST_PER_BYTE: u64 = 4096;

pub struct File<'a> {
    pub manifest: Manifest,
    /// The manifest's, and so the instance's.
    pub hash: [u8; 32],
    bytes: &'a [u8],
    blocks: Vec<(Range<usize>, [u8; 32])>,
}

impl<'a> File<'a> {
    /// The bytes may be anything, and may end anywhere after the manifest. Memory follows the counts that it states, which the
    /// caller must bound.
    pub fn open(bytes: &'a [u8]) -> Result<Self> {
        let rest = bytes.strip_prefix(MAGIC).ok_or(Error::Damaged)?;
        let (format, rest) = rest.split_first_chunk().ok_or(Error::Truncated)?;
        if u32::from_le_bytes(*format) != FORMAT {
            return Err(Error::Format(u32::from_le_bytes(*format)));
        }
        let (length, rest) = rest.split_first_chunk().ok_or(Error::Truncated)?;
        let (&hash, rest) = rest.split_first_chunk().ok_or(Error::Truncated)?;
        let (manifest, rest) =
            rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(Error::Truncated)?;
        ensure(blake3::hash(manifest) == hash)?;
        let manifest: Manifest = postcard::from_bytes(manifest).or(Err(Error::Damaged))?;
        // No line of a legend is empty.
        ensure(u64::from(manifest.entries) <= manifest.legend_bytes)?;
        ensure(manifest.total(|piece| piece.sites) <= manifest.facts.vertices.into())?;
        let is_sound = |piece: &Piece| {
            piece.prizes <= piece.sites
                && u64::from(piece.edges.max(piece.sites)) / MOST_PER_BYTE <= piece.graph.bytes
        };
        ensure(manifest.pieces.iter().all(is_sound))?;
        let (mut blocks, mut start) = (Vec::new(), bytes.len() - rest.len());
        for block in manifest.blocks() {
            let end = usize::try_from(block.bytes).ok().and_then(|own| own.checked_add(start));
            let end = end.ok_or(Error::Damaged)?;
            blocks.push((std::mem::replace(&mut start, end)..end, block.hash));
        }
        Ok(Self { manifest, hash, bytes, blocks })
    }

    /// As an answer names its instance.
    pub fn short_hash(&self) -> String {
        blake3::Hash::from(self.hash).to_hex()[..32].to_owned()
    }

    /// Where each lies in the file, and its hash, in order.
    pub fn blocks(&self) -> &[(Range<usize>, [u8; 32])] {
        &self.blocks
    }

    /// Those before the first block.
    pub fn manifest_bytes(&self) -> usize {
        self.blocks[0].0.start
    }

    /// So much of the file is enough to solve it, and to check that.
    pub fn graph_bytes(&self) -> usize {
        self.blocks[self.pieces()].0.end
    }

    /// Of the whole file.
    pub fn bytes(&self) -> usize {
        self.blocks[self.blocks.len() - 1].0.end
    }

    pub fn pieces(&self) -> usize {
        self.manifest.pieces.len()
    }

    /// That it has every block as it was written, and no more.
    pub fn ensure_whole(&self) -> Result<()> {
        if self.bytes.len() < self.bytes() {
            return Err(Error::Truncated);
        }
        ensure(self.bytes.len() == self.bytes())?;
        (0..self.blocks.len()).into_par_iter().try_for_each(|block| self.block(block).map(drop))
    }

    fn block(&self, number: usize) -> Result<&'a [u8]> {
        let (range, hash) = &self.blocks[number];
        let block = self.bytes.get(range.clone()).ok_or(Error::Truncated)?;
        ensure(blake3::hash(block) == *hash).map(|()| block)
    }

    pub fn head(&self) -> Result<Legend> {
        Legend::unpack(self.block(0)?, self.manifest.entries, MOST_HEAD_BYTES.min(self.manifest.legend_bytes))
    }

    pub fn graph(&self, piece: usize) -> Result<Graph> {
        Graph::unpack(self.block(1 + piece)?, &self.manifest.pieces[piece], &self.manifest)
    }

    /// Those of its graph alone.
    pub fn sites(&self, piece: usize) -> Result<Vec<Site>> {
        Graph::unpack_sites(self.block(1 + piece)?, &self.manifest.pieces[piece], &self.manifest)
    }

    /// Their vertices rise.
    pub fn places(&self, piece: usize) -> Result<Vec<Place>> {
        places::unpack(self.block(1 + self.pieces() + piece)?, self.manifest.facts.vertices)
    }

    /// One more than there are pieces: the last has the entries with no place.
    pub fn legend(&self, piece: usize) -> Result<Legend> {
        let Manifest { entries, legend_bytes, .. } = self.manifest;
        Legend::unpack(self.block(1 + 2 * self.pieces() + piece)?, entries, legend_bytes)
    }
}
