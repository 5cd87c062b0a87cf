//! The inner loops of the augmented Lagrangian method.

use super::{COUNT_BASE, Entry, Flow, Pipe, row};
use crate::bound::lanes::{LANES, Lanes, Simd, Wide};
use crate::bound::relaxation::larger;
use crate::graph::Vertex;
use crate::tuning::FLOW_LEAST_FRESHNESS;
use std::cell::Cell;

/// For each pipe of a batch and each lane, what presses beyond the capacity of each arc, and how many do.
type Overflows = [[Lanes; LANES]; 3];

impl Flow {
    /// Minimises the augmented Lagrangian over each pipe in turn.
    ///
    /// A pipe is one long chain of dependent instructions, so pipes go through each stage in batches.
    #[inline(always)]
    pub(super) fn sweep<S: Simd>(&mut self, simd: S) {
        let (width, inverse_penalty) = (self.width, 1.0 / self.state.penalty);
        let (pipes, flows) = (&mut self.state.pipes[..], &mut self.state.flows[..]);
        let pressures = Cell::from_mut(&mut self.state.pressures[..]).as_slice_of_cells();
        let entries = &mut self.state.entries[..];
        let mut overflows = Overflows::default();
        for batch in self.order.chunks(LANES) {
            for (slot, &index) in batch.iter().enumerate() {
                let overflow = measure(simd, &pipes[index as usize], &flows[row(index, width)], pressures);
                for kind in 0..overflow.len() {
                    overflows[kind][slot].set(overflow[kind]);
                }
            }
            let excess = [simd.sums(&overflows[0]), simd.sums(&overflows[1])];
            let both = simd.sums(&overflows[2]);
            let backward = (both * Wide::splat(simd, 1.0 / COUNT_BASE)).floor();
            let counts = [both - backward * Wide::splat(simd, COUNT_BASE), backward];
            let one = Wide::splat(simd, 1.0);
            let reach = [(one / (counts[0] + one)).lanes(), (one / (counts[1] + one)).lanes()];
            let excess = [excess[0].lanes(), excess[1].lanes()];
            let (mut carrying, mut count) = ([0; LANES], 0);
            let (count_toll, mut growth) = (self.state.count.next_toll(), 0.0);
            for (slot, &index) in batch.iter().enumerate() {
                let pipe = &mut pipes[index as usize];
                let before = pipe.capacity[0] + pipe.capacity[1];
                for arc in 0..2 {
                    let entry = &mut entries[pipe.ends[arc] as usize];
                    // One Newton step towards the capacity at which the excess pays for the arc.
                    let price = pipe.cost[arc] * inverse_penalty + count_toll + entry.next_toll();
                    let capacity =
                        larger((excess[arc].0[slot] + pipe.capacity[arc] - price) * reach[arc].0[slot], 0.0);
                    entry.capacity += capacity - std::mem::replace(&mut pipe.capacity[arc], capacity);
                }
                growth += pipe.capacity[0] + pipe.capacity[1] - before;
                carrying[count] = index;
                count += usize::from(before + pipe.capacity[0] + pipe.capacity[1] > 0.0);
            }
            self.state.count.capacity += growth;
            for &index in &carrying[..count] {
                reroute(simd, &pipes[index as usize], &mut flows[row(index, width)], pressures);
            }
        }
    }

    /// Moves the multipliers, and the mean of the pressures.
    #[inline(always)]
    pub(super) fn step_duals<S: Simd>(&mut self, simd: S) {
        let state = &mut self.state;
        state.count.step(state.stride, self.freshness, state.penalty);
        let fresh = Wide::splat(simd, self.freshness * state.penalty);
        let stale = Wide::splat(simd, 1.0 - self.freshness);
        self.freshness = (self.freshness / (1.0 + 0.3 * self.freshness)).max(FLOW_LEAST_FRESHNESS);
        let stride = Wide::splat(simd, state.stride);
        for &vertex in &self.live {
            let potentials = &mut state.potentials[row(vertex, self.width)];
            let pressures = &mut state.pressures[row(vertex, self.width)];
            for (place, average) in self.average[row(vertex, self.width)].iter_mut().enumerate() {
                let (potential, pressure) = (&mut potentials[place], &mut pressures[place]);
                let (old, new) = (potential.get(simd), pressure.get(simd));
                average.set(new.mul_add(fresh, average.get(simd) * stale));
                potential.set((new - old).mul_add(stride, old));
                pressure.set((new - old).mul_add(stride, new));
            }
            let entry = &mut state.entries[vertex as usize];
            entry.toll += state.stride * (entry.next_toll() - entry.toll);
        }
    }

