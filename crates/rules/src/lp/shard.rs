//! Some vertices with their rows, as one thread steps them: sixteen like ones at a time, in single precision.
//!
//! Every number here is a *change* since the run began. So its error shrinks with the changes, and the last cent is found.

pub const LANES: usize = 16;
pub type Lanes = [f32; LANES];

/// A column's number takes 16 bits, and needs no check of bounds.
pub const SLOTS: usize = 1 << 16;
/// The column that pads a short row. It never moves.
pub const VOID: u16 = u16::MAX;

/// Columns or rows.
#[derive(Clone, Default)]
pub struct Variables {
    /// A column's reduced cost, or what a row lacks, when the run began.
    pub slopes: Lanes,
    pub steps: Lanes,
    /// The change that brings it to 0.
    pub floors: Lanes,
    pub changes: Lanes,
}

/// Rows of at most `depth` terms. All the terms of a row have its sign.
#[derive(Default)]
pub struct Rows {
    pub depth: usize,
    pub signs: Lanes,
    pub duals: Variables,
}

/// This shard's terms of some rows that reach beyond it. Those of one piece have one factor.
pub struct Pieces {
    pub depth: usize,
    /// Their places among such rows.
    pub rows: [u32; LANES],
    pub factors: Lanes,
}

#[derive(Clone, Copy)]
pub struct Pace {
    /// 2 reflects the old point in the new.
    pub reach: f32,
    /// What the pull towards the run's start leaves of a change.
    pub kept: f32,
}

impl Pace {
    #[inline(always)]
    fn next(self, old: f32, moved: f32) -> f32 {
        self.kept * (self.reach * moved - (self.reach - 1.0) * old)
    }
}

/// Unlike `array::from_fn`, it is always inlined, and so becomes the widest instructions that there are.
#[inline(always)]
fn from_fn(lane: impl Fn(usize) -> f32) -> Lanes {
    let mut lanes = [0.0; LANES];
    for (index, own) in lanes.iter_mut().enumerate() {
        *own = lane(index);
    }
    lanes
}

/// Unlike `f32::max`, it is one instruction.
#[inline(always)]
fn greater(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

impl Rows {
    /// Returns the duals' changes, with their signs.
    #[inline(always)]
    pub fn step(&mut self, sums: Lanes, pace: Pace) -> Lanes {
        let (Variables { slopes, steps, floors, changes }, signs) = (self.duals.clone(), self.signs);
        let moved: Lanes =
            from_fn(|i| greater(changes[i] + steps[i] * (slopes[i] - signs[i] * sums[i]), floors[i]));
        let next: Lanes = from_fn(|i| pace.next(changes[i], moved[i]));
        self.duals.changes = next;
        from_fn(|i| signs[i] * next[i])
    }
}

pub struct Shard {
    /// Vertices: how many columns each has, and what its values lack of 1.
    pub blocks: Vec<(usize, Lanes)>,
    pub columns: Vec<Variables>,
    pub rows: Vec<Rows>,
    pub terms: Vec<[u16; LANES]>,
    pub pieces: Vec<Pieces>,
    pub terms_of_pieces: Vec<[u16; LANES]>,
    /// Of each piece, after a step.
    pub sums: Vec<Lanes>,
    /// By how much the duals' changes have cheapened each column.
    pulls: Box<[f32; SLOTS]>,
    reflected: Box<[f32; SLOTS]>,
}

impl Default for Shard {
    fn default() -> Self {
        let zeros = || vec![0.0; SLOTS].try_into().expect("it has that length");
        let (blocks, columns, rows, terms, pieces, terms_of_pieces, sums) = Default::default();
        Self {
            blocks,
            columns,
            rows,
            terms,
            pieces,
            terms_of_pieces,
            sums,
            pulls: zeros(),
            reflected: zeros(),
        }
    }
}

/// Only the columns get wide instructions. The rows would get gathers, which are slower than plain loads.
struct StepColumns<'a>(&'a mut Shard, Pace);

impl pulp::WithSimd for StepColumns<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        self.0.step_columns(self.1);
    }
}

