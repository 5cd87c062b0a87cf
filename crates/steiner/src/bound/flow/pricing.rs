//! From potentials to exact reduced costs, and from those to the edges that are worth working on.
//!
//! In a tree, the path to a commodity's terminal climbs at least the difference between the potentials of its
//! ends. So for any potentials whatever, a tree costs at least the sum of those differences, plus, for each
//! of its arcs, the cost less what all commodities climb along it.

use super::{Flow, Pipe, State, row};
use crate::bound::lanes::{LANES, Lanes, Simd, WholeLanes, Wide, vectorise};
use crate::bound::prices::{CLOSED, Scale};
use crate::bound::relaxation::BARRED;
use crate::bound::subgraph::Subgraph;
use crate::graph::Vertex;
use crate::tuning::{FLOW_MOST_LINKS_PER_VERTEX, FLOW_PENALTY_BITS};
use proof::format::{Dual, Table};

/// A row of potentials is added up in an `i32`.
const ROW_SUM_BITS: u32 = 30;

impl Flow {
    /// Rounds the potentials to integers, with so many bits fewer than usual, and prices every arc of the node.
    pub(super) fn price(&mut self, node: &Subgraph, fewer_bits: u32) {
        self.prices.scale = self.set_ceilings(node.root, fewer_bits);
        vectorise!(self.round_potentials(node.root));
        let climb = |(commodity, &sink): (usize, _)| {
            let [top, foot] =
                [sink, node.root].map(|end| self.rounded[row(end, self.width)][commodity / LANES]);
            i64::from(top.0[commodity % LANES] - foot.0[commodity % LANES])
        };
        let (rebate, repaid) = self.state.count.rebate(self.prices.scale);
        self.prices.base = self.sinks.iter().enumerate().map(climb).sum::<i64>() + repaid;
        self.rebate = rebate;
        self.set_thresholds();
        vectorise!(self.reduce_costs(node));
        self.work += (node.links().len() * (self.width + 12) + 2 * self.live.len() * self.width) as u64;
    }

    pub(super) fn as_dual(&self, root: Vertex) -> Dual {
        let scale = self.prices.scale;
        let whole_row = |&vertex: &Vertex| {
            let lanes = self.rounded[row(vertex, self.width)].iter().flat_map(|lanes| lanes.0);
            lanes.take(self.sinks.len()).map(i32::unsigned_abs)
        };
        let potentials = self.live.iter().flat_map(whole_row).collect();
        let (sinks, vertices) = (self.sinks.clone(), self.live.clone());
        Dual {
            root,
            scale: 1 << scale.up(),
            table: Table { sinks, vertices, unit: 1 << scale.down(), potentials },
            tolls: self.prices.tolls(),
            rebate: self.rebate << scale.down(),
            ..Dual::default()
        }
    }

    /// Potentials below the root's or above the terminal's gain nothing, and are cut off there. This sets those
    /// ceilings, and a scale at which they add up to less than an `i32` holds, whatever the floats are.
    fn set_ceilings(&mut self, root: Vertex, fewer_bits: u32) -> Scale {
        let at = |vertex, commodity: usize| {
            self.average[row(vertex, self.width)][commodity / LANES].0[commodity % LANES]
        };
        let heights = self
            .sinks
            .iter()
            .enumerate()
            .map(|(commodity, &sink)| (at(sink, commodity) - at(root, commodity)).max(0.0));
        let scale = Scale::fitting(heights.clone().sum(), ROW_SUM_BITS)
            .min(Scale::fitting(heights.clone().fold(0.0, f32::max), WholeLanes::BITS))
            .min(Scale::fitting(self.state.penalty, FLOW_PENALTY_BITS))
            .less(fewer_bits);
        let (factor, mut room) = (scale.factor(), i32::MAX);
        for (commodity, height) in heights.enumerate() {
            let ceiling = ((height * factor).round() as i32).min(room);
            self.ceilings[commodity / LANES].0[commodity % LANES] = ceiling;
            room -= ceiling;
        }
        scale
    }

    #[inline(always)]
    fn round_potentials<S: Simd>(&mut self, simd: S, root: Vertex) {
        let (width, factor) = (self.width, Wide::splat(simd, self.prices.scale.factor()));
        let (floors, ceilings) = (&self.average[row(root, width)], &self.ceilings[..width]);
        for &vertex in &self.live {
            let mut sum = WholeLanes::default();
            let potentials = &self.average[row(vertex, width)];
            for (place, rounded) in self.rounded[row(vertex, width)].iter_mut().enumerate() {
                let height = potentials[place].get(simd) - floors[place].get(simd);
                *rounded = (height * factor).round(&ceilings[place]);
                sum.add_larger(simd, rounded, rounded);
            }
            self.row_sums[vertex as usize] = sum.sum();
        }
    }

