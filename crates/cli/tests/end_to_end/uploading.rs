//! Large files on their way from `submit` to a peer.

use crate::harness::Fleet;
use crate::solve::PATH_OF_THREE;
use std::io::{Read, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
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
