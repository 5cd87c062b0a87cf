//! The cuts round districts that a place's values violate.
//!
//! A place takes all that lies around it for the root, so only the whole map can show these.

use super::whole::Whole;
use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::chains::Chains;
use crate::lp::cut_lp::CutLp;
use crate::lp::digraph::Arc;
use crate::lp::place::Set;
use crate::lp::row::{Kind, Row};
use crate::tuning::{
    ENDGAME_FAR_SINKS, ENDGAME_FLOW_CREEP, MOAT_LEVELS, MOAT_MOST_ARCS, MOATS_PER_PASS, PLACE_TOLERANCE,
};

impl Whole {
    pub fn with_values(&self, rivals: &[(Arc, f64)]) -> CutLp {
        let mut values = self.relaxation.values_of_aim();
        rivals.iter().for_each(|&(arc, value)| values[arc as usize] = value);
        CutLp { values, creep: ENDGAME_FLOW_CREEP, ..self.relaxation.without_rows() }
    }

    pub fn cut_off(&mut self, rivals: &[(Arc, f64)], effort: &mut Effort) -> CutLp {
        let (ground, all) = (self.ground(), &self.relaxation);
        let near = ground.around(rivals.iter().map(|rival| rival.0 / 2), 1);
        let mut own = self.with_values(rivals);
        let mut upset = ground.sinks(&ground.vertices(&near.list).list);
        let mut moats = vec![];
        for least in [0.9, 0.1] {
            let sinks = self.beyond(&own.values, least);
            if let Some(chains) = ground.chains.filter(|chains| chains.are_long() && !sinks.is_empty()) {
                moats.extend(self.moats(chains, (&own.values, least), &sinks, effort));
            }
            upset.extend(sinks);
        }
        upset.sort_unstable();
        upset.dedup();
        let sinks = std::mem::replace(&mut own.digraph.sinks, upset);
        let known = all.rows.len();
        own.rows = std::mem::take(&mut self.relaxation.rows);
        if let Some(violated) = own.take_violated() {
            let violated = own.seek(violated, effort);
            own.add(violated);
        }
        let new = own
            .rows
            .split_off(known)
            .into_iter()
            .chain(moats)
            .filter(|row| row.slack(&own.values) < -PLACE_TOLERANCE);
        own.rows.extend(new);
        (self.relaxation.rows, self.relaxation.seed) = (std::mem::take(&mut own.rows), own.seed);
        own.digraph.sinks = sinks;
        own
    }

    /// A sample of the sinks that have rows, and that the root does not reach by arcs of more than the `least` value.
    /// A trunk may be cut far from all of them.
    fn beyond(&self, values: &[f64], least: f64) -> Vec<Vertex> {
        let CutLp { digraph, rows, .. } = &self.relaxation;
        let (mut reached, mut scanned) = (Set::new(digraph.vertex_count()), 0);
        reached.insert(digraph.root);
        while let Some(&tail) = reached.list.get(scanned) {
            let ways = digraph.outgoing(tail).filter(|way| values[way.1 as usize] > least);
            ways.for_each(|way| _ = reached.insert(way.0));
            scanned += 1;
        }
        let missed = Vec::from_iter(rows.iter().filter_map(Row::sink).filter(|&sink| !reached.has(sink)));
        missed.iter().copied().step_by(1 + missed.len() / ENDGAME_FAR_SINKS).collect()
    }

    /// The cuts that a dual ascent would raise round those `sinks`, at the reduced costs, as far as the nearest way to
    /// the root. Flows find only the first few of such a moat, and pay no heed to which arcs are used up.
    fn moats(
        &self,
        chains: &Chains,
        (values, least): (&[f64], f64),
        sinks: &[Vertex],
        effort: &mut Effort,
    ) -> Vec<Row> {
        let (digraph, junctions, reduced) =
            (&self.relaxation.digraph, &chains.junctions, self.relaxation.ledger().reduced);
        let length = |chain| match chains.last(chain) as usize {
            last if !digraph.alive[last] => u64::MAX,
            last if values[last] > least => 0,
            _ => chains.arcs_of(chain).iter().map(|&arc| reduced[arc as usize]).sum::<f64>() as u64,
        };
        let lengths = Vec::from_iter((0..chains.count() as u32).map(length));
        let (mut is_done, mut count, mut rows) = (vec![false; junctions.vertex_count()], 0, vec![]);
        is_done[junctions.root as usize] = true;
        for &sink in sinks {
            let inlets = Vec::from_iter(chains.inlets(digraph, sink).iter().map(|inlet| inlet.junction));
            if count == MOATS_PER_PASS || inlets.iter().any(|&junction| is_done[junction as usize]) {
                continue;
            }
            count += 1;
            effort.spend(100 * chains.count() as u64);
            let distances = junctions.distances(&inlets, Direction::Against, &lengths, u64::MAX);
            let (distance, width) =
                (|junction: Vertex| distances[junction as usize], distances[junctions.root as usize]);
            let mut inside =
                Vec::from_iter(junctions.vertices().filter(|&junction| distance(junction) < width));
            inside.sort_unstable_by_key(|&junction| distance(junction));
            let (mut cut, mut next, mut room) = (vec![], 0, MOAT_MOST_ARCS);
            for level in inside.chunk_by(|&a, &b| distance(a) == distance(b)) {
                let reached = distance(level[0]);
                level.iter().for_each(|&junction| is_done[junction as usize] |= reached == 0);
                cut.extend(level.iter().flat_map(|&junction| junctions.links(junction)).copied());
                if reached >= next {
                    cut.retain(|&(tail, chain)| {
                        distance(tail) > reached && digraph.alive[chains.last(chain) as usize]
                    });
                    let Some(left) = room.checked_sub(cut.len()) else { break };
                    rows.push(Row::new(Kind::Cut(sink), cut.iter().map(|way| chains.last(way.1)), []));
                    let levels = MOAT_LEVELS.min(MOAT_MOST_ARCS / (1 + cut.len())).max(1);
                    (next, room) = (reached.saturating_add(width / levels as u64), left);
                }
            }
        }
        rows
    }
}
