//! How rows and values pass between a mesh's LP and the digraph's own numbers.

use super::cut::{Cut, Flood};
use super::graph::{Mesh, NOWHERE, Slot};
use super::junctions::{Junctions, Rule};
use super::relaxation::{MeshLp, Tile};
use super::{ascent, levels};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::digraph::Digraph;
use crate::lp::row::{Kind, Row};
use crate::share::lock;
use crate::tuning::{Halving, SWEEP_LONGEST_HALVED, ZERO_HALF_NEGLIGIBLE};
use std::sync::Mutex;

/// The tiles' slots of padding lie this far apart, in cache lines of their own.
const PADDING: usize = 32;

impl MeshLp {
    /// `feeds` allows [`Kind::Feed`] rows. If there is no cut, a dual ascent makes the first.
    /// So many of the rows come first that are another mesh's [borders](Self::borders).
    pub fn new(
        digraph: &Digraph,
        feeds: bool,
        (rows, borders): (&[Row], usize),
        values: &[f64],
        effort: &mut Effort,
    ) -> Self {
        let mesh = Mesh::new(digraph);
        let values = mesh.arcs.iter().map(|&arc| values[arc as usize] as f32).collect();
        let duals = Vec::from_iter(rows.iter().filter_map(|row| Some((rule(&mesh, row)?, row.dual as f32))));
        let mut own = Self::without_rows(mesh, (digraph, feeds), values, &[duals], effort);
        let border = |row: &Row| {
            let slots = row.first_arcs.iter().map(|&arc| own.mesh.slots[arc as usize]);
            let slots = Vec::from_iter(slots.filter(|&slot| slot != NOWHERE));
            Some(Cut::new(own.mesh.numbers[row.sink()? as usize], &slots, row.dual))
        };
        own.add_cuts(vec![rows[..borders].iter().filter_map(border).collect()]);
        own.add(&Vec::from_iter(rows[..borders].iter().filter(|row| row.sink().is_none()).cloned()), effort);
        own.add(&rows[borders..], effort);
        if rows.iter().all(|row| row.sink().is_none()) {
            own.add_cuts(ascent::first_cuts(&own.mesh, digraph, effort));
        }
        own
    }

    fn without_rows(
        mesh: Mesh,
        (digraph, feeds): (&Digraph, bool),
        values: Vec<f32>,
        duals: &[Vec<(Rule, f32)>],
        effort: &mut Effort,
    ) -> Self {
        let count = mesh.ways.len();
        let place = |rule| match rule {
            Rule::Feed(slot) => slot as usize,
            Rule::Balance(vertex) => count + vertex as usize,
        };
        let mut table = vec![0.0; count + mesh.vertices.len()];
        duals.iter().flatten().for_each(|&(rule, dual)| table[place(rule)] += dual);
        let is_required = |vertex: &Vertex| digraph.required[mesh.vertices[*vertex as usize] as usize];
        let dual = |rule| {
            let holds = if let Rule::Balance(vertex) = rule { !is_required(&vertex) } else { feeds };
            holds.then(|| table[place(rule)])
        };
        let tiles = effort.share(mesh.tiles().zip(1..), |(tile, number), _| {
            let padding = (count + PADDING * number) as Slot;
            let sinks = tile.clone().filter(is_required).map(|sink| (sink, true)).collect();
            let junctions = Junctions::new(&mesh, (tile, padding), &values, dual);
            Tile { junctions, cuts: vec![], others: vec![], sinks, sweep: Default::default(), padding }
        });
        effort.spend(100 * count as u64);
        let (cells, (widths, charges, growths)) =
            (levels::cells(count + PADDING * (tiles.len() + 1)), Default::default());
        Self {
            mesh,
            tiles,
            values,
            tightness: vec![1.0; count],
            stiffness: 1.0,
            cells,
            widths,
            charges,
            growths,
        }
    }

    pub fn sink_count(&self) -> usize {
        self.mesh.sinks.len()
    }

