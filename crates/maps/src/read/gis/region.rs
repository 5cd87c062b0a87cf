//! A layer that lies nowhere near the others is in another coordinate system than it was taken for, or has its axes swapped.
//! It would change nothing, and the plan would dig through what it holds.

use super::dataset::{Dataset, Feature};
use super::geometry::Geometry;
use super::purpose::Purpose;
use super::reader::Reader;
use crate::ImportError;
use crate::earth::{self, Position};
use rayon::prelude::*;

/// A layer for a whole county may have nothing nearer to one of its towns than this.
const NEAR_KILOMETRES: f64 = 100.0;

/// A circle round the places that the plan is for: its centre and its radius.
pub struct Region(Option<(Position, f64)>);

fn circle(mut places: impl Iterator<Item = Position>) -> Option<(Position, f64)> {
    let centre = places.next()?;
    Some((centre, places.map(|at| earth::kilometres(centre, at)).fold(0.0, f64::max)))
}

impl Region {
    pub fn of(places: impl ParallelIterator<Item = Position> + Clone) -> Self {
        let radius = |centre| places.clone().map(|at| earth::kilometres(centre, at)).reduce(|| 0.0, f64::max);
        Self(places.clone().find_first(|_| true).map(|centre| (centre, radius(centre))))
    }

    /// Fails unless some part of a layer is near. An empty one is no mistake.
    pub fn check<'a>(
        &self,
        file: &str,
        parts: impl Iterator<Item = &'a [Position]>,
    ) -> Result<(), ImportError> {
        let (Some((centre, radius)), mut first) = (self.0, None) else { return Ok(()) };
        for (at, own) in parts.filter_map(|part| circle(part.iter().copied())) {
            if earth::kilometres(centre, at) <= radius + own + NEAR_KILOMETRES {
                return Ok(());
            }
            first = first.or(Some(at));
        }
        let Some(at @ [longitude, latitude]) = first else { return Ok(()) };
        let kilometres = earth::kilometres(centre, at);
        Err(ImportError::in_file(
            file,
            format!(
                "it lies nowhere near the sites, but at lat {latitude:.4}, lon {longitude:.4}, {kilometres:.0} km away. \
                 Are its latitudes and longitudes swapped, or is its coordinate system another?"
            ),
        ))
    }
}

impl Reader<'_> {
    pub(crate) fn read_near(
        self,
        dataset: &Dataset,
        purpose: Purpose,
        region: &Region,
    ) -> Result<Vec<(Geometry, Feature)>, ImportError> {
        let all = self.read_all(dataset, purpose)?;
        region.check(
            dataset.file.name,
            all.iter().flat_map(|(geometry, _)| &geometry.parts).map(Vec::as_slice),
        )?;
        Ok(all)
    }
}
