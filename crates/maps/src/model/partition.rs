//! Which piece each vertex, edge and entry of a draft is in. A piece is a range of a Hilbert curve.

use super::draft::Draft;
use super::legend::{Entry, Stretch};
use crate::earth::Position;
use rayon::prelude::*;
use std::ops::Range;

/// The borders are drawn by so many vertices for each piece.
const SAMPLES_EACH: usize = 256;
const ITEMS_PER_CHUNK: usize = 1 << 16;

/// The pieces of so many items, as runs.
pub struct Members(Vec<Vec<Range<u32>>>);

impl Members {
    fn of(count: usize, lists: usize, list_of: impl Fn(usize) -> u16 + Sync) -> Self {
        let runs = |chunk: usize| {
            let mut runs = Vec::<(u16, Range<u32>)>::new();
            for item in chunk * ITEMS_PER_CHUNK..count.min((chunk + 1) * ITEMS_PER_CHUNK) {
                match (runs.last_mut(), list_of(item)) {
                    (Some((last, run)), own) if *last == own => run.end += 1,
                    (_, own) => runs.push((own, item as u32..item as u32 + 1)),
                }
            }
            runs
        };
        let mut members = vec![Vec::new(); lists];
        for (list, run) in Vec::from_par_iter((0..count.div_ceil(ITEMS_PER_CHUNK)).into_par_iter().map(runs))
            .into_iter()
            .flatten()
        {
            members[usize::from(list)].push(run);
        }
        Self(members)
    }

    /// They rise.
    pub fn of_piece(&self, piece: usize) -> impl Iterator<Item = u32> + Clone {
        self.0[piece].iter().cloned().flatten()
    }
}

pub struct Partition {
    pub pieces: usize,
    pub vertices: Members,
    pub edges: Members,
    /// After those of the pieces come the entries with no place, and then those of the head.
    pub entries: Members,
}

impl Partition {
    /// A piece has about so many vertices.
    pub fn of(draft: &Draft, vertices_each: usize) -> Self {
        let count = draft.positions.len();
        let pieces = count.div_ceil(vertices_each).clamp(1, usize::from(u16::MAX) - 2);
        let step = (count / (SAMPLES_EACH * pieces)).max(1);
        let mut sample = Vec::from_iter(
            (0..count).step_by(step).filter_map(|own| draft.positions[own]).map(along_the_curve),
        );
        sample.sort_unstable();
        let borders =
            Vec::from_iter((1..pieces).filter_map(|piece| sample.get(piece * sample.len() / pieces)));
        let piece_at = |at: Position| {
            let key = along_the_curve(at);
            borders.partition_point(|&&border| border <= key) as u16
        };
        let of_vertex = Vec::from_par_iter(
            (0..count).into_par_iter().map(|own| draft.positions[own].map_or(0, piece_at)),
        );

        // An edge goes with its first end, but a stretch stays whole.
        let mut of_edge = Vec::from_par_iter(draft.edges.par_iter().map(|edge| of_vertex[edge.ends[0]]));
        for entry in &draft.legend {
            if let &Entry::Stretch(Stretch((first, count), ..)) = entry
                && let Some([piece, others @ ..]) =
                    of_edge.get_mut(first.wrapping_sub(1)..first.saturating_add(count).wrapping_sub(1))
            {
                others.fill(*piece);
            }
        }
        let (rest, head) = (pieces as u16, pieces as u16 + 1);
        let numbered = |all: &[u16], number: usize| all.get(number.wrapping_sub(1)).copied().unwrap_or(rest);
        let of_entry = |entry: usize| match &draft.legend[entry] {
            &Entry::Stretch(Stretch((edge, _), ..)) | &Entry::Bends(edge, _) => numbered(&of_edge, edge),
            Entry::Site(site) => match site.vertex {
                Some(vertex) => numbered(&of_vertex, vertex as usize),
                None => site.at.map_or(rest, piece_at),
            },
            &Entry::TooFar(vertex, _) => numbered(&of_vertex, vertex as usize),
            entry if entry.is_of_the_head() => head,
            _ => rest,
        };
        Self {
            pieces,
            vertices: Members::of(count, pieces, |vertex| of_vertex[vertex]),
            edges: Members::of(of_edge.len(), pieces, |edge| of_edge[edge]),
            entries: Members::of(draft.legend.len(), pieces + 2, of_entry),
        }
    }
}

/// In steps of about two metres.
fn along_the_curve(at: Position) -> u64 {
    const ORDER: u8 = 24;
    let [x, y] =
        at.map(|degrees| (((degrees + 180.0) / 360.0 * f64::from(1 << ORDER)) as u32).min((1 << ORDER) - 1));
    fast_hilbert::xy2h(x, y, ORDER)
}
