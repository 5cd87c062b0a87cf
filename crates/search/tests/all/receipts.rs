//! A checked ledger takes a finished node only with its receipt.

use gridwise_search::flaws::{Flaw, plant};
use gridwise_search::synthetic::Parts;
use gridwise_search::{Cost, Cursor, Decision, Ledger, Place, Problem, Receipt, Solution, Trie};
use std::sync::Arc;

const BEST: Cost = 100;

struct Checked;

impl Problem for Checked {
    fn cost_of(&self, _: &[u8]) -> Option<Cost> {
        None
    }

    fn first_solution(&self) -> Solution {
        Solution { cost: BEST, bytes: Vec::new() }
    }

    fn root(&self) -> Option<Place> {
        Some(Place::root(1))
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        unreachable!()
    }
}

/// A variable is included if its number is positive.
fn code(steps: &[i32]) -> Vec<Decision> {
    steps.iter().map(|&step| Decision::new(step.unsigned_abs(), step > 0)).collect()
}

/// Says that `claimed` is finished, with a receipt for `shown`.
fn claim(claimed: &[i32], shown: &[i32], bound: Cost) -> Trie {
    let place = shown.iter().fold(Place::root(1), |place, &step| place.child(step.unsigned_abs(), step > 0));
    Trie::at(&code(claimed), Trie::Finished { nodes: 1, receipt: Receipt::issue(place, bound) })
}

#[test]
fn a_false_claim_is_refused_and_costs_no_finished_work() {
    let mut ledger = Ledger::new(Arc::new(Checked));
    ledger.merge(&claim(&[1, 2], &[1, 2], BEST + 5), BEST).unwrap();
    let before = ledger.trie().clone();
    for (claimed, false_claim) in [
        (&[][..], Trie::finished(9)),
        (&[1], claim(&[1], &[1, 2], BEST)),
        (&[1, -2], claim(&[1, -2], &[1, -3], BEST)),
        (&[1, -2], claim(&[1, -2], &[1, -2], BEST - 1)),
    ] {
        assert_eq!(ledger.merge(&false_claim, BEST), Ok(false));
        assert_eq!((ledger.take_refusal().unwrap().0, ledger.trie()), (code(claimed), &before));
    }
    for rest in [&[1, -2][..], &[-1]] {
        let bytes = claim(rest, rest, BEST).to_bytes();
        assert_eq!(ledger.merge(&Trie::from_bytes(&bytes).unwrap(), BEST), Ok(true));
    }
    assert_eq!((ledger.take_refusal(), ledger.trie().receipt().bound_at(Place::root(1))), (None, BEST));
}

#[test]
fn a_search_within_a_gap_refuses_a_false_receipt_too() {
    let mut ledger = Ledger::of_parts(&Parts(vec![Arc::new(Checked)]), 100_000, 0).remove(0);
    assert_eq!(ledger.merge(&claim(&[1], &[1], 90), 90), Ok(true));
    for false_claim in [claim(&[-1], &[-1, 2], 90), claim(&[-1], &[-1], 89)] {
        assert_eq!((ledger.merge(&false_claim, 90), ledger.searched_bound()), (Ok(false), 0));
    }
}

#[test]
fn a_search_within_a_gap_refuses_half_a_node() {
    let mut ledger = Ledger::of_parts(&Parts(vec![Arc::new(Checked)]), 100_000, 0).remove(0);
    plant(Some(Flaw::HalfFinishes));
    let half = claim(&[1], &[1], 90);
    plant(None);
    assert!(half.is_finished());
    assert_eq!((ledger.merge(&half, 90), ledger.searched_bound()), (Ok(false), 0));
}

#[test]
fn a_merge_that_confuses_two_splits_finishes_nothing() {
    plant(Some(Flaw::BareBits));
    for (mine, theirs) in [(&[1][..], &[-2][..]), (&[3, 1, 4], &[3, -2])] {
        let mut ledger = Ledger::new(Arc::new(Checked));
        ledger.merge(&claim(mine, mine, BEST), BEST).unwrap();
        ledger.merge(&claim(theirs, theirs, BEST), BEST).unwrap();
        let (refused, _) = ledger.take_refusal().unwrap();
        assert!(ledger.trie().wanted(&refused).is_some());
    }
}

