//! Searches in the checker's terms, as cases within cases.

use super::cases::{Case, Cases};
use super::chains::Chains;
use super::digraph::Digraph;
use super::exact_dual::ExactDual;
use super::inequalities::Inequalities;
use super::witness::witnesses_of_leaves;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use proof::format::{Dual, Inequality};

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
    let duals = witnesses_of_leaves(graph, own, &leaves, exact.shift, effort).into_iter().zip(leaves);
    let duals = effort.share(duals, |(mut dual, (leaf, charges)), _| {
        told.clone().price(graph, own, &leaf.rows, &charges.multipliers, &mut dual);
        let used = (0..).zip(&lemmas).filter(|it| leaf.lemmas.contains(it.1));
        dual.inequalities.extend(used.map(|it| Inequality::Use(it.0)));
        dual
    });
    let mut duals = duals.into_iter();
    let nested = searches.iter().flat_map(|it| nest(&it.0.search, own.0.root, &mut duals).inequalities);
    let keep = |(index, inequality)| match inequality {
        Inequality::Cases { vertex, sides } if index < lemmas.len() => Inequality::Lemma { vertex, sides },
        other => other,
    };
    nested.enumerate().map(keep).collect()
}

/// A search as one dual, given those of its leaves in their order.
fn nest<T>(case: &Case<T>, root: Vertex, leaves: &mut impl Iterator<Item = Dual>) -> Dual {
    let Case::Split(vertex, sides) = case else { return leaves.next().unwrap_or_default() };
    let sides = sides.each_ref().map(|side| nest(side, root, leaves)).into();
    Dual { root, inequalities: vec![Inequality::Cases { vertex: *vertex, sides }], ..Dual::default() }
}
