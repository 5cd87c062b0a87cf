//! Real peers stay within `--memory`, by the kernel's own count.
#![cfg(target_os = "linux")]

use crate::harness::{Fleet, eventually, reply, request};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use std::fmt::Write;

const SMALL: u64 = 100;

/// A peer of each of these sizes in MiB, one a site.
pub fn fleet_of(sizes: [u64; 3]) -> Fleet {
    let mut fleet = Fleet::stopped("abc");
    for (peer, size) in sizes.into_iter().enumerate() {
        fleet.spawn(
            peer,
            &format!("{} --join {} --memory {size}M", fleet.peer_command(peer), fleet.address(0)),
        );
    }
    let knows_all = |peer| fleet.http(peer, "GET /v1/fleet", b"").1.matches("\"alive\":true").count() == 3;
    eventually("the fleet forms", || (0..3).all(knows_all));
    fleet
}

pub fn peak_mib(fleet: &Fleet, peer: usize) -> u64 {
    peak_kib(fleet, peer) >> 10
}

pub fn peak_kib(fleet: &Fleet, peer: usize) -> u64 {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", fleet.pid(peer).as_raw_nonzero())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("the peer has died");
    peak.trim_end_matches("kB").trim().parse().unwrap()
}

#[track_caller]
fn assert_small(fleet: &Fleet, peers: impl IntoIterator<Item = usize>) {
    let peaks: Vec<u64> = peers.into_iter().map(|peer| peak_mib(fleet, peer)).collect();
    assert!(peaks.iter().all(|&peak| peak <= SMALL), "{peaks:?} MiB");
}

fn file(vertices: u32, edges: impl Iterator<Item = (u32, u32)>, terminals: [u32; 2]) -> String {
    let edges: Vec<String> = edges.map(|(from, to)| format!("E {from} {to} 1\n")).collect();
    let [first, second] = terminals;
    format!(
        "SECTION Graph\nNodes {vertices}\nEdges {}\n{}END\nSECTION Terminals\nTerminals 2\nT {first}\nT {second}\nEND\nEOF\n",
        edges.len(),
        edges.concat()
    )
}

/// As large as is wanted, and easy.
pub fn star(vertices: u32) -> String {
    file(vertices, (2..=vertices).map(|leaf| (1, leaf)), [2, vertices])
}

#[test]
fn a_job_runs_on_the_one_peer_that_can_read_it() {
    let fleet = fleet_of([SMALL, SMALL, 1000]);
    fleet.desk.write("large.stp", star(600_000));
    let answer = fleet.ask("submit large.stp --wait").exits(0).answer();
    assert!(answer["status"] == "optimal" && answer["cost"] == 2, "{answer}");
    let read = format!("GET /v1/jobs/{}", answer["job"].as_str().unwrap());
    eventually("a small peer lists the edges", || {
        let (status, reply) = fleet.http(0, &read, b"");
        status == 200 && reply.contains("\"edges\":[[1,2,1],[1,600000,1]]")
    });
    assert_small(&fleet, [0, 1]);
}

#[test]
fn a_failed_job_gives_exit_code_1_in_result_and_curve() {
    let fleet = fleet_of([SMALL; 3]);
    let job = fleet.submit(&star(200_000));
    fleet.ask(&format!("result {job} --wait")).exits(1);
    fleet.ask(&format!("result {job}")).exits(1);
    fleet.ask("curve job.stp --points 2").exits(1);
}

#[test]
fn no_file_is_refused_for_good_while_a_peer_of_unknown_size_may_return() {
    let mut fleet = fleet_of([SMALL, SMALL, 1000]);
    fleet.submit(&star(3));
    let (_, ticket) = fleet.http(0, "POST /v1/tickets", b"");
    let ticket: serde_json::Value = serde_json::from_str(&ticket).unwrap();
    fleet.ask("may-wipe --site c --wait").exits(0);
    fleet.kill(2);
    for peer in 0..2 {
        fleet.end(peer, Signal::TERM);
    }
    for peer in 0..2 {
        let words = format!("{} --join {} --memory {SMALL}M", fleet.peer_command(peer), fleet.address(0));
        fleet.spawn(peer, &words);
    }
    let alive = || fleet.http(0, "GET /v1/fleet", b"").1.matches("\"alive\":true").count();
    eventually("the two have met", || alive() == 2);
    let submit = format!("POST /v1/jobs?ticket={}", ticket["ticket"].as_str().unwrap());
    let (status, why) = fleet.http(0, &submit, star(600_000).as_bytes());
    assert_eq!(status, 503, "{why}");
}

