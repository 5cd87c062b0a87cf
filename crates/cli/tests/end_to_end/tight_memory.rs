//! Peers whose memory, or whose disk, is all but used up.
#![cfg(target_os = "linux")]

use crate::harness::{Fleet, PATIENCE, eventually, request};
use crate::memory::{fleet_of, padded, peak_mib, star};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustix::process::{Resource, Rlimit, prlimit};
use std::thread::sleep;
use std::time::Duration;

fn limit(fleet: &Fleet, peer: usize, resource: Resource, bytes: u64) {
    prlimit(Some(fleet.pid(peer)), resource, Rlimit { current: Some(bytes), maximum: Some(bytes) }).unwrap();
}

/// A figure of the process's status, in bytes. `None` once it has died.
fn figure(fleet: &Fleet, peer: usize, name: &str) -> Option<u64> {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", fleet.pid(peer).as_raw_nonzero())).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix(name))?.trim_end_matches("kB").trim();
    kib.parse().ok().map(|kib: u64| kib << 10)
}

fn solved(fleet: &Fleet, file: &str) -> String {
    fleet.desk.write("job.stp", file);
    fleet.ask_at(&fleet.api(0), "submit job.stp --wait").exits(0).answer()["job"].as_str().unwrap().into()
}

#[test]
fn a_peer_whose_disk_is_full_stays_within_its_memory() {
    let fleet = fleet_of([1000, 1000, 80]);
    fleet.await_founding();
    limit(&fleet, 2, Resource::Fsize, 1 << 20);
    for seed in 0..20 {
        solved(&fleet, &format!("SYNTHETIC nodes=101 seed={seed} pace_us=10000\n{}", padded(4, seed)));
    }
    let peak = peak_mib(&fleet, 2);
    assert!(peak <= 80, "it took {peak} MiB");
}

#[test]
fn a_peer_whose_disk_is_full_holds_up_no_easy_job() {
    let fleet = fleet_of([128; 3]);
    fleet.await_founding();
    limit(&fleet, 2, Resource::Fsize, 1 << 20);
    let submit = |peer, file: String, flags| {
        fleet.desk.write("job", file);
        fleet.ask_at(&fleet.api(peer), &format!("submit job {flags}")).answer()
    };
    for seed in 0..6 {
        let search = format!("SYNTHETIC nodes=3600001 seed={seed} pace_us=10000 plan_bytes=3000000");
        submit(0, search, "--time-limit 1.5 --wait");
    }
    for peer in 0..2 {
        submit(peer, format!("SYNTHETIC nodes=1 seed={peer} tiles=1 rounds=1000 tile_us=200000"), "");
        sleep(Duration::from_secs(4));
    }
    let read = format!("GET /v1/jobs/{}?wait=15", submit(2, star(3), "")["job"].as_str().unwrap());
    let answer = fleet.http(0, &read, b"").1;
    assert!(answer.contains("optimal"), "it waits: {answer}");
}

#[test]
fn a_job_that_was_set_aside_is_shown_by_a_peer_that_cannot_read_its_file() {
    let mut fleet = Fleet::stopped("a");
    fleet.spawn(0, &format!("{} --memory 100M", fleet.peer_command(0)));
    let notes: String = (0..9).map(|note| format!("#map {{\"note\":\"Finding {note}.\"}}\n")).collect();
    let job = fleet.submit(&(notes + &star(200_000)));
    fleet.await_job(&job, "it is set aside", |answer| answer["status"] == "failed");
    fleet.kill(0);
    fleet.spawn(0, &format!("{} --memory 64M", fleet.peer_command(0)));
    eventually("it is listed", || fleet.http(0, "GET /v1/jobs", b"").1.contains(&job));
    let answer = fleet.http(0, &format!("GET /v1/jobs/{job}"), b"").1;
    assert!(answer.contains("\"failed\""), "it is refused: {answer}");
}

#[test]
fn a_small_peer_with_a_few_mebibytes_to_spare_asks_a_larger_one_for_two_edges() {
    let fleet = fleet_of([1000, 1000, 64]);
    let read = format!("GET /v1/jobs/{}", solved(&fleet, &star(300_000)));
    // Unfinished uploads stand for the pages that long use leaves resident. The peer's limit is 48 MiB.
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: 999999", fleet.token());
    let mut uploads = Vec::new();
    while figure(&fleet, 2, "VmRSS:").unwrap() + ((uploads.len() as u64) << 18) < 44 << 20 {
        uploads.push(request(&fleet.api(2), "POST /v1/jobs", &headers, b"SECTION"));
        sleep(Duration::from_millis(20));
    }
    let (status, answer) = fleet.http(2, &read, b"");
    assert_eq!(status, 200, "it is refused: {answer}");
}

