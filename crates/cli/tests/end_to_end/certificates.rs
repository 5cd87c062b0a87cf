//! Certificates, from one machine and from a fleet that loses parts of them.

use crate::harness::{Desk, Fleet, assert_right, eventually};
use oracle::Case;
use std::fs;

const CHECK: &str = "check job.stp answer.json --certificate proof";

/// Presolve and the stronger bounds would prove a small hypercube before any search, and leave no fragments.
pub const BY_SEARCH: &str = "--without presolve,cut-lp,flow-bound,cover-bound,parent-bound";

/// Its terminals are every other corner. The star bound is weak on it, so the search has to branch.
pub fn hypercube(dimension: u32) -> String {
    hypercube_costing(dimension, |_, _| 1)
}

/// With [`BY_LONG_SEARCH`] it takes thousands of nodes, so that every peer of a small fleet gets some.
pub fn uneven_hypercube() -> String {
    hypercube_costing(6, |from, to| u64::from(100 + (7 * from * from + 13 * to) % 11))
}

pub const UNEVEN_OPTIMUM: u64 = 4013;
pub const BY_LONG_SEARCH: &str =
    "--without presolve,cut-lp,flow-bound,cover-bound,parent-bound,star-bound,reduced-costs";

pub fn hypercube_costing(dimension: u32, cost: fn(u32, u32) -> u64) -> String {
    let corners = 0..1u32 << dimension;
    let edges = corners.clone().flat_map(|from| (0..dimension).map(move |bit| (from, from ^ 1 << bit)));
    let terminals = corners.filter(|corner| corner.count_ones() % 2 == 0).collect();
    Case {
        vertices: 1 << dimension,
        edges: edges.filter(|(from, to)| from < to).map(|(from, to)| (from, to, cost(from, to))).collect(),
        terminals,
        decimals: 0,
    }
    .stp()
}

#[test]
fn prizes_groups_and_roots_are_certified_with_and_without_rounding() {
    let desk = Desk::new();
    for seed in 0..30 {
        let mut request = oracle::Request::small(seed);
        request.case.decimals = 1;
        desk.write("job.stp", request.stp());
        for flags in ["--round 0", ""] {
            let solved = desk.run(&format!("solve job.stp --json --certificate proof {flags}")).exits(0);
            let cost = request.case.parse_cost(&solved.answer()["cost"].to_string());
            assert!(
                cost == request.optimum() || !flags.is_empty() && cost > request.optimum(),
                "seed {seed}"
            );
            desk.write("answer.json", solved.stdout);
            desk.run(CHECK).exits(0);
        }
    }
}

