//! Small random maps with all that makes ties: duct in the roads, flats, a reach, fees and an earlier plan.

use crate::town::{Metres, Town, layer, lines, point};
use serde_json::{Value, json};

/// A kilometre of street, with the exchange `x` at its west end.
pub fn street(tariffs: &'static str, sites: impl IntoIterator<Item = Value>) -> Town {
    Town {
        roads: lines(&[&[[0.0, 0.0], [1000.0, 0.0]]]),
        sites: layer([point([0.0, 0.0], json!({"id": "x", "source": 1}))].into_iter().chain(sites)),
        tariffs: Some(tariffs),
        ..Town::default()
    }
}

pub fn site(id: &str, at: Metres) -> Value {
    point(at, json!({"id": id}))
}
