//! Whether a system that the user gave may be meant for another file. Degrees on an old datum look like those of WGS 84, and lie a
//! hundred metres from them, so nothing later would show it.

use super::Crs;
use super::takers::Taker;
use crate::{ImportError, earth};
use std::sync::PoisonError;

/// A datum that moves a place less than this is as good as WGS 84.
const SAME_METRES: f64 = 3.0;

impl Crs {
    pub(crate) fn offer_to(&self, taker: Taker) {
        self.0.takers.0.lock().unwrap_or_else(PoisonError::into_inner)[taker as usize] = true;
    }

    /// Once an import has read all its files.
    pub(crate) fn check_takers(&self) -> Result<(), ImportError> {
        let takers = std::mem::take(&mut *self.0.takers.0.lock().unwrap_or_else(PoisonError::into_inner));
        let fault = match takers {
            _ if !self.is_in_other_degrees() => return Ok(()),
            [true, true, _] => {
                "--crs is for a file that needs it, and may or may not be for a GeoJSON that names no system. Name that one's, as \
                 \"crs\": {\"type\": \"name\", \"properties\": {\"name\": \"EPSG:4326\"}}"
            }
            [false, false, true] => {
                "--crs is for no file, since `lat` and `lon` are in WGS 84. Call those columns `y` and `x`, or leave it out"
            }
            _ => return Ok(()),
        };
        Err(ImportError(fault.into()))
    }

    fn is_in_other_degrees(&self) -> bool {
        let is_same = |at| self.degrees(at).is_ok_and(|moved| earth::metres(at, moved) < SAME_METRES);
        let is_wgs_84 = self.0.shifts.is_empty() && [[0.0, 0.0], [90.0, 45.0]].into_iter().all(is_same);
        !(self.is_projected() || is_wgs_84)
    }
}
