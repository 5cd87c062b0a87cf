//! Supposes that an optimal tree leaves some vertices out, and finds what else it must.
//!
//! So is a vertex from which a branch into them would pay, a dead end that would not pay, and whatever is cut off. Each
//! may lose more clauses, so the set snowballs. It is *refuted* when it takes in a terminal, or all of a hard clause.

use super::marks::Marks;
use super::model::{HARD, Model, Weight};
use super::wastes::Wastes;
use crate::graph::Vertex;
use crate::tuning::{PROBE_MOST_ISLAND, PROBE_MOST_WALK};
use smallvec::SmallVec;

const IN: u32 = u32::MAX;

/// How much of an entry is used.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Nothing,
    Out,
    /// The clauses that it was the last of, too.
    Worth,
}

/// Each vertex with the cost of the edge to it.
type Walk = SmallVec<[(Vertex, Weight); PROBE_MOST_WALK]>;

#[derive(Clone, Copy)]
pub(super) enum Reason {
    Assumed,
    /// It pays to go on to this neighbour.
    Follows(Vertex),
    /// It pays to hang these of [`Prober::branches`] from it.
    Beside(u32, u32),
    Retracts {
        walked: u8,
        dropped: u8,
    },
    /// With the entries from this one to that.
    Island(u32, u32),
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub vertex: Vertex,
    pub reason: Reason,
    /// Its prize, and the clauses that it was the last of.
    pub own: Weight,
    /// That, and the gain of the branch that ruled it out.
    pub worth: Weight,
}

#[derive(Clone, Copy)]
struct Twig {
    vertex: Vertex,
    parent: u32,
    /// With the edge from its parent, and the twigs beyond it that pay.
    gain: Weight,
}

#[derive(Default)]
pub(super) struct Prober {
    /// The vertices that are out, in order.
    pub entries: Vec<Entry>,
    pub branches: Vec<Vertex>,
    /// The entry that has refuted the probe.
    pub refuted: Option<u32>,
    pub work: u64,
    /// It stops at so many entries.
    reach: usize,
    /// By vertex, its place among the entries.
    ranks: Vec<u32>,
    /// The clauses whose members are all out.
    lost: Marks,
    /// No branch gains more.
    at_stake: Weight,
    /// So many entries have had their neighbours looked at.
    followed: usize,
    /// Their neighbours, of which some may be out by now.
    frontier: Vec<Vertex>,
    queued: Marks,
    wastes: Wastes,
    seen: Marks,
    counted: Marks,
    twigs: Vec<Twig>,
    /// By entry, while a witness is written.
    pub needs: Vec<Need>,
}

impl Prober {
    pub fn new(reach: usize) -> Self {
        Self { reach, ..Self::default() }
    }

    pub fn begin(&mut self, model: &Model) {
        self.entries.drain(..).for_each(|entry| self.ranks[entry.vertex as usize] = IN);
        self.ranks.resize(model.vertices().len(), IN);
        self.queued.clear(self.ranks.len());
        self.wastes.clear(self.ranks.len());
        self.lost.clear(model.clauses.len());
        self.branches.clear();
        self.frontier.clear();
        (self.refuted, self.at_stake, self.followed) = (None, 0, 0);
    }

    #[inline]
    pub fn rank(&self, vertex: Vertex) -> u32 {
        self.ranks[vertex as usize]
    }

    #[inline]
    pub fn is_out(&self, vertex: Vertex) -> bool {
        self.rank(vertex) != IN
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= self.reach
    }

    fn goes_on(&self) -> bool {
        self.refuted.is_none() && !self.is_full()
    }