#[test]
fn a_job_that_fits_nowhere_is_set_aside_and_others_go_on() {
    let fleet = fleet_of([SMALL; 3]);
    let job = fleet.submit(&star(200_000));
    let answer = fleet.await_job(&job, "it is set aside", |answer| answer["status"] != "queued");
    assert!(answer["status"] == "failed" && answer["failure"].to_string().contains("--memory"), "{answer}");

    fleet.desk.write("unreadable.stp", star(600_000));
    fleet.ask("submit unreadable.stp").complains(2, "--memory");
    fleet.desk.write("small.stp", star(1000));
    fleet.ask("submit small.stp --wait").exits(0);
    assert_small(&fleet, 0..3);
}

#[test]
fn a_tiny_upload_costs_little_whatever_the_budget() {
    let fleet = fleet_of([64_000; 3]);
    let bomb = zstd::bulk::compress(file(2, (0..2_000_000).map(|_| (1, 2)), [1, 2]).as_bytes(), 3).unwrap();
    let headers = format!(
        "Authorization: Bearer {}\r\nContent-Encoding: zstd\r\nContent-Length: {}",
        fleet.token(),
        bomb.len()
    );
    assert_eq!(reply(request(&fleet.api(0), "POST /v1/jobs", &headers, &bomb)).0, 413);
    assert_small(&fleet, 0..3);
}

#[test]
fn many_imports_and_uploads_at_once_share_the_budget() {
    let fleet = fleet_of([SMALL; 3]);
    let import = |towns: u32| {
        let (mut text, mut random) = ("id,lat,lon\n".to_owned(), rand_pcg::Pcg64Mcg::seed_from_u64(1));
        for town in 0..towns {
            writeln!(
                text,
                "{town},{:.3},{:.3}",
                random.random_range(0.0..9.0),
                random.random_range(0.0..9.0)
            )
            .unwrap();
        }
        serde_json::json!({"name": "n", "towns": {"name": "t", "text": text}, "junctions": true}).to_string()
    };
    assert_eq!(fleet.http(0, "POST /v1/import", import(100_000).as_bytes()).0, 413);

    let requests = [("POST /v1/import", import(12_000)), ("POST /v1/jobs", star(200_000))];
    for (line, body) in &requests {
        let headers = format!("Authorization: Bearer {}\r\nContent-Length: {}", fleet.token(), body.len());
        let sockets = [(); 6].map(|()| request(&fleet.api(0), line, &headers, body.as_bytes()));
        assert!(sockets.map(|socket| reply(socket).0).iter().all(|status| [200, 503].contains(status)));
        eventually("it is served alone", || fleet.http(0, line, body.as_bytes()).0 == 200);
    }
    assert_small(&fleet, 0..3);
}

#[test]
fn vertices_that_a_file_only_declares_cost_nothing() {
    let fleet = fleet_of([64_000; 3]);
    let edges = [(4_000_000, 7), (5_000_000, 4_000_000), (7, 90), (90, 91), (91, 5_000_000)];
    fleet.desk.write("sparse.stp", file(5_000_000, edges.into_iter(), [5_000_000, 7]));
    let job = fleet.ask("submit sparse.stp --certify --wait").exits(0).answer()["job"].clone();
    let result = fleet.ask(&format!("result {} --certificate proof", job.as_str().unwrap())).exits(0);
    assert_eq!(result.answer()["edges"], serde_json::json!([[4_000_000, 7, 1], [5_000_000, 4_000_000, 1]]));
    assert_small(&fleet, 0..3);

    fleet.desk.write("answer.json", &result.stdout);
    fleet.desk.run("check sparse.stp answer.json --certificate proof").exits(0);
    fleet.desk.write("wrong.json", result.stdout.replace("4000000", "4000001"));
    fleet.desk.run("check sparse.stp wrong.json").exits(1);
}

