//! An R-tree with a limit on its work. Long lines have large boxes, so a hostile file could make every search
//! visit every segment.

use crate::ImportError;
use crate::earth::{self, Position};
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{AABB, Envelope, RTree, RTreeObject, SelectionFunction};
use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Enough for every pair of 300 towns to have a straight line.
const FREE_VISITS: usize = 30_000_000;
/// On average. Real roads need far fewer.
const VISITS_PER_SEARCH: usize = 500;

/// So much overlaps around here that joining it would take more than linear time or memory.
#[derive(Debug)]
pub struct Crowded(pub Position);

impl From<Crowded> for ImportError {
    fn from(Crowded([longitude, latitude]): Crowded) -> Self {
        Self(format!(
            "too many lines lie on one another near lat {latitude:.6}, lon {longitude:.6}; remove those that are repeated"
        ))
    }
}

type Entry<T> = GeomWithData<Rectangle<Position>, T>;

pub struct Index<T> {
    tree: RTree<Entry<T>>,
    visits_left: AtomicUsize,
    visits_per_search: usize,
}

struct Search<'a> {
    area: AABB<Position>,
    visits: &'a Cell<usize>,
}

impl<T: Copy> Index<T> {
    /// Each leads the short way round, so its box may pass the date line.
    pub fn new(segments: impl Iterator<Item = ([Position; 2], T)>) -> Self {
        let entry = |([from, to], item): ([Position; 2], T)| {
            Entry::new(Rectangle::from_corners(from, earth::beside(from, to)), item)
        };
        let entries = segments.map(entry);
        Self {
            tree: RTree::bulk_load(entries.collect()),
            visits_left: AtomicUsize::new(FREE_VISITS),
            visits_per_search: VISITS_PER_SEARCH,
        }
    }

    /// For searches that span whole districts.
    pub fn for_wide_searches(self) -> Self {
        Self { visits_per_search: 40 * VISITS_PER_SEARCH, ..self }
    }

    /// At least everything within so many metres.
    pub fn around(&self, centre: Position, metres: f64) -> Result<Vec<T>, Crowded> {
        self.along([centre; 2], metres)
    }

    /// The same, from a segment.
    pub fn along(&self, [from, to]: [Position; 2], metres: f64) -> Result<Vec<T>, Crowded> {
        // The ellipsoid's degrees are up to 0.6% shorter.
        let steps = earth::metres_per_degree(from).map(|per_degree| 1.01 * metres / per_degree);
        let [low, high] = earth::bounds([from, to]);
        self.search([0, 1].map(|axis| low[axis] - steps[axis]), [0, 1].map(|axis| high[axis] + steps[axis]))
    }

    /// Everything whose box meets the box with these corners.
    pub fn within(&self, corners: [Position; 2]) -> Result<Vec<T>, Crowded> {
        let [low, high] = earth::bounds(corners);
        self.search(low, high)
    }

    fn search(&self, low: Position, high: Position) -> Result<Vec<T>, Crowded> {
        let turn =
            |degrees: f64| AABB::from_corners([low[0] + degrees, low[1]], [high[0] + degrees, high[1]]);
        // Near a pole a search goes all the way round, and would find things twice.
        let everywhere =
            (high[0] - low[0] >= 180.0).then(|| AABB::from_corners([-360.0, low[1]], [360.0, high[1]]));
        let turns = [0.0, -360.0, 360.0].map(turn).into_iter().filter(|_| everywhere.is_none());
        let (mut found, visits) = (Vec::new(), &Cell::new(0));
        for area in turns.chain(everywhere).filter(|area| area.intersects(&self.tree.root().envelope())) {
            let search = Search { area, visits };
            found.extend(self.tree.locate_with_selection_function(search).map(|entry| entry.data));
        }
        let after = |left: usize| left.saturating_add(self.visits_per_search).saturating_sub(visits.get());
        if after(self.visits_left.update(Relaxed, Relaxed, after)) == 0 {
            Err(Crowded(low))
        } else {
            Ok(found)
        }
    }
}

impl Search<'_> {
    fn visit(&self, bounds: &AABB<Position>) -> bool {
        self.visits.update(|visits| visits + 1);
        self.area.intersects(bounds)
    }
}

impl<T> SelectionFunction<Entry<T>> for Search<'_> {
    fn should_unpack_parent(&self, bounds: &AABB<Position>) -> bool {
        self.visit(bounds)
    }

    fn should_unpack_leaf(&self, entry: &Entry<T>) -> bool {
        self.visit(&entry.envelope())
    }
}
