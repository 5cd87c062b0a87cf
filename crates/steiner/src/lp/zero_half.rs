//! Zero-half cuts (Caprara and Fischetti 1996): half the sum of some rows, rounded up.
//!
//! Each row is an equation between integers: its arcs, its slack and its right-hand side. A sum of them whose
//! right-hand side is odd needs an odd variable, so it is violated if its odd variables add up to less than one.
//! Such sums are found by Gaussian elimination modulo two, largest variable first (after Koster, Zymolka and
//! Kutschka 2009). Arcs at 0 or 1 drop out, so each fractional place is worked on by itself, and their gains add up.

use super::digraph::Arc;
use super::row::{Kind, Row};
use crate::effort::Effort;
use rand::Rng;

/// The elimination is done this often, with each value misjudged by a factor of up to this.
const PASSES: usize = 3;
const NOISE: f32 = 5.0;
/// An arc this close to 0 or 1 is left out of the elimination.
const NEGLIGIBLE: f32 = 0.002;
/// Smaller variables than this are not worth eliminating.
const LEAST_ELIMINATED: f32 = 0.01;
/// A row with more slack than this is left out. Each other one counts as having a little more, to keep sums short.
const MOST_SLACK: f32 = 0.3;
const EXTRA_SLACK: f32 = 0.01;
/// A sum is dropped once it has this many variables.
const LONGEST: usize = 100;
/// A sum is tried if its variables add up to less than this, and its cut kept if it is violated by this much.
const MOST_VALUE: f32 = 0.75;
const LEAST_VIOLATION: f64 = 0.1;
/// Sums of much the same rows give much the same cut, so a row serves in about this many.
const MOST_USES: usize = 3;

/// Variables are numbered in the order of their elimination.
type Variable = u32;

#[derive(Clone, Copy)]
enum Source {
    /// Its value, or one less its value if that is smaller.
    Arc(Arc),
    /// The slack of this row. It shows that the row is part of a sum.
    Slack(usize),
}

/// An equation modulo two.
#[derive(Clone)]
struct Sum {
    /// The odd ones, in order.
    variables: Vec<Variable>,
    is_odd: bool,
    /// Of those variables.
    value: f32,
}

struct System {
    sources: Vec<Source>,
    values: Vec<f32>,
    /// The sums that are left, by their first variable.
    buckets: Vec<Vec<Sum>>,
    violated: Vec<Sum>,
}

/// Violated cuts that follow from `rows`, and so hold wherever they do. They list about `most_arcs` in all.
pub(super) fn violated_cuts(
    rows: &[&Row],
    values: &[f64],
    most_arcs: usize,
    random: &mut impl Rng,
    effort: &mut Effort,
) -> Vec<Row> {
    let variables = variables(rows, values);
    effort.spend(rows.iter().map(|row| 20 + 3 * row.arcs().len() as u64).sum());
    let mut cuts = vec![];
    for _ in 0..PASSES {
        let mut system = System::new(rows, values, &variables, random, effort);
        system.eliminate(effort);
        for parts in system.diverse_sums(rows.len()) {
            effort.spend(parts.iter().map(|&row| 30 * rows[row].arcs().len() as u64).sum());
            let mut cut = halve(parts.iter().map(|&row| rows[row]), values);
            let violation = -cut.slack(values);
            if violation > LEAST_VIOLATION {
                cut.parts = Some(parts.iter().map(|&row| rows[row].clone()).collect());
                cuts.push((violation / (cut.arcs().len() as f64 + 1.0).sqrt(), cut));
            }
        }
    }
    cuts.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.fingerprint.cmp(&b.1.fingerprint)));
    cuts.dedup_by_key(|(_, cut)| cut.fingerprint);
    let mut arcs = 0;
    let fits = |cut: &Row| {
        arcs += cut.arcs().len();
        arcs - cut.arcs().len() <= most_arcs
    };
    cuts.into_iter().map(|(_, cut)| cut).take_while(fits).collect()
}

/// The fractional arcs, and the slacks of the nearly tight rows that have some, with their values.
fn variables(rows: &[&Row], values: &[f64]) -> Vec<(f32, Source)> {
    let distance = |arc: Arc| values[arc as usize].min(1.0 - values[arc as usize]) as f32;
    let is_fractional = |arc: &Arc| distance(*arc) > NEGLIGIBLE;
    let arcs = (0..values.len() as Arc).filter(is_fractional).map(|arc| (distance(arc), Source::Arc(arc)));
    let rows = rows.iter().enumerate().filter(|(_, row)| row.arcs().iter().any(is_fractional));
    let slacks = rows.filter_map(|(index, row)| {
        let slack = row.slack(values).max(0.0) as f32;
        (slack < MOST_SLACK).then_some((slack + EXTRA_SLACK, Source::Slack(index)))
    });
    arcs.chain(slacks).collect()
}

