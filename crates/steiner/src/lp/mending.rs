//! Moves a long cut round each place at which the values have slipped through it.
//!
//! The cut round a district has hundreds of such places, and the best cut after it differs from it at all of them. A flow
//! would find another of any shape, across arcs that other cuts have used up. This one can take over the old one's price.

use super::digraph::Arc;
use super::growth::{Growth, Widths};
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::share::lock;
use crate::tuning::{
    MENDING_FEWEST_ARCS, MENDING_LEAST_VALUE, MENDING_VERTICES, MENDING_WORDS_PER_EDGE,
    MENDING_WORK_PER_EDGE, WORK_PER_LOOKUP, WORK_PER_VISIT,
};
use rand::Rng;
use rustc_hash::FxHashMap;
use std::sync::Mutex;

/// A bit for each vertex.
type Set = std::sync::Arc<[u64]>;

/// What lies within some mended cuts, by their names. Finding that again would take longer than mending them.
#[derive(Clone, Default)]
pub(super) struct Districts(FxHashMap<u64, Set>);

struct Mender<'a> {
    widths: &'a Widths<'a>,
    values: &'a [f64],
    growth: Growth<'a>,
    is_cut: Vec<bool>,
    inside: Vec<u64>,
    /// The vertices that the cut may enter.
    rim: Vec<Vertex>,
    work: u64,
}

#[inline]
fn has(set: &[u64], vertex: Vertex) -> bool {
    set[vertex as usize / 64] >> (vertex % 64) & 1 == 1
}

#[inline]
fn flip(set: &mut [u64], vertex: Vertex) {
    set[vertex as usize / 64] ^= 1 << (vertex % 64);
}

impl Districts {
    /// Mends a sample of the long cuts that have a price. Returns those that the values then fill by less than `enough`.
    pub fn mend(
        &mut self,
        (widths, values): (&Widths, &[f64]),
        rows: &[Row],
        enough: f64,
        random: &mut impl Rng,
        effort: &mut Effort,
    ) -> Vec<Row> {
        let is_long = |row: &&Row| row.dual > 0.0 && row.arcs().len() > MENDING_FEWEST_ARCS;
        let mut cuts = Vec::from_iter(rows.iter().filter(is_long).filter_map(|row| Some((row.sink()?, row))));
        let merit = |cut: &Row| (cut.dual * cut.arcs().len() as f64).sqrt();
        cuts.sort_by_cached_key(|(_, cut)| (random.random::<f64>() / merit(cut)).to_bits());
        self.0 = cuts.iter().filter_map(|(_, cut)| self.0.remove_entry(&cut.name)).collect();

        let (threads, edges) = (effort.threads().min(cuts.len()), widths.digraph.edge_count());
        let (queue, words) = (Mutex::new(cuts.iter()), widths.digraph.vertex_count().div_ceil(64));
        let room = (MENDING_WORDS_PER_EDGE * edges / words).saturating_sub(self.0.len());
        let shares = effort.share(0..threads, |_, effort| {
            let (growth, is_cut, inside) = (Growth::new(widths), vec![false; values.len()], vec![0; words]);
            let mut mender = Mender { widths, values, growth, is_cut, inside, rim: vec![], work: 0 };
            let (mut mended, mut sets) = (vec![], vec![]);
            while mender.work < MENDING_WORK_PER_EDGE * (edges / threads) as u64 && !effort.interrupted() {
                let Some(&(sink, cut)) = lock(&queue).next() else { break };
                let cut = mender.mend(sink, cut.arcs(), self.0.get(&cut.name));
                if cut.slack(values) + 1.0 < enough {
                    let is_large =
                        mender.inside.iter().map(|word| word.count_ones() as usize).sum::<usize>() > words;
                    sets.extend(
                        (is_large && sets.len() < room / threads)
                            .then(|| (cut.name, mender.inside[..].into())),
                    );
                    mended.push(cut);
                }
            }
            effort.spend(mender.work);
            (mended, sets)
        });
        let (mended, sets): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
        self.0.extend(sets.into_iter().flatten());
        mended.into_iter().flatten().collect()
    }
}

impl Mender<'_> {
    /// Whatever it does, the result is the cut round a set with the sink and without the root.
    fn mend(&mut self, sink: Vertex, cut: &[Arc], known: Option<&Set>) -> Row {
        let Self { widths, values, .. } = *self;
        match known.filter(|known| has(known, sink)) {
            Some(known) => self.inside.copy_from_slice(known),
            None => self.flood(sink, cut),
        }
        self.work += self.inside.len() as u64 + 2 * WORK_PER_LOOKUP * cut.len() as u64;
        self.rim.extend(cut.iter().map(|&arc| widths.head(arc)));
        for (turn, &arc) in
            cut.iter().enumerate().filter(|&(_, &arc)| values[arc as usize] > MENDING_LEAST_VALUE)
        {
            let [tail, head] = [arc ^ 1, arc].map(|arc| widths.head(arc));
            for is_outwards in [turn % 2 == 0, turn % 2 == 1] {
                match is_outwards {
                    _ if has(&self.inside, tail) || !has(&self.inside, head) => {}
                    true => self.shift::<false>(tail, widths.digraph.root),
                    false => self.shift::<true>(head, sink),
                }
            }
        }
        let Self { inside, rim, .. } = self;
        rim.retain(|&head| has(inside, head));
        rim.sort();
        rim.dedup();
        let ways = rim.drain(..).flat_map(|head| widths.digraph.incoming(head));
        Row::new(Kind::Cut(sink), ways.filter(|way| !has(inside, way.0)).map(|way| way.1), [])
    }

    /// Finds all that reaches the sink without crossing the cut.
    fn flood(&mut self, sink: Vertex, cut: &[Arc]) {
        let Self { widths, inside, is_cut, work, .. } = self;
        cut.iter().for_each(|&arc| is_cut[arc as usize] = true);
        inside.fill(0);
        flip(inside, sink);
        let (mut members, mut scanned) = (vec![sink], 0);
        while let Some(&head) = members.get(scanned) {
            for (tail, arc) in widths.digraph.incoming(head) {
                if !is_cut[arc as usize] && !has(inside, tail) {
                    flip(inside, tail);
                    members.push(tail);
                }
            }
            scanned += 1;
        }
        cut.iter().for_each(|&arc| is_cut[arc as usize] = false);
        *work += WORK_PER_LOOKUP * members.len() as u64;
    }

    /// Moves as much of a growth into the set, or `OUT` of it, as narrows the cut most.
    fn shift<const OUT: bool>(&mut self, start: Vertex, fixed: Vertex) {
        let Self { widths, growth, inside, rim, work, .. } = self;
        if start == fixed {
            return;
        }
        growth.grow::<OUT>([start, fixed], MENDING_VERTICES, Some(|vertex| has(inside, vertex) != OUT));
        *work += WORK_PER_VISIT * growth.order.len() as u64 / 2;
        let narrower = growth.order.iter().zip(1..).filter(|(step, _)| step.1 < -1e-3);
        let count = narrower.min_by(|a, b| a.0.1.total_cmp(&b.0.1)).map_or(0, |best| best.1);
        for &(vertex, _) in &growth.order[..count] {
            flip(inside, vertex);
            if OUT {
                rim.extend(widths.digraph.links(vertex).iter().map(|link| link.0));
            } else {
                rim.push(vertex);
            }
        }
    }
}
