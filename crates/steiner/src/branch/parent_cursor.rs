//! Depth-first branch and bound on the bound by parents.
//!
//! A node bounds both children of several vertices, and goes on with the survivor if one closes. Once none does, it
//! branches on the vertex whose weaker child is strongest.

use super::Searcher;
use super::hints::Hints;
use crate::bound::parents::{Lookahead, Model, Point};
use crate::bound::relaxation::Hint;
use crate::bound::subgraph::Status;
use crate::evidence::Notes;
use crate::graph::Vertex;
use crate::part::Part;
use crate::settings::Technique;
use crate::tuning::{MOST_WARMING_ROUNDS, PARENTS_CALM_GAIN, UNPAID_RATIO, WHOLE_DISTANCE};
use search::{Code, Context, Decision, Expansion};
use std::sync::Arc;

pub struct ParentCursor {
    part: Arc<Part>,
    notes: Notes,
    model: Model,
    lookahead: Lookahead,
    code: Code,
    point: Point,
    /// Whether `point` is the node of `code`.
    has_arrived: bool,
    /// The depth of the last jump. No ancestor above it has left its children's points.
    top: usize,
    ancestors: Hints<Family>,
    family: Family,
    scores: Vec<(f32, Vertex)>,
    /// The work at which dual ascent may be tried again.
    next_ascent: u64,
    other_work: u64,
}

/// The children of a node that was split on `vertex`.
#[derive(Default)]
struct Family {
    vertex: Vertex,
    children: [Point; 2],
}

impl Hint for Family {
    fn copy_from(&mut self, other: &Self) {
        self.vertex = other.vertex;
        self.children.iter_mut().zip(&other.children).for_each(|(own, other)| own.copy_from(other));
    }

    fn bytes(&self) -> usize {
        2 * self.children[0].bytes()
    }
}

impl ParentCursor {
    pub fn new(part: Arc<Part>, notes: Notes) -> Self {
        let model = Model::new(&part.graph, &part.first_tree());
        Self {
            lookahead: Lookahead::default(),
            code: Code::new(),
            point: model.start(),
            has_arrived: false,
            top: 0,
            ancestors: Hints::default(),
            family: Family::default(),
            scores: Vec::new(),
            next_ascent: UNPAID_RATIO * 500 * part.graph.edges().len() as u64,
            other_work: 100 * part.graph.edges().len() as u64,
            model,
            part,
            notes,
        }
    }

    /// False if the node holds no tree.
    fn arrive(&mut self, context: &mut dyn Context) -> bool {
        let family =
            (self.code.len() > self.top).then(|| self.ancestors.saved_at(self.code.len() - 1)).flatten();
        // Resumed work may follow another worker's split.
        match family.zip(self.code.last()).filter(|(family, last)| family.vertex == last.variable()) {
            Some((family, last)) => {
                self.point.copy_from(&family.children[usize::from(last.included())]);
                self.point.witness.take().into_iter().for_each(|offers| self.notes.offers(|| offers));
                true
            }
            None => {
                self.point.reset(&self.part.graph);
                self.code.iter().all(|&decision| self.point.decide(decision)) && self.warm_up(context)
            }
        }
    }

    fn warm_up(&mut self, context: &mut dyn Context) -> bool {
        let mut last = i64::MIN / 2;
        for _ in (0..MOST_WARMING_ROUNDS).take_while(|_| !context.interrupted()) {
            if !self.lookahead.run(&self.model, &self.point, std::iter::empty()) {
                return false;
            }
            self.lookahead.follow(0, i64::MAX, &mut self.point);
            let gain = self.lookahead.bounds[0] - std::mem::replace(&mut last, self.lookahead.bounds[0]);
            if (gain.abs() as f32) < PARENTS_CALM_GAIN * self.model.typical_price {
                break;
            }
        }
        if last > i64::MIN / 2 {
            // An audit shows users only the bounds that the checker has seen.
            self.note(0);
        }
        true
    }

    /// `None` if more vertices are decided now, so that another look may show more.
    fn look(&mut self, context: &mut dyn Context) -> Option<Expansion> {
        self.choose_candidates();
        if self.scores.is_empty() {
            return Some(self.close_leaf(context));
        } else if !self.lookahead.run(&self.model, &self.point, self.scores.iter().map(|&(_, vertex)| vertex))
        {
            self.notes.cut_off(self.model.root);
            return Some(Expansion::Closed);
        }
        let threshold = self.model.scale.threshold(self.part.closing_bound(context.cutoff()));
        let (bounds, lanes) = (self.lookahead.bounds, 0..self.lookahead.tried.len());
        let weaker = |lane: usize| bounds[lane].min(bounds[lane ^ 1]);
        let strongest = lanes.clone().max_by_key(|&lane| weaker(lane))?;
        if weaker(strongest) >= threshold {
            [strongest, strongest ^ 1].into_iter().for_each(|lane| self.refute(lane));
            return Some(Expansion::Closed);
        }
        context.raise_bound(self.model.scale.undo(weaker(strongest)).next_multiple_of(self.part.divisor));
        let closed = lanes.filter(|&lane| bounds[lane] >= threshold);
        let Some(survivor) = closed.clone().map(|lane| lane ^ 1).max_by_key(|&lane| bounds[lane]) else {
            return Some(self.split(strongest & !1, threshold, context));
        };
        closed.clone().for_each(|lane| self.refute(lane));
        self.note(survivor);
        self.lookahead.follow(survivor, self.for_deducing(threshold), &mut self.point);
        if closed.into_iter().all(|lane| self.point.decide(self.lookahead.tried[lane].complement())) {
            return None;
        }
        self.notes.cut_off(self.model.root);
        Some(Expansion::Closed)
    }

