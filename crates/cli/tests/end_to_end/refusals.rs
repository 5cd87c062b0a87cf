//! A fleet is closed, and what it refuses does it no harm.

use crate::harness::{Desk, ENDLESS, Fleet, eventually, reply, request};
use crate::solve::PATH_OF_THREE;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use std::io::Write;
use std::net::{TcpStream, UdpSocket};

/// Runs an attack on a busy fleet, whose job must then still make progress as the only one.
fn unharmed_by(attack: impl FnOnce(&Fleet)) {
    let fleet = Fleet::of("ab");
    let job = fleet.submit(ENDLESS);
    attack(&fleet);
    let nodes = fleet.ask("status").exits(0).answer()["nodes"].as_u64();
    let answer = fleet.await_job(&job, "the job goes on", |answer| answer["nodes"].as_u64() > nodes);
    assert_eq!(answer["status"], "running");

    let secrets = fleet.desk.read("fleet.toml");
    let secrets = secrets.split(['"', '\n']).filter(|word| word.len() == 64);
    let written = ["log-0", "log-1", "trace-0", "trace-1"].map(|file| fleet.desk.read(file)).concat();
    assert!(!written.contains("panicked"));
    secrets.for_each(|secret| assert!(!written.contains(secret), "a secret was logged"));
}

#[test]
fn a_strangers_packets() {
    unharmed_by(|fleet| {
        let mut random = Pcg64::seed_from_u64(1);
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        for round in 0..20_000 {
            let mut noise = vec![0; random.random_range(6..1400)];
            random.fill(&mut noise[..]);
            if round % 2 == 0 {
                // The start of a QUIC handshake.
                noise[..6].copy_from_slice(&[0xc0, 0, 0, 0, 1, 8]);
            }
            socket.send_to(&noise, fleet.address(0)).unwrap();
            if round % 100 == 0 {
                noise[0] = if round % 200 == 0 { 0x16 } else { b'G' };
                let _ = TcpStream::connect(fleet.api(0)).unwrap().write_all(&noise);
            }
        }
    });
}

#[test]
fn a_peer_of_another_fleet() {
    unharmed_by(|fleet| {
        let mut other = Fleet::stopped("ab");
        other.start_joining(1, &fleet.address(0));
        eventually("a refusal", || {
            !fleet.http(0, "GET /metrics", b"").1.contains("refused_handshakes_total 0")
        });
        assert!(!fleet.http(0, "GET /v1/fleet", b"").1.contains(&other.address(1)));
        assert_eq!(other.http(1, "GET /v1/jobs?without_quorum=true", b"").0, 503);
        let mut records = std::fs::read_dir(other.desk.path("data-1")).unwrap().flatten();
        assert!(!records.any(|record| record.path().extension().is_some_and(|kind| kind == "job")));
        other.ask_at(&fleet.api(0), "status").complains(4, "not of this credential's fleet");

        other.kill(1);
        let theirs = fleet.desk.path("fleet.toml");
        other
            .desk
            .run(&format!("{} --fleet {}", other.peer_command(1), theirs.display()))
            .complains(2, "another fleet");
    });
}

#[test]
fn the_client_credential_is_no_peers() {
    unharmed_by(|fleet| {
        let mut planner = Fleet::stopped("ab");
        planner.desk.write("stolen.toml", fleet.desk.read("client.toml"));
        let ran = planner.desk.run(&format!("{} --fleet stolen.toml", planner.peer_command(1)));
        assert!(!ran.complains(2, "not a fleet.toml").stderr.contains(&fleet.token()));

        let mut forged: toml::Table = planner.desk.read("fleet.toml").parse().unwrap();
        forged["secret"] = fleet.token().into();
        planner.desk.write("fleet.toml", forged.to_string());
        planner.start_joining(1, &fleet.address(0));
        eventually("a refusal", || {
            !fleet.http(0, "GET /metrics", b"").1.contains("refused_handshakes_total 0")
        });
        assert!(!fleet.http(0, "GET /v1/fleet", b"").1.contains(&planner.address(1)));
    });
}

#[test]
fn a_wrong_token() {
    unharmed_by(|fleet| {
        let desk = Desk::new();
        desk.write("client.toml", fleet.desk.read("client.toml").replace(&fleet.token(), &"0".repeat(64)));
        desk.write("easy.gr", PATH_OF_THREE);
        desk.run(&format!("submit easy.gr --client client.toml --peer {}", fleet.api(0)))
            .complains(4, "token");
    });
}

#[test]
fn bad_files() {
    unharmed_by(|fleet| {
        let bad = PATH_OF_THREE.replace("E 2 3", "E 2 9");
        fleet.desk.write("good.gr", PATH_OF_THREE);
        fleet.desk.write("bad.gr", &bad);
        fleet.ask("submit good.gr bad.gr").complains(2, "bad.gr: line 5: ");
        let (status, body) = fleet.http(0, "POST /v1/jobs", bad.as_bytes());
        assert!(status == 400 && body.contains("line 5: "), "{body}");
        assert_eq!(fleet.http(0, "POST /v1/jobs", b"").0, 400);
    });
}