    /// Forgets the arcs that have been ruled out.
    pub fn keep_up_with(&mut self, digraph: &Digraph, feeds: bool, effort: &mut Effort) {
        let old = &self.mesh;
        if (0..).zip(&old.arcs).all(|(slot, &arc)| old.is_alive(slot) == digraph.alive[arc as usize]) {
            return;
        }
        let mesh = old.renewed(digraph);
        let slots = Vec::from_iter(old.arcs.iter().map(|&arc| mesh.slots[arc as usize]));
        let numbers = Vec::from_iter(old.vertices.iter().map(|&vertex| mesh.numbers[vertex as usize]));
        let [values, tightness] = [&self.values, &self.tightness].map(|all| {
            let of = |arc: usize| if digraph.alive[arc] { all[old.slots[arc] as usize] } else { 0.0 };
            Vec::from_iter(mesh.arcs.iter().map(|&arc| of(arc as usize)))
        });
        let kept = |number: u32| Some(number).filter(|&number| number != NOWHERE);
        let renamed = |(rule, dual)| match rule {
            Rule::Feed(slot) => Some((Rule::Feed(kept(slots[slot as usize])?), dual)),
            Rule::Balance(vertex) => Some((Rule::Balance(kept(numbers[vertex as usize])?), dual)),
        };
        let duals = effort.share(&self.tiles, |tile, _| tile.junctions.duals().filter_map(renamed).collect());
        let mut new = Self::without_rows(mesh, (digraph, feeds), values, &duals, effort);
        effort.share(new.tiles.iter_mut().zip(self.tiles.drain(..)), |(tile, old), effort| {
            let mut own = vec![];
            for cut in old.cuts {
                own.clear();
                own.extend(cut.slots.iter().filter_map(|&slot| kept(slots[slot as usize])));
                tile.cuts
                    .push(Cut { idle: cut.idle, ..Cut::new(numbers[cut.sink as usize], &own, cut.dual) });
                effort.spend(50 + 4 * cut.slots.len() as u64);
            }
            tile.sinks.iter_mut().zip(old.sinks).for_each(|(sink, old)| sink.1 = old.1);
            (tile.others, tile.sweep) = (old.others, old.sweep);
            tile.others.iter_mut().for_each(|row| row.drop_dead_arcs(&digraph.alive));
        });
        (self.mesh, self.tiles, self.cells) = (new.mesh, new.tiles, new.cells);
        (self.values, self.tightness) = (new.values, tightness);
    }

    /// Of these rows, it leaves out those that are built in.
    pub fn add(&mut self, rows: &[Row], effort: &mut Effort) {
        let mesh = &self.mesh;
        let slots = |row: &Row| {
            Vec::from_iter(
                row.arcs().iter().map(|&arc| mesh.slots[arc as usize]).filter(|&slot| slot != NOWHERE),
            )
        };
        for row in rows.iter().filter(|row| row.sink().is_none() && rule(mesh, row).is_none()) {
            if let Some(&slot) = slots(row).first() {
                self.tiles[mesh.tile_of(mesh.head(slot))].others.push(row.clone());
            }
        }
        let queue = Mutex::new(rows.iter().filter_map(|row| Some((mesh.numbers[row.sink()? as usize], row))));
        let cuts = effort.share(0..effort.threads(), |_, effort| {
            let mut flood = None;
            let can_bind = |cut: &Cut| cut.slots.iter().all(|&slot| mesh.costs[slot as usize] > 0.0);
            let cut = |(sink, row): (Vertex, &Row)| {
                let (cut, size) =
                    flood.get_or_insert_with(|| Flood::new(mesh)).cut(sink, &slots(row), row.dual);
                effort.spend(100 + 20 * size as u64).then_some(cut)
            };
            std::iter::from_fn(|| lock(&queue).next()).map_while(cut).filter(can_bind).collect()
        });
        self.add_cuts(cuts);
    }

