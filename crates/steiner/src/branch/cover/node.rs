//! The current node of a search on the cover bound, and what its ancestors left for their children.

use crate::bound::cover::{Lookahead, Model, Probe, Residual, least_non_terminals};
use crate::bound::relaxation::Hint;
use crate::bound::subgraph::Status;
use crate::branch::hints::Hints;
use crate::evidence::Notes;
use crate::graph::Vertex;
use crate::part::Part;
use crate::settings::Technique;
use crate::tuning::{
    COVER_CUT_SUPPORTS, COVER_SUBTREE_SHRINKAGE, COVER_WARMING_RUNS, UNPAID_RATIO, WHOLE_DISTANCE,
};
use proof::format::Move;
use search::{Context, Cost, Decision};
use std::sync::Arc;

pub struct Node {
    part: Arc<Part>,
    notes: Notes,
    model: Model,
    least_non_terminals: u32,
    residual: Residual,
    ancestors: Hints<Parent>,
    lookahead: Lookahead,
    /// These three only keep their memory from one use to the next.
    parent: Parent,
    probe: Probe,
    places: Vec<u32>,
    /// The work at which to look for cuts again.
    next_separation: u64,
    other_work: u64,
}

pub enum Progress {
    Closed,
    Split(Decision),
    /// More vertices are decided, so another look may show more.
    Narrowed,
    /// The model has grown, so the node must be rebuilt.
    NewRows,
}

/// A node that was split, with the lanes of its children.
#[derive(Default)]
struct Parent {
    residual: Residual,
    vertex: Vertex,
    children: [Probe; 2],
}

impl Hint for Parent {
    fn copy_from(&mut self, other: &Self) {
        self.residual.copy_from(&other.residual);
        self.vertex = other.vertex;
        self.children.iter_mut().zip(&other.children).for_each(|(own, other)| own.copy_from(other));
    }

    fn bytes(&self) -> usize {
        2 * self.residual.bytes()
    }
}

impl Node {
    pub fn new(part: Arc<Part>, notes: Notes, context: &dyn Context) -> Self {
        let best = context.best().and_then(|best| part.tree_of(&best.bytes));
        let guide = best.unwrap_or_else(|| part.first_tree()).vertices(&part.graph);
        let model = Model::fitted(&part.graph, &guide, &notes, &|| context.interrupted());
        let counts = part.settings.uses(Technique::Counting);
        Self {
            least_non_terminals: if counts { least_non_terminals(&part.graph) } else { 0 },
            lookahead: Lookahead::new(&model),
            residual: Residual::default(),
            ancestors: Hints::default(),
            parent: Parent::default(),
            probe: Probe::default(),
            places: Vec::new(),
            next_separation: 0,
            other_work: 200 * part.graph.edges().len() as u64,
            model,
            part,
            notes,
        }
    }

    pub fn status(&self, vertex: Vertex) -> Status {
        self.residual.statuses[vertex as usize]
    }

    pub fn work(&self) -> u64 {
        self.other_work + self.model.work + self.lookahead.work
    }

    /// Makes the node from the model. False if it holds no tree.
    pub fn rebuild(&mut self, code: &[Decision], context: &dyn Context) -> bool {
        self.residual = Residual::new(&self.model, &self.part.graph, self.least_non_terminals);
        self.other_work += 20 * self.residual.size();
        self.model.state(&self.notes);
        let is_open = code.iter().all(|&decision| self.residual.decide(decision));
        if !self.shrink(is_open) {
            return false;
        }
        for run in (1..=COVER_WARMING_RUNS).take_while(|_| !context.interrupted()) {
            self.lookahead.run(&self.residual, 0);
            self.lookahead.probe(0, &self.residual, None, &mut self.probe);
            if run == COVER_WARMING_RUNS {
                // An audit shows users only the bounds that the checker has seen.
                self.model.note(&self.residual, &self.probe, &self.notes);
            }
            self.residual.follow(&self.probe);
        }
        self.residual.drop_slack_count();
        true
    }

    /// The same, but from its parent if that is still kept.
    pub fn inherit(&mut self, code: &[Decision], context: &dyn Context) -> bool {
        let Some((parent, &decision)) = self.ancestors.saved_at(code.len() - 1).zip(code.last()) else {
            return self.rebuild(code, context);
        };
        self.residual.copy_from(&parent.residual);
        // Resumed work may follow another worker's split.
        let probe = (parent.vertex == decision.variable())
            .then(|| &parent.children[usize::from(decision.included())]);
        probe.inspect(|probe| self.model.note(&self.residual, probe, &self.notes));
        let is_open = self.residual.decide(decision) && probe.is_none_or(|probe| self.residual.follow(probe));
        self.shrink(is_open)
    }

    /// Follows up new decisions, unless they contradicted each other. False if no tree is left.
    fn shrink(&mut self, is_open: bool) -> bool {
        self.notes.push(|| Move::Narrow);
        is_open && self.residual.shrink(&self.model, &mut self.places)
    }

    pub fn look(&mut self, depth: usize, context: &mut dyn Context) -> Progress {
        if self.residual.shares().next().is_none() {
            return self.close_leaf(context);
        }
        let threshold = self.model.scale.threshold(self.part.closing_bound(context.cutoff()));
        self.lookahead.run(&self.residual, Lookahead::CANDIDATES);
        let tried = self.lookahead.tried();
        let weaker = |lane: usize| tried[lane].bound.min(tried[lane ^ 1].bound);
        let strongest = (0..tried.len()).max_by_key(|&lane| weaker(lane)).expect("a vertex is undecided");
        let bound = weaker(strongest);
        if bound >= threshold {
            [strongest, strongest ^ 1].into_iter().for_each(|lane| self.note_closed(lane));
            return Progress::Closed;
        }
        context.raise_bound(self.model.scale.undo(bound).next_multiple_of(self.part.divisor));
        let survivors = (0..tried.len()).filter(|&lane| tried[lane ^ 1].bound >= threshold);
        match survivors.max_by_key(|&lane| tried[lane].bound) {
            Some(survivor) => self.narrow(survivor, threshold),
            None => self.strengthen(depth, context).unwrap_or_else(|| self.split(depth, threshold)),
        }
    }

