//! Cuts a large place into cells, where the duals tie its doubts together least.
//!
//! A city's doubt is all one place. It gets its cuts best as a whole, but within one search its districts would multiply.

use crate::disjoint_sets::DisjointSets;
use crate::lp::chains::Chains;
use crate::lp::digraph::Arc;
use crate::lp::place::{Ground, Ledger};
use crate::tuning::{CELL_LEAST_TIE, CELL_TIE_NOISE};
use rustc_hash::FxHashMap;

const NOWHERE: u32 = u32::MAX;

/// Two streets, or two groups of them, and what ties them.
type Tie = ([u32; 2], f32);

#[derive(Clone, Copy)]
pub(super) struct Cells<'a> {
    pub ground: Ground<'a>,
    pub ledger: &'a Ledger<'a>,
    pub most_rows: usize,
    pub seed: u64,
}

impl Cells<'_> {
    /// Each of the `edges` is in one.
    pub fn of(self, edges: Vec<u32>) -> Vec<Vec<u32>> {
        let Some(chains) = self.ledger.chains.filter(|it| it.has_taps() && edges.len() > self.most_rows)
        else {
            return vec![edges];
        };
        let mut streets = vec![NOWHERE; self.ledger.aim.len() / 2];
        edges.iter().for_each(|&edge| streets[edge as usize] = self.street(chains, edge).unwrap_or(0));
        let (sizes, ties) = self.weigh(&streets, chains.count() / 2);
        if sizes.iter().sum::<usize>() <= 2 * self.most_rows {
            return vec![edges];
        }
        let (mut sets, mut cells) = (self.gather(sizes, ties), FxHashMap::<u32, Vec<u32>>::default());
        edges
            .into_iter()
            .for_each(|edge| cells.entry(sets.find(streets[edge as usize])).or_default().push(edge));
        cells.into_values().collect()
    }

    /// A drop goes with a street at its foot.
    fn street(self, chains: &Chains, edge: u32) -> Option<u32> {
        let Self { ground, .. } = self;
        let feet = ground.ends(edge).into_iter().filter(|&end| end != ground.digraph.root);
        let beside = feet.flat_map(|end| ground.digraph.links(end)).map(|link| link.1);
        [2 * edge].into_iter().chain(beside).find_map(|arc| chains.chain_of(arc)).map(|chain| chain / 2)
    }

    /// The rows of each of so many streets, and the duals that tie them together.
    fn weigh(self, streets: &[u32], count: usize) -> (Vec<usize>, Vec<Tie>) {
        let (ledger, mut sizes, mut ties) = (self.ledger, vec![0; count], vec![]);
        let street = |arc: Arc| streets[arc as usize / 2];
        for row in ledger.rows {
            let arcs = || row.arcs().iter().copied().filter(|&arc| street(arc) != NOWHERE);
            let weight = |&arc: &Arc| (ledger.deviation(arc) + ledger.values[arc as usize]).to_bits();
            let Some(own) = arcs().max_by_key(weight).map(street) else { continue };
            sizes[own as usize] += 1;
            let tie = |arc: Arc| {
                ([own, street(arc)], ((1.0 + row.dual) * (ledger.deviation(arc) + CELL_LEAST_TIE)) as f32)
            };
            ties.extend(arcs().filter(|&arc| street(arc) != own).map(tie));
        }
        (sizes, ties)
    }

    /// Joins those with the strongest ties for their size, a third of the pairs at a time, while any two fit in a cell.
    fn gather(self, mut sizes: Vec<usize>, mut ties: Vec<Tie>) -> DisjointSets {
        let mut sets = DisjointSets::new(sizes.len());
        loop {
            ties = between_sets(ties, &mut sets);
            ties.retain(|(pair, _)| sizes[pair[0] as usize] + sizes[pair[1] as usize] <= self.most_rows);
            if ties.is_empty() {
                return sets;
            }
            let strength = |&([a, b], weight): &Tie| {
                let draw =
                    (search::mix(self.seed ^ (u64::from(a) << 32 | u64::from(b))) % 1024) as f32 / 1024.0;
                let noise = (CELL_TIE_NOISE * draw).exp();
                ([a, b], noise * weight / (1.0 + sizes[a as usize].min(sizes[b as usize]) as f32))
            };
            let (mut pairs, mut has_moved) =
                (Vec::from_iter(ties.iter().map(strength)), vec![false; sizes.len()]);
            pairs.sort_by(|a, b| b.1.total_cmp(&a.1));
            for &(mut pair, _) in &pairs[..pairs.len().div_ceil(3)] {
                pair.sort_by_key(|&own| sizes[own as usize]);
                let [small, large] = pair.map(|own| sets.find(own) as usize);
                let size = sizes[small] + sizes[large];
                if !has_moved[pair[0] as usize] && small != large && size <= self.most_rows {
                    sets.join(pair);
                    sizes[sets.find(pair[0]) as usize] = size;
                    pair.into_iter().for_each(|own| has_moved[own as usize] = true);
                }
            }
        }
    }
}

/// One for each pair of sets, in order.
fn between_sets(ties: Vec<Tie>, sets: &mut DisjointSets) -> Vec<Tie> {
    let mut sums = FxHashMap::<[u32; 2], f32>::default();
    for (pair, weight) in ties {
        let [a, b] = pair.map(|own| sets.find(own));
        if a != b {
            *sums.entry([a.min(b), a.max(b)]).or_default() += weight;
        }
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_unstable_by_key(|tie| tie.0);
    sums
}
