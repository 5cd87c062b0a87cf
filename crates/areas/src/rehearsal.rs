//! Small windows find most of an area's moves, at a fraction of what solving the area costs.

use crate::codec::encode;
use crate::division::{Conflict, Division};
use crate::map::Vertex;
use crate::moves;
use crate::round::Outputs;
use crate::subtours::distinct;
use crate::task::{self, Order};
use crate::tuning::{JOINT_HOPS, JOINT_PASSES, SPOT_HOPS, STRIP_HOPS, WINDOW_TIME};
use crate::watershed::Area;
use crate::window::Window;
use rayon::prelude::*;
use search::tasks::{Block, Task};
use std::collections::BTreeMap;
use steiner::{Assurance, Settings};

#[derive(Default)]
pub struct Rehearsal {
    /// Where the true problem is to be solved, on both sides of a border.
    joints: Vec<Vec<Vertex>>,
    /// How often the borders that those change are looked at again.
    passes: usize,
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

impl Rehearsal {
    /// For a plan that was put together at these seams, and whose borders have no prices.
    pub fn first(division: &Division, seams: Vec<Vertex>) -> Self {
        let borders = division.borders(division.map.vertices().into_par_iter());
        let mut joints = Vec::from_iter(borders.into_values());
        joints.extend(by_area(division, seams.into_iter()).into_values());
        Self { joints, passes: JOINT_PASSES, unseen: Vec::new() }
    }

    /// The next round's tasks. There are none once no window has anything left to find.
    pub fn tasks(&mut self, division: &mut Division, settings: Settings) -> Vec<(Task, Note)> {
        let wishes =
            if self.passes > 0 { self.joint_wishes(division) } else { self.relaxed_wishes(division) };
        let settings = settings.with_assurance(Assurance::Plain);
        let task = |Wish { area, seeds, hops, conflict }| {
            let (subproblem, window) = division.scene(area).around(&seeds, hops);
            let order = Order {
                settings,
                start: window.start.clone(),
                time_limit: WINDOW_TIME.for_sites(subproblem.site_count()),
                gap_ppm: None,
                threads: 1,
                needs_bound: false,
                checkpoint: None,
            };
            (
                task::task(Block::new(encode(&subproblem)), &order),
                Note { window, is_relaxed: area.is_some(), conflict },
            )
        };
        wishes.into_par_iter().map(task).collect()
    }

    fn joint_wishes(&mut self, division: &mut Division) -> Vec<Wish> {
        let stirred = distinct(division.stirred.drain(..));
        let near = stirred
            .into_par_iter()
            .flat_map_iter(|at| division.map.neighbours(at).iter().map(|it| it.vertex));
        self.joints.extend(division.borders(near).into_values());
        self.passes -= 1;
        if self.joints.is_empty() {
            self.passes = 0;
            self.look_at_all_borders(division);
            return self.relaxed_wishes(division);
        }
        self.joints
            .drain(..)
            .map(|seeds| Wish { area: None, seeds, hops: JOINT_HOPS, conflict: None })
            .collect()
    }

    fn look_at_all_borders(&mut self, division: &mut Division) {
        division
            .stirred
            .extend(division.borders(division.map.vertices().into_par_iter()).into_values().flatten());
    }

    /// An area gets narrow windows round its latest changes until those find nothing, and then a wide one round all.
    fn relaxed_wishes(&mut self, division: &mut Division) -> Vec<Wish> {
        let stirred = distinct(division.stirred.drain(..));
        let spots = by_area(division, stirred.iter().copied());
        let unseen = distinct(self.unseen.drain(..).chain(stirred)).into_iter();
        let (waiting, due) = unseen.partition(|&vertex| spots.contains_key(&division.watershed.area(vertex)));
        self.unseen = waiting;
        let strips = by_area(division, due.into_iter()).into_iter().map(|strip| (strip, STRIP_HOPS));
        let relaxed = spots.into_iter().map(|spot| (spot, SPOT_HOPS)).chain(strips);
        let relaxed =
            relaxed.map(|((area, seeds), hops)| Wish { area: Some(area), seeds, hops, conflict: None });
        let joint = |it: Conflict| Wish {
            area: None,
            seeds: it.vertices.clone(),
            hops: JOINT_HOPS,
            conflict: Some(it),
        };
        relaxed.chain(division.conflicts.drain(..).map(joint)).collect()
    }

    pub fn learn(&mut self, division: &mut Division, outputs: Outputs<Note>) {
        let split = |(note, solved): (Note, Option<task::Solved>)| {
            let changes = solved.map(|solved| note.window.changes(&division.forest, &solved.parents));
            (moves::split(&division.forest, &changes.unwrap_or_default()), note)
        };
        let (mut all, mut lasting, mut was_joint) = (Vec::new(), Vec::new(), false);
        for (moves, note) in outputs.into_par_iter().map(split).collect::<Vec<_>>() {
            was_joint |= !note.is_relaxed && note.conflict.is_none();
            if let Some(conflict) = note.conflict {
                division.stirred.extend(&conflict.vertices);
                let is_better =
                    moves.iter().any(|changes| crate::forest::cost_of(&division.map, changes) < 0);
                lasting.extend((!is_better).then_some(conflict));
            }
            all.extend(moves.into_iter().map(|changes| (changes, note.is_relaxed)));
        }
        division.learn(all);
        lasting.iter().for_each(|conflict| division.merge(conflict));
        if was_joint && self.passes == 0 {
            self.look_at_all_borders(division);
        }
    }
}

fn by_area(division: &Division, vertices: impl Iterator<Item = Vertex>) -> BTreeMap<Area, Vec<Vertex>> {
    let mut areas = BTreeMap::<_, Vec<_>>::new();
    vertices.for_each(|vertex| areas.entry(division.watershed.area(vertex)).or_default().push(vertex));
    areas
}
