//! The search that rules a subtree out: at once, or because every way to go on from one of its leaves is.

use super::rejoin;
use super::script::Script;
use super::subtree::{Member, Subtree, Table, Way};
use crate::bits::ones;
use crate::graph::{EdgeId, Neighbour, Vertex};
use crate::reduce::distances::{Distance, Distances};
use crate::reduce::network::Network;
use crate::tuning::{DISTANCE_MEMO_BITS, EXTENSION_MOST_DEGREE, EXTENSION_MOST_SUBTREES, MOST_SUBTREE_SIZE};
use proof::format::{Case, Cases};

/// How hard one pass tries.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    /// How many vertices near each one have known distances.
    pub width: usize,
    /// How many times a subtree may be extended.
    pub depth: u32,
    /// Beyond this depth, only the newest leaves are extended.
    pub all_leaves_depth: u32,
    /// A leaf with more ways on than this is not extended.
    pub ways_on: usize,
}

/// Each has its cases, if they are wanted.
pub(super) enum Edit {
    Delete(EdgeId, Option<Cases>),
    /// Replace the vertex by these pairs of its links. It holds for as long as the vertex gains no edge, and its cases
    /// for as long as no vertex does at which they split.
    Replace(Vertex, Vec<[Neighbour; 2]>, Option<Cases>),
}

/// What is known about the network. It is shared by all threads.
#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub network: &'a Network,
    pub distances: &'a Distances,
    pub reach: Reach,
}

/// One thread's working state.
#[repr(align(128))] // Threads that write to one cache line would slow each other.
pub(super) struct Prober {
    tree: Subtree,
    /// Recent distances, by a hash of their ends.
    memo: Vec<([Vertex; 2], Distance)>,
    /// A stack of the edges that the leaves under extension may go on by.
    onward: Vec<Onward>,
    /// Its height. The entries above are kept, since they are large and slow to make.
    listed: usize,
    steps_left: u32,
    pub work: u64,
    /// Only while it goes over a test again.
    script: Option<Box<Script>>,
    idle_script: Option<Box<Script>>,
}

struct Onward {
    link: Neighbour,
    /// A member to which it has a shortcut if it is the only way on.
    foil: Option<usize>,
    /// To each member.
    distances: Table<Distance>,
}

impl Prober {
    pub fn new() -> Self {
        let memo = vec![([0; 2], Distance::default()); 1 << DISTANCE_MEMO_BITS];
        Self {
            tree: Subtree::new(),
            memo,
            onward: Vec::new(),
            listed: 0,
            steps_left: 0,
            work: 0,
            script: None,
            idle_script: None,
        }
    }

    /// The cases of a test that has succeeded, if they are wanted. This counts no work and leaves the memo alone, so
    /// presolve makes the same choices with evidence as without.
    pub fn explain(&mut self, facts: &Facts, test: impl FnOnce(&mut Self)) -> Option<Cases> {
        if !facts.network.trail.is_on() {
            return None;
        }
        let work = self.work;
        self.script = Some(self.idle_script.take().unwrap_or_default());
        test(self);
        (self.work, self.idle_script) = (work, self.script.take());
        self.idle_script.as_mut()?.finish(facts.distances)
    }

    pub fn note(&mut self, case: Case) {
        if let Some(script) = &mut self.script {
            script.cases.push(case);
        }
    }

    /// Whether no optimum has these edges at `centre`. If there are several, it may have no others there.
    pub fn rules_out(&mut self, facts: &Facts, centre: Vertex, links: &[Neighbour]) -> bool {
        self.tree.restart(centre);
        self.steps_left = EXTENSION_MOST_SUBTREES;
        self.work += 100;
        let mut distances = Table::<Distance>::default();
        for link in links {
            for (index, distance) in distances[..self.tree.members.len()].iter_mut().enumerate() {
                let member = self.tree.members[index];
                *distance = self.distance(facts, link.vertex, member.vertex);
                let stretch =
                    if links.len() == 2 { link.cost + member.cost } else { link.cost.max(member.cost) };
                if distance.implied < stretch {
                    self.note_shortcut((0, link), links.len() == 2, index, *distance);
                    return true;
                }
            }
            self.tree.push(0, link, &distances);
        }
        self.is_beaten() || self.some_leaf_is_stuck(facts, 0, 0)
    }

    fn distance(&mut self, facts: &Facts, a: Vertex, b: Vertex) -> Distance {
        let ends = [a.min(b), a.max(b)];
        let hash = (u64::from(ends[0]) << 32 | u64::from(ends[1])).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let slot = &mut self.memo[(hash >> (64 - DISTANCE_MEMO_BITS)) as usize];
        self.work += 12;
        if slot.0 != ends {
            self.work += 80;
            if self.script.is_some() {
                return facts.distances.between(a, b);
            }
            *slot = (ends, facts.distances.between(a, b));
        }
        slot.1
    }

    /// The test of the whole subtree.
    fn is_beaten(&mut self) -> bool {
        rejoin::joins_for_less(&self.tree, self.script.as_deref_mut())
    }

    fn note_shortcut(
        &mut self,
        onward: (usize, &Neighbour),
        goes_alone: bool,
        target: usize,
        distance: Distance,
    ) {
        if let Some(script) = &mut self.script {
            script.shortcut(&self.tree, onward, goes_alone, target, distance);
        }
    }

    fn written(&self) -> usize {
        self.script.as_ref().map_or(0, |script| script.cases.len())
    }

