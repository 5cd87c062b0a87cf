//! Reflected Halpern steps of the primal-dual hybrid gradient method (Lu and Yang 2024), with diagonal step sizes
//! (Pock and Chambolle 2011). A run computes only the change from where it begins, so single precision is enough.

use crate::sliced::{FACTORS, LANES, Sliced};
use crate::{Lists, Stop};
use rayon::prelude::*;

/// Entries for one thread at a time. With fewer, waking it costs more than it does.
const SHARD: usize = 24_000;

/// A column's value, or a row's dual.
#[derive(Clone, Copy)]
pub struct Variable {
    /// Where it begins, and afterwards where it has ended.
    pub value: f64,
    /// What raising it gains there: the reduced cost with the other sign, or what the row lacks.
    pub gain: f64,
    /// About how far it is likely to move. Any positive number is sound.
    pub weight: f32,
}

/// Adds a row. A large factor takes several entries.
pub fn push_row(rows: &mut Lists<i8>, terms: impl Iterator<Item = (u32, i32)>) {
    for (column, mut factor) in terms {
        while factor != 0 {
            let part = factor.clamp(*FACTORS.start(), *FACTORS.end());
            rows.entries.push((column, part as i8));
            factor -= part;
        }
    }
    rows.push([]);
}

/// Values lie between 0 and 1, and every variable has an entry. Neighbours in the matrix should be near in these lists.
/// It uses the threads of the pool that it is called in, if any.
pub fn run(rows: &Lists<i8>, values: &mut [Variable], duals: &mut [Variable], steps: u32, stop: Stop) {
    let is_shared = rayon::current_thread_index().is_some() && rayon::current_num_threads() > 1;
    let columns = rows.transposed(values.len());
    let ((column_shards, column_places), (row_shards, row_places)) = (arrange(&columns), arrange(rows));
    let (of_columns, of_rows) = (
        Side { lines: &columns, own: values, other: duals },
        Side { lines: rows, own: duals, other: values },
    );
    let mut primal = map(is_shared, column_shards, |lines| of_columns.shard(lines, &row_places, 1.0));
    let mut dual = map(is_shared, row_shards, |lines| of_rows.shard(lines, &column_places, f64::INFINITY));
    let shown = |shards: &[Shard]| {
        vec![0.0; shards.iter().map(|own| own.moves.len()).sum::<usize>().next_power_of_two()]
    };
    let (mut reflections, mut dual_moves) = (shown(&primal), shown(&dual));
    for step in 0..steps {
        // The last step ends at a point of the method itself, and not at its reflection.
        let is_last = step + 1 == steps || stop();
        let kept = (step + 1) as f32 / (step + 2) as f32;
        let pace = if is_last { [1.0, 0.0] } else { [2.0 * kept, -kept] };
        pass(is_shared, &mut primal, &mut reflections, |shard, shown| {
            shard.step(&dual_moves, 1.0, pace, [2.0, -1.0], shown)
        });
        pass(is_shared, &mut dual, &mut dual_moves, |shard, shown| {
            shard.step(&reflections, -1.0, pace, pace, shown)
        });
        if is_last {
            break;
        }
    }
    primal.iter().for_each(|shard| shard.write(values, 1.0));
    dual.iter().for_each(|shard| shard.write(duals, f64::INFINITY));
}

/// The lines of each shard, by length, and each line's place in the vector that the other side reads.
fn arrange(lines: &Lists<i8>) -> (Vec<Vec<u32>>, Vec<u32>) {
    let (mut shards, mut size) = (vec![Vec::new()], 0);
    for line in 0..lines.count() {
        if size > SHARD {
            shards.push(Vec::new());
            size = 0;
        }
        size += lines.get(line).len() + 2;
        shards.last_mut().into_iter().for_each(|shard| shard.push(line as u32));
    }
    let (mut places, mut first) = (vec![0; lines.count()], 0);
    for shard in &mut shards {
        shard.sort_by_cached_key(|&line| std::cmp::Reverse(lines.get(line as usize).len() as u32));
        shard.iter().zip(first..).for_each(|(&line, place)| places[line as usize] = place);
        first += shard.len().next_multiple_of(LANES) as u32;
    }
    (shards, places)
}

