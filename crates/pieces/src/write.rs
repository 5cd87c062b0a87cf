//! Writes a file. The same contents give the same bytes, on any number of threads.

use crate::error::Result;
use crate::graph::{Demand, Graph};
use crate::legend::Legend;
use crate::manifest::{Block, FORMAT, Facts, MAGIC, Manifest, Piece};
use crate::places::{self, Place};
use rayon::prelude::*;
use std::io;

/// Of one piece. Each edge, site, place and entry of the instance is in exactly one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    pub graph: Graph,
    /// Their vertices rise.
    pub places: Vec<Place>,
    pub legend: Legend,
}

struct Packed {
    piece: Piece,
    blocks: [Vec<u8>; 3],
    entries: usize,
    legend_bytes: usize,
}

/// Returns how many bytes it has. Only the packed blocks are held, since the manifest before them has their hashes.
pub fn write(
    facts: Facts,
    [head, rest]: [&Legend; 2],
    pieces: usize,
    contents: impl Fn(usize) -> Contents + Sync,
    out: &mut dyn io::Write,
) -> io::Result<usize> {
    let packed = (0..pieces).into_par_iter().with_max_len(1).map(|piece| pack(&contents(piece), &facts));
    let (others, packed) =
        rayon::join(|| Result::Ok([head.pack()?, rest.pack()?]), || packed.collect::<Result<Vec<_>>>());
    let ([first, last], packed) = others.and_then(|own| Ok((own, packed?))).map_err(io::Error::other)?;
    let entries =
        packed.iter().map(|own| own.entries).sum::<usize>() + head.numbers.len() + rest.numbers.len();
    let legend_bytes =
        packed.iter().map(|own| own.legend_bytes).sum::<usize>() + head.text.len() + rest.text.len();
    let manifest = Manifest {
        facts,
        head: Block::of(&first),
        pieces: packed.iter().map(|own| own.piece.clone()).collect(),
        rest: Block::of(&last),
        entries: entries as u32,
        legend_bytes: legend_bytes as u64,
    };
    let manifest = postcard::to_stdvec(&manifest).map_err(io::Error::other)?;
    let ([format, length], hash) =
        ([FORMAT, manifest.len() as u32].map(u32::to_le_bytes), blake3::hash(&manifest));
    let blocks = (0..3).flat_map(|kind| packed.iter().map(move |own| &own.blocks[kind][..]));
    let front = [&MAGIC[..], &format, &length, hash.as_bytes(), &manifest, &first];
    let mut all = front.into_iter().chain(blocks).chain([&last[..]]);
    all.try_fold(0, |bytes, own| out.write_all(own).map(|()| bytes + own.len()))
}

fn pack(Contents { graph, places, legend }: &Contents, facts: &Facts) -> Result<Packed> {
    let mut blocks = [graph.pack(facts.limit.is_some())?, places::pack(places)?, legend.pack()?];
    blocks.iter_mut().for_each(Vec::shrink_to_fit);
    let prizes = graph.sites.iter().filter(|site| matches!(site.demand, Some(Demand::Prize(_))));
    let piece = Piece {
        edges: graph.edges.len() as u32,
        sites: graph.sites.len() as u32,
        prizes: prizes.count() as u32,
        bounds: places::bounds(places),
        graph: Block::of(&blocks[0]),
        places: Block::of(&blocks[1]),
        legend: Block::of(&blocks[2]),
    };
    Ok(Packed { piece, blocks, entries: legend.numbers.len(), legend_bytes: legend.text.len() })
}
