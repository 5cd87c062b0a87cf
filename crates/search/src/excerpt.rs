//! The part of a trie that matters to someone who holds only a few of its paths.

use crate::{Code, Split, Trie};

impl Trie {
    /// What this trie knows along the paths of `shape`, and all that it knows under `codes`.
    ///
    /// Its size follows theirs and not this trie's. Whoever merges it agrees with this trie on whether each code is
    /// [wanted](Self::wanted), because rival splits carry their rank in place of the work that is left out.
    pub fn excerpt(&self, mut shape: Self, codes: &[Code]) -> Self {
        for code in codes {
            shape.merge(&Self::at(code, self.wanted(code).cloned().unwrap_or_default()));
        }
        self.along(&shape)
    }

    fn along(&self, shape: &Self) -> Self {
        let Self::Open { bound, receipt, splits } = self else { return self.clone() };
        let paths = match shape {
            Self::Open { splits: paths, .. } if !paths.is_empty() => paths,
            _ => return Self::bounded(*bound).with_receipt(*receipt),
        };
        let follow = |split: &Split| {
            let path = paths.iter().find(|path| path.variable == split.variable);
            let child = |side: usize| {
                split.children[side].along(path.map_or(Self::blank(), |path| &path.children[side]))
            };
            let least_rank = if splits.len() > 1 { split.rank() } else { split.least_rank };
            Split { variable: split.variable, children: [0, 1].map(child), least_rank }
        };
        Self::Open { bound: *bound, receipt: *receipt, splits: splits.iter().map(follow).collect() }
    }
}
