//! Stops one move that pays, by new prices near it, without letting any other known move pay.

use crate::forest::Forest;
use crate::lp::{self, Row, Widest};
use crate::separation;
use crate::subtours::{MoveId, Pool, SubtourId, distinct};
use crate::tuning::{FIRST_DEPTH, MOST_PRICES, ROUNDS_OF_SUBTOURS};
use proof::format::Subtour;
use rustc_hash::FxHashMap;

pub enum Pricing {
    /// Subtours at their new prices, and the moves that those were held against.
    Prices(Vec<Subtour>, Vec<MoveId>),
    /// No prices stop all of these moves. Either a better plan lies between them, or their areas must be one.
    Conflict(Vec<MoveId>),
}

/// `unit` is the margin by which a move should lose.
pub fn stop(pool: &Pool, forest: &Forest, first: MoveId, unit: f64) -> Pricing {
    // The smallest subtour is one edge, from an idle vertex across the border.
    let entries = pool.get(first).entries.iter().filter(|entry| !forest.is_laid(entry.new));
    let edges = entries.map(|it| Subtour {
        inside: distinct([it.head, it.new].into_iter()),
        sink: it.head,
        price: 0,
    });
    let mut new = Vec::from_iter(edges.filter(|subtour| pool.find(subtour).is_none()));
    let (mut depth, mut blamed) = (FIRST_DEPTH, vec![first]);
    for round in 0..ROUNDS_OF_SUBTOURS {
        let cluster = Cluster::new(pool, first, &new, depth);
        if cluster.subtours.len() > MOST_PRICES {
            break;
        }
        let Some(widest) = lp::widest(&cluster.rows, cluster.subtours.len(), unit) else { break };
        blamed = widest.weights.iter().map(|&(row, _)| cluster.moves[row]).chain([first]).collect();
        let is_narrow = widest.margin < 0.0 || widest.margin < unit / 4.0 && round < 2;
        let mut more = if is_narrow { cluster.violated(pool, forest, &widest) } else { Vec::new() };
        more.retain(|subtour| pool.find(subtour).is_none() && !new.contains(subtour));
        if !more.is_empty() {
            new.extend(more);
        } else if let Some(prices) =
            (widest.margin > -0.2).then(|| lp::centre(&cluster.rows, &widest, unit)).flatten()
        {
            let priced = |(subtour, price): (&&Subtour, _)| Subtour { price, ..Subtour::clone(subtour) };
            return Pricing::Prices(cluster.subtours.iter().zip(prices).map(priced).collect(), cluster.near);
        } else if cluster.is_whole {
            break;
        } else {
            depth *= 2;
        }
    }
    Pricing::Conflict(distinct(blamed.into_iter()))
}

/// The subtours whose prices may change, and the moves that they bear on.
struct Cluster<'a> {
    subtours: Vec<&'a Subtour>,
    near: Vec<MoveId>,
    /// Those of them that have a row. Others that pay have their own turn.
    moves: Vec<MoveId>,
    rows: Vec<Row>,
    /// Whether those moves have no term in any other subtour.
    is_whole: bool,
}

impl<'a> Cluster<'a> {
    fn new(pool: &'a Pool, first: MoveId, new: &'a [Subtour], depth: usize) -> Self {
        let has_row = |id: MoveId| id == first || pool.slack(id) >= 0;
        let mut new_terms = FxHashMap::<MoveId, Vec<(usize, f64)>>::default();
        for (column, subtour) in new.iter().enumerate() {
            for id in pool.moves_at(subtour.inside.iter().copied()) {
                let term = pool.get(id).term(subtour);
                if term != 0 {
                    new_terms.entry(id).or_default().push((column, term as f64));
                }
            }
        }
        let mut near = distinct(new_terms.keys().copied().chain([first]));
        let subtours_of = |moves: &[MoveId]| {
            distinct(
                moves.iter().filter(|&&id| has_row(id)).flat_map(|&id| pool.terms(id)).map(|term| term.0),
            )
        };
        let mut old: Vec<SubtourId> = Vec::new();
        for _ in 0..depth {
            let more = subtours_of(&near);
            if more.len() == old.len() {
                break;
            }
            near = distinct(more.iter().flat_map(|&id| pool.moves_of(id)).copied().chain(near));
            old = more;
        }
        let moves = Vec::from_iter(near.iter().copied().filter(|&id| has_row(id)));
        let row = |id: &MoveId| {
            let mut row =
                Row { cost: pool.get(*id).cost as f64, terms: new_terms.remove(id).unwrap_or_default() };
            for &(subtour, term) in pool.terms(*id) {
                match old.binary_search(&subtour) {
                    Ok(place) => row.terms.push((new.len() + place, term as f64)),
                    Err(_) => row.cost += term as f64 * pool.subtour(subtour).price as f64,
                }
            }
            row
        };
        Self {
            rows: moves.iter().map(row).collect(),
            subtours: new.iter().chain(old.iter().map(|&id| pool.subtour(id))).collect(),
            is_whole: subtours_of(&near).len() == old.len(),
            moves,
            near,
        }
    }

    fn violated(&self, pool: &Pool, forest: &Forest, widest: &Widest) -> Vec<Subtour> {
        let mixture = widest.weights.iter().map(|&(row, weight)| (pool.get(self.moves[row]), weight));
        separation::violated(forest, &Vec::from_iter(mixture))
    }
}
