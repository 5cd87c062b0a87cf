//! Roads that an instance has no edges for, since they are on islands. A variant may put an exchange there.

use crate::earth::Position;
use crate::hashing::HashMap;
use crate::price::role::Role;
use crate::read::gis::Attributes;
use crate::roads::streets::Streets;
use serde::{Deserialize, Serialize};

/// One way, before it is priced.
#[derive(Clone, Serialize, Deserialize)]
pub struct Road {
    pub role: Role,
    pub class: String,
    pub attributes: Attributes,
    /// The nodes at each one's ends, and the positions between them.
    pub pieces: Vec<([usize; 2], Vec<Position>)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spare {
    nodes: Vec<Position>,
    pub roads: Vec<Road>,
}

impl Spare {
    pub fn of(streets: &Streets) -> Self {
        let (mut spare, mut numbers) = (Self::default(), HashMap::default());
        let unused = Vec::from_iter(streets.pieces.iter().filter(|piece| !piece.is_used));
        for own in unused.chunk_by(|one, other| one.way == other.way) {
            let mut node = |node: usize| {
                *numbers.entry(node).or_insert_with(|| {
                    spare.nodes.push(streets.nodes[node]);
                    spare.nodes.len() - 1
                })
            };
            let pieces = own.iter().map(|piece| {
                let bends = &piece.polyline[1..piece.polyline.len() - 1];
                (piece.ends.map(&mut node), bends.iter().map(|bend| bend.0).collect())
            });
            let (way, pieces) = (&streets.ways[own[0].way], pieces.collect());
            spare.roads.push(Road {
                role: way.role,
                class: way.class.clone(),
                attributes: way.attributes.clone(),
                pieces,
            });
        }
        spare
    }

    pub fn polylines(&self) -> impl Iterator<Item = Vec<Position>> {
        self.roads.iter().flat_map(|road| &road.pieces).map(|([from, to], bends)| {
            self.nodes.get(*from).into_iter().chain(bends).chain(self.nodes.get(*to)).copied().collect()
        })
    }

    /// Puts its nodes after these. `None` if it is damaged.
    pub fn restore(mut self, nodes: &mut Vec<Position>) -> Option<Vec<Road>> {
        let ends = self.roads.iter_mut().flat_map(|road| &mut road.pieces).flat_map(|piece| &mut piece.0);
        for end in ends {
            *end = (*end < self.nodes.len()).then(|| *end + nodes.len())?;
        }
        nodes.extend(self.nodes);
        Some(self.roads)
    }
}
