//! Works on one place, and says what that changes in the whole.

use super::deepen::Deepening;
use super::quota::Quota;
use super::small::Small;
use super::tips::{Goal, State, Tip};
use super::whole::{Doubt, Outcome, Search, Start, lemma};
use crate::effort::Effort;
use crate::lp::cases::{Case, Cases, Leaf};
use crate::lp::cut_lp::CutLp;
use crate::lp::digraph::Arc;
use crate::lp::place::{Set, for_each_chain};
use crate::lp::row::Row;
use crate::tuning::{
    CASES_LEANING_SHARE, CASES_MOST_UNRIPE_ROWS, CASES_MOST_UNRIPE_ROWS_OF_A_REACH, CASES_TOLERANCE,
    CELL_MOST_ROWS, ENDGAME_IDLE_LEAVES, PLACE_TOLERANCE, STREETS_CASES_TOLERANCE,
};
use rustc_hash::FxHashMap;

/// A better tree lies soonest in a cheap leaf with few fractional values. Once all those have had their turn, the
/// cheapest needs the whole map's cuts most.
fn choose_rival(tips: &mut Case<Tip>, much: f64) -> &Tip {
    let promise = |tip: &Tip| {
        let fractional = tip.relaxation.values.iter().filter(|&value| (0.1..0.9).contains(value)).count();
        let is_new = !tip.was_rival && tip.guess > much;
        (is_new, tip.guess / if is_new { (100.0 + fractional as f64).sqrt() } else { 1.0 })
    };
    let leaves = tips.leaves_mut().into_iter().map(|tip| (promise(tip), tip));
    let best = leaves
        .max_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))
        .expect("a search has a leaf")
        .1;
    best.was_rival = true;
    best
}

