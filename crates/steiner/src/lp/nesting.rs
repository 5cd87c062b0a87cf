//! Searches in the checker's terms, as cases within cases.

use super::cases::{Case, Cases, Leaf, Lemma};
use super::chains::Chains;
use super::digraph::Digraph;
use super::exact_dual::{Charges, ExactDual};
use super::inequalities::Inequalities;
use super::witness::witnesses_of_leaves;
use crate::effort::Effort;
use crate::graph::Graph;
use proof::format::{Dual, Inequality};
use rustc_hash::FxHashMap;

/// Each leaf with its dual, which lacks the inequalities: their numbers depend on where it comes to lie.
type Drawn<'a> = Case<(&'a Leaf, &'a Charges, Dual)>;

struct Nesting<'a> {
    graph: &'a Graph,
    own: (&'a Digraph, Option<&'a Chains>),
    lemmas: FxHashMap<usize, Drawn<'a>>,
}

/// For a dual after which the checker has been `told` so much.
pub(super) fn witnesses_of_cases(
    graph: &Graph,
    own: (&Digraph, Option<&Chains>),
    (places, exact): (&[&Cases], &ExactDual),
    told: &Inequalities,
    effort: &mut Effort,
) -> Vec<Inequality> {
    let mut lemmas = vec![];
    places.iter().for_each(|place| place.gather_lemmas(&mut lemmas));
    let of_lemmas = lemmas.iter().map(|lemma| (&*lemma.cases, &exact.lemmas[&lemma.number].0));
    let searches = Vec::from_iter(of_lemmas.chain(places.iter().copied().zip(&exact.cases)));
    let leaves = searches.iter().flat_map(|it| it.0.search.leaves().into_iter().zip(it.1.leaves()));
    let leaves = Vec::from_iter(leaves);
    let mut duals = witnesses_of_leaves(graph, own, &leaves, exact.shift, effort).into_iter().zip(leaves);
    let mut draw = |_, _: &_| {
        let (dual, (leaf, charges)) = duals.next().expect("each leaf has a dual");
        (leaf, charges, dual)
    };
    let mut drawn = searches.iter().map(|it| it.0.search.map(&mut vec![], &mut draw));
    let nesting = Nesting { graph, own, lemmas: lemmas.iter().map(|it| it.number).zip(&mut drawn).collect() };
    effort.share(drawn, |search, effort| nesting.dual(&search, &[], told, effort).inequalities).concat()
}

impl Nesting<'_> {
    /// A lemma is listed once for all the leaves below a split, unless it has been `charged` further up.
    fn dual(&self, case: &Drawn, charged: &[&Lemma], told: &Inequalities, effort: &mut Effort) -> Dual {
        let leaves = case.leaves();
        let is_due =
            |lemma: &&Lemma| !charged.contains(lemma) && leaves.iter().all(|it| it.0.lemmas.contains(lemma));
        let (due, mut told) = (Vec::from_iter(leaves[0].0.lemmas.iter().filter(is_due)), told.clone());
        let mut dual = match case {
            Case::Leaf((leaf, charges, dual)) => {
                let mut dual = dual.clone();
                told.price(self.graph, self.own, &leaf.rows, &charges.multipliers, &mut dual);
                dual
            }
            Case::Split(vertex, sides) => {
                let charged = [charged, &due].concat();
                let side =
                    |index: usize, effort: &mut Effort| self.dual(&sides[index], &charged, &told, effort);
                let sides = <[Dual; 2]>::from(effort.beside(|it| side(0, it), |it| side(1, it))).into();
                let inequalities = vec![Inequality::Cases { vertex: *vertex, sides }];
                Dual { root: self.own.0.root, inequalities, ..Dual::default() }
            }
        };
        for lemma in due {
            dual.inequalities.extend(self.dual(&self.lemmas[&lemma.number], &[], &told, effort).inequalities);
        }
        dual
    }
}
