//! Routes for towns that came without any: the Delaunay triangulation, which holds the shortest network
//! that branches only at towns, and optionally junctions between them.

use super::network::{Network, Route};
use crate::earth::{self, Position};
use crate::{Budget, ImportError};
use spade::{DelaunayTriangulation, HierarchyHintGenerator, Point2, Triangulation, mitigate_underflow};
use std::collections::{BTreeMap, BTreeSet};
use steiner::format::Scale;

/// At a price of 1, costs are kilometres to the metre. A lower price takes more places, so that a metre still costs something.
const PLACES: u32 = 3;
/// Junctions are placed to about a metre.
const STEPS_PER_DEGREE: f64 = 1e5;
/// The second round puts junctions between junctions, so that four towns can share two.
const ROUNDS_OF_JUNCTIONS: usize = 2;

type Mesh = DelaunayTriangulation<Point2<f64>, (), (), (), HierarchyHintGenerator<f64>>;

/// Each has its lower end first.
type Pairs = BTreeSet<[usize; 2]>;

pub fn caveat(price_per_km: Option<f64>, scale: Scale) -> String {
    format!(
        "No routes were given, so straight ones between neighbouring towns were proposed, costed {}. The optimum is over \
         those routes only. Each is priced to {}.",
        price_per_km.map_or("in kilometres".into(), |price| format!("at {price} a kilometre")),
        scale.format(1)
    )
}

pub fn routes(
    network: &mut Network,
    with_junctions: bool,
    price: f64,
    budget: &Budget,
) -> Result<(), ImportError> {
    let mut places: Vec<_> = network.positions().collect();
    let mut pairs = Pairs::new();
    if with_junctions {
        for _ in 0..ROUNDS_OF_JUNCTIONS {
            for triangle in join_neighbours(&places, &mut pairs, budget)? {
                add_junction(triangle, &mut places, &mut pairs);
            }
        }
    } else {
        join_neighbours(&places, &mut pairs, budget)?;
    }
    let towns = network.towns.len();
    let scale = Scale { places: PLACES + (-price.log10()).ceil() as u32 };
    let straight = |ends @ [from, to]: [usize; 2]| {
        let units = price * earth::metres(places[from], places[to]) * 10f64.powi(scale.places as i32 - 3);
        // Rounding up keeps a detour through a junction from ever gaining by rounding alone.
        let cost = if to < towns { units.round() } else { units.ceil() };
        Route { ends, cost: cost as u64, ..Route::default() }
    };
    network.routes = pairs.into_iter().map(straight).collect();
    network.junctions = places.split_off(towns);
    network.scale = scale;
    Ok(())
}

/// Returns the triangles.
fn join_neighbours(
    places: &[Position],
    pairs: &mut Pairs,
    budget: &Budget,
) -> Result<Vec<[usize; 3]>, ImportError> {
    let mut mesh = Mesh::new();
    let (mut place_at, mut first_at) = (Vec::new(), BTreeMap::new());
    for (place, [x, y]) in earth::flatten(places).into_iter().enumerate() {
        budget.go_on()?;
        // The mesh finds twins too, but each of them slows all later insertions.
        let first = *first_at.entry([x, y].map(f64::to_bits)).or_insert(place);
        if first != place {
            pairs.insert([first, place]);
            continue;
        }
        let corner = mesh.insert(mitigate_underflow(Point2::new(x, y))).expect("the projection is bounded");
        match place_at.get(corner.index()) {
            Some(&twin) => _ = pairs.insert([twin, place]),
            None => place_at.push(place),
        }
    }
    let sides = mesh.undirected_edges().map(|side| side.vertices().map(|corner| place_at[corner.index()]));
    pairs.extend(sides.map(|[from, to]| [from.min(to), from.max(to)]));
    Ok(mesh.inner_faces().map(|face| face.vertices().map(|corner| place_at[corner.index()])).collect())
}

fn add_junction(triangle: [usize; 3], places: &mut Vec<Position>, pairs: &mut Pairs) {
    let Some(point) = earth::meeting_point(triangle.map(|corner| places[corner])) else { return };
    pairs.extend(triangle.map(|corner| [corner, places.len()]));
    places.push(point.map(|degrees| (degrees * STEPS_PER_DEGREE).round() / STEPS_PER_DEGREE));
}
