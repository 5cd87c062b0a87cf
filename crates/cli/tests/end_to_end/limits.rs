//! What one job or one request may cost the others at a peer.
#![cfg(target_os = "linux")]

use crate::certificates::hypercube_costing;
use crate::harness::{Fleet, eventually, request};
use crate::memory::{peak_kib, peak_mib};
use crate::solve::PATH_OF_THREE;
use rand::{RngCore, SeedableRng};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

pub fn start(fleet: &mut Fleet, peer: usize, mib: u64) {
    fleet.spawn(peer, &format!("{} --join {} --memory {mib}M", fleet.peer_command(peer), fleet.address(0)));
}

pub fn peer_of(mib: u64) -> Fleet {
    let mut fleet = Fleet::stopped("a");
    start(&mut fleet, 0, mib);
    prove(&fleet, PATH_OF_THREE, "");
    fleet
}

fn submit(fleet: &Fleet, file: &str, flags: &str) -> String {
    fleet.desk.write("job.stp", file);
    fleet.ask(&format!("submit job.stp {flags}")).exits(0).answer()["job"].as_str().unwrap().to_owned()
}

pub fn prove(fleet: &Fleet, file: &str, flags: &str) -> String {
    submit(fleet, file, &format!("{flags} --wait"))
}

/// It is ready to be asked for as a plan.
pub fn watched(fleet: &Fleet, file: &str) -> String {
    let job = prove(fleet, file, "--no-verify");
    eventually("it is watched", || {
        let overview: Value = serde_json::from_str(&fleet.http(0, "GET /v1/watch", b"").1).unwrap();
        let mut jobs = overview["jobs"].as_array().into_iter().flatten();
        jobs.any(|one| one["job"] == job && one["answer"]["status"] == "optimal")
    });
    job
}

fn has_ended_within(fleet: &Fleet, job: &str, seconds: u32) -> bool {
    fleet.http(0, &format!("GET /v1/jobs/{job}?wait={seconds}"), b"").1.contains("\"optimal\"")
}

pub fn path(vertices: u32, cost: &str, terminals: &[u32], legend: &[Value]) -> String {
    let legend: String = legend.iter().map(|entry| format!("#map {entry}\n")).collect();
    let edges: String = (1..vertices).map(|from| format!("E {from} {} {cost}\n", from + 1)).collect();
    let (count, terminals) =
        (terminals.len(), String::from_iter(terminals.iter().map(|one| format!("T {one}\n"))));
    format!(
        "{legend}SECTION Graph\nNodes {vertices}\nEdges {}\n{edges}END\nSECTION Terminals\nTerminals {count}\n{terminals}END\nEOF\n",
        vertices - 1
    )
}

fn hard(dimension: u32) -> String {
    hypercube_costing(dimension, |from, to| u64::from(100 + (7 * from * from + 13 * to) % 11))
}

#[track_caller]
fn assert_within(fleet: &Fleet, peer: usize, mib: u64) {
    assert!(peak_mib(fleet, peer) <= mib, "over its memory: {} MiB of {mib}", peak_mib(fleet, peer));
}

/// The flow bound's tables have a number for each terminal and each vertex or edge: 80 MiB for this file of 140 KiB.
#[test]
fn a_bound_whose_tables_do_not_fit_is_not_let_past_the_memory() {
    for mib in [64, 90] {
        let fleet = peer_of(mib);
        let job = submit(&fleet, &hard(11), "--without presolve,cut-lp,parent-bound");
        fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
        assert_within(&fleet, 0, mib);
    }
}

fn peer_of_many_threads(mib: u64) -> Fleet {
    let mut fleet = Fleet::stopped("a");
    let peer = fleet.peer_command(0).replace("--threads 1", "--threads 32");
    fleet.spawn(0, &format!("{peer} --join {} --memory {mib}M", fleet.address(0)));
    fleet
}

#[test]
fn many_threads_that_begin_together_stay_within_the_memory() {
    let fleet = peer_of_many_threads(120);
    let job = submit(&fleet, &hard(14), "--without presolve");
    fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
    assert_within(&fleet, 0, 120);
}

