//! Users, machines and their revocation, as `docs/operating/access.md` describes them.

use crate::harness::{Desk, ENDLESS, Fleet, eventually, reply, request};
use crate::solve::PATH_OF_THREE;
use protocol::Status;
use protocol::inspect::ended;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::os::unix::fs::PermissionsExt;

const OWN_LIST: &str = "GET /v1/jobs?without_quorum=true";

/// Each machine has its own credential, issued before any revocation, so that only the fleet can tell it of one.
pub fn fleet(sites: &str, users: &[(&str, &str)]) -> Fleet {
    let mut fleet = Fleet::stopped(sites);
    for (peer, site) in sites.chars().enumerate() {
        fleet
            .desk
            .run(&format!("machine add m{peer} --site {site} --keys . -o machine-{peer}.toml"))
            .exits(0);
    }
    fleet.start_all();
    eventually("all are ready", || {
        (0..sites.len()).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200)
    });
    for (name, role) in users {
        fleet.desk.run(&format!("user add {name} --role {role} --keys . -o {name}.toml")).exits(0);
    }
    fleet
}

pub fn submit(fleet: &Fleet, user: &str, file: &str) -> String {
    fleet.desk.write("job.stp", file);
    let answer = fleet.ask_as(user, &fleet.every(Fleet::api), "submit job.stp").exits(0).answer();
    assert_eq!(answer["owner"], user);
    answer["job"].as_str().unwrap().to_owned()
}

pub fn revoke(fleet: &Fleet, what: &str, peer: usize) -> Value {
    let words = format!("{what} --keys . --json --peer {}", fleet.api(peer));
    fleet.desk.run(&words).exits(0).answer()
}

fn audit(fleet: &Fleet, peer: usize) -> Vec<Value> {
    fleet
        .desk
        .read(&format!("audit-{peer}"))
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok())
        .filter(|line| line["note"] != "begun")
        .collect()
}

#[test]
fn each_role_may_do_what_is_documented_and_no_more() {
    let fleet = fleet("ab", &[("rita", "reader"), ("paul", "planner"), ("ada", "admin")]);
    let routes: Value = serde_json::from_str(&fleet.http(0, "GET /openapi.json", b"").1).unwrap();
    let documented = include_str!("../../../../docs/reference/api.md");
    for (path, methods) in routes["paths"].as_object().unwrap() {
        for (method, _) in methods.as_object().unwrap().iter().filter(|(_, it)| it["security"].is_null()) {
            let line = format!("{} {path}", method.to_uppercase());
            let row = documented.lines().find(|row| row.starts_with(&format!("| `{line}`"))).unwrap();
            let least = row.split('|').nth(2).unwrap().trim();
            let least = ["reader", "planner", "admin"].iter().position(|&role| role == least).expect(row);
            for (rank, user) in ["rita", "paul", "ada"].into_iter().enumerate() {
                let status =
                    fleet.http_as(user, 0, &line.replace("{job}", "0").replace("{name}", "0"), b"").0;
                assert!(status != 401 && (status == 403) == (rank < least), "{user}: {line}: {status}");
            }
        }
    }
}

