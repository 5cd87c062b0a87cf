//! Recovery after a crash or a restart.

use crate::script::*;

fn calm() -> Script {
    Script::star().work(20, 0..9, 100)
}

#[test]
fn fewer_workers_at_the_same_pace_have_recovered() {
    let verdict = calm().kill(6..9).work(30, 0..6, 20).work(60, 0..6, 92).ends(optimal()).verdict();
    assert!(verdict.broken.is_empty(), "{:?}", verdict.broken);
    assert!((34.0..38.0).contains(&verdict.throughput_recovery_seconds_max.unwrap()));
}

#[test]
fn a_late_or_a_partial_recovery_fails() {
    calm().kill(6..9).work(60, 0..6, 20).work(30, 0..6, 100).ends(optimal()).breaks(&["throughput"]);
    calm().kill(6..9).work(90, 0..6, 88).ends(optimal()).breaks(&["throughput"]);
}

#[test]
fn survivors_that_run_dry_have_not_recovered() {
    calm().kill(6..9).work(15, 0..6, 100).work(75, 0..6, 10).ends(optimal()).breaks(&["throughput"]);
}

#[test]
fn a_restarted_peer_has_to_get_work() {
    let restarted = calm().kill(6..9).work(10, 0..6, 100).start(6..9);
    restarted.clone().work(90, 0..9, 100).ends(optimal()).holds();
    restarted.work(90, 0..6, 100).ends(optimal()).breaks(&["throughput"]);
}

#[test]
fn a_blackout_is_judged_from_the_restart() {
    let restarted = calm().kill(0..9).wait(100.0).start(0..9);
    restarted.clone().work(20, 0..9, 0).work(70, 0..9, 100).ends(optimal()).holds();
    restarted.work(70, 0..9, 0).work(20, 0..9, 100).ends(optimal()).breaks(&["throughput"]);
}

#[test]
fn a_search_that_ends_first_is_not_counted_as_recovered() {
    let verdict = calm().kill(6..9).work(30, 0..6, 20).ends(optimal()).verdict();
    assert_eq!((verdict.checked["throughput"], verdict.excused["throughput"]), (0, 1));
    assert_eq!(verdict.throughput_recovery_seconds_max, None);
}

fn recovery(script: Script) -> f64 {
    script.ends(optimal()).verdict().throughput_recovery_seconds_max.unwrap()
}

#[test]
fn the_gauge_waits_until_throughput_stays_back() {
    let frozen = |script: Script| script.work(60, 0..6, 0).work(40, 0..6, 100);
    let seconds = recovery(frozen(calm().kill(6..9).work(10, 0..6, 100)));
    assert!((74.0..77.0).contains(&seconds), "frozen from 10 to 70 s, and it reads {seconds}");
    let seconds = recovery(calm().kill(6..9).work(10, 0..6, 100).work(70, 0..6, 0));
    assert!(seconds > 60.0, "never back, and it reads {seconds}");
}

#[test]
fn a_later_crash_does_not_hide_a_dip() {
    let dipping = calm().kill(8..9).work(10, 0..8, 100).work(30, 0..8, 0);
    let seconds = recovery(dipping.kill(7..8).work(30, 0..7, 0).work(40, 0..7, 100));
    assert!((74.0..77.0).contains(&seconds), "{seconds}");
}

#[test]
fn the_gauge_blames_a_crash_for_neither_a_later_crashs_dip_nor_the_tail() {
    let again = calm().kill(8..9).work(40, 0..8, 100).kill(7..8).work(10, 0..7, 0);
    let seconds = recovery(again.work(30, 0..7, 100).work(14, 0..7, 10));
    assert!((14.0..17.0).contains(&seconds), "{seconds}");
}

#[test]
fn a_cut_link_only_delays_the_deadline() {
    let healed = calm().kill(6..9).cut("ab").work(70, 0..6, 20).heal("ab");
    healed.clone().work(30, 0..6, 20).work(60, 0..6, 100).ends(optimal()).holds();
    healed.work(90, 0..6, 20).ends(optimal()).breaks(&["throughput"]);
}

#[test]
fn the_tasks_of_a_root_must_recover_too() {
    let tiled =
        Script::unsubmitted("SYNTHETIC nodes=1 seed=1 tiles=9", gridwise_history::Optimum::Unknown).submit();
    let crashed = tiled.work(20, 0..9, 100).kill(6..9).work(10, 0..6, 0);
    let [back, slow] = [92, 88].map(|rate| {
        crashed.clone().work(80, 0..6, rate).as_tasks().work(1, 0..6, 1).ends(synthetic_optimum(1))
    });
    assert_eq!(back.clone().verdict().checked["throughput"], 1);
    back.holds();
    slow.breaks(&["throughput"]);
}
