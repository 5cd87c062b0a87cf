//! A retirement cannot be undone, so only a fleet that works without the site takes one.

use crate::harness::{Fleet, Ran, eventually};
use crate::solve::PATH_OF_THREE;
use rustix::process::Signal;

fn retire(fleet: &Fleet, site: char) -> Ran {
    fleet.desk.run(&format!("site retire {site} --keys . --peer {}", fleet.api(0)))
}

fn await_readiness(fleet: &Fleet, peers: usize) {
    eventually("all are ready", || (0..peers).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
}

#[track_caller]
fn assert_refused(fleet: &Fleet) {
    retire(fleet, 'c').exits(4);
    assert!(!fleet.desk.read("log-0").contains("site retired"));
}

#[test]
fn wiped_peers_do_not_retire_the_site_that_holds_the_jobs() {
    let mut fleet = Fleet::of("abc");
    fleet.submit(PATH_OF_THREE);
    fleet.kill(2);
    (0..2).for_each(|peer| fleet.wipe(peer));
    (0..2).for_each(|peer| fleet.start(peer));
    assert_refused(&fleet);
}

#[test]
fn a_peer_that_has_not_heard_of_a_site_does_not_retire_it_alone() {
    let mut fleet = Fleet::of("ab");
    fleet.submit(PATH_OF_THREE);
    fleet.kill(1);
    fleet.desk.run("site add c --keys .").exits(0);
    assert_refused(&fleet);
}

#[test]
fn a_site_that_never_had_a_peer_can_be_retired() {
    let fleet = Fleet::of("ab");
    fleet.desk.run("site add c --keys .").exits(0);
    eventually("it is retired", || retire(&fleet, 'c').code == Some(0));
}

#[test]
fn the_restart_for_a_retirement_does_not_cost_a_bare_majority_its_quorum() {
    let mut fleet = Fleet::of("abbcd");
    let job = fleet.submit(PATH_OF_THREE);
    await_readiness(&fleet, 5);
    fleet.signal(1, Signal::STOP);
    fleet.kill(3);
    eventually("it is retired", || retire(&fleet, 'c').code == Some(0));
    fleet.ask_at(&fleet.api(0), &format!("forget {job}")).exits(0);
}

/// The command is killed while it waits for the reply. Returns the keys as it has left them.
fn interrupt_a_retirement(fleet: &Fleet, keys: &str) -> [(&'static str, String); 2] {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let words = format!("site retire c --keys {keys} --peer {}", silent.local_addr().unwrap());
    let mut command = fleet.desk.command(&words).spawn().unwrap();
    let _call = silent.accept().unwrap();
    command.kill().and_then(|()| command.wait()).unwrap();
    ["authority.toml", "fleet.toml"].map(|name| (name, fleet.desk.read(name)))
}

/// Returns whether site `c` is in use then.
fn restart_with_new_keys(fleet: &mut Fleet, rekeyings: usize) -> bool {
    (0..rekeyings).for_each(|_| drop(fleet.desk.run("init . --rekey").exits(0)));
    (0..2).for_each(|peer| fleet.kill(peer));
    (0..2).for_each(|peer| fleet.start(peer));
    crate::http::insist(fleet, 0, "GET /v1/fleet", b"").1.contains("\"name\":\"c\"")
}

#[test]
fn new_keys_keep_a_retirement_whose_command_was_interrupted() {
    let mut fleet = Fleet::of("abc");
    await_readiness(&fleet, 3);
    fleet.kill(2);
    let before = interrupt_a_retirement(&fleet, ".");
    eventually("it is retired", || retire(&fleet, 'c').code == Some(0));
    before.iter().for_each(|(name, text)| fleet.desk.write(name, text));
    assert!(
        ![1, 2].map(|rekeyings| restart_with_new_keys(&mut fleet, rekeyings)).contains(&true),
        "it is back"
    );
}

#[test]
fn and_one_that_was_sent_with_keys_which_were_replaced_already() {
    for rekeyings in [[0, 1], [1, 1]] {
        let mut fleet = Fleet::stopped("abc");
        // A retirement makes the peers read their files again.
        let old_files = ["machine-0.toml", "machine-1.toml"];
        old_files.iter().for_each(|file| fleet.desk.write(file, fleet.desk.read("fleet.toml")));
        fleet.start_all();
        await_readiness(&fleet, 3);
        fleet.kill(2);
        let said = fleet.desk.run("init . --rekey").exits(0).stdout;
        let old = said.split_whitespace().last().unwrap();
        let before = interrupt_a_retirement(&fleet, old);
        let words = format!("site retire c --keys {old} --peer {}", fleet.api(0));
        eventually("it is retired", || fleet.desk.run(&words).code == Some(0));
        before.iter().for_each(|(name, text)| fleet.desk.write(name, text));
        let has_restarted = |peer| fleet.desk.read(&format!("log-{peer}")).matches(" started ").count() > 1;
        eventually("both have read them", || (0..2).all(has_restarted));
        old_files.iter().for_each(|file| std::fs::remove_file(fleet.desk.path(file)).unwrap());
        assert!(
            !rekeyings.map(|count| restart_with_new_keys(&mut fleet, count)).contains(&true),
            "it is back"
        );
    }
}

#[test]
fn but_none_that_the_fleet_never_took() {
    let mut fleet = Fleet::of("abc");
    interrupt_a_retirement(&fleet, ".");
    assert!([1, 2].iter().all(|&rekeyings| restart_with_new_keys(&mut fleet, rekeyings)));
    assert!(!fleet.desk.read("fleet.toml").contains("retired-site"));
}

#[test]
fn nor_one_that_it_refused_and_a_thief_then_made_with_the_stolen_keys() {
    let mut fleet = Fleet::of("abc");
    await_readiness(&fleet, 3);
    retire(&fleet, 'c').complains(4, "are alive");
    let own = ["authority.toml", "fleet.toml"].map(|name| (name, fleet.desk.read(name)));
    fleet.kill(2);
    eventually("it is retired", || retire(&fleet, 'c').code == Some(0));
    own.iter().for_each(|(name, text)| fleet.desk.write(name, text));
    assert!(restart_with_new_keys(&mut fleet, 1));
}