    /// `gain` is that of the branch that rules it out.
    pub fn leave_out(&mut self, model: &Model, vertex: Vertex, reason: Reason, gain: Weight) {
        let (rank, junction) = (self.entries.len() as u32, &model[vertex]);
        self.ranks[vertex as usize] = rank;
        let (mut own, mut is_refuted) = (junction.prize, junction.is_terminal);
        for &id in &junction.clauses {
            if model.clause(id).members.iter().all(|&member| self.is_out(member)) {
                self.lost.add(id);
                match model.clause(id).is_hard() {
                    true => is_refuted = true,
                    false => own += model.clause(id).weight,
                }
            }
        }
        // It opens a way in for its neighbours, and if it joins two that are out, for any vertex.
        if junction.ways.iter().filter(|way| self.is_out(way.to)).count() > 1 {
            self.wastes.clear(self.ranks.len());
        }
        junction.ways.iter().for_each(|way| self.wastes.forget(way.to));
        self.work += 20 + 6 * junction.clauses.len() as u64;
        self.at_stake += own;
        self.refuted = self.refuted.or(is_refuted.then_some(rank));
        self.entries.push(Entry { vertex, reason, own, worth: own + gain });
    }

    pub fn assume(&mut self, model: &Model, vertex: Vertex) {
        self.leave_out(model, vertex, Reason::Assumed, 0);
        self.spread(model);
    }

    /// The cheap deductions come first.
    fn spread(&mut self, model: &Model) {
        self.follow(model);
        while self.goes_on() {
            self.settle(model);
            let mut frontier = 0..self.frontier.len();
            if !self.goes_on() || !frontier.any(|place| self.try_island(model, self.frontier[place])) {
                break;
            }
            self.follow(model);
        }
    }

    /// Goes round the frontier until all of it has been tried in vain since the last change.
    fn settle(&mut self, model: &Model) {
        let (mut place, mut in_vain) = (0, 0);
        while in_vain < self.frontier.len() && self.goes_on() {
            place = if place < self.frontier.len() { place } else { 0 };
            let (vertex, before) = (self.frontier[place], self.entries.len());
            if self.is_out(vertex) {
                self.frontier.remove(place);
                continue;
            }
            self.try_branches(model, vertex);
            self.follow(model);
            (place, in_vain) = (place + 1, if self.entries.len() > before { 0 } else { in_vain + 1 });
        }
    }

    fn follow(&mut self, model: &Model) {
        while let Some(&Entry { vertex, worth, .. }) = self.entries.get(self.followed) {
            self.followed += 1;
            for way in &model[vertex].ways {
                if self.refuted.is_some() || self.is_out(way.to) {
                } else if worth > way.cost && (!self.is_full() || model[way.to].is_terminal) {
                    self.leave_out(model, way.to, Reason::Follows(vertex), worth - way.cost);
                } else if self.queued.add(way.to) {
                    self.frontier.push(way.to);
                }
            }
        }
    }

    fn try_branches(&mut self, model: &Model, vertex: Vertex) {
        if let Some((reason, gain)) = self.best_branch(model, vertex) {
            self.leave_out(model, vertex, reason, gain);
        } else if let Some(reason) = self.retraction(model, vertex) {
            self.leave_out(model, vertex, reason, 0);
        }
    }

    /// A tree of the vertices that are out, breadth first from `root`, by edges that cost less than `limit`.
    /// Returns the least cost of the others.
    fn grow_twigs(&mut self, model: &Model, root: Vertex, limit: Weight) -> Weight {
        self.twigs.clear();
        self.twigs.push(Twig { vertex: root, parent: 0, gain: 0 });
        self.seen.clear(self.ranks.len());
        self.counted.clear(model.clauses.len());
        let (mut parent, mut too_dear) = (0, HARD);
        while let Some(&Twig { vertex, .. }) = self.twigs.get(parent as usize) {
            for way in &model[vertex].ways {
                if !self.is_out(way.to) {
                } else if way.cost >= limit {
                    too_dear = too_dear.min(way.cost);
                } else if self.seen.add(way.to) {
                    let mut gain = model[way.to].prize - way.cost;
                    for &id in &model[way.to].clauses {
                        if self.lost.has(id) && self.counted.add(id) {
                            gain += model.clause(id).weight;
                        }
                    }
                    self.twigs.push(Twig { vertex: way.to, parent, gain });
                }
            }
            parent += 1;
        }
        self.work += 25 * self.twigs.len() as u64;
        for place in (1..self.twigs.len()).rev() {
            let Twig { parent, gain, .. } = self.twigs[place];
            self.twigs[parent as usize].gain += gain.max(0);
        }
        too_dear
    }

