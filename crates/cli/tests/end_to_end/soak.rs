//! Many jobs of every kind on small peers, each forgotten in the end. `GRIDWISE_TEST_SOAK=20000` plays the long one.
#![cfg(target_os = "linux")]

use crate::harness::{Fleet, eventually};
use crate::limits::start;
use crate::memory::peak_mib;
use crate::solve::PATH_OF_THREE;
use serde_json::Value;
use std::path::Path;

const CLIENTS: usize = 4;
const STAGES: usize = 5;

/// What a peer holds when no job is left.
#[derive(Debug)]
struct Footprint {
    peak_mib: u64,
    descriptors: usize,
    threads: usize,
    /// But for the records of forgotten jobs.
    files: usize,
}

fn count_files(folder: &Path) -> usize {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let others = entries.filter(|path| path.extension().is_none_or(|kind| kind != "job"));
    others.map(|path| 1 + count_files(&path)).sum()
}

fn footprint(fleet: &Fleet, peer: usize) -> Footprint {
    let count = |what| {
        std::fs::read_dir(format!("/proc/{}/{what}", fleet.pid(peer).as_raw_nonzero())).unwrap().count()
    };
    let files = count_files(&fleet.desk.path(format!("data-{peer}")));
    Footprint { peak_mib: peak_mib(fleet, peer), descriptors: count("fd"), threads: count("task"), files }
}

/// Repeats the request until the reply has these words.
fn insist(fleet: &Fleet, peer: usize, line: &str, body: &str, words: &str) -> String {
    let mut reply = (0, String::new());
    eventually(line, || {
        reply = fleet.http(peer, line, body.as_bytes());
        reply.0 / 100 == 2 && reply.1.contains(words)
    });
    reply.1
}

fn one_job(fleet: &Fleet, number: usize) {
    let ask = |line: &str, words: &str| insist(fleet, number % 3, line, "", words);
    let field =
        |reply: &str, name| serde_json::from_str::<Value>(reply).unwrap()[name].as_str().unwrap().to_owned();
    let (kind, endless) =
        (number % 20, format!("SYNTHETIC nodes=10000001 pace_us=5000 plan_bytes=300000 seed={number}"));
    let (file, assurance) = match kind {
        0 => (PATH_OF_THREE, "&assurance=certify"),
        7 | 14 => (&*endless, ""),
        _ => (PATH_OF_THREE, ""),
    };
    let submit = format!("POST /v1/jobs?ticket={}{assurance}", field(&ask("POST /v1/tickets", ""), "ticket"));
    let mut line = vec![field(&insist(fleet, number % 3, &submit, file, ""), "job")];
    let job = line[0].clone();
    if file == endless {
        ask(&format!("GET /v1/jobs/{job}"), "\"running\"");
        ask(&format!("POST /v1/jobs/{job}/cancel"), "\"cancelled\"");
    } else {
        ask(&format!("GET /v1/jobs/{job}?wait=30"), "\"optimal\"");
    }
    match kind {
        0 => drop(ask(&format!("POST /v1/jobs/{job}/certificate"), "ready")),
        1 => eventually("its plan", || {
            ask("GET /v1/watch", &job);
            fleet.http(number % 3, &format!("GET /v1/watch/{job}/plan?format=csv"), b"").0 == 200
        }),
        7 => {
            line.push(field(&ask(&format!("POST /v1/jobs/{job}/resume"), ""), "job"));
            ask(&format!("POST /v1/jobs/{}/cancel", line[1]), "\"cancelled\"");
        }
        _ => {}
    }
    line.iter().for_each(|job| drop(ask(&format!("DELETE /v1/jobs/{job}"), "\"forgotten\"")));
}

#[test]
fn jobs_that_come_and_go_leave_memory_descriptors_and_disk_flat() {
    let jobs: usize = std::env::var("GRIDWISE_TEST_SOAK").map_or(200, |jobs| jobs.parse().unwrap());
    let mut fleet = Fleet::stopped("abc");
    (0..3).for_each(|peer| start(&mut fleet, peer, 96));
    eventually("the fleet forms", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    let (idle, each) = ([0, 1, 2].map(|peer| footprint(&fleet, peer)), jobs / STAGES);
    let mut first = None;
    for stage in 0..STAGES {
        std::thread::scope(|scope| {
            for client in 0..CLIENTS {
                let (fleet, numbers) =
                    (&fleet, (stage * each..(stage + 1) * each).skip(client).step_by(CLIENTS));
                scope.spawn(move || numbers.for_each(|number| one_job(fleet, number)));
            }
        });
        for (peer, idle) in idle.iter().enumerate() {
            eventually("its files and descriptors go", || {
                let now = footprint(&fleet, peer);
                now.files <= idle.files + 4 && now.descriptors <= idle.descriptors + 8
            });
        }
        let now = [0, 1, 2].map(|peer| footprint(&fleet, peer));
        println!("after {} jobs: {now:?}", (stage + 1) * each);
        let first = *first.get_or_insert(now.iter().map(|it| it.peak_mib).max().unwrap());
        // A forgotten job keeps its record. The threads for the disk come and go.
        let most = first + 12 + (stage * each / 2048) as u64;
        assert!(
            now.iter().zip(&idle).all(|(it, idle)| it.peak_mib <= most && it.threads < idle.threads + 100)
        );
    }
    known::fails("forgotten-jobs-leave-their-records", "records are left", || {
        let files = std::fs::read_dir(fleet.desk.path("data-0")).unwrap().count();
        assert!(files < each, "{files} records are left");
    });
}