    fn choose_candidates(&mut self) {
        self.scores.clear();
        // Once none is in doubt, those that are used come first.
        self.scores.extend(self.point.free().map(|(vertex, share)| (share * (1.2 - share), vertex)));
        if self.scores.len() > Lookahead::CANDIDATES {
            self.scores.select_nth_unstable_by(Lookahead::CANDIDATES, |a, b| b.0.total_cmp(&a.0));
            self.scores.truncate(Lookahead::CANDIDATES);
        }
    }

    /// Branches on the vertex that is out in lane `out`.
    fn split(&mut self, out: usize, threshold: i64, context: &mut dyn Context) -> Expansion {
        if self.point.free().map(|(_, share)| share.min(1.0 - share)).sum::<f32>() < WHOLE_DISTANCE {
            self.offer(context);
        }
        if self.closes_by_ascent(context) {
            return Expansion::Closed;
        }
        let threshold = self.for_deducing(threshold);
        for (lane, child) in (out..).zip(&mut self.family.children) {
            child.copy_from(&self.point);
            self.lookahead.follow(lane, threshold, child);
            child.witness = self.notes.are_wanted().then(|| self.lookahead.witness(&self.model, lane));
        }
        self.family.vertex = self.lookahead.tried[out].variable();
        self.ancestors.save(self.code.len(), &self.family);
        Expansion::Split(self.lookahead.tried[out + 1])
    }

    /// Dual ascent sees the cycles that this bound does not. It is tried at every node for as long as that pays.
    fn closes_by_ascent(&mut self, context: &dyn Context) -> bool {
        if self.work() < self.next_ascent || !self.part.settings.uses(Technique::DualAscent) {
            return false;
        }
        let (statuses, stop) = (&self.point.statuses, &|| context.interrupted());
        let (bound, work) = self.part.ascend(statuses, self.model.root, stop, &self.notes);
        let is_closed = bound >= self.part.closing_bound(context.cutoff());
        self.other_work += work;
        // One that closes a node earns some more tries.
        self.next_ascent = if is_closed {
            self.next_ascent.saturating_sub(2 * UNPAID_RATIO * work)
        } else {
            self.next_ascent + UNPAID_RATIO * work
        };
        is_closed
    }

    /// All is decided, so the best tree spans what is in.
    fn close_leaf(&mut self, context: &mut dyn Context) -> Expansion {
        self.offer(context);
        if self.notes.are_wanted() {
            self.part.ascend(&self.point.statuses, self.model.root, &|| false, &self.notes);
        }
        Expansion::Closed
    }

    fn offer(&mut self, context: &mut dyn Context) {
        self.other_work += 10 * self.part.graph.edges().len() as u64;
        let mut chosen: Vec<bool> = self.point.statuses.iter().map(|&status| status == Status::In).collect();
        self.point.free().for_each(|(vertex, share)| chosen[vertex as usize] = share > 0.5);
        self.part.offer(&chosen, context);
    }

    fn for_deducing(&self, threshold: i64) -> i64 {
        if self.part.settings.uses(Technique::ReducedCosts) { threshold } else { i64::MAX }
    }

    fn note(&self, lane: usize) {
        self.notes.offers(|| self.lookahead.witness(&self.model, lane));
    }

    fn refute(&self, lane: usize) {
        self.notes.refute(self.lookahead.tried[lane], || self.note(lane));
    }
}

impl Searcher for ParentCursor {
    fn jump(&mut self, code: &[Decision]) {
        (self.code, self.top, self.has_arrived) = (code.to_vec(), code.len(), false);
    }

    fn expand(&mut self, context: &mut dyn Context, until: u64) -> Option<Expansion> {
        if !std::mem::replace(&mut self.has_arrived, true) && !self.arrive(context) {
            self.notes.cut_off(self.model.root);
            return Some(Expansion::Closed);
        }
        loop {
            if context.interrupted() {
                return Some(Expansion::Interrupted);
            } else if let end @ Some(_) = self.look(context) {
                return end;
            } else if self.work() >= until {
                return None;
            }
        }
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
        self.has_arrived = false;
    }

    fn ascend(&mut self) {
        self.code.pop();
    }

    fn useful_edges(&self) -> Vec<bool> {
        let is_left = |end: &Vertex| self.point.statuses[*end as usize] != Status::Out;
        self.part.graph.edges().iter().map(|edge| edge.ends.iter().all(is_left)).collect()
    }

    fn work(&self) -> u64 {
        self.other_work + self.lookahead.work
    }
}
