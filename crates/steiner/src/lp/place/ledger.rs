//! Where the gap between the best tree and the bound lies.
//!
//! It is a sum of terms, none of them negative: each row's dual times the tree's slack in it, and for each chain what
//! the tree's part of it costs, at the reduced costs, beyond the cheapest part. An arc on its own is a chain of one.

use crate::lp::chains::Chains;
use crate::lp::digraph::Arc;
use crate::lp::row::{Row, for_a_pass};

pub(in crate::lp) struct Ledger<'a> {
    pub chains: Option<&'a Chains>,
    pub rows: &'a [Row],
    /// These have an entry for each arc. The tree has those of `aim`.
    pub alive: &'a [bool],
    pub aim: &'a [bool],
    pub values: &'a [f64],
    pub reduced: Vec<f64>,
}

/// Of a graph with so many arcs.
pub(in crate::lp) fn for_each_chain(chains: Option<&Chains>, arcs: usize, mut visit: impl FnMut(&[Arc])) {
    (0..arcs as Arc).for_each(|arc| begun_by(chains, &arc).into_iter().for_each(&mut visit));
}

/// The chain whose first arc this is.
#[inline]
pub(in crate::lp) fn begun_by<'a>(chains: Option<&'a Chains>, arc: &'a Arc) -> Option<&'a [Arc]> {
    let chain = chains.and_then(|chains| Some(chains.arcs_of(chains.chain_of(*arc)?)));
    Some(chain.unwrap_or(std::slice::from_ref(arc))).filter(|chain| chain[0] == *arc)
}

impl Ledger<'_> {
    pub fn gap(&self) -> f64 {
        self.gaps(0.0)[0]
    }

    /// The gap, and a guess at what is left of it once the LP is solved. That takes values below `thin` for 0.
    pub fn gaps(&self, thin: f64) -> [f64; 2] {
        let [mut gap, mut guess] = [self.priced().map(|(_, term)| term).sum(); 2];
        for_each_chain(self.chains, self.aim.len(), |chain| gap += self.term(chain));
        for (arc, reduced) in self.reduced.iter().enumerate() {
            let value = if self.values[arc] < thin { 0.0 } else { self.values[arc] };
            guess += reduced * (f64::from(self.aim[arc]) - value);
        }
        [gap, guess]
    }

    /// For each edge. A row's term is put where the values differ most from the tree.
    pub fn terms(&self) -> Vec<f64> {
        let mut terms = vec![0.0; self.aim.len() / 2];
        for_each_chain(self.chains, self.aim.len(), |chain| terms[chain[0] as usize / 2] += self.term(chain));
        let blame = |&&arc: &&Arc| (self.deviation(arc).to_bits(), self.aim[arc as usize]);
        for (row, term) in self.priced() {
            row.arcs().iter().max_by_key(blame).inspect(|&&arc| terms[arc as usize / 2] += term);
        }
        terms
    }

    #[inline]
    pub fn deviation(&self, arc: Arc) -> f64 {
        (self.values[arc as usize] - f64::from(self.aim[arc as usize])).abs()
    }

    /// The same for an edge, whichever way it is used.
    #[inline]
    pub fn net_deviation(&self, edge: u32) -> f64 {
        let excess = |arc: usize| self.values[arc] - f64::from(self.aim[arc]);
        (excess(2 * edge as usize) + excess(2 * edge as usize + 1)).abs()
    }

    /// The reduced costs that a chain would have if it had no term.
    pub fn spare(&self, chain: &[Arc]) -> impl Iterator<Item = f64> {
        let of_tree = self.of_tree(chain);
        chain.iter().scan(0.0, move |sum: &mut f64, &arc| {
            let before = sum.max(of_tree);
            *sum += self.reduced[arc as usize];
            Some(sum.max(of_tree) - before)
        })
    }

    #[inline]
    fn of_tree(&self, chain: &[Arc]) -> f64 {
        chain.iter().take_while(|&&arc| self.aim[arc as usize]).map(|&arc| self.reduced[arc as usize]).sum()
    }

    #[inline]
    fn term(&self, chain: &[Arc]) -> f64 {
        self.of_tree(chain) - self.sums(chain).fold(0.0, f64::min)
    }

    /// The reduced cost of going as far as each live arc.
    #[inline]
    pub fn sums(&self, chain: &[Arc]) -> impl Iterator<Item = f64> {
        chain.iter().take_while(|&&arc| self.alive[arc as usize]).scan(0.0, |sum, &arc| {
            *sum += self.reduced[arc as usize];
            Some(*sum)
        })
    }

    /// The rows that have a term, each with that.
    fn priced(&self) -> impl Iterator<Item = (&Row, f64)> {
        let count = |arcs: &[Arc]| arcs.iter().filter(|&&arc| self.aim[arc as usize]).count() as i32;
        let term = |row: &Row| row.dual * f64::from(count(row.plus()) - count(row.minus()) - row.least());
        let effort = &mut for_a_pass(self.rows);
        let parts = effort.share(self.rows.chunks(effort.stretch(self.rows.len())), |rows, _| {
            let terms = rows.iter().filter(|row| row.dual > 0.0).map(|row| (row, term(row)));
            Vec::from_iter(terms.filter(|it| it.1 != 0.0))
        });
        parts.into_iter().flatten()
    }
}
