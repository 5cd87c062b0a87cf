//! Gives each vertex that the values leave unused to the nearest one in use.
//!
//! A path between two vertices of a set, through an unused one outside it, counts as a way out and in again. An LP takes
//! hundreds of rounds to run out of such paths, unless its sets take their hinterland with them.

use proof::rings::Trenches;

pub struct Hinterland<'a> {
    map: &'a Trenches,
    /// For each unused vertex, its neighbour on the way to the nearest one in use.
    owners: Vec<Option<u32>>,
}

impl<'a> Hinterland<'a> {
    /// The root and the groups belong to nobody.
    pub fn new(map: &'a Trenches, is_used: impl Fn(u32) -> bool) -> Self {
        let (vertices, is_group) = (0..map.points().len() as u32, |vertex| map.point(vertex).is_group);
        let mut is_reached =
            Vec::from_iter(vertices.clone().map(|own| own == map.root() || is_group(own) || is_used(own)));
        let mut reached = Vec::from_iter(vertices.filter(|&own| is_reached[own as usize] && !is_group(own)));
        let mut owners = vec![None; is_reached.len()];
        for next in 0.. {
            let Some(&vertex) = reached.get(next) else { break };
            for other in map.arcs_from(vertex).iter().map(|&arc| map.head(arc)) {
                if !std::mem::replace(&mut is_reached[other as usize], true) {
                    owners[other as usize] = Some(vertex);
                    reached.push(other);
                }
            }
        }
        Self { map, owners }
    }

    /// Appends theirs to some vertices. `admit` is asked of each, and must refuse one that is there already.
    pub fn fill(&self, set: &mut Vec<u32>, mut admit: impl FnMut(u32) -> bool) {
        for next in 0.. {
            let Some(&vertex) = set.get(next) else { break };
            let others = self.map.arcs_from(vertex).iter().map(|&arc| self.map.head(arc));
            set.extend(others.filter(|&own| self.owners[own as usize] == Some(vertex) && admit(own)));
        }
    }
}
