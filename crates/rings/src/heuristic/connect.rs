//! The shortest-path heuristic (Takahashi and Matsuyama 1980).

use super::paths::Paths;
use proof::rings::Trenches;

/// For each edge, whether it is in a tree from the root to the wanted sites that can be reached.
pub fn tree(map: &Trenches, prices: &[f64], is_wanted: impl Fn(u32) -> bool) -> Vec<bool> {
    let mut is_due = Vec::from_iter((0..map.points().len() as u32).map(is_wanted));
    let (mut has, mut paths) = (vec![false; prices.len()], Paths::new(map));
    is_due[map.root() as usize] = false;
    paths.add_source(map.root());
    while let Some(site) = paths.nearest(|edge| Some(prices[edge]), |vertex| is_due[vertex as usize]) {
        for arc in paths.path_to(site) {
            (has[arc as usize / 2], is_due[map.head(arc) as usize]) = (true, false);
            paths.add_source(map.head(arc));
        }
    }
    has
}
