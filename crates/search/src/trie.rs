//! The collapsing trie of finished codes (Iamnitchi and Foster 2000).
//!
//! Two finished siblings collapse into their parent, so the size follows the open frontier and not the
//! nodes explored. Tries merge in any order, any number of times.

use crate::flaws::{Flaw, is_planted};
use crate::{Code, Cost, Decision, Receipt};
use std::cmp::Reverse;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trie {
    /// `nodes` is the size of the subtree that proved it. It is a statistic, and steers [`Trie::split`].
    /// The `receipt` is blank unless the search is checked.
    Finished { nodes: u64, receipt: Receipt },
    /// Nothing wanted below here costs less than `bound`, or than the bound of any ancestor.
    /// There are several `splits` only where two runs branched differently. The one to follow comes first.
    /// In a checked search the `bound` only steers, and what is shown goes by the `receipt` (rule 13).
    Open { bound: Cost, receipt: Receipt, splits: Vec<Split> },
}

/// A node's two children, indexed by whether the variable is included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    pub variable: u32,
    pub children: [Trie; 2],
    /// Stands for work that is not counted below, as in an [excerpt](Trie::excerpt). Otherwise it is zero.
    pub(crate) least_rank: u8,
}

impl Split {
    /// The children with the decisions that lead to them.
    pub fn branches(&self) -> impl Iterator<Item = (Decision, &Trie)> {
        [false, true].into_iter().map(|side| Decision::new(self.variable, side)).zip(&self.children)
    }

    fn nodes(&self) -> u64 {
        self.children[0].nodes().saturating_add(self.children[1].nodes()).saturating_add(1)
    }

    /// The order of magnitude of the work behind it, so that two peers whose counts are a little out of date agree.
    pub(crate) fn rank(&self) -> u8 {
        self.least_rank.max(self.nodes().ilog(4) as u8)
    }

    /// It keeps its rank, whatever becomes of the counts of nodes.
    fn map(&self, change: impl Fn(&Trie) -> Trie) -> Self {
        Self {
            variable: self.variable,
            children: self.children.each_ref().map(change),
            least_rank: self.rank(),
        }
    }

    fn is_finished(&self) -> bool {
        self.children.iter().all(Trie::is_finished)
            || is_planted(Flaw::HalfFinishes) && self.children[1].is_finished()
    }
}

impl Default for Trie {
    fn default() -> Self {
        Self::bounded(0)
    }
}

impl Trie {
    /// An open node of which only a bound is known.
    pub fn bounded(bound: Cost) -> Self {
        Self::Open { bound, receipt: Receipt::BLANK, splits: Vec::new() }
    }

    /// The same, with the checker's word for its own bound if it is open.
    #[must_use]
    pub fn with_receipt(mut self, own: Receipt) -> Self {
        if let Self::Open { receipt, .. } = &mut self {
            *receipt = own;
        }
        self
    }

    /// A finished node without a receipt.
    pub fn finished(nodes: u64) -> Self {
        Self::Finished { nodes, receipt: Receipt::default() }
    }