#[test]
fn only_its_owner_or_an_admin_stops_a_job_and_the_log_says_who_tried() {
    let fleet = fleet("ab", &[("ann", "planner"), ("bob", "planner"), ("ada", "admin")]);
    let job = submit(&fleet, "ann", ENDLESS);
    let ask = |user, verb| fleet.ask_as(user, &fleet.api(1), &format!("{verb} {job}"));
    ask("bob", "cancel").complains(4, "belongs to ann");
    assert!(matches!(ask("bob", "status").exits(0).answer()["status"].as_str(), Some("queued" | "running")));
    assert_eq!(ask("ann", "cancel").exits(0).answer()["status"], "cancelled");
    ask("bob", "resume").complains(4, "belongs to ann");
    assert_eq!(ask("ada", "resume").exits(0).answer()["owner"], "ann");
    ask("ann", "forget").complains(4, "admin");
    ask("ada", "forget").exits(0);
    reply(request(&fleet.api(1), &format!("DELETE /v1/jobs/{job}"), "Accept: */*", b""));

    let lines = |peer| {
        let lines = audit(&fleet, peer)
            .into_iter()
            .filter(|line| line["status"] != 503 && line["job"] == job.as_str());
        let lines = lines.inspect(|line| assert!(line["from"].as_str().unwrap().starts_with("127.")));
        lines
            .map(|line| format!("{} {} {}", line["user"], line["action"], line["status"]).replace('"', ""))
            .collect::<Vec<_>>()
    };
    let expected = [
        "bob cancel 403",
        "ann cancel 200",
        "bob resume 403",
        "ada resume 200",
        "ann forget 403",
        "ada forget 200",
        "null forget 401",
    ];
    eventually("all is logged", || lines(1).ends_with(&expected.map(String::from)));
    assert!([lines(0), lines(1)].concat().contains(&"ann submit 200".into()));
    eventually("in the log too", || fleet.desk.read("log-1").contains("audit: refused"));
    assert!(!(fleet.desk.read("log-1") + &fleet.desk.read("audit-1")).contains(&fleet.token_of("bob")));
}

#[test]
fn only_its_owner_or_an_admin_changes_a_priority_and_the_log_says_to_what() {
    let fleet = fleet("ab", &[("ann", "planner"), ("bob", "planner"), ("ada", "admin")]);
    let job = submit(&fleet, "ann", ENDLESS);
    let set = |user, priority: i8| fleet.ask_as(user, &fleet.api(1), &format!("priority {job} {priority}"));
    assert_eq!(set("ann", 2).exits(0).answer()["priority"], 2);
    set("bob", -8).complains(4, "belongs to ann");
    assert_eq!(fleet.ask_at(&fleet.api(1), &format!("status {job}")).exits(0).answer()["priority"], 2);
    assert_eq!(set("ada", -1).exits(0).answer()["priority"], -1);
    eventually("all is logged", || {
        let lines =
            audit(&fleet, 1).into_iter().filter(|line| line["action"] == "priority" && line["status"] != 503);
        let lines = lines.map(|line| format!("{} {} {}", line["user"], line["priority"], line["status"]));
        lines.map(|line| line.replace('"', "")).eq(["ann 2 200", "bob -8 403", "ada -1 200"])
    });
}

#[test]
fn a_change_is_logged_before_it_is_made_under_its_plain_id_and_so_is_a_malformed_request() {
    let mut fleet = fleet("a", &[("eve", "admin")]);
    let job = submit(&fleet, "eve", ENDLESS);
    for (header, status) in [("Content-Length: x", 400), (["A: b"; 200].join("\r\n").as_str(), 431)] {
        assert_eq!(reply(request(&fleet.api(0), "GET /v1/jobs", header, b"")).0, status);
        eventually("it is logged", || audit(&fleet, 0).iter().any(|line| line["status"] == status));
    }
    fleet.ask(&format!("cancel {job}")).exits(0);
    let spelled: String = job.bytes().map(|letter| format!("%{letter:02x}")).collect();
    assert_eq!(fleet.http_as("eve", 0, &format!("DELETE /v1/jobs/{spelled}"), b"").0, 200);
    fleet.kill(0);
    let begun =
        |line: Value| line["change"] == "forget" && line["user"] == "eve" && line["job"] == job.as_str();
    assert!(fleet.desk.read("audit-0").lines().flat_map(serde_json::from_str).any(begun));
}

#[test]
fn a_client_that_hangs_up_is_logged_all_the_same() {
    let mut fleet = fleet("ab", &[]);
    fleet.submit(ENDLESS);
    fleet.kill(1);
    let token = format!("Authorization: Bearer {}", fleet.token());
    let socket = request(&fleet.api(0), "POST /v1/recover", &token, b"");
    eventually("it is under way", || fleet.desk.read("log-0").contains("an operator declares"));
    drop(socket);
    eventually("it is logged", || audit(&fleet, 0).iter().any(|line| line["action"] == "recover"));
}

