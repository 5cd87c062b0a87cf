//! Small windows along the borders find most of an area's moves, at a fraction of what solving the area costs.

use crate::clustering::Room;
use crate::codec::encode;
use crate::division::{Conflict, Division};
use crate::forest::{self, Change};
use crate::map::Vertex;
use crate::moves;
use crate::round::Outputs;
use crate::subproblem::Subproblem;
use crate::subtours::distinct;
use crate::task::{self, Hint, Order, Solved};
use crate::tuning::{
    COST_PER_LOSS, JOINT, MOST_ROUNDS, PRICED_ROUNDS, ROUNDS_PER_STRIP, Reach, SPOT, STRIP, STUBBORN,
    WINDOW_TIME,
};
use crate::watershed::Area;
use crate::window::Window;
use rayon::prelude::*;
use search::Cost;
use search::tasks::{Block, Task};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

pub struct Rehearsal {
    /// Whether the next windows are of the true problem, and so reach across the borders.
    is_joint: bool,
    prices_entries: bool,
    /// Where a move may pay, that no wide window has looked at since.
    unseen: Vec<Vertex>,
    /// The last round had wide windows round all of that.
    was_wide: bool,
    terms: Terms,
    began: Instant,
    /// What the moves of each round would have gained, had no prices stopped them. The bound loses about that.
    temptations: Vec<Cost>,
    /// Once merges have begun.
    room: Option<Room>,
}

pub struct Terms {
    /// It ends after so many rounds, or once its moves gain no more than `tolerance`.
    pub rounds: usize,
    /// After this time it may have no more rounds than the first, since the bound gains nothing until it ends.
    pub time: Duration,
    pub tolerance: Cost,
    /// So many times the least time of a window.
    pub patience: u32,
    /// Of an area that two merge into because their border is slow to settle.
    pub most_sites: usize,
}

pub struct Note {
    window: Window,
    is_relaxed: bool,
    conflict: Option<Conflict>,
}

/// For windows round some vertices.
pub struct Wish {
    area: Option<Area>,
    seeds: Vec<Vertex>,
    reach: Reach,
    conflict: Option<Conflict>,
}

impl Wish {
    fn new(area: Option<Area>, seeds: Vec<Vertex>, reach: Reach) -> Self {
        Self { area, seeds, reach, conflict: None }
    }
}

impl Rehearsal {
    pub fn new(is_joint: bool, terms: Terms) -> Self {
        Self {
            is_joint,
            prices_entries: is_joint,
            unseen: Vec::new(),
            was_wide: false,
            terms,
            began: Instant::now(),
            temptations: Vec::new(),
            room: None,
        }
    }

    fn is_quiet(&self) -> bool {
        self.temptations.last().is_some_and(|&gain| gain < self.terms.tolerance)
    }

    fn is_over(&self) -> bool {
        let rounds = if self.began.elapsed() < self.terms.time { self.terms.rounds } else { MOST_ROUNDS[0] };
        self.was_wide && self.is_quiet() || self.temptations.len() >= rounds
    }

    /// The next round's, the largest first. There are none once no window has anything left to find.
    /// When it is over they are only for conflicts, which a bookmark would lose, and a whole round find again.
    pub fn wishes(&mut self, division: &mut Division) -> Vec<Wish> {
        let mut wishes = if std::mem::take(&mut self.is_joint) {
            let seeds = by_area(division, distinct(division.stirred.iter().copied()));
            seeds.into_values().map(|seeds| Wish::new(None, seeds, JOINT)).collect()
        } else if self.is_over() {
            division.stirred.append(&mut self.unseen);
            Vec::new()
        } else {
            self.relaxed_wishes(division)
        };
        let joint =
            |it: Conflict| Wish { area: None, seeds: it.vertices.clone(), reach: JOINT, conflict: Some(it) };
        wishes.extend(division.conflicts.drain(..).map(joint));
        wishes.sort_by_key(|wish| Reverse(wish.seeds.len()));
        wishes
    }