    /// The branch into the vertices that are out by which a tree that has `root` would gain most, if any would.
    fn best_branch(&mut self, model: &Model, root: Vertex) -> Option<(Reason, Weight)> {
        self.work += 10 + 2 * model[root].ways.len() as u64;
        (self.at_stake > self.wastes.of(root)).then_some(())?;
        model[root].ways.iter().find(|way| self.is_out(way.to) && self.at_stake > way.cost)?;
        let too_dear = self.grow_twigs(model, root, self.at_stake);
        let tops = self.twigs.iter().enumerate().skip(1).take_while(|(_, twig)| twig.parent == 0);
        let (gain, top) = tops.map(|(place, twig)| (twig.gain, place)).max()?;
        self.wastes.note(root, too_dear.min(self.at_stake - gain));
        (gain > 0).then_some(())?;
        let start = self.branches.len() as u32;
        for place in top..self.twigs.len() {
            let Twig { vertex, parent, gain } = self.twigs[place];
            if place == top || parent as usize >= top && gain > 0 && self.twigs[parent as usize].gain > 0 {
                self.branches.push(vertex);
            } else {
                self.twigs[place].gain = 0;
            }
        }
        Some((Reason::Beside(start, self.branches.len() as u32), gain))
    }

    /// From `start`, for as long as there is just one way on, and no tree may end.
    fn walk(&self, model: &Model, start: Vertex) -> Walk {
        let (mut walk, mut before, mut at) = (Walk::from_slice(&[(start, 0)]), start, start);
        while walk.len() < PROBE_MOST_WALK && model.is_open(at) {
            let mut ways = model[at].ways.iter().filter(|way| way.to != before && !self.is_out(way.to));
            let (Some(way), None) = (ways.next(), ways.next()) else { break };
            walk.push((way.to, way.cost));
            (before, at) = (at, way.to);
        }
        walk
    }

    /// If a tree could only end at `leaf`, and would gain by ending sooner.
    fn retraction(&mut self, model: &Model, leaf: Vertex) -> Option<Reason> {
        let walk = self.walk(model, leaf);
        (walk.len() > 1).then_some(())?;
        self.work += 25 * walk.len() as u64;
        // A clause is lost with the member that is nearest to the rest of the tree.
        self.counted.clear(model.clauses.len());
        model[walk[walk.len() - 1].0].clauses.iter().for_each(|&id| _ = self.counted.add(id));
        let (mut saving, mut dropped) = (0, 0);
        for place in (0..walk.len() - 1).rev() {
            if saving <= 0 {
                (saving, dropped) = (0, place + 1);
            }
            saving += walk[place + 1].1 - model[walk[place].0].prize;
            for &id in model[walk[place].0].clauses.iter().filter(|&&id| self.counted.add(id)) {
                saving = (saving - model.clause(id).weight).max(-HARD);
            }
        }
        (saving > 0).then_some(Reason::Retracts { walked: walk.len() as u8 - 1, dropped: dropped as u8 })
    }

    /// Rules out `start` and all around it, if they are cut off from a terminal. Says whether they are.
    fn try_island(&mut self, model: &Model, start: Vertex) -> bool {
        let (mut island, mut size) = ([start; PROBE_MOST_ISLAND], 1);
        self.seen.clear(self.ranks.len());
        self.seen.add(start);
        let (mut visited, mut terminals) = (0, 0);
        while visited < size {
            let junction = &model[island[visited]];
            terminals += usize::from(junction.is_terminal);
            if self.is_out(start) || junction.is_frozen || terminals > 1 || terminals == model.terminal_count
            {
                return false;
            }
            self.work += 12;
            for way in &junction.ways {
                if !self.is_out(way.to) && self.seen.add(way.to) {
                    if size == PROBE_MOST_ISLAND {
                        return false;
                    }
                    (island[size], size) = (way.to, size + 1);
                }
            }
            visited += 1;
        }
        let reason = Reason::Island(self.entries.len() as u32, (self.entries.len() + size) as u32);
        island[..size].iter().for_each(|&vertex| self.leave_out(model, vertex, reason, 0));
        true
    }
}
