//! Areas where nothing new may be laid.

use crate::earth::{self, Position};
use crate::join::{Crowded, Index, TOUCH_METRES};
use crate::read::gis::{Dataset, Purpose, Reader, Region, is_shapefile};
use crate::{Budget, ImportError};
use geo::indexed::IntervalTreeMultiPolygon;
use geo::{Area, BoundingRect, Contains, LineLocatePoint, LineString, Polygon};

/// A line is in an area if the area lies this far on both its sides. So a border is outside, however its positions were
/// rounded, and the border between two areas is inside.
const DEPTH_METRES: f64 = 0.02;
/// A line is cut back by this, so that its ends on the two sides of a narrow area do not touch.
const CLEAR_METRES: f64 = 0.55 * TOUCH_METRES;
/// How far along a drop its first obstacle is sought.
pub const FIRST_LOOK_METRES: f64 = 16.0;
/// A ring that jumps the date line is taken the short way round, but only if it is then narrower than this.
const MOST_DEGREES_ACROSS: f64 = 10.0;

/// A hole turns against its outline.
pub type Rings = Vec<Vec<Position>>;

pub struct Areas {
    pub all: Vec<Rings>,
    rings: Vec<Ring>,
    boxes: Index<usize>,
    borders: Index<[Position; 2]>,
}

struct Ring {
    area: usize,
    part: usize,
    size: f64,
    /// 1 or -1.
    turn: i32,
    middle: Position,
    inside: IntervalTreeMultiPolygon<f64>,
}

impl Areas {
    pub fn read(dataset: Option<&Dataset>, reader: Reader, region: &Region) -> Result<Self, ImportError> {
        let areas =
            dataset.map_or(Ok(Vec::new()), |dataset| reader.read_near(dataset, Purpose::Areas, region))?;
        let areas = Self::new(areas.into_iter().map(|(geometry, _)| geometry.parts).collect())?;
        let is_shapefile = dataset.is_some_and(|dataset| is_shapefile(dataset.file.bytes, reader.budget));
        if is_shapefile { areas.with_holes_turned(reader.budget) } else { Ok(areas) }
    }

    /// Only its turn tells a Shapefile's hole from an outline, and some programs get that wrong. A ring that lies wholly in what
    /// the larger ones of its area cover can only be a hole, and a GIS shows it as one.
    fn with_holes_turned(mut self, budget: &Budget) -> Result<Self, ImportError> {
        let mut wrong = Vec::new();
        for own in self.rings.iter().filter(|own| self.all[own.area].len() > 1) {
            let is_larger = |other: &Ring| other.area == own.area && other.size > own.size;
            let mut is_covered = true;
            for &at in &self.all[own.area][own.part] {
                budget.go_on()?;
                let around = self.around(at)?.filter(|other| is_larger(other));
                is_covered = around.map(|other| other.turn).sum::<i32>().signum() == own.turn;
                if !is_covered {
                    break;
                }
            }
            wrong.extend(is_covered.then_some((own.area, own.part)));
        }
        wrong.iter().for_each(|&(area, part)| self.all[area][part].reverse());
        if wrong.is_empty() { Ok(self) } else { Self::new(self.all) }
    }

    pub fn new(all: Vec<Rings>) -> Result<Self, ImportError> {
        let (mut rings, mut boxes, mut borders) = (Vec::new(), Vec::new(), Vec::new());
        for (area, parts) in all.iter().cloned().enumerate() {
            for (part, ring) in parts.into_iter().enumerate() {
                let unbroken = earth::unbroken(&ring);
                let (jumps, ring) = (unbroken != ring, Polygon::new(LineString::from(unbroken), Vec::new()));
                let Some(bounds) = ring.bounding_rect().filter(|_| ring.exterior().0.len() > 3) else {
                    continue;
                };
                if bounds.width() > 180.0 || (jumps && !(1e-9..MOST_DEGREES_ACROSS).contains(&bounds.width()))
                {
                    return Err(ImportError("an area to avoid spans over half the world; cut it up".into()));
                }
                boxes.push(([bounds.min().into(), bounds.max().into()], rings.len()));
                borders.extend(ring.exterior().lines().map(|side| [side.start.into(), side.end.into()]));
                let (turn, middle) = (ring.signed_area().signum() as i32, bounds.center().into());
                let (size, inside) = (ring.unsigned_area(), IntervalTreeMultiPolygon::new(&ring.into()));
                rings.push(Ring { area, part, size, turn, middle, inside });
            }
        }
        let borders = Index::new(borders.into_iter().map(|side| (side, side))).for_wide_searches();
        Ok(Self { all, rings, boxes: Index::new(boxes.into_iter()), borders })
    }

    fn around(&self, position: Position) -> Result<impl Iterator<Item = &Ring>, Crowded> {
        let near = self.boxes.within([position; 2])?.into_iter().map(|ring| &self.rings[ring]);
        Ok(near.filter(move |ring| {
            ring.inside.contains(&geo::Coord::from(earth::beside(ring.middle, position)))
        }))
    }

