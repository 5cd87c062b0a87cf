//! Exports, and the order of `status`.

use crate::harness::{ENDLESS, Fleet, eventually};
use crate::solve::PATH_OF_THREE;
use serde_json::Value;
use std::fs;

/// A fleet with one proved job and one cancelled, both in `saved/`.
fn exported() -> (Fleet, [Value; 2]) {
    let fleet = Fleet::of("ab");
    let [proved, stopped, running] = [PATH_OF_THREE, ENDLESS, ENDLESS].map(|file| fleet.submit(file));
    let proved = fleet.ask(&format!("result {proved} --wait")).exits(0).answer();
    fleet.await_job(&stopped, "some nodes", |answer| answer["nodes"].as_u64() > Some(10));
    let stopped = fleet.ask(&format!("cancel {stopped}")).exits(0).answer();
    fleet.ask(&format!("export {running} -o saved")).complains(4, "still running");
    assert_eq!(fleet.ask("export --all -o saved").exits(0).answers().len(), 2);
    fleet.ask(&format!("cancel {running}")).exits(0);
    (fleet, [proved, stopped])
}

fn id(answer: &Value) -> &str {
    answer["job"].as_str().unwrap()
}

#[track_caller]
fn assert_same(one: &Value, other: &Value) {
    for key in ["name", "owner", "status", "cost", "lower_bound", "edges", "nodes", "seconds"] {
        assert_eq!(one[key], other[key], "{key}");
    }
}

#[test]
fn a_forgotten_job_comes_back_as_it_was_and_only_once() {
    let (mut fleet, jobs) = exported();
    let restore =
        |fleet: &Fleet, job| fleet.ask(&format!("restore --trust saved/{}.tar", id(job))).exits(0).answer();
    let restored = jobs.each_ref().map(|job| {
        assert_eq!(restore(&fleet, job)["job"], job["job"]);
        fleet.ask(&format!("forget {}", id(job))).exits(0);
        let restored = restore(&fleet, job);
        assert_same(&restored, job);
        assert!(restored["restored"]["job"] == job["job"] && restored["restored"]["vouched_by"] == "shared");
        assert_eq!(restore(&fleet, job)["job"], restored["job"]);
        restored
    });
    fleet.kill_all();
    fleet.start_all();
    for job in &restored {
        assert_same(&fleet.ask_at(&fleet.api(1), &format!("result {}", id(job))).exits(0).answer(), job);
    }
    let resumed = fleet.ask(&format!("resume {}", id(&restored[1]))).exits(0).answer();
    fleet.await_job(id(&resumed), "it is searched", |answer| answer["nodes"].as_u64() > Some(10));
}

#[test]
fn the_exports_of_a_job_and_of_its_copy_make_one_job() {
    let (fleet, jobs) = exported();
    let restore = |job: &Value| fleet.ask(&format!("restore saved/{}.tar", id(job))).exits(0).answer();
    let forget = |job: &Value| drop(fleet.ask(&format!("forget {}", id(job))).exits(0));
    let first = &jobs[1];
    forget(first);
    let copy = restore(first);
    fleet.ask(&format!("export {} -o saved", id(&copy))).exits(0);
    forget(&copy);
    for [one, other] in [[first, &copy], [&copy, first]] {
        let back = restore(one);
        assert_eq!(restore(other)["job"], back["job"]);
        forget(&back);
    }
}

/// It took tolls off the costs of any file, and asked for no `EOF`.
#[test]
fn a_job_of_the_last_release_keeps_its_costs_though_its_file_would_now_be_read_otherwise() {
    let fleet = Fleet::of("ab");
    let graph =
        "SECTION Graph\nNodes 2\nEdges 1\nE 1 2 105\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 2\nEND";
    let job = fleet.submit(&format!("#toll 2 100\n{graph}\nEOF"));
    let answer = fleet.ask(&format!("result {job} --wait")).exits(0).answer();
    assert_eq!(answer["cost"], 5);
    fleet.ask(&format!("export {job} -o saved")).exits(0);
    fleet.ask(&format!("forget {job}")).exits(0);
    let (export, _) =
        api::Export::unpack(&fs::read(fleet.desk.path(format!("saved/{job}.tar"))).unwrap()).unwrap();
    let file = format!("#toll 2 100\nSECTION Comment\nCreator \"gridwise\"\nEND\n{graph}\n");
    assert_eq!(fleet.http(0, "POST /v1/jobs", file.as_bytes()).0, 400);
    let instance = api::Upload::zstd(file.as_bytes()).unwrap();
    fleet.desk.write("old.tar", api::Export { instance, ..export }.pack().unwrap());
    let restored = fleet.ask("restore old.tar").exits(0).answer();
    let read = fleet.ask_at(&fleet.api(1), &format!("result {} --wait", id(&restored))).exits(0).answer();
    assert_eq!((&read["cost"], &read["edges"]), (&answer["cost"], &answer["edges"]));
}

