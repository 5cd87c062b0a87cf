//! Makes one search of two that block each other, with all that both have gained. See `journal/lemmas.md`.
//!
//! Each leaf of the one takes the other as a lemma, which changes no bound. Only a leaf that the lemma still blocks is
//! *unfolded*: it gets the lemma's splits, and each new leaf the rows of both, whose duals can then all move.

use super::whole::{Search, Start, Whole};
use crate::lp::cases::{Case, Cases, Decisions, Leaf, Lemma};
use crate::lp::digraph::Arc;
use crate::tuning::{CASES_BLOCKING_SHARE, CASES_MOST_DEPTH};

impl Whole {
    /// Two searches can hold the two ends of one choice, and each then finds a way that the other has priced.
    /// Each of the `idle` ones comes with its rival.
    pub(super) fn merge(&mut self, idle: &[(usize, Vec<(Arc, f64)>)]) {
        let Self { relaxation, searches, lemmas, .. } = self;
        let pair = |(own, rival): &(usize, Vec<_>)| {
            let fits =
                |other: &Search| searches[*own].cases.depth() + other.cases.depth() <= CASES_MOST_DEPTH;
            let others = searches.iter().enumerate().filter(|other| other.0 != *own && fits(other.1));
            let excesses =
                others.map(|(other, search)| (search.cases.excess(rival, &relaxation.aim).abs(), other));
            let (excess, other) = excesses.max_by(|a, b| a.0.total_cmp(&b.0))?;
            (excess > CASES_BLOCKING_SHARE * searches[*own].last_gap).then_some([*own, other])
        };
        let Some([own, other]) = idle.iter().find_map(pair) else { return };
        let other_search = searches.remove(other);
        let own = &mut searches[own - usize::from(other < own)];
        tracing::trace!(own = own.core.len(), other = other_search.core.len(), "merged");
        own.take_as_lemma(&other_search, lemmas.len(), &relaxation.aim);
        lemmas.push(other_search);
    }

    /// Each leaf that is blocked gets the splits of the lemma that blocks it most.
    pub(super) fn unfold(&mut self) {
        let Self { relaxation, searches, lemmas, .. } = self;
        for search in searches.iter_mut().filter(|it| it.starts.leaves().iter().any(|start| start.is_blocked))
        {
            let (arcs, aim) = (&search.cases.arcs, &*relaxation.aim);
            let pairs = search.pairs().graft(&mut vec![], &mut |(leaf, start), path| {
                let weight = |lemma: &&Lemma| lemmas[lemma.number].weight(arcs, &start.values, aim).to_bits();
                match leaf.lemmas.iter().filter(|_| start.is_blocked).max_by_key(weight) {
                    Some(lemma) => unfolded((leaf, start), path, (lemma, &lemmas[lemma.number]), arcs, aim),
                    None => Case::Leaf((leaf.clone(), start.clone())),
                }
            });
            search.starts = pairs.map(&mut vec![], &mut |pair, _| pair.1.clone());
            let leaves = pairs.graft(&mut vec![], &mut |pair, _| Case::Leaf(pair.0));
            tracing::trace!(leaves = leaves.leaves().len(), "unfolded");
            search.earned_size = leaves.leaves().len() * search.core.len();
            search.cases =
                Cases { arcs: arcs.clone(), charges: search.cases.charges.clone(), search: leaves }.into();
            search.idle_visits = 0;
        }
    }
}

impl Search {
    pub(super) fn pairs(&self) -> Case<(&Leaf, &Start)> {
        let mut starts = self.starts.leaves().into_iter();
        self.cases
            .search
            .map(&mut vec![], &mut |leaf, _| (leaf, starts.next().expect("each leaf has a start")))
    }

    /// How much of the gap of a leaf with these `values` for its `arcs` may be due to this lemma.
    fn weight(&self, arcs: &[Arc], values: &[f32], aim: &[bool]) -> f64 {
        let more = |(rank, (arc, charge)): (usize, (usize, f64))| {
            charge * (f64::from(values[rank]) - f64::from(aim[arc]))
        };
        let excess: f64 = ranks(&self.cases.arcs, arcs).zip(self.cases.charges()).map(more).sum();
        excess.abs() + self.gap(aim).max(0.0)
    }

    fn take_as_lemma(&mut self, other: &Self, number: usize, aim: &[bool]) {
        let (arcs, lemma) =
            (union(&self.cases.arcs, &other.cases.arcs), Lemma::new(number, other.cases.clone()));
        let mut charges = vec![0.0; arcs.len()];
        for cases in [&self.cases, &other.cases] {
            ranks(&cases.arcs, &arcs).zip(&cases.charges).for_each(|(rank, charge)| charges[rank] += charge);
        }
        for start in self.starts.leaves_mut() {
            let mut values = Vec::from_iter(arcs.iter().map(|&arc| f32::from(aim[arc as usize])));
            ranks(&self.cases.arcs, &arcs).zip(&start.values).for_each(|(rank, &value)| values[rank] = value);
            let is_open = |gap: f64| gap > self.last_gap / 2.0;
            start.is_blocked = start.settled_at.is_some_and(is_open);
            (start.values, start.tried) = (values, vec![]);
        }
        let mut search = self.cases.search.clone();
        search.leaves_mut().into_iter().for_each(|leaf| leaf.lemmas.push(lemma.clone()));
        self.cases = Cases { arcs, charges, search }.into();
        self.core = union(&self.core, &other.core);
        self.doubt.used.extend(&other.doubt.used);
        self.doubt.turned.extend(&other.doubt.turned);
        (self.bound, self.last_gap) = (self.bound + other.bound, self.last_gap + other.last_gap);
        (self.idle_visits, self.earned_size) = (0, self.starts.leaves().len() * self.core.len());
    }
}

/// The leaves of a lemma that agree with the `path` to a `leaf`, each added to that. The values are for the `arcs`.
fn unfolded(
    (leaf, start): (&Leaf, &Start),
    path: &Decisions,
    (lemma, search): (&Lemma, &Search),
    arcs: &[Arc],
    aim: &[bool],
) -> Case<(Leaf, Start)> {
    search.pairs().after(path).map(&mut vec![], &mut |&&(inner, inner_start), _| {
        let lemmas =
            leaf.lemmas.iter().filter(|&other| other != lemma).chain(&inner.lemmas).cloned().collect();
        let (rows, dead) = ([&leaf.rows[..], &inner.rows].concat(), [&leaf.dead[..], &inner.dead].concat());
        let mut values = start.values.clone();
        for (rank, value) in ranks(&search.cases.arcs, arcs).zip(&inner_start.values) {
            values[rank] = (values[rank] + value - f32::from(aim[arcs[rank] as usize])).clamp(0.0, 1.0);
        }
        let start = Start { values, tried: vec![], settled_at: None, was_rival: false, is_blocked: false };
        (Leaf { rows, dead, lemmas }, start)
    })
}

fn union(one: &[u32], other: &[u32]) -> Vec<u32> {
    let mut both = [one, other].concat();
    both.sort();
    both.dedup();
    both
}

/// Where each of `some` is among `all`. Both are in order.
fn ranks(some: &[Arc], all: &[Arc]) -> impl Iterator<Item = usize> {
    let mut all = all.iter().enumerate();
    some.iter().map(move |arc| all.find(|it| it.1 == arc).expect("a search has its lemmas' arcs").0)
}
