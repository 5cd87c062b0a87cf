//! Each rule by itself, against brute force. Steps are drawn blindly on tiny graphs with many ties, and
//! whatever the checker lets through must never raise the optimum.

use gridwise_proof::Graph;
use gridwise_proof::format::{
    Case, Cases, Dual, Ends, Ground, Layer, Leaf, Literal, Move, Noise, Offers, Step, Table, Walk,
};
use gridwise_proof::reduce::{Piece, Sequel};
use gridwise_proof::search::Coverage;
use gridwise_proof::{Cost, Instance, Outline, Vertex};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::HashMap;
use std::sync::Arc;

fn tiny_piece(random: &mut Pcg64Mcg) -> Piece {
    let vertices = random.random_range(4..9u32);
    let (least, most, factor) =
        (u64::from(random.random_ratio(9, 10)), random.random_range(1..7), random.random_range(1..3));
    let edges = (1..random.random_range(vertices..2 * vertices + 2)).map(|index| {
        let from = if index < vertices { index } else { random.random_range(1..vertices) };
        (from, random.random_range(0..from), factor * random.random_range(least..=most))
    });
    let edges = edges.collect();
    let count = random.random_range(2..5);
    let terminals = (0..vertices).choose_multiple(random, count);
    let case = oracle::Case { vertices: vertices as usize, edges, terminals, decimals: 0 };
    Piece::whole(&Instance::parse(case.stp().as_bytes()).unwrap())
}

fn case_of(graph: &Graph) -> oracle::Case {
    let edges = graph.edges().map(|([a, b], cost)| (a, b, cost)).collect();
    oracle::Case {
        vertices: graph.vertex_count(),
        edges,
        terminals: graph.terminals().collect(),
        decimals: 0,
    }
}

fn optimum(piece: &Piece) -> Cost {
    let mut piece = piece.clone();
    assert!(piece.apply(Step::Perturb { shift: 0, noise: Noise::default() }).is_ok());
    let case = case_of(piece.graph());
    if case.terminals.is_empty() { 0 } else { case.optimum().unwrap_or(Cost::MAX) }
}

/// Draws witnesses that are likely to be well formed, with no regard for whether they are true.
struct Dice<'a>(&'a mut Pcg64Mcg, &'a Graph);

