//! Chooses each pass's districts.
//!
//! A *sweep* begins with a pass over every cell. Its second takes the cells along the borders that the first has left,
//! and those after it also the cells with most of the gap.

use super::cells::Cells;
use super::division::{Border, gather};
use super::survey::Survey;
use super::task::Effort;
use crate::network::Vertex;
use crate::tuning::{
    CITY_LINKS, CLOSED_LINKS, COOLING_BY_VISIT, DISTRICT_GAPS, DISTRICT_MOVES, DISTRICT_ROUNDS, HOT_SHARE,
    LEAST_PASS_CLOSING, MOST_DISTRICT_GROWTH, STALE_ROOM, STALE_WEIGHT,
};
use search::Cost;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// Both rise.
#[derive(Clone, Default)]
pub struct District {
    pub roots: Vec<Vertex>,
    pub cells: Vec<u32>,
    /// A guess at its work, in links.
    pub load: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Schedule {
    seed: u64,
    /// That have begun: sweeps, passes, and the passes of this sweep.
    sweeps: u32,
    pub passes: u32,
    stage: usize,
    /// As the last pass began, and the share of the map that it took.
    gap: Cost,
    share: f64,
    /// In this sweep: whether no district has had both cells of a border, and how many have had each cell.
    is_apart: Vec<bool>,
    visits: Vec<u8>,
}

impl Schedule {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    pub fn fits(&self, cells: &Cells) -> bool {
        self.sweeps == 0
            || [self.is_apart.len(), self.visits.len()] == [cells.borders.len(), cells.links.len()]
    }

    /// The heaviest comes first. `None` once districts would be as large as the map, or have closed the gap.
    pub fn next(&mut self, survey: &Survey, first_size: usize) -> Option<(Vec<District>, Effort)> {
        let &Survey { network, cells, cost, gap, .. } = survey;
        let size = |sweeps: u32| first_size * (1 << (sweeps - 1).min(16)).min(MOST_DISTRICT_GROWTH);
        // Where the borders of a later sweep have lost little, its hot cells may still gain.
        let has_paid = (gap as f64) < (1.0 - LEAST_PASS_CLOSING * self.share) * self.gap as f64;
        let mut districts = Vec::new();
        if self.sweeps > 0 && (has_paid || self.stage < 3) {
            districts = self.divide(survey, size(self.sweeps));
        }
        if districts.is_empty() {
            (self.sweeps, self.stage) = (self.sweeps + 1, 0);
            (self.is_apart, self.visits) = (vec![true; cells.borders.len()], vec![0; cells.links.len()]);
            districts = self.divide(survey, size(self.sweeps));
        }
        if gap == 0 || districts.is_empty() || self.sweeps > 1 && 2 * size(self.sweeps) > network.links.len()
        {
            return None;
        }
        let open = districts.iter().flat_map(|own| &own.cells).map(|&cell| cells.links[cell as usize]);
        (self.gap, self.share) = (gap, open.sum::<usize>() as f64 / network.links.len() as f64);
        self.passes += 1;
        tracing::debug!(
            self.sweeps,
            self.stage,
            districts = districts.len(),
            self.share,
            cost,
            gap,
            "a pass"
        );
        let effort = Effort {
            rounds: DISTRICT_ROUNDS * (self.sweeps + 1).min(8) / 2,
            moves: DISTRICT_MOVES[self.stage.min(3) - 1] * u64::from(self.sweeps.min(8)),
            gap: DISTRICT_GAPS * (gap as f64 / cost as f64).min(0.002),
            seed: search::mix(self.seed) ^ u64::from(self.passes),
        };
        Some((districts, effort))
    }

