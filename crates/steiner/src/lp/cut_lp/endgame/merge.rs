//! Makes one search of two that block each other, with all that both have gained. See `journal/lemmas.md`.
//!
//! Each leaf of the one takes the other as a lemma, which changes no bound. Only a leaf that the lemma still blocks is
//! *unfolded*: it gets the lemma's splits, and each new leaf the rows of both, whose duals can then all move.

use super::whole::{Search, Start, Whole};
use crate::lp::cases::{Case, Cases, Decisions, Leaf, Lemma};
use crate::lp::cut_lp::CutLp;
use crate::lp::digraph::Arc;
use crate::tuning::{CASES_BLOCKING_SHARE, CASES_LEMMA_COPIES, CASES_MERGED_SHARE, CASES_MOST_DEPTH};

impl Whole {
    /// Two searches can hold the two ends of one choice, and each then finds a way that the other has priced.
    /// Each of the `idle` ones comes with such a way.
    pub(super) fn merge(&mut self, idle: &[(usize, Vec<(Arc, f64)>)]) {
        let Self { relaxation: CutLp { aim, .. }, searches, lemmas, .. } = self;
        let mut left = Vec::from_iter(std::mem::take(searches).into_iter().map(Some));
        for (own, values) in idle {
            let Some(search) = &left[*own] else { continue };
            let kept: usize = lemmas.iter().map(|lemma| lemma.cases.arcs.len()).sum();
            let others = left.iter().enumerate().filter_map(|(index, other)| Some((index, other.as_ref()?)));
            let others = others.filter(|other| {
                other.0 != *own && kept + other.1.cases.arcs.len() <= CASES_LEMMA_COPIES * aim.len()
            });
            let excesses = others.map(|(index, other)| (other.cases.excess(values, aim).abs(), index));
            let Some((excess, index)) = excesses.max_by(|a, b| a.0.total_cmp(&b.0)) else { continue };
            // The gap that the other still has would have to be closed in each leaf.
            let gap = search.last_gap;
            let is_due = |other: &mut Search| {
                other.last_gap < CASES_MERGED_SHARE * gap
                    || other.last_gap <= gap && idle.iter().any(|it| it.0 == index)
            };
            let Some(other) =
                left[index].take_if(|other| excess > CASES_BLOCKING_SHARE * gap && is_due(other))
            else {
                continue;
            };
            tracing::trace!(gap, other = other.last_gap, excess, "merged");
            left[*own].iter_mut().for_each(|search| search.take_as_lemma(&other, lemmas.len(), aim));
            lemmas.push(other);
        }
        searches.extend(left.into_iter().flatten());
    }

    /// Each leaf that is blocked gets the splits of the lemma that blocks it most.
    pub(super) fn unfold(&mut self) {
        let Self { relaxation, searches, lemmas, .. } = self;
        for search in searches.iter_mut().filter(|it| it.starts.leaves().iter().any(|start| start.is_blocked))
        {
            let (arcs, aim) = (&search.cases.arcs, &*relaxation.aim);
            let pairs = search.pairs().graft(&mut vec![], &mut |(leaf, start), path| {
                let weight = |lemma: &&Lemma| lemmas[lemma.number].weight(arcs, &start.values, aim).to_bits();
                let fits =
                    |lemma: &&Lemma| path.len() + lemma.cases.search.after(path).depth() <= CASES_MOST_DEPTH;
                match leaf.lemmas.iter().filter(|lemma| start.is_blocked && fits(lemma)).max_by_key(weight) {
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
            (union(&self.cases.arcs, &other.cases.arcs), Lemma { number, cases: other.cases.clone() });
        let mut charges = vec![0.0; arcs.len()];
        for cases in [&self.cases, &other.cases] {
            ranks(&cases.arcs, &arcs).zip(&cases.charges).for_each(|(rank, charge)| charges[rank] += charge);
        }
        for start in self.starts.leaves_mut() {
            let mut values = Vec::from_iter(arcs.iter().map(|&arc| f32::from(aim[arc as usize])));
            ranks(&self.cases.arcs, &arcs).zip(&start.values).for_each(|(rank, &value)| values[rank] = value);
            let is_open = |gap: f64| {
                gap > self.last_gap / 4.0 && other.weight(&arcs, &values, aim) > CASES_BLOCKING_SHARE * gap
            };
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

#[cfg(test)]
impl Whole {
    /// Merges the last two searches, if there are two, and unfolds every leaf that is so many after the last.
    pub fn merge_any(&mut self, period: usize) -> bool {
        let Self { relaxation, searches, lemmas, .. } = self;
        let [.., own, other] = &mut searches[..] else { return false };
        own.take_as_lemma(other, lemmas.len(), &relaxation.aim);
        own.starts.leaves_mut().into_iter().step_by(period).for_each(|start| start.is_blocked = true);
        lemmas.extend(searches.pop());
        self.unfold();
        self.pay_searches();
        true
    }
}
