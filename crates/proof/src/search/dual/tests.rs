//! Cases that are taken back from a journal, against their definition, in which each side has copies of everything.

use super::super::tests::{Forger, assert_prices_hold, problem, trees};
use super::*;
use crate::NEVER;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;

fn is_cases(inequality: &Inequality) -> bool {
    matches!(inequality, Inequality::Cases { .. })
}

#[derive(Clone)]
struct State<'a> {
    problem: &'a Problem,
    entries: &'a Entries,
    node: Node,
    proved: Vec<Proved>,
    bound: Scaled,
    reduced: Vec<Scaled>,
}

impl State<'_> {
    fn by_journal(mut self, dual: &Dual, is_side: bool) -> Checked<Self> {
        let mut account = Account { bound: self.bound, reduced: Reduced::new(self.reduced) };
        let frame = &mut Frame {
            problem: self.problem,
            entries: self.entries,
            streets: Streets::new(self.entries, &self.problem.is_leaf, dual.root),
            proved: &mut self.proved,
            lemmas: Vec::new(),
            kept: 0,
            whole: &self.node,
            open: OnceCell::new(),
            numbers: OnceCell::new(),
            potential: vec![0; self.node.vertices().len()],
            stop: NEVER,
        };
        account.charge(frame, &mut Cow::Borrowed(&self.node), dual)?;
        if is_side {
            account.charge_stated_tolls(&self.node, self.entries, dual)?;
        }
        Ok(Self { bound: account.bound, reduced: account.reduced.costs, ..self })
    }

    fn by_copies(self, dual: &Dual, depth: u8) -> Checked<Self> {
        ensure!(depth <= cases::MOST_DEPTH, "too deep");
        ensure!(depth == 0 || dual.rebate == 0 && dual.table == Table::default(), "not for a side");
        let inequalities = dual.inequalities.iter().filter(|it| !is_cases(it)).cloned().collect();
        let mut own = self.by_journal(&Dual { inequalities, ..dual.clone() }, depth > 0)?;
        for inequality in &dual.inequalities {
            let Inequality::Cases { vertex, sides } = inequality else { continue };
            ensure!(own.node.vertices().contains(vertex), "no vertex");
            let [mut without, mut with] = [own.clone(), own.clone()];
            for (open, (tail, head, _)) in without.node.is_open.iter_mut().zip(own.node.arcs()) {
                *open &= ![tail, head].contains(vertex);
            }
            without.node.drop_dead_ends(own.problem);
            with.node.is_required[*vertex as usize] = true;
            let without = without.by_copies(&sides[0], depth + 1)?;
            let with = with.by_copies(&sides[1], depth + 1)?;
            (own.bound, own.reduced) = (with.bound.min(without.bound), with.reduced);
            for (arc, reduced) in without.on_open_arcs() {
                own.reduced[arc] = own.reduced[arc].min(reduced);
            }
        }
        Ok(own)
    }

    fn on_open_arcs(&self) -> Vec<(usize, Scaled)> {
        self.reduced.iter().copied().enumerate().filter(|&(arc, _)| self.node.is_open[arc]).collect()
    }
}

fn height(dual: &mut Dual) -> u8 {
    sides(dual).map(|side| 1 + height(side)).max().unwrap_or(0)
}

fn sides(dual: &mut Dual) -> impl Iterator<Item = &mut Dual> {
    dual.inequalities.iter_mut().flat_map(|inequality| match inequality {
        Inequality::Cases { sides, .. } => &mut sides[..],
        _ => &mut [],
    })
}

/// Puts the cases into one of the dual's sides, mostly far down. Returns their depth.
fn graft(dual: &mut Dual, cases: Inequality, random: &mut Random) -> u8 {
    let side = match random.random_range(0..80) {
        0 => None,
        1 => sides(dual).choose(random),
        _ => sides(dual)
            .map(|side| (height(side), side))
            .max_by_key(|it| (it.0, random.random::<u8>()))
            .map(|it| it.1),
    };
    if let Some(side) = side {
        return 1 + graft(side, cases, random);
    }
    dual.inequalities.insert(random.random_range(0..=dual.inequalities.len()), cases);
    1
}

/// A blind dual of any depth is nearly always rejected. So this one grows by whatever cases pass.
#[test]
fn nested_and_overlapping_cases_leave_nothing_behind() {
    let mut deepest = 0;
    for seed in 0..300 {
        let mut random = Random::seed_from_u64(seed);
        let search = crate::start_search(problem(&mut random).into(), MAX_COST);
        let (problem, mut node) = (&*search.problem, search.node());
        let (trees, mut forger) = (trees(problem), Forger::new(problem, random));
        let terminals = node.vertices().filter(|&at| problem.is_terminal[at as usize]);
        let root = terminals.choose(&mut forger.random).unwrap();
        node.direct_from(root);
        node.close_arcs_out_of(&problem.is_leaf, root);
        let entries = &node.drop_dead_ends(problem);
        let reduced = node.arcs().map(|(.., cost)| cost.into()).collect();
        let state = State { problem, entries, node, proved: Vec::new(), bound: 0, reduced };
        let mut dual = Dual { root, scale: 1, ..Dual::default() };
        for _ in 0..90 {
            let mut bolder = dual.clone();
            let depth = graft(&mut bolder, forger.cases(root, 0), &mut forger.random);
            let [found, defined] =
                [state.clone().by_journal(&bolder, false), state.clone().by_copies(&bolder, 0)]
                    .map(|end| end.ok().map(|end| (end.bound, end.on_open_arcs(), end.proved.len())));
            assert_eq!(found, defined, "seed {seed}: {bolder:?}");
            if found.is_some() {
                assert_prices_hold(&search, &bolder, &trees, seed);
                deepest += usize::from(depth == cases::MOST_DEPTH);
                dual = bolder;
            }
        }
    }
    assert!(deepest > 100, "only {deepest}");
}

/// Slacks lie on both sides of where [`any_lengths`] gives up.
#[test]
fn any_lengths_rule_out_just_what_the_distances_do() {
    let mut spared = 0;
    for seed in 0..20_000 {
        let random = &mut Random::seed_from_u64(seed);
        let search = crate::start_search(problem(random).into(), MAX_COST);
        let (problem, mut node) = (&*search.problem, search.node());
        let root = node.vertices().filter(|&at| problem.is_terminal[at as usize]).choose(random).unwrap();
        node.direct_from(root);
        let entries = &node.drop_dead_ends(problem);
        node.is_open.iter_mut().for_each(|is_open| *is_open &= random.random_bool(0.9));
        let reduced = node.arcs().map(|_| random.random_range(-6..9).max(0)).collect();
        let prices = &Prices { bound: 0, reduced, absence: vec![0; node.vertices().len()] };
        let slack = random.random_range(0..50);
        let [from_root, to_leaf] = both_distances(problem, &node, entries, root, prices, slack + 1);
        let stays = |(arc, (tail, head, _)): (usize, (Vertex, Vertex, Cost))| {
            node.is_open[arc]
                && from_root[tail as usize] + prices.reduced[arc] + to_leaf[head as usize] <= slack
        };
        let open = Vec::from_iter(node.arcs().enumerate().map(stays));
        let are_reached = node.is_required.iter().zip(&from_root).all(|(is, &way)| !is || way <= slack);
        spared += usize::from(any_lengths(&node, entries, prices, vec![root], 1, slack).is_some());
        assert_eq!(eliminate(problem, &mut node, entries, root, prices, slack), are_reached, "seed {seed}");
        assert_eq!(node.is_open, open, "seed {seed}");
    }
    assert!((4000..16_000).contains(&spared), "{spared}");
}
