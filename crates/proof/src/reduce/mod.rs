//! The steps that shrink a piece of the graph. After each, the piece's [`Summary`] still holds.
//!
//! The summary says nothing unless the optimum is below its cap. Then no step but an added edge changes the optimum,
//! and each optimum after one stands for an optimum before it. So a leaf stays a leaf, unless the step merges it.

mod cases;
mod clusters;
mod dominance;
mod floor;
mod piece;
mod profits;
mod rooting;
mod serving;
mod sides;
mod survey;
mod walks;

pub use floor::{Floor, Remainder};
pub use piece::Piece;

use crate::argument::{OpenSide, components};
use crate::format::{Case, Cases, Ends, Listing, Move, Noise, PieceId, Probing, Run, Step};
use crate::rejection::{ensure, rejection};
use crate::search::{Detours, Problem, Search};
use crate::stop::{NEVER, Stop, go_on};
use crate::{Checked, Cost, Fingerprint, Graph, MAX_COST, Outline, Summary, Vertex, probing};
use cases::Goal;
use std::collections::BTreeMap;
use std::sync::Arc;
use survey::Survey;

/// What a step leaves to its caller.
#[must_use]
pub enum Sequel {
    Nothing,
    Detached(Box<Piece>),
    /// The step counts only if this holds. It can be checked on any thread.
    Lemma(Lemma),
}

pub struct Lemma(Claim);

enum Claim {
    Bound(Box<Bounding>),
    Sides(Vec<OpenSide>),
    /// On the graph as it was.
    Listing(Box<Graph>, Listing),
    Probing(Box<Graph>, Box<Probing>),
}

struct Bounding {
    /// The piece, and its summary when it was this problem.
    before: (Fingerprint, Summary),
    problem: Problem,
    cap: Cost,
    moves: Vec<Move>,
    /// The edges that go and the vertices that become terminals, or `None` if the piece is closed.
    conclusion: Option<(Vec<Ends>, Vec<Vertex>)>,
}

impl Piece {
    /// Checks a lemma of its own at once, and keeps the bound that it shows on the way.
    pub fn check_lemma(&mut self, lemma: Lemma, stop: Stop) -> Checked {
        let Claim::Bound(bounding) = lemma.0 else { return lemma.check_unless(stop) };
        ensure!(bounding.before.0 == self.whole, "the lemma is another piece's");
        self.summary.floor = self.summary.floor.max(bounding.check(stop)?);
        Ok(())
    }

    /// The longest stretch on the surveyed way between two terminals.
    fn bottleneck(&self, [a, b]: Ends) -> Option<Cost> {
        self.survey
            .as_ref()
            .filter(|_| self.graph.is_terminal(a) && self.graph.is_terminal(b))?
            .joins
            .meeting_level(a, b)
    }

    /// What is left, for a search.
    pub fn problem(&self) -> Problem {
        let edges = self.graph.edges().map(|(ends, cost)| (ends, cost >> self.shift));
        Problem::new(self.graph.vertex_count(), edges, self.graph.terminals())
            .with_leaves(self.graph.leaves())
    }

