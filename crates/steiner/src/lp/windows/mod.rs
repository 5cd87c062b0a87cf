//! An LP cut into windows, which take their rounds by themselves, on any machine.

mod homes;
mod rows;
mod streets;

pub(super) use rows::{Changes, Rows};
pub(super) use streets::Streets;

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::row::{Kind, Row};
use crate::graph::{Graph, Vertex};
use homes::{Home, NO_HOME};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use streets::{Division, NO_ARC, Names};

/// One window's part of an LP.
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    pub streets: Streets,
    pub values: Vec<f32>,
    pub rows: Rows,
}

/// How a piece fits back.
pub(super) struct Socket {
    names: Names,
    /// For each of its rows, the place of that in the whole LP, and whether it is only a share.
    rows: Vec<(u32, bool)>,
}

pub(super) fn cut(
    (graph, digraph, chains): (&Graph, &Digraph, &Chains),
    (rows, values): (&[Row], &[f64]),
    reach: usize,
    draw: u64,
    rims: &mut Vec<Vertex>,
) -> Vec<(Piece, Socket)> {
    let division = Division::new(graph, digraph, chains, homes::homes(digraph, reach, draw, rims));
    *rims = division.rims();
    let begin = |home| {
        let (streets, names) = division.window(home as Home);
        let values =
            names.arcs.iter().map(|&arc| values.get(arc as usize).map_or(0.0, |&it| it as f32)).collect();
        (Piece { streets, values, rows: Rows::default() }, Socket { names, rows: vec![] })
    };
    let mut pieces: Vec<_> = (0..division.edges.len()).into_par_iter().map(begin).collect();
    let mut seats = vec![(NO_HOME, NO_ARC); values.len()];
    for (home, (_, socket)) in (0..).zip(&pieces) {
        let arcs = (0..).zip(&socket.names.arcs).filter(|it| *it.1 != NO_ARC);
        arcs.for_each(|(own, &arc)| seats[arc as usize] = (home, own));
    }
    deal(rows, values, &seats, &mut pieces);
    pieces.retain(|(piece, _)| !piece.values.is_empty());
    pieces
}

/// A window's part of one row.
#[derive(Clone, Default)]
struct Share {
    sides: [Vec<Arc>; 2],
    sum: f64,
    weight: f64,
}

/// `seats` has each arc's window, and its number there.
fn deal(rows: &[Row], values: &[f64], seats: &[(Home, Arc)], pieces: &mut [(Piece, Socket)]) {
    let (mut shares, mut touched) = (vec![Share::default(); pieces.len()], vec![]);
    let idle = crate::knob!("IDLE", 0.001);
    for (place, row) in (0..).zip(rows).filter(|(_, row)| !row.arcs().is_empty()) {
        let home = seats[row.arcs()[0] as usize].0;
        if row.arcs().iter().all(|&arc| seats[arc as usize].0 == home) {
            let ((piece, socket), own) = (&mut pieces[home as usize], |&arc: &Arc| seats[arc as usize].1);
            let vertex = |vertex| socket.names.numbers.get(&vertex).copied();
            let kind = row.kind.renamed(vertex, |arc| (seats[arc as usize].0 == home).then(|| own(&arc)));
            let sides = [row.plus(), row.minus()].map(|side| side.iter().map(own));
            piece.rows.push(kind.unwrap_or(Kind::Rounded(row.least())), row.dual, sides);
            socket.rows.push((place, false));
            continue;
        }
        let (mut slack, mut total) = (-f64::from(row.least()), 0.0);
        for (side, (arcs, sign)) in [(row.plus(), 1.0), (row.minus(), -1.0)].into_iter().enumerate() {
            for &arc in arcs {
                let ((home, own), value) = (seats[arc as usize], values[arc as usize]);
                let share = &mut shares[home as usize];
                touched.extend((share.weight == 0.0).then_some(home as usize));
                share.sides[side].push(own);
                (share.sum, slack) = (share.sum + sign * value, slack + sign * value);
                (share.weight, total) = (share.weight + value + idle, total + value + idle);
            }
        }
        for home in touched.drain(..) {
            let ((piece, socket), Share { sides, sum, weight }) = (&mut pieces[home], &mut shares[home]);
            let part = *weight / total;
            let least = std::mem::take(sum) - slack * std::mem::take(weight) / total;
            if row.dual > 0.0 || least > 0.0 || !sides[1].is_empty() {
                piece.rows.push(
                    Kind::share(
                        least,
                        match crate::knob!("ACT", 1.0) as u32 {
                            1 => least.abs().min(1.0),
                            2 => part,
                            3 => part.powi(3),
                            _ => f64::from(part > 0.5),
                        },
                    ),
                    row.dual,
                    sides.each_ref().map(|side| side.iter().copied()),
                );
                socket.rows.push((place, true));
            }
            sides.iter_mut().for_each(Vec::clear);
        }
    }
}

pub(super) fn join(rows: &mut Vec<Row>, values: &mut [f64], pieces: &[(&Socket, &[f32], &Changes)]) {
    let new = |&(Socket { names, rows: places }, _, changes): &(&Socket, _, &Changes)| {
        let make = |kind: Kind, sides: [&[Arc]; 2]| {
            let arc = |&arc: &Arc| names.arcs[arc as usize];
            let kind = kind.renamed(|vertex| Some(names.vertices[vertex as usize]), |own| Some(arc(&own)));
            Row::new(kind.expect("all have names"), sides[0].iter().map(arc), sides[1].iter().map(arc))
        };
        changes.new_rows(|own| &rows[places[own].0 as usize], make)
    };
    let new: Vec<_> = pieces.par_iter().map(new).collect();
    let (mut moves, mut is_kept) = (vec![[0.0f64; 2]; rows.len()], vec![true; rows.len()]);
    let mode = crate::knob!("MERGE", 0.0);
    for &(socket, own_values, changes) in pieces {
        let arcs = socket.names.arcs.iter().zip(own_values).filter(|it| *it.0 != NO_ARC);
        arcs.for_each(|(&arc, &value)| values[arc as usize] = value.into());
        for (&(place, is_share), dual) in socket.rows.iter().zip(&changes.duals) {
            let (place, change) = (place as usize, dual.unwrap_or(0.0) - rows[place as usize].dual);
            if mode == 0.0 || !is_share {
                moves[place][0] += change;
            } else if mode == 1.0 {
                moves[place] = [moves[place][0].min(change), moves[place][1].max(change)];
            } else if mode == 2.0 {
                moves[place][0] += change / 2.0;
            }
            is_kept[place] = is_share || dual.is_some();
        }
    }
    rows.iter_mut().zip(moves).for_each(|(row, moves)| row.dual = (row.dual + moves[0] + moves[1]).max(0.0));
    let mut is_kept = is_kept.into_iter();
    rows.retain_mut(|row| {
        if row.dual == 0.0 && row.arcs().len() > 20 {
            row.idle = if row.slack(values) > 0.05 { row.idle + 1 } else { 0 };
        }
        is_kept.next() == Some(true) && row.idle < 3
    });
    rows.extend(new.into_iter().flatten());
}
