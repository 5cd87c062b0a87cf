//! Continuing a local solve after a stop or a crash.

use crate::certificates::{
    BY_LONG_SEARCH, BY_SEARCH, UNEVEN_OPTIMUM, hypercube, hypercube_costing, uneven_hypercube,
};
use crate::harness::{Desk, ENDLESS, Ran, eventually};
use crate::solve::PATH_OF_THREE;
use rustix::process::{Pid, Signal, kill_process};
use search::synthetic::Synthetic;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

const SOLVE: &str = "solve job --json --threads 2";

/// A solve in the background, which is killed when it is dropped.
struct Running(Child);

impl Running {
    fn start(desk: &Desk, flags: &str) -> Self {
        let mut command = desk.command(&format!("{SOLVE} {flags}"));
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn desk_with(file: &str) -> Desk {
    let desk = Desk::new();
    desk.write("job", file);
    desk
}

fn solve(desk: &Desk, flags: &str) -> Ran {
    desk.run(&format!("{SOLVE} {flags}"))
}

fn nodes(ran: &Ran) -> u64 {
    ran.answer()["nodes"].as_u64().unwrap()
}

fn folders(desk: &Desk) -> Vec<PathBuf> {
    let entries = fs::read_dir(desk.path("state/gridwise/solves")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Leaves one saved run that has searched at least so many nodes, and returns how many.
fn search_at_least(desk: &Desk, flags: &str, least: u64) -> u64 {
    let searched =
        |limit: f64| nodes(&solve(desk, &format!("{flags} --resume --time-limit {limit}")).exits(3));
    (0..40).map(|round| searched(0.05 * 1.2f64.powi(round))).find(|&nodes| nodes >= least).unwrap()
}

#[test]
fn a_run_that_nobody_planned_to_continue_survives_a_kill() {
    let desk = desk_with(ENDLESS);
    let running = Running::start(&desk, "");
    eventually("a save", || folders(&desk).iter().any(|folder| folder.join("state").exists()));
    let saved = || fs::metadata(folders(&desk)[0].join("state")).unwrap().modified().unwrap();
    let now = SystemTime::now();
    eventually("a later save", || saved() > now + Duration::from_secs(2));
    solve(&desk, "--resume").complains(2, "another process is using it");
    drop(running);
    let continued = solve(&desk, "--resume --time-limit 0").complains(3, "continuing the saved run");
    assert!(
        !continued.stderr.contains("searched 0 nodes") && continued.answer()["seconds"].as_f64() > Some(2.0)
    );
}

/// A stop starts a save, so these kills fall before it, in it and after it.
#[test]
fn kills_at_many_moments_lose_no_saved_node() {
    let desk = desk_with("SYNTHETIC nodes=60001 seed=3 pace_us=500 lures=50 plan_bytes=2000000");
    let mut known = search_at_least(&desk, "", 1);
    for moment in 0..20 {
        let running = Running::start(&desk, "--resume");
        sleep(Duration::from_millis(200));
        kill_process(Pid::from_child(&running.0), Signal::INT).unwrap();
        sleep(Duration::from_millis(3 * moment));
        drop(running);
        let looked = solve(&desk, "--resume --time-limit 0");
        assert!(looked.stderr.contains("continuing") && nodes(&looked) >= known, "{}", looked.stderr);
        known = nodes(&looked);
    }
    let answer = desk.run("solve job --json --threads 16 --resume").exits(0).answer();
    assert_eq!((&answer["cost"], &answer["nodes"]), (&Synthetic::OPTIMUM.into(), &60_001.into()));
    assert!(folders(&desk).is_empty());
}

#[test]
fn a_run_is_continued_only_on_request_and_a_fresh_one_does_not_destroy_it() {
    let desk = desk_with(ENDLESS);
    let saved = search_at_least(&desk, "", 1500);
    for _ in 0..3 {
        let fresh = solve(&desk, "--time-limit 0").complains(3, "--resume would continue it");
        assert!(nodes(&fresh) < saved && fresh.stderr.contains("the same command with --resume"));
    }
    assert!(!solve(&desk, "--time-limit 0 --no-save").exits(3).stderr.contains("resume"));
    assert!(nodes(&solve(&desk, "--time-limit 0 --resume")) >= saved);
    assert_eq!(folders(&desk).len(), 1);
}

#[test]
fn torn_and_foreign_saves_are_passed_over() {
    let desk = desk_with(ENDLESS);
    search_at_least(&desk, "", 1);
    let state = folders(&desk)[0].join("state");
    let whole = fs::read(&state).unwrap();
    let is_passed_over = |flags: &str, reason: &str| {
        let before = folders(&desk);
        let ran = solve(&desk, &format!("--resume --time-limit 0 {flags}")).complains(3, reason);
        assert!(ran.stderr.contains("starting afresh"), "{}", ran.stderr);
        let made = folders(&desk).into_iter().filter(|folder| !before.contains(folder));
        made.for_each(|folder| fs::remove_dir_all(folder).unwrap());
    };
    is_passed_over("--without heuristics", "other settings");
    for place in (0..6).map(|sixth| sixth * (whole.len() - 1) / 5) {
        let mut flipped = whole.clone();
        flipped[place] ^= 1;
        for damaged in [&whole[..place], &flipped] {
            fs::write(&state, damaged).unwrap();
            is_passed_over("", "damaged");
        }
    }

    let other = desk_with(&ENDLESS.replace("seed=1", "seed=2"));
    search_at_least(&other, "", 1);
    fs::copy(folders(&other)[0].join("state"), &state).unwrap();
    is_passed_over("", "another file");
}

/// However fast the solver is, this leaves a saved search: its certificate meets a full disk.
fn save_a_certified_search(desk: &Desk) {
    std::os::unix::fs::symlink("/dev/full", desk.path("full")).unwrap();
    solve(desk, &format!("{BY_SEARCH} --certificate full")).complains(2, "the same command with --resume");
    fs::remove_file(desk.path("full")).unwrap();
}

#[test]
fn unchecked_work_never_counts_as_verified() {
    let desk = desk_with(&hypercube(10));
    solve(&desk, "--no-verify --time-limit 0").exits(3);
    for flag in ["", "--certificate proof"] {
        let checked = solve(&desk, &format!("{flag} --resume --time-limit 0"));
        assert!(checked.complains(3, "other settings").stderr.contains("starting afresh"));
    }
}

#[test]
fn a_continued_run_has_a_whole_certificate_whatever_became_of_its_fragments() {
    type Harm = fn(&PathBuf);
    let harms: [(Harm, bool); 3] = [
        (|log| File::options().append(true).open(log).unwrap().write_all(b"torn").unwrap(), false),
        (|log| File::options().write(true).open(log).unwrap().write_all(b"rot").unwrap(), true),
        (|log| fs::remove_file(log).unwrap(), true),
    ];
    for (harm, is_lost) in harms {
        let desk = desk_with(&hypercube(6));
        save_a_certified_search(&desk);
        let log = fs::read_link(folders(&desk)[0].join("fragments")).unwrap();
        harm(&log);
        let solved =
            solve(&desk, &format!("{BY_SEARCH} --certificate proof --resume")).complains(0, "continuing");
        assert_eq!(solved.stderr.contains("lost or damaged"), is_lost);
        assert_eq!(
            (&solved.answer()["cost"], &solved.answer()["assurance"]),
            (&39.into(), &"certify".into())
        );
        desk.write("answer.json", solved.stdout);
        desk.run("check job answer.json --certificate proof").exits(0);
        assert!(folders(&desk).is_empty());
        assert_eq!(
            fs::read_dir(desk.path("")).unwrap().count(),
            ["job", "answer.json", "proof", "state"].len()
        );
    }
}

#[test]
fn fragments_that_cannot_be_read_for_the_moment_are_not_given_up() {
    let desk = desk_with(&hypercube(6));
    save_a_certified_search(&desk);
    let (log, aside) = (fs::read_link(folders(&desk)[0].join("fragments")).unwrap(), desk.path("aside"));
    let resume = format!("{BY_SEARCH} --certificate proof --resume");
    fs::rename(&log, &aside).unwrap();
    fs::create_dir(&log).unwrap();
    solve(&desk, &resume).complains(2, "cannot read");
    fs::remove_dir(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    assert!(!solve(&desk, &resume).complains(0, "continuing").stderr.contains("lost or damaged"));
}

/// After rounding the star through 4 is best, at 3, but it really costs 5.7. That through 5 costs 4.2.
#[test]
fn a_proof_after_rounding_does_not_cost_a_saved_run_its_cheaper_tree() {
    let edges = "E 1 5 1.1\nE 2 5 1.1\nE 3 5 2\nE 1 4 1.9\nE 2 4 1.9\nE 3 4 1.9";
    let terminals = "SECTION Terminals\nTerminals 3\nT 1\nT 2\nT 3\nEND";
    let desk = desk_with(&format!("SECTION Graph\nNodes 5\nEdges 6\n{edges}\nEND\n{terminals}\nEOF\n"));
    desk.write("good.json", r#"{"edges": [[1, 5], [2, 5], [3, 5]]}"#);
    std::os::unix::fs::symlink("/dev/full", desk.path("full")).unwrap();
    let cost = |flags: &str| {
        solve(&desk, &format!("--round 0 {flags}"))
            .exits(if flags.ends_with("full") { 2 } else { 0 })
            .answer()["cost"]
            .as_f64()
    };
    assert_eq!(cost("--start good.json --certificate full"), Some(4.2));
    assert!(cost("--certificate proof") > Some(4.2));
    assert_eq!(cost("--certificate proof --resume"), Some(4.2));
}

#[test]
fn a_short_solve_writes_nothing_and_a_failed_save_costs_no_answer() {
    let desk = desk_with(PATH_OF_THREE);
    solve(&desk, "").exits(0);
    assert!(folders(&desk).is_empty());
    desk.write("job", ENDLESS);
    let ran = solve(&desk, "--time-limit 0 --save-dir job/impossible").complains(3, "cannot save");
    assert!(ran.answer()["cost"].is_u64() && !ran.stderr.contains("--resume"));
}

#[test]
fn an_old_run_stays_until_its_user_drops_it() {
    let desk = desk_with(ENDLESS);
    search_at_least(&desk, "", 1);
    let old = folders(&desk).remove(0);
    File::open(&old).unwrap().set_modified(SystemTime::now() - Duration::from_secs(400 * 24 * 3600)).unwrap();
    desk.write("job", ENDLESS.replace("seed=1", "seed=2"));
    solve(&desk, "--time-limit 0").exits(3);
    assert!(old.exists());

    let [first, second] = desk.run("saves --json").exits(0).answers().try_into().unwrap();
    assert!(first["days_old"] == 400 && first["file"].as_str().unwrap().ends_with("/job"), "{first}");
    desk.run("saves --drop nothing").complains(2, "names 0 saved runs");
    let left = desk.run(&format!("saves --json --drop {}", &first["run"].as_str().unwrap()[..12])).exits(0);
    assert!(left.answer() == second && !old.exists());
    Ran::from(desk.command("saves --drop").arg("").output().unwrap()).complains(2, "needs the name");
    fs::create_dir(old.with_file_name("not a run")).unwrap();
    desk.run("saves --drop-all").exits(0);
    assert_eq!(folders(&desk), [old.with_file_name("not a run")]);
}

/// With a good tree in `good.json`. Also returns its cost, and the flags of a search that finds neither it nor an end.
fn desk_with_a_good_start() -> (Desk, u64, String) {
    let desk = desk_with(&hypercube_costing(9, |from, to| u64::from(100 + (7 * from * from + 13 * to) % 11)));
    let good = solve(&desk, "--no-save --time-limit 2").exits(3);
    desk.write("good.json", &good.stdout);
    (desk, cost(&good), format!("{BY_LONG_SEARCH},heuristics,weighting,diving,rounding"))
}

fn cost(ran: &Ran) -> u64 {
    ran.answer()["cost"].as_u64().unwrap()
}

#[test]
fn a_start_that_is_given_to_a_continued_run_is_saved() {
    let (desk, good, slowly) = desk_with_a_good_start();
    search_at_least(&desk, &slowly, 10);
    assert!(cost(&solve(&desk, &format!("{slowly} --resume --start good.json --time-limit 0.2"))) <= good);
    assert!(cost(&solve(&desk, &format!("{slowly} --resume --time-limit 0.2"))) <= good);
}

#[test]
fn a_longer_run_with_a_worse_tree_does_not_cost_a_saved_run_its_better_one() {
    let (desk, good, slowly) = desk_with_a_good_start();
    let first = search_at_least(&desk, &format!("{slowly} --start good.json"), 10);
    let afresh = |round| nodes(&solve(&desk, &format!("{slowly} --time-limit {}", 0.1 * 1.5f64.powi(round))));
    assert!((0..16).any(|round| afresh(round) > first));
    assert!(cost(&solve(&desk, &format!("{slowly} --resume --time-limit 0.2"))) <= good);
}

#[test]
fn a_crash_takes_back_no_tree_or_bound_that_was_shown() {
    use std::io::BufRead;
    let desk = desk_with(ENDLESS);
    let mut command = desk.command(&format!("{SOLVE} --json-progress"));
    let mut running = Running(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = std::io::BufReader::new(running.0.stderr.take().unwrap()).lines();
    let answer =
        |line: std::io::Result<String>| serde_json::from_str::<serde_json::Value>(&line.unwrap()).ok();
    let shown = lines.by_ref().filter_map(answer).find(|answer| answer["cost"].is_number()).unwrap();
    drop(running);
    let resumed =
        solve(&desk, "--resume --time-limit 0.001").complains(3, "continuing the saved run").answer();
    assert!(resumed["cost"].as_u64().unwrap() <= shown["cost"].as_u64().unwrap(), "{shown} {resumed}");
    assert!(resumed["lower_bound"].as_u64() >= shown["lower_bound"].as_u64(), "{shown} {resumed}");
}

/// A node outlasts the patience of a stop, so its worker reports a better tree while the last save is being written.
#[test]
fn a_stopped_run_shows_nothing_that_it_has_not_saved() {
    let desk = desk_with("SYNTHETIC nodes=201 seed=1 pace_us=1000000 lures=200 lean=16");
    desk.write("sick.c", include_str!("sick_machine.c"));
    let mut compile = std::process::Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "sick.so", "sick.c", "-ldl"]).current_dir(desk.path(""));
    assert!(compile.status().unwrap().success());
    for millis in [1400, 2400, 3400] {
        let flags = format!("--save-dir data-0/{millis}");
        let mut command = desk.command(&format!("{SOLVE} {flags}"));
        command.env("LD_PRELOAD", desk.path("sick.so")).stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = command.spawn().unwrap();
        sleep(Duration::from_millis(millis));
        eventually("a save", || desk.path(format!("data-0/{millis}")).exists());
        desk.write("disk-hangs", "");
        kill_process(Pid::from_child(&child), Signal::INT).unwrap();
        sleep(Duration::from_millis(1500));
        fs::remove_file(desk.path("disk-hangs")).unwrap();
        let shown = Ran::from(child.wait_with_output().unwrap()).exits(3);
        let resumed = solve(&desk, &format!("{flags} --resume --gap 1")).complains(3, "continuing");
        assert!(cost(&resumed) <= cost(&shown), "{} after {}", resumed.stdout, shown.stdout);
    }
}

#[test]
fn a_kill_does_not_cost_the_search_for_a_certificates_lost_part() {
    let desk = desk_with(&uneven_hypercube());
    let flags = format!("{BY_LONG_SEARCH} --resume --certificate proof");
    std::os::unix::fs::symlink("/dev/full", desk.path("full")).unwrap();
    solve(&desk, &format!("{BY_LONG_SEARCH} --certificate full")).exits(2);
    let folder = folders(&desk).remove(0);
    fs::remove_file(fs::read_link(folder.join("fragments")).unwrap()).unwrap();
    let proved = || fs::metadata(folder.join("fragments")).map_or(0, |file| file.len());
    let saved = || fs::metadata(folder.join("state")).and_then(|file| file.modified()).ok();

    // It stands still until a save is due, and then gets a moment at a time, however fast the solver is.
    let mut command = desk.command(&format!("solve job --threads 1 {flags}"));
    let running = Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let signal = |signal| kill_process(Pid::from_child(&running.0), signal).unwrap();
    let step_until = |what, holds: &dyn Fn() -> bool| {
        eventually(what, || {
            signal(Signal::CONT);
            sleep(Duration::from_millis(10));
            signal(Signal::STOP);
            holds()
        });
    };
    step_until("a part is proved again", &|| proved() > 0);
    for _ in 0..2 {
        let before = saved();
        sleep(Duration::from_secs(2));
        step_until("a save", &|| saved() != before);
        assert!(saved().is_some(), "it ended without a save");
    }
    drop(running);
    let resumed = solve(&desk, &flags).complains(0, "continuing");
    assert!(!resumed.stderr.contains("lost or damaged"), "{}", resumed.stderr);
    assert_eq!(cost(&resumed), UNEVEN_OPTIMUM);
    desk.write("answer.json", resumed.stdout);
    desk.run("check job answer.json --certificate proof").exits(0);
}

#[test]
fn a_run_that_cannot_start_a_thread_saves_the_tree_that_it_shows() {
    let desk = desk_with(&hypercube_costing(9, |from, to| u64::from(100 + (7 * from * from + 13 * to) % 11)));
    desk.write("sick.c", include_str!("sick_machine.c"));
    let mut compile = std::process::Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "sick.so", "sick.c", "-ldl"]).current_dir(desk.path(""));
    assert!(compile.status().unwrap().success());
    desk.write("few-threads-to-presolve", "");
    let mut command = desk.command("solve job --json --threads 3 --time-limit 100");
    let output = command.env("LD_PRELOAD", desk.path("sick.so")).output().unwrap();
    let shown = Ran::from(output).exits(1);
    let resumed = desk.run("solve job --json --threads 3 --resume --gap 1").complains(3, "continuing");
    assert!(cost(&resumed) <= cost(&shown), "{} after {}", resumed.stdout, shown.stdout);
}

#[test]
fn a_run_whose_proof_is_refused_saves_the_tree_that_it_shows_and_no_bound() {
    let desk = desk_with(&uneven_hypercube());
    let mut command = desk.command(&format!("{SOLVE} {BY_LONG_SEARCH}"));
    let shown = Ran::from(command.env("GRIDWISE_TEST_FLAW", "HalfFinishes").output().unwrap()).exits(1);
    assert!(shown.stderr.contains("--resume"), "{}", shown.stderr);
    // Other settings take only the trees, and these would find no good one soon.
    let resumed = solve(&desk, &format!("{BY_LONG_SEARCH},heuristics --resume --gap 1"));
    assert!(cost(&resumed.complains(3, "from the best saved tree")) <= cost(&shown));
    assert_eq!(cost(&solve(&desk, &format!("{BY_LONG_SEARCH} --resume")).exits(0)), UNEVEN_OPTIMUM);
}

#[test]
fn a_proved_run_whose_answer_cannot_be_written_saves_its_tree() {
    let desk = desk_with(PATH_OF_THREE);
    let full = File::options().write(true).open("/dev/full").unwrap();
    Ran::from(desk.command(SOLVE).stdout(full).output().unwrap()).complains(2, "--resume");
    solve(&desk, "--resume").complains(0, "continuing");
}