    /// After a rejection the piece must not be used again, unless the step was a local reduction:
    /// `Delete`, `Bypass`, `Contract`, `Merge`, `Trim`, `Dominate`, `Gather`, `Serve` or `Root`. Those check before they change it.
    pub fn apply(&mut self, step: Step) -> Checked<Sequel> {
        let keeps_survey =
            matches!(step, Step::Delete { .. } | Step::Bypass { .. } | Step::Profits(_) | Step::Price { .. });
        let allows_noise = keeps_survey || matches!(step, Step::Survey | Step::Perturb { .. });
        ensure!(allows_noise || self.shift == 0, "the costs have noise");
        if !keeps_survey && !matches!(step, Step::Sides(_)) {
            self.survey = None;
        }
        self.ways_in.take_if(|_| !matches!(step, Step::Trim { .. }));
        match step {
            Step::Leaves(leaves) => self.mark_leaves(&leaves).map_err(|why| why.at("marking leaves"))?,
            Step::Merge { kept, gone } => {
                self.merge(kept, gone).map_err(|why| why.at(format_args!("merging {gone} into {kept}")))?
            }
            Step::Trim { leaf, anchor, inner } => {
                self.trim(leaf, anchor, &inner).map_err(|why| why.at(format_args!("trimming {leaf}")))?
            }
            Step::Dominate { vertex, by } => {
                self.dominate(vertex, by).map_err(|why| why.at(format_args!("dominating {vertex}")))?
            }
            Step::Gather { vertices } => self.gather(&vertices).map_err(|why| why.at("gathering"))?,
            Step::Perturb { shift, noise } => {
                self.perturb(shift, &noise).map_err(|why| why.at("perturbing"))?
            }
            Step::Delete { edge, cases } => {
                self.delete(edge, &cases).map_err(|why| why.at(format_args!("deleting {edge:?}")))?;
            }
            Step::Bypass { vertex, pairs, cases } => {
                self.bypass(vertex, &pairs, &cases)
                    .map_err(|why| why.at(format_args!("bypassing {vertex}")))?;
            }
            Step::Contract { edge, side, path } => {
                self.contract(edge, &side, &path)
                    .map_err(|why| why.at(format_args!("contracting {edge:?}")))?;
            }
            Step::Survey => self.survey = Some(Survey::new(&self.graph).map_err(|why| why.at("surveying"))?),
            Step::Profits(shortcuts) => {
                self.add_profits(shortcuts).map_err(|why| why.at("adding profits"))?
            }
            Step::Price { cap, root, layers } => {
                let detours =
                    Detours::new(&self.limit_to(cap), root, layers, cap).map_err(|why| why.at("pricing"))?;
                self.survey.as_mut().ok_or_else(|| rejection!("there is no survey to price"))?.detours =
                    Some(detours);
            }
            Step::Renumber { vertices } => {
                self.graph = self.graph.extract(&vertices, None).map_err(|why| why.at("renumbering"))?;
            }
            Step::Detach { piece, gate, vertices } => {
                let detached = self.detach(piece, gate, &vertices).map_err(|why| why.at("detaching"))?;
                return Ok(Sequel::Detached(Box::new(detached)));
            }
            Step::Continue { piece } => {
                let graph = std::mem::take(&mut self.graph);
                return Ok(Sequel::Detached(Box::new(self.child(piece, graph)?)));
            }
            Step::Prune { cap, moves, edges, terminals } => {
                let (problem, before) = (self.limit_to(cap), (self.whole, self.summary));
                for &edge in &edges {
                    self.graph.remove(edge).map_err(|why| why.at("pruning"))?;
                }
                terminals.iter().for_each(|&vertex| self.graph.set_terminal(vertex, true));
                let conclusion = Some((edges, terminals));
                return Ok(Sequel::Lemma(Lemma(Claim::Bound(Box::new(Bounding {
                    before,
                    problem,
                    cap,
                    moves,
                    conclusion,
                })))));
            }
            Step::Close { cap, moves } => {
                let (problem, before) = (self.limit_to(cap), (self.whole, self.summary));
                (self.graph, self.summary.fixed) = (Graph::default(), Cost::MAX);
                return Ok(Sequel::Lemma(Lemma(Claim::Bound(Box::new(Bounding {
                    before,
                    problem,
                    cap,
                    moves,
                    conclusion: None,
                })))));
            }
            Step::Serve { sites, paths } => self.serve(&sites, &paths).map_err(|why| why.at("serving"))?,
            Step::Root(rooting) => self.root(*rooting).map_err(|why| why.at("rooting"))?,
            Step::Sides(sides) => {
                return self.keep_forests(&sides).map(Sequel::Lemma).map_err(|why| why.at("keeping forests"));
            }
            Step::Probe(probing) => {
                let kernel = probing::kernel(&self.graph, &probing);
                let whole = std::mem::replace(&mut self.graph, kernel.map_err(|why| why.at("the kernel"))?);
                self.summary.fixed = self.summary.fixed.saturating_add(probing.fixed);
                ensure!(self.summary.fixed <= MAX_COST, "too much is fixed");
                return Ok(Sequel::Lemma(Lemma(Claim::Probing(whole.into(), probing))));
            }
            Step::Keep(listing) => {
                let kept = components::kept_graph(&self.graph, &listing).map_err(|why| why.at("keeping"))?;
                let whole = std::mem::replace(&mut self.graph, kept);
                return Ok(Sequel::Lemma(Lemma(Claim::Listing(whole.into(), listing))));
            }
        }
        Ok(Sequel::Nothing)
    }

