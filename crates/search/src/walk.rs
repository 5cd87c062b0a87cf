//! The depth-first search of one subtree, a node at a time. Every worker, local or in a fleet, runs this.

use crate::flaws::{Flaw, is_planted};
use crate::{
    Code, Context, Cost, Cursor, Decision, Expansion, Failure, MAX_DEPTH, Place, Receipt, Solution, Trie,
};
use std::sync::Arc;

const SPINE_NODES: u64 = 64;

pub struct Walk {
    /// The current node. The first `code.len() - frames.len()` decisions are the task's own code.
    code: Code,
    frames: Vec<Frame>,
    /// The current node's bound.
    bound: Cost,
    /// For its own, if the search is checked and it was interrupted.
    receipt: Receipt,
    /// Once the walk is over: the current node's finished subtree.
    finished: Option<Finished>,
    /// Whether the cursor is at the current node.
    positioned: bool,
    expanded: u64,
    /// For so many nodes, the second child is searched first.
    reversed: u64,
}

/// An ancestor of the current node.
struct Frame {
    bound: Cost,
    /// If the search is checked: where it is, and the receipt for its bound.
    checked: Option<(Place, Receipt)>,
    other_child: Sibling,
    /// How many nodes the walk had expanded before this one.
    after: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Sibling {
    Open,
    GivenAway,
    Finished(Finished),
}

#[derive(Clone, Copy, PartialEq)]
struct Finished {
    nodes: u64,
    receipt: Receipt,
}

impl From<Finished> for Trie {
    fn from(Finished { nodes, receipt }: Finished) -> Self {
        Self::Finished { nodes, receipt }
    }
}

impl Frame {
    fn receipt(&self) -> Receipt {
        self.checked.unwrap_or_default().1
    }

    /// A receipt may show less than the bound, which an ancestor can have passed down.
    fn reaches(&self, cutoff: Cost) -> bool {
        self.bound >= cutoff && self.checked.is_none_or(|(place, receipt)| receipt.bound_at(place) >= cutoff)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A node was expanded, and more remain.
    Expanded,
    /// The last node was expanded. What was given away is not finished by that (rule 5).
    Done,
    Interrupted,
}

impl Walk {
    pub fn new(code: Code) -> Self {
        Self {
            code,
            frames: Vec::new(),
            bound: 0,
            receipt: Receipt::BLANK,
            finished: None,
            positioned: false,
            expanded: 0,
            reversed: 0,
        }
    }

    /// A walk that begins by going down the second children, to have work for thieves.
    ///
    /// A second child is often several times the size of the first, all the way down. In the usual order that
    /// spine would pass from thief to thief, one level and one jump at a time, while most of a fleet stood idle.
    /// This way it is walked once, and what lies along it is left open, the largest on top. The price is that good
    /// solutions, which are expected among the first children, are found later.
    pub fn spine_first(code: Code) -> Self {
        Self { reversed: SPINE_NODES, ..Self::new(code) }
    }

    /// Expands one node. `context.raise_bound` hears only of bounds on the whole problem.
    pub fn step(&mut self, cursor: &mut dyn Cursor, context: &mut dyn Context) -> Result<Step, Failure> {
        if self.finished.is_some() {
            return Ok(Step::Done);
        }
        if !std::mem::replace(&mut self.positioned, true) {
            cursor.jump(&self.code);
        }
        let (is_root, mut raised) = (self.code.is_empty(), 0);
        let passes_on = is_root && cursor.receipt().is_none();
        let expansion = cursor.expand(&mut NodeContext { outer: context, bound: &mut raised, passes_on })?;
        // A checked bound counts only as far as there is a receipt for it, at the node that this walk means.
        let checked = cursor.receipt().map(|(root, receipt)| (self.place(root), receipt));
        self.bound =
            checked.map_or(raised, |(place, receipt)| receipt.bound_at(place).min(raised)).max(self.bound);
        if is_root && !passes_on {
            context.raise_bound(self.bound);
        }
        let earlier = std::mem::take(&mut self.receipt);
        let checked = checked.map(|(place, receipt)| (place, receipt.or_higher(earlier)));
        let after = self.expanded;
        self.expanded += 1;
        match expansion {
            Expansion::Interrupted => {
                (self.positioned, self.receipt) = (false, checked.unwrap_or_default().1);
                Ok(Step::Interrupted)
            }
            Expansion::Split(decision) => {
                let decision = if after < self.reversed { decision.complement() } else { decision };
                self.frames.push(Frame { bound: self.bound, checked, other_child: Sibling::Open, after });
                self.code.push(decision);
                cursor.descend(decision);
                Ok(Step::Expanded)
            }
            Expansion::Closed => Ok(self.backtrack(checked.unwrap_or_default().1, cursor, context.cutoff())),
        }
    }