    /// An open node of which nothing is known.
    pub fn blank() -> &'static Self {
        static BLANK: Trie = Trie::Open { bound: 0, receipt: Receipt::BLANK, splits: Vec::new() };
        &BLANK
    }

    /// The parent of `child`, which `decision` leads to, and of its sibling.
    pub fn parent(bound: Cost, decision: Decision, child: Self, sibling: Self) -> Self {
        let children = if decision.included() { [sibling, child] } else { [child, sibling] };
        let split = Split { variable: decision.variable(), children, least_rank: 0 };
        let mut parent = Self::Open { bound, receipt: Receipt::BLANK, splits: vec![split] };
        parent.settle();
        parent
    }

    /// A trie that has `subtree` at `code` and says nothing else.
    pub fn at(code: &[Decision], subtree: Self) -> Self {
        code.iter().rev().fold(subtree, |child, &decision| Self::parent(0, decision, child, Self::default()))
    }

    pub fn is_finished(&self) -> bool {
        matches!(self, Self::Finished { .. })
    }

    pub fn receipt(&self) -> Receipt {
        let (Self::Finished { receipt, .. } | Self::Open { receipt, .. }) = self;
        *receipt
    }

    /// Whether it says nothing at all.
    pub fn is_blank(&self) -> bool {
        matches!(self, Self::Open { bound: 0, receipt: Receipt::BLANK, splits } if splits.is_empty())
    }

    /// Adds what `other` knows, and returns whether any of it was news.
    pub fn merge(&mut self, other: &Self) -> bool {
        self.merge_below(0, other)
    }

    fn merge_below(&mut self, inherited: Cost, other: &Self) -> bool {
        let Self::Open { bound, receipt, splits } = self else { return false };
        let Self::Open { bound: other_bound, splits: other_splits, .. } = other else {
            *self = other.clone();
            return true;
        };
        let mut news = *other_bound > inherited.max(*bound) || other.receipt().claim() > receipt.claim();
        (*bound, *receipt) = ((*bound).max(*other_bound), receipt.or_higher(other.receipt()));
        if let Some(split) = other_splits.first().filter(|_| is_planted(Flaw::BoundsRiseToParents))
            && let Self::Open { bound: below, receipt: its, .. } = split.children[1]
        {
            (*bound, *receipt) = (below.max(*bound), receipt.or_higher(its));
        }
        let inherited = inherited.max(*bound);
        for theirs in other_splits {
            let is_same = |mine: &Split| mine.variable == theirs.variable || is_planted(Flaw::BareBits);
            match splits.iter().position(is_same) {
                Some(index) => {
                    splits[index].least_rank = splits[index].least_rank.max(theirs.least_rank);
                    for (mine, theirs) in splits[index].children.iter_mut().zip(&theirs.children) {
                        news |= mine.merge_below(inherited, theirs);
                    }
                }
                None => {
                    splits.reserve_exact(1);
                    splits.push(theirs.clone());
                    news = true;
                }
            }
        }
        self.settle();
        news
    }

    /// Collapses true complements, the two children of one split (rule 1). Of rival splits the higher rank wins.
    pub(crate) fn settle(&mut self) {
        let Self::Open { splits, .. } = self else { return };
        if let Some(split) = splits.iter().find(|split| split.is_finished()) {
            let receipt = split.children[0].receipt().join(split.children[1].receipt());
            *self = Self::Finished { nodes: split.nodes(), receipt };
        } else if splits.len() > 1 {
            splits.sort_by_cached_key(|split| (Reverse(split.rank()), split.variable));
        }
    }

    /// What this trie knows and `other` does not. It is blank if there is nothing.
    pub fn beyond(&self, other: &Self) -> Self {
        self.beyond_below(other, 0).unwrap_or_default()
    }

    fn beyond_below(&self, other: &Self, known: Cost) -> Option<Self> {
        let Self::Open { bound: other_bound, splits: other_splits, .. } = other else { return None };
        let Self::Open { bound, receipt, splits } = self else { return Some(self.clone()) };
        let known = known.max(*other_bound);
        let news = |mine: &Split| {
            let Some(theirs) = other_splits.iter().find(|theirs| theirs.variable == mine.variable) else {
                return Some(mine.clone());
            };
            let children = [0, 1].map(|side| mine.children[side].beyond_below(&theirs.children[side], known));
            let any = children.iter().any(Option::is_some);
            any.then(|| Split { children: children.map(Option::unwrap_or_default), ..*mine })
        };
        let splits: Vec<Split> = splits.iter().filter_map(news).collect();
        let is_news = *bound > known || receipt.claim() > other.receipt().claim() || !splits.is_empty();
        is_news.then_some(Self::Open { bound: *bound, receipt: *receipt, splits })
    }

    /// The split that work under this node should follow.
    pub fn split(&self) -> Option<&Split> {
        match self {
            Self::Finished { .. } => None,
            Self::Open { splits, .. } => splits.first(),
        }
    }

    /// What is known below `code`, or `None` if no work is wanted there: it is finished, or on a losing split.
    pub fn wanted(&self, code: &[Decision]) -> Option<&Self> {
        let mut node = self;
        for decision in code {
            match node.split() {
                Some(split) if split.variable == decision.variable() => {
                    node = &split.children[usize::from(decision.included())];
                }
                None if !node.is_finished() => return Some(Self::blank()),
                _ => return None,
            }
        }
        (!node.is_finished()).then_some(node)
    }

    /// The codes of the open leaves at or below `code`. Searching them all finishes `code`.
    pub fn frontier(&self, code: &[Decision]) -> Vec<Code> {
        let mut leaves = Vec::new();
        if let Some(node) = self.wanted(code) {
            node.collect_frontier(&mut code.to_vec(), &mut leaves);
        }
        leaves
    }

    fn collect_frontier(&self, code: &mut Code, leaves: &mut Vec<Code>) {
        match self.split() {
            None if self.is_finished() => {}
            None => leaves.push(code.clone()),
            Some(split) => {
                for (decision, child) in split.branches() {
                    code.push(decision);
                    child.collect_frontier(code, leaves);
                    code.pop();
                }
            }
        }
    }

    /// The nodes expanded so far, not counting repeats.
    pub fn nodes(&self) -> u64 {
        match self {
            Self::Finished { nodes, .. } => *nodes,
            Self::Open { splits, .. } => splits.iter().map(Split::nodes).max().unwrap_or(0),
        }
    }

    /// Nothing that beats the held solution costs less than this.
    pub fn lower_bound(&self) -> Cost {
        match self {
            Self::Finished { .. } => Cost::MAX,
            Self::Open { bound, splits, .. } => splits
                .iter()
                .map(|split| split.children[0].lower_bound().min(split.children[1].lower_bound()))
                .fold(*bound, Cost::max),
        }
    }

    /// The same for what is wanted below `code`.
    pub(crate) fn lower_bound_at(&self, code: &[Decision]) -> Cost {
        let (Self::Open { bound, .. }, Some((decision, rest))) = (self, code.split_first()) else {
            return self.lower_bound();
        };
        let child = self.wanted(&[*decision]);
        child.map_or(Cost::MAX, |child| child.lower_bound_at(rest).max(*bound))
    }

    /// The same with no bound above `cutoff`, and with what is finished open at that bound.
    pub fn reopened(&self, cutoff: Cost) -> Self {
        let receipt = self.receipt();
        let Self::Open { bound, splits, .. } = self else {
            return Self::bounded(cutoff).with_receipt(receipt);
        };
        let splits = splits.iter().map(|split| split.map(|child| child.reopened(cutoff)));
        Self::Open { bound: cutoff.min(*bound), receipt, splits: splits.collect() }
    }

    /// The same with whatever has a bound of `cutoff` finished. If it `is_checked`, that takes a receipt.
    pub(crate) fn closed_at(&self, cutoff: Cost, is_checked: bool) -> Self {
        let receipt = self.receipt();
        let mut closed = match self {
            Self::Open { bound, splits, .. }
                if cutoff > if is_checked { receipt.claim() } else { *bound } =>
            {
                let splits =
                    splits.iter().map(|split| split.map(|child| child.closed_at(cutoff, is_checked)));
                Self::Open { bound: *bound, receipt, splits: splits.collect() }
            }
            _ => Self::Finished { nodes: self.nodes().max(1), receipt },
        };
        closed.settle();
        closed
    }
}
