//! Real peers under the lab's faults. The searches are paced by sleeping, so a scenario fits on one core.

use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, iter, thread};

const SCENARIOS: &[&str] = &[
    "random-kills",
    "three-way-partition",
    "broken-links",
    "site-wiped",
    "blackout",
    "paused-site",
    "old-disk",
    "lone-survivor",
    "sick-peers",
];

fn gridwise(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gridwise"));
    command.args(arguments.split(' '));
    command
}

fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned()
}

/// `.ci/run` must play everything. Elsewhere a machine may lack namespaces, and that is said past the tests' capture.
fn not_played(name: &str) -> Result<(), String> {
    let notice = format!("NOT PLAYED: {name} cuts links, and this machine allows no network namespaces\n");
    std::io::stderr().write_all(notice.as_bytes()).unwrap();
    if std::env::var_os("GRIDWISE_TEST_ALL").is_some() { Err(notice) } else { Ok(()) }
}

/// A failed run keeps its folder, which the output names.
fn play(name: &str) -> Result<(), String> {
    let scenario = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    let mut dir = tempfile::tempdir().unwrap();
    let run = |arguments| gridwise(arguments).arg(&scenario).arg("--out").arg(dir.path()).output().unwrap();
    let mut output = run("lab run --json");
    if printed(&output).contains("cannot shape links") {
        fs::remove_dir_all(&dir).unwrap();
        output = run("lab run --json --unshaped");
        if printed(&output).contains("this scenario cuts links") {
            return not_played(name);
        }
    }
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let whole_tree = |job: &Value| job["status"] == "optimal" && job["tree_nodes"] == job["known_nodes"];
    let proved = report["jobs"].as_array().is_some_and(|jobs| jobs.iter().all(whole_tree));
    let shows_a_bug = report["expected_failures"][0].is_string();
    let passed = output.status.success() && (shows_a_bug || proved && report["load_jobs"].as_u64() > Some(0));
    dir.disable_cleanup(!passed);
    if passed { Ok(()) } else { Err(printed(&output)) }
}

#[test]
fn no_promise_is_broken_in_any_scenario() {
    // Their timeouts, and the check of throughput, presume that the workers can keep their pace.
    let cores = thread::available_parallelism().unwrap().get();
    let next = AtomicUsize::new(0);
    let in_turn =
        || Vec::from_iter(iter::from_fn(|| SCENARIOS.get(next.fetch_add(1, Relaxed))).map(|name| play(name)));
    let played: Vec<_> = thread::scope(|scope| {
        let runs: Vec<_> = (0..cores).map(|_| scope.spawn(in_turn)).collect();
        runs.into_iter().flat_map(|run| run.join().unwrap()).collect()
    });
    assert_eq!(played.len(), SCENARIOS.len());
    let failures: Vec<_> = played.into_iter().filter_map(Result::err).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn a_fault_that_finds_nobody_fails_its_scenario_unless_that_is_expected() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = "timeout = 120
        settle = 0
        fleet = { peers_per_site = 1 }
        jobs = [{ name = 'tree', synthetic = { nodes = 11 } }]
        faults = [{ steps = ['pick 1 of leaves', 'kill', 'start'] }]
        expected_failure = { page = 'bug.md', shows_as = ['step 1 '] }";
    fs::write(dir.path().join("vain.toml"), scenario).unwrap();
    let output =
        gridwise("lab run vain.toml --unshaped --json --out run").current_dir(&dir).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    assert_eq!(output.status.code(), Some(1), "{}", printed(&output));
    assert_eq!(report["failures"], json!(["step 2 of a fault found no peer"]));
    assert_eq!(report["expected_failures"], json!(["step 1 of a fault found no peer (bug.md)"]));
}

