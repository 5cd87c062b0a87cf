//! A network's bound as a sum over *cells* of vertices, so that only the rows between cells are kept.
//!
//! Some cells are lent out in an excerpt, with what the rows that reach beyond them add to their costs. What comes back
//! replaces their bounds, and the rows that lie among them. No other cell has a term of those, so its bound stands.

use super::excerpt::{Choice, Excerpt, NONE, OUTSIDE, Place, Row, SHIFT, Statement, Terms};
use crate::network::{FAR, Network};
use crate::rejection::ensure;
use crate::{Checked, Cost, MAX_COST, Vertex};
use rayon::prelude::*;
use receipt::{Receipt, hash};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct Tally {
    network: Arc<Network>,
    /// For each vertex, or [`NONE`].
    cell_of: Vec<u32>,
    cells: Vec<Cell>,
    /// Of the network and its cells.
    fingerprint: u64,
    /// The prizes that no plan wins, of the vertices in no cell.
    forgone: i128,
}

#[derive(Clone, Default)]
struct Cell {
    vertices: usize,
    bound: i128,
    /// Those whose absence is of one of its vertices, in the file's numbers, and all the cells that they have reached.
    rows: Vec<Row>,
    reach: BTreeSet<u32>,
    /// Counts its bounds.
    version: u32,
}

/// What an excerpt was made of.
pub struct Loan {
    check: u64,
    /// For each place but the outside, and the number of its absence.
    vertices: Vec<(Vertex, u32)>,
    /// Each with its version.
    cells: Vec<(u32, u32)>,
}

impl Tally {
    /// With no prices. A root is in no cell.
    pub fn new(network: Arc<Network>, cell_of: Vec<u32>) -> Checked<Self> {
        ensure!(cell_of.len() == network.points.len(), "the cells are of another network");
        let (mut cells, mut forgone) = (Vec::<Cell>::new(), 0);
        for (&cell, point) in cell_of.iter().zip(&network.points) {
            if cell != NONE {
                ensure!(!point.is_root && (cell as usize) < cell_of.len(), "a cell is not proper");
                cells.resize(cells.len().max(cell as usize + 1), Cell::default());
                cells[cell as usize].vertices += 1;
            } else if point.shortest == FAR {
                forgone += i128::from(point.absence.unwrap_or(0)) << SHIFT;
            }
        }
        let of_chunk = |chunk: &[u32]| chunk.iter().fold(0, |state, &cell| hash(state, cell.into()));
        let of_chunks: Vec<_> = cell_of.par_chunks(1 << 16).map(of_chunk).collect();
        let fingerprint = of_chunks.into_iter().fold(network.fingerprint, hash);
        Ok(Self { network, cell_of, cells, fingerprint, forgone })
    }

    pub fn bounds(&self) -> impl Iterator<Item = i128> {
        self.cells.iter().map(|cell| cell.bound)
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.cells.iter().flat_map(|cell| &cell.rows)
    }

    /// For the root.
    pub fn receipt(&self) -> Receipt {
        let total =
            self.forgone + self.bounds().sum::<i128>() - self.rows().map(Row::surcharge).sum::<i128>();
        let bound = (total.max(0) as u128).div_ceil(1 << SHIFT).min(MAX_COST.into());
        Receipt::issue(self.network.root(), bound as Cost)
    }

    pub fn save(&self) -> Statement {
        let own =
            Statement { bounds: self.bounds().collect(), rows: self.rows().cloned().collect(), seal: 0 };
        Statement { seal: own.checksum(self.fingerprint), ..own }
    }

    /// What a tally of the same cells has saved. It voids every loan.
    pub fn restore(&mut self, saved: Statement) -> Checked<()> {
        ensure!(saved.seal == saved.checksum(self.fingerprint), "the saved prices are of other cells");
        for (cell, bound) in self.cells.iter_mut().zip(saved.bounds) {
            *cell = Cell { vertices: cell.vertices, bound, version: cell.version + 1, ..Cell::default() };
        }
        saved.rows.into_iter().for_each(|row| self.keep(row));
        Ok(())
    }

