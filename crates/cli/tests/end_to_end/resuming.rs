//! A job that stopped unproved goes on from where it was.

use crate::crashes::{traced, tree};
use crate::harness::{ENDLESS, Fleet, eventually};
use serde_json::Value;
use std::fs;

fn id(answer: &Value) -> &str {
    answer["job"].as_str().unwrap()
}

fn is_on_a_disk(fleet: &Fleet, name: &str) -> bool {
    (0..3).any(|peer| fleet.desk.path(format!("data-{peer}/{name}")).exists())
}

#[test]
fn a_cancelled_job_goes_on_after_a_blackout_and_the_wiping_of_every_peer() {
    const NODES: u64 = 18_001;
    let mut fleet = Fleet::of("abc");
    let job = fleet.submit(&tree(NODES));
    fleet.await_job(&job, "a third is done", |answer| answer["nodes"].as_u64() > Some(NODES / 3));
    let stopped = fleet.ask(&format!("cancel {job}")).exits(0).answer();
    assert_eq!(stopped["status"], "cancelled");
    // A machine takes with it the work that it has yet to tell of.
    eventually("the disks agree", || {
        let ledgers =
            [0, 1, 2].map(|peer| fs::read(fleet.desk.path(format!("data-{peer}/{job}.ledgers"))).ok());
        ledgers.iter().all(|own| own.is_some() && *own == ledgers[0])
    });
    let has_progress = |fleet: &Fleet, peer| fleet.desk.path(format!("data-{peer}/{job}.ledgers")).exists();
    for peer in 0..3 {
        fleet.wipe(peer);
        fleet.start(peer);
        eventually("it is ready", || fleet.http(peer, "GET /readyz", b"").0 == 200);
        assert!(has_progress(&fleet, peer));
    }
    fleet.kill_all();
    fleet.start_all();

    let resumed = fleet.ask_at(&fleet.api(1), &format!("resume {job}")).exits(0).answer();
    assert_eq!(resumed["resumes"], job);
    let proved = fleet.ask_at(&fleet.api(2), &format!("resume {job} --wait")).exits(0).answer();
    assert_eq!((id(&proved), &proved["nodes"]), (id(&resumed), &NODES.into()));
    assert_eq!(fleet.ask(&format!("status {job}")).exits(0).answer()["status"], "cancelled");
    let searches = (0..3).flat_map(|peer| traced(&fleet, peer, "searched"));
    let since = searches.filter(|line| id(line) == id(&resumed)).map(|line| line["nodes"].as_u64().unwrap());
    let (before, since) = (stopped["nodes"].as_u64().unwrap(), since.sum::<u64>());
    assert!(since > 0 && since <= NODES - before, "{before} nodes before, and {since} since");
    eventually("the progress is deleted", || !(0..3).any(|peer| has_progress(&fleet, peer)));
}

#[test]
fn a_name_passes_down_a_line_of_jobs_with_limits_of_their_own() {
    let fleet = Fleet::of("abc");
    fleet.desk.write("endless", ENDLESS);
    let first = fleet.ask("submit endless --wait --time-limit 1").exits(3).answer();
    let second = fleet.ask("resume endless --wait --gap 100%").exits(3).answer();
    assert_eq!((&second["status"], &second["resumes"]), (&"time_limit".into(), &first["job"]));
    assert!(second["nodes"].as_u64() >= first["nodes"].as_u64(), "{first} {second}");
    let again = fleet.ask(&format!("resume {}", id(&first))).complains(0, "has stopped too").answer();
    assert_eq!(id(&again), id(&second));

    let third = fleet.ask("resume endless").exits(0).answer();
    assert_eq!(id(&fleet.ask("resume endless").exits(0).answer()), id(&third));
    fleet.ask("cancel endless").exits(0);
    fleet.ask("forget endless").exits(0);
    let names =
        [&first, &second, &third].map(|job| ["plan", "ledgers"].map(|kind| format!("{}.{kind}", id(job))));
    eventually("the progress is deleted", || !names.iter().flatten().any(|name| is_on_a_disk(&fleet, name)));
    fleet.ask(&format!("resume {}", id(&third))).complains(4, "forgotten");
}

#[test]
fn a_certificate_takes_in_what_the_stopped_job_proved() {
    let fleet = Fleet::of("abc");
    fleet.desk.write("job.stp", include_str!("../../../../examples/dense-core.stp"));
    let job = fleet.ask("submit job.stp --certify").exits(0).answer();
    fleet.await_job(id(&job), "it is well under way", |answer| answer["nodes"].as_u64() > Some(300));
    let stopped = fleet.ask("cancel job").exits(0).answer();
    let proved = fleet.ask("resume job --wait").exits(0).answer();
    assert!(proved["cost"].as_u64() <= stopped["cost"].as_u64());
    let shelf = format!("proofs/{}", id(&stopped));
    fleet.ask(&format!("forget {}", id(&stopped))).exits(0);
    for peer in 0..3 {
        _ = fs::remove_dir_all(fleet.desk.path(format!("data-{peer}/proofs/{}", id(&proved))));
    }
    let result = fleet.ask_at(&fleet.api(0), "result job --certificate proof").exits(0);
    fleet.desk.write("answer.json", result.stdout);
    fleet.desk.run("check job.stp answer.json --certificate proof").exits(0);
    let collected = |line: &str| line.contains("collected the proof") && !line.contains("fetched=0");
    assert!(fleet.desk.read("log-0").lines().any(collected), "it was all searched again");
    assert!(is_on_a_disk(&fleet, &shelf));
    fleet.ask("forget job").exits(0);
    eventually("the fragments are deleted", || !is_on_a_disk(&fleet, &shelf));
}