/// Says that nothing in `claimed` costs less than `bound`, with a receipt for `shown`.
fn bound(claimed: &[i32], shown: &[i32], bound: Cost) -> Trie {
    let place = shown.iter().fold(Place::root(1), |place, &step| place.child(step.unsigned_abs(), step > 0));
    Trie::at(&code(claimed), Trie::bounded(bound).with_receipt(Receipt::issue(place, bound)))
}

#[test]
fn a_bound_is_shown_only_as_far_as_receipts_cover_the_root() {
    let mut ledger = Ledger::new(Arc::new(Checked));
    for (trie, shown) in [
        (Trie::bounded(90), 0),
        (bound(&[], &[], 10), 10),
        (bound(&[1], &[1], 50), 10),
        (bound(&[-1, 2], &[-1, 3], 60), 10),
        (claim(&[-1, -2], &[-1, -2], BEST), 10),
        (bound(&[-1], &[-1], 40), 40),
    ] {
        ledger.merge(&Trie::from_bytes(&trie.to_bytes()).unwrap(), BEST).unwrap();
        assert_eq!(ledger.searched_bound(), shown, "{trie:?}");
    }
}

#[test]
fn a_merge_that_takes_a_childs_bound_for_its_parents_shows_none_of_that() {
    plant(Some(Flaw::BoundsRiseToParents));
    let mut ledger = Ledger::new(Arc::new(Checked));
    for trie in [bound(&[-1], &[-1], 20), bound(&[1], &[1], 50)] {
        ledger.merge(&trie, BEST).unwrap();
    }
    assert_eq!((ledger.trie().lower_bound(), ledger.searched_bound()), (50, 20));
}

#[test]
fn a_stored_bound_finishes_a_search_within_a_gap_only_with_its_receipt() {
    for (stored, is_finished) in
        [(Trie::bounded(95), false), (bound(&[], &[1], 95), false), (bound(&[], &[], 95), true)]
    {
        let mut ledger = Ledger::of_parts(&Parts(vec![Arc::new(Checked)]), 100_000, 0).remove(0);
        ledger.restore(&stored, BEST).unwrap();
        assert_eq!(ledger.trie().is_finished(), is_finished);
        assert_eq!(ledger.merge(&Trie::finished(1), 90), Ok(false));
    }
}

/// Ledgers on disks hold them.
#[test]
fn receipts_keep_their_bytes() {
    assert_eq!(claim(&[1, -2], &[1, -2], BEST).to_bytes(), [2, 0, 4, 1, 0, 4, 2, 3, 100, 189, 110, 9, 80, 0]);
}

#[test]
fn damaged_bytes_never_finish_more() {
    let mut trie = claim(&[1, 2], &[1, 2], BEST);
    trie.merge(&claim(&[-1, 3], &[-1, 3], BEST + 300));
    let bytes = trie.to_bytes();
    assert_eq!(Trie::from_bytes(&bytes), Some(trie));
    for (place, byte) in (0..bytes.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let (mut damaged, mut ledger) = (bytes.clone(), Ledger::new(Arc::new(Checked)));
        damaged[place] = byte;
        ledger.merge(&Trie::from_bytes(&damaged).unwrap_or_default(), BEST).unwrap();
        let mut nodes = vec![(Vec::new(), ledger.trie())];
        while let Some((own, node)) = nodes.pop() {
            assert!(!node.is_finished() || own == code(&[1, 2]) || own == code(&[-1, 3]), "{own:?}");
            let Trie::Open { splits, .. } = node else { continue };
            let children = splits.iter().flat_map(|split| split.branches());
            nodes.extend(children.map(|(decision, child)| ([&own[..], &[decision]].concat(), child)));
        }
    }
}
