//! Routes that are drawn as lines: joined where they meet, with each cost shared out among a line's pieces.

use super::examples::list;
use super::network::{Network, Route};
use crate::earth::Position;
use crate::join::{self, Crowded, Gap, Joined, Line};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use steiner::graph::TOO_DEAR;

/// A line's end and a town are joined across a gap of up to this.
pub const REACH_METRES: f64 = 50.0;
/// Costs get this many more decimal places when a line is cut, so that a cost of 1 can be shared out too.
const FINER_PLACES: u32 = 3;

pub struct Drawn {
    /// Its number in the file.
    pub feature: usize,
    /// The towns that it names.
    pub towns: [Option<usize>; 2],
    pub polyline: Vec<Position>,
    pub cost: u64,
    pub is_existing: bool,
    /// Where it is a bridge or a tunnel, it meets no line that it only passes.
    pub level: i8,
    /// Of a plan's cable: the towns that its plan lists, which it meets only at its ends.
    pub passes: Option<Arc<BTreeSet<usize>>>,
}

/// Adds the lines to the network's routes. Returns what a reader of the plan should know (rule 12).
pub fn add(network: &mut Network, mut drawn: Vec<Drawn>, most_places: u32) -> Result<Vec<String>, String> {
    let line = |drawn: &mut Drawn| Line {
        positions: std::mem::take(&mut drawn.polyline),
        may_snap: drawn.towns.map(|town| town.is_none()),
        is_built: drawn.is_existing,
        level: drawn.level,
        passes: drawn.passes.take(),
        ..Line::default()
    };
    let lines: Vec<_> = drawn.iter_mut().map(line).collect();
    let towns: Vec<_> = network.towns.iter().map(|town| town.position).collect();
    let joined = join::join(&lines, &[], &towns, REACH_METRES).map_err(|Crowded(at)| {
        format!(
            "too many lines or towns lie on one another near {}; remove those that are repeated",
            spot(at)
        )
    })?;
    let mut notes = notes(&joined, network, &drawn);
    if joined.pieces.len() > drawn.len() {
        refine_costs(network, &mut drawn, most_places);
    }
    let twins = add_pieces(network, joined, &drawn);
    let twins = twins.iter().map(|towns| towns.map(|town| network.name(town)).join(" and "));
    notes.extend(list("Towns that meet a line at the same spot, and were joined at no cost", twins));
    Ok(notes)
}

fn refine_costs(network: &mut Network, drawn: &mut [Drawn], most_places: u32) {
    let stated = network.routes.iter_mut().map(|route| &mut route.cost);
    let costs: Vec<_> = stated.chain(drawn.iter_mut().map(|line| &mut line.cost)).collect();
    let total: u128 = costs.iter().map(|cost| u128::from(**cost)).sum();
    let fits = |&places: &u32| {
        network.scale.places + places <= most_places && total * 10u128.pow(places) < TOO_DEAR.into()
    };
    let places = (1..=FINER_PLACES).rfind(fits).unwrap_or(0);
    costs.into_iter().for_each(|cost| *cost *= 10u64.pow(places));
    network.scale.places += places;
}

