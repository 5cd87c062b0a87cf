//! What an operator is told of the copies of files, before a wipe and after a loss.

use crate::harness::{ENDLESS, Fleet, eventually};
use serde_json::{Value, json};

#[test]
fn an_operator_asks_whether_machines_may_be_wiped_and_waits_until_they_may() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(ENDLESS);
    fleet.ask("may-wipe").exits(2);
    fleet.ask("may-wipe n9").complains(2, "no machine is called `n9`");
    fleet.ask("may-wipe --site z").complains(2, "no site is called `z`");
    assert_eq!(fleet.http(0, "GET /v1/may-wipe", b"").0, 400);
    assert_eq!(fleet.http(0, "GET /v1/may-wipe?site=a", b"").0, 400);
    for (peer, site) in [(2, 'c'), (0, 'a'), (1, 'b')] {
        let wipe = fleet.ask(&format!("may-wipe --site {site} --wait")).exits(0).answer();
        assert_eq!((&wipe["may_wipe"], &wipe["reasons"]), (&json!(true), &json!([])));
        let both =
            format!("may-wipe {} {} --wait --timeout 1", fleet.address(peer), fleet.address((peer + 1) % 3));
        assert!(fleet.ask(&both).exits(4).answer()["reasons"].to_string().contains(&job));
        fleet.wipe(peer);
        let other = (peer + 1) % 3;
        let early = fleet.http(other, &format!("GET /v1/may-wipe?machines={}", fleet.address(other)), b"");
        assert!(!early.1.contains("\"may_wipe\":true"), "{early:?}");
        fleet.start(peer);
    }
    eventually("its file is read", || {
        fleet.http(0, &format!("GET /v1/jobs/{job}/file"), b"") == (200, ENDLESS.into())
    });
}

#[test]
fn a_job_whose_file_is_gone_is_shown_and_counted_until_it_is_forgotten() {
    let mut fleet = Fleet::of("abc");
    let [gone, kept] = [ENDLESS, ENDLESS].map(|file| fleet.submit(file));
    let file = |fleet: &Fleet, peer| fleet.desk.path(format!("data-{peer}/{gone}.file"));
    eventually("all have it", || (0..3).all(|peer| file(&fleet, peer).exists()));
    fleet.ask("may-wipe --site a --wait").exits(0);
    fleet.kill_all();
    (0..3).for_each(|peer| std::fs::remove_file(file(&fleet, peer)).unwrap());
    fleet.start_all();
    let shows = |line: &str| eventually(line, || fleet.http(0, "GET /metrics", b"").1.contains(line));
    shows("gridwise_files_nowhere 1\n");
    eventually("it is logged", || fleet.desk.read("log-0").contains("no disk within reach has the files"));
    let copies = || -> Value { fleet.ask("status --sites").exits(0).answer()["copies"].clone() };
    assert_eq!(copies(), json!({"jobs": 2, "in_one_site": [], "nowhere": [gone]}));
    assert!(fleet.ask("status").complains(0, &gone).answers().iter().any(|answer| answer["job"] == kept));
    fleet.ask(&format!("forget {kept}")).complains(4, "still running");
    fleet.ask(&format!("forget {gone}")).exits(0);
    shows("gridwise_files_nowhere 0\n");
    assert_eq!(copies(), json!({"jobs": 1, "in_one_site": [], "nowhere": []}));
}

#[test]
fn a_peer_that_has_yet_to_meet_the_fleet_denies_no_machine() {
    let mut fleet = Fleet::of("abc");
    fleet.submit(ENDLESS);
    fleet.ask("may-wipe --site a --wait").exits(0);
    fleet.kill(2);
    eventually("it is missed", || fleet.http(1, "GET /v1/peers", b"").1.contains("\"dead\""));
    fleet.wipe(0);
    fleet.start(0);
    let question = format!("GET /v1/may-wipe?machines={}", fleet.address(2));
    (0..2).for_each(|_| assert_eq!(fleet.http(0, &question, b"").0, 503));
    fleet.start(2);
    eventually("it may go", || fleet.http(0, &question, b"").1.contains("\"may_wipe\":true"));
}

