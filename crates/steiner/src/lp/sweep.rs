//! One thread's rows, and its sweep over them: each row's dual in turn moves until the row holds (Hildreth 1957).
//!
//! An arc has a *level*, which each dual on it raises, and its value is the positive part of that. So only the arcs that
//! are in use resist a row, and a cut of a thousand idle arcs moves as fast as a cut of one.

use crate::bound::lanes::once;
use crate::tuning::{
    SWEEP_ARCS_PER_REST, SWEEP_CALM_FACTOR, SWEEP_CALM_LACK, SWEEP_CENTRE_SHARE, SWEEP_DORMANT_PERIOD,
    SWEEP_LONGEST_PERIOD,
};
use std::array::from_fn;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Rows of up to so many arcs go side by side, and longer ones fill the lanes by themselves.
const LONGEST_IN_A_LANE: usize = 32;
/// The level of a line that only fills blocks. No step moves it.
pub(super) const OUT_OF_REACH: f32 = -1e30;

const LANES: usize = 8;
type Block = [f32; LANES];
type Lines = [u32; LANES];

/// All threads write them, with no lock (Niu, Recht, Ré and Wright 2011). A change that is lost is a little noise, until
/// the next run works the levels out again. Their number is a power of two, so a mask stands in for the bounds check.
pub(super) struct Levels(Vec<AtomicU32>);

impl Levels {
    pub fn new(levels: impl ExactSizeIterator<Item = f32>) -> Self {
        let count = levels.len().next_power_of_two();
        let levels = levels.chain(std::iter::repeat(0.0)).take(count);
        Self(levels.map(|level| AtomicU32::new(level.to_bits())).collect())
    }

    pub fn of(&self, line: usize) -> f32 {
        read(&self.0[line])
    }

    /// Moves the `centres` of the lines from `first` on towards their values.
    pub fn recentre(&self, first: usize, centres: &mut [f32]) {
        for (cell, centre) in self.0[first..].iter().zip(centres) {
            let level = read(cell);
            let change = SWEEP_CENTRE_SHARE * (positive(level) - *centre);
            // Denormal numbers are very slow.
            let change = if *centre + change < 1e-9 { -*centre } else { change };
            *centre += change;
            cell.store((level + change).to_bits(), Relaxed);
        }
    }
}

#[inline(always)]
fn read(cell: &AtomicU32) -> f32 {
    f32::from_bits(cell.load(Relaxed))
}

#[inline(always)]
fn positive(level: f32) -> f32 {
    if level > 0.0 { level } else { 0.0 }
}

/// What a sweep needs of a row. Its dual is in units of level.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub row: u32,
    pub least: f32,
    pub dual: f32,
    /// Its steps are so many times what would just make it hold.
    pub stride: f32,
    /// Whether it has no price, and nothing that counts against it is in use.
    pub is_dormant: bool,
}

/// Rows of one shape that share no arc, each in a lane. Or one row, whose terms are in every lane.
#[derive(Clone, Copy, Default)]
struct Bundle {
    /// Its blocks of lines: those that count, and then those that count against it.
    plus: u32,
    minus: u32,
    least: Block,
    /// How far the duals can still fall.
    room: Block,
    stride: f32,
    /// Whether it may sit out some turns.
    is_calm: bool,
    is_dormant: bool,
    change: Block,
}

/// A bundle that still has free lanes.
#[derive(Clone, Default)]
struct Open {
    terms: Vec<Terms>,
    lines: Vec<Lines>,
    /// A bit for the [`mark`] of each of its lines.
    marks: Vec<u64>,
}

const MARKS: usize = 1 << 13;

#[inline]
fn mark(line: u32) -> usize {
    line as usize % MARKS
}

#[derive(Default)]
pub(super) struct Sweep {
    /// The bundles of short rows, and then the rows that are alone.
    bundles: [Vec<Bundle>; 2],
    lines: [Vec<Lines>; 2],
    rows: [Vec<[u32; LANES]>; 2],
    levels: Vec<Block>,
    padding: u32,
}

/// Sorts rows into bundles as they come.
pub(super) struct Bundler {
    sweep: Sweep,
    /// For each shape, the bundles that take rows in turn, so that neighbours seldom meet in one.
    open: Vec<(usize, Vec<Open>)>,
}

const NO_ROW: u32 = u32::MAX;
const OPEN_PER_SHAPE: usize = 32;

impl Bundler {
    /// Each thread has a line of `padding` to itself.
    pub fn new(padding: u32) -> Self {
        Self {
            sweep: Sweep { padding, ..Sweep::default() },
            open: vec![(0, vec![]); 2 * (LONGEST_IN_A_LANE + 1).pow(2)],
        }
    }

