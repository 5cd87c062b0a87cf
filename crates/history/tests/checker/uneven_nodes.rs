//! Recovery on a graph whose nodes vary in cost, judged with a control.

use crate::script::*;

/// Part 1 costs four times as much as part 0.
const CHEAP: Pace = Pace { part: |_| 0, rate: 400, cpu: 1.0 };
const DEAR: Pace = Pace { part: |_| 1, rate: 100, cpu: 1.0 };
/// Near the end, workers change parts all the time, which costs them a quarter.
const HOPPING: Pace = Pace { part: |second| 2 + second as u32 % 2, rate: 300, cpu: 1.0 };
const SETTLED: [Pace; 2] = [Pace { part: |_| 2, ..CHEAP }, Pace { part: |_| 3, ..CHEAP }];

fn control(phases: &[(usize, Pace)]) -> Script {
    phases
        .iter()
        .fold(Script::star(), |script, &(seconds, pace)| script.search(seconds, 0..9, pace))
        .ends(optimal())
}

/// The first phase is calm. Then three peers crash, and restart at once.
fn crash_after(calm: (usize, Pace), phases: &[(usize, Pace)]) -> Script {
    let crashed = Script::star().search(calm.0, 0..9, calm.1).kill(6..9).start(6..9);
    phases.iter().fold(crashed, |script, &(seconds, pace)| script.search(seconds, 0..9, pace)).ends(optimal())
}

/// The same part at `percent` of the pace, with this share of a core.
fn slowed(pace: Pace, percent: u64, cpu: f64) -> Pace {
    Pace { rate: pace.rate * percent / 100, cpu, ..pace }
}

#[test]
fn a_dearer_part_is_no_failure_to_recover() {
    let run = crash_after((20, CHEAP), &[(10, CHEAP), (80, DEAR)]);
    run.clone().breaks(&["throughput"]);
    run.against(control(&[(30, CHEAP), (80, DEAR)])).holds();
}

#[test]
fn a_count_that_falls_is_excused_only_where_the_controls_fell_too() {
    let run = crash_after((20, CHEAP), &[(10, CHEAP), (80, DEAR)]);
    run.against(control(&[(90, CHEAP), (20, DEAR)])).breaks(&["throughput"]);
}

#[test]
fn idle_starved_or_dearer_workers_fail_in_any_part() {
    let control = control(&[(30, CHEAP), (80, DEAR)]);
    let run = |late| crash_after((20, CHEAP), &[(10, CHEAP), (80, late)]).against(control.clone());
    run(slowed(DEAR, 92, 1.0)).holds();
    for (percent, cpu) in [(0, 0.0), (88, 0.88), (88, 1.0)] {
        run(slowed(DEAR, percent, cpu)).breaks(&["throughput"]);
    }
}

#[test]
fn a_cheaper_part_does_not_hide_slow_workers() {
    let run = crash_after((20, DEAR), &[(90, slowed(CHEAP, 85, 1.0))]);
    run.clone().holds();
    run.against(control(&[(20, DEAR), (90, CHEAP)])).breaks(&["throughput"]);
}

#[test]
fn nodes_that_come_cheaper_than_in_the_control_do_not_hide_idle_time() {
    let run = crash_after((200, CHEAP), &[(40, CHEAP), (40, slowed(DEAR, 100, 0.85))]);
    run.against(control(&[(240, CHEAP), (40, DEAR)])).breaks(&["throughput"]);
}

#[test]
fn a_machine_that_is_faster_than_the_controls_is_held_to_its_own_pace() {
    let (control, fast) = (control(&[(110, CHEAP)]), slowed(CHEAP, 130, 1.0));
    let run = |late| crash_after((20, fast), &[(90, late)]).against(control.clone());
    run(fast).holds();
    run(slowed(fast, 85, 1.0)).breaks(&["throughput"]);
}

#[test]
fn a_fleet_that_crashed_at_once_and_never_recovered_cannot_set_its_own_standard() {
    let run = crash_after((1, CHEAP), &[(100, slowed(CHEAP, 85, 1.0))]);
    run.clone().holds();
    run.against(control(&[(90, CHEAP)])).breaks(&["throughput"]);
}

#[test]
fn changing_parts_is_allowed_for_only_as_far_as_the_control_did_it() {
    let [first, second] = SETTLED;
    let run = crash_after((20, first), &[(20, second), (60, HOPPING)]);
    run.clone().against(control(&[(20, first), (20, second), (60, HOPPING)])).holds();
    run.against(control(&[(20, first), (60, second), (10, HOPPING)])).breaks(&["throughput"]);
}

#[test]
fn the_spread_between_controls_does_not_excuse_a_plain_count_that_falls_short() {
    let [first, second] = SETTLED;
    let control = control(&[(20, first), (60, second), (10, Pace { rate: 380, ..HOPPING })]);
    let run = |rate| crash_after((20, first), &[(20, second), (60, Pace { rate, ..HOPPING })]);
    run(364).against(control.clone()).holds();
    run(354).against(control).breaks(&["throughput"]);
}

#[test]
fn a_control_of_another_job_weighs_nothing() {
    let other = Script::star_with("without", "heuristics").search(30, 0..9, CHEAP).search(80, 0..9, DEAR);
    let run = crash_after((20, CHEAP), &[(10, CHEAP), (80, DEAR)]);
    run.against(other.ends(optimal())).breaks(&["throughput"]);
}
