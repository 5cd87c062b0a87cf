//! Small windows find the plan and most of an area's moves, at a fraction of what solving the area costs.

use crate::codec::encode;
use crate::division::{Conflict, Division};
use crate::forest::{self, Change};
use crate::map::{Map, Vertex};
use crate::moves;
use crate::round::Outputs;
use crate::subtours::distinct;
use crate::task::{self, Order, Solved};
use crate::tuning::{
    JOINT_HOPS, SPOT_HOPS, STRIP_HOPS, TILE_GAP_PPM, TILE_HOPS, TILE_JUNCTIONS, WINDOW_TIME,
};
use crate::watershed::Area;
use crate::window::Window;
use rayon::prelude::*;
use search::tasks::{Block, Task};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use steiner::{Assurance, Settings};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The true problem is solved tile by tile, all over the map.
    Tiles,
    /// Then along the borders and where the tiles disagreed.
    Joints,
    /// Areas look for moves at their prices.
    Prices,
}

pub struct Rehearsal {
    pub phase: Phase,
    /// Where a move may pay, that no wide window has looked at since.
    unseen: Vec<Vertex>,
}

pub struct Note {
    window: Window,
    is_relaxed: bool,
    conflict: Option<Conflict>,
}

struct Wish {
    area: Option<Area>,
    seeds: Vec<Vertex>,
    hops: usize,
    conflict: Option<Conflict>,
}

impl Wish {
    fn new(area: Option<Area>, seeds: Vec<Vertex>, hops: usize) -> Self {
        Self { area, seeds, hops, conflict: None }
    }
}

impl Rehearsal {
    pub fn new(phase: Phase) -> Self {
        Self { phase, unseen: Vec::new() }
    }

    /// The next round's tasks. With prices there are none once no window has anything left to find.
    pub fn tasks(&mut self, division: &mut Division, settings: Settings) -> Vec<(Task, Note)> {
        let wishes = match self.phase {
            Phase::Tiles => {
                Vec::from_iter(tiles(&division.map).into_iter().map(|it| Wish::new(None, it, TILE_HOPS)))
            }
            Phase::Joints => {
                division.stir_borders();

                let stirred = distinct(division.stirred.drain(..));
                let seeds = by_area(division, stirred);
                seeds.into_values().map(|seeds| Wish::new(None, seeds, JOINT_HOPS)).collect()
            }
            Phase::Prices => self.relaxed_wishes(division),
        };
        let (division, settings) = (&*division, settings.with_assurance(Assurance::Plain));
        let gap_ppm = (self.phase == Phase::Tiles).then_some(TILE_GAP_PPM);
        let may_part = self.phase != Phase::Tiles;
        let tasks = |Wish { area, seeds, hops, mut conflict }| {
            let windows = division.scene(area).around(&seeds, hops, may_part && conflict.is_none());
            windows.into_iter().map(move |(subproblem, window)| {
                let order = Order {
                    settings,
                    start: window.start.clone(),
                    time_limit: WINDOW_TIME.for_sites(subproblem.site_count()),
                    threads: 1,
                    needs_bound: false,
                    gap_ppm,
                    checkpoint: None,
                };
                let note = Note { window, is_relaxed: area.is_some(), conflict: conflict.take() };
                (task::task(Block::new(encode(&subproblem)), &order), note)
            })
        };
        wishes.into_par_iter().with_max_len(1).flat_map_iter(tasks).collect()
    }

    /// An area gets narrow windows round its latest changes until those find nothing, and then wide ones round all.
    fn relaxed_wishes(&mut self, division: &mut Division) -> Vec<Wish> {
        let stirred = distinct(division.stirred.drain(..));
        let spots = by_area(division, stirred.clone());
        let unseen = distinct(self.unseen.drain(..).chain(stirred)).into_iter();
        let (waiting, due) = unseen.partition(|&vertex| spots.contains_key(&division.watershed.area(vertex)));
        self.unseen = waiting;
        let strips =
            by_area(division, due).into_iter().map(|(area, it)| Wish::new(Some(area), it, STRIP_HOPS));
        let spots = spots.into_iter().map(|(area, seeds)| Wish::new(Some(area), seeds, SPOT_HOPS));
        let joint = |it: Conflict| Wish {
            area: None,
            seeds: it.vertices.clone(),
            hops: JOINT_HOPS,
            conflict: Some(it),
        };
        spots.chain(strips).chain(division.conflicts.drain(..).map(joint)).collect()
    }

    /// Unless it `may_merge`, a conflict that no better plan ends is left in the gap for now.
    pub fn learn(&mut self, division: &mut Division, outputs: Outputs<Note>, may_merge: bool) {
        let read = |(note, solved): (Note, Option<Solved>)| {
            let changes = solved.map(|solved| note.window.changes(&solved.parents(&note.window.start)));
            (changes.unwrap_or_default(), note)
        };
        let found: Vec<_> = outputs.into_par_iter().map(read).collect();
        match self.phase {
            Phase::Tiles => {
                division.mend(found.into_iter().flat_map(|(changes, _)| changes));
                self.phase = Phase::Joints;
            }
            Phase::Joints => {
                learn_moves(division, found, may_merge);
                self.phase = Phase::Prices;
                division.stir_borders();
            }
            Phase::Prices => learn_moves(division, found, may_merge),
        }
    }
}

fn learn_moves(division: &mut Division, found: Vec<(Vec<Change>, Note)>, may_merge: bool) {
    let split = |(changes, note): (Vec<_>, _)| (moves::split(&division.forest, &changes), note);
    let (mut all, mut lasting) = (Vec::new(), Vec::new());
    for (moves, note) in found.into_par_iter().map(split).collect::<Vec<(_, Note)>>() {
        if let Some(conflict) = note.conflict {
            let is_better = moves.iter().any(|changes| forest::cost_of(&division.map, changes) < 0);
            if is_better || may_merge {
                division.stirred.extend(&conflict.vertices);
                lasting.extend((!is_better).then_some(conflict));
            } else {
                division.shelved.extend(conflict.vertices);
            }
        }
        all.extend(moves.into_iter().map(|changes| (changes, note.is_relaxed)));
    }
    division.learn(all);
    lasting.iter().for_each(|conflict| division.merge(conflict));
}

fn by_area(division: &Division, vertices: Vec<Vertex>) -> BTreeMap<Area, Vec<Vertex>> {
    let mut areas = BTreeMap::<_, Vec<_>>::new();
    vertices
        .into_iter()
        .for_each(|vertex| areas.entry(division.watershed.area(vertex)).or_default().push(vertex));
    areas
}

/// All junctions, in balls that are grown breadth first.
fn tiles(map: &Map) -> Vec<Vec<Vertex>> {
    let mut is_taken = Vec::from_iter(map.vertices().map(|vertex| map.is_group(vertex)));
    let (mut tiles, mut tile) = (Vec::new(), Vec::new());
    for start in map.vertices() {
        let mut next = tile.len();
        tile.extend((!std::mem::replace(&mut is_taken[start as usize], true)).then_some(start));
        while next < tile.len() && tile.len() < TILE_JUNCTIONS {
            let neighbours = map.neighbours(tile[next]).iter().map(|next| next.vertex);
            tile.extend(neighbours.filter(|&it| !std::mem::replace(&mut is_taken[it as usize], true)));
            next += 1;
        }
        if tile.len() >= TILE_JUNCTIONS {
            tiles.push(std::mem::take(&mut tile));
        }
    }
    tiles.push(tile);
    tiles
}
