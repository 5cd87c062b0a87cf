//! Where a datum lies. EPSG lists shifts for each, by region, and the best one for each place is taken. Grids are not used.

use crate::earth::Position;
use proj_core::{Coord, CoordinateOperation, CoordinateOperationId, OperationMethod, Transform};
use std::ops::Range;

/// Of systems and of operations.
const CODES: Range<u32> = 1024..32768;
/// A shift that EPSG itself trusts less than this places nothing.
const WORST_METRES: f64 = 50.0;
/// A datum that is no further from WGS 84 than this stands for it.
const SAME_METRES: f64 = 3.0;
/// A shift also holds a little outside its region, where no other does.
const MARGIN_DEGREES: f64 = 1.0;
const WGS_84: u32 = 6326;
pub const MODERN_RADIUS: f64 = 6_378_137.0;

/// The most accurate first.
#[derive(Default)]
pub struct Shifts(Vec<(CoordinateOperation, Transform)>);

/// All operations that need no grid.
struct Registry(Vec<CoordinateOperation>);

fn is_far(operation: &CoordinateOperation) -> bool {
    match operation.method {
        OperationMethod::Helmert { params } => {
            params.dx().hypot(params.dy()).hypot(params.dz()) > SAME_METRES
        }
        OperationMethod::Identity => false,
        _ => true,
    }
}

impl Registry {
    fn open() -> Self {
        let all = CODES.filter_map(|code| proj_core::lookup_operation(CoordinateOperationId(code)));
        Self(all.filter(|own| !own.uses_grids() && !own.deprecated).collect())
    }

    /// Each that leads to a datum or from it, with the other datum, and whether it leads from it.
    fn at(&self, datum: u32) -> impl Iterator<Item = (&CoordinateOperation, u32, bool)> {
        self.0.iter().filter_map(move |own| match (own.source_datum_epsg?, own.target_datum_epsg?) {
            (from, to) if from == datum => Some((own, to, true)),
            (from, to) => (to == datum).then_some((own, from, false)),
        })
    }

    fn is_tied(&self, datum: u32) -> bool {
        let is_tie = |(own, other, _): (_, u32, _)| other == WGS_84 && !is_far(own);
        datum == WGS_84 || (has_modern_radius(datum) && self.at(datum).any(is_tie))
    }

    /// Most datums on the modern ellipsoids lie within a metre or two of WGS 84, but the Greek and the Israeli ones do not.
    fn is_modern(&self, datum: u32) -> bool {
        self.is_tied(datum)
            || (has_modern_radius(datum)
                && !self.at(datum).any(|(own, other, _)| is_far(own) && self.is_tied(other)))
    }
}

fn has_modern_radius(datum: u32) -> bool {
    proj_core::lookup_datum_epsg(datum)
        .is_some_and(|datum| datum.ellipsoid().semi_major_axis() == MODERN_RADIUS)
}

impl Shifts {
    /// Empty if it needs none, or if none is known.
    pub fn of(datum: u32) -> Self {
        let registry = Registry::open();
        if registry.is_modern(datum) {
            return Self::default();
        }
        let accuracy =
            |own: &CoordinateOperation| own.accuracy.map_or(f64::INFINITY, |accuracy| accuracy.meters);
        let compile = |(own, other, is_forward): (&CoordinateOperation, u32, bool)| {
            (accuracy(own) <= WORST_METRES && registry.is_modern(other)).then_some(())?;
            let ends = [own.source_crs_epsg?, own.target_crs_epsg?].map(|code| format!("EPSG:{code}"));
            let [from, to] = [!is_forward, is_forward].map(|end| &ends[usize::from(end)]);
            let transform = Transform::from_operation(own.id?, from, to).ok()?;
            (transform.source_crs().is_geographic() && transform.target_crs().is_geographic())
                .then(|| (own.clone(), transform))
        };
        let mut all: Vec<_> = registry.at(datum).filter_map(compile).collect();
        all.sort_by(|(one, _), (other, _)| {
            one.superseded.cmp(&other.superseded).then(accuracy(one).total_cmp(&accuracy(other)))
        });
        Self(all)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `None` where none holds.
    pub fn apply(&self, [longitude, latitude]: Position) -> Option<Position> {
        let holds = |own: &CoordinateOperation, [east, north]: [f64; 2]| {
            own.areas_of_use
                .iter()
                .any(|area| area.contains_point(Coord::new(longitude + east, latitude + north)))
        };
        let steps = [0.0, -MARGIN_DEGREES, MARGIN_DEGREES];
        let mut steps = steps.into_iter().flat_map(|east| steps.map(|north| [east, north]));
        let (_, transform) = steps.find_map(|step| self.0.iter().find(|(own, _)| holds(own, step)))?;
        transform.convert((longitude, latitude)).ok().map(Into::into)
    }
}
