//! The edits of a model. None changes its optimum, and each optimum after one stands for an optimum before it.
//! So a clause that is sure stays so.

use super::model::{Clause, Model, Weight, has};
use super::probe::Findings;
use crate::format::{Edit, Ends, Probe};
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Vertex};

impl Model {
    pub fn edit(&mut self, edit: &Edit, findings: &mut Findings) -> Checked {
        match *edit {
            Edit::Require { vertex, ref probe } => {
                ensure!((vertex as usize) < self.prizes.len(), "no such vertex");
                findings.follow(self, &[vertex], probe, true)?;
                ensure!(findings.is_refuted, "{vertex} may be left out");
                self.require(vertex);
            }
            Edit::Shorten { ref kept, ref gone, ref probe } => {
                ensure!(
                    [kept, gone].iter().all(|list| list.is_sorted_by(|a, b| a < b)),
                    "a list is out of order"
                );
                findings.follow(self, kept, probe, true)?;
                let follows = |vertex: &Vertex| findings.rules_out(*vertex) && !has(kept, vertex);
                ensure!(gone.iter().all(follows), "{kept:?} may be left out without {gone:?}");
                self.shorten(kept, gone);
            }
            Edit::Weigh { ref clause, weight, ref probe } => self.weigh(clause, weight, probe, findings)?,
            Edit::Twin { ends, ref probes } => {
                for (side, probe) in probes.iter().enumerate() {
                    findings.follow(self, &[ends[side]], probe, true)?;
                    ensure!(findings.rules_out(ends[1 - side]), "{} may be left out alone", ends[side]);
                }
                // A least spanning tree of any vertices may have a cheapest edge of one of them.
                let cost = self.cost(ends)?;
                ensure!(ends.iter().any(|&end| self.is_no_dearer(cost, end, None)), "the edge is dear");
                self.contract(ends)?;
            }
            Edit::Link { ref path, kept } => self.link(path, kept)?,
            Edit::Cut { ref path } => {
                let [first, _, .., last] = path[..] else { return Err(rejection!("the path is too short")) };
                ensure!(self.debt(path)? <= self.cost([first, last])?, "the path is too dear");
                self.streets.remove([first, last])?;
            }
            Edit::Remove { vertex } => {
                ensure!(!self.streets.is_terminal(vertex), "it is a terminal");
                match *self.streets.links(vertex) {
                    [(feed, cost)] => self.fold(vertex, feed, cost.into())?,
                    [first, second] => self.bypass(vertex, first, second)?,
                    _ => return Err(rejection!("{vertex} has neither one edge nor two")),
                }
                self.streets.isolate(vertex);
                self.prizes[vertex as usize] = 0;
            }
        }
        Ok(())
    }

    /// No tree gets cheaper, and no optimal one dearer.
    fn shorten(&mut self, kept: &[Vertex], gone: &[Vertex]) {
        let mut ids = self.lists.shortest(kept).to_vec();
        ids.retain(|&id| {
            let members = &self.clauses[id as usize].members;
            kept.iter().all(|it| has(members, it)) && members.iter().any(|it| has(gone, it))
        });
        for mut clause in Vec::from_iter(ids.into_iter().map(|id| self.take(id))) {
            clause.members.retain(|member| !has(gone, member));
            self.add(clause);
        }
    }

    /// A lower weight might make new optima, of which the sure clauses say nothing. The probe shows that it makes none.
    fn weigh(
        &mut self,
        members: &[Vertex],
        weight: Option<Cost>,
        probe: &Probe,
        findings: &mut Findings,
    ) -> Checked {
        let id = self.find(members).ok_or_else(|| rejection!("there is no clause {members:?}"))?;
        let clause = &mut self.clauses[id as usize];
        clause.weight = weight.map_or(clause.weight, |weight| clause.weight.min(weight.into()));
        findings.follow(self, members, probe, weight.is_none())?;
        ensure!(findings.is_refuted, "{members:?} may be left out");
        self.clauses[id as usize].is_sure = true;
        if weight == Some(0) {
            self.take(id);
        }
        Ok(())
    }

    /// Than any edge of the vertex, but that to `except`.
    fn is_no_dearer(&self, cost: Weight, vertex: Vertex, except: Option<Vertex>) -> bool {
        self.streets.links(vertex).iter().all(|link| Some(link.0) == except || cost <= link.1.into())
    }

