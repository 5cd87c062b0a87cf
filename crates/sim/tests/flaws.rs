//! The simulator can fail: the seeds that CI plays catch these breaches of the rules.
//!
//! Over one seed in 200 provokes each. A rarer flaw would come and go with the draws, so it has a scene of its own, in
//! `src/tests/flaws.rs` or `checksums.rs`.

use gridwise_sim::{Promise, play};
use search::flaws::{Flaw, plant};

fn is_caught(flaw: Flaw, promises: &[Promise]) {
    plant(Some(flaw));
    let first = 2000 * std::env::var("GRIDWISE_TEST_DRAWS").map_or(0, |draws| draws.parse().unwrap());
    let mut broken = (first..first + 2000).flat_map(|seed| play(seed, None).promises_broken);
    let caught = broken.find(|violation| promises.contains(&violation.promise));
    println!("{flaw:?}: {}", caught.expect("the flaw goes unnoticed"));
}

macro_rules! caught {
    ($($test:ident: $flaw:ident breaks $($promise:ident)|+;)*) => {$(
        #[test]
        fn $test() {
            is_caught(Flaw::$flaw, &[$(Promise::$promise),+]);
        }
    )*};
}

caught! {
    rule_2_codes_that_outlive_their_bound: CodesOutliveBound breaks NoSubtreeLost;
    rule_3_private_tie_breaks: PrivateTieBreaks breaks NoSubtreeLost | Optimum;
    rule_3_names_that_omit_an_input: NamesOmitAnInput breaks Optimum | NoEarlyEnd;
    rule_5_batches_that_end_without_an_output: BatchesEndEarly breaks Optimum | NoEarlyEnd;
    rule_4_a_leaky_cursor: LeakyCursor breaks NoSubtreeLost | Optimum;
    rule_5_gifts_that_count_as_finished: GiftsFinish breaks NoSubtreeLost | NoEarlyEnd;
    rule_5_drafts_that_count_as_finished: DraftsFinish breaks NoSubtreeLost | NoEarlyEnd | Optimum;
    rule_6_rounded_bounds: RoundedBounds breaks NoSubtreeLost | Optimum;
    rule_8_acknowledging_before_the_sync: AcknowledgesUnsynced breaks Durable;
    rule_8_naming_trees_by_their_costs: NamesTreesByCost breaks Durable;
    rule_9_showing_rival_trees: NamesTreesByCost breaks NeverWorse;
    rule_9_reading_without_writing_back: NoWriteBack breaks NeverWorse | Durable;
    rule_9_writing_without_reading: NoRead breaks NeverWorse;
    rule_9_showing_a_bound_that_no_keeper_holds: BoundsAreLocal breaks NeverWorse;
    rule_15_listing_what_one_peer_has_heard_of: ListsOwnCopy breaks NeverWorse;
    rule_15_changing_a_job_for_a_revoked_user: ChangesUnasked breaks NoEarlyEnd;
    rule_15_obeying_a_revoked_machine: ObeysUnasked breaks NoEarlyEnd;
}