    pub fn tasks(&self, division: &Division, wish: Wish, settings: Settings) -> Vec<(Task, Note)> {
        let (Wish { area, seeds, reach, mut conflict }, settings) =
            (wish, settings.with_assurance(Assurance::Plain));
        // While much is to be gained, any window soon finds enough, and a round waits for the slowest.
        let is_rough = self.temptations.last().is_some_and(|&it| it > division.forest.cost() / COST_PER_LOSS);
        let patience = if is_rough { 1 } else { self.terms.patience };
        let task = |(subproblem, window): (Subproblem, Window)| {
            let time_limit = (WINDOW_TIME.0 + WINDOW_TIME.1 * subproblem.site_count() as u32) * patience;
            let order = Order { settings, attempt: patience };
            let hint = Hint { start: window.start.clone(), time_limit, ..Hint::default() };
            (task::task(Block::new(encode(&subproblem)), &order, &hint).lasting(time_limit), window)
        };
        let windows = division.scene(area).around(&seeds, reach, conflict.is_none());
        let note =
            |(task, window)| (task, Note { window, is_relaxed: area.is_some(), conflict: conflict.take() });
        windows.into_par_iter().map(task).collect::<Vec<_>>().into_iter().map(note).collect()
    }

    /// An area gets narrow windows round its latest changes until those find nothing, and then wide ones round all.
    /// Narrow ones can go on finding crumbs, so now and then all areas get wide ones.
    fn relaxed_wishes(&mut self, division: &mut Division) -> Vec<Wish> {
        let stirred = distinct(division.stirred.drain(..));
        self.was_wide = self.is_quiet() || self.temptations.len() % ROUNDS_PER_STRIP == ROUNDS_PER_STRIP - 1;
        let spots = if self.was_wide { BTreeMap::new() } else { by_area(division, stirred.clone()) };
        let unseen = distinct(self.unseen.drain(..).chain(stirred)).into_iter();
        let (waiting, due) = unseen.partition(|&vertex| spots.contains_key(&division.watershed.area(vertex)));
        self.unseen = waiting;
        let strips = by_area(division, due).into_iter().map(|(area, it)| Wish::new(Some(area), it, STRIP));
        let spots = spots.into_iter().map(|(area, seeds)| Wish::new(Some(area), seeds, SPOT));
        spots.chain(strips).collect()
    }

    /// Unless it `may_merge`, a conflict that no better plan ends is left in the gap for now.
    pub fn learn(&mut self, division: &mut Division, outputs: Outputs<Note>, may_merge: bool) {
        let split = |(note, solved): (Note, Option<Solved>)| {
            let changes = solved.map(|solved| note.window.changes(&solved.parents));
            (moves::split(&division.forest, &changes.unwrap_or_default()), note)
        };
        let (mut all, mut lasting) = (Vec::new(), Vec::new());
        for (moves, note) in outputs.into_par_iter().map(split).collect::<Vec<(Vec<Vec<Change>>, Note)>>() {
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
        let is_relaxed = all.iter().any(|&(_, is_relaxed)| is_relaxed);
        let tempted = division.learn(all);
        // The borders move with the plan, which changes most in these rounds.
        if self.prices_entries && (self.temptations.is_empty() && !is_relaxed || self.was_wide) {
            division.price_entries();
        }
        self.temptations.extend((is_relaxed || self.was_wide).then_some(tempted));
        division.merge(&Vec::from_iter(lasting.iter().filter_map(|conflict| division.sides(conflict))));
        if self.temptations.len() >= PRICED_ROUNDS {
            let room = || Room::new(&division.map, &division.watershed, self.terms.most_sites);
            let room = self.room.get_or_insert_with(room);
            if let Some((_, times)) = STUBBORN.iter().find(|it| it.0 == self.temptations.len()) {
                room.widen(self.terms.most_sites * times);
            }
            let pairs = room.tempting_borders(division.temptations());
            division.merge(&pairs);
        }
        tracing::debug!(cost = division.forest.cost(), tempted, "learnt");
    }
}

fn by_area(division: &Division, vertices: Vec<Vertex>) -> BTreeMap<Area, Vec<Vertex>> {
    let mut areas = BTreeMap::<_, Vec<_>>::new();
    vertices
        .into_iter()
        .for_each(|vertex| areas.entry(division.watershed.area(vertex)).or_default().push(vertex));
    areas
}
