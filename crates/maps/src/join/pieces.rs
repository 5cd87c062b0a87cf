//! Cuts the lines where they meet.

use super::joined::{Crossings, Joined, Piece, TOUCH_METRES};
use super::meetings::{Meetings, Vertex, measure};
use crate::earth;
use rayon::prelude::*;

pub fn cut(meetings: Meetings) -> Joined {
    let Meetings {
        positions, place_of_point, mut lines, sets, cuts, touches, partings, snaps, misses, ..
    } = meetings;
    lines.par_iter_mut().zip(cuts).for_each(|(line, cuts)| {
        if !cuts.is_empty() {
            line.extend(cuts);
            line.sort_by(|one, other| one.along.total_cmp(&other.along));
            // A share of a long leg's degrees is not that share of its length.
            measure(line, &positions);
        }
    });
    let mut uses = vec![0usize; positions.len()];
    for place in lines.iter().flatten().map(|vertex| vertex.place).chain(place_of_point.iter().copied()) {
        uses[sets.root_of(place)] += 1;
    }
    let (mut nodes, mut node_of_set) = (Vec::new(), vec![None; positions.len()]);
    let mut node_of = |place: usize| {
        let node = *node_of_set[sets.root_of(place)].get_or_insert_with(|| {
            nodes.push(positions[place]);
            nodes.len() - 1
        });
        (node, nodes[node])
    };
    let node_of_point = place_of_point.iter().map(|&place| node_of(place).0).collect();
    let mut pieces = Vec::new();
    for (line, vertices) in lines.iter().enumerate() {
        let last = vertices.len() - 1;
        let mut start = 0;
        for end in (1..last).filter(|&index| uses[sets.root_of(vertices[index].place)] > 1).chain([last]) {
            let [(from, from_position), (to, to_position)] =
                [start, end].map(|end| node_of(vertices[end].place));
            let position = |vertex: &Vertex| positions[vertex.place];
            // An end that was drawn to a distant point stays as a bend, so that the line keeps its polyline.
            let is_at = |index, node| {
                let own = position(&vertices[index]);
                own == node || 1e3 * earth::kilometres(own, node) < 2.0 * TOUCH_METRES
            };
            let inner = start + usize::from(is_at(start, from_position))..=end;
            let bends = inner.filter(|&index| index < end || !is_at(end, to_position));
            let bends = bends.map(|index| position(&vertices[index])).collect();
            let until = if end == last {
                1.0
            } else {
                vertices[end].along / vertices[last].along.max(f64::MIN_POSITIVE)
            };
            pieces.push(Piece { line, ends: [from, to], bends, until });
            start = end;
        }
    }
    Joined { nodes, node_of_point, pieces, touches, partings, snaps, misses, crossings: Crossings::default() }
}