    /// The first `plus` of the lines count for the row.
    pub fn push(&mut self, terms: Terms, lines: &[u32], plus: usize) {
        if lines.len() > LONGEST_IN_A_LANE {
            return self.sweep.push_alone(terms, lines.split_at(plus));
        }
        let (turn, opens) = &mut self.open
            [2 * (plus * (LONGEST_IN_A_LANE + 1) + lines.len()) + usize::from(terms.is_dormant)];
        let fits = |open: &Open| {
            open.terms.first().is_none_or(|first| first.stride == terms.stride)
                && lines.iter().fold(0, |met, &line| met | open.marks[mark(line) / 64] >> (mark(line) % 64))
                    & 1
                    == 0
        };
        let mut tries = (1..=opens.len()).map(|step| (*turn + step) % opens.len()).take(3);
        *turn = match tries.find(|&place| fits(&opens[place])) {
            Some(place) => place,
            None if opens.len() == OPEN_PER_SHAPE => {
                return self.sweep.push_alone(terms, lines.split_at(plus));
            }
            None => {
                opens.push(Open { marks: vec![0; MARKS / 64], ..Open::default() });
                opens.len() - 1
            }
        };
        let open = &mut opens[*turn];
        open.lines.resize(lines.len(), [self.sweep.padding; LANES]);
        open.lines.iter_mut().zip(lines).for_each(|(block, &line)| block[open.terms.len()] = line);
        lines.iter().for_each(|&line| open.marks[mark(line) / 64] |= 1 << (mark(line) % 64));
        open.terms.push(terms);
        if open.terms.len() == LANES {
            self.sweep.push_bundle(open, plus);
        }
    }

    pub fn finish(mut self) -> Sweep {
        for (shape, (_, opens)) in self.open.iter_mut().enumerate() {
            let begun = opens.iter_mut().filter(|open| !open.terms.is_empty());
            begun.for_each(|open| self.sweep.push_bundle(open, shape / 2 / (LONGEST_IN_A_LANE + 1)));
        }
        let longest = self.sweep.bundles.iter().flatten().map(|bundle| bundle.plus + bundle.minus).max();
        Sweep { levels: vec![[0.0; LANES]; longest.unwrap_or(0) as usize], ..self.sweep }
    }
}

impl Sweep {
    fn push_bundle(&mut self, Open { terms, lines, marks }: &mut Open, plus: usize) {
        self.bundles[0].push(Bundle {
            plus: plus as u32,
            minus: (lines.len() - plus) as u32,
            least: from_fn(|lane| terms.get(lane).map_or(0.0, |terms| terms.least)),
            room: from_fn(|lane| terms.get(lane).map_or(0.0, |terms| terms.dual)),
            stride: terms[0].stride,
            is_calm: terms[0].is_dormant,
            is_dormant: terms[0].is_dormant,
            change: [0.0; LANES],
        });
        self.rows[0].push(from_fn(|lane| terms.get(lane).map_or(NO_ROW, |terms| terms.row)));
        lines.as_flattened().iter().for_each(|&line| marks[mark(line) / 64] = 0);
        self.lines[0].append(lines);
        terms.clear();
    }

    fn push_alone(&mut self, Terms { row, least, dual, stride, is_dormant }: Terms, lines: (&[u32], &[u32])) {
        let [plus, minus] = [lines.0, lines.1].map(|lines| {
            let (whole, rest) = lines.as_chunks();
            self.lines[1].extend(whole);
            self.lines[1]
                .extend((!rest.is_empty()).then(|| from_fn(|at| *rest.get(at).unwrap_or(&self.padding))));
            lines.len().div_ceil(LANES) as u32
        });
        let [least, room, change] = [least, dual, 0.0].map(|term| [term; LANES]);
        self.bundles[1].push(Bundle {
            plus,
            minus,
            least,
            room,
            stride,
            is_calm: dual > 0.0,
            is_dormant,
            change,
        });
        self.rows[1].push(from_fn(|lane| if lane == 0 { row } else { NO_ROW }));
    }

    /// Each row, and the change of its dual. That is `None` if it ends at 0.
    pub fn changes(&self) -> impl Iterator<Item = (u32, Option<f32>)> {
        let bundles = self.rows.iter().flatten().zip(self.bundles.iter().flatten());
        let bundles = bundles.filter(|(_, bundle)| !bundle.is_dormant || bundle.room != [0.0; LANES]);
        let lanes = bundles.flat_map(|(rows, bundle)| {
            (0..LANES).map(|lane| (rows[lane], (bundle.room[lane] > 0.0).then_some(bundle.change[lane])))
        });
        lanes.filter(|lane| lane.0 != NO_ROW)
    }

