//! Finds the districts that the values leave short, by joining clusters of vertices that feed each other.
//!
//! A cluster joins the neighbour with which it shares most, for what enters it. So the few thin ways into a district
//! are the last to be crossed. That looks at districts of all sizes with no flow.

use super::cut::Cut;
use super::graph::{Mesh, NOWHERE, Slot};
use crate::disjoint_sets::DisjointSets;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{DISTRICT_FEWEST_VERTICES, DISTRICT_MOST_PASSES, DISTRICT_PRIZES, DISTRICT_SHARE_FACTOR};

/// The first is the root's. Sites are in none, and what they send comes from that.
#[derive(Clone, Copy)]
struct Cluster {
    /// Its vertices follow each other in one list, from the first to the last.
    ends: [Vertex; 2],
    size: u32,
    /// Of the arcs into it.
    width: f32,
    value: f32,
}

/// All that lies between two clusters, into each.
#[derive(Clone, Copy, Default)]
struct Border {
    ends: [u32; 2],
    widths: [f32; 2],
    values: [f32; 2],
}

struct Clustering {
    clusters: Vec<Cluster>,
    borders: Vec<Border>,
    /// For each vertex, the next in the list.
    next: Vec<Vertex>,
    short: Vec<Cluster>,
}

/// The cuts round districts that the `values` fill by less than `enough`. Their shapes go by the arcs' `width`.
pub(super) fn short_districts(
    mesh: &Mesh,
    (values, width): (&[f32], impl Fn(usize) -> f32),
    enough: f32,
    seed: u64,
    effort: &mut Effort,
) -> Vec<Cut> {
    let (mut clustering, mut share) = (Clustering::new(mesh, values, width), 0.95);
    for _ in 0..DISTRICT_MOST_PASSES {
        let before = clustering.clusters.len();
        effort.spend(30 * (before + clustering.borders.len()) as u64);
        clustering.join(share, enough);
        if clustering.clusters.len() >= before - before / 4usize {
            share *= DISTRICT_SHARE_FACTOR;
        }
    }
    let Clustering { next, short, .. } = clustering;
    let (mut turns, mut cuts) = (vec![0; next.len()], vec![]);
    for (turn, Cluster { ends, size, value, .. }) in (1..).zip(short) {
        let members = std::iter::successors(Some(ends[0]), |&at| next.get(at as usize).copied());
        let members = Vec::from_iter(members.take(size as usize));
        members.iter().for_each(|&member| turns[member as usize] = turn);
        let is_inside = |vertex: Vertex| turns[vertex as usize] == turn;
        add_cuts((mesh, values), (&members, is_inside), enough - value, seed, &mut cuts);
        if !effort.spend(15 * u64::from(size)) {
            break;
        }
    }
    cuts
}

/// One for a terminal or a group, whose own arcs may add up to `room`. If there are only prizes, some get one each.
fn add_cuts(
    (mesh, values): (&Mesh, &[f32]),
    (members, is_inside): (&[Vertex], impl Fn(Vertex) -> bool),
    room: f32,
    seed: u64,
    cuts: &mut Vec<Cut>,
) {
    let tail = |slot: Slot| mesh.ways[slot as usize].tail;
    let entering = |head: Vertex| mesh.entering(head).map(|slot| slot as Slot).filter(|&slot| !is_inside(tail(slot)));
    let border = Vec::from_iter(members.iter().copied().flat_map(entering));
    let is_served = |&site: &Vertex| {
        mesh.is_site[site as usize] && entering(site).map(|slot| values[slot as usize]).sum::<f32>() < room
    };
    let mut sites = Vec::from_iter(border.iter().copied().map(tail).filter(is_served));
    // The same sink each time, so that a witness lists the district once.
    let terminals = members.iter().copied().filter(|&member| mesh.is_sink[member as usize]);
    let enclosed = sites.iter().copied().filter(|&site| entering(site).next().is_none());
    if let Some(sink) = terminals.chain(enclosed).min_by_key(|&sink| search::mix(mesh.vertices[sink as usize].into())) {
        sites = vec![sink];
    }
    sites.sort_unstable_by_key(|&site| search::mix(seed ^ u64::from(site)));
    sites.dedup();
    for sink in sites.into_iter().take(DISTRICT_PRIZES) {
        let own = entering(sink).filter(|_| !is_inside(sink));
        let slots = Vec::from_iter(border.iter().copied().filter(|&slot| tail(slot) != sink).chain(own));
        cuts.push(Cut::new(sink, &slots, 0.0));
    }
}