#[test]
fn a_certificate_proves_its_answer_and_no_other() {
    let desk = Desk::new();
    for case in (0..30).map(Case::any) {
        desk.write("job.stp", case.stp());
        let solved = desk.run("solve job.stp --json --certificate proof").exits(0);
        assert_right(&case, &solved.answer());
        assert_eq!(solved.answer()["assurance"], "certify");
        desk.write("answer.json", solved.stdout);
        desk.run(CHECK).exits(0);
    }
    let triangle = Case {
        vertices: 3,
        edges: vec![(0, 1, 2), (1, 2, 2), (0, 2, 3)],
        terminals: vec![0, 2],
        decimals: 0,
    };
    desk.write("job.stp", triangle.stp());
    desk.write("answer.json", r#"{"status": "optimal", "cost": 4, "edges": [[1, 2, 2], [2, 3, 2]]}"#);
    desk.run(CHECK).complains(1, "for another file");
    desk.run("solve job.stp --certificate proof").exits(0);
    desk.run(CHECK).complains(1, "not the optimum");
}

#[test]
fn answers_are_verified_unless_that_is_declined() {
    let fleet = Fleet::of("a");
    fleet.desk.write("job.stp", hypercube(4));
    for (flag, assurance) in [("", "verify"), ("--verify", "verify"), ("--no-verify", "plain")] {
        let alone = fleet.desk.run(&format!("solve job.stp --json {flag}"));
        for ran in [alone, fleet.ask(&format!("submit job.stp --wait {flag}"))] {
            assert_eq!(ran.exits(0).answer()["assurance"], assurance, "{flag}");
        }
    }
    let (_, reply) = fleet.http(0, "POST /v1/jobs", hypercube(3).as_bytes());
    assert!(reply.contains(r#""assurance":"verify""#), "{reply}");
}

#[test]
fn every_reduction_of_a_map_has_a_witness() {
    let desk = Desk::new();
    desk.run("generate --towns 20 --junctions 3000 -o map.stp").exits(0);
    let solved = desk.run("solve map.stp --threads 1 --without subsets").exits(0);
    assert!(!solved.stderr.contains("for want of a witness"), "{}", solved.stderr);
}

#[test]
fn a_proof_that_outgrows_its_limit_does_not_cost_the_answer() {
    let desk = Desk::new();
    desk.write("job.stp", hypercube(6));
    let solved = desk
        .run(&format!("solve job.stp {BY_SEARCH} --json --certificate proof --proof-limit 100"))
        .complains(2, "outgrew");
    assert_eq!((&solved.answer()["cost"], &solved.answer()["assurance"]), (&39.into(), &"verify".into()));
    assert!(!desk.path("proof").exists());
}

#[test]
fn a_fleet_searches_again_what_it_has_lost_of_a_proof() {
    let mut fleet = Fleet::of("abc");
    fleet.desk.write("job.stp", hypercube(6));
    let answer = fleet.ask(&format!("submit job.stp {BY_SEARCH} --certify --wait")).exits(0).answer();
    let job = answer["job"].as_str().unwrap();
    let certify_at = |fleet: &Fleet, peer| {
        let result = fleet.ask_at(&fleet.api(peer), &format!("result {job} --certificate proof")).exits(0);
        fleet.desk.write("answer.json", result.stdout);
        fleet.desk.run(CHECK).exits(0);
        fs::remove_file(fleet.desk.path("proof")).unwrap();
    };
    let shelves = |fleet: &Fleet| [0, 1, 2].map(|peer| fleet.desk.path(format!("data-{peer}/proofs/{job}")));
    certify_at(&fleet, 0);
    assert!(fleet.desk.read("log-0").contains("collected the proof"));

    let files = shelves(&fleet).into_iter().flat_map(fs::read_dir).flatten().map(|file| file.unwrap().path());
    for log in files.filter(|file| file.extension().unwrap() != "0") {
        let bytes = fs::read(&log).unwrap();
        fs::write(log, &bytes[..bytes.len() / 2]).unwrap();
    }
    fleet.wipe(0);
    certify_at(&fleet, 1);

    shelves(&fleet).into_iter().for_each(|shelf| _ = fs::remove_dir_all(shelf));
    certify_at(&fleet, 2);
}

#[test]
fn the_whole_fleet_searches_the_gaps_of_a_proof_and_may_lose_a_peer_meanwhile() {
    let mut fleet = Fleet::of("aaabbc");
    fleet.desk.write("job.stp", uneven_hypercube());
    let answer = fleet.ask(&format!("submit job.stp {BY_LONG_SEARCH} --certify --wait")).exits(0).answer();
    let job = answer["job"].as_str().unwrap();
    let entries =
        |directory| fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    let shelves: Vec<_> = (0..6).map(|peer| fleet.desk.path(format!("data-{peer}/proofs"))).collect();
    let logs = |peer: usize| {
        let files = entries(shelves[peer].clone()).flat_map(entries);
        files.filter(|file| file.extension().is_some_and(|boot| boot != "0")).collect::<Vec<_>>()
    };
    (0..6).flat_map(logs).for_each(|log| fs::remove_file(log).unwrap());

    fleet.http(0, &format!("POST /v1/jobs/{job}/certificate"), b"");
    let mut helper = None;
    eventually("another peer searches a gap", || {
        helper = (1..6).find(|&peer| !logs(peer).is_empty());
        helper.is_some()
    });
    fleet.kill(helper.unwrap());
    let result = fleet.ask_at(&fleet.api(0), &format!("result {job} --certificate proof")).exits(0);
    assert_eq!(result.answer()["cost"], UNEVEN_OPTIMUM);
    fleet.desk.write("answer.json", result.stdout);
    fleet.desk.run(CHECK).exits(0);
    eventually("the gaps' job is forgotten", || {
        (0..6).all(|peer| Some(peer) == helper || logs(peer).is_empty())
    });
}

#[test]
fn a_forgotten_job_takes_its_certificate_along() {
    let fleet = Fleet::of("a");
    fleet.desk.write("job.stp", hypercube(6));
    let answer = fleet.ask(&format!("submit job.stp {BY_SEARCH} --certify --wait")).exits(0).answer();
    let job = answer["job"].as_str().unwrap();
    fleet.ask("result job --certificate proof").exits(0);
    fleet.ask("forget job").exits(0);
    eventually("it is gone", || {
        let is_refused = fleet.http(0, &format!("POST /v1/jobs/{job}/certificate"), b"").0 == 409;
        is_refused && !fleet.desk.path(format!("data-0/proofs/{job}")).exists()
    });
}

fn files(fleet: &Fleet) -> usize {
    let names = fs::read_dir(fleet.desk.path("data-0")).unwrap().map(|file| file.unwrap().path());
    names.filter(|name| name.extension().is_some_and(|kind| kind == "file")).count()
}

/// Its last peer collects the proof of this job, and has submitted the gaps.
fn fleet_searching_gaps() -> (Fleet, String) {
    let fleet = Fleet::of("abc");
    fleet.desk.write("job.stp", uneven_hypercube());
    let answer = fleet.ask(&format!("submit job.stp {BY_LONG_SEARCH} --certify --wait")).exits(0).answer();
    let job = answer["job"].as_str().unwrap();
    let shelves = (0..3).flat_map(|peer| fs::read_dir(fleet.desk.path(format!("data-{peer}/proofs/{job}"))));
    let shelved = shelves.flatten().map(|file| file.unwrap().path());
    shelved.filter(|file| file.extension().unwrap() != "0").for_each(|log| fs::remove_file(log).unwrap());
    fleet.http(2, &format!("POST /v1/jobs/{job}/certificate"), b"");
    eventually("the gaps are a job", || files(&fleet) == 2);
    (fleet, job.to_owned())
}

#[test]
fn a_collector_that_ends_without_a_quorum_forgets_its_job_later() {
    let (mut fleet, job) = fleet_searching_gaps();
    (0..2).for_each(|peer| fleet.kill(peer));
    eventually("the round is over", || fleet.desk.read("log-2").contains("proof's gaps"));
    (0..2).for_each(|peer| fleet.start(peer));
    eventually("only the proved job is left", || {
        let (status, jobs) = fleet.http(0, "GET /v1/jobs", b"");
        status == 200 && jobs.contains(&job) && !jobs.contains("gaps_of") && files(&fleet) == 1
    });
}

#[test]
fn a_forgotten_job_takes_along_the_job_that_a_dead_collector_left() {
    let (mut fleet, job) = fleet_searching_gaps();
    fleet.kill(2);
    fleet.ask(&format!("forget {job}")).exits(0);
    eventually("no copy is left", || files(&fleet) == 0);
}

#[test]
fn a_forgotten_jobs_plan_is_served_no_more() {
    let fleet = Fleet::of("a");
    fleet.desk.write("job.stp", hypercube(3));
    let answer = fleet.ask("submit job.stp --wait").exits(0).answer();
    let job = answer["job"].as_str().unwrap();
    let get = |route: &str| fleet.http(0, &format!("GET /v1/watch{route}"), b"").0;
    let routes = [format!("/{job}/plan?format=csv"), format!("/{job}/timeline")];
    eventually("it is served", || get("") == 200 && routes.iter().all(|route| get(route) == 200));
    fleet.ask("forget job").exits(0);
    assert_eq!(routes.map(|route| get(&route)), [409; 2]);
}

#[test]
fn a_fleet_says_why_it_has_no_certificate() {
    let mut fleet = Fleet::stopped("a");
    fleet.spawn(0, &format!("{} --proof-limit 100", fleet.peer_command(0)));
    fleet.desk.write("job.stp", hypercube(6));
    for (assurance, reason) in [("verify", "without --certify"), ("certify", "outgrew")] {
        let answer = fleet.ask(&format!("submit job.stp {BY_SEARCH} --{assurance} --wait")).exits(0).answer();
        assert_eq!((&answer["cost"], &answer["assurance"]), (&39.into(), &assurance.into()));
        let result = fleet.ask(&format!("result {} --certificate proof", answer["job"].as_str().unwrap()));
        assert_eq!(result.complains(4, reason).answer()["cost"], 39);
    }
}