#[test]
fn unread_downloads_leave_room_for_jobs_and_other_users_and_end_with_their_credential() {
    let fleet = fleet_of([SMALL * 2; 3]);
    fleet.desk.run("user add rita --role reader --keys . -o rita.toml").exits(0);
    let remarks = (0..40_000).map(|line| format!("Remark \"{line:0200}\"\n")).collect::<Vec<_>>().concat();
    let job = fleet.submit(&format!("SECTION Comment\n{remarks}END\n{}", star(3)));
    fleet.ask(&format!("result {job} --wait")).exits(0);
    let (line, token) = (format!("GET /v1/jobs/{job}/file"), fleet.token_of("rita"));
    let download = |_| request(&fleet.api(0), &line, &format!("Authorization: Bearer {token}"), b"");
    let mut unread: Vec<_> = (0..30).map(download).inspect(|socket| _ = socket.peek(&mut [0])).collect();
    assert!(crate::http::insist(&fleet, 0, &line, b"").1.len() > remarks.len());
    assert_small(&fleet, [0]);
    fleet.desk.run(&format!("user revoke rita --keys . --peer {}", fleet.api(0))).exits(0);
    let (status, file) = reply(unread.swap_remove(0));
    assert!(status == 200 && file.len() < remarks.len());
}

#[test]
fn strangers_with_unfinished_heads_leave_room_for_a_job() {
    let fleet = fleet_of([64, SMALL, SMALL]);
    let head = format!("GET / HTTP/1.1\r\nX: {}", "a".repeat(65_000));
    let stranger = |_| {
        let mut socket = std::net::TcpStream::connect(fleet.api(0)).unwrap();
        let _ = std::io::Write::write_all(&mut socket, head.as_bytes());
        socket
    };
    let _crowd: Vec<_> = (0..700).map(stranger).collect();
    assert_eq!(crate::http::insist(&fleet, 0, "POST /v1/jobs", star(3).as_bytes()).0, 200);
    assert!(peak_mib(&fleet, 0) <= 64, "{} MiB", peak_mib(&fleet, 0));
}

/// An easy job whose file packs to three quarters of so many MiB.
pub fn padded(mebibytes: usize, seed: u64) -> String {
    let mut letters =
        rand_pcg::Pcg64Mcg::seed_from_u64(seed).sample_iter(rand::distr::Alphanumeric).map(char::from);
    let mut remark = || format!("Remark \"{}\"\n", letters.by_ref().take(1014).collect::<String>());
    format!("SECTION Comment\n{}END\n{}", (0..mebibytes << 10).map(|_| remark()).collect::<String>(), star(3))
}

#[test]
fn a_refill_keeps_both_peers_within_their_memory() {
    let mut fleet = fleet_of([1000; 3]);
    for seed in 0..50 {
        fleet.desk.write("job.stp", padded(4, seed));
        fleet.ask("submit job.stp --wait").exits(0);
    }
    let restart = |fleet: &mut Fleet, peer| {
        let join = fleet.every(Fleet::address);
        fleet.spawn(peer, &format!("{} --join {join} --memory {SMALL}M", fleet.peer_command(peer)));
        eventually("it is ready", || fleet.http(peer, "GET /readyz", b"").0 == 200);
    };
    for peer in 0..2 {
        fleet.kill(peer);
        restart(&mut fleet, peer);
    }
    fleet.wipe(2);
    restart(&mut fleet, 2);
    assert_small(&fleet, 0..3);
}

/// Sizes on both sides of the limit, where the upload itself and earlier files take the room that is missing.
#[test]
fn an_idle_fleet_takes_a_file_or_refuses_it_for_good() {
    let fleet = fleet_of([200; 3]);
    let outcomes = [45, 42, 40, 38, 30].map(|mebibytes| {
        let file = padded(mebibytes, 0);
        let upload = zstd::bulk::compress(file.as_bytes(), 1).unwrap();
        let headers = format!(
            "Authorization: Bearer {}\r\nContent-Encoding: zstd\r\nContent-Length: {}",
            fleet.token(),
            upload.len()
        );
        let mut status = 0;
        eventually("it is not told to try again", || {
            status = reply(request(&fleet.api(0), "POST /v1/jobs", &headers, &upload)).0;
            status != 503
        });
        status
    });
    assert!(outcomes.is_sorted_by_key(|&status| status == 200) && outcomes.ends_with(&[200]), "{outcomes:?}");
    assert_eq!(outcomes[0], 413);
}
