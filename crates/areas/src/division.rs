//! The incumbent, its areas and the prices on their borders, and how they follow what windows and areas find.

use crate::forest::{self, Change, Forest};
use crate::map::{Map, NONE, Vertex};
use crate::pricing::{self, Pricing};
use crate::subtours::{Move, MoveId, Pool, SubtourId, distinct, is_tight};
use crate::tuning::{MARGIN_IN_EDGES, MOST_MOVES_THROUGH_A_VERTEX};
use crate::watershed::{Area, Borders, Watershed};
use crate::window::Scene;
use crate::{entries, moves, splicing};
use proof::format::Subtour;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use search::Cost;

pub struct Division {
    pub map: Map,
    pub forest: Forest,
    pub watershed: Watershed,
    pub pool: Pool,
    /// Where the plan or a price has changed, so that a move may pay.
    pub stirred: Vec<Vertex>,
    pub conflicts: Vec<Conflict>,
    /// The vertices of conflicts that wait for a later round. Moves there get no prices until then.
    pub shelved: FxHashSet<Vertex>,
    /// Moves that may pay at today's prices.
    unstopped: Vec<MoveId>,
    /// How many moves have started from each vertex across a border.
    entries: FxHashMap<Vertex, usize>,
    margin: f64,
}

pub struct Conflict {
    pub vertices: Vec<Vertex>,
    /// The ends of an edge across the border that is to go, unless a better plan is found.
    border: Option<[Vertex; 2]>,
}

impl Division {
    pub fn new(map: Map, forest: Forest, areas: Vec<Area>, subtours: Vec<Subtour>) -> Self {
        Self {
            watershed: Watershed::new(&map, &forest, areas),
            margin: (map.median_cost() as f64 * MARGIN_IN_EDGES).max(1.0),
            map,
            forest,
            pool: Pool::of(subtours),
            stirred: Vec::new(),
            conflicts: Vec::new(),
            shelved: FxHashSet::default(),
            unstopped: Vec::new(),
            entries: FxHashMap::default(),
        }
    }

