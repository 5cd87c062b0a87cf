//! What is left of a cover once the decided columns are taken out, and its Lagrangian bound. It can be undone.

use super::cover;
use super::known::Known;
use super::problem::{Problem, Scaled};
use crate::format::{Cover, Literal, Multipliers, Row};
use crate::rejection::ensure;
use crate::{Checked, Cost, Poll};
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct Residual {
    pub cover: Arc<Cover>,
    vertex_count: usize,
    totals: Totals,
    /// What is left comes first in each list, and what has gone stays behind it.
    columns: Vec<u32>,
    rows: Vec<u32>,
    choices: Vec<u32>,
    /// By row.
    lines: Vec<Line>,
    /// By column.
    prices: Vec<Scaled>,
    /// Each with the depth of the node that made it.
    changes: Vec<(usize, Change)>,
    /// These only keep their memory from one use to the next. The multipliers are zero in between.
    reduced: Vec<Scaled>,
    multipliers: Vec<u64>,
    fates: Vec<Fate>,
}

#[derive(Clone, Copy)]
struct Line {
    member: u32,
    penalty: Option<u64>,
    /// Where its choices are, and how many are left.
    start: usize,
    length: usize,
}

#[derive(Clone, Copy)]
struct Totals {
    constant: Scaled,
    /// The tree has at least so many of the vertices that are left.
    lacking: Scaled,
    columns: usize,
    rows: usize,
}

#[derive(Clone)]
enum Change {
    Totals(Totals),
    Length(usize, usize),
    Price(usize, Scaled),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Open,
    In,
    Out,
}

impl Residual {
    pub fn new(problem: &Problem, cover: Arc<Cover>, stop: Poll) -> Checked<Self> {
        let (constant, prices) = cover::prices(problem, &cover, stop)?;
        let (vertex_count, mut choices) = (problem.is_terminal.len(), Vec::new());
        let line = |row: &Row| {
            let (start, bundles) =
                (choices.len(), row.bundles.iter().map(|&bundle| vertex_count as u32 + bundle));
            choices.extend(row.choices.iter().copied().chain(bundles));
            Line { member: row.members[0], penalty: row.penalty, start, length: choices.len() - start }
        };
        let lines: Vec<Line> = cover.rows.iter().map(line).collect();
        let terminals = problem.is_terminal.iter().filter(|&&is_terminal| is_terminal).count();
        let lacking = (terminals as u64 + problem.least_non_terminals()).into();
        Ok(Self {
            vertex_count,
            totals: Totals { constant, lacking, columns: prices.len(), rows: lines.len() },
            columns: (0..prices.len() as u32).collect(),
            rows: (0..lines.len() as u32).collect(),
            changes: Vec::new(),
            reduced: vec![0; prices.len()],
            multipliers: vec![0; lines.len()],
            fates: vec![Fate::Open; prices.len()],
            choices,
            lines,
            prices,
            cover,
        })
    }

    /// Forgets what the nodes below `depth` have done.
    pub fn return_to(&mut self, depth: usize) {
        while let Some((_, change)) = self.changes.pop_if(|(made_at, _)| *made_at > depth) {
            match change {
                Change::Totals(totals) => self.totals = totals,
                Change::Length(row, length) => self.lines[row].length = length,
                Change::Price(column, price) => self.prices[column] = price,
            }
        }
    }

    /// Takes out all that is known, and learns what the rows without a penalty then force.
    pub fn narrow(&mut self, known: &mut Known, depth: usize) -> Cost {
        self.changes.push((depth, Change::Totals(self.totals)));
        loop {
            let before = (known.checkpoint(), self.totals.rows);
            self.narrow_columns(known);
            let mut rows = std::mem::take(&mut self.rows);
            let mut is_possible = true;
            self.totals.rows = move_to_front(&mut rows[..self.totals.rows], |row| {
                let stays = self.narrow_row(row as usize, known, depth);
                is_possible &= stays.is_some();
                stays == Some(true)
            });
            self.rows = rows;
            if !is_possible || known.is_contradictory() {
                return Cost::MAX;
            } else if before.0 == known.checkpoint()
                && (self.cover.bundles.is_empty() || before.1 == self.totals.rows)
            {
                return 0;
            }
        }
    }

    /// Leaves the fate of each column that it has looked at.
    fn narrow_columns(&mut self, known: &Known) {
        // A bundle is of no use once its price reaches all the penalties that it could save.
        if !self.cover.bundles.is_empty() {
            self.reduced[self.vertex_count..].copy_from_slice(&self.prices[self.vertex_count..]);
            for line in self.rows[..self.totals.rows].iter().map(|&row| self.lines[row as usize]) {
                let saved = line.penalty.map_or(1 << 96, Scaled::from);
                let choices = self.choices[line.start..][..line.length].iter().map(|&column| column as usize);
                choices
                    .filter(|&column| column >= self.vertex_count)
                    .for_each(|column| self.reduced[column] -= saved);
            }
        }
        self.totals.columns = move_to_front(&mut self.columns[..self.totals.columns], |column| {
            let (column, is_out) = (column as usize, |vertex: &u32| known.is_excluded[*vertex as usize]);
            let bundle = column.checked_sub(self.vertex_count).map(|bundle| &self.cover.bundles[bundle]);
            self.fates[column] = match bundle {
                Some(bundle) if is_out(&bundle.head) || bundle.tails.iter().all(is_out) => Fate::Out,
                Some(_) if self.reduced[column] >= 0 => Fate::Out,
                _ => fate(known, column),
            };
            if self.fates[column] == Fate::In {
                self.totals.constant += self.prices[column];
                self.totals.lacking -= 1;
            }
            self.fates[column] == Fate::Open
        });
    }