    fn holds(&self, position: Position) -> Result<bool, Crowded> {
        let mut turns: Vec<_> = self.around(position)?.map(|ring| (ring.area, ring.turn)).collect();
        turns.sort_unstable();
        Ok(turns
            .chunk_by(|one, other| one.0 == other.0)
            .any(|own| own.iter().map(|own| own.1).sum::<i32>() != 0))
    }

    /// Whether they hold both sides of a place, on a line that has this heading in metres.
    fn flank(&self, at: Position, [east, north]: [f64; 2]) -> Result<bool, Crowded> {
        let (scale, depth) = (earth::metres_per_degree(at), DEPTH_METRES / east.hypot(north));
        let side =
            |sign: f64| [at[0] + sign * north * depth / scale[0], at[1] - sign * east * depth / scale[1]];
        Ok(depth.is_finite() && self.holds(side(1.0))? && self.holds(side(-1.0))?)
    }

    /// Whether no straight line leads out from a place.
    pub fn surround(&self, at: Position) -> Result<bool, Crowded> {
        Ok(self.flank(at, [1.0, 0.0])? && self.flank(at, [0.0, 1.0])?)
    }

    /// At least the borders in the box with these corners.
    pub fn sides(&self, corners: [Position; 2]) -> Result<Vec<[Position; 2]>, Crowded> {
        self.borders.within(corners)
    }

    /// What is left of a polyline, and a place where it was inside, if there is one.
    pub fn clip(&self, polyline: Vec<Position>) -> Result<(Vec<Vec<Position>>, Option<Position>), Crowded> {
        if self.rings.is_empty() {
            return Ok((vec![polyline], None));
        }
        let (mut runs, mut inside, mut was_inside) = (Vec::<(Vec<Position>, [bool; 2])>::new(), None, None);
        for leg in polyline.windows(2).map(|leg| [leg[0], leg[1]]).filter(|leg| leg[0] != leg[1]) {
            let heading = heading(leg);
            for step in self.stops(leg, 1.0)?.windows(2).map(|step| [step[0], step[1]]) {
                let middle = earth::between(step, 0.5);
                let is_inside = self.flank(middle, heading)?;
                inside = inside.or(is_inside.then_some(middle));
                match (was_inside.replace(is_inside), is_inside, runs.last_mut()) {
                    (Some(false), false, Some((run, _))) => run.push(step[1]),
                    (Some(false), true, Some((_, is_cut))) => is_cut[1] = true,
                    (was_inside, false, _) => runs.push((step.into(), [was_inside.is_some(), false])),
                    _ => {}
                }
            }
        }
        let runs = runs.into_iter().map(|(mut run, is_cut)| {
            for is_cut in is_cut {
                run.reverse();
                if is_cut {
                    cut_back(&mut run);
                }
            }
            run
        });
        Ok((runs.filter(|run| run.len() > 1).collect(), inside))
    }

    pub fn blocks(&self, leg: [Position; 2]) -> Result<bool, Crowded> {
        if self.rings.is_empty() || leg[0] == leg[1] {
            return Ok(false);
        }
        // Among many areas a long line meets one soon, so it is followed ever further.
        let (heading, mut seen) = (heading(leg), 0);
        let mut share = FIRST_LOOK_METRES / heading[0].hypot(heading[1]);
        loop {
            let stops = self.stops(leg, share)?;
            for step in stops.windows(2).skip(seen) {
                if self.flank(earth::between([step[0], step[1]], 0.5), heading)? {
                    return Ok(true);
                }
            }
            if share >= 1.0 {
                return Ok(false);
            }
            (seen, share) = (stops.len() - 1, 2.0 * share);
        }
    }

    /// Its ends, and in order between them wherever it crosses a border. Those beyond this share of it are left out.
    fn stops(&self, leg @ [from, to]: [Position; 2], most: f64) -> Result<Vec<Position>, Crowded> {
        let line = geo::Line::new(from, earth::beside(from, to));
        let crossing =
            |side| line.line_locate_point(&earth::beside(from, earth::intersection(leg, side)?).into());
        let last = if most < 1.0 { earth::between(leg, most) } else { to };
        let mut shares: Vec<_> =
            self.borders.within([from, last])?.into_iter().filter_map(crossing).collect();
        shares.retain(|&share| 0.0 < share && share < most.min(1.0));
        shares.sort_by(f64::total_cmp);
        Ok([from]
            .into_iter()
            .chain(shares.into_iter().map(|share| earth::between(leg, share)))
            .chain((most >= 1.0).then_some(to))
            .collect())
    }
}

/// In metres east and north.
fn heading([from, to]: [Position; 2]) -> [f64; 2] {
    let (scale, to) = (earth::metres_per_degree(from), earth::beside(from, to));
    [0, 1].map(|axis| (to[axis] - from[axis]) * scale[axis])
}

fn cut_back(run: &mut Vec<Position>) {
    let Some(mut end) = run.pop() else { return };
    let mut left = CLEAR_METRES;
    while let Some(&before) = run.last() {
        let metres = earth::metres(before, end);
        if metres > left {
            return run.push(earth::between([end, before], left / metres));
        }
        (end, left) = (before, left - metres);
        run.pop();
    }
}
