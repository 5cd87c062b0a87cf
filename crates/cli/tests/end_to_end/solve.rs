//! The commands that need no fleet.

use crate::harness::{Desk, ENDLESS, Ran, assert_right};
use oracle::Case;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

pub const PATH_OF_THREE: &str = "SECTION Graph\nNodes 3\nEdges 3\nE 1 2 0.1\nE 2 3 0.2\nE 1 3 0.35\nEND\n\
                                 SECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\nEOF\n";

#[test]
fn answers_agree_with_brute_force_and_pass_the_check() {
    let desk = Desk::new();
    for seed in 0..60 {
        let case = Case::any(seed);
        desk.write("case.stp", case.stp());
        let ran = desk.run("solve case.stp --json --threads 2").exits(0);
        assert_right(&case, &ran.answer());
        desk.write("answer.json", ran.stdout);
        desk.run("check case.stp answer.json").exits(0);
    }
}

#[test]
fn decimal_costs_are_exact() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE);
    let printed = desk.run("solve path.gr --json").exits(0).stdout;
    assert!(
        printed.contains(r#""name":"path","status":"optimal","cost":0.3,"lower_bound":0.3,"#),
        "{printed}"
    );
}

#[test]
fn the_check_catches_wrong_answers() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE);
    for (answer, fault) in [
        (json!({"cost": 0.1, "edges": [[1, 2, 0.1]]}), "not connected"),
        (json!({"cost": 0.3, "edges": [[1, 3, 0.3]]}), "no edge"),
        (json!({"cost": 0.3, "edges": [[1, 3, 0.35]]}), "not 0.3"),
        (json!({"cost": 0.35, "edges": [[0, 3, 0.35]]}), "no edge"),
        (
            json!({"cost": 0.35, "edges": [[1, 3, 0.35]], "status": "optimal", "lower_bound": 0.3}),
            "lower bound",
        ),
        (json!({"status": "infeasible"}), "can be joined"),
        (json!({"status": "running", "cost": null, "edges": null}), "no tree"),
    ] {
        desk.write("answer.json", answer.to_string());
        desk.run("check path.gr answer.json").complains(1, fault);
    }
    desk.write("answer.json", "{");
    desk.run("check path.gr answer.json").complains(2, "answer.json");
}

#[test]
fn the_check_takes_no_figure_of_an_answer_on_trust() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE.replace("0.35", "0.29"));
    desk.write("apart.gr", PATH_OF_THREE.replace("Nodes 3", "Nodes 4").replace("T 3", "T 4"));
    let check = |file: &str, name: &str, value| {
        let mut answer = desk.run(&format!("solve {file}.gr --round 1 --json --certificate proof")).answer();
        answer[name] = value;
        desk.write("answer.json", answer.to_string());
        desk.run(&format!("check {file}.gr answer.json --certificate proof"))
    };
    for (file, name, value, fault) in [
        ("path", "gap", json!(0), "the gap is 0.31"),
        ("path", "gap", json!(-5), "the gap is 0.31"),
        ("path", "start", json!({"cost": 0.1, "missing_edges": 0, "added_edges": 0}), "its start"),
        ("path", "rounded", json!({"decimals": 1, "cost": 0.2, "tree": [[1, 2]]}), "the rounded tree"),
        ("apart", "edges", json!([[1, 4, 7]]), "has a tree"),
        ("apart", "gap", json!(0), "a gap"),
    ] {
        check(file, name, value).complains(1, fault);
    }
    for file in ["path", "apart"] {
        assert!(!check(file, "nodes", json!(1)).exits(0).stdout.contains("another file"));
        assert!(check(file, "instance", json!("0")).exits(0).stdout.contains("another file"));
    }
}