    /// Whether it stays. One that hangs on a single column goes into that column's price. `None` if it cannot be met.
    fn narrow_row(&mut self, row: usize, known: &mut Known, depth: usize) -> Option<bool> {
        let Line { member, penalty, start, length } = self.lines[row];
        let (choices, fates) = (&mut self.choices[start..][..length], &self.fates);
        let member_fate = fate(known, member as usize);
        let mut is_met = member_fate == Fate::Out;
        if !is_met && length > 1 && choices.iter().all(|&column| fates[column as usize] == Fate::Open) {
            return Some(true);
        }
        let length = move_to_front(choices, |column| {
            is_met |= fates[column as usize] == Fate::In;
            fates[column as usize] == Fate::Open
        });
        let (column, inside) = match (length, member_fate) {
            _ if is_met => return Some(false),
            (0, Fate::In) => {
                self.totals.constant += Scaled::from(penalty?);
                return Some(false);
            }
            (0, _) => (member, false),
            (1, Fate::In) if penalty.is_some() || (choices[0] as usize) < self.vertex_count => {
                (choices[0], true)
            }
            _ => {
                if length < choices.len() {
                    self.changes.push((depth, Change::Length(row, choices.len())));
                    self.lines[row].length = length;
                }
                return Some(true);
            }
        };
        if let Some(penalty) = penalty.map(Scaled::from) {
            self.changes.push((depth, Change::Price(column as usize, self.prices[column as usize])));
            self.prices[column as usize] += if inside { -penalty } else { penalty };
            self.totals.constant += if inside { penalty } else { 0 };
        } else {
            known.learn(Literal { vertex: column, inside });
        }
        Some(false)
    }

    /// Returns the node's bound, and decides each vertex whose other case would pass the target.
    pub fn bound(
        &mut self,
        problem: &Problem,
        known: &mut Known,
        given: &Multipliers,
        target: Cost,
    ) -> Checked<Cost> {
        ensure!(given.rows.iter().all(|&(row, _)| (row as usize) < self.rows.len()), "no such row");
        given
            .rows
            .iter()
            .for_each(|&(row, amount)| self.multipliers[row as usize] = amount.saturating_mul(given.unit));
        let count = Scaled::from(given.count.saturating_mul(given.unit));
        let (columns, reduced) = (&self.columns[..self.totals.columns], &mut self.reduced[..]);
        let mut bound = self.totals.constant + count * self.totals.lacking;
        for column in columns.iter().map(|&column| column as usize) {
            reduced[column] = self.prices[column] - if column < self.vertex_count { count } else { 0 };
        }
        for row in self.rows[..self.totals.rows].iter().map(|&row| row as usize) {
            if self.multipliers[row] > 0 {
                let line = self.lines[row];
                let multiplier = Scaled::from(self.multipliers[row].min(line.penalty.unwrap_or(u64::MAX)));
                let member = line.member as usize;
                *(if known.is_required[member] { &mut bound } else { &mut reduced[member] }) += multiplier;
                self.choices[line.start..][..line.length]
                    .iter()
                    .for_each(|&column| reduced[column as usize] -= multiplier);
            }
        }
        given.rows.iter().for_each(|&(row, _)| self.multipliers[row as usize] = 0);
        for column in columns.iter().map(|&column| column as usize) {
            bound += match fate(known, column) {
                Fate::Open => reduced[column].min(0),
                Fate::In => reduced[column],
                Fate::Out => 0,
            };
        }
        let Some(slack) = problem.slack(bound, self.cover.scale, target) else { return Ok(Cost::MAX) };
        for &vertex in columns.iter().filter(|&&column| (column as usize) < self.vertex_count) {
            if reduced[vertex as usize].abs() > slack && fate(known, vertex as usize) == Fate::Open {
                known.learn(Literal { vertex, inside: reduced[vertex as usize] < 0 });
            }
        }
        Ok(problem.round_up(bound, self.cover.scale))
    }
}

/// Nothing is ever known of a bundle.
fn fate(known: &Known, column: usize) -> Fate {
    match (known.is_required.get(column), known.is_excluded.get(column)) {
        (Some(true), _) => Fate::In,
        (_, Some(true)) => Fate::Out,
        _ => Fate::Open,
    }
}

/// Returns how many stay.
fn move_to_front(items: &mut [u32], mut stays: impl FnMut(u32) -> bool) -> usize {
    let mut kept = 0;
    for index in 0..items.len() {
        items.swap(kept, index);
        kept += usize::from(stays(items[kept]));
    }
    kept
}
