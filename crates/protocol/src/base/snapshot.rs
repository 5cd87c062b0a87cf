//! The ledgers of one plan, as they are stored and as a stopped job sends them.
//!
//! Two snapshots merge without the instance, so a stopped job is never parsed for the sake of its progress. Each
//! trie stays with a solution as good as its author's, which is verified before the trie is used (rule 2).

use crate::base::disk_format::since;
use crate::base::trie_bytes::TrieBytes;
use crate::base::tuning::MOST_KEPT_OUTPUTS;
use crate::{BlobId, Digest};
use search::tasks::{Name, Output};
use search::{Cost, Ledger, Solution, Trie, mix};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::cmp::Ordering;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub type NamedOutput = (Name, ByteBuf);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub plan: PlanOffer,
    parts: Vec<(Arc<Solution>, TrieBytes)>,
    /// The results of release 0.3's tiles. They are read past, and their work is done again.
    #[serde(deserialize_with = "since::<10, _, _>")]
    results: Option<Vec<(u32, serde_bytes::ByteBuf)>>,
    /// Of the tasks since this draft. While the job runs, each peer has its own.
    #[serde(deserialize_with = "since::<11, _, _>")]
    pub outputs: Vec<NamedOutput>,
}

impl Snapshot {
    pub fn of<'a>(plan: PlanOffer, ledgers: impl Iterator<Item = &'a Ledger>) -> Self {
        Self::of_parts(plan, ledgers.map(|ledger| (ledger.best().clone(), ledger.to_store())))
    }

    pub fn of_parts(plan: PlanOffer, parts: impl Iterator<Item = (Arc<Solution>, Trie)>) -> Self {
        let parts = parts.map(|(best, trie)| (best, (&trie).into()));
        Self { plan, parts: parts.collect(), results: None, outputs: Vec::new() }
    }

    /// Each part's finished codes, with the solution that they rest on.
    pub fn into_parts(self) -> impl Iterator<Item = (Arc<Solution>, Trie)> {
        self.parts.into_iter().map(|(best, trie)| (best, decode(&trie)))
    }

    /// The ledgers of two plans never merge (rule 3): the greater plan's stay.
    pub fn merge(&mut self, other: Self) {
        if self.plan.id != other.plan.id {
            if other.plan > self.plan {
                *self = other;
            }
            return;
        }
        self.plan = self.plan.max(other.plan);
        self.add_outputs(other.outputs);
        // Whoever has never opened the plan does not know its parts.
        if self.parts.is_empty() {
            self.parts = other.parts;
            return;
        }
        for (index, (best, trie)) in (0..).zip(other.parts) {
            let cutoff = best.cost;
            self.offer(index, best);
            self.add(index, &decode(&trie), cutoff);
        }
    }

    /// If not all fit, those with the least names stay, so that every peer ends with the same.
    fn add_outputs(&mut self, outputs: Vec<NamedOutput>) {
        let mut weights = BTreeMap::from_iter(self.outputs.iter().map(|(task, it)| (*task, weight(it))));
        for (task, output) in outputs {
            if let Entry::Vacant(entry) = weights.entry(task) {
                entry.insert(weight(&output));
                self.outputs.push((task, output));
            }
        }
        let mut bytes = 0;
        let overflows = |&(_, weight): &(Name, usize)| {
            bytes += weight;
            bytes > MOST_KEPT_OUTPUTS
        };
        if let Some((first, _)) = weights.into_iter().find(overflows) {
            self.outputs.retain(|&(task, _)| task < first);
        }
    }

    pub fn tasks(&self) -> impl Iterator<Item = Name> {
        self.outputs.iter().map(|&(task, _)| task)
    }

    /// For a peer that has those outputs.
    pub fn without_outputs_of(&self, tasks: &BTreeSet<Name>) -> Self {
        let outputs = self.outputs.iter().filter(|(task, _)| !tasks.contains(task)).cloned().collect();
        Self { plan: self.plan, parts: self.parts.clone(), results: None, outputs }
    }

    pub fn offer(&mut self, part: u32, solution: Arc<Solution>) {
        if let Some((best, _)) =
            self.parts.get_mut(part as usize).filter(|(best, _)| solution.cost < best.cost)
        {
            *best = solution;
        }
    }

    /// Adds codes that were finished against `cutoff`. With no solution as good here, they are only bounds.
    pub fn add(&mut self, part: u32, trie: &Trie, cutoff: Cost) {
        if let Some((best, bytes)) = self.parts.get_mut(part as usize) {
            let mut merged = decode(bytes);
            merged.merge(&if best.cost <= cutoff { trie.clone() } else { trie.reopened(cutoff) });
            *bytes = (&merged).into();
        }
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> u64 {
        let parts = self.parts.iter().map(|(best, trie)| best.bytes.len() + trie.len());
        parts.chain(self.outputs.iter().map(|(_, output)| output.len())).sum::<usize>() as u64
    }

    pub fn nodes(&self) -> u64 {
        self.parts.iter().fold(0, |sum, (_, trie)| sum.saturating_add(decode(trie).nodes()))
    }

    pub fn finished_nodes(&self) -> u64 {
        self.parts.iter().fold(0, |sum, (_, trie)| sum.saturating_add(finished_nodes(&decode(trie))))
    }

    /// Only the solutions.
    pub fn without_codes(mut self) -> Self {
        self.parts.iter_mut().for_each(|(_, trie)| *trie = Trie::blank().into());
        self
    }

    /// The same at two peers that have merged each other's snapshots, which their bytes need not be.
    pub fn fingerprint(&self) -> u64 {
        let plan = u128::from_le_bytes(self.plan.id.digest.0) as u64 ^ u64::from(self.plan.work);
        let add = |sum: u64, (best, trie): &(Arc<Solution>, TrieBytes)| {
            mix(mix(sum ^ best.cost) ^ fingerprint(&decode(trie), 0))
        };
        let tasks = self.tasks().map(|task| mix(Digest(task.to_bytes()).short())).fold(0, u64::wrapping_add);
        self.parts.iter().fold(mix(plan ^ tasks), add)
    }
}