    fn place(&self, root: Place) -> Place {
        let parent = self.frames.last().and_then(|frame| frame.checked);
        let (start, way) =
            parent.map_or((root, &self.code[..]), |(place, _)| (place, &self.code[self.code.len() - 1..]));
        way.iter().fold(start, |place, decision| place.child(decision.variable(), decision.included()))
    }

    fn backtrack(&mut self, mut receipt: Receipt, cursor: &mut dyn Cursor, cutoff: Cost) -> Step {
        let mut nodes = 1;
        while let (Some(frame), Some(decision)) = (self.frames.last_mut(), self.code.last_mut()) {
            match frame.other_child {
                Sibling::GivenAway if is_planted(Flaw::GiftsFinish) => {}
                Sibling::GivenAway => break,
                Sibling::Finished(other) => {
                    (nodes, receipt) = (nodes + other.nodes + 1, receipt.join(other.receipt))
                }
                Sibling::Open if frame.reaches(cutoff) => (nodes, receipt) = (nodes + 1, frame.receipt()),
                Sibling::Open => {
                    frame.other_child = Sibling::Finished(Finished { nodes, receipt });
                    self.bound = frame.bound;
                    *decision = decision.complement();
                    cursor.ascend();
                    cursor.descend(*decision);
                    return Step::Expanded;
                }
            }
            self.frames.pop();
            self.code.pop();
            cursor.ascend();
        }
        self.finished = Some(Finished { nodes, receipt });
        Step::Done
    }

    /// What is known of the next node before it is expanded.
    pub fn inherited_bound(&self) -> Cost {
        self.bound
    }

    /// The share of this walk's nodes that were expanded while its shallowest open node has been waiting.
    pub fn age_of_next_gift(&self) -> Option<f64> {
        let frame = &self.frames[self.shallowest_open()? - self.base()];
        Some((self.expanded - frame.after) as f64 / self.expanded as f64)
    }

    /// Gives up the shallowest open node, which is likely to be the largest.
    pub fn give_away(&mut self) -> Option<Code> {
        let depth = self.shallowest_open().filter(|&depth| depth < MAX_DEPTH)?;
        let base = self.base();
        self.frames[depth - base].other_child = Sibling::GivenAway;
        let mut code = self.code[..=depth].to_vec();
        code[depth] = code[depth].complement();
        Some(code)
    }

    /// The smallest subtree that holds all the remaining work, if any remains.
    ///
    /// Gifts are always the shallowest open nodes, so none lies inside it, and one code describes it.
    pub fn remaining(&self) -> Option<&[Decision]> {
        let depth = self.shallowest_open().unwrap_or(self.code.len());
        self.finished.is_none().then(|| &self.code[..depth.min(MAX_DEPTH)])
    }

    /// Everything that this walk has proved, from the problem's root down.
    pub fn progress(&self) -> Trie {
        let mut trie = match self.finished {
            Some(finished) => finished.into(),
            None => Trie::bounded(self.bound).with_receipt(self.receipt),
        };
        for (index, frame) in self.frames.iter().enumerate().rev() {
            let depth = self.base() + index;
            let sibling = match frame.other_child {
                Sibling::Finished(finished) => finished.into(),
                Sibling::Open | Sibling::GivenAway => Trie::default(),
            };
            trie = if depth < MAX_DEPTH {
                Trie::parent(frame.bound, self.code[depth], trie, sibling)
            } else {
                Trie::bounded(frame.bound)
            };
            // One that says no more than its parent's would only take room.
            let inherited = index.checked_sub(1).map_or(0, |above| self.frames[above].receipt().claim());
            if frame.receipt().claim() > inherited {
                trie = trie.with_receipt(frame.receipt());
            }
        }
        Trie::at(&self.code[..self.base()], trie)
    }

    /// For the best bound that it has shown on its own code.
    pub fn receipt(&self) -> Receipt {
        let current = self.finished.map_or(self.receipt, |finished| finished.receipt);
        self.frames.iter().rev().fold(current, |below, frame| match frame.other_child {
            Sibling::Finished(other) => frame.receipt().or_higher(below.join(other.receipt)),
            Sibling::Open | Sibling::GivenAway => frame.receipt(),
        })
    }

    fn base(&self) -> usize {
        self.code.len() - self.frames.len()
    }

    /// The depth of the shallowest ancestor with an open child.
    fn shallowest_open(&self) -> Option<usize> {
        self.frames
            .iter()
            .position(|frame| frame.other_child == Sibling::Open)
            .map(|index| self.base() + index)
    }
}

/// Catches the bound of the node being expanded.
struct NodeContext<'a> {
    outer: &'a mut dyn Context,
    bound: &'a mut Cost,
    /// Whether the whole problem has that bound at once.
    passes_on: bool,
}

impl Context for NodeContext<'_> {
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
        let bound = bound.saturating_add(is_planted(Flaw::RoundedBounds).into());
        *self.bound = bound.max(*self.bound);
        if self.passes_on {
            self.outer.raise_bound(bound);
        }
    }

    fn interrupted(&self) -> bool {
        self.outer.interrupted()
    }
}