    /// The rows that have a price.
    pub fn rows(&self, digraph: &Digraph, effort: &mut Effort) -> Vec<Row> {
        self.rows_with(digraph, Cut::row, effort)
    }

    /// The same, but each cut has its dead arcs too. Without those it would take a flood to find its set again.
    pub fn borders(&self, digraph: &Digraph) -> Vec<Row> {
        self.rows_with(digraph, Cut::border, &mut Effort::new(u64::MAX, &|| false))
    }

    fn rows_with(&self, digraph: &Digraph, of_cut: fn(&Cut, &Mesh) -> Row, effort: &mut Effort) -> Vec<Row> {
        let mesh = &self.mesh;
        let row = |(rule, dual): (Rule, f32)| {
            let row = match rule {
                Rule::Feed(slot) => {
                    Row::feed(digraph, mesh.vertices[mesh.head(slot) as usize], mesh.arcs[slot as usize] ^ 1)
                }
                Rule::Balance(vertex) => Row::balance(digraph, mesh.vertices[vertex as usize]),
            };
            row.with_dual(self.stiffness * f64::from(dual))
        };
        self.collect(effort, |tile| {
            let cuts = tile.cuts.iter().filter(|cut| cut.dual > 0.0).map(|cut| of_cut(cut, mesh));
            let others = tile.others.iter().filter(|row| row.dual > 0.0).cloned();
            cuts.chain(tile.junctions.duals().map(row)).chain(others).collect()
        })
    }

    /// The rows that a zero-half cut might be made from, apart from those that are built in.
    pub fn fractional_rows(&self, effort: &mut Effort) -> Vec<Row> {
        let is_fractional = |&slot: &Slot| {
            (ZERO_HALF_NEGLIGIBLE..1.0 - ZERO_HALF_NEGLIGIBLE).contains(&self.values[slot as usize])
        };
        let is_of_use = |cut: &&Cut| {
            cut.slots.len() < SWEEP_LONGEST_HALVED
                && cut.slots.iter().any(is_fractional)
                && cut.value(&self.values) < 1.0 + Halving::SITES.most_slack
        };
        self.collect(effort, |tile| {
            let cuts = tile.cuts.iter().filter(is_of_use).map(|cut| cut.row(&self.mesh));
            cuts.chain(tile.others.iter().cloned()).collect()
        })
    }

    fn collect(&self, effort: &mut Effort, rows: impl Fn(&Tile) -> Vec<Row> + Sync) -> Vec<Row> {
        let parts = effort.share(&self.tiles, |tile, effort| {
            let rows = rows(tile);
            effort.spend(rows.iter().map(|row| 100 + 4 * row.arcs().len() as u64).sum());
            rows
        });
        let mut all = Vec::with_capacity(parts.iter().map(Vec::len).sum());
        parts.into_iter().for_each(|part| all.extend(part));
        all
    }

    /// For each arc, its value times the `stretch`, and this `widening` if it is tight.
    pub fn widths(&self, stretch: f64, widening: f64) -> Vec<f64> {
        let mut widths = vec![0.0; self.mesh.slots.len()];
        for ((&arc, &value), &tightness) in self.mesh.arcs.iter().zip(&self.values).zip(&self.tightness) {
            widths[arc as usize] = stretch * f64::from(value.min(1.0)) + widening * f64::from(tightness);
        }
        widths
    }
}

/// `None` unless the row is built in.
fn rule(mesh: &Mesh, row: &Row) -> Option<Rule> {
    let rule = match row.kind {
        Kind::Feed(arc) => Rule::Feed(mesh.slots[arc as usize ^ 1]),
        Kind::Balance(vertex) => Rule::Balance(mesh.numbers[vertex as usize]),
        _ => return None,
    };
    (!matches!(rule, Rule::Feed(NOWHERE) | Rule::Balance(NOWHERE)) && rule.is_built_in(mesh)).then_some(rule)
}