    /// The most that a part of the path costs, if it has no terminal inside, less the prizes inside.
    fn debt(&self, path: &[Vertex]) -> Checked<Weight> {
        let mut sorted = path.to_vec();
        sorted.sort_unstable();
        ensure!(sorted.is_sorted_by(|a, b| a < b), "the path has a vertex twice");
        let (mut debt, mut most) = (0, 0);
        for pair in path.windows(2) {
            debt += self.cost([pair[0], pair[1]])?;
            most = most.max(debt);
            debt = if self.streets.is_terminal(pair[1]) { 0 } else { (debt - self.prize(pair[1])).max(0) };
        }
        Ok(most)
    }

    /// A tree without the first edge can follow the path until it meets itself, and drop another edge of the terminal.
    fn link(&mut self, path: &[Vertex], kept: Vertex) -> Checked {
        let (&[first, second, ..], Some(&last)) = (path, path.last()) else {
            return Err(rejection!("the path is too short"));
        };
        let streets = &self.streets;
        let is_only_way = streets.links(first).len() == 1 && streets.terminal_count() > 1;
        ensure!(
            streets.is_terminal(first) && (is_only_way || streets.is_terminal(last)),
            "an end is no terminal"
        );
        ensure!(self.is_no_dearer(self.debt(path)?, first, Some(second)), "the path is too dear");
        self.contract(if kept == first { [first, second] } else { [second, first] })
    }

    /// Some optimum has the edge if it has either end.
    fn contract(&mut self, [kept, gone]: Ends) -> Checked {
        let cost = self.cost([kept, gone])?;
        self.offset += cost;
        self.prizes[kept as usize] += std::mem::take(&mut self.prizes[gone as usize]) - cost;
        if self.streets.is_terminal(kept) || self.streets.is_terminal(gone) {
            self.require(kept);
        }
        ensure!(self.prize(kept) >= 0, "the prizes do not pay for the edge");
        self.streets.set_terminal(gone, false);
        for (next, cost) in self.streets.isolate(gone).into_iter().filter(|link| link.0 != kept) {
            self.streets.offer([kept, next], cost)?;
        }
        for mut clause in self.take_all_at(gone) {
            clause.members.iter_mut().filter(|member| **member == gone).for_each(|member| *member = kept);
            self.add(clause);
        }
        Ok(())
    }

    /// Some optimum has both edges or neither.
    fn bypass(&mut self, vertex: Vertex, (a, to_a): (Vertex, Cost), (b, to_b): (Vertex, Cost)) -> Checked {
        let prize = self.prize(vertex);
        ensure!(self.ids_at(vertex).is_empty() && prize <= to_a.min(to_b).into(), "a tree may end there");
        self.offset += prize;
        self.streets.offer([a, b], to_a + to_b - prize as Cost).map(drop)
    }

    /// A tree that has `feed` pays the less of the edge and of what it loses without the dead end. The clauses are nested,
    /// so it loses the smallest ones, and that much of their weight is all that it can still lose.
    fn fold(&mut self, vertex: Vertex, feed: Vertex, cost: Weight) -> Checked {
        let (prize, mut clauses) = (self.prize(vertex), self.take_all_at(vertex));
        let mut net = (cost - prize).max(0);
        clauses.sort_by_key(|clause| clause.members.len());
        // No optimum pays for a sure clause, so it may as well weigh more.
        clauses.iter_mut().filter(|it| it.is_sure).for_each(|it| it.weight = it.weight.max(net));
        let is_inside = |pair: &[Clause]| pair[0].members.iter().all(|it| has(&pair[1].members, it));
        let never_pays = clauses.iter().map(|clause| clause.weight).sum::<Weight>() < net;
        ensure!(net == 0 || never_pays || clauses.windows(2).all(is_inside), "the clauses are not nested");
        self.offset += prize.min(cost);
        self.add(Clause { members: vec![feed], weight: (prize - cost).max(0), is_sure: false });
        for Clause { mut members, weight, is_sure } in clauses {
            let paid = net.min(weight);
            net -= paid;
            members.retain(|&member| member != vertex);
            self.add(Clause { members: members.clone(), weight: paid, is_sure: false });
            members.push(feed);
            self.add(Clause { members, weight: weight - paid, is_sure });
        }
        Ok(())
    }
}