impl Small<'_> {
    pub fn begin_visit(&mut self, effort: &mut Effort) -> Case<Tip> {
        let tips = self.tips(effort);
        let size = |tip: &Tip| 30 * tip.relaxation.size() + 100 * tip.relaxation.values.len();
        effort.spend(tips.leaves().into_iter().map(size).sum::<usize>() as u64);
        tips
    }

    fn may_split(&self, goal: Goal) -> bool {
        let has_reach = self.whole.relaxation.has_long_chains();
        let most = if has_reach { CASES_MOST_UNRIPE_ROWS_OF_A_REACH } else { CASES_MOST_UNRIPE_ROWS };
        let awaits_cells = self.whole.relaxation.has_taps()
            && !goal.has_stalled
            && self.place.core.search.is_none()
            && self.place.rows.len() > 2 * CELL_MOST_ROWS;
        goal.budget > 0 && !awaits_cells && (self.place.is_ripe || self.place.rows.len() <= most)
    }

    /// Says whether the visit goes on.
    pub fn step(
        &self,
        tips: &mut Case<Tip>,
        deepening: &mut Deepening,
        goal: Goal,
        quota: &Quota,
        effort: &mut Effort,
    ) -> bool {
        let budget = if self.may_split(goal) { goal.budget } else { 0 };
        deepening.step(
            tips,
            |tip| tip.is_blocked() || self.leans_on_another(tip),
            Goal { budget, ..goal },
            quota,
            effort,
        )
    }

    /// Whether a leaf has its gap only at the costs that another search has left.
    fn leans_on_another(&self, tip: &Tip) -> bool {
        let Self { whole, place, .. } = self;
        tip.state == State::Settled && tip.depth > 0 && !whole.searches.is_empty() && {
            let values = self.differences(&tip.relaxation);
            let others = (0..).zip(&whole.searches).filter(|other| Some(other.0) != place.core.search);
            let mut excesses = others.map(|other| other.1.cases.excess(&values, &whole.relaxation.aim));
            excesses.any(|excess| excess.abs() > CASES_LEANING_SHARE * tip.gap)
        }
    }

    pub fn end_visit(self, mut tips: Case<Tip>, goal: Goal, effort: &mut Effort) -> Outcome {
        let (place, may_split, leaves) = (self.place, self.may_split(goal), tips.leaves());
        let gap = leaves.iter().map(|tip| tip.gap).fold(f64::MIN, f64::max);
        if place.core.gap > goal.much {
            let (rows, core, leaves) = (place.rows.len(), place.core.edges.len(), leaves.len());
            tracing::trace!(rows, core, first = place.core.gap, last = gap, leaves, "place");
        }
        let worst = leaves.into_iter().max_by(|a, b| a.urgency().total_cmp(&b.urgency()));
        let blocked =
            worst.filter(|tip| tip.gap > goal.much && !tip.is_blocked() && self.leans_on_another(tip));
        let blocked = blocked.map(|tip| self.differences(&tip.relaxation));
        let rival = self.differences(&choose_rival(&mut tips, goal.much).relaxation);
        let outcome = match &tips {
            Case::Leaf(tip) if may_split && gap > goal.little.max(place.core.gap / 2.0) => {
                Outcome { stuck: rival.iter().map(|it| it.0 / 2).collect(), ..self.plain(tip) }
            }
            Case::Leaf(tip) => self.plain(tip),
            Case::Split(..) => self.with_cases(&tips, gap, goal, effort),
        };
        Outcome { gap, blocked, rival: if gap > goal.much { rival } else { vec![] }, ..outcome }
    }

    fn differences(&self, own: &CutLp) -> Vec<(Arc, f64)> {
        let (all, aim) =
            (self.names.pairs().map(|(arc, at)| (arc, own.values[at])), &self.whole.relaxation.aim);
        all.filter(|&(arc, value)| (value - f64::from(aim[arc as usize])).abs() > 1e-3).collect()
    }

    /// The duals that it was given, to be taken from the whole.
    fn taken(&self) -> impl Iterator<Item = (u32, f64)> {
        let owned = self.place.rows.iter().zip(&self.given).filter(|(dealt, row)| dealt.1 && row.dual > 0.0);
        owned.map(|(dealt, row)| (dealt.0, -row.dual))
    }

    /// With no split, its rows are ordinary ones.
    fn plain(&self, Tip { relaxation: own, tried, .. }: &Tip) -> Outcome {
        let Self { whole, plan, place, names, given, .. } = self;
        let (mut changes, mut new_rows, known) =
            (Vec::from_iter(self.taken()), vec![], &mut FxHashMap::default());
        for row in &own.rows {
            match names.given(row, given) {
                Some(index) => changes.push((place.rows[index].0, row.dual)),
                None if row.dual > 0.0 || row.idle == 0 => new_rows.push(names.lifted(row, given, known)),
                None => {}
            }
        }
        let counts = |&(arc, value): &(Arc, f64)| {
            plan.is_home(place, arc / 2)
                || (value - whole.relaxation.values[arc as usize]).abs() > PLACE_TOLERANCE
        };
        let values = names.pairs().map(|(arc, at)| (arc, own.values[at])).filter(counts).collect();
        let ties = tried.iter().map(|&own| names.vertex(own)).collect();
        Outcome { changes, new_rows, values, ties, ..Outcome::default() }
    }

    /// Its worst leaf has the `gap`.
    fn with_cases(&self, tips: &Case<Tip>, gap: f64, goal: Goal, effort: &mut Effort) -> Outcome {
        let little = goal.little;
        let (Self { plan, place, names, given, .. }, all) = (self, &self.whole.relaxation);
        let common = self.common_duals(tips);
        let priced = || common.iter().copied().enumerate().filter(|pair| pair.1 > 0.0);
        let rows = priced().map(|(index, dual)| names.own_row(given[index], index).with_dual(dual)).collect();
        let shared = CutLp { rows, ..self.blank.clone() };
        let mut left = shared.ledger();
        let charges = self.charges(tips, left.reduced.clone());
        left.reduced.iter_mut().zip(&charges).for_each(|(left, charge)| *left -= charge);

        let mut leaves =
            effort.share(tips.leaves(), |tip, _| self.leaf(tip, &common, tip.gap > little)).into_iter();
        let leaves = tips.map(&mut vec![], &mut |_, _| leaves.next().expect("each has been lifted"));
        let cases = Cases {
            arcs: names.pairs().map(|pair| pair.0).collect(),
            charges: names
                .pairs()
                .map(|(arc, own)| if names.arc(own) == arc { charges[own] } else { 0.0 })
                .collect(),
            search: leaves.renamed(&|vertex| names.vertex(vertex)),
        };
        let starts = tips.map(&mut vec![], &mut |tip, _| Start {
            values: names.pairs().map(|(_, own)| tip.relaxation.values[own] as f32).collect(),
            tried: tip.tried.iter().map(|&vertex| names.vertex(vertex)).collect(),
            was_rival: tip.was_rival,
            is_blocked: tip.gap > goal.much && tip.is_blocked(),
            settled_at: (tip.state == State::Settled).then_some(tip.gap),
        });
        let of_tree = |&arc: &Arc| (arc, f64::from(all.aim[arc as usize] && all.digraph.alive[arc as usize]));
        let values = cases.arcs.iter().filter(|&&arc| plan.is_home(place, arc / 2)).map(of_tree).collect();
        let doubt = self.doubt(tips, gap, little);
        let old = place.core.search.map(|index| &self.whole.searches[index]);
        let count = tips.leaves().len();
        let same = old.filter(|old| old.starts.leaves().len() == count);
        let earned_size = same.map_or(count * place.core.edges.len(), |old| old.earned_size);
        let old = old.filter(|old| gap > little.max(ENDGAME_IDLE_LEAVES * place.core.gap.min(old.last_gap)));
        let (idle_visits, mut core) = (old.map_or(0, |old| old.idle_visits + 1), place.core.edges.clone());
        core.sort();
        let mut search = Search {
            cases: cases.into(),
            bound: 0.0,
            starts,
            core,
            doubt,
            idle_visits,
            last_gap: gap,
            earned_size,
        };
        // What the charges leave has terms too, which are the whole's from now on.
        search.bound = search.gap(&all.aim) - (gap - left.gap());
        let changes = self.taken().chain(priced().map(|(index, dual)| (place.rows[index].0, dual))).collect();
        Outcome { changes, values, search: Some((place.core.search, search)), ..Outcome::default() }
    }

    /// For each of the whole's rows, the dual that it has in every leaf. That much stays with the whole, where others
    /// can still move it.
    fn common_duals(&self, tips: &Case<Tip>) -> Vec<f64> {
        let dealt = &self.given[..self.place.rows.len()];
        tips.leaves().into_iter().fold(vec![f64::INFINITY; dealt.len()], |common, tip| {
            let mut own = vec![0.0; dealt.len()];
            for row in &tip.relaxation.rows {
                self.names.given(row, dealt).inspect(|&index| own[index] = row.dual.min(common[index]));
            }
            own
        })
    }

    fn leaf(&self, Tip { relaxation: own, lemmas, .. }: &Tip, common: &[f64], is_open: bool) -> Leaf {
        let (Self { names, given, .. }, known) = (self, &mut FxHashMap::default());
        let beyond = |row: &Row| {
            row.dual - names.given(row, given).and_then(|index| common.get(index)).unwrap_or(&0.0)
        };
        let kept = own.rows.iter().filter(|row| is_open || beyond(row) > 0.0);
        let has_died = |&(arc, &alive): &(usize, &bool)| !alive && self.whole.relaxation.digraph.alive[arc];
        let (mut dead, chains) = (Set::new(self.whole.relaxation.values.len()), self.whole.ground().chains);
        for arc in names.arcs().zip(&own.digraph.alive).filter(has_died).map(|pair| pair.0 as Arc) {
            let after = chains.iter().flat_map(|chains| chains.around(arc).1);
            _ = [&arc].into_iter().chain(after).all(|&arc| dead.insert(arc));
        }
        Leaf {
            rows: kept.map(|row| names.lifted(row, given, known).with_dual(beyond(row))).collect(),
            dead: dead.list,
            lemmas: lemmas
                .iter()
                .flat_map(|it| &it.numbers)
                .map(|&it| lemma(&self.whole.lemmas, it))
                .collect(),
        }
    }

    /// What the cases take from each arc's `room`. Going some way along a chain is left the least that it costs in any
    /// leaf, beyond that leaf's cheapest way.
    fn charges(&self, tips: &Case<Tip>, mut room: Vec<f64>) -> Vec<f64> {
        let (chains, count) = (self.blank.chains.as_deref(), self.names.arcs().len());
        let [mut unused, mut least] = [(); 2].map(|()| vec![f64::INFINITY; count]);
        for ledger in tips.leaves().into_iter().map(|tip| tip.relaxation.ledger()) {
            for_each_chain(chains, count, |chain| {
                let (cheapest, first) = (ledger.sums(chain).fold(0.0, f64::min), chain[0] as usize);
                unused[first] = unused[first].min(-cheapest);
                for (&arc, sum) in chain.iter().zip(ledger.sums(chain)) {
                    least[arc as usize] = least[arc as usize].min(sum - cheapest);
                }
            });
        }
        for_each_chain(chains, count, |chain| {
            let mut before = unused[chain[0] as usize];
            for arc in chain.iter().map(|&arc| arc as usize) {
                let left = least[arc] - std::mem::replace(&mut before, least[arc]);
                room[arc] = if left.is_finite() { room[arc] - left } else { 0.0 };
            }
        });
        room
    }

    /// Where the leaves that have much of the `gap` differ from the best tree, or have their terms.
    fn doubt(&self, tips: &Case<Tip>, gap: f64, little: f64) -> Doubt {
        let [mut used, mut turned] = [(); 2].map(|()| self.whole.ground().no_edges());
        let tolerance = if self.blank.has_taps() { STREETS_CASES_TOLERANCE } else { CASES_TOLERANCE };
        for tip in tips.leaves().into_iter().filter(|tip| tip.gap > little.max(gap / 10.0)) {
            let (ledger, edges) =
                (tip.relaxation.ledger(), self.names.arcs().step_by(2).map(|arc| arc as u32 / 2));
            for ((own, edge), term) in (0..).zip(edges).zip(ledger.terms()) {
                if ledger.net_deviation(own) > tolerance || term > gap / 20.0 {
                    used.insert(edge);
                } else if ledger.deviation(2 * own) > CASES_TOLERANCE {
                    turned.insert(edge);
                }
            }
        }
        Doubt { used: used.list, turned: turned.list }
    }
}