#[test]
fn rounded_infeasible_and_certified_jobs_come_back_too() {
    let fleet = Fleet::of("ab");
    let apart =
        "SECTION Graph\nNodes 3\nEdges 1\nE 1 2 1\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\nEOF\n";
    for (file, flags, status) in [
        (PATH_OF_THREE, "--round 0", "optimal_rounded"),
        (apart, "", "infeasible"),
        (PATH_OF_THREE, "--certify", "optimal"),
    ] {
        fleet.desk.write("job.stp", file);
        let job = fleet.ask(&format!("submit job.stp --wait {flags}")).exits(0).answer();
        assert_eq!(job["status"], status);
        fleet.ask(&format!("export {} -o saved", id(&job))).exits(0);
        fleet.ask(&format!("forget {}", id(&job))).exits(0);
        let restored = fleet.ask(&format!("restore saved/{}.tar", id(&job))).exits(0).answer();
        let again =
            fleet.ask_at(&fleet.api(1), &format!("result {} --wait", id(&restored))).exits(0).answer();
        for key in ["name", "owner", "status", "cost", "lower_bound", "edges", "assurance"] {
            assert_eq!(again[key], job[key], "{key}");
        }
        assert!(again["ended_by"].is_string(), "not even its own fleet believes an export: {again}");
        if flags == "--certify" {
            fleet.desk.write(
                "answer.json",
                fleet.ask(&format!("result {} --certificate proof", id(&restored))).exits(0).stdout,
            );
            fleet.desk.run("check job.stp answer.json --certificate proof").exits(0);
        }
    }
}

#[test]
fn another_fleet_proves_an_export_again_unless_an_admin_vouches_for_it() {
    let (old, [proved, stopped]) = exported();
    let restore = |fleet: &Fleet, job, flag| {
        let file = old.desk.path(format!("saved/{}.tar", id(job)));
        fleet.ask(&format!("restore {} {flag}", file.display())).exits(0).answer()
    };
    let careful = Fleet::of("ab");
    let again = restore(&careful, &proved, "");
    assert_eq!(again["edges"], proved["edges"]);
    let again = careful.ask(&format!("result {} --wait", id(&again))).exits(0).answer();
    assert!(again["ended_by"].is_string() && again["cost"] == proved["cost"], "{again}");
    assert_eq!(restore(&careful, &stopped, "")["lower_bound"], 0);

    let vouched = restore(&Fleet::of("a"), &proved, "--trust");
    assert_same(&vouched, &proved);
    assert_eq!(vouched["restored"]["vouched_by"], "shared");
}

/// As earlier releases wrote it. The digests take the first two blocks.
fn without_digests(export: &[u8]) -> Vec<u8> {
    export[1024..].to_vec()
}

#[test]
fn an_export_with_another_file_is_refused_and_one_without_digests_is_held_against_its_answer() {
    let (fleet, [proved, _]) = exported();
    let export = fs::read(fleet.desk.path(format!("saved/{}.tar", id(&proved)))).unwrap();
    fleet.ask(&format!("forget {}", id(&proved))).exits(0);
    let (mut other, _) = api::Export::unpack(&export).unwrap();
    other.instance = api::Upload::zstd(PATH_OF_THREE.replace("E 1 2 ", "E 1 2 1").as_bytes()).unwrap();
    let other = without_digests(&other.pack().unwrap());
    for damaged in [[&export[..1024], &other].concat(), other] {
        fs::write(fleet.desk.path("damaged.tar"), damaged).unwrap();
        fleet.ask("restore damaged.tar").complains(2, "damaged:");
    }
    fs::write(fleet.desk.path("old.tar"), without_digests(&export)).unwrap();
    assert_eq!(fleet.ask("restore old.tar").exits(0).answer()["edges"], proved["edges"]);
}

