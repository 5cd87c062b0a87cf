//! `revoke` does all that it says, and clients then keep their tokens from the machine.

use crate::harness::{Fleet, Ran, eventually, reply, request};
use peer::access::{Authority, Holder, Kind, Statement, Step};
use rustix::process::Signal;
use std::fs;

fn run(fleet: &Fleet, words: &str) -> Ran {
    fleet.desk.run(&format!("{words} --keys ."))
}

fn tell(fleet: &Fleet, words: &str) -> Ran {
    run(fleet, &format!("{words} --peer {}", fleet.api(0)))
}

fn status(fleet: &Fleet, user: &str) -> u16 {
    fleet.http_as(user, 0, "GET /v1/fleet", b"").0
}

/// Returns what puts those files back.
fn back_up(fleet: &Fleet, files: &[&'static str]) -> impl Fn(&Fleet) + use<> {
    let backup = Vec::from_iter(files.iter().map(|&file| (file, fleet.desk.read(file))));
    move |fleet| backup.iter().for_each(|(file, text)| fleet.desk.write(file, text))
}

const BOTH: [&str; 2] = ["authority.toml", "fleet.toml"];

#[test]
fn a_backup_revokes_what_a_fast_clock_issued_and_the_name_can_be_used_again() {
    let fleet = Fleet::of("a");
    run(&fleet, "user add ann --role reader -o ann-1.toml").exits(0);
    let restore = back_up(&fleet, &BOTH);
    // The lost copy has seen a date in 2096.
    let authority = fleet.desk.read("authority.toml");
    let clock = authority.lines().find(|line| line.starts_with("clock = ")).unwrap();
    fleet.desk.write("authority.toml", authority.replace(clock, "clock = 4000000000000"));
    for again in 2..5 {
        tell(&fleet, &format!("user add ann --role admin -o ann-{again}.toml")).exits(0);
    }
    run(&fleet, "user add bob --role admin -o bob.toml").exits(0);
    assert_eq!(["ann-4", "bob"].map(|user| status(&fleet, user)), [200; 2]);

    restore(&fleet);
    tell(&fleet, "user revoke ann").exits(0);
    tell(&fleet, "user revoke bob --unlisted").exits(0);
    run(&fleet, "user add ann --role reader -o new.toml").exits(0);
    assert_eq!(["ann-4", "bob", "new"].map(|user| status(&fleet, user)), [401, 401, 200]);
}

#[test]
fn a_backup_that_is_given_peers_can_add_a_name_whose_revocation_it_lacks() {
    let fleet = Fleet::of("a");
    let restore = back_up(&fleet, &BOTH);
    run(&fleet, "user add ann --role admin -o old.toml").exits(0);
    tell(&fleet, "user revoke ann").exits(0);
    restore(&fleet);
    tell(&fleet, "user add ann --role reader -o new.toml").exits(0);
    assert_eq!(["old", "new"].map(|user| status(&fleet, user)), [401, 200]);
}

#[test]
fn a_backup_revokes_a_token_that_follows_a_revocation_which_nobody_has_seen() {
    let fleet = Fleet::of("a");
    let restore = back_up(&fleet, &BOTH);
    let lost = |change: &dyn Fn(&mut Authority) -> anyhow::Result<Vec<String>>| {
        Authority::change(&fleet.desk.path("."), change).unwrap()
    };
    // As if `revoke` had failed, in an earlier build and on a machine whose clock says 2096.
    let holder = Holder { kind: Kind::User, name: "ann".into(), serial: api::Serial(4_000_000_000_000) };
    lost(&|lost| Ok(vec![lost.record(&Statement::Revoked(holder.clone()))?]));
    // And as if it had failed at each of its steps in turn.
    let names = ["ann", "first", "second", "third"];
    for (name, steps) in names.into_iter().zip(0..) {
        for (index, step) in [Step::Short, Step::Long, Step::Long].into_iter().take(steps).enumerate() {
            let lines = lost(&|lost| lost.revoke(Kind::User, name, step)).join("\n");
            assert!(index + 1 == steps || fleet.http(0, "POST /v1/revocations", lines.as_bytes()).0 == 200);
        }
        run(&fleet, &format!("user add {name} --role admin -o {name}.toml")).exits(0);
    }
    assert_eq!(names.map(|name| status(&fleet, name)), [200; 4]);
    restore(&fleet);
    names.iter().for_each(|name| _ = tell(&fleet, &format!("user revoke {name} --unlisted")).exits(0));
    assert_eq!(names.map(|name| status(&fleet, name)), [401; 4]);
}

#[test]
fn revoking_shared_ends_a_token_that_was_changed_on_the_peers_alone() {
    let mut fleet = Fleet::stopped("a");
    for (from, to) in [("fleet.toml", "machine-0.toml"), ("client.toml", "changed.toml")] {
        fleet.desk.write(to, fleet.desk.read(from).replace(&fleet.token(), &"n".repeat(64)));
    }
    fleet.start(0);
    assert_eq!(status(&fleet, "changed"), 200);
    tell(&fleet, "user revoke shared").exits(0);
    assert_eq!(status(&fleet, "changed"), 401);
}

#[test]
fn new_keys_bring_back_nobody_whom_another_copy_of_the_authority_has_revoked() {
    let fleet = Fleet::of("a");
    let older = back_up(&fleet, &["authority.toml"]);
    run(&fleet, "user add ann --role admin -o ann.toml").exits(0);
    run(&fleet, "user add bob --role admin -o bob.toml").exits(0);
    run(&fleet, "machine add m1 -o m1.toml").exits(0);
    let newer = back_up(&fleet, &["authority.toml"]);
    older(&fleet);
    tell(&fleet, "user revoke ann --unlisted").exits(0);
    tell(&fleet, "machine revoke m1 --unlisted").exits(0);
    newer(&fleet);
    fleet.desk.run("init . --rekey").exits(0);
    let files = ["users/ann.toml", "machines/m1.toml", "users/bob.toml"];
    assert_eq!(files.map(|file| fleet.desk.path(file).exists()), [false, false, true]);
}

#[test]
fn a_revocation_that_finds_no_quorum_still_ends_the_current_token_where_it_was_taken() {
    for sites in ["ab", "aaa"] {
        let fleet = Fleet::of(sites);
        run(&fleet, "user add ann --role reader -o old.toml").exits(0);
        tell(&fleet, "user add ann --role admin -o ann.toml").exits(0);
        (1..sites.len()).for_each(|peer| fleet.signal(peer, Signal::STOP));
        tell(&fleet, "user revoke ann").complains(4, "holds here");
        assert_eq!(status(&fleet, "ann"), 401);
    }
}

#[test]
fn replays_share_their_rounds_with_a_new_revocation() {
    let fleet = Fleet::of("ab");
    tell(&fleet, "user revoke bob --unlisted").exits(0);
    let file = fleet.desk.read("fleet.toml");
    let old = file.split('"').find(|it| it.starts_with("revoked-")).unwrap();
    // Each round now takes seconds. In single file, the last of these would outlast the test's patience.
    fleet.signal(1, Signal::STOP);
    let head = format!("Content-Length: {}", old.len());
    let replays = [(); 200].map(|()| request(&fleet.api(0), "POST /v1/revocations", &head, old.as_bytes()));
    assert!(replays.into_iter().rev().all(|replay| reply(replay).0 == 503));
    fleet.signal(1, Signal::CONT);
    eventually("it succeeds", || tell(&fleet, "user revoke ann --unlisted").code == Some(0));
}

#[test]
fn a_client_refuses_a_machine_that_its_file_or_a_peer_says_is_revoked() {
    let mut fleet = Fleet::stopped("aa");
    let restore = back_up(&fleet, &BOTH);
    run(&fleet, "machine add m1 -o machine-1.toml").exits(0);
    run(&fleet, "user add ann --role admin -o ann.toml").exits(0);
    let without_key = fleet.desk.read("ann.toml").replace("verifier =", "unknown =");
    fleet.desk.write("older.toml", without_key);
    // Each is alone, so the stolen one never hears of it.
    (0..2).for_each(|peer| fleet.spawn(peer, &fleet.peer_command(peer)));
    restore(&fleet);
    tell(&fleet, "machine revoke m1 --unlisted").exits(0);
    run(&fleet, "user add bob --role admin -o bob.toml").exits(0);
    let ask = |user, peer| fleet.ask_as(user, &fleet.api(peer), "peers");
    for user in ["client", "ann", "older", "bob"] {
        let _ = fs::remove_file(fleet.desk.path("state/gridwise/revoked-machines"));
        if user != "bob" {
            ask(user, 1).exits(0);
            ask(user, 0).exits(0);
        }
        ask(user, 1).complains(4, "that machine is revoked");
    }

    // What the authority has not signed turns nobody away.
    let line =
        fleet.desk.read("bob.toml").split('"').find(|it| it.starts_with("revoked-")).unwrap().to_owned();
    fleet.desk.write("state/gridwise/revoked-machines", line.replace(".m1.", ".shared."));
    ask("ann", 0).exits(0);
}

#[test]
fn no_list_sends_a_token_to_a_revoked_machine_until_it_has_a_new_credential() {
    let mut fleet = Fleet::stopped("aaa");
    run(&fleet, "machine add m2 -o machine-2.toml").exits(0);
    fleet.start_all();
    let lists = |fleet: &Fleet| {
        ["targets", "fleet", "peers"]
            .map(|list| fleet.http(0, &format!("GET /v1/{list}"), b"").1.contains(&fleet.api(2)))
    };
    eventually("it is listed", || {
        lists(&fleet) == [true; 3] && fleet.http(0, "GET /v1/peers", b"").1.contains("m2")
    });
    tell(&fleet, "machine revoke m2").exits(0);
    assert_eq!(lists(&fleet), [false; 3]);
    fleet.kill(2);
    fs::remove_file(fleet.desk.path("machine-2.toml")).unwrap();
    run(&fleet, "machine add m2 -o machine-2.toml").exits(0);
    fleet.start(2);
    eventually("it is listed again", || lists(&fleet) == [true; 3]);
}

#[test]
fn a_name_is_not_added_again_without_the_fleet_while_its_revocation_has_failed() {
    let fleet = Fleet::of("a");
    let add = |more: &str| fleet.desk.run(&format!("user add ann --role reader --keys . {more}"));
    add("-o first.toml").exits(0);
    add(&format!("-o second.toml --peer {}", fleet.api(1))).complains(4, "repeat this");
    add("-o second.toml").complains(2, "give --peer");
    fleet.desk.run(&format!("user revoke ann --keys . --peer {}", fleet.api(0))).exits(0);
    add("-o second.toml").exits(0);
}
