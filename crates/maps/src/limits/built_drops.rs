//! A site's built drop is exempt from its protection, as a new one is. In the graph it is a line like any other, and counts as a
//! drop only because it is a dead end. So it is parted from any road that its site stands on, or that it touches on its way.

use super::edits;
use super::lookup::marks;
use crate::earth::Plane;
use crate::hashing::HashMap;
use crate::join::TOUCH_METRES;
use crate::model::draft::Draft;
use crate::model::tips;
use crate::price::role::Role;
use crate::read::site::Demand;

pub fn part(draft: &mut Draft) {
    let mut is_built_drop = marks(draft, |stretch| stretch.1 == Role::ExistingDrop);
    let is_line = marks(draft, |stretch| stretch.1 != Role::Drop);
    let is_road = marks(draft, |stretch| matches!(stretch.1, Role::Road | Role::Existing));
    let mut lines = HashMap::<_, Vec<usize>>::default();
    for edge in (0..draft.edges.len()).filter(|&edge| is_built_drop[edge]) {
        lines.extend(draft.edges[edge].ends.map(|end| (end, Vec::new())));
    }
    // At each vertex of a built drop: the lines that meet there, and the sites that stand there.
    let (tips, mut sites) = (tips::all(draft), HashMap::<_, Vec<usize>>::default());
    for (number, edge) in draft.edges.iter().enumerate() {
        let [from, to] = edge.ends;
        if is_line[number] {
            edge.ends.iter().for_each(|end| lines.get_mut(end).into_iter().for_each(|all| all.push(number)));
        } else if lines.contains_key(&to)
            && draft.units(&edge.cost) == draft.units(&draft.edge(edge.ends, 0).cost)
        {
            sites.entry(to).or_default().extend(tips.get(&from).map_or(&[from][..], Vec::as_slice));
        }
    }
    let mut starts = Vec::from_iter(sites.keys().copied());
    starts.sort_unstable();
    let is_root = |site: &usize| draft.demands.get(site) == Some(&Demand::Root);
    // An exchange's own drop is a street to any other that touches it.
    for start in Vec::from_iter(starts.extract_if(.., |start| sites[start].iter().any(is_root))) {
        for &first in &lines[&start] {
            let (mut edge, mut vertex) = (first, start);
            while std::mem::take(&mut is_built_drop[edge]) {
                let before = vertex;
                vertex = beyond(draft, edge, before);
                let goes_on =
                    |&next: &usize| is_straight(draft, [before, vertex, beyond(draft, next, vertex)]);
                let all = lines[&vertex]
                    .iter()
                    .copied()
                    .filter(|_| !lines[&vertex].iter().any(|&own| is_road[own]));
                edge = all.filter(|&next| is_built_drop[next]).find(goes_on).unwrap_or(edge);
            }
        }
    }
    let is_street = |vertex: usize| lines[&vertex].iter().any(|&edge| !is_built_drop[edge]);
    // Each is a vertex, and the edges that leave it for a stand-in.
    let (mut moves, mut pairs) = (Vec::new(), Vec::new());
    for start in starts {
        for &first in lines[&start].iter().filter(|&&edge| is_built_drop[edge]) {
            let Some(mut way) =
                follow(draft, (&lines, &is_built_drop), [start, first], |own| sites.contains_key(&own))
            else {
                continue;
            };
            way.retain(|own| is_street(own.0));
            if way.first().is_some_and(|own| own.0 == start) {
                pairs.extend(sites[&start].iter().map(|&site| [site, draft.positions.len() + moves.len()]));
            }
            moves.append(&mut way);
        }
    }
    let first = edits::add_stand_ins(draft, &Vec::from_iter(moves.iter().map(|own| own.0)));
    for ((old, edges), new) in moves.into_iter().zip(first..) {
        for edge in edges {
            draft.edges[edge].ends = draft.edges[edge].ends.map(|end| if end == old { new } else { end });
        }
    }
    pairs.sort_unstable();
    pairs.dedup();
    edits::add(draft, pairs);
}

/// A drop's vertices but for its foot, each with its edges there. `None` if it leads to no street, or to another site, whose drop it may be.
fn follow(
    draft: &Draft,
    (lines, is_built_drop): (&HashMap<usize, Vec<usize>>, &[bool]),
    [mut vertex, mut edge]: [usize; 2],
    has_a_site: impl Fn(usize) -> bool,
) -> Option<Vec<(usize, [usize; 2])>> {
    let mut way = vec![(vertex, [edge; 2])];
    loop {
        vertex = beyond(draft, edge, vertex);
        let all = lines.get(&vertex).filter(|_| !has_a_site(vertex))?;
        let onward = Vec::from_iter(all.iter().copied().filter(|&own| own != edge && is_built_drop[own]));
        // At a street, a drop that comes from across the road is another site's.
        let is_its_own = |next: usize| all.len() == 2 || passes(draft, vertex, [edge, next]);
        match onward[..] {
            [next] if is_its_own(next) => {
                way.push((vertex, [edge, next]));
                edge = next;
            }
            _ => return (all.len() > 1).then_some(way),
        }
    }
}

/// Whether these edges follow each other in one line. The drops of two sites both lead away from their foot.
fn passes(draft: &Draft, vertex: usize, [one, other]: [usize; 2]) -> bool {
    one.abs_diff(other) == 1
        && draft.edges[one.min(other)].ends[1] == vertex
        && draft.edges[one.max(other)].ends[0] == vertex
}

fn beyond(draft: &Draft, edge: usize, vertex: usize) -> usize {
    let [from, to] = draft.edges[edge].ends;
    if from == vertex { to } else { from }
}

/// Whether the second lies on the way from the first to the third. It may have been moved to what it touches.
fn is_straight(draft: &Draft, vertices: [usize; 3]) -> bool {
    let [Some(from), Some(by), Some(to)] = vertices.map(|own| draft.positions[own]) else { return false };
    Plane::at(by).foot([from, to]).1 <= 2.0 * TOUCH_METRES
}
