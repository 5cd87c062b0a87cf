//! Routes for towns that came without any: the Delaunay triangulation, which holds the shortest network
//! that branches only at towns.

use super::network::{Network, Route};
use crate::earth::{self, Position};
use spade::{DelaunayTriangulation, HierarchyHintGenerator, Point2, Triangulation, mitigate_underflow};
use steiner::format::Scale;

pub const CAVEAT: &str = "No routes were given, so straight ones between neighbouring towns were proposed, \
    costed in kilometres. The optimum is over those routes only.";

/// Costs are kilometres, to the metre.
const SCALE: Scale = Scale { places: 3 };
/// Junctions are placed to about a metre.
const STEPS_PER_DEGREE: f64 = 1e5;

type Mesh = DelaunayTriangulation<Point2<f64>, (), (), (), HierarchyHintGenerator<f64>>;

pub fn routes(network: &mut Network, with_junctions: bool) {
    network.scale = SCALE;
    let positions: Vec<_> = network.positions().collect();
    let mut mesh = Mesh::new();
    let mut town_at = Vec::new();
    for (town, [x, y]) in earth::flatten(&positions).into_iter().enumerate() {
        let corner = mesh.insert(mitigate_underflow(Point2::new(x, y))).expect("the projection is bounded");
        match town_at.get(corner.index()) {
            Some(&twin) => network.routes.push(straight([twin, town], [positions[twin], positions[town]])),
            None => town_at.push(town),
        }
    }
    for edge in mesh.undirected_edges() {
        let ends = edge.vertices().map(|corner| town_at[corner.index()]);
        network.routes.push(straight(ends, ends.map(|town| positions[town])));
    }
    if with_junctions {
        for face in mesh.inner_faces() {
            add_junction(network, face.vertices().map(|corner| town_at[corner.index()]));
        }
    }
}

fn add_junction(network: &mut Network, towns: [usize; 3]) {
    let corners = towns.map(|town| network.towns[town].position);
    let Some(point) = earth::meeting_point(corners) else { return };
    let point = point.map(|degrees| (degrees * STEPS_PER_DEGREE).round() / STEPS_PER_DEGREE);
    let junction = network.towns.len() + network.junctions.len();
    network.junctions.push(point);
    let spokes =
        towns.into_iter().zip(corners).map(|(town, corner)| straight([town, junction], [corner, point]));
    network.routes.extend(spokes);
}

fn straight(ends: [usize; 2], [from, to]: [Position; 2]) -> Route {
    let units = earth::kilometres(from, to) * 10f64.powi(SCALE.places as i32);
    Route { ends, cost: units.round() as u64, bends: Vec::new() }
}
