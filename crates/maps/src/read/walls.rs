//! A building's walls on a plane. Where there are many, a question is put only to those that it may concern.

use geo::{Coord, Line};
use rstar::primitives::{self, GeomWithData};
use rstar::{AABB, PointDistance, RTree};
use std::borrow::Cow;

const MOST_WITHOUT_INDEX: usize = 64;
/// More than the index's distances differ from its callers'.
const SLACK_METRES: f64 = 1e-6;

type Entry = GeomWithData<primitives::Line<[f64; 2]>, usize>;

#[derive(Default)]
pub(super) struct Walls {
    pub all: Vec<Line>,
    index: Option<Box<RTree<Entry>>>,
}

pub(super) static NONE: Walls = Walls { all: Vec::new(), index: None };

impl Walls {
    pub fn new(all: Vec<Line>) -> Self {
        let entry = |(number, wall): (usize, &Line)| {
            // The library would divide by a length of 0.
            let end =
                [wall.end.x + if wall.start == wall.end { SLACK_METRES / 2.0 } else { 0.0 }, wall.end.y];
            Entry::new(primitives::Line::new(wall.start.into(), end), number)
        };
        let index = || RTree::bulk_load(all.iter().enumerate().map(entry).collect()).into();
        Self { index: (all.len() > MOST_WITHOUT_INDEX).then(index), all }
    }

    /// At least those within so many metres of a line, in their order.
    pub fn near(&self, line: Line, metres: f64) -> Cow<'_, [Line]> {
        let Some(index) = &self.index else { return Cow::Borrowed(&self.all) };
        let (area, margin) = (geo::Rect::new(line.start, line.end), Coord::from([metres + SLACK_METRES; 2]));
        let area = AABB::from_corners((area.min() - margin).into(), (area.max() + margin).into());
        let mut numbers = Vec::from_iter(index.locate_in_envelope_intersecting(area).map(|entry| entry.data));
        numbers.sort_unstable();
        numbers.into_iter().map(|number| self.all[number]).collect()
    }

    /// The nearest to a spot is no further than this.
    pub fn range(&self, spot: Coord) -> f64 {
        let nearest = self.index.as_ref().and_then(|index| index.nearest_neighbor(spot.into()));
        nearest.map_or(f64::INFINITY, |wall| wall.distance_2(&spot.into()).sqrt())
    }
}