    pub fn scene(&self, area: Option<Area>) -> Scene<'_> {
        let relaxed = area.map(|area| (area, &self.watershed as &dyn Borders, &self.pool));
        Scene { map: &self.map, forest: &self.forest, relaxed }
    }

    pub fn stir_borders(&mut self) {
        let borders =
            self.map.vertices().into_par_iter().filter(|&it| self.watershed.is_on_border(&self.map, it));
        self.stirred.par_extend(borders);
    }

    /// Gives first prices to the entries that have none.
    pub fn price_entries(&mut self) {
        for subtour in entries::priced(&self.map, &self.forest, &self.watershed) {
            let is_reverse = |other: &Subtour| other.inside == subtour.inside && other.sink != subtour.sink;
            let others = self.pool.subtours_at(subtour.inside.iter().copied());
            if others.into_iter().all(|id| is_reverse(self.pool.subtour(id))) {
                self.set_price(subtour);
            }
        }
    }

    /// Takes from each area's wishes whatever makes the plan cheaper. A move that leaves cable unfed is spliced first.
    pub fn adopt(&mut self, wishes: &[Vec<[Vertex; 2]>]) {
        let sound = |wishes: &Vec<[Vertex; 2]>| {
            Vec::from_iter(
                self.gains(wishes).filter(|own| splicing::unfed(&self.map, &self.forest, own).is_empty()),
            )
        };
        let sound: Vec<_> = wishes.par_iter().with_max_len(1).map(sound).collect();
        sound.iter().for_each(|moves| self.make_all(moves));
        let rest: Vec<_> = wishes.par_iter().with_max_len(1).flat_map_iter(|it| self.gains(it)).collect();
        let spliced: Vec<_> = rest.par_iter().map(|own| self.spliced(own)).collect();
        for (own, spliced) in rest.iter().zip(spliced) {
            // A move before it may have been in its way.
            if spliced.is_some_and(|it| !self.make(&it)) {
                self.spliced(own).iter().for_each(|it| _ = self.make(it));
            }
        }
    }

    fn gains(&self, wishes: &[[Vertex; 2]]) -> impl Iterator<Item = Vec<Change>> {
        let moves = moves::towards(&self.forest, wishes.iter().copied());
        moves.into_iter().filter(|own| forest::cost_of(&self.map, own) < 0)
    }

    /// If that still gains.
    fn spliced(&self, changes: &[Change]) -> Option<Vec<Change>> {
        splicing::spliced(&self.map, &self.forest, changes).filter(|it| forest::cost_of(&self.map, it) < 0)
    }

    /// Takes the moves of whole areas, whose borders may have moved since they were cut out.
    pub fn grant(&mut self, moves: impl Iterator<Item = Vec<Change>>) {
        let area = |change: &Change| self.watershed.area(change.head);
        let judge = |own: Vec<Change>| {
            let is_relaxed = own.iter().all(|change| area(change) == area(&own[0]));
            (own, is_relaxed)
        };
        self.learn(moves.map(judge).collect());
    }

    /// Takes moves that were all found for the present plan. Those that are real improve it, and the rest need prices.
    /// Returns what those would gain at today's.
    pub fn learn(&mut self, moves: Vec<(Vec<Change>, bool)>) -> Cost {
        let (mut real, mut tempted) = (Vec::new(), 0);
        for (changes, is_relaxed) in moves {
            let cost = forest::cost_of(&self.map, &changes);
            let is_entry =
                |it: &&Change| it.new != NONE && self.watershed.area(it.new) != self.watershed.area(it.head);
            let entries = Vec::from_iter(changes.iter().filter(|_| is_relaxed).filter(is_entry).copied());
            if cost < 0 && entries.iter().all(|entry| self.forest.is_laid(entry.new)) {
                real.push((cost, changes));
            } else if is_relaxed && !changes.iter().any(|change| self.shelved.contains(&change.head)) {
                tempted = self.doubt(Move { changes, cost, entries }).saturating_add(tempted);
            }
        }
        real.sort_by_key(|&(cost, _)| cost);
        for (_, changes) in real {
            self.make(&changes);
        }
        tempted
    }

    /// Returns whether they still applied, and left a cheaper plan.
    fn make(&mut self, changes: &[Change]) -> bool {
        let heads = changes.iter().map(|change| change.head);
        self.stirred.extend(heads.filter(|&head| self.watershed.is_on_border(&self.map, head)));
        let is_made = self.forest.improve(&self.map, changes);
        if is_made {
            self.follow(changes);
        }
        is_made
    }

    /// All at once, since each would walk to its exchange. Some together may close a cycle.
    fn make_all(&mut self, moves: &[Vec<Change>]) {
        if !moves.is_empty() && !self.make(&moves.concat()) && moves.len() > 1 {
            moves.chunks(moves.len().div_ceil(2)).for_each(|half| self.make_all(half));
        }
    }

    fn doubt(&mut self, own: Move) -> Cost {
        let id = self.pool.add_move(own);
        let slack = self.pool.slack(id);
        if slack >= 0 {
            self.pool.drop_move(id);
            return 0;
        }
        self.stirred.extend(self.pool.get(id).vertices());
        let mut is_stuck = false;
        for source in distinct(self.pool.get(id).entries.iter().map(|entry| entry.new)) {
            let count = self.entries.entry(source).or_default();
            *count = (*count + 1) % MOST_MOVES_THROUGH_A_VERTEX;
            is_stuck |= *count == 0;
        }
        if is_stuck {
            self.give_up(&[id])
        } else {
            self.unstopped.push(id)
        }
        slack.unsigned_abs()
    }

    fn follow(&mut self, changes: &[Change]) {
        let moved = self.watershed.follow(&self.map, &self.forest, changes);
        let heads = changes.iter().map(|change| change.head);
        let tails = changes.iter().flat_map(|change| [change.old, change.new]).filter(|&tail| tail != NONE);
        // A drop that changes leaves the moves at its street as they were.
        let needed = changes.iter().filter(|change| change.new != NONE).map(|change| change.new);
        let lifting = |tail: Vertex| {
            let pool = &self.pool;
            let lifts =
                move |id: &MoveId| pool.get(*id).changes.iter().any(|it| it.head == tail && it.new == NONE);
            pool.moves_at([tail].into_iter()).into_iter().filter(lifts)
        };
        let mut stale = Vec::from_iter(needed.flat_map(lifting));
        stale.extend(self.pool.moves_at(heads.clone().chain(moved.iter().copied())));
        for id in distinct(stale.into_iter()) {
            self.stirred.extend(self.pool.get(id).entries.iter().map(|entry| entry.head));
            self.pool.drop_move(id);
        }
        self.retire(self.pool.subtours_at(heads.chain(moved.iter().copied())));
        let is_on_border = |&vertex: &Vertex| self.watershed.is_on_border(&self.map, vertex);
        self.stirred.extend(moved.into_iter().chain(tails).filter(is_on_border));
    }

    /// Drops those of the subtours that are slack, or lie within one area.
    fn retire(&mut self, ids: Vec<SubtourId>) {
        for id in ids {
            let subtour = self.pool.subtour(id);
            let crosses =
                subtour.inside.iter().any(|&at| self.watershed.area(at) != self.watershed.area(subtour.sink));
            if !(crosses && is_tight(subtour, &self.forest))
                && let Some((subtour, moves)) = self.pool.drop_subtour(id)
                && subtour.price > 0
            {
                self.stirred.extend(subtour.inside);
                self.unstopped.extend(moves);
            }
        }
    }

    /// Stops one move across each border, as far as they do not share prices. Returns whether any may be left.
    pub fn reprice(&mut self) -> bool {
        self.unstopped = distinct(self.unstopped.iter().copied().filter(|&id| self.pool.slack(id) < 0));
        self.unstopped.sort_by_cached_key(|&id| self.pool.slack(id));
        let mut borders = FxHashSet::default();
        let is_first = |&id: &MoveId| {
            let own = self.pool.get(id);
            let crossing = own.entries.first().unwrap_or(&own.changes[0]);
            let from = if own.entries.is_empty() { crossing.head } else { crossing.new };
            borders.insert([crossing.head, from].map(|end| self.watershed.area(end)))
        };
        let firsts = Vec::from_iter(self.unstopped.iter().copied().filter(is_first));
        let stop = |&id: &MoveId| pricing::stop(&self.pool, &self.forest, id, self.margin);
        let (mut touched, mut conflicts) = (FxHashSet::default(), Vec::new());
        for pricing in firsts.par_iter().with_max_len(1).map(stop).collect::<Vec<_>>() {
            match pricing {
                Pricing::Prices(subtours, near) if near.iter().all(|id| !touched.contains(id)) => {
                    touched.extend(near);
                    subtours.into_iter().for_each(|subtour| self.set_price(subtour));
                }
                Pricing::Prices(..) => {}
                Pricing::Conflict(moves) => conflicts.push(moves),
            }
        }
        let mut blamed = FxHashSet::default();
        for moves in conflicts {
            if moves.iter().all(|id| !blamed.contains(id)) {
                blamed.extend(moves.iter().copied());
                self.give_up(&moves);
            }
        }
        !firsts.is_empty()
    }

    fn set_price(&mut self, subtour: Subtour) {
        let id = self.pool.find(&subtour);
        if id.map_or(0, |id| self.pool.subtour(id).price) != subtour.price {
            self.stirred.extend(&subtour.inside);
            match id {
                Some(id) => self.pool.set_price(id, subtour.price),
                None => _ = self.pool.add_subtour(subtour),
            }
        }
    }

    fn give_up(&mut self, moves: &[MoveId]) {
        let all = || moves.iter().map(|&id| self.pool.get(id));
        let entry = all().flat_map(|own| &own.entries).max_by_key(|entry| self.entries.get(&entry.new));
        let vertices = distinct(all().flat_map(Move::vertices));
        // Moves that enter nowhere are tempted by the prizes of a subtour that crosses.
        let of_subtour = || {
            let (home, subtours) = (vertices[0], self.pool.subtours_at(vertices.iter().copied()));
            let mut inside = subtours.into_iter().flat_map(|id| &self.pool.subtour(id).inside);
            inside
                .find(|&&at| self.watershed.area(at) != self.watershed.area(home))
                .map(|&other| [home, other])
        };
        let border = entry.map(|entry| [entry.head, entry.new]).or_else(of_subtour);
        self.conflicts.push(Conflict { vertices, border });
        moves.iter().for_each(|&id| self.pool.drop_move(id));
    }

    /// The areas on the two sides of a conflict.
    pub fn sides(&self, conflict: &Conflict) -> Option<[Area; 2]> {
        conflict.border.map(|ends| ends.map(|end| self.watershed.area(end))).filter(|[a, b]| a != b)
    }

    /// For each move that pays, the two sides of a border that it crosses, and its gain.
    pub fn temptations(&self) -> Vec<([Area; 2], Cost)> {
        let paying =
            self.unstopped.iter().map(|&id| (id, self.pool.slack(id))).filter(|&(_, slack)| slack < 0);
        let crossing = |(id, slack): (MoveId, i64)| {
            let entry = self.pool.get(id).entries.first()?;
            Some(([entry.head, entry.new].map(|end| self.watershed.area(end)), slack.unsigned_abs()))
        };
        paying.filter_map(crossing).collect()
    }

    pub fn merge(&mut self, pairs: &[[Area; 2]]) {
        if pairs.is_empty() {
            return;
        }
        tracing::debug!(count = pairs.len(), "merged");
        self.watershed.merge(pairs);
        for id in self.pool.all_moves() {
            let area = |vertex| self.watershed.area(vertex);
            if self.pool.get(id).entries.iter().any(|entry| area(entry.head) == area(entry.new)) {
                self.pool.drop_move(id);
            }
        }
        self.retire(self.pool.all_subtours());
        // A window within an area could find only what the area will.
        let Self { stirred, watershed, map, pool, .. } = self;
        stirred.retain(|&at| watershed.is_on_border(map, at) || pool.priced_at(at).next().is_some());
    }
}