impl Dice<'_> {
    fn some<T>(&mut self, most: usize, mut draw: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.0.random_range(0..=most)).map(|_| draw(self)).collect()
    }

    fn vertex(&mut self) -> Vertex {
        self.0.random_range(0..self.1.vertex_count().max(1) as Vertex)
    }

    fn likely_terminal(&mut self) -> Vertex {
        self.1
            .terminals()
            .choose(self.0)
            .filter(|_| self.0.random_ratio(7, 8))
            .unwrap_or_else(|| self.vertex())
    }

    fn next_to(&mut self, vertex: Vertex) -> Vertex {
        self.1.links(vertex).choose(self.0).map_or(vertex, |&(next, _)| next)
    }

    fn edge(&mut self) -> Ends {
        let vertex = self.vertex();
        [vertex, self.next_to(vertex)]
    }

    fn subset(&mut self, with: Vertex) -> Vec<Vertex> {
        let share = self.0.random();
        (0..self.1.vertex_count() as Vertex)
            .filter(|&vertex| vertex == with || self.0.random_bool(share))
            .collect()
    }

    fn walk(&mut self, from: Vertex) -> Vec<Vertex> {
        let mut walk = vec![from];
        for _ in 0..self.0.random_range(0..3) {
            let next = if self.0.random_ratio(2, 3) {
                self.next_to(walk[walk.len() - 1])
            } else {
                self.likely_terminal()
            };
            walk.push(next);
        }
        walk
    }

    fn cases(&mut self, centre: Vertex, inside: &[Ends], depth: u32) -> Cases {
        let mut cases = Cases::default();
        self.add_cases(&mut cases, centre, inside, depth);
        cases
    }

    fn add_cases(&mut self, cases: &mut Cases, centre: Vertex, inside: &[Ends], depth: u32) {
        let member = |dice: &mut Self| match inside.choose(dice.0) {
            _ if dice.0.random_ratio(1, 10) => dice.vertex(),
            Some(edge) => edge[dice.0.random_range(0..2)],
            None => centre,
        };
        if depth > 0 && self.0.random() {
            let from = member(self);
            let edge = [from, self.next_to(from)];
            cases.list.push(Case::Split(edge));
            self.add_cases(cases, centre, &[inside, &[edge]].concat(), depth - 1);
            return self.add_cases(cases, centre, inside, depth - 1);
        }
        if inside.len() != 1 && self.0.random() {
            return cases.list.push(Case::Passes);
        } else if self.0.random_ratio(1, 8) {
            return cases.list.push(Case::Dear);
        }
        for _ in 0..self.0.random_range(0..=2) {
            let from = member(self);
            let vertices = [self.walk(from), vec![member(self)]].concat();
            let ground = [Ground::Present, Ground::Present, Ground::Surveyed, Ground::Profitable]
                [self.0.random_range(0..4)];
            cases.list.push(Case::Mend(cases.walks.len() as u32));
            cases.walks.push(Walk { ground, vertices });
        }
        cases.list.push(Case::Exchange(self.0.random::<u32>() | self.0.random::<u32>()));
    }

    fn dual(&mut self) -> Dual {
        let scale = self.0.random_range(1..3);
        let layers = self.some(3, |dice| {
            let sink = if dice.0.random() { dice.vertex() } else { dice.likely_terminal() };
            let mut vertices = dice.walk(sink);
            vertices.dedup();
            Layer {
                sink,
                levels: (1..4).rev().map(|top| (dice.0.random_range(1..=2 * top), 1)).collect(),
                vertices,
            }
        });
        let (sinks, vertices) = (self.some(1, Self::likely_terminal), self.some(3, Self::vertex));
        let potentials = (0..sinks.len() * vertices.len()).map(|_| self.0.random_range(0..4)).collect();
        Dual {
            root: self.likely_terminal(),
            scale,
            layers,
            table: Table { sinks, vertices, unit: scale, potentials },
            tolls: self.some(8, |dice| (dice.vertex(), dice.0.random_range(-3..12))),
            balances: self.some(1, |dice| (dice.vertex(), dice.0.random_range(0..3))),
            feeds: self.some(1, |dice| (dice.edge(), dice.0.random_range(0..3))),
            ..Dual::default()
        }
    }

    fn offers(&mut self) -> Offers {
        let (scale, most) = (self.0.random_range(1..3), self.0.random_range(1..12));
        let prices = (0..self.1.vertex_count()).map(|_| self.0.random_range(most / 2..=most)).collect();
        let (unit, bonus) = (self.0.random_range(1..3), self.0.random_range(0..4));
        Offers { root: self.likely_terminal(), scale, unit, bonus, prices }
    }

    fn leaves(&mut self) -> Vec<Leaf> {
        let terminal = self.likely_terminal();
        vec![Leaf { terminal, centres: self.some(2, |dice| dice.next_to(terminal)) }]
    }

    fn dominance(&mut self) -> Step {
        let [a, b] = [self.likely_terminal(), self.likely_terminal()];
        match self.0.random_range(0..12) {
            0..4 => Step::Leaves(self.leaves()),
            4 => Step::Merge { kept: a, gone: b },
            5 => Step::Dominate { vertex: self.vertex(), by: self.vertex() },
            _ => Step::Trim {
                leaf: a,
                anchor: b,
                inner: [vec![self.next_to(a)], self.some(1, |dice| dice.next_to(a))].concat(),
            },
        }
    }

    fn next_move(&mut self) -> Move {
        match self.0.random_range(0..9) {
            7 | 8 => Move::Parents(self.offers()),
            6 => Move::Leaves(self.leaves()),
            0 => Move::Assume(Literal { vertex: self.vertex(), inside: self.0.random() }),
            1 => Move::Retract,
            _ => Move::Bound(Arc::new(self.dual())),
        }
    }

    fn step(&mut self, piece: u32, optimum: Cost) -> Step {
        let (edge, cap) = (self.edge(), optimum.saturating_add(self.0.random_range(0..3)));
        let [vertex, other] = edge;
        match self.0.random_range(0..19) {
            16 => Step::Survey,
            17 => Step::Profits(self.some(1, |dice| {
                let from = dice.likely_terminal();
                dice.walk(from)
            })),
            18 => {
                let Dual { root, layers, .. } = self.dual();
                Step::Price { cap, root, layers }
            }
            0..6 => Step::Delete { edge, cases: self.cases(vertex, &[edge], 2) },
            6..8 => {
                let mut pairs = self.some(3, |dice| [dice.next_to(vertex), dice.next_to(vertex)]);
                pairs.iter_mut().for_each(|pair| pair.sort_unstable());
                pairs.sort_unstable();
                Step::Bypass { vertex, pairs, cases: self.cases(vertex, &[], 3) }
            }
            8..10 => {
                let path = self.walk(vertex).into_iter().rev().chain(self.walk(other)).collect();
                Step::Contract { edge, side: self.subset(vertex), path }
            }
            10 if self.0.random_ratio(2, 3) => Step::Survey,
            10 => {
                let (shift, most) =
                    (self.0.random_range(0..7), self.0.random_range(0..3) * self.0.random_range(0..200));
                Step::Perturb { shift, noise: Noise { seed: self.0.random(), most, is_favoured: Vec::new() } }
            }
            11 if self.0.random_ratio(1, 8) => Step::Continue { piece },
            11 if self.0.random() => Step::Detach { piece, gate: vertex, vertices: self.subset(vertex) },
            11 => {
                let mut vertices = self.subset(vertex);
                vertices.shuffle(self.0);
                Step::Renumber { vertices }
            }
            12 => Step::Close { cap, moves: self.some(3, Self::next_move) },
            _ => {
                let (edges, terminals) = (self.some(1, Self::edge), self.some(1, Self::vertex));
                Step::Prune { cap, moves: self.some(2, Self::next_move), edges, terminals }
            }
        }
    }
}

