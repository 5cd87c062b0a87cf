//! A fleet's sites, and the machines' places in them.

use crate::harness::{ENDLESS, Fleet, PATIENCE, Ran, eventually};
use crate::solve::PATH_OF_THREE;
use std::io::Write;
use std::time::Duration;

/// Starts peer 0 in that site, where it must not last.
fn start_in(fleet: &Fleet, site: char, file: &str) -> Ran {
    let words = fleet.peer_command(0).replace("--site a", &format!("--site {site}"));
    let mut command = fleet.desk.command(&format!("{words} --fleet {file}"));
    let mut child = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    while child.try_wait().unwrap().is_none() && std::net::TcpStream::connect(fleet.api(0)).is_err() {
        std::thread::sleep(Duration::from_millis(10));
    }
    let _ = child.kill();
    child.wait_with_output().unwrap().into()
}

#[test]
fn a_disk_and_a_machines_credential_stay_in_their_site() {
    let mut fleet = Fleet::of("ab");
    let job = fleet.submit(PATH_OF_THREE);
    fleet.kill(0);
    start_in(&fleet, 'b', "fleet.toml").complains(2, "belongs to site a");
    // As 0.2 left it.
    std::fs::remove_file(fleet.desk.path("data-0/site-a")).unwrap();
    start_in(&fleet, 'b', "fleet.toml").complains(2, "belongs to site a");
    fleet.start(0);
    fleet.ask_at(&fleet.api(0), &format!("result {job} --wait")).exits(0);

    fleet.wipe(0);
    fleet.desk.run("machine add m0 --keys . -o m0.toml").complains(2, "--site must be one of a, b");
    fleet.desk.run("machine add m0 --site a --keys . -o m0.toml").exits(0);
    start_in(&fleet, 'b', "m0.toml").complains(2, "is for site a");
}

/// A peer starts itself again when the sites change, so a probe may get no reply.
fn await_readiness(fleet: &Fleet, peers: std::ops::Range<usize>) {
    let probe = |peer| {
        let mut socket = std::net::TcpStream::connect(fleet.api(peer))?;
        socket.set_read_timeout(Some(PATIENCE))?;
        socket.write_all(b"GET /readyz HTTP/1.1\r\nHost: gridwise\r\nConnection: close\r\n\r\n")?;
        std::io::read_to_string(socket)
    };
    let is_ready = |peer| probe(peer).is_ok_and(|reply| reply.starts_with("HTTP/1.1 200"));
    eventually("all are ready", || peers.clone().all(is_ready));
}

#[test]
fn a_site_may_die_while_the_peer_of_another_restarts() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(ENDLESS);
    await_readiness(&fleet, 0..3);
    (0..2).for_each(|peer| fleet.kill(peer));
    fleet.start(0);
    assert_eq!(fleet.ask(&format!("cancel {job}")).exits(0).answer()["status"], "cancelled");
}

#[test]
fn a_fleet_grows_from_one_site_to_three_and_retires_the_first_with_all_its_jobs() {
    let mut fleet = Fleet::stopped_with_sites("aabc", "a");
    let first_two = format!("{},{}", fleet.address(0), fleet.address(1));
    (0..2).for_each(|peer| fleet.start_joining(peer, &first_two));
    let (proved, running) = (fleet.submit(PATH_OF_THREE), fleet.submit(ENDLESS));
    let answer = fleet.ask(&format!("result {proved} --wait")).exits(0).answer();
    assert_eq!(answer["acknowledged"], "by_one_site");
    let retire = |fleet: &Fleet, site| {
        fleet.desk.run(&format!("site retire {site} --keys . --peer {}", fleet.every(Fleet::api)))
    };

    fleet.desk.run("site add b --keys .").exits(0);
    fleet.start(2);
    await_readiness(&fleet, 0..3);
    retire(&fleet, 'a').complains(2, "never shrinks below two");
    fleet.desk.run("site add c --keys .").exits(0);
    retire(&fleet, 'a').complains(4, "never shrinks below two");
    fleet.start(3);
    await_readiness(&fleet, 0..4);
    retire(&fleet, 'a').complains(4, "are alive");
    fleet.desk.write("old-fleet.toml", fleet.desk.read("fleet.toml"));

    (0..2).for_each(|peer| fleet.kill(peer));
    eventually("it is retired", || retire(&fleet, 'a').code == Some(0));
    eventually("the keepers are those of two sites", || {
        let view = fleet.ask("status --sites").exits(0).answer();
        view["sites"].as_array().unwrap().len() == 2
            && view["keepers"]["addresses"].as_array().unwrap().len() == 2
    });
    await_readiness(&fleet, 2..4);
    assert_eq!(fleet.ask(&format!("result {proved}")).exits(0).answer()["cost"], answer["cost"]);
    assert_eq!(fleet.ask(&format!("status {running}")).exits(0).answer()["status"], "running");
    assert_eq!(fleet.ask("submit job.stp").exits(0).answer()["acknowledged"], "by_quorum");
    retire(&fleet, 'b').complains(2, "never shrinks below two");
    start_in(&fleet, 'a', "fleet.toml").complains(2, "site a is retired");
    let with_old_file = fleet.desk.run(&format!("{} --fleet old-fleet.toml", fleet.peer_command(0)));
    with_old_file.complains(2, "site a is retired");
}

