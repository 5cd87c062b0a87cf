//! A search at its root, as a draft carries it to whoever takes over.
//!
//! What it has ruled out is believed, as the draft's reductions are. So it is sealed to its graph, its settings and this
//! release. With any other seal it is ignored, and the root begins again.

use crate::evidence::SavedNotes;
use crate::part::Part;
use crate::tuning::PAUSED_ROOT_COMPRESSION;
use search::Cost;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct PausedRoot {
    /// It holds only the trees that cost less.
    pub cutoff: Cost,
    pub bound: Cost,
    pub notes: SavedNotes,
    #[serde(with = "serde_bytes")]
    pub searcher: Vec<u8>,
}

impl PausedRoot {
    pub fn encode(&self, part: &Part) -> Option<Vec<u8>> {
        let body = zstd::bulk::compress(&postcard::to_stdvec(self).ok()?, PAUSED_ROOT_COMPRESSION).ok()?;
        Some([&seal(part, &body)?[..], &body].concat())
    }

    /// `None` unless it was made for this part, and the part's first tree is as good as the one that it had.
    pub fn of(part: &Part) -> Option<Self> {
        let (given, body) = part.saved_root.split_first_chunk()?;
        (seal(part, body)? == *given).then_some(())?;
        let own: Self = postcard::from_bytes(&zstd::decode_all(body).ok()?).ok()?;
        (part.first.cost <= own.cutoff).then_some(own)
    }
}

fn seal(Part { graph, settings, .. }: &Part, body: &[u8]) -> Option<[u8; blake3::OUT_LEN]> {
    let subject = (graph.vertex_count(), graph.edges(), graph.terminals(), Vec::from_iter(graph.roles()));
    let subject = postcard::to_stdvec(&(env!("CARGO_PKG_VERSION"), settings, subject)).ok()?;
    Some(blake3::Hasher::new().update(&subject).update(body).finalize().into())
}
