//! Sparse Gaussian elimination. Singletons go first, then rows of two entries, and then the shortest row of the
//! shortest column (after Markowitz 1957).

use crate::Lists;

/// What is left of an entry that cancels.
const NOISE: f64 = 1e-11;
/// A smaller pivot counts as none.
const LEAST_PIVOT: f64 = 1e-7;
/// A pivot is at least this share of its column's largest entry.
const THRESHOLD: f64 = 0.1;
/// Longer columns are not told apart.
const LONGEST: usize = 64;

/// Step by step. Their lists name rows and columns, and not yet steps.
#[derive(Default)]
pub struct Steps {
    /// Each one's row and column.
    pub pivots: Vec<[u32; 2]>,
    pub diagonal: Vec<f64>,
    /// The multiples of its row that it took from later rows, and the rest of that row.
    pub lower: Lists<f64>,
    pub upper: Lists<f64>,
}

/// It is kept only for its memory.
#[derive(Default)]
pub struct Elimination {
    /// A row is emptied once it has been a pivot's.
    rows: Vec<Vec<(u32, f64)>>,
    /// These may also name rows that no longer have the column, as may the lists below.
    columns: Vec<Vec<u32>>,
    counts: Vec<u32>,
    by_count: Vec<Vec<u32>>,
    short_rows: Vec<u32>,
    /// The pivot's row, spread out.
    spread: Vec<f64>,
    /// The pivot's column, as a row, its length, and a factor.
    found: Vec<(u32, u32, f64)>,
}

impl Elimination {
    /// `entries` gives each of `width` columns, over `height` rows. Those that depend on others get no step.
    pub fn run<I: Iterator<Item = (u32, f64)>>(
        &mut self,
        [height, width]: [usize; 2],
        entries: impl Fn(usize) -> I,
    ) -> Steps {
        self.rows.resize_with(height, Vec::new);
        self.columns.resize_with(width, Vec::new);
        self.by_count.resize_with(LONGEST + 1, Vec::new);
        self.rows.iter_mut().for_each(Vec::clear);
        self.counts.clear();
        self.spread.resize(width, 0.0);
        for column in 0..width {
            self.columns[column].clear();
            for (row, factor) in entries(column) {
                self.rows[row as usize].push((column as u32, factor));
                self.columns[column].push(row);
            }
            self.counts.push(self.columns[column].len() as u32);
            self.list(column as u32);
        }
        self.short_rows.extend((0..height as u32).filter(|&row| self.rows[row as usize].len() <= 2));
        let mut steps = Steps::default();
        while let Some(column) = self.next_column() {
            self.eliminate(column, &mut steps);
        }
        steps
    }

    fn list(&mut self, column: u32) {
        let count = self.counts[column as usize] as usize;
        if count > 0 {
            self.by_count[count.min(LONGEST)].push(column);
        }
    }

    fn next_column(&mut self) -> Option<u32> {
        for count in 1..=LONGEST {
            while let Some(column) = self.by_count[count].pop() {
                if (self.counts[column as usize] as usize).min(LONGEST) == count {
                    return Some(column);
                }
            }
            while let Some(row) = (count == 1).then(|| self.short_rows.pop()).flatten() {
                let own = &self.rows[row as usize];
                if (1..=2).contains(&own.len()) {
                    return own.iter().map(|entry| entry.0).min_by_key(|&own| self.counts[own as usize]);
                }
            }
        }
        None
    }

    fn eliminate(&mut self, column: u32, steps: &mut Steps) {
        let mut found = std::mem::take(&mut self.found);
        found.clear();
        for &row in &self.columns[column as usize] {
            let own = &mut self.rows[row as usize];
            if let Some(place) = own.iter().position(|entry| entry.0 == column) {
                found.push((row, own.len() as u32, own.swap_remove(place).1));
            }
        }
        self.counts[column as usize] = 0;
        let least = found.iter().map(|own| THRESHOLD * own.2.abs()).fold(LEAST_PIVOT, f64::max);
        if let Some(&(row, _, pivot)) =
            found.iter().filter(|own| own.2.abs() >= least).min_by_key(|own| own.1)
        {
            let mut rest = std::mem::take(&mut self.rows[row as usize]);
            found.retain(|own| own.0 != row);
            found.iter().for_each(|own| self.subtract(own.0, own.2 / pivot, &rest));
            for &(other, _) in &rest {
                self.counts[other as usize] -= 1;
                self.list(other);
            }
            steps.pivots.push([row, column]);
            steps.diagonal.push(pivot);
            steps.lower.push(found.iter().map(|own| (own.0, own.2 / pivot)));
            steps.upper.push(rest.drain(..));
            self.rows[row as usize] = rest;
        }
        self.found = found;
    }

    fn subtract(&mut self, row: u32, times: f64, other: &[(u32, f64)]) {
        let Self { rows, columns, counts, spread, short_rows, .. } = self;
        let own = &mut rows[row as usize];
        if !other.is_empty() {
            other.iter().for_each(|&(column, factor)| spread[column as usize] = times * factor);
            own.retain_mut(|(column, factor)| {
                *factor -= std::mem::take(&mut spread[*column as usize]);
                let stays = factor.abs() > NOISE;
                counts[*column as usize] -= u32::from(!stays);
                stays
            });
        }
        for &(column, _) in other {
            let factor = -std::mem::take(&mut spread[column as usize]);
            if factor.abs() > NOISE {
                own.push((column, factor));
                columns[column as usize].push(row);
                counts[column as usize] += 1;
            }
        }
        if own.len() <= 2 {
            short_rows.push(row);
        }
    }
}
