//! Shapes of OGC's Simple Features, curves included, as points, polylines or rings. Heights and measures are left out.

use super::arcs;
use super::geometry::{Geometry, Shape, wind};
use super::purpose::Purpose;
use crate::earth::Position;
use geozero::GeomProcessor;
use geozero::error::{GeozeroError, Result as Processed};

/// The libraries recurse with no limit.
pub const MOST_DEPTH: usize = 16;
/// A few bytes of an arc make many positions.
const MOST_ON_ARCS: usize = 200_000;

impl Purpose {
    /// Two members of a collection, as one. Clipping or mending leaves specks beside a line, and lines beside an area, and KML
    /// gives an area a point for its label. So of the shapes that suit, those with the most dimensions are kept.
    pub(super) fn merge(self, mut one: Geometry, other: Geometry) -> Geometry {
        let rank = |own: &Geometry| {
            own.parts.iter().any(|part| !part.is_empty()).then_some((self.takes(own.shape), own.shape))
        };
        match (rank(&one), rank(&other)) {
            // A river bars the way whether it is drawn as a line or by its banks.
            (Some((true, first)), Some((true, second))) if self == Self::Barriers => {
                one.shape = first.min(second);
                one.parts.extend(other.parts);
            }
            (first, second) if first == second => one.parts.extend(other.parts),
            (first, second) if first < second => one = other,
            _ => {}
        }
        one
    }
}

pub fn of_geopackage(mut blob: &[u8], purpose: Purpose) -> Result<Option<Geometry>, String> {
    Parts::of(purpose, |parts| geozero::wkb::process_gpkg_geom(&mut blob, parts))
}

/// The library's own builder reserves whatever a damaged count asks for, and has no curves.
#[derive(Default)]
pub struct Parts {
    purpose: Purpose,
    geometry: Option<Geometry>,
    /// The point, line or ring that is being read.
    part: Vec<Position>,
    /// Where in that the present arc began.
    arc: usize,
    on_arcs: usize,
    is_polygon: bool,
    /// The lines of a compound curve are one line, or one ring.
    is_compound: bool,
    depth: usize,
    /// EPSG's code, if the shape bears one.
    pub system: Option<u32>,
}

impl Parts {
    pub fn of(
        purpose: Purpose,
        read: impl FnOnce(&mut Self) -> Processed<()>,
    ) -> Result<Option<Geometry>, String> {
        let mut parts = Self { purpose, ..Self::default() };
        read(&mut parts).map(|()| parts.geometry).map_err(|error| match error {
            GeozeroError::Geometry(fault) => fault,
            error => error.to_string(),
        })
    }

    fn end(&mut self, shape: Shape) -> Processed<()> {
        let own = Geometry { shape, parts: vec![std::mem::take(&mut self.part)] };
        self.geometry =
            self.geometry.take().into_iter().chain([own]).reduce(|one, other| self.purpose.merge(one, other));
        Ok(())
    }
}

pub fn refusal(fault: &str) -> GeozeroError {
    GeozeroError::Geometry(fault.into())
}

impl GeomProcessor for Parts {
    fn srid(&mut self, code: Option<i32>) -> Processed<()> {
        self.system = code.and_then(|code| code.try_into().ok());
        Ok(())
    }

    fn xy(&mut self, x: f64, y: f64, index: usize) -> Processed<()> {
        if !(self.is_compound && index == 0 && self.part.last() == Some(&[x, y])) {
            self.part.push([x, y]);
        }
        self.arc = if index == 0 { self.part.len() - 1 } else { self.arc };
        Ok(())
    }

    fn point_end(&mut self, _: usize) -> Processed<()> {
        self.end(Shape::Point)
    }

    fn multipoint_end(&mut self, _: usize) -> Processed<()> {
        self.end(Shape::Point)
    }

    fn linestring_end(&mut self, _: bool, index: usize) -> Processed<()> {
        if self.is_compound {
            return Ok(());
        }
        if self.is_polygon {
            wind(&mut self.part, index == 0);
        }
        self.end(if self.is_polygon { Shape::Area } else { Shape::Line })
    }

    fn circularstring_begin(&mut self, _: usize, _: usize) -> Processed<()> {
        self.arc = self.part.len();
        Ok(())
    }

    fn circularstring_end(&mut self, index: usize) -> Processed<()> {
        let arc = self.part.split_off(self.arc);
        if !arc.is_empty() && (arc.len() < 3 || arc.len().is_multiple_of(2)) {
            return Err(refusal("an arc needs three points, and two more for each that follows it"));
        }
        for position in arcs::polyline(&arc) {
            self.part.push(position);
            self.on_arcs += 1;
            if self.on_arcs > MOST_ON_ARCS {
                return Err(refusal("it has too many arcs; split it"));
            }
        }
        self.linestring_end(false, index)
    }

    fn compoundcurve_begin(&mut self, _: usize, _: usize) -> Processed<()> {
        let is_nested = std::mem::replace(&mut self.is_compound, true);
        if is_nested { Err(refusal("a compound curve holds another")) } else { Ok(()) }
    }

    fn compoundcurve_end(&mut self, index: usize) -> Processed<()> {
        self.is_compound = false;
        self.linestring_end(false, index)
    }

    fn polygon_begin(&mut self, _: bool, _: usize, _: usize) -> Processed<()> {
        self.is_polygon = true;
        Ok(())
    }

    fn polygon_end(&mut self, _: bool, _: usize) -> Processed<()> {
        self.is_polygon = false;
        Ok(())
    }

    fn curvepolygon_begin(&mut self, rings: usize, index: usize) -> Processed<()> {
        self.polygon_begin(false, rings, index)
    }

    fn curvepolygon_end(&mut self, index: usize) -> Processed<()> {
        self.polygon_end(false, index)
    }

    fn triangle_begin(&mut self, is_tagged: bool, rings: usize, index: usize) -> Processed<()> {
        self.polygon_begin(is_tagged, rings, index)
    }

    fn triangle_end(&mut self, is_tagged: bool, index: usize) -> Processed<()> {
        self.polygon_end(is_tagged, index)
    }

    fn geometrycollection_begin(&mut self, _: usize, _: usize) -> Processed<()> {
        self.depth += 1;
        if self.depth > MOST_DEPTH { Err(refusal("its collections are nested too deeply")) } else { Ok(()) }
    }

    fn geometrycollection_end(&mut self, _: usize) -> Processed<()> {
        self.depth -= 1;
        Ok(())
    }
}