/// Three peers in three sites, and their description.
fn lab_up(dir: &Path) -> (Child, Value) {
    let mut up = gridwise("lab up --json --trace --peers-per-site 1 --dir fleet");
    let mut lab = up.current_dir(dir).env("TMPDIR", dir).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(lab.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (lab, serde_json::from_str(&line).unwrap())
}

#[test]
fn a_fleet_that_the_lab_did_not_start_is_judged_by_its_fault_log() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let (mut lab, fleet) = lab_up(dir);
    let peer = |peer: &Value| format!("{}={}", peer["site"], peer["api"]).replace('"', "");
    let peers: Vec<_> = fleet["peers"].as_array().unwrap().iter().map(peer).collect();
    let jobs =
        "timeout = 120\nhold = 3\n[[jobs]]\nname = 'tree'\nsynthetic = { nodes = 1001, pace_us = 1000 }";
    fs::write(dir.join("jobs.toml"), jobs).unwrap();
    let micros = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros();
    let record =
        format!("lab record jobs.toml --out run --client fleet/client.toml --peer {}", peers.join(","));
    let recorded = gridwise(&record).current_dir(dir).output().unwrap();
    lab.kill().unwrap();
    lab.wait().unwrap();
    assert!(recorded.status.success(), "{}", printed(&recorded));
    fs::rename(dir.join("fleet/traces"), dir.join("run/traces")).unwrap();
    let report = || {
        let output = gridwise("lab report run --json").current_dir(dir).output().unwrap();
        (output.status.code(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };

    let (code, calm) = report();
    assert!(code == Some(0) && calm["nodes"].as_u64() >= Some(1001), "{calm}");
    assert!(calm["shaped"] == false && calm["link_mbit_mean"].is_null(), "{calm}");

    // Had the sites really been cut apart, nothing could have been acknowledged.
    let links = r#"[["a","b"], ["b","a"], ["a","c"], ["c","a"], ["b","c"], ["c","b"]]"#;
    fs::write(
        dir.join("run/faults.jsonl"),
        format!(r#"{{"t": {micros}, "event": "cut", "links": {links}}}"#),
    )
    .unwrap();
    let (code, cut) = report();
    assert!(code == Some(1) && cut["promises_broken"].to_string().contains("two_sites"), "{cut}");
}

#[test]
fn no_peer_outlives_a_lab_that_is_killed() {
    let temporary = tempfile::tempdir().unwrap();
    let (mut lab, fleet) = lab_up(temporary.path());
    // A process that has ended has no command line, even before it is reaped.
    let runs =
        |peer: &&Value| fs::read(format!("/proc/{}/cmdline", peer["pid"])).is_ok_and(|line| !line.is_empty());
    let running = || fleet["peers"].as_array().unwrap().iter().filter(runs).count();
    assert_eq!(running(), 3);
    lab.kill().unwrap();
    lab.wait().unwrap();
    let killed = Instant::now();
    while running() > 0 {
        assert!(killed.elapsed() < Duration::from_secs(30), "peers are still running");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn the_benchmark_catches_an_answer_that_differs_from_the_table() {
    let dir = tempfile::tempdir().unwrap();
    let case = oracle::Case::tied(1);
    let optimum = case.optimum().unwrap();
    let (right, wrong) = (case.format_cost(optimum), case.format_cost(optimum + 1));
    let table = format!("suite,file,optimum\nright,case.stp,{right}\nwrong,case.stp,{wrong}\n");
    fs::write(dir.path().join("case.stp"), case.stp()).unwrap();
    fs::write(dir.path().join("table.csv"), table).unwrap();
    for (arguments, code, summary) in [
        ("--suite right", 0, "proved 1 of 1, 0 wrong"),
        ("--suite right --local-fleet 3x1 --kills 1 --kill-every 0.01", 0, "proved 1 of 1, 0 wrong"),
        ("--local-fleet 3x1 --together", 1, "proved 1 of 2, 1 wrong"),
        ("--local-fleet 3x1 --users 2 --over 0.5 --pollers 2", 1, "proved 1 of 2, 1 wrong"),
        ("--parallel 2", 1, "proved 1 of 2, 1 wrong"),
    ] {
        let output = gridwise(&format!("bench table.csv {arguments}")).current_dir(&dir).output().unwrap();
        let text = printed(&output);
        assert!(
            output.status.code() == Some(code) && text.lines().last().unwrap().starts_with(summary),
            "{text}"
        );
    }
}