/// The first round of its LP takes a peer from about 95 MiB to 145.
#[test]
fn a_round_of_the_lp_that_does_not_fit_is_not_let_past_the_memory() {
    let fleet = peer_of(138);
    let job = submit(&fleet, &hard(14), "--without presolve");
    fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
    assert_within(&fleet, 0, 138);
}

/// With 12 terminals, and costs that few reductions can tell apart.
fn grid(side: u32) -> String {
    let mut random = rand_pcg::Pcg64::seed_from_u64(1);
    let vertices = side * side;
    let across = (0..vertices).filter(|from| from % side > 0).map(|from| (from - 1, from));
    let ends = across.chain((side..vertices).map(|to| (to - side, to)));
    let edges = ends.map(|(from, to)| (from, to, 100 + random.next_u64() % 11)).collect();
    let terminals = (0..12).map(|_| random.next_u32() % vertices).collect();
    oracle::Case { vertices: vertices as usize, edges, terminals, decimals: 0 }.stp()
}

/// The cuts of a random graph have no place, so every shard of its LP holds most arcs, and each pair is told of each.
#[test]
fn shards_that_share_most_arcs_are_not_let_past_the_memory() {
    let (mut random, vertices) = (rand_pcg::Pcg64::seed_from_u64(1), 12_000);
    let mut edge = |to: u32| (random.next_u32() % to, to, 100 + random.next_u64() % 11);
    let edges = (1..vertices).flat_map(|to| [to; 6]).map(&mut edge).collect();
    let terminals = (0..100).map(|_| random.next_u32() % vertices).collect();
    let file = oracle::Case { vertices: vertices as usize, edges, terminals, decimals: 0 }.stp();
    let fleet = peer_of(230);
    let job = submit(&fleet, &file, "--without presolve");
    fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
    assert_within(&fleet, 0, 230);
}

#[test]
fn the_first_node_of_the_cover_bound_is_not_let_past_the_memory() {
    let fleet = peer_of(80);
    let job = submit(&fleet, &grid(180), "--without presolve,cut-lp,flow-bound,star-bound");
    fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
    assert_within(&fleet, 0, 80);
}

/// Each of the two takes over half of what is there for jobs.
#[test]
fn a_job_is_not_failed_for_the_cursor_that_another_has_left() {
    let fleet = peer_of(190);
    let other = submit(&fleet, &hard(11), "--without presolve,cut-lp,parent-bound");
    eventually("it has its tables", || peak_mib(&fleet, 0) > 90);
    fleet.ask(&format!("cancel {other}"));
    prove(&fleet, &grid(180), "");
}

#[test]
fn threads_that_presolve_together_stay_within_the_memory() {
    for (file, mib) in [(hard(14), 110), (grid(180), 84)] {
        let fleet = peer_of_many_threads(mib);
        let job = submit(&fleet, &file, "");
        fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
        assert_within(&fleet, 0, mib);
    }
}

/// The peer may refuse it before it has read it all.
pub fn post_large(fleet: &Fleet, target: &str, body: &[u8]) {
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: {}", fleet.token(), body.len());
    let mut socket = request(&fleet.api(0), &format!("POST {target}"), &headers, b"");
    let _ = std::io::Write::write_all(&mut socket, body);
    let _ = std::io::Read::read_to_end(&mut socket, &mut Vec::new());
}

#[test]
fn an_upload_that_does_not_compress_stays_within_the_memory() {
    let (fleet, mut noise) = (peer_of(512), vec![0; 176 << 20]);
    rand_pcg::Pcg64::seed_from_u64(1).fill_bytes(&mut noise);
    post_large(&fleet, "/v1/jobs", &noise);
    assert_within(&fleet, 0, 512);
}