#[test]
fn a_doctored_or_damaged_export_proves_nothing() {
    let (fleet, [_, stopped]) = exported();
    let export = fs::read(fleet.desk.path(format!("saved/{}.tar", id(&stopped)))).unwrap();
    let damaged = |from: &str, to: &str| {
        let place = export.windows(from.len()).rposition(|window| window == from.as_bytes()).unwrap();
        [&export[..place], to.as_bytes(), &export[place + to.len()..]].concat()
    };
    // A forger can make the digests fit.
    let with = |from: &str, to: &str| {
        api::Export::unpack(&without_digests(&damaged(from, to))).unwrap().0.pack().unwrap()
    };
    let restore =
        |query, export: &[u8]| crate::http::insist(&fleet, 0, &format!("POST /v1/restore{query}"), export);
    assert_eq!(restore("", &damaged(r#""priority":0"#, r#""priority":1"#)).0, 400);
    let (status, answer) = restore("", &with(r#""cancelled""#, r#""optimal"  "#));
    assert!(status == 200 && answer.contains(r#""status":"running""#), "{answer}");
    assert_eq!(restore("?trust=true", &with(r#""cancelled""#, r#""forgotten""#)).0, 400);
    let cost = format!(r#""best":{{"cost":{}"#, stopped["cost"]);
    assert_eq!(
        restore("?trust=true", &with(&cost, &cost.replace(|digit: char| digit.is_ascii_digit(), "1"))).0,
        400
    );
    let owner = r#""owner":"shared""#;
    for forged in [r#""owner":"x\nfor""#, r#""gaps_of":"0000""#] {
        assert_eq!(restore("", &with(owner, forged)).0, 400, "{forged}");
    }
    for length in [0, 100, 600, 1600] {
        assert_eq!(restore("", &export[..length]).0, 400, "{length}");
    }
}

#[test]
fn status_lists_running_jobs_first_and_then_the_newest_even_from_an_empty_disk() {
    let mut fleet = Fleet::of("ab");
    let files = [PATH_OF_THREE, ENDLESS, PATH_OF_THREE, ENDLESS, PATH_OF_THREE, PATH_OF_THREE];
    let jobs = files.map(|file| fleet.submit(file));
    for job in [0, 2, 4, 5] {
        fleet.ask(&format!("result {} --wait", jobs[job])).exits(0);
    }
    fleet.wipe(0);
    fleet.start(0);
    crate::harness::eventually("it has caught up", || fleet.http(0, "GET /readyz", b"").0 == 200);
    let listed = fleet.ask_at(&fleet.api(0), "status").exits(0).answers();
    assert_eq!(listed.iter().map(id).collect::<Vec<_>>(), [3, 1, 5, 4, 2, 0].map(|job| &jobs[job]));
}

#[test]
fn a_line_of_resumed_jobs_keeps_its_name_whichever_are_forgotten_or_restored() {
    let fleet = Fleet::of("a");
    let mut line = vec![fleet.submit(ENDLESS)];
    for _ in 0..2 {
        fleet.ask("cancel job").exits(0);
        line.push(id(&fleet.ask("resume job").exits(0).answer()).to_owned());
    }
    fleet.ask("cancel job").exits(0);
    fleet.ask("export --all -o saved").exits(0);
    let named = || fleet.ask("status job").exits(0).answer();
    fleet.ask(&format!("forget {}", line[1])).exits(0);
    assert_eq!(id(&named()), line[2]);

    fleet.ask(&format!("forget {} {}", line[0], line[2])).exits(0);
    let files = [2, 0, 1, 0, 2].map(|place| format!("saved/{}.tar", line[place])).join(" ");
    let restored = fleet.ask(&format!("restore {files}")).exits(0).answers();
    assert_eq!([id(&restored[0]), id(&restored[1])], [id(&restored[4]), id(&restored[3])]);
    assert_eq!(id(&named()), id(&restored[0]));
}

#[test]
fn a_job_with_the_longest_settings_that_a_fleet_takes_can_be_restored() {
    let fleet = Fleet::of("a");
    let note = |number| format!("#map {{\"note\":\"{}{number}\"}}\n", "a remark of the import, ".repeat(5));
    let file = (0..8).map(note).collect::<String>() + PATH_OF_THREE;
    let names = Vec::from_iter(steiner::Technique::ALL.iter().map(|technique| technique.name()));
    let submit = |count| {
        let line = format!("POST /v1/jobs?without={}", names[..count].join(","));
        let (code, answer) = fleet.http(0, &line, file.as_bytes());
        (code == 200).then(|| serde_json::from_str::<Value>(&answer).unwrap())
    };
    fleet.submit(PATH_OF_THREE);
    let job = id(&(1..=names.len()).rev().find_map(submit).unwrap()).to_owned();
    fleet.ask(&format!("result {job} --wait")).exits(0);
    for words in [format!("export {job} -o ."), format!("forget {job}"), format!("restore --trust {job}.tar")]
    {
        fleet.ask(&words).exits(0);
    }
}

#[test]
fn a_job_that_has_lost_its_file_everywhere_is_restored_as_the_refusal_says() {
    let (mut fleet, [proved, _]) = exported();
    let restore = format!("restore --trust saved/{}.tar", id(&proved));
    fleet.kill_all();
    (0..2).for_each(|peer| {
        fs::remove_file(fleet.desk.path(format!("data-{peer}/{}.file", id(&proved)))).unwrap()
    });
    fleet.start_all();
    eventually("the advice", || {
        fleet.ask(&format!("{restore} --patience 0")).stderr.contains("forget it first")
    });
    fleet.ask(&format!("forget {}", id(&proved))).exits(0);
    assert_same(&fleet.ask(&restore).exits(0).answer(), &proved);
}

#[test]
fn a_restored_line_gets_no_second_successor() {
    let fleet = Fleet::of("a");
    let first = fleet.submit(ENDLESS);
    let change = |how: &str, job: &str| id(&fleet.ask(&format!("{how} {job}")).exits(0).answer()).to_owned();
    let second = change("cancel", &change("resume", &change("cancel", &first)));
    fleet.ask("export --all -o saved").exits(0);
    let replace = |job: &str| change("restore", &format!("saved/{}.tar", change("forget", job)));
    let second = replace(&second);
    let resume = |job: &str| crate::http::insist(&fleet, 0, &format!("POST /v1/jobs/{job}/resume"), b"").1;
    assert!(resume(&first).contains(&second));
    assert!(resume(&replace(&first)).contains(&second));
}

#[test]
fn an_export_that_is_ahead_of_the_fleets_job_is_restored_beside_it_once() {
    let mut fleet = Fleet::of("a");
    let job = fleet.submit("SYNTHETIC nodes=100000001 seed=1 pace_us=10000 lures=1000000\n");
    fleet.kill(0);
    let (data, backup) = (fleet.desk.path("data-0"), fleet.desk.path("backup"));
    assert!(std::process::Command::new("cp").arg("-a").args([&data, &backup]).status().unwrap().success());
    let swap = |fleet: &mut Fleet| {
        fleet.kill(0);
        let aside = fleet.desk.path("aside");
        [(&data, &aside), (&backup, &data), (&aside, &backup)]
            .iter()
            .for_each(|(a, b)| fs::rename(a, b).unwrap());
        fleet.start(0);
        fleet.ask("recover");
    };
    let cancel = |fleet: &Fleet| fleet.ask(&format!("cancel {job}")).exits(0).answer()["cost"].as_u64();
    fleet.start(0);
    let worse = cancel(&fleet).unwrap_or(u64::MAX);
    swap(&mut fleet);
    fleet.await_job(&job, "a better tree", |it| it["cost"].as_u64().is_some_and(|cost| cost < worse));
    let better = cancel(&fleet);
    fleet.ask("export --all -o saved").exits(0);
    swap(&mut fleet);
    let restore = || fleet.ask(&format!("restore saved/{job}.tar")).exits(0).answer();
    let restored = restore();
    assert!(id(&restored) != job && restored["cost"].as_u64() == better, "{restored}");
    assert_eq!(restore()["job"], restored["job"]);
    assert_eq!(fleet.ask("status job").exits(0).answer()["job"], restored["job"]);

    // A client that has seen the better tree would be shown no other.
    ["state", "cache"].iter().for_each(|folder| drop(fs::remove_dir_all(fleet.desk.path(folder))));
    let saved = || fs::read(fleet.desk.path(format!("saved/{job}.tar"))).unwrap();
    let before = saved();
    fleet.ask("export --all -o saved").complains(0, "is kept");
    assert!(saved() == before);
    assert_eq!(restore()["job"], restored["job"]);
}

#[test]
fn namesakes_of_one_moment_keep_their_own_lines_through_exports() {
    let fleet = Fleet::of("a");
    let post = |target: &str, body: &str| -> Value {
        serde_json::from_str(&crate::http::insist(&fleet, 0, &format!("POST {target}"), body.as_bytes()).1)
            .unwrap()
    };
    let target = format!("/v1/jobs?ticket={}", post("/v1/tickets", "")["ticket"].as_str().unwrap());
    let change = |how: &str, job: &str| id(&fleet.ask(&format!("{how} {job}")).exits(0).answer()).to_owned();
    let resume = |job: &String| change("cancel", id(&post(&format!("/v1/jobs/{job}/resume"), "")));
    let replace = |job: &String| {
        change("restore", &format!("saved/{}.tar", change("forget", &change("export -o saved", job))))
    };
    let files = ["seed=1", "seed=2"].map(|seed| ENDLESS.replace("seed=1", seed));
    let mut last = files.map(|file| change("cancel", id(&post(&target, &file))));
    for _ in 0..3 {
        let next = last.each_ref().map(resume).each_ref().map(replace);
        assert_eq!(last.each_ref().map(resume), next);
        let copies = last.each_ref().map(replace);
        assert_eq!(copies.each_ref().map(resume), next);
        copies.iter().for_each(|job| drop(change("forget", job)));
        last = next;
    }
}

/// As 0.4 would have written it.
fn make_old(fleet: &Fleet, job: &str) {
    let name = format!("saved/{job}.tar");
    let (export, _) = api::Export::unpack(&fs::read(fleet.desk.path(&name)).unwrap()).unwrap();
    let mut record: Value = serde_json::from_slice(&export.record).unwrap();
    record["format"] = 1.into();
    record["settings"].as_object_mut().unwrap().retain(|key, _| key != "forebears" && key != "branches");
    fleet.desk.write(&name, api::Export { record: record.to_string().into(), ..export }.pack().unwrap());
}

#[test]
fn a_restored_job_does_not_take_the_name_from_another_branch_of_its_line() {
    let fleet = Fleet::of("a");
    let change = |how: &str, job: &str| id(&fleet.ask(&format!("{how} {job}")).exits(0).answer()).to_owned();
    let resume = |job: &str| change("cancel", &change("resume", job));
    let restore = |job: &str| change("restore", &format!("saved/{job}.tar"));
    for (fork, is_old) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut line = vec![change("cancel", &fleet.submit(ENDLESS))];
        (0..3).for_each(|last| line.push(resume(&line[last])));
        line.iter().for_each(|job| drop(change("forget", &change("export -o saved", job))));
        line.iter().filter(|_| is_old).for_each(|job| make_old(&fleet, job));
        let trunk = restore(&line[fork]);
        let branches = [resume(&trunk), restore(&line[3])];
        let list: Value =
            serde_json::from_str(&crate::http::insist(&fleet, 0, "GET /v1/jobs", b"").1).unwrap();
        let heirs = list["jobs"].as_array().unwrap().iter().filter(|entry| entry["resumes"] == trunk);
        assert_eq!(Vec::from_iter(heirs.map(id)), branches, "at {fork}, of old exports: {is_old}");
    }
}

#[test]
fn vouching_for_a_restored_job_leaves_it_its_name() {
    let fleet = Fleet::of("a");
    let stopped = fleet.ask(&format!("cancel {}", fleet.submit(ENDLESS))).exits(0).answer();
    for words in ["export @ -o saved", "forget @", "restore saved/@.tar", "restore --trust saved/@.tar"] {
        fleet.ask(&words.replace('@', id(&stopped))).exits(0);
    }
    let named = || fleet.ask("status job").exits(0).answer();
    let change = |how: &str, job: &str| id(&fleet.ask(&format!("{how} {job}")).exits(0).answer()).to_owned();
    let (vouched, all) = (named(), fleet.ask("status").exits(0).answers());
    assert_same(&vouched, &stopped);
    let resumed = change("cancel", &change("resume", "job"));
    assert_eq!(id(&named()), resumed);
    change("resume", all.iter().map(id).find(|&job| job != id(&vouched)).unwrap());
    fleet.ask("status job").complains(2, "several jobs go by");
}

#[test]
fn an_export_that_names_forebears_is_of_format_2() {
    let fleet = Fleet::of("a");
    let change = |job: String, how| id(&fleet.ask(&format!("{how} {job}")).exits(0).answer()).to_owned();
    let job = ["cancel", "resume", "cancel", "export -o ."].into_iter().fold(fleet.submit(ENDLESS), change);
    let (export, _) = api::Export::unpack(&fs::read(fleet.desk.path(format!("{job}.tar"))).unwrap()).unwrap();
    let record: Value = serde_json::from_slice(&export.record).unwrap();
    assert!(record["settings"]["forebears"].is_array());
    assert_eq!(record["format"], 2);
}

#[test]
fn an_export_with_the_same_tree_and_a_higher_bound_is_kept_and_can_be_vouched_for() {
    let fleet = Fleet::of("a");
    let job = fleet.submit("SYNTHETIC nodes=1000000001 seed=1 pace_us=10000 lures=0\n");
    fleet.await_job(&job, "a tree", |answer| answer["cost"].is_u64());
    let bound = fleet.ask(&format!("cancel {job}")).exits(0).answer()["lower_bound"].as_u64().unwrap() + 1;
    fleet.ask("export --all -o saved").exits(0);

    // As if the fleet had since gone back to a backup.
    let path = format!("saved/{job}.tar");
    let saved = || fs::read(fleet.desk.path(&path)).unwrap();
    let (mut export, _) = api::Export::unpack(&saved()).unwrap();
    for (text, place) in [(&mut export.answer, "/lower_bound"), (&mut export.record, "/outcome/lower_bound")]
    {
        let mut json: Value = serde_json::from_slice(text).unwrap();
        *json.pointer_mut(place).unwrap() = bound.into();
        *text = json.to_string().into();
    }
    fleet.desk.write(&path, export.pack().unwrap());
    fleet.ask("export --all -o saved").complains(0, "is kept");
    assert!(saved() == export.pack().unwrap());

    let restore = |flags| fleet.ask(&format!("restore {path}{flags}")).exits(0).answer();
    assert_eq!(restore("")["job"], job);
    let restored = restore(" --trust");
    assert_eq!(restored["lower_bound"], bound);
    assert_eq!(restore(" --trust")["job"], restored["job"]);
    assert_eq!(fleet.ask("status job").exits(0).answer()["job"], restored["job"]);
}

/// The pipe holds one try between its look at the list and its upload, as a disk that takes no file would hold its job.
#[test]
fn a_restore_that_overlaps_another_makes_no_second_job() {
    let fleet = Fleet::of("a");
    let job = fleet.submit(PATH_OF_THREE);
    fleet.ask(&format!("result {job} --wait")).exits(0);
    fleet.ask("export --all -o saved").exits(0);
    fleet.ask(&format!("forget {job}")).exits(0);
    let (path, pipe) = (format!("saved/{job}.tar"), fleet.desk.path("pipe"));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let restore = |path: &str| fleet.ask(&format!("restore --trust {path}")).exits(0).answer();
    let (first, second) = std::thread::scope(|scope| {
        let first = scope.spawn(|| restore("pipe"));
        let mut pipe = fs::File::options().write(true).open(&pipe).unwrap();
        let second = restore(&path);
        std::io::Write::write_all(&mut pipe, &fs::read(fleet.desk.path(&path)).unwrap()).unwrap();
        drop(pipe);
        (first.join().unwrap(), second)
    });
    assert_same(&fleet.ask("result job").exits(0).answer(), &first);
    assert_eq!(id(&first), id(&second));
}