    /// An arc is nearly worth using if its reduced cost and its head's toll come to less than the margin.
    fn set_thresholds(&mut self) {
        let margin = self.state.adjust_margin(self.live.len());
        let (penalty, factor) = (self.state.penalty, self.prices.scale.factor());
        for (threshold, entry) in self.thresholds.iter_mut().zip(&self.state.entries) {
            *threshold = (((margin - entry.toll * penalty) * factor) as i64).clamp(-CLOSED, CLOSED);
        }
    }

    #[inline(always)]
    fn reduce_costs<S: Simd>(&mut self, simd: S, node: &Subgraph) {
        let (links, width, scale) = (node.links(), self.width, self.prices.scale);
        self.prices.reduced.resize(links.len(), [CLOSED; 2]);
        self.near_links.resize(links.len(), 0);
        let (rounded, row_sums, thresholds) = (&self.rounded[..], &self.row_sums[..], &self.thresholds[..]);
        let (near_links, mut near) = (&mut self.near_links[..], 0);
        for (index, (link, reduced)) in (0..).zip(links.iter().zip(&mut self.prices.reduced)) {
            // What is climbed from the tail is the higher of the two ends less the tail.
            let mut higher = WholeLanes::default();
            let (first, second) = (&rounded[row(link.ends[0], width)], &rounded[row(link.ends[1], width)]);
            for place in 0..width {
                higher.add_larger(simd, &first[place], &second[place]);
            }
            let rest = scale.apply(link.cost) - self.rebate - i64::from(higher.sum());
            let mut is_near = false;
            for (arc, open) in node.open_arcs(link.edge).into_iter().enumerate() {
                reduced[arc] =
                    if open { rest + i64::from(row_sums[link.ends[1 - arc] as usize]) } else { CLOSED };
                is_near |= reduced[arc] < thresholds[link.ends[arc] as usize];
            }
            // Written always and kept only if near, which spares a branch that cannot be predicted.
            near_links[near] = index;
            near += usize::from(is_near);
        }
        self.near_links.truncate(near);
    }

    /// After a cold start nearly every link of a dense graph looks good, and each pipe takes a row of memory.
    fn keep_nearest_links(&mut self, node: &Subgraph) {
        let most = FLOW_MOST_LINKS_PER_VERTEX * self.live.len();
        if self.near_links.len() > most {
            self.near_links.select_nth_unstable_by_key(most, |&index| {
                let (ends, reduced) =
                    (node.links()[index as usize].ends, self.prices.reduced[index as usize]);
                (reduced[0] - self.thresholds[ends[0] as usize])
                    .min(reduced[1] - self.thresholds[ends[1] as usize])
            });
            self.near_links.truncate(most);
        }
    }

    /// Keeps as pipes the edges that are in use or nearly worth using, and no others.
    pub(super) fn choose_pipes(&mut self, node: &Subgraph) {
        self.keep_nearest_links(node);
        let (width, state) = (self.width, &mut self.state);
        let near_links = self.near_links.iter().map(|&index| &node.links()[index as usize]);
        near_links.clone().for_each(|link| self.wanted[link.edge as usize] = true);
        let mut index = 0;
        while let Some(pipe) = state.pipes.get(index) {
            if std::mem::take(&mut self.wanted[pipe.edge as usize]) || pipe.capacity != [0.0; 2] {
                index += 1;
            } else {
                state.pipes.swap_remove(index);
                state.flows.copy_within(state.pipes.len() * width.., index * width);
                state.flows.truncate(state.pipes.len() * width);
            }
        }
        let kept = state.pipes.len();
        for link in near_links {
            if std::mem::take(&mut self.wanted[link.edge as usize]) {
                let cost = node.open_arcs(link.edge).map(|open| if open { link.cost as f32 } else { BARRED });
                state.pipes.push(Pipe { ends: link.ends, edge: link.edge, cost, capacity: [0.0; 2] });
            }
        }
        // Its capacity is what it has filled before.
        let (flows, length) = (&mut state.flows, state.pipes.len() * width);
        let more = length.saturating_sub(flows.capacity()) * size_of::<Lanes>();
        let grow = || {
            flows.reserve_exact(length - flows.len());
            flows.resize(length, Lanes::default());
        };
        if search::with_room(more, grow).is_none() {
            state.pipes.truncate(kept);
        }
    }
}

impl State {
    /// Steers the margin towards a few idle pipes for each busy one, and a pipe for each of `vertices` at least.
    /// With none to spare, potentials run away whenever a branch takes out a busy one.
    fn adjust_margin(&mut self, vertices: usize) -> f32 {
        let busy = self.pipes.iter().filter(|pipe| pipe.capacity != [0.0; 2]).count();
        let idle = (self.pipes.len() - busy).max(1);
        let wanted = 0.15 * busy as f32 + vertices.saturating_sub(busy) as f32;
        let margin = self.margin * (wanted / idle as f32).clamp(0.5, 3.0);
        self.margin = margin.max(self.penalty * 1e-3).min(self.penalty * 1e3);
        self.margin
    }
}