/// What an output counts for against [`MOST_KEPT_OUTPUTS`].
pub fn weight(output: &[u8]) -> usize {
    size_of::<(Name, Output, Name)>() + output.len()
}

fn decode(bytes: &[u8]) -> Trie {
    Trie::from_bytes(bytes).unwrap_or_default()
}

/// Open nodes are left out, and of rival splits all but the largest.
pub fn finished_nodes(trie: &Trie) -> u64 {
    let Trie::Open { splits, .. } = trie else { return trie.nodes() };
    let sums =
        splits.iter().map(|split| split.children.iter().map(finished_nodes).fold(0, u64::saturating_add));
    sums.max().unwrap_or(0)
}

/// It leaves out the receipts, the counts of nodes, and the order of rival splits, which follows them.
fn fingerprint(trie: &Trie, inherited: Cost) -> u64 {
    let Trie::Open { bound, splits, .. } = trie else { return 1 };
    let bound = inherited.max(*bound);
    splits.iter().fold(mix(!bound), |sum, split| {
        let [out, within] = split.children.each_ref().map(|child| fingerprint(child, bound));
        sum.wrapping_add(mix(mix(mix(u64::from(split.variable) + 1) ^ out) ^ within))
    })
}

/// Every peer orders these alike, and moves to the greatest that it can get hold of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanOffer {
    /// Its rank, a signed byte that travels with the plan and never falls. Drafts count up from the least. A plan
    /// that is searched has the order of magnitude of its nodes.
    pub work: u8,
    pub id: BlobId,
    /// Counts on where the ranks of drafts end, since a long root makes thousands.
    #[serde(deserialize_with = "since::<10, _, _>")]
    pub serial: Option<u32>,
}

impl PlanOffer {
    pub fn draft(id: BlobId, after: Option<Self>) -> Self {
        match after {
            Some(last) if last.rank() >= -1 => {
                Self { serial: Some(last.serial.unwrap_or(0).saturating_add(1)), ..Self::ranked(-1, id) }
            }
            _ => Self::ranked(after.map_or(i8::MIN, |last| last.rank() + 1), id),
        }
    }

    pub fn searched(id: BlobId) -> Self {
        Self::ranked(0, id)
    }

    pub fn is_draft(self) -> bool {
        self.rank() < 0
    }

