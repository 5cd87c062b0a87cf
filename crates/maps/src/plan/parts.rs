//! A plan falls into one tree for each exchange. Each is drawn by itself, on any thread and within its cache, and only its rows
//! are kept (journal/a-countrys-files.md).

use super::atlas::{Atlas, Laid};
use super::feed::Stop;
use disjoint::DisjointSet;

const NONE: u32 = u32::MAX;

/// Some whole trees of a plan.
#[derive(Default)]
pub struct Part {
    /// Their places among all that are laid, and among all stops, in order.
    pub laid: Vec<u32>,
    pub stops: Vec<u32>,
    pub vertices: usize,
}

pub struct Parts {
    /// The first has any trees with no exchange.
    pub all: Vec<Part>,
    /// For each vertex of the instance's graph, its number within its part.
    pub slots: Vec<u32>,
}

impl Parts {
    /// `None` unless several exchanges are served.
    pub fn of(atlas: &Atlas, laid: &[Laid], stops: &[Stop]) -> Option<Self> {
        let vertex = |stop: &Stop| Some(atlas.instance.vertex_of(stop.vertex?)? as usize);
        let exchanges = Vec::from_iter(stops.iter().filter(|stop| stop.is_source).filter_map(vertex));
        (exchanges.len() > 1).then_some(())?;
        let count = atlas.instance.graph().vertex_count();
        let (mut trees, ends) =
            (DisjointSet::with_len(count), |own: &Laid| atlas.vertices(own.edge).map(|end| end as usize));
        laid.iter().map(ends).for_each(|[one, other]| _ = trees.join(one, other));
        let (mut all, mut part_of_tree) = (Vec::new(), vec![NONE; count]);
        for tree in exchanges.into_iter().map(|exchange| trees.root_of(exchange)) {
            if part_of_tree[tree] == NONE {
                part_of_tree[tree] = all.len() as u32;
                all.push(Part::default());
            }
        }
        let mut slots = vec![NONE; count];
        let mut enter = |all: &mut [Part], vertices: &[usize]| {
            let part = Some(part_of_tree[trees.root_of(vertices[0])]).filter(|&own| own != NONE).unwrap_or(0)
                as usize;
            for &vertex in vertices {
                if slots[vertex] == NONE {
                    slots[vertex] = all[part].vertices as u32;
                    all[part].vertices += 1;
                }
            }
            part
        };
        for (own, place) in laid.iter().zip(0..) {
            let part = enter(&mut all, &ends(own));
            all[part].laid.push(place);
        }
        for (vertex, place) in stops.iter().zip(0..).filter_map(|(stop, place)| Some((vertex(stop)?, place)))
        {
            let part = enter(&mut all, &[vertex]);
            all[part].stops.push(place);
        }
        Some(Self { all, slots })
    }
}
