//! A depth-first search with one bound, as a method of the race.
//!
//! At the root it can only be judged by how its bound compares with the others'. Below the root, the share of the
//! tree that is finished gives an estimate of the rest (Kilby, Slaney, Thiébaux and Walsh 2006).

use super::{Gap, Method, Prospect, Pruning, Turn, discounted};
use crate::branch::{Engine, Part, Searcher};
use crate::evidence::Notes;
use crate::tune;
use search::{Context, Cost, Decision, Expansion, Solution};
use std::sync::Arc;

/// A search is long if it has this many times its work so far to go.
const LONG: f64 = 8.0;

pub(super) struct Search {
    engine: Engine,
    searcher: Box<dyn Searcher>,
    notes: Notes,
    /// The root's bound.
    bound: Cost,
    pruning: Option<Pruning>,
    /// Counting those before each rewind.
    nodes: u64,
    /// `None` until the root is split.
    tree: Option<Tree>,
}

/// What has happened since the root was last split.
struct Tree {
    /// The cutoff at that time.
    cutoff: Cost,
    /// Each decision on the way to the current node, and whether its complement is finished.
    path: Vec<(Decision, bool)>,
    leaves: u64,
    nodes: u64,
    /// The finished share, if every split were even.
    weight: f64,
}

impl Search {
    pub fn new(engine: Engine, part: Arc<Part>, notes: Notes) -> Self {
        let mut searcher = engine.searcher(part, notes.clone());
        searcher.jump(&[]);
        Self { engine, searcher, notes, bound: 0, pruning: None, nodes: 0, tree: None }
    }

    fn split(&mut self, decision: Decision, cutoff: Cost) {
        if self.tree.is_none() {
            let useful = self.searcher.useful_edges();
            let share = useful.iter().filter(|&&useful| !useful).count() as f64 / useful.len() as f64;
            let work = self.pruning.as_ref().map_or(self.work(), |first| first.work);
            self.pruning = Some(Pruning { useful, share, work, notes: self.notes.copy() });
        }
        let tree =
            self.tree.get_or_insert(Tree { cutoff, path: Vec::new(), leaves: 0, nodes: 0, weight: 0.0 });
        tree.path.push((decision, false));
        (tree.nodes, self.nodes) = (tree.nodes + 1, self.nodes + 1);
        self.notes.assume(decision);
        self.searcher.descend(decision);
    }

    /// Moves on from a closed node. False if there is no other.
    fn backtrack(&mut self) -> bool {
        let Some(tree) = &mut self.tree else { return false };
        (tree.leaves, tree.nodes, self.nodes) = (tree.leaves + 1, tree.nodes + 1, self.nodes + 1);
        tree.weight += tree.weight_of_node();
        while let Some((decision, is_second)) = tree.path.pop() {
            self.searcher.ascend();
            self.notes.retract();
            if !is_second {
                tree.path.push((decision.complement(), true));
                self.notes.assume(decision.complement());
                self.searcher.descend(decision.complement());
                return true;
            }
        }
        false
    }

    /// A better tree lets the root rule out more, and spoils the estimate.
    fn rewind_if_outdated(&mut self, cutoff: Cost) {
        if self.tree.as_ref().is_some_and(|tree| cutoff < tree.cutoff && self.is_long(tree))
            && let Some(pruning) = &self.pruning
        {
            self.tree = None;
            self.notes.go_back_to(&pruning.notes);
            self.searcher.rewind();
        }
    }

    fn is_long(&self, tree: &Tree) -> bool {
        self.estimate(tree, tree.cutoff) > LONG * self.work() as f64
    }

    /// The work that is left.
    fn estimate(&self, tree: &Tree, cutoff: Cost) -> f64 {
        self.node_work() * (self.tree_size(tree, cutoff) - tree.nodes as f64).max(tree.path.len() as f64)
    }

    /// The logarithm of a tree's size goes by its gap.
    fn tree_size(&self, tree: &Tree, cutoff: Cost) -> f64 {
        // The current node is taken to have two leaves.
        let leaves = (tree.leaves + 2) as f64 / (tree.weight + tree.weight_of_node());
        (2.0 * leaves).powf(self.gap(cutoff) / self.gap(tree.cutoff))
    }

    /// A node starts from its parent, so until some are measured it is taken to cost a fraction of the root.
    fn node_work(&self) -> f64 {
        let root_work = self.pruning.as_ref().map_or(self.work(), |pruning| pruning.work);
        (self.work() - root_work + root_work / 4) as f64 / self.nodes.max(1) as f64
    }

    fn gap(&self, cutoff: Cost) -> f64 {
        cutoff.saturating_sub(self.bound).max(1) as f64
    }
}

impl Tree {
    fn weight_of_node(&self) -> f64 {
        0.5f64.powf(self.path.len() as f64).max(1e-200)
    }
}

impl Method for Search {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        self.rewind_if_outdated(context.cutoff());
        let until = self.work().saturating_add(budget);
        loop {
            let (was_at_root, bound) = (self.tree.is_none(), &mut self.bound);
            match self
                .searcher
                .expand(&mut Node { outer: context, root_bound: was_at_root.then_some(bound) }, until)
            {
                None | Some(Expansion::Interrupted) => return Turn::Paused,
                Some(Expansion::Split(decision)) => self.split(decision, context.cutoff()),
                Some(Expansion::Closed) if self.backtrack() => {}
                Some(Expansion::Closed) => return Turn::Proved(self.notes.clone()),
            }
            // What the root has ruled out may be worth more than the search.
            if was_at_root || self.work() >= until || context.interrupted() {
                return Turn::Paused;
            }
        }
    }

    fn work(&self) -> u64 {
        self.searcher.work()
    }

    fn forecast(&self, gap: Gap) -> f64 {
        let lag = (self.gap(gap.cutoff) / (gap.cutoff - gap.bound).max(1) as f64).max(1.0);
        let at_root = tune("LINDY", 2.0) * self.work() as f64 * lag.powf(tune("LAGP", 1.0));
        match &self.tree {
            None => at_root,
            Some(tree) => discounted(self.estimate(tree, gap.cutoff), self.work()).max(at_root),
        }
    }

    fn prospect(&self, gap: Gap) -> Option<Prospect> {
        let tree = self.tree.as_ref();
        Some(Prospect {
            engine: self.engine,
            gap: self.gap(gap.cutoff),
            node_work: self.node_work(),
            nodes: tree.map_or(0, |tree| tree.nodes),
            tree_size: tree.map_or(1.0, |tree| self.tree_size(tree, gap.cutoff)),
            // Until a dive has ended, the estimate may yet grow beyond what other methods need.
            is_long: tree
                .is_some_and(|tree| tree.leaves > 0 && tree.cutoff == gap.cutoff && self.is_long(tree)),
        })
    }

    fn pruning(&self) -> Option<&Pruning> {
        self.pruning.as_ref()
    }
}

/// Passes on only the root's bounds.
struct Node<'a> {
    outer: &'a mut dyn Context,
    root_bound: Option<&'a mut Cost>,
}

impl Context for Node<'_> {
    fn cutoff(&self) -> Cost {
        self.outer.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.outer.best()
    }

    fn offer(&mut self, solution: Solution) {
        self.outer.offer(solution);
    }

    fn raise_bound(&mut self, bound: Cost) {
        if let Some(known) = &mut self.root_bound {
            **known = bound.max(**known);
            self.outer.raise_bound(bound);
        }
    }

    fn interrupted(&self) -> bool {
        self.outer.interrupted()
    }
}
