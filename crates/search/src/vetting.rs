//! Holds a trie's finished nodes and bounds against their [receipts](receipt).

use crate::{Code, Decision, Trie};
use receipt::{Place, Receipt};

type Judge<'a> = &'a dyn Fn(Receipt, Place) -> bool;

impl Trie {
    /// The finished nodes along the paths of `shape` whose receipts are not good for their places.
    pub(crate) fn unvouched(&self, shape: &Self, root: Place, is_good: Judge) -> Vec<Code> {
        let mut vetting = Vetting { is_good, code: Code::new(), unvouched: Vec::new() };
        vetting.visit(self, shape, root);
        vetting.unvouched
    }

    /// The best that the receipts in it add up to for `place`. Those that are for other nodes are passed over.
    pub(crate) fn receipt_for(&self, place: Place) -> Receipt {
        let own = Some(self.receipt()).filter(|own| own.bound_at(place) > 0).unwrap_or_default();
        let Self::Open { splits, .. } = self else { return own };
        let joined = splits.iter().filter(|split| !split.children.iter().any(Self::is_blank)).map(|split| {
            let [out, inside] = [false, true]
                .map(|side| split.children[usize::from(side)].receipt_for(place.child(split.variable, side)));
            out.join(inside)
        });
        joined.fold(own, Receipt::or_higher)
    }

    /// Forgets all that it knew at `code`.
    pub(crate) fn reopen(&mut self, code: &[Decision]) {
        let (Self::Open { splits, .. }, Some((decision, rest))) = (&mut *self, code.split_first()) else {
            return *self = Self::default();
        };
        for split in splits.iter_mut().filter(|split| split.variable == decision.variable()) {
            split.children[usize::from(decision.included())].reopen(rest);
        }
    }
}

struct Vetting<'a> {
    is_good: Judge<'a>,
    code: Code,
    unvouched: Vec<Code>,
}

impl Vetting<'_> {
    fn visit(&mut self, node: &Trie, shape: &Trie, place: Place) {
        match (node, shape) {
            (Trie::Finished { receipt, .. }, _) if !(self.is_good)(*receipt, place) => {
                self.unvouched.push(self.code.clone());
            }
            (Trie::Open { splits, .. }, Trie::Open { splits: paths, .. }) => {
                for path in paths {
                    // A merge that has lost a split may have put its contents anywhere below.
                    let Some(split) = splits.iter().find(|split| split.variable == path.variable) else {
                        return self.visit(node, node, place);
                    };
                    for ((decision, child), shape) in split.branches().zip(&path.children) {
                        if !shape.is_blank() {
                            self.code.push(decision);
                            self.visit(child, shape, place.child(decision.variable(), decision.included()));
                            self.code.pop();
                        }
                    }
                }
            }
            _ => {}
        }
    }
}