#[test]
fn a_synthetic_job_enters_only_where_it_is_allowed_and_then_runs_anywhere() {
    let mut fleet = Fleet::stopped("abc");
    fleet.allow_synthetic = false;
    fleet.spawn(0, &format!("{} --allow-synthetic", fleet.peer_command(0)));
    (1..3).for_each(|peer| fleet.start(peer));
    fleet.desk.write("tree", "SYNTHETIC nodes=1001 seed=1 pace_us=2000");
    fleet.ask_at(&fleet.api(1), "submit tree").complains(4, "--allow-synthetic");
    assert_eq!(fleet.http(2, "POST /v1/jobs", ENDLESS.as_bytes()).0, 409);
    assert_eq!(fleet.ask("status").exits(0).stdout, "");

    let answer = fleet.ask_at(&fleet.api(0), "submit tree").exits(0).answer();
    fleet.kill(0);
    let result = fleet.ask(&format!("result {} --wait", answer["job"].as_str().unwrap()));
    assert_eq!(result.exits(0).answer()["nodes"], 1001);
}

#[test]
fn refusals_say_which_credential_and_encoding_would_do() {
    let fleet = Fleet::of("a");
    let post = |token: &str, encoding: &str, body: &[u8]| {
        let headers = format!(
            "Authorization: Bearer {token}\r\nContent-Encoding: {encoding}\r\nContent-Length: {}",
            body.len()
        );
        let mut text = String::new();
        let _ = std::io::Read::read_to_string(
            &mut request(&fleet.api(0), "POST /v1/jobs", &headers, body),
            &mut text,
        );
        text
    };
    let says = |text: String, status: &str, words: &str| {
        assert!(&text[9..12] == status && text.contains(words), "{text}")
    };
    let (token, file) = (fleet.token(), crate::solve::PATH_OF_THREE.as_bytes());
    let packed = zstd::bulk::compress(file, 1).unwrap();
    says(post("wrong", "zstd", b""), "401", "www-authenticate: Bearer");
    says(post(&token, "ZSTD", &packed), "200", "job");
    says(post(&token, "identity", file), "200", "job");
    for other in ["gzip", "zstd, gzip", "zstd\r\nContent-Encoding: zstd"] {
        says(post(&token, other, b""), "415", "accept-encoding: zstd");
    }
    // As from a pipe, whose length is not known.
    let mut wide = zstd::Encoder::new(Vec::new(), 1).unwrap();
    wide.window_log(27).unwrap();
    std::io::Write::write_all(&mut wide, file).unwrap();
    says(post(&token, "zstd", &wide.finish().unwrap()), "400", "window is over 8 MiB");
}

#[test]
fn oversized_and_slow_uploads() {
    unharmed_by(|fleet| {
        let upload = |headers: String, body: &[u8]| {
            let headers = format!("Authorization: Bearer {}\r\n{headers}", fleet.token());
            request(&fleet.api(0), "POST /v1/jobs", &headers, body)
        };
        let stalled = upload("Content-Length: 1000".into(), b"SECTION");
        assert_eq!(reply(upload("Content-Length: 99999999999".into(), b"")).0, 413);

        let bomb = zstd::bulk::compress(&[b' '; 1 << 20], 1).unwrap().repeat(100_000);
        assert_eq!(
            reply(upload(format!("Content-Encoding: zstd\r\nContent-Length: {}", bomb.len()), &bomb)).0,
            413
        );
        assert_eq!(reply(stalled).0, 408);
    });
}

#[test]
fn strangers_who_hold_connections_open() {
    unharmed_by(|fleet| {
        let _idle: Vec<_> = (0..800).map(|_| TcpStream::connect(fleet.api(0)).unwrap()).collect();
        fleet.ask_at(&fleet.api(0), "status --sites --patience 0").exits(0);
    });
}

#[test]
fn a_data_directory_has_one_peer() {
    unharmed_by(|fleet| {
        fleet
            .desk
            .run(&format!("{} --fleet fleet.toml", fleet.peer_command(0)))
            .complains(4, "another peer is using it");
    });
}

/// A limit on file sizes fails every write as a full disk does, and needs no privileges.
#[test]
fn a_full_disk_acknowledges_nothing() {
    let fleet = Fleet::of("ab");
    fleet.desk.write("easy.gr", PATH_OF_THREE);
    for full in 0..2 {
        let limit = |current| {
            prlimit(Some(fleet.pid(full)), Resource::Fsize, Rlimit { current, maximum: None }).unwrap()
        };
        limit(Some(0));
        let ran = fleet.ask("submit easy.gr --patience 0").complains(4, "cannot write to the disk");
        assert_eq!(ran.stdout, "");
        assert_eq!(fleet.http(full, "GET /readyz", b"").0, 503);
        limit(None);
        assert_eq!(fleet.ask("submit easy.gr --wait").exits(0).answer()["status"], "optimal");
    }
}

#[test]
fn a_full_disk_says_so_before_its_fleet_is_founded() {
    let mut fleet = Fleet::stopped("ab");
    fleet.desk.write("easy.gr", PATH_OF_THREE);
    fleet.start(0);
    prlimit(Some(fleet.pid(0)), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    eventually("a write fails", || fleet.http(0, "GET /readyz", b"").1.contains("cannot write to the disk"));
    fleet.start(1);
    fleet.ask("submit easy.gr --patience 0").complains(4, "cannot write to the disk");
}

#[test]
fn new_keys_keep_the_jobs_and_lock_the_old_credential_out() {
    let mut fleet = Fleet::of("ab");
    let job = fleet.submit(PATH_OF_THREE);
    fleet.desk.write("old.toml", fleet.desk.read("client.toml"));
    (0..2).for_each(|peer| assert_eq!(fleet.end(peer, Signal::TERM), Some(0)));
    fleet.desk.run("init . --rekey").exits(0);
    fleet.start_all();
    assert_eq!(fleet.ask(&format!("result {job} --wait")).exits(0).answer()["cost"], 0.3);
    fleet.desk.run(&format!("status --client old.toml --peer {}", fleet.api(0))).complains(4, "refused");
}
