//! Surveyors in many countries call the northing `X`, and a GIS the easting. A grid is used only where it is true to scale,
//! which mostly shows which is meant.

use super::Crs;
use crate::earth::{self, Position};
use proj_core::AxisOrder;

/// By what share a grid's lengths are off: within its zone, where it is still used, and where nobody would use it.
const AT_HOME: f64 = 0.001;
const STRETCHED: f64 = 0.005;
const ASTRAY: f64 = 0.02;
const METRES_PER_UNIT: [f64; 2] = [1.0, 0.3048];
const STEP_UNITS: f64 = 100.0;

impl Crs {
    /// Whether these places, which were read as east and north, may be north and east.
    pub(crate) fn may_be_swapped(&self, places: &[Position]) -> bool {
        // A map of the world is used at any scale.
        if !self.is_projected() || self.degrees([0.0; 2]).is_ok_and(|at| earth::is_within(at, [0.0; 2], 1.0))
        {
            return false;
        }
        let is_north_first =
            || self.0.code.and_then(proj_core::lookup_authority_axis_order) == Some(AxisOrder::NorthEast);
        let fits_swapped = |distortion| places.iter().all(|&[x, y]| self.is_true_at([y, x], distortion));
        match places.iter().all(|&at| self.is_true_at(at, ASTRAY)) {
            true => fits_swapped(AT_HOME) && is_north_first(),
            false => fits_swapped(STRETCHED),
        }
    }

    fn is_true_at(&self, at @ [x, y]: Position, distortion: f64) -> bool {
        let steps = &self.0;
        let has_datum =
            steps.shifts.is_empty() || steps.own.apply(at).and_then(|own| steps.shifts.apply(own)).is_some();
        let is_true = |to| {
            let ends = steps.own.apply(at).zip(steps.own.apply(to));
            let metres = ends.map_or(f64::NAN, |(from, to)| earth::metres(from, to) / STEP_UNITS);
            METRES_PER_UNIT.iter().any(|unit| (metres / unit - 1.0).abs() <= distortion)
        };
        has_datum && is_true([x + STEP_UNITS, y]) && is_true([x, y + STEP_UNITS])
    }
}
