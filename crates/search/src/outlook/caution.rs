//! How far a survey may be wrong. Probes that miss a tree's largest parts agree with each other, so their number is not
//! enough to go by. A search that has outrun its earlier forecasts is taken to outrun this one by as much.

use super::forecast::LEAST_SPREAD;
use std::collections::VecDeque;

/// The logarithm of the range's reach with one probe, downwards and upwards. It falls with the root of their number.
const ONE_PROBE: [f64; 2] = [2.0, 12.0];
/// A range whose ends are further apart is not shown.
const WIDEST: f64 = 25.0;
/// A forecast from fewer probes says nothing against the later ones.
const TELLING_PROBES: f64 = 6.0;
/// Nor does one that was made when the search had so many times fewer nodes.
const MEMORY: f64 = 16.0;
/// Of those that are kept, each has so many times the nodes of the last.
const SPACING: f64 = 1.05;

#[derive(Default)]
pub struct Caution {
    /// The nodes that were done, and those that were said to be left.
    said: VecDeque<[f64; 2]>,
}

impl Caution {
    /// The least and the most that is probable, as multiples of `left`. `None` if that says too little.
    pub fn range(&mut self, done: f64, left: f64, probes: f64) -> Option<[f32; 2]> {
        self.said.retain(|[then, _]| then * MEMORY >= done);
        let [down, up] = ONE_PROBE.map(|reach| (reach / probes.sqrt()).exp().max(LEAST_SPREAD));
        let up = self.said.iter().map(|[then, said]| (done + left - then) / said).fold(up, f64::max);
        if probes >= TELLING_PROBES && self.said.back().is_none_or(|[then, _]| done > then * SPACING) {
            self.said.push_back([done, left]);
        }
        (down * up <= WIDEST).then_some([down.recip() as f32, up as f32])
    }
}

#[test]
fn a_range_narrows_with_the_probes_and_goes_once_the_search_has_outrun_earlier_ones() {
    let mut caution = Caution::default();
    assert_eq!(caution.range(100.0, 1000.0, 10.0), None);
    assert_eq!(caution.range(200.0, 900.0, 400.0), Some([0.5, 2.0]));
    assert_eq!(caution.range(2000.0, 1800.0, 400.0), Some([0.5, 4.0]));
    assert_eq!(caution.range(3000.0, 10_000.0, 400.0), None);
    assert_eq!(caution.range(9000.0, 4000.0, 400.0), Some([0.5, (11.0f64 / 1.8) as f32]));
}