    /// All the noise together is less than one unit, so it cannot hide a cheaper tree.
    fn perturb(&mut self, shift: u32, noise: &Noise) -> Checked {
        let (before, most) = (self.shift, MAX_COST.checked_shr(shift).unwrap_or(0));
        ensure!(
            most > 0 && self.graph.edges().all(|(_, cost)| shift == 0 || cost >> before < most),
            "the shift is too large"
        );
        ensure!(u128::from(noise.most) * (self.graph.edges().count() as u128) < 1 << shift, "too much noise");
        let amount = |edge| if noise.most == 0 { 0 } else { noise_on(edge, noise).min(noise.most) };
        self.graph.change_costs(|edge, cost| (cost >> before << shift) + amount(edge));
        self.shift = shift;
        Ok(())
    }

    fn delete(&mut self, edge: Ends, cases: &Cases) -> Checked {
        self.check_cases(Goal::Avoid(edge), cases)?;
        self.graph.remove(edge)?;
        if !cases::is_way_round(cases) {
            self.outdate_survey();
        }
        Ok(())
    }

    fn bypass(&mut self, vertex: Vertex, pairs: &[Ends], cases: &Cases) -> Checked {
        ensure!(!self.graph.is_terminal(vertex), "it is a terminal");
        ensure!(pairs.is_sorted() && pairs.iter().all(|[a, b]| a < b), "the pairs are out of order");
        self.check_cases(Goal::PassThrough(vertex, pairs), cases)?;
        for &[a, b] in pairs {
            let cost = self.graph.existing([a, vertex])? + self.graph.existing([vertex, b])?;
            // With noise even an optimal tree may cost more than the cap.
            if self.graph.offer([a, b], if self.shift == 0 { cost.min(MAX_COST) } else { cost })?
                && let Some(detours) = self.survey.as_mut().and_then(|survey| survey.detours.as_mut())
            {
                detours.bypass([a, b], vertex);
            }
        }
        self.graph.isolate(vertex);
        if cases.list != [Case::Passes] {
            self.outdate_survey();
        }
        Ok(())
    }

    fn contract(&mut self, edge: Ends, side: &[Vertex], path: &[Vertex]) -> Checked {
        let [kept, gone] = edge;
        let cost = self.graph.existing(edge)?;
        if cost > 0 {
            self.check_crossing(edge, side, path)?;
        }
        ensure!(self.summary.fixed + cost <= MAX_COST, "the fixed edges cost too much");
        self.summary.fixed += cost;
        self.graph.set_terminal(kept, cost > 0 || edge.iter().any(|&end| self.graph.is_terminal(end)));
        self.graph.set_terminal(gone, false);
        for (next, cost) in self.graph.isolate(gone).into_iter().filter(|&(next, _)| next != kept) {
            self.graph.offer([kept, next], cost)?;
        }
        Ok(())
    }

    /// A tree without the edge leaves `side` by another on its way between the path's ends, and can trade
    /// that one for the path (the nearest special vertex test of Duin and Volgenant 1989).
    fn check_crossing(&self, edge: Ends, side: &[Vertex], path: &[Vertex]) -> Checked {
        let graph = &self.graph;
        ensure!(side.is_sorted_by(|a, b| a < b), "the side is not sorted");
        let is_inside = |vertex: Vertex| side.binary_search(&vertex).is_ok();
        let is_edge = |a: Vertex, b: Vertex| edge == [a, b] || edge == [b, a];
        let leaving =
            |&a: &Vertex| graph.links(a).iter().filter(move |&&(b, _)| !is_inside(b) && !is_edge(a, b));
        let Some(rival) = side.iter().flat_map(leaving).map(|&(_, cost)| cost).min() else {
            let terminals = side.iter().filter(|&&vertex| graph.is_terminal(vertex)).count();
            ensure!(0 < terminals && terminals < graph.terminal_count(), "no tree needs to leave the side");
            return Ok(());
        };
        let [first, .., last] = *path else { return Err(rejection!("the path is too short")) };
        ensure!(graph.is_terminal(first) && graph.is_terminal(last), "the path does not join terminals");
        ensure!(is_inside(first) && !is_inside(last), "the path does not leave the side");
        ensure!(path.windows(2).any(|pair| is_edge(pair[0], pair[1])), "the path misses the edge");
        let costs = path.windows(2).map(|pair| graph.existing([pair[0], pair[1]]).map(u128::from));
        let length = costs.sum::<Checked<u128>>()?;
        ensure!(length <= rival.into(), "the path costs {length}, and another way out only {rival}");
        Ok(())
    }