    /// The cells that this stage takes wherever the borders are. Each is judged with its neighbours, so they lie together.
    fn hot_cells(&self, &Survey { network, cells, ref gaps, .. }: &Survey) -> Vec<bool> {
        let mut is_hot = vec![self.stage == 0; gaps.len()];
        let own = |cell: usize| [gaps[cell] as f64, cells.links[cell] as f64];
        let mut near = Vec::from_iter((0..gaps.len()).map(|cell| own(cell).map(|own| 2.0 * own)));
        for [a, b] in cells.borders.iter().flat_map(|&([a, b], _)| [[a, b], [b, a]]) {
            (0..2).for_each(|at| near[a as usize][at] += own(b as usize)[at]);
        }
        // Basic operations are the same on every machine, and `powi` is not.
        let cooled =
            |cell: usize| (0..self.visits[cell]).fold(near[cell][0], |gap, _| gap * COOLING_BY_VISIT);
        let heat = Vec::from_iter((0..gaps.len()).map(|cell| cooled(cell) / near[cell][1]));
        let mut order = Vec::from_iter((0..gaps.len()).filter(|_| self.stage > 1));
        order.sort_by(|&a, &b| heat[b].total_cmp(&heat[a]));
        let mut room = HOT_SHARE * network.links.len() as f64;
        for cell in order {
            is_hot[cell] = room > 0.0;
            room -= cells.links[cell] as f64;
        }
        is_hot
    }

    /// For the next stage. Trees are gathered across the borders of the cells that it wants.
    fn divide(&mut self, survey: &Survey, size: usize) -> Vec<District> {
        let (&Survey { network, cells, .. }, is_first) = (survey, self.stage == 0);
        let (tree, is_hot) =
            (|cell: u32| survey.owners[cells.seeds[cell as usize] as usize], self.hot_cells(survey));
        let borders = || cells.borders.iter().zip(&self.is_apart);
        let wanted = |home: &dyn Fn(u32) -> u32| {
            let mut is_open = is_hot.clone();
            let inner = borders().filter(|&(&([a, b], _), &is_apart)| is_apart && home(a) == home(b));
            inner.flat_map(|own| own.0.0).for_each(|cell| is_open[cell as usize] = true);
            is_open
        };
        let links_of_trees = |is_open: &[bool]| {
            let mut trees = vec![[0; 2]; network.roots as usize];
            for ((&links, &is_open), cell) in cells.links.iter().zip(is_open).zip(0..) {
                trees[tree(cell) as usize][usize::from(is_open)] += links;
            }
            trees
        };
        let load = |[closed, open]: [usize; 2]| open + closed / CLOSED_LINKS;
        let border = |(&(sides, links), &is_apart): (&([u32; 2], usize), &bool)| {
            let trees = sides.map(tree);
            let draw = search::mix(u64::from(self.passes) << 32 | u64::from(trees[0] ^ trees[1])) % 64;
            let luck = if self.passes == 0 { 1.0 } else { 1.0 + draw as f64 / 64.0 };
            let is_hot = sides.iter().all(|&cell| is_hot[cell as usize]);
            let weight = STALE_WEIGHT * f64::from(is_apart && !is_first) + luck * f64::from(is_hot);
            Border { sides: trees, weight: links as f64 * weight }
        };
        let names = gather(
            borders().map(border).filter(|own| own.weight > 0.0).collect(),
            links_of_trees(&wanted(&|_| 0)).into_iter().map(load).collect(),
            [size, if is_first { size } else { STALE_ROOM * size }],
        );
        let home = |cell: u32| names[tree(cell) as usize];
        let (is_open, mut districts) = (wanted(&home), vec![District::default(); names.len()]);
        for (links, root) in
            links_of_trees(&is_open).into_iter().zip(0..).filter(|own| is_first || own.0[1] > 0)
        {
            let district = &mut districts[names[root as usize] as usize];
            district.roots.push(root);
            district.load +=
                load(links) + load(links) * (links[0] + links[1]).min(2 * CITY_LINKS) / CITY_LINKS;
        }
        for cell in (0..is_open.len() as u32).filter(|&cell| is_open[cell as usize]) {
            districts[home(cell) as usize].cells.push(cell);
            self.visits[cell as usize] = self.visits[cell as usize].saturating_add(1);
        }
        for (&([a, b], _), is_apart) in cells.borders.iter().zip(&mut self.is_apart) {
            *is_apart &= home(a) != home(b);
        }
        self.stage += 1;
        districts.retain(|own| !own.cells.is_empty());
        districts.sort_by_key(|own| Reverse(own.load));
        districts
    }
}
