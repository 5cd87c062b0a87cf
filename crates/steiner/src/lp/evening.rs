//! The rows that make a sum's coefficients even before it is halved, at less cost than the bounds on its arcs would.
//!
//! To round up an idle arc costs no violation, but leaves the LP a way round the cut: it turns a street, and is paid twice
//! for it. So the odd arcs of a chain are rounded in pairs, and so are those on either side of a junction.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::rims::Chain;
use super::row::{Kind, Row};
use crate::tuning::EVENING_MOST_JUNCTIONS;

#[derive(Clone, Copy)]
pub(super) struct Evening<'a> {
    pub digraph: &'a Digraph,
    pub chains: &'a Chains,
    pub values: &'a [f64],
    /// Whether [`Kind::Feed`] rows are allowed.
    pub feeds: bool,
}

/// An odd arc, after its chain and its rank there.
type Odd = (Chain, u32, Arc);

/// A chain with an odd number of odd arcs.
struct Unpaired<'a> {
    odd: &'a [Odd],
    role: Role,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// Its last odd arc is rounded up.
    Alone,
    /// That arc stands for a way into the junction at its head.
    Feeds,
    /// Its first odd arc is paired with the ways into its tail.
    IsFed,
}

pub(super) fn falls(first: Arc, second: Arc) -> Row {
    Row::new(Kind::Falls(first, second), [first], [second])
}

impl Evening<'_> {
    /// For a sum in which these arcs are odd.
    pub fn rows(&self, arcs: Vec<Arc>) -> Vec<Row> {
        let mut odd = Vec::from_iter(arcs.into_iter().filter_map(|arc| self.odd(arc)));
        odd.sort_unstable();
        let mut rows = self.singles(&odd);
        if !rows.is_empty() {
            odd.extend(rows.iter().flat_map(Row::arcs).filter_map(|&arc| self.odd(arc)));
            odd.sort_unstable();
            odd = odd.chunk_by(Odd::eq).filter(|same| same.len() % 2 == 1).map(|same| same[0]).collect();
        }
        let mut unpaired = vec![];
        for odd in odd.chunk_by(|a, b| a.0 == b.0) {
            let odd = &odd[usize::from(self.is_high(odd))..];
            match odd.len() % 2 {
                0 => rows.extend(pairs(odd)),
                _ => unpaired.push(Unpaired { odd, role: Role::Alone }),
            }
        }
        for index in 0..if self.feeds { unpaired.len() } else { 0 } {
            if unpaired[index].role == Role::Alone {
                self.feed(&mut unpaired, index, &mut rows);
            }
        }
        for Unpaired { odd, role } in unpaired {
            let (chain, _, last_odd) = odd[odd.len() - 1];
            match role {
                Role::Alone => rows.extend(pairs(odd)),
                Role::Feeds => rows.extend(pairs(odd).chain(from_to(last_odd, self.chains.last(chain)))),
                Role::IsFed => {
                    rows.extend(from_to(self.first(chain), odd[0].2).into_iter().chain(pairs(&odd[1..])))
                }
            }
        }
        rows
    }

    fn odd(&self, arc: Arc) -> Option<Odd> {
        Some((self.chains.chain_of(arc)?, self.chains.around(arc).0.len() as u32, arc))
    }

    fn first(&self, chain: Chain) -> Arc {
        self.chains.arcs_of(chain)[0]
    }

    /// Whether the odd arcs of a chain cost less if the first is rounded down.
    fn is_high(&self, odd: &[Odd]) -> bool {
        odd.iter().rev().fold(0.0, |later, odd| self.values[odd.2 as usize] - later) > 0.5
    }

    /// That a vertex is entered once at most says more than that an arc is used once at most.
    fn singles(&self, odd: &[Odd]) -> Vec<Row> {
        let high = odd.chunk_by(|a, b| a.0 == b.0).filter(|odd| self.is_high(odd));
        let heads = high.map(|odd| {
            let (chain, rank, _) = odd[0];
            *self
                .chains
                .vertices_of(chain)
                .get(rank as usize)
                .unwrap_or(&self.chains.vertices_of(chain ^ 1)[0])
        });
        let inner = heads.filter(|&head| !self.digraph.is_on_rim(head) && !self.digraph.allows_overlaps);
        inner.map(|head| Row::single(self.digraph, head)).collect()
    }

    /// Pairs one chain with the ways into its tail, if all are odd. One of them may instead be fed in the same way.
    fn feed(&self, unpaired: &mut [Unpaired], index: usize, rows: &mut Vec<Row>) {
        let Self { digraph, chains, .. } = *self;
        let (mut way, mut feeders) = (vec![unpaired[index].odd[0].0], vec![]);
        loop {
            let chain = way[way.len() - 1];
            let tail = chains.vertices_of(chain)[0];
            if tail == digraph.root || digraph.is_on_rim(tail) || way.len() > EVENING_MOST_JUNCTIONS {
                return;
            }
            let mut even = None;
            for (_, arc) in digraph.incoming(tail).filter(|link| link.1 != self.first(chain) ^ 1) {
                let Some(feeder) = chains.chain_of(arc) else { return };
                let at = unpaired.binary_search_by_key(&feeder, |it| it.odd[0].0).ok();
                match at
                    .filter(|at| *at != index && unpaired[*at].role == Role::Alone && !feeders.contains(at))
                {
                    Some(at) => feeders.push(at),
                    None if even.replace(feeder).is_some() => return,
                    None => {}
                }
            }
            let Some(even) = even else { break };
            way.push(even);
        }
        unpaired[index].role = Role::IsFed;
        feeders.into_iter().for_each(|at| unpaired[at].role = Role::Feeds);
        rows.extend(
            way.iter().map(|&chain| Row::feed(digraph, chains.vertices_of(chain)[0], self.first(chain))),
        );
        rows.extend(way[1..].iter().filter_map(|&chain| from_to(self.first(chain), chains.last(chain))));
    }
}

fn pairs(odd: &[Odd]) -> impl Iterator<Item = Row> {
    odd.chunks_exact(2).map(|pair| falls(pair[0].2, pair[1].2))
}

fn from_to(first: Arc, second: Arc) -> Option<Row> {
    (first != second).then(|| falls(first, second))
}
