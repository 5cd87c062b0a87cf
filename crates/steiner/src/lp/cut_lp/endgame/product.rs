//! Two searches as one, with all that both had gained.

use super::whole::{Doubt, Search, Start};
use crate::lp::cases::{Case, Cases, Decisions, Leaf};
use crate::lp::digraph::Arc;

impl Search {
    pub fn times(&self, other: &Self, aim: &[bool]) -> Self {
        let mut arcs = [&self.cases.arcs[..], &other.cases.arcs].concat();
        arcs.sort_unstable();
        arcs.dedup();
        let ranks = [self, other]
            .map(|it| Vec::from_iter(it.cases.arcs.iter().map(|arc: &Arc| arcs.binary_search(arc).unwrap())));
        let mut charges = vec![0.0; arcs.len()];
        for (search, ranks) in [self, other].into_iter().zip(&ranks) {
            ranks.iter().zip(&search.cases.charges).for_each(|(&rank, charge)| charges[rank] += charge);
        }
        let [own, others] = [self, other].map(|it| {
            let mut starts = it.starts.leaves().into_iter();
            it.cases.search.map(&mut vec![], &mut |leaf, _| (leaf, starts.next().unwrap()))
        });
        let pairs = own
            .map(&mut vec![], &mut |&first, path| {
                within(&others, path).map(&mut vec![], &mut |&second, _| [first, second])
            })
            .flatten();
        let search = pairs.map(&mut vec![], &mut |[a, b], _| Leaf {
            rows: [&a.0.rows[..], &b.0.rows].concat(),
            dead: [&a.0.dead[..], &b.0.dead].concat(),
        });
        let starts = pairs.map(&mut vec![], &mut |pair, _| {
            let of_aim = |rank: usize| f32::from(aim[arcs[rank] as usize]);
            let mut values = Vec::from_iter((0..arcs.len()).map(of_aim));
            for ((_, start), ranks) in pair.iter().zip(&ranks) {
                for (&rank, value) in ranks.iter().zip(&start.values) {
                    values[rank] = (values[rank] + value - of_aim(rank)).clamp(0.0, 1.0);
                }
            }
            Start { values, tried: vec![], settled_at: None, was_rival: false }
        });
        let mut core = [&self.core[..], &other.core].concat();
        core.sort_unstable();
        core.dedup();
        Self {
            earned_size: search.leaves().len() * core.len(),
            cases: Cases { arcs, charges, search },
            bound: self.bound + other.bound,
            starts,
            core,
            doubt: Doubt {
                used: [&self.doubt.used[..], &other.doubt.used].concat(),
                turned: [&self.doubt.turned[..], &other.doubt.turned].concat(),
            },
            idle_visits: 0,
            last_gap: self.last_gap + other.last_gap,
        }
    }
}

fn within<T: Copy>(case: &Case<T>, path: &Decisions) -> Case<T> {
    match case {
        Case::Leaf(leaf) => Case::Leaf(*leaf),
        Case::Split(vertex, sides) => match path.iter().find(|it| it.0 == *vertex) {
            Some(&(_, with)) => within(&sides[usize::from(with)], path),
            None => Case::Split(*vertex, sides.each_ref().map(|side| within(side, path)).into()),
        },
    }
}

impl<T> Case<Case<T>> {
    fn flatten(self) -> Case<T> {
        match self {
            Self::Leaf(case) => case,
            Self::Split(vertex, sides) => Case::Split(vertex, sides.map(Self::flatten).into()),
        }
    }
}
