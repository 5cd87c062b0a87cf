//! The trie against a model that lists the assignments of a few variables.

use gridwise_search::{Code, Decision, MAX_DEPTH, Trie};
use proptest::prelude::*;

const VARIABLES: u32 = 4;

fn code() -> impl Strategy<Value = Code> {
    let order = Just((0..VARIABLES).collect::<Vec<_>>()).prop_shuffle();
    (order, prop::collection::vec(any::<bool>(), 1..=VARIABLES as usize)).prop_map(|(order, sides)| {
        order.into_iter().zip(sides).map(|(variable, side)| Decision::new(variable, side)).collect()
    })
}

fn codes() -> impl Strategy<Value = Vec<Code>> {
    prop::collection::vec(code(), 0..24)
}

fn finished<'a>(codes: impl IntoIterator<Item = &'a Code>) -> Trie {
    let mut trie = Trie::default();
    for code in codes {
        trie.merge(&Trie::at(code, Trie::finished(1)));
    }
    trie
}

fn admits(code: &Code, assignment: u32) -> bool {
    code.iter().all(|decision| (assignment >> decision.variable() & 1 == 1) == decision.included())
}

fn same_facts(a: &Trie, b: &Trie) -> bool {
    a.beyond(b).is_blank() && b.beyond(a).is_blank()
}

proptest! {
    #[test]
    fn every_solution_is_under_a_finished_code_or_on_the_frontier(codes in codes()) {
        let frontier = finished(&codes).frontier(&[]);
        for assignment in 0..1 << VARIABLES {
            prop_assert!(codes.iter().chain(&frontier).any(|code| admits(code, assignment)));
        }
    }

    #[test]
    fn finishing_the_frontier_finishes_the_root(codes in codes()) {
        let frontier = finished(&codes).frontier(&[]);
        prop_assert!(finished(codes.iter().chain(&frontier)).is_finished());
    }

    #[test]
    fn order_and_repeats_do_not_matter(codes in codes()) {
        let mut trie = finished(&codes);
        let backwards = finished(codes.iter().rev());
        prop_assert!(same_facts(&trie, &backwards));
        prop_assert!(!trie.merge(&backwards));
    }

    #[test]
    fn the_difference_carries_all_the_news(mine in codes(), theirs in codes()) {
        let mut patched = finished(&theirs);
        patched.merge(&finished(&mine).beyond(&patched));
        prop_assert!(same_facts(&patched, &finished(mine.iter().chain(&theirs))));
    }

    #[test]
    fn an_excerpt_says_nothing_new_and_settles_what_was_asked(mine in codes(), theirs in codes(), claim in code()) {
        let (mut paths, whole) = (finished(&mine), finished(mine.iter().chain(&theirs)));
        let excerpt = whole.excerpt(paths.clone(), std::slice::from_ref(&claim));
        let excerpt = Trie::from_bytes(&excerpt.to_bytes()).unwrap();
        prop_assert!(excerpt.beyond(&whole).is_blank());
        paths.merge(&excerpt);
        prop_assert_eq!(paths.frontier(&claim), whole.frontier(&claim));
    }

    #[test]
    fn bytes_round_trip_and_no_prefix_decodes(codes in codes(), bounded in code(), bound in 0..1000u64) {
        let mut trie = finished(&codes);
        trie.merge(&Trie::at(&bounded, Trie::bounded(bound)));
        let bytes = trie.to_bytes();
        prop_assert!(same_facts(&Trie::from_bytes(&bytes).unwrap(), &trie));
        prop_assert!((0..bytes.len()).all(|length| Trie::from_bytes(&bytes[..length]).is_none()));
    }
}

#[test]
fn halves_of_different_splits_do_not_collapse() {
    assert!(!finished(&[vec![Decision::new(0, true)], vec![Decision::new(1, false)]]).is_finished());
}

#[test]
fn a_stale_split_does_not_displace_one_with_more_work() {
    for (worked, stale) in [(0, 1), (1, 0)] {
        let mut trie = Trie::at(&[Decision::new(worked, true)], Trie::finished(1000));
        trie.merge(&Trie::at(&[Decision::new(stale, true)], Trie::finished(3)));
        assert_eq!(trie.frontier(&[]), [[Decision::new(worked, false)]]);
    }
}

#[test]
fn an_excerpt_leaves_out_other_paths_but_not_their_rank() {
    let path =
        |variables: &[u32]| variables.iter().map(|&variable| Decision::new(variable, true)).collect::<Code>();
    let mut paths = Trie::at(&path(&[0, 1]), Trie::finished(20));
    let mut whole = paths.clone();
    whole.merge(&Trie::at(&path(&[9, 8, 7]), Trie::finished(1000)));
    paths.merge(&Trie::from_bytes(&whole.excerpt(paths.clone(), &[]).to_bytes()).unwrap());
    assert_eq!((paths.wanted(&path(&[0])), paths.wanted(&path(&[9]))), (None, Some(Trie::blank())));
}

#[test]
fn the_lower_bound_is_the_weakest_open_leaf() {
    let mut trie = Trie::parent(5, Decision::new(0, true), Trie::bounded(9), Trie::bounded(7));
    assert_eq!(trie.lower_bound(), 7);
    trie.merge(&finished(&[vec![Decision::new(0, false)]]));
    assert_eq!(trie.lower_bound(), 9);
}

#[test]
fn a_trie_that_is_too_deep_is_refused() {
    let deep = |depth| Trie::at(&vec![Decision::new(0, true); depth], Trie::default()).to_bytes();
    assert!(Trie::from_bytes(&deep(MAX_DEPTH)).is_some());
    assert!(Trie::from_bytes(&deep(MAX_DEPTH + 1)).is_none());
}
