//! The counts and times of the requests that this peer has answered.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;

const SECONDS: [f64; 6] = [0.005, 0.025, 0.1, 0.5, 2.5, 10.0];

pub type Labels = Vec<(&'static str, String)>;

/// Labelled by routes and not by paths, so that no client can add a series.
pub struct Requests {
    pub count: Family<Labels, Counter>,
    pub seconds: Family<Labels, Histogram>,
    pub connections: Gauge,
}

impl Default for Requests {
    fn default() -> Self {
        let seconds = Family::<_, _>::new_with_constructor(|| Histogram::new(SECONDS));
        Self { count: Family::default(), seconds, connections: Gauge::default() }
    }
}