#[test]
fn the_check_says_what_it_has_not_checked() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE);
    let finding = |flags: &str, code| {
        let finding = desk.run(&format!("check path.gr answer.json --json {flags}")).exits(code).answer();
        json!([finding["verdict"], finding["optimality_checked"]])
    };
    let dear = json!({"status": "optimal", "cost": 0.35, "lower_bound": 0.35, "edges": [[1, 3, 0.35]]});
    desk.write("answer.json", dear.to_string());
    assert!(desk.run("check path.gr answer.json").exits(0).stdout.contains("Optimality was not checked"));
    assert_eq!(finding("", 0), json!(["feasible", false]));

    let solved = desk.run("solve path.gr --json --certificate proof").exits(0);
    assert_eq!(finding("--certificate proof", 1), json!(["wrong", false]));
    desk.write("answer.json", solved.stdout);
    assert_eq!(finding("--certificate proof", 0), json!(["optimal", true]));

    desk.write("path.gr", PATH_OF_THREE.replace("Nodes 3", "Nodes 4").replace("T 3", "T 4"));
    desk.write("answer.json", r#"{"status": "infeasible"}"#);
    assert_eq!(finding("", 0), json!(["infeasible", true]));
}

#[test]
fn bad_input_names_the_file_and_the_line() {
    let desk = Desk::new();
    for (from, to, line) in [("E 2 3", "E 2 9", 5), ("0.35", "-1", 6), ("Nodes 3", "Nodes 99999999999", 2)] {
        desk.write("bad.gr", PATH_OF_THREE.replace(from, to));
        let ran = desk.run("solve bad.gr --json").complains(2, &format!("bad.gr: line {line}: "));
        assert_eq!(ran.stdout, "");
    }
    desk.run("solve missing.gr").complains(2, "missing.gr");
    desk.run("solve bad.gr --without magic").complains(2, "unknown technique");
    desk.run("solve bad.gr --time-limit soon").exits(2);
}

#[test]
fn an_output_costs_neither_an_input_nor_the_answer() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE);
    desk.run("solve path.gr --certificate ./path.gr").complains(2, "that name would be false");
    desk.write("path", PATH_OF_THREE);
    desk.run("solve path --certificate ./path").complains(2, "is an input");
    desk.run("import --towns other.csv --routes path.gr -o path.gr").complains(2, "is an input");
    assert_eq!(desk.read("path.gr"), PATH_OF_THREE);
    desk.run("solve path.gr --certificate out --csv ./out").complains(2, "two outputs");
    assert_eq!(desk.run("solve path.gr --csv .").complains(2, "is a folder").stdout, "");
    assert_eq!(
        desk.run("solve path.gr --json --csv /dev/full").complains(2, "/dev/full").answer()["cost"],
        0.3
    );
}

fn assert_stopped(ran: Ran, status: &str) {
    let answer = ran.exits(3).answer();
    assert_eq!(answer["status"], status);
    let optimum = search::synthetic::Synthetic::OPTIMUM;
    assert!((answer["lower_bound"].as_u64().unwrap()..=answer["cost"].as_u64().unwrap()).contains(&optimum));
}

#[test]
fn ctrl_c_prints_the_best_so_far() {
    let desk = Desk::new();
    desk.write("endless", ENDLESS);
    let mut command = desk.command("solve endless --json --threads 2");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(child.stderr.take().unwrap()).lines();
    let first = progress.next().unwrap().unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_stopped(child.wait_with_output().unwrap().into(), "cancelled");
    assert!(first.contains("lower bound"), "{first}");
}

#[test]
fn what_is_typed_beats_any_default_that_goes_against_it() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE);
    desk.write("towns.csv", "id,name,lat,lon\na,A,50,9\nb,B,50,9.1\n");
    let import = "import --towns towns.csv --price-per-km 7 -o map.stp";
    desk.run(import).exits(0);
    let asked = std::fs::read(desk.path("map.stp")).unwrap();
    desk.write(
        "flags.toml",
        "verify = true\nno-save = true\nroads = 'r'\nsites = 's'\n[import]\nroutes = 'r'",
    );
    desk.run(&format!("--config flags.toml {import}")).exits(0);
    assert_eq!(std::fs::read(desk.path("map.stp")).unwrap(), asked);

    let solve = |flags: &str, variable: &str| {
        let mut command = desk.command(&format!("solve path.gr --json --config flags.toml {flags}"));
        Ran::from(command.env(variable, "1").output().unwrap()).exits(0).answer()["assurance"].clone()
    };
    assert_eq!(solve("--no-verify --resume", "GRIDWISE_NO_SAVE"), "plain");
    assert_eq!(solve("", "GRIDWISE_NO_VERIFY"), "plain");
    assert_eq!(solve("--verify", "GRIDWISE_NO_VERIFY"), "verify");

    desk.write("flags.toml", "certificate = 'proof'");
    assert_eq!(solve("--no-verify", "GRIDWISE_NO_SAVE"), "plain");
    assert_eq!(solve("", "GRIDWISE_NO_SAVE"), "certify");

    desk.write("flags.toml", "tls-cert = 'cert.pem'");
    desk.run("peer --config flags.toml").complains(2, "--tls-key").complains(2, "come from flags.toml");
}

