//! One tile's rows, and a sweep over them: each row's dual in turn moves until the row holds (Hildreth 1957).

use super::graph::Slot;
use super::levels::Levels;
use crate::bound::lanes::{LANES, Lanes, Simd, Wide};
use crate::tuning::{
    SWEEP_ARCS_PER_REST, SWEEP_CALM_CUTS, SWEEP_CALM_LACK, SWEEP_CALM_PERIOD, SWEEP_LONGEST_PERIOD,
    SWEEP_STRIDE,
};
use std::array::from_fn;

/// Cuts of up to so many arcs go side by side, and other rows fill the lanes by themselves.
const LONGEST_IN_A_LANE: usize = 48;

type Slots = [Slot; LANES];

const NO_ROW: u32 = u32::MAX;
const MARKS: usize = 1 << 13;

/// What a sweep needs of a row. Its dual is in units of level.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub row: u32,
    pub least: f32,
    pub dual: f32,
    /// Its steps are so many times what would just make it hold.
    pub stride: f32,
}

/// Cuts that share no arc, each in a lane.
struct Bundle {
    length: usize,
    /// Whether it may sit out some turns.
    is_calm: bool,
}

/// A row that fills the lanes by itself.
struct Single {
    /// Its dual is how far that can still fall.
    terms: Terms,
    change: f32,
    /// Its blocks of slots: those that count, and then those that count against it.
    plus: u32,
    minus: u32,
    /// It sits out a turn that has any of these bits, if it is calm.
    rests: u8,
    is_calm: bool,
}

/// A bundle that still has free lanes.
#[derive(Default)]
struct Open {
    terms: Vec<Terms>,
    slots: Vec<Slots>,
}

/// It is filled anew for each run, and keeps its memory.
#[derive(Default)]
pub(super) struct Sweep {
    bundles: Vec<Bundle>,
    singles: Vec<Single>,
    /// Of both.
    slots: [Vec<Slots>; 2],
    /// For each bundle, its rows. And how far their duals can still fall, and have changed.
    rows: Vec<[u32; LANES]>,
    duals: Vec<[Lanes; 3]>,
    levels: Vec<Lanes>,
    padding: Slot,
    open: [Open; u32::BITS as usize],
    /// For each slot, modulo their number, a bit for each open bundle that has it.
    marks: Vec<u32>,
}

impl Sweep {
    /// Each tile has a slot of `padding` to itself.
    pub fn clear(&mut self, padding: Slot) {
        self.bundles.clear();
        self.singles.clear();
        self.slots.iter_mut().for_each(Vec::clear);
        self.rows.clear();
        self.duals.clear();
        self.marks.resize(MARKS, 0);
        self.padding = padding;
    }

    /// Cuts should come in the order of their lengths.
    pub fn push_cut(&mut self, terms: Terms, slots: &[Slot]) {
        if slots.len() > LONGEST_IN_A_LANE {
            return self.push_alone(terms, slots, &[]);
        }
        let (padding, marks) = (self.padding(), &mut self.marks[..MARKS]);
        let place = slots.iter().fold(0, |met, &slot| met | marks[slot as usize % MARKS]).trailing_ones();
        let Some(open) = self.open.get_mut(place as usize) else { return self.push_alone(terms, slots, &[]) };
        open.slots.resize(open.slots.len().max(slots.len()), padding);
        let lane = open.terms.len() % LANES;
        for (block, &slot) in open.slots.iter_mut().zip(slots) {
            block[lane] = slot;
            marks[slot as usize % MARKS] |= 1 << place;
        }
        open.terms.push(terms);
        if open.terms.len() == LANES {
            self.close(place as usize);
        }
    }

    pub fn push_alone(&mut self, terms: Terms, plus: &[Slot], minus: &[Slot]) {
        let period = ((plus.len() + minus.len()) / SWEEP_ARCS_PER_REST).min(SWEEP_LONGEST_PERIOD);
        let [plus, minus] = [plus, minus].map(|slots| {
            let ((whole, rest), mut last) = (slots.as_chunks(), self.padding());
            last[..rest.len()].copy_from_slice(rest);
            self.slots[1].extend_from_slice(whole);
            self.slots[1].extend((!rest.is_empty()).then_some(last));
            slots.len().div_ceil(LANES) as u32
        });
        let rests = (period.next_power_of_two() - 1) as u8;
        self.singles.push(Single { terms, change: 0.0, plus, minus, rests, is_calm: terms.dual > 0.0 });
    }

    /// Later cuts share no bundle with earlier ones.
    pub fn close_all(&mut self) {
        (0..self.open.len()).for_each(|place| self.close(place));
    }

    pub fn finish(&mut self) {
        self.close_all();
        let singles = self.singles.iter().map(|single| (single.plus + single.minus) as usize);
        let longest = self.bundles.iter().map(|bundle| bundle.length).chain(singles).max();
        self.levels.resize(longest.unwrap_or(0), Lanes::default());
    }

    /// Writes to one slot would wait for each other.
    fn padding(&self) -> Slots {
        from_fn(|lane| self.padding + lane as Slot)
    }

    fn close(&mut self, place: usize) {
        let (Open { terms, slots }, marks) = (&mut self.open[place], &mut self.marks[..MARKS]);
        if terms.is_empty() {
            return;
        }
        self.bundles.push(Bundle { length: slots.len(), is_calm: false });
        self.duals.push([Lanes(from_fn(|lane| terms.get(lane).map_or(0.0, |it| it.dual))), Lanes::default(), Lanes::default()]);
        self.rows.push(from_fn(|lane| terms.get(lane).map_or(NO_ROW, |terms| terms.row)));
        slots.as_flattened().iter().for_each(|&slot| marks[slot as usize % MARKS] &= !(1 << place));
        self.slots[0].append(slots);
        terms.clear();
    }