    /// The vertices are numbered from 1, in this order, and hold all of the `cells`.
    pub fn lend(&self, vertices: &[Vertex], cells: &[u32]) -> Checked<(Excerpt, Loan)> {
        let network = &*self.network;
        let numbers: FxHashMap<Vertex, Vertex> = vertices.iter().copied().zip(1..).collect();
        let lent: FxHashMap<u32, u32> = cells.iter().copied().zip(0..).collect();
        let is_proper = vertices.iter().all(|&own| (own as usize) < network.points.len())
            && cells.iter().all(|&own| self.cells.get(own as usize).is_some_and(|own| own.vertices > 0));
        ensure!(is_proper && numbers.len() == vertices.len(), "a vertex or a cell is out of range");
        let absence = |cost| Choice { tail: NONE, length: 0, cost, reverse: NONE };
        let (mut places, mut choices) = (vec![Place { is_root: true, ..Place::default() }], vec![absence(0)]);
        let (mut absences, mut arcs) = (vec![0], vec![NONE]);
        for &vertex in vertices {
            let (point, first) = (network.point(vertex), choices.len());
            absences.push(first as u32);
            choices.push(absence(point.absence.unwrap_or(0)));
            arcs.push(NONE);
            for arc in network.arcs_into(vertex) {
                let (tail, cost) = (network.tail(arc), network.edges[arc as usize / 2].cost);
                let (tail, length) = match numbers.get(&tail) {
                    Some(&inside) => (inside, network.length(arc)),
                    None => (OUTSIDE, network.point(tail).shortest + network.length(arc)),
                };
                choices.push(Choice {
                    tail,
                    length: length.min(u32::MAX.into()) as u32,
                    cost,
                    reverse: NONE,
                });
                arcs.push(arc);
            }
            places.push(Place {
                is_root: point.is_root,
                is_group: point.is_group,
                is_required: point.absence.is_none(),
                limit: point.limit.try_into().ok(),
                cell: lent.get(&self.cell_of[vertex as usize]).copied(),
                arcs: (choices.len() - first - 1) as u32,
            });
        }
        let wanted: usize = cells.iter().map(|&own| self.cells[own as usize].vertices).sum();
        ensure!(places.iter().filter(|own| own.cell.is_some()).count() == wanted, "a cell is not whole");

        let find = |head: Vertex, arc: u32| {
            let first = absences[head as usize] + 1;
            (first..first + places[head as usize].arcs).find(|&own| arcs[own as usize] == arc)
        };
        for (choice, &arc) in choices.iter_mut().zip(&arcs).filter(|own| *own.1 != NONE) {
            choice.reverse = find(choice.tail, arc ^ 1).unwrap_or(NONE);
        }
        let is_lent = |vertex: Vertex| lent.contains_key(&self.cell_of[vertex as usize]);
        let of_arc = |arc: u32| find(numbers[&network.head(arc)], arc);
        let (mut surcharges, mut among) = (BTreeMap::<u32, i128>::new(), Vec::new());
        let near = self.cells.iter().filter(|own| own.reach.iter().any(|cell| lent.contains_key(cell)));
        for row in near.flat_map(|own| &own.rows) {
            if self.vertices_of(&row.terms).all(is_lent) {
                let terms = renumbered(&row.terms, |site| numbers[&site], |arc| of_arc(arc).unwrap_or(NONE));
                among.push(Row { terms, price: row.price });
                continue;
            }
            let (vertex, arcs) = self.terms_of(&row.terms);
            let own = arcs.filter(|&arc| is_lent(network.head(arc))).filter_map(of_arc);
            for choice in own.chain(is_lent(vertex).then(|| absences[numbers[&vertex] as usize])) {
                *surcharges.entry(choice).or_default() += row.surcharge();
            }
        }
        let excerpt =
            Excerpt { places, choices, surcharges: surcharges.into_iter().collect(), rows: among, check: 0 };
        let loan = Loan {
            check: excerpt.checksum(),
            vertices: vertices.iter().copied().zip(absences.into_iter().skip(1)).collect(),
            cells: cells.iter().map(|&own| (own, self.cells[own as usize].version)).collect(),
        };
        Ok((Excerpt { check: loan.check, ..excerpt }, loan))
    }