impl Clustering {
    fn new(mesh: &Mesh, values: &[f32], width: impl Fn(usize) -> f32) -> Self {
        let alone = |vertex| Cluster { ends: [vertex; 2], size: 1, width: 0.0, value: 0.0 };
        let clusters = [mesh.root].into_iter().chain(0..mesh.root).map(alone).collect();
        let cluster = |at: Vertex| if at == mesh.root || mesh.is_site[at as usize] { 0 } else { at + 1 };
        let mut borders = Vec::with_capacity(mesh.ways.len() / 2);
        for head in 0..mesh.root {
            for (slot, way) in mesh.entering(head).zip(&mesh.ways[mesh.entering(head)]) {
                let (ends, slots) = ([head, way.tail].map(cluster), [slot, way.twin as usize]);
                // What a site takes is no tie to the root.
                let counts = [1.0, f32::from(ends[1] > 0)];
                if ends[1] < ends[0] {
                    let widths = [0, 1].map(|end| counts[end] * width(slots[end]));
                    borders.push(Border { ends, widths, values: slots.map(|slot| values[slot]) });
                }
            }
        }
        Self { clusters, borders, next: vec![NOWHERE; mesh.vertices.len()], short: vec![] }
    }

    /// Joins the clusters that share so much with a neighbour, and notes those that get less than `enough`.
    fn join(&mut self, share: f32, enough: f32) {
        let Self { clusters, borders, next, short } = self;
        let mut closest = vec![(0.0, NOWHERE); clusters.len()];
        for &Border { ends, widths, values } in &*borders {
            for (end, own) in [0, 1].map(|end| (end, ends[end] as usize)) {
                clusters[own].width += widths[end];
                clusters[own].value += values[end];
                if widths[0] + widths[1] > closest[own].0 {
                    closest[own] = (widths[0] + widths[1], ends[1 - end]);
                }
            }
        }
        let (mut sets, least) = (DisjointSets::new(clusters.len()), DISTRICT_FEWEST_VERTICES);
        let merit = |own: usize| closest[own].0 / (clusters[own].width + 1e-9);
        let willing = (1..clusters.len()).filter(|&own| merit(own) > share);
        let (mut large, small): (Vec<_>, Vec<_>) = willing.partition(|&own| clusters[own].size >= least);
        large.sort_unstable_by(|&a, &b| merit(b).total_cmp(&merit(a)));
        small.into_iter().for_each(|own| _ = sets.join([own as u32, closest[own].1]));
        // A large one that is joined waits, so that it is seen whole.
        let mut is_joined = vec![false; clusters.len()];
        for (own, other) in large.into_iter().map(|own| (own, closest[own].1 as usize)) {
            if !is_joined[own] && (!is_joined[other] || clusters[other].size > 4 * clusters[own].size || other == 0) {
                sets.join([own as u32, other as u32]);
                for [one, rest] in [[own, other], [other, own]] {
                    let Cluster { size, value, .. } = clusters[one];
                    let ends_here = rest == 0 || size <= 4 * clusters[rest].size;
                    short.extend((one > 0 && size >= least && ends_here && value < enough).then_some(clusters[one]));
                    is_joined[one] = true;
                }
            }
        }
        let (mut numbers, mut new) = (vec![NOWHERE; clusters.len()], Vec::<Cluster>::new());
        for (own, &cluster) in clusters.iter().enumerate() {
            let name = sets.find(own as u32) as usize;
            if let Some(whole) = new.get_mut(numbers[name] as usize) {
                next[whole.ends[1] as usize] = cluster.ends[0];
                (whole.ends[1], whole.size) = (cluster.ends[1], whole.size + cluster.size);
            } else {
                numbers[name] = new.len() as u32;
                new.push(Cluster { width: 0.0, value: 0.0, ..cluster });
            }
            numbers[own] = numbers[name];
        }
        *borders = merged(borders, &numbers, new.len());
        *clusters = new;
    }
}

/// One border for each two of so many clusters, once they have these `numbers`.
fn merged(borders: &[Border], numbers: &[u32], count: usize) -> Vec<Border> {
    let (mut starts, mut open) = (vec![0; count + 1], Vec::with_capacity(borders.len()));
    for &Border { ends, widths, values } in borders {
        let [a, b] = ends.map(|end| numbers[end as usize]);
        let turned = |[first, second]: [f32; 2]| if a > b { [first, second] } else { [second, first] };
        if a != b {
            open.push(Border { ends: [a.max(b), a.min(b)], widths: turned(widths), values: turned(values) });
            starts[a.max(b) as usize + 1] += 1;
        }
    }
    (0..count).for_each(|own| starts[own + 1] += starts[own]);
    let mut order = vec![0; open.len()];
    for (place, border) in open.iter().enumerate() {
        let start = &mut starts[border.ends[0] as usize];
        order[*start] = place as u32;
        *start += 1;
    }
    let (mut places, mut merged) = (vec![NOWHERE; count], Vec::<Border>::with_capacity(open.len()));
    for border in order.into_iter().map(|place| open[place as usize]) {
        let place = &mut places[border.ends[1] as usize];
        if let Some(same) = merged.get_mut(*place as usize).filter(|same| same.ends == border.ends) {
            same.widths = [0, 1].map(|end| same.widths[end] + border.widths[end]);
            same.values = [0, 1].map(|end| same.values[end] + border.values[end]);
        } else {
            *place = merged.len() as u32;
            merged.push(border);
        }
    }
    merged
}
