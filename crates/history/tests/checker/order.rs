//! Answers that go back, and the exact gaps in which they may.

use crate::script::*;
use gridwise_history::Event;

const ISOLATE_B: &str = "ab ba bc cb";

#[test]
fn a_later_client_is_never_told_less() {
    let told = Script::star().read(3, says("running", Some(9)));
    told.clone().read(6, says("running", Some(10))).ends(optimal()).breaks(&["never_worse"]);
    told.clone().read(6, says("queued", None)).ends(optimal()).breaks(&["never_worse"]);
    told.submit().ends(optimal()).breaks(&["never_worse"]);
}

#[test]
fn overlapping_reads_may_come_in_either_order() {
    let script = Script::star().read(3, says("running", Some(9))).read(6, says("running", Some(10)));
    script.amend(|call| call.invoked -= 0.05).ends(optimal()).holds();
}

#[test]
fn a_lone_site_may_withhold_its_cost() {
    Script::star()
        .read(3, says("running", Some(10)))
        .read(3, says("awaiting_second_site", None))
        .ends(optimal())
        .holds();
}

#[test]
fn a_partition_alone_excuses_nothing() {
    let script = Script::star().read(0, optimal()).cut(ISOLATE_B).read(3, says("running", Some(10)));
    script.heal(ISOLATE_B).ends(optimal()).breaks(&["never_worse", "stays_ended"]);
}

#[test]
fn after_an_answer_without_quorum_only_a_new_client_that_is_cut_off_may_be_told_less() {
    let acknowledged = Script::star().cut(ISOLATE_B).wait(30.0).read(0, without_quorum()).wait(20.0);
    let stale = |script: Script, peer, seen| {
        script.call(peer, reading(seen), 200, says("running", Some(10))).heal(ISOLATE_B).ends(optimal())
    };
    stale(acknowledged.clone(), 3, None).holds();
    assert_eq!(stale(acknowledged.clone(), 3, None).verdict().excused["never_worse"], 1);
    stale(acknowledged.clone(), 3, Some(9)).breaks(&["never_worse"]);
    stale(acknowledged.clone(), 0, None).breaks(&["never_worse", "stays_ended"]);
    stale(acknowledged.clone(), 6, None).breaks(&["never_worse", "stays_ended"]);
    stale(acknowledged.heal(ISOLATE_B).wait(20.0), 3, None).breaks(&["never_worse", "stays_ended"]);
}

#[test]
fn only_most_keepers_losing_their_disks_together_is_a_gap() {
    let told = Script::star().read(0, says("running", Some(9)));
    let stale =
        |script: Script, seen| script.call(0, reading(seen), 200, says("running", Some(10))).ends(optimal());
    stale(told.clone().wipe(4..9).start(4..9), None).holds();
    stale(told.clone().wipe(4..9).start(4..9), Some(9)).breaks(&["never_worse"]);
    stale(told.clone().wipe(5..9).start(5..9), None).breaks(&["never_worse"]);
    stale(told.clone().kill(0..9).start(0..9), None).breaks(&["never_worse"]);
    stale(told.wipe(3..6).start(3..6).wait(40.0).wipe(6..9).start(6..9), None).breaks(&["never_worse"]);
}

#[test]
fn an_old_disk_does_not_revive_a_job() {
    let cancelled = Script::star().cancel(0, says("cancelled", None)).kill([3]);
    let returned = cancelled.then(Event::RolledBack { peers: vec![3], to: 0.05 }).start([3]);
    returned.read(3, says("queued", None)).ends(says("cancelled", None)).breaks(&["stays_ended"]);
}

#[test]
fn optimal_beats_cancelled() {
    let cancelled = says("cancelled", Some(9));
    Script::star().cancel(3, cancelled.clone()).ends(optimal()).holds();
    Script::star().read(6, optimal()).cancel(3, cancelled).ends(optimal()).breaks(&["stays_ended"]);
}

#[test]
fn only_a_site_that_may_not_have_heard_still_awaits_a_second() {
    let awaiting = says("awaiting_second_site", None);
    let apart = Script::star().cut(ISOLATE_B).read(0, optimal()).wait(20.0);
    apart.clone().read(3, awaiting.clone()).heal(ISOLATE_B).ends(optimal()).holds();
    apart.read(6, awaiting).heal(ISOLATE_B).ends(optimal()).breaks(&["stays_ended"]);
}