#[test]
fn a_revocation_holds_everywhere_once_it_is_acknowledged_and_ends_a_long_poll() {
    let fleet = fleet("abc", &[("ann", "planner"), ("bob", "planner")]);
    let job = submit(&fleet, "ann", ENDLESS);
    fleet.ask_as("ann", &fleet.api(2), &format!("status {job}")).exits(0);
    let token = format!("Authorization: Bearer {}", fleet.token_of("ann"));
    let poll = request(&fleet.api(2), &format!("GET /v1/jobs/{job}?wait=60"), &token, b"");
    assert_eq!(revoke(&fleet, "user revoke ann", 0)["peers"], 3);
    for peer in 0..3 {
        assert_eq!(["ann", "bob"].map(|user| fleet.http_as(user, peer, "GET /v1/jobs", b"").0), [401, 200]);
    }
    assert_eq!(reply(poll).0, 401);

    fleet.desk.run("user add ann --role planner --keys . -o new.toml").exits(0);
    fleet.ask_as("new", &fleet.api(1), &format!("cancel {job}")).exits(0);
    assert_eq!(fleet.http_as("ann", 1, "GET /v1/jobs", b"").0, 401);
    revoke(&fleet, "user revoke shared", 1);
    assert_eq!(fleet.http(2, "GET /v1/jobs", b"").0, 401);
}

#[test]
fn a_revocation_survives_a_blackout_a_wipe_and_a_peer_that_missed_it() {
    let mut fleet = fleet("abc", &[("ann", "admin"), ("bob", "reader")]);
    let job = submit(&fleet, "ann", ENDLESS);
    fleet.ask_at(&fleet.api(2), &format!("status {job}")).exits(0);
    fleet.kill(2);
    assert_eq!(revoke(&fleet, "user revoke ann", 0)["missing"][0], fleet.address(2));
    fleet.kill(0);
    fleet.wipe(1);
    let cancel =
        |fleet: &Fleet, peer| fleet.http_as("ann", peer, &format!("POST /v1/jobs/{job}/cancel"), b"").0;

    // Each alone, like a site that is cut off.
    for (peer, status) in [(2, 503), (1, 503), (0, 401)] {
        fleet.start(peer);
        assert_eq!(cancel(&fleet, peer), status, "peer {peer}");
        assert_eq!(fleet.http_as("bob", peer, "GET /metrics", b"").0, 200);
        fleet.kill(peer);
    }
    fleet.start(0);
    for peer in [1, 2] {
        fleet.start(peer);
        eventually("it learns", || {
            let status = cancel(&fleet, peer);
            assert!(matches!(status, 401 | 503), "{status}");
            status == 401
        });
    }
    let answer = fleet.ask_as("bob", &fleet.every(Fleet::api), &format!("status {job}")).exits(0).answer();
    assert_ne!(answer["status"], "cancelled");
}

#[test]
fn a_revoked_token_changes_nothing_at_a_peer_that_missed_it() {
    let mut fleet = fleet("abc", &[("ann", "admin")]);
    let job = fleet.submit(PATH_OF_THREE);
    fleet.ask_at(&fleet.api(2), &format!("result {job} --wait")).exits(0);
    eventually("it is stored", || fleet.desk.path(format!("data-2/{job}.job")).exists());
    fleet.kill(2);
    revoke(&fleet, "user revoke shared", 0);
    (0..2).for_each(|peer| fleet.signal(peer, Signal::STOP));
    fleet.start(2);
    let forget = || fleet.http(2, &format!("DELETE /v1/jobs/{job}"), b"").0;
    assert_eq!([fleet.http(2, &format!("GET /v1/jobs/{job}/file"), b"").0, forget()], [503; 2]);
    (0..2).for_each(|peer| fleet.signal(peer, Signal::CONT));
    eventually("it learns", || forget() == 401);
    assert_eq!(
        fleet.ask_as("ann", &fleet.api(2), &format!("result {job}")).exits(0).answer()["status"],
        "optimal"
    );
}

