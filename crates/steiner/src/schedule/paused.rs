//! A search at its root, as a draft carries it to whoever takes over.
//!
//! What it has ruled out is believed, as the draft's reductions are. So it is sealed to its graph, its settings and this
//! release. With any other seal it is ignored, and the root begins again.

use crate::evidence::SavedNotes;
use crate::part::Part;
use crate::tuning::PAUSED_ROOT_COMPRESSION;
use search::Cost;
use serde::{Deserialize, Serialize};

/// Raised when a root is saved otherwise within one release.
const LAYOUT: u8 = 6;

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
    let subject = postcard::to_stdvec(&(env!("CARGO_PKG_VERSION"), LAYOUT, settings, subject)).ok()?;
    Some(blake3::Hasher::new().update(&subject).update(body).finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evidence::{Condensing, Notes};
    use crate::graph::{Edge, Graph};
    use crate::{Assurance, Settings};

    /// Two terminals, with a way of 2 between them, and the edge 2 at this cost.
    fn part(direct: Cost, tree: &[u32], assurance: Assurance) -> Part {
        let edges = [([0, 2], 1), ([1, 2], 1), ([0, 1], direct)].map(|(ends, cost)| Edge { ends, cost });
        let (graph, settings) = (Graph::new(3, edges.into(), vec![0, 1]), Settings::default());
        Part::new(graph, tree.into(), settings.with_assurance(assurance), |_, _, _, _| unreachable!())
    }

    fn paused(part: &Part) -> PausedRoot {
        let (cutoff, notes) = (part.first.cost, Notes::new(true));
        let notes = Condensing::default().save(&notes, part.graph(), cutoff, &|| false).unwrap();
        PausedRoot { cutoff, bound: 0, notes, searcher: vec![7; 9] }
    }

    #[test]
    fn a_root_that_is_damaged_or_anothers_is_ignored() {
        let own = || part(5, &[0, 1], Assurance::Verify);
        let is_taken =
            |part, bytes: &[u8]| PausedRoot::of(&Part { saved_root: bytes.into(), ..part }).is_some();
        let bytes = paused(&own()).encode(&own()).unwrap();
        assert!(is_taken(own(), &bytes));
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_taken(own(), &damaged) && !is_taken(own(), &bytes[..bit / 8]), "bit {bit}");
        }
        assert!(!is_taken(part(1, &[0, 1], Assurance::Verify), &bytes), "another graph");
        assert!(!is_taken(part(5, &[0, 1], Assurance::Certify), &bytes), "other settings");
        assert!(!is_taken(part(5, &[2], Assurance::Verify), &bytes), "a dearer tree");
    }

    #[test]
    fn the_checker_takes_its_own_word_only_for_the_same_graph_and_no_higher_a_cutoff() {
        let [own, other] = [5, 1].map(|direct| part(direct, &[0, 1], Assurance::Verify));
        let is_taken = |part: &Part, cutoff| {
            paused(&own).notes.restore(&Notes::new(true), part.graph(), cutoff).is_some()
        };
        assert_eq!([is_taken(&own, 2), is_taken(&own, 3), is_taken(&other, 2)], [true, false, false]);
    }
}
