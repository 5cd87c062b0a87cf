//! Large files on their way from `submit` to a peer.

use crate::harness::{Fleet, eventually, reply, request};
use crate::solve::PATH_OF_THREE;
use std::io::{Read, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::channel;

/// With so many comments in front, which pack to a few bytes each.
fn padded(comments: u64) -> String {
    String::from_iter((0..comments).map(|line| format!("# {:064x}\n", search::mix(line)))) + PATH_OF_THREE
}

#[test]
fn an_upload_that_breaks_off_goes_to_another_peer_and_makes_one_job() {
    const BREAKS_AFTER: u64 = 100_000;
    let (fleet, relay) = (Fleet::of("ab"), TcpListener::bind("127.0.0.1:0").unwrap());
    let (peers, first) = (format!("{},{}", relay.local_addr().unwrap(), fleet.api(1)), fleet.api(0));
    let (on_break, breaks) = channel();
    std::thread::spawn(move || {
        for client in relay.incoming().flatten() {
            let (peer, on_break) = (TcpStream::connect(&first).unwrap(), on_break.clone());
            let (mut from, mut to) = (peer.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || copy(&mut from, &mut to));
            std::thread::spawn(move || {
                if copy(&mut (&client).take(BREAKS_AFTER), &mut &peer).is_ok_and(|sent| sent == BREAKS_AFTER)
                {
                    _ = on_break.send(());
                }
                _ = [client, peer].map(|end| end.shutdown(Shutdown::Both));
            });
        }
    });
    fleet.desk.write("long.gr", padded(60_000));
    // A first peer that is slow to give a ticket loses the upload to the second at once.
    for jobs in 1.. {
        assert_eq!(fleet.ask_at(&peers, "submit long.gr --wait").exits(0).answer()["cost"], 0.3);
        assert_eq!(fleet.ask("status").exits(0).answers().len(), jobs);
        if breaks.try_recv().is_ok() {
            break;
        }
        assert!(jobs < 5, "no upload broke off");
    }
}

/// An address of the `peer` at which each connection ends once so many bytes have gone one way. It counts them all.
fn breaking_line(peer: String, most: u64) -> (String, Arc<AtomicU64>) {
    let (relay, carried) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicU64::new(0)));
    let line = (relay.local_addr().unwrap().to_string(), carried.clone());
    std::thread::spawn(move || {
        for client in relay.incoming().flatten() {
            let ends = [client, TcpStream::connect(&peer).unwrap()].map(Arc::new);
            for [from, to] in [ends.clone(), [ends[1].clone(), ends[0].clone()]] {
                let carried = carried.clone();
                std::thread::spawn(move || {
                    carried.fetch_add(copy(&mut (&*from).take(most), &mut &*to).unwrap_or(0), Relaxed);
                    _ = to.shutdown(Shutdown::Write);
                });
            }
        }
    });
    line
}

#[test]
fn a_large_file_goes_up_and_comes_down_over_a_line_that_never_lasts_for_half_of_it() {
    let fleet = Fleet::of("a");
    let noise =
        |line: u64| String::from_iter((0..4).map(|word| format!("{:016x}", search::mix(4 * line + word))));
    let file = String::from_iter((0..300_000).map(|line| format!("# {}\n", noise(line)))) + PATH_OF_THREE;
    fleet.desk.write("long.gr", &file);
    let (line, carried) = breaking_line(fleet.api(0), 4_000_000);
    let answer = fleet.ask_at(&line, "submit long.gr --wait").exits(0).answer();
    assert!(answer["cost"] == 0.3 && carried.load(Relaxed) >= 8_000_000);

    let credential = api::Credential::read(&fleet.desk.path("client.toml")).unwrap();
    let client = api::Client::new(&credential, vec![line], None).unwrap();
    let quorum = api::QuorumParameters { without_quorum: None };
    let download = client.file(answer["job"].as_str().unwrap(), &quorum);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    assert!(runtime.block_on(download).unwrap() == file.as_bytes());

    let export = runtime.block_on(client.export(answer["job"].as_str().unwrap())).unwrap();
    assert!(export.len() > 8 << 20 && api::Export::unpack(&export).unwrap().1);
    let parameters = api::RestoreParameters::default();
    assert!(runtime.block_on(client.restore(&parameters, export)).unwrap().restored.is_some());
}