#[test]
fn a_commands_own_table_beats_a_key_at_the_top_that_goes_against_it() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE);
    let solve = |config: &str| {
        desk.write("flags.toml", config);
        desk.run("solve path.gr --json --config flags.toml").exits(0).answer()["assurance"].clone()
    };
    assert_eq!(solve("verify = true\nresume = true\n[solve]\nno-verify = true\nno-save = true"), "plain");
    assert_eq!(solve("no-verify = true\n[solve]\nno-verify = false"), "verify");
    assert_eq!(solve("no-verify = true\n[solve]\nverify = false"), "plain");

    desk.write("towns.csv", "id,name,lat,lon\na,A,50,9\nb,B,50,9.1\n");
    desk.write("flags.toml", "sites = ['a', 'b']\ndrops = 5\n[import]\ntowns = 'towns.csv'");
    desk.run("import -o map.stp --config flags.toml").exits(0);
}

#[test]
fn flags_come_from_the_environment_or_a_file() {
    let desk = Desk::new();
    desk.write("endless", ENDLESS);
    desk.write("flags.toml", "threads = 1\n[solve]\ntime-limit = 0.1\njson = true\n");
    assert_stopped(desk.run("solve endless --config flags.toml"), "time_limit");

    desk.write("flags.toml", "time_limit = 1e8");
    let mut command = desk.command("solve endless --json --config flags.toml");
    assert_stopped(command.env("GRIDWISE_TIME_LIMIT", "0.1").output().unwrap().into(), "time_limit");

    desk.write("flags.toml", "treads = 1");
    desk.run("solve endless --config flags.toml").complains(2, "`treads` is not a flag");
}

#[test]
fn secrets_are_private_and_never_overwritten_by_accident() {
    let desk = Desk::new();
    desk.run("init keys --sites a,b,c").exits(0);
    for file in ["keys/fleet.toml", "keys/client.toml"] {
        assert_eq!(desk.path(file).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let before = desk.read("keys/fleet.toml");
    desk.run("init keys --sites a,b,c").complains(2, "--rekey");
    assert_eq!(desk.read("keys/fleet.toml"), before);
    desk.write("client.toml", "a planner's only copy");
    desk.run("init . --sites a").complains(2, "client.toml exists");
    desk.run("init other --sites a,a").complains(2, "twice");
}

#[test]
fn a_reader_that_has_gone_causes_no_panic() {
    let desk = Desk::new();
    desk.write("path.gr", PATH_OF_THREE);
    desk.write("table.csv", "file\npath.gr");
    for words in ["solve path.gr", "sim", "bench table.csv"] {
        let (_, closed) = std::io::pipe().unwrap();
        let ran = Ran::from(desk.command(words).stdout(closed).output().unwrap());
        assert!(!ran.stderr.contains("panicked"), "{words}: {}", ran.stderr);
    }
}

#[test]
fn completions_know_the_flags() {
    assert!(Desk::new().run("completions bash").exits(0).stdout.contains("--time-limit"));
}

#[test]
fn a_limit_ends_a_solve_that_is_still_reading_its_file() {
    let desk = Desk::new();
    let (endless, _writer) = std::io::pipe().unwrap();
    let mut command = desk.command("solve /dev/stdin --json --time-limit 0");
    let answer = Ran::from(command.stdin(endless).output().unwrap()).exits(3).answer();
    assert!(answer["status"] == "time_limit" && answer["cost"].is_null(), "{answer}");
}