    /// The same plan, once this many of its nodes have been searched.
    pub fn after(self, nodes: u64) -> Self {
        Self { work: self.work.max(nodes.saturating_add(1).ilog(16) as u8), ..self }
    }

    fn ranked(rank: i8, id: BlobId) -> Self {
        Self { work: rank.cast_unsigned(), id, serial: None }
    }

    fn rank(self) -> i8 {
        self.work.cast_signed()
    }
}

impl Ord for PlanOffer {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.rank(), self.serial, self.id).cmp(&(other.rank(), other.serial, other.id))
    }
}

impl PartialOrd for PlanOffer {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlobId;
    use search::Decision;

    /// One part, with a subtree finished at each (variable, side, nodes) just below the root.
    fn snapshot(plan: &[u8], work: u8, cost: Cost, finished: &[(u32, bool, u64)]) -> Snapshot {
        let mut trie = Trie::default();
        for &(variable, side, nodes) in finished {
            trie.merge(&Trie::at(&[Decision::new(variable, side)], Trie::finished(nodes)));
        }
        let best = Arc::new(Solution { cost, bytes: vec![work] });
        Snapshot {
            plan: PlanOffer { work, id: BlobId::of(plan), serial: Default::default() },
            parts: vec![(best, (&trie).into())],
            results: None,
            outputs: Vec::new(),
        }
    }

    fn merged(mut one: Snapshot, other: &Snapshot) -> Snapshot {
        one.merge(other.clone());
        one
    }

    #[test]
    fn two_peers_agree_after_a_merge_though_they_counted_differently() {
        let one = snapshot(b"plan", 1, 9, &[(1, true, 500), (2, true, 1)]);
        let other = snapshot(b"plan", 2, 9, &[(1, true, 1), (2, true, 500), (3, false, 1)]);
        assert_ne!(one.fingerprint(), other.fingerprint());
        assert_eq!(merged(one.clone(), &other).fingerprint(), merged(other, &one).fingerprint());
    }

    #[test]
    fn outputs_tell_two_copies_apart_and_merge_by_name_within_their_room() {
        for (bytes, kept) in [(10, 5), (10 << 20, 3)] {
            let with = |kinds: &[&str]| {
                let name = |kind| search::tasks::Task::new(kind, Vec::new()).name();
                let outputs = kinds.iter().map(|kind| (name(kind), vec![0; bytes].into())).collect();
                Snapshot { outputs, ..snapshot(b"draft", 200, 9, &[]) }
            };
            let (one, other) = (with(&["a", "b", "c"]), with(&["d", "c", "e"]));
            assert_ne!(one.fingerprint(), other.fingerprint());
            let (both, reversed) = (merged(one.clone(), &other), merged(other.clone(), &one));
            assert_eq!((both.outputs.len(), both.fingerprint()), (kept, reversed.fingerprint()));
            assert_eq!(other.without_outputs_of(&one.tasks().collect()).outputs.len(), 2);
        }
    }

    #[test]
    fn the_ledgers_of_a_plan_that_was_never_opened_take_any_others() {
        let full = snapshot(b"plan", 1, 9, &[(1, true, 500)]);
        let blank = Snapshot::of(full.plan, [].into_iter());
        assert_eq!(merged(blank.clone(), &full).fingerprint(), full.fingerprint());
        assert_eq!(merged(full.clone(), &blank).fingerprint(), full.fingerprint());
    }

    #[test]
    fn codes_never_lose_their_solution_or_change_their_plan() {
        let (left, right) = (snapshot(b"a", 1, 9, &[(1, false, 1)]), snapshot(b"a", 1, 7, &[(1, true, 1)]));
        let (best, trie) = &merged(left.clone(), &right).parts[0];
        assert!(best.cost == 7 && decode(trie).is_finished());

        let mut bounded = left.clone();
        bounded.add(0, &Trie::finished(1), 8);
        let trie = decode(&bounded.parts[0].1);
        assert!(!trie.is_finished() && trie.lower_bound() == 8);

        let rival = snapshot(b"b", 2, 9, &[(1, true, 1)]);
        assert_eq!(merged(left.clone(), &rival).fingerprint(), rival.fingerprint());
        assert_eq!(merged(rival.clone(), &left).fingerprint(), rival.fingerprint());
    }
}