impl Shard {
    /// `shared` has the signed changes of the rows that reach beyond it.
    pub fn step(&mut self, shared: &[f32], pace: Pace) {
        let mut rest = &self.terms_of_pieces[..];
        for Pieces { depth, rows, factors } in &self.pieces {
            let terms = rest.split_off(..*depth).unwrap_or_default();
            scatter(terms, from_fn(|i| factors[i] * shared[rows[i] as usize]), &mut self.pulls);
        }
        pulp::Arch::new().dispatch(StepColumns(self, pace));
        let mut rest = &self.terms[..];
        for rows in &mut self.rows {
            let terms = rest.split_off(..rows.depth).unwrap_or_default();
            scatter(terms, rows.step(gather(terms, &self.reflected), pace), &mut self.pulls);
        }
        let mut rest = &self.terms_of_pieces[..];
        for (pieces, sums) in self.pieces.iter().zip(&mut self.sums) {
            let plain = gather(rest.split_off(..pieces.depth).unwrap_or_default(), &self.reflected);
            *sums = from_fn(|i| pieces.factors[i] * plain[i]);
        }
    }

    #[inline(always)]
    fn step_columns(&mut self, pace: Pace) {
        let (pulls, reflected) =
            (self.pulls.as_chunks_mut::<LANES>().0, self.reflected.as_chunks_mut::<LANES>().0);
        let mut first = 0;
        for &(width, lacks) in &self.blocks {
            let own = first..first + width;
            let (columns, targets) = (&mut self.columns[own.clone()], &mut pulls[own.clone()]);
            for (column, target) in columns.iter().zip(targets.iter_mut()) {
                let pull: Lanes = *target;
                *target = from_fn(|i| column.changes[i] + column.steps[i] * (pull[i] - column.slopes[i]));
            }
            let shifts = shifts(columns, targets, lacks);
            for ((column, target), reflected) in columns.iter_mut().zip(targets).zip(&mut reflected[own]) {
                let (Variables { steps, floors, changes, .. }, target) =
                    (column.clone(), std::mem::take(target));
                let moved: Lanes = from_fn(|i| greater(target[i] + steps[i] * shifts[i], floors[i]));
                *reflected = from_fn(|i| 2.0 * moved[i] - changes[i]);
                column.changes = from_fn(|i| pace.next(changes[i], moved[i]));
            }
            first += width;
        }
    }
}

/// How many steps each vertex's columns must go from their targets, to add up to 1 with none below 0 (Michelot 1986).
#[inline(always)]
fn shifts(columns: &[Variables], targets: &[Lanes], lacks: Lanes) -> Lanes {
    let mut shifts = [f32::MAX; LANES];
    for pass in 0..columns.len() {
        let (mut lacks, mut sums) = (lacks, [f32::MIN_POSITIVE; LANES]);
        for (&Variables { steps, floors, .. }, &target) in columns.iter().zip(targets) {
            let is_free = from_fn(|i| f32::from(target[i] + steps[i] * shifts[i] >= floors[i]));
            lacks = from_fn(|i| lacks[i] - is_free[i] * target[i] - (1.0 - is_free[i]) * floors[i]);
            sums = from_fn(|i| sums[i] + is_free[i] * steps[i]);
        }
        let next: Lanes = from_fn(|i| lacks[i] / sums[i]);
        if pass > 3 && next == shifts {
            break;
        }
        shifts = next;
    }
    shifts
}

#[inline(always)]
fn gather(terms: &[[u16; LANES]], values: &[f32; SLOTS]) -> Lanes {
    let mut sums = [0.0; LANES];
    for columns in terms {
        for (sum, &column) in sums.iter_mut().zip(columns) {
            *sum += values[usize::from(column)];
        }
    }
    sums
}

#[inline(always)]
fn scatter(terms: &[[u16; LANES]], amounts: Lanes, pulls: &mut [f32; SLOTS]) {
    for columns in terms {
        for (&column, amount) in columns.iter().zip(amounts) {
            pulls[usize::from(column)] += amount;
        }
    }
}

#[test]
fn shifted_values_add_up_to_one() {
    for seed in 0..100 {
        let draw = |index: usize| (search::mix(10_000 * seed + index as u64) % 1000) as f32 / 300.0;
        let width = 2 + seed as usize % 9;
        let column =
            |at| Variables { steps: from_fn(|i| draw(at * LANES + i) + 0.01), ..Variables::default() };
        let columns = Vec::from_iter((0..width).map(column));
        let targets = Vec::from_iter((0..width).map(|at| from_fn(|i| draw(500 + at * LANES + i) - 1.5)));
        for (i, shift) in shifts(&columns, &targets, [1.0; LANES]).into_iter().enumerate() {
            let values = columns.iter().zip(&targets).map(|(own, target)| target[i] + own.steps[i] * shift);
            assert!((values.map(|value| value.max(0.0)).sum::<f32>() - 1.0).abs() < 1e-5, "seed {seed}");
        }
    }
}
