//! Cuts one place out as a small LP, for each leaf of its search so far.

use super::plan::{Place, Plan};
use super::tips::{Lemmas, State, Tip};
use super::whole::{Search, Start, Whole};
use crate::effort::Effort;
use crate::lp::cases::{Case, Cases, Decisions, Leaf};
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::state::{Origin, Round};
use crate::lp::digraph::Arc;
use crate::lp::place::{Ledger, Names, Ranks, Set, begun_by};
use crate::lp::row::Row;
use crate::tuning::{CASES_FEWEST_ROUNDS, CASES_UPSETTING_VIOLATION};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

pub(super) struct Small<'a> {
    pub whole: &'a Whole,
    pub plan: &'a Plan,
    pub place: &'a Place,
    pub names: Names<'a>,
    /// The place's LP with no rows and no decisions.
    pub blank: CutLp,
    /// The rows that it has been given, as the whole has them. Those of `place.rows` come first.
    pub given: Vec<&'a Row>,
}

impl<'a> Small<'a> {
    pub fn new(whole: &'a Whole, ledger: &Ledger, plan: &'a Plan, place: &'a Place) -> Self {
        let (all, cases) = (&whole.relaxation, place.core.search.map(|index| &*whole.searches[index].cases));
        let given = Vec::from_iter(place.rows.iter().map(|row| &all.rows[row.0 as usize]));
        let room = room(ledger, plan, place, cases);
        let names = Names::new(whole.ground(), &place.edges, needed(whole, place, (&given, cases), &room));
        let (digraph, chains) = names.graph();
        let mut own = CutLp::with_rows(digraph, None, all.feeds, vec![]);
        let stand_ins = own.values[names.arcs().len()..].iter().map(|&value| value > 0.0);
        let aim = names.arcs().map(|arc| all.aim[arc]).chain(stand_ins).collect();
        own.values.iter_mut().zip(names.arcs()).for_each(|(value, arc)| *value = all.values[arc]);
        let mut paid = Vec::from_iter((0..names.arcs().len()).map(|arc| own.digraph.costs[arc / 2] as f64));
        names.pairs().zip(room).for_each(|((_, own), room)| paid[own] -= room);
        let blank = CutLp {
            steps: all.steps.beside(paid, chains.as_ref()).for_another_graph(),
            chains: chains.map(Into::into),
            aim,
            rounds: all.rounds.max(2),
            shortfall: 0.0,
            creep: all.creep,
            allows_zero_half: all.allows_zero_half,
            seed: all.seed,
            is_place: true,
            ..own
        };
        let origin =
            Origin::of(&blank, given.iter().enumerate().map(|(index, row)| names.own_row(row, index)));
        Self { whole, plan, place, names, blank: CutLp { origin, ..blank }, given }
    }

    /// In place of [`Self::tips`], for a visit that has its own.
    pub fn take_rows_of_leaves(&mut self) {
        let search = self.place.core.search.map(|index| &self.whole.searches[index]);
        self.given.extend(search.into_iter().flat_map(|search| search.cases.rows()));
    }

    /// Of all that a leaf names by number.
    pub fn fingerprint(&self) -> u64 {
        let Self { place, names, blank: CutLp { digraph, .. }, given, .. } = self;
        let vertices = Vec::from_iter(digraph.vertices().map(|own| (names.vertex(own), digraph.links(own))));
        FxBuildHasher.hash_one((vertices, Vec::from_iter(names.pairs()), &place.rows, given.len()))
    }

    /// Each leaf of the search so far takes on the whole's rows too.
    pub fn tips(&mut self, effort: &mut Effort) -> Case<Tip> {
        let Self { whole, place, ref names, .. } = *self;
        let dealt = self.given.iter().zip(&place.rows).enumerate();
        let rows = dealt
            .map(|(index, (row, dealt))| names.own_row(row, index).with_dual(f64::from(dealt.1) * row.dual));
        let rows = Vec::from_iter(rows);
        let Some(search) = place.core.search.map(|index| &whole.searches[index]) else {
            let tip = Tip::new(CutLp { rows, round: Round::Separated(0), ..self.blank.clone() }, None, 0);
            let tried =
                self.blank.digraph.vertices().filter(|&own| whole.ties.has(names.vertex(own))).collect();
            let state = State::Loose(CASES_FEWEST_ROUNDS[if place.is_ripe { 0 } else { 2 }]);
            return Case::Leaf(Tip { tried, state, ..tip });
        };
        let (mut leaves, mut first) = (vec![], self.given.len());
        let shape = search.pairs().map(&mut vec![], &mut |&pair, decisions| {
            leaves.push((pair, decisions.clone(), first));
            first += pair.0.rows.len();
        });
        self.take_rows_of_leaves();
        let tips = effort
            .share(leaves, |(pair, decisions, first), _| self.tip(search, pair, &decisions, (&rows, first)));
        let mut tips = tips.into_iter();
        let tips = shape.map(&mut vec![], &mut |(), _| tips.next().expect("each leaf has been cut out"));
        tips.renamed(&|vertex| self.names.own_vertex(vertex))
    }

    fn lemmas(&self, leaf: &Leaf) -> Option<Lemmas> {
        let Self { whole, names, .. } = self;
        let numbers = Vec::from_iter(leaf.lemmas.iter().map(|lemma| lemma.number));
        let mut charges = numbers.first().map(|_| vec![0.0; names.arcs().len()])?;
        for (arc, charge) in leaf.lemmas.iter().flat_map(|lemma| lemma.cases.charges()) {
            charges[names.own_arc(arc as Arc) as usize] += charge;
        }
        let gap = numbers.iter().map(|&number| whole.lemmas[number].gap(&whole.relaxation.aim)).sum();
        Some(Lemmas { numbers, charges, gap })
    }

