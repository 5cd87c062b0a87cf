//! No user can keep another out.

use crate::access::submit;
use crate::harness::{Fleet, eventually, reply, request};
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

fn small_peer(memory: &str, users: &[&str]) -> Fleet {
    let mut fleet = Fleet::stopped("a");
    fleet.spawn(0, &format!("{} --memory {memory}", fleet.peer_command(0)));
    for user in users {
        fleet.desk.run(&format!("user add {user} --role planner --keys . -o {user}.toml")).exits(0);
    }
    fleet
}

#[test]
fn a_user_who_holds_every_connection_does_not_keep_a_newcomer_out() {
    let fleet = small_peer("64M", &["eve"]);
    let token = format!(
        "Authorization: Bearer {}\r\nContent-Length: 1000\r\nExpect: 100-continue",
        fleet.token_of("eve")
    );
    // The peer asks for the body once it has taken the token.
    let hold = || {
        let socket = request(&fleet.api(0), "POST /v1/jobs", &token, b"");
        let _ = socket.peek(&mut [0]);
        socket
    };
    let _held = Vec::from_iter(std::iter::repeat_with(hold).take(70));
    let mut newcomer = TcpStream::connect(fleet.api(0)).unwrap();
    let _more = Vec::from_iter(std::iter::repeat_with(hold).take(5));
    newcomer.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").unwrap();
    assert_eq!(reply(newcomer).0, 200);
}

#[test]
fn uploads_over_their_share_give_way_to_another_user() {
    let fleet = small_peer("128M", &["eve", "bob"]);
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", fleet.token_of("eve"), 100 << 20);
    let mut hog = request(&fleet.api(0), "POST /v1/jobs", &head, &vec![b'x'; 25 << 20]);
    // Alone it would be read, and found to be no instance.
    let file = vec![b'x'; 11 << 20];
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", fleet.token_of("bob"), file.len());
    eventually("it gives way", || {
        // Well above the least rate.
        let has_ended = hog.write_all(&[b'x'; 20_000]).is_err();
        let mut upload = request(&fleet.api(0), "POST /v1/jobs", &head, b"");
        let _ = upload.write_all(&file).and_then(|()| upload.peek(&mut [0]));
        has_ended
    });
    let (status, text) = reply(hog);
    assert!(status == 503 && text.contains("share"), "{text}");
}

#[test]
fn abandoned_reads_take_only_their_own_users_places() {
    let fleet = small_peer("1G", &["eve", "bob"]);
    let token = format!("Authorization: Bearer {}", fleet.token_of("eve"));
    let unknown = format!("GET /v1/jobs/{}", "0".repeat(32));
    // A slow machine may not fill the share. Then nobody is refused, which is right too.
    for _ in 0..100 {
        let _reads = [(); 60].map(|()| request(&fleet.api(0), &unknown, &token, b""));
        assert_eq!(fleet.http_as("bob", 0, "GET /v1/fleet", b"").0, 200);
    }
}

/// Its peers have so many threads, and its users are ann and bob.
fn unequal_fleet(sites: &str, threads: &[usize]) -> Fleet {
    let mut fleet = Fleet::stopped(sites);
    for (peer, threads) in threads.iter().enumerate() {
        let command = fleet.peer_command(peer).replace("--threads 1", &format!("--threads {threads}"));
        fleet.spawn(peer, &format!("{command} --join {}", fleet.every(Fleet::address)));
    }
    fleet.await_founding();
    for user in ["ann", "bob"] {
        fleet.desk.run(&format!("user add {user} --role planner --keys . -o {user}.toml")).exits(0);
    }
    fleet
}

#[test]
fn two_users_get_equal_parts_of_machines_of_unequal_size() {
    let fleet = unequal_fleet("abc", &[1, 2, 8]);
    let jobs = ["ann", "bob"].map(|user| submit(&fleet, user, "SYNTHETIC nodes=1000000001 pace_us=20000"));
    let [before, after] = [12, 20].map(|seconds| {
        std::thread::sleep(Duration::from_secs(seconds));
        let nodes = |job| fleet.ask(&format!("status {job}")).exits(0).answer()["nodes"].as_f64().unwrap();
        jobs.each_ref().map(nodes)
    });
    let [anns, bobs] = [0, 1].map(|user| after[user] - before[user]);
    assert!((0.4..0.6).contains(&(anns / (anns + bobs))), "{anns} nodes, and {bobs}");
}
