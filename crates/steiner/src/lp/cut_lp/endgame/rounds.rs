//! A round of a place's LP. Among long chains one long run leaves far less lag than several short ones.

use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::state::Round;
use crate::lp::focus::Focus;
use crate::lp::place::for_each_chain;
use crate::lp::row::Row;
use crate::tuning::{
    LEAST_CREEP, LP_LATE_STEPS, LP_ROUND_WORK_PER_ARC, LP_SMALL_CREEP, PLACE_DUAL_SHARE_RANGE,
    PLACE_IDLE_ARC_WEIGHT, PLACE_MOST_DUAL_SHARE, PLACE_SCALED_CREEP, PLACE_SCALED_DUAL_SHARE,
    PLACE_TOLERANCE, TRIAL_ROWS, TRIAL_SETTLED_LENGTH,
};

impl CutLp {
    /// The one of a pair of constants that holds for it.
    pub(super) fn pick<T: Copy>(&self, pair: [T; 2]) -> T {
        pair[usize::from(self.has_long_chains())]
    }

    /// Makes the creep and the steps so fine that their noise is small beside this `gap`.
    pub(super) fn pace(&mut self, gap: f64) {
        let scale = gap / self.steps.typical_dual;
        let creep = self.pick([self.creep, scale * PLACE_SCALED_CREEP[1] / self.rows.len().max(1) as f64]);
        self.creep = creep.min(scale * PLACE_SCALED_CREEP[0]).clamp(LEAST_CREEP, LP_SMALL_CREEP);
        let most = (PLACE_SCALED_DUAL_SHARE * scale).min(self.pick(PLACE_MOST_DUAL_SHARE));
        self.steps.dual_share = self.steps.dual_share.min(most).max(most / PLACE_DUAL_SHARE_RANGE);
        self.steps.idle_weight = self.pick([self.steps.idle_weight, PLACE_IDLE_ARC_WEIGHT]);
    }

    /// Only among long chains does it keep to the `iterations`.
    /// If only some edges are `near`, it leaves alone the sinks and the rows that have none of them.
    pub(super) fn round_in_place(&mut self, near: Option<&[bool]>, iterations: usize, effort: &mut Effort) {
        effort.on_at_most(self.threads(effort), |effort| {
            self.seek_near(near, effort);
            // A flow that is carried from sink to sink might use one up.
            self.rows.retain(|row| !row.arcs().iter().any(|&arc| self.digraph.is_stand_in(arc)));
            self.purge(effort);
            let passes = LP_ROUND_WORK_PER_ARC * self.values.len() as u64 + 4 * self.size() as u64;
            effort.spend(passes);
            let cuts = if let Round::Separated(work) = self.round { work } else { 0 };
            let earned = (cuts + passes) * if self.has_its_cuts() { LP_LATE_STEPS } else { 1 };
            let length = self.pick([None, Some(iterations)]);
            let Self { digraph, chains, rows, values, steps, creep, .. } = self;
            let focus = near.map(|near| {
                let is_near =
                    |&row: &u32| rows[row as usize].arcs().iter().any(|&arc| near[arc as usize / 2]);
                let (awake, asleep) = (0..rows.len() as u32).partition(is_near);
                Focus { awake, asleep }
            });
            let graph = (&*digraph, chains.as_deref());
            if let Some(mut run) = steps.begin(graph, (rows, focus.as_ref()), values, *creep, earned, effort)
            {
                length.into_iter().for_each(|length| run.set_length(length));
                run.go_on(u64::MAX, effort);
                steps.end(run, graph, rows, values);
            }
        });
        (self.round, self.rounds) = (Round::Due, self.rounds + 1);
        self.move_strays();
    }

    fn seek_near(&mut self, near: Option<&[bool]>, effort: &mut Effort) {
        let Some(violated) = self.take_violated() else { return };
        let digraph = &self.digraph;
        let is_near = |&sink: &Vertex| {
            near.is_none_or(|near| digraph.links(sink).iter().any(|link| near[link.1 as usize / 2]))
        };
        let sinks = digraph.sinks.iter().copied().filter(is_near).collect();
        let sinks = std::mem::replace(&mut self.digraph.sinks, sinks);
        let violated = self.seek(violated, effort);
        self.add(violated);
        self.digraph.sinks = sinks;
    }

    pub(super) fn is_larger_than_a_trial(&self) -> bool {
        self.has_long_chains() && self.rows.len() >= 2 * TRIAL_ROWS
    }

    /// For each edge of such a place, whether a trial of this vertex moves it.
    pub(super) fn edges_near(&self, vertex: Vertex) -> Vec<bool> {
        let Self { digraph, rows, values, .. } = self;
        let is_open = |arc: usize| values[arc].min(1.0 - values[arc]) > PLACE_TOLERANCE;
        let factor = |arc| if is_open(arc) || is_open(arc ^ 1) { 1 } else { TRIAL_SETTLED_LENGTH };
        let lengths =
            Vec::from_iter((0..values.len()).map(|arc| digraph.sizes[arc / 2].saturating_mul(factor(arc))));
        let mut edges = vec![u64::MAX; values.len() / 2];
        for (at, distance) in (0..).zip(digraph.distances(&[vertex], Direction::Along, &lengths, u64::MAX)) {
            for edge in
                digraph.links(at).iter().filter(|_| !digraph.is_leaf(at)).map(|link| link.1 as usize / 2)
            {
                edges[edge] = edges[edge].min(distance);
            }
        }
        let distance =
            |row: &Row| row.arcs().iter().map(|&arc| edges[arc as usize / 2]).fold(u64::MAX, u64::min);
        let farthest = *Vec::from_iter(rows.iter().map(distance)).select_nth_unstable(TRIAL_ROWS).1;
        edges.into_iter().map(|distance| distance <= farthest.min(u64::MAX - 1)).collect()
    }

    /// The steps leave alone the chains that are in no row, so each of those goes as far as is cheapest.
    fn move_strays(&mut self) {
        let mut is_held = vec![false; self.values.len()];
        self.rows.iter().flat_map(|row| row.arcs()).for_each(|&arc| is_held[arc as usize] = true);
        let paid = Vec::from_iter(self.steps.frozen_duals());
        let Self { digraph, chains, aim, values, .. } = self;
        for_each_chain(chains.as_deref(), paid.len(), |chain| {
            let arcs = || chain.iter().map(|&arc| arc as usize).take_while(|&arc| digraph.alive[arc]);
            if arcs().any(|arc| is_held[arc] || digraph.costs[arc / 2] == 0) {
                return;
            }
            let (mut sum, mut least, mut length) = (0.0, 0.0, 0);
            for (count, arc) in (1..).zip(arcs()) {
                // A tie goes to the best tree.
                sum += digraph.costs[arc / 2] as f64 - paid[arc] + if aim[arc] { -1e-4 } else { 1e-4 };
                (least, length) = if sum < least { (sum, count) } else { (least, length) };
            }
            arcs().enumerate().for_each(|(index, arc)| values[arc] = f64::from(index < length));
        });
    }
}