#[test]
fn no_step_that_passes_raises_the_optimum() {
    let mut passed = HashMap::new();
    for seed in 0..20_000 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let mut pieces = vec![tiny_piece(random)];
        let truth = optimum(&pieces[0]);
        for _ in 0..200 {
            let index = random.random_range(0..pieces.len());
            let mut piece = pieces[index].clone();
            let step = Dice(random, piece.graph())
                .step(pieces.len() as u32, truth.saturating_sub(piece.summary().fixed));
            match piece.apply(step.clone()) {
                Ok(Sequel::Nothing) => {}
                Ok(Sequel::Detached(new)) if new.graph().vertex_count() > 1 => pieces.push(*new),
                Ok(Sequel::Lemma(lemma)) => {
                    if lemma.check().is_err() {
                        continue;
                    }
                }
                _ => continue,
            }
            let before = std::mem::replace(&mut pieces[index], piece);
            let outline = Outline(pieces.iter().map(|piece| (piece.id(), piece.summary())).collect());
            let optima: Vec<_> = pieces.iter().map(|piece| (piece.id(), optimum(piece))).collect();
            let bound = outline.lower_bound(&optima);
            assert!(bound <= truth, "seed {seed}: {step:?} on {:?}", before.graph());
            *passed.entry(std::mem::discriminant(&step)).or_insert(0) += 1;
            // Slack would hide later errors, and so would a cap that the optimum has reached.
            if bound < truth || pieces[index].summary().cap <= truth {
                pieces.truncate(
                    pieces.len() - usize::from(matches!(step, Step::Detach { .. } | Step::Continue { .. })),
                );
                pieces[index] = before;
            }
        }
    }
    assert!(passed.len() == 12 && passed.values().all(|&count| count > 1000), "{passed:?}");
}

#[test]
fn no_serving_that_passes_changes_the_optimum() {
    let (mut served, mut chained) = (0, 0);
    for seed in 0..20_000 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let mut case = case_of(tiny_piece(random).graph());
        let places = case.vertices as Vertex;
        case.terminals = vec![0];
        for site in places..places + 4 {
            let ways = [(random.random_range(1..places), 3), (0, random.random_range(3..9))];
            let more =
                random.random_ratio(1, 4).then(|| (random.random_range(0..site), random.random_range(3..9)));
            case.edges.extend(ways.into_iter().chain(more).map(|(other, cost)| (site, other, cost)));
            case.terminals.push(site);
        }
        case.vertices += 4;
        let piece = Piece::whole(&Instance::parse(case.stp().as_bytes()).unwrap());
        let (truth, mut paths) = (optimum(&piece), Vec::new());
        let sites = Vec::from_iter((places..places + 4).filter(|_| random.random_ratio(9, 10)));
        for _ in 0..40 {
            let (mut after, dice) = (piece.clone(), &mut Dice(random, piece.graph()));
            let from = dice.vertex();
            paths.push(dice.walk(from));
            if after.apply(Step::Serve { sites: sites.clone(), paths: paths.clone() }).is_err() {
                paths.pop();
            } else if let gained @ 1.. = after.graph().terminal_count() - piece.graph().terminal_count() {
                assert_eq!(optimum(&after), truth, "seed {seed}: {sites:?} {paths:?} on {case:?}");
                (served, chained) = (served + 1, chained + u32::from(gained > 1));
            }
        }
    }
    assert!(served > 3000 && chained > 500, "{served} {chained}");
}

