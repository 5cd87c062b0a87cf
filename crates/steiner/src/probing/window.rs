//! Cuts a model into disjoint windows. Each is reduced by itself, and their edits then apply in any order.
//!
//! A vertex with an edge or a clause that leaves its window is frozen. No edit changes what another window can see.
//!
//! A *giant*, such as existing cable, has edges all over the map, and is in no window. If it is a terminal, each window
//! beside it has a frozen copy.

use super::model::{Clause, Junction, Model, Way};
use super::reducer::Reducer;
use crate::Settings;
use crate::graph::Vertex;
use crate::tasks::{self, Portable};
use crate::tuning::PROBE_WINDOW_PER_GIANT;
use proof::format::{Deduction, Edit, Probe};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const NO_HOME: u32 = u32::MAX;

pub(super) struct Windows {
    /// By vertex, its window and its number there.
    homes: Vec<(u32, Vertex)>,
    /// The vertices of each, in increasing order.
    members: Vec<Vec<Vertex>>,
}

/// All that its edits depend on, in numbers of its own. Its ways have no names, which a change elsewhere would shift.
#[derive(Serialize, Deserialize)]
pub(crate) struct Window {
    model: Model,
    due: Vec<Vertex>,
    /// The most vertices that a probe rules out.
    reach: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Found {
    pub edits: Vec<Edit>,
    /// The vertices that are worth another look.
    pub due: Vec<Vertex>,
    pub work: u64,
    /// The size of its model, before and after.
    pub sizes: [usize; 2],
}

impl Portable for Window {
    const KIND: &'static str = "probe";
    type Output = Found;

    fn run(self, _: Settings, stop: &AtomicBool) -> Found {
        let Self { model, due, reach } = self;
        let rim = Vec::from_iter(due.iter().copied().filter(|&vertex| model[vertex].is_frozen));
        let (size, mut reducer) = (model.size(), Reducer::new(model, reach));
        reducer.model.touched.clone_from(&due);
        reducer.tidy();
        let has_paid = reducer.reduce(due, &|| stop.load(Relaxed));
        let due = if has_paid { reducer.around(rim) } else { Vec::new() };
        Found { work: reducer.work(), sizes: [size, reducer.model.size()], edits: reducer.edits, due }
    }
}

impl Windows {
    /// Each vertex goes with the nearest seed, in steps along streets and across clauses.
    /// What giants cut off from all seeds makes further windows of about this `size`.
    pub fn around(model: &Model, mut seeds: Vec<Vertex>, size: usize) -> Self {
        let most_ways = (size / PROBE_WINDOW_PER_GIANT).max(3);
        let may_join = |vertex: Vertex| model[vertex].ways.len() <= most_ways;
        seeds.retain(|&seed| may_join(seed));
        let (mut homes, mut is_crossed) =
            (vec![(NO_HOME, 0); model.vertices().len()], vec![false; model.clauses.len()]);
        (0..).zip(&seeds).for_each(|(home, &seed)| homes[seed as usize].0 = home);
        let mut flood = |mut queue: Vec<Vertex>, homes: &mut [(u32, Vertex)]| {
            let mut visited = 0;
            while let Some(&vertex) = queue.get(visited) {
                let ids = model[vertex]
                    .clauses
                    .iter()
                    .filter(|&&id| !std::mem::replace(&mut is_crossed[id as usize], true));
                let others = ids.flat_map(|&id| model.clause(id).members.iter().copied());
                for next in model[vertex].ways.iter().map(|way| way.to).chain(others) {
                    if homes[next as usize].0 == NO_HOME && may_join(next) {
                        homes[next as usize].0 = homes[vertex as usize].0;
                        queue.push(next);
                    }
                }
                visited += 1;
            }
            visited
        };
        let (mut count, mut room) = (seeds.len(), 0);
        flood(seeds, &mut homes);
        for vertex in model.vertices() {
            if homes[vertex as usize].0 == NO_HOME && model.is_alive(vertex) && may_join(vertex) {
                (count, room) = if room == 0 { (count + 1, size) } else { (count, room) };
                homes[vertex as usize].0 = count as u32 - 1;
                room = room.saturating_sub(flood(vec![vertex], &mut homes));
            }
        }
        let mut members = vec![Vec::new(); count];
        for (vertex, (home, number)) in (0..).zip(&mut homes).filter(|(_, home)| home.0 != NO_HOME) {
            *number = members[*home as usize].len() as Vertex;
            members[*home as usize].push(vertex);
        }
        Self { homes, members }
    }

    pub fn count(&self) -> usize {
        self.members.len()
    }

    pub fn vertices(&self, homes: Range<usize>) -> impl Iterator<Item = Vertex> {
        self.members[homes].iter().flatten().copied()
    }