    /// The Lagrangian, whose error is the product of the primal's and the dual's.
    ///
    /// It is added up by pipes. By vertices, the rounding errors of the pressures would be multiplied by
    /// potentials as large as the longest path.
    #[inline(always)]
    pub(super) fn estimate<S: Simd>(&self, simd: S, root: Vertex) -> f64 {
        let (state, width) = (&self.state, self.width);
        let (table, unit) = (&state.potentials, state.penalty);
        let mut total = f64::from(state.count.correction() * unit);
        for (pipe, flows) in state.pipes.iter().zip(state.flows.chunks_exact(width)) {
            let (first, second) = (&table[row(pipe.ends[0], width)], &table[row(pipe.ends[1], width)]);
            let mut climbs = Wide::splat(simd, 0.0);
            for (place, flow) in flows.iter().enumerate() {
                climbs = flow.get(simd).mul_add(first[place].get(simd) - second[place].get(simd), climbs);
            }
            total += f64::from(
                pipe.cost[0] * pipe.capacity[0] + pipe.cost[1] * pipe.capacity[1] - climbs.sum() * unit,
            );
        }
        for (commodity, &sink) in self.sinks.iter().enumerate() {
            let at = |vertex| table[row(vertex, width)][commodity / LANES].0[commodity % LANES];
            total += f64::from((at(sink) - at(root)) * unit);
        }
        let entries = self.live.iter().map(|&vertex| &state.entries[vertex as usize]);
        total
            + entries.map(|entry| f64::from(state.penalty * entry.toll * (entry.capacity - 1.0))).sum::<f64>()
    }

    #[inline(always)]
    pub(super) fn add_up_flows<S: Simd>(&mut self, simd: S) {
        let state = &mut self.state;
        for (index, pipe) in (0..).zip(&state.pipes) {
            for (end, half) in [(pipe.ends[0], -0.5), (pipe.ends[1], 0.5)] {
                let flows = &state.flows[row(index, self.width)];
                for (place, pressure) in state.pressures[row(end, self.width)].iter_mut().enumerate() {
                    pressure.set(flows[place].get(simd).mul_add(Wide::splat(simd, half), pressure.get(simd)));
                }
            }
        }
    }

    #[inline(always)]
    pub(super) fn rescale<S: Simd>(&mut self, simd: S, penalty: f32) {
        let state = &mut self.state;
        let factor = std::mem::replace(&mut state.penalty, penalty) / penalty;
        for (potential, pressure) in state.potentials.iter_mut().zip(&mut state.pressures) {
            let change = potential.get(simd) * Wide::splat(simd, factor - 1.0);
            potential.set(potential.get(simd) + change);
            pressure.set(pressure.get(simd) + change);
        }
        state.entries.iter_mut().for_each(|entry| entry.toll *= factor);
        state.count.toll *= factor;
    }
}

impl Entry {
    #[inline(always)]
    fn next_toll(&self) -> f32 {
        larger(self.toll + (self.capacity - 1.0), self.least_toll)
    }
}

/// Adds up the flows that would like to exceed the capacity of each arc, and counts them.
#[inline(always)]
fn measure<S: Simd>(simd: S, pipe: &Pipe, flows: &[Lanes], pressures: &[Cell<Lanes>]) -> [Wide<S>; 3] {
    let first = &pressures[row(pipe.ends[0], flows.len())];
    let second = &pressures[row(pipe.ends[1], flows.len())];
    let (high, low) = (Wide::splat(simd, pipe.capacity[0]), Wide::splat(simd, -pipe.capacity[1]));
    let [mut forward, mut backward, mut counts] = [Wide::splat(simd, 0.0); 3];
    for (place, flow) in flows.iter().enumerate() {
        let wish = flow.get(simd) + first[place].get().get(simd) - second[place].get().get(simd);
        forward = forward.add_where_above(wish, high, wish);
        backward = backward.add_where_above(low, wish, wish);
        counts = counts.add_where_above(wish, high, Wide::splat(simd, 1.0));
        counts = counts.add_where_above(low, wish, Wide::splat(simd, COUNT_BASE));
    }
    [forward, Wide::splat(simd, 0.0) - backward, counts]
}

/// Lets each commodity level the pressures at the pipe's ends, as far as the capacities allow.
#[inline(always)]
fn reroute<S: Simd>(simd: S, pipe: &Pipe, flows: &mut [Lanes], pressures: &[Cell<Lanes>]) {
    let first = &pressures[row(pipe.ends[0], flows.len())];
    let second = &pressures[row(pipe.ends[1], flows.len())];
    let (high, low) = (Wide::splat(simd, pipe.capacity[0]), Wide::splat(simd, -pipe.capacity[1]));
    for (place, flow) in flows.iter_mut().enumerate() {
        let (first, second) = (&first[place], &second[place]);
        let (old, at_first, at_second) = (flow.get(simd), first.get().get(simd), second.get().get(simd));
        let new = (old + at_first - at_second).min(high).max(low);
        flow.set(new);
        first.set((new - old).mul_add(Wide::splat(simd, -0.5), at_first).lanes());
        second.set((new - old).mul_add(Wide::splat(simd, 0.5), at_second).lanes());
    }
}
