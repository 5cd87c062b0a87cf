//! An R-tree with a limit on its work. Long lines have large boxes, so a hostile file could make every search
//! visit every segment.

use super::tree::{Sides, Tree, sides};
use crate::ImportError;
use crate::earth::{self, Position};
use smallvec::SmallVec;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

/// Enough for every pair of 300 towns to have a straight line.
const FREE_VISITS: usize = 30_000_000;
/// On average. Real roads need far fewer.
const VISITS_PER_SEARCH: usize = 500;

const ACCOUNTS: usize = 64;

/// So much overlaps around here that joining it would take more than linear time or memory.
#[derive(Debug)]
pub struct Crowded(pub Position);

impl Crowded {
    /// Of a search that is as wide as the sites' reach.
    pub fn by_reach(self, metres: f64) -> ImportError {
        ImportError(format!(
            "a reach of {metres} m is too wide for so dense a map, since too much lies within reach of each site; \
             use a shorter reach, or fewer sites"
        ))
    }
}

impl From<Crowded> for ImportError {
    fn from(Crowded([longitude, latitude]): Crowded) -> Self {
        Self(format!(
            "too many lines lie on one another near lat {latitude:.6}, lon {longitude:.6}; remove those that are repeated"
        ))
    }
}

/// It lists what it finds in the order in which it was given.
pub struct Index<T> {
    tree: Tree<T>,
    /// `None` if it is empty.
    bounds: Option<Sides>,
    /// By thread. With one for all, they would take turns at its cache line.
    accounts: Vec<SparedVisits>,
    visits_per_search: usize,
}

#[derive(Default)]
#[repr(align(64))]
struct SparedVisits(AtomicI64);

/// A search that is made ahead of its turn, unless it would be long. It counts against the limit only when it is finished, so
/// the limit is met at the same place on any number of threads.
pub(super) struct Glance<T> {
    corners: [Position; 2],
    outcome: Option<(Vec<T>, usize)>,
}

impl<T: Copy + Send + Sync> Index<T> {
    /// Each leads the short way round, so its box may pass the date line.
    pub fn new(segments: impl Iterator<Item = ([Position; 2], T)>) -> Self {
        let segments = Vec::from_iter(segments);
        Self::of(segments.len(), |place| segments[place])
    }

