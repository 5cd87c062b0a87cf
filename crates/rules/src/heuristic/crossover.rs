//! Takes the better side of each place where two plans differ (partition crossover: Whitley, Hains and Howe 2009).

use crate::forest::Forest;
use crate::network::{Link, Network, Vertex};

/// Both keep the rule. So does the result, and it costs no more than either.
pub fn crossover(network: &Network, one: Forest, other: Forest) -> Forest {
    let grains = [Grain::Fine, Grain::Coarse, Grain::Fine];
    let [one, other] = grains.iter().fold([one, other], |pair, &grain| trade(network, pair, grain));
    std::cmp::min_by_key(one, other, |forest| forest.cost(network))
}

/// What joins two differences into one place.
#[derive(Clone, Copy, PartialEq)]
enum Grain {
    /// A link that turns round, or leaves a vertex that only one plan has. So the drops along a trunk go by themselves.
    Fine,
    /// Any link of either plan.
    Coarse,
}

/// Each takes what it can of the other. One place may pay for the length that another needs, and then only the plan
/// that has both can keep them.
fn trade(network: &Network, [one, other]: [Forest; 2], grain: Grain) -> [Forest; 2] {
    let mut places = differences(network, [&one, &other], grain);
    let gain = |place: &Vec<Vertex>| {
        let cost =
            |forest: &Forest, vertex: Vertex| i128::from(network.link(forest.chosen[vertex as usize]).cost);
        place.iter().map(|&vertex| cost(&one, vertex) - cost(&other, vertex)).sum::<i128>()
    };
    places.sort_by_cached_key(gain);
    let (losses, gains) =
        (places.partition_point(|own| gain(own) < 0), places.partition_point(|own| gain(own) <= 0));
    let from_other = || adopt(network, one.clone(), &other, places[gains..].iter().rev());
    rayon::join(from_other, || adopt(network, other.clone(), &one, places[..losses].iter())).into()
}

/// The vertices whose links differ, joined by those links.
fn differences(network: &Network, [one, other]: [&Forest; 2], grain: Grain) -> Vec<Vec<Vertex>> {
    let mut is_open = Vec::from_iter(one.chosen.iter().zip(&other.chosen).map(|(a, b)| a != b));
    let mut places = Vec::new();
    for first in network.vertices() {
        let mut place = Vec::from_iter(std::mem::take(&mut is_open[first as usize]).then_some(first));
        for index in 0.. {
            let Some(&vertex) = place.get(index) else { break };
            for (forest, rival) in [(one, other), (other, one)] {
                let link_into = |vertex: Vertex| network.link(forest.chosen[vertex as usize]);
                let joins = |link: &&Link| {
                    grain == Grain::Coarse
                        || !rival.has(network, link.tail)
                        || rival.chosen[link.tail as usize] == link.reverse
                };
                let links = forest
                    .has(network, vertex)
                    .then_some(vertex)
                    .into_iter()
                    .chain(forest.children(network, vertex));
                let next = links.map(link_into).filter(joins).map(|link| link.tail ^ link.head ^ vertex);
                place.extend(next.filter(|&next| std::mem::take(&mut is_open[next as usize])));
            }
        }
        places.extend((!place.is_empty()).then_some(place));
    }
    places
}

fn adopt<'a>(
    network: &Network,
    mut forest: Forest,
    donor: &Forest,
    places: impl Iterator<Item = &'a Vec<Vertex>>,
) -> Forest {
    let (mut is_inside, mut has_changed) = (vec![false; forest.chosen.len()], false);
    for place in places {
        let swap = |&vertex: &Vertex| {
            std::mem::replace(&mut forest.chosen[vertex as usize], donor.chosen[vertex as usize])
        };
        let old = Vec::from_iter(place.iter().map(swap));
        place.iter().for_each(|&vertex| is_inside[vertex as usize] = true);
        let is_top = |&&vertex: &&Vertex| {
            forest.has(network, vertex)
                && !is_inside[network.link(forest.chosen[vertex as usize]).tail as usize]
        };
        if !place.iter().filter(is_top).all(|&top| keeps_rule_from(network, &forest, top)) {
            place.iter().zip(old).for_each(|(&vertex, link)| forest.chosen[vertex as usize] = link);
        } else {
            has_changed = true;
        }
        place.iter().for_each(|&vertex| is_inside[vertex as usize] = false);
    }
    if has_changed { forest.pruned(network) } else { forest }
}

/// Whether a root reaches it, and all beyond it in time.
fn keeps_rule_from(network: &Network, forest: &Forest, top: Vertex) -> bool {
    let link_into = |vertex: Vertex| network.link(forest.chosen[vertex as usize]);
    // Brent's method finds a cycle.
    let (mut vertex, mut route, mut marked) = (top, 0, top);
    for steps in 1u32.. {
        route += i64::from(link_into(vertex).length);
        vertex = link_into(vertex).tail;
        if network.is_root(vertex) {
            break;
        } else if vertex == marked {
            return false;
        } else if steps.is_power_of_two() {
            marked = vertex;
        }
    }
    let mut stack = vec![(top, route)];
    while let Some((vertex, route)) = stack.pop() {
        if route > network.point(vertex).limit {
            return false;
        }
        stack.extend(
            forest.children(network, vertex).map(|child| (child, route + i64::from(link_into(child).length))),
        );
    }
    true
}
