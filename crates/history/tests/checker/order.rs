//! Answers that go back. Nothing excuses one.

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
fn of_equal_trees_all_clients_are_told_one() {
    let told = Script::star().read(3, says("running", Some(10)));
    let then = |edges| told.clone().read(6, with(says("running", Some(10)), "edges", edges));
    then(serde_json::json!([[3, 2, 5], [1, 2, 5]])).ends(optimal()).holds();
    let rival = then(serde_json::json!([[1, 2, 5], [1, 3, 5]]));
    rival.clone().ends(optimal()).breaks(&["one_tree"]);
    rival.amend(|call| call.invoked -= 0.05).ends(optimal()).breaks(&["one_tree"]);
}

#[test]
fn overlapping_reads_may_come_in_either_order() {
    let script = Script::star().read(3, says("running", Some(9))).read(6, says("running", Some(10)));
    script.amend(|call| call.invoked -= 0.05).ends(optimal()).holds();
}

#[test]
fn a_lone_site_may_refuse_but_not_hide_a_cost_in_an_answer() {
    let told = Script::star().read(3, says("running", Some(10)));
    told.clone().awaits_second_site(3).ends(optimal()).holds();
    told.read(3, says("awaiting_second_site", None)).ends(optimal()).breaks(&["well_formed"]);
}

#[test]
fn a_partition_alone_excuses_nothing() {
    let script = Script::star().read(0, optimal()).cut(ISOLATE_B).read(3, says("running", Some(10)));
    script.heal(ISOLATE_B).ends(optimal()).breaks(&["never_worse", "stays_ended"]);
}

#[test]
fn neither_a_long_partition_nor_lost_disks_excuse_anything() {
    let told = Script::star().read(0, says("running", Some(9)));
    let stale = |script: Script| script.read(3, says("running", Some(10)));
    stale(told.clone().cut(ISOLATE_B).wait(60.0)).heal(ISOLATE_B).ends(optimal()).breaks(&["never_worse"]);
    stale(told.clone().wipe(1..9).start(1..9)).ends(optimal()).breaks(&["never_worse"]);
    stale(told.kill(0..9).start(0..9)).ends(optimal()).breaks(&["never_worse"]);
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
fn a_later_client_is_never_told_a_lower_bound() {
    let bounded = |bound: u64| with(says("running", Some(10)), "lower_bound", bound.into());
    let told = Script::star().read(3, bounded(7));
    told.clone().read(6, bounded(8)).ends(optimal()).holds();
    told.clone().read(6, bounded(6)).amend(|call| call.invoked -= 0.05).ends(optimal()).holds();
    told.read(6, bounded(6)).ends(optimal()).breaks(&["gap_never_grows"]);
}
