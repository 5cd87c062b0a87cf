//! Carries out an edit that has been found. `crates/proof/spec/probing.md` has the argument for each.
//!
//! None makes any tree of the kernel cheaper than the one that it stands for, so a tree that is not optimal maps back too.

use super::model::{Clause, Members, Model, Way, Weight, is_subset};
use crate::graph::Vertex;
use crate::tuning::PROBE_MOST_FOLDED_MEMBERS;
use proof::format::Edit;

/// What must be known of the edits to map a tree back. A window keeps none.
pub(super) trait Books {
    /// Names the edge that stands for two.
    fn join(&mut self, _halves: [u32; 2]) -> u32 {
        0
    }

    /// A tree that reaches the edge has it, unless it has one of the rivals.
    fn fold(&mut self, _edge: u32, _rivals: &[Vertex]) {}

    fn merge(&mut self, _kept: Vertex, _gone: Vertex) {}
}

impl Books for () {}

impl Model {
    pub fn edit(&mut self, edit: &Edit, books: &mut impl Books) {
        match *edit {
            Edit::Require { vertex, .. } => self.require(vertex),
            Edit::Shorten { ref kept, ref gone, .. } => {
                let mut ids = self[kept[0]].clauses.clone();
                ids.retain(|id| {
                    let members = &self.clause(*id).members;
                    is_subset(kept, members) && gone.iter().any(|it| members.contains(it))
                });
                for mut clause in Vec::from_iter(ids.into_iter().map(|id| self.take(id))) {
                    clause.members.retain(|member| !gone.contains(member));
                    self.add(clause);
                }
            }
            Edit::Weigh { .. } => unreachable!("only earlier releases probed clauses"),
            Edit::Twin { ends: [kept, gone], .. } => self.contract(kept, gone, books),
            Edit::Link { ref path, kept } => self.contract(kept, path[0] ^ path[1] ^ kept, books),
            Edit::Cut { ref path } => self.cut(path[0], path[path.len() - 1]),
            Edit::Remove { vertex } => {
                let (ways, prize) = (self[vertex].ways.clone(), std::mem::take(&mut self[vertex].prize));
                ways.iter().for_each(|way| self.cut(vertex, way.to));
                if let [a, b] = ways[..] {
                    self.offset += prize;
                    self.offer(
                        a.to,
                        Way { to: b.to, name: books.join([a.name, b.name]), cost: a.cost + b.cost - prize },
                    );
                } else {
                    self.fold(vertex, prize, ways[0], books);
                }
            }
        }
    }

    fn contract(&mut self, kept: Vertex, gone: Vertex, books: &mut impl Books) {
        let edge = self.way(kept, gone).expect("a window's edges are the model's");
        books.fold(edge.name, &[]);
        books.merge(kept, gone);
        self.offset += edge.cost;
        self[kept].prize += std::mem::take(&mut self[gone].prize) - edge.cost;
        if self[kept].is_terminal || self[gone].is_terminal {
            self.require(kept);
        }
        self.terminal_count -= usize::from(std::mem::take(&mut self[gone].is_terminal));
        while let Some(&way) = self[gone].ways.last() {
            self.cut(gone, way.to);
            if way.to != kept {
                self.offer(kept, way);
            }
        }
        for mut clause in self.take_all_at(gone) {
            clause.members.iter_mut().filter(|member| **member == gone).for_each(|member| *member = kept);
            self.add(clause);
        }
    }

    /// Whether [`Edit::Remove`] applies.
    pub fn can_remove(&self, vertex: Vertex) -> bool {
        let junction = &self[vertex];
        match junction.ways[..] {
            _ if !self.is_open(vertex) => false,
            [_] => self.can_fold(vertex),
            [a, b] => junction.clauses.is_empty() && junction.prize <= a.cost.min(b.cost),
            _ => false,
        }
    }

    /// Whether this dead end may become part of the drops.
    fn can_fold(&self, vertex: Vertex) -> bool {
        let net = self[vertex].ways[0].cost - self[vertex].prize;
        let worth = |clause: &Clause| if clause.is_hard() { net } else { clause.weight };
        let is_nested =
            |a: &Clause, b: &Clause| is_subset(&a.members, &b.members) || is_subset(&b.members, &a.members);
        net <= 0
            || self.clauses_at(vertex).map(worth).fold(0, Weight::saturating_add) < net
            || self.clauses_at(vertex).map(|clause| clause.members.len()).sum::<usize>()
                <= PROBE_MOST_FOLDED_MEMBERS
                && self.clauses_at(vertex).all(|a| self.clauses_at(vertex).all(|b| is_nested(a, b)))
    }

    /// The dead end is worth its edge once the clause is lost at which the weights come to that.
    fn fold(&mut self, vertex: Vertex, prize: Weight, feed: Way, books: &mut impl Books) {
        let (net, mut clauses) = ((feed.cost - prize).max(0), self.take_all_at(vertex));
        clauses.sort_by_key(|clause| clause.members.len());
        self.offset += prize.min(feed.cost);
        self.add(Clause { members: Members::from_slice(&[feed.to]), weight: (prize - feed.cost).max(0) });
        if net == 0 {
            books.fold(feed.name, &[]);
        }
        let mut left = net;
        for Clause { mut members, weight } in clauses {
            let paid = left.min(weight);
            left -= paid;
            members.retain(|member| *member != vertex);
            if paid > 0 && left == 0 && !members.contains(&feed.to) {
                books.fold(feed.name, &members);
            }
            self.add(Clause { members: members.clone(), weight: paid });
            members.push(feed.to);
            self.add(Clause { members, weight: weight - paid });
        }
    }
}