#[test]
fn a_client_returns_to_its_first_peer_once_that_is_back() {
    let (fleet, relay) = (Fleet::of("ab"), TcpListener::bind("127.0.0.1:0").unwrap());
    let (peers, first) = (vec![relay.local_addr().unwrap().to_string(), fleet.api(1)], fleet.api(0));
    let is_up = Arc::new(AtomicBool::new(false));
    let lets_through = is_up.clone();
    std::thread::spawn(move || {
        for client in relay.incoming().flatten().filter(|_| lets_through.load(Relaxed)) {
            let ends = [client, TcpStream::connect(&first).unwrap()].map(Arc::new);
            for [from, to] in [ends.clone(), [ends[1].clone(), ends[0].clone()]] {
                std::thread::spawn(move || copy(&mut &*from, &mut &*to));
            }
        }
    });
    fleet.await_founding();
    let credential = api::Credential::read(&fleet.desk.path("client.toml")).unwrap();
    let client = api::Client::new(&credential, peers, None).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let asked_site = || {
        runtime.block_on(client.ticket()).unwrap();
        runtime.block_on(client.fleet()).unwrap().site
    };
    assert_eq!(asked_site(), "b");
    is_up.store(true, Relaxed);
    eventually("the return", || asked_site() == "a");
}

#[test]
fn the_rest_of_an_upload_is_refused_without_its_beginning_or_after_another() {
    let fleet = Fleet::of("a");
    fleet.await_founding();
    let (hash, token) = ("ab".repeat(32), fleet.token());
    let post = |offset: usize, body: &[u8]| {
        let headers = format!(
            "Authorization: Bearer {token}\r\ngridwise-upload: {hash}\r\ngridwise-upload-offset: {offset}\r\nContent-Length: 10"
        );
        request(&fleet.api(0), "POST /v1/jobs", &headers, body)
    };
    let has = |bytes: &str| fleet.http(0, &format!("GET /v1/uploads/{hash}"), b"").1.contains(bytes);
    assert_eq!(reply(post(4, b"0123456789")).0, 503);
    let hanging = post(0, b"0123");
    eventually("the beginning", || has(r#"{"bytes":4}"#));
    let (status, text) = reply(post(4, b"0123456789"));
    assert!(status == 400 && text.contains("not add up") && has(r#"{"bytes":0}"#), "{text}");
    drop(hanging);
    let (status, text) = reply(post(0, b"0123456789"));
    assert!(status == 400 && text.contains("not add up"), "{text}");
}

#[test]
fn submissions_of_one_body_leave_each_others_uploads_alone() {
    let fleet = Fleet::of("a");
    fleet.await_founding();
    let (hash, token) = (blake3::hash(PATH_OF_THREE.as_bytes()), fleet.token());
    let ask = |line: &str| serde_json::from_str::<serde_json::Value>(&fleet.http(0, line, b"").1).unwrap();
    let [first, second] = [0; 2].map(|_| ask("POST /v1/tickets")["ticket"].as_str().unwrap().to_owned());
    let post = |ticket: &str, body: &str| {
        let length = PATH_OF_THREE.len();
        let headers =
            format!("Authorization: Bearer {token}\r\ngridwise-upload: {hash}\r\nContent-Length: {length}");
        request(&fleet.api(0), &format!("POST /v1/jobs?ticket={ticket}"), &headers, body.as_bytes())
    };
    let has = |ticket: &str| ask(&format!("GET /v1/uploads/{hash}?ticket={ticket}"))["bytes"].clone();
    let mut slow = post(&first, &PATH_OF_THREE[..4]);
    eventually("the beginning", || has(&first) == 4);
    assert_eq!(has(&second), 0);
    assert_eq!(reply(post(&second, PATH_OF_THREE)).0, 200);
    std::io::Write::write_all(&mut slow, &PATH_OF_THREE.as_bytes()[4..]).unwrap();
    assert_eq!(reply(slow).0, 200);
}

#[test]
fn a_lone_large_file_is_checked_by_the_peer_and_one_of_a_batch_before_any_is_sent() {
    let (fleet, file) = (Fleet::of("ab"), padded(260_000));
    fleet.desk.write("good.gr", &file);
    fleet.desk.write("bad.gr", file.replacen("SECTION", "SECTOIN", 1));
    for files in ["bad.gr", "good.gr bad.gr"] {
        fleet.ask(&format!("submit {files}")).complains(2, "line 260001");
    }
    assert!(fleet.ask("status").exits(0).answers().is_empty());
    fleet.desk.write("first.json", fleet.ask("submit good.gr --wait").exits(0).stdout);
    let again = fleet.ask("submit good.gr --wait --start first.json").exits(0).answer();
    assert!(again["cost"] == 0.3 && again["assurance"] == "verify");
}