    /// Also returns what each of its vertices is in the whole.
    fn extract(&self, whole: &Model, home: u32) -> (Model, Vec<Vertex>) {
        let number =
            |vertex: Vertex| Some(self.homes[vertex as usize]).filter(|it| it.0 == home).map(|it| it.1);
        let members = &self.members[home as usize];
        let is_shared = |way: &&Way| self.homes[way.to as usize].0 == NO_HOME && whole[way.to].is_terminal;
        let to_giants = |(own, &vertex): (Vertex, &Vertex)| {
            whole[vertex].ways.iter().filter(is_shared).map(move |&way| (own, way))
        };
        let to_giants = Vec::from_iter((0..).zip(members).flat_map(to_giants));
        let giants = Vec::from_iter(BTreeSet::from_iter(to_giants.iter().map(|(_, way)| way.to)));
        let junction = |&vertex: &Vertex| {
            let Junction { ref ways, prize, is_terminal, .. } = whole[vertex];
            let ways =
                ways.iter().filter_map(|&way| Some(Way { to: number(way.to)?, name: 0, ..way })).collect();
            Junction { ways, prize, is_terminal, ..Junction::default() }
        };
        let copies =
            giants.iter().map(|_| Junction { is_terminal: true, is_frozen: true, ..Junction::default() });
        let mut model = Model::new(members.iter().map(junction).chain(copies).collect());
        for (own, way) in to_giants {
            model.offer(
                own,
                Way {
                    to: (members.len() + giants.partition_point(|&it| it < way.to)) as Vertex,
                    name: 0,
                    ..way
                },
            );
        }
        model.terminal_count += usize::from(model.terminal_count < whole.terminal_count);
        for (own, &vertex) in (0..).zip(members) {
            for clause in whole.clauses_at(vertex).filter(|clause| clause.members[0] == vertex) {
                if let Some(members) = clause.members.iter().map(|&member| number(member)).collect() {
                    model.push(Clause { members, ..*clause });
                }
            }
            // A clause has come with its lowest member.
            let counts = |junction: &Junction| (junction.ways.len(), junction.clauses.len());
            model[own].is_frozen = counts(&model[own]) != counts(&whole[vertex]);
        }
        (model, [&members[..], &giants].concat())
    }

    /// What those of these windows find that have a vertex which is due, in the numbers of the whole model. `None` if it is stopped.
    pub fn reduce(
        &self,
        homes: Range<usize>,
        whole: &Model,
        is_due: &[bool],
        reach: usize,
        settings: Settings,
        stop: &AtomicBool,
    ) -> Option<Vec<Found>> {
        let window = |home: usize| {
            let members = &self.members[home];
            let due = Vec::from_iter((0..).zip(members).filter(|it| is_due[*it.1 as usize]).map(|it| it.0));
            let (model, names) = (!due.is_empty()).then(|| self.extract(whole, home as u32))?;
            Some((names, Window { model, due, reach }))
        };
        let mut windows: Vec<_> = homes.into_par_iter().filter_map(window).collect();
        windows.sort_by_key(|(_, window)| std::cmp::Reverse(window.due.len()));
        let (names, windows): (Vec<_>, Vec<_>) = windows.into_iter().unzip();
        let mut found = tasks::map(windows, settings, stop)?;
        found.par_iter_mut().zip(names).for_each(|(found, names)| {
            let rename = |vertex: &mut Vertex| *vertex = names[*vertex as usize];
            found.edits.iter_mut().for_each(|edit| rename_edit(edit, &rename));
            found.due.iter_mut().for_each(rename);
        });
        Some(found)
    }
}

fn rename_edit(edit: &mut Edit, rename: &impl Fn(&mut Vertex)) {
    let (vertices, more, probes): (&mut [Vertex], &mut [Vertex], &mut [Probe]) = match edit {
        Edit::Require { vertex, probe } => {
            (std::slice::from_mut(vertex), &mut [], std::slice::from_mut(probe))
        }
        Edit::Shorten { kept, gone, probe } => (kept, gone, std::slice::from_mut(probe)),
        Edit::Weigh { clause, probe, .. } => (clause, &mut [], std::slice::from_mut(probe)),
        Edit::Twin { ends, probes } => (ends, &mut [], probes),
        Edit::Link { path, kept } => (path, std::slice::from_mut(kept), &mut []),
        Edit::Cut { path } => (path, &mut [], &mut []),
        Edit::Remove { vertex } => (std::slice::from_mut(vertex), &mut [], &mut []),
    };
    vertices.iter_mut().chain(more).for_each(rename);
    for deduction in probes.iter_mut().flat_map(|probe| &mut probe.0) {
        match deduction {
            Deduction::Follow { vertex, next } | Deduction::Bridge { near: vertex, far: next, .. } => {
                [vertex, next].into_iter().for_each(rename)
            }
            Deduction::Assume(vertex)
            | Deduction::Begin(vertex)
            | Deduction::Grow(vertex)
            | Deduction::Beside(vertex)
            | Deduction::Island(vertex)
            | Deduction::Retract { vertex, .. } => rename(vertex),
        }
    }
}

#[test]
fn a_giant_draws_no_map_into_one_window_and_each_beside_it_has_a_copy() {
    let mut model = Model::new(vec![Junction::default(); 3001]);
    model.require(0);
    for first in (1..3001).step_by(3) {
        for [from, to] in [[0, first], [first, first + 1], [first + 1, first + 2]] {
            model.offer(from, Way { to, name: 0, cost: 1 });
        }
    }
    let windows = Windows::around(&model, vec![0, 1], 300);
    assert_eq!(windows.vertices(0..windows.count()).count(), 3000);
    for (window, names) in (0..windows.count() as u32).map(|home| windows.extract(&model, home)) {
        let frozen = Vec::from_iter(window.vertices().filter(|&at| window[at].is_frozen));
        assert!(names.len() <= 301 && frozen.len() == 1 && names[frozen[0] as usize] == 0);
    }
}