/// Returns the pairs of towns that turned out to be one node.
fn add_pieces(network: &mut Network, joined: Joined, drawn: &[Drawn]) -> Vec<[usize; 2]> {
    let mut is_on_line = vec![false; joined.nodes.len()];
    joined.pieces.iter().flat_map(|piece| piece.ends).for_each(|node| is_on_line[node] = true);
    let (mut vertex_of, mut twins) = (vec![None; joined.nodes.len()], Vec::new());
    for (town, &node) in joined.node_of_point.iter().enumerate() {
        let first = *vertex_of[node].get_or_insert(town);
        twins.extend((first != town && is_on_line[node]).then_some([first, town]));
    }
    // An earlier plan may pass through the very junctions that are proposed again.
    let key = |at: Position| at.map(f64::to_bits);
    let proposed: HashMap<_, _> =
        network.junctions.iter().map(|&at| key(at)).zip(network.towns.len()..).collect();
    for (vertex, &at) in vertex_of.iter_mut().zip(&joined.nodes) {
        *vertex = vertex.or(proposed.get(&key(at)).copied());
    }
    for pieces in joined.pieces.chunk_by(|one, other| one.line == other.line) {
        let (whole, mut paid) = (drawn[pieces[0].line].cost, 0);
        for piece in pieces {
            let ends = piece.ends.map(|node| {
                *vertex_of[node].get_or_insert_with(|| {
                    network.junctions.push(joined.nodes[node]);
                    network.towns.len() + network.junctions.len() - 1
                })
            });
            // Only the running total is rounded, so the pieces add up to exactly the whole.
            let due = if piece.until < 1.0 { (whole as f64 * piece.until).round() as u64 } else { whole };
            let cost = due.clamp(paid, whole) - paid;
            paid += cost;
            network.routes.push(Route {
                ends,
                cost,
                bends: piece.bends.clone(),
                is_existing: drawn[piece.line].is_existing,
                is_drawn: true,
            });
        }
    }
    network.routes.extend(twins.iter().map(|&ends| Route { ends, ..Route::default() }));
    twins
}

fn notes(joined: &Joined, network: &Network, drawn: &[Drawn]) -> Vec<String> {
    let feature = |line: usize| {
        format!(
            "{}{}",
            drawn[line].feature,
            if drawn[line].is_existing { " of the existing cable" } else { "" }
        )
    };
    let lines = joined.pieces.chunk_by(|one, other| one.line == other.line);
    let cut: Vec<_> = lines.filter(|pieces| pieces.len() > 1).map(|pieces| &pieces[0]).collect();
    let cut = cut
        .iter()
        .map(|piece| format!("feature {} at {}", feature(piece.line), spot(joined.nodes[piece.ends[1]])));
    let cut = list("Lines cut where a town or another line meets them", cut)
        .map(|note| note + " Each line's cost was shared out by length.");
    let gap = |&Gap { line, point, at, metres }: &Gap| {
        let what = point.map_or_else(|| format!("the end at {}", spot(at)), |town| network.name(town));
        format!("{what} and feature {}, {metres:.1} m apart", feature(line))
    };
    let widest_first = |one: &&Gap, other: &&Gap| other.metres.total_cmp(&one.metres);
    let [mut snaps, mut misses] = [&joined.snaps, &joined.misses].map(|gaps| gaps.iter().collect::<Vec<_>>());
    snaps.sort_by(widest_first);
    misses.sort_by(|one, other| widest_first(other, one));
    let snaps =
        list("Gaps between a town and a line that were closed at no cost", snaps.into_iter().map(gap));
    let misses =
        list("Towns and ends that are near a line, but were not joined to it", misses.into_iter().map(gap));
    let dead_ends =
        joined.dead_ends().into_iter().map(|(line, at)| format!("feature {} at {}", feature(line), spot(at)));
    let dead_ends = list("Ends that meet nothing", dead_ends);
    let crossings = joined.crossings.found.iter();
    let crossings = crossings.map(|&([one, other], at)| {
        format!("features {} and {} at {}", feature(one), feature(other), spot(at))
    });
    let crossings =
        list("Crossings with no shared point, which were taken for bridges and not joined", crossings)
            .map(|note| note + " To join two lines, give them a shared point.");
    let more =
        "There may be more crossings that were not joined: too many lines overlap to look at them all.";
    let more = (!joined.crossings.is_complete).then(|| more.to_owned());
    [cut, snaps, misses, dead_ends, crossings, more].into_iter().flatten().collect()
}

fn spot([longitude, latitude]: Position) -> String {
    format!("lat {latitude:.6}, lon {longitude:.6}")
}
