//! The nodes that presolve has bounded. The search takes them over, and solves none of them again.

use proof::format::ExchangeNode;
use search::{Cost, Decision, Expansion, Receipt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// As the checker has it.
pub type Code = Vec<(u32, bool)>;

pub fn literal(decision: Decision) -> (u32, bool) {
    (decision.variable(), decision.included())
}

/// The highest of a node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bound {
    /// Its code and its prices.
    pub node: ExchangeNode,
    /// The parts of the checker's receipt.
    pub receipt: (u64, u32),
    /// For a certificate, if the plain solver has ended at those prices.
    #[serde(with = "serde_bytes")]
    pub record: Option<Vec<u8>>,
    /// What the relaxation's tree called for.
    pub split: Option<Decision>,
}

/// What closes a node.
#[derive(Clone, Copy)]
pub struct Target {
    pub cutoff: Cost,
    pub needs_record: bool,
}

impl Bound {
    pub fn receipt(&self) -> Receipt {
        Receipt::from_parts(self.receipt.0, self.receipt.1)
    }

    /// `None` if the node must be solved to tell.
    pub fn expansion(&self, Target { cutoff, needs_record }: Target) -> Option<Expansion> {
        let is_closed = self.receipt().claim() >= cutoff && (self.record.is_some() || !needs_record);
        is_closed.then_some(Expansion::Closed).or(self.split.map(Expansion::Split))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Known {
    pub root: Bound,
    below: BTreeMap<Code, Bound>,
}

/// A node that is still to be bounded, with its ancestors' highest bound.
pub struct Open {
    pub code: Code,
    pub bound: Cost,
}

impl Known {
    pub fn of_root(root: Bound) -> Self {
        Self { root, below: BTreeMap::new() }
    }

    pub fn count(&self) -> usize {
        1 + self.below.len()
    }

    pub fn get(&self, code: &[(u32, bool)]) -> Option<&Bound> {
        if code.is_empty() { Some(&self.root) } else { self.below.get(code) }
    }

    pub fn insert(&mut self, bound: Bound) {
        if !bound.node.code.is_empty() {
            self.below.insert(bound.node.code.clone(), bound);
        } else if bound.split.is_some() && bound.receipt().claim() < self.root.receipt().claim() {
            self.root.split = bound.split;
        } else {
            self.root = bound;
        }
    }

    /// Those at or below a node. The one to take first comes last.
    pub fn open(&self, top: Open, target: Target) -> Vec<Open> {
        let (mut open, mut stack) = (Vec::new(), vec![top]);
        while let Some(Open { code, bound }) = stack.pop() {
            let own = self.get(&code);
            let bound = own.map_or(0, |own| own.receipt().claim()).max(bound);
            match own.and_then(|own| own.expansion(target)) {
                Some(Expansion::Split(first)) => stack.extend(
                    [first, first.complement()]
                        .map(|own| Open { code: [&code[..], &[literal(own)]].concat(), bound }),
                ),
                Some(_) => {}
                None => open.push(Open { code, bound }),
            }
        }
        open
    }

    pub fn all_open(&self, target: Target) -> Vec<Open> {
        self.open(Open { code: Code::new(), bound: 0 }, target)
    }

    pub fn closing_records(&self, target: Target) -> impl Iterator<Item = &[u8]> {
        let all = [&self.root].into_iter().chain(self.below.values());
        all.filter(move |own| own.expansion(target) == Some(Expansion::Closed))
            .filter_map(|own| own.record.as_deref())
    }

    pub fn records(&mut self) -> impl Iterator<Item = &mut Option<Vec<u8>>> {
        [&mut self.root].into_iter().chain(self.below.values_mut()).map(|own| &mut own.record)
    }
}
