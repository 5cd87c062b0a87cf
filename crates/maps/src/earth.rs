//! Positions on a spherical Earth.

/// Longitude and latitude in degrees, in GeoJSON's order.
pub type Position = [f64; 2];

type Vector = [f64; 3];

const MEAN_RADIUS_KM: f64 = 6371.0088;

/// Along the great circle.
pub fn kilometres(from: Position, to: Position) -> f64 {
    let (from, to) = (vector(from), vector(to));
    let normal = cross(from, to);
    MEAN_RADIUS_KM * dot(normal, normal).sqrt().atan2(dot(from, to))
}

/// For a degree of longitude, and one of latitude.
pub fn metres_per_degree([_, latitude]: Position) -> [f64; 2] {
    let north = 1e3 * MEAN_RADIUS_KM.to_radians();
    [north * latitude.to_radians().cos(), north]
}

/// The point that joins three places with the least cable, unless that is one of the three.
///
/// This is the Fermat point of the flat triangle between them, lifted to the surface.
pub fn meeting_point(places: [Position; 3]) -> Option<Position> {
    let corners = places.map(vector);
    let mut sum = [0.0; 3];
    for (index, &corner) in corners.iter().enumerate() {
        let [left, right] = [1, 2].map(|step| add(corners[(index + step) % 3], corner, -1.0));
        let angle = (dot(left, right) / (length(left) * length(right))).acos();
        let weight = length(add(left, right, -1.0)) / (angle + 60f64.to_radians()).sin();
        // At 120 degrees the point reaches the corner, and the weight turns negative.
        if !(weight.is_finite() && weight > 0.0) {
            return None;
        }
        sum = add(sum, corner, weight);
    }
    Some(position(sum))
}

/// The stereographic projection about the places' centre. It maps circles to circles, so towns that are
/// neighbours in the plane are neighbours on the globe, even across the date line.
pub fn flatten(places: &[Position]) -> Vec<[f64; 2]> {
    let centre = position(places.iter().fold([0.0; 3], |sum, &place| add(sum, vector(place), 1.0)));
    let (up, east) = (vector(centre), vector([centre[0] + 90.0, 0.0]));
    let north = cross(up, east);
    let project = |place: Vector| {
        let height = (1.0 + dot(place, up)).max(1e-12);
        [dot(place, east) / height, dot(place, north) / height]
    };
    places.iter().map(|&place| project(vector(place))).collect()
}

fn vector(place: Position) -> Vector {
    let [longitude, latitude] = place.map(f64::to_radians);
    [latitude.cos() * longitude.cos(), latitude.cos() * longitude.sin(), latitude.sin()]
}

fn position([x, y, z]: Vector) -> Position {
    [y.atan2(x), z.atan2(x.hypot(y))].map(f64::to_degrees)
}

fn add(base: Vector, other: Vector, times: f64) -> Vector {
    std::array::from_fn(|axis| base[axis] + times * other[axis])
}

fn dot(left: Vector, right: Vector) -> f64 {
    (0..3).map(|axis| left[axis] * right[axis]).sum()
}

fn cross(left: Vector, right: Vector) -> Vector {
    [(1, 2), (2, 0), (0, 1)].map(|(first, second)| left[first] * right[second] - left[second] * right[first])
}

fn length(vector: Vector) -> f64 {
    dot(vector, vector).sqrt()
}
