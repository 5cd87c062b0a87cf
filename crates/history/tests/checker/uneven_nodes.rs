//! Recovery on a graph whose nodes vary in cost.

use crate::script::*;

/// Nodes and work, in a second.
type Pace = (u64, u64);

const CHEAP: Pace = (400, 1000);
const DEAR: Pace = (100, 1000);

/// The first phase is calm. Then three peers crash, and restart at once.
fn crash_after(calm: (usize, Pace), phases: &[(usize, Pace)]) -> Script {
    let crashed = Script::star().search(calm.0, 0..9, calm.1).kill(6..9).start(6..9);
    phases.iter().fold(crashed, |script, &(seconds, pace)| script.search(seconds, 0..9, pace)).ends(optimal())
}

/// As when workers idle, lack cores, or spend their time on anything but their nodes.
fn slowed((nodes, work): Pace, percent: u64) -> Pace {
    (nodes * percent / 100, work * percent / 100)
}

#[test]
fn dearer_nodes_are_no_failure_to_recover_and_hide_none() {
    let run = |percent| crash_after((20, CHEAP), &[(10, CHEAP), (80, slowed(DEAR, percent))]);
    run(92).holds();
    run(88).breaks(&["throughput"]);
    run(0).breaks(&["throughput"]);
}

#[test]
fn nodes_that_only_a_crash_made_dearer_are_a_failure_to_recover() {
    let control = |later| Script::star().search(30, 0..9, CHEAP).search(200, 0..9, later).ends(optimal());
    let run = |later| crash_after((20, CHEAP), &[(10, CHEAP), (80, later)]);
    run(DEAR).against(control(DEAR)).holds();
    run((370, 1000)).against(control(CHEAP)).holds();
    run((350, 1000)).against(control(CHEAP)).breaks(&["throughput"]);
    let dear_at_first = Script::star().search(20, 0..9, DEAR).search(200, 0..9, CHEAP).ends(optimal());
    run(DEAR).against(dear_at_first).breaks(&["throughput"]);
}

#[test]
fn cheaper_nodes_do_not_hide_slow_workers() {
    crash_after((20, DEAR), &[(90, slowed(CHEAP, 85))]).breaks(&["throughput"]);
}

#[test]
fn a_control_that_falls_too_or_is_slower_excuses_nothing() {
    let run = crash_after((20, CHEAP), &[(90, slowed(CHEAP, 85))]);
    let control = Script::star().search(20, 0..9, slowed(CHEAP, 70)).search(90, 0..9, slowed(CHEAP, 50));
    run.against(control.ends(optimal())).breaks(&["throughput"]);
}

#[test]
fn a_long_presolve_does_not_set_the_standard() {
    let run =
        |percent| crash_after((40, (1, 1)), &[(70, (1, 1)), (30, CHEAP), (100, slowed(CHEAP, percent))]);
    let control = Script::star().search(90, 0..9, CHEAP).ends(optimal());
    run(92).against(control.clone()).holds();
    run(85).against(control).breaks(&["throughput"]);
}

#[test]
fn a_fleet_that_crashed_at_once_and_never_recovered_cannot_set_its_own_standard() {
    let run = crash_after((1, CHEAP), &[(100, slowed(CHEAP, 85))]);
    run.clone().holds();
    run.against(Script::star().search(90, 0..9, CHEAP).ends(optimal())).breaks(&["throughput"]);
}