#[test]
fn a_file_that_has_rotted_without_a_trace_is_mended_before_its_last_sound_copy_may_go() {
    use std::os::unix::fs::FileExt;
    let fleet = Fleet::of("abc");
    let job = fleet.submit(ENDLESS);
    fleet.ask("may-wipe --site a --wait").exits(0);
    let paths = [1, 2].map(|peer| fleet.desk.path(format!("data-{peer}/{job}.file")));
    let sound = std::fs::read(&paths[0]).unwrap();
    for path in &paths {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        let time = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(&[!sound[0]], 0).unwrap();
        file.set_modified(time).unwrap();
    }
    fleet.ask("may-wipe --site a --wait").exits(0);
    paths.iter().for_each(|path| assert_eq!(std::fs::read(path).unwrap(), sound));
}

#[test]
fn a_dead_machine_holds_no_search_of_a_job_that_was_restored_as_stopped() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(ENDLESS);
    fleet.await_job(&job, "some nodes", |answer| answer["nodes"].as_u64() > Some(10));
    for words in ["cancel JOB", "export JOB -o saved", "forget JOB", "restore saved/JOB.tar"] {
        fleet.ask(&words.replace("JOB", &job)).exits(0);
    }
    fleet.ask("may-wipe --site c --wait").exits(0);
    fleet.kill(2);
    fleet.ask("may-wipe --site c --wait --timeout 60").exits(0);
}

#[test]
fn copies_of_all_disks_wait_for_no_machine_that_was_removed() {
    let mut fleet = Fleet::of("abcc");
    let job = fleet.submit(ENDLESS);
    fleet.ask("may-wipe --site c --wait").exits(0);
    fleet.kill(3);
    let (gone, rest) = (fleet.address(3), [0, 1, 2].map(|peer| fleet.address(peer)).join(","));
    eventually("it is removed", || fleet.ask(&format!("peers remove {gone}")).code == Some(0));
    for peer in 0..3 {
        eventually("it is no keeper, and its removal is stored", || {
            let view: Value = serde_json::from_str(&fleet.http(peer, "GET /v1/fleet", b"").1).unwrap();
            view["keepers"]["changing"] == false
                && !view["keepers"]["addresses"].to_string().contains(&gone)
                && fleet.desk.path(format!("data-{peer}/machines")).exists()
                && fleet
                    .desk
                    .read(&format!("data-{peer}/machines"))
                    .replace("\"removed\":null", "")
                    .contains("removed")
        });
    }
    fleet.submit(ENDLESS);
    (0..3).for_each(|peer| fleet.kill(peer));
    for peer in 0..3 {
        let [data, old] = ["data", "old"].map(|name| fleet.desk.path(format!("{name}-{peer}")));
        std::fs::rename(&data, &old).unwrap();
        assert!(std::process::Command::new("cp").arg("-r").args([old, data]).status().unwrap().success());
        fleet.start_joining(peer, &rest);
    }
    eventually("the job is read", || fleet.http(0, &format!("GET /v1/jobs/{job}"), b"").0 == 200);
}

#[test]
fn a_site_keeps_the_last_copy_of_a_file_though_its_machine_is_off_the_list() {
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(crate::solve::PATH_OF_THREE);
    fleet.ask("may-wipe --site a --wait").exits(0);
    fleet.ask("may-wipe --site c --wait").exits(0);
    fleet.kill(2);
    let remove = format!("peers remove {}", fleet.address(2));
    eventually("it is removed", || fleet.ask(&remove).code == Some(0));
    fleet.ask("may-wipe --site c --wait").exits(0);
    (0..2).for_each(|peer| fleet.kill(peer));
    (0..2).for_each(|peer| std::fs::remove_file(fleet.desk.path(format!("data-{peer}/{job}.file"))).unwrap());
    (0..2).for_each(|peer| fleet.start(peer));
    assert!(fleet.ask("may-wipe --site c").exits(4).answer()["reasons"].to_string().contains(&job));
}