#[test]
fn one_site_without_a_quorum_recovers_only_on_the_authoritys_word() {
    let mut fleet = fleet("aaa", &[("ann", "admin")]);
    let job = submit(&fleet, "ann", ENDLESS);
    eventually("all are ready", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    (1..3).for_each(|peer| fleet.signal(peer, Signal::STOP));
    (1..3).for_each(|peer| fleet.kill(peer));
    let (code, refusal) = fleet.http_as("ann", 0, "POST /v1/recover", b"");
    assert_eq!([code, fleet.http(0, "POST /v1/recover", b"").0], [503; 2], "{refusal}");
    let advice = refusal.split('`').nth(1).unwrap().strip_prefix("gridwise ").unwrap();
    fleet.desk.run(&advice.replace("DIR", ".").replace("FILE", "once.toml")).exits(0);
    assert_eq!(fleet.ask_as("once", &fleet.api(0), "recover").exits(0).answer()["was_needed"], true);
    fleet.ask_as("ann", &fleet.api(0), &format!("status {job}")).exits(0);
}

#[test]
fn a_revocation_is_not_acknowledged_by_one_site_and_cannot_be_forged() {
    let fleet = fleet("ab", &[("ann", "admin")]);
    let forged = fleet.token_of("ann").replacen("admin", "revoked-user", 1);
    for body in [&forged, &fleet.token_of("ann"), ""] {
        assert_eq!(fleet.http(0, "POST /v1/revocations", body.as_bytes()).0, 403);
    }
    assert_eq!(fleet.http_as("ann", 0, "GET /v1/jobs", b"").0, 200);
    fleet.signal(1, Signal::STOP);
    fleet
        .desk
        .run(&format!("user revoke ann --keys . --peer {}", fleet.api(0)))
        .complains(4, "no quorum has stored it");
    fleet.signal(1, Signal::CONT);
    eventually("it spreads all the same", || fleet.http_as("ann", 1, "GET /v1/jobs", b"").0 == 401);
}

#[test]
fn a_revoked_machine_gets_no_more_jobs_while_the_rest_run_on() {
    let mut fleet = fleet("aabc", &[]);
    let endless = fleet.submit(ENDLESS);
    assert_eq!(revoke(&fleet, "machine revoke m0", 1)["peers"], 3);
    // An empty disk must not let it back in, at either end.
    for peer in [0, 1] {
        fleet.wipe(peer);
        fleet.start(peer);
    }
    fleet.desk.run("user add ann --role planner --keys . -o ann.toml").exits(0);
    fleet.ask_as("ann", &fleet.api(0), "status").complains(4, "that machine is revoked");
    eventually("it is told", || fleet.desk.read("log-0").contains("credential is revoked"));
    eventually("its neighbour is ready", || fleet.http(1, "GET /readyz", b"").0 == 200);

    let job = submit(&fleet, "ann", PATH_OF_THREE);
    let ask = |words: String| fleet.ask_as("ann", &fleet.api(1), &words).exits(0).answer();
    assert_eq!(ask(format!("result {job} --wait"))["status"], "optimal");
    assert_eq!(ask(format!("status {endless}"))["status"], "running");
    assert!(![job, endless].iter().any(|job| fleet.desk.path(format!("data-0/{job}.job")).exists()));
}

#[test]
fn what_a_revoked_machine_tells_an_empty_disk_goes_no_further() {
    let mut fleet = fleet("abcc", &[("ann", "planner")]);
    let (job, wiped, stolen) = (submit(&fleet, "ann", ENDLESS), 2, 3);
    fleet.ask_at(&fleet.api(stolen), &format!("status {job}")).exits(0);
    fleet.kill(stolen);
    revoke(&fleet, "machine revoke m3", 0);
    let record = fleet.desk.path(format!("data-{stolen}/{job}.job"));
    fs::write(&record, ended(&fs::read(&record).unwrap(), Status::Cancelled).unwrap()).unwrap();
    let sighting = r#"{"at":1,"peer":{"site":0,"address":"127.0.9.9:7400"},"api_port":7401,"protocol":10}"#;
    let standing = r#"{"generation":1,"removed":null,"own_word":{"name":"forged"}}"#;
    let forged = format!(r#"[[[7,7,7,7,7,7,7,7],{{"standing":{standing},"sighting":{sighting}}}]]"#);
    fleet.desk.write(&format!("data-{stolen}/machines"), forged);
    fleet.start_joining(stolen, &fleet.address(wiped));
    assert!(fleet.http(stolen, "GET /v1/peers", b"").1.contains("forged"));
    fleet.wipe(wiped);
    (0..2).for_each(|peer| fleet.signal(peer, Signal::STOP));
    fleet.start(wiped);
    eventually("the empty disk hears of it", || fleet.desk.path(format!("data-{wiped}/{job}.job")).exists());
    // Lists are compared once a second, and this waits for three.
    assert_eq!(fleet.http(wiped, "GET /v1/jobs", b"").0, 503);
    (0..2).for_each(|peer| fleet.signal(peer, Signal::CONT));
    eventually("it is refilled", || fleet.ask_at(&fleet.api(wiped), "status").stdout.contains(&job));
    for peer in 0..3 {
        assert_eq!(fleet.ask_at(&fleet.api(peer), &format!("status {job}")).answer()["status"], "running");
        assert!(!fleet.http(peer, "GET /v1/peers", b"").1.contains("forged"));
    }
}

/// A thief need not run a build that refuses his requests.
#[test]
fn what_a_thief_deletes_at_an_unguarded_peer_goes_no_further() {
    let mut fleet = fleet("abcc", &[]);
    let (job, wiped, stolen) = (fleet.submit(PATH_OF_THREE), 2, 3);
    fleet.ask_at(&fleet.api(stolen), &format!("result {job} --wait")).exits(0);
    let has_file = |fleet: &Fleet, peer| fleet.desk.path(format!("data-{peer}/{job}.file")).exists();
    eventually("it has stored the job", || has_file(&fleet, stolen));
    fleet.end(stolen, Signal::TERM);
    revoke(&fleet, "machine revoke m3", 0);
    fleet.wipe(wiped);
    (0..2).for_each(|peer| fleet.signal(peer, Signal::STOP));
    fleet.start(wiped);
    fleet.flaw = Some("ChangesUnasked");
    fleet.start_joining(stolen, &fleet.address(wiped));
    fleet.http(stolen, &format!("DELETE /v1/jobs/{job}"), b"");
    eventually("its own peer obeys", || !has_file(&fleet, stolen));
    eventually("the empty disk hears of it", || fleet.desk.path(format!("data-{wiped}/{job}.job")).exists());
    (0..2).for_each(|peer| fleet.signal(peer, Signal::CONT));
    eventually("it is refilled", || has_file(&fleet, wiped));
    for peer in 0..3 {
        assert_eq!(fleet.ask_at(&fleet.api(peer), &format!("status {job}")).answer()["status"], "optimal");
    }
}

#[test]
fn a_peer_that_has_heard_only_a_machine_that_is_then_revoked_keeps_its_answers() {
    let mut fleet = fleet("ab", &[]);
    let job = fleet.submit(PATH_OF_THREE);
    fleet.ask_at(&fleet.api(0), &format!("result {job} --wait")).exits(0);
    fleet.wipe(1);
    // The revocation comes with the dead machine's replacement, and not from the operator.
    fleet.desk.run(&format!("machine revoke m1 --keys . --peer {}", fleet.api(1)));
    fleet.desk.run("machine add new --site b --keys . -o new.toml").exits(0);
    fleet.desk.write("machine-1.toml", fleet.desk.read("new.toml"));
    fleet.start(1);
    eventually("it is replaced", || {
        fleet.http(0, "GET /readyz", b"").0 == 200 && fleet.http(1, "GET /readyz", b"").0 == 200
    });
    assert_eq!(fleet.ask_at(&fleet.api(1), &format!("status {job}")).exits(0).answer()["status"], "optimal");
    assert_eq!(fleet.desk.read("log-0").matches("job ended").count(), 1, "it was searched again");
}

#[test]
fn revoking_a_machine_undoes_no_end_that_it_helped_to_acknowledge() {
    for has_restarted in [false, true] {
        let mut fleet = fleet("abc", &[("ann", "admin")]);
        let [stopped, deleted] = [ENDLESS, PATH_OF_THREE].map(|file| submit(&fleet, "ann", file));
        let ask = |fleet: &Fleet, words: String| fleet.ask_as("ann", &fleet.api(1), &words).exits(0).answer();
        ask(&fleet, format!("result {deleted} --wait"));
        fleet.signal(0, Signal::STOP);
        // It has then heard only the machine that will be stolen. The two are a quorum only on an operator's word.
        if has_restarted {
            fleet.kill(1);
            fleet.start(1);
            ask(&fleet, "recover".into());
        }
        let ends = [format!("cancel {stopped}"), format!("forget {deleted}")].map(|words| ask(&fleet, words));
        assert_eq!(ends.map(|answer| answer["status"].clone()), ["cancelled", "forgotten"]);
        fleet.kill(2);
        fleet.signal(0, Signal::CONT);
        let revoke = format!("machine revoke m2 --keys . --peer {}", fleet.api(0));
        // The first may have lost its weight meanwhile.
        eventually("it is revoked", || {
            fleet.desk.run(&revoke).code == Some(0) || ask(&fleet, "recover".into()).is_null()
        });
        let ends = [stopped, deleted].map(|job| ask(&fleet, format!("status {job}"))["status"].clone());
        assert_eq!(ends, ["cancelled", "forgotten"]);
    }
}

#[test]
fn a_peer_whose_audit_log_is_full_changes_nothing_but_its_revocations() {
    let mut fleet = Fleet::stopped("aa");
    std::os::unix::fs::symlink("/dev/full", fleet.desk.path("audit-0")).unwrap();
    fleet.start_all();
    let job = fleet.submit(ENDLESS);
    let (status, refusal) = fleet.http(0, &format!("POST /v1/jobs/{job}/cancel"), b"");
    assert!(status == 503 && refusal.contains("audit log"), "{refusal}");
    assert_ne!(fleet.ask(&format!("status {job}")).exits(0).answer()["status"], "cancelled");
    revoke(&fleet, "user revoke ann --unlisted", 0);
    assert!(fleet.desk.read("log-0").contains("is losing lines"));
}

#[test]
fn a_torn_line_of_the_audit_log_spoils_none_after_a_restart() {
    let (mut fleet, torn) = (Fleet::stopped("a"), r#"{"t":1,"no"#);
    fleet.desk.write("audit-0", torn);
    fleet.start_all();
    fleet.submit(PATH_OF_THREE);
    let log = fleet.desk.read("audit-0");
    assert_eq!(log.lines().next(), Some(torn));
    assert!(log.lines().skip(1).any(|line| line.contains("begun")), "{log}");
}

#[test]
fn no_machine_is_taken_off_the_list_without_a_quorum() {
    let mut fleet = fleet("aabbcc", &[("ann", "admin")]);
    submit(&fleet, "ann", PATH_OF_THREE);
    eventually("it is listed", || fleet.http(0, "GET /v1/peers", b"").1.contains("m5"));
    [1, 3, 4, 5].into_iter().for_each(|peer| fleet.signal(peer, Signal::STOP));
    [1, 3, 4, 5].into_iter().for_each(|peer| fleet.kill(peer));
    let mut status = 409;
    eventually("it is dead", || {
        status = fleet.http_as("ann", 0, "DELETE /v1/peers/m5", b"").0;
        status != 409
    });
    assert_eq!(status, 503);
}

#[test]
fn the_last_machine_keeps_its_jobs_when_the_only_other_is_revoked() {
    let mut fleet = fleet("ab", &[]);
    let job = fleet.submit(ENDLESS);
    fleet.kill(1);
    fleet
        .desk
        .run(&format!("machine revoke m1 --keys . --peer {}", fleet.api(0)))
        .complains(4, "no quorum has stored it");
    fleet.kill(0);
    fleet.spawn(0, &format!("{} --stale-revocations 1h", fleet.peer_command(0)));
    eventually("it lists the job", || fleet.http(0, OWN_LIST, b"").1.contains(&job));
}

#[test]
fn a_peer_that_wakes_serves_nobody_until_it_has_asked_the_fleet() {
    let fleet = fleet("ab", &[("ann", "reader")]);
    assert_eq!(fleet.http_as("ann", 1, "GET /v1/jobs", b"").0, 200);
    fleet.signal(1, Signal::STOP);
    // Long enough to be a pause, and too short for the other to seem dead. Its last words wait in the socket.
    std::thread::sleep(std::time::Duration::from_secs(3));
    fleet.signal(0, Signal::STOP);
    let token = format!("Authorization: Bearer {}", fleet.token_of("ann"));
    let waiting = request(&fleet.api(1), "GET /v1/jobs", &token, b"");
    fleet.signal(1, Signal::CONT);
    assert_eq!(reply(waiting).0, 503);
    fleet.signal(0, Signal::CONT);
    eventually("it serves again", || fleet.http_as("ann", 1, "GET /v1/jobs", b"").0 == 200);
}

#[test]
fn a_fleet_moves_from_the_shared_file_to_one_for_each_machine_without_stopping() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(PATH_OF_THREE);
    for (peer, site) in [(1, 'b'), (2, 'c')] {
        fleet
            .desk
            .run(&format!("machine add m{peer} --site {site} --keys . -o machine-{peer}.toml"))
            .exits(0);
        fleet.end(peer, Signal::TERM);
        fleet.start(peer);
        eventually("all are ready", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    }
    assert_eq!(revoke(&fleet, "machine revoke shared", 1)["missing"][0], fleet.address(0));
    fleet.ask_at(&fleet.api(2), &format!("result {job} --wait")).exits(0);
    let listed = fleet.desk.run("machine list --keys . --json").exits(0).answers();
    assert_eq!(
        listed.iter().map(|machine| machine["revoked"] == true).collect::<Vec<_>>(),
        [true, false, false]
    );
}

#[test]
fn secrets_that_others_can_read_are_warned_of() {
    let mut fleet = Fleet::stopped("a");
    fleet.start(0);
    assert_eq!(fleet.ask("status").exits(0).stderr, "");
    fleet.end(0, Signal::TERM);
    assert!(!fleet.desk.read("log-0").contains("can read"));
    for secret in ["fleet.toml", "client.toml", "authority.toml"] {
        fs::set_permissions(fleet.desk.path(secret), fs::Permissions::from_mode(0o644)).unwrap();
    }
    fleet.start(0);
    fleet.ask("status").complains(0, "other users can read client.toml");
    fleet
        .desk
        .run("user add ann --role reader --keys . -o ann.toml")
        .complains(0, "can read ./authority.toml");
    eventually("the peer warns", || fleet.desk.read("log-0").contains("other users can read fleet.toml"));
}

#[test]
fn bad_names_and_files_that_exist_are_refused() {
    let desk = Desk::new();
    desk.run("init . --sites a --names grid.example.org").exits(0);
    desk.run("user add shared --role reader --keys . -o x").complains(2, "shared");
    desk.run("user add a/b --role reader --keys . -o x").complains(2, "a name is");
    desk.run("user add ann --role reader --keys . -o fleet.toml").complains(2, "exists");
    desk.run("user revoke ann --keys . --peer 127.0.0.1:1").complains(2, "no user");
    desk.run("machine add n1 --hosts bank.example.org --keys . -o x").complains(2, "--names");
    desk.run("machine add n1 --hosts n1.grid.example.org --keys . -o x").exits(0);
    assert_eq!(desk.path("x").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}