    /// The same of so many, which all threads fetch.
    pub fn of(count: usize, segment: impl Fn(usize) -> ([Position; 2], T) + Sync) -> Self {
        let tree = Tree::new(count, |place| {
            let ([from, to], item) = segment(place);
            (sides([from, earth::beside(from, to)]), item)
        });
        Self {
            bounds: tree.bounds(),
            tree,
            accounts: (0..ACCOUNTS).map(|_| SparedVisits::default()).collect(),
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

    /// The same in any order, with no list.
    pub fn each_around(
        &self,
        centre: Position,
        metres: f64,
        mut found: impl FnMut(&T),
    ) -> Result<(), Crowded> {
        let corners = widened([centre; 2], metres);
        let visits = self.visit(corners, usize::MAX, |own| found(&own.1));
        self.pay(visits).then_some(()).ok_or(Crowded(corners[0]))
    }

    /// The same, from a segment.
    pub fn along(&self, segment: [Position; 2], metres: f64) -> Result<Vec<T>, Crowded> {
        self.finish(Glance { corners: widened(segment, metres), outcome: None })
    }

    /// Everything whose box meets the box with these corners.
    #[inline]
    pub fn within(&self, corners: [Position; 2]) -> Result<Vec<T>, Crowded> {
        if self.bounds.is_none() {
            return Ok(Vec::new());
        }
        self.finish(Glance { corners: earth::bounds(corners), outcome: None })
    }

    pub(super) fn glance_around(&self, centre: Position, metres: f64) -> Glance<T> {
        self.glance(widened([centre; 2], metres))
    }

    pub(super) fn glance_within(&self, corners: [Position; 2]) -> Glance<T> {
        self.glance(earth::bounds(corners))
    }

    fn glance(&self, corners: [Position; 2]) -> Glance<T> {
        let outcome = Some(self.search(corners, self.visits_per_search));
        Glance { corners, outcome: outcome.filter(|&(_, visits)| visits <= self.visits_per_search) }
    }

    pub(super) fn finish(&self, Glance { corners, outcome }: Glance<T>) -> Result<Vec<T>, Crowded> {
        let (found, visits) = outcome.unwrap_or_else(|| self.search(corners, usize::MAX));
        if self.pay(visits) { Ok(found) } else { Err(Crowded(corners[0])) }
    }

    /// Whether it has surely found nothing. It then counts against the limit, and need not be finished.
    pub(super) fn dismiss(&self, glance: Glance<T>) -> bool {
        glance.outcome.is_some_and(|(found, visits)| found.is_empty() && self.pay(visits))
    }

    /// Also returns its visits.
    fn search(&self, corners: [Position; 2], most_visits: usize) -> (Vec<T>, usize) {
        let mut found = SmallVec::<[_; 16]>::new();
        let visits = self.visit(corners, most_visits, |&own| found.push(own));
        found.sort_unstable_by_key(|own| own.0);
        (found.iter().map(|own| own.1).collect(), visits)
    }

    /// Returns its visits.
    fn visit(
        &self,
        [low, high]: [Position; 2],
        most_visits: usize,
        mut found: impl FnMut(&(u32, T)),
    ) -> usize {
        let mut visits = 0;
        let mut look = |west: f64, east: f64| {
            if self.bounds.is_some_and(|own| own[0] <= east && west <= own[2]) {
                self.tree.search(
                    &sides([[west, low[1]], [east, high[1]]]),
                    (&mut visits, most_visits),
                    &mut found,
                );
            }
        };
        // Near a pole a search goes all the way round, and would find things twice.
        match high[0] - low[0] >= 180.0 {
            true => look(-360.0, 360.0),
            false => [0.0, -360.0, 360.0].into_iter().for_each(|turn| look(low[0] + turn, high[0] + turn)),
        }
        visits
    }

    /// Whether the searches so far, with one of so many visits, are within the limit.
    fn pay(&self, visits: usize) -> bool {
        let spared = self.visits_per_search as i64 - visits as i64;
        self.accounts[rayon::current_thread_index().unwrap_or(0) % ACCOUNTS].0.fetch_add(spared, Relaxed);
        spared >= 0
            || self.accounts.iter().map(|own| own.0.load(Relaxed)).sum::<i64>() > -(FREE_VISITS as i64)
    }
}

impl<T> Glance<T> {
    /// Whoever finishes it must still do the same, in case it was given up.
    pub fn keeping(mut self, is_wanted: impl Fn(&T) -> bool) -> Self {
        if let Some((found, _)) = &mut self.outcome {
            found.retain(is_wanted);
            found.shrink_to_fit();
        }
        self
    }
}

/// The corners of a box round a segment, with so many metres to spare.
fn widened([from, to]: [Position; 2], metres: f64) -> [Position; 2] {
    // The ellipsoid's degrees are up to 0.6% shorter.
    let [across, up] = earth::metres_per_degree(from).map(|per_degree| 1.01 * metres / per_degree);
    let [[west, south], [east, north]] = earth::bounds([from, to]);
    [[west - across, south - up], [east + across, north + up]]
}

#[test]
fn an_index_of_any_size_finds_what_a_scan_does() {
    use rand::{Rng, SeedableRng};
    let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(1);
    // Astride the date line, and on a grid, so that many boxes only touch.
    let mut corners = || {
        let [x, y, width, height] =
            [1024, 1024, 16, 16].map(|steps| f64::from(dice.random_range(0..steps)) / 512.0);
        [[179.0 + x, y], [179.0 + x + width, y + height]]
    };
    for count in [0, 1, 8, 9, 64, 65, 513, 40_000] {
        let boxes = Vec::from_iter((0..count).map(|_| corners()));
        let index = Index::new(boxes.iter().map(|own| own.map(earth::wrapped)).zip(0..));
        for round in 0..300 {
            let [low, high] = boxes.get(round).copied().unwrap_or_else(&mut corners);
            let meets = |&own: &usize| {
                (0..2).all(|axis| boxes[own][0][axis] <= high[axis] && low[axis] <= boxes[own][1][axis])
            };
            let found = index.within([low, high].map(earth::wrapped)).unwrap();
            assert_eq!(found, Vec::from_iter((0..count).filter(meets)));
        }
        assert_eq!(index.around([0.0; 2], f64::INFINITY).unwrap(), Vec::from_iter(0..count));
    }
}