    fn detach(&mut self, id: PieceId, gate: Vertex, vertices: &[Vertex]) -> Checked<Self> {
        let place = vertices.iter().position(|&vertex| vertex == gate);
        let place = place.ok_or_else(|| rejection!("the gate is not listed"))?;
        let mut graph = self.graph.extract(vertices, Some(gate))?;
        let divides = 0 < graph.terminal_count() && graph.terminal_count() < self.graph.terminal_count();
        if divides && !self.graph.is_terminal(gate) {
            graph.set_terminal(place as Vertex, true);
            self.graph.set_terminal(gate, true);
        }
        for &vertex in vertices.iter().filter(|&&vertex| vertex != gate) {
            self.graph.isolate(vertex);
            self.graph.set_terminal(vertex, false);
        }
        self.graph.shrink();
        self.child(id, graph)
    }

    fn child(&mut self, id: PieceId, graph: Graph) -> Checked<Self> {
        ensure!(id > self.id, "the new piece's number is too low");
        let piece = Self::new(id, Some(self.id), graph);
        self.detached.extend((piece.graph.terminal_count() > 1).then_some(piece.whole));
        Ok(piece)
    }

    /// From here on nothing is shown about trees that cost `cap` or more.
    fn limit_to(&mut self, cap: Cost) -> Problem {
        self.summary.cap = self.summary.cap.min(self.summary.fixed.saturating_add(cap));
        self.problem()
    }

    fn outdate_survey(&mut self) {
        if let Some(survey) = &mut self.survey {
            survey.is_current = false;
        }
    }
}

/// Few edges get much, and so lose nearly every tie that they are in. The lower end comes first.
fn noise_on([a, b]: Ends, noise: &Noise) -> Cost {
    let mix = |value: u64| (value ^ value >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let draw = mix(mix(noise.seed ^ (u64::from(a) << 32 | u64::from(b))));
    let is_favoured = [a, b].iter().all(|&end| noise.is_favoured.get(end as usize) == Some(&true));
    let most = noise.most >> ((draw >> 32) % 9 + if is_favoured { 8 } else { 0 });
    (((u128::from(most) + 1) * u128::from(mix(draw))) >> 64) as Cost
}

impl Lemma {
    pub fn check(self) -> Checked {
        self.check_unless(NEVER)
    }

    pub fn check_unless(self, stop: Stop) -> Checked {
        match self.0 {
            Claim::Bound(bounding) => bounding.check(stop).map(drop),
            Claim::Sides(sides) => sides.iter().try_for_each(|side| side.check(follow, stop)),
            Claim::Probing(graph, own) => probing::check(*graph, &own, stop).map_err(|why| why.at("probing")),
            Claim::Listing(graph, listing) => {
                components::check(&graph, &listing, stop).map_err(|why| why.at("listing components"))
            }
        }
    }
}

/// The search is of what was left of a piece that had this summary.
fn floor_of(Summary { fixed, cap, .. }: Summary, search: &Search) -> Cost {
    cap.min(fixed.saturating_add(search.root_bound()))
}

impl Bounding {
    /// Returns the floor that it shows.
    fn check(self, stop: Stop) -> Checked<Cost> {
        let mut search = Search::new(Arc::new(self.problem), self.cap, follow);
        search.play_unless(&self.moves, stop)?;
        ensure!(search.depth() == 0, "an assumption is not retracted");
        match self.conclusion {
            _ if search.is_refuted() => Ok(()),
            Some((edges, terminals)) => search.confirm(&edges, &terminals),
            None => Err(rejection!("the bound is {}, short of {}", search.bound(), self.cap)),
        }?;
        Ok(floor_of(self.before.1, &search))
    }
}

/// The graph is piece 0 of a presolve of its own, and what the steps leave counts as free.
pub(crate) fn follow(graph: Graph, records: &[Run], stop: Stop) -> Checked<Cost> {
    let mut pieces = BTreeMap::from([(0, Piece::first(graph))]);
    for Run { piece: id, steps } in records {
        for (index, step) in steps.iter().enumerate() {
            go_on(stop)?;
            let place = |why: crate::Rejection| why.at(format_args!("inner piece {id}, step {index}"));
            let piece = pieces.get_mut(id).ok_or_else(|| rejection!("there is no inner piece {id}"))?;
            match piece.apply(step.clone()).map_err(place)? {
                Sequel::Nothing => {}
                Sequel::Detached(new) => {
                    ensure!(pieces.insert(new.id(), *new).is_none(), "an inner piece's number is taken")
                }
                Sequel::Lemma(lemma) => lemma.check_unless(stop).map_err(place)?,
            }
        }
    }
    Ok(Outline(pieces.iter().map(|(&id, piece)| (id, piece.summary())).collect()).lower_bound(&[]))
}
