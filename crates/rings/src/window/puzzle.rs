//! A window as a small map of its own, which any thread of any machine can solve.

use super::{dive, search};
use crate::Stop;
use proof::rings::{Point, Trenches};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Method {
    /// With so much work at most. It takes less if it comes to an end.
    Search(u64),
    /// With this seed. The plan that it gives may be dearer.
    Dive(u64),
}

#[derive(Serialize, Deserialize)]
pub struct Puzzle {
    edges: Vec<([u32; 2], u64)>,
    /// Each one's prize, and whether it is a group, and protected. A window knows of no shared trench.
    points: Vec<(Option<u64>, bool, bool)>,
    root: u32,
    /// For each edge, whether the plan has it now.
    start: Vec<bool>,
    method: Method,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Solved {
    /// `None` if it has found nothing new. Nobody has checked them.
    pub edges: Option<Vec<u32>>,
    /// In about nanoseconds.
    pub work: u64,
}

impl Puzzle {
    pub fn new(map: &Trenches, start: Vec<bool>, method: Method) -> Self {
        let points = map.points().iter().map(|own| (own.absence, own.is_group, own.is_protected)).collect();
        Self { edges: map.edges().to_vec(), points, root: map.root(), start, method }
    }

    pub fn solve(self, stop: Stop) -> Solved {
        let Self { edges, points, root, start, method } = self;
        let mut vertices = edges.iter().flat_map(|edge| edge.0).chain([root]);
        let is_whole = start.len() == edges.len() && vertices.all(|own| (own as usize) < points.len());
        let point =
            |(absence, is_group, is_protected)| Point { absence, is_group, is_protected, trench: None };
        let map = is_whole.then(|| Trenches::new(edges, points.into_iter().map(point).collect(), &[root]));
        let Some(Ok(map)) = map else { return Solved::default() };
        let (found, work) = match method {
            Method::Search(budget) => search::solve(map, &start, budget, stop),
            Method::Dive(seed) => dive::dive(map, seed, stop),
        };
        Solved { edges: found.filter(|own| own.has != start).map(|own| own.edges()), work }
    }
}