#[test]
fn the_smallest_peer_has_all_its_memory_for_jobs_again_once_it_is_idle() {
    let fleet = fleet_of([64, 64, 64]);
    for leaves in [3, 30, 3000] {
        solved(&fleet, &star(leaves));
    }
    // It offers jobs 16 MiB of its limit of 48.
    eventually("it holds less than 32 MiB", || figure(&fleet, 0, "VmRSS:").unwrap() < 32 << 20);
}

#[test]
fn a_peer_under_a_limit_on_data_outlives_a_file_that_it_has_no_room_for() {
    let mut fleet = fleet_of([1000, 1000, 340]);
    solved(&fleet, &star(3));
    let idle = figure(&fleet, 2, "VmData:").unwrap();
    fleet.kill(2);
    solved(&fleet, &padded(60, 1));
    fleet.most_data = Some(idle + (20 << 20));
    fleet.launch(2, &format!("{} --join {} --memory 340M", fleet.peer_command(2), fleet.address(0)));
    limit(&fleet, 2, Resource::Core, 0);
    sleep(Duration::from_secs(10));
    assert!(!fleet.desk.read("log-2").contains("memory allocation of"), "it aborts");
    eventually("it serves", || fleet.http(2, "GET /v1/jobs", b"").0 == 200);
}

#[test]
fn a_peer_of_many_threads_under_a_limit_on_data_keeps_memory_for_its_jobs() {
    let mut fleet = Fleet::stopped("a");
    fleet.most_data = Some(4 << 30);
    fleet.spawn(0, &fleet.peer_command(0).replace("--threads 1", "--threads 32"));
    solved(&fleet, &padded(30, 1));
}

/// With uneven costs, and eight terminals far apart.
fn grid(side: u32) -> String {
    let (all, mut random) = (side * side, Pcg64Mcg::seed_from_u64(1));
    let across = (1..=all).filter(|from| from % side != 0).map(|from| (from, from + 1));
    let pairs = across.chain((1..=all - side).map(|from| (from, from + side)));
    let edges =
        Vec::from_iter(pairs.map(|(from, to)| format!("E {from} {to} {}\n", random.random_range(1..999))));
    let terminals = String::from_iter((1..=8).map(|number| format!("T {}\n", number * all / 9)));
    format!(
        "SECTION Graph\nNodes {all}\nEdges {}\n{}END\nSECTION Terminals\nTerminals 8\n{terminals}END\nEOF\n",
        edges.len(),
        edges.concat()
    )
}

#[test]
fn three_peers_prove_what_one_of_their_size_proves_alone() {
    let file = grid(200);
    let proves = |fleet: Fleet| {
        fleet.desk.write("job.stp", &file);
        let ran = fleet.ask_at(&fleet.api(0), "submit job.stp --wait --time-limit 30");
        ran.stdout.contains("optimal")
    };
    let fails_alone = |mib: &u64| {
        let mut fleet = Fleet::stopped("a");
        fleet.spawn(0, &format!("{} --memory {mib}M", fleet.peer_command(0)));
        !proves(fleet)
    };
    let least = 64 + Vec::from_iter(64..256).partition_point(fails_alone) as u64;
    assert!(proves(fleet_of([least; 3])), "one peer of {least}M proves it, and three do not");
    // This grid has no drafts. Those of a map, and the luck of its seeds, take about so much.
    let less = least - least / 32;
    assert!(proves(fleet_of([less; 3])), "three peers of {less}M have nothing to spare for a fleet");
}

#[test]
fn a_peer_of_many_threads_under_a_limit_on_addresses_proves_a_job_that_fits() {
    let mut fleet = Fleet::stopped("a");
    fleet.most_addresses = Some(4 << 30);
    fleet.launch(0, &fleet.peer_command(0).replace("--threads 1", "--threads 32"));
    limit(&fleet, 0, Resource::Core, 0);
    fleet.desk.write("job.stp", grid(200));
    let submit = format!("submit job.stp --wait --time-limit {} --patience 10", PATIENCE.as_secs() - 10);
    let ran = fleet.ask_at(&fleet.api(0), &submit);
    assert!(ran.stdout.contains("optimal"), "it is not proved: {}", ran.stderr);
    // By the processor, since on a busy machine the clock measures the other tests.
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", fleet.pid(0).as_raw_nonzero())).unwrap();
    let ticks: u64 = stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum();
    assert!((1..2000).contains(&ticks), "it took {ticks} hundredths of a second");
}
