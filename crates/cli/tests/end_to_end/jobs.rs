//! A job's life on a healthy fleet.

use crate::harness::{ENDLESS, Fleet, eventually};
use crate::solve::PATH_OF_THREE;

#[test]
fn an_easy_job_passes_a_hard_one_which_is_then_cancelled_and_forgotten() {
    let fleet = Fleet::of("abc");
    let hard = fleet.submit(ENDLESS);
    fleet.await_job(&hard, "it runs", |answer| answer["nodes"].as_u64() > Some(0));
    fleet.desk.write("easy.gr", PATH_OF_THREE);
    assert_eq!(fleet.ask("submit easy.gr --wait --priority -1").exits(0).answer()["cost"], 0.3);
    assert_eq!(fleet.ask("result easy").exits(0).answer()["priority"], -1);
    assert_eq!(fleet.ask("status").exits(0).answers().len(), 2);

    fleet.ask(&format!("forget {hard}")).exits(4);
    let cancelled = fleet.ask_at(&fleet.api(1), &format!("cancel {hard}")).exits(0).answer();
    assert_eq!(cancelled["status"], "cancelled");
    assert_eq!(
        fleet.ask_at(&fleet.api(2), &format!("result {hard} --wait")).exits(3).answer()["status"],
        "cancelled"
    );
    assert_eq!(fleet.ask("cancel easy").exits(0).answer()["status"], "optimal");

    let is_stored = |peer| fleet.desk.path(format!("data-{peer}/{hard}.file")).exists();
    assert!((0..3).any(is_stored));
    fleet.ask(&format!("forget {}", &hard[..8])).exits(0);
    eventually("every peer deletes the file", || !(0..3).any(is_stored));
    assert_eq!(fleet.ask(&format!("status {hard}")).exits(0).answer()["status"], "forgotten");
    assert_ne!(fleet.submit(ENDLESS), hard);
}

#[test]
fn a_new_priority_reaches_a_peer_that_was_away_and_outlives_a_blackout_and_a_resumption() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(ENDLESS);
    let await_priority = |fleet: &Fleet, priority: i8| {
        for peer in 0..3 {
            eventually("each peer lists it", || {
                fleet.http(peer, "GET /v1/jobs", b"").1.contains(&format!("\"priority\":{priority}"))
            });
        }
    };
    assert_eq!(fleet.ask_at(&fleet.api(2), &format!("priority {job} 5")).exits(0).answer()["priority"], 5);
    await_priority(&fleet, 5);
    fleet.kill(2);
    assert_eq!(fleet.ask_at(&fleet.api(1), &format!("priority {job} -3")).exits(0).answer()["priority"], -3);
    fleet.kill(0);
    fleet.kill(1);
    fleet.start_all();
    await_priority(&fleet, -3);

    for query in ["?priority=9", "?priority=high", ""] {
        assert_eq!(fleet.http(0, &format!("POST /v1/jobs/{job}/priority{query}"), b"").0, 400);
    }
    fleet.ask(&format!("cancel {job}")).exits(0);
    assert_eq!(fleet.ask(&format!("resume {job}")).exits(0).answer()["priority"], -3);
}

#[test]
fn a_time_limit_or_a_gap_stops_a_job_unproved() {
    let fleet = Fleet::of("ab");
    fleet.desk.write("endless", ENDLESS);
    for limit in ["--time-limit 1", "--gap 100%"] {
        let answer = fleet.ask(&format!("submit endless --wait {limit}")).exits(3).answer();
        assert_eq!(answer["status"], "time_limit");
        assert!(answer["lower_bound"].as_u64().unwrap() < answer["cost"].as_u64().unwrap(), "{answer}");
    }
}

#[test]
fn a_fleet_of_one_site_says_so() {
    let fleet = Fleet::of("a");
    fleet.desk.write("easy.gr", PATH_OF_THREE);
    assert_eq!(fleet.ask("submit easy.gr --wait").exits(0).answer()["acknowledged"], "by_one_site");
}

#[test]
fn a_long_file_name_is_cut_to_fit() {
    let (fleet, file) = (Fleet::of("a"), format!("x{}.gr", "ä".repeat(120)));
    fleet.desk.write(&file, PATH_OF_THREE);
    assert_eq!(fleet.ask(&format!("submit {file}")).exits(0).answer()["name"], file[..199]);
}

#[test]
fn a_job_is_running_from_its_first_tree_on_though_presolve_goes_on() {
    let fleet = Fleet::of("a");
    fleet.desk.run("generate --towns 20000 -o map.stp").exits(0);
    let submitted = fleet.ask("submit map.stp").exits(0).answer();
    let job = submitted["job"].as_str().unwrap();
    let first = fleet.await_job(job, "it has a tree", |answer| !answer["cost"].is_null());
    assert_ne!(first["status"], "queued");
}

#[test]
fn a_peer_joins_by_name_past_one_that_does_not_resolve() {
    let mut fleet = Fleet::stopped("ab");
    let free = std::net::UdpSocket::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
    let words = fleet.peer_command(0).replace(&fleet.address(0), &format!("0.0.0.0:{free}"));
    fleet.spawn(0, &format!("{words} --advertise localhost:{free}"));
    fleet.start_joining(1, &format!("nobody.invalid:7400,localhost:{free}"));
    fleet.desk.write("easy.gr", PATH_OF_THREE);
    assert_eq!(fleet.ask("submit easy.gr --wait").exits(0).answer()["status"], "optimal");
}

#[test]
fn a_short_word_is_a_name_to_a_command_that_changes_a_job() {
    let fleet = Fleet::of("a");
    let job = fleet.submit(crate::solve::PATH_OF_THREE);
    fleet.ask(&format!("result {job} --wait")).exits(0);
    for command in ["forget", "cancel", "resume"] {
        fleet.ask(&format!("{command} {}", &job[..7])).complains(2, "give 8 characters");
    }
    let is_number = job[..4].bytes().all(|byte| byte.is_ascii_digit());
    fleet.ask(&format!("result {}", &job[..4])).exits(if is_number { 2 } else { 0 });
    assert_eq!(fleet.ask(&format!("forget {}", &job[..8])).exits(0).answer()["status"], "forgotten");
}

#[test]
fn a_start_is_replaced_only_by_a_cheaper_tree() {
    let fleet = Fleet::of("a");
    let triangle = "SECTION Graph\nNodes 3\nEdges 3\nE 1 2 1\nE 2 3 1\nE 1 3 1\nEND\nSECTION Terminals\nTerminals 3\nT 1\nT 2\nT 3\nEND\nEOF\n";
    let keeps = ["E 1 2\nE 2 3", "E 1 2\nE 1 3", "E 1 3\nE 2 3"].map(|start| {
        let job = fleet.submit(&format!("SECTION Start\n{start}\nEND\n{triangle}"));
        let answer = fleet.ask(&format!("result {job} --wait")).exits(0).answer();
        let is_in_start = |edge: &serde_json::Value| {
            [[0, 1], [1, 0]].iter().any(|&[a, b]| start.contains(&format!("E {} {}", edge[a], edge[b])))
        };
        answer["edges"].as_array().unwrap().iter().all(is_in_start)
    });
    known::fails("an-equal-tree-replaces-a-start", "replaced", || assert_eq!(keeps, [true; 3], "replaced"));
}