    /// Decides each vertex that has a closed child, and goes on from the lane of one child that is left.
    fn narrow(&mut self, survivor: usize, threshold: i64) -> Progress {
        for lane in 0..self.lookahead.tried().len() {
            if self.lookahead.tried()[lane].bound >= threshold {
                self.note_closed(lane);
            }
        }
        self.lookahead.probe(survivor, &self.residual, self.for_deducing(threshold), &mut self.probe);
        self.model.note(&self.residual, &self.probe, &self.notes);
        let mut closed = self.lookahead.tried().iter().filter(|child| child.bound >= threshold);
        let is_open = closed.all(|child| self.residual.decide(child.decision.complement()))
            && self.residual.follow(&self.probe);
        if self.shrink(is_open) { Progress::Narrowed } else { Progress::Closed }
    }

    fn for_deducing(&self, threshold: i64) -> Option<i64> {
        self.part.settings.uses(Technique::ReducedCosts).then_some(threshold)
    }

    fn note_closed(&mut self, lane: usize) {
        self.notes.refute(self.lookahead.tried()[lane].decision, || {
            self.lookahead.probe(lane, &self.residual, None, &mut self.probe);
            self.model.note(&self.residual, &self.probe, &self.notes);
        });
    }

    /// A whole solution of the LP is a better tree, or has cycles that the model does not see.
    fn strengthen(&mut self, depth: usize, context: &mut dyn Context) -> Option<Progress> {
        let doubt: f32 = self.residual.shares().map(|(_, share)| share.min(1.0 - share)).sum();
        let is_whole = doubt < WHOLE_DISTANCE;
        if is_whole {
            self.offer(context);
        }
        if (is_whole || depth == 0 || self.work() >= self.next_separation) && self.separate(is_whole, context)
        {
            return Some(Progress::NewRows);
        } else if !is_whole {
            return None;
        }
        let is_closed = self.part.settings.uses(Technique::DualAscent)
            && self.ascend(&|| context.interrupted()) >= self.part.closing_bound(context.cutoff());
        is_closed.then_some(Progress::Closed)
    }

    /// Gives the model cuts that the LP violates, and says whether there were any.
    fn separate(&mut self, is_whole: bool, context: &dyn Context) -> bool {
        let (shares, before) = (self.shares(), self.work());
        let supports = if is_whole { &[0.5] } else { &COVER_CUT_SUPPORTS[..] };
        let stop = || context.interrupted();
        let finds = |&&least: &&f32| self.model.separate(&self.part.graph, &shares, least, &stop);
        let has_grown = supports.iter().take_while(|_| !stop()).filter(finds).count() > 0;
        // New rows cost the ancestors their states, so even a cheap look waits for the work to grow.
        self.next_separation =
            self.work() + (UNPAID_RATIO * (self.work() - before)).max(self.work() / UNPAID_RATIO);
        if has_grown {
            self.ancestors = Hints::default();
        }
        has_grown
    }

    fn split(&mut self, depth: usize, threshold: i64) -> Progress {
        let pairs = self.lookahead.tried().as_chunks::<2>().0;
        let least = pairs.iter().flatten().map(|child| child.bound).min().unwrap_or(0);
        let rate = COVER_SUBTREE_SHRINKAGE / self.model.typical_price;
        let size = |pair: usize| {
            pairs[pair].iter().map(|child| (rate * (least - child.bound) as f32).exp()).sum::<f32>()
        };
        let sizes = (0..pairs.len()).map(|pair| (size(pair), pair));
        let (_, pair) = sizes.min_by(|a, b| a.0.total_cmp(&b.0)).expect("a vertex is undecided");
        let ([out, inside], threshold) = (pairs[pair], self.for_deducing(threshold));
        for (side, child) in self.parent.children.iter_mut().enumerate() {
            self.lookahead.probe(2 * pair + side, &self.residual, threshold, child);
        }
        self.parent.vertex = out.decision.variable();
        self.parent.residual.copy_from(&self.residual);
        self.ancestors.save(depth, &self.parent);
        Progress::Split(if inside.bound <= out.bound { inside.decision } else { out.decision })
    }

    /// All is decided, so the best tree spans what is in. Dual ascent is exact then.
    fn close_leaf(&mut self, context: &mut dyn Context) -> Progress {
        self.offer(context);
        if self.notes.are_wanted() {
            self.ascend(&|| false);
        }
        self.separate(true, context);
        Progress::Closed
    }

    /// How much of each vertex the LP uses.
    fn shares(&self) -> Vec<f32> {
        let mut shares: Vec<f32> =
            self.residual.statuses.iter().map(|&status| f32::from(status == Status::In)).collect();
        self.residual.shares().for_each(|(vertex, share)| shares[vertex as usize] = share);
        shares
    }

    fn offer(&mut self, context: &mut dyn Context) {
        self.other_work += 30 * self.part.graph.edges().len() as u64;
        let chosen: Vec<bool> = self.shares().into_iter().map(|share| share > 0.5).collect();
        self.part.offer(&chosen, context);
    }

    fn ascend(&mut self, stop: &dyn Fn() -> bool) -> Cost {
        let (bound, work) = self.part.ascend(&self.residual.statuses, self.model.root, stop, &self.notes);
        self.other_work += work;
        bound
    }
}
