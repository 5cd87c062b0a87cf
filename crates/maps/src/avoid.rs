//! Areas where nothing new may be laid.

use crate::ImportError;
use crate::earth::{self, Position};
use crate::gis::{Dataset, Purpose, Reader};
use crate::join::{Crowded, Index};
use geo::indexed::IntervalTreeMultiPolygon;
use geo::line_intersection::{LineIntersection, line_intersection};
use geo::{BoundingRect, Contains, LineLocatePoint, LineString, Polygon};

/// What lies inside an odd number of them is inside the area.
pub type Rings = Vec<Vec<Position>>;

pub struct Areas {
    pub all: Vec<Rings>,
    /// Each with the number of its area.
    rings: Vec<(usize, IntervalTreeMultiPolygon<f64>)>,
    boxes: Index<usize>,
    borders: Index<[Position; 2]>,
}

impl Areas {
    pub fn read(dataset: Option<&Dataset>, reader: Reader) -> Result<Self, ImportError> {
        let areas = dataset.map_or(Ok(Vec::new()), |dataset| reader.read_all(dataset, Purpose::Areas))?;
        Self::new(areas.into_iter().map(|(geometry, _)| geometry.parts).collect())
    }

    pub fn new(all: Vec<Rings>) -> Result<Self, ImportError> {
        let (mut rings, mut boxes, mut borders) = (Vec::new(), Vec::new(), Vec::new());
        for (area, parts) in all.iter().cloned().enumerate() {
            for ring in parts {
                let ring = Polygon::new(LineString::from(ring), Vec::new());
                let Some(bounds) = ring.bounding_rect().filter(|_| ring.exterior().0.len() > 3) else {
                    continue;
                };
                if bounds.width() > 180.0 {
                    return Err(ImportError("an area to avoid spans over half the world; cut it up".into()));
                }
                boxes.push(([bounds.min().into(), bounds.max().into()], rings.len()));
                borders.extend(ring.exterior().lines().map(|side| [side.start.into(), side.end.into()]));
                rings.push((area, IntervalTreeMultiPolygon::new(&ring.into())));
            }
        }
        let borders = Index::new(borders.into_iter().map(|side| (side, side)));
        Ok(Self { all, rings, boxes: Index::new(boxes.into_iter()), borders })
    }

    /// A border is outside.
    fn holds(&self, position: Position) -> Result<bool, Crowded> {
        let near = self.boxes.within([position; 2])?.into_iter().map(|ring| &self.rings[ring]);
        let mut areas: Vec<_> =
            near.filter(|ring| ring.1.contains(&geo::Coord::from(position))).map(|ring| ring.0).collect();
        areas.sort_unstable();
        Ok(areas.chunk_by(PartialEq::eq).any(|rings| rings.len() % 2 == 1))
    }

    /// What is left of a polyline, and a place where it was inside, if there is one.
    pub fn clip(&self, polyline: Vec<Position>) -> Result<(Vec<Vec<Position>>, Option<Position>), Crowded> {
        if self.rings.is_empty() {
            return Ok((vec![polyline], None));
        }
        let (mut runs, mut inside) = (Vec::<Vec<Position>>::new(), None);
        for leg in polyline.windows(2).map(|leg| [leg[0], leg[1]]) {
            for step in self.stops(leg)?.windows(2).map(|step| [step[0], step[1]]) {
                let middle = earth::between(step, 0.5);
                match runs.last_mut() {
                    _ if self.holds(middle)? => inside = inside.or(Some(middle)),
                    Some(run) if run.last() == Some(&step[0]) => run.push(step[1]),
                    _ => runs.push(step.into()),
                }
            }
        }
        Ok((runs, inside))
    }

    pub fn blocks(&self, leg: [Position; 2]) -> Result<bool, Crowded> {
        Ok(self.clip(leg.into())?.1.is_some())
    }

    /// Its ends, and in order between them wherever it crosses a border.
    fn stops(&self, leg @ [from, to]: [Position; 2]) -> Result<Vec<Position>, Crowded> {
        let line = geo::Line::new(from, to);
        let crossing =
            |[one, other]: [Position; 2]| match line_intersection(line, geo::Line::new(one, other))? {
                LineIntersection::SinglePoint { intersection, .. } => {
                    line.line_locate_point(&intersection.into())
                }
                LineIntersection::Collinear { .. } => None,
            };
        let mut shares: Vec<_> = self.borders.within(leg)?.into_iter().filter_map(crossing).collect();
        shares.retain(|&share| 0.0 < share && share < 1.0);
        shares.sort_by(f64::total_cmp);
        Ok([from]
            .into_iter()
            .chain(shares.into_iter().map(|share| earth::between(leg, share)))
            .chain([to])
            .collect())
    }
}
