//! The long lists of a task, as they cross the slow links. Rows of numbers hardly compress, and columns of differences halve.

use crate::map::{NONE, Vertex};
use search::Cost;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

/// So many numbers. Their first bytes are compressed by themselves, then their second, and so on.
#[derive(Serialize, Deserialize)]
struct Column(usize, Vec<ByteBuf>);

impl Column {
    fn of(numbers: impl Iterator<Item = u64>) -> Self {
        let numbers = Vec::from_iter(numbers);
        let bytes = numbers.iter().max().and_then(|most| most.checked_ilog2()).unwrap_or(0) / 8 + 1;
        let plane = |byte: u32| {
            let plane = Vec::from_iter(numbers.iter().map(|number| (number >> (8 * byte)) as u8));
            zstd::bulk::compress(&plane, 1).expect("memory takes any write").into()
        };
        Self(numbers.len(), (0..bytes).map(plane).collect())
    }

    fn numbers<E: Error>(self) -> Result<Vec<u64>, E> {
        let mut numbers = Vec::new();
        for (byte, plane) in (0..8).zip(self.1) {
            let plane = zstd::decode_all(&plane[..]).ok().filter(|plane| plane.len() == self.0);
            let plane = plane.ok_or_else(|| E::custom("a damaged column"))?;
            numbers.resize(plane.len(), 0);
            numbers.iter_mut().zip(plane).for_each(|(number, part)| *number |= u64::from(part) << (8 * byte));
        }
        Ok(numbers)
    }
}

/// Small either way.
fn difference(vertex: Vertex, from: Vertex) -> u64 {
    let signed = vertex.wrapping_sub(from).cast_signed();
    ((signed << 1) ^ (signed >> 31)).cast_unsigned().into()
}

fn add(difference: u64, from: Vertex) -> Vertex {
    from.wrapping_add((difference >> 1) as Vertex ^ (difference as Vertex & 1).wrapping_neg())
}

pub mod edges {
    use super::*;

    type Edge = ([Vertex; 2], Cost);

    pub fn serialize<S: Serializer>(edges: &[Edge], to: S) -> Result<S::Ok, S::Error> {
        let ends = |end: usize| {
            let all = edges.iter().map(move |edge| edge.0[end]);
            Column::of(all.clone().zip([0].into_iter().chain(all)).map(|(own, last)| difference(own, last)))
        };
        [ends(0), ends(1), Column::of(edges.iter().map(|edge| edge.1))].serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Edge>, D::Error> {
        let [lower, upper, costs] = <[Column; 3]>::deserialize(from)?.map(Column::numbers::<D::Error>);
        let mut ends = [0; 2];
        let edge = |((lower, upper), cost)| {
            ends = [add(lower, ends[0]), add(upper, ends[1])];
            (ends, cost)
        };
        Ok(lower?.into_iter().zip(upper?).zip(costs?).map(edge).collect())
    }
}

/// Of the vertices from 1 on. None is its own parent, so that stands for [`NONE`].
pub mod parents {
    use super::*;

    pub fn serialize<S: Serializer>(parents: &[Vertex], to: S) -> Result<S::Ok, S::Error> {
        let step = |(vertex, &parent)| if parent == NONE { 0 } else { difference(parent, vertex) };
        Column::of((1..).zip(parents).map(step)).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Vertex>, D::Error> {
        let parent = |(vertex, step)| if step == 0 { NONE } else { add(step, vertex) };
        Ok((1..).zip(Column::deserialize(from)?.numbers()?).map(parent).collect())
    }
}

#[test]
fn the_lists_come_back_as_they_were() {
    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Lists(#[serde(with = "edges")] Vec<([Vertex; 2], Cost)>, #[serde(with = "parents")] Vec<Vertex>);

    let edges = vec![([0, 7], Cost::MAX), ([1, NONE - 1], 0), ([1, 2], 256), ([70_000, 70_001], 255)];
    for lists in [Lists::default(), Lists(edges, vec![0, NONE, 1, 5, NONE - 1])] {
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&lists).unwrap()), Ok(lists));
    }
}