    /// Takes the statement of a loan's excerpt, unless that would lower the bound. A later one may follow, since the rows
    /// that cross the loan's border stand.
    pub fn settle(&mut self, loan: &mut Loan, statement: Statement) -> Checked<()> {
        ensure!(statement.seal == statement.checksum(loan.check), "a statement is of another excerpt");
        let cells = || loan.cells.iter().map(|own| &self.cells[own.0 as usize]);
        ensure!(cells().zip(&loan.cells).all(|(now, then)| now.version == then.1), "a cell was lent twice");
        let lent = FxHashSet::from_iter(loan.cells.iter().map(|own| own.0));
        let stands =
            |row: &&Row| self.vertices_of(&row.terms).any(|own| !lent.contains(&self.cell_of[own as usize]));
        let standing = Vec::from_iter(cells().flat_map(|own| &own.rows).filter(stands).cloned());
        let sum = |rows: &[Row]| rows.iter().map(Row::surcharge).sum::<i128>();
        let before: i128 = cells().map(|own| own.bound - sum(&own.rows)).sum();
        if statement.bounds.iter().sum::<i128>() - sum(&statement.rows) - sum(&standing) < before {
            return Ok(());
        }
        for ((cell, version), bound) in loan.cells.iter_mut().zip(statement.bounds) {
            *version += 1;
            let cell = &mut self.cells[*cell as usize];
            *cell = Cell { vertices: cell.vertices, bound, version: *version, ..Cell::default() };
        }
        let arc = |choice: u32| {
            let (head, absence) = loan.vertices[loan.vertices.partition_point(|own| own.1 < choice) - 1];
            self.network.arcs_into(head).nth((choice - absence - 1) as usize).expect("the notary passed it")
        };
        let site = |place: Vertex| loan.vertices[place as usize - 1].0;
        let new = statement.rows.iter().map(|row| Row { terms: renumbered(&row.terms, site, arc), ..*row });
        Vec::from_iter(standing.into_iter().chain(new)).into_iter().for_each(|row| self.keep(row));
        Ok(())
    }

    fn keep(&mut self, row: Row) {
        let cells = Vec::from_iter(self.vertices_of(&row.terms).map(|own| self.cell_of[own as usize]));
        let home = &mut self.cells[cells[0] as usize];
        home.reach.extend(cells);
        home.rows.push(row);
    }

    /// The vertex whose absence it has, and its arcs.
    fn terms_of<'a>(&self, terms: &'a Terms) -> (Vertex, impl Iterator<Item = u32> + use<'a>) {
        let (vertex, arcs, reverse) = match terms {
            Terms::Feed(arc) => (self.network.tail(*arc), std::slice::from_ref(arc), Some(arc ^ 1)),
            Terms::Cut(site, arcs) => (*site, &arcs[..], None),
        };
        (vertex, arcs.iter().copied().chain(reverse))
    }

    /// Those whose choices it has.
    fn vertices_of(&self, terms: &Terms) -> impl Iterator<Item = Vertex> {
        let (vertex, arcs) = self.terms_of(terms);
        [vertex].into_iter().chain(arcs.map(|arc| self.network.head(arc)))
    }
}

/// A cut's arcs rise in the new numbers too.
pub fn renumbered(terms: &Terms, site: impl Fn(Vertex) -> Vertex, arc: impl Fn(u32) -> u32) -> Terms {
    match terms {
        Terms::Feed(own) => Terms::Feed(arc(*own)),
        Terms::Cut(own, arcs) => {
            let mut arcs: Box<_> = arcs.iter().copied().map(arc).collect();
            arcs.sort_unstable();
            Terms::Cut(site(*own), arcs)
        }
    }
}