#[test]
fn no_gathering_that_passes_changes_the_optimum() {
    let mut moved = 0;
    for seed in 0..30_000 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let mut case = case_of(tiny_piece(random).graph());
        case.terminals = (0..case.vertices as Vertex).choose_multiple(random, 3 + seed as usize % 3);
        let piece = Piece::whole(&Instance::parse(case.stp().as_bytes()).unwrap());
        let (truth, before) = (optimum(&piece), piece.problem());
        for _ in 0..20 {
            let (mut after, mut vertices) = (piece.clone(), Dice(random, piece.graph()).subset(0));
            vertices.shuffle(random);
            if after.apply(Step::Gather { vertices: vertices.clone() }).is_ok() && after.problem() != before {
                assert_eq!(optimum(&after), truth, "seed {seed}: {vertices:?} on {case:?}");
                moved += 1;
            }
        }
    }
    assert!(moved > 5000, "{moved}");
}

#[test]
fn no_dominance_that_passes_changes_the_optimum() {
    let mut passed = HashMap::new();
    for seed in 0..20_000 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let mut case = case_of(tiny_piece(random).graph());
        // Dear edges make leaves.
        let toll = random.random_range(0..12);
        for (a, b, cost) in &mut case.edges {
            *cost =
                *cost / 2 + toll * case.terminals.iter().filter(|&end| end == a || end == b).count() as u64;
        }
        let mut piece = Piece::whole(&Instance::parse(case.stp().as_bytes()).unwrap());
        let truth = optimum(&piece);
        for _ in 0..100 {
            let (step, mut after) = (Dice(random, piece.graph()).dominance(), piece.clone());
            if after.apply(step.clone()).is_err() {
                continue;
            }
            if after.graph().edges().count() < piece.graph().edges().count() {
                assert_eq!(optimum(&after), truth, "seed {seed}: {step:?} on {:?}", piece.graph());
                *passed.entry(std::mem::discriminant(&step)).or_insert(0) += 1;
            }
            piece = after;
        }
    }
    assert!(passed.len() == 3 && passed.values().all(|&count| count > 300), "{passed:?}");
}

#[test]
fn no_moves_refute_a_piece_that_has_a_tree_below_the_target() {
    let mut refuted_at_the_optimum = 0;
    for seed in 0..20_000 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let piece = tiny_piece(random);
        let (problem, truth) = (Arc::new(piece.problem()), optimum(&piece));
        let mut refutes = |target| {
            let mut coverage = Coverage::default();
            for _ in 0..2 {
                let mut search = gridwise_proof::start_search(problem.clone(), target);
                for _ in 0..30 {
                    // A rejected move is skipped, which leaves the search no worse informed than its parent.
                    let _ = search.make(&Dice(random, piece.graph()).next_move());
                    search.refuted_codes().into_iter().for_each(|code| coverage.insert(code));
                }
            }
            coverage.gap().is_none()
        };
        assert!(!refutes(truth + 1), "seed {seed}");
        refuted_at_the_optimum += usize::from(refutes(truth));
    }
    assert!(refuted_at_the_optimum > 5000, "only {refuted_at_the_optimum}");
}

/// Blind draws hardly ever reach this.
#[test]
fn a_stale_survey_settles_no_tie() {
    let edges = vec![(0, 4, 2), (4, 1, 3), (0, 3, 5), (1, 3, 4), (3, 2, 1), (4, 5, 1)];
    let case = oracle::Case { vertices: 6, edges, terminals: vec![0, 1, 2], decimals: 0 };
    let walk = Walk { ground: Ground::Present, vertices: vec![0, 1, 3] };
    let tie = Step::Delete { edge: [0, 3], cases: Cases::way_round(Some(walk)) };
    let mut piece = Piece::whole(&Instance::parse(case.stp().as_bytes()).unwrap());
    assert!(piece.apply(Step::Survey).is_ok() && piece.clone().apply(tie.clone()).is_ok());
    let list = vec![Case::Split([4, 5]), Case::Passes, Case::Passes];
    let bypass = Step::Bypass { vertex: 5, pairs: Vec::new(), cases: Cases { list, walks: Vec::new() } };
    assert!(piece.apply(bypass).is_ok() && piece.apply(tie).is_err());
}