    /// Tries the leaves from `newest` on, and near the start of the search the older ones too.
    fn some_leaf_is_stuck(&mut self, facts: &Facts, newest: usize, depth: u32) -> bool {
        let first = if depth < facts.reach.all_leaves_depth { 0 } else { newest };
        depth < facts.reach.depth
            && (first..self.tree.members.len()).rev().any(|leaf| self.is_stuck(facts, leaf, depth))
    }

    fn is_stuck(&mut self, facts: &Facts, leaf: usize, depth: u32) -> bool {
        let Member { vertex, degree, .. } = self.tree.members[leaf];
        let links = facts.network.links(vertex);
        if degree != 1 || facts.network.is_terminal(vertex) || links.len() > EXTENSION_MOST_DEGREE {
            return false;
        }
        let (base, ways, written) = (self.listed, self.tree.ways_from(leaf), self.written());
        for link in links {
            self.list_if_possible(facts, leaf, link, &ways);
            if self.listed > base + facts.reach.ways_on {
                break;
            }
        }
        let is_stuck = self.all_choices_fail(facts, leaf, base, depth);
        self.listed = base;
        if let Some(script) = self.script.as_mut().filter(|_| !is_stuck) {
            script.cases.truncate(written);
        }
        is_stuck
    }

    /// An edge is impossible if it closes a cycle, or leads to a vertex with a shortcut to the subtree.
    fn list_if_possible(&mut self, facts: &Facts, leaf: usize, link: &Neighbour, ways: &Table<Way>) {
        let split = Case::Split([self.tree.members[leaf].vertex, link.vertex]);
        if let Some(member) = self.tree.members.iter().find(|member| member.vertex == link.vertex) {
            // The edges of inner members are settled already, and so is the first.
            if let Some(script) =
                self.script.as_mut().filter(|_| member.degree == 1 && self.tree.members.len() > 2)
            {
                script.cases.push(split);
                script.exchange(1 << self.tree.members.len());
            }
            return;
        }
        if self.listed == self.onward.len() {
            self.onward.push(Onward { link: *link, foil: None, distances: Table::default() });
        }
        let mut foil = None;
        for (index, way) in ways[..self.tree.members.len()].iter().enumerate() {
            let distance = self.distance(facts, link.vertex, self.tree.members[index].vertex);
            if distance.implied < link.cost.max(way.first_stretch).max(way.longest_later_stretch) {
                self.note(split);
                return self.note_shortcut((leaf, link), false, index, distance);
            }
            foil = if distance.implied < link.cost.saturating_add(way.first_stretch) {
                Some(index)
            } else {
                foil
            };
            self.onward[self.listed].distances[index] = distance;
        }
        let onward = &mut self.onward[self.listed];
        (onward.link, onward.foil) = (*link, foil);
        self.listed += 1;
    }

    /// Whether every choice of the edges listed from `base` on is ruled out. Single edges are the likeliest
    /// to survive, so they go first.
    fn all_choices_fail(&mut self, facts: &Facts, leaf: usize, base: usize, depth: u32) -> bool {
        let (size, count) = (self.tree.members.len(), self.listed - base);
        if count > facts.reach.ways_on || size + count > MOST_SUBTREE_SIZE {
            return false;
        }
        let start = self.written();
        let mut spans = if self.script.is_some() { vec![[0; 2]; 1 << count] } else { Vec::new() };
        let singles = (0..count).map(|index| 1u32 << index);
        for choice in singles.chain((1..1u32 << count).filter(|choice| !choice.is_power_of_two())) {
            let before = self.written();
            if !self.choice_fails(facts, leaf, base, choice, depth) {
                return false;
            } else if let Some(span) = spans.get_mut(choice as usize) {
                *span = [before, self.written()];
            }
        }
        if let Some(script) = &mut self.script {
            // With no way on, the leaf is needless. The first member's edge is that of the second.
            spans[0] = [script.cases.len(), script.cases.len() + 1];
            script.exchange(1 << leaf.max(1));
            let mut edges = Table::<[Vertex; 2]>::default();
            for (edge, onward) in edges.iter_mut().zip(&self.onward[base..base + count]) {
                *edge = [self.tree.members[leaf].vertex, onward.link.vertex];
            }
            script.arrange(start, &edges[..count], &spans);
        }
        true
    }

    #[inline(always)]
    fn choice_fails(&mut self, facts: &Facts, leaf: usize, base: usize, choice: u32, depth: u32) -> bool {
        let (size, first) = (self.tree.members.len(), &self.onward[base + choice.trailing_zeros() as usize]);
        if let Some(foil) = first.foil.filter(|_| choice.is_power_of_two()) {
            let (link, distance) = (first.link, first.distances[foil]);
            self.note_shortcut((leaf, &link), true, foil, distance);
            return true;
        }
        let Some(steps_left) = self.steps_left.checked_sub(1) else { return false };
        self.steps_left = steps_left;
        self.work += (6 * size * size) as u64;
        let fails = !ones(choice).all(|index| self.go_on(facts, leaf, size, base + index))
            || self.is_beaten()
            || self.some_leaf_is_stuck(facts, size, depth + 1);
        self.tree.truncate(size);
        fails
    }

    /// Adds a listed edge, unless it clashes with its siblings, which are the members from `size` on.
    fn go_on(&mut self, facts: &Facts, leaf: usize, size: usize, listed: usize) -> bool {
        let link = self.onward[listed].link;
        for index in size..self.tree.members.len() {
            let sibling = self.tree.members[index];
            let distance = self.distance(facts, link.vertex, sibling.vertex);
            if distance.implied < link.cost.max(sibling.cost) {
                self.note_shortcut((leaf, &link), false, index, distance);
                return false;
            }
            self.onward[listed].distances[index] = distance;
        }
        self.tree.push(leaf, &link, &self.onward[listed].distances);
        true
    }
}
