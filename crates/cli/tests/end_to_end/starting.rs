//! `--start`: no answer is worse than the tree that was given.

use crate::harness::{Desk, Fleet};
use crate::http::insist;
use oracle::Case;
use serde_json::{Value, json};

const CHECK: &str = "check job.stp answer.json --certificate proof";

fn file(edges: &str, terminals: &[u32]) -> String {
    let terminals: Vec<_> = terminals.iter().map(|terminal| format!("T {terminal}\n")).collect();
    let lines: Vec<_> = edges.split(", ").map(|edge| format!("E {edge}\n")).collect();
    format!(
        "SECTION Graph\nNodes 9\nEdges {}\n{}END\nSECTION Terminals\nTerminals {}\n{}END\nEOF\n",
        lines.len(),
        lines.concat(),
        terminals.len(),
        terminals.concat()
    )
}

/// The star costs 9, and shortest paths give a tree of 10.
fn star() -> String {
    file("1 2 5, 2 3 5, 1 3 5, 1 4 3, 2 4 3, 3 4 3", &[1, 2, 3])
}

/// Its costs are all wrong.
const STAR: &str = r#"{"cost": 1, "edges": [[4, 1, 0], [2, 4, 0], [3, 4]]}"#;

/// Rounded to whole numbers, the way through 2 looks the cheaper, and the parallel edges look alike.
fn misleading() -> String {
    file("1 2 1.9, 2 3 1.9, 1 3 3.9, 1 3 3.1", &[1, 3])
}

fn assert_checks(desk: &Desk, answer: &Value, check: &str) {
    desk.write("answer.json", answer.to_string());
    desk.run(check).exits(0);
}

#[test]
fn a_start_is_priced_afresh_and_mended() {
    let desk = Desk::new();
    desk.write("job.stp", star());
    desk.write("start.json", STAR);
    let answer = desk.run("solve job.stp --start start.json --json --certificate proof").exits(0).answer();
    assert_eq!(answer["start"], json!({"cost": 9, "missing_edges": 0, "added_edges": 0}));
    assert_checks(&desk, &answer, CHECK);

    desk.write("job.stp", file("1 2 5, 1 4 3, 2 4 3, 3 5 1, 5 4 1, 3 2 8", &[1, 2, 3]));
    desk.write("start.json", r#"{"edges": [[1, 4], [2, 4], [3, 4], [4, 4000000]]}"#);
    let solved = desk.run("solve job.stp --start start.json --verify").exits(0);
    assert!(
        solved.stdout.contains("started from cost 8 (2 of its edges missing, 2 added)"),
        "{}",
        solved.stdout
    );

    desk.write("job.stp", file("1 4 3", &[1, 2]));
    assert_eq!(desk.run("solve job.stp --start start.json --json").exits(0).answer()["status"], "infeasible");
    for (start, fault) in [(r#"{"edges": null}"#, "has no tree"), (r#"{"edges": [[1]]}"#, "start.json")] {
        desk.write("start.json", start);
        desk.run("solve job.stp --start start.json").complains(2, fault);
    }
}

#[test]
fn rounding_does_not_make_an_answer_worse_than_its_start() {
    let desk = Desk::new();
    desk.write("job.stp", misleading());
    desk.write("start.json", r#"{"edges": [[1, 3]]}"#);
    assert_eq!(desk.run("solve job.stp --round 0 --json").exits(0).answer()["cost"], 3.8);
    let solved = desk.run("solve job.stp --round 0 --start start.json --json --certificate proof").exits(0);
    assert_eq!(solved.answer()["edges"], json!([[1, 3, 3.1]]));
    assert_checks(&desk, &solved.answer(), CHECK);
}

/// The even corners of a cube of eight dimensions are terminals.
fn hypercube() -> String {
    let ends = (0..256u32).flat_map(|from| (0..8).map(move |bit| (from, from | 1 << bit)));
    let edges = ends.filter(|(from, to)| from != to).map(|(from, to)| (from, to, 1)).collect();
    let terminals = (0..256u32).filter(|corner| corner.count_ones() % 2 == 0).collect();
    Case { vertices: 256, edges, terminals, decimals: 0 }.stp()
}

#[test]
fn a_fleet_shows_the_start_before_any_work_and_proves_the_file_without_it() {
    let fleet = Fleet::of("abc");
    fleet.desk.write("job.stp", hypercube());
    fleet.desk.write("start.json", fleet.desk.run("solve job.stp --json").exits(0).stdout);
    let flags = "--start start.json --time-limit 0 --without heuristics,cover-bound,star-bound";
    let stopped = fleet.ask(&format!("submit job.stp {flags} --wait")).exits(3).answer();
    for answer in [&stopped, &fleet.desk.run(&format!("solve job.stp {flags} --json")).exits(3).answer()] {
        assert_eq!((&answer["status"], &answer["cost"]), (&json!("time_limit"), &json!(148)));
        assert_checks(&fleet.desk, answer, "check job.stp answer.json");
    }
    let job = stopped["job"].as_str().unwrap();
    let (_, brief) = insist(&fleet, 1, &format!("GET /v1/jobs/{job}?edges=false&seen=148"), b"");
    assert!(brief.contains(r#""time_limit","cost":148,"#), "{brief}");
    assert_eq!(fleet.ask(&format!("resume {job} --time-limit 0")).exits(0).answer()["cost"], 148);

    fleet.desk.write("job.stp", star());
    fleet.desk.write("start.json", STAR);
    let submitted = fleet.ask("submit job.stp --start start.json --wait --certify").exits(0).answer();
    let proved =
        fleet.ask(&format!("result {} --certificate proof", submitted["job"].as_str().unwrap())).exits(0);
    assert_checks(&fleet.desk, &proved.answer(), CHECK);

    let body = format!("SECTION Start\nE 1 3\nEND\n{}", misleading());
    let (_, submitted) = insist(&fleet, 0, "POST /v1/jobs?round=0", body.as_bytes());
    let job = serde_json::from_str::<Value>(&submitted).unwrap()["job"].as_str().unwrap().to_owned();
    let answer = fleet.ask(&format!("result {job} --wait")).exits(0).answer();
    assert_eq!((&answer["status"], &answer["cost"]), (&json!("optimal_rounded"), &json!(3.1)));
    assert_eq!(
        fleet.http(0, "POST /v1/jobs", format!("SECTION Start\nE 1\nEND\n{}", star()).as_bytes()).0,
        400
    );
}
