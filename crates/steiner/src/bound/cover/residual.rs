//! What is left of a model at one node: the undecided vertices, and the rows that two or more of them can meet.

use super::grain::HARD;
use super::model::{DearArc, Model};
use crate::bound::relaxation::Hint;
use crate::bound::subgraph::Status;
use crate::graph::{Graph, Vertex};
use crate::tuning::COVER_COUNT_SLACK;
use search::Decision;

/// In place of a column's index.
pub(super) const NONE: u32 = u32::MAX;

/// An undecided vertex, or a dear arc.
#[derive(Clone, Copy)]
pub(super) struct Column {
    /// The vertex, or the arc's place in the model. [`NONE`] for an arc that is about to be dropped.
    pub name: u32,
    /// How much of it the LP uses.
    pub share: f32,
    pub price: i64,
}

#[derive(Clone, Copy)]
pub(super) struct Row {
    /// Its place in the model.
    pub id: u32,
    start: u32,
    pub length: u32,
    /// The row binds only if this column is in. It may be [`NONE`].
    pub member: u32,
    pub multiplier: f32,
    pub penalty: i64,
}

impl Row {
    /// Its choices, and whether it has a member.
    #[inline(always)]
    pub fn shape(&self) -> (u32, bool) {
        (self.length, self.member != NONE)
    }
}

#[derive(Default)]
pub struct Residual {
    /// Of every vertex. Decisions are written here first, and [`Residual::shrink`] makes the rest follow.
    pub statuses: Vec<Status>,
    pub(super) constant: i64,
    /// The vertices come first.
    pub(super) columns: Vec<Column>,
    pub(super) vertices: usize,
    pub(super) rows: Vec<Row>,
    choices: Vec<u32>,
    /// One more row: at least so many of the undecided vertices are in. It is gone if that is 0.
    pub(super) lacking: u32,
    pub(super) count_multiplier: f32,
}

impl Hint for Residual {
    fn copy_from(&mut self, other: &Self) {
        self.statuses.clone_from(&other.statuses);
        (self.constant, self.vertices) = (other.constant, other.vertices);
        (self.lacking, self.count_multiplier) = (other.lacking, other.count_multiplier);
        self.columns.clone_from(&other.columns);
        self.rows.clone_from(&other.rows);
        self.choices.clone_from(&other.choices);
    }

    fn bytes(&self) -> usize {
        self.statuses.len()
            + size_of_val(&self.columns[..])
            + size_of_val(&self.rows[..])
            + 4 * self.choices.len()
    }
}

/// A column's new index, or else one of these. Either way `place >= IN` tells if it is decided.
const IN: u32 = u32::MAX - 2;
const OUT: u32 = u32::MAX - 1;

impl Residual {
    /// All of the model, not yet shrunk. Every tree has at `least` so many non-terminals.
    pub fn new(model: &Model, graph: &Graph, least: u32) -> Self {
        let mut this = Self { constant: model.ascent, lacking: least, ..Self::default() };
        this.statuses.resize(graph.vertex_count(), Status::In);
        let mut places = vec![NONE; graph.vertex_count()];
        for vertex in graph.non_terminals() {
            places[vertex as usize] = this.columns.len() as u32;
            this.statuses[vertex as usize] = Status::Free;
            this.columns.push(Column { name: vertex, share: 0.0, price: model.prices[vertex as usize] });
        }
        this.vertices = this.columns.len();
        this.columns.extend((0..).zip(&model.dear_arcs).map(|(name, arc)| Column {
            name,
            share: 0.0,
            price: arc.price,
        }));
        for (id, row) in (0..).zip(&model.rows) {
            let (start, length) = (this.choices.len() as u32, (row.choices.len() + row.arcs.len()) as u32);
            let member = places[row.members[0] as usize];
            this.rows.push(Row { id, start, length, member, multiplier: 0.0, penalty: row.penalty });
            this.choices.extend(row.choices.iter().map(|&vertex| places[vertex as usize]));
            this.choices.extend(row.arcs.iter().map(|&arc| this.vertices as u32 + arc));
        }
        this
    }

    #[inline(always)]
    pub(super) fn choices(&self, row: &Row) -> &[u32] {
        &self.choices[row.start as usize..(row.start + row.length) as usize]
    }

    /// A measure of the work of one pass over it.
    pub fn size(&self) -> u64 {
        self.rows.iter().map(|row| u64::from(row.length) + 1).sum::<u64>() + self.columns.len() as u64
    }

    /// The undecided vertices, each with how much of it the LP uses.
    pub fn shares(&self) -> impl Iterator<Item = (Vertex, f32)> {
        self.columns[..self.vertices].iter().map(|column| (column.name, column.share))
    }

