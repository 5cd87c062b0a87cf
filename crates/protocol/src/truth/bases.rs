//! The last few trees of a large job that this peer has sent or been sent. The next travels as a patch to one of them.

use crate::base::message::{Patch, Patched};
use crate::base::tuning::BASES;
use crate::base::verdict::Verdict;
use crate::{Digest, JobId};
use search::Solution;
use std::collections::VecDeque;
use std::sync::Arc;

/// The latest is first.
#[derive(Default)]
pub struct Bases(VecDeque<(Digest, Arc<Solution>)>);

fn trees(verdict: &mut Verdict) -> impl Iterator<Item = &mut Arc<Solution>> {
    verdict.best.iter_mut().chain(verdict.cheapest.iter_mut().map(|(_, tree)| tree))
}

impl Bases {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn names(&self) -> Vec<Digest> {
        self.0.iter().map(|&(name, _)| name).collect()
    }

    pub fn add(&mut self, verdict: &Verdict) {
        let Some(tree) = verdict.best.as_ref().filter(|_| !verdict.is_abridged()) else { return };
        let known = self.0.iter().find(|(_, other)| Arc::ptr_eq(other, tree));
        let name = known.map_or_else(|| Digest::of(&tree.bytes), |&(name, _)| name);
        self.0.retain(|&(other, _)| other != name);
        self.0.push_front((name, tree.clone()));
        self.0.truncate(BASES);
    }

    fn get(&self, name: Digest) -> Option<&[u8]> {
        self.0.iter().find(|&&(other, _)| other == name).map(|(_, tree)| &tree.bytes[..])
    }

    /// For a peer that has `theirs`.
    pub fn patch(&mut self, job: JobId, whole: &Verdict, theirs: &[Digest]) -> Patched {
        self.add(whole);
        let base = theirs.iter().copied().find(|&name| self.get(name).is_some());
        let mut old = base.and_then(|name| self.get(name)).unwrap_or_default();
        let patches =
            whole.solutions().map(|new| Patch::between(std::mem::replace(&mut old, &new.bytes), &new.bytes));
        let (patches, mut verdict) = (patches.collect(), whole.clone());
        trees(&mut verdict)
            .for_each(|tree| *tree = Arc::new(Solution { cost: tree.cost, bytes: Vec::new() }));
        Patched { job, verdict, base, patches }
    }

    /// `None` if its base is no longer here.
    pub fn apply(&mut self, Patched { mut verdict, base, patches, .. }: Patched) -> Option<Verdict> {
        let (mut old, mut patches) =
            (base.map_or(Some(&[][..]), |name| self.get(name))?, patches.into_iter());
        for tree in trees(&mut verdict) {
            *tree = Arc::new(Solution { cost: tree.cost, bytes: patches.next()?.apply(old)? });
            old = &tree.bytes;
        }
        self.add(&verdict);
        Some(verdict)
    }
}