/// Half the sum of the rows, rounded. It is valid whatever the rows and the values are.
pub(super) fn halve<'a>(rows: impl Iterator<Item = &'a Row>, values: &[f64]) -> Row {
    let (mut terms, mut least) = (vec![], 0);
    for row in rows {
        terms.extend(row.plus().iter().map(|&arc| (arc, 1)).chain(row.minus().iter().map(|&arc| (arc, -1))));
        least += row.least();
    }
    terms.sort_unstable();
    let (mut plus, mut minus) = (vec![], vec![]);
    for terms in terms.chunk_by(|a, b| a.0 == b.0) {
        let (arc, mut coefficient) = (terms[0].0, terms.iter().map(|term| term.1).sum::<i32>());
        // An odd coefficient is made even by adding "at most 1" or "at least 0", whichever is tighter.
        if coefficient % 2 != 0 && is_high(values[arc as usize]) {
            (coefficient, least) = (coefficient - 1, least - 1);
        } else if coefficient % 2 != 0 {
            coefficient += 1;
        }
        let side = if coefficient > 0 { &mut plus } else { &mut minus };
        side.extend(std::iter::repeat_n(arc, coefficient.unsigned_abs() as usize / 2));
    }
    Row::new(Kind::Rounded((least + 1).div_euclid(2)), plus, minus)
}

fn is_high(value: f64) -> bool {
    value > 0.5
}

impl System {
    fn new(
        rows: &[&Row],
        values: &[f64],
        variables: &[(f32, Source)],
        random: &mut impl Rng,
        effort: &mut Effort,
    ) -> Self {
        effort.spend(100 * variables.len() as u64);
        let mut keyed: Vec<_> = variables
            .iter()
            .map(|&variable| (variable.0 * random.random_range(1.0..NOISE), variable))
            .collect();
        keyed.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let (weights, sources): (Vec<f32>, Vec<Source>) =
            keyed.into_iter().map(|(_, variable)| variable).unzip();
        let mut of_arc = vec![Variable::MAX; values.len()];
        for (variable, source) in (0..).zip(&sources) {
            if let Source::Arc(arc) = *source {
                of_arc[arc as usize] = variable;
            }
        }
        let buckets = vec![vec![]; sources.len()];
        let mut system = Self { sources, values: weights, buckets, violated: vec![] };
        for slack in 0..system.sources.len() {
            let Source::Slack(index) = system.sources[slack] else { continue };
            let arcs = rows[index].arcs();
            effort.spend(50 + 6 * arcs.len() as u64);
            let mut all: Vec<Variable> = arcs
                .iter()
                .map(|&arc| of_arc[arc as usize])
                .filter(|&variable| variable != Variable::MAX)
                .collect();
            all.push(slack as Variable);
            all.sort_unstable();
            let odd = all.chunk_by(|a, b| a == b).filter(|same| same.len() % 2 == 1).map(|same| same[0]);
            let high = arcs.iter().filter(|&&arc| is_high(values[arc as usize])).count();
            system.add(odd.collect(), (rows[index].least() + high as i32) % 2 != 0);
        }
        system
    }

    /// The rows of the violated sums, best first, less those that are much like earlier ones.
    fn diverse_sums(mut self, row_count: usize) -> Vec<Vec<usize>> {
        self.violated.sort_by(|a, b| a.value.total_cmp(&b.value));
        let row = |&variable: &Variable| match self.sources[variable as usize] {
            Source::Slack(row) => Some(row),
            Source::Arc(_) => None,
        };
        let mut uses = vec![0; row_count];
        let is_new = |parts: &Vec<usize>| {
            let is_new = parts.iter().map(|&row| uses[row]).sum::<usize>() < MOST_USES * parts.len();
            parts.iter().for_each(|&row| uses[row] += usize::from(is_new));
            is_new
        };
        self.violated
            .iter()
            .map(|sum| sum.variables.iter().filter_map(row).collect())
            .filter(is_new)
            .collect()
    }

    fn add(&mut self, variables: Vec<Variable>, is_odd: bool) {
        let value = variables.iter().map(|&variable| self.values[variable as usize]).sum();
        let sum = Sum { variables, is_odd, value };
        if is_odd && value < MOST_VALUE {
            self.violated.push(sum);
        } else if sum.variables.len() <= LONGEST
            && let Some(&first) = sum.variables.first()
        {
            self.buckets[first as usize].push(sum);
        }
    }

    fn eliminate(&mut self, effort: &mut Effort) {
        for variable in 0..self.buckets.len() {
            if self.values[variable] < LEAST_ELIMINATED || !effort.remains() {
                break;
            }
            let mut sums = std::mem::take(&mut self.buckets[variable]);
            let Some(least) = (0..sums.len()).min_by(|&a, &b| sums[a].value.total_cmp(&sums[b].value)) else {
                continue;
            };
            let pivot = sums.swap_remove(least);
            for sum in sums {
                effort.spend(60 + 5 * (sum.variables.len() + pivot.variables.len()) as u64);
                self.add(either(&sum.variables, &pivot.variables), sum.is_odd != pivot.is_odd);
            }
        }
    }
}

/// What is in just one of two sorted lists.
fn either(a: &[Variable], b: &[Variable]) -> Vec<Variable> {
    let (mut merged, mut length, mut i, mut j) = (vec![0; a.len() + b.len()], 0, 0, 0);
    while let (Some(&x), Some(&y)) = (a.get(i), b.get(j)) {
        merged[length] = x.min(y);
        length += usize::from(x != y);
        i += usize::from(x <= y);
        j += usize::from(y <= x);
    }
    merged.truncate(length);
    merged.extend(a[i..].iter().chain(&b[j..]));
    merged
}
