//! Which windows a variant of a map has in common with its original.

use super::{Map, Scale, Window, kernel};
use crate::graph::{EdgeId, Neighbour, Role, Vertex};
use crate::share::{Fleet, growing_pool};
use crate::{Assurance, Settings, tasks};
use search::mix;
use search::tasks::{Board, Name, Notice};
use std::collections::BTreeSet;
use std::sync::Arc;

const SIDE: u32 = 90;

/// A grid of corners, each followed by its house if it has one. A house has drops to three corners.
#[derive(Default)]
struct Town {
    links: Vec<Vec<Neighbour>>,
    roles: Vec<Role>,
    edges: EdgeId,
}

impl Town {
    fn new(seed: u64, has_house: impl Fn(u32) -> bool) -> Self {
        let (mut town, mut corners) = (Self::default(), Vec::new());
        for at in 0..SIDE * SIDE {
            corners.push(town.roles.len() as Vertex);
            town.roles.push(if at == 0 { Role::Terminal } else { Role::Junction });
            town.roles.extend(has_house(at).then_some(Role::Group));
        }
        town.links.resize(town.roles.len(), Vec::new());
        for (at, &corner) in (0..).zip(&corners) {
            let streets = [1, SIDE].map(|step| (corner, step, 3));
            let drops = [0, 1, SIDE].map(|step| (corner + 1, step, 1)).into_iter().filter(|_| has_house(at));
            for (from, step, price) in streets.into_iter().chain(drops) {
                let Some(&to) = corners.get((at + step) as usize) else { continue };
                let length = 1000 + mix(mix(seed << 32 | u64::from(at)) ^ u64::from(4 * step + price)) % 9000;
                town.join([from, to], length * u64::from(price));
            }
        }
        town
    }

    fn join(&mut self, [a, b]: [Vertex; 2], cost: u64) {
        for (from, vertex) in [(a, b), (b, a)] {
            self.links[from as usize].push(Neighbour { vertex, edge: self.edges, cost });
        }
        self.edges += 1;
    }

    fn windows(&self, assurance: Assurance) -> BTreeSet<Name> {
        let board = Arc::new(Board::default());
        board.attend();
        let fleet = Fleet { board: board.clone(), helpers: 1, runner: tasks::run::<Window> };
        let scale = Scale { window: 100, most_left: 2.0, ..Scale::default() };
        let (settings, (pool, _)) =
            (Settings::default().with_assurance(assurance), growing_pool(1, 1, fleet).unwrap());
        pool.install(|| kernel(self, scale, settings, &false.into()));
        let posted = |notice| if let Notice::Posted(tasks) = notice { tasks } else { Vec::new() };
        board.take_notices().into_iter().flat_map(posted).map(|task| task.name()).collect()
    }
}

impl Map for Town {
    fn has_lean_tolls(&self) -> bool {
        false
    }

    fn vertex_count(&self) -> usize {
        self.roles.len()
    }

    fn edge_limit(&self) -> EdgeId {
        self.edges
    }

    fn role(&self, vertex: Vertex) -> Role {
        self.roles[vertex as usize]
    }

    fn links(&self, vertex: Vertex) -> &[Neighbour] {
        &self.links[vertex as usize]
    }
}

#[test]
fn a_new_site_renumbers_the_map_and_leaves_most_windows_their_names() {
    for seed in 0..3 {
        let new = (mix(seed) % u64::from(SIDE * SIDE / 4)) as u32 * 2;
        let original = Town::new(seed, |at| at % 2 == 1).windows(Assurance::Verify);
        let variant = Town::new(seed, |at| at % 2 == 1 || at == new).windows(Assurance::Verify);
        let changed = variant.difference(&original).count();
        assert!(changed > 0 && changed < variant.len() / 5, "{changed} of {}", variant.len());
    }
}

#[test]
fn no_window_serves_another_assurance_and_none_that_goes_unchecked_is_reused() {
    let town = Town::new(0, |at| at % 2 == 1);
    let [plain, verified, certified] =
        [Assurance::Plain, Assurance::Verify, Assurance::Certify].map(|it| town.windows(it));
    assert!(!plain.is_empty() && !plain.iter().any(|name| name.is_reusable()));
    assert!(verified.is_disjoint(&certified) && verified.iter().all(|name| name.is_reusable()));
}
