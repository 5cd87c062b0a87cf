//! Where the edges of a building begin.

use crate::earth::Position;
use crate::hashing::HashMap;
use crate::read::place::{Outline, Place};
use crate::read::site::Site;

/// An instance's buildings, by their vertices in its own numbers. Such a vertex is in the middle, and its edges begin at the walls.
#[derive(Clone, Default)]
pub struct Buildings(HashMap<u32, Outline>);

impl Buildings {
    pub fn add(&mut self, site: &Site) {
        self.0.extend(
            site.vertex.filter(|_| !site.outline.is_empty()).map(|vertex| (vertex, site.outline.clone())),
        );
    }

    /// Where an edge begins on the ground, if it leads from this vertex and between these positions. A drop that leaves
    /// elsewhere than at the nearest point has a bend on the wall.
    pub fn start(&self, vertex: u32, [from, to]: [Position; 2], bends: &[Position]) -> Position {
        let toward = bends.first().copied().unwrap_or(to);
        self.0.get(&vertex).map_or(from, |outline| Place::new(from, outline).drop_to(toward)[0])
    }

    /// All of that edge, if it has these bends.
    pub fn polyline(&self, vertex: u32, [from, to]: [Position; 2], bends: &[Position]) -> Vec<Position> {
        let from = self.start(vertex, [from, to], bends);
        let mut polyline = Vec::with_capacity(bends.len() + 2);
        polyline.push(from);
        polyline.extend(bends.iter().filter(|bend| ![from, to].contains(bend)));
        polyline.push(to);
        polyline
    }
}