#[test]
fn a_fleet_that_has_heard_of_a_second_site_no_longer_acknowledges_from_one() {
    let mut fleet = Fleet::stopped_with_sites("ab", "a");
    fleet.start_joining(0, &fleet.address(0));
    let job = fleet.submit(ENDLESS);
    fleet.desk.run("site add b --keys .").exits(0);
    fleet.kill(0);
    fleet.start(0);
    for _ in 0..3 {
        assert_eq!(fleet.http(0, &format!("GET /v1/jobs/{job}"), b"").0, 503);
    }
    fleet.start(1);
    assert_eq!(fleet.ask(&format!("status {job}")).exits(0).answer()["acknowledged"], "by_quorum");
}

#[test]
fn nor_does_a_wiped_peer_with_the_old_file() {
    let mut fleet = Fleet::stopped_with_sites("ab", "a");
    fleet.desk.write("machine-0.toml", fleet.desk.read("fleet.toml"));
    fleet.start_joining(0, &fleet.address(0));
    fleet.desk.run("site add b --keys .").exits(0);
    fleet.start(1);
    await_readiness(&fleet, 0..2);
    fleet.kill(1);
    fleet.wipe(0);
    fleet.start_joining(0, &fleet.address(0));
    fleet.desk.write("job.stp", PATH_OF_THREE);
    let submitted = fleet.ask("submit job.stp");
    known::fails("an-old-file-makes-a-fleet-of-one-site", "alone", || {
        assert_eq!(submitted.code, Some(4), "it has acknowledged alone");
    });
}

#[test]
fn a_peer_with_the_old_file_keeps_an_added_site_when_its_revocations_are_torn() {
    let mut fleet = Fleet::stopped_with_sites("abc", "a,b");
    fleet.desk.write("machine-0.toml", fleet.desk.read("fleet.toml"));
    fleet.start(0);
    fleet.desk.run("site add c --keys .").exits(0);
    (1..3).for_each(|peer| fleet.start(peer));
    await_readiness(&fleet, 0..3);
    fleet.kill(0);
    assert!(fleet.desk.read("data-0/revocations").contains("added-site.c."));
    fleet.desk.write("data-0/revocations", "added-si");
    fleet.start(0);
    await_readiness(&fleet, 0..3);
    // Only the other peers have it now.
    fleet.kill(0);
    fleet.desk.write("data-0/revocations", "added-si");
    std::fs::remove_file(fleet.desk.path("data-0/changes-of-sites")).unwrap();
    fleet.start(0);
    await_readiness(&fleet, 0..3);
}

#[test]
fn a_peer_that_has_lost_the_sites_asks_at_each_start_until_one_answers_that_knows_them() {
    let mut fleet = Fleet::stopped_with_sites("abc", "a,b");
    (0..2).for_each(|peer| fleet.desk.write(&format!("machine-{peer}.toml"), fleet.desk.read("fleet.toml")));
    fleet.desk.run("site add c --keys .").exits(0);
    fleet.start_all();
    await_readiness(&fleet, 0..3);
    let files = ["revocations", "changes-of-sites"].map(|name| fleet.desk.path("data-0").join(name));
    eventually("both are stored", || files.iter().all(|file| file.exists()));
    [0, 2].into_iter().for_each(|peer| fleet.kill(peer));
    files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    fleet.wipe(1);
    fleet.start(1);
    fleet.launch(0, &format!("{} --join {}", fleet.peer_command(0), fleet.address(1)));
    assert_eq!(fleet.await_exit(0), Some(4));
    fleet.start(2);
    fleet.start(0);
    assert!(fleet.desk.read("data-0/changes-of-sites").contains("added-site.c."));
}