fn map<T: Send, U: Send>(is_shared: bool, items: Vec<T>, work: impl Fn(T) -> U + Sync + Send) -> Vec<U> {
    if is_shared { items.into_par_iter().map(work).collect() } else { items.into_iter().map(work).collect() }
}

fn pass(
    is_shared: bool,
    shards: &mut [Shard],
    mut shown: &mut [f32],
    step: impl Fn(&mut Shard, &mut [f32]) + Sync,
) {
    let is_shared = is_shared && shards.len() > 1;
    let parts =
        shards.iter_mut().filter_map(|shard| Some((shown.split_off_mut(..shard.moves.len())?, shard)));
    map(is_shared, parts.collect(), |(shown, shard)| step(shard, shown));
}

struct Side<'a> {
    lines: &'a Lists<i8>,
    own: &'a [Variable],
    other: &'a [Variable],
}

impl Side<'_> {
    fn shard(&self, lines: Vec<u32>, places: &[u32], most: f64) -> Shard {
        let each = |of: &dyn Fn(usize, &Variable) -> f32| {
            let mut all =
                Vec::from_iter(lines.iter().map(|&line| of(line as usize, &self.own[line as usize])));
            all.resize(lines.len().next_multiple_of(LANES), 0.0);
            all
        };
        let mass = |line| {
            self.lines
                .get(line)
                .iter()
                .map(|own| f32::from(own.1).abs() * self.other[own.0 as usize].weight)
                .sum::<f32>()
        };
        Shard {
            matrix: Sliced::new(lines.iter().map(|&line| self.lines.get(line as usize)), places),
            gains: each(&|_, own| own.gain as f32),
            steps: each(&|line, own| own.weight / mass(line)),
            least: each(&|_, own| -own.value as f32),
            most: each(&|_, own| (most - own.value) as f32),
            moves: each(&|_, _| 0.0),
            lines,
        }
    }
}

/// Some columns, or some rows. Its lists are padded to whole blocks.
struct Shard {
    lines: Vec<u32>,
    matrix: Sliced,
    gains: Vec<f32>,
    steps: Vec<f32>,
    /// How far each may move, and how far it has.
    least: Vec<f32>,
    most: Vec<f32>,
    moves: Vec<f32>,
}

impl Shard {
    /// `pace` mixes the method's next point with the present one, and `showing` does so for the other side to see.
    fn step(&mut self, other: &[f32], sign: f32, pace: [f32; 2], showing: [f32; 2], shown: &mut [f32]) {
        self.matrix.multiply(other, shown);
        let count = shown.len();
        let [gains, steps, least, most] =
            [&self.gains, &self.steps, &self.least, &self.most].map(|own| &own[..count]);
        for (line, own) in self.moves[..count].iter_mut().enumerate() {
            let next = *own + steps[line] * (gains[line] + sign * shown[line]);
            // Unlike `clamp`, these are one instruction each.
            let next = if next > least[line] { next } else { least[line] };
            let next = if next < most[line] { next } else { most[line] };
            (shown[line], *own) = (showing[0] * next + showing[1] * *own, pace[0] * next + pace[1] * *own);
        }
    }

    fn write(&self, variables: &mut [Variable], most: f64) {
        for ((&line, &moved), &least) in self.lines.iter().zip(&self.moves).zip(&self.least) {
            let value = &mut variables[line as usize].value;
            *value = if moved > least { (*value + f64::from(moved)).clamp(0.0, most) } else { 0.0 };
        }
    }
}

#[test]
fn half_of_each_corner_covers_a_triangle() {
    let mut rows = Lists::default();
    (0..3).for_each(|row| push_row(&mut rows, [(row, 40), ((row + 1) % 3, 40)].into_iter()));
    let [mut values, mut duals] = [-80.0, 40.0].map(|gain| [Variable { value: 0.0, gain, weight: 1.0 }; 3]);
    run(&rows, &mut values, &mut duals, 5000, &|| false);
    assert!(values.iter().all(|own| (own.value - 0.5).abs() < 1e-2));
    assert!(duals.iter().all(|own| (own.value - 1.0).abs() < 1e-2));
}