    /// Returns its work. Long cuts come in nests that differ little, so each sits out most turns.
    pub fn pass(&mut self, turn: usize, levels: &Levels, negligible: f32) -> u64 {
        pulp::Arch::new().dispatch(once(
            #[inline(always)]
            || {
                let (mut blocks, mut left) = (0, &self.lines[0][..]);
                for (place, bundle) in self.bundles[0].iter_mut().enumerate() {
                    let lines = left.split_off(..(bundle.plus + bundle.minus) as usize).unwrap_or_default();
                    if !bundle.is_calm || (turn + place).is_multiple_of(SWEEP_DORMANT_PERIOD) {
                        blocks += bundle.project::<false>(lines, &levels.0, &mut self.levels, negligible);
                    }
                }
                let mut left = &self.lines[1][..];
                for (place, bundle) in self.bundles[1].iter_mut().enumerate() {
                    let lines = left.split_off(..(bundle.plus + bundle.minus) as usize).unwrap_or_default();
                    let period = (LANES * lines.len() / SWEEP_ARCS_PER_REST).min(SWEEP_LONGEST_PERIOD);
                    if !bundle.is_calm || (turn + place) & (period.next_power_of_two() - 1) == 0 {
                        blocks += bundle.project::<true>(lines, &levels.0, &mut self.levels, negligible);
                    }
                }
                (blocks * LANES / 2) as u64
            },
        ))
    }
}

impl Bundle {
    /// Returns about how many blocks it has gone through.
    #[inline(always)]
    fn project<const IS_ALONE: bool>(
        &mut self,
        lines: &[Lines],
        cells: &[AtomicU32],
        levels: &mut [Block],
        negligible: f32,
    ) -> usize {
        let Some(mask) = cells.len().checked_sub(1) else { return 0 };
        let levels = &mut levels[..lines.len()];
        for (levels, lines) in levels.iter_mut().zip(lines) {
            *levels = each(|lane| read(&cells[lines[lane] as usize & mask]));
        }
        let levels = levels.split_at(self.plus as usize);
        let (lack, in_use) = self.lack::<IS_ALONE>(levels, [0.0; LANES]);
        let mut step = each(|lane| greater(lack[lane] / greater(in_use[lane], 1.0), -self.room[lane]));
        let moves = each(|lane| step[lane].abs() * greater(in_use[lane], 1.0));
        let are_below = |most: f32| moves.iter().fold(true, |is_small, &moved| is_small & (moved < most));
        self.is_calm = are_below(if IS_ALONE || self.is_dormant {
            SWEEP_CALM_LACK
        } else {
            SWEEP_CALM_FACTOR * negligible
        });
        if are_below(negligible) {
            return 1 + lines.len();
        }
        // The step may bring more arcs into use, and so go too far. Newton's method comes back.
        for _ in 0..2 {
            let (left, in_use) = self.lack::<IS_ALONE>(levels, step);
            let back = each(|lane| left[lane] / greater(in_use[lane], 1.0));
            step = each(|lane| step[lane] + if left[lane] * lack[lane] < 0.0 { back[lane] } else { 0.0 });
        }
        let step = each(|lane| greater(self.stride * step[lane], -self.room[lane]));
        self.room = each(|lane| self.room[lane] + step[lane]);
        self.change = each(|lane| self.change[lane] + step[lane]);
        let (plus, minus) = lines.split_at(self.plus as usize);
        for (lines, step) in [(plus, step), (minus, each(|lane| -step[lane]))] {
            for lines in lines {
                for lane in 0..LANES {
                    let cell = &cells[lines[lane] as usize & mask];
                    cell.store((read(cell) + step[lane]).to_bits(), Relaxed);
                }
            }
        }
        3 + 2 * lines.len()
    }

    /// What the rows would lack after this step, and how many of their arcs would be in use.
    #[inline(always)]
    fn lack<const IS_ALONE: bool>(&self, (plus, minus): (&[Block], &[Block]), step: Block) -> (Block, Block) {
        let (mut sum, mut in_use) = ([0.0; LANES], [0.0; LANES]);
        for levels in plus {
            let values = each(|lane| positive(levels[lane] + step[lane]));
            sum = each(|lane| sum[lane] + values[lane]);
            in_use = each(|lane| in_use[lane] + if values[lane] > 0.0 { 1.0 } else { 0.0 });
        }
        for levels in minus {
            let values = each(|lane| positive(levels[lane] - step[lane]));
            sum = each(|lane| sum[lane] - values[lane]);
            in_use = each(|lane| in_use[lane] + if values[lane] > 0.0 { 1.0 } else { 0.0 });
        }
        if IS_ALONE {
            (sum, in_use) = (total(sum), total(in_use));
        }
        (each(|lane| self.least[lane] - sum[lane]), in_use)
    }
}

#[inline(always)]
fn each(lane: impl Fn(usize) -> f32) -> Block {
    let mut block = [0.0; LANES];
    for (place, entry) in block.iter_mut().enumerate() {
        *entry = lane(place);
    }
    block
}

#[inline(always)]
fn greater(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

/// In every lane.
#[inline(always)]
fn total(block: Block) -> Block {
    let block = each(|lane| block[lane] + block[lane ^ 4]);
    let block = each(|lane| block[lane] + block[lane ^ 2]);
    each(|lane| block[lane] + block[lane ^ 1])
}