    /// Decisions mostly raise the number of vertices that the LP uses, so a count that is far below is of no more use.
    pub fn drop_slack_count(&mut self) {
        if self.shares().map(|(_, share)| share).sum::<f32>() > self.lacking as f32 + COVER_COUNT_SLACK {
            self.lacking = 0;
        }
    }

    /// False if the decision contradicts what is known.
    pub fn decide(&mut self, decision: Decision) -> bool {
        let wanted = if decision.included() { Status::In } else { Status::Out };
        // This bound does without decisions on the number of edges.
        let Some(status) = self.statuses.get_mut(decision.variable() as usize) else { return true };
        if *status == Status::Free {
            *status = wanted;
        }
        *status == wanted
    }

    /// Drops what is decided, and decides what the hard rows then force. False if one of them fails.
    pub fn shrink(&mut self, model: &Model, places: &mut Vec<u32>) -> bool {
        let mut is_stale = true;
        while std::mem::take(&mut is_stale) {
            self.shrink_columns(model, places);
            let mut kept = 0;
            for index in 0..self.rows.len() {
                let Some(row) = self.shrink_row(self.rows[index], places) else { continue };
                self.rows[kept] = row;
                let last = match (row.length, row.member) {
                    (0, NONE) if row.penalty == HARD => return false,
                    (0, NONE) => {
                        self.constant += row.penalty;
                        continue;
                    }
                    (0, member) => member,
                    (1, NONE) if row.penalty < HARD || self.is_vertex(self.choices[row.start as usize]) => {
                        self.choices[row.start as usize]
                    }
                    _ => {
                        kept += 1;
                        continue;
                    }
                };
                let (column, is_choice) = (&mut self.columns[last as usize], row.length == 1);
                if row.penalty < HARD {
                    self.constant += if is_choice { row.penalty } else { 0 };
                    column.price += if is_choice { -row.penalty } else { row.penalty };
                    continue;
                }
                let forced = Decision::new(column.name, is_choice);
                is_stale = true;
                if !self.decide(forced) {
                    return false;
                }
            }
            self.rows.truncate(kept);
            is_stale |= self.retire_arcs(model, places);
        }
        // The sweeps take rows of one shape together.
        self.rows.sort_by_key(Row::shape);
        true
    }

    pub(super) fn is_vertex(&self, column: u32) -> bool {
        (column as usize) < self.vertices
    }

    fn shrink_columns(&mut self, model: &Model, places: &mut Vec<u32>) {
        places.clear();
        let (mut kept, vertices) = (0, std::mem::take(&mut self.vertices));
        let is_open = |arc: &DearArc| arc.ends.iter().all(|&end| self.statuses[end as usize] != Status::Out);
        for index in 0..self.columns.len() {
            let column = self.columns[index];
            let status = match index < vertices {
                true => self.statuses[column.name as usize],
                false if model.dear_arcs.get(column.name as usize).is_some_and(is_open) => Status::Free,
                false => Status::Out,
            };
            places.push([kept, IN, OUT][status as usize]);
            self.constant += if status == Status::In { column.price } else { 0 };
            self.lacking = self.lacking.saturating_sub(u32::from(status == Status::In));
            self.columns[kept as usize] = column;
            kept += u32::from(status == Status::Free);
            self.vertices += usize::from(status == Status::Free && index < vertices);
        }
        self.columns.truncate(kept as usize);
    }

    /// Once an arc's cuts are met, the other rows' penalties keep them within its cost. Says if there is such an arc.
    fn retire_arcs(&mut self, model: &Model, cuts: &mut Vec<u32>) -> bool {
        if self.vertices == self.columns.len() {
            return false;
        }
        cuts.clear();
        cuts.resize(self.columns.len(), 0);
        for row in self.rows.iter().filter(|row| row.id as usize >= model.first_cut) {
            self.choices(row).iter().for_each(|&column| cuts[column as usize] += 1);
        }
        let arcs = self.columns.iter_mut().zip(cuts).skip(self.vertices);
        arcs.filter(|(_, cuts)| **cuts == 0).map(|(arc, _)| arc.name = NONE).count() > 0
    }

    /// `None` if the row is met.
    #[inline(always)]
    fn shrink_row(&mut self, mut row: Row, places: &[u32]) -> Option<Row> {
        let choices = &mut self.choices[row.start as usize..(row.start + row.length) as usize];
        let (mut kept, mut is_met) = (0, false);
        for index in 0..choices.len() {
            let place = places[choices[index] as usize];
            choices[kept] = place;
            kept += usize::from(place < IN);
            is_met |= place == IN;
        }
        row.length = kept as u32;
        row.member = match places.get(row.member as usize) {
            Some(&OUT) => return None,
            Some(&IN) | None => NONE,
            Some(&place) => place,
        };
        (!is_met).then_some(row)
    }
}