#[test]
fn a_what_if_request_stays_within_the_memory() {
    let fleet = peer_of(256);
    let far = prove(&fleet, &path(3, "1", &[1, 3], &[json!({"town": [50_000_000, "x", "X"]})]), "");
    let target = format!("/v1/jobs/{far}/what-if");
    post_large(&fleet, &target, br#"{"ban": ["1:2"]}"#);
    post_large(&fleet, &target, format!(r#"{{"ban": [{}"a"]}}"#, r#""a","#.repeat(8_000_000)).as_bytes());
    assert_within(&fleet, 0, 256);
}

#[test]
fn a_table_of_variants_has_each_job_once() {
    let fleet = peer_of(256);
    let job = watched(&fleet, PATH_OF_THREE);
    let (_, reply) = fleet.http(0, &format!("GET /v1/watch/variants?jobs={}", [&*job; 100].join(",")), b"");
    assert_eq!(serde_json::from_str::<Value>(&reply).unwrap()["table"].as_array().unwrap().len(), 1);
}

#[test]
fn abandoned_requests_for_a_slow_plan_hold_up_no_submission() {
    let (fleet, count) = (peer_of(2048), 60_000);
    let site = |vertex: u32| json!({"site": {"vertex": vertex, "id": vertex.to_string(), "name": "s", "at": null, "attributes": {}}});
    let attributes = serde_json::Map::from_iter((0..count).map(|key| (format!("k{key}"), 1.into())));
    let legend = [site(1), site(count + 1), json!({"stretch": [[1, count], "road", "path", attributes]})];
    let job = watched(&fleet, &path(count + 1, "1", &[1, count + 1], &legend));
    for _ in 0..5 {
        let headers = format!("Authorization: Bearer {}", fleet.token());
        let _socket =
            request(&fleet.api(0), &format!("GET /v1/watch/{job}/plan?format=geojson"), &headers, b"");
        std::thread::sleep(Duration::from_secs(1));
    }
    prove(&fleet, PATH_OF_THREE, "");
}

#[test]
fn a_job_that_a_small_peer_cannot_read_costs_its_page_no_other_job() {
    let mut fleet = Fleet::stopped("aaa");
    start(&mut fleet, 0, 2048);
    (1..3).for_each(|peer| start(&mut fleet, peer, 64));
    let job = submit(&fleet, &path(200_000, "1.25", &[1, 200_000], &[]), "--no-verify --round 0");
    fleet.await_job(&job, "it ends", |answer| answer["status"] == "optimal_rounded");
    let shows = |fleet: &Fleet, peer, words| {
        let (code, overview) = fleet.http(peer, "GET /v1/watch", b"");
        code == 200 && overview.contains(words)
    };
    eventually("the larger peer prices its tree", || shows(&fleet, 1, "\"cost\":249998.75"));
    eventually("all are ready", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    fleet.kill(0);
    eventually("a page that has no price says why", || shows(&fleet, 2, "--memory"));
    eventually("the other keeps its price", || shows(&fleet, 1, "\"cost\":249998.75"));
}

#[test]
fn certificates_that_were_asked_for_hold_few_descriptors() {
    let fleet = peer_of(512);
    let descriptors =
        || std::fs::read_dir(format!("/proc/{}/fd", fleet.pid(0).as_raw_nonzero())).unwrap().count();
    let before = descriptors();
    for _ in 0..150 {
        let job = prove(&fleet, PATH_OF_THREE, "--certify");
        eventually("its proof", || {
            fleet.http(0, &format!("POST /v1/jobs/{job}/certificate"), b"").1.contains("ready")
        });
    }
    eventually("the old ones go", || descriptors() < before + 100);
    eventually("the rest hold no thread", || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", fleet.pid(0).as_raw_nonzero())).unwrap();
        let names = threads.flatten().flat_map(|thread| std::fs::read_to_string(thread.path().join("comm")));
        names.filter(|name| name.trim() == "certify").count() == 0
    });
}

/// Ledgers are written after their plan.
fn count_plans(fleet: &Fleet, peer: usize) -> usize {
    let records = std::fs::read_dir(fleet.desk.path(format!("data-{peer}"))).unwrap().flatten();
    records.filter(|record| record.path().extension().is_some_and(|kind| kind == "ledgers")).count()
}

#[test]
fn stopped_jobs_stay_within_the_memory_at_a_boot_and_in_catching_up() {
    let mut fleet = Fleet::stopped("aa");
    start(&mut fleet, 0, 2048);
    for seed in 0..30 {
        let job = submit(
            &fleet,
            &format!("SYNTHETIC nodes=10000001 pace_us=5000 plan_bytes=5000000 seed={seed}"),
            "",
        );
        fleet.await_job(&job, "a search", |answer| answer["nodes"].as_u64() > Some(1));
        fleet.ask(&format!("cancel {job}")).exits(0);
    }
    fleet.kill(0);
    start(&mut fleet, 0, 128);
    start(&mut fleet, 1, 128);
    for peer in 0..2 {
        eventually("it has every plan", || {
            count_plans(&fleet, peer) == 30 && fleet.http(peer, "GET /readyz", b"").0 == 200
        });
        assert_within(&fleet, peer, 128);
    }
}

#[test]
fn a_proof_that_is_made_again_stays_within_the_memory() {
    let mut fleet = peer_of(2048);
    let map = fleet.desk.run("generate --seed 1 --towns 50 --cores 1 --hardness 5").exits(0).stdout;
    let job = prove(&fleet, &map, "--certify");
    fleet.kill(0);
    std::fs::remove_dir_all(fleet.desk.path("data-0/proofs")).unwrap();
    start(&mut fleet, 0, 64);
    let began = Instant::now();
    while began.elapsed().as_secs() < 15
        && !fleet.http(0, &format!("POST /v1/jobs/{job}/certificate"), b"").1.contains("ready")
    {
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_within(&fleet, 0, 64);
}

#[test]
fn running_jobs_stay_within_the_memory_at_a_boot_and_in_catching_up() {
    let mut fleet = Fleet::stopped("aa");
    start(&mut fleet, 0, 2048);
    for seed in 0..30 {
        submit(&fleet, &format!("SYNTHETIC nodes=10000001 pace_us=5000 plan_bytes=5000000 seed={seed}"), "");
    }
    eventually("it has every plan", || count_plans(&fleet, 0) == 30);
    fleet.kill(0);
    for peer in 0..2 {
        start(&mut fleet, peer, 128);
    }
    for peer in 0..2 {
        eventually("it is ready", || {
            count_plans(&fleet, peer) == 30 && fleet.http(peer, "GET /readyz", b"").0 == 200
        });
    }
    prove(&fleet, PATH_OF_THREE, "");
    (0..2).for_each(|peer| assert_within(&fleet, peer, 128));
}

#[test]
fn the_trees_of_ended_jobs_stay_within_the_memory() {
    let mut fleet = Fleet::stopped("aa");
    start(&mut fleet, 0, 128);
    let jobs = Vec::from_iter((0..120).map(|seed| {
        let file =
            |nodes| format!("SYNTHETIC nodes={nodes} pace_us=100 lures=0 solution_bytes=1000000 seed={seed}");
        if seed % 2 == 0 {
            return prove(&fleet, &file(1), "");
        }
        let job = submit(&fleet, &file(1_000_000_001), "");
        fleet.await_job(&job, "a tree", |answer| !answer["cost"].is_null());
        fleet.ask(&format!("cancel {job}")).exits(0);
        job
    }));
    assert_within(&fleet, 0, 128);
    fleet.kill(0);
    for peer in 0..2 {
        start(&mut fleet, peer, 128);
    }
    for peer in 0..2 {
        eventually("it is ready", || fleet.http(peer, "GET /readyz", b"").0 == 200);
        eventually("the page has every job", || {
            let (code, overview) = fleet.http(peer, "GET /v1/watch", b"");
            code == 200 && overview.matches("\"status\"").count() == jobs.len()
        });
        for job in &jobs {
            eventually("it is shown", || fleet.http(peer, &format!("GET /v1/jobs/{job}"), b"").0 == 200);
        }
        assert_within(&fleet, peer, 128);
    }
}

#[test]
fn forgotten_jobs_take_no_memory() {
    let fleet = peer_of(512);
    let churn = |jobs| {
        for _ in 0..jobs {
            let answer: Value =
                serde_json::from_str(&fleet.http(0, "POST /v1/jobs", PATH_OF_THREE.as_bytes()).1).unwrap();
            if let Some(job) = answer["job"].as_str().filter(|job| has_ended_within(&fleet, job, 30)) {
                fleet.http(0, &format!("DELETE /v1/jobs/{job}"), b"");
            }
        }
        peak_kib(&fleet, 0)
    };
    // The first jobs also take pages of code and threads' heaps, however many follow.
    let (before, after) = (churn(1400), churn(1400));
    assert!(after < before + 2048, "it grew from {before} to {after} KiB");
}

#[test]
fn a_small_job_is_not_failed_for_the_plans_of_others() {
    let fleet = peer_of(128);
    let file = |seed| format!("SYNTHETIC nodes=201 pace_us=5000 plan_bytes=5000000 seed={seed}");
    let jobs = Vec::from_iter((0..30).map(|seed| submit(&fleet, &file(seed), "")));
    for job in &jobs {
        fleet.await_job(job, "it is proved", |answer| {
            assert!(!fleet.desk.read("log-0").contains("outgrew this peer"), "it was blamed");
            answer["status"] == "optimal"
        });
    }
    assert_within(&fleet, 0, 128);
}

fn assert_easy_job_ends(fleet: &Fleet, padding: usize) {
    let file = "# a comment\n".repeat(padding) + PATH_OF_THREE;
    let (_, answer) = fleet.http(0, "POST /v1/jobs?priority=8", file.as_bytes());
    let job = serde_json::from_str::<Value>(&answer).unwrap()["job"].as_str().map(str::to_owned);
    assert!(job.is_some_and(|job| has_ended_within(fleet, &job, 10)), "it waits");
}

#[test]
fn an_easy_job_does_not_wait_for_two_large_files() {
    let fleet = peer_of(512);
    for lines in [570_000, 520_000] {
        submit(&fleet, &("# a comment\n".repeat(lines) + &hard(9)), "--without presolve");
        std::thread::sleep(Duration::from_secs(4));
    }
    assert_easy_job_ends(&fleet, 200_000);
}

#[test]
fn an_easy_job_does_not_wait_for_a_fresh_batch() {
    let fleet = peer_of(2048);
    let file = include_str!("../../../../examples/dense-core.stp");
    (0..30).for_each(|_| drop(fleet.http(0, "POST /v1/jobs", file.as_bytes())));
    assert_easy_job_ends(&fleet, 0);
}

#[test]
fn an_easy_job_does_not_wait_for_a_presolve_after_a_shortage() {
    let fleet = peer_of(192);
    fleet.desk.run("generate --seed 1 --cores 4 --hardness 8 -o map.stp").exits(0);
    (0..6).for_each(|_| drop(fleet.http(0, "POST /v1/jobs", fleet.desk.read("map.stp").as_bytes())));
    let began = Instant::now();
    while began.elapsed().as_secs() < 20 && !fleet.desk.read("log-0").contains("short of memory") {
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_easy_job_ends(&fleet, 0);
}

#[test]
fn a_batch_of_hundreds_is_not_refused_for_want_of_a_quorum() {
    let fleet = Fleet::of("ab");
    fleet.submit(PATH_OF_THREE);
    let names = Vec::from_iter((0..800).map(|seed| format!("{seed}.stp")));
    for (seed, name) in names.iter().enumerate() {
        fleet.desk.write(name, format!("SYNTHETIC nodes=1000000001 seed={seed} pace_us=5000"));
    }
    let words = format!("submit {} --client client.toml --peer {}", names.join(" "), fleet.every(Fleet::api));
    let errors = std::fs::File::create(fleet.desk.path("errors")).unwrap();
    let mut client =
        fleet.desk.command(&words).stdout(std::process::Stdio::null()).stderr(errors).spawn().unwrap();
    let (began, is_refused) = (Instant::now(), || fleet.desk.read("errors").contains("no quorum"));
    while began.elapsed().as_secs() < 35 && !is_refused() && client.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(200));
    }
    let _ = (client.kill(), client.wait());
    assert!(!is_refused(), "some were refused: {:.2000}", fleet.desk.read("errors"));
}