    /// It has the rows that have been `dealt` to the place. Its own are among those given, from the `first` on.
    fn tip(
        &self,
        search: &Search,
        (leaf, start): (&Leaf, &Start),
        decisions: &Decisions,
        (dealt, first): (&[Row], usize),
    ) -> Tip {
        let Self { place, names, blank, .. } = self;
        let (mut own, lemmas) = (CutLp { rows: dealt.to_vec(), ..blank.clone() }, self.lemmas(leaf));
        lemmas.iter().for_each(|lemmas| own.pay_for(lemmas));
        own.rows.extend(leaf.rows.iter().zip(first..).map(|(row, index)| names.own_row(row, index)));
        for (&arc, &value) in search.cases.arcs.iter().zip(&start.values) {
            own.values[names.own_arc(arc) as usize] = value.into();
        }
        decisions.iter().for_each(|&(vertex, included)| own.decide(names.own_vertex(vertex), included));
        (own.round, own.steps.dual_share) = (Round::Separated(0), blank.steps.dual_share);
        own.purge(&mut Effort::new(u64::MAX, &|| false).on_threads(1));
        let is_upset = 20 * place.core.edges.len() > 21 * search.core.len()
            || dealt.iter().any(|row| row.slack(&own.values) < -CASES_UPSETTING_VIOLATION);
        let tip = Tip::new(own, lemmas.map(Into::into), decisions.len() as u32);
        let is_as_it_was =
            start.settled_at.is_some_and(|gap| (tip.gap - gap).abs() < gap / 10.0 && tip.guess > gap / 3.0);
        // With a reach each pass brings new rows. The sides of a split will take them in anyway.
        let may_wait = blank.has_long_chains()
            && start.settled_at.is_some()
            && blank.is_worth_a_split([tip.gap, tip.guess]);
        let state = if is_as_it_was && !is_upset || may_wait {
            State::Settled
        } else {
            State::Loose(CASES_FEWEST_ROUNDS[0])
        };
        Tip {
            tried: start.tried.iter().map(|&vertex| names.own_vertex(vertex)).collect(),
            state,
            was_rival: start.was_rival,
            ..tip
        }
    }
}

fn arcs_of(place: &Place) -> impl Iterator<Item = Arc> {
    place.edges.list.iter().flat_map(|edge| [2 * edge, 2 * edge + 1])
}

/// What the place may charge each of its arcs: its share of what is left, and what it has charged so far.
fn room(ledger: &Ledger, plan: &Plan, place: &Place, cases: Option<&Cases>) -> Vec<f64> {
    let (mut room, ranks) = (vec![0.0; 2 * place.edges.list.len()], Ranks::new(&place.edges));
    for arc in arcs_of(place) {
        let Some(chain) = begun_by(ledger.chains, &arc) else { continue };
        let (share, is_home) = (plan.share(place, arc / 2), plan.is_home(place, arc / 2));
        for (&arc, spare) in chain.iter().zip(ledger.spare(chain)) {
            let term = if is_home { ledger.reduced[arc as usize] - spare } else { 0.0 };
            room[ranks.of_arc(arc)] = share * spare + term;
        }
    }
    for row in place.rows.iter().filter(|dealt| dealt.1).map(|dealt| &ledger.rows[dealt.0 as usize]) {
        if row.dual > 0.0 {
            row.plus().iter().for_each(|&arc| room[ranks.of_arc(arc)] += row.dual);
            row.minus().iter().for_each(|&arc| room[ranks.of_arc(arc)] -= row.dual);
        }
    }
    for (arc, charge) in cases.iter().flat_map(|cases| cases.charges()) {
        room[ranks.of_arc(arc as Arc)] += charge;
    }
    room
}

/// The points within chains at which a tree of the place may have a reason to end.
fn needed(whole: &Whole, place: &Place, (given, cases): (&[&Row], Option<&Cases>), room: &[f64]) -> Set {
    let (ground, aim) = (whole.ground(), &whole.relaxation.aim);
    let mut needed = Set::new(ground.digraph.vertex_count());
    let Some(chains) = ground.chains else { return needed };
    let rows = given.iter().copied().chain(cases.iter().flat_map(|cases| cases.rows()));
    let ends_tree =
        |arc: Arc| aim[arc as usize] && chains.around(arc).1.first().is_some_and(|&next| !aim[next as usize]);
    let pays =
        arcs_of(place).zip(room).filter(|&(arc, &room)| room < -1e-7 || ends_tree(arc)).map(|pair| pair.0);
    for arc in rows.flat_map(Row::arcs).copied().chain(pays) {
        needed.insert(ground.tails[arc as usize ^ 1]);
    }
    if let Some(cases) = cases {
        let mut lemmas = vec![];
        cases.gather_lemmas(&mut lemmas);
        for (arc, _) in lemmas.iter().flat_map(|lemma| lemma.cases.charges()).filter(|it| it.1 != 0.0) {
            needed.insert(ground.tails[arc ^ 1]);
        }
        cases.search.map(&mut vec![], &mut |_, path| path.iter().for_each(|step| _ = needed.insert(step.0)));
    }
    needed
}