    /// Each row, and the change of its dual. That is `None` if it ends at 0.
    pub fn changes(&self) -> impl Iterator<Item = (u32, Option<f32>, f32)> {
        let lanes = self.rows.iter().zip(&self.duals).flat_map(|(rows, [room, change, unrest])| {
            (0..LANES).map(|lane| (rows[lane], room.0[lane], change.0[lane], unrest.0[lane]))
        });
        let singles = self.singles.iter().map(|it| (it.terms.row, it.terms.dual, it.change, 0.0));
        let all = lanes.filter(|lane| lane.0 != NO_ROW).chain(singles);
        all.map(|(row, room, change, unrest)| (row, (room > 0.0).then_some(change), unrest))
    }

    /// Returns its work. Long cuts come in nests that differ little, so each sits out most turns.
    #[inline(always)]
    pub fn pass<S: Simd>(&mut self, simd: S, turn: usize, all: Levels, negligible: f32) -> u64 {
        let (all, zero) = (all.checked(), Wide::splat(simd, 0.0));
        let (decay, calm, period) = (k!("DECAY", 0.7) as f32, k!("CALM", 50) as f32, k!("PERIOD", 4) as usize - 1);
        let (mut blocks, mut left) = (0, &self.slots[0][..]);
        for (place, (bundle, [room, change, unrest])) in self.bundles.iter_mut().zip(&mut self.duals).enumerate() {
            let slots = left.split_off(..bundle.length).unwrap_or_default();
            if bundle.is_calm && (turn + place) & period != 0 {
                continue;
            }
            let (levels, one) = (gather(all, slots, &mut self.levels), Wide::splat(simd, 1.0));
            let ([sum, used], least) = (tally(simd, levels, zero), zero - room.get(simd));
            let step = ((one - sum) / used.max(one)).max(least);
            let moves = step.max(zero - step) * used.max(one);
            unrest.set(moves.max(Wide::splat(simd, decay) * unrest.get(simd)));
            (bundle.is_calm, blocks) =
                (are_below(simd, moves, calm * negligible), blocks + slots.len());
            if are_below(simd, moves, negligible) {
                continue;
            }
            // The step may bring more arcs into use, and so go too far. Newton's method comes back.
            let [sum, used] = tally(simd, levels, step);
            let step = (step + (one - sum) / used.max(one)).max(zero).min(step);
            let step = (Wide::splat(simd, SWEEP_STRIDE) * step).max(least);
            room.set(step - least);
            change.set(change.get(simd) + step);
            for slots in slots {
                all.raise(slots, &step.lanes().0);
            }
            blocks += slots.len();
        }
        let mut left = &self.slots[1][..];
        for (place, single) in self.singles.iter_mut().enumerate() {
            let slots = left.split_off(..(single.plus + single.minus) as usize).unwrap_or_default();
            // Neighbours in memory rest together.
            if single.is_calm && (turn + place / 8) as u8 & single.rests != 0 {
                continue;
            }
            let levels = gather(all, slots, &mut self.levels);
            let (lack, used) = single.lack(simd, levels, 0.0);
            let step = (lack / used).max(-single.terms.dual);
            (single.is_calm, blocks) = (
                step.abs() * used < SWEEP_CALM_LACK.min(SWEEP_CALM_CUTS / 2.0 * negligible),
                blocks + 1 + slots.len(),
            );
            if step.abs() * used < negligible {
                continue;
            }
            let (lack, used) = single.lack(simd, levels, step);
            let step =
                (single.terms.stride * (step + lack / used).max(0.0).min(step)).max(-single.terms.dual);
            (single.terms.dual, single.change) = (single.terms.dual + step, single.change + step);
            let (plus, minus) = slots.split_at(single.plus as usize);
            for slots in plus {
                all.raise(slots, &[step; LANES]);
            }
            for slots in minus {
                all.raise(slots, &[-step; LANES]);
            }
            blocks += 1 + slots.len();
        }
        (blocks * LANES / 2) as u64
    }
}

impl Single {
    /// What it would lack after this step, and how many of its arcs would be in use, or else 1.
    #[inline(always)]
    fn lack<S: Simd>(&self, simd: S, levels: &[Lanes], step: f32) -> (f32, f32) {
        let (plus, minus) = levels.split_at(self.plus as usize);
        let [sum, used] = tally(simd, plus, Wide::splat(simd, step));
        let [less, more] = tally(simd, minus, Wide::splat(simd, -step));
        (self.terms.least - (sum - less).sum(), (used + more).sum().max(1.0))
    }
}

#[inline(always)]
fn gather<'a>(all: Levels, slots: &[Slots], levels: &'a mut [Lanes]) -> &'a [Lanes] {
    for (levels, slots) in levels.iter_mut().zip(slots) {
        levels.0 = all.gather(slots);
    }
    &levels[..slots.len()]
}

/// The values in each lane after this step, and how many of them are not 0.
#[inline(always)]
fn tally<S: Simd>(simd: S, levels: &[Lanes], step: Wide<S>) -> [Wide<S>; 2] {
    let (zero, one) = (Wide::splat(simd, 0.0), Wide::splat(simd, 1.0));
    let (mut sum, mut used) = (zero, zero);
    for levels in levels {
        let level = levels.get(simd) + step;
        (sum, used) = (sum + level.max(zero), used.add_where_above(level, zero, one));
    }
    [sum, used]
}

#[inline(always)]
fn are_below<S: Simd>(simd: S, moves: Wide<S>, most: f32) -> bool {
    (moves - Wide::splat(simd, most)).max(Wide::splat(simd, 0.0)).sum() == 0.0
}
